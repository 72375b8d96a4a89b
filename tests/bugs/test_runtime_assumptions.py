"""Proofs list what no runtime fact can state."""

from pathlib import Path

import pytest

from retrycheck.slices.assumptions import PRESET_MARKERS
from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.models import load_path, load_text
from tests.support.runs import get_obligations, run_model


@pytest.mark.parametrize(
    ("case", "suffix", "name", "code"),
    [
        ("callee_on_callers_member", "fix", "shop.checkout/recoverability", "callee-starts"),
    ],
)
def test_proof_lists_assumption(case, suffix, name, code):
    loaded = load_path(Path(__file__).parent / "runtime" / case / f"{case}_{suffix}.yaml")
    obligation = get_obligations(run_model(loaded, select=(name,)))[name]
    assert obligation.verdict == "proven"
    assert code in {assumption.code for assumption in obligation.assumptions}


@pytest.mark.parametrize(
    ("case", "obligation_id", "expected_codes"),
    [
        (
            "redrive_loses_messages/rabbitmq_redrive",
            "billing.invoice/recoverability",
            {"no-dead-letter-loss"},
        ),
        (
            "kafka_share_group/consumer_group_fix",
            "tracking.apply_status/recoverability",
            {"consumer-group", "no-message-expiry"},
        ),
        ("kafka_share_group/consumer_group_fix", "tracking.apply_status/idempotency", set()),
    ],
)
def test_proof_lists_the_conditions_of_the_preset_whose_facts_it_consumes(
    case, obligation_id, expected_codes
):
    report = run_model(load_path(BUG_DIRECTORY / "runtime" / f"{case}.yaml"))
    obligation = get_obligations(report)[obligation_id]
    codes = {assumption.code for assumption in obligation.assumptions}
    assert obligation.verdict == "proven"
    assert codes & {code for code, _ in PRESET_MARKERS.values()} == expected_codes


def test_proof_states_that_two_inputs_can_send_one_request():
    path = BUG_DIRECTORY / "dependencies" / "inputs_share_message" / "required_request_bug.yaml"
    name, text = "orders.place/recoverability", path.read_text().replace(", required: true", "")
    assert get_obligations(run_model(load_text(text), select=(name,)))[name].verdict == "unknown"
    text = text.replace("order_id: string", "order_id: {namespace: messages}")
    obligation = get_obligations(run_model(load_text(text), select=(name,)))[name]
    assert "merged-sends" in {assumption.code for assumption in obligation.assumptions}
