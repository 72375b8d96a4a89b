"""The protocol in the simulator, which also runs as a module for more seeds."""

from collections import Counter

import pytest
from msgspec.structs import replace

from retrycheck.slices.searches import SearchLimits
from tests.support.partitioned.grid_space import Grid, GridSpace, create_grid_task
from tests.support.partitioned.oracle import verify_records
from tests.support.partitioned.simulated_faults import TRIGGERS, FaultInjector
from tests.support.partitioned.simulated_nodes import SimulatedDisk
from tests.support.partitioned.simulator import STEALING_SETTINGS, Simulation, run_seed

SEEDS_PER_TEST = 100
LARGE_GRID = Grid((12, 12, 12), budget=1)
# The visited sets of `LARGE_GRID` need about 150 KiB.
SMALL_MEMORY_BYTES = 64 * 1024


@pytest.mark.parametrize("first_seed", range(0, 300, SEEDS_PER_TEST))
def test_seeds_pass_and_cover_every_fault_and_phase(first_seed):
    statistics = sum(map(run_seed, range(first_seed, first_seed + SEEDS_PER_TEST)), Counter())

    fault_names = [name for name in dir(FaultInjector) if name.startswith("inject_")]
    assert [name for name in (*fault_names, *TRIGGERS, "owner mask") if not statistics[name]] == []


def test_a_leaf_that_reaches_a_limit_leaves_the_other_cubes_as_subtasks(monkeypatch):
    monkeypatch.setattr(GridSpace, "subtask_cubes", (b"first", b"second"))
    grid = Grid((4, 4, 4), budget=1, limited_point=(2, 2, 2))
    (record,) = Simulation(0, grid, [16 * SMALL_MEMORY_BYTES] * 2, has_faults=False).run()

    assert (record.summary.limit, record.subtask_count) == ("a counter overflowed", 2)


def test_a_search_stops_at_its_limit_on_states(monkeypatch):
    task, limits = create_grid_task(LARGE_GRID), SearchLimits(state_count=100)
    task = replace(task, scenario_search=replace(task.scenario_search, limits=limits))
    monkeypatch.setattr("tests.support.partitioned.simulator.create_grid_task", lambda _: task)
    (record,) = Simulation(0, LARGE_GRID, [16 * SMALL_MEMORY_BYTES] * 2, has_faults=False).run()

    assert (record.summary.limit, record.summary.fault) == (limits.describe_state_limit(), None)
    assert not record.is_frontier_empty


def test_a_trace_survives_a_download_over_a_link_that_stays_cut():
    statistics = run_seed(20232)
    assert statistics["inject_partition"] and statistics["TraceReport"]


def test_a_seed_determines_the_execution():
    assert [run_seed(seed) for seed in range(10)] == [run_seed(seed) for seed in range(10)]


@pytest.mark.parametrize("seed", range(3))
def test_a_search_spreads_over_workers_that_join_after_its_memory_is_exhausted(seed):
    simulation = Simulation(seed, LARGE_GRID, [SMALL_MEMORY_BYTES], has_faults=False)
    simulation.busy_worker_count = 7

    def start_workers():
        simulation.busy_worker_count = 0
        for _ in range(7):
            simulation.start_worker(SimulatedDisk(simulation, "new"), SMALL_MEMORY_BYTES)

    simulation.schedule(20.0, start_workers)

    verify_records(LARGE_GRID, simulation.run())
    assert simulation.statistics["memory failure"] > 0


@pytest.mark.parametrize("seed", range(3))
def test_partitions_move_to_the_workers_that_have_the_memory(seed):
    memory_sizes = [SMALL_MEMORY_BYTES, 16 * SMALL_MEMORY_BYTES]
    simulation = Simulation(
        seed, LARGE_GRID, memory_sizes, has_faults=False, partitions_per_worker=8
    )

    verify_records(LARGE_GRID, simulation.run())
    assert simulation.statistics["memory failure"] > 0


@pytest.mark.parametrize("seed", range(3))
def test_a_search_releases_recalled_workers_that_it_needs_and_awaits_their_return(seed):
    simulation = Simulation(
        seed, LARGE_GRID, [SMALL_MEMORY_BYTES] * 8, has_faults=False, memory_timeout_seconds=60
    )
    coordinator = simulation.server.coordinator
    simulation.run_until(lambda: simulation.stored_checkpoint.state_count > 1000)
    simulation._grant_probability, members = 0.0, coordinator.membership.members
    for worker_id in list(members)[1:]:
        coordinator.recall_worker(worker_id, simulation.now)
    end_time = simulation.now + 2 * simulation.settings.memory_timeout_seconds
    simulation.run_until(lambda: simulation.now > end_time)
    assert (len(members), simulation.records) == (1, None)

    simulation._grant_probability = 1.0
    verify_records(LARGE_GRID, simulation.run())


def test_an_exhausted_cluster_names_its_memory():
    simulation = Simulation(0, LARGE_GRID, [SMALL_MEMORY_BYTES] * 2, has_faults=False)

    (record,) = simulation.run()

    assert not record.is_frontier_empty
    assert "of all 2 available workers" in record.summary.fault


@pytest.mark.parametrize("seed", range(5))
def test_a_slow_worker_is_relieved_by_stealing(seed):
    simulation = Simulation(seed, LARGE_GRID, [2**24] * 4, has_faults=False, **STEALING_SETTINGS)
    for index, node in enumerate(simulation.workers.values()):
        node.step_seconds = 0.01 if index == 0 else 0.001

    verify_records(LARGE_GRID, simulation.run())
    assert simulation.statistics["stolen states"] > 0


@pytest.mark.parametrize("seed", range(5))
def test_disks_keep_only_the_two_copies_of_the_committed_checkpoint(seed):
    simulation = Simulation(
        seed, LARGE_GRID, [2**24] * 4, has_faults=False, minimum_round_bytes=512
    )
    simulation.run_until(lambda: simulation.statistics["RemoveOldSegments"])
    for _ in range(2):
        simulation.start_worker(SimulatedDisk(simulation, "new"))
    coordinator = simulation.server.coordinator
    simulation.run_until(
        lambda: (
            (running := coordinator._running)
            and running.is_settled
            and len(running.plan.workers) == 6
        )
    )
    committed_names = simulation.list_committed_segments()

    verify_records(LARGE_GRID, simulation.run())

    copy_counts = Counter(name for node in simulation.workers.values() for name in node.disk.files)
    assert {copy_counts[name] for name in committed_names} == {2}
    assert set(copy_counts.values()) <= {1, 2}


@pytest.mark.parametrize("seed", range(3))
def test_a_search_that_needs_the_memory_of_a_worker_with_a_full_disk_saves_no_checkpoints(seed):
    simulation = Simulation(
        seed, LARGE_GRID, [SMALL_MEMORY_BYTES] * 2, has_faults=False, suspension_seconds=10**6
    )
    (disk := SimulatedDisk(simulation, "full")).is_full = True
    simulation.start_worker(disk, 16 * SMALL_MEMORY_BYTES)

    verify_records(LARGE_GRID, simulation.run())
