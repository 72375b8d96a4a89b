"""The pooled search decides flows over long sagas, and proves only what the exact search does.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample.
"""

import contextlib
import json
import random

import pytest
from msgspec.structs import replace

from retrycheck.model.errors import InvalidModelError
from retrycheck.search.engine import Reduction, lower_search
from retrycheck.slices.searches import ScenarioSearch, SearchLimits
from retrycheck.slices.slices import edit_composition
from tests.differential.test_composed_search import RecordingExecutor
from tests.support.kernel_searches import search_all
from tests.support.long_sagas import SAGA_BUILDERS
from tests.support.models import load_document
from tests.support.runs import run_model
from tests.support.search_checks import list_seeds

LIMITS = SearchLimits(state_count=300_000, ends_search=True)


def build_saga(style, count):
    """The copy shares no step with another."""
    return json.loads(json.dumps(SAGA_BUILDERS[style](count)))


def decide_flow(document):
    (obligation,) = run_model(load_document(document), select=("trip/*",)).obligations
    return obligation


def search_first_list(document, reductions, fault_limit=2):
    executor = RecordingExecutor()
    run_model(load_document(document), select=("trip/*",), executor=executor)
    for slice_ in (task.slice for task in executor.tasks if task.slice.composition):
        lists = (replace(slice_.composition.root_lists[0], fault_limit=fault_limit),)
        slice_ = edit_composition(slice_, root_lists=lists, abstraction=None)
        engine = lower_search(ScenarioSearch(slice_, "may", True, limits=LIMITS), reductions)
        return search_all(engine, limits=LIMITS)
    return None


@pytest.mark.parametrize("style", SAGA_BUILDERS)
def test_long_saga_is_proven(style):
    obligation = decide_flow(build_saga(style, 6))
    assert obligation.verdict == "proven", obligation.reason


@pytest.mark.parametrize("style", SAGA_BUILDERS)
def test_lost_release_in_a_long_saga_is_disproven(style):
    document = build_saga(style, 6)
    (transaction,) = document["services"]["p3"]["operations"]["release"]["steps"]
    transaction["transaction"][1]["where"] = "row.state == released"
    assert decide_flow(document).verdict == "disproven"


@pytest.mark.parametrize("style", SAGA_BUILDERS)
def test_work_does_not_grow_with_the_faults(style):
    results = (search_first_list(build_saga(style, 4), Reduction, count) for count in (2, 6))
    assert len({sum(record.state_count for record in each.records) for each in results}) == 1


def iter_step_lists(node):
    """Yield each list of steps, with the steps that it nests."""
    if isinstance(node, dict):
        for name, child in node.items():
            if name in ("steps", "then", "else", "transaction"):
                yield child
            yield from iter_step_lists(child)
    elif isinstance(node, list):
        for child in node:
            yield from iter_step_lists(child)


def mutate_step(rng, steps):
    index = rng.randrange(len(steps))
    step, other = steps[index], rng.randrange(len(steps))
    match rng.randrange(7):
        case 0:
            del steps[index]
        case 1:
            steps[index], steps[other] = steps[other], step
        case 2 if "call" in step:
            step["on_timeout"] = rng.choice([[], [{"return": "denied"}]])
        case 3 if "insert" in step:
            step |= rng.choice([{"on_conflict": "fail"}, {"on_conflict": "update"}])
        case 4 if "insert" in step:
            step["as"] = "is_new"
            steps.insert(index + 1, {"if": "not is_new", "then": [{"return": "ok"}]})
        case 5:
            lock = {"lock": "order", "key": "input.order_id", "steps": steps[index:]}
            steps[index:] = [lock | {"lifetime": rng.choice(["session", "ttl", "unlimited"])}]
        case _:
            step.pop("where", None)


def generate_mutant(seed):
    rng = random.Random(seed)
    while True:
        document = build_saga(rng.choice(sorted(SAGA_BUILDERS)), 2)
        for _ in range(rng.randint(1, 2)):
            mutate_step(rng, rng.choice([s for s in iter_step_lists(document["services"]) if s]))
        for facts in document.get("runtime", {}).get("operations", {}).values():
            facts["delivery"] = rng.choice(["at_least_once"] * 20 + ["best_effort", "at_most_once"])
        with contextlib.suppress(InvalidModelError):
            load_document(document)
            return document


@pytest.mark.parametrize("seed", list_seeds(40))
def test_mutant_has_the_violations_of_the_exact_search(seed):
    document = generate_mutant(seed)
    expected = search_first_list(document, set(Reduction) - {Reduction.POOLS})
    if expected is None or expected.find_limit():
        pytest.skip("the mutant has no search, or the exact one reaches its limit")
    actual = search_first_list(document, Reduction)
    assert (actual.find_violation() is None) == (expected.find_violation() is None)
    if expected.find_violation() is None:
        assert actual.collect_reached_steps() == expected.collect_reached_steps()
