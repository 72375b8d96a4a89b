"""Budgets, limits, subtasks, determinism and threads in `KernelEngine.search_task`."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
from msgspec.structs import replace

from retrycheck.checker.coverage import is_exhaustive, sum_coverage
from retrycheck.checker.engines import search_in_order
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.schema.requirements import Bounds
from retrycheck.search.engine import Reduction, SliceLowering, lower_search
from retrycheck.search.tasks import TaskSettings
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.searches import FULL_LIMITS, ScenarioSearch, SearchLimits, SearchTask
from tests.support.alias_slices import generate_alias_slice
from tests.support.kernel_searches import BUDGET, search_all, search_list
from tests.support.models import REPOSITORY_ROOT, load_document, load_path
from tests.support.search_checks import list_seeds
from tests.support.tiny_models import build_slice

HOT_MODEL_PATH = REPOSITORY_ROOT / "benchmarks" / "hot_operation.yaml"
SMALL_TASKS = TaskSettings(cube_count=3, large_expansion_count=100, permuted_state_count=0)


def lower_hot_operation(bounds, reductions=(), limits=FULL_LIMITS):
    names = ("inputs", "concurrency", "retries", "redeliveries")
    model = load_path(HOT_MODEL_PATH).model
    overrides = dict(zip(names, bounds, strict=True))
    slice_ = build_requirement_slice(model, "ledger.settle/idempotency", overrides)
    return lower_search(ScenarioSearch(slice_, "may", True, limits=limits), reductions)


def lower_flags(flag_count, last_step="", limits=FULL_LIMITS):
    """Each flag guards a keyed call, so one input has 2 ** `flag_count` leaves."""
    fields = "".join(f", flag{index}: bool" for index in range(flag_count))
    steps = "".join(
        f"{{if: input.flag{index}, then: {{call: keyed, key: [input.id, {index}]}}}}, "
        for index in range(flag_count)
    )
    slice_ = build_slice(f"[{steps}{last_step}]", fields=f"id: string{fields}", inputs=1)
    return lower_search(ScenarioSearch(slice_, "may", True, limits=limits))


def find_large_task(engine):
    """Return the task of the first leaf of the last list."""
    result = engine.search_task(SearchTask(engine.list_count - 1), BUDGET, threading.Event())
    assert result.records[0].leaf_count == 0
    return result.subtasks[0]


@pytest.mark.parametrize("reductions", [(), tuple(Reduction)])
def test_records_do_not_depend_on_threads(reductions):
    def search_hot_operation(_):
        return search_all(lower_hot_operation((2, 2, 2, 1), reductions))

    with ThreadPoolExecutor(4) as executor:
        results = list(executor.map(search_hot_operation, range(6)))
    assert results == [search_hot_operation(None)] * 6


@pytest.mark.parametrize("seed", list_seeds(12))
def test_the_result_of_a_task_does_not_depend_on_what_its_engine_searched_before(seed):
    """Any worker may get any task, and the searches of one check share their caches."""
    rng = random.Random(seed)
    slice_ = replace(generate_alias_slice(seed), bounds=Bounds(2 + seed % 2, 2, 1 - seed % 2, 0))
    lowering = SliceLowering(slice_, use_reductions=True)
    for semantics in ("must", "may", "may"):
        facts = tuple(fact for fact in slice_.facts if rng.random() < 0.7)
        shared = lowering.lower_search(facts, semantics)
        shared.settings = SMALL_TASKS
        tasks = list(map(SearchTask, range(shared.list_count)))
        for _ in range(8):
            task = tasks.pop(rng.randrange(len(tasks))) if tasks else SearchTask(0)
            separate = lower_search(ScenarioSearch(replace(slice_, facts=facts), semantics, True))
            separate.settings = SMALL_TASKS
            result = shared.search_task(task, BUDGET, threading.Event())
            assert result == separate.search_task(task, BUDGET, threading.Event())
            tasks += result.subtasks


def test_subtasks_cover_each_leaf_once_with_few_small_records():
    engine = lower_flags(11)
    result = search_all(engine)
    assert is_exhaustive(result) and sum_coverage(result).scenario_count == 2**11
    assert 1 < len(result.records) < 2**11 // 32
    assert len(msgspec.msgpack.encode(result)) < 50 * len(result.records) + 100
    engine.settings = TaskSettings(cube_count=2**11, expansion_count=2**40)
    whole = search_all(engine)
    assert len(whole.records) == 1 and sum_coverage(whole) == sum_coverage(result)


def test_a_leaf_limit_names_what_multiplies():
    limits = SearchLimits(leaf_count=600)
    result = search_all(lower_flags(20, limits=limits), limits=limits)
    assert not is_exhaustive(result) and result.find_fault() is None
    assert "more than 600 cases, which multiply mostly by input.flag" in result.find_limit()


def test_a_limit_hides_no_violation_under_few_flags():
    limits = SearchLimits(leaf_count=20_000)
    engine = lower_flags(30, "{if: input.flag3 and input.flag27, then: {call: plain}}", limits)
    trace = search_all(engine, limits=limits).find_violation()
    replay_trace(engine.lowered.scenario_search.slice, "may", trace)
    assert [name for name, value in trace.scenario.inputs[0].fields.items() if value is True] == [
        "flag27",
        "flag3",
    ]


def test_a_state_limit_ends_a_large_leaf():
    limits = SearchLimits(state_count=50_000, ends_search=True)
    result = search_all(lower_hot_operation((4, 4, 3, 2), limits=limits), limits=limits)
    assert "more than 50,000 states" in result.find_limit()


@pytest.mark.parametrize("spent", [{"seconds": 0.1}, {"memory_bytes": 1 << 20}])
def test_a_spent_budget_leaves_a_large_leaf_without_a_result(spent):
    engine = lower_hot_operation((4, 4, 3, 2))
    task = find_large_task(engine)
    assert engine.search_task(task, replace(BUDGET, **spent), threading.Event()) is None


def test_a_spent_budget_keeps_the_finished_leaves():
    engine = lower_hot_operation((4, 4, 3, 2))
    budget = replace(BUDGET, memory_bytes=8 << 20)
    tree, results, tasks = search_in_order(engine, FULL_LIMITS, budget)
    assert sum(result.records[0].leaf_count for result in results) > 0
    assert tree.task_count == len(results) + len(tasks)


def test_the_stop_event_ends_a_large_leaf_that_reports_its_progress():
    engine, counts = lower_hot_operation((4, 4, 3, 2)), []

    class CountingEvent(threading.Event):
        def is_set(self):
            counts.append(engine.running_state_count)
            return len(counts) == 5

    assert engine.search_task(find_large_task(engine), BUDGET, CountingEvent()) is None
    assert counts == sorted(set(counts)) and len(counts) == 5


def test_search_after_a_memory_limit_is_unaffected():
    engine = lower_hot_operation((2, 2, 1, 1))
    expected = search_all(engine)
    assert search_all(engine, replace(BUDGET, memory_bytes=30_000)) is None
    assert search_all(engine) == expected


def count_list_states(engine):
    return [search_list(engine, index).state_count for index in range(engine.list_count)]


@pytest.mark.parametrize("reductions", [(), (Reduction.SLOT_SYMMETRY, Reduction.INPUT_SYMMETRY)])
def test_slots_that_span_several_words(reductions):
    """Two inputs without redeliveries never have more than two attempts."""
    many, two = (lower_hot_operation((2, count, 1, 0), reductions) for count in (40, 2))
    assert count_list_states(many) == count_list_states(two)


def test_integer_overflow_is_a_limit():
    doubling = {"let": {"v0": 10**15} | {f"v{n + 1}": f"v{n} + v{n}" for n in range(12)}}
    operation = {
        "request": {"fields": {"request_id": "string"}, "identity": "request_id"},
        "steps": [doubling, {"return": "ok", "values": {"total": "v12"}}],
        "requires": {"result_replay": True},
    }
    model = load_document({"services": {"math": {"operations": {"double": operation}}}}).model
    slice_ = build_requirement_slice(model, "math.double/result_replay")
    engine = lower_search(ScenarioSearch(slice_, "may", use_reductions=True))
    records = search_all(engine).records
    assert len(records) == engine.list_count
    assert all("overflow" in each.summary.limit and not each.is_frontier_empty for each in records)


@pytest.mark.parametrize(
    "reduction",
    sorted(set(Reduction) - {Reduction.DEAD_VALUES, Reduction.ATOMIC_STARTS, Reduction.POOLS}),
    ids=lambda each: each.name,
)
def test_each_reduction_removes_states(reduction):
    reduced, plain = (lower_hot_operation((2, 2, 1, 1), each) for each in ((reduction,), ()))
    assert sum(count_list_states(reduced)) < sum(count_list_states(plain))


def test_counters_do_not_tie_inputs_together():
    """With its counters erased, a leaf of the hot operation is the sum of its inputs."""
    engine = lower_hot_operation((4, 4, 3, 2), Reduction)
    first, *_, last = search_all(engine).records
    assert last.state_count <= 4 * last.leaf_count * first.state_count
