"""The composed search against the interpreter, its reductions against the plain search, and the
cut against the whole model. RETRYCHECK_MODEL_COUNT selects the long mode.
"""

import random
from collections import Counter
from itertools import product

import pytest
from msgspec.structs import replace

from retrycheck.checker.engines import create_engine
from retrycheck.checker.layers import FREE_FAILURE_LIMITS
from retrycheck.model.facts import DELIVERIES
from retrycheck.model.loader import ModelLoader
from retrycheck.model.steps import Fail, iter_steps
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner.intent import cuts, data_conditions, searches
from retrycheck.planner.intent.cuts import Cut, add_counts
from retrycheck.planner.intent.roots import find_roots
from retrycheck.relations.index import ModelIndex
from retrycheck.report.verification import replay_counterexample
from retrycheck.search.engine import Reduction
from retrycheck.semantics.execution import environment
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import create_unknown
from retrycheck.slices.searches import FULL_LIMITS, ScenarioSearch, SearchLimits
from retrycheck.slices.slices import edit_composition, has_final_state
from tests.differential.test_kernel import (
    BUDGET,
    RANDOM_STATE_LIMIT,
    compare_search,
    list_samples,
)
from tests.support.kernel_searches import lower_samples, search_list
from tests.support.models import REPOSITORY_ROOT, load_document, load_path
from tests.support.random_flows import generate_flow_model
from tests.support.random_slices import IS_LONG_MODE, list_seed_batches
from tests.support.runs import InlineExecutor, render_model, run_model
from tests.support.search_checks import assert_same_summary

REGRESSION_DIRECTORY = REPOSITORY_ROOT / "tests" / "intent" / "flows" / "regressions"
SELECT = ("sale/*", "psp/*")
CHECK_SECONDS = 5
LIST_BUDGET = SearchBudget(seconds=600, memory_bytes=4 << 20)
PLAIN_LIMITS = SearchLimits(leaf_count=100, state_count=200_000)
# With more, a search can take minutes.
MAX_EDITED_OPERATION_COUNT = 3
REDUCTION_SETS = (
    *((reduction,) for reduction in Reduction),
    tuple(set(Reduction) - {Reduction.POOLS}),
    tuple(Reduction),
)


class RecordingExecutor(InlineExecutor):
    async def run_check(self, task_key, task):
        self.tasks.append(task)
        return create_unknown("limit", "Not run.")


def iter_composed_slices(seeds, has_side_steps=False, has_stock=False, fault_limit=1):
    """Yield each slice with at most `fault_limit` faults, so that the plain searches can finish."""
    for seed in seeds:
        executor = RecordingExecutor()
        loaded = load_document(generate_flow_model(seed, has_side_steps, has_stock))
        run_model(loaded, select=SELECT, executor=executor)
        for slice_ in (task.slice for task in executor.tasks if task.slice.composition):
            yield seed, limit_faults(slice_, fault_limit)


def limit_faults(slice_, fault_limit=1):
    lists = (
        replace(item, fault_limit=min(item.fault_limit, fault_limit))
        for item in slice_.composition.root_lists
    )
    return edit_composition(slice_, root_lists=tuple(lists))


def iter_slices_with_two_faults(seeds):
    """Yield each slice with only its single roots."""
    for seed, slice_ in iter_composed_slices(seeds, fault_limit=2):
        lists = tuple(
            item for item in slice_.composition.root_lists if item.message_indexes[-1] == 0
        )
        yield seed, edit_composition(slice_, root_lists=lists)


def is_finished(record):
    return record is not None and record.summary.limit is None


def decide_model(document):
    loaded = load_document(document)
    report = run_model(loaded, select=SELECT, executor=InlineExecutor(CHECK_SECONDS))
    (obligation,) = report.obligations
    assert obligation.cause != "fault", obligation.reason
    if obligation.findings:
        replay_counterexample(ModelIndex(loaded.model), report, obligation)
    return obligation


def iter_varied_slices(seeds, monkeypatch):
    """Every fourth has side steps, and their conditions are abstracted."""
    monkeypatch.setattr(data_conditions, "_MIN_OPERAND_COUNT", 1)
    yield from iter_composed_slices(seed for seed in seeds if seed % 4)
    for seed, slice_ in iter_composed_slices((seed for seed in seeds if not seed % 4), True):
        yield seed, limit_faults(slice_.composition.abstraction or slice_)


@pytest.mark.parametrize("seeds", list_seed_batches(48), ids=str)
def test_kernel_agrees_with_the_interpreter(seeds, monkeypatch):
    outcomes = Counter()
    for seed, slice_ in iter_varied_slices(seeds, monkeypatch):
        rng, samples = random.Random(seed), list_samples(slice_)
        for semantics in ("may", "must"):
            for sample in (samples[0], *rng.choices(samples, k=2)):
                outcomes[compare_search(slice_, semantics, sample, RANDOM_STATE_LIMIT)[0]] += 1
    assert outcomes["too large"] < 2 * (outcomes["states"] + outcomes["violation"])


@pytest.mark.parametrize(
    "name",
    [
        "resumed_callee_fix",
        "resumed_twice_fix",
        "unexposed_identifier_repeated_call_fix",
        "poller_before_deadline_fix",
        "equal_results_fix",
        "redelivered_record_fix",
    ],
)
def test_kernel_agrees_on_a_construct_that_the_random_models_lack(name):
    executor = RecordingExecutor()
    run_model(load_path(REGRESSION_DIRECTORY / f"{name}.yaml"), executor=executor, use_rules=False)
    outcomes = [
        compare_search(limit_faults(task.slice), semantics, sample, RANDOM_STATE_LIMIT)[0]
        for task in executor.tasks
        if task.slice.composition
        for semantics in ("may", "must")
        for sample in list_samples(task.slice)[:4]
    ]
    assert "states" in outcomes


def test_kernel_agrees_on_a_generated_value_that_equals_a_literal_field(monkeypatch):
    test_kernel_agrees_with_the_interpreter([32_000_059, 32_000_478], monkeypatch)


@pytest.mark.parametrize("seeds", list_seed_batches(48), ids=str)
def test_reductions_agree_with_the_plain_search(seeds, monkeypatch):
    compared_count = 0
    for seed, slice_ in iter_varied_slices(seeds, monkeypatch):
        for semantics in ("may", "must"):
            search = ScenarioSearch(slice_, semantics, use_reductions=True)
            for sample in random.Random(seed).choices(list_samples(slice_), k=3):
                records = (
                    search_list(lower_samples(search, reductions, [sample]), 0, BUDGET)
                    for reductions in ((), *REDUCTION_SETS)
                )
                expected = next(records)
                for _ in REDUCTION_SETS if is_finished(expected) else ():
                    if is_finished(record := next(records)):
                        assert_same_summary(search, record, expected)
                        compared_count += 1
    assert compared_count


@pytest.mark.parametrize("seeds", list_seed_batches(32), ids=str)
def test_reductions_keep_each_violation_with_two_faults(seeds):
    """A late acknowledgement needs a redelivery and a crash."""
    compared_count = 0
    for seed, slice_ in iter_slices_with_two_faults(seeds):
        expected = find_violations(slice_, use_reductions=False)
        for key, has_violation in find_violations(slice_).items():
            assert expected.get(key, has_violation) == has_violation, (seed, key)
            compared_count += key in expected
    assert compared_count


@pytest.mark.parametrize("seeds", list_seed_batches(16), ids=str)
def test_late_acknowledgers_have_the_violations_of_slow_attempts(seeds, monkeypatch):
    slices = dict(iter_slices_with_two_faults(seeds))
    reduced = {seed: find_violations(slice_) for seed, slice_ in slices.items()}
    monkeypatch.setattr(environment, "_find_late_acknowledgers", lambda *_: frozenset())
    for seed, slice_ in slices.items():
        for key, has_violation in find_violations(slice_, use_reductions=False).items():
            assert reduced[seed].get(key, has_violation) == has_violation, (seed, key)
    assert any(reduced.values())


def keep_whole_model(view, counts, open_topics):
    operations = {
        name: add_counts(operation, counts.get(name, ()))
        for plan in view._plan.services.values()
        for name, operation in plan.profile.service.operations.items()
    }
    return Cut(
        dict(sorted(operations.items())),
        frozenset(operations),
        find_roots(view, open_topics, operations).operations,
    )


def find_violations(slice_, use_reductions=True):
    """Return for each list and semantics whether it has a violation, if its search ends."""
    results = {}
    limits = FREE_FAILURE_LIMITS if slice_.composition.has_free_failures else FULL_LIMITS
    limits = limits if use_reductions else PLAIN_LIMITS
    for item, semantics in product(slice_.composition.root_lists, ("may", "must")):
        one_list = edit_composition(slice_, root_lists=(item,), abstraction=None)
        engine = create_engine(ScenarioSearch(one_list, semantics, use_reductions, limits=limits))
        if len(item.operations) <= 2 and is_finished(record := search_list(engine, 0, LIST_BUDGET)):
            results[item, semantics] = record.summary.violation is not None
    return results


def list_violating_root_lists(slice_, abstraction):
    """Return the root lists of `slice_` with a violation in may that `abstraction` must have too.

    A root that `abstraction` omits may be stuck, but it must not change what any condition finds.
    """
    roots = {name for item in abstraction.composition.root_lists for name in item.operations}
    lists = slice_.composition.root_lists
    kept = tuple(item for item in lists if roots.issuperset(item.operations))
    omitted = tuple(item for item in lists if item not in kept)
    results = find_violations(edit_composition(slice_, root_lists=kept)) | find_violations(
        edit_composition(slice_, root_lists=omitted, admits_stuck_inputs=True)
    )
    return [item for (item, mode), is_violated in results.items() if is_violated and mode == "may"]


def can_wait_for_other_subscriber(whole, cut):
    """In must, an expiry waits for each input, and so does a final state.

    A failed input without a `delivery` is neither retried nor dropped, and one that fails for good
    holds back the later ones of its subscriber.
    """
    kept_names = {item.name for item in (cut.operation, *cut.peers)}
    paths = {fact.path for fact in whole.facts}
    has_retention = any(item.retention for item in whole.externals.values())
    return any(
        has_retention
        or (
            has_final_state(whole)
            and (
                ("operations", item.name, "delivery") not in paths
                or Fail in map(type, iter_steps(item.steps))
            )
        )
        for item in (whole.operation, *whole.peers)
        if item.topic and item.name not in kept_names
    )


def compare_cut(seed, whole, cut, may_lack_violations):
    """Return the number of comparisons."""
    actual, expected = find_violations(cut), find_violations(whole)
    cut_roots = {name for item, _ in actual for name in item.operations}
    can_wait, compared_count = can_wait_for_other_subscriber(whole, cut), 0
    for (item, semantics), has_violation in expected.items():
        if has_violation and may_lack_violations:
            continue
        roots = tuple(name for name in item.operations if name in cut_roots)
        results = [
            value
            for (other, mode), value in actual.items()
            if (other.operations, mode) == (roots, semantics)
            and (other.fault_limit == item.fault_limit)
        ]
        # Such a wait only removes must executions, and each of those is one of may.
        is_may_violation = expected.get((item, "may"), True)
        admitted = {has_violation, is_may_violation if can_wait else has_violation}
        assert set(results) <= admitted, (seed, item, semantics)
        compared_count += len(results)
    return compared_count


@pytest.mark.parametrize("seeds", list_seed_batches(32), ids=str)
def test_cut_has_the_violations_of_the_whole_model(seeds, monkeypatch):
    cut_slices = dict(iter_composed_slices(seeds, has_side_steps=True))
    monkeypatch.setattr(searches, "cut_model", keep_whole_model)
    compared_count = 0
    for seed, whole in iter_composed_slices(cut_slices, has_side_steps=True):
        cut = cut_slices[seed]
        # An input of an operation outside the cut can be stuck without changing a count.
        has_other_stuck_inputs = has_final_state(whole) and len(whole.peers) > len(cut.peers)
        compared_count += compare_cut(seed, whole, cut, has_other_stuck_inputs)
        if has_other_stuck_inputs:
            whole, cut = (edit_composition(s, admits_stuck_inputs=True) for s in (whole, cut))
            compared_count += compare_cut(seed, whole, cut, may_lack_violations=False)
    assert compared_count


@pytest.mark.parametrize("has_stock", [False, True], ids=["data", "quantity"])
@pytest.mark.parametrize("seeds", list_seed_batches(32, 16), ids=str)
def test_abstraction_has_each_violation_of_its_slice(seeds, has_stock, monkeypatch):
    if has_stock:
        monkeypatch.setattr(cuts, "_MIN_SAGA_OPERATION_COUNT", 1)
    else:
        monkeypatch.setattr(data_conditions, "_MIN_OPERAND_COUNT", 1)
    compared_count = 0
    for seed, slice_ in iter_composed_slices(seeds, not has_stock, has_stock):
        abstraction = slice_
        while (abstraction := abstraction.composition.abstraction) is not None:
            results = find_violations(limit_faults(abstraction))
            is_complete = len(results) == 2 * len(abstraction.composition.root_lists)
            if is_complete and not any(results.values()):
                assert not list_violating_root_lists(slice_, abstraction), seed
            compared_count += is_complete
    assert compared_count or IS_LONG_MODE


@pytest.mark.parametrize("seeds", list_seed_batches(16), ids=str)
def test_counted_copies_have_the_violations_of_separate_inputs(seeds, monkeypatch):
    slices = dict(iter_composed_slices(seeds, fault_limit=2))
    counted = {seed: find_violations(slice_) for seed, slice_ in slices.items()}
    monkeypatch.setattr(environment, "find_copy_counters", lambda *_: frozenset())
    for seed, slice_ in slices.items():
        for key, has_violation in find_violations(slice_).items():
            assert counted[seed].get(key, has_violation) == has_violation, (seed, key)
    assert any(counted.values())


@pytest.mark.parametrize("seeds", list_seed_batches(16), ids=str)
def test_each_finding_replays(seeds):
    verdicts = {decide_model(generate_flow_model(seed, seed % 2)).verdict for seed in seeds}
    assert verdicts != {"unknown"}


def declare_random_facts(document, rng):
    """Give each subscriber and topic a value of the facts on delivery and order."""
    runtime = document["runtime"]
    for service, item in document["services"].items():
        for name, operation in item["operations"].items():
            if "subscribe" in operation:
                facts = runtime["operations"].setdefault(f"{service}.{name}", {})
                facts["delivery"] = rng.choice(["at_least_once", *DELIVERIES])
                facts["after_failure"] = rng.choice(["block", "requeue"])
                ordering = rng.choice(["total", "none", {"key": "order"}])
                runtime["topics"][operation["subscribe"]] = {
                    "ordering": ordering,
                    "publish_order": "preserved",
                }


@pytest.mark.parametrize("seeds", list_seed_batches(16), ids=str)
def test_verdict_holds_for_each_value_of_an_absent_fact(seeds):
    compared_count = 0
    for seed in seeds:
        rng, document = random.Random(seed), generate_flow_model(seed)
        declare_random_facts(document, rng)
        declared = decide_model(document)
        for section in document["runtime"].values():
            for subject, facts in section.items():
                section[subject] = {k: v for k, v in facts.items() if rng.random() < 0.7}
        if declared.verdict != "unknown":
            assert decide_model(document).verdict in (declared.verdict, "unknown"), seed
            compared_count += 1
    assert compared_count


@pytest.mark.parametrize("seeds", list_seed_batches(32, 16), ids=str)
def test_edit_of_any_service_leaves_no_stale_verdict(seeds):
    """Each edit empties one operation, and the next restores it."""
    for seed in seeds:
        loader, pipeline, cache = ModelLoader(), Pipeline(), MemoryCache()
        services = generate_flow_model(seed)["services"]
        names = [(s, o) for s, item in services.items() for o in item["operations"]]
        for service, name in names if len(names) <= MAX_EDITED_OPERATION_COUNT else ():
            document = generate_flow_model(seed)
            document["services"][service]["operations"][name]["steps"] = []
            document["bounds"] = {"inputs": 1, "faults": 1}
            warm = render_model(
                load_document(document, loader), pipeline=pipeline, cache=cache, select=SELECT
            )
            cold = render_model(load_document(document), select=SELECT)
            assert warm.join_chunks() == cold.join_chunks(), (seed, service, name)
