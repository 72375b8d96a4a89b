"""Real database servers on loopback, and their SQL for the commands of a schedule."""

import contextlib
import getpass
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
import pymysql

from retrycheck.service.local_cluster.ports import HOST, reserve_port
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer

COLUMNS = "part int NOT NULL, number int NOT NULL, amount int NOT NULL"


def run_sql(connection, sql):
    """Return the rows of a query, or the number of rows that a write matched."""
    with connection.cursor() as cursor:
        cursor.execute(sql)
        return list(cursor.fetchall()) if cursor.description else cursor.rowcount


class Engine:
    """`LEVELS` holds the SQL name of each `isolation` of the language that the engine has."""

    def format_statement(self, command):
        table, value = command.table, command.value
        row = f"part = 1 AND number = {command.number}"
        condition = "TRUE"
        if command.expected_value is not None:
            condition = f"{table}.amount = {command.expected_value}"
        newest = " ORDER BY id DESC LIMIT 1" * (table == "history")
        insertion = f"INTO {table} (part, number, amount) VALUES (1, {command.number}, {value})"
        return {
            "read": f"SELECT amount FROM {table} WHERE {row}{newest}",
            "prefix_read": f"SELECT COUNT(*), COALESCE(SUM(amount), 0) FROM {table} WHERE part = 1",
            "locking_read": f"SELECT amount FROM {table} WHERE {row}{newest} FOR UPDATE",
            "insert": f"INSERT {insertion}",
            "insert_or_ignore": self.INSERT_OR_IGNORE.format(insertion=insertion),
            "upsert": self.UPSERT.format(insertion=insertion, value=value, condition=condition),
            "assign": f"UPDATE {table} SET amount = {value} WHERE {row} AND {condition}",
            "increment": f"UPDATE {table} SET amount = amount + 1 WHERE {row} AND {condition}",
            "delete": f"DELETE FROM {table} WHERE {row} AND {condition}",
        }[command.kind]

    def translate_run(self, schedule, history):
        """Return the schedule and the history that the interpreter has to admit."""
        return schedule, history

    def create_tables(self):
        with self.connect() as connection:
            run_sql(connection, f"CREATE TABLE items ({COLUMNS}, PRIMARY KEY (part, number))")
            run_sql(connection, f"CREATE TABLE history (id serial PRIMARY KEY, {COLUMNS})")
            run_sql(connection, "CREATE INDEX history_key ON history (part, number)")


class Postgres(Engine):
    LEVELS = (
        ("read_committed", "READ COMMITTED"),
        ("snapshot", "REPEATABLE READ"),
        ("serializable", "SERIALIZABLE"),
    )
    BEGIN = ("BEGIN ISOLATION LEVEL {level}",)
    INSERT_OR_IGNORE = "INSERT {insertion} ON CONFLICT DO NOTHING"
    UPSERT = (
        "INSERT {insertion} ON CONFLICT (part, number) "
        "DO UPDATE SET amount = {value} WHERE {condition}"
    )
    LOCK = "SELECT pg_advisory_lock(1)"
    UNLOCK = "SELECT pg_advisory_unlock_all()"
    CONNECTION_ID = "SELECT pg_backend_pid()"
    reports_upsert_match = True

    @contextlib.contextmanager
    def run_server(self):
        with PostgresServer() as server:
            self._url = server.get_url()
            self.create_tables()
            yield self

    def connect(self):
        options = "-cdeadlock_timeout=20ms -csynchronous_commit=off"
        return psycopg.connect(self._url, autocommit=True, options=options, prepare_threshold=None)

    def collect_waiting_ids(self, connection):
        return {pid for (pid,) in run_sql(connection, "SELECT pid FROM pg_locks WHERE NOT granted")}

    def is_conflict(self, error):
        """Return whether `error` is a unique violation, a serialization failure or a deadlock."""
        return getattr(error, "sqlstate", None) in ("23505", "40001", "40P01")


class Mysql(Engine):
    """MySQL, or MariaDB if that is what `mysqld` is."""

    LEVELS = (
        ("read_committed", "READ COMMITTED"),
        ("mysql_repeatable_read", "REPEATABLE READ"),
        ("serializable", "SERIALIZABLE"),
    )
    BEGIN = ("SET TRANSACTION ISOLATION LEVEL {level}", "START TRANSACTION")
    INSERT_OR_IGNORE = "INSERT IGNORE {insertion}"
    UPSERT = "INSERT {insertion} ON DUPLICATE KEY UPDATE amount = IF({condition}, {value}, amount)"
    LOCK = "SELECT GET_LOCK('schedule', 600)"
    UNLOCK = "SELECT RELEASE_ALL_LOCKS()"
    CONNECTION_ID = "SELECT CONNECTION_ID()"
    ROW_LOCK_WAITS = """
        SELECT processlist_id FROM performance_schema.data_lock_waits
        JOIN performance_schema.threads ON thread_id = requesting_thread_id"""
    # The count of an upsert is the same whether its condition failed or it changed nothing.
    reports_upsert_match = False

    @contextlib.contextmanager
    def run_server(self):
        search_path = os.pathsep.join((f"{sys.prefix}/mysql/bin", os.environ["PATH"], "/usr/sbin"))
        program = shutil.which("mysqld", path=search_path)
        assert program is not None, "mysqld is not installed: scripts/test installs it"
        with contextlib.ExitStack() as resources:
            directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
            self._port = reserve_port(resources, 0, is_required=False)
            command = [
                program,
                "--no-defaults",
                f"--user={getpass.getuser()}",
                f"--datadir={directory / 'data'}",
                f"--tmpdir={directory}",
                f"--log-error={directory / 'error.log'}",
                "--innodb-flush-log-at-trx-commit=0",
                "--innodb-use-native-aio=OFF",
                "--skip-log-bin",
            ]
            version = subprocess.check_output([program, "--no-defaults", "--version"])
            self._is_mariadb = b"MariaDB" in version
            if self._is_mariadb:
                (directory / "data").mkdir()
                command += ["--innodb-log-file-size=8M", "--skip-grant-tables"]
            else:
                command += ["--innodb-redo-log-capacity=8M"]
                subprocess.run([*command, "--initialize-insecure"], check=True)
                command += ["--mysqlx=OFF"]
            addresses = [f"--bind-address={HOST}", f"--port={self._port}"]
            command += [*addresses, f"--socket={directory / 'socket'}"]
            process = subprocess.Popen(["setpriv", "--pdeathsig=KILL", *command])
            resources.callback(process.wait)
            resources.callback(process.kill)
            with wait_until(lambda: self._try_to_connect(process, directory)) as connection:
                run_sql(connection, "CREATE DATABASE schedules")
            self.create_tables()
            yield self

    def connect(self, database="schedules"):
        return pymysql.connect(
            host=HOST,
            port=self._port,
            user="root",
            database=database,
            autocommit=True,
            ssl_disabled=True,
            client_flag=pymysql.constants.CLIENT.FOUND_ROWS,
        )

    def collect_waiting_ids(self, connection):
        if self._is_mariadb:
            status = run_sql(connection, "SHOW ENGINE INNODB STATUS")[0][2]
            transactions = status.partition("LIST OF TRANSACTIONS")[2]
            ids = re.findall(r"^LOCK WAIT .*\n\w+ thread id (\d+)", transactions, re.MULTILINE)
        else:
            ids = [row[0] for row in run_sql(connection, self.ROW_LOCK_WAITS)]
        processes = run_sql(connection, "SHOW PROCESSLIST")
        return {*map(int, ids), *(row[0] for row in processes if row[6] == "User lock")}

    def is_conflict(self, error):
        """Return whether `error` is a duplicate key, a deadlock or MariaDB's write conflict."""
        return isinstance(error, pymysql.Error) and error.args[0] in (1062, 1213, 1020)

    def translate_run(self, schedule, history):
        """Move the statements of each serializable transaction to just before its last command.

        MySQL takes no snapshot at that level, but locks every row that it reads, so they have the
        same results there. The language describes the level by a snapshot, and does not model the
        order of overlapping appends at it. Only if the move changes that order, the transactions
        with an append count as `read_committed`.
        """
        if _list_appends(schedule, _defer_serializable_statements(schedule, history)) != (
            _list_appends(schedule, history)
        ):
            schedule = schedule._replace(units=tuple(map(_weaken_appending_unit, schedule.units)))
        return schedule, _defer_serializable_statements(schedule, history)

    def _try_to_connect(self, process, directory):
        assert process.poll() is None, (directory / "error.log").read_text()
        with contextlib.suppress(pymysql.OperationalError):
            return self.connect(database=None)


def _defer_serializable_statements(schedule, history):
    units = schedule.all_units
    last_indexes = {each.unit_index: each.command_index for each in history}
    reordered, deferred = [], {}
    for each in history:
        unit = units[each.unit_index]
        if each.command_index == last_indexes[each.unit_index]:
            reordered += [*deferred.pop(each.unit_index, ()), each]
        elif unit.isolation == "serializable" and unit.commands[each.command_index].table:
            deferred.setdefault(each.unit_index, []).append(each)
        else:
            reordered.append(each)
    return reordered


def _list_appends(schedule, history):
    """Return the observations of appends, by their key and then in the order of `history`."""
    commands = {
        each: schedule.all_units[each.unit_index].commands[each.command_index] for each in history
    }
    appends = (each for each in history if commands[each][:2] == ("insert", "history"))
    return sorted(appends, key=lambda each: commands[each].number)


def _weaken_appending_unit(unit):
    appends = any((each.kind, each.table) == ("insert", "history") for each in unit.commands)
    is_weakened = appends and unit.isolation == "serializable"
    return unit._replace(isolation="read_committed") if is_weakened else unit


ENGINES = {"postgres": Postgres, "mysql": Mysql}
