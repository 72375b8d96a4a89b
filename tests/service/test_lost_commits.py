"""A store loses confirmed commits under real servers, and their logs restore or name them."""

import asyncio
import contextlib
import json
import os
import shutil
import urllib.error
import urllib.request
from pathlib import Path

import psycopg
import pytest

from retrycheck.service.storage.acknowledgements.directory import get_default_path
from tests.support.acknowledged_writes import (
    RUN,
    AcknowledgedWrites,
    call_until_available,
    create_model,
    wait_for_loss,
)
from tests.support.api import Api
from tests.support.cluster import get_metric, kill_process_tree, wait_until
from tests.support.nodes import Deployment
from tests.support.postgres import PostgresServer
from tests.support.stores import LoggedStore, Store

BLOCK_FILE_CHECK = """
import threading
from retrycheck.service.storage.sqlite import SqliteTransaction

SqliteTransaction.verify_structure = lambda _, table: table or threading.Event().wait()
"""
FILL_DISK = """
import errno, os
from retrycheck.service.storage.acknowledgements.segments import SegmentWriter

write_entry = SegmentWriter._write_entry

def write_part_of_entry(self, content):
    write_entry(self, content)
    if os.path.exists({path!r}):
        self._file.truncate(self.get_byte_count() - 10)
        raise OSError(errno.ENOSPC, "full")

SegmentWriter._write_entry = write_part_of_entry
"""
# The process dies after it has written a record, and before it confirms that.
DIE_AT_RECORD = """
import os
from retrycheck.service.storage.acknowledgements.segments import SegmentWriter

append_record = SegmentWriter.append_record

def die(self, rows=None):
    if rows:
        append_record(self, rows)
    os._exit(1)

SegmentWriter.{method} = die
"""


def get_file(deployment, suffix=""):
    return Path(deployment.store_url.removeprefix("sqlite:") + suffix)


def list_segments(deployment):
    return sorted(get_default_path(deployment.store_url).glob("*.segment"))


def delete_files(deployment):
    for suffix in ("", "-wal", "-shm"):
        get_file(deployment, suffix).unlink(missing_ok=True)


def empty_wal(deployment):
    assert get_file(deployment, "-wal").stat().st_size
    os.truncate(get_file(deployment, "-wal"), 0)


def zero_header(deployment):
    get_file(deployment, "-wal").unlink()
    with get_file(deployment).open("r+b") as file:
        file.write(bytes(100))


def zero_wal_frames(deployment):
    with get_file(deployment, "-wal").open("r+b") as file:
        file.seek(4096)
        file.write(bytes(8192))


def truncate_file(deployment):
    os.truncate(get_file(deployment), 0)


def wait_for_refused_start(server):
    def read_loss():
        try:
            urllib.request.urlopen(f"{server.url}/healthz").close()
        except urllib.error.HTTPError as error:
            reply = json.load(error)
            return reply["code"] == "data_lost" and reply["message"]
        except (urllib.error.URLError, ConnectionError):
            return None
        raise AssertionError("the server has started")

    wait_until(server.is_listening)
    return wait_until(read_loss)


@pytest.mark.parametrize(
    "damage", [empty_wal, zero_wal_frames, zero_header, truncate_file, delete_files]
)
def test_damaged_sqlite_file_of_a_killed_server_loses_no_write(sqlite_deployment, damage):
    server = sqlite_deployment.start_server()
    (writes := AcknowledgedWrites(sqlite_deployment, server)).write_later_rows(server)
    kill_process_tree(server.process.pid)
    damage(sqlite_deployment)
    writes.verify_writes(server := sqlite_deployment.start_server(predecessor=server))
    assert get_metric(server.url, "retrycheck_repaired_rows")


@pytest.mark.parametrize("damage", [empty_wal, zero_wal_frames, truncate_file, delete_files])
def test_damaged_sqlite_file_of_running_servers_loses_no_write(sqlite_deployment, damage):
    first, second = (sqlite_deployment.start_server() for _ in range(2))
    (writes := AcknowledgedWrites(sqlite_deployment, first)).write_later_rows(second)
    damage(sqlite_deployment)
    for server in (first, second):
        writes.verify_writes(server)
    for server in (first, second):
        kill_process_tree(server.process.pid)
    writes.verify_writes(sqlite_deployment.start_server(predecessor=first))


def test_revocation_without_a_running_server_survives_an_old_file(sqlite_deployment):
    content = get_file(sqlite_deployment).read_bytes()
    assert sqlite_deployment.run_admin("revoke-token", "alice").returncode == 0
    get_file(sqlite_deployment).write_bytes(content)
    api = Api(sqlite_deployment.start_server().url, sqlite_deployment.token)
    assert api.call("GET", "/v1/runs")[0] == 401


class AsynchronousPair(contextlib.ExitStack):
    """A stock primary and standby, and two servers with a log each. `admin` has a third."""

    def __init__(self, directory):
        super().__init__()
        self._directory = directory
        self.primary = self.enter_context(PostgresServer())
        self.standby = self.enter_context(PostgresServer(self.primary))
        hosts = f"127.0.0.1:{self.primary.port},127.0.0.1:{self.standby.port}"
        url = f"postgresql://postgres@{hosts}/postgres"
        self.deployment = self.enter_context(Deployment(url, directory))
        self.servers = [self.start_server(index) for index in range(2)]

    def start_server(self, index, **keywords):
        return self.deployment.start_server(f"--log-dir={self._directory}/{index}", **keywords)

    def stop_replication(self):
        ((position,),) = self.primary.query("SELECT pg_current_wal_flush_lsn()::text")
        query = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
        wait_until(lambda: self.standby.query(query) == [(True,)])
        self.standby.kill()

    def fail_over(self):
        self.primary.kill()
        self.standby.start()
        # The replay can cancel any query.
        wait_until(self._request_promotion)

    def _request_promotion(self):
        with contextlib.suppress(psycopg.OperationalError):
            query = "SELECT CASE WHEN pg_is_in_recovery() THEN pg_promote() ELSE true END"
            return self.standby.query(query) == [(True,)]


@pytest.fixture
def pair(tmp_path):
    with AsynchronousPair(tmp_path) as pair:
        yield pair


def test_asynchronous_failover_loses_no_write(pair):
    writes = AcknowledgedWrites(pair.deployment, pair.servers[0])
    pair.stop_replication()
    writes.write_later_rows(pair.servers[0])
    writes.write_runs(pair.servers[1])
    pair.fail_over()
    for server in reversed(pair.servers):
        writes.verify_writes(server)
    assert pair.standby.query("SELECT count(*) FROM publications") == [(3,)]


@pytest.mark.parametrize("is_accepted", [False, True])
def test_failover_with_a_dead_server_names_the_loss_until_it_returns(pair, is_accepted):
    first, second = pair.servers
    writes = AcknowledgedWrites(pair.deployment, first)
    pair.stop_replication()
    (run_id,) = writes.write_runs(first, 1)
    kill_process_tree(first.process.pid)
    pair.fail_over()
    assert f"127.0.0.1:{first.port}" in wait_for_loss(second, writes.token, run_id)
    assert "lost: " in pair.deployment.run_admin("status").stdout
    if is_accepted:
        assert pair.deployment.run_admin("accept-loss").returncode == 0
        api = Api(second.url, writes.token)
        assert call_until_available(api.call, "GET", "/v1/runs")[0] == 200
        assert f"lost the run {run_id}" in wait_for_loss(second, writes.token, run_id)
        assert api.call("GET", RUN)[0] == 404
        writes.write_later_rows(second)
    pair.start_server(0, predecessor=first)
    writes.verify_writes(second)


@pytest.mark.parametrize("has_old_log", [False, True])
def test_server_with_an_old_or_no_log_undoes_nothing_and_logs_the_store_again(
    sqlite_deployment, tmp_path, has_old_log
):
    log_path = get_default_path(sqlite_deployment.store_url)
    server = sqlite_deployment.start_server()
    writes = AcknowledgedWrites(sqlite_deployment, server)
    shutil.copytree(log_path, tmp_path / "old", ignore=shutil.ignore_patterns(".*"))
    writes.write_later_rows(server)
    kill_process_tree(server.process.pid)
    shutil.rmtree(log_path)
    if has_old_log:
        (tmp_path / "old").rename(log_path)
    writes.verify_writes(sqlite_deployment.start_server(predecessor=server))
    assert get_metric(server.url, "retrycheck_repaired_rows") == 0
    wait_until(lambda: get_metric(server.url, "retrycheck_log_complete"))
    kill_process_tree(server.process.pid)
    delete_files(sqlite_deployment)
    writes.verify_writes(sqlite_deployment.start_server(predecessor=server))


def damage_segments(deployment):
    path = max(list_segments(deployment), key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.seek(100)
        file.write(bytes(100))


def test_damaged_segment_is_replaced_by_a_copy_of_the_store(sqlite_deployment):
    server = sqlite_deployment.start_server()
    writes = AcknowledgedWrites(sqlite_deployment, server)
    kill_process_tree(server.process.pid)
    damage_segments(sqlite_deployment)
    sqlite_deployment.start_server(predecessor=server)
    wait_until(lambda: get_metric(server.url, "retrycheck_log_complete"))
    kill_process_tree(server.process.pid)
    delete_files(sqlite_deployment)
    writes.verify_writes(sqlite_deployment.start_server(predecessor=server))


def test_damage_to_every_copy_is_named_and_the_store_does_not_start_empty(sqlite_deployment):
    server = sqlite_deployment.start_server()
    AcknowledgedWrites(sqlite_deployment, server)
    kill_process_tree(server.process.pid)
    damage_segments(sqlite_deployment)
    delete_files(sqlite_deployment)
    sqlite_deployment.start_server(predecessor=server, should_wait=False)
    assert "records 1 to " in wait_for_refused_start(server)


def write_backup_and_later_rows(deployment, backup_path):
    server = deployment.start_server()
    writes = AcknowledgedWrites(deployment, server)
    covered_segments = list_segments(deployment)
    assert deployment.run_admin("backup", backup_path).returncode == 0
    wait_until(lambda: not any(path.exists() for path in covered_segments))
    later_ids = writes.write_later_rows(server)
    kill_process_tree(server.process.pid)
    return server, writes, later_ids


def empty_store(deployment):
    if deployment.store_url.startswith("sqlite:"):
        delete_files(deployment)
    else:
        with psycopg.connect(deployment.store_url) as connection:
            connection.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")


@pytest.mark.parametrize("restore_time", ["never", "before the start", "after the start"])
def test_backup_and_later_segments_restore_every_write(deployment, tmp_path, restore_time):
    server, writes, _ = write_backup_and_later_rows(deployment, tmp_path / "backup")
    empty_store(deployment)
    if restore_time != "never":
        (tmp_path / "backup").rename(tmp_path / "moved")
    if restore_time == "before the start":
        assert deployment.run_admin("restore", tmp_path / "moved").returncode == 0
    deployment.start_server(predecessor=server, should_wait=False)
    if restore_time == "after the start":
        assert "a backup has some" in wait_for_refused_start(server)
        assert deployment.run_admin("restore", tmp_path / "moved").returncode == 0
    wait_until(server.has_started)
    writes.verify_writes(server)


def test_restore_that_discards_later_writes_returns_to_the_backup(deployment, tmp_path):
    server, writes, later_ids = write_backup_and_later_rows(deployment, tmp_path / "backup")
    empty_store(deployment)
    result = deployment.run_admin("restore", tmp_path / "backup", "--discard-later-writes")
    assert result.returncode == 0
    api = Api(deployment.start_server(predecessor=server).url, writes.token)
    statuses = {run_id: api.get_report(run_id)[0] for run_id in writes.reports}
    assert statuses == {run_id: 404 if run_id in later_ids else 200 for run_id in writes.reports}
    assert api.call("GET", "/v1/projects/{project}", project="freight")[1]["version"] == 2


def test_run_that_a_stale_page_shows_as_unfinished_is_restored_before_a_scrub(tmp_path):
    with contextlib.closing(LoggedStore(f"sqlite:{tmp_path / 'store'}").run_maintenance()) as store:
        run_id = store.finish_run([b"report"])
        store.query("UPDATE runs SET state = 'queued', finished_at = NULL")
        asyncio.run(store.log.synchronize())
        with contextlib.closing(Store(store.url)) as other_server:
            assert (other_server.claim_runs(), other_server.read_report(run_id)) == ([], b"report")


def test_start_does_not_wait_for_the_check_of_the_file(sqlite_deployment):
    server = sqlite_deployment.start_server(prelude=BLOCK_FILE_CHECK)
    AcknowledgedWrites(sqlite_deployment, server).verify_writes(server)
    assert get_metric(server.url, "retrycheck_log_complete") == 0


def test_full_log_refuses_writes_and_confirms_none_without_a_record(sqlite_deployment, tmp_path):
    flag_path = tmp_path / "is_full"
    server = sqlite_deployment.start_server(prelude=FILL_DISK.format(path=str(flag_path)))
    writes = AcknowledgedWrites(sqlite_deployment, server)
    flag_path.touch()
    api = Api(server.url, writes.token)
    assert [api.submit()[0] for _ in range(3)] == [503] * 3
    flag_path.unlink()
    writes.write_later_rows(server)
    expected_runs = api.call("GET", "/v1/runs")[1]["runs"]
    kill_process_tree(server.process.pid)
    delete_files(sqlite_deployment)
    writes.verify_writes(sqlite_deployment.start_server(predecessor=server))
    assert api.call("GET", "/v1/runs")[1]["runs"] == expected_runs


@pytest.mark.parametrize("has_committed", [False, True])
def test_record_in_doubt_counts_only_if_it_has_committed(sqlite_deployment, has_committed):
    method = "confirm_record" if has_committed else "append_record"
    server = sqlite_deployment.start_server(prelude=DIE_AT_RECORD.format(method=method))
    api, files = Api(server.url, sqlite_deployment.token), {"model.yaml": create_model().encode()}
    with pytest.raises(ConnectionError):
        api.submit(files, headers={"Idempotency-Key": "key"})
    sqlite_deployment.start_server(predecessor=server)
    assert len(api.call("GET", "/v1/runs")[1]["runs"]) == has_committed
    run_id = api.submit(files, headers={"Idempotency-Key": "key"})[1]["id"]
    kill_process_tree(server.process.pid)
    delete_files(sqlite_deployment)
    sqlite_deployment.start_server(predecessor=server)
    assert [run["id"] for run in api.call("GET", "/v1/runs")[1]["runs"]] == [run_id]
    assert api.get_files(run_id) == files


def test_evicted_results_stay_deleted(sqlite_deployment):
    server = sqlite_deployment.start_server()
    sqlite_deployment.start_workers(server)
    api = Api(server.url, sqlite_deployment.token)
    api.get_report(api.submit()[1]["id"])
    assert sqlite_deployment.run_admin("evict-cache", "--unused-days=0").stdout.split()[-1] != "0"
    kill_process_tree(server.process.pid)
    sqlite_deployment.start_server(predecessor=server)
    wait_until(lambda: get_metric(server.url, "retrycheck_log_complete"))
    with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
        assert store.count_rows("cached_results") == 0


def test_log_of_another_store_is_not_merged(sqlite_deployment, tmp_path):
    AcknowledgedWrites(sqlite_deployment, sqlite_deployment.start_server())
    with Deployment(f"sqlite:{tmp_path / 'other'}", tmp_path) as other:
        Api(other.start_server().url, other.token).submit()
        option = f"--log-dir={get_default_path(sqlite_deployment.store_url)}"
        assert "another store" in wait_for_refused_start(
            other.start_server(option, should_wait=False)
        )
        with contextlib.closing(Store(other.store_url)) as store:
            assert (store.count_rows("runs"), store.count_rows("tokens")) == (1, 1)


@pytest.mark.parametrize(
    "damage", ["zeros", "lost write", "zeros in long values", "zeros in the counts too"]
)
def test_damaged_pages_of_a_stock_postgres_are_restored(tmp_path, damage):
    names = "'tokens', 'projects', 'components', 'runs', 'blobs', 'report_pages'"
    names += ", 'log_segments', 'store_identities'" * (damage == "zeros in the counts too")
    column = "reltoastrelid" if damage == "zeros in long values" else "oid"
    query = (
        f"SELECT current_setting('data_directory') || '/' || pg_relation_filepath({column}) "
        f"FROM pg_class WHERE relname IN ({names})"
    )
    with PostgresServer() as postgres, Deployment(postgres.get_url(), tmp_path) as deployment:
        server = deployment.start_server()
        writes = AcknowledgedWrites(deployment, server)
        postgres.query("CHECKPOINT")
        contents = {Path(name): Path(name).read_bytes() for (name,) in postgres.query(query)}
        writes.write_later_rows(server)
        postgres.query("CHECKPOINT")
        postgres.kill()
        for path, content in contents.items():
            path.write_bytes(content if damage == "lost write" else bytes(path.stat().st_size))
        postgres.start()
        writes.verify_writes(server)
        kill_process_tree(server.process.pid)
        writes.verify_writes(deployment.start_server(predecessor=server))
        writes.write_runs(server)
