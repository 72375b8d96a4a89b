"""The decisions of the gate, without processes."""

import itertools

import pytest
from msgspec.structs import replace

from retrycheck.service.replicated import gate
from retrycheck.service.replicated.gate import DatabaseState, Generation, NodeStatus, Position
from retrycheck.service.replicated.positions import can_discard_data

GENERATION = Generation(("n0", "n1", "n2"), bootstrap_index=0)


def create_state(timeline, lsn, **changes):
    state = DatabaseState("system", Position(timeline, lsn), False, True, frozenset({"candidate"}))
    return replace(state, **changes)


def create_waiting_nodes(*disks):
    return [NodeStatus(index, "", f"n{index}", disk) for index, disk in enumerate(disks)]


def create_running_node(index, **changes):
    status = NodeStatus(index, "", f"n{index}", generation=GENERATION, is_caught_up=True)
    return replace(status, **{"database": create_state(2, 100)} | changes)


@pytest.mark.parametrize(
    ("disks", "bootstrap_index"),
    [
        ((create_state(2, 100), create_state(2, 101), create_state(2, 99)), 1),
        ((create_state(2, 900), create_state(2, 100), create_state(3, 101)), 2),
        ((None, create_state(2, 100), create_state(2, 100)), 1),
    ],
)
def test_every_node_selects_the_newest_disk(disks, bootstrap_index):
    for own, *peers in itertools.permutations(create_waiting_nodes(*disks)):
        assert gate.find_generation(own, peers) == Generation(GENERATION.nonces, bootstrap_index)


@pytest.mark.parametrize(
    ("disks", "message"),
    [
        ((create_state(2, 1), create_state(2, 1)), r"the nodes \[2\] do not reply"),
        ((None, None, None), "retrycheck store init"),
        ((None, create_state(2, 1), None), "only node 1 has usable data"),
        ((create_state(2, 1), create_state(9, 1, system_id="other"), None), "different stores"),
    ],
)
def test_no_generation_is_bootstrapped_without_enough_evidence(disks, message):
    own, *peers = create_waiting_nodes(*disks)
    with pytest.raises(gate.GateClosedError, match=message):
        gate.find_generation(own, peers)


@pytest.mark.parametrize(("inconsistent_indexes", "bootstrap_index"), [([2], 1), ([1, 2], 2)])
def test_only_inconsistent_disk_does_not_bootstrap(inconsistent_indexes, bootstrap_index):
    nodes = create_waiting_nodes(*(create_state(2, lsn) for lsn in (100, 101, 102)))
    for index in inconsistent_indexes:
        nodes[index].repairable_tables = {"tokens": 1}
    assert gate.find_generation(nodes[0], nodes[1:]).bootstrap_index == bootstrap_index


def test_sole_copy_bootstraps_only_while_it_is_the_newest():
    own, *peers = create_waiting_nodes(create_state(1, 1), None, None)
    own.is_sole_copy = True
    assert gate.find_generation(own, peers).bootstrap_index == 0
    peers[1].disk = create_state(2, 5)
    assert gate.find_generation(own, peers).bootstrap_index == 2


def test_node_enters_only_the_generation_that_counted_its_current_start():
    own = create_waiting_nodes(None)[0]
    assert gate.find_generation(own, [create_running_node(1)]) == GENERATION
    with pytest.raises(gate.GateClosedError):
        gate.find_generation(
            replace(own, nonce="restarted"), [create_running_node(1), create_running_node(2)]
        )


@pytest.mark.parametrize(
    "changes",
    [
        {"is_caught_up": False},
        {"generation": Generation(("a", "b", "c"), 0)},
        {"database": None},
        {"database": create_state(2, 101)},
        {"database": create_state(3, 50)},
        {"database": create_state(1, 50, received_lsn=101)},
        {"database": create_state(2, 100, is_primary=True)},
        {"database": create_state(2, 100, is_replay_idle=False)},
        {"database": create_state(2, 100, upstreams=frozenset())},
        {"database": create_state(2, 100, upstreams=frozenset({"candidate", "old leader"}))},
    ],
)
def test_each_condition_of_a_vote_is_required(changes):
    candidate = create_running_node(0)
    assert gate.is_vote_granted(candidate, "candidate", create_running_node(1))
    assert not gate.is_vote_granted(candidate, "candidate", create_running_node(1, **changes))


def test_candidate_must_have_caught_up():
    candidate = create_running_node(0, is_caught_up=False)
    assert not gate.is_vote_granted(candidate, "candidate", create_running_node(1))


def test_election_needs_two_caught_up_nodes_or_a_bootstrap_node():
    restarted = NodeStatus(2, "", "restarted")
    own, gated = create_running_node(0), create_running_node(1, is_caught_up=False)
    assert gate.can_elect_leader(own, [create_running_node(1), restarted])
    assert not gate.can_elect_leader(own, [gated, restarted])
    bootstrap_node = create_running_node(0, is_caught_up=False, is_bootstrapping=True)
    assert gate.can_elect_leader(bootstrap_node, [gated, restarted])
    assert not gate.can_elect_leader(bootstrap_node, [NodeStatus(1, "", "restarted"), restarted])


@pytest.mark.parametrize(
    ("third", "is_allowed"),
    [
        (create_running_node(2, database=create_state(2, 99)), False),
        (create_running_node(2, database=create_state(3, 90)), True),
        (create_running_node(2, database=create_state(3, 90), is_damaged=True), False),
        (create_running_node(2, database=None), False),
        (create_running_node(2, database=None, disk=create_state(2, 101)), True),
        (None, True),
    ],
    ids=["lagging", "new timeline", "damaged", "empty", "stopped", "seen by the leader"],
)
def test_data_is_discarded_only_if_the_third_node_is_ahead(third, is_allowed):
    leader = create_running_node(0, known_positions={2: Position(3, 90)})
    peers = [leader, third] if third else [leader]
    assert can_discard_data(create_running_node(1), leader, peers) == is_allowed


def test_data_is_never_discarded_for_that_of_an_earlier_timeline():
    leader = create_running_node(0, database=create_state(2, 900, is_primary=True))
    own, third = (create_running_node(i, database=create_state(3, 100 + i)) for i in (1, 2))
    assert not can_discard_data(own, leader, [leader, third])


@pytest.mark.parametrize(("third_lsn", "is_allowed"), [(100, False), (120, False), (150, True)])
def test_refusing_node_discards_its_data_only_if_the_third_has_accepted_the_record(
    third_lsn, is_allowed
):
    leader = create_running_node(0, known_positions={2: Position(2, third_lsn)})
    own = create_running_node(1, refused_nonce=leader.nonce, refused_end_lsn=150)
    assert can_discard_data(own, leader, [leader]) == is_allowed


@pytest.mark.parametrize(
    "changes",
    [
        {"is_caught_up": False},
        {"database": None},
        {"database": create_state(1, 900)},
        {"database": create_state(2, 100, upstreams=frozenset())},
        {"refused_nonce": "n0"},
    ],
)
def test_standby_follows_only_on_the_timeline_of_the_leader(changes):
    leader = create_running_node(0, database=create_state(2, 100, is_primary=True))
    assert gate.is_following(create_running_node(1), leader, "candidate")
    assert not gate.is_following(create_running_node(1, **changes), leader, "candidate")


def test_one_of_two_equal_nodes_may_discard_its_data():
    leader, *standbys = map(create_running_node, range(3))
    pairs = itertools.permutations(standbys)
    assert sum(can_discard_data(own, leader, [leader, other]) for own, other in pairs) == 1


@pytest.mark.parametrize(
    ("other_disk", "other_generation", "bootstrap_index"),
    [
        (create_state(2, 900), None, 0),
        (create_state(3, 100), None, 1),
        (create_state(3, 100), GENERATION, 0),
    ],
    ids=["old leader", "reused timeline", "shared timeline"],
)
def test_promotion_counts_once_a_second_disk_has_it(other_disk, other_generation, bootstrap_index):
    nodes = create_waiting_nodes(create_state(3, 200), other_disk, create_state(2, 50))
    nodes[0].lineage = gate.Lineage(GENERATION, base_timeline=2)
    nodes[1].lineage = gate.Lineage(other_generation)
    assert gate.find_generation(nodes[0], nodes[1:]).bootstrap_index == bootstrap_index
