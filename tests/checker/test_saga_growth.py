"""The work for a saga of pollers is a low power of its length, and its seeded faults are found."""

import copy
import random
from typing import NamedTuple
from unittest.mock import Mock

import pytest

from benchmarks.company.costly.onboarding import Saga, build_staged_saga
from retrycheck.checker import findings
from retrycheck.checker.search_runner import SearchRunner
from retrycheck.lints.losses.variants import iter_variants
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.semantics.properties import baseline
from retrycheck.semantics.properties.baseline import BaselineMachine, create_baseline_machine
from retrycheck.slices.results import CheckTask
from tests.support.models import load_document
from tests.support.runs import check_task

KEY = "input.order_id"
SERVICE = "hr_onboarding"


class Work(NamedTuple):
    search_count: int
    leaf_count: int
    work_count: int
    baseline_state_count: int


def build_staged_document(participant_count):
    document = build_staged_saga(Saga("hr", participant_count, random.Random(3)), 2)
    return document | {"externals": {"statsd": {"idempotency": "none", "once_per": "step"}}}


def build_move(source, target, **options):
    where = f"row.status == {source}"
    return {"update": "orders", "key": KEY, "where": where, "set": {"status": target}, **options}


def build_poller(status, steps, condition=""):
    return {
        "poll": {"table": "orders", "where": f"row.status == {status}{condition}"},
        "steps": steps,
    }


def build_order_document(statuses, pollers, externals):
    insert = {"insert": "orders", "key": KEY, "values": {"status": "s0"}, "on_conflict": "ignore"}
    request = {"fields": {"order_id": "string"}, "identity": "order_id"}
    table = {"key": "order_id", "columns": {"status": statuses}, "initial": "absent"}
    table["final_state"] = "row.status in (done, failed)"
    operations = {"create": {"request": request, "steps": [insert]}} | pollers
    facts = {f"shop.{name}": {"routing": "round_robin"} for name in operations}
    return {
        "externals": externals,
        "services": {"shop": {"tables": {"orders": table}, "operations": operations}},
        "runtime": {"operations": facts},
    }


def build_ladder_document(step_count):
    """Each step has a poller, and another one that undoes it after a later step is declined."""
    forward = [*(f"s{index}" for index in range(step_count)), "done"]
    backward = ["failed", *(f"u{index}" for index in range(step_count))]
    keyed, pollers, externals = {"idempotency": "by_key", "once_per": "order_id"}, {}, {}
    for index in range(step_count):
        externals[f"do{index}"] = keyed | {"outcomes": ["ok", "no"], "failed_outcomes": ["no"]}
        externals[f"undo{index}"] = keyed
        moves = [[build_move(f"s{index}", to)] for to in (backward[index], forward[index + 1])]
        branch = {"if": "result.outcome == no", "then": moves[0], "else": moves[1]}
        call = {"call": f"do{index}", "key": KEY, "as": "result"}
        pollers[f"step{index}"] = build_poller(f"s{index}", [call, branch])
        steps = [{"call": f"undo{index}", "key": KEY}, build_move(f"u{index}", backward[index])]
        pollers[f"back{index}"] = build_poller(f"u{index}", steps)
    return build_order_document([*forward, *backward], pollers, externals)


def build_claim_document(step_count):
    """Each step claims its row, and a timer returns the claim."""
    statuses = [*(f"{kind}{index}" for index in range(step_count) for kind in "sr"), "done"]
    pollers, externals = {}, {}
    for index in range(step_count):
        queued, running, following = statuses[2 * index : 2 * index + 3]
        externals[f"do{index}"] = {"idempotency": "by_key", "once_per": "order_id"}
        steps = [
            build_move(queued, running, bookkeeping=True, **{"as": "is_claimed"}),
            {"if": "not is_claimed", "then": {"return": "ok"}},
            {"call": f"do{index}", "key": KEY},
            build_move(running, following),
        ]
        pollers[f"step{index}"] = build_poller(queued, steps)
        requeue = [build_move(running, queued, bookkeeping=True)]
        pollers[f"requeue{index}"] = build_poller(running, requeue, " and expired()")
    return build_order_document([*statuses, "failed"], pollers, externals)


def build_slice(document, obligation_id):
    return build_requirement_slice(load_document(document).model, obligation_id)


def check_obligation(document, obligation_id):
    slice_ = build_slice(document, obligation_id)
    return check_task(CheckTask(slice_, use_rules=True, use_reductions=True, use_solver=True))


def measure_proof(document, obligation_id, monkeypatch):
    results, states = [], []
    run_tasks, iter_transitions = SearchRunner._run_tasks, BaselineMachine.iter_transitions

    def record_search(*arguments):
        results.append(run_tasks(*arguments))
        return results[-1]

    def record_state(machine, state):
        states.append(state)
        return iter_transitions(machine, state)

    with monkeypatch.context() as patch:
        patch.setattr(SearchRunner, "_run_tasks", record_search)
        patch.setattr(BaselineMachine, "iter_transitions", record_state)
        assert check_obligation(document, obligation_id).verdict == "proven"
    leaf_count = sum(record.leaf_count for result in results for record in result.records)
    work_count = sum(sum(result.work_counts) for result in results)
    return Work(len(results), leaf_count, work_count, len(states))


def get_first_poller(document):
    names = document["services"][SERVICE]["operations"]
    return next(name for name in names if name.startswith("provide_"))


def assert_low_growth(small, large):
    """The second saga is twice as long."""
    assert large.search_count <= 2 * small.search_count
    assert large.leaf_count <= 4 * small.leaf_count
    assert large.work_count <= 5 * small.work_count
    assert large.baseline_state_count <= 5 * small.baseline_state_count


@pytest.mark.parametrize(
    ("operation", "requirement"),
    [
        ("open_case", "idempotency"),
        ("revert_case", "recoverability"),
        (None, "idempotency"),
        (None, "recoverability"),
    ],
)
def test_work_for_a_staged_saga(operation, requirement, monkeypatch):
    documents = map(build_staged_document, (6, 12))
    assert_low_growth(
        *(
            measure_proof(
                d, f"{SERVICE}.{operation or get_first_poller(d)}/{requirement}", monkeypatch
            )
            for d in documents
        )
    )


def test_invariants_of_a_staged_saga_need_no_further_work(monkeypatch):
    small, large = measure_staged_invariants(monkeypatch)
    assert large.work_count <= 5.5 * small.work_count
    assert_low_growth(small, large._replace(work_count=0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each poller passes a row on")
def test_work_for_the_invariants_of_a_staged_saga(monkeypatch):
    assert_low_growth(*measure_staged_invariants(monkeypatch))


def measure_staged_invariants(monkeypatch):
    documents = map(build_staged_document, (6, 12))
    return [measure_proof(d, f"{SERVICE}.open_case/invariants", monkeypatch) for d in documents]


@pytest.mark.parametrize("requirement", ["idempotency", "recoverability", "invariants"])
def test_work_for_a_poller_for_each_step(requirement, monkeypatch):
    documents = map(build_ladder_document, (5, 10))
    assert_low_growth(
        *(measure_proof(d, f"shop.step0/{requirement}", monkeypatch) for d in documents)
    )


@pytest.mark.parametrize("requirement", ["idempotency", "recoverability"])
def test_work_for_claimed_steps(requirement, monkeypatch):
    documents = map(build_claim_document, (3, 6))
    assert_low_growth(
        *(measure_proof(d, f"shop.create/{requirement}", monkeypatch) for d in documents)
    )


def test_work_for_two_sagas_that_share_a_row(monkeypatch):
    """They are searched together, which squares the work, but no more."""
    documents = [build_ladder_document(step_count) for step_count in (2, 4)]
    for service in (document["services"]["shop"] for document in documents):
        service["tables"]["stock"] = {"key": "id", "columns": {"is_open": "bool"}}
        step = {"update": "stock", "key": "'all'", "set": {"is_open": True}, "bookkeeping": True}
        service["operations"]["step0"]["steps"].insert(0, step | {"where": "not row.is_open"})
    small, large = (measure_proof(d, "shop.create/recoverability", monkeypatch) for d in documents)
    assert large.work_count <= 16 * small.work_count


def test_requeued_rows_reuse_their_inputs(monkeypatch):
    small, large = (
        measure_proof(build_claim_document(count), "shop.create/invariants", monkeypatch)
        for count in (2, 4)
    )
    assert large.work_count <= 8 * small.work_count


def measure_replays(step_count, monkeypatch):
    """Each step needs the result replay of its callee. Return the baselines and the replays."""
    document = build_ladder_document(step_count)
    request = {"fields": {"order_id": "string"}, "identity": "order_id"}
    steps = [{"if": "input.order_id == blocked", "then": {"return": "no"}}]
    callees = {f"do{index}": {"request": request, "steps": steps} for index in range(step_count)}
    document["services"]["remote"] = {"operations": callees}
    for index, name in enumerate(callees):
        call = {"call": f"remote.{name}", "values": {"order_id": KEY}, "as": "result"}
        document["services"]["shop"]["operations"][f"step{index}"]["steps"][0] = call
    with monkeypatch.context() as patch:
        patch.setattr(baseline, "create_baseline_machine", Mock(wraps=create_baseline_machine))
        patch.setattr(findings, "is_counterexample", Mock(wraps=findings.is_counterexample))
        result = check_obligation(document, "shop.create/idempotency")
        assert (result.verdict, len(result.consumed_facts)) == ("proven", step_count)
        return baseline.create_baseline_machine.call_count, findings.is_counterexample.call_count


def test_minimizing_the_facts_of_callees_shares_baselines_and_replays(monkeypatch):
    small, large = (measure_replays(count, monkeypatch) for count in (3, 6))
    assert large[0] <= 2
    assert large[1] <= 4 * small[1]


def test_timer_that_only_abandons_needs_no_variant():
    document = build_staged_document(6)
    obligation_id = f"{SERVICE}.{get_first_poller(document)}/recoverability"
    assert not list(iter_variants(build_slice(document, obligation_id)))
    timer = document["services"][SERVICE]["operations"]["cancel_stale_case"]
    timer["steps"][-1]["set"] = {"phase": "active"}
    assert len(list(iter_variants(build_slice(document, obligation_id)))) == 6


def test_timer_that_finishes_a_row_excuses_no_lost_work():
    """The poller moves its row before its call, and the baseline can let the timer move it."""
    steps = [build_move("s0", "done", bookkeeping=True), {"call": "carrier", "key": KEY}]
    timer = [build_move("s0", "failed", bookkeeping=True)]
    pollers = {
        "ship": build_poller("s0", steps),
        "expire": build_poller("s0", timer, " and expired()"),
    }
    externals = {"carrier": {"idempotency": "by_key", "once_per": "order_id"}}
    document = build_order_document(["s0", "done", "failed"], pollers, externals)
    result = check_obligation(document, "shop.create/recoverability")
    assert result.verdict == "unknown"
    assert "selects a row before shop.expire" in result.reason


def use_fresh_key(steps):
    steps[0]["key"] = "fresh()"


def move_before_the_call(steps):
    steps.reverse()


def remove_guard(steps):
    del steps[-1]["then"][0]["where"], steps[-1]["else"][0]["where"]


def remove_move(steps):
    del steps[-1]


@pytest.mark.parametrize(
    ("operation", "seed_fault", "requirement", "expected_kind"),
    [
        ("step5", use_fresh_key, "idempotency", "duplicate-work"),
        ("step4", remove_guard, "idempotency", "duplicate-work"),
        ("back3", move_before_the_call, "recoverability", "lost-work"),
        ("back0", remove_move, "invariants", "unfinished-row"),
    ],
)
def test_fault_in_a_late_step_disproves_the_start(
    operation, seed_fault, requirement, expected_kind
):
    document = copy.deepcopy(build_ladder_document(6))
    seed_fault(document["services"]["shop"]["operations"][operation]["steps"])
    result = check_obligation(document, f"shop.create/{requirement}")
    assert result.verdict == "disproven"
    assert expected_kind in {finding.key.kind for finding in result.findings}
