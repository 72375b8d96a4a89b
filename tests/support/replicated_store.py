"""Runs the three nodes of the replicated store as real processes, and injects faults.

with ReplicatedStore() as store, Writer(store.url) as writer:
    store.kill(store.wait_until_caught_up())
    writer.wait_for_commits()
    assert writer.find_lost_numbers() == set()
"""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import psutil
import psycopg

from retrycheck.cluster.credentials import generate_secret
from retrycheck.service.replicated.database import build_tls_parameters
from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.identity import (
    APPLICATION_DATABASE,
    STORE_SECRET_VARIABLE,
    SUPERUSER,
    build_store_url,
)
from retrycheck.service.replicated.local import reserve_members
from retrycheck.service.replicated.members import Port, format_members
from retrycheck.service.replicated.peers import connect_to_nodes, create_session
from retrycheck.service.storage.transactions import Mode, StoreError
from retrycheck.service.storage.urls import open_database
from tests.support.cluster import COMMAND, kill_process_tree, run_command, wait_until
from tests.tiers import MAX_STORE_COUNT

INDEXES = (0, 1, 2)
_STATUS_POLL_SECONDS = 0.2


def acquire_store_slot():
    """Return a socket whose abstract name is one of the test run's `MAX_STORE_COUNT` locks."""
    run_id = os.environ.get("PYTEST_XDIST_TESTRUNUID", os.getpid())
    lock = socket.socket(socket.AF_UNIX)
    while True:
        for index in range(MAX_STORE_COUNT):
            with contextlib.suppress(OSError):
                lock.bind(f"\0retrycheck-store-{run_id}-{index}")
                return lock
        time.sleep(_STATUS_POLL_SECONDS)


def signal_process_tree(pid, signal_number):
    """Signal a process and its descendants, including those that start in the meantime."""
    root, signalled = psutil.Process(pid), set()
    while remaining := [p for p in (root, *root.children(recursive=True)) if p not in signalled]:
        for process in remaining:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        signalled.update(remaining)
        if signal_number != signal.SIGSTOP:
            break


def read_shared_memory_id(data_path):
    with contextlib.suppress(FileNotFoundError, IndexError):
        return (data_path / "postmaster.pid").read_text().splitlines()[6].split()[1]
    return None


def remove_shared_memory(segment_ids):
    """A killed postmaster leaves a System V segment, of which a machine has only 4096."""
    for segment_id in segment_ids:
        subprocess.run(["ipcrm", "--shmem-id", segment_id], capture_output=True, check=False)


class ReplicatedStore:
    """Entering creates the store and waits for all nodes, unless `is_started` is false."""

    def __init__(self, is_started=True):
        self.processes = {}
        self.command = COMMAND
        self.command_prefixes = {}
        self.directory_names = {index: f"node{index}" for index in INDEXES}
        self.secret = generate_secret()
        self._is_started = is_started
        # They stay until `_stop_nodes`, so that a restart finds them as after a real crash.
        self._shared_memory_ids = set()

    def __enter__(self):
        with contextlib.ExitStack() as resources:
            resources.enter_context(acquire_store_slot())
            # PostgreSQL's account cannot enter pytest's private temporary directory.
            self.path = Path(resources.enter_context(tempfile.TemporaryDirectory()))
            self.path.chmod(0o755)
            self.members = reserve_members(resources)
            self.url = build_store_url(self.members, self.secret)
            self.set_up_network(resources)
            resources.push(self._stop_nodes)
            if self._is_started:
                assert self.run_action("init", f"--data-dir={self.get_path(0)}").returncode == 0
                self.start(*INDEXES)
                self.wait_until_caught_up()
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *exception):
        self._resources.__exit__(*exception)

    def set_up_network(self, resources):
        """All nodes share the loopback device, unless a subclass overrides this."""

    def get_path(self, index):
        return self.path / self.directory_names[index]

    def get_nodes_option(self):
        return f"--nodes={format_members(self.members)}"

    def run_action(self, *arguments):
        return run_command("store", *arguments, environment={STORE_SECRET_VARIABLE: self.secret})

    def start(self, *indexes):
        for index in indexes:
            options = [f"--index={index}", f"--data-dir={self.get_path(index)}"]
            options += [self.get_nodes_option(), f"--parent-pid={os.getpid()}"]
            with self.get_path(index).with_suffix(".log").open("ab") as log_file:
                self.processes[index] = subprocess.Popen(
                    [
                        *self.command_prefixes.get(index, ()),
                        *self.command,
                        "store",
                        "run",
                        *options,
                    ],
                    env=os.environ | {STORE_SECRET_VARIABLE: self.secret},
                    stdout=log_file,
                    stderr=log_file,
                )

    def kill(self, *indexes):
        """Send SIGKILL to every process of these nodes, none of which gets to react."""
        self.pause(*indexes)
        for index in indexes:
            process = self.processes.pop(index)
            kill_process_tree(process.pid)
            process.wait()
            if segment_id := read_shared_memory_id(self.get_path(index) / "state/postgres"):
                self._shared_memory_ids.add(segment_id)

    def pause(self, *indexes):
        for index in indexes:
            signal_process_tree(self.processes[index].pid, signal.SIGSTOP)

    def resume(self, *indexes):
        for index in indexes:
            signal_process_tree(self.processes[index].pid, signal.SIGCONT)

    def find_process(self, index, text):
        """Return the process of a node whose command line contains `text`, or None."""
        for process in psutil.Process(self.processes[index].pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if text in " ".join(process.cmdline()):
                    return process
        return None

    def save_disk(self, index):
        """Copy the disk of a node as a snapshot would, for `restore_disk`."""
        self.pause(index)
        subprocess.run(["cp", "-a", self.get_path(index), self.path / f"old{index}"], check=True)
        self.resume(index)

    def restore_disk(self, index):
        self.empty_disk(index)
        (self.path / f"old{index}").rename(self.get_path(index))

    def empty_disk(self, index):
        shutil.rmtree(self.get_path(index))

    def read_log(self, index):
        return self.get_path(index).with_suffix(".log").read_text(errors="replace")

    def wait_for_statuses(self, is_expected, timeout_seconds=120):
        """Return the statuses of the nodes that reply, by index, once `is_expected(statuses)`."""

        async def poll_statuses():
            async with connect_to_nodes(self.members, self.secret) as client:
                while True:
                    replies = await client.fetch_statuses(self.members)
                    if is_expected(statuses := {status.index: status for status in replies}):
                        return statuses
                    await asyncio.sleep(_STATUS_POLL_SECONDS)

        return asyncio.run(asyncio.wait_for(poll_statuses(), timeout_seconds))

    def wait_until_caught_up(self):
        """Wait until every running node streams from one leader, and return the leader's index."""

        def is_healthy(statuses):
            leaders = [self.members[s.index] for s in statuses.values() if s.is_primary]
            return len(leaders) == 1 and all(
                (status := statuses.get(index))
                and status.is_caught_up
                and status.database
                and status.database.position.timeline
                == statuses[leaders[0].index].database.position.timeline
                and (status.is_primary or status.database.upstreams == {leaders[0].get_address()})
                for index in self.processes
            )

        statuses = self.wait_for_statuses(is_healthy)
        return next(index for index, status in statuses.items() if status.is_primary)

    def _stop_nodes(self, exception_type, *_):
        exit_codes = {index: process.poll() for index, process in self.processes.items()}
        self.kill(*(index for index, exit_code in exit_codes.items() if exit_code is None))
        remove_shared_memory(self._shared_memory_ids)
        if exception_type is not None:
            print(f"exit codes: {exit_codes}")
            for path in sorted(self.path.glob("*.log")):
                print(f"--- {path.name}\n{path.read_text(errors='replace')}")


def wait_for_other_leader(store, leader):
    store.wait_for_statuses(
        lambda found: any(s.is_primary and i != leader for i, s in found.items())
    )


async def post_to_etcd(store, index, route, **body):
    directory = NodeDirectory(store.get_path(index))
    url = f"{store.members[index].get_url(Port.ETCD_CLIENT)}/v3/{route}"
    async with (
        create_session(directory.authority_path, directory.identity_path) as session,
        session.post(url, json=body, timeout=None) as response,
    ):
        return await response.json()


async def is_etcd_leading(store, index):
    status = await post_to_etcd(store, index, "maintenance/status")
    return status.get("leader") == status["header"]["member_id"]


def wait_for_etcd_leadership(store):
    """Wait until the leader's etcd leads too, and return the leader's index."""
    leader = store.wait_until_caught_up()
    wait_until(lambda: asyncio.run(is_etcd_leading(store, leader)))
    return leader


def connect_to_node(store, index, database=APPLICATION_DATABASE):
    member, directory = store.members[index], NodeDirectory(store.get_path(index))
    return psycopg.connect(
        host=member.host,
        port=member.first_port,
        user=SUPERUSER,
        dbname=database,
        autocommit=True,
        **build_tls_parameters(directory),
    )


def query_node(store, index, statement):
    with connect_to_node(store, index) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchone()[0] if cursor.description else None


def find_file(store, index, name):
    """`name` is a relation, or a path in the data directory."""
    relation_path = query_node(
        store, index, f"SELECT pg_relation_filepath(to_regclass('\"{name}\"'))"
    )
    return store.get_path(index) / "state/postgres" / (relation_path or name)


def flush_all_nodes(store, last_statement):
    """Run `last_statement`, and leave all changes in the files, and in no WAL that is replayed."""
    leader = store.wait_until_caught_up()
    wait_until(lambda: query_node(store, leader, "SELECT count(*) FROM pg_extension") == 3)
    query_node(store, leader, last_statement)
    query_node(store, leader, "CHECKPOINT")
    position = query_node(store, leader, "SELECT pg_current_wal_lsn()::text")
    has_replayed = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
    for index in set(INDEXES) - {leader}:
        wait_until(lambda index=index: query_node(store, index, has_replayed))
        query_node(store, index, "CHECKPOINT")


def pause_wal_sender(store, leader, standby):
    """Pause it while it waits, so that it holds no lock in shared memory, and return it."""
    source = f"FROM pg_stat_activity WHERE application_name = '{store.members[standby].name}'"
    sender = psutil.Process(
        wait_until(lambda: query_node(store, leader, f"SELECT max(pid) {source}"))
    )

    def try_to_pause():
        sender.resume()
        time.sleep(_STATUS_POLL_SECONDS)
        sender.suspend()
        wait_until(lambda: sender.status() == psutil.STATUS_STOPPED)
        return query_node(store, leader, f"SELECT wait_event = 'WalSenderMain' {source}")

    wait_until(try_to_pause)
    return sender


def run_query(url, sql, *parameters):
    """Run one confirmed transaction as a server does. Raises `StoreError` on failure."""
    with contextlib.closing(open_database(url)) as database:
        return asyncio.run(
            database.run(Mode.WRITE, lambda transaction: transaction.query(sql, *parameters))
        )


def run_query_until_available(url, sql):
    def try_query():
        with contextlib.suppress(StoreError):
            return [run_query(url, sql)]
        time.sleep(_STATUS_POLL_SECONDS)
        return None

    return wait_until(try_query)[0]


class Writer:
    """Inserts distinct numbers from several threads, and records those that were confirmed."""

    def __init__(self, url, thread_count=2):
        self.url = url
        self.confirmed = []
        self.commit_times = []
        self._numbers = itertools.count()
        self._stop_event = threading.Event()
        self._threads = [
            threading.Thread(target=lambda: asyncio.run(self._insert_numbers()))
            for _ in range(thread_count)
        ]

    def __enter__(self):
        run_query_until_available(self.url, "CREATE TABLE IF NOT EXISTS numbers (number bigint)")
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._stop_event.set()
        for thread in self._threads:
            thread.join()

    def wait_for_commits(self, count=50):
        expected_count = len(self.confirmed) + count
        wait_until(lambda: len(self.confirmed) >= expected_count)

    def find_lost_numbers(self):
        confirmed = set(self.confirmed)
        rows = run_query_until_available(self.url, "SELECT number FROM numbers")
        return confirmed - {number for (number,) in rows}

    async def _insert_numbers(self):
        def insert_number(transaction, number):
            transaction.query("INSERT INTO numbers VALUES (?)", number)

        with contextlib.closing(open_database(self.url)) as database:
            while not self._stop_event.is_set():
                number = next(self._numbers)
                try:
                    await database.run(Mode.WRITE, insert_number, number)
                except StoreError:
                    await asyncio.sleep(0.1)
                else:
                    self.confirmed.append(number)
                    self.commit_times.append(time.monotonic())
                    await asyncio.sleep(0.005)
