"""Schemas that contradict a proven model. PostgreSQL builds each, and its dump must agree."""

import subprocess
from pathlib import Path

import psycopg
import pytest

from retrycheck.service.replicated.programs import Programs

MODEL = """\
topics: {receipts: {fields: {order_id: string}, identity: order_id}}
services:
  shop:
    tables:
      payments:
        key: order_id
        columns: {amount: int, coupon: {optional: string}}
        unique_indexes: {by_coupon: coupon}
        initial: absent
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: payments, key: input.order_id, values: {amount: 1}}
              - {publish: receipts, outbox: outbox, values: {order_id: input.order_id}}
"""
OUTBOX = "CREATE TABLE outbox (id serial PRIMARY KEY, topic text);"
TABLE = "CREATE TABLE payments (order_id text NOT NULL, amount int NOT NULL, coupon text UNIQUE);"
KEYED = TABLE.replace("text NOT NULL", "text NOT NULL UNIQUE")
ALTER, INDEX = "ALTER TABLE payments", "CREATE UNIQUE INDEX u ON payments (order_id);"
DROP = f"{ALTER} DROP CONSTRAINT IF EXISTS payments_order_id_key;"
COLLATION = "CREATE COLLATION ci (provider=icu, locale='und-u-ks-level2', deterministic=false);"
PARTITIONED = TABLE.replace(" UNIQUE);", ") PARTITION BY HASH (order_id);")
PARTITION = "TABLE part PARTITION OF payments FOR VALUES WITH (MODULUS 1, REMAINDER 0);"
FUNCTION = """CREATE FUNCTION erase() RETURNS trigger LANGUAGE plpgsql
AS $$ BEGIN DELETE FROM payments; RETURN NULL; END $$;"""
LONG_NAME = "i" * 70
MISSING = "missing-unique-index: table shop.payments: (order_id)"
COARSE = "collation: table shop.payments: order_id"
CASES = {
    "control": (KEYED, None),
    "merged constraints": (
        KEYED.replace(");", ", CONSTRAINT c UNIQUE (order_id));") + f"{ALTER} DROP CONSTRAINT c;",
        MISSING,
    ),
    "included column": (
        f"{TABLE}{ALTER} ADD note text; {INDEX[:-1]} INCLUDE (note); {ALTER} DROP note;",
        MISSING,
    ),
    "replaced table": (
        f"{KEYED}{ALTER} RENAME TO old; {KEYED}{DROP.replace('_key', '_key1')}",
        MISSING,
    ),
    "truncated name": (
        TABLE + INDEX.replace(" u ", f" {LONG_NAME} ") + f"DROP INDEX IF EXISTS {LONG_NAME[:63]};",
        MISSING,
    ),
    "copied index": (
        f"{TABLE}{INDEX} CREATE TABLE p (LIKE payments INCLUDING ALL); DROP TABLE payments;"
        "ALTER TABLE p RENAME TO payments; DROP INDEX IF EXISTS p_order_id_idx;",
        MISSING,
    ),
    "owner first": (KEYED + DROP.replace(" DROP", " OWNER TO CURRENT_USER, DROP"), MISSING),
    "local search path": (
        f"{TABLE} CREATE SCHEMA archive; BEGIN; SET LOCAL search_path TO archive;"
        f"CREATE TABLE IF NOT EXISTS payments (order_id text); {INDEX} COMMIT;"
        "DROP TABLE archive.payments;",
        MISSING,
    ),
    "deferrable": (f"{TABLE}{ALTER} ADD UNIQUE (order_id) DEFERRABLE;", MISSING),
    "deferred promotion": (
        f"{TABLE}{INDEX}{ALTER} ADD UNIQUE USING INDEX u DEFERRABLE INITIALLY DEFERRED;",
        MISSING,
    ),
    "column named engine": (
        f"{KEYED} CREATE TABLE trucks (engine text); /* AUTO_INCREMENT */ "
        f"UPDATE trucks SET engine = 'diesel'; {DROP}",
        MISSING,
    ),
    "citext": ("CREATE EXTENSION citext;" + KEYED.replace("text NOT", "citext NOT"), COARSE),
    "column collation": (COLLATION + KEYED.replace("text NOT", "text COLLATE ci NOT"), COARSE),
    "index collation": (COLLATION + TABLE + INDEX.replace(")", " COLLATE ci)"), COARSE),
    "exact collation": (KEYED.replace("text NOT", 'text COLLATE "C" NOT'), None),
    "nulls not distinct": (
        KEYED.replace("UNIQUE);", "UNIQUE NULLS NOT DISTINCT);"),
        "undeclared-unique-index: table shop.payments: (coupon)",
    ),
    "index on only the parent": (
        f"{PARTITIONED} CREATE {PARTITION}{INDEX.replace(' ON', ' ON ONLY')}",
        MISSING,
    ),
    "index of a partition": (
        f"{PARTITIONED} CREATE {PARTITION}{INDEX} CREATE UNIQUE INDEX ON part (amount);",
        "undeclared-unique-index: table shop.payments: (amount)",
    ),
    "unlogged partition": (
        f"{PARTITIONED} CREATE UNLOGGED {PARTITION}{INDEX}",
        "durability: table shop.payments",
    ),
    "real": (KEYED.replace("amount int", "amount real"), "type: table shop.payments: amount"),
    "real key": (KEYED.replace("id text", "id real"), "type: table shop.payments: order_id"),
    "numeric": (KEYED.replace("amount int", "amount numeric(12, 2)"), None),
    "row security": (
        f"{KEYED}{ALTER} ENABLE ROW LEVEL SECURITY;",
        "trigger: table shop.payments: row_level_security",
    ),
    "trigger of another table": (
        f"{KEYED}{FUNCTION} CREATE TABLE audit (id int);"
        "CREATE TRIGGER t AFTER INSERT ON audit EXECUTE FUNCTION erase();",
        "trigger: table audit: t",
    ),
    "unlogged outbox": (
        f"{KEYED} ALTER TABLE outbox SET UNLOGGED;",
        "durability: outbox shop.outbox",
    ),
    "dropped outbox": (f"{KEYED} DROP TABLE outbox;", "missing-table: outbox shop.outbox"),
    "index of the outbox": (
        f"{KEYED} CREATE UNIQUE INDEX ON outbox (topic);",
        "undeclared-unique-index: outbox shop.outbox: (topic)",
    ),
}


@pytest.mark.parametrize(("sql", "expected"), CASES.values(), ids=CASES)
def test_migration_and_its_dump_get_the_same_findings(conform, database_server, sql, expected):
    url = database_server.get_url(database_server.create_database())
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(OUTBOX + sql)
    dump = subprocess.check_output([Programs().postgres_directory / "pg_dump", url], text=True)
    codes = conform(MODEL, sql=OUTBOX + sql).list_codes()
    assert sorted(conform(MODEL, sql=dump).list_codes()) == sorted(codes)
    assert expected in codes if expected else codes == []


MYSQL = OUTBOX + KEYED.replace("payments", "`payments`").replace(");", ") COLLATE=utf8mb4_bin;")


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (MYSQL, None),
        (MYSQL.replace("utf8mb4_bin", "utf8mb4_0900_ai_ci"), "collation"),
        (MYSQL.replace(" COLLATE=utf8mb4_bin", ""), "collation"),
        (f"{MYSQL}{ALTER} CONVERT TO CHARACTER SET utf8mb4;", "collation"),
        (f"{MYSQL}{ALTER} COMMENT='a' ENGINE=MyISAM;", "durability"),
        (f"SET default_storage_engine=MyISAM; {MYSQL}", "statement-not-understood"),
        (f"{MYSQL} CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DELETE FROM payments;", "trigger"),
    ],
)
def test_options_of_mysql_are_compared(conform, sql, expected):
    result = conform(MODEL, sql=sql)
    assert {finding["code"] for finding in result.list_findings()} == {expected} - {None}
    assert "read as MySQL" in result.output


ADD = f"{ALTER} ADD UNIQUE (order_id);"
RELAX = f"CREATE FUNCTION relax() RETURNS int LANGUAGE plpgsql AS $$ BEGIN {DROP} END $$;"


@pytest.mark.parametrize(
    "sql",
    [
        f"{RELAX} DO $$ DECLARE n int; BEGIN n := relax(); END $$;",
        f"{RELAX} UPDATE payments SET amount = relax();",
        "DROP COLLATION exact CASCADE;",
        "DROP EXTENSION citext CASCADE;",
        "CREATE TEMP TABLE payments (order_id text);",
        f'{ALTER} ADD "Order_ID" text NOT NULL UNIQUE;',
        "ALTER ROLE shop SET synchronous_commit = off;",
        "ALTER SEQUENCE outbox_id_seq MAXVALUE 2 CYCLE;",
    ],
)
def test_statement_with_an_indirect_effect_is_unverified(conform, sql):
    result = conform(MODEL, sql=OUTBOX + KEYED + sql)
    assert [finding["code"] for finding in result.list_findings()] == ["statement-not-understood"]


def test_outbox_has_the_columns_of_its_binding(conform):
    bindings = "services: {shop: {outboxes: {outbox: {table: outbox, topic_column: channel}}}}"
    result = conform(MODEL, sql=OUTBOX + KEYED, bindings=bindings)
    assert result.list_codes() == ["missing-column: outbox shop.outbox"]


@pytest.mark.parametrize(
    ("files", "exit_code"),
    [
        ({"V2__unique_order_rollback.sql": DROP}, 1),
        ({"V2__index.down.sql": DROP}, 1),
        ({"2_scale_down.sql": DROP}, 1),
        ({"2_note_up.sql": "", "2_note_down.sql": DROP}, 0),
        ({"2.sql": f"{DROP}\n---- create above / drop below ----\n{ADD}"}, 1),
        ({"2.sql": f"-- Up Migration\n{DROP}\n-- Down Migration\n{ADD}"}, 1),
        ({"2.do.drop.sql": DROP, "2.undo.drop.sql": ADD}, 1),
        ({"2_note.sql/up.sql": "", "2_note.sql/down.sql": DROP, "README.md": ""}, 0),
        ({"V2__DropIndex.java": ""}, 3),
        ({"changelog.yaml": ""}, 3),
        ({"2.sql": f"-- Down migration is not possible.\n{DROP}"}, 1),
        ({"V2__drop.sql": f"-- Down migration\n{DROP}"}, 1),
        ({"2.sql": f"-- !Ups\n{DROP}\n-- !Downs\n{ADD}"}, 1),
    ],
    ids=lambda value: " ".join(value) if isinstance(value, dict) else None,
)
def test_only_undo_migrations_are_skipped(conform, files, exit_code):
    for name, text in {"V1__create.sql": OUTBOX + KEYED, **files}.items():
        (path := Path("migrations", name)).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    result = conform(MODEL, "--sql", "migrations")
    assert result.exit_code == exit_code
    assert exit_code or "skipped-files: schema" in result.list_codes("note")
