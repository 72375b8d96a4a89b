"""Edits that change what a mark claims or what a known finding causes, but neither of the two."""

import pytest

from tests.support.reports import get_exit_code, render_files

TEXT = """
topics:
  orders: {fields: {order_id: string, account_id: string, amount: int}, identity: order_id}
  shipments: {fields: {order_id: string, event_id: string}, identity: event_id}
  invoices: {fields: {invoice_id: string}, identity: invoice_id}
externals:
  psp: {idempotency: by_key, once_per: step}
  carrier: {idempotency: by_key, once_per: step}
  mailer: {idempotency: none, once_per: step}
services:
  shop:
    operations:
      handle: {subscribe: orders, steps: [STEPS], requires: {recoverability: RECOVERABILITY}}
"""
DELIVERY = "runtime: {operations: {shop.handle: {delivery: at_least_once}}}"
CHARGE = "{call: psp, key: input.order_id, values: {amount: input.amount}}"
REVIEW = "{call: carrier, key: [input.order_id, review], values: {reason: timeout}}"
SHIPMENT = "{call: carrier, key: input.order_id}"
MAIL = "{call: mailer, values: {to: input.account_id}}"
FRESH_PUBLISH = "{publish: shipments, values: {order_id: input.order_id, event_id: fresh()}}"
EVENT_CHARGE = "{call: psp, key: input.event_id}"
ORDER_CHARGE = "{call: psp, key: input.order_id}"
FORWARD = "{publish: invoices, values: {invoice_id: input.event_id}}"


def render_model(steps, *others, recoverability="false", replacements=()):
    text = TEXT.replace("STEPS", steps).replace("RECOVERABILITY", recoverability)
    texts = [text, DELIVERY, *others]
    for old, new in replacements:
        assert any(old in each for each in texts)
        texts = [each.replace(old, new) for each in texts]
    return render_files({f"{index}.yaml": each.encode() for index, each in enumerate(texts)})


def format_subscriber(steps, topic="shipments", service="billing"):
    operations = f"{{receive: {{subscribe: {topic}, steps: [{steps}]}}}}"
    facts = f"{{{service}.receive: {{delivery: at_least_once}}}}"
    return (
        f"services: {{{service}: {{operations: {operations}}}}}\nruntime: {{operations: {facts}}}"
    )


def format_reconciled(handler, *later_steps):
    option = "" if handler is None else f", on_timeout: [{handler}]"
    call = f"{{call: psp, key: input.order_id, as: result, reconciles: true{option}}}"
    return ", ".join((call, *later_steps))


def format_branch(outcome, steps):
    return f"{{if: result.outcome == '{outcome}', then: [{steps}]}}"


@pytest.mark.parametrize(
    ("base_steps", "steps", "expected_code"),
    [
        (format_reconciled(REVIEW), format_reconciled(""), 3),
        (format_reconciled(REVIEW), format_reconciled(REVIEW.replace("timeout", "paid")), 3),
        (format_reconciled(None, SHIPMENT), format_reconciled("{return: ok}", SHIPMENT), 3),
        (format_reconciled("", SHIPMENT), format_reconciled("{return: ok}", SHIPMENT), 3),
        (format_reconciled("", SHIPMENT), format_reconciled("", format_branch("ok", SHIPMENT)), 3),
        (format_reconciled("", format_branch("timeout", REVIEW)), format_reconciled(""), 3),
        (format_reconciled(""), format_reconciled(REVIEW), 0),
        (format_reconciled(REVIEW), format_reconciled(REVIEW, SHIPMENT), 0),
        (format_reconciled(REVIEW), f"{SHIPMENT}, {format_reconciled(REVIEW)}", 0),
    ],
)
def test_reconciles_covers_only_the_reviewed_endings(base_steps, steps, expected_code):
    # A second effect after the timeout would get a question, which fails the gate by itself.
    replacements = [("carrier: {idempotency: by_key", "carrier: {idempotency: overwrite")]
    base, report = (
        render_model(each, recoverability="true", replacements=replacements)
        for each in (base_steps, steps)
    )
    assert get_exit_code(report, base) == expected_code


@pytest.mark.parametrize("name", ["psp", "carrier", "result", "order_id", "handle"])
def test_rename_keeps_reconciles(name):
    steps = format_reconciled(REVIEW, format_branch("ok", SHIPMENT))
    report = render_model(steps, replacements=[(name, f"new_{name}")])
    assert get_exit_code(report, render_model(steps)) == 0


@pytest.mark.parametrize(("other_step", "expected_code"), [(SHIPMENT, 3), (CHARGE, 0)])
def test_work_does_not_move_to_a_marked_call_of_another_target(other_step, expected_code):
    marked = MAIL.replace("values", "bookkeeping: true, values")
    edited = marked.replace("to: input.account_id", "amount: input.amount")
    base, report = render_model(f"{marked}, {CHARGE}"), render_model(f"{edited}, {other_step}")
    assert get_exit_code(report, base) == expected_code


@pytest.mark.parametrize(
    ("base_steps", "steps", "expected_code"),
    [
        (None, EVENT_CHARGE, 3),
        (ORDER_CHARGE, EVENT_CHARGE, 1),  # The base absorbs the duplicate, which is unknown there.
        (EVENT_CHARGE, f"{EVENT_CHARGE}, {EVENT_CHARGE.replace('psp', 'carrier')}", 3),
        (
            f"{ORDER_CHARGE}, {EVENT_CHARGE.replace('psp', 'carrier')}",
            f"{EVENT_CHARGE}, {SHIPMENT}",
            3,
        ),
        (FORWARD.replace("event_id", "order_id"), FORWARD, 3),
        (None, ORDER_CHARGE, 0),
        (EVENT_CHARGE, ORDER_CHARGE, 0),
        (EVENT_CHARGE, EVENT_CHARGE.replace("}", ", values: {purpose: fee}}"), 0),
    ],
)
def test_subscriber_adds_no_work_behind_a_known_duplicate(base_steps, steps, expected_code):
    base = render_model(FRESH_PUBLISH, *([format_subscriber(base_steps)] if base_steps else []))
    # The key of the order contradicts `once_per: step`.
    edits = [("step}\n  carrier", "order_id}\n  carrier")] * (steps == ORDER_CHARGE)
    report = render_model(FRESH_PUBLISH, format_subscriber(steps), replacements=edits)
    assert get_exit_code(report, base) == expected_code


def test_known_duplicate_reaches_the_subscribers_of_a_forwarder():
    forwarder = format_subscriber(FORWARD)
    subscriber = format_subscriber("{call: psp, key: input.invoice_id}", "invoices", "payments")
    base = render_model(FRESH_PUBLISH, forwarder)
    assert get_exit_code(render_model(FRESH_PUBLISH, forwarder, subscriber), base) == 3


def test_known_duplicate_cannot_vary_the_key_of_an_unchanged_subscriber():
    subscriber = format_subscriber(ORDER_CHARGE)
    report = render_model(FRESH_PUBLISH.replace("input.order_id", "fresh()"), subscriber)
    assert get_exit_code(report, render_model(FRESH_PUBLISH, subscriber)) == 1


@pytest.mark.parametrize("name", ["shipments", "event_id", "billing", "psp", "receive"])
def test_rename_behind_a_known_duplicate_passes(name):
    texts = FRESH_PUBLISH, format_subscriber(EVENT_CHARGE)
    report = render_model(*texts, replacements=[(name, f"new_{name}")])
    assert get_exit_code(report, render_model(*texts)) == 0


@pytest.mark.parametrize("has_accept", [False, True])
@pytest.mark.parametrize(
    ("values", "expected_code"), [("input.account_id", 0), ("input.amount", 3)]
)
def test_provider_with_other_values_inherits_no_finding(has_accept, values, expected_code):
    entry = "{requirement: idempotency, target: mailer, reason: Harmless.}"
    others = [f"services: {{shop: {{operations: {{handle: {{accept: [{entry}]}}}}}}}}"] * has_accept
    steps = MAIL.replace("input.account_id", values)
    report = render_model(steps, *others, replacements=[("mailer", "bank")])
    assert get_exit_code(report, render_model(MAIL, *others)) == expected_code


@pytest.mark.parametrize(("steps", "expected_code"), [(CHARGE, 0), (f"{CHARGE}, {MAIL}", 3)])
def test_only_a_used_field_has_a_successor(steps, expected_code):
    edits = [("account_id: string", "account_id: [web, shop]"), ("account_id", "channel")]
    assert (
        get_exit_code(render_model(steps, replacements=edits), render_model(steps)) == expected_code
    )


@pytest.mark.parametrize(
    ("steps", "expected_code"),
    [(EVENT_CHARGE, 3), (f"{ORDER_CHARGE}, {{call: carrier, key: [input.order_id, fee]}}", 0)],
)
def test_known_duplicate_with_one_identity_hides_no_key_on_its_values(steps, expected_code):
    booking, edits = EVENT_CHARGE.replace("psp", "carrier"), [("y: event_id", "y: order_id")]
    edits.append(("event_id: string", "event_id: unique"))
    base, report = (
        render_model(FRESH_PUBLISH, format_subscriber(f"{booking}, {each}"), replacements=edits)
        for each in (ORDER_CHARGE, steps)
    )
    assert get_exit_code(report, base) == expected_code


@pytest.mark.parametrize(("key", "expected_code"), [("input.account_id", 3), ("fee", 0)])
def test_known_null_in_a_key_hides_no_second_key(key, expected_code):
    tester = format_subscriber("{if: input.account_id == null, then: {return: ok}}", "orders")
    booking = "{call: carrier, key: [input.order_id, input.account_id]}"
    report = render_model(f"{booking}, {{call: psp, key: [input.order_id, {key}]}}", tester)
    assert get_exit_code(report, render_model(booking, tester)) == expected_code


@pytest.mark.parametrize(
    ("base_steps", "steps", "expected_code"), [([REVIEW], [], 3), ([], [REVIEW], 0)]
)
def test_abandoned_keeps_the_work_before_it(base_steps, steps, expected_code):
    handlers = (
        ", ".join([*each, "{return: lost, abandoned: true}"]) for each in (base_steps, steps)
    )
    base, report = (
        render_model(
            f"{{call: psp, key: input.order_id, on_timeout: [{h}]}}", recoverability="true"
        )
        for h in handlers
    )
    assert get_exit_code(report, base) == expected_code
