"""Faults on routes between operations, each beside the correct designs that resemble it."""

import pytest
import yaml

from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from tests.support.models import load_document
from tests.support.runs import get_obligations, run_model

# All models share these, so a relation that an edit leaves stale gives a wrong verdict.
PIPELINE, CACHE = Pipeline(), MemoryCache()


def list_blocker_kinds(template, obligation_id, **replacements):
    """Return the kinds of the premises that block the proof of an obligation."""
    for name, text in replacements.items():
        template = template.replace(name.upper(), text)
    document = yaml.safe_load(template)
    facts = {
        f"{service}.{name}": {"delivery": "at_least_once", "early_inputs": "excluded"}
        for service, members in document["services"].items()
        for name, operation in members["operations"].items()
        if "subscribe" in operation
    }
    loaded = load_document(document | {"runtime": {"operations": facts}})
    report = run_model(loaded, select=(obligation_id,), pipeline=PIPELINE, cache=CACHE)
    obligation = get_obligations(report)[obligation_id]
    assert obligation.verdict == "proven" or obligation.cause == "dependency", obligation.reason
    return sorted({blocker.goal.partition("/")[2] for blocker in obligation.blockers})


JOBS = """
topics:
  events: {fields: {id: string}, identity: id}
  jobs: {fields: {id: string}, identity: id}
externals:
  printer: {idempotency: by_key}
services:
  relay:
    operations:
      forward: {subscribe: events, steps: {publish: jobs, values: {id: input.id}}}
  shop:
    tables:
      orders: {key: id, columns: {status: [new, paid]}, initial: absent}
    operations:
      place: {request: &request {fields: {id: string}, identity: id}, steps: [SENDER]}
      store: {request: *request, steps: [STORE]}
      print: {request: *request, steps: [{read: orders, key: input.id, as: order}, WORKER]}
      work: {subscribe: jobs, steps: [{call: shop.print, values: {id: input.id}, as: reply}, REPLY]}
"""
PUBLISH = "{publish: events, values: {id: input.id}}"
INSERT = "{insert: orders, key: input.id, values: {status: new}, on_conflict: ignore}"
PAY = "{update: orders, key: input.id, set: {status: paid}}"
STORE = "{call: shop.store, values: {id: input.id}}"
PRINT = "{call: printer, key: input.id}"
IF_EXISTS = f"{{if: exists(order), then: {PRINT}}}"
IF_PAID = f"{{if: order.status == paid, then: {PRINT}}}"
FAIL_IF_ABSENT = f"{{if: not exists(order), then: {{fail: absent}}}}, {PRINT}"
REPORT_ABSENCE = f"{{if: not exists(order), then: {{return: absent}}}}, {PRINT}"
FAIL_ON_REPLY = "{if: reply.outcome != ok, then: {fail: absent}}"


@pytest.mark.parametrize(
    ("is_faulty", "sender", "worker", "reply"),
    [
        (True, f"{PUBLISH}, {INSERT}", IF_EXISTS, ""),
        (False, f"{INSERT}, {PUBLISH}", IF_EXISTS, ""),
        (True, f"{PUBLISH}, {STORE}", IF_EXISTS, ""),
        (False, f"{STORE}, {PUBLISH}", IF_EXISTS, ""),
        (True, f"{PUBLISH}, {INSERT}", REPORT_ABSENCE, ""),
        (True, f"{INSERT}, {PUBLISH}, {PAY}", IF_PAID, ""),
        (False, f"{INSERT}, {PAY}, {PUBLISH}", IF_PAID, ""),
    ],
)
def test_job_must_not_overtake_the_write_that_it_needs(is_faulty, sender, worker, reply):
    parts = {"store": INSERT, "sender": sender, "worker": worker, "reply": reply}
    kinds = list_blocker_kinds(JOBS, "shop.place/recoverability", **parts)
    assert kinds == ["publishes_late"] * is_faulty


@pytest.mark.xfail(strict=True, reason="`returning-message` also reports a forwarded request")
@pytest.mark.parametrize(
    ("sender", "worker", "reply"),
    [
        (f"{PUBLISH}, {INSERT}", FAIL_IF_ABSENT, ""),
        (f"{PUBLISH}, {INSERT}", REPORT_ABSENCE, FAIL_ON_REPLY),
        (f"{INSERT}, {PUBLISH}, {PAY}", IF_EXISTS, ""),
    ],
)
def test_job_may_overtake_a_write_that_it_awaits_or_does_not_need(sender, worker, reply):
    parts = {"store": INSERT, "sender": sender, "worker": worker, "reply": reply}
    assert list_blocker_kinds(JOBS, "shop.place/recoverability", **parts) == []


CALL_PRINT = "{call: shop.print, values: {id: input.id}}"
FAIL_UNLESS_PAID = f"{{if: order.status != paid, then: {{fail: unpaid}}}}, {PRINT}"


@pytest.mark.parametrize(
    ("is_faulty", "sender", "worker", "store"),
    [
        (True, f"{CALL_PRINT}, {INSERT}", FAIL_IF_ABSENT, PRINT),
        (False, f"{CALL_PRINT}, {INSERT}", FAIL_IF_ABSENT, INSERT),
        (True, f"{CALL_PRINT}, {STORE}", FAIL_IF_ABSENT, INSERT),
        (False, f"{INSERT}, {CALL_PRINT}, {PAY}", FAIL_IF_ABSENT, PRINT),
        (True, f"{INSERT}, {CALL_PRINT}, {PAY}", FAIL_UNLESS_PAID, PRINT),
        (False, f"{INSERT}, {PAY}, {CALL_PRINT}", FAIL_UNLESS_PAID, PRINT),
    ],
)
def test_callee_must_not_wait_for_a_later_commit_of_its_caller(is_faulty, sender, worker, store):
    parts = {"store": store, "sender": sender, "worker": worker, "reply": FAIL_ON_REPLY}
    kinds = list_blocker_kinds(JOBS, "shop.place/recoverability", **parts)
    assert ("commits_first" in kinds) == is_faulty


POSTINGS = """
topics:
  orders:
    fields: {event_id: string, kind: [sale, duty], price: int, fee: int}
    identity: event_id
  duties: {fields: {ref: string, amount: int}, identity: ref}
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    operations:
      sell: {subscribe: orders, steps: {if: SALE_TEST, then: SALE}}
  customs:
    operations:
      assess:
        subscribe: orders
        steps: {if: DUTY_TEST, then: {publish: duties, values: {ref: REF, amount: AMOUNT}}}
  treasury:
    operations:
      collect: {subscribe: duties, steps: DUTY}
  ledger:
    tables:
      entries: {key: request_id, columns: {amount: int}, initial: absent}
    operations:
      post:
        request: {fields: {request_id: string, amount: int}, identity: request_id}
        steps: {insert: entries, key: input.request_id, values: {amount: input.amount},
          on_conflict: ignore}
"""
ROUTES = [
    (True, "true", "true", "input.event_id", "input.fee"),
    (False, "true", "true", "input.event_id", "input.price"),
    (True, "input.kind == sale", "input.fee > 0", "input.event_id", "input.fee"),
    (False, "input.kind == sale", "input.kind != sale", "input.event_id", "input.fee"),
    (True, "input.kind == duty", "input.kind != sale", "input.event_id", "input.fee"),
    (False, "true", "true", "fresh()", "input.fee"),
]


@pytest.mark.parametrize(("is_faulty", "sale_test", "duty_test", "ref", "amount"), ROUTES)
@pytest.mark.parametrize(
    ("kind", "obligation_id", "step"),
    [
        (
            "keeps_identity",
            "ledger.post/recoverability",
            "{call: ledger.post, values: {request_id: %s, amount: %s}}",
        ),
        (
            "separates_keys",
            "shop.sell/recoverability",
            "{call: psp, key: %s, values: {amount: %s}}",
        ),
    ],
)
def test_two_routes_of_one_input_must_not_share_a_key(
    kind, obligation_id, step, is_faulty, sale_test, duty_test, ref, amount
):
    parts = {"sale_test": sale_test, "duty_test": duty_test, "ref": ref, "amount": amount}
    parts |= {"sale": step % ("input.event_id", "input.price")}
    parts |= {"duty": step % ("input.ref", "input.amount")}
    assert list_blocker_kinds(POSTINGS, obligation_id, **parts) == [kind] * is_faulty


RENAMED_IDENTITY = """
services:
  shop:
    operations:
      sell:
        request: {fields: {order_id: {namespace: orders}}, identity: order_id}
        steps: {call: ledger.post, values: {request_id: input.order_id, amount: 1}}
      refund:
        request: {fields: {id: KIND}, identity: id}
        steps: {call: gateway.enqueue, values: {ref: input.id}}
  gateway:
    tables:
      jobs: {key: ref, columns: {is_done: bool}, initial: absent}
    operations:
      enqueue:
        request: {fields: {ref: string}, identity: ref}
        steps: {insert: jobs, key: input.ref, values: {is_done: false}, on_conflict: ignore}
      relay:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - {call: ledger.post, values: {request_id: input.ref, amount: -1}}
          - {update: jobs, key: input.ref, set: {is_done: true}}
  ledger:
    tables:
      entries: {key: request_id, columns: {amount: int}, initial: absent}
    operations:
      post:
        request: {fields: {request_id: string, amount: int}, identity: request_id}
        steps: {insert: entries, key: input.request_id, values: {amount: input.amount},
          on_conflict: ignore}
"""


@pytest.mark.parametrize(
    ("is_faulty", "kind"),
    [(True, "string"), (True, "{namespace: orders}"), (False, "{namespace: refunds}")],
)
def test_identity_keeps_its_source_through_a_polled_row(is_faulty, kind):
    kinds = list_blocker_kinds(RENAMED_IDENTITY, "ledger.post/recoverability", kind=kind)
    assert kinds == ["keeps_identity"] * is_faulty


SWEEPER = """
externals:
  carrier: {idempotency: by_key}
services:
  gateway:
    operations:
      book: {request: &request {fields: {id: string}, identity: id}, steps: {call: carrier,
        key: input.id}}
  dispatch:
    tables:
      tenders: {key: id, columns: {status: [pending, sent], ref: string}, initial: absent}
    operations:
      record:
        request: *request
        steps: {insert: tenders, key: input.id, values: {status: pending, ref: fresh()},
          on_conflict: ignore}
      tender: {request: *request, steps: [{call: dispatch.record, values: {id: input.id}}, STEPS]}
      sweep: {poll: {table: tenders, where: row.status == pending and expired()},
        steps: [SWEEP, FINISH]}
"""
FINISH = "{update: tenders, key: input.id, set: {status: sent}, bookkeeping: true}"
BOOK = "{call: gateway.book, values: {id: input.id}}"


@pytest.mark.parametrize(
    ("is_faulty", "steps", "sweep"),
    [
        (False, f"{BOOK}, {FINISH}", BOOK),
        (False, f"{BOOK}, {FINISH}", "{call: carrier, key: input.id}"),
        (True, f"{BOOK}, {FINISH}", "{call: carrier, key: input.ref}"),
        (True, f"{{call: carrier, key: [first, input.id]}}, {FINISH}", BOOK),
        (False, f"{BOOK}, {FINISH}", "{call: carrier, key: input.ref, values: {action: cancel}}"),
        # The row stays for the poller, whose call is other work only if a literal says so.
        (True, BOOK, "{call: carrier, key: input.ref}"),
        (False, BOOK, "{call: carrier, key: input.ref, values: {action: cancel}}"),
    ],
)
def test_sweeper_must_repeat_the_key_of_the_request(is_faulty, steps, sweep):
    parts = {"steps": steps, "sweep": sweep, "finish": FINISH}
    kinds = list_blocker_kinds(SWEEPER, "dispatch.tender/idempotency", **parts)
    assert ("shares_job_key" in kinds) == is_faulty


VERSIONS = """
topics:
  changes: &change
    fields: {event_id: string, order_id: string, customer_id: string, version: sequence}
    identity: event_id
  copies: *change
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  orders:
    tables:
      counters: {key: id, columns: {version: int}, initial: {version: 1}}
    operations:
      amend:
        request: {fields: {request_id: string, order_id: string, customer_id: string},
          identity: request_id}
        steps:
          transaction:
            - {read: counters, key: COUNTER, for_update: true, as: counter}
            - {update: counters, key: COUNTER, set: {version: counter.version + 1}}
            - publish: changes
              outbox: events
              values: {event_id: fresh(), order_id: input.order_id,
                customer_id: input.customer_id, version: counter.version + 1}
  relay:
    operations:
      forward:
        subscribe: changes
        steps:
          publish: copies
          values: {event_id: input.event_id, order_id: input.order_id,
            customer_id: input.customer_id, version: input.version}
  shipping:
    tables:
      views: {key: id, columns: {version: int}, initial: present}
    operations:
      rebook: {subscribe: copies, steps: {call: carrier, key: [SCOPE, input.version],
        required: true}}
      record:
        subscribe: copies
        requires: {ordering: {key: KEY}}
        steps: {update: views, key: SCOPE, where: row.version < input.version,
          set: {version: input.version}}
"""


@pytest.mark.parametrize("name", ["shipping.rebook/recoverability", "shipping.record/ordering"])
@pytest.mark.parametrize(
    ("is_faulty", "counter", "key"),
    [
        (False, "input.order_id", "order_id"),
        (True, "input.order_id", "customer_id"),
        (False, "main", "customer_id"),
    ],
)
def test_sequence_increases_only_per_row_of_its_counter(name, is_faulty, counter, key):
    parts = {"counter": counter, "scope": f"input.{key}", "key": key}
    assert list_blocker_kinds(VERSIONS, name, **parts) == ["counts_by"] * is_faulty
