from pathlib import Path

import pytest

MODEL = """\
topics:
  orders: {fields: {order_id: string, amount: int, kind: [new, old]}, identity: order_id}
  paid: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    operations:
      charge: {subscribe: orders, steps: {publish: paid, values: {order_id: input.order_id}}}
"""
ORDER = (
    "{type: object, required: [orderId, amount, kind], properties: "
    "{orderId: {type: string}, amount: {type: integer}, kind: {enum: [NEW, OLD]}}}"
)
PAID = "{required: [order_id], properties: {order_id: {type: string}}}"
DOCUMENTS = {
    2: """\
asyncapi: 2.6.0
channels:
  orders:
    publish: {message: {$ref: '#/components/messages/order'}}
  paid:
    subscribe: {message: {payload: PAID}}
components:
  messages:
    order: {payload: ORDER}
""",
    3: """\
asyncapi: 3.0.0
channels:
  in: {address: orders, messages: {order: {$ref: '#/components/messages/order'}}}
  out: {address: paid, messages: {paid: {payload: PAID}}}
operations:
  charge: {action: receive, channel: {$ref: '#/channels/in'}}
  announce:
    action: send
    channel: {$ref: '#/channels/out'}
    messages: [{$ref: '#/channels/out/messages/paid'}]
components:
  messages:
    order: {payload: ORDER}
""",
}


def create_document(version=3, order=ORDER):
    return DOCUMENTS[version].replace("ORDER", order).replace("PAID", PAID)


@pytest.mark.parametrize("version", DOCUMENTS)
@pytest.mark.parametrize(
    ("order", "expected"),
    [
        (ORDER, None),
        (f"{{allOf: [{ORDER}, {{properties: {{extra: {{type: string}}}}}}]}}", None),
        (f"{{oneOf: [{ORDER}, {ORDER}]}}", None),
        (ORDER.replace("amount: {", "total: {"), "missing-field: topic orders: amount"),
        (ORDER.replace("amount, kind]", "kind]"), "nullability: topic orders: amount"),
        (ORDER.replace("integer", "[integer, 'null']"), "nullability: topic orders: amount"),
        (ORDER.replace("integer", "integer, nullable: true"), "nullability: topic orders: amount"),
        (
            ORDER.replace("type: integer", "anyOf: [{type: integer}, {type: 'null'}]"),
            "nullability: topic orders: amount",
        ),
        (
            f"{{oneOf: [{ORDER}, {ORDER.replace('amount', 'total')}]}}",
            "nullability: topic orders: amount",
        ),
        (ORDER.replace("integer", "string"), "type: topic orders: amount"),
        (ORDER.replace("OLD", "OLD, VOID"), "values: topic orders: kind"),
    ],
)
def test_fields_are_compared(conform, version, order, expected):
    result = conform(MODEL, asyncapi=create_document(version, order))
    assert (result.list_codes(), result.exit_code) == (([expected], 1) if expected else ([], 0))


def test_directions_and_channels_are_compared(conform):
    document = create_document(2).replace("publish:", "subscribe:").replace("  paid:", "  sent:")
    assert conform(MODEL, asyncapi=document).list_codes() == [
        "missing-operation: topic orders: receive",
        "undeclared-operation: topic orders: send",
        "undeclared-topic: topic sent",
        "missing-channel: topic paid",
    ]


def test_bindings_map_addresses_and_nested_fields(conform):
    order = f"{{required: [data], properties: {{data: {ORDER}}}}}"
    document = create_document(3, order).replace("address: orders", "address: prod.orders.v1")
    fields = "{order_id: data.orderId, amount: data.amount, kind: data.kind}"
    bindings = f"topics: {{orders: {{name: '*.orders.v1', fields: {fields}}}}}"
    assert conform(MODEL, asyncapi=document, bindings=bindings).list_codes() == []
    result = conform(MODEL, asyncapi=document.replace("required: [data], ", ""), bindings=bindings)
    assert {finding["code"] for finding in result.list_findings()} == {"nullability"}


def test_avro_is_read_and_another_format_is_unverified(conform):
    record = (
        "{type: record, name: Order, fields: [{name: orderId, type: string}, "
        "{name: amount, type: ['null', long]}, "
        "{name: kind, type: {type: enum, name: Kind, symbols: [NEW, OLD]}}]}"
    )
    order = f"{{schemaFormat: 'application/vnd.apache.avro;version=1.9.0', schema: {record}}}"
    result = conform(MODEL, asyncapi=create_document(3, order))
    assert result.list_codes() == ["nullability: topic orders: amount"]
    result = conform(MODEL, asyncapi=create_document(3, order.replace("apache.avro", "protobuf")))
    assert (result.list_codes(), result.exit_code) == (["schema-format: topic orders: order"], 3)


def test_reference_is_relative_to_its_own_file(conform):
    Path("my schemas").mkdir()
    Path("my schemas/order.yml").write_text("$ref: 'base.json#/a~1b/0'")
    recursive = ORDER.replace("{orderId", "{parent: {$ref: order.yml}, orderId")
    Path("my schemas/base.json").write_text(f"a/b:\n  - {recursive.replace('integer', 'string')}")
    result = conform(MODEL, asyncapi=create_document(3, "{$ref: my%20schemas/order.yml}"))
    (finding,) = result.list_findings()
    assert finding["source_location"]["file"] == "my schemas/base.json"
    assert finding["source_location"]["line"] == 2


@pytest.mark.parametrize(
    ("reference", "expected"),
    [
        ("https://schemas.invalid/order.json", "is a URL"),
        ("//schemas.invalid/order.json", "is a URL"),
        ("absent.yml", "names no regular file"),
        (".", "names no regular file"),
        ("#/components/absent", "`absent` is absent"),
        ("#/components/messages/order/payload", "refers to itself"),
    ],
)
def test_bad_reference_is_bad_input(conform, reference, expected):
    result = conform(MODEL, asyncapi=create_document(3, f"{{$ref: '{reference}'}}"))
    assert (result.exit_code, expected in result.error) == (2, True), result.error
    assert result.error.startswith("api.yml:13:")


def test_schema_that_expands_exponentially_is_refused(conform):
    levels = [
        f"s{level}: {{allOf: [{{$ref: '#/s{level + 1}'}}, {{$ref: '#/s{level + 1}'}}]}}\n"
        for level in range(40)
    ]
    document = create_document(3, "{$ref: '#/s0'}") + "".join(levels) + "s40: {}"
    assert "expands to more than" in conform(MODEL, asyncapi=document).error
