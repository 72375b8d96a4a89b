"""Traces and documents that contradict a proven model, each beside one that conforms."""

import json
import subprocess
from pathlib import Path

import pytest

from retrycheck.cli.main import main
from tests.conformance.support import (
    CLIENT,
    Span,
    create_delivery,
    create_publish,
    create_query,
    encode_traces,
)

MODEL = """\
topics:
  orders: {{fields: {{id: string}}, identity: id}}
  receipts: {{fields: {{id: string}}, identity: id}}
services:
  shop:
    tables:
      inbox: {{key: id}}
      jobs: {{key: id, columns: {{status: [new, done]}}}}
    operations:
      handle: {{{}, steps: [{}]}}
"""
INSERT_STEP = "{insert: inbox, key: input.id, on_conflict: ignore}"
PUBLISH_STEP = "{publish: receipts, values: {id: input.id}}"
INSERT = "INSERT INTO inbox (id) VALUES ($1) ON CONFLICT DO NOTHING"
ACKNOWLEDGEMENT = Span(
    "ack", CLIENT, {"messaging.operation.type": "settle", "messaging.operation.name": "ack"}
)


def create_model(*steps, source="subscribe: orders"):
    return MODEL.format(source, ", ".join(steps))


def query_on(connection, text):
    return create_query(text, **{"retrycheck.db.connection": connection})


def delay_end(traces, name, successor):
    """Let the span `name` end after `successor` does."""
    requests = list(map(json.loads, traces.splitlines()))
    spans = {
        s["name"]: s for r in requests for s in r["resourceSpans"][0]["scopeSpans"][0]["spans"]
    }
    spans[name]["endTimeUnixNano"] = str(int(spans[successor]["endTimeUnixNano"]) + 1)
    return "".join(f"{json.dumps(request)}\n" for request in requests)


@pytest.mark.parametrize(
    ("name", "successor", "exit_code"),
    [
        ("ack", "ack", 0),
        ("send receipts", "ack", 1),
        ("INSERT", "process orders", 1),
        ("INSERT", "send receipts", 3),
    ],
)
def test_work_counts_from_the_end_of_its_span(conform, name, successor, exit_code):
    traces = encode_traces(create_delivery(INSERT, create_publish("receipts"), ACKNOWLEDGEMENT))
    result = conform(
        create_model(INSERT_STEP, PUBLISH_STEP), traces=delay_end(traces, name, successor)
    )
    assert result.exit_code == exit_code


@pytest.mark.parametrize(
    ("queries", "exit_code"),
    [
        ([INSERT], 0),
        ([INSERT.replace("$1", "gen_random_uuid()")], 1),
        ([INSERT.replace("$1", "DEFAULT")], 1),
        ([INSERT.replace("$1", "'same'")], 1),
        ([INSERT.replace("(id)", "(note)")], 1),
        ([INSERT.replace("inbox", "public.inbox")], 0),
        ([INSERT.replace("inbox", "staging.inbox")], 1),
        ([INSERT, "SELECT jsonb_build_object('a', id) FROM inbox"], 0),
        ([INSERT, "SELECT add_points(id) FROM inbox"], 3),
        ([INSERT, "SELECT oid FROM pg_type"], 0),
        ([INSERT.replace("($1)", "($1), ($2)")], 1),
        (["SET LOCAL synchronous_commit = off", INSERT], 3),
        (["SET synchronous_commit TO remote_apply", INSERT], 0),
        ([INSERT, "INSERT INTO pg_points (id) VALUES ($1)"], 1),
    ],
)
def test_statement_agrees_in_its_key_schema_and_effects(conform, queries, exit_code):
    traces = encode_traces(*(create_delivery(*queries, message_id=v, id=v) for v in "ab"))
    bindings = "services: {shop: {tables: {inbox: {name: public.inbox}}}}"
    result = conform(create_model(INSERT_STEP), traces=traces, bindings=bindings)
    assert result.exit_code == exit_code


@pytest.mark.parametrize(
    ("mark", "has_publish", "exit_code"),
    [
        ("DELETE FROM outbox WHERE id = $1", True, 0),
        ("DELETE FROM outbox WHERE id IN ($1, $2)", True, 0),
        ("UPDATE outbox SET is_claimed = true WHERE id = $1", False, 0),
        ("DELETE FROM outbox WHERE id = $1", False, 3),
        ("DELETE FROM outbox", True, 3),
        ("UPDATE outbox SET is_sent = true WHERE id <= $1", True, 3),
    ],
)
def test_relay_marks_only_published_rows(conform, mark, has_publish, exit_code):
    model = create_model("{publish: receipts, outbox: outbox, values: {id: input.id}}")
    spans = ["SELECT * FROM outbox", *[create_publish("receipts")] * has_publish, mark]
    traces = encode_traces(
        create_delivery("INSERT INTO outbox (payload) VALUES ($1)"),
        create_delivery(*spans, topic="ticks"),
    )
    bindings = "services: {shop: {outboxes: {outbox: {table: outbox, topic: receipts}}}}"
    result = conform(model, traces=traces, bindings=bindings)
    assert result.exit_code == exit_code
    assert result.list_codes() == ["relay: shop: relay"] * bool(exit_code)


LEVEL = "TRANSACTION ISOLATION LEVEL SERIALIZABLE"


@pytest.mark.parametrize(
    ("queries", "exit_code"),
    [
        ([("a", "BEGIN"), ("a", f"SET {LEVEL}")], 0),
        ([("a", f"SET SESSION CHARACTERISTICS AS {LEVEL}"), ("a", "BEGIN")], 0),
        ([("a", f"SET {LEVEL}"), ("a", "BEGIN")], 1),
        ([("a", "BEGIN"), ("b", f"SET {LEVEL}")], 1),
        ([("b", f"SET SESSION CHARACTERISTICS AS {LEVEL}"), ("a", "BEGIN")], 1),
    ],
)
def test_isolation_level_belongs_to_its_connection(conform, queries, exit_code):
    spans = [query_on(*each) for each in (*queries, ("a", INSERT), ("a", "COMMIT"))]
    model = create_model(f"{{isolation: serializable, transaction: [{INSERT_STEP}]}}")
    assert conform(model, traces=encode_traces(create_delivery(*spans))).exit_code == exit_code


@pytest.mark.parametrize(
    ("connection", "key", "exit_code"),
    [("a", "$1", 0), ("b", "$1", 3), ("a", "pg_backend_pid()", 1)],
)
def test_session_lock_is_on_the_connection_of_its_writes(conform, connection, key, exit_code):
    lock, unlock = (
        query_on(connection, f"SELECT pg_advisory_{n}({key})") for n in ("lock", "unlock")
    )
    model = create_model(
        f"{{lock: order, key: input.id, lifetime: session, steps: [{INSERT_STEP}]}}"
    )
    traces = encode_traces(create_delivery(lock, query_on("a", INSERT), unlock))
    assert conform(model, traces=traces).exit_code == exit_code


@pytest.mark.parametrize(
    ("condition", "exit_code"),
    [("status = 'new'", 0), ("status = 'new' AND attempts < 3", 1), ("status = 'done'", 1)],
)
def test_query_of_a_poller_has_the_condition_of_its_poll(conform, condition, exit_code):
    source = "poll: {table: jobs, where: row.status == new}"
    model = create_model("{update: jobs, key: input.id, set: {status: done}}", source=source)
    queries = (
        f"SELECT id FROM jobs WHERE {condition} FOR UPDATE SKIP LOCKED",
        "UPDATE jobs SET status = 'done' WHERE id = $1",
    )
    attempt = Span("poll", 1, {"retrycheck.operation": "handle"}, queries)
    assert conform(model, traces=encode_traces(attempt)).exit_code == exit_code


def test_import_moves_no_write_of_another_connection_into_a_transaction(tmp_path):
    texts = (
        ("a", "BEGIN"),
        ("a", INSERT),
        ("b", "DELETE FROM jobs WHERE id = $1"),
        ("a", "COMMIT"),
    )
    path = tmp_path / "traces.jsonl"
    path.write_text(encode_traces(create_delivery(*(query_on(*each) for each in texts))))
    main(
        ["import", "--traces", str(path), "--service", "shop", "--output", str(tmp_path / "draft")]
    )
    draft = (tmp_path / "draft/shop.yaml").read_text()
    assert ("delete: jobs" in draft, "delete jobs on another connection" in draft) == (False, True)


def create_document(*messages):
    channel = {"publish": {"message": {"oneOf": list(messages)}}}
    return json.dumps({"asyncapi": "2.6.0", "channels": {"orders": channel}})


def create_message(**properties):
    required = [name for name, schema in properties.items() if schema["type"] != "array"]
    payload = {"type": "object", "properties": properties, "required": required}
    return {"name": "Order", "payload": payload}


def test_each_of_two_messages_with_one_name_is_compared(conform):
    first, second = (create_message(**{name: {"type": "string"}}) for name in ("id", "reference"))
    model = create_model(INSERT_STEP)
    assert conform(model, asyncapi=create_document(first, first)).exit_code == 0
    assert conform(model, asyncapi=create_document(first, second)).exit_code == 1


def test_payload_in_another_format_is_not_read(conform):
    Path("order.proto").write_text("// a: b: c\nmessage Order {}\n")
    message = {
        "schemaFormat": "application/vnd.google.protobuf",
        "payload": {"$ref": "order.proto"},
    }
    result = conform(create_model(INSERT_STEP), asyncapi=create_document(message))
    assert [finding["code"] for finding in result.list_findings()] == ["schema-format"]


def test_array_that_is_not_required_conforms_with_a_list(conform):
    model = create_model(INSERT_STEP).replace("string}", "string, tags: {list_of: string}}", 1)
    tags = {"type": "array", "items": {"type": "string"}}
    document = create_document(create_message(id={"type": "string"}, tags=tags))
    assert conform(model, asyncapi=document).list_codes() == []


def test_sarif_names_files_from_the_repository_and_locates_each_result(conform, tmp_path):
    subprocess.run(["git", "init", "--quiet", tmp_path / "repository"], check=True)
    (directory := tmp_path / "repository/shop").mkdir()
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(directory)
        sql = 'CREATE TABLE "{other}" (id int);'
        output = conform(create_model(INSERT_STEP), "--format=sarif", sql=sql).output
    results = json.loads(output)["runs"][0]["results"]
    locations = [result["locations"][0]["physicalLocation"] for result in results]
    assert {location["artifactLocation"]["uri"] for location in locations} == {"shop/model.yaml"}
    assert "{{other}}" in results[-1]["message"]["text"]


@pytest.mark.parametrize(
    ("field", "schema", "code"),
    [
        ("count", {"type": "integer"}, None),
        ("count", {"type": "number"}, "type"),
        ("count", {"type": "object"}, "type"),
        ("count", {"type": ["integer", "string"]}, "type"),
        ("id", {"type": ["integer", "string"]}, None),
        ("id", {"const": None}, "nullability"),
        ("id", {"const": "unknown"}, "values"),
        ("id", {"$ref": "#/channels/orders/x-id", "nullable": True}, "nullability"),
    ],
)
def test_type_of_a_field_is_compared(conform, field, schema, code):
    model = create_model(INSERT_STEP).replace("string}", "string, count: int}", 1)
    message = create_message(id={"type": "string"}, count={"type": "integer"})
    message["payload"]["properties"][field] = schema
    document = json.loads(create_document(message))
    document["channels"]["orders"]["x-id"] = {"type": "string"}
    findings = conform(model, asyncapi=json.dumps(document)).list_findings()
    assert [finding["code"] for finding in findings] == [code] * bool(code)
