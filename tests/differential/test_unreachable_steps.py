"""The analysis of unreachable steps against the interpreter, on random models.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample.
"""

import pytest
from msgspec.structs import replace

from retrycheck.planner.planner import Planner
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.premises.unreachable_steps import map_unreachable_steps
from retrycheck.schema.options import RunOptions
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.explore import explore_scenario
from tests.support.models import load_document
from tests.support.random_models import generate_random_model
from tests.support.random_slices import list_seed_batches
from tests.support.sample_scenarios import list_scenarios

STATE_LIMIT = 1000


def iter_unreachable_steps(seed):
    """Yield a slice of each operation that has unreachable steps, with their indexes."""
    plan = Planner("").plan_run(load_document(generate_random_model(seed)).model, RunOptions())
    for service in plan.services.values():
        for name, steps in map_unreachable_steps(service.profile, service.context).items():
            requirements = service.profile.service.operations[name].requirements
            if steps and requirements:
                slice_ = build_requirement_slice(plan.index, f"{name}/{min(requirements)}")
                bounds = replace(slice_.bounds, concurrency=1, redeliveries=0)
                yield replace(slice_, bounds=bounds), {step.index for step in steps}


def has_declared_rows(slice_, scenario):
    """A search also starts from a superset of the rows that earlier inputs can leave."""
    return all(
        slice_.tables[name].initial != "absent"
        and all(row[n] in values for n, values in slice_.tables[name].initial_values.items())
        for name, row in scenario.initial_rows.items()
        if row is not None
    )


@pytest.mark.parametrize("seeds", list_seed_batches(200, batch_size=100), ids=str)
def test_interpreter_performs_no_unreachable_step(seeds):
    scenario_count = 0
    for seed in seeds:
        for slice_, indexes in iter_unreachable_steps(seed):
            for scenario in list_scenarios(slice_, draw_count=6):
                if not has_declared_rows(slice_, scenario):
                    continue
                record = explore_scenario(Interpreter(slice_, "may", scenario), 0, STATE_LIMIT)
                assert indexes.isdisjoint(record.summary.reached_steps), (seed, scenario)
                scenario_count += 1
    assert scenario_count
