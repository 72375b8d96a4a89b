"""Faults of some links or some processes of the leader, which leave it able to reply."""

import asyncio
import base64
import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import psutil
import pytest
from psycopg import sql

from retrycheck.service.replicated.gate import (
    DatabaseState,
    NodeStatus,
    Position,
    can_forget_timeline,
)
from retrycheck.service.replicated.resignation import (
    UnfitnessDetector,
    has_successor,
    is_found_unfit,
)
from tests.support.cluster import is_running, wait_until
from tests.support.replicated_store import (
    INDEXES,
    ReplicatedStore,
    Writer,
    connect_to_node,
    post_to_etcd,
    query_node,
    signal_process_tree,
    wait_for_etcd_leadership,
    wait_for_other_leader,
)
from tests.support.store_network import SERVERS, ProxiedStore


def count_restarts(store):
    return [store.read_log(index).count("restarting: ") for index in INDEXES]


def test_leader_that_is_cut_from_a_standby_is_replaced_once_the_servers_lose_it():
    with ProxiedStore() as store, Writer(store.url) as writer:
        leader = wait_for_etcd_leadership(store)
        standby = (leader + 1) % len(INDEXES)
        restart_counts = count_restarts(store)
        store.cut_link(leader, standby)
        store.wait_for_statuses(lambda nodes: standby in nodes and nodes[standby].suspected_leader)
        writer.wait_for_commits(500)
        assert count_restarts(store) == restart_counts

        store.cut_link(leader, SERVERS)
        wait_for_other_leader(store, leader)
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


# A status request times out at the second latency, and a read of etcd at both.
@pytest.mark.parametrize("delay_seconds", [0.8, 1.1])
def test_leader_with_a_high_latency_is_replaced_and_no_standby_restarts(delay_seconds):
    with ProxiedStore() as store, Writer(store.url) as writer:
        leader = wait_for_etcd_leadership(store)
        writer.wait_for_commits()
        restart_counts = count_restarts(store)
        # One large step would delay etcd's heartbeats enough for an election.
        for step in range(1, 5):
            store.delays[leader] = delay_seconds * step / 4
            time.sleep(0.3)
        wait_for_other_leader(store, leader)
        assert not any("there was no leader" in store.read_log(index) for index in INDEXES)
        writer.wait_for_commits()
        assert all(count_restarts(store)[i] == restart_counts[i] for i in INDEXES if i != leader)
        store.restore_links()
        store.wait_until_caught_up()
        assert writer.find_lost_numbers() == set()


@pytest.mark.parametrize("program", ["patroni", "postgres"])
def test_deposed_primary_with_paused_processes_returns_as_a_standby(program):
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        writer.wait_for_commits()
        processes = [store.find_process(leader, "patroni.yaml")]
        if program == "postgres":
            processes = store.find_process(leader, "checkpointer").parent().children()
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
        wait_for_other_leader(store, leader)
        wait_until(lambda: count_restarts(store)[leader])
        assert store.wait_until_caught_up() != leader
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def test_leader_whose_supervisor_alone_is_paused_is_replaced():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        writer.wait_for_commits()
        supervisor = store.find_process(leader, "patroni.yaml").parent()
        supervisor.suspend()
        wait_for_other_leader(store, leader)
        writer.wait_for_commits()
        supervisor.resume()
        assert store.wait_until_caught_up() != leader
        wait_until(lambda: "kvs" not in call_etcd(store, leader, "range", f"fences/node{leader}"))
        assert writer.find_lost_numbers() == set()


def call_etcd(store, index, operation, key):
    encoded_key = base64.b64encode(f"/service/retrycheck/{key}".encode()).decode()
    return asyncio.run(post_to_etcd(store, index, f"kv/{operation}", key=encoded_key))


def test_deposed_primary_cannot_take_the_key_that_its_successor_has_lost():
    with ReplicatedStore() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        patronis = {index: store.find_process(index, "patroni.yaml") for index in INDEXES}
        patroni = patronis.pop(leader)
        supervisor = patroni.parent()
        patroni.suspend()
        supervisor.suspend()
        wait_for_other_leader(store, leader)
        writer.wait_for_commits()

        for process in patronis.values():
            process.suspend()
        # Without the history, Patroni acts as one that stalled after its test of the timeline.
        for key in ("leader", "history"):
            assert call_etcd(store, leader, "deleterange", key)["deleted"] == "1"
        checkpointer = store.find_process(leader, "checkpointer")
        patroni.resume()

        def has_leader_key():
            return "kvs" in call_etcd(store, leader, "range", "leader")

        wait_until(lambda: has_leader_key() or not is_running(checkpointer))
        assert not has_leader_key()

        for process in (*patronis.values(), supervisor):
            process.resume()
        assert store.wait_until_caught_up() != leader
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def create_store_with_stalling_candidate():
    store = ReplicatedStore()
    store.command = (sys.executable, Path(__file__).with_name("stalled_candidate.py"))
    return store


def depose_leader(store, leader):
    """Pause `leader`, and return the index of the candidate that stalls after the vote."""
    store.pause(leader)
    (marker,) = wait_until(lambda: list(store.path.glob("candidate.*")))
    return int(marker.suffix[1:])


def set_upstream(store, index, conninfo):
    """Act as a Patroni whose view of the leader key is out of date."""
    store.find_process(index, "patroni.yaml").suspend()
    with connect_to_node(store, index) as connection:
        connection.execute(sql.SQL("ALTER SYSTEM SET primary_conninfo = {}").format(conninfo))
        connection.execute("SELECT pg_reload_conf()")


def test_voter_does_not_follow_the_deposed_primary_again():
    with create_store_with_stalling_candidate() as store:
        leader = store.wait_until_caught_up()
        standbys = set(INDEXES) - {leader}
        conninfos = {i: query_node(store, i, "SHOW primary_conninfo") for i in standbys}
        (voter,) = standbys - {depose_leader(store, leader)}
        postmaster = store.find_process(leader, "checkpointer").parent()
        signal_process_tree(postmaster.pid, signal.SIGCONT)
        log_length = len(store.read_log(voter))
        set_upstream(store, voter, conninfos[voter])

        def is_streaming():
            query = f"SELECT count(*) FROM pg_stat_wal_receiver WHERE sender_port = {leader + 1}"
            return query_node(store, voter, query)

        message = f"not following {store.members[leader].name}"
        wait_until(lambda: is_streaming() or message in store.read_log(voter)[log_length:])
        assert not is_streaming()


def test_status_counts_only_the_standbys_that_follow_the_leader():
    with ReplicatedStore() as store:
        standby = (store.wait_until_caught_up() + 1) % len(INDEXES)
        set_upstream(store, standby, "")
        store.wait_for_statuses(
            lambda nodes: standby in nodes and not nodes[standby].database.upstreams
        )
        result = store.run_action("status", store.get_nodes_option())
        assert (result.returncode, result.stdout.splitlines()[standby].split()[2]) == (
            3,
            b"catching-up",
        )
        assert store.run_action("switchover", store.get_nodes_option()).returncode == 4


def test_store_gets_a_leader_if_the_candidate_dies_after_it_has_closed_the_timeline():
    with create_store_with_stalling_candidate() as store:
        leader = store.wait_until_caught_up()
        store.kill(depose_leader(store, leader))
        store.resume(leader)
        store.wait_for_statuses(lambda nodes: leader in nodes and not nodes[leader].is_primary)
        store.wait_for_statuses(lambda nodes: any(s.is_primary for s in nodes.values()), 40)


def test_store_gets_a_leader_if_the_voter_has_only_the_history_of_a_dead_candidate():
    with create_store_with_stalling_candidate() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        writer.wait_for_commits()
        candidate = depose_leader(store, leader)
        (voter,) = set(INDEXES) - {leader, candidate}
        store.pause(voter)
        query_node(store, candidate, "SELECT pg_promote(wait_seconds => 300)")
        store.kill(candidate)
        source, target = (store.get_path(i) / "state/postgres/pg_wal" for i in (candidate, voter))
        subprocess.run(["cp", "-p", max(source.glob("*.history")), target], check=True)
        store.resume(leader, voter)
        store.wait_for_statuses(lambda nodes: leader in nodes and not nodes[leader].is_primary)
        store.wait_for_statuses(lambda nodes: any(s.is_primary for s in nodes.values()), 40)
        writer.wait_for_commits()
        assert "forgetting timeline" in store.read_log(voter)

        store.start(candidate)
        store.kill(store.wait_until_caught_up())
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_candidate_with_an_unseen_timeline_follows_its_successor(fault):
    with create_store_with_stalling_candidate() as store, Writer(store.url) as writer:
        leader = store.wait_until_caught_up()
        writer.wait_for_commits()
        candidate = depose_leader(store, leader)
        (voter,) = set(INDEXES) - {leader, candidate}
        store.pause(voter)
        query_node(store, candidate, "SELECT pg_promote(wait_seconds => 300)")
        statement = "SET synchronous_commit = local; INSERT INTO numbers VALUES (-1); CHECKPOINT"
        query_node(store, candidate, statement)
        timeline_query = "SELECT timeline_id FROM pg_control_checkpoint()"
        abandoned_timeline = query_node(store, candidate, timeline_query)
        getattr(store, fault)(candidate)
        store.resume(leader, voter)
        writer.wait_for_commits()

        (store.start if fault == "kill" else store.resume)(candidate)
        successor = store.wait_until_caught_up()
        statuses = store.wait_for_statuses(lambda nodes: successor in nodes)
        assert statuses[successor].database.position.timeline > abandoned_timeline
        assert writer.find_lost_numbers() == set()
        assert query_node(store, candidate, "SELECT min(number) FROM numbers") >= 0
        store.kill(successor)
        writer.wait_for_commits()
        assert writer.find_lost_numbers() == set()


def create_status(timeline=1, is_primary=False, **fields):
    database = DatabaseState("system", Position(timeline, 1), is_primary, True, frozenset())
    status = NodeStatus(0, "", "", is_caught_up=True, database=database)
    return msgspec.structs.replace(status, **fields)


@pytest.mark.parametrize(
    "changes",
    [
        {"received_lsn": 2},
        {"is_replay_idle": False},
        {"upstreams": frozenset({"node2"})},
        {"position": Position(2, 1)},
    ],
    ids=str,
)
def test_node_forgets_a_timeline_only_if_it_can_have_none_of_its_wal(changes):
    own, other = create_status(), create_status(can_skip_timeline=True)
    assert can_forget_timeline(own, other, closed_timeline=1)
    own.database = msgspec.structs.replace(own.database, **changes)
    assert not can_forget_timeline(own, other, closed_timeline=1)


SUSPICION = {"suspected_leader": "node0"}
SHARED_SUSPICION = SUSPICION | {"is_suspicion_shared": True}


@pytest.mark.parametrize(
    ("peer_fields", "is_unfit"),
    [
        ([SUSPICION, SUSPICION], True),
        ([SHARED_SUSPICION], True),
        ([], False),
        ([SUSPICION], False),
        ([SHARED_SUSPICION, {}], False),
        ([SHARED_SUSPICION, SUSPICION | {"database": None}], False),
        ([SHARED_SUSPICION | {"suspected_leader": "node1"}], False),
    ],
)
def test_leader_resigns_only_if_two_voters_suspect_it(peer_fields, is_unfit):
    peers = [create_status(**fields) for fields in peer_fields]
    assert is_found_unfit(create_status(is_primary=True), "node0", peers) == is_unfit


def test_report_of_one_standby_for_both_must_outlast_its_next_pass():
    own, shared = create_status(is_primary=True), [create_status(**SHARED_SUSPICION)]
    detector = UnfitnessDetector("node0")
    reports = [(0, shared), (5, shared), (6, [create_status()]), (9, shared), (17, shared)]
    decisions = [detector.must_resign(own, peers, now) for now, peers in reports]
    assert decisions == [False, False, False, False, True]
    assert UnfitnessDetector("node0").must_resign(own, shared * 2, 0)


def test_only_the_older_primary_has_a_successor_and_only_if_it_can_join_again():
    older, newer = (create_status(timeline, is_primary=True) for timeline in (1, 2))
    assert has_successor(older, [newer, create_status(2)])
    assert not has_successor(newer, [older, create_status(2)])
    assert not has_successor(older, [newer])
