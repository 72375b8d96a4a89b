"""Processes fail during a cold start, and one node has an old disk."""

import psutil

from tests.store.test_cold_start import (
    abandon_timeline,
    assert_commit_survives_former_disk,
    assert_unavailable,
    start_until_message,
    write_without_node_c,
)
from tests.support.cluster import COMMAND, wait_until
from tests.support.replicated_store import INDEXES, ReplicatedStore


def test_later_of_two_promotions_wins_before_its_supervisor_has_seen_a_standby():
    with ReplicatedStore() as store:
        a, b, c = abandon_timeline(store)
        start_until_message(store, b, "leader of a new generation")
        store.kill(c)
        wait_until(lambda: store.find_process(a, "patroni.yaml"))
        (supervisor,) = psutil.Process(store.processes[b].pid).children()
        supervisor.suspend()
        assert_commit_survives_former_disk(store, a)


def test_killed_patroni_does_not_make_the_newest_disk_count_as_damaged():
    with ReplicatedStore() as store:
        writer, a, b, _ = write_without_node_c(store)
        store.kill(a, b)
        store.restore_disk(b)
        store.start(*INDEXES)
        for _ in range(2):
            patroni = wait_until(lambda: store.find_process(a, "patroni.yaml"))
            patroni.kill()
            patroni.wait()
        store.wait_until_caught_up()
        assert writer.find_lost_numbers() == set()


def test_paused_patroni_is_no_failed_start():
    with ReplicatedStore() as store:
        writer, a, b, _ = write_without_node_c(store)
        store.kill(a, b)
        store.restore_disk(b)
        store.start(*INDEXES)
        patroni = wait_until(lambda: store.find_process(a, "patroni.yaml"))
        patroni.suspend()
        for _ in range(2):
            assert_unavailable(store)
        assert "PostgreSQL has not started" not in store.read_log(a)
        patroni.resume()
        assert writer.find_lost_numbers() == set()


def test_newest_disk_does_not_count_as_empty_while_it_refuses_writes():
    with ReplicatedStore() as store:
        writer, a, b, c = write_without_node_c(store)
        store.kill(a, b)
        store.restore_disk(b)
        store.start(b, c)
        store.command = ("prlimit", "--fsize=4096:unlimited", *COMMAND)
        store.start(a)
        store.wait_for_statuses(lambda statuses: len(statuses) >= 2)
        assert_unavailable(store)

        (supervisor,) = psutil.Process(store.processes[a].pid).children()
        supervisor.rlimit(psutil.RLIMIT_FSIZE, (psutil.RLIM_INFINITY, psutil.RLIM_INFINITY))
        assert store.wait_until_caught_up() == a
        assert writer.find_lost_numbers() == set()
