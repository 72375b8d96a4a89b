"""A statement or a span with a part that is not understood does not conform. Its twin does."""

import pytest

from tests.conformance.support import (
    CLIENT,
    INTERNAL,
    Span,
    create_call,
    create_delivery,
    create_publish,
    create_query,
    encode_traces,
)

MODEL = """\
topics:
  orders: {fields: {id: string, user: string, amount: int}, identity: id}
  paid: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: none, once_per: step}
services:
  shop:
    tables:
      inbox: {key: id}
      accounts: {key: id, columns: {points: int, state: [new, open, closed]}}
    operations:
      handle: {SOURCE, steps: [STEPS]}
"""
CREDIT_STEP = "{update: accounts, key: input.user, set: {points: row.points + input.amount}}"
GUARDED_STEP = CREDIT_STEP.replace("set:", "where: row.state == open and row.points >= 0, set:")
INSERT_STEP = "{insert: inbox, key: input.id}"
OUTBOX_STEP = "{publish: paid, outbox: outbox, values: {id: input.id}}"
OPEN_STEP = "{insert: accounts, key: input.id, values: {state: open, points: input.amount}}"
OPEN = "INSERT INTO accounts (id, state, points) VALUES ($1, $2, $3)"
CREDIT = "UPDATE accounts SET points = points + $2 WHERE id = $1"
INSERT = "INSERT INTO inbox (id) VALUES ($3)"
OUTBOX_INSERT = "INSERT INTO outbox (topic) VALUES ('paid')"
BINDINGS = "services: {shop: {outboxes: {outbox: {table: outbox, topic_column: topic}}}}\n"
ACKNOWLEDGEMENT = {"messaging.operation.type": "settle", "messaging.operation.name": "ack"}


def create_model(steps, source="subscribe: orders"):
    return MODEL.replace("SOURCE", source).replace("STEPS", steps)


def list_codes(result):
    return sorted({finding["code"] for finding in result.list_findings()})


def create_attempt(*spans):
    parameters = ("ada", "5", "order-1")
    spans = [create_query(s, parameters=parameters) if isinstance(s, str) else s for s in spans]
    return create_delivery(*spans, id="order-1", user="ada", amount="5")


@pytest.mark.parametrize(
    ("steps", "query", "code"),
    [
        (CREDIT_STEP, CREDIT, None),
        (CREDIT_STEP, CREDIT.replace("points + $2", "$2::int + COALESCE(points, 0)"), None),
        (CREDIT_STEP, CREDIT.replace("WHERE", "WHERE 1 = 1 AND"), None),
        (CREDIT_STEP, CREDIT.replace("SET", "SET id = $1,"), None),
        (CREDIT_STEP, CREDIT.replace("+", "-"), "amount"),
        (CREDIT_STEP, CREDIT.replace("$2", "1"), "amount"),
        (CREDIT_STEP, CREDIT.replace("$2", "$2 + 10"), "amount"),
        (CREDIT_STEP, CREDIT.replace("$2", "$2 + $2"), "amount"),
        (CREDIT_STEP, CREDIT.replace("$2", "$2 * 2"), "amount"),
        (CREDIT_STEP, CREDIT.replace("points + $2", "GREATEST(points, $2)"), "clause"),
        (CREDIT_STEP, CREDIT.replace("points +", "(SELECT points FROM accounts) +"), "path"),
        (CREDIT_STEP, CREDIT.replace("SET", "SET id = id || 'x',"), "clause"),
        (CREDIT_STEP, CREDIT.replace("$1", "lower($1)"), "clause"),
        (CREDIT_STEP, CREDIT.replace("$1", "$1::char(2)"), "clause"),
        (CREDIT_STEP, CREDIT.replace("= $1", "IN (SELECT id FROM accounts)"), "clause"),
        (CREDIT_STEP, CREDIT.replace("$1", "'ada'"), "key"),
        (CREDIT_STEP, CREDIT.replace("$1", "'user-7'"), "key"),
        (CREDIT_STEP, CREDIT.replace("$1", "$3"), "key"),
        (CREDIT_STEP, CREDIT + " AND NOT EXISTS (SELECT 1 FROM inbox)", "clause"),
        (CREDIT_STEP, CREDIT.replace("WHERE", "FROM inbox i WHERE"), "clause"),
        (CREDIT_STEP, create_query(CREDIT, rows=2), "clause"),
        (CREDIT_STEP, create_query(CREDIT, **{"db.operation.batch.size": 2}), "path"),
        (GUARDED_STEP, CREDIT + " AND state = 'open' AND 0 <= points", None),
        (GUARDED_STEP, CREDIT + " AND state NOT IN ('new', 'closed') AND points > -1", None),
        (GUARDED_STEP, CREDIT + " AND state <> 'closed' AND points >= 0", "path"),
        (GUARDED_STEP, CREDIT + " AND (state = 'open' OR true) AND points >= 0", "clause"),
        (GUARDED_STEP, CREDIT + " AND state = 'open' AND points <= 0", "clause"),
        (INSERT_STEP, INSERT, None),
        (INSERT_STEP, INSERT.replace("VALUES ($3)", "SELECT $3"), None),
        (INSERT_STEP, INSERT.replace("VALUES ($3)", "SELECT gen_random_uuid()"), "key"),
        (INSERT_STEP, INSERT.replace("VALUES ($3)", "SELECT $3 FROM accounts"), "clause"),
        (INSERT_STEP, INSERT.replace("(id)", ""), "clause"),
        (INSERT_STEP, create_query(INSERT.replace("3", "1"), parameters=["8f3a"]), "key"),
        ("{read: inbox, key: input.id}", "SELECT 1 FROM inbox WHERE id = $3", None),
        (
            "{read: inbox, key: input.id}",
            "SELECT 1 FROM inbox WHERE id = $3 AND day > $2",
            "clause",
        ),
        ("{read: inbox, key: input.id}", "SELECT 1 FROM inbox WHERE id = $3 OFFSET $2", None),
        (INSERT_STEP, f"WITH inbox AS (SELECT 1) {INSERT}", None),
        (OPEN_STEP, create_query(OPEN, parameters=["order-1", "OPEN", "5"]), None),
        (OPEN_STEP, create_query(OPEN, parameters=["order-1", "void", "5"]), "clause"),
        (OPEN_STEP, "INSERT INTO accounts (id, state) VALUES ($3, 'open')", "clause"),
        ("{insert: inbox, key: charge}", INSERT.replace("$3", "'charge'"), None),
        ("{insert: inbox, key: charge}", INSERT.replace("$3", "'refund'"), "clause"),
        (OUTBOX_STEP, OUTBOX_INSERT, None),
        (OUTBOX_STEP, OUTBOX_INSERT + " ON CONFLICT DO NOTHING", "clause"),
    ],
)
def test_statement_differs_from_its_step_in_a_clause(conform, steps, query, code):
    traces = encode_traces(create_attempt(query))
    bindings = BINDINGS if steps == OUTBOX_STEP else "{}"
    result = conform(create_model(steps), traces=traces, bindings=bindings)
    assert list_codes(result) == [code] * bool(code)


def test_values_in_the_text_of_a_query_are_compared_as_keys(conform):
    def create_traces(*keys):
        queries = (INSERT.replace("$3", f"'{key}'") for key in keys)
        return encode_traces(
            *(create_delivery(q, id=i) for q, i in zip(queries, "112", strict=True))
        )

    model = create_model(INSERT_STEP)
    assert conform(model, traces=create_traces("k1", "k1", "k2")).exit_code == 0
    assert "same key" in conform(model, traces=create_traces("k1", "k1", "k1")).get_mismatch()


@pytest.mark.parametrize(
    ("span", "is_understood"),
    [
        ("SET LOCAL lock_timeout = '5s'", True),
        ("SET app.tenant = 'a;b'", True),
        ('SET search_path TO "$user", public', True),
        ("SELECT set_config('app.tenant', $1, true), to_jsonb(1)", True),
        (Span("pg-pool.connect", CLIENT, {"db.system": "postgresql"}), True),
        ("SET search_path = staging", False),
        ("SET session_replication_role = replica", False),
        ("SELECT set_config('synchronous_commit', 'off', true)", False),
        ("SELECT make_payment(id) FROM accounts", False),
        ("SELECT pg_terminate_backend(1)", False),
        ("SELECT * INTO archive FROM inbox", False),
        ("COMMIT AND CHAIN", False),
        (INSERT.replace("$3", "add_bonus($3)"), False),
        (create_query("/*!50000 DELETE FROM inbox */", system="mysql"), False),
        (create_query("UPDATE inbox i JOIN accounts a SET a.points = 0", system="mysql"), False),
        (Span("shop", CLIENT, {"db.system": "postgresql"}), False),
        (Span("charge", INTERNAL, {"retrycheck.step": "cal"}), False),
        (Span("end", CLIENT, ACKNOWLEDGEMENT | {"messaging.operation.name": "reject"}), False),
    ],
)
def test_further_span_is_understood_or_unverified(conform, span, is_understood):
    traces = encode_traces(create_attempt(INSERT), create_attempt(span, INSERT))
    result = conform(create_model(INSERT_STEP), traces=traces)
    assert list_codes(result) == ["statement-not-understood"] * (not is_understood)


@pytest.mark.parametrize("query", ["SELECT 1 / points FROM accounts", "INSERT INTO log VALUES (1)"])
@pytest.mark.parametrize("is_error", [False, True])
def test_swallowed_error_rolls_back_a_transaction_of_postgresql(conform, query, is_error):
    attempt = create_attempt("BEGIN", INSERT, create_query(query, is_error=is_error), "COMMIT")
    model = create_model(f"{{transaction: {INSERT_STEP}}}")
    result = conform(model, traces=encode_traces(attempt), bindings="ignore: {tables: log}")
    assert result.exit_code == int(is_error)


@pytest.mark.parametrize(
    ("ending", "exit_code"), [(["COMMIT"], 0), (["ROLLBACK"], 1), (["COMMIT", "RESET ALL"], 1)]
)
def test_isolation_level_of_a_session_can_be_undone(conform, ending, exit_code):
    setting = "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE"
    attempt = create_attempt("BEGIN", setting, *ending, "BEGIN", INSERT, "COMMIT")
    model = create_model(f"{{isolation: serializable, transaction: {INSERT_STEP}}}")
    assert conform(model, traces=encode_traces(attempt)).exit_code == exit_code


@pytest.mark.parametrize(("address", "codes"), [("primary", []), ("replica", ["database"])])
def test_steps_of_an_attempt_use_one_database(conform, address, codes):
    read = create_query("SELECT 1 FROM inbox WHERE id = $1", **{"server.address": address})
    attempt = create_attempt(read, create_query(INSERT, **{"server.address": "primary"}))
    model = create_model(f"{{read: inbox, key: input.id}}, {INSERT_STEP}")
    assert list_codes(conform(model, traces=encode_traces(attempt))) == codes


@pytest.mark.parametrize(("key", "codes"), [("order-1", []), (None, ["key"])])
def test_each_call_shows_its_key(conform, key, codes):
    model = create_model("{call: psp, key: input.id}").replace("none", "by_key")
    attempts = (create_attempt(create_call(item)) for item in ("order-1", "order-1", key))
    assert list_codes(conform(model, traces=encode_traces(*attempts))) == codes


def test_acknowledgement_outside_an_attempt_is_unverified(conform):
    traces = encode_traces(Span("ack", CLIENT, ACKNOWLEDGEMENT), create_attempt(INSERT))
    result = conform(create_model(INSERT_STEP), traces=traces)
    assert result.list_codes() == ["outside-attempt: shop: acknowledge"]


@pytest.mark.parametrize(("options", "exit_code"), [("", 1), (", retry: true", 0)])
def test_resend_of_a_client_library_needs_a_retry(conform, options, exit_code):
    attributes = {"retrycheck.step": "call", "retrycheck.target": "psp"}
    call = Span("charge", CLIENT, attributes, (create_call(status=503), create_call()))
    model = create_model(f"{{call: psp{options}}}")
    assert conform(model, traces=encode_traces(create_attempt(call))).exit_code == exit_code


@pytest.mark.parametrize(
    ("condition", "code"),
    [
        ("state = 'new' ORDER BY id LIMIT 10", None),
        ("state IN ('new', 'open')", "path"),
        ("state = 'new' AND id > $1", "clause"),
        ("state = 'new' LIMIT 10 OFFSET 10", "clause"),
        ("state = 'new' AND random() < 0.5", "clause"),
    ],
)
def test_poller_selects_the_rows_of_its_poll(conform, condition, code):
    source = "poll: {table: accounts, where: row.state == new}"
    model = create_model("{update: accounts, key: input.id, set: {state: open}}", source)
    queries = (
        f"SELECT id FROM accounts WHERE {condition}",
        "UPDATE accounts SET state = 'open' WHERE id = ANY($1)",
    )
    attempt = Span("poll", INTERNAL, {"retrycheck.operation": "handle"}, queries)
    assert list_codes(conform(model, traces=encode_traces(attempt))) == [code] * bool(code)


READ, DELETE = "SELECT * FROM outbox", "DELETE FROM outbox WHERE id = $1"
MARK = "UPDATE outbox SET sent_at = now() WHERE id = $1"
SET_FLAG = "UPDATE outbox SET is_sent = true WHERE id = $1"
CLEANUP = "DELETE FROM outbox WHERE "
SENT, FAILED = create_publish("paid"), create_publish("paid", is_error=True)


@pytest.mark.parametrize(
    ("spans", "exit_code"),
    [
        ((READ, SENT, DELETE, FAILED, SENT, DELETE), 0),
        ((READ, "BEGIN", DELETE, SENT, DELETE, SENT, "COMMIT"), 0),
        ((READ + " WHERE sent_at IS NULL AND due_at <= now()", SENT, MARK), 0),
        ((READ, SENT, MARK, "DELETE FROM outbox WHERE sent_at < $1"), 0),
        ((READ, SENT, SET_FLAG, CLEANUP + "is_sent AND created_at < $1"), 0),
        ((READ, SENT, SET_FLAG, CLEANUP + "is_sent OR created_at < $1"), 3),
        ((READ, SENT, SET_FLAG, CLEANUP + "NOT is_sent"), 3),
        ((READ, SENT, MARK, CLEANUP + "sent_at IS NULL"), 3),
        ((READ + " WHERE (created_at, id) > ($1, $2)", SENT, DELETE), 3),
        ((READ + " WHERE id BETWEEN $1 AND $2", SENT, DELETE), 3),
        ((READ + " WHERE attempts < $1", SENT, DELETE), 3),
        ((READ, FAILED, DELETE, SENT, DELETE), 3),
        ((READ, SENT, DELETE, DELETE), 3),
        ((READ, FAILED, SENT, "DELETE FROM outbox WHERE id = ANY($1)"), 3),
        ((READ, SENT, "UPDATE outbox SET is_sent = true WHERE is_sent = false"), 3),
        ((READ, SENT, "DELETE FROM outbox WHERE topic = $1"), 3),
        (("DELETE FROM outbox WHERE created_at < $1",), 3),
        ((READ + " WHERE id > $1", SENT), 3),
        ((READ + " WHERE attempts < 3", SENT, DELETE), 3),
        ((READ, create_publish("orders"), DELETE), 3),
    ],
)
def test_relay_publishes_each_row_that_it_marks(conform, spans, exit_code):
    traces = encode_traces(create_attempt(OUTBOX_INSERT), Span("relay", INTERNAL, {}, spans))
    result = conform(create_model(OUTBOX_STEP), traces=traces, bindings=BINDINGS)
    assert (result.exit_code, list_codes(result)) == (exit_code, ["relay"] * bool(exit_code))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no binding says who relays")
def test_outbox_without_a_relay_is_reported(conform):
    traces = encode_traces(create_attempt(OUTBOX_INSERT))
    assert conform(create_model(OUTBOX_STEP), traces=traces, bindings=BINDINGS).exit_code != 0


@pytest.mark.parametrize(("system", "codes"), [("postgresql", []), ("mysql", ["dialect"])])
def test_schema_and_traces_have_one_dialect(conform, system, codes):
    sql = """CREATE TABLE inbox (id varchar(9) PRIMARY KEY);
        CREATE TABLE accounts (id int PRIMARY KEY, points int NOT NULL, state char(9) NOT NULL)"""
    query = create_query("INSERT INTO inbox (id) VALUES (?)", system=system)
    result = conform(
        create_model(INSERT_STEP), sql=sql, traces=encode_traces(create_attempt(query))
    )
    assert list_codes(result) == codes
