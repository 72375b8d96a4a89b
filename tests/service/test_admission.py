"""Admission, on both dialects: idempotency, verified files, limits, shares and batches."""

import asyncio
import contextlib
import hashlib
import time

import msgspec
import pytest

from retrycheck.schema.options import RunOptions
from retrycheck.service.errors import MissingContentError, RequestError
from retrycheck.service.storage import runs
from retrycheck.service.storage.admission import ADMIT_RUN
from retrycheck.service.storage.batches import MAX_BATCH_WEIGHT
from retrycheck.service.storage.blobs import delete_unpinned_blobs
from retrycheck.service.storage.leases import CLAIM_RUNS, END_RUN, Claim, Completion
from retrycheck.service.storage.manifests import ManifestIndex, upload_blobs
from retrycheck.service.storage.postgres import PostgresTransaction
from retrycheck.service.storage.queue import QueueLimit
from retrycheck.service.storage.reports import MissingChunksError
from retrycheck.service.storage.sqlite import SqliteTransaction
from tests.support.stores import VERSION, Store, create_run, split_files

MANY_FILES = {f"services/s{index}.yaml": f"# {index}".encode() for index in range(300)}


def get_refusal(function, *arguments):
    with pytest.raises(RequestError) as refusal:
        function(*arguments)
    return refusal.value


def verify_files(store, page_digests, contents, index=None):
    return asyncio.run(
        (index or ManifestIndex(store.database)).verify_files(page_digests, contents)
    )


@pytest.fixture
def statements(monkeypatch):
    """The SQL of each call of a transaction's methods, on either dialect."""
    recorded = []

    def record_calls(method):
        return lambda self, sql, *rest: recorded.append(sql) or method(self, sql, *rest)

    for transaction_type in (SqliteTransaction, PostgresTransaction):
        for name in ("query_keys", "execute_many", "insert_rows"):
            monkeypatch.setattr(
                transaction_type, name, record_calls(getattr(transaction_type, name))
            )
    return recorded


def test_repeated_idempotency_key_returns_the_same_run(store):
    run = create_run()
    first, second = (store.admit_run(run._replace(id=run_id)) for run_id in (run.id, "run-other"))
    assert (first.is_new, second.is_new, second.run) == (True, False, first.run)


def test_concurrent_retries_create_one_run(store):
    async def admit_concurrently(run, databases):
        retries = [(d, run._replace(id=f"{run.id}-{i}")) for i, d in enumerate(databases * 2)]
        return await asyncio.gather(*(d.write_in_batch(ADMIT_RUN, retry) for d, retry in retries))

    with contextlib.ExitStack() as resources:
        stores = [resources.enter_context(contextlib.closing(Store(store.url))) for _ in range(4)]
        for _ in range(10):
            admissions = asyncio.run(admit_concurrently(create_run(), [s.database for s in stores]))
            assert len({admission.run.status.id for admission in admissions}) == 1
            assert sum(admission.is_new for admission in admissions) == 1


def test_idempotency_key_is_refused_with_other_content(store):
    run = create_run()
    store.admit_run(run)
    for other in (
        create_run(idempotency_key=run.idempotency_key),
        run._replace(id="run-2", options=RunOptions(use_rules=False)),
        run._replace(id="run-3", deadline_seconds=5.0),
        run._replace(id="run-4", request_digest=b"with labels"),
    ):
        assert get_refusal(store.admit_run, other).reply.code == "idempotency_key_reused"
    assert store.admit_run(run._replace(id="run-5", submitter="bob")).is_new


@pytest.mark.parametrize("is_remembered", [False, True])
def test_edit_needs_and_stores_one_page_and_one_file(store, is_remembered):
    index = ManifestIndex(store.database)
    base = verify_files(store, *split_files(MANY_FILES), index)
    store.admit_run(create_run(files=base))
    if is_remembered:
        index.remember_files(base)
    blob_count = store.count_rows("blobs")
    page_digests, contents = split_files(MANY_FILES | {"services/s7.yaml": b"edited"})
    supplied = {}
    for _ in range(2):
        refusal = get_refusal(verify_files, store, page_digests, supplied, index)
        assert isinstance(refusal, MissingContentError)
        (digest,) = map(bytes.fromhex, refusal.reply.missing)
        supplied[digest] = contents[digest]
    store.admit_run(create_run(files=verify_files(store, page_digests, supplied, index)))
    assert store.count_rows("blobs") == blob_count + 2


def test_edit_of_remembered_files_is_verified_without_the_store(store, statements):
    index = ManifestIndex(store.database)
    index.remember_files(verify_files(store, *split_files(MANY_FILES), index))
    files = verify_files(store, *split_files(MANY_FILES | {"services/s7.yaml": b"edited"}), index)
    assert (statements, len(files.new_blobs)) == ([], 2)


def test_submission_pins_its_uploads_and_the_others_expire(store):
    page_digests, contents = split_files(MANY_FILES)
    asyncio.run(upload_blobs(store.database, contents | split_files({"unused": b""})[1]))
    store.admit_run(create_run(files=verify_files(store, page_digests, {})))
    assert store.write(delete_unpinned_blobs, time.time() + 1) == 2
    assert store.count_rows("blobs") == len(contents)


def test_upload_that_expires_during_a_submission_is_requested_again(store):
    page_digests, contents = split_files(MANY_FILES)
    asyncio.run(upload_blobs(store.database, contents))
    run = create_run(files=verify_files(store, page_digests, {}))
    store.write(delete_unpinned_blobs, time.time() + 1)
    assert len(get_refusal(store.admit_run, run).reply.missing) == len(contents)
    assert store.count_rows("runs") == 0


@pytest.mark.parametrize("name", ["../a.yaml", "/etc/a", "a//b", "a/./b", "..\\a", "", "a\0b"])
def test_file_name_cannot_escape(store, name):
    assert "relative path" in str(get_refusal(verify_files, store, *split_files({name: b""})))
    assert store.count_rows("blobs") == 0


def test_malformed_manifests_are_refused(store):
    digest = hashlib.sha256(b"x").hexdigest()
    first, second = (msgspec.json.encode([[name, digest]]) for name in "ab")
    for pages, expected in (
        ([second, first], "ascending order"),
        ([first, first], "ascending order"),
        ([msgspec.json.encode([["a", digest], ["a", digest]])], "ascending order"),
        ([b"[]"], "at least one file"),
        ([b"[" * 100_000], "invalid manifest page"),
        ([b'[["a", "00"]]'], "invalid manifest page"),
        ([b" " * (2**20 + 1)], "the limit is"),
    ):
        page_digests = [hashlib.sha256(page).digest() for page in pages]
        contents = {hashlib.sha256(content).digest(): content for content in (b"x", *pages)}
        assert expected in str(get_refusal(verify_files, store, page_digests, contents))


def test_model_size_counts_every_use_of_a_file(store):
    files = dict.fromkeys((f"{index}.yaml" for index in range(129)), bytes(2**20))
    assert get_refusal(verify_files, store, *split_files(files)).status == 413


def test_one_submitter_gets_half_of_the_queue_and_a_newcomer_still_enters(store):
    names = ["alice"] * 5 + ["bob", "bob", "carol", "dave", "erin"]
    new_runs = [create_run(submitter=name, queue_limit=QueueLimit(8)) for name in names]
    results = store.write_in_batch(*((ADMIT_RUN, run) for run in new_runs))
    statuses = [result.status if isinstance(result, RequestError) else 202 for result in results]
    assert statuses == [202] * 4 + [429] + [202] * 4 + [503]
    assert store.count_rows("runs") == 8


def test_newcomer_enters_after_the_capacity_has_fallen_below_what_another_holds(store):
    runs_and_capacities = [("alice", 40)] * 20 + [("alice", 8)] + [("bob", 8)] * 4
    new_runs = [
        create_run(submitter=name, queue_limit=QueueLimit(capacity, maximum_capacity=40))
        for name, capacity in runs_and_capacities
    ]
    results = store.write_in_batch(*((ADMIT_RUN, run) for run in new_runs))
    statuses = [result.status if isinstance(result, RequestError) else 202 for result in results]
    assert statuses == [202] * 20 + [429] + [202] * 3 + [429]


@pytest.mark.parametrize(("runs_per_second", "expected_seconds"), [(5, 5), (25, 1)])
def test_hint_is_the_time_in_which_a_quarter_of_the_queue_ends(
    store, runs_per_second, expected_seconds
):
    limit = QueueLimit(200, runs_per_second)
    results = store.write_in_batch(
        *((ADMIT_RUN, create_run(queue_limit=limit)) for _ in range(101))
    )
    assert results[-1].reply.retry_after_seconds == expected_seconds


def test_submitters_take_turns_and_a_cancelled_run_goes_first(store):
    submitters = ["alice"] * 6 + ["bob"] * 3
    run_ids = [store.admit_run(create_run(submitter=name)).run.status.id for name in submitters]
    store.write(runs.cancel_run, run_ids[5], "alice")
    claimed = store.claim_runs(run_count=1, excluded=["alice"]) + store.claim_runs()
    assert [run_ids.index(lease.fence.run_id) for lease in claimed] == [6, 5, 0, 1, 2, 7, 3, 8, 4]


def test_new_run_does_not_overtake_the_queue(store):
    queued_id = store.admit_run(create_run()).run.status.id
    assert store.start_run(create_run()).fence.run_id == queued_id


def test_only_a_complete_report_of_the_same_content_and_version_is_reused(store):
    store.finish_run([b"partial"], create_run(MANY_FILES), is_reusable=False)
    store.finish_run([b"complete"], create_run(MANY_FILES))
    copy = store.admit_run(create_run(MANY_FILES, submitter="bob")).run.status
    assert (copy.state, store.read_report(copy.id)) == ("finished", b"complete")
    for members in (
        {"checker_version": "version-2"},
        {"options": RunOptions(bounds={"inputs": 3})},
        {"options": RunOptions(use_solver=False)},
        *[{"options": RunOptions(use_cache=False)}] * 2,
    ):
        run_id = store.finish_run([b"other"], create_run(MANY_FILES, **members))
        assert store.read_report(run_id) == b"other"


def test_statements_of_a_transaction_do_not_grow_with_its_runs(store, statements):
    def count_statements(run_count):
        leases = [store.start_run() for _ in range(run_count)]
        outcomes = [store.build_outcome([lease.fence.run_id.encode()]) for lease in leases]
        statements.clear()
        results = store.write_in_batch(
            *((ADMIT_RUN, create_run()) for _ in range(run_count)),
            *((END_RUN, Completion(*pair)) for pair in zip(leases, outcomes, strict=True)),
            (CLAIM_RUNS, Claim("server", VERSION, run_count)),
        )
        assert all(len(result) == 1 for result in results[run_count:-1])
        assert len(results[-1]) == run_count
        return len(statements)

    assert count_statements(50) == count_statements(2)


def test_completion_does_not_wait_for_a_backlog_of_admissions(store):
    completion = Completion(store.start_run(), store.build_outcome([b"report"]))

    async def count_earlier_admissions():
        write = store.database.write_in_batch
        admissions = [write(ADMIT_RUN, create_run(), MAX_BATCH_WEIGHT) for _ in range(20)]
        await write(END_RUN, completion)
        count = sum(admission.done() for admission in admissions)
        await asyncio.gather(*admissions)
        return count

    assert asyncio.run(count_earlier_admissions()) == 1


def test_request_that_fails_its_transaction_spares_the_others(store):
    outcome = msgspec.structs.replace(store.build_outcome([b"absent"]), chunks=[])
    calls = [(END_RUN, Completion(store.start_run(), outcome)), (ADMIT_RUN, create_run())]
    failure, admission = store.write_in_batch(*calls)
    assert isinstance(failure, MissingChunksError)
    assert store.get_status(admission.run.status.id).state == "queued"
