"""Starts at which no running node can vouch for the others."""

import sys
import time
from pathlib import Path

import pytest

from retrycheck.service.storage.transactions import StoreError
from tests.support.cluster import wait_until
from tests.support.replicated_store import INDEXES, ReplicatedStore, Writer, query_node, run_query

# Longer than any timeout after which a node acts without the leader, Patroni's `ttl` included.
OBSERVATION_SECONDS = 25


def write_without_node_c(store):
    """Confirm writes that only A and B have, after a snapshot of B. Return the writer, A, B, C."""
    a = store.wait_until_caught_up()
    b, c = sorted(set(INDEXES) - {a})
    with Writer(store.url) as writer:
        writer.wait_for_commits()
        store.save_disk(b)
        store.kill(c)
        writer.wait_for_commits(200)
    return writer, a, b, c


def assert_unavailable(store):
    end_time = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < end_time:
        with pytest.raises(StoreError):
            run_query(store.url, "SELECT 1")
        time.sleep(0.5)


@pytest.mark.parametrize("replace_disk", [ReplicatedStore.restore_disk, ReplicatedStore.empty_disk])
def test_two_nodes_without_the_confirmed_writes_wait_for_the_third(replace_disk):
    with ReplicatedStore() as store:
        writer, a, b, c = write_without_node_c(store)
        store.kill(a, b)
        replace_disk(store, b)
        store.start(b, c)
        store.wait_for_statuses(lambda statuses: len(statuses) == 2)
        assert_unavailable(store)

        store.start(a)
        assert store.wait_until_caught_up() == a
        assert writer.find_lost_numbers() == set()


@pytest.mark.parametrize("fault", ["kill postmaster", "kill replay", "pause replay"])
def test_signals_during_the_replay_of_the_newest_disk_lose_no_write(fault):
    with ReplicatedStore() as store:
        c = store.wait_until_caught_up()
        with Writer(store.url) as writer:
            for index in set(INDEXES) - {c}:
                store.save_disk(index)
            store.kill(c)
            b = store.wait_until_caught_up()
            writer.wait_for_commits()
        # The control file of this standby keeps the old timeline until its next restartpoint.
        (a,) = set(INDEXES) - {b, c}
        store.kill(a, b)
        store.restore_disk(b)
        store.start(b, c)
        store.command = (sys.executable, Path(__file__).with_name("interrupted_replay.py"), fault)
        store.start(a)
        assert store.wait_until_caught_up() == a
        assert writer.find_lost_numbers() == set()


def test_the_same_sequence_loses_confirmed_writes_without_the_gate():
    with ReplicatedStore() as store:
        writer, a, b, c = write_without_node_c(store)
        store.kill(a, b)
        store.restore_disk(b)
        store.command = (sys.executable, Path(__file__).with_name("ungated_node.py"))
        store.start(b, c)
        assert len(writer.find_lost_numbers()) >= 200


def test_node_that_joined_but_has_not_caught_up_does_not_vote():
    with ReplicatedStore() as store:
        a = store.wait_until_caught_up()
        b, c = sorted(set(INDEXES) - {a})
        # C keeps running and may vote, but receives no WAL.
        with Writer(store.url) as writer:
            writer.wait_for_commits()
            store.save_disk(b)
            receiver = wait_until(lambda: store.find_process(c, "walreceiver"))
            receiver.suspend()
            # This is more than the socket buffers hold.
            run_query(store.url, "SELECT pg_logical_emit_message(true, '', repeat('x', 40000000))")
            writer.wait_for_commits()
        store.kill(b)
        store.restore_disk(b)
        store.start(b)
        # B is in etcd by now, and A dies before B can receive WAL.
        patroni = wait_until(lambda: store.find_process(b, "patroni.yaml"))
        patroni.suspend()
        store.kill(a)
        patroni.resume()
        receiver.resume()
        assert_unavailable(store)

        store.start(a)
        assert store.wait_until_caught_up() == a
        assert writer.find_lost_numbers() == set()


def test_all_nodes_restart_after_sigkill_with_an_old_disk_on_the_leader():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        writer.wait_for_commits()
        store.save_disk(leader)
        writer.wait_for_commits()
        store.kill(*INDEXES)
        store.restore_disk(leader)
        store.start(*INDEXES)
        assert store.wait_until_caught_up() != leader
        writer.wait_for_commits()

        store.kill(*INDEXES)
        store.start(*INDEXES)
        store.wait_until_caught_up()
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def start_until_message(store, index, message):
    """Start all nodes, and return once node `index` logs `message`."""
    count = store.read_log(index).count(message)
    store.start(*INDEXES)
    wait_until(lambda: store.read_log(index).count(message) > count)


def abandon_timeline(store):
    """Interrupt two promotions of A, and set its disk aside. Return A, B, C."""
    _, a, b, c = write_without_node_c(store)
    store.kill(b)
    query_node(store, a, "CHECKPOINT")
    store.kill(a)
    for _ in range(2):
        start_until_message(store, a, "leader of a new generation")
        store.kill(*INDEXES)
    store.get_path(a).rename(store.path / f"old{a}")
    return a, b, c


def assert_commit_survives_former_disk(store, a):
    with Writer(store.url) as writer:
        run_query(store.url, "INSERT INTO numbers VALUES (-1)")
        writer.confirmed.append(-1)
    store.kill(*store.processes)
    store.restore_disk(a)
    store.start(*INDEXES)
    assert writer.find_lost_numbers() == set()
    assert store.wait_until_caught_up() != a


def test_disk_on_an_abandoned_timeline_is_not_the_newest():
    with ReplicatedStore() as store:
        a, _, _ = abandon_timeline(store)
        store.start(*INDEXES)
        store.wait_until_caught_up()
        assert_commit_survives_former_disk(store, a)


def test_node_that_dies_in_a_cold_start_stops_neither_of_the_others():
    with ReplicatedStore() as store:
        writer, a, b, c = write_without_node_c(store)
        store.kill(a, b)
        store.restore_disk(b)
        start_until_message(store, a, "has the newest disk")
        store.kill(c)
        assert store.wait_until_caught_up() == a
        store.start(c)
        store.wait_until_caught_up()
        assert writer.find_lost_numbers() == set()


def test_two_lost_disks_need_the_operator():
    with ReplicatedStore() as store:
        survivor = store.wait_until_caught_up()
        lost = sorted(set(INDEXES) - {survivor})
        with Writer(store.url) as writer:
            writer.wait_for_commits()
        store.kill(*lost)
        for index in lost:
            store.empty_disk(index)
        store.start(*lost)
        wait_until(lambda: "retrycheck store recover" in store.read_log(survivor))
        assert store.run_action("status", store.get_nodes_option()).returncode == 4

        store.kill(survivor)
        result = store.run_action("recover", f"--data-dir={store.get_path(survivor)}")
        assert result.returncode == 0
        store.start(survivor)
        store.wait_until_caught_up()
        assert writer.find_lost_numbers() == set()
        wait_until(lambda: not (store.get_path(survivor) / "sole-copy").exists())
