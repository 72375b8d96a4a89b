"""The kernel, with reductions off, against the interpreter, scenario by scenario.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample of random models. The
long mode also compares every scenario of the corpus.
"""

import random
from collections import Counter
from itertools import product

import pytest
from msgspec.structs import replace

from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.search.kernel.points import Conflict
from retrycheck.search.kernel.tables import NONE, Model
from retrycheck.search.lowering import model as model_lowering
from retrycheck.search.lowering.builders import TableBuilder
from retrycheck.search.lowering.points import PointLowering
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.explore import explore_scenario
from retrycheck.semantics.traces.replay import ReplayError, replay_trace
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.searches import ScenarioSearch
from tests.support.focused_slices import FOCUSED_SLICES
from tests.support.kernel_searches import lower_samples, search_list
from tests.support.models import CORPUS_PATHS, load_path, read_expected_verdicts
from tests.support.random_slices import IS_LONG_MODE, list_random_slices, list_seed_batches
from tests.support.sample_scenarios import iter_samples
from tests.support.search_checks import close_finding, is_supported

BUDGET = SearchBudget(seconds=600, memory_bytes=64 << 20 if IS_LONG_MODE else 4 << 20)
# The interpreter visits about 15,000 states a second.
RANDOM_STATE_LIMIT = 2500
FOCUSED_STATE_LIMIT = 20_000
CORPUS_STATE_LIMIT = 500_000 if IS_LONG_MODE else 2500
# (concurrency, retries, redeliveries), tried in this order until a scenario is small enough.
SMALLER_BOUNDS = [(2, 0, 1), (2, 1, 0), (1, 1, 1), (2, 0, 0), (1, 1, 0), (1, 0, 0)]


class DisagreementError(AssertionError):
    pass


def list_samples(slice_):
    return list(iter_samples(slice_, draw_count=8))


def compare_scenario(slice_, semantics, index, state_limit):
    """Compare again after closing each finding, and return the last outcome."""
    samples = list_samples(slice_)
    # Smaller bounds can have fewer samples than those for which `index` was drawn.
    sample = samples[index % len(samples)]
    while True:
        outcome, violation = compare_search(slice_, semantics, sample, state_limit)
        if violation is None or (slice_ := close_finding(slice_, violation)) is None:
            return outcome


def compare_search(slice_, semantics, sample, state_limit):
    """Return what was compared (`violation`, `states`, or `too large`), and the violation."""
    search = lower_samples(ScenarioSearch(slice_, semantics, use_reductions=False), (), [sample])
    scenario = search.scenarios[0]
    context = f"{slice_.goal}, {slice_.bounds}, {semantics}, {scenario}"
    if (actual := search_list(search, 0, BUDGET)) is None:
        return "too large", None
    if (trace := actual.summary.violation) is not None:
        # A replay is the interpreter's own proof that the scenario has a violation.
        try:
            violation = replay_trace(slice_, semantics, trace).violation
        except ReplayError as error:
            raise DisagreementError(f"{context}: {error}\n{trace}") from None
        if replace(trace.scenario, string_order=()) != scenario:
            raise DisagreementError(f"{context}: the trace has another scenario")
        return "violation", violation
    if actual.state_count > state_limit or (slice_.composition and actual.summary.limit):
        return "too large", None
    expected = explore_scenario(Interpreter(slice_, semantics, scenario), 0, 2 * state_limit)
    # Where inputs can arise, the kernel has one more state, before it opens the initial rows.
    state_count = actual.state_count - search.lowered.model.has_consumers
    if replace(actual, digest=0, state_count=state_count) != expected:
        raise DisagreementError(f"{context}:\nkernel      {actual}\ninterpreter {expected}")
    return "states", None


def compare_within_limit(slice_, semantics, index, state_limit, rng):
    """Compare at the bounds of `slice_`, or else at the first smaller ones that fit the limit."""
    names = ("concurrency", "retries", "redeliveries")
    smaller = rng.sample(SMALLER_BOUNDS[:3], 3) + SMALLER_BOUNDS[3:]
    for changes in [{}, *(dict(zip(names, values, strict=True)) for values in smaller)]:
        bounded = replace(slice_, bounds=replace(slice_.bounds, **changes))
        outcome = compare_scenario(bounded, semantics, index, state_limit)
        if outcome != "too large":
            break
    return outcome


def compare_random_model(seed):
    rng, outcomes = random.Random(seed), Counter()
    for slice_ in filter(is_supported, list_random_slices(seed, 2)):
        scenario_count = len(list_samples(slice_))
        for semantics in ("may", "may", "must"):
            index = rng.randrange(scenario_count)
            try:
                outcomes[
                    compare_within_limit(slice_, semantics, index, RANDOM_STATE_LIMIT, rng)
                ] += 1
            except DisagreementError as error:
                raise DisagreementError(f"seed {seed}: {error}") from None
    return outcomes


@pytest.mark.parametrize("path", CORPUS_PATHS, ids=lambda path: path.stem)
def test_kernel_agrees_on_the_corpus(path):
    model, rng = load_path(path).model, random.Random(path.stem)
    for obligation_id in read_expected_verdicts(path):
        slice_ = build_requirement_slice(model, obligation_id)
        if not is_supported(slice_):
            continue
        indexes = range(len(list_samples(slice_)))
        for semantics in ("may", "must"):
            for index in indexes if IS_LONG_MODE else (0, rng.choice(indexes)):
                outcome = compare_within_limit(slice_, semantics, index, CORPUS_STATE_LIMIT, rng)
                assert outcome != "too large"


@pytest.mark.parametrize("seeds", list_seed_batches(64), ids=str)
def test_kernel_agrees_on_random_models(seeds, record_property):
    outcomes = sum(map(compare_random_model, seeds), Counter())
    record_property("outcomes", dict(outcomes))
    assert outcomes["too large"] < outcomes["states"] + outcomes["violation"]


def seed_fault(monkeypatch, member, value):
    """Make the lowering give `member` the same `value` in every row that sets it."""
    add_row = TableBuilder.add_row

    def add_faulty_row(builder, **members):
        return add_row(builder, **members | ({member: value} if member in members else {}))

    monkeypatch.setattr(TableBuilder, "add_row", add_faulty_row)


@pytest.mark.parametrize(
    "member",
    [
        "blocks_after_failure",
        "can_drop",
        "can_resend",
        "is_bookkeeping",
        "is_deferred",
        "is_for_update",
        "is_unique",
        "needs_snapshot",
    ],
)
def test_fault_in_the_lowering_is_caught(member, monkeypatch):
    seed_fault(monkeypatch, member, False)
    with pytest.raises(DisagreementError):
        for seed in range(500):
            compare_random_model(seed)


def compare_focused_slices(family):
    for slice_, semantics in product(FOCUSED_SLICES[family](), ("may", "must")):
        for index in range(len(list_samples(slice_))):
            assert compare_scenario(slice_, semantics, index, FOCUSED_STATE_LIMIT) != "too large"


@pytest.mark.parametrize("family", FOCUSED_SLICES)
def test_kernel_agrees_on_focused_slices(family):
    compare_focused_slices(family)


@pytest.mark.parametrize(
    ("family", "member", "value"),
    [
        ("waiting", "waiting", NONE),
        ("waiting", "waits_after_failure", False),
        ("waiting", "waits_after_failure", True),
        ("rejections", "is_rejected", False),
        ("upserts", "assigns_values", True),
        ("upserts", "on_conflict", Conflict.IGNORE),
        ("write_skew", "is_serializable", False),
    ],
)
def test_fault_in_a_rare_member_is_caught(family, member, value, monkeypatch):
    seed_fault(monkeypatch, member, value)
    with pytest.raises(DisagreementError):
        compare_focused_slices(family)


def test_baseline_without_rejections_is_caught(monkeypatch):
    monkeypatch.setattr(
        model_lowering, "Model", lambda **members: Model(**members | {"can_reject": False})
    )
    with pytest.raises(DisagreementError):
        compare_focused_slices("rejections")


def test_upsert_that_ignores_its_values_is_caught(monkeypatch):
    lower_statement = PointLowering._lower_statement

    def lower_faulty_statement(lowering, point):
        members = lower_statement(lowering, point)
        if members.get("assigns_values"):
            members["assignments"] = lowering._lower_columns(point.step, {})
        return members

    monkeypatch.setattr(PointLowering, "_lower_statement", lower_faulty_statement)
    with pytest.raises(DisagreementError):
        compare_focused_slices("upserts")


def test_counter_in_an_expiring_table_has_equal_states():
    assert compare_random_model(6_001_774)["states"]


def test_prefix_read_after_denied_work_has_equal_states():
    assert compare_random_model(13_000_639)["states"]
