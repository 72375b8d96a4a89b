"""The cut of a flow hides no violation that depends on a step without an effect on a count."""

import pytest
import yaml

from tests.support.models import load_document
from tests.support.reports import edit_document
from tests.support.runs import run_model

OPERATIONS = "services/shop/operations"
CHARGE = "{call: psp, key: input.id, counts: {sale.charged: input.id}}"
UPDATE = "{update: logs, key: input.id, set: {total: 1}}"
OWED_CHARGE = """
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: id, counters: [ordered, charged], final_state: row.charged == row.ordered}
services:
  shop:
    tables:
      logs: {key: id, columns: {total: int}, initial: {total: 0}}
    operations:
      order:
        request: {fields: {id: string}, identity: id}
        counts: {sale.ordered: input.id}
"""
LOCKS = f"""{OWED_CHARGE}
      report:
        request: {{fields: {{id: string}}, identity: id}}
"""
ORDERED_TOPIC = f"""{OWED_CHARGE}
        steps:
          - {{publish: commands, values: {{id: input.id, kind: note}}}}
          - {{publish: commands, values: {{id: input.id, kind: charge}}}}
      handle: {{subscribe: commands}}
      audit:
        request: {{fields: {{id: string, kind: [charge, note]}}, identity: [id, kind]}}
        steps: {{if: input.kind == note, then: {{fail: unknown_kind}}}}
topics:
  commands:
    fields: {{id: string, kind: [charge, note], total: {{optional: int}}}}
    identity: [id, kind]
runtime:
  topics: {{commands: {{ordering: {{key: id}}}}}}
  operations:
    shop.handle: {{delivery: at_least_once, after_failure: block, routing: {{key: id}}}}
"""
# `pay` counts only if its snapshot precedes the update of `close`, and its lookup follows the call.
SNAPSHOT = """
externals:
  gate: {idempotency: by_key}
flows:
  sale: {key: id, counters: charged, invariant: row.charged <= 1}
services:
  shop:
    tables:
      logs: {key: id, initial: absent}
      charges: {key: id, initial: absent}
      orders: {key: id, columns: {status: [new, paid]}, initial: {status: new}}
    operations:
      pay:
        request: {fields: {id: string}, identity: id}
        steps:
          isolation: %s
          transaction:
            - %s
            - {lookup: gate, key: input.id, as: entry}
            - {read: orders, key: input.id, as: order}
            - let: {is_stale: exists(entry) and order.status == new}
            - insert: charges
              key: input.id
              on_conflict: ignore
              counts: {sale.charged: {key: input.id, when: is_stale}}
      close:
        request: {fields: {id: string}, identity: id}
        steps:
          - update: orders
            key: input.id
            set: {status: paid}
            counts: {sale.charged: input.id}
          - {call: gate, key: input.id}
runtime: {services: {shop: {lock_wait: bounded, connection_loss: excluded}}}
"""


def format_lock(name, steps, lifetime="session"):
    return f"{{lock: {name}, key: input.id, lifetime: {lifetime}, steps: [{steps}]}}"


def decide_flow(model, steps_by_operation, lock_wait=None):
    edits = {
        f"{OPERATIONS}/{name}/steps": yaml.safe_load(f"[{steps}]")
        for name, steps in steps_by_operation.items()
    }
    if lock_wait is not None:
        edits["runtime"] = {"services": {"shop": {"lock_wait": lock_wait}}}
    loaded = load_document(edit_document(yaml.safe_load(model), edits))
    (obligation,) = run_model(loaded, select=("sale/*",)).obligations
    return obligation


@pytest.mark.parametrize(
    ("order_steps", "report_steps"),
    [
        (
            format_lock("first", f"{UPDATE}, {CHARGE}"),
            f"{{transaction: [{UPDATE}, {format_lock('first', UPDATE)}]}}",
        ),
        (
            f"{format_lock('first', format_lock('second', UPDATE))}, {CHARGE}",
            format_lock("second", format_lock("first", UPDATE)),
        ),
    ],
    ids=["row and lock", "two locks"],
)
def test_deadlock_outside_the_cut_needs_a_bounded_wait(order_steps, report_steps):
    steps = {"order": order_steps, "report": report_steps}
    obligation = decide_flow(LOCKS, steps)
    assert obligation.verdict == "unknown" and "`lock_wait: bounded`" in obligation.reason
    assert decide_flow(LOCKS, steps, "bounded").verdict == "proven"


@pytest.mark.parametrize(
    ("locked_steps", "report_lifetime", "expected_verdict"),
    [
        (UPDATE, "session", "proven"),
        (UPDATE, "unlimited", "disproven"),
        (format_lock("first", UPDATE), "session", "disproven"),
        ("{call: shop.report, values: {id: input.id}}", "session", "unknown"),
    ],
    ids=["released", "left held", "taken twice", "taken by the callee"],
)
def test_lock_without_a_kept_step_can_block(locked_steps, report_lifetime, expected_verdict):
    steps = {
        "order": f"{format_lock('first', locked_steps)}, {CHARGE}",
        "report": format_lock("first", UPDATE, report_lifetime),
    }
    assert decide_flow(LOCKS, steps, "bounded").verdict == expected_verdict


@pytest.mark.parametrize(
    ("first_step", "can_block"),
    [
        (UPDATE, False),
        ("{call: shop.audit, values: {id: input.id, kind: input.kind}}", True),
        ("{if: input.kind == note, then: {let: {sum: input.total + 1}}}", True),
    ],
    ids=["no failure", "callee", "null"],
)
def test_failing_message_of_another_kind_blocks_an_ordered_subscriber(first_step, can_block):
    steps = {"handle": f"{first_step}, {{if: input.kind == charge, then: {CHARGE}}}"}
    obligation = decide_flow(ORDERED_TOPIC, steps)
    assert (obligation.verdict != "proven", bool(obligation.findings)) == (can_block, can_block)


@pytest.mark.parametrize(
    ("isolation", "first_step", "takes_snapshot"),
    [
        ("snapshot", "{let: {unused: 1}}", False),
        ("snapshot", "{insert: logs, key: fresh()}", True),
        ("serializable", format_lock("first", ""), True),
        ("mysql_repeatable_read", "{insert: logs, key: fresh()}", False),
        ("mysql_repeatable_read", "{read: logs, key: fresh(), as: log}", True),
    ],
)
def test_step_that_takes_the_snapshot_is_kept(isolation, first_step, takes_snapshot):
    obligation = decide_flow(SNAPSHOT % (isolation, first_step), {})
    kinds = [finding.kind for finding in obligation.findings]
    assert kinds == ["broken-invariant"] * takes_snapshot
    assert (obligation.verdict == "proven") != takes_snapshot
