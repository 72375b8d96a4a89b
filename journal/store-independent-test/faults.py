"""A deployment of two servers on each kind of store. Each public `inject_` method is a fault."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import psycopg

from retrycheck.service.storage.sqlite import get_lock_path
from tests.store.test_replicated_damage import INSERT_TOKEN, delay_verification, evict_buffers
from tests.support import replicated_store as replicated
from tests.support.cluster import COMMAND, get_metric, kill_process_tree, wait_until
from tests.support.nodes import Deployment
from tests.support.postgres import PostgresServer
from tests.support.replicated_store import INDEXES, query_node, signal_process_tree

PAGE_BYTES = 8192
TAIL_SECONDS = 4
# A backup by this command retires all segments that the previous one covered, except the latest.
RETIRING_COMMAND = """
import runpy
from retrycheck.service.storage.acknowledgements import counts
counts._KEPT_SEGMENT_COUNT, counts._KEPT_SECONDS = 1, 0
runpy.run_module("retrycheck")
"""


def copy_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


class System(contextlib.ExitStack):
    is_log_shared = False

    def __init__(self, directory, rng):
        super().__init__()
        self.directory, self.rng = directory, rng
        self.servers = [None, None]
        source = os.environ.get("EARLIER_SOURCE")
        self.first_command = ("env", f"PYTHONPATH={source}", *COMMAND) if source else COMMAND

    def start(self):
        deployment = Deployment(self.create_store(), self.directory, self.first_command)
        self.deployment = self.enter_context(deployment)
        self.start_servers(0, 1)
        for server in self.servers:
            wait_until(server.has_started)
        self.workers = self.deployment.start_workers(*self.servers)

    def get_log_path(self, index):
        return self.directory / ("store-log" if self.is_log_shared else f"log{index}")

    def start_servers(self, *indexes):
        for index in indexes:
            option, predecessor = f"--log-dir={self.get_log_path(index)}", self.servers[index]
            self.servers[index] = self.deployment.start_server(
                option, "--planners=2", should_wait=False, predecessor=predecessor
            )

    def signal_servers(self, signal_number, *indexes):
        for index in indexes:
            signal_process_tree(self.servers[index].process.pid, signal_number)

    def kill_servers(self, *indexes):
        self.signal_servers(signal.SIGSTOP, *indexes)
        for index in indexes:
            kill_process_tree(self.servers[index].process.pid)
            self.servers[index].process.wait()

    @contextlib.contextmanager
    def keep_killed(self, *indexes):
        self.kill_servers(*indexes)
        yield
        self.start_servers(*indexes)

    @contextlib.contextmanager
    def keep_paused(self, *indexes):
        self.signal_servers(signal.SIGSTOP, *indexes)
        yield
        self.signal_servers(signal.SIGCONT, *indexes)

    def select_log_users(self):
        return (0, 1) if self.is_log_shared else (self.rng.randrange(2),)

    def wait_for_complete_logs(self):
        for server in self.servers:
            wait_until(server.has_started)
            wait_until(lambda url=server.url: get_metric(url, "retrycheck_log_complete"))

    def start_admin(self, *arguments, **options):
        command = [sys.executable, "-c", RETIRING_COMMAND, "admin", *arguments]
        environment = os.environ | {"RETRYCHECK_STORE": self.deployment.store_url}
        return subprocess.Popen(command, env=environment, **options)

    def take_backup(self):
        path = self.directory / f"backup{time.time_ns()}"
        wait_until(lambda: self.start_admin("backup", path).wait() == 0)
        time.sleep(TAIL_SECONDS)
        return path

    def _signal_processes(self, list_processes, signal_number):
        """A paused process is never resumed by the test."""
        for _ in range(4):
            processes = list_processes()
            for process in self.rng.sample(processes, min(len(processes), self.rng.choice([1, 9]))):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)
            time.sleep(self.rng.uniform(0.2, 3))

    def _list_planners(self):
        """The template and its forks have one command line."""
        planners = []
        for process in psutil.Process(self.rng.choice(self.servers).process.pid).children(True):
            with contextlib.suppress(psutil.NoSuchProcess):
                planners += [process] * ("planner.process" in " ".join(process.cmdline()))
        print(len(planners), "planners", file=sys.stderr)
        return planners

    def _list_workers(self):
        return psutil.Process(self.workers.pid).children(recursive=True)

    def inject_planner_kill(self):
        self._signal_processes(self._list_planners, signal.SIGKILL)

    def inject_planner_pause(self):
        self._signal_processes(self._list_planners, signal.SIGSTOP)

    def inject_worker_kill(self):
        self._signal_processes(self._list_workers, signal.SIGKILL)
        self._replace_workers()

    def inject_worker_pause(self):
        signal_process_tree(self.workers.pid, signal.SIGSTOP)
        time.sleep(self.rng.uniform(2, 11))
        signal_process_tree(self.workers.pid, signal.SIGCONT)

    def _replace_workers(self):
        kill_process_tree(self.workers.pid)
        self.workers = self.deployment.start_workers(*self.servers)

    def inject_upgrade(self):
        """Upgrade the next server from $EARLIER_SOURCE. The first gets new workers."""
        self.deployment.command = COMMAND
        index = next(i for i, server in enumerate(self.servers) if server.process.args[0] == "env")
        if index == 0:
            self.workers = self.deployment.start_workers(*self.servers)
        self.servers[index].process.terminate()
        assert self.servers[index].process.wait() == 0
        self.start_servers(index)

    def inject_retirement(self):
        for _ in range(3):
            self.take_backup()
        print(
            "retired before",
            self.query("SELECT record_count FROM log_segments WHERE id = 'retired'"),
        )

    def inject_log_before_retirement(self):
        indexes = self.select_log_users()
        with self.keep_paused(*indexes):
            copy_directory(self.get_log_path(indexes[0]), self.directory / "old-log")
        self.inject_retirement()
        with self.keep_killed(*indexes):
            copy_directory(self.directory / "old-log", self.get_log_path(indexes[0]))
        self.wait_for_complete_logs()

    def inject_server_down_during_retirement(self):
        with self.keep_killed(self.rng.randrange(2)):
            self.inject_retirement()

    def inject_store_before_retirement(self):
        with self.keep_paused(0, 1):
            self.save_store()
        self.inject_retirement()
        self.put_back_store()

    def inject_store_before_retirement_with_restart(self):
        with self.keep_paused(0, 1):
            self.save_store()
        self.inject_retirement()
        with self.keep_killed(0, 1):
            self.put_back_store()

    def inject_restore_before_retirement(self):
        """An outdated backup is restored into an empty store. The latest is still at its path."""
        path = self.take_backup()
        self.inject_retirement()
        with self.keep_killed(0, 1):
            self.empty_store()
            result = self.deployment.run_admin("restore", path)
            print("restore", result.returncode, result.stderr[-300:])

    def query(self, sql):
        return replicated.run_query_until_available(self.deployment.store_url, sql)

    def inject_server_kill(self):
        with self.keep_killed(self.rng.randrange(2)):
            time.sleep(self.rng.uniform(0, 3))

    def inject_server_pause(self):
        with self.keep_paused(self.rng.randrange(2)):
            time.sleep(self.rng.uniform(2, 11))

    def inject_no_log(self):
        indexes = self.select_log_users()
        with self.keep_killed(*indexes):
            shutil.rmtree(self.get_log_path(indexes[0]))
        self.wait_for_complete_logs()

    def inject_old_log(self):
        indexes = self.select_log_users()
        with self.keep_paused(*indexes):
            copy_directory(self.get_log_path(indexes[0]), self.directory / "old-log")
        time.sleep(TAIL_SECONDS)
        with self.keep_killed(*indexes):
            copy_directory(self.directory / "old-log", self.get_log_path(indexes[0]))
        self.wait_for_complete_logs()

    def inject_empty_store(self):
        with self.keep_killed(0, 1):
            self.empty_store()

    def inject_empty_store_live(self):
        self.empty_store()

    def inject_restore(self):
        """The backup is no longer at its path, so only `admin restore` finds it."""
        path = self.take_backup()
        with self.keep_killed(0, 1):
            self.empty_store()
            moved = path.rename(path.with_suffix(".moved"))
            result = self.deployment.run_admin("restore", moved)
            print("restore", result.returncode, result.stderr[-300:])
            moved.rename(path)

    def inject_empty_store_after_backup(self):
        self.take_backup()
        self.empty_store()

    def inject_old_copy_with_late_server(self):
        with self.keep_killed(0, 1):
            self.save_store()
        self.wait_for_complete_logs()
        time.sleep(TAIL_SECONDS)
        self.kill_servers(0, 1)
        self._put_back_store_and_start_in_turn()

    def inject_old_copy_unseen(self):
        """The only server that knows of the lost commits is down when the other one starts."""
        with self.keep_killed(1):
            self.kill_servers(0)
            self.save_store()
        wait_until(self.servers[1].has_started)
        time.sleep(2 * TAIL_SECONDS)
        self.kill_servers(1)
        self._put_back_store_and_start_in_turn()

    def _put_back_store_and_start_in_turn(self):
        self.put_back_store()
        self.start_servers(0)
        time.sleep(3 * TAIL_SECONDS)
        self.start_servers(1)

    def inject_control(self):
        """Lose the latest writes in the store and in every log, which the oracle must notice."""
        paths = {self.get_log_path(index) for index in (0, 1)}
        with self.keep_killed(0, 1):
            self.save_store()
            for path in paths:
                copy_directory(path, f"{path}-old")
        self.wait_for_complete_logs()
        time.sleep(4 * TAIL_SECONDS)
        with self.keep_killed(0, 1):
            self.put_back_store()
            for path in paths:
                copy_directory(f"{path}-old", path)


class Sqlite(System):
    is_log_shared = True
    SUFFIXES = ("", "-wal")

    def create_store(self):
        return f"sqlite:{self.get_file()}"

    def get_file(self, suffix=""):
        return self.directory / f"store{suffix}"

    def empty_store(self):
        for suffix in (*self.SUFFIXES, "-shm"):
            self.get_file(suffix).unlink(missing_ok=True)

    def save_store(self):
        self._saved = {s: p.read_bytes() for s in self.SUFFIXES if (p := self.get_file(s)).exists()}

    def put_back_store(self):
        self.empty_store()
        for suffix, content in self._saved.items():
            self.get_file(".new").write_bytes(content)
            self.get_file(".new").rename(self.get_file(suffix))

    def inject_stopped_admin(self):
        """Stop commands at random times, until one is stopped in its write and gets killed."""
        for _ in range(40):
            command = self.start_admin("create-token", "stopped", stdout=subprocess.DEVNULL)
            process = psutil.Process(command.pid)
            with contextlib.suppress(psutil.Error):
                while command.poll() is None:
                    if self._is_writer(command.pid):
                        process.suspend()
                        time.sleep(0.05)
                        if self._is_writer(command.pid):
                            assert command.wait(60) == -signal.SIGKILL
                            return
                        process.resume()
        raise TimeoutError("no command was stopped in its write")

    def _is_writer(self, pid):
        inode = get_lock_path(self.get_file()).stat().st_ino
        pattern = rf"^\d+: \w+ +\w+ +WRITE {pid} \w+:\w+:{inode} "
        return re.search(pattern, Path("/proc/locks").read_text(), re.MULTILINE)

    def inject_empty_wal(self):
        with self.keep_killed(0, 1):
            self.inject_empty_wal_live()

    def inject_empty_wal_live(self):
        os.truncate(self.get_file("-wal"), 0)

    def inject_wal_zeros_live(self):
        with self.get_file("-wal").open("r+b") as file:
            for _ in range(30):
                file.seek(self.rng.randrange(self.get_file("-wal").stat().st_size // 4096) * 4096)
                file.write(bytes(4096))
        time.sleep(3 * TAIL_SECONDS)

    def inject_zeros_live(self):
        with self.get_file().open("r+b") as file:
            for _ in range(5):
                file.seek(self.rng.randrange(self.get_file().stat().st_size // 4096) * 4096)
                file.write(bytes(4096))
        time.sleep(3 * TAIL_SECONDS)

    def inject_header(self):
        with self.keep_killed(0, 1):
            self.inject_header_live()
            with self.get_file("-wal").open("r+b") as file:
                file.write(bytes(32))

    def inject_header_live(self):
        with self.get_file().open("r+b") as file:
            file.write(bytes(100))

    def inject_old_copy(self):
        self._save_and_wait()
        with self.keep_killed(0, 1):
            self.put_back_store()

    def inject_old_copy_live(self):
        self._save_and_wait()
        self.put_back_store()

    def inject_old_copy_overwrite_live(self):
        """As `cp` does it: the inode, the WAL and the shared memory stay."""
        self._save_and_wait(3 * TAIL_SECONDS)
        self.get_file().write_bytes(self._saved[""])

    def _save_and_wait(self, seconds=TAIL_SECONDS):
        with self.keep_paused(0, 1):
            self.save_store()
        time.sleep(seconds)


class SqliteWithTwoLogs(Sqlite):
    is_log_shared = False


class StockServer(PostgresServer):
    def get_data_path(self):
        return self._directory / "data"

    def kill(self):
        super().kill()
        if segment_id := replicated.read_shared_memory_id(self.get_data_path()):
            replicated.remove_shared_memory([segment_id])

    def follow_primary(self, primary):
        shutil.rmtree(self.get_data_path())
        self._run_program("pg_basebackup", "-R", "-cfast", "-N", "-d", primary.get_url())
        self.start()

    def request_promotion(self):
        with contextlib.suppress(psycopg.OperationalError):
            # A query that waits for the promotion can block the replay for 30 s.
            sql = "SELECT CASE WHEN pg_is_in_recovery() THEN NOT pg_promote(false) ELSE true END"
            return self.query(sql) == [(True,)]


class Postgres(System):
    def create_store(self):
        self.primary = self.enter_context(StockServer())
        self.standby = self.enter_context(StockServer(self.primary))
        hosts = f"127.0.0.1:{self.primary.port},127.0.0.1:{self.standby.port}"
        return f"postgresql://postgres@{hosts}/postgres"

    def empty_store(self):
        def drop_schema():
            with contextlib.suppress(psycopg.errors.DeadlockDetected):
                return [self.primary.query("DROP SCHEMA public CASCADE; CREATE SCHEMA public")]

        wait_until(drop_schema)

    def save_store(self):
        self.primary.kill()
        copy_directory(self.primary.get_data_path(), self.directory / "old-data")
        self.primary.start()

    def put_back_store(self):
        self.primary.kill()
        self.standby.kill()
        copy_directory(self.directory / "old-data", self.primary.get_data_path())
        self.primary.start()
        self.standby.follow_primary(self.primary)

    def inject_failover(self, context=None, outage_seconds=0):
        self.standby.kill()
        time.sleep(self.rng.uniform(0.2, 2 * TAIL_SECONDS))
        with context or contextlib.nullcontext():
            self.primary.kill()
            self.standby.start()
            wait_until(self.standby.request_promotion)
            self.primary, self.standby = self.standby, self.primary
            time.sleep(outage_seconds)
        self.standby.follow_primary(self.primary)

    def inject_failover_with_killed_server(self):
        self.inject_failover(self.keep_killed(self.rng.randrange(2)), 5)

    def inject_failover_with_paused_server(self):
        self.inject_failover(self.keep_paused(self.rng.randrange(2)), 9)

    def inject_failover_with_no_server(self):
        self.inject_failover(self.keep_killed(0, 1))

    def inject_failover_after_server_start(self):
        """The standby has never seen the server that confirms the lost writes."""
        index = self.rng.randrange(2)
        with self.keep_killed(index):
            time.sleep(16)
            self.standby.kill()
        wait_until(self.servers[index].has_started)
        self.inject_failover(self.keep_killed(index), 5)

    def inject_old_copy_live(self):
        self.save_store()
        time.sleep(2 * TAIL_SECONDS)
        self.put_back_store()

    def inject_zeros(self):
        """The first page of each table becomes zeros, without the indexes."""
        tables = (*Replicated.TABLES, "log_segments")
        rows = [self.primary.query(f"SELECT pg_relation_filepath('{name}')") for name in tables]
        with self.keep_paused(0, 1):
            self.primary.query("CHECKPOINT")
            self.primary.kill()
            for ((name,),) in rows:
                with (self.primary.get_data_path() / name).open("r+b") as file:
                    file.write(bytes(PAGE_BYTES))
            self.primary.start()
        self.standby.kill()
        self.standby.follow_primary(self.primary)
        time.sleep(3 * TAIL_SECONDS)

    def inject_stale_publications(self):
        self._lose_writes("publications")

    def inject_stale_runs(self):
        self._lose_writes("runs")

    def inject_stale_segments(self):
        self._lose_writes("log_segments")

    def inject_stale_labels(self):
        self._lose_writes("run_labels")

    def _lose_writes(self, table):
        """The table and its indexes return to an earlier version, and all other files do not."""
        rows = self.primary.query(
            f"SELECT pg_relation_filepath(oid) FROM pg_class WHERE relname = '{table}' "
            f"OR oid IN (SELECT indexrelid FROM pg_index WHERE indrelid = '{table}'::regclass)"
        )
        paths = [self.primary.get_data_path() / name for (name,) in rows]
        with self.keep_paused(0, 1):
            self.primary.query("CHECKPOINT")
            contents = {path: path.read_bytes() for path in paths}
        time.sleep(2 * TAIL_SECONDS)
        with self.keep_paused(0, 1):
            self.primary.query("CHECKPOINT")
            self.primary.kill()
            for path, content in contents.items():
                path.write_bytes(content)
            self.primary.start()
        self.standby.kill()
        self.standby.follow_primary(self.primary)
        time.sleep(3 * TAIL_SECONDS)


class Replicated(System):
    TABLES = ("runs", "run_labels", "blobs", "tokens", "projects", "components", "publications")
    store_class = replicated.ReplicatedStore

    def create_store(self):
        self.store = self.enter_context(self.store_class(is_started=False))
        self.store.command = self.first_command
        self._create_nodes()
        return self.store.url

    def empty_store(self):
        self.store.kill(*INDEXES)
        for index in INDEXES:
            self.store.empty_disk(index)
        self._create_nodes()

    def _create_nodes(self):
        """The buffers are smaller than the data, as in a large store."""
        self.store.run_action("init", f"--data-dir={self.store.get_path(0)}").check_returncode()
        settings_path = self.store.get_path(0) / "state/postgres/postgresql.auto.conf"
        settings_path.write_text("shared_buffers = 2MB\n")
        self._start_nodes(*INDEXES)

    def inject_node_upgrade(self):
        self.store.command, leader = COMMAND, self.store.wait_until_caught_up()
        for index in sorted(INDEXES, key=lambda index: index == leader):
            self.store.processes[index].terminate()
            assert self.store.processes[index].wait() == 0
            self._start_nodes(index)

    def inject_leader_kill(self):
        self.store.kill(leader := self.store.wait_until_caught_up())
        replicated.wait_for_other_leader(self.store, leader)
        self._start_nodes(leader)

    def inject_leader_pause(self):
        self.store.pause(leader := self.store.wait_until_caught_up())
        time.sleep(9)
        self.store.resume(leader)
        self.store.wait_until_caught_up()

    def inject_all_nodes_kill(self):
        self.store.kill(*INDEXES)
        self._start_nodes(*INDEXES)

    def inject_zeros(self):
        """The first page of each table and of its copy becomes zeros on all three disks."""
        for path in self._flush_tables(INDEXES, self.TABLES):
            with path.open("r+b") as file:
                file.write(bytes(PAGE_BYTES))
        self._restart_and_recover()

    def inject_lost_write(self):
        """The last page of each table and of its copy is stale on all three disks."""
        self._lose_last_pages(INDEXES, self.TABLES)
        self._restart_and_recover()

    def inject_replicated_zeros(self):
        """The leader initializes a page of zeros under a lock that lets the standbys accept it."""
        leader, tables = self.store.wait_until_caught_up(), ("tokens", "projects", "publications")
        with self._delay_verification(leader) as session:
            paths = self._flush_tables([leader], tables)
            with self.keep_paused(0, 1):
                evict_buffers(session)
                for path in paths:
                    path.write_bytes(bytes(path.stat().st_size))
                statement = f"LOCK pg_largeobject, tokens, row_copies.tokens; {INSERT_TOKEN}"
                with contextlib.suppress(psycopg.Error):
                    query_node(self.store, leader, statement)
            time.sleep(2 * TAIL_SECONDS)

    def inject_leader_lost_write(self):
        """The leader serves stale pages while its verification is late, as in a large store."""
        leader = self.store.wait_until_caught_up()
        with self._delay_verification(leader) as session:
            self._lose_last_pages([leader], self.TABLES, lambda: evict_buffers(session))
            time.sleep(2 * TAIL_SECONDS)

    def _delay_verification(self, leader):
        with replicated.connect_to_node(self.store, leader, "postgres") as connection:
            connection.execute("DROP TABLE IF EXISTS barrier")
        return delay_verification(self.store, leader)

    def _lose_last_pages(self, indexes, tables, prepare=lambda: None):
        contents = {path: path.read_bytes() for path in self._flush_tables(indexes, tables)}
        time.sleep(2 * TAIL_SECONDS)
        with self.keep_paused(0, 1):
            self._flush_tables(indexes, tables)
            prepare()
            for path, content in contents.items():
                if content and path.exists():
                    with path.open("r+b") as file:
                        file.seek(len(content) - PAGE_BYTES)
                        file.write(content[-PAGE_BYTES:])

    def _restart_and_recover(self):
        """With damage on every disk, a cold start waits for `store recover`, as documented."""
        self.store.kill(*INDEXES)
        self.store.start(*INDEXES)
        statuses = self.store.wait_for_statuses(
            lambda found: (
                any(status.is_primary for status in found.values())
                or sum(status.is_damaged for status in found.values()) == len(INDEXES)
            )
        )
        if not any(status.is_primary for status in statuses.values()):
            print("every disk is damaged, so the operator runs `store recover`")
            self.store.kill(*INDEXES)
            self.store.run_action("recover", f"--data-dir={self.store.get_path(0)}")
            self.store.start(*INDEXES)
            self.store.wait_for_statuses(lambda found: any(s.is_primary for s in found.values()))
            time.sleep(3 * TAIL_SECONDS)
            self.take_backup()
            self.empty_store()

    def _flush_tables(self, indexes, tables):
        count_copies = "SELECT count(*) FROM pg_tables WHERE tablename = 'publications'"
        wait_until(lambda: query_node(self.store, indexes[0], count_copies) == 2)
        replicated.flush_all_nodes(self.store, "SELECT 1")
        names = [f"{schema}.{name}" for name in tables for schema in ("public", "row_copies")]
        paths = (
            (index, query_node(self.store, index, f"SELECT pg_relation_filepath('{name}')"))
            for index in indexes
            for name in names
        )
        return [self.store.get_path(index) / "state/postgres" / path for index, path in paths]

    def _start_nodes(self, *indexes):
        self.store.start(*indexes)
        self.store.wait_until_caught_up()


SYSTEMS = {
    "sqlite": Sqlite,
    "sqlite-two-logs": SqliteWithTwoLogs,
    "postgres": Postgres,
    "replicated": Replicated,
}
