"""The simulator must fail on a protocol that has a fault. Each test seeds one."""

import msgspec
import pytest

from retrycheck.cluster.partitioned import reports
from retrycheck.cluster.partitioned.assigned import AssignedWork
from retrycheck.cluster.partitioned.coordinator import Coordinator
from retrycheck.cluster.partitioned.exchange import Exchange
from retrycheck.cluster.partitioned.expansion import SuccessorBuffer
from retrycheck.cluster.partitioned.ledger import Ledger
from retrycheck.cluster.partitioned.messages import ReceiverBatch
from retrycheck.cluster.partitioned.partitions import Partition
from retrycheck.cluster.partitioned.resident import ResidentSearch
from retrycheck.cluster.partitioned.rounds import RoundSearch
from retrycheck.cluster.partitioned.stealing import WorkStealing
from retrycheck.cluster.partitioned.worker import Worker
from retrycheck.search.interfaces import Expansion
from retrycheck.slices.engines import TaskResult
from tests.support.partitioned import simulated_nodes
from tests.support.partitioned.grid_space import Grid
from tests.support.partitioned.oracle import verify_records
from tests.support.partitioned.simulated_nodes import SimulatedDisk
from tests.support.partitioned.simulator import STEALING_SETTINGS, Simulation, run_seed

LOST_STATES = "the checkpoint lacks|states are missing|a violating grid was proven"
SEED_COUNT = 300


def wrap_method(monkeypatch, owner, name, wrapper):
    """Replace a method with `wrapper`, whose first argument is the original."""
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: wrapper(original, *arguments))


def drop_batch(send_round, exchange, round_number, flags, batch, offer):
    if round_number >= 5 and exchange._routes.worker_index == 0:
        batch = type(batch)(batch.counts * 0, batch.checksums * 0, batch.states[:0])
    send_round(exchange, round_number, flags, batch, offer)


def seed_dropped_batch(monkeypatch):
    wrap_method(monkeypatch, Exchange, "send_round", drop_batch)


def seed_lost_stolen_batch(monkeypatch):
    def lose_states(pop_stolen_states, *arguments):
        pop_stolen_states(*arguments)

    wrap_method(monkeypatch, WorkStealing, "pop_stolen_states", lose_states)


def seed_violation_lost_in_recovery(monkeypatch):
    """A violation is reported once, and counts as expanded when a later epoch meets it."""
    reporting_grids = []

    def expand_states(original, buffer, states):
        expansion = original(buffer, states)
        if expansion.violating_index is None or buffer._space.grid not in reporting_grids:
            return expansion
        count = expansion.violating_index + 1
        return Expansion(count, expansion.successor_count, expansion.summary)

    def handle_interruption(original, work, states, expansion, round_number):
        if expansion.violating_index is not None:
            reporting_grids.append(work._space.grid)
        original(work, states, expansion, round_number)

    wrap_method(monkeypatch, SuccessorBuffer, "expand_states", expand_states)
    wrap_method(monkeypatch, AssignedWork, "handle_interruption", handle_interruption)
    wrap_method(monkeypatch, Simulation, "run", lambda run, s: reporting_grids.clear() or run(s))


def seed_skipped_fsync(monkeypatch):
    monkeypatch.setattr(SimulatedDisk, "sync_files", lambda *_: None)


def seed_accepted_old_epoch(monkeypatch):
    def accept_any_epoch(handle_peer_message, worker, message):
        handle_peer_message(worker, msgspec.structs.replace(message, epoch=worker._epoch.epoch))

    wrap_method(monkeypatch, Worker, "handle_peer_message", accept_any_epoch)


def seed_missing_partition(monkeypatch):
    def drop_last_record(create_result, *arguments):
        return TaskResult(create_result(*arguments).records[:-1])

    wrap_method(monkeypatch, reports, "create_result", drop_last_record)


def seed_frontier_lost_in_checkpoint(monkeypatch):
    """A base counts the states of the round that is being filled as expanded."""

    def count_totals(original, search, current, settled, _):
        return original(search, current, settled, search._get_counters().progress)

    wrap_method(monkeypatch, RoundSearch, "_count_totals", count_totals)


def seed_missing_replay(monkeypatch):
    monkeypatch.setattr(Partition, "add_replay", lambda *_: None)


def seed_replay_lost_in_checkpoint(monkeypatch):
    monkeypatch.setattr(Partition, "count_settled_states", lambda _, each: each.expanded_count)


def seed_recomputation_from_checkpoint(monkeypatch):
    """A partition without any copy starts empty, but is replayed as if it had its saved log."""

    def ignore_missing(original, ledger, lost, missing, epoch):
        restoration = original(ledger, lost, (), epoch)
        restoration.expanded_counts.update(dict.fromkeys(missing, 0))
        return restoration

    wrap_method(monkeypatch, Ledger, "restore_partitions", ignore_missing)


def seed_unverified_cut(monkeypatch):
    """Survivors go on from their own last round, whose successors may have been in transit."""

    def create_inventory(original, resident, heads, cut):
        own_cut = cut and cut._replace(round_number=max(resident._cuts, default=0))
        return original(resident, heads, own_cut)

    wrap_method(monkeypatch, ResidentSearch, "create_inventory", create_inventory)


def seed_early_acknowledgement(monkeypatch):
    def acknowledge_early(write_search, server, expected_epoch, epoch, checkpoint):
        if checkpoint is not None and checkpoint.result:
            server.schedule(0.0, lambda: server._confirm_write(True))
        write_search(server, expected_epoch, epoch, checkpoint)

    wrap_method(monkeypatch, simulated_nodes.ServerNode, "write_search", acknowledge_early)


@pytest.mark.parametrize(
    ("seed_fault", "symptom"),
    [
        (seed_dropped_batch, "sent and received states differ"),
        (seed_lost_stolen_batch, "granted and stolen states differ"),
        (seed_violation_lost_in_recovery, "a violating grid was proven|counts as expanded"),
        (seed_skipped_fsync, "0 synced copies"),
        (seed_accepted_old_epoch, "differ|CorruptBatchError|KeyError|SegmentError|OSError"),
        (seed_missing_partition, "the records are no proof"),
        (seed_frontier_lost_in_checkpoint, "the checkpoint lacks"),
        (seed_missing_replay, LOST_STATES),
        (seed_replay_lost_in_checkpoint, LOST_STATES),
        (seed_recomputation_from_checkpoint, LOST_STATES),
        (seed_unverified_cut, LOST_STATES),
        (seed_early_acknowledgement, "uncommitted records"),
    ],
)
def test_the_simulator_catches_a_seeded_fault(monkeypatch, seed_fault, symptom):
    seed_fault(monkeypatch)

    with pytest.raises(AssertionError, match=symptom):
        for seed in range(SEED_COUNT):
            run_seed(seed)


@pytest.mark.parametrize("seed_fault", [seed_dropped_batch, seed_lost_stolen_batch])
def test_the_coordinator_gives_no_false_proof_when_states_keep_vanishing(monkeypatch, seed_fault):
    monkeypatch.setattr(simulated_nodes, "StrictCoordinator", Coordinator)
    seed_fault(monkeypatch)
    grid = Grid((12, 12, 12))
    simulation = Simulation(0, grid, [2**24] * 4, has_faults=False, **STEALING_SETTINGS)
    next(iter(simulation.workers.values())).step_seconds = 0.02

    records = simulation.run()

    # An epoch in which the fault does not occur may still finish the search.
    assert simulation.server.coordinator._error_count > 0
    if records[0].summary.fault is None:
        verify_records(grid, records)
    else:
        assert "it failed 5 times" in records[0].summary.fault


def test_the_coordinator_recovers_from_a_batch_that_was_corrupted_once(monkeypatch):
    corrupted_rounds = []

    def corrupt_batch(send_round, exchange, round_number, flags, batch, offer):
        if round_number >= 5 and len(batch.states) and not corrupted_rounds:
            corrupted_rounds.append(round_number)
            batch.states[0, 0] ^= 1
        send_round(exchange, round_number, flags, batch, offer)

    monkeypatch.setattr(simulated_nodes, "StrictCoordinator", Coordinator)
    wrap_method(monkeypatch, Exchange, "send_round", corrupt_batch)
    simulation = Simulation(0, Grid((6, 6, 6)), [2**24] * 3, has_faults=False)

    verify_records(simulation.grid, simulation.run())
    assert simulation.statistics["error failure"] == 1


def test_the_coordinator_recovers_from_stolen_states_that_were_corrupted_once(monkeypatch):
    corrupted_messages = []

    def corrupt_stolen_states(handle_batch, exchange, sender, message):
        if isinstance(message, ReceiverBatch) and message.stolen_states and not corrupted_messages:
            corrupted_messages.append(message)
            # The number of states stays the same, so only the checksum can reveal the change.
            zeros = bytes(len(message.stolen_states))
            message = msgspec.structs.replace(message, stolen_states=zeros)
        handle_batch(exchange, sender, message)

    monkeypatch.setattr(simulated_nodes, "StrictCoordinator", Coordinator)
    wrap_method(monkeypatch, Exchange, "handle_batch", corrupt_stolen_states)
    grid = Grid((12, 12, 12))
    simulation = Simulation(0, grid, [2**24] * 4, has_faults=False, **STEALING_SETTINGS)
    next(iter(simulation.workers.values())).step_seconds = 0.02

    verify_records(grid, simulation.run())
    assert simulation.statistics["error failure"] == 1
