"""A start skips the large tables, and the first pass afterwards reads them."""

import sys
from pathlib import Path

import pytest

from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.integrity import MAX_START_TABLE_BYTES
from tests.support.cluster import wait_until
from tests.support.replicated_store import (
    INDEXES,
    ReplicatedStore,
    find_file,
    flush_all_nodes,
    query_node,
    run_query_until_available,
    wait_for_other_leader,
)

BLOCK_BYTES = 8192
ROW_COUNT = MAX_START_TABLE_BYTES // 1000
COUNT_ROWS = "SELECT count(ctid) FROM large"


@pytest.fixture
def store():
    """A node that starts from now on verifies `large` only after `unblock_verification`."""
    with ReplicatedStore() as store:
        for statement in (
            "CREATE TABLE large (id bigint UNIQUE, content text)",
            f"INSERT INTO large SELECT generate_series(1, {ROW_COUNT}), repeat('x', 1200)",
        ):
            run_query_until_available(store.url, statement)
        flush_all_nodes(store, "VACUUM (FREEZE, ANALYZE) large")
        (marker := store.path / "blocked").touch()
        store.command = (
            sys.executable,
            Path(__file__).with_name("blocked_verification.py"),
            marker,
        )
        yield store


def unblock_verification(store):
    (store.path / "blocked").unlink()


def zero_first_block(path):
    with path.open("r+b") as file:
        file.write(bytes(BLOCK_BYTES))


def kill_leader_last(store):
    leader = store.wait_until_caught_up()
    store.kill(*set(INDEXES) - {leader})
    query_node(store, leader, "CHECKPOINT")
    store.kill(leader)


def assert_each_node_has_all_rows(store):
    store.wait_for_statuses(
        lambda nodes: (
            sum(
                s.is_caught_up and not (s.is_partly_verified or s.is_damaged)
                for s in nodes.values()
            )
            == len(INDEXES)
        ),
        300,
    )
    store.wait_until_caught_up()
    assert [query_node(store, index, COUNT_ROWS) for index in INDEXES] == [ROW_COUNT] * 3


def test_start_clone_and_failover_do_not_wait_for_a_large_table(store):
    store.kill(*INDEXES)
    store.empty_disk(0)
    store.start(*INDEXES)
    store.kill(leader := store.wait_until_caught_up())
    wait_for_other_leader(store, leader)
    assert run_query_until_available(store.url, COUNT_ROWS) == [(ROW_COUNT,)]


def test_leader_of_a_cold_start_is_replaced_if_its_large_table_is_damaged(store):
    leader = store.wait_until_caught_up()
    path = find_file(store, leader, "large")
    kill_leader_last(store)
    zero_first_block(path)
    store.start(*INDEXES)
    assert store.wait_until_caught_up() == leader
    unblock_verification(store)
    assert_each_node_has_all_rows(store)
    assert not NodeDirectory(store.get_path(leader)).suspect_marker.exists()


def test_damaged_node_keeps_its_data_until_the_leader_has_verified_its_own(store):
    index = (store.wait_until_caught_up() + 1) % len(INDEXES)
    path = find_file(store, index, "pg_class")
    kill_leader_last(store)
    zero_first_block(path)
    store.start(*INDEXES)
    wait_until(lambda: "still verifies its own data" in store.read_log(index))
    assert run_query_until_available(store.url, COUNT_ROWS) == [(ROW_COUNT,)]
    assert path.read_bytes().startswith(bytes(BLOCK_BYTES))
    unblock_verification(store)
    assert_each_node_has_all_rows(store)


def test_rows_on_a_standby_need_no_hint_bits_after_an_ordinary_vacuum():
    """Each page in which a new leader sets one is written to the WAL, ahead of the commits."""
    count_unfrozen_rows = """
        SELECT count(*) FROM heap_page_items(get_raw_page('numbers', 0))
        WHERE t_infomask & 768 <> 768
    """
    with ReplicatedStore() as store:
        leader = store.wait_until_caught_up()
        run_query_until_available(store.url, "CREATE TABLE numbers AS SELECT generate_series(1, 9)")
        flush_all_nodes(store, "SELECT")

        def has_only_frozen_rows():
            query_node(store, leader, "VACUUM numbers")
            return query_node(store, (leader + 1) % len(INDEXES), count_unfrozen_rows) == 0

        wait_until(has_only_frozen_rows)
