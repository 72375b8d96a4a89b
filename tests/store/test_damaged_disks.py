"""One node has damaged files. It must not lead with them, and needs no operator."""

import asyncio
import contextlib
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import psycopg
import pytest

from retrycheck.service.replicated import integrity
from retrycheck.service.replicated.database import DatabaseMonitor
from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.identity import APPLICATION_DATABASE
from retrycheck.service.replicated.members import format_members
from tests.support.cluster import wait_until
from tests.support.replicated_store import (
    INDEXES,
    ReplicatedStore,
    connect_to_node,
    find_file,
    flush_all_nodes,
    query_node,
    run_query_until_available,
)

ROW_COUNT = 2000
BLOCK_BYTES = 8192


def zero_block(content):
    return content[:BLOCK_BYTES] + bytes(BLOCK_BYTES) + content[2 * BLOCK_BYTES :]


def zero_first_block(content):
    return bytes(BLOCK_BYTES) + content[BLOCK_BYTES:]


def zero_file(content):
    return bytes(len(content))


def flip_bit(content):
    return content[:8000] + bytes([content[8000] ^ 1]) + content[8001:]


def flip_first_digit(content):
    return bytes([content[0] ^ 1]) + content[1:]


def truncate_file(content):
    return content[:BLOCK_BYTES]


def overwrite_header(content):
    return random.Random(1).randbytes(512) + content[512:]


@pytest.fixture
def store():
    """A store whose rows are in the files of each node, and in no WAL that a start replays."""
    with ReplicatedStore() as store:
        for statement in (
            "CREATE TABLE numbers (number bigint PRIMARY KEY)",
            f"INSERT INTO numbers SELECT generate_series(1, {ROW_COUNT})",
        ):
            run_query_until_available(store.url, statement)
        flush_all_nodes(store, "ANALYZE")
        yield store


def assert_each_node_has_all_rows(store):
    store.wait_until_caught_up()
    counts = [query_node(store, index, "SELECT count(ctid) FROM numbers") for index in INDEXES]
    assert counts == [ROW_COUNT] * len(INDEXES)


@pytest.mark.parametrize(
    ("name", "damage"),
    [
        ("numbers", zero_block),
        ("numbers", flip_bit),
        ("numbers", truncate_file),
        ("numbers_pkey", zero_block),
        ("pg_class", zero_file),
        ("pg_authid", zero_file),
        ("pg_xact/0000", zero_file),
        ("global/pg_control", overwrite_header),
    ],
)
def test_standby_with_a_damaged_file_clones_the_leader(store, name, damage):
    index = (store.wait_until_caught_up() + 1) % len(INDEXES)
    path = find_file(store, index, name)
    store.kill(index)
    path.write_bytes(damaged := damage(path.read_bytes()))
    store.start(index)
    assert_each_node_has_all_rows(store)
    assert path.read_bytes() != damaged


@pytest.mark.parametrize(
    ("name", "damage"),
    [
        ("numbers", zero_block),
        ("pg_namespace", zero_first_block),
        ("pg_operator", zero_first_block),
        ("pg_opclass", zero_first_block),
        ("pg_extension", zero_first_block),
        ("postgresql.base.conf", overwrite_header),
        ("postgresql.auto.conf", overwrite_header),
        ("PG_VERSION", flip_first_digit),
    ],
)
def test_store_restarts_with_a_damaged_file_on_its_newest_disk(store, name, damage):
    leader = store.wait_until_caught_up()
    path = find_file(store, leader, name)
    store.kill(*set(INDEXES) - {leader})
    query_node(store, leader, "CHECKPOINT")
    store.kill(leader)
    path.write_bytes(damaged := damage(path.read_bytes()))
    store.start(*INDEXES)
    assert_each_node_has_all_rows(store)
    assert path.read_bytes()[: 2 * BLOCK_BYTES] != damaged[: 2 * BLOCK_BYTES]


def test_store_restarts_after_a_crash_while_a_table_is_locked(store):
    leader = store.wait_until_caught_up()
    with contextlib.closing(connect_to_node(store, leader)) as connection:
        connection.execute("BEGIN; ALTER TABLE numbers ADD COLUMN square bigint")
        run_query_until_available(store.url, "SELECT")
        store.kill(*INDEXES)
    store.start(*INDEXES)
    assert_each_node_has_all_rows(store)


def test_leader_that_is_damaged_while_it_runs_resigns(store):
    leader = store.wait_until_caught_up()
    path = find_file(store, leader, "numbers")
    path.write_bytes(truncate_file(path.read_bytes()))
    store.wait_for_statuses(lambda nodes: any(nodes[i].is_primary for i in nodes.keys() - {leader}))
    assert_each_node_has_all_rows(store)


@pytest.mark.parametrize("pattern", ["pg_wal/*.history", "base/?????/pg_filenode.map"])
def test_running_standby_replaces_a_damaged_file_that_it_has_read_before(store, pattern):
    index = (store.wait_until_caught_up() + 1) % len(INDEXES)
    path = max((store.get_path(index) / "state/postgres").glob(pattern))
    content = path.read_bytes()
    nonce = store.wait_for_statuses(lambda nodes: index in nodes)[index].nonce
    path.write_bytes(bytes([content[0] ^ 64]) + content[1:])
    store.wait_for_statuses(lambda nodes: index in nodes and nodes[index].nonce != nonce)
    assert_each_node_has_all_rows(store)
    assert path.read_bytes() == content


def test_history_that_is_damaged_while_its_node_is_down_does_not_spread(store):
    def find_history(index):
        return max((store.get_path(index) / "state/postgres").glob("pg_wal/*.history"))

    leader = store.wait_until_caught_up()
    store.kill(*set(INDEXES) - {leader})
    query_node(store, leader, "CHECKPOINT")
    store.kill(leader)
    content = find_history(leader).read_bytes()
    # One bit in the LSN of the first promotion.
    find_history(leader).write_bytes(content[:4] + flip_first_digit(content[4:]))
    store.start(*INDEXES)
    assert_each_node_has_all_rows(store)
    assert all(find_history(index).read_bytes().startswith(content) for index in INDEXES)


def test_leader_whose_checkpoints_fail_is_replaced(store):
    leader = store.wait_until_caught_up()
    (path := find_file(store, leader, "pg_logical/snapshots")).rmdir()

    def is_repaired():
        for index in INDEXES:
            with contextlib.suppress(psycopg.Error):
                query_node(store, index, "CHECKPOINT")
        return path.exists()

    wait_until(is_repaired, 240)
    assert_each_node_has_all_rows(store)


def test_flipped_bit_in_a_template_does_not_stop_a_clone(store):
    leader = store.wait_until_caught_up()
    index = (leader + 1) % len(INDEXES)
    path = find_file(store, leader, "base/4/1255")
    path.write_bytes(flip_bit(path.read_bytes()))
    store.kill(index)
    store.empty_disk(index)
    store.start(index)
    assert_each_node_has_all_rows(store)


def test_vacuum_does_not_cancel_a_long_statement_on_a_standby(store):
    leader = store.wait_until_caught_up()
    standby = (leader + 1) % len(INDEXES)
    with connect_to_node(store, standby) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM numbers")
        horizons = "SELECT count(xmin) FROM pg_replication_slots"
        wait_until(lambda: query_node(store, leader, horizons) == 2)
        for statement in (
            "DELETE FROM numbers",
            "VACUUM numbers",
            "INSERT INTO numbers VALUES (0)",
        ):
            query_node(store, leader, statement)
        count = "SELECT count(*) FROM numbers"
        wait_until(lambda: query_node(store, standby, count) == 1)
        assert connection.execute(count).fetchone() == (ROW_COUNT,)


def test_verification_does_not_look_like_a_server(store):
    """A standby counts new sessions, and deposes a leader that has none at the same time."""
    index = (store.wait_until_caught_up() + 1) % len(INDEXES)
    sessions = f"SELECT sessions FROM pg_stat_database WHERE datname = '{APPLICATION_DATABASE}'"
    scans = "SELECT seq_scan FROM pg_stat_user_tables WHERE relname = 'numbers'"
    with connect_to_node(store, index) as connection:

        def count_sessions_after_a_pass():
            scan_count = connection.execute(scans).fetchone()
            wait_until(lambda: connection.execute(scans).fetchone() != scan_count, 300)
            return connection.execute(sessions).fetchone()

        counts = [count_sessions_after_a_pass() for _ in range(4)]
    assert counts[1] == counts[3]


def test_table_that_is_replaced_during_each_pass_is_not_damage(store, monkeypatch):
    leader = store.wait_until_caught_up()
    statement = "DROP TABLE IF EXISTS notes; CREATE TABLE notes (content text)"
    query_node(store, leader, statement)
    verify_file, replacements = integrity._verify_file, []

    def replace_table_and_verify(connection, name):
        if name == "public.numbers":
            query_node(store, leader, statement)
            replacements.append(name)
        verify_file(connection, name)

    monkeypatch.setattr(integrity, "_verify_file", replace_table_and_verify)
    sorted_query = f"{integrity._RELATIONS_QUERY} ORDER BY pg_class.oid"
    monkeypatch.setattr(integrity, "_RELATIONS_QUERY", sorted_query)
    monitor = DatabaseMonitor(store.members[leader], NodeDirectory(store.get_path(leader)))
    with contextlib.closing(monitor):
        assert (asyncio.run(monitor.verify_data()), len(replacements)) == (True, 1)


def test_flipped_bit_behind_a_buffer_is_detected(store):
    leader = store.wait_until_caught_up()
    query_node(store, leader, "SELECT count(ctid) FROM numbers")
    query_node(store, leader, "CHECKPOINT")
    path = find_file(store, leader, "numbers")
    with path.open("r+b") as file:
        file.write(flip_bit(path.read_bytes()))
    monitor = DatabaseMonitor(store.members[leader], NodeDirectory(store.get_path(leader)))
    with contextlib.closing(monitor):
        assert asyncio.run(monitor.verify_data()) is False


def test_leader_with_a_hung_postmaster_is_replaced(store):
    leader = store.wait_until_caught_up()
    pid = int(find_file(store, leader, "postmaster.pid").read_text().split()[0])
    os.kill(pid, signal.SIGSTOP)
    store.wait_for_statuses(lambda nodes: any(nodes[i].is_primary for i in nodes.keys() - {leader}))
    assert_each_node_has_all_rows(store)


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
def test_signal_during_an_inspection_is_not_damage(store, signal_name):
    leader = store.wait_until_caught_up()
    store.kill(*INDEXES)
    script = Path(__file__).with_name("interrupted_inspection.py")
    arguments = (store.get_path(leader), format_members(store.members), str(leader), signal_name)
    assert subprocess.check_output([sys.executable, script, *arguments], timeout=300) == b"True"


class RestartLoopError(Exception):
    """One node starts PostgreSQL repeatedly, and the store has no primary."""


def test_store_restarts_if_the_promotion_of_its_newest_disk_fails(store):
    leader = store.wait_until_caught_up()
    directory = NodeDirectory(store.get_path(leader))
    store.kill(*set(INDEXES) - {leader})
    query_node(store, leader, "CHECKPOINT")
    store.kill(leader)
    os.truncate(directory.data_path / "pg_multixact/offsets/0000", 0)
    store.start(*INDEXES)
    postmaster_pids = set()

    def has_primary():
        with contextlib.suppress(FileNotFoundError):
            postmaster_pids.update(directory.pid_path.read_text().split()[:1])
        if len(postmaster_pids) >= 8:
            raise RestartLoopError(f"node {leader} started the postmasters {postmaster_pids}")
        return any(status.is_primary for status in store.wait_for_statuses(bool).values())

    wait_until(has_primary, 300)
    assert_each_node_has_all_rows(store)


def test_directory_opens_with_a_flipped_bit_in_its_version(tmp_path):
    data_path = NodeDirectory(tmp_path).data_path
    (data_path / "base/1").mkdir(parents=True)
    (data_path / "base/1/PG_VERSION").write_text("15\n")
    # "95" differs from "15" in one bit.
    (data_path / "PG_VERSION").write_text("95\n")
    assert NodeDirectory(tmp_path).has_data()
