"""Three open-source systems with their faults corrected, and each fault put back.

journal/constructs.md lists where the models depart from the code. All labels are model-labelled.
"""

from pathlib import Path

import pytest

from tests.support.cases import INCONCLUSIVE_CAUSES
from tests.support.model_texts import load_files
from tests.support.runs import get_obligations, get_verdicts, run_model

SYSTEMS_DIRECTORY = Path(__file__).with_name("systems")
# These depend on what a saga can have sent before, which no slice of one service knows.
UNKNOWN_OBLIGATIONS = {
    "workflow": set(),
    "mall": {
        "cosec.on_reply/race_freedom",
        "depot.on_command/race_freedom",
        "ordering.on_shopping_completed/recoverability",
    },
    "food": {
        "order.on_approval/recoverability",
        "order.on_payment/invariants",
        "order.on_payment/race_freedom",
        "order.on_payment/recoverability",
        "payment.on_request/recoverability",
    },
}


def read_system(name):
    return {path.name: path.read_text() for path in (SYSTEMS_DIRECTORY / name).iterdir()}


@pytest.mark.parametrize("name", UNKNOWN_OBLIGATIONS)
def test_corrected_system_is_proven_but_for_its_known_unknowns(name):
    obligations = get_obligations(run_model(load_files(read_system(name))))
    assert {item.verdict for item in obligations.values()} <= {"proven", "unknown"}
    assert not [item.id for item in obligations.values() if item.cause in INCONCLUSIVE_CAUSES]
    causes = {
        blocker.goal.replace("/repeats_test", "/race_freedom")
        for item in obligations.values()
        for blocker in item.blockers
    }
    causes.update(item.id for item in obligations.values() if item.findings or item.check_cause)
    assert causes == UNKNOWN_OBLIGATIONS[name]


@pytest.mark.parametrize(
    ("name", "file", "old", "new", "obligation"),
    [
        ("workflow", "orders.yaml", "        durable: true\n", "", "orders.run/idempotency"),
        ("workflow", "orders.yaml", "where: row.status == pending, ", "", "orders.run/idempotency"),
        ("mall", "payments.yaml", "for_update: true, ", "", "payments.pay_invoice/idempotency"),
        (
            "mall",
            "middleware.yaml",
            "key: message_id",
            "key: fresh()",
            "payments.confirm/idempotency",
        ),
        (
            "mall",
            "ordering.yaml",
            "order.status != approved",
            "false",
            "ordering.on_shopping_completed/invariants",
        ),
        (
            "food",
            "payment.yaml",
            "where: row.total >= input.price, ",
            "",
            "payment.on_request/invariants",
        ),
        ("food", "order.yaml", "key: input.request_id", "key: fresh()", "order.create/idempotency"),
    ],
)
def test_fault_of_a_system_is_not_proven(name, file, old, new, obligation):
    files = read_system(name)
    assert old in files[file]
    loaded = load_files(files | {file: files[file].replace(old, new)})
    assert get_verdicts(run_model(loaded, select=(obligation,)))[obligation] != "proven"
