"""Four systems after open-source code, with their faults corrected, and each fault put back.

journal/constructs.md and journal/fourth-system.md list where the models depart from the code.
All labels are model-labelled.
"""

from pathlib import Path

import pytest

from tests.support.model_texts import load_files
from tests.support.runs import get_verdicts, run_model

SYSTEMS_DIRECTORY = Path(__file__).with_name("systems")


def read_system(name):
    return {path.name: path.read_text() for path in (SYSTEMS_DIRECTORY / name).iterdir()}


@pytest.mark.parametrize(
    ("name", "count"), [("workflow", 6), ("mall", 52), ("food", 19), ("billing", 43)]
)
def test_corrected_system_is_proven(name, count):
    verdicts = get_verdicts(run_model(load_files(read_system(name))))
    assert list(verdicts.values()) == ["proven"] * count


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
        ("mall", "cosec.yaml", "saga.step != input.step", "false", "cosec.on_reply/race_freedom"),
        ("food", "order.yaml", "key: input.request_id", "key: fresh()", "order.create/idempotency"),
        ("billing", "billing.yaml", "invoice.refunded + input", "input", "money/invariants"),
        ("billing", "billing.yaml", "input.status == failed and ", "", "psp/once_per"),
        ("billing", "billing.yaml", "for_update: true, ", "", "wallets.settle/idempotency"),
    ],
)
def test_fault_of_a_system_is_not_proven(name, file, old, new, obligation):
    files = read_system(name)
    assert old in files[file]
    loaded = load_files(files | {file: files[file].replace(old, new)})
    assert get_verdicts(run_model(loaded, select=(obligation,)))[obligation] != "proven"


def test_lost_message_with_a_derived_identifier_is_described_without_its_tag():
    text = read_system("billing")["billing.yaml"]
    old = (
        "    - {if: is_new, then: {publish: collections, outbox: jobs, values: {invoice_id: invoice"
    )
    text = text.replace(old, old.lstrip().replace("outbox: jobs, ", ""))
    select = ("invoices.bill_period/recoverability",)
    (obligation,) = run_model(load_files({"billing.yaml": text}), select=select).obligations
    assert "the publish to collections (round first) never happened" in obligation.reason
