"""Owner masks, the cache of successors and the moves of partitions, in the simulator."""

import itertools
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from retrycheck.cluster.interfaces import WorkerInfo
from retrycheck.cluster.partitioned.assigned import AssignedWork
from retrycheck.cluster.partitioned.coordinator import Coordinator
from retrycheck.cluster.partitioned.exchange import Exchange
from retrycheck.cluster.partitioned.messages import Status
from retrycheck.cluster.partitioned.outliers import OutlierDetector
from retrycheck.cluster.partitioned.partitions import Partition
from retrycheck.cluster.partitioned.settings import Settings
from retrycheck.cluster.partitioned.successor_cache import SuccessorCache
from retrycheck.search.visited import PackedStateSet
from tests.support.partitioned.grid_space import Grid, GridSpace, search_grid
from tests.support.partitioned.oracle import verify_records
from tests.support.partitioned.simulator import AMPLE_MEMORY_BYTES, Simulation

GRID = Grid((16, 16, 16), budget=1, has_masks=True)
WORKER_COUNT = 4
SETTINGS = {
    "partitions_per_worker": 8,
    "direct_worker_limit": 32,
    "minimum_round_bytes": 1024,
    "round_window": 4,
    "chunk_state_count": 4,
    "checkpoint_interval_seconds": 0.1,
    "slow_machine_seconds": 1000.0,
    "skewed_state_count": 10**6,
}


def create_simulation(grid=GRID, seed=0, **settings):
    memory_sizes = [AMPLE_MEMORY_BYTES] * WORKER_COUNT
    return Simulation(seed, grid, memory_sizes, False, WORKER_COUNT, **SETTINGS | settings)


@pytest.fixture
def counts(monkeypatch):
    """The states that all workers have sent and expanded."""
    totals, send_round, expand_states = Counter(), Exchange.send_round, GridSpace.expand_states

    def count_sent_states(exchange, round_number, flags, batch, offer):
        totals["sent"] += len(batch.states)
        send_round(exchange, round_number, flags, batch, offer)

    def count_expanded_states(space, *arguments):
        expansion = expand_states(space, *arguments)
        totals["expanded"] += expansion.expanded_count
        return expansion

    monkeypatch.setattr(Exchange, "send_round", count_sent_states)
    monkeypatch.setattr(GridSpace, "expand_states", count_expanded_states)
    return totals


def test_local_successors_are_not_sent(counts):
    verify_records(GRID, create_simulation(replace(GRID, has_masks=False)).run())
    unmasked_count = counts.pop("sent")
    verify_records(GRID, create_simulation().run())
    assert counts["sent"] < 0.6 * unmasked_count


def test_a_mask_with_too_few_values_is_not_used():
    simulation = create_simulation(mask_values_per_partition=1000)
    verify_records(GRID, simulation.run())
    assert not simulation.statistics["owner mask"]


@pytest.mark.parametrize("seed", range(3))
def test_a_trace_follows_local_successors_within_a_round(seed):
    grid = replace(GRID, violating_point=(15, 3, 2))
    verify_records(grid, create_simulation(grid, seed).run())


def test_a_death_repeats_only_the_expansions_of_the_lost_partitions(counts):
    simulation = create_simulation(checkpoint_interval_seconds=1000.0)
    simulation.run_until(lambda: simulation.server.coordinator._running)
    counts.clear()
    simulation.run_until(lambda: counts["expanded"] > 6000)
    simulation.faults.start_churn(0.0, kill_count=1)
    verify_records(GRID, simulation.run())
    repeated_count = counts["expanded"] - search_grid(GRID).state_count
    assert simulation.statistics["recomputation"] and 0 < repeated_count < 6000 / 2


def test_a_death_during_the_last_reports_repeats_only_the_lost_digests(monkeypatch):
    search_grid(GRID)
    compute_coverage, sets = PackedStateSet.compute_coverage, []
    monkeypatch.setattr(
        PackedStateSet, "compute_coverage", lambda each: sets.append(each) or compute_coverage(each)
    )
    simulation = create_simulation()
    simulation.run_until(lambda: len(sets) >= 20)
    simulation.faults._kill_worker(next(iter(simulation.workers.values())), may_stay_dead=True)
    simulation.server.coordinator._begin_epoch("a worker was lost")
    verify_records(GRID, simulation.run())
    assert len(sets) == len(set(sets)) > 8 * WORKER_COUNT


def test_a_log_whose_segment_exhausts_the_memory_is_not_completed_without_it(monkeypatch):
    simulation, failures = create_simulation(segment_bytes=256), []
    simulation.run_until(lambda: simulation.stored_checkpoint.state_count > 4000)
    append_states, add_partition = Partition.append_states, AssignedWork._add_partition

    def fail_once(partition, states):
        if partition.is_loading and len(partition.states) and len(states) and not failures:
            failures.append(partition)
            raise MemoryError
        return append_states(partition, states)

    def add_complete_partition(work, partition):
        assert partition not in failures
        add_partition(work, partition)

    monkeypatch.setattr(Partition, "append_states", fail_once)
    monkeypatch.setattr(AssignedWork, "_add_partition", add_complete_partition)
    monkeypatch.setattr(Coordinator, "_handle_failure", lambda *_: None)
    simulation.faults._kill_worker(next(iter(simulation.workers.values())))
    verify_records(GRID, simulation.run())
    assert failures and not simulation.statistics["error failure"]


def test_a_takeover_keeps_the_mask_of_the_checkpoint():
    simulation = create_simulation()
    simulation.run_until(lambda: simulation.stored_checkpoint.state_count > 2000)
    assert simulation.stored_checkpoint.owner_mask
    simulation.faults.inject_server_crash(None)
    verify_records(GRID, simulation.run())
    assert not simulation.statistics["restart"]


def test_partitions_move_away_from_a_slow_worker():
    simulation = create_simulation(slow_machine_seconds=0.3)
    slow_node = next(iter(simulation.workers.values()))
    slow_node.step_seconds *= 4
    coordinator, loads = simulation.server.coordinator, []

    def record_load():
        if (running := coordinator._running) and slow_node.info in running.plan.workers:
            loads.append(running._loads[running.worker_indexes[slow_node.info.worker_id]])
        return simulation.records is not None

    simulation.run_until(record_load)
    verify_records(GRID, simulation.records)
    assert loads[0] == 8 and min(loads) <= 6


@pytest.mark.parametrize(
    ("machine_count", "has_work", "expected"), [(20, True, ["0"]), (20, False, []), (8, True, [])]
)
def test_a_small_machine_that_stays_busier_is_excluded(machine_count, has_work, expected):
    detector, found = OutlierDetector(Settings(), 0.0), []
    workers = [WorkerInfo(str(i), str(i), str(i), 2**30) for i in range(machine_count)]
    for window in range(1, 4):
        assert not found
        detector.begin_epoch(workers, 3.0 * window - 3)
        for index, sample in itertools.product(range(machine_count), range(20)):
            is_stalled = sample < (2 if index == 0 else 8)
            detector.record_status(index, Status(0, (), 0, is_stalled=is_stalled))
        outliers = detector.find_outliers(True, has_work, 3.0 * window)
        found = outliers.machine_ids if outliers else []
    assert found == expected


def test_a_search_whose_mask_crowds_a_worker_starts_again_without_it(monkeypatch):
    def hash_most_states_alike(space, states, hashes):
        is_crowded = (states[:, 0] >> np.uint64(8) > 20) & (states[:, 0] & np.uint64(255) == 0)
        hashes[:] = np.where(is_crowded, 0, states[:, 0])

    monkeypatch.setattr(GridSpace, "compute_owner_hashes", hash_most_states_alike)
    simulation = create_simulation(mask_values_per_partition=0, skewed_state_count=500)
    verify_records(GRID, simulation.run())
    assert simulation.statistics["owner mask"] and simulation.statistics["restart"] == 1


def test_the_cache_evicts_its_oldest_ranges_and_claims_no_gap():
    cache, successors = SuccessorCache(), np.zeros((100, 2), np.uint64)
    for start in (0, 10, 30, 20):
        cache.add_range(start, start + 10, successors, max_bytes=4000)
    starts = [
        (found := cache.find_range(index)) and found.start for index in (9, 10, 19, 20, 39, 40)
    ]
    assert starts == [None, 10, 10, None, 30, None]
