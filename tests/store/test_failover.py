"""The loss of one node, under writes."""

import shutil

import psutil

from tests.support.cluster import is_running, wait_until
from tests.support.replicated_store import (
    INDEXES,
    ReplicatedStore,
    Writer,
    pause_wal_sender,
    query_node,
)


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
