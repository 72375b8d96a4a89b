"""Edits that no verdict shows: further calls of an undeclared external, and moved inputs."""

import pytest
import yaml

from retrycheck.rollout import moved_inputs
from retrycheck.rollout.checks import RolloutCheck
from retrycheck.rollout.routes import Routes, is_same_work
from retrycheck.schema.options import RunOptions
from tests.support.models import load_document

MESSAGE = "{fields: {id: string, order: string, a: int, b: int, rush: bool}, identity: id}"
MODEL = f"""
topics: {{orders: {MESSAGE}, charges: {{fields: {{id: string}}, identity: id}}}}
externals:
  psp: {{idempotency: by_key}}
  fast: {{idempotency: by_key, once_per: step}}
  slow: {{idempotency: by_key, once_per: step}}
  risk: {{idempotency: read_only, outcomes: [low, medium, high]}}
services:
  shop:
    tables:
      orders:
        key: id
        columns: {{status: [new, paid, sent], note: string}}
        initial: {{status: new}}
      inbox: {{key: id, initial: absent, bookkeeping: true}}
    operations:
      charge: {{subscribe: charges, steps: {{call: psp, key: input.id}}}}
"""
CLAIM = "{update: orders, key: input.order, where: row.status == new, set: {status: paid}, as: won}"
STOP = "{if: not won, then: {return: ok}}"
CALL = "{call: psp, key: input.id}"
SEND = "{publish: charges, values: {id: input.id}}"
INBOX = "{insert: inbox, key: input.id}"
GUARDED_CALL = f"{CLAIM}, {STOP}, {CALL}"


def load_operations(steps_by_name, once_per=None):
    """A name that starts with `on_` is that of a subscriber of `orders`, else of a request."""
    document = yaml.safe_load(MODEL)
    for name, steps in steps_by_name.items():
        source = "subscribe: orders" if name.startswith("on_") else f"request: {MESSAGE}"
        operation = yaml.safe_load(f"{{{source}, steps: [{steps}]}}")
        document["services"]["shop"]["operations"][name] = operation
    if once_per:
        document["externals"]["psp"]["once_per"] = once_per
    return load_document(document)


def build_rollout(base, edits, once_per=None):
    models = (load_operations(steps, once_per) for steps in (base, base | edits))
    return RolloutCheck(*models, RunOptions()).build_rollout()


def set_status(status):
    return f"{{update: orders, key: input.order, set: {{status: {status}}}}}"


FURTHER_CALLS = {
    "call ahead of its claim": (GUARDED_CALL, {"pay": f"{CALL}, {CLAIM}, {STOP}"}),
    "send ahead of its claim": (f"{CLAIM}, {STOP}, {SEND}", {"pay": f"{SEND}, {CLAIM}, {STOP}"}),
    "claim without where": (
        GUARDED_CALL,
        {"pay": GUARDED_CALL.replace("where: row.status == new, ", "")},
    ),
    "claim without record": (
        GUARDED_CALL,
        {"pay": GUARDED_CALL.replace("status: paid", "note: input.id")},
    ),
    "claim of another row": (GUARDED_CALL, {"pay": GUARDED_CALL.replace("order,", "id,")}),
    "nested exit": (
        GUARDED_CALL,
        {"pay": f"{CLAIM}, {{if: input.rush, then: {STOP}}}, {CALL}"},
    ),
    "insert removed": (f"{INBOX}, {CALL}", {"pay": CALL}),
    "lock removed": (
        f"{{lock: l, lifetime: session, key: input.order, steps: {CALL}}}",
        {"pay": CALL},
    ),
    "new sender": (SEND, {"resend": SEND}),
    "second send": (SEND, {"pay": f"{SEND}, {SEND.replace('input.id', 'input.order')}"}),
    "other identity": (SEND, {"pay": SEND.replace("input.id", "fresh()")}),
    "status reset": (GUARDED_CALL, {"reopen": set_status("new")}),
    "inbox purged": (f"{INBOX}, {CALL}", {"purge": "{delete: inbox, key: input.order}"}),
}
HARMLESS_EDITS = {
    "binding renamed": (GUARDED_CALL, {"pay": GUARDED_CALL.replace("won", "is_first")}),
    "exit becomes a branch": (GUARDED_CALL, {"pay": f"{CLAIM}, {{if: won, then: {CALL}}}"}),
    "condition in a let": (
        GUARDED_CALL,
        {"pay": f"{CLAIM}, {{let: {{lost: not won}}}}, {{if: lost, then: {{return: ok}}}}, {CALL}"},
    ),
    "guard added": (CALL, {"pay": GUARDED_CALL}),
    "unrelated call": (GUARDED_CALL, {"pay": f"{{call: fast, key: input.id}}, {GUARDED_CALL}"}),
    "further column": (
        GUARDED_CALL,
        {"pay": GUARDED_CALL.replace("paid", "paid, note: input.id")},
    ),
    "later status": (GUARDED_CALL, {"ship": set_status("sent")}),
    "threshold of the only route": (
        f"{{if: input.a < 5, then: {CALL}}}",
        {"pay": f"{{if: input.a < 9, then: {CALL}}}"},
    ),
    "call behind a topic": (GUARDED_CALL, {"pay": f"{CLAIM}, {STOP}, {SEND}"}),
}


@pytest.mark.parametrize(("steps", "edits"), FURTHER_CALLS.values(), ids=FURTHER_CALLS)
def test_further_call_asks_for_once_per(steps, edits):
    (item,) = build_rollout({"pay": steps}, edits).further_calls
    assert item.id == "psp/once_per"
    rollout = build_rollout({"pay": steps}, edits, once_per="id")
    assert not (rollout and rollout.further_calls)


@pytest.mark.parametrize(("steps", "edits"), HARMLESS_EDITS.values(), ids=HARMLESS_EDITS)
def test_harmless_edit_asks_nothing(steps, edits):
    rollout = build_rollout({"pay": steps}, edits)
    assert not (rollout and rollout.further_calls)


def divide_inputs(condition, prefix=""):
    return {
        "on_small": f"{prefix}{{if: {condition}, then: {{call: fast, key: input.id}}}}",
        "on_large": f"{prefix}{{if: {condition}, then: {{return: ok}}}}, "
        "{call: slow, key: input.id}",
    }


@pytest.mark.parametrize(
    ("old", "new", "prefix"),
    [
        ("input.a < input.b", "input.a <= input.b", ""),
        ("input.a < 5 or input.rush", "input.a < 9 or input.rush", ""),
        ("input.a < 5", "input.b < 5", ""),
        ("total < 5", "total < 9", "{let: {total: input.a + input.b}}, "),
        ("r.outcome == low", "r.outcome != high", "{call: risk, as: r}, "),
    ],
)
def test_inputs_that_move_by_any_condition_are_unknown(old, new, prefix):
    rollout = build_rollout(divide_inputs(old, prefix), divide_inputs(new, prefix))
    assert {item.verdict for item in rollout.obligations} >= {"unknown"}


def test_new_subscriber_that_takes_inputs_of_another_is_unknown():
    base = {"on_small": "{call: fast, key: input.id}"}
    rollout = build_rollout(base, divide_inputs("input.a < input.b"))
    assert "unknown" in {item.verdict for item in rollout.obligations}


def test_two_conditions_that_only_narrow_move_no_input():
    base = divide_inputs("input.a < input.b")
    edits = divide_inputs("input.a < input.b", "{if: input.a + input.b < 0, then: {return: ok}}, ")
    rollout = build_rollout(base, edits)
    assert rollout is None or all(item.verdict == "proven" for item in rollout.obligations)


def test_route_beyond_the_limit_on_its_length_is_other_work():
    document = yaml.safe_load(MODEL)
    operations = document["services"]["shop"]["operations"]
    for index in range(9):
        document["topics"][f"t{index}"] = document["topics"]["charges"]
        steps = (
            SEND.replace("charges", f"t{index + 1}") if index < 8 else "{call: psp, key: fresh()}"
        )
        operations[f"relay{index}"] = {"subscribe": f"t{index}", "steps": yaml.safe_load(steps)}
    operations["first"] = {"subscribe": "t0", "steps": yaml.safe_load(CALL)}
    steps = yaml.safe_load(f"[{CALL}, {SEND.replace('charges', 't0')}]")
    operations["start"] = {"subscribe": "charges", "steps": steps}
    model = load_document(document).model
    start = model.get_operation("shop.start")
    assert not is_same_work(*(Routes(model).collect_leaves(step, start) for step in start.steps))


def test_edit_that_changes_no_condition_evaluates_no_value(monkeypatch):
    calls = []
    monkeypatch.setattr(moved_inputs, "compute_reach", lambda *arguments: calls.append(arguments))
    base = divide_inputs("input.a < 5")
    build_rollout(base, {name: f"{{call: risk}}, {steps}" for name, steps in base.items()})
    assert calls == []
