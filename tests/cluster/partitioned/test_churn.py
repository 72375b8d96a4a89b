"""Progress under deaths and slow machines. All durations are in simulated time."""

import functools
import itertools

import pytest

from retrycheck.cluster.interfaces import WorkerInfo
from retrycheck.cluster.partitioned import placement
from retrycheck.cluster.partitioned.messages import PEER_DECODER, Assignment
from retrycheck.cluster.partitioned.persistence import PartitionLoader
from retrycheck.cluster.partitioned.routing import Routes, list_peer_addresses
from retrycheck.cluster.partitioned.settings import Settings
from tests.support.partitioned import simulated_faults
from tests.support.partitioned.grid_space import Grid
from tests.support.partitioned.oracle import verify_records
from tests.support.partitioned.simulated_nodes import SimulatedDisk
from tests.support.partitioned.simulator import AMPLE_MEMORY_BYTES, Simulation

GRID = Grid((24, 24, 24), budget=1)
VIOLATING_GRID = Grid((24, 24, 24), budget=1, violating_point=(22, 23, 21))
WORKER_COUNT, MACHINE_COUNT = 12, 6
SETTINGS = {
    "partitions_per_worker": 4,
    "direct_worker_limit": 4,
    "minimum_round_bytes": 2048,
    "round_window": 6,
    "chunk_state_count": 2,
    "segment_bytes": 2**20,
    "checkpoint_interval_seconds": 1.0,
    "slow_machine_seconds": 1.0,
    "peer_timeout_ticks": 80,
    "slow_suspension_seconds": 100.0,
    "overdue_checkpoint_seconds": 3.0,
    "restore_state_count": 10**6,
}


def create_simulation(seed, grid=GRID, **settings):
    memory_sizes = [AMPLE_MEMORY_BYTES] * WORKER_COUNT
    return Simulation(seed, grid, memory_sizes, False, MACHINE_COUNT, **SETTINGS | settings)


@functools.cache
def measure_undisturbed_seconds(grid):
    simulation = create_simulation(0, grid)
    simulation.run()
    assert not simulation.statistics["slow_machine"] + simulation.statistics["overdue_checkpoint"]
    return simulation.now


def finish_search(simulation, max_factor=3):
    """It must take at most `max_factor` times as long as without faults."""
    deadline = max_factor * measure_undisturbed_seconds(simulation.grid)
    simulation.run_until(lambda: simulation.records is not None or simulation.now > deadline)
    assert simulation.records is not None, f"the search takes over {deadline:.1f} s"
    verify_records(simulation.grid, simulation.records)


def list_machine_workers(simulation, *machines):
    machine_ids = [f"machine-{each}" for each in machines]
    return [node for node in simulation.workers.values() if node.info.machine_id in machine_ids]


@pytest.mark.parametrize("grid", [GRID, VIOLATING_GRID], ids=["proven", "disproven"])
def test_a_search_ends_although_a_worker_dies_in_every_checkpoint_interval(grid):
    simulations = [create_simulation(seed, grid) for seed in range(3)]
    for simulation in simulations:
        simulation.faults.start_churn(SETTINGS["checkpoint_interval_seconds"])
        finish_search(simulation)
        assert simulation.statistics["SaveReport"] > 30 and not simulation.statistics["restart"]
    assert sum(each.statistics["death"] for each in simulations) > 5 * len(simulations)


def test_a_search_ends_although_a_worker_dies_in_every_half_of_a_checkpoint_interval():
    simulation = create_simulation(0)
    simulation.faults.start_churn(SETTINGS["checkpoint_interval_seconds"] / 2)
    finish_search(simulation, max_factor=6)
    assert simulation.statistics["death"] > 15
    assert not simulation.statistics["restart"] + simulation.statistics["slow_machine"]


def test_a_search_without_any_checkpoint_keeps_the_work_of_the_survivors():
    simulation = create_simulation(0, checkpoint_interval_seconds=1000.0)
    simulation.faults.start_churn(1.0, kill_count=2)
    finish_search(simulation)
    assert simulation.statistics["recomputation"] and simulation.statistics["overdue_checkpoint"]


def test_partitions_that_lose_both_copies_are_recomputed():
    simulation = create_simulation(0)
    simulation.run_until(lambda: simulation.stored_checkpoint.state_count > 20_000)
    for node in list_machine_workers(simulation, 0, 1):
        simulation.faults.inject_empty_disk(node)
    simulation.run_until(lambda: simulation.statistics["recomputation"])
    assert simulation.server.coordinator.get_progress()[0] > 20_000
    finish_search(simulation)
    assert not simulation.statistics["restart"]


def test_the_others_go_on_while_a_lost_partition_is_loaded(monkeypatch):
    simulation, loaders = create_simulation(0), []
    simulation.run_until(lambda: simulation.stored_checkpoint.partitions)
    start_loading = PartitionLoader.start_loading
    monkeypatch.setattr(PartitionLoader, "start_loading", lambda self: loaders.append(self))
    simulation.faults.start_churn(0.01, kill_count=1)
    simulation.run_until(lambda: loaders)
    get_progress, epoch = simulation.server.coordinator.get_progress, simulation.stored_epoch
    state_count, end_time = get_progress()[0], simulation.now + 1
    simulation.run_until(lambda: simulation.now > end_time)
    assert get_progress()[0] > state_count + 2000 and simulation.stored_epoch == epoch
    monkeypatch.undo()
    for loader in loaders:
        start_loading(loader)
    finish_search(simulation)


def test_a_search_that_loses_everything_reports_its_restart():
    simulation = create_simulation(0)
    simulation.run_until(lambda: simulation.stored_checkpoint.partitions)
    for node in list(simulation.workers.values()):
        simulation.faults.inject_empty_disk(node)
    finish_search(simulation)
    assert simulation.statistics["restart"] == 1


@pytest.mark.parametrize("resource", ["link", "disk", "processor"])
def test_a_slow_machine_is_excluded_and_reported(resource):
    simulation = create_simulation(0)
    slow_nodes = list_machine_workers(simulation, 3)
    simulation.run_until(lambda: simulation.stored_checkpoint.partitions)
    simulation.faults.slow_machine_id = "machine-3" if resource == "link" else None
    for node in slow_nodes if resource == "disk" else ():
        node.disk.extra_job_seconds = 0.3
    for node in slow_nodes if resource == "processor" else ():
        node.step_seconds *= 30
    simulation.run_until(lambda: simulation.statistics["slow_machine"] or simulation.records)
    excluded = simulation.server.coordinator.membership.get_slow_workers()
    assert excluded == {node.info for node in slow_nodes}
    finish_search(simulation, max_factor=2)
    assert simulation.statistics["slow_machine"] == 1


@pytest.mark.parametrize(
    ("bytes_per_second", "seed"), [(150_000, 0), (80_000, 0), (80_000, 2), (80_000, 4), (60_000, 5)]
)
def test_a_moderately_slow_link_at_most_doubles_the_time(monkeypatch, bytes_per_second, seed):
    monkeypatch.setattr(simulated_faults, "SLOW_LINK_RATE", bytes_per_second)
    simulation = create_simulation(seed)
    simulation.run_until(lambda: simulation.stored_checkpoint.partitions)
    simulation.faults.slow_machine_id, start_time = "machine-3", simulation.now
    simulation.run_until(lambda: simulation.statistics["slow_machine"] or simulation.records)
    window_count = (simulation.now - start_time) / SETTINGS["slow_machine_seconds"]
    assert bytes_per_second > 80_000 or window_count < 4
    finish_search(simulation, max_factor=2)


def test_a_slow_link_is_excluded_although_every_epoch_is_shorter_than_two_windows():
    simulation = create_simulation(0)
    simulation.faults.slow_machine_id = "machine-3"
    simulation.faults.start_churn(SETTINGS["slow_machine_seconds"])
    simulation.run_until(lambda: simulation.statistics["slow_machine"] or simulation.records)
    excluded = simulation.server.coordinator.membership.get_slow_workers()
    assert {worker.machine_id for worker in excluded} == {"machine-3"}
    finish_search(simulation)


@pytest.mark.parametrize(
    "kind", ["ReplicateChain", "FetchSegments", "SegmentData", "ChainReplicated"]
)
def test_checkpoints_continue_after_a_lost_replication_message(monkeypatch, kind):
    # A save has several segments of this size, so the replica fetches some.
    simulation = create_simulation(0, peer_timeout_ticks=10, segment_bytes=2**9)
    send_peer_frame, loss_epochs = simulation.send_peer_frame, []

    def lose_one_message(grant, address, frame):
        if loss_epochs or type(PEER_DECODER.decode(frame).body).__name__ != kind:
            send_peer_frame(grant, address, frame)
        else:
            loss_epochs.append(simulation.stored_epoch)

    monkeypatch.setattr(simulation, "send_peer_frame", lose_one_message)
    simulation.run_until(lambda: loss_epochs)
    state_count = simulation.server.coordinator.get_progress()[0]
    simulation.run_until(
        lambda: simulation.stored_checkpoint.state_count > state_count or simulation.records
    )
    assert simulation.records is None and loss_epochs == [simulation.stored_epoch]
    finish_search(simulation)


def test_a_death_moves_only_its_own_partitions_copies_and_routes(monkeypatch):
    simulation, epochs = create_simulation(0), []
    observe_message = simulation.observe_message

    def record_assignment(node, body):
        if isinstance(body, Assignment):
            epochs.extend([{}] * (body.worker_index == 0))
            epochs[-1][node] = body
        observe_message(node, body)

    monkeypatch.setattr(simulation, "observe_message", record_assignment)
    simulation.run_until(lambda: simulation.stored_checkpoint.state_count > 5_000)
    victim = list_machine_workers(simulation, 0)[0]
    simulation.faults._kill_worker(victim, may_stay_dead=True)
    simulation.run_until(lambda: simulation.statistics["replay"])

    before, after = epochs[-2:]
    lost = tuple(owned.index for owned in before[victim].partitions)
    restorers = [n for n, each in after.items() for o in each.partitions if not o.is_kept]
    assert {each.replay_targets for each in after.values()} == {lost}
    assert len(set(restorers)) == len(restorers) == len(lost)
    replicas = [
        {o.index: o.replica for e in each.values() for o in e.partitions}
        for each in (before, after)
    ]
    moved = {index for index, replica in replicas[0].items() if replica != replicas[1][index]}
    assert all(index in lost or replicas[0][index] == victim.info.peer_address for index in moved)
    row_mates = {node.info.peer_address for node in list_machine_workers(simulation, 0, 1)}
    for node in list_machine_workers(simulation, 3, 4, 5):
        added = list_peer_addresses(after[node]) - list_peer_addresses(before[node])
        assert added <= row_mates | {replicas[1][index] for index in moved}


def test_large_partitions_are_restored_and_moved_without_a_download(monkeypatch):
    simulation = create_simulation(0, restore_state_count=1)
    observe_message, sources, owners = simulation.observe_message, [], set()

    def record_assignment(node, body):
        if isinstance(body, Assignment) and body.round_number:
            moved = (each for each in body.partitions if not each.is_kept)
            sources.extend(each.source == node.info.peer_address for each in moved)
            owners.add(node)
        observe_message(node, body)

    monkeypatch.setattr(simulation, "observe_message", record_assignment)
    first_nodes, coordinator = set(simulation.workers.values()), simulation.server.coordinator
    simulation.run_until(lambda: coordinator._running and coordinator._running.is_settled)
    simulation.start_worker(SimulatedDisk(simulation, "spare"))
    (spare,) = set(simulation.workers.values()) - first_nodes
    simulation.run_until(lambda: spare.grant and spare.grant.worker)
    for machine in (0, 3):
        running = coordinator._running
        simulation.faults._kill_worker(list_machine_workers(simulation, machine)[0], False, True)
        simulation.run_until(
            lambda old=running: (
                coordinator._running not in (None, old) and coordinator._running.is_settled
            )
        )
    assert len(sources) > 8 and all(sources) and spare in owners
    finish_search(simulation)


def list_workers(machine_sizes):
    return [
        WorkerInfo(f"{machine}.{index}", f"{machine:03}", f"address {machine}.{index}", 2**30)
        for machine, size in enumerate(machine_sizes)
        for index in range(size)
    ]


@pytest.mark.parametrize("machine_sizes", [[8, 7, 1, *[8] * 120, 6], [1] * 300, [50, 3, 49]])
def test_the_routes_of_uneven_machines_deliver_every_partition(machine_sizes):
    workers = list_workers(machine_sizes)
    topology = placement.create_topology(workers, [*range(len(workers))] * 2, False, Settings())
    routes = [Routes(topology, index) for index in range(len(workers))]
    for each in routes:
        assert each.sources and each.targets
        assert set(each.row) <= set(each.machine) or max(machine_sizes) == 1
        sizes = [stop - start for start, stop in itertools.pairwise(each.target_bounds)]
        assert sizes == [routes[target].owner_bounds[-1] for target in each.targets]
    sent = {(each.worker_index, target) for each in routes for target in each.targets}
    assert sent == {(source, each.worker_index) for each in routes for source in each.sources}


def test_a_small_imbalance_moves_nothing():
    owners = [index % 8 for index in range(64)]
    assert not placement.is_unbalanced([*owners[:-2], 0, 0], 8)
    assert placement.is_unbalanced([*owners[:-4], 0, 0, 0, 0], 8)
