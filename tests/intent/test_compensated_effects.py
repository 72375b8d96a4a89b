"""A `once_per` whose call a later step compensates. The labels are model-labelled."""

import pytest

from retrycheck.relations.index import ModelIndex
from retrycheck.report.verification import replay_counterexample
from tests.support.intent_models import BY_ORDER, CHARGE, build_document
from tests.support.models import load_document
from tests.support.runs import run_model

EDITS = BY_ORDER | {
    "externals/refunds": "{idempotency: none, once_per: step}",
    "externals/depot": "{idempotency: read_only, outcomes: [ok, sold_out]}",
    "services/billing/tables": "{claims: {key: order_id, initial: absent}}",
}
CLAIM = "{insert: claims, key: input.order_id, on_conflict: ignore, as: is_new}"
CHECK = f"{CLAIM}, {{if: not is_new, then: {{return: ok}}}}"
PAYMENT = "{call: psp, key: fresh(), as: payment}, {call: depot, as: stock}"
REFUND = "{call: refunds, compensates: payment}"
RELEASE = "{delete: claims, key: input.order_id}"


@pytest.mark.parametrize(
    ("guard", "recovery", "verdict", "cause"),
    [
        (CHECK, REFUND, "proven", None),
        (CLAIM, REFUND, "disproven", None),
        (CHECK, f"{RELEASE}, {REFUND}", "disproven", None),
        (CHECK, f"{REFUND}, {RELEASE}", "unknown", "unconfirmed"),
    ],
    ids=["claim", "untested claim", "release before the refund", "release after the refund"],
)
def test_only_a_second_call_without_a_compensation_is_a_finding(guard, recovery, verdict, cause):
    steps = f"[{guard}, {PAYMENT}, {{if: stock.outcome == sold_out, then: [{recovery}]}}]"
    loaded = load_document(build_document(EDITS, {f"{CHARGE}/steps": steps}))
    report = run_model(loaded, select=("psp/*",))
    (obligation,) = report.obligations
    assert (obligation.verdict, obligation.cause) == (verdict, cause), obligation.reason
    if obligation.findings:
        replay_counterexample(ModelIndex(loaded.model), report, obligation)
