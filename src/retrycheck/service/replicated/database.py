"""The settings of a node's PostgreSQL, and the queries that the supervisor sends to it."""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import psycopg
from psycopg import sql
from psycopg.conninfo import conninfo_to_dict

from retrycheck.cluster.addresses import join_address
from retrycheck.service.replicated import repairs
from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.gate import DatabaseState, Position
from retrycheck.service.replicated.identity import (
    APPLICATION_DATABASE,
    APPLICATION_ROLE,
    SUPERUSER,
    build_store_url,
)
from retrycheck.service.replicated.integrity import verify_data
from retrycheck.service.replicated.members import Member
from retrycheck.service.replicated.postgres_log import LINE_PREFIX
from retrycheck.service.replicated.row_copies import Connection

# A standby needs at least the limits of its primary, so all nodes share these.
SHARED_PARAMETERS = {
    "max_connections": 300,
    "max_wal_senders": 20,
    "max_replication_slots": 10,
    "wal_level": "replica",
    "hot_standby": "on",
    "wal_log_hints": "on",
    "track_commit_timestamp": "on",
    "wal_keep_size": "512MB",
    "max_slot_wal_keep_size": "8GB",
}
ACCESS_RULES = (
    f"hostssl all {SUPERUSER} all cert",
    f"hostssl replication {SUPERUSER} all cert",
    f"hostssl {APPLICATION_DATABASE} {APPLICATION_ROLE} all scram-sha-256",
)
_CONNECT_TIMEOUT_SECONDS = 2
_REPAIR_APPLICATION = "retrycheck repair"
# The startup process waits for these events only after it has replayed all local WAL.
_STATE_QUERY = f"""
    SELECT NOT pg_is_in_recovery(),
        EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
            AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')),
        (SELECT sessions FROM pg_stat_database WHERE datname = '{APPLICATION_DATABASE}'),
        (SELECT date_part('epoch', max(state_change)) FROM pg_stat_activity
            WHERE usename = '{APPLICATION_ROLE}' AND application_name <> '{_REPAIR_APPLICATION}'),
        CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn() - '0/0' END,
        current_setting('primary_conninfo'),
        (SELECT format('host=''%s'' port=''%s''', sender_host, sender_port)
            FROM pg_stat_wal_receiver)
"""

# A failover or a lock can fail a step of the repair once or twice.
_REPORTED_FAILURE_COUNT = 3
_LOGGER = logging.getLogger(__name__)

_Result = TypeVar("_Result")


def build_local_parameters(directory: NodeDirectory) -> dict[str, str]:
    return {
        "unix_socket_directories": "",
        "ssl": "on",
        "ssl_min_protocol_version": "TLSv1.3",
        "ssl_ca_file": str(directory.authority_path),
        "ssl_cert_file": str(directory.identity_path),
        "ssl_key_file": str(directory.identity_path),
        # SIGKILL would leak the default, POSIX shared memory.
        "dynamic_shared_memory_type": "mmap",
        "wal_retrieve_retry_interval": "500ms",
        "wal_receiver_timeout": "15s",
        "wal_sender_timeout": "15s",
        # The replay of a vacuum would otherwise cancel each long statement of a verification.
        "hot_standby_feedback": "on",
        # Standbys get frozen rows, but no hint bits. A new leader's first pass would set those,
        # and commits would wait behind the image of each such page in the WAL.
        "vacuum_freeze_min_age": "0",
        "autovacuum_vacuum_insert_scale_factor": "0",
        "log_checkpoints": "off",
        "log_line_prefix": LINE_PREFIX,
        "log_destination": "stderr",
        "logging_collector": "off",
    }


def build_tls_parameters(directory: NodeDirectory) -> dict[str, str]:
    """Return the libpq parameters of a connection between nodes."""
    return {
        "sslmode": "verify-ca",
        "sslrootcert": str(directory.authority_path),
        "sslcert": str(directory.identity_path),
        "sslkey": str(directory.identity_path),
    }


class _ThreadedConnection:
    """A connection with its own thread, which connects again after an error."""

    def __init__(self, conninfo: str, local_directory: NodeDirectory | None) -> None:
        self._conninfo = conninfo
        self._local_directory = local_directory
        self._connection: Connection | None = None
        self._executor = ThreadPoolExecutor(1)
        self._last_error: psycopg.Error | None = None

    def close(self) -> None:
        self._executor.submit(self._disconnect)
        self._executor.shutdown(wait=False)

    async def _run_in_thread(self, function: Callable[[Connection], _Result]) -> _Result | None:
        def run_function() -> _Result | None:
            directory = self._local_directory
            # PostgreSQL would log FATAL for the attempt.
            if self._connection is None and directory and directory.is_postgres_starting():
                return None
            try:
                self._connection = self._connection or psycopg.connect(
                    self._conninfo, autocommit=True, prepare_threshold=None
                )
                return function(self._connection)
            except psycopg.Error as error:
                self._last_error = error
            self._disconnect()
            return None

        return await asyncio.get_running_loop().run_in_executor(self._executor, run_function)

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = None


class DatabaseMonitor(_ThreadedConnection):
    """A superuser connection to `member`. Each method returns None if PostgreSQL fails."""

    def __init__(
        self,
        member: Member,
        directory: NodeDirectory,
        is_local: bool = False,
        database: str = "postgres",
        options: str = "-c synchronous_commit=local",
    ) -> None:
        conninfo = psycopg.conninfo.make_conninfo(
            host=member.host,
            port=member.first_port,
            user=SUPERUSER,
            dbname=database,
            # Such a connection accepts both SQL and IDENTIFY_SYSTEM.
            replication="database",
            options=options,
            connect_timeout=_CONNECT_TIMEOUT_SECONDS,
            tcp_user_timeout=_CONNECT_TIMEOUT_SECONDS * 1000,
            **build_tls_parameters(directory),
        )
        super().__init__(conninfo, directory if is_local else None)
        self._verification_connections: dict[str, Connection] = {}
        # The limit for the next verification.
        self.max_table_bytes: int | None = None
        # From the last `Verification` that finished.
        self.repairable_tables: dict[str, int] = {}
        self.is_partial = False

    async def read_state(self) -> DatabaseState | None:
        return await self._run_in_thread(_read_state)

    async def set_up_application(self, password: str) -> bool | None:
        """Create the servers' role and database if they are absent, and set the password."""
        return await self._run_in_thread(lambda connection: _set_up(connection, password))

    async def end_wal_streams(self, standby_name: str) -> bool | None:
        """Return True once no WAL sender serves `standby_name`."""
        return await self._run_in_thread(
            lambda connection: _end_wal_streams(connection, standby_name)
        )

    async def set_comment(self, comment: str | None) -> bool | None:
        """Set the comment of the servers' database."""
        statement = sql.SQL(f"COMMENT ON DATABASE {APPLICATION_DATABASE} IS {{}}").format(comment)
        return await self._run_in_thread(lambda connection: bool(connection.execute(statement)))

    async def verify_data(self) -> bool | None:
        """Return whether the data is intact. This has its own thread and connections."""
        is_intact, tables, is_partial = await asyncio.to_thread(
            verify_data, self._conninfo, self._verification_connections, self.max_table_bytes
        )
        if is_intact is not None:
            self.repairable_tables, self.is_partial = tables, is_partial
        return is_intact

    async def disconnect(self) -> None:
        """Close all connections. No verification may be running."""
        while self._verification_connections:
            self._verification_connections.popitem()[1].close()
        await asyncio.get_running_loop().run_in_executor(self._executor, self._disconnect)


class TableRepairer(_ThreadedConnection):
    """Runs `repairs` on `member`. It keeps its connection, since a new one counts as a server's."""

    def __init__(self, member: Member, secret: str) -> None:
        conninfo = psycopg.conninfo.make_conninfo(
            build_store_url((member,), secret),
            application_name=_REPAIR_APPLICATION,
            options=repairs.SESSION_OPTIONS,
            connect_timeout=_CONNECT_TIMEOUT_SECONDS,
            # libpq would look for a client certificate in a home directory that systemd hides.
            sslcertmode="disable",
        )
        super().__init__(conninfo, None)
        self._failure_counts = Counter[str]()

    async def has_uncopied_table(self) -> bool | None:
        return await self._run_step("list", repairs.has_uncopied_table)

    async def find_tables_to_repair(self, max_table_bytes: int | None = None) -> set[str] | None:
        return await self._run_step(
            "verify", lambda connection: repairs.find_tables_to_repair(connection, max_table_bytes)
        )

    async def repair_tables(
        self, names: Collection[str], copy_oids: Collection[int], is_bootstrap: bool
    ) -> bool | None:
        return await self._run_step(
            "repair",
            lambda connection: repairs.repair_tables(connection, names, copy_oids, is_bootstrap),
        )

    async def _run_step(
        self, verb: str, function: Callable[[Connection], _Result]
    ) -> _Result | None:
        """Log a failure that repeats, each time that its count has doubled."""
        result = await self._run_in_thread(function)
        count = self._failure_counts[verb] = (self._failure_counts[verb] + 1) * (result is None)
        if (
            count >= _REPORTED_FAILURE_COUNT
            and (count - _REPORTED_FAILURE_COUNT + 1).bit_count() == 1
        ):
            _LOGGER.error("cannot %s the tables and their copies: %s", verb, self._last_error)
        return result


def _read_state(connection: Connection) -> DatabaseState:
    # A vote relies on this order: the position is read after the upstreams.
    row = _fetch_row(connection, _STATE_QUERY)
    is_primary, is_replay_idle, session_count, statement_time, received_lsn, *conninfos = row
    system_id, timeline, lsn_text, _ = _fetch_row(connection, "IDENTIFY_SYSTEM")
    high, low = (int(part, 16) for part in lsn_text.split("/"))
    upstreams = [conninfo_to_dict(conninfo) for conninfo in conninfos if conninfo]
    return DatabaseState(
        system_id=system_id,
        position=Position(int(timeline), high << 32 | low),
        is_primary=is_primary,
        is_replay_idle=is_replay_idle,
        upstreams=frozenset(
            join_address(str(upstream.get("host")), int(upstream.get("port") or 0))
            for upstream in upstreams
        ),
        client_counters=(session_count or 0, statement_time or 0),
        received_lsn=int(received_lsn or 0),
    )


def _set_up(connection: Connection, password: str) -> bool:
    role, database = APPLICATION_ROLE, APPLICATION_DATABASE
    if not connection.execute(f"SELECT 1 FROM pg_roles WHERE rolname = '{role}'").rowcount:
        connection.execute(f"CREATE ROLE {role} LOGIN")
    verifier = connection.pgconn.encrypt_password(
        password.encode(), role.encode(), b"scram-sha-256"
    )
    connection.execute(
        sql.SQL("ALTER ROLE {} PASSWORD {}").format(sql.Identifier(role), verifier.decode())
    )
    if not connection.execute(f"SELECT 1 FROM pg_database WHERE datname = '{database}'").rowcount:
        connection.execute(f"CREATE DATABASE {database} OWNER {role}")
    return True


def _end_wal_streams(connection: Connection, standby_name: str) -> bool:
    senders = f"FROM pg_stat_replication WHERE application_name = '{standby_name}'"
    connection.execute(f"SELECT pg_terminate_backend(pid, 1000) {senders}")
    return bool(_fetch_row(connection, f"SELECT count(*) = 0 {senders}")[0])


def _fetch_row(connection: Connection, query: str) -> tuple[Any, ...]:
    return connection.execute(query).fetchall()[0]
