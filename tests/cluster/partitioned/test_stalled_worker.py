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
