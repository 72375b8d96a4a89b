"""Nothing is acknowledged or served before a synchronous standby has it."""

import asyncio
import concurrent.futures
import contextlib
import threading

import psycopg
import pytest

from retrycheck.service.storage import leases, postgres, runs
from retrycheck.service.storage.migrations import migrate_schema
from retrycheck.service.storage.transactions import Mode, StoreError, StoreUnavailableError
from tests.support.api import Api
from tests.support.cluster import wait_until
from tests.support.nodes import Deployment
from tests.support.postgres import PostgresServer
from tests.support.stores import Store, create_run

WAITING_BACKENDS = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


@pytest.fixture
def pair():
    with PostgresServer() as primary, PostgresServer(primary) as standby:
        primary.require_standby()
        url = f"postgresql://postgres@127.0.0.1:{standby.port},127.0.0.1:{primary.port}/postgres"
        with contextlib.closing(Store(url)) as store:
            store.write(migrate_schema)
            yield primary, standby, store


def fail_by_cancellation(primary, call):
    """Cancel the commit of `call` while it waits for the standby, which leaves its rows visible."""
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(call)
        wait_until(lambda: primary.query(f"SELECT pg_cancel_backend(pid) {WAITING_BACKENDS}"))
        with pytest.raises(StoreUnavailableError, match="did not confirm a commit"):
            future.result()


def test_unreplicated_run_is_not_acknowledged_even_on_a_retry(pair):
    primary, standby, store = pair
    run = create_run()
    standby.kill()
    fail_by_cancellation(primary, lambda: store.admit_run(run))
    assert primary.query("SELECT id FROM runs") == [(run.id,)]
    with (
        contextlib.closing(Store(store.url, timeout_seconds=1)) as retrying_store,
        pytest.raises(StoreUnavailableError, match="did not confirm a transaction"),
    ):
        retrying_store.admit_run(run)
    standby.start()
    assert store.admit_run(run).run.status.id == run.id


def test_unreplicated_report_is_not_served_and_a_failover_keeps_the_run(pair):
    primary, standby, store = pair
    lease = store.start_run()
    fence, outcome = lease.fence, store.build_outcome([b"lost in the failover"])
    standby.kill()
    fail_by_cancellation(primary, lambda: store.end_run(lease, outcome))
    assert primary.query("SELECT state FROM runs") == [("finished",)]
    fail_by_cancellation(primary, lambda: store.read(runs.get_run, fence.run_id))
    primary.kill()
    standby.start()
    standby.query("SELECT pg_promote()")
    assert store.read(runs.get_run, fence.run_id).status.state == "running"
    store.end_run(lease, store.build_outcome([b"final"]))
    assert store.read_report(fence.run_id) == b"final"


def test_one_timeout_moves_all_pools_from_a_deposed_primary_to_its_successor(pair):
    primary, standby, _ = pair
    url = f"postgresql://postgres@127.0.0.1:{primary.port},127.0.0.1:{standby.port}/postgres"
    with (
        contextlib.closing(Store(url)) as store,
        contextlib.closing(Store(url)) as other_store,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        assert other_store.query("SHOW port") == [(str(primary.port),)]
        standby.query("SELECT pg_promote()")
        future = executor.submit(store.query, "SHOW port")
        wait_until(lambda: primary.query(f"SELECT pid {WAITING_BACKENDS}"))
        store.database.interrupt_calls(minimum_seconds=0)
        assert isinstance(future.exception(), StoreUnavailableError)
        assert store.query("SHOW port") == other_store.query("SHOW port") == [(str(standby.port),)]


def test_leader_without_a_standby_authenticates_no_request(pair, tmp_path):
    _, standby, store = pair
    with Deployment(store.url, tmp_path) as deployment:
        api = Api(deployment.start_server().url, "a token that a successor may have created")
        assert api.call("GET", "/v1/runs")[0] == 401
        standby.kill()
        assert api.call("GET", "/v1/runs")[0] == 503


def test_sessions_wait_for_the_standby_whatever_the_default(pair):
    primary, _, store = pair
    primary.query("ALTER DATABASE postgres SET synchronous_commit = off")
    with contextlib.closing(Store(store.url)) as new_store:
        assert new_store.query("SHOW synchronous_commit") == [("on",)]


@contextlib.contextmanager
def stall_between_statements(url):
    is_locked, may_continue = threading.Event(), threading.Event()

    def lock_runs(transaction):
        transaction.query("SELECT 1 FROM runs FOR UPDATE")
        is_locked.set()
        may_continue.wait()

    with (
        contextlib.closing(Store(url, timeout_seconds=None)) as store,
        concurrent.futures.ThreadPoolExecutor() as executor,
        contextlib.ExitStack() as cleanup,
    ):
        cleanup.callback(may_continue.set)
        executor.submit(store.write, lock_runs)
        is_locked.wait()
        yield


@contextlib.contextmanager
def stall_within_statement(url):
    connection = psycopg.connect(url, application_name="retrycheck", target_session_attrs="primary")
    with contextlib.closing(connection):
        connection.execute("SELECT 1 FROM runs FOR UPDATE")
        connection.pgconn.enter_pipeline_mode()
        connection.pgconn.send_query_params(b"SELECT 1", [])
        connection.pgconn.flush()
        yield


@pytest.mark.parametrize("stall", [stall_between_statements, stall_within_statement])
def test_stalled_server_loses_its_row_locks(pair, stall):
    _, _, store = pair
    fence = store.start_run().fence
    with stall(store.url):
        release = store.database.run_until_available(Mode.WRITE, leases.release_runs, [fence], None)
        asyncio.run(asyncio.wait_for(release, 60))
    assert store.read(runs.get_run, fence.run_id).status.state == "queued"


def test_a_session_whose_setup_failed_is_not_used(monkeypatch):
    def get_lock_timeout(transaction):
        return transaction.query("SHOW lock_timeout")

    with PostgresServer() as server:
        url = f"postgresql://postgres@127.0.0.1:{server.port}/postgres"
        with contextlib.closing(postgres.PostgresSession(url)) as session:
            with monkeypatch.context() as patch, pytest.raises(StoreError, match="by zero"):
                patch.setattr(postgres, "_SESSION_SETUP", "SELECT 1 / 0")
                session.run_transaction(Mode.READ, get_lock_timeout)
            assert session.run_transaction(Mode.READ, get_lock_timeout) == [("2s",)]
