"""The normal form of expressions, which the planner gives every analysis and every slice."""

import pytest

from retrycheck.model.steps import If, Let, iter_steps
from retrycheck.semantics.traces.phrases import format_expression
from retrycheck.slices.normalization import normalize_service
from tests.support.models import load_document

READ = {"read": "orders", "key": "input.id", "as": "order"}
UPDATE = {"update": "orders", "key": "input.id", "set": {"total": 1}, "as": "is_updated"}


def load_service(steps):
    fields = {"id": "string", "amount": "int", "is_urgent": {"optional": "bool"}}
    service = {
        "tables": {"orders": {"key": "id", "columns": {"total": "int"}}},
        "operations": {"pay": {"request": {"fields": fields, "identity": "id"}, "steps": steps}},
    }
    return load_document({"services": {"shop": service}}).model.services["shop"]


def list_normal_steps(steps, step_type):
    operation = normalize_service(load_service(steps)).operations["shop.pay"]
    return [step for step in iter_steps(operation.steps) if isinstance(step, step_type)]


def normalize_condition(steps, condition):
    branch = list_normal_steps([*steps, {"if": condition, "then": {"return": "done"}}], If)[-1]
    return format_expression(branch.condition)


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("1 == order.total", "order.total == 1"),
        ("0 < input.amount + order.total", "order.total + input.amount > 0"),
        ("not (order.total != 1 or not exists(order))", "order.total == 1 and exists(order)"),
        ("is_updated == false", "not is_updated"),
        ("(order.total > 0) == true", "order.total > 0"),
    ],
)
def test_equivalent_conditions_get_one_form(condition, expected):
    assert normalize_condition([READ, UPDATE], condition) == expected


@pytest.mark.parametrize(
    ("steps", "condition"),
    [
        ([], "input.is_urgent == false"),
        ([{"if": "input.is_urgent", "then": UPDATE}], "is_updated == false"),
        ([UPDATE | {"on_error": []}], "is_updated == false"),
        ([{"transaction": UPDATE, "on_error": []}], "is_updated == false"),
        ([{"if": "input.is_urgent", "then": {"let": {"limit": 1}}}], "limit > 0"),
        ([{"lock": "l", "lifetime": "ttl", "steps": {"let": {"n": 1}}, "on_busy": []}], "n == 1"),
        ([{"let": {"token": "fresh()"}}], "token == input.id"),
    ],
)
def test_operand_that_can_be_null_or_is_generated_stays(steps, condition):
    assert normalize_condition(steps, condition) == condition


@pytest.mark.parametrize(
    ("else_steps", "condition", "expected"),
    [
        ([], "not is_large", "not input.amount > 9"),
        ({"let": {"is_large": False}}, "is_large == true", "input.amount > 9"),
        ([], "is_large == false", "is_large == false"),
        ([], "is_large == null", "not input.amount > 9"),
        ([], "is_large != true", "not input.amount > 9"),
        ({"if": "input.is_urgent", "then": {"let": {"is_large": True}}}, "is_large", "is_large"),
        ({"let": {"is_large": False}}, "is_large == false", "not input.amount > 9"),
        ({"let": {"is_large": False}}, "is_large == null", "is_large == null"),
        ({"let": {"is_large": True}}, "is_large", "is_large"),
        ({"let": {"is_large": "input.is_urgent"}}, "is_large", "is_large"),
    ],
)
def test_flag_stands_for_its_condition_only_as_a_truth_value(else_steps, condition, expected):
    flag = {"if": "input.amount > 9", "then": {"let": {"is_large": True}}, "else": else_steps}
    assert normalize_condition([flag], condition).replace("(", "").replace(")", "") == expected


def test_flag_of_a_deadline_is_not_tested_again():
    flag = {"if": "expired()", "then": {"let": {"is_late": True}}}
    assert normalize_condition([flag], "is_late") == "is_late"


def test_negated_order_is_not_reversed():
    assert normalize_condition([READ], "not order.total < 1").startswith("not ")


def test_let_keeps_its_step_and_its_arithmetic():
    bindings = {"total": "order.total", "rest": "total - input.amount"}
    steps = [READ, {"let": bindings}, {"if": "rest > 0", "then": UPDATE}]
    (let,), (branch,) = (list_normal_steps(steps, step_type) for step_type in (Let, If))
    assert [name for name, _ in let.bindings] == ["rest"]
    assert (branch.index, format_expression(branch.condition)) == (
        2,
        "order.total - input.amount > 0",
    )


def test_binding_that_a_branch_chooses_is_inlined_nowhere():
    inner = [{"let": {"limit": 1}}, {"if": "order.total > limit", "then": UPDATE}]
    choice = {"if": "exists(order)", "then": inner, "else": {"let": {"limit": 2}}}
    service = load_service([READ, choice, {"if": "limit > 1", "then": {"return": "done"}}])
    assert normalize_service(service) is service


def test_chain_of_doubling_bindings_stays_small():
    chain = {"n0": "input.amount"} | {f"n{i + 1}": f"n{i} + n{i}" for i in range(40)}
    assert len(normalize_condition([{"let": chain}], "n40 > 0")) < 1000
