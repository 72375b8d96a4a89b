"""The loss of one node, under writes."""

import shutil
import sys
from pathlib import Path

import psutil

from tests.support.cluster import is_running, wait_until
from tests.support.replicated_store import (
    INDEXES,
    ReplicatedStore,
    Writer,
    pause_wal_sender,
    query_node,
    wait_for_other_leader,
)

END_OF_STREAM = "End of WAL reached on timeline"


def test_killed_leader_is_replaced_and_returns_as_a_standby():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        writer.wait_for_commits()
        leader = store.wait_until_caught_up()
        store.kill(leader)
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()

        store.start(leader)
        second_leader = store.wait_until_caught_up()
        assert second_leader != leader
        # The returned node is now needed for the vote and for each commit.
        store.kill(second_leader)
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def test_paused_leader_is_replaced_and_confirms_nothing_when_it_resumes():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        writer.wait_for_commits()
        leader = store.wait_until_caught_up()
        store.pause(leader)
        store.wait_for_statuses(lambda statuses: any(s.is_primary for s in statuses.values()))
        store.resume(leader)
        writer.wait_for_commits()
        assert store.wait_until_caught_up() != leader
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def test_sigkill_of_the_pid_leaves_no_process_and_a_leader_with_an_old_disk_catches_up():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        writer.wait_for_commits()
        store.save_disk(leader)
        writer.wait_for_commits()
        store.wait_until_caught_up()
        watchdog = store.processes[leader]
        descendants = psutil.Process(watchdog.pid).children(recursive=True)
        assert {"etcd", "postgres"} <= {p.name() for p in descendants if is_running(p)}
        # A paused supervisor must do its work too.
        store.pause(leader)
        watchdog.kill()
        watchdog.wait()
        wait_until(lambda: not any(map(is_running, descendants)))

        store.restore_disk(leader)
        store.start(leader)
        writer.wait_for_commits()
        store.wait_until_caught_up()
        assert writer.find_lost_numbers() == set()


def test_leader_with_an_empty_disk_clones_and_then_holds_the_only_other_copy():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        writer.wait_for_commits()
        leader = store.wait_until_caught_up()
        store.kill(leader)
        store.empty_disk(leader)
        store.start(leader)
        second_leader = store.wait_until_caught_up()
        assert second_leader != leader
        store.kill(*(set(INDEXES) - {leader, second_leader}))
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def test_old_leader_keeps_its_data_until_the_third_node_has_its_commits():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        old_leader = store.wait_until_caught_up()
        new_leader, lagging = set(INDEXES) - {old_leader}
        store.save_disk(new_leader)
        writer.wait_for_commits()
        pause_wal_sender(store, old_leader, lagging)
        writer.wait_for_commits()
        # Without its startup process, a standby still votes, but follows no new leader.
        store.wait_for_statuses(
            lambda nodes: lagging in nodes and nodes[lagging].database.is_replay_idle
        )
        store.find_process(lagging, "startup").suspend()
        pause_wal_sender(store, old_leader, new_leader)
        query_node(store, old_leader, "CHECKPOINT")
        store.kill(old_leader)
        store.start(old_leader)
        marker = store.get_path(old_leader) / "state/incomplete"
        wait_until(lambda: marker.exists() or store.find_process(old_leader, " /rewind"))

        store.kill(new_leader)
        store.restore_disk(new_leader)
        store.kill(old_leader, lagging)
        store.start(*INDEXES)
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def test_old_leader_confirms_no_commit_with_the_wal_of_its_own_timeline():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        old_leader = store.wait_until_caught_up()
        new_leader, lagging = set(INDEXES) - {old_leader}
        pause_wal_sender(store, old_leader, lagging)
        writer.wait_for_commits()
        store.wait_for_statuses(
            lambda nodes: lagging in nodes and nodes[lagging].database.is_replay_idle
        )
        store.find_process(lagging, "startup").suspend()
        pause_wal_sender(store, old_leader, new_leader)
        # The LSNs of the new leader's first commits lie within this message.
        message = "pg_logical_emit_message(false, '', repeat('x', 4000000))"
        query_node(store, old_leader, f"SELECT {message}; CHECKPOINT")
        store.kill(old_leader)
        wait_for_other_leader(store, old_leader)
        count_waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        wait_until(lambda: query_node(store, new_leader, count_waiting))
        confirmed_count = len(writer.confirmed)

        stream_count = store.read_log(old_leader).count(END_OF_STREAM)
        store.command = (sys.executable, Path(__file__).with_name("node_without_rewind.py"))
        store.start(old_leader)
        wait_until(lambda: store.read_log(old_leader).count(END_OF_STREAM) > stream_count + 3)
        assert len(writer.confirmed) == confirmed_count
        store.find_process(lagging, "startup").resume()
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def test_standby_with_damaged_data_clones_the_leader():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        damaged, other = set(INDEXES) - {leader}
        store.kill(damaged)
        shutil.rmtree(store.get_path(damaged) / "state/postgres/pg_wal")
        store.start(damaged)
        assert store.wait_until_caught_up() == leader
        store.kill(other)
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()
