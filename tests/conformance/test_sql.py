from pathlib import Path

import pytest

MODEL = """\
services:
  shop:
    tables:
      payments: {key: order_id, columns: {amount: int, note: {optional: string}}}
"""
COLUMNS = "order_id text NOT NULL, amount int NOT NULL, note text"
TABLE = f"CREATE TABLE payments ({COLUMNS});\n"
KEYED = f"CREATE TABLE payments ({COLUMNS}, PRIMARY KEY (order_id));\n"
OPTIONS = "COLLATE=utf8mb4_bin ENGINE=InnoDB"
MYSQL = f"CREATE TABLE `payments` ({COLUMNS}, UNIQUE KEY (order_id)) {OPTIONS};\n"
MISSING = "missing-unique-index: table shop.payments: (order_id)"
ALTER = "ALTER TABLE payments"
RENAMED = f"{TABLE}CREATE UNIQUE INDEX i ON payments (order_id); {ALTER} RENAME TO old;"
OPTIONAL_INDEX = "CREATE UNIQUE INDEX IF NOT EXISTS i ON payments (order_id);"
COPY = "CREATE TABLE payments (LIKE old"


@pytest.mark.parametrize(
    "sql",
    [
        KEYED,
        MYSQL,
        KEYED.upper(),
        RENAMED + "DROP INDEX i;" + TABLE + OPTIONAL_INDEX,
        RENAMED + f"{COPY} EXCLUDING ALL INCLUDING INDEXES)",
        RENAMED + f"{COPY} INCLUDING ALL EXCLUDING DEFAULTS)",
        RENAMED
        + "ALTER TABLE old SET SCHEMA archive;"
        + (TABLE + OPTIONAL_INDEX).replace("payments", "public.payments"),
        f"CREATE TABLE payments (PRIMARY KEY (order_id), {COLUMNS})",
        TABLE + "CREATE UNIQUE INDEX CONCURRENTLY ON public.payments USING btree (order_id DESC)",
        TABLE + f"CREATE UNIQUE INDEX i ON payments (order_id); {ALTER} ADD UNIQUE USING INDEX i",
        KEYED + "CREATE UNIQUE INDEX ON payments (order_id, amount) WHERE note IS NULL",
        KEYED + f"{ALTER} ADD id bigserial UNIQUE, ADD token uuid DEFAULT gen_random_uuid() UNIQUE",
        KEYED + f"{ALTER} ADD CONSTRAINT c UNIQUE (note); {ALTER} DROP CONSTRAINT c",
        KEYED + f"{ALTER} ADD UNIQUE (note); {ALTER} DROP CONSTRAINT payments_note_key",
        KEYED + f"{ALTER} ADD old int; {ALTER} ADD UNIQUE (old, note); {ALTER} DROP old",
        KEYED + f"{ALTER} DROP CONSTRAINT payments_order_id_fkey",
        KEYED + "/* a /* nested */ DROP TABLE payments; */ INSERT INTO t VALUES ('; DROP', E'\\'')",
        KEYED + "CREATE FUNCTION f() RETURNS int AS $x$ DROP TABLE payments; $x$ LANGUAGE sql;",
        KEYED + "COPY payments FROM stdin;\nit's; data\n\\.\n",
        KEYED + "-- +goose Down\nDROP TABLE payments;",
        KEYED + f"{ALTER} ADD kind t UNIQUE; DROP TYPE IF EXISTS other, t CASCADE",
        "INSERT INTO t VALUES (-1, 'a;''b', e'\\';', $$;$$) -- it's\n;" + KEYED,
        KEYED + "WITH a(x) AS (SELECT 1), b(y) AS (SELECT lo_create(1)) SELECT max(y) FROM b",
        KEYED + 'ALTER DATABASE shop SET search_path TO "$user", public, extensions',
        KEYED + "DO $$ BEGIN CREATE ROLE app; RAISE NOTICE 'drop %', 1; END $$ LANGUAGE plpgsql",
        KEYED + "DO $$ BEGIN UPDATE payments SET amount = 0; END $$",
        KEYED.replace("payments", "${schema}.payments"),
        KEYED.replace("payments", "old") + "ALTER TABLE old RENAME TO payments",
        KEYED.replace("amount", "total") + f"{ALTER} RENAME COLUMN total TO amount",
        TABLE.replace("order_id text NOT NULL", "order_id text UNIQUE NULLS NOT DISTINCT"),
        "CREATE DOMAIN cents AS int NOT NULL;" + KEYED.replace("int NOT NULL", "cents"),
        MYSQL.replace("amount", "total") + f"{ALTER} CHANGE total amount int NOT NULL, LOCK=NONE",
        MYSQL + "# it's a comment\nINSERT INTO payments VALUES ('it\\'s', 1, \"a;b\");",
    ],
)
def test_schema_conforms(conform, sql):
    result = conform(MODEL, sql=sql)
    assert (result.list_codes(), result.exit_code) == ([], 0)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (TABLE, MISSING),
        (RENAMED + TABLE + OPTIONAL_INDEX, MISSING),
        (TABLE + "CREATE TABLE i (id int);" + OPTIONAL_INDEX, MISSING),
        (RENAMED + f"{COPY} INCLUDING ALL EXCLUDING INDEXES)", MISSING),
        (RENAMED + f"{COPY} INCLUDING INDEXES EXCLUDING ALL)", MISSING),
        (KEYED + f"{ALTER} DROP CONSTRAINT payments_pkey", MISSING),
        (TABLE + "CREATE INDEX ON payments (order_id)", MISSING),
        (TABLE + "CREATE UNIQUE INDEX ON payments (order_id, amount)", MISSING),
        (TABLE + "CREATE UNIQUE INDEX ON payments (order_id) WHERE amount > 0", MISSING),
        (TABLE + f"{ALTER} ADD UNIQUE (order_id) DEFERRABLE INITIALLY DEFERRED", MISSING),
        (TABLE + "CREATE UNIQUE INDEX i ON payments (order_id); DROP INDEX IF EXISTS i", MISSING),
        (MYSQL + "DROP INDEX order_id ON payments", MISSING),
        (MYSQL + f"/*!50003 {ALTER} DROP KEY order_id */;", MISSING),
        (
            KEYED + f"{ALTER} ADD UNIQUE (note)",
            "undeclared-unique-index: table shop.payments: (note)",
        ),
        (KEYED + "CREATE UNIQUE INDEX ON payments (lower(order_id))", "undeclared-unique-index"),
        (MYSQL + f"{ALTER} ADD UNIQUE KEY k (order_id(8))", "undeclared-unique-index"),
        (KEYED + f"{ALTER} ADD EXCLUDE USING gist (amount WITH =)", "undeclared-unique-index"),
        (MYSQL + f"{ALTER} ADD a int, ADD UNIQUE (a, note), DROP a", "undeclared-unique-index"),
        (KEYED + f"{ALTER} ALTER amount DROP NOT NULL", "nullability: table shop.payments: amount"),
        (KEYED + f"{ALTER} ALTER note SET NOT NULL", "nullability: table shop.payments: note"),
        (MYSQL + f"{ALTER} MODIFY order_id text", "nullability: table shop.payments: order_id"),
        (KEYED + f"{ALTER} ALTER amount TYPE text", "type: table shop.payments: amount"),
        (KEYED + f"{ALTER} DROP note", "missing-column: table shop.payments: note"),
        (KEYED + "DROP TABLE a, payments", "missing-table"),
        (MYSQL + "RENAME TABLE payments TO old", "missing-table"),
        (KEYED.replace("TABLE", "UNLOGGED TABLE"), "durability"),
        (MYSQL.replace("InnoDB", "MyISAM"), "durability"),
    ],
)
def test_schema_mismatches(conform, sql, expected):
    result = conform(MODEL, sql=sql)
    (code,) = result.list_codes()
    assert (code.startswith(expected), result.exit_code) == (True, 1), code


@pytest.mark.parametrize(
    "statement",
    [
        "DO $$ BEGIN ALTER TABLE payments DROP CONSTRAINT payments_pkey; END $$",
        "CALL drop_indexes()",
        "SELECT drop_indexes('payments')",
        "PREPARE s FROM @text",
        "\\i other.sql",
        "DROP INDEX unknown",
        f"{ALTER} DROP CONSTRAINT unknown",
        f"{ALTER} INHERIT parent",
        "ALTER TABLE absent ADD a int",
        "CREATE TABLE copy AS SELECT * FROM payments",
        "CREATE GADGET g",
        "CREATE TABLE t (a int",
        KEYED,
    ],
)
def test_statement_that_is_not_understood_is_reported_at_its_line(conform, statement):
    result = conform(MODEL, sql=KEYED + statement)
    (finding,) = result.list_findings()
    assert (finding["code"], result.exit_code) == ("statement-not-understood", 3)
    assert finding["source_location"] == {"file": "schema.sql", "line": 2, "column": 1}


def test_mismatch_has_the_line_of_each_side(conform):
    (finding,) = conform(
        MODEL, sql=f"{TABLE}\n{ALTER}\n  ADD UNIQUE (order_id, note)"
    ).list_findings()
    assert finding["model_location"] == {"file": "model.yaml", "line": 4, "column": 18}
    assert finding["source_location"] == {"file": "schema.sql", "line": 4, "column": 7}


def test_trigger_is_unverified_until_it_is_accepted(conform):
    sql = KEYED + "CREATE TRIGGER audit AFTER UPDATE OF note ON payments EXECUTE FUNCTION f();"
    assert conform(MODEL, sql=sql).list_codes() == ["trigger: table shop.payments: audit"]
    bindings = "accept: [{code: trigger, subject: 'table shop.payments: audit', reason: A log.}]"
    result = conform(MODEL, sql=sql, bindings=bindings)
    assert (result.exit_code, len(result.list_findings("accepted"))) == (0, 1)


def test_table_without_a_unique_key_must_have_no_index(conform):
    model = MODEL.replace("key: order_id", "key: order_id, unique: false")
    assert conform(model, sql=TABLE).exit_code == 0
    assert "rejects rows" in conform(model, sql=KEYED).get_mismatch()


def test_values_of_an_enumeration_are_compared(conform):
    model = MODEL.replace("amount: int", "amount: [low, in-between]")
    sql = "CREATE TYPE t AS ENUM ('LOW', 'IN_BETWEEN');" + KEYED.replace("int", "t")
    assert conform(model, sql=sql).exit_code == 0
    assert "high" in conform(model, sql=sql + "ALTER TYPE t ADD VALUE 'high'").get_mismatch()


def test_bindings_map_the_schema_the_columns_and_a_surrogate_key(conform):
    columns = 'id uuid PRIMARY KEY, "OrderId" text NOT NULL UNIQUE, amount int NOT NULL, note text'
    sql = f"CREATE TABLE a.charge (x int); CREATE TABLE b.charge ({columns})"
    table = "{name: b.charge, columns: {order_id: OrderId}, surrogate_key: id}"
    bindings = "services: {shop: {tables: {payments: TABLE}}}".replace("TABLE", table)
    assert conform(MODEL, sql=sql, bindings=bindings).exit_code == 0
    result = conform(MODEL, sql=sql, bindings=bindings.replace("b.charge", "charge"))
    assert "2 tables named charge" in result.get_mismatch()


@pytest.mark.parametrize(
    "names",
    [
        ("V1__a.sql", "sub/V1.2__b.sql", "V1_10__c.sql", "U1_10__c.sql"),
        ("V9__a.sql", "V10__b.sql", "R__c.sql", ".hidden/V11__d.sql"),
        ("B2__a.sql", "V3__b.sql", "V10__c.sql", "V1__replaced.sql"),
        ("2_a.up.sql", "10_b.up.sql", "11_c.up.sql", "11_c.down.sql"),
        ("2024_a/up.sql", "2025_b/up.sql", "2026_c/up.sql", "2026_c/down.sql"),
    ],
)
def test_migrations_are_applied_in_the_order_of_their_tool(conform, names):
    texts = (
        TABLE,
        f"{ALTER} ADD CONSTRAINT a UNIQUE (order_id)",
        f"{ALTER} RENAME CONSTRAINT a TO b",
    )
    for name, text in zip(names, (*texts, "DROP TABLE payments; CALL f()"), strict=True):
        Path("migrations", name).parent.mkdir(parents=True, exist_ok=True)
        Path("migrations", name).write_text(text)
    assert conform(MODEL, "--sql", "migrations").list_codes() == []


@pytest.mark.parametrize("text", ["SELECT 'a", "/* a", 'CREATE TABLE "a'])
def test_unterminated_token_is_bad_input(conform, text):
    result = conform(MODEL, sql=KEYED + text)
    assert (result.exit_code, "schema.sql:2:" in result.error) == (2, True)


def test_archive_of_pg_dump_is_bad_input(conform):
    result = conform(MODEL, sql="PGDMP\1\16'")
    assert (result.exit_code, "pg_restore" in result.error) == (2, True)
