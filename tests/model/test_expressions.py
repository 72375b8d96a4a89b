import json

import pytest

from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expired,
    Fresh,
    InputField,
    Unary,
)
from retrycheck.schema.values import compute_digest
from tests.support.model_texts import build_text, compile_steps, get_diagnostics

PRELUDE = """\
- let: {count: 1, new_id: fresh()}
- {read: payments, key: input.order_id, as: stored}
- {call: psp, as: payment}
"""
AMOUNT, COUNT, URGENT = InputField("amount"), Binding("count"), InputField("urgent")


def build_equality(field, value):
    return Binary("==", InputField(field), Constant(value))


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("input.from", InputField("from")),
        ("stored.order_id", BindingMember("stored", "order_id")),
        ("-5", Constant(-5)),
        ("- -5", Constant(5)),
        ("1_000", Constant(1000)),
        ("-input.amount", Unary("-", AMOUNT)),
        ("count-1", Binary("-", COUNT, Constant(1))),
        ("1 - count-input.amount", Binary("-", Binary("-", Constant(1), COUNT), AMOUNT)),
        ("1 - (count + 2)", Binary("-", Constant(1), Binary("+", COUNT, Constant(2)))),
        ("True", Constant(True)),
        ("null", Constant(None)),
        ("no", Constant("no")),
        ("007", Constant("007")),
        ("in-progress", Constant("in-progress")),
        ("payment-failed", Constant("payment-failed")),
        ("2024-10-11", Constant("2024-10-11")),
        ("payment received", Constant("payment received")),
        ("भुगतान", Constant("भुगतान")),
        ("'count'", Constant("count")),
        ("'it\\'s 1 + 1'", Constant("it's 1 + 1")),
        ("", Constant("")),
        ("fresh()", Fresh(1)),
        ("not exists(stored)", Unary("not", Exists("stored"))),
        ("not count == 1", Unary("not", Binary("==", COUNT, Constant(1)))),
        (
            "input.urgent or input.urgent and false",
            Binary("or", URGENT, Binary("and", URGENT, Constant(False))),
        ),
        (
            "0 < count <= 2",
            Binary("and", Binary("<", Constant(0), COUNT), Binary("<=", COUNT, Constant(2))),
        ),
        ("input.state == on", build_equality("state", "on")),
        ("input.state == in-progress", build_equality("state", "in-progress")),
        ("input.state == 2024-01-01", build_equality("state", "2024-01-01")),
        ("input.state == 404", build_equality("state", "404")),
        ("input.state == null", build_equality("state", None)),
        ("input.priority > 0", Binary(">", InputField("priority"), Constant(0))),
        (
            "402 == payment.outcome",
            Binary("==", Constant("402"), BindingMember("payment", "outcome")),
        ),
    ],
)
def test_expression_has_expected_tree(text, expected):
    steps = compile_steps(f"{PRELUDE}- let: {{result: {json.dumps(text, ensure_ascii=False)}}}")
    actual = steps[-1].bindings[0][1]
    assert actual == expected
    assert compute_digest(actual) == compute_digest(expected)


@pytest.mark.parametrize(
    ("condition", "code", "marked_text"),
    [
        ("input.amuont > 1", "unknown-name", "input.amuont"),
        ("inptu.amount > 1", "undefined-binding", "inptu"),
        ("stored.totl > 1", "unknown-name", "stored"),
        ("row.total > 1", "invalid-expression", "row"),
        ("input.amount = 1", "invalid-expression", "= 1"),
        ("input.amount > 1.5", "invalid-expression", "1.5"),
        ("input.amount >", "invalid-expression", "\n"),
        ("(input.urgent", "invalid-expression", "\n"),
        ("input.state in new", "invalid-expression", "in new"),
        ("input.urgent == not input.urgent", "invalid-expression", "not"),
        ("now() > 1", "invalid-expression", "now"),
        ("new_id == fresh() == new_id", "invalid-expression", "fresh"),
        ("input.amount + input.from > 1", "type-mismatch", "input.from"),
        ("1 < input.from", "type-mismatch", "input.from"),
        ("input.urgent == 1", "type-mismatch", "=="),
        ("input.amount == true", "type-mismatch", "=="),
        ("input.amount", "type-mismatch", "input"),
        ("not input.amount", "type-mismatch", "input"),
        ("null", "type-mismatch", "null"),
        ("stored", "type-mismatch", "stored"),
        ("exists(payment)", "type-mismatch", "payment"),
        ("count.value > 1", "type-mismatch", "count"),
        ("payment.fee > 1", "type-mismatch", "payment"),
        ("new_id + 1 > 1", "type-mismatch", "new_id"),
        ("input.state == nwe", "literal-outside-list", "nwe"),
        ("input.priority == true", "literal-outside-list", "true"),
        ("payment.outcome == timeout", "literal-outside-list", "timeout"),
        ("payment.outcom == declined", "constant-comparison", "payment"),
        ("status == paid", "constant-comparison", "status"),
        ("input.from == order_id", "ambiguous-word", "order_id"),
        ("input.from == new_idd", "ambiguous-word", "new_idd"),
        ("input.from == None", "ambiguous-word", "None"),
        ("1 < count-fee", "ambiguous-word", "count"),
        (" or ".join(["expired()"] * 5), "limit-exceeded", "expired"),
        ("count < 10000000000000000", "limit-exceeded", "1000"),
    ],
)
def test_invalid_condition_has_one_located_error(condition, code, marked_text):
    text = build_text(f"{PRELUDE}- if: {condition}\n  then: []")
    (diagnostic,) = get_diagnostics(text)
    line = text.splitlines(keepends=True)[diagnostic.location.line - 1]
    assert diagnostic.code == code
    assert line[diagnostic.location.column - 1 :].startswith(marked_text)


def test_expired_is_allowed_in_if_and_where():
    branch, delete = compile_steps(
        """\
        - {if: expired(), then: []}
        - {delete: payments, key: input.order_id, where: expired()}"""
    )
    assert branch.condition == delete.where == Expired()


@pytest.mark.parametrize(
    ("assignment", "expected"),
    [
        ("status: paid", "paid"),
        ("status: a/b", "a/b"),
        ('note: "12345"', "12345"),
        ('total: "7"', 7),
    ],
)
def test_type_of_target_decides_meaning_of_word(assignment, expected):
    steps = compile_steps(
        f"""\
        - {{insert: inbox, key: input.order_id, as: paid}}
        - {{update: payments, key: input.order_id, set: {{{assignment}}}}}"""
    )
    assert list(steps[1].assignments.values()) == [Constant(expected)]


def test_binding_may_be_defined_on_some_paths_and_once_on_each():
    steps = compile_steps(
        """\
        - if: input.urgent
          then: [{let: {fee: 1, extra: 2}}]
          else: [{let: {fee: 2}}]
        - if: input.urgent
          then: [{let: {total: 0}}, {return: ok}]
        - let: {total: fee + extra}"""
    )
    assert steps[-1].bindings == (("total#2", Binary("+", Binding("fee"), Binding("extra"))),)
