"""Seeded edits that combine a bug or a weakening with renames, a known finding and an `accept`."""

import os
import random
import re

import pytest
import yaml

from retrycheck.report.reading import decode_report
from tests.support.reports import edit_document, get_exit_code, render_files

FIRST_SEED = int(os.environ.get("RETRYCHECK_SEED", "0"))
SEED_COUNT = int(os.environ.get("RETRYCHECK_MODEL_COUNT", "30"))

ORDER = "input.order_id"
EFFECTS = {
    "fee": {"call": "psp", "values": {"purpose": "fee"}},
    "freight": {"call": "psp", "values": {"amount": "input.amount"}},
    "mail": {"call": "mailer", "values": {"to": "input.customer"}},
    "shipment": {"publish": "shipments", "values": {"shipment_id": ORDER}},
    "receipt": {"publish": "receipts", "values": {"receipt_id": ORDER}},
    "debit": {"update": "accounts", "key": ORDER, "set": {"total": "row.total + 1"}},
    "credit": {"update": "accounts", "key": ORDER, "set": {"points": "row.points + 1"}},
    "stock": {"update": "stocks", "key": ORDER, "set": {"reserved": "row.reserved + 1"}},
}
DECLARATIONS = yaml.safe_load("""
topics:
  orders: {fields: {order_id: string, customer: string, amount: int}, identity: order_id}
  shipments: {fields: {shipment_id: string}, identity: shipment_id}
  receipts: {fields: {receipt_id: string}, identity: receipt_id}
externals:
  psp: {idempotency: by_key, once_per: step}
  mailer: {idempotency: by_key, once_per: step}
services:
  billing:
    tables:
      inbox: {key: event, bookkeeping: true, initial: absent}
      accounts: {key: account, columns: {total: int, points: int}, initial: present}
      stocks: {key: article, columns: {reserved: int}, initial: present}
    operations: {settle: {subscribe: orders}}
runtime: {operations: {billing.settle: {delivery: at_least_once}}}
""")
OPERATION = "services/billing/operations/settle"
WEAKENINGS = (
    {"topics/orders/fields/customer": "unique"},
    {"topics/orders/fields/amount": {"int": {"min": 1}}},
    {"topics/orders/identity": ["order_id", "customer"]},
    {f"{OPERATION}/requires/idempotency": False},
    {f"{OPERATION}/bounds": {"retries": 0}},
)
RENAMABLE_NAMES = (
    *("billing", "settle", "orders", "psp", "mailer", "shipments", "receipts", "inbox"),
    *("accounts", "stocks", "order_id", "customer", "amount", "total", "is_first"),
)


def create_document(effects, bugs, level):
    """`bugs` maps some of `effects` to `lost`, `repeated`, or `marked` if a mark hides a repeat."""
    unguarded, transactional, late = [], [], []
    for name in effects:
        step, bug = dict(EFFECTS[name]), bugs.get(name)
        if bug in ("repeated", "marked"):
            if "publish" in step:
                step["values"] = dict.fromkeys(step["values"], "fresh()")
            unguarded.append(step | ({"bookkeeping": True} if bug == "marked" else {}))
        elif "call" in step:
            (late if bug else unguarded).append(step | {"key": [ORDER, name]})
        elif bug:
            late.append(step)
        else:
            transactional.append(step | ({"outbox": "relay"} if "publish" in step else {}))
    claim = {"insert": "inbox", "key": ORDER, "on_conflict": "ignore", "as": "is_first"}
    steps = [
        *unguarded,
        {"transaction": [claim, {"if": "is_first", "then": transactional}]},
        {"if": "is_first", "then": late},
    ]
    requires = {"recoverability": level, "race_freedom": False}
    edits = {f"{OPERATION}/steps": steps, f"{OPERATION}/requires": requires}
    return edit_document(DECLARATIONS, edits)


def render_renamed(document, names=()):
    text = yaml.safe_dump(document)
    for name in names:
        text = re.sub(rf"\b{name}\b", f"new_{name}", text)
    return render_files({"model.yaml": text.encode()})


def list_accept_entries(report_json):
    return [
        {"requirement": item.id.partition("/")[2], "target": target, "reason": "It is known."}
        for item in decode_report(report_json).obligations
        for target in sorted({finding.target for finding in item.findings})
    ]


@pytest.mark.parametrize("level", ["guaranteed", "atomic"])
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_gate_passes_the_renames_and_fails_the_bug(seed, level):
    generator = random.Random(seed)
    effects = generator.sample(sorted(EFFECTS), generator.randint(2, 3))
    known_effect, edited_effect = generator.sample(effects, 2)
    known_bugs = {known_effect: generator.choice(["lost", "repeated"])}
    base = create_document(effects, known_bugs, level)
    entries = list_accept_entries(render_renamed(base))
    accept = {f"{OPERATION}/accept": [entry for entry in entries if generator.random() < 0.5]}
    base = edit_document(base, accept)
    base_json = render_renamed(base)
    names = generator.sample(RENAMABLE_NAMES, generator.randint(0, 5))
    assert get_exit_code(render_renamed(base, names), base_json) == 0

    if bug := generator.choice(["lost", "lost", "repeated", "repeated", "marked", None]):
        is_fixed = generator.random() < 0.3
        bugs = ({} if is_fixed else known_bugs) | {edited_effect: bug}
        edited = edit_document(create_document(effects, bugs, level), accept)
    else:
        edited = edit_document(base, generator.choice(WEAKENINGS))
    assert get_exit_code(render_renamed(edited, names), base_json) in (1, 3)


def test_loss_is_reported_although_the_only_applied_work_has_a_known_atomic_finding():
    effects, known_bugs = ["stock", "credit", "debit"], {"credit": "lost"}
    base_json, report_json = (
        render_renamed(create_document(effects, bugs, "atomic"))
        for bugs in (known_bugs, known_bugs | {"stock": "lost"})
    )
    assert get_exit_code(report_json, base_json) == 1


def test_second_loss_under_atomic_is_a_finding():
    bugs = {"credit": "lost", "stock": "lost"}
    document = create_document(["stock", "credit", "debit"], bugs, "atomic")
    entries = list_accept_entries(render_renamed(document))
    assert [entry["target"] for entry in entries] == ["accounts", "stocks"]
    accepting = edit_document(document, {f"{OPERATION}/accept": entries[:1]})
    assert get_exit_code(render_renamed(accepting)) == 1


def test_call_that_moves_behind_a_guard_is_reported_although_the_known_loss_is_fixed():
    base_json, report_json = (
        render_renamed(create_document(["fee", "freight"], {name: "lost"}, "guaranteed"))
        for name in ("freight", "fee")
    )
    assert get_exit_code(report_json, base_json) == 3
