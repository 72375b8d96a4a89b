"""A shop and a billing service that call one provider, and edits of them."""

import yaml

from tests.support.reports import edit_document

MODEL = yaml.safe_load("""
topics:
  orders: {fields: {event_id: string, order_id: string, amount: int}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: input.order_id}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
""")
CHARGE = "services/billing/operations/charge"
CALL = f"{CHARGE}/steps/0"
BY_ORDER = {"externals/psp/once_per": "order_id"}
PER_STEP = {"externals/psp/once_per": "step"}
FLOW = {
    "flows": "{sale: {key: order_id, counters: [paid, seen], "
    "invariant: row.paid <= 1, covers: psp}}",
    f"{CALL}/counts": "{sale.paid: input.order_id}",
}


def create_service(steps, name="shop"):
    """Return the edit that adds a service, whose operation `pay` has `steps`."""
    request = "{fields: {id: string, order_id: string, note: {optional: string}}, identity: id}"
    return {f"services/{name}": f"{{operations: {{pay: {{request: {request}, steps: {steps}}}}}}}"}


def create_publisher(order_id, event_id="input.id"):
    values = f"{{event_id: {event_id}, order_id: {order_id}, amount: 1}}"
    return create_service(f"{{publish: orders, values: {values}}}")


def build_document(*edits):
    """Apply each mapping from a path to YAML text, or to `None` for a deletion."""
    document = MODEL
    for edit in edits:
        parsed = {path: text and yaml.safe_load(text) for path, text in edit.items()}
        document = edit_document(document, parsed)
    return document


def build_files(*edits):
    """Return one file for each service, and one for the rest."""
    document = dict(build_document(*edits))
    services = document.pop("services")
    documents = {f"{name}.yaml": {"services": {name: item}} for name, item in services.items()}
    return {
        name: yaml.safe_dump(item).encode()
        for name, item in (documents | {"shared.yaml": document}).items()
    }
