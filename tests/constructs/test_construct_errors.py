"""A use that no lowering covers is an error that says why."""

import pytest

from retrycheck.model.errors import format_diagnostic
from tests.support.model_texts import get_diagnostics, load_files

DECLARATIONS = """\
topics:
  orders: {fields: {order_id: string, count: int, ticket: unique}, identity: order_id}
  dead_orders: {fields: {order_id: string, count: int, ticket: unique}, identity: order_id}
  notes: {fields: {note_id: string}, identity: note_id}
  commands:
    fields: {command_id: string}
    identity: command_id
    messages: {create: {count: int}, cancel: {list_id: string}}
externals:
  psp: {idempotency: by_key}
procedures:
  record:
    parameters: {log: table, entry_id: value, body: steps}
    steps: [{insert: log, key: entry_id, as: is_new}, {use: body}]
services:
  shop:
    tables:
      log: {key: entry_id}
      totals: {key: order_id, columns: {cents: int}}
      users:
        key: user_id
        columns: {email: string}
        unique_indexes: {by_email: email}
        initial: absent
      parcels: {key: [order_id, size], columns: {size: [small, large]}}
      lines: {key: [order_id, sku]}
"""
INSERT_USER = "{insert: users, key: input.order_id, values: {email: input.ticket}}"
NOTE = "{publish: notes, values: {note_id: input.order_id}"
ROWS = "for_each: {table: parcels, prefix: input.order_id}"
DEAD_LETTERS = "{topic: orders, dead_letters: dead_orders}"
TRANSACTIONAL = "{topic: orders, transactional: true}"
DURABLE = "orders, durable: true"
UNSUPPORTED = "unsupported-construct"


def build_files(steps, subscription="orders", others=""):
    operations = f"run: {{subscribe: {subscription}, steps: [{steps}]}}, {others}"
    return {
        "a.yaml": DECLARATIONS,
        "b.yaml": f"services: {{shop: {{operations: {{{operations}}}}}}}",
    }


def build_use(arguments):
    return f"{{use: record, arguments: {{{arguments}}}}}"


@pytest.mark.parametrize(
    ("arguments", "code", "text"),
    [
        (["{publish: commands, values: {command_id: input.order_id}}"], "missing-key", "`message`"),
        (["{publish: commands, message: creat, values: {}}"], "unknown-name", "`create`?"),
        ([NOTE + ", message: create}"], "unknown-name", "`messages` of `notes`"),
        (["{call: psp, key: input.list_id}", "commands"], "missing-field", "a `create` message"),
        (
            ["{if: input.message == create or input.count > 0, then: []}", "commands"],
            "missing-field",
            "a `cancel` message",
        ),
        (["", "{topic: commands, messages: delete}"], "unknown-name", "`delete`"),
        (["", "{messages: create}"], "missing-key", "needs `topic`"),
        (["{use: recrd}"], "unknown-name", "`record`?"),
        ([build_use("log: log, entry_id: 1")], "missing-key", "lack `body`"),
        ([build_use("log: lg, entry_id: 1, body: []")], "unknown-name", "`log`?"),
        ([build_use("log: log, entry_id: uuid, body: []")], "ambiguous-word", "(used at b.yaml:1:"),
        ([build_use("log: log, entry_id: [1, 2], body: []")], "key-arity", "not 2"),
        (
            [build_use("log: log, entry_id: 1, body: {if: is_new, then: []}")],
            "type-mismatch",
            "`is_new`",
        ),
        ([INSERT_USER + ", {delete: users, key: input.order_id}"], UNSUPPORTED, "cannot delete"),
        (
            ["{update: users, key: input.order_id, set: {email: input.ticket}}"],
            UNSUPPORTED,
            "`email`",
        ),
        (["{read: users, index: by_mail, key: input.ticket}"], "unknown-name", "`by_email`?"),
        (["{read: users, index: by_email, key: [input.ticket, 1]}"], "key-arity", "not 2"),
        (["", DEAD_LETTERS], UNSUPPORTED, "or a flow"),
        (["", "{topic: orders, dead_letters: notes}"], "type-mismatch", "differs from it"),
        (["", "{topic: orders, dead_letters: orders}"], UNSUPPORTED, "come back"),
        (
            [
                "",
                DEAD_LETTERS,
                "late: {subscribe: {topic: dead_orders, dead_letters: orders}, steps: []}",
            ],
            UNSUPPORTED,
            "come back",
        ),
        (
            ["", DEAD_LETTERS, "late: {subscribe: dead_orders, steps: [], requires: {}}"],
            "conflicting-keys",
            "move `requires`",
        ),
        (
            [
                "{call: psp, required: true}",
                DEAD_LETTERS,
                "late: {subscribe: dead_orders, steps: {call: psp}}",
            ],
            UNSUPPORTED,
            "`required`",
        ),
        (["{call: psp, key: derive(charge)}"], "invalid-expression", "one or more values"),
        (["{if: 'derive(a, 1) < input.order_id', then: []}"], UNSUPPORTED, "`<` orders it"),
        (["{if: 'derive(a, 1) == input.ticket', then: []}"], UNSUPPORTED, "`ticket` of `orders`"),
        (["{if: 'derive(a, input.order_id) == input.order_id', then: []}"], UNSUPPORTED, "own arg"),
        (["{update: totals, key: 1, set: {cents: 'derive(a, 1)'}}"], UNSUPPORTED, "`cents`"),
        (["{wait: cancel}"], "conflicting-keys", "`durable`"),
        (["{wait: cancel}, {wait: cancel}", DURABLE], UNSUPPORTED, "more than once"),
        (["{transaction: {return: ok}}", DURABLE], UNSUPPORTED, "cannot `return`"),
        (["{if: expired(), then: []}", DURABLE], UNSUPPORTED, "`expired()`"),
        (["{signal: run, name: go, key: input.order_id}"], "unknown-name", "`durable` operation"),
        (
            ["{wait: go}, {signal: run, name: og, key: input.order_id}", DURABLE],
            "unknown-name",
            "`og`",
        ),
        (
            ["{wait: go}, {signal: run, name: go, key: input.count}", DURABLE],
            "key-arity",
            "identity",
        ),
        ([NOTE + ", on_error: []}", TRANSACTIONAL], UNSUPPORTED, "`on_error`"),
        (
            [NOTE + "}, {transaction: {return: ok, rollback: true}}", TRANSACTIONAL],
            UNSUPPORTED,
            "`rollback`",
        ),
        (["", TRANSACTIONAL + ", durable: true"], "conflicting-keys", "`transactional`"),
        (["{for_each: {table: lines, prefix: input.order_id}, steps: []}"], UNSUPPORTED, "`sku`"),
        ([f"{{{ROWS}, steps: {{call: psp, required: true}}}}"], UNSUPPORTED, "`required`"),
        (
            [f"{{{ROWS}, steps: []}}, {{insert: parcels, key: [input.order_id, input.ticket]}}"],
            "literal-outside-list",
            "can have others",
        ),
        (["{let: {square: input.count * input.count}}"], UNSUPPORTED, "integer literal"),
        (["{let: {cents: 2 * input.order_id}}"], "type-mismatch", "operand of `*`"),
        (["{let: {cents: 1001 * 1000 * input.count}}"], "limit-exceeded", "1,000,000"),
        (
            ["{update: totals, key: 1, set: {cents: 2001 * row.cents}}"],
            "limit-exceeded",
            "`read` the row",
        ),
    ],
)
def test_invalid_use_has_one_kind_of_error(arguments, code, text):
    diagnostics = get_diagnostics(build_files(*arguments))
    assert {diagnostic.code for diagnostic in diagnostics} == {code}
    assert text in format_diagnostic(diagnostics[0])


@pytest.mark.parametrize(
    ("declaration", "code", "text"),
    [
        ("procedures: {a: {steps: {use: b}}, b: {steps: {use: a}}}", UNSUPPORTED, "uses itself"),
        ("procedures: {a: {steps: {use: b}}}", "unknown-name", "`b`"),
        ("procedures: {a: {steps: {call: psp, kye: 1}}}", "unknown-key", "`key`?"),
        ("procedures: {a: {parameters: {row: value}, steps: []}}", "invalid-name", "reserved"),
        ("procedures: {record: {steps: []}}", "duplicate-key", "different `steps`"),
        (
            "topics: {t: {fields: {n: int}, identity: n, messages: {a: {n: bool}}}}",
            "type-mismatch",
            "another type",
        ),
        (
            "topics: {t: {fields: {}, identity: id, messages: {a: {id: string}}}}",
            "missing-field",
            "spans all types",
        ),
        (
            "topics: {t: {fields: {message: string}, identity: message, messages: {a: {}}}}",
            "invalid-name",
            "`message`",
        ),
        ("services: {shop: {owner: [a, b]}}", "invalid-value", "expected a name"),
        (
            "services: {shop: {tables: {t: {key: a, unique_indexes: {i: c}}}}}",
            "unknown-name",
            "`c`",
        ),
    ],
)
def test_invalid_declaration_is_reported_even_if_unused(declaration, code, text):
    (diagnostic,) = get_diagnostics(build_files("") | {"c.yaml": declaration})
    assert diagnostic.code == code and text in format_diagnostic(diagnostic)


def test_uses_that_double_at_each_level_end_at_the_limit():
    levels = "".join(
        f"  p{n}: {{steps: [{{use: p{n + 1}}}, {{use: p{n + 1}}}]}}\n" for n in range(60)
    )
    files = build_files("{use: p0}") | {"c.yaml": f"procedures:\n{levels}  p60: {{steps: []}}"}
    assert [diagnostic.code for diagnostic in get_diagnostics(files)] == ["limit-exceeded"]


@pytest.mark.parametrize(
    "steps",
    [
        "{if: input.message == create and input.count > 0, then: {call: psp, key: input.count}}",
        "{if: input.message != cancel, then: {return: ok}}, {call: psp, key: input.list_id}",
        "{let: {old: input.message != create}}, {if: not old, then: {call: psp, key: input.count}}",
        "{match: input.message, cases: {create: []}, else: {call: psp, key: input.list_id}}",
    ],
)
def test_a_test_of_the_type_admits_its_fields(steps):
    assert load_files(build_files(steps, "commands")).model.get_operation("shop.run").steps
