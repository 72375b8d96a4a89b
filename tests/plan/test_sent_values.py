"""Whether a sender keeps the types that its receivers rely on."""

import pytest
import yaml

from retrycheck.analysis.footprints import Channel
from retrycheck.planner.planner import Planner
from retrycheck.premises.premises import get_premise
from retrycheck.premises.static_premises import StaticPremises
from retrycheck.schema.options import RunOptions
from tests.support.models import load_document

TABLES = """
orders: {key: id, columns: {text: string, count: int, status: [new, paid]}}
fixed: {key: id, columns: {text: string, count: {int: {min: 1, max: 9}}}, initial: present}
created: {key: id, columns: {text: string, count: int}, initial: absent}
"""
FIELDS = """
{id: string, text: string, maybe: {optional: string}, count: int, position: sequence,
 digit: {int: {min: 0, max: 9}}}
"""
EXTERNALS = """
plain: {idempotency: by_key}
flaky: {idempotency: by_key, transient_outcomes: unavailable}
"""


def find_blocker(kind, type_, steps, other_steps="[]"):
    """`send(x)` in `steps` publishes `x` in a field of `type_`."""

    def parse_steps(text):
        text = text.replace("send(", "{publish: events, values: {id: input.id, value: ")
        return yaml.safe_load(text.replace(";)", "}}"))

    request = {"fields": yaml.safe_load(FIELDS), "identity": "id"}
    fields = {"id": "string", "value": yaml.safe_load(type_)}
    operations = {
        "send": {"request": request, "steps": parse_steps(steps)},
        "other": {"request": request, "steps": parse_steps(other_steps)},
    }
    document = {
        "topics": {"events": {"fields": fields, "identity": "id"}},
        "externals": yaml.safe_load(EXTERNALS),
        "services": {"shop": {"tables": yaml.safe_load(TABLES), "operations": operations}},
    }
    plan = Planner("test").plan_run(load_document(document).model, RunOptions()).services["shop"]
    premise = get_premise(kind, Channel("events", is_topic=True), "value")
    return StaticPremises(plan.profile, plan.context).find_blocker(premise, "shop.send")


READ = "{read: orders, key: input.id, as: r}"
READ_FIXED = "{read: fixed, key: input.id, as: r}"
READ_CREATED = "{read: created, key: input.id, as: r}"


@pytest.mark.parametrize(
    ("can_be_null", "steps"),
    [
        (False, "[send(input.text;)]"),
        (False, "[send(fresh();)]"),
        (True, "[send(null;)]"),
        (True, "[send(input.maybe;)]"),
        (True, "[{if: input.text == null, then: [{let: {x: 1}}]}, send(input.text;)]"),
        (False, "[{if: input.maybe != null, then: [send(input.maybe;)]}]"),
        (False, "[{if: input.maybe == null, then: [{return: ok}]}, send(input.maybe;)]"),
        (True, "[{if: input.maybe != null or input.count > 0, then: [send(input.maybe;)]}]"),
        (False, "[{if: input.maybe != null and input.count > 0, then: [send(input.maybe;)]}]"),
        (True, "[{if: input.maybe != input.text, then: [send(input.maybe;)]}]"),
        (False, "[{if: input.maybe == input.text, then: [send(input.maybe;)]}]"),
        (True, "[{if: input.count > 0, then: [{let: {x: input.text}}]}, send(x;)]"),
        (True, f"[{READ}, send(r.text;)]"),
        (False, f"[{READ}, {{if: not exists(r), then: [{{fail: early}}]}}, send(r.text;)]"),
        (False, f"[{READ}, {{if: r.status == new, then: [send(r.text;)]}}]"),
        (True, f"[{READ}, {{if: r.status != new, then: [send(r.text;)]}}]"),
        (True, f"[{READ}, {{if: r.count > 0, then: [{{return: ok}}]}}, send(r.text;)]"),
        (False, f"[{READ_FIXED}, send(r.text;)]"),
        (True, "[{read: fixed, key: fresh(), as: r}, send(r.text;)]"),
        (
            False,
            "[{insert: created, key: input.id, values: {text: input.text}, on_conflict: ignore}, "
            f"{READ_CREATED}, send(r.text;)]",
        ),
        (
            True,
            f"[{{insert: created, key: input.id}}, {READ_CREATED}, send(r.text;)]",
        ),
        (False, "[{call: plain, key: input.id, as: c}, send(c.id;)]"),
        (True, "[{call: plain, key: input.id, on_timeout: [], as: c}, send(c.id;)]"),
        (True, "[{call: flaky, key: input.id, as: c}, send(c.id;)]"),
        (
            False,
            "[{call: flaky, key: input.id, as: c}, "
            "{if: c.outcome == unavailable, then: [{fail: later}]}, send(c.id;)]",
        ),
    ],
)
def test_null(can_be_null, steps):
    assert (find_blocker("sends_value", "string", steps) is not None) == can_be_null


@pytest.mark.parametrize(
    ("can_be_null", "other_steps"),
    [
        (False, "[{update: fixed, key: input.id, set: {text: input.text}}]"),
        (True, "[{update: fixed, key: input.id, set: {text: input.maybe}}]"),
        (True, "[{delete: fixed, key: input.id}]"),
        (True, f"[{READ}, {{update: fixed, key: input.id, set: {{text: r.text}}}}]"),
    ],
)
def test_null_that_another_operation_causes(can_be_null, other_steps):
    blocker = find_blocker("sends_value", "string", f"[{READ_FIXED}, send(r.text;)]", other_steps)
    assert (blocker is not None) == can_be_null


@pytest.mark.parametrize(
    ("is_kept", "steps"),
    [
        (True, "[send(input.digit + 1;)]"),
        (False, "[send(input.digit;)]"),
        (False, "[send(input.count;)]"),
        (True, "[{if: input.count > 0 and input.count <= 10, then: [send(input.count;)]}]"),
        (False, "[{if: input.count >= 0 and input.count <= 10, then: [send(input.count;)]}]"),
        (True, "[{if: input.digit < 1, then: [{return: ok}]}, send(input.digit;)]"),
        (True, "[send(10 - input.digit;)]"),
        (True, f"[{READ_FIXED}, send(r.count;)]"),
        (
            False,
            f"[{{update: fixed, key: input.id, set: {{count: row.count + 1}}}}, {READ_FIXED}, "
            "send(r.count;)]",
        ),
    ],
)
def test_range(is_kept, steps):
    assert (find_blocker("keeps_type", "{int: {min: 1, max: 10}}", steps) is None) == is_kept


@pytest.mark.parametrize(
    ("is_kept", "steps"),
    [
        (True, "[send(input.position;)]"),
        (False, "[send(input.count;)]"),
        (False, "[send(1;)]"),
        (False, f"[{READ_FIXED}, send(r.count;)]"),
        (
            False,
            f"[{READ_FIXED}, {{let: {{next: r.count + 1}}}}, "
            "{update: fixed, key: input.id, set: {count: next}}, send(next;)]",
        ),
        (
            True,
            "[{transaction: [{read: fixed, key: input.id, for_update: true, as: r}, "
            "{let: {next: r.count + 1}}, {update: fixed, key: input.id, set: {count: next}}, "
            "send(next;)]}]",
        ),
        (False, "[send(input.position;), send(input.count;)]"),
    ],
)
def test_sequence(is_kept, steps):
    assert (find_blocker("keeps_type", "sequence", steps) is None) == is_kept


def test_the_first_value_of_a_counter_is_a_sequence():
    steps = "[{insert: created, key: input.id, values: {count: 1}}, send(1;)]"
    increment = "[{update: created, key: input.id, set: {count: row.count + 1}}]"
    assert find_blocker("keeps_type", "sequence", steps, increment) is None
    assert find_blocker("keeps_type", "sequence", steps) is not None
