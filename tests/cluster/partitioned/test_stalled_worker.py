"""A worker that sends heartbeats, but whose disk thread never answers."""

import pytest

from tests.support.partitioned.grid_space import Grid
from tests.support.partitioned.oracle import verify_records
from tests.support.partitioned.simulated_nodes import Grant
from tests.support.partitioned.simulator import AMPLE_MEMORY_BYTES, Simulation


@pytest.mark.parametrize("seed", range(3))
def test_search_goes_on_without_the_worker_that_was_to_prepare_it(seed, monkeypatch):
    run_in_background, nodes = Grant.run_in_background, []

    def stall_first_node(grant, job):
        nodes.append(grant.node)
        if grant.node is not nodes[0]:
            run_in_background(grant, job)

    monkeypatch.setattr(Grant, "run_in_background", stall_first_node)
    grid = Grid((8, 8, 8), budget=1)
    simulation = Simulation(seed, grid, [AMPLE_MEMORY_BYTES] * 4, has_faults=False)
    verify_records(grid, simulation.run())


@pytest.mark.parametrize("cause", ["slow", "disk"])
def test_epoch_does_not_wait_for_the_end_of_a_stalled_workers_suspension(cause, monkeypatch):
    grid, seconds = Grid((8, 8, 8), budget=1), 100.0
    settings = {"suspension_seconds": seconds, "slow_suspension_seconds": seconds}
    simulation = Simulation(0, grid, [AMPLE_MEMORY_BYTES] * 4, False, 4, **settings)
    simulation.run_until(lambda: simulation.stored_checkpoint.partitions)
    coordinator, node = simulation.server.coordinator, next(iter(simulation.workers.values()))
    monkeypatch.setattr(node.grant, "run_in_background", lambda _: None)
    coordinator.membership.suspend_worker(node.info.worker_id, cause, simulation.now)
    # Such an epoch awaits the inventory of every reachable worker, as one that balances does.
    coordinator._begin_epoch("a test", keeps_progress=False)
    verify_records(grid, simulation.run())
    assert simulation.now < seconds
