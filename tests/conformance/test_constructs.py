"""Sources are compared with what the user declared, and not with what a construct is lowered to."""

from tests.conformance.support import create_delivery, create_publish, create_query, encode_traces

MODEL = """\
topics:
  orders:
    fields: {id: string}
    identity: id
    messages: {create: {sku: string}, cancel: {reason: string}}
procedures:
  run_once:
    parameters: {inbox: table, message_id: value, body: steps}
    steps:
      - transaction:
          - {insert: inbox, key: message_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {use: body}}
services:
  shop:
    tables:
      seen: {key: id, bookkeeping: true}
      shipments:
        key: id
        columns: {order_id: string, state: [new, done]}
        unique_indexes: {by_order: order_id}
        initial: absent
      legs: {key: [id, leg], columns: {leg: [first, last], is_open: bool}}
    operations:
      create:
        subscribe: {topic: orders, messages: create}
        steps:
          - use: run_once
            arguments:
              inbox: seen
              message_id: input.id
              body: {update: shipments, index: by_order, key: input.id, set: {state: done}}
      cancel:
        subscribe: {topic: orders, messages: cancel}
        steps:
          - for_each: {table: legs, prefix: input.id, where: row.is_open}
            as: leg
            steps: {delete: legs, key: [input.id, leg.leg]}
"""
SCHEMA = """\
CREATE TABLE seen (id text PRIMARY KEY);
CREATE TABLE shipments (id text PRIMARY KEY, order_id text NOT NULL UNIQUE, state text NOT NULL);
CREATE TABLE legs (id text, leg text, is_open boolean NOT NULL, PRIMARY KEY (id, leg));
"""
DOCUMENT = """\
asyncapi: 2.6.0
channels:
  orders:
    publish:
      message:
        oneOf:
          - {name: Create, payload: {required: [id, sku], properties: {id: {}, sku: {}}}}
          - {name: Cancel, payload: {required: [id, reason], properties: {id: {}, reason: {}}}}
"""
INSERT = "INSERT INTO seen (id) VALUES (?) ON CONFLICT DO NOTHING"
UPDATE = "UPDATE shipments SET state = 'done' WHERE order_id = ?"
DELETE = "DELETE FROM legs WHERE id = ? AND leg = ?"


def create_traces(update=UPDATE, row_count=1, key="k"):
    first = create_query(INSERT, row_count, ["k"])
    return encode_traces(
        create_delivery("BEGIN", first, update, "COMMIT"),
        create_delivery("BEGIN", create_query(INSERT, 0, [key]), "COMMIT"),
        create_delivery("SELECT leg FROM legs WHERE id = ? AND is_open", DELETE, DELETE),
    )


def test_model_with_constructs_conforms(conform):
    result = conform(MODEL, sql=SCHEMA, asyncapi=DOCUMENT, traces=create_traces())
    assert (result.exit_code, result.list_codes("mismatch", "unverified", "note")) == (0, [])


def test_second_unique_index_is_compared(conform):
    expected = ["missing-unique-index: table shop.shipments: (order_id)"]
    assert conform(MODEL, sql=SCHEMA.replace(" UNIQUE", "")).list_codes() == expected
    result = conform(MODEL, traces=create_traces(UPDATE.replace("order_id", "id")))
    assert "and the model by (order_id)" in result.get_mismatch()


def test_message_types_are_compared(conform):
    assert conform(MODEL, asyncapi=DOCUMENT.replace("Cancel", "Void")).list_codes() == [
        "missing-operation: topic orders: receive cancel",
        "undeclared-message: topic orders: Void",
    ]
    result = conform(MODEL, asyncapi=DOCUMENT.replace("sku", "code"))
    assert result.list_codes() == ["missing-field: topic orders: create.sku"]


def test_bindings_and_keys_pass_through_a_procedure(conform):
    assert "update shipments" in conform(MODEL, traces=create_traces(row_count=0)).get_mismatch()
    assert "different keys" in conform(MODEL, traces=create_traces(key="other")).get_mismatch()


def test_attempt_may_end_with_its_dead_letter(conform):
    model = """\
topics:
  orders: {fields: {id: string}, identity: id}
  dead: {fields: {id: string}, identity: id}
services:
  shop:
    tables: {seen: {key: id}}
    operations:
      handle:
        subscribe: {topic: orders, dead_letters: dead}
        steps: {insert: seen, key: input.id, on_conflict: ignore}
      park: {subscribe: dead, steps: {return: parked, abandoned: true}}
"""
    failure = create_delivery(create_query(INSERT, is_error=True), create_publish("dead"))
    traces = encode_traces(create_delivery(INSERT), failure, create_delivery(topic="dead"))
    assert conform(model, traces=traces).list_codes() == []


def test_durable_operation_is_unverified(conform):
    model = """\
topics: {orders: {fields: {id: string}, identity: id}}
services:
  shop:
    tables: {seen: {key: id}}
    operations:
      handle: {subscribe: orders, durable: true, steps: {insert: seen, key: input.id}}
"""
    result = conform(model, traces=encode_traces(create_delivery(INSERT)))
    assert (result.exit_code, result.list_codes()) == (3, ["unsupported-step: shop.handle"])
