"""A pooled search proves only what the exact one does, at a cost that no budget changes.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample.
"""

import contextlib
import random
from itertools import permutations

import pytest
from msgspec.structs import replace

from retrycheck.model.errors import InvalidModelError
from retrycheck.search.engine import Reduction, lower_search
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.symbolic.atoms import Valuation, make_integer
from retrycheck.search.symbolic.images import list_sorting_literals
from retrycheck.search.tasks import list_symmetric_orders
from retrycheck.slices.searches import ScenarioSearch, SearchTask
from tests.search.test_atomic_starts import (
    CLAIM,
    EXACT_REDUCTIONS,
    FIELDS,
    OVERWRITE,
    PROPERTIES,
    READ,
    SEND,
    TABLES,
    generate_optimistic_slice,
    guard_write,
)
from tests.search.test_relaxation import search_slice
from tests.support.kernel_searches import search_all
from tests.support.random_slices import list_random_slices
from tests.support.search_checks import compare_with_plain_search, is_supported, list_seeds
from tests.support.solver_slices import FAMILIES, generate_solver_slice
from tests.support.tiny_models import build_slice

MEMORY_BYTES = 8 << 20
LOST_UPDATE = f"[{READ}, {{transaction: [{guard_write(OVERWRITE)}]}}, {SEND}]"
JOBS = "jobs: {key: id, columns: {token: string, stage: [new, done], n: int}, initial: absent}"
TOKEN = "{let: {token: fresh()}}, {read: counters, key: all}"
STORE = "{insert: jobs, key: input.id, values: {token: token, stage: new, n: 0}, on_conflict: "
READ_JOB = "{read: jobs, key: input.id, as: job}"
SWEEPER = (
    "sweep: {poll: {table: jobs, where: row.stage == new}, steps: [{call: keyed, key: %s}, "
    "{update: jobs, key: input.id, set: {stage: done}}]}"
)


def build_hot_slice(steps, requires="idempotency: true", **options):
    defaults = {"fields": FIELDS, "inputs": 2, "concurrency": 3, "retries": 1, "redeliveries": 2}
    return build_slice(steps, requires, tables=f"{TABLES}, {JOBS}", **defaults | options)


def count_work(slice_, reductions):
    result = search_all(lower_search(ScenarioSearch(slice_, "may", True), reductions))
    assert result.find_violation() is None and result.find_limit() is None
    return sum(result.work_counts)


@pytest.mark.parametrize(
    ("steps", "expected_code", "expected_precision"),
    [
        (LOST_UPDATE, None, Precision.POOLED),
        (
            f"[{TOKEN}, {STORE}ignore}}, {READ_JOB}, {{call: keyed, key: job.token}}]",
            None,
            Precision.POOLED,
        ),
        (
            f"[{TOKEN}, {STORE}ignore}}, {{call: keyed, key: token}}]",
            "duplicate-work",
            Precision.FUSED,
        ),
        # Only the attempt that has inserted the row calls, but its copy in the pool calls again.
        (
            f"[{CLAIM.replace('item.n', '0')}, {{if: is_new, then: {{call: plain}}}}]",
            None,
            Precision.ATOMIC,
        ),
    ],
    ids=["lost update", "stored key", "private key", "claim"],
)
def test_leaf_stays_pooled_if_any_attempt_may_have_copies(
    steps, expected_code, expected_precision, monkeypatch
):
    assert search_slice(build_hot_slice(steps), monkeypatch) == (expected_code, expected_precision)


@pytest.mark.parametrize(("retries", "expected_code"), [(2, None), (3, "result-differs")])
def test_counter_grows_once_for_each_attempt(retries, expected_code, monkeypatch):
    steps = (
        "[{insert: empty, key: input.id, values: {n: 0}, on_conflict: ignore}, "
        "{update: empty, key: input.id, set: {n: row.n + 1}}, "
        "{read: empty, key: input.id, as: own}, {if: own.n > 4, then: {return: late}}]"
    )
    slice_ = build_hot_slice(
        steps, "result_replay: true", inputs=1, retries=retries, redeliveries=1
    )
    code, precision = search_slice(slice_, monkeypatch, "must")
    assert (code, precision == Precision.POOLED) == (expected_code, expected_code is None)


@pytest.mark.parametrize("requires", ["idempotency: true", "result_replay: true"])
def test_work_does_not_grow_with_concurrency_or_budgets(requires):
    small, large = (
        build_hot_slice(LOST_UPDATE, requires, concurrency=count, retries=count, redeliveries=count)
        for count in (3, 6)
    )
    assert count_work(large, Reduction) == count_work(small, Reduction)
    assert count_work(small, set(Reduction) - {Reduction.POOLS}) > count_work(small, Reduction)


def test_pooled_leaf_is_searched_whole_in_place_of_a_partitioned_search():
    engine = lower_search(ScenarioSearch(build_hot_slice(LOST_UPDATE, inputs=1), "may", True))
    space = engine.open_state_space(SearchTask(0), engine.prepare_context(SearchTask(0)))
    states = space.get_initial_states()
    summary = space.expand_states(states, states, states).summary
    assert not len(states) and summary.reached_steps
    assert summary == search_all(engine).records[0].summary


def test_some_order_of_the_inputs_satisfies_the_sorting_literals():
    steps = "[{update: items, key: all, where: row.n > input.amount, set: {n: input.amount}}]"
    slice_ = build_hot_slice(steps, fields="id: string, amount: int", peer=steps, inputs=4)
    engine, literal_count = lower_search(ScenarioSearch(slice_, "may", True)), 0
    for space in map(engine.get_space, range(engine.list_count)):
        orders = list_symmetric_orders(engine.lowered, space)
        literals = list_sorting_literals(space, orders)
        variables = [fields["amount"] for fields in space.layout.fields]
        literal_count += len(literals)
        for amounts in permutations(map(make_integer, range(len(variables)))):
            valuations = (
                Valuation(space.table, {v: amounts[i] for v, i in zip(variables, o, strict=True)})
                for o in (range(len(variables)), *orders)
            )
            assert any(all(map(each.satisfies_literal, literals)) for each in valuations)
    assert literal_count > 0


def generate_job_steps(rng):
    """Attempts draw tokens, store them, take them over and use them as keys."""
    key = rng.choice(["job.token", "job.token", "job.token", "token", "input.id"])
    guard = rng.choice(["row.stage == new", "row.token == token", "row.token == job.token"])
    later_steps = [
        f"{{call: keyed, key: {key}, as: sent}}",
        f"{{call: card, key: {key}, values: {{n: job.n}}}}",
        f"{{update: jobs, key: input.id, where: {guard}, set: {{stage: done}}, as: is_done}}"
        + rng.choice(["", ", {if: is_done, then: {call: plain}}"]),
        f"{{update: jobs, key: input.id, where: {guard} and row.n < 2, set: {{n: row.n + 1}}}}",
        f"{{transaction: [{{insert: inbox, key: {key}, on_conflict: ignore, as: is_first}}, "
        "{if: is_first, then: {update: counters, key: all, set: {n: row.n + 1}}}]}",
        f"{{publish: sent, values: {{id: {key}, note: a}}}}",
        "{delete: jobs, key: input.id, where: row.stage == done}",
    ]
    conflict = rng.choice(["ignore", "ignore", "update, where: row.stage == new and expired()"])
    steps = [
        TOKEN,
        f"{STORE}{conflict}}}",
        READ_JOB,
        *rng.sample(["{if: job.stage == done, then: {return: ok}}"], rng.randint(0, 1)),
        *rng.sample(later_steps, rng.randint(1, 2)),
        *rng.sample([f"{{return: ok, values: {{token: {key}}}}}"], rng.randint(0, 1)),
    ]
    if rng.random() < 0.3:
        busy = rng.choice(["", ", on_busy: {fail: busy}"])
        lock = f"lock: job, key: input.id, lifetime: {rng.choice(['session', 'ttl'])}{busy}"
        steps = [f"{{{lock}, steps: [{', '.join(steps)}]}}"]
    return f"[{', '.join(steps)}]"


def generate_job_slice(seed):
    rng = random.Random(seed)
    while True:
        with contextlib.suppress(InvalidModelError):
            has_sweeper = rng.random() < 0.25
            return build_hot_slice(
                generate_job_steps(rng),
                rng.choice(PROPERTIES),
                operations=SWEEPER % rng.choice(["input.token", "input.id"]) * has_sweeper,
                runtime="services: {shop: {connection_loss: excluded}}" * rng.randint(0, 1),
                inputs=1 if has_sweeper else rng.randint(1, 2),
            )


def compare_slice(slice_, seed):
    rng = random.Random(seed)
    bounds = {"concurrency": 3, "retries": rng.randint(0, 1), "redeliveries": rng.randint(1, 2)}
    slice_ = replace(slice_, bounds=replace(slice_.bounds, **bounds))
    scenario_search = ScenarioSearch(slice_, rng.choice(["may", "may", "must"]), True)
    return compare_with_plain_search(
        scenario_search, [tuple(Reduction)], 4, MEMORY_BYTES, seed, EXACT_REDUCTIONS
    )


@pytest.mark.parametrize("seed", list_seeds(24))
def test_generated_handler_has_the_findings_of_the_exact_search(seed):
    slices = generate_job_slice(seed), generate_optimistic_slice(seed)
    assert sum(compare_slice(slice_, seed) for slice_ in slices) > 0


@pytest.mark.parametrize("seed", list_seeds(12))
def test_random_handler_has_the_findings_of_the_exact_search(seed):
    family = sorted(FAMILIES)[seed % len(FAMILIES)]
    slices = [generate_solver_slice(family, seed), *list_random_slices(seed, 1)]
    assert sum(compare_slice(slice_, seed) for slice_ in filter(is_supported, slices)) > 0


@pytest.mark.parametrize("seed", [70136, 70304])
def test_snapshot_that_misses_a_cycle_of_commits_ends_the_pooled_search(seed):
    test_random_handler_has_the_findings_of_the_exact_search(seed)
