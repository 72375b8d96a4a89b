"""A leader that still replies is replaced if it is slow, cut from the servers, or asked to go."""

import contextlib
import sys
from pathlib import Path

import pytest

from retrycheck.service.local_cluster.ports import HOST, reserve_port
from retrycheck.service.replicated.fitness import LeaderAssessment
from retrycheck.service.replicated.gate import DatabaseState, NodeStatus, Position
from tests.support.replicated_store import (
    INDEXES,
    ReplicatedStore,
    Writer,
    pause_wal_sender,
    run_query_until_available,
    wait_for_other_leader,
)


def create_status(index, sync_seconds, counters):
    database = DatabaseState("system", Position(1, 1), index == 0, True, frozenset(), counters)
    return NodeStatus(index, "", "", database=database, sync_seconds=sync_seconds)


def assess_leader(sync_seconds=(0, 0, 0), round_trips=(0, 0, 0), get_counters=lambda t: (t, 0)):
    """Node 1 observes the leader 0 for 20 s. `get_counters` gives their counters at each second."""
    assessment, problems = LeaderAssessment(), []
    for second in range(20):
        counters = (*get_counters(second), 0)
        leader, own, other = (create_status(i, sync_seconds[i], (counters[i],)) for i in INDEXES)
        problems.append(assessment.find_problem(own, leader, other, round_trips, second))
    return problems[-1]


@pytest.mark.parametrize(
    ("observation", "is_unfit"),
    [
        ({"sync_seconds": (0.4, 0.01, 0.01)}, True),
        ({"round_trips": (0.2, 0, 0.01)}, True),
        ({"sync_seconds": (0.1, 0.001, 0.001)}, False),
        ({"sync_seconds": (0.4, 0.01, 0.4)}, False),
        ({"round_trips": (0.2, 0, 0.2)}, False),
        ({"get_counters": lambda second: (min(second, 5), second // 6)}, True),
        ({"get_counters": lambda second: (0, 0)}, False),
        ({"get_counters": lambda second: (second, second)}, False),
        ({"get_counters": lambda second: (second >= 18, second >= 17)}, False),
        ({"get_counters": lambda second: (0, second >= 5)}, False),
        ({"get_counters": lambda second: (0, second >= 15)}, False),
    ],
    ids=[
        *("slow disk", "slow link", "fast enough", "slow standby", "own slow link"),
        *("cut from the servers", "no server", "one server is cut", "new server", "old attempt"),
        "first verification",
    ],
)
def test_leader_is_unfit_only_if_the_standbys_would_serve_better(observation, is_unfit):
    assert (assess_leader(**observation) is not None) == is_unfit


def test_unfit_leaders_are_replaced_and_no_write_is_lost():
    store = ReplicatedStore()
    store.command = (sys.executable, Path(__file__).with_name("slow_node.py"))
    with store, contextlib.ExitStack() as resources:
        with Writer(store.url) as writer:
            for fault in ("disk", "link"):
                leader = store.wait_until_caught_up()
                (store.get_path(leader) / fault).touch()
                wait_for_other_leader(store, leader)
                (store.get_path(leader) / fault).unlink()
                writer.wait_for_commits()
        # Nothing listens on a reserved port.
        address = store.members[store.wait_until_caught_up()].get_address()
        cut_url = store.url.replace(address, f"{HOST}:{reserve_port(resources, 0, False)}")
        assert run_query_until_available(cut_url, "SELECT 1") == [(1,)]
        assert writer.find_lost_numbers() == set()


def test_leader_with_stalled_wal_senders_is_replaced():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        writer.wait_for_commits()
        for standby in set(INDEXES) - {leader}:
            pause_wal_sender(store, leader, standby)
        wait_for_other_leader(store, leader)
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def test_healthy_nodes_log_nothing_fatal_and_switch_over_on_request():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        writer.wait_for_commits(500)
        lines = [line for index in INDEXES for line in store.read_log(index).splitlines()]
        assert [line for line in lines if "FATAL" in line] == []
        previous = store.wait_until_caught_up()
        result = store.run_action("switchover", store.get_nodes_option())
        leader = store.wait_until_caught_up()
        assert (result.returncode, result.stdout.split()[1]) == (0, str(leader).encode())
        assert leader != previous
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()

        store.kill(previous)
        result = store.run_action("switchover", store.get_nodes_option())
        assert (result.returncode, b"needs a leader and two standbys" in result.stderr) == (4, True)
        assert store.wait_until_caught_up() == leader
