"""A declaration that covers the steps of a hazard replaces it by its own obligation."""

import copy
import json

import pytest
import yaml

from retrycheck.pipeline.run import Pipeline
from tests.support.models import REPOSITORY_ROOT, load_document
from tests.support.reports import edit_document
from tests.support.rewrites import read_case
from tests.support.runs import get_obligations, run_command, run_model

BUG_DIRECTORY = REPOSITORY_ROOT / "tests" / "bugs"
RESEND = "payouts.pay/idempotency"


def read_document(name):
    return read_case(BUG_DIRECTORY / f"{name}.yaml").document


def check_obligation(document, name, **options):
    obligations = get_obligations(run_model(load_document(document), select=(name,), **options))
    assert list(obligations) == [name]
    return obligations[name]


def create_void_model(**flow):
    """A timer voids a charge under another key, and no literal tells the two calls apart."""
    document = read_document("races/late_reply_dropped/timeout_voids_charge_fix")
    operations = document["services"]["billing"]["operations"]
    operations["charge"]["steps"][0]["counts"] = {"sale.charged": "input.order_id"}
    del operations["void"]["steps"]["values"]
    operations["void"]["steps"]["counts"] = {"sale.voided": "input.order_id"}
    declaration = {"key": "order_id", "counters": ["charged", "voided"], **flow}
    return document | {"flows": {"sale": declaration}}


BOUNDED = "row.charged <= 1 and row.voided <= 1"


@pytest.mark.parametrize(
    ("flow", "text"),
    [
        ({"invariant": BOUNDED, "final_state": "row.voided <= row.charged"}, None),
        ({"invariant": ["row.charged <= 1", "row.voided <= 1"]}, "count that work in a flow"),
        ({"final_state": "row.voided <= row.charged"}, "count that work in a flow"),
        ({"invariant": "row.charged + row.voided <= 1"}, "sale/invariants settles this once"),
    ],
    ids=["related", "unrelated", "unbounded", "disproven"],
)
def test_flow_settles_two_calls_that_it_relates_and_bounds(flow, text):
    obligation = check_obligation(create_void_model(**flow), "orders.place/idempotency")
    assert obligation.verdict == ("unknown" if text else "proven")
    assert text is None or text in obligation.reason
    descriptions = [dependency.description for dependency in obligation.dependencies]
    assert any("sale/invariants" in item for item in descriptions) == (text is None)


def test_count_with_a_condition_covers_nothing():
    document = create_void_model(invariant=BOUNDED, final_state="row.voided <= row.charged")
    count = {"key": "input.order_id", "when": "input.order_id != unused"}
    document["services"]["billing"]["operations"]["void"]["steps"]["counts"]["sale.voided"] = count
    assert check_obligation(document, "orders.place/idempotency").verdict == "unknown"


def test_verdict_does_not_depend_on_the_earlier_runs_of_a_pipeline():
    documents = {
        "proven": create_void_model(invariant=BOUNDED, final_state="row.voided <= row.charged"),
        "unknown": create_void_model(invariant="row.charged + row.voided <= 1"),
    }
    pipeline = Pipeline()
    for verdict in ("proven", "unknown", "unknown", "proven", "unknown"):
        name = "orders.place/idempotency"
        assert check_obligation(documents[verdict], name, pipeline=pipeline).verdict == verdict


@pytest.mark.parametrize(("names", "verdict"), [("command_id", "proven"), ("payout_id", "unknown")])
def test_names_of_once_per_settle_only_while_they_are_proven(names, verdict):
    document = read_document("dependencies/resend_variants/failure_webhook_fix")
    document["externals"]["bank"]["once_per"] = names
    obligation = check_obligation(document, RESEND)
    assert obligation.verdict == verdict
    assert ("bank/once_per settles this once" in obligation.reason) == (verdict == "unknown")


@pytest.mark.parametrize(
    ("conditions", "text"),
    [
        ({"invariant": "row.honored <= 1"}, "a `final_state` fails if it is missing"),
        ({"final_state": "row.honored == row.paid"}, "hold/invariants settles this once"),
    ],
)
def test_only_a_final_state_settles_work_that_is_owed(conditions, text):
    edits = {
        "flows": {"hold": {"key": "hold_id", "counters": ["paid", "honored"], **conditions}},
        "services/cashier/operations/pay/steps/0/counts": {"hold.paid": "input.hold_id"},
        "services/space/operations/confirm/steps/counts": {"hold.honored": "input.hold_id"},
    }
    document = edit_document(read_document("lost_work/paid_after_expiry/deposit_bug"), edits)
    obligation = check_obligation(document, "space.confirm/recoverability")
    assert obligation.verdict == "unknown" and text in obligation.reason


def test_edit_of_a_settled_operation_passes_the_gate(tmp_path):
    base = create_void_model(invariant=BOUNDED, final_state="row.voided <= row.charged")
    edit = copy.deepcopy(base)
    edit["topics"]["audit"] = edit["topics"]["charged"]
    publish = {"publish": "audit", "values": {"order_id": "input.order_id"}}
    edit["services"]["billing"]["operations"]["charge"]["steps"].append(publish)
    edit["services"]["orders"]["operations"]["place"]["steps"].append(publish)
    for name, document in (("base", base), ("edit", edit)):
        (tmp_path / f"{name}.json").write_text(json.dumps(document))
    result = run_command(
        "check",
        str(tmp_path / "edit.json"),
        "--base",
        str(tmp_path / "base.json"),
        "--jobs",
        "1",
        "--no-cache",
    )
    assert result.returncode == 0, result.stdout


def test_flow_settles_two_postings_that_it_expects():
    document = read_document("dependencies/second_poster/commands_on_topic_bug")
    posting = "services/ledger/operations/post/steps/0/transaction/1/then/counts"
    flow = {"key": "reference", "counters": ["due", "posted"]}
    edits = {
        "flows": {"fee": flow | {"final_state": "row.posted == row.due + row.due"}},
        "services/billing/operations/post/counts": {"fee.due": "input.event_id"},
        posting: {"fee.posted": "input.reference"},
    }
    name = "billing.post/idempotency"
    assert check_obligation(edit_document(document, edits), name).verdict == "proven"


def check_counted_step(document, step_path, key, name):
    """Check the obligation `name` beside a proven flow that allows one count for each `key`."""
    edits = {
        "flows": {"once": {"key": key, "counters": "done", "invariant": "row.done <= 1"}},
        f"services/{step_path}/counts": {"once.done": [f"input.{field}" for field in key]},
    }
    document = edit_document(document, edits)
    assert check_obligation(document, "once/invariants").verdict == "proven"
    return check_obligation(document, name)


@pytest.mark.parametrize(
    ("model_name", "step_path", "key", "name"),
    [
        (
            "dependencies/resend_variants/timer_message_resend_bug",
            "gateway/operations/send/steps/0",
            ["command_id"],
            RESEND,
        ),
        (
            "dependencies/second_poster/commands_on_topic_bug",
            "ledger/operations/post/steps/0/transaction/1/then",
            ["source", "reference"],
            "billing.post/idempotency",
        ),
    ],
    ids=["resend", "shared-amount"],
)
def test_flow_with_a_row_for_each_repeat_settles_nothing(model_name, step_path, key, name):
    obligation = check_counted_step(read_document(model_name), step_path, key, name)
    assert obligation.verdict == "unknown" and "count that work in a flow" in obligation.reason


SECOND_WINNER = """
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      loads: {key: load_id, columns: {status: [open, taken]}, initial: {status: open}}
    operations:
      accept:
        request: {fields: {load_id: string, bid_id: string}, identity: [load_id, bid_id]}
        steps:
          - {update: loads, key: input.load_id, set: {status: taken}}
          - {call: carrier, key: [input.load_id, input.bid_id]}
"""


def test_flow_with_a_row_for_each_winner_settles_nothing():
    step_path, name = "shop/operations/accept/steps/1", "shop.accept/idempotency"
    document = yaml.safe_load(SECOND_WINNER)
    obligation = check_counted_step(document, step_path, ["load_id", "bid_id"], name)
    assert obligation.verdict == "unknown" and "[ignored-row]" in obligation.reason


LATE_TRANSITION = """
flows:
  sale: {key: order_id, counters: [charged, paid], CONDITION}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, cancelled]}, initial: {status: new}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - update: orders
            key: input.order_id
            where: row.status == new
            set: {status: paid}
            counts: {sale.paid: input.order_id}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          update: orders
          key: input.order_id
          where: row.status == new
          set: {status: cancelled}
"""


@pytest.mark.parametrize(
    ("condition", "text"),
    [
        ("invariant: [row.charged <= 1, row.paid <= row.charged]", "fails if it is missing"),
        ("final_state: row.paid == row.charged", "sale/invariants settles this once"),
    ],
)
def test_proven_invariant_does_not_settle_a_late_transition(condition, text):
    document = yaml.safe_load(LATE_TRANSITION.replace("CONDITION", condition))
    obligation = check_obligation(document, "shop.pay/race_freedom")
    assert obligation.verdict == "unknown" and text in obligation.reason
