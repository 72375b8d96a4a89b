"""A stock PostgreSQL behind a real PgBouncer."""

import contextlib
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from retrycheck.service.local_cluster.ports import HOST, reserve_port
from retrycheck.service.replicated.programs import Programs
from retrycheck.service.storage import runs
from retrycheck.service.storage.migrations import migrate_schema
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer
from tests.support.stores import Store, count_backup_rows, create_run

CONFIGURATION = """
[databases]
postgres = host={host} port={server_port} user=postgres
[pgbouncer]
listen_addr = {host}
listen_port = {port}
unix_socket_dir =
auth_type = any
pool_mode = {mode}
default_pool_size = {pool_size}
; A client waits for a server that is down, however long that takes.
server_login_retry = 3600
query_wait_timeout = 0
"""


def build_url(*ports):
    return f"postgresql://postgres@{','.join(f'{HOST}:{port}' for port in ports)}/postgres"


@contextlib.contextmanager
def run_pooler(server, mode, pool_size=20):
    """Yield the port of a pooler that has cached the parameters of `server`."""
    programs = Programs()
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        port = reserve_port(resources, 0, is_required=False)
        settings = {"server_port": server.port, "mode": mode, "pool_size": pool_size}
        path = directory / "pgbouncer.ini"
        path.write_text(CONFIGURATION.format(host=HOST, port=port, **settings))
        programs.transfer_ownership(directory)
        programs.transfer_ownership(path)
        process = programs.start_program(shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", path)
        resources.callback(process.wait)
        resources.callback(process.kill)

        def is_accepting():
            assert process.poll() is None, "PgBouncer exited; see its standard error"
            with contextlib.suppress(psycopg.OperationalError), psycopg.connect(build_url(port)):
                return True

        wait_until(is_accepting)
        yield port


@pytest.mark.parametrize("mode", ["session", "transaction"])
@pytest.mark.parametrize("step", [1, -1], ids=["primary first", "standby first"])
def test_first_transaction_after_a_failover_finds_the_new_primary(mode, step):
    with (
        PostgresServer() as primary,
        PostgresServer(primary) as standby,
        run_pooler(primary, mode) as primary_port,
        run_pooler(standby, mode) as standby_port,
        contextlib.closing(Store(build_url(*(primary_port, standby_port)[::step]))) as store,
    ):
        primary.require_standby()
        store.write(migrate_schema)
        store.admit_run(run := create_run())
        primary.kill()
        standby.query("SELECT pg_promote()")
        assert store.read(runs.get_run, run.id).status.id == run.id
        assert store.query("SHOW port") == [(str(standby.port),)]


def test_sessions_share_a_backend_in_transaction_mode():
    with PostgresServer() as server:
        server.query("ALTER ROLE postgres SET synchronous_commit = off")
        server.query("ALTER ROLE postgres SET default_transaction_isolation = serializable")
        with (
            run_pooler(server, "transaction", pool_size=1) as port,
            contextlib.closing(Store(build_url(port))) as store,
            contextlib.closing(Store(build_url(port))) as other_store,
            psycopg.connect(build_url(port), autocommit=True) as connection,
            ThreadPoolExecutor() as executor,
        ):
            store.write(migrate_schema)
            counts = executor.map(
                lambda client: len([client.admit_run(create_run()) for _ in range(20)]),
                (store, other_store),
            )
            assert store.query(f"SELECT count(*) - {sum(counts)} FROM runs") == [(0,)]
            assert count_backup_rows(store) > 40
            assert connection.execute("SHOW synchronous_commit").fetchone() == ("off",)
            assert store.query("SHOW synchronous_commit") == [("on",)]
            assert store.query("SHOW transaction_isolation") == [("read committed",)]
