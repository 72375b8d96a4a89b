"""A process that abandons a host of its PostgreSQL URL tries the other hosts first."""

from contextlib import closing

from retrycheck.service.storage.postgres import PostgresSession
from retrycheck.service.storage.transactions import Mode
from tests.support.postgres import PostgresServer


def read_port(session):
    rows = session.run_transaction(Mode.UNCONFIRMED, lambda each: each.query("SHOW port"))
    return int(rows[0][0])


def test_idle_session_of_an_earlier_host_does_not_move_that_host_back():
    with PostgresServer() as first, PostgresServer() as second:
        url = first.get_url().replace(f":{first.port}", f":{first.port},127.0.0.1:{second.port}")
        with (
            closing(PostgresSession(url)) as idle,
            closing(PostgresSession(url)) as active,
            closing(PostgresSession(url)) as later,
        ):
            first.kill()
            assert read_port(idle) == second.port
            first.start()
            assert read_port(active) == first.port
            active.interrupt()
            idle.interrupt()
            assert read_port(later) == second.port
