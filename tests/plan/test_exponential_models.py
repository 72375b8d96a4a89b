"""Models of a few kilobytes whose bindings, calls or keys expand to exponentially large trees."""

import pytest

from retrycheck.model.errors import InvalidModelError
from retrycheck.premises.sent_values import OperationAnalysis
from retrycheck.solver import tasks
from tests.support.models import load_document
from tests.support.runs import get_obligations, run_model

CHARGE = {"call": "psp", "key": "input.order_id"}


def create_document(steps, **fields):
    message = {"fields": {"order_id": "string", **fields}, "identity": "order_id"}
    return {
        "topics": {"orders": message},
        "externals": {"psp": {"idempotency": "by_key", "once_per": "step"}},
        "services": {"shop": {"operations": {"charge": {"subscribe": "orders", "steps": steps}}}},
    }


def get_idempotency(document):
    report = run_model(load_document(document), select=("shop.charge/idempotency",))
    return get_obligations(report)["shop.charge/idempotency"]


def test_chain_of_bindings_ends_at_a_limit():
    steps = [{"let": {"a0": "input.amount > 1"}}]
    for index in range(40):
        value = f"(a{index} and input.flag) or (not a{index} and input.amount > {index})"
        steps.append({"let": {f"a{index + 1}": value}})
    steps.append({"if": "a40", "then": [CHARGE]})
    obligation = get_idempotency(create_document(steps, amount="int", flag="bool"))
    assert "limit" in [blocker.cause for blocker in obligation.blockers]


def test_key_that_both_branches_of_many_conditions_bind_is_proven():
    steps = [{"let": {"a0": "input.order_id"}}]
    for index in range(34):
        branch = [{"let": {f"a{index + 1}": f"a{index}"}}]
        steps.append({"if": f"input.amount > {index}", "then": branch, "else": branch})
    steps.append(CHARGE | {"key": "a34"})
    assert get_idempotency(create_document(steps, amount="int")).verdict == "proven"


def test_chain_of_double_calls_ends_at_a_limit():
    document = create_document([{"call": "c0.run", "values": {"order_id": "input.order_id"}}])
    for index in range(depth := 24):
        callee = f"c{index + 1}.run"
        steps = [
            {"call": callee, "values": {"order_id": "input.order_id"}, "as": "first"},
            {"call": callee, "values": {"order_id": "first.id"}, "as": "last"},
        ]
        steps = steps if index < depth - 1 else [CHARGE | {"as": "last"}]
        operation = {
            "request": {"fields": {"order_id": "string"}, "identity": "order_id"},
            "steps": [*steps, {"return": "ok", "values": {"id": "last.id"}}],
        }
        document["services"][f"c{index}"] = {"operations": {"run": operation}}
    assert "limit" in [blocker.cause for blocker in get_idempotency(document).blockers]


@pytest.mark.parametrize(("depth", "is_valid"), [(9, True), (10, False), (40, False)])
def test_key_that_doubles_in_each_procedure_is_refused_past_the_limit(depth, is_valid):
    document = create_document([{"use": "p0", "arguments": {"x": "input.order_id"}}])
    bodies = [{"use": f"p{index + 1}", "arguments": {"x": ["x", "x"]}} for index in range(depth)]
    document["procedures"] = {
        f"p{index}": {"parameters": {"x": "value"}, "steps": [body]}
        for index, body in enumerate([*bodies, {"call": "psp", "key": "x"}])
    }
    if is_valid:
        assert "shop" in load_document(document).model.services
    else:
        with pytest.raises(InvalidModelError, match="more than 1000 parts"):
            load_document(document)


def test_tests_of_long_lists_are_assumed_in_linear_work(monkeypatch):
    assume, counts = OperationAnalysis._assume, []

    def count_call(*arguments):
        counts[-1] += 1
        return assume(*arguments)

    monkeypatch.setattr(OperationAnalysis, "_assume", count_call)
    for length in (32, 128):
        counts.append(0)
        kinds = [f"k{index}" for index in range(length + 1)]
        step = {"if": f"input.kind in [{', '.join(kinds[:length])}]", "then": [CHARGE]}
        get_idempotency(create_document([step], kind=kinds))
    assert 0 < counts[1] <= 4.5 * counts[0]


def test_baseline_of_a_counterexample_has_a_limit(monkeypatch):
    monkeypatch.setattr(tasks, "MAX_BASELINE_STATE_COUNT", 2)
    flags = {f"skips_{index}": "bool" for index in range(15)}
    steps = [{"if": f"input.{flag}", "then": [{"return": "skipped"}]} for flag in flags]
    steps += [
        {"insert": "seen", "key": "input.order_id", "on_conflict": "ignore", "as": "is_first"},
        {"if": "is_first", "then": [CHARGE]},
    ]
    document = create_document(steps, **flags)
    seen = {"key": "order_id", "initial": "absent", "bookkeeping": True}
    document["services"]["shop"]["tables"] = {"seen": seen}
    messages, error_type = [], tasks.UndecidedError
    monkeypatch.setattr(error_type, "__init__", lambda _, message: messages.append(message))
    report = run_model(load_document(document), select=("*/recoverability",))
    assert get_obligations(report)["shop.charge/recoverability"].verdict != "proven"
    assert "the baseline of a counterexample has over 2 states" in messages
