import gzip
import json
from pathlib import Path

import pytest
import zstandard

from tests.conformance.support import (
    CLIENT,
    CONSUMER,
    INTERNAL,
    SERVER,
    Span,
    create_call,
    create_delivery,
    create_publish,
    create_query,
    encode_traces,
)

TEMPLATE = """\
topics:
  orders: {fields: {id: string, user: string, kind: [a, b], items: {list_of: unique}}, identity: id}
  paid: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined]}
services:
  shop:
    tables:
      inbox: {key: id}
      stock: {key: id, columns: {count: int, state: [new, done], token: string}}
    operations:
      handle:
        subscribe: orders
        steps: STEPS
"""
INSERT_STEP = "{insert: inbox, key: input.id}"
UPDATE_STEP = "{update: stock, key: input.id, set: {count: row.count + 1}}"
READ_STEP = "{read: stock, key: input.id, as: item}"
CALL_STEP = "{call: psp, as: result}"
PUBLISH_STEP = "{publish: paid, values: {id: input.id}}"
BOTH_STEPS = f"{{transaction: [{INSERT_STEP}, {UPDATE_STEP}]}}"
LOCK_STEP = f"{{lock: l, lifetime: session, steps: {BOTH_STEPS}}}"
INSERT = "INSERT INTO inbox (id) VALUES ($1)"
UPDATE = "UPDATE stock SET count = count + 1 WHERE id = $1"
READ = "SELECT * FROM stock WHERE id = $1"
FAILED_INSERT = create_query(INSERT, is_error=True)
LOCK, UNLOCK = "SELECT pg_advisory_lock(hashtext($1))", "SELECT pg_advisory_unlock(1)"
BOTH = ("BEGIN", INSERT, UPDATE, "COMMIT")
BOUNDARIES = Span("GET /health", SERVER, {}, ("BEGIN", "SELECT 1", "COMMIT"))


def create_model(*steps):
    return TEMPLATE.replace("STEPS", f"[{', '.join(steps)}]")


@pytest.fixture
def compare(conform):
    def compare_attempts(steps, *attempts, **sources):
        roots = [item if isinstance(item, Span) else create_delivery(*item) for item in attempts]
        return conform(create_model(steps), traces=encode_traces(BOUNDARIES, *roots), **sources)

    return compare_attempts


@pytest.mark.parametrize(
    ("steps", "events"),
    [
        (BOTH_STEPS, BOTH),
        (BOTH_STEPS, ("BEGIN", READ, INSERT, "SAVEPOINT a", UPDATE, "RELEASE a", READ, "COMMIT")),
        (BOTH_STEPS, (f"WITH i AS ({INSERT} RETURNING id) {UPDATE}",)),
        (BOTH_STEPS, ("; ".join(BOTH),)),
        (INSERT_STEP, ("BEGIN", INSERT, "COMMIT")),
        (f"{{transaction: {INSERT_STEP}}}", (INSERT,)),
        (f"{READ_STEP}, {CALL_STEP}, {BOTH_STEPS}", ("BEGIN", READ, create_call(), *BOTH[1:])),
        (LOCK_STEP, (LOCK, *BOTH, UNLOCK)),
        (LOCK_STEP, ("BEGIN", "SELECT pg_advisory_xact_lock(1)", *BOTH[1:])),
        (
            f"{{isolation: serializable, transaction: {INSERT_STEP}}}",
            ("BEGIN", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", INSERT, "COMMIT"),
        ),
        (
            f"{{transaction: [{INSERT_STEP}, {{return: no, rollback: true}}]}}",
            ("BEGIN", INSERT, "ROLLBACK"),
        ),
        (
            f"{{transaction: {INSERT_STEP}, on_error: {PUBLISH_STEP}}}",
            ("BEGIN", FAILED_INSERT, "ROLLBACK", create_publish("paid")),
        ),
        (
            f"{{transaction: {INSERT_STEP}, on_error: {PUBLISH_STEP}}}",
            ("BEGIN", INSERT, create_query("COMMIT", is_error=True), create_publish("paid")),
        ),
        (f"{{call: psp, on_timeout: {INSERT_STEP}}}", (create_call(status=None), INSERT)),
        ("{call: psp, retry: true}", (create_call(status=503), create_call())),
        ("{lookup: psp, key: input.id}", (create_call(method="GET"),)),
        (f"{{for_each: input.items, as: item, steps: {INSERT_STEP}}}", (INSERT,) * 5),
        (
            "{insert: stock, key: input.id, values: {count: 1}, on_conflict: update}",
            (
                "INSERT INTO stock (id, count) VALUES (?, ?) "
                "ON CONFLICT (id) DO UPDATE SET count = excluded.count",
            ),
        ),
        (
            "{update: stock, key: input.id, where: row.state == new, set: {state: done}}",
            (
                "/* app */ update public.stock s set state='DONE', modified=now() "
                "where s.id=:id and (s.state='NEW'::text) -- traceparent",
            ),
        ),
        (
            "{insert: inbox, key: input.id, on_conflict: ignore}",
            (
                create_query(
                    "INSERT INTO `inbox` SET id=? ON DUPLICATE KEY UPDATE id=id", system="mysql"
                ),
            ),
        ),
        (PUBLISH_STEP, (create_publish("paid")._replace(children=(create_call(),)),)),
        (INSERT_STEP, (create_query(INSERT)._replace(children=(INSERT,), scope="orm"),)),
        (INSERT_STEP, (create_query(INSERT)._replace(children=(INSERT,)),)),
        (
            PUBLISH_STEP,
            [
                Span("redis", CLIENT, {"db.system": "redis", "db.statement": command})
                for command in ("XADD paid ? ?", "XACK ? ? ?")
            ],
        ),
        (INSERT_STEP, (Span("handler", INTERNAL, {}, (INSERT,)),)),
    ],
)
def test_attempt_is_a_path(compare, steps, events):
    result = compare(steps, events)
    assert (result.list_codes(), result.exit_code) == ([], 0), result.output


@pytest.mark.parametrize(
    ("steps", "events", "expected"),
    [
        (BOTH_STEPS, (INSERT, UPDATE), "has ended a transaction"),
        (BOTH_STEPS, ("BEGIN", INSERT, "COMMIT", "BEGIN", UPDATE, "COMMIT"), "has ended"),
        (BOTH_STEPS, ("BEGIN", UPDATE, INSERT, "COMMIT"), "can only insert inbox"),
        (BOTH_STEPS, ("BEGIN", INSERT, "COMMIT"), "can only update stock"),
        (BOTH_STEPS, ("BEGIN", INSERT, UPDATE, "ROLLBACK"), "can only fail"),
        (BOTH_STEPS, ("BEGIN", INSERT, UPDATE), "can only commit"),
        (BOTH_STEPS, ("BEGIN", FAILED_INSERT, "ROLLBACK"), "can only fail"),
        (BOTH_STEPS, (*BOTH, UPDATE), "can only return ok"),
        (f"{INSERT_STEP}, {UPDATE_STEP}", BOTH, "still open"),
        (
            f"{BOTH_STEPS}, {PUBLISH_STEP}",
            (*BOTH[:3], create_publish("paid"), "COMMIT"),
            "still open",
        ),
        (
            BOTH_STEPS,
            (
                create_query("BEGIN", **{"retrycheck.db.connection": "1"}),
                create_query(INSERT, **{"retrycheck.db.connection": "1"}),
                create_query(UPDATE, **{"retrycheck.db.connection": "2"}),
                "COMMIT",
            ),
            "outside the transaction",
        ),
        (LOCK_STEP, BOTH, "can only lock l"),
        (LOCK_STEP, (LOCK, *BOTH[:3], UNLOCK, "COMMIT"), "can only commit"),
        (LOCK_STEP, ("SELECT pg_advisory_xact_lock(1)", *BOTH), "can only fail"),
        (LOCK_STEP.replace("session", "ttl"), (LOCK, *BOTH, UNLOCK), "the model has ttl"),
        (UPDATE_STEP, (UPDATE.replace("id =", "token ="),), "selects rows by (token)"),
        (UPDATE_STEP, (UPDATE + " OR 1 = 1",), "selects rows by ()"),
        (UPDATE_STEP, (UPDATE + " AND version = $2",), "tests (version)"),
        (UPDATE_STEP, (UPDATE.replace("SET", "SET state = 'new',"),), "sets (count, state)"),
        (UPDATE_STEP.replace("set:", "where: row.count > 0, set:"), (UPDATE,), "not test (count)"),
        (
            "{update: stock, key: input.id, set: {state: done}}",
            (create_query("UPDATE stock SET state = ? WHERE id = ?", parameters=["NEW", "7"]),),
            "has new for state",
        ),
        (INSERT_STEP, (INSERT + " ON CONFLICT DO NOTHING",), "`on_conflict` is ignore"),
        (READ_STEP, (READ + " FOR UPDATE",), "the model no lock"),
        (READ_STEP.replace("as:", "for_update: true, as:"), (READ + " FOR SHARE",), "FOR SHARE"),
        (
            READ_STEP.replace("as:", "for_update: true, as:"),
            (READ + " FOR UPDATE SKIP LOCKED",),
            "SKIP LOCKED",
        ),
        (READ_STEP, (), "can only read stock"),
        (CALL_STEP, (create_call(status=500), create_call()), "can only fail"),
        (CALL_STEP, (create_call(), create_call(peer="")), "call POST psp.test"),
        (CALL_STEP, (create_call("k"),), "sends a key"),
        ("{lookup: psp, key: input.id}", (create_call(),), "can only lookup psp"),
        (
            f"{READ_STEP}, {{if: not exists(item), then: {INSERT_STEP}}}",
            (create_query(READ, rows=1), INSERT),
            "can only return ok",
        ),
        (
            f"{{if: input.kind == a, then: {INSERT_STEP}}}, "
            f"{{if: input.kind != a, else: {UPDATE_STEP}}}",
            (INSERT,),
            "can only update stock",
        ),
        (
            f"{{let: {{x: input.kind == a}}}}, {{if: x, then: {INSERT_STEP}}}, "
            f"{{match: input.kind, cases: {{b: {UPDATE_STEP}}}}}",
            (INSERT, UPDATE),
            "can only return ok",
        ),
    ],
)
def test_attempt_is_no_path(compare, steps, events, expected):
    assert expected in compare(steps, events).get_mismatch()


def test_attempt_can_fail_anywhere_but_after_a_partial_commit(compare):
    failures = [create_delivery(*BOTH[:length], is_error=True) for length in range(5)]
    assert compare(BOTH_STEPS, *failures).exit_code == 0
    partial = create_delivery("BEGIN", INSERT, "COMMIT", is_error=True)
    assert "fail" in compare(BOTH_STEPS, partial).get_mismatch()


def test_unobserved_steps_and_branches_are_listed(compare):
    steps = f"{READ_STEP}, {{if: item.count > 0, then: {UPDATE_STEP}}}"
    assert compare(steps).list_codes() == ["unobserved: shop.handle"]
    assert compare(steps, (READ,)).list_codes() == ["unobserved: shop.handle: update stock"]
    result = compare(steps, (READ, UPDATE), create_delivery(READ, is_error=True))
    assert result.list_codes() == ["unobserved: shop.handle: `item.count > 0` is false"]
    assert result.exit_code == 3
    assert compare(steps, (READ, UPDATE), (READ,)).exit_code == 0


def test_traces_without_boundaries_do_not_verify_transactions(conform):
    result = conform(
        create_model(BOTH_STEPS), traces=encode_traces(create_delivery(INSERT, UPDATE))
    )
    assert (result.list_codes(), result.exit_code) == (["transactions: shop"], 3)


def test_recorded_input_and_outcome_decide_conditions(compare):
    steps = f"{{if: input.kind == a, then: {INSERT_STEP}}}"
    assert "return ok" in compare(steps, create_delivery(INSERT, kind="b")).get_mismatch()
    steps = f"{CALL_STEP}, {{if: result.outcome != declined, then: {INSERT_STEP}}}"
    bindings = "calls: {psp: {match: POST psp.test/*, outcomes: {'4??': declined, 200: ok}}}"
    attempts = [(create_call(status=402, peer=""),), (create_call(peer=""), INSERT)]
    assert compare(steps, *attempts, bindings=bindings).exit_code == 0
    assert compare(steps, (*attempts[0], INSERT), bindings=bindings).exit_code == 1


@pytest.mark.parametrize(
    ("key", "calls", "expected"),
    [
        ("input.id", [("1", "u", "k1"), ("1", "u", "k1"), ("2", "u", "k2")], None),
        ("input.id", [("1", "u", "k1"), ("2", "u", "k2")], "unverified"),
        ("input.id", [("1", "u", None), ("1", "u", None)], "unverified"),
        ("input.id", [("1", "u", "k1"), ("1", "u", "k2")], "mismatch"),
        ("input.id", [("1", "u", "k1"), ("2", "u", "k1")], "mismatch"),
        ("input.user", [("1", "u", "k1"), ("2", "u", "k2")], "mismatch"),
        ("item.token", [("1", "u", "k1"), ("1", "u", "k2")], "mismatch"),
        ("item.token", [("1", "u", "k1"), ("1", "u", "k1"), ("2", "u", "k1")], None),
        ("fresh()", [("1", "u", "k1"), ("1", "u", "k2")], None),
    ],
)
def test_keys_are_compared_between_attempts(compare, key, calls, expected):
    attempts = [
        create_delivery(READ, create_call(sent_key), id=input_id, user=user)
        for input_id, user, sent_key in calls
    ]
    result = compare(f"{READ_STEP}, {{let: {{k: '{key}'}}}}, {{call: psp, key: k}}", *attempts)
    labels = [(finding["code"], finding["label"]) for finding in result.list_findings()]
    assert labels == ([("key", expected)] if expected else [])


def test_random_key_of_an_inbox_row_is_a_mismatch(compare):
    attempts = [(create_query(INSERT, parameters=[key]),) for key in ("k1", "k2")]
    assert "different keys" in compare(INSERT_STEP, *attempts).get_mismatch()


@pytest.mark.parametrize(
    "query",
    [
        "CALL pay($1)",
        "SELECT pay($1)",
        "ROLLBACK TO a",
        "MERGE INTO",
        "INSERT INTO ...",
        "DELETE a",
    ],
)
def test_statement_that_is_not_understood_is_unverified(compare, query):
    result = compare(INSERT_STEP, (INSERT,), (query, INSERT))
    assert [finding["code"] for finding in result.list_findings()] == ["statement-not-understood"]
    assert result.exit_code == 3


def test_work_outside_the_operations_is_reported_unless_ignored(compare):
    roots = [Span("POST /import", SERVER, {}, (UPDATE,)), Span("cron", INTERNAL, {}, (UPDATE,))]
    assert compare(INSERT_STEP, (INSERT,), *roots).list_codes() == [
        "undeclared-operation: shop: POST /import",
        "outside-attempt: shop: update stock",
    ]
    cache = Span("SET", CLIENT, {"db.system": "redis"})
    attempt = (
        INSERT,
        cache,
        "INSERT INTO log_2 VALUES (1)",
        "SELECT f()",
        create_publish("metrics"),
    )
    bindings = (
        "ignore: {spans: [POST /import, cron], calls: redis *, tables: log_*, functions: f, "
        "topics: metrics}"
    )
    assert compare(INSERT_STEP, attempt, *roots, bindings=bindings).list_codes() == []


def test_nested_entry_of_another_service_is_not_part_of_the_attempt(conform):
    lines = encode_traces(
        create_delivery(create_call()._replace(children=(create_delivery(UPDATE),)))
    )
    lines = lines.replace('"shop"', '"provider"', 2)
    result = conform(create_model(CALL_STEP), traces=lines)
    assert (result.exit_code, result.list_codes("note")) == (0, ["other-services: traces"])


def compress_requests(content):
    frames = map(zstandard.compress, content.splitlines())
    return b"".join(len(frame).to_bytes(4) + frame for frame in frames)


def format_as_one_document(content):
    resources = [
        item for line in content.splitlines() for item in json.loads(line)["resourceSpans"]
    ]
    return json.dumps({"resourceSpans": resources}, indent=2).encode()


@pytest.mark.parametrize(
    "convert",
    [
        gzip.compress,
        zstandard.compress,
        compress_requests,
        format_as_one_document,
        lambda content: content * 2,
        lambda content: b"".join(reversed(content.splitlines(keepends=True))),
        lambda content: b'{"resourceMetrics":[]}\n\n{}\n' + content,
        lambda content: content.replace(b'"kind":5', b'"kind":"SPAN_KIND_CONSUMER"'),
        lambda content: content.decode().replace("\n", "\r\n").encode("utf-16"),
    ],
)
def test_each_form_of_a_file_gives_the_same_result(conform, convert):
    Path("traces").write_bytes(convert(encode_traces(create_delivery(*BOTH)).encode()))
    result = conform(create_model(BOTH_STEPS), "--traces", "traces")
    assert result.exit_code == 0
    assert "1 attempt in" in result.output


@pytest.mark.parametrize("convert", [gzip.compress, zstandard.compress, compress_requests])
def test_truncated_file_is_bad_input(conform, convert):
    content = encode_traces(create_delivery(*BOTH)).encode()
    Path("traces").write_bytes(convert(content) + convert(content)[:-20])
    assert conform(create_model(BOTH_STEPS), "--traces", "traces").exit_code == 2


@pytest.mark.parametrize("line", ['{"resourceSpans":[{', '{"data":[]}', "[1]", "\0\0\1\n\2"])
def test_line_that_is_not_otlp_is_bad_input(conform, line):
    result = conform(create_model(INSERT_STEP), traces=encode_traces(create_query(READ)) + line)
    assert result.exit_code == 2
    assert result.error.startswith("t.jsonl:2:1: error: this is not OTLP JSON")


def test_spans_of_a_framework_around_an_attempt_are_not_attempts(compare):
    attempt = create_delivery(INSERT)
    poll = Span("receive", CONSUMER, attempt.attributes | {"messaging.operation.type": "receive"})
    handler = Span("handler", INTERNAL, {"retrycheck.operation": "handle"}, (INSERT, "COMMIT"))
    roots = [
        poll,
        create_delivery(attempt),
        create_delivery(attempt, attempt),
        Span("POST /events", SERVER, {}, ("BEGIN", handler)),
    ]
    result = compare(INSERT_STEP, *roots)
    assert (result.list_codes(), "4 attempts" in result.output) == ([], True)
    swallowed = create_delivery(create_delivery(FAILED_INSERT, is_error=True))
    assert "can only fail" in compare(INSERT_STEP, swallowed).get_mismatch()


def test_topic_of_an_outbox_row_is_compared_or_unverified(compare):
    steps = "{transaction: {publish: paid, outbox: outbox, values: {id: input.id}}}"
    insert = "INSERT INTO outbox (topic) VALUES ('paid')"
    assert compare(steps, (insert,)).list_codes() == ["topic: shop.handle: publish paid"]
    bindings = "services: {shop: {outboxes: {outbox: {table: outbox, topic_column: topic}}}}"
    assert compare(steps, (insert,), bindings=bindings).exit_code == 0
    result = compare(steps, (insert.replace("paid", "orders"),), bindings=bindings)
    assert "Its topic is orders" in result.get_mismatch()


def test_key_of_an_advisory_lock_is_compared(compare):
    steps = LOCK_STEP.replace("lifetime", "key: input.user, lifetime")
    attempts = [
        create_delivery(create_query(LOCK, parameters=[key]), *BOTH, UNLOCK, id=key, user="u")
        for key in ("1", "2")
    ]
    assert "equal (user) used different keys" in compare(steps, *attempts).get_mismatch()


def test_snapshot_must_not_precede_a_step_that_the_model_takes_it_after(compare):
    def create_attempt(*queries):
        return [create_query(text, system="mysql") for text in ("BEGIN", *queries, "COMMIT")]

    body = f"[{{read: inbox, key: input.id, for_update: true}}, {READ_STEP}]"
    steps = f"{{isolation: mysql_repeatable_read, transaction: {body}}}"
    lock, other = "SELECT * FROM inbox WHERE id = ? FOR UPDATE", "SELECT * FROM settings"
    assert compare(steps, create_attempt(lock, other, READ)).exit_code == 0
    assert "uses a snapshot" in compare(steps, create_attempt(other, lock, READ)).get_mismatch()
    transaction = f"{{isolation: snapshot, transaction: {INSERT_STEP}}}"
    steps = f"{{lock: l, lifetime: session, steps: {transaction}}}"
    begin = "BEGIN ISOLATION LEVEL REPEATABLE READ"
    assert compare(steps, (LOCK, begin, other, INSERT, "COMMIT", UNLOCK)).exit_code == 0
    assert (
        "uses a snapshot" in compare(steps, (begin, LOCK, INSERT, "COMMIT", UNLOCK)).get_mismatch()
    )


def test_call_of_an_operation_is_bound_by_its_url_and_may_send_a_key(conform):
    callee = (
        "  bank: {operations: {pay: {request: {fields: {id: string}, identity: id}, steps: []}}}"
    )
    model = create_model("{call: bank.pay, values: {id: input.id}}") + callee
    traces = encode_traces(create_delivery(create_call("k", url="http://bank.test/pay?a=1")))
    bindings = "calls: {bank.pay: {match: POST bank.test/pay}}"
    assert conform(model, "--service", "shop", traces=traces, bindings=bindings).exit_code == 0
    assert conform(model, traces=traces, bindings=bindings).list_codes() == ["unobserved: bank.pay"]
