"""Leases, fencing, shared jobs and write-once reports, on both dialects."""

import asyncio
import contextlib
import io

import msgspec
import pytest

from retrycheck.client.protocol import RunProgress
from retrycheck.schema.options import RunOptions
from retrycheck.service.peers import MISSED_HEARTBEAT_LIMIT, PeerMonitor
from retrycheck.service.storage import leases, runs, servers
from retrycheck.service.storage.backup import restore_backup, write_backup
from retrycheck.service.storage.reports import MissingChunksError
from retrycheck.service.storage.servers import ServerActivity, ServerIdentity
from retrycheck.service.storage.transactions import Mode
from tests.support.stores import VERSION, Store, create_run

FIRST = ServerIdentity("first", "host/1", VERSION)
SECOND = ServerIdentity("second", "host/2", VERSION)
FILES = {"model.yaml": b"shared"}


@pytest.fixture
def lease(store):
    """The lease of a run that `FIRST` owns."""
    store.write(servers.register_server, FIRST)
    return store.start_run(server_id=FIRST.id)


def send_heartbeat(store, server, progress=None, suspects=None):
    activity = ServerActivity()
    return store.write(servers.record_heartbeat, server, activity, progress or {}, suspects or {})


def observe_peers(store, server, monitor, heartbeat_count):
    for index in range(heartbeat_count):
        heartbeat = send_heartbeat(store, server, suspects=monitor.get_suspects())
        monitor.observe_servers(heartbeat.servers, index)


def admit_copies(store, count, **members):
    return [store.admit_run(create_run(FILES, **members)).run.status.id for _ in range(count)]


def test_silent_server_loses_its_run_and_cannot_write_the_report(store, lease):
    send_heartbeat(store, FIRST, {lease.fence: RunProgress(42.0, 1, 0, 0, 0.0, 0, 0)})
    monitor = PeerMonitor(SECOND)
    observe_peers(store, SECOND, monitor, MISSED_HEARTBEAT_LIMIT + 1)
    assert store.claim_runs(SECOND.id) == []
    observe_peers(store, SECOND, monitor, 1)
    (successor,) = store.claim_runs(SECOND.id)
    assert (successor.interruption_count, successor.progress.elapsed_seconds) == (1, 42.0)
    assert send_heartbeat(store, FIRST).owned_runs == {}
    assert store.end_run(lease, store.build_outcome([b"stale"])) == []
    assert store.end_run(successor, store.build_outcome([b"current"]))
    assert store.read_report(lease.fence.run_id) == b"current"


def test_suspect_that_sends_a_heartbeat_in_time_keeps_its_run(store, lease):
    monitor = PeerMonitor(SECOND)
    observe_peers(store, SECOND, monitor, MISSED_HEARTBEAT_LIMIT + 1)
    assert list(monitor.get_suspects()) == [FIRST.id]
    send_heartbeat(store, FIRST)
    observe_peers(store, SECOND, monitor, MISSED_HEARTBEAT_LIMIT)
    assert send_heartbeat(store, FIRST).owned_runs == {lease.fence: False}


def test_earlier_claim_of_the_same_server_is_fenced(store, lease):
    store.write(leases.release_runs, [lease.fence], "crash")
    (successor,) = store.claim_runs(FIRST.id)
    store.write(leases.release_runs, [lease.fence], "crash")
    assert successor.crash_count == 1
    assert store.end_run(lease, store.build_outcome([b"stale"])) == []
    assert store.get_status(lease.fence.run_id).state == "running"


def test_restarted_server_takes_over_at_once(store, lease):
    store.write(servers.register_server, FIRST._replace(id="successor"))
    assert [item.fence.run_id for item in store.claim_runs("successor")] == [lease.fence.run_id]


def test_drained_server_hands_over_without_a_takeover(store, lease):
    store.write(servers.unregister_server, FIRST.id)
    assert [item.interruption_count for item in store.claim_runs(SECOND.id)] == [0]


def test_run_moves_to_another_version_only_when_its_own_has_no_server(store):
    for server in (FIRST, SECOND._replace(checker_version="version-2")):
        store.write(servers.register_server, server)
    run_id = store.admit_run(create_run()).run.status.id
    assert store.claim_runs(SECOND.id, "version-2") == []
    store.write(servers.unregister_server, FIRST.id)
    (lease,) = store.claim_runs(SECOND.id, "version-2")
    (ended,) = store.end_run(lease, store.build_outcome([b"report"]))
    assert (ended.status.id, ended.status.checker_version, ended.is_intact) == (
        run_id,
        "version-2",
        True,
    )


def list_runs_claimable_by_earlier_releases(store):
    """Their servers delete the row of a silent server, and then claim by this condition."""
    for row in store.query("SELECT id, heartbeat_count FROM servers"):
        store.query("DELETE FROM servers WHERE id = ? AND heartbeat_count = ?", *row)
    return store.query(
        "SELECT id FROM runs WHERE finished_at IS NULL AND state = 'queued' AND "
        "(checker_version = 'old' OR checker_version NOT IN (SELECT checker_version FROM servers))"
    )


def test_earlier_release_cannot_claim_a_run_whose_servers_have_stopped(store, lease, tmp_path):
    store.write(servers.unregister_server, FIRST.id)
    assert list_runs_claimable_by_earlier_releases(store) == []
    assert store.read(servers.list_servers) == []
    asyncio.run(store.database.run(Mode.SNAPSHOT, write_backup, file := io.BytesIO()))
    with contextlib.closing(Store(f"sqlite:{tmp_path / 'copy'}")) as copy:
        copy.write(restore_backup, file)
        assert list_runs_claimable_by_earlier_releases(copy) == []
        assert len(copy.claim_runs()) == 1


def test_release_with_a_fixed_rank_cannot_claim_a_run_whose_servers_have_stopped(store, lease):
    store.write(servers.unregister_server, FIRST.id)
    # 771f902 and 0.2.0 leave a run to others by this condition.
    condition = "reserving_release IS NULL OR reserving_release > 3"
    assert store.query(f"SELECT checker_version FROM servers WHERE {condition}") == [(VERSION,)]


def test_run_of_a_version_that_started_later_is_not_claimed(store):
    later = SECOND._replace(checker_version="later")
    for server in (FIRST, later, FIRST._replace(id="restarted")):
        store.write(servers.register_server, server)
    store.admit_run(create_run(checker_version="later"))
    store.write(servers.unregister_server, later.id)
    assert store.claim_runs() == []
    assert len(store.claim_runs(version="later")) == 1


def test_concurrent_claims_lease_each_run_once(store):
    run_ids = [store.admit_run(create_run()).run.status.id for _ in range(20)]

    async def claim_concurrently(stores):
        claims = [
            (s.database, leases.Claim(f"server-{i}", VERSION, 8)) for i, s in enumerate(stores)
        ]
        return await asyncio.gather(*(d.write_in_batch(leases.CLAIM_RUNS, c) for d, c in claims))

    with contextlib.ExitStack() as resources:
        stores = [resources.enter_context(contextlib.closing(Store(store.url))) for _ in range(4)]
        batches = asyncio.run(claim_concurrently(stores))
    assert sorted(lease.fence.run_id for batch in batches for lease in batch) == sorted(run_ids)


def test_ended_run_never_changes(store, lease):
    (ended,) = store.end_run(lease, store.build_outcome([b"first"]))
    assert store.end_run(lease, store.build_outcome([b"second"])) == []
    store.write(leases.release_runs, [lease.fence], "crash")
    store.write(servers.unregister_server, FIRST.id)
    assert store.write(runs.cancel_run, lease.fence.run_id, "alice") == ended
    assert store.read_report(lease.fence.run_id) == b"first"


def test_equal_runs_share_one_execution(store):
    run_ids = admit_copies(store, 3)
    (lease,) = store.claim_runs()
    run_ids += admit_copies(store, 2, submitter="bob")
    assert store.claim_runs("other server") == []
    ended = store.end_run(lease, store.build_outcome([b"shared"], is_reusable=False))
    assert sorted(run.status.id for run in ended if run.is_intact) == sorted(run_ids)
    assert {store.read_report(run_id) for run_id in run_ids} == {b"shared"}


def test_runs_with_other_deadlines_or_without_the_cache_share_nothing(store):
    admit_copies(store, 1)
    admit_copies(store, 1, deadline_seconds=5.0)
    admit_copies(store, 2, options=RunOptions(use_cache=False))
    assert len(store.claim_runs()) == 4


def test_equal_runs_share_an_execution_only_if_they_have_the_same_base(store):
    for base in ("first", "second"):
        admit_copies(store, 2, details=runs.RunDetails(base=base))
    assert len(store.claim_runs()) == 2


def test_cancellation_of_one_run_of_a_job_affects_no_other(store):
    running_id, cancelled_id, *other_ids = admit_copies(store, 4)
    (lease,) = store.claim_runs()
    for run_id in (cancelled_id, running_id):
        store.write(runs.cancel_run, run_id, "alice")
    assert len(store.end_run(lease, store.build_outcome([b"cancelled"], is_reusable=False))) == 1
    cancelled_lease, other_lease = store.claim_runs()
    ended = store.end_run(other_lease, store.build_outcome([b"complete"]))
    assert sorted(run.status.id for run in ended) == sorted(other_ids)
    assert cancelled_lease.fence.run_id == cancelled_id


def test_server_that_lost_a_job_ends_none_of_its_runs(store):
    admit_copies(store, 2)
    (lease,) = store.claim_runs()
    store.write(leases.release_runs, [lease.fence], None)
    assert store.end_run(lease, store.build_outcome([b"stale"])) == []
    assert store.read(runs.count_unfinished_runs) == {"queued": 2, "running": 0}


def test_report_with_a_missing_chunk_is_not_committed(store, lease):
    outcome = store.build_outcome([b"a", b"b"])
    with pytest.raises(MissingChunksError):
        store.end_run(lease, msgspec.structs.replace(outcome, chunks=outcome.chunks[1:]))
    assert store.get_status(lease.fence.run_id).state == "running"


def test_similar_report_adds_one_chunk_and_few_pages(store):
    chunks = [f"chunk {index % 990};".encode() for index in range(1000)]
    store.finish_run(chunks)
    page_count = store.count_rows("report_pages")
    chunks.insert(500, b"inserted")
    assert len(store.build_outcome(chunks).chunks) == 1
    run_id = store.finish_run(chunks)
    assert page_count < store.count_rows("report_pages") <= page_count + 2
    assert store.read_report(run_id) == b"".join(chunks)
