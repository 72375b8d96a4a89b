"""A standby that cannot stream clones the leader, unless an election would end the stall."""

import re
import sys
import time
from pathlib import Path

import psutil
import pytest

from tests.support.cluster import wait_until
from tests.support.replicated_store import (
    INDEXES,
    ReplicatedStore,
    Writer,
    pause_wal_sender,
    query_node,
    wait_for_other_leader,
)


def list_stall_timeouts(store, index):
    return re.findall(r"restarting: replication has stalled .* for (\d+) s", store.read_log(index))


def pause_wal_receiver(store, standby):
    """Pause it while it waits, so that it holds no lock in shared memory."""
    receiver = wait_until(lambda: store.find_process(standby, "walreceiver"))
    query = (
        f"SELECT wait_event = 'WalReceiverMain' FROM pg_stat_activity WHERE pid = {receiver.pid}"
    )

    def try_to_pause():
        receiver.resume()
        time.sleep(0.2)
        receiver.suspend()
        wait_until(lambda: receiver.status() == psutil.STATUS_STOPPED)
        return query_node(store, standby, query)

    wait_until(try_to_pause)


def remove_earlier_wal(store, leader, standby):
    """Leave `standby` as a recent clone is, with no WAL from before a new segment."""
    query_node(store, leader, "SELECT pg_switch_wal()")
    query_node(store, leader, "CHECKPOINT")
    position = query_node(store, leader, "SELECT pg_current_wal_lsn()::text")
    first_name = query_node(store, leader, "SELECT redo_wal_file FROM pg_control_checkpoint()")
    has_replayed = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
    wait_until(lambda: query_node(store, standby, has_replayed))
    query_node(store, standby, "CHECKPOINT")
    for path in (store.get_path(standby) / "state/postgres/pg_wal").glob("?" * len(first_name)):
        if path.name < first_name:
            path.unlink()


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "dead"])
def test_commits_resume_if_the_new_leader_lacks_the_wal_of_its_voter(is_restarted):
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        successor, voter = set(INDEXES) - {leader}
        pause_wal_sender(store, leader, voter)
        writer.wait_for_commits()
        remove_earlier_wal(store, leader, successor)
        # No standby gets this row, so the leader will need a rewind.
        pause_wal_sender(store, leader, successor)
        query_node(store, leader, "SET synchronous_commit = local; INSERT INTO numbers VALUES (-1)")
        store.kill(leader)
        wait_for_other_leader(store, leader)
        if is_restarted:
            store.start(leader)
        writer.wait_for_commits()
        assert list_stall_timeouts(store, voter)
        if not is_restarted:
            store.start(leader)
        assert store.wait_until_caught_up() == successor
        assert writer.find_lost_numbers() == set()


def test_two_stalled_standbys_keep_their_data_and_elect_a_leader():
    store = ReplicatedStore()
    store.command = (sys.executable, Path(__file__).with_name("late_suspicion.py"))
    with store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        standbys = set(INDEXES) - {leader}
        for standby in standbys:
            writer.wait_for_commits()
            pause_wal_sender(store, leader, standby)
        wait_for_other_leader(store, leader)
        writer.wait_for_commits()
        assert [list_stall_timeouts(store, index) for index in standbys] == [[], []]
        assert writer.find_lost_numbers() == set()


def test_stall_timeout_is_reset_once_the_clone_has_caught_up():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        standby = (leader + 1) % len(INDEXES)
        for count in (1, 2):
            sender = pause_wal_sender(store, leader, standby)
            wait_until(lambda count=count: len(list_stall_timeouts(store, standby)) >= count)
            sender.resume()
            assert store.wait_until_caught_up() == leader
        assert list_stall_timeouts(store, standby) == ["30", "30"]
        assert writer.find_lost_numbers() == set()


def test_commits_resume_if_the_wal_receiver_of_the_only_standby_hangs():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        standby, lost = set(INDEXES) - {leader}
        store.kill(lost)
        writer.wait_for_commits()
        pause_wal_receiver(store, standby)
        wait_until(lambda: "killing the hung WAL receiver" in store.read_log(standby), 120)
        writer.wait_for_commits()
        assert list_stall_timeouts(store, standby) == []
        assert writer.find_lost_numbers() == set()
