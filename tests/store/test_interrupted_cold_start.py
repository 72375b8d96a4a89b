"""Processes fail during a cold start, and one node has an old disk."""

import psutil

from tests.store.test_cold_start import (
    assert_unavailable,
    start_until_message,
    write_without_node_c,
)
from tests.support.cluster import COMMAND, wait_until
from tests.support.replicated_store import INDEXES, ReplicatedStore, Writer, query_node, run_query


def test_later_of_two_promotions_wins_before_its_supervisor_has_seen_a_standby():
    with ReplicatedStore() as store:
        _, a, b, c = write_without_node_c(store)
        store.kill(b)
        query_node(store, a, "CHECKPOINT")
        store.kill(a)
        for _ in range(2):
            start_until_message(store, a, "leader of a new generation")
            store.kill(*INDEXES)
        store.get_path(a).rename(store.path / f"old{a}")
        start_until_message(store, b, "leader of a new generation")
        store.kill(c)
        wait_until(lambda: store.find_process(a, "-m patroni"))
        (supervisor,) = psutil.Process(store.processes[b].pid).children()
        supervisor.suspend()
        with Writer(store.url) as writer:
            run_query(store.url, "INSERT INTO numbers VALUES (-1)")
            writer.confirmed.append(-1)
        store.kill(a, b)
        store.restore_disk(a)
        store.start(*INDEXES)
        assert writer.find_lost_numbers() == set()
        assert store.wait_until_caught_up() != a


def test_killed_patroni_does_not_make_the_newest_disk_count_as_damaged():
    with ReplicatedStore() as store:
        writer, a, b, _ = write_without_node_c(store)
        store.kill(a, b)
        store.restore_disk(b)
        store.start(*INDEXES)
        for _ in range(2):
            patroni = wait_until(lambda: store.find_process(a, "-m patroni"))
            patroni.kill()
            patroni.wait()
        store.wait_until_caught_up()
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
