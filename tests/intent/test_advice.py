"""The declarations that a report asks for, and the facts that a proof of a flow lists."""

import asyncio
from pathlib import Path

import pytest
import yaml

from retrycheck.pipeline.audit import audit_proofs
from retrycheck.planner.intent import searched_slices
from tests.support.models import load_document, load_path
from tests.support.runs import InlineExecutor, get_obligations, run_model

DIRECTORY = Path(__file__).with_name("flows") / "regressions"


def build_model(fields, identity, flow=None):
    call = {"call": "psp", "key": f"input.{identity}"}
    call |= {"counts": {"sale.charged": "input.order_id"}} if flow else {}
    request = {"fields": yaml.safe_load(fields), "identity": identity}
    document = {
        "externals": {"psp": {"idempotency": "by_key"}},
        "services": {"billing": {"operations": {"charge": {"request": request, "steps": [call]}}}},
    }
    declared = {"key": "order_id", "counters": ["charged", "refunded"], "covers": "psp"}
    return load_document(document | ({"flows": {"sale": declared | flow}} if flow else {}))


@pytest.mark.parametrize(
    ("fields", "identity", "expected"),
    [
        ("{event_id: {namespace: messages}, order_id: string}", "event_id", "order_id"),
        ("{event_id: unique, order_id: string}", "event_id", "order_id"),
        ("{event_id: string, order_id: string}", "event_id", "ENTITY"),
        ("{order_id: string, customer_id: string}", "order_id", "ENTITY"),
        ("{event_id: {namespace: messages}}", "event_id", "ENTITY"),
        ("{order_id: string, amount: int}", "order_id", "order_id"),
    ],
)
def test_advice_names_a_field_only_if_no_other_can_be_the_entity(fields, identity, expected):
    (obligation,) = run_model(build_model(fields, identity), select=("psp/*",)).obligations
    (finding,) = obligation.findings
    advice = yaml.safe_load("\n".join(finding.question.yaml_lines))
    assert advice["externals"]["psp"]["once_per"] == expected


@pytest.mark.parametrize(
    ("flow", "is_asked"),
    [
        ({"bounds": {"faults": 2}}, True),
        ({"invariant": "row.refunded <= 1"}, True),
        ({"invariant": "row.refunded <= row.charged"}, True),
        ({"final_state": "row.charged >= 1"}, True),
        ({"invariant": "not (row.charged > 1)"}, False),
        ({"before": {"charged": "row.charged == 0"}}, False),
        ({"final_state": "row.charged == row.refunded"}, False),
    ],
)
def test_flow_answers_for_a_call_only_if_a_repeat_can_break_it(flow, is_asked):
    loaded = build_model("{event_id: string, order_id: string}", "event_id", flow)
    assert ("psp/once_per" in get_obligations(run_model(loaded))) == is_asked


def test_flow_whose_key_identifies_a_message_does_not_answer_for_a_call():
    flow = {"invariant": "row.charged <= 1"}
    loaded = build_model("{order_id: {namespace: messages}}", "order_id", flow)
    assert get_obligations(run_model(loaded))["psp/once_per"].cause == "undeclared_intent"


@pytest.mark.parametrize(("name", "is_assumed"), [(None, True), ("at_least_once", False)])
def test_final_state_lists_that_a_caller_without_delivery_retries(name, is_assumed):
    document = yaml.safe_load((DIRECTORY / "declared_caller_gives_up_bug.yaml").read_text())
    document["runtime"] = {"operations": {"checkout.pay": {"delivery": name}}} if name else {}
    (obligation,) = run_model(load_document(document), select=("sale/*",)).obligations
    assert obligation.verdict == "proven"
    assert ("callers-retry" in {item.code for item in obligation.assumptions}) == is_assumed


@pytest.mark.parametrize("lists_lock_wait", [True, False])
def test_audit_finds_a_fact_that_the_planner_reads_and_omits(lists_lock_wait, monkeypatch):
    if not lists_lock_wait:
        find_wait = searched_slices.find_endless_wait
        monkeypatch.setattr(
            searched_slices,
            "find_endless_wait",
            lambda *arguments: wait if isinstance(wait := find_wait(*arguments), str) else set(),
        )
    loaded = load_path(DIRECTORY / "lock_wait_of_callee_fix.yaml")
    report = run_model(loaded, select=("sale/*",))
    (proof,) = report.obligations
    (finding,) = asyncio.run(audit_proofs(loaded, report, [proof], InlineExecutor()))
    assert any(fact.path[2] == "lock_wait" for fact in proof.consumed_facts) == lists_lock_wait
    assert (proof.verdict, finding.is_confirmed) == ("proven", lists_lock_wait)
