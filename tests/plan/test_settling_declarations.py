"""Each question that replaces an exemption by name is settled by the declaration that it names."""

import json

import pytest

from tests.support.models import REPOSITORY_ROOT, load_document
from tests.support.rewrites import read_case
from tests.support.runs import get_obligations, run_model

RESENDS = REPOSITORY_ROOT / "tests" / "bugs" / "dependencies" / "resend_variants"


def check_obligation(document, name):
    return get_obligations(run_model(load_document(document), select=(name,)))[name]


def create_callers(first_type, second_type, second_service):
    """Return a model in which a charge and a refund send one provider a field as their key."""
    services = {"billing": {"operations": {}}, second_service: {"operations": {}}}
    for service, action, field, type_ in (
        ("billing", "charge", "payment_id", first_type),
        (second_service, "refund", "original_id", second_type),
    ):
        services[service]["operations"][action] = {
            "request": {"fields": {field: type_}, "identity": field},
            "steps": {"call": "psp", "key": f"input.{field}", "values": {"action": action}},
        }
    return {"externals": {"psp": {"idempotency": "by_key"}}, "services": services}


@pytest.mark.parametrize("second_service", ["billing", "returns"])
@pytest.mark.parametrize(
    ("first_type", "second_type", "is_proven"),
    [
        ("string", "string", False),
        ("unique", "unique", False),
        ({"namespace": "payments"}, "string", False),
        ({"namespace": "payments"}, {"namespace": "payments"}, False),
        ({"namespace": "payments"}, {"namespace": "refunds"}, True),
        ({"namespace": "messages"}, "string", True),
    ],
)
def test_fields_of_one_key_differ_only_by_declaration(
    first_type, second_type, second_service, is_proven
):
    document = create_callers(first_type, second_type, second_service)
    obligation = check_obligation(document, "billing.charge/recoverability")
    assert (obligation.verdict == "proven") == is_proven
    if is_proven:
        assert "distinct-namespaces" in {assumption.code for assumption in obligation.assumptions}
    elif second_type == "string":
        assert obligation.verdict == "unknown" and "{namespace: NAME}" in obligation.reason


@pytest.mark.parametrize(
    ("name", "once_per", "verdict"),
    [
        ("next_period_fix", None, "unknown"),
        ("next_period_fix", ["payout_id", "period"], "proven"),
        ("failure_webhook_fix", None, "unknown"),
        ("failure_webhook_fix", "step", "unknown"),
        ("failure_webhook_fix", "command_id", "proven"),
        ("dispatcher_and_reaper_bug", "payout_id", "unknown"),
        ("resend_to_other_external_bug", "payout_id", "unknown"),
    ],
)
def test_once_per_settles_only_calls_that_can_be_two_effects(name, once_per, verdict):
    case = read_case(RESENDS / f"{name}.yaml")
    for external in case.document["externals"].values():
        external.pop("once_per", None)
        external.update({"once_per": once_per} if once_per else {})
    obligation = check_obligation(case.document, next(iter(case.expected)))
    assert obligation.verdict == verdict
    assert once_per or "`once_per`" in obligation.reason


@pytest.mark.parametrize(
    ("type_", "verdict"), [("string", "unknown"), ({"namespace": "payments"}, "disproven")]
)
def test_collision_of_two_identities_is_disproven_only_in_one_namespace(type_, verdict):
    document = create_callers(type_, type_, "billing")
    document = json.loads(json.dumps(document).replace("original_id", "payment_id"))
    obligation = check_obligation(document, "billing.charge/recoverability")
    assert obligation.verdict == verdict
    assert ("{namespace: messages}" in obligation.reason) == (verdict == "unknown")


@pytest.mark.parametrize(("depth", "verdict"), [(7, "proven"), (8, "unknown")])
def test_expression_beyond_the_limit_of_the_lints_is_unknown(depth, verdict):
    document = create_callers({"namespace": "payments"}, {"namespace": "refunds"}, "returns")
    charge = document["services"]["billing"]["operations"]["charge"]
    charge["request"]["fields"]["is_due"] = "bool"
    chain = {f"all_{index + 1}": f"all_{index} and all_{index}" for index in range(depth)}
    branch = {"if": f"all_{depth}", "then": charge["steps"]}
    charge["steps"] = [{"let": {"all_0": "input.is_due", **chain}}, branch]
    obligation = check_obligation(document, "billing.charge/idempotency")
    assert obligation.verdict == verdict
    assert ("over 256 operands" in obligation.reason) == (verdict == "unknown")
