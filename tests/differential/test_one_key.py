"""The rule `one-key`, and the idempotency that rests on a `retry_window`, against the search."""

from itertools import combinations

import pytest
import yaml

from tests.support.models import load_document
from tests.support.runs import get_verdicts, run_model

# Each sender gives billing.charge the order, with SEND in place of its call or publish.
SENDERS = yaml.safe_load("""
plain: {subscribe: orders, steps: [SEND]}
other_topic: {subscribe: deliveries, steps: [SEND]}
each_scan: {subscribe: scans, steps: [SEND]}
conditional:
  subscribe: scans
  steps: [{read: settings, key: input.order_id, as: found}, {if: found.is_due, then: [SEND]}]
claim_of_scan:
  subscribe: scans
  steps:
    - {insert: claims, key: input.scan_id, on_conflict: ignore, as: is_new}
    - {if: is_new, then: [SEND]}
claim_of_order:
  subscribe: scans
  steps:
    - {insert: claims, key: input.order_id, on_conflict: ignore, as: is_new}
    - {if: is_new, then: [SEND]}
late_poller:
  poll: {table: parcels, where: row.is_due and expired()}
  steps: [SEND, {update: parcels, key: input.parcel_id, set: {is_due: false}}]
""")
DECLARATIONS = """
topics:
  orders: &order {fields: {order_id: string}, identity: order_id}
  deliveries: *order
  charges: *order
  scans: {fields: {scan_id: string, order_id: string}, identity: scan_id}
tables:
  settings: {key: order_id, columns: {is_due: bool}, initial: present}
  claims: {key: id, initial: absent}
  parcels: {key: parcel_id, columns: {order_id: string, is_due: bool}, initial: present}
"""
SENDER_SETS = [
    (),
    *((name,) for name in SENDERS),
    *combinations(("plain", "other_topic", "claim_of_order"), 2),
]


def build_model(names, is_request, once_per):
    declarations = yaml.safe_load(DECLARATIONS)
    send = {"call": "billing.charge"} if is_request else {"publish": "charges"}
    send_text = yaml.safe_dump(
        send | {"values": {"order_id": "input.order_id"}}, default_flow_style=True, width=200
    )
    trigger = (
        {"request": declarations["topics"]["orders"]} if is_request else {"subscribe": "charges"}
    )
    charge = trigger | {"steps": [{"call": "psp", "key": "input.order_id"}]}
    services = {"billing": {"operations": {"charge": charge}}}
    facts = {"billing.charge": {"retry_window": "2h", "delivery": "at_least_once"}}
    for name in names:
        text = yaml.safe_dump(SENDERS[name]).replace("SEND", send_text.strip())
        services[name] = {
            "tables": declarations["tables"],
            "operations": {"run": yaml.safe_load(text)},
        }
        delivery = {} if "poll" in SENDERS[name] else {"delivery": "at_least_once"}
        facts[f"{name}.run"] = {"retry_window": "1h", **delivery}
    return load_document(
        {
            "topics": declarations["topics"],
            "externals": {
                "psp": {"idempotency": "by_key", "retention": "24h", "once_per": once_per}
            },
            "services": services,
            "runtime": {"operations": facts},
        }
    )


@pytest.mark.parametrize("is_request", [False, True], ids=["topic", "request"])
@pytest.mark.parametrize("names", SENDER_SETS, ids="+".join)
def test_proof_with_a_retention_holds_in_the_search(names, is_request):
    named = build_model(names, is_request, "order_id")
    searched, by_rule = (
        get_verdicts(run_model(named, select=("psp/*",), use_rules=use_rules))["psp/once_per"]
        for use_rules in (False, True)
    )
    obligation_id = "billing.charge/idempotency"
    report = run_model(build_model(names, is_request, "step"), select=(obligation_id,))
    is_correct = names in ((), ("plain",), ("other_topic",), ("claim_of_order",))
    assert (searched == "proven", by_rule == "proven") == (is_correct, is_correct)
    (idempotency,) = report.obligations
    assert (idempotency.verdict == "proven") == is_correct
    assert "fault" not in idempotency.reason
