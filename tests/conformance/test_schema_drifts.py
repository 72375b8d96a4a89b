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
CASCADE = f"{ALTER} ADD FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE;"
REFERENCE = f"CREATE TABLE tenants (id int PRIMARY KEY); {ALTER} ADD tenant int REFERENCES tenants;"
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
    "copied index of a renamed column": (
        f"{KEYED.replace('order_id', 'id')}{ALTER} RENAME id TO order_id;"
        "CREATE TABLE p (LIKE payments INCLUDING ALL); DROP TABLE payments;"
        f"ALTER TABLE p RENAME TO payments; {ALTER} DROP CONSTRAINT IF EXISTS p_id_key;",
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
    "generated key": (
        KEYED.replace("text NOT", "text GENERATED ALWAYS AS (amount::text) STORED NOT"),
        "generated-column: table shop.payments: order_id",
    ),
    "identity as key": (
        KEYED.replace("text NOT", "int GENERATED ALWAYS AS IDENTITY NOT"),
        "generated-column: table shop.payments: order_id",
    ),
    "date as key": (KEYED.replace("id text", "id date"), "type: table shop.payments: order_id"),
    "operator class": (
        TABLE + INDEX.replace(")", " bpchar_ops)"),
        "option: table shop.payments: bpchar_ops",
    ),
    "known options": (
        TABLE.replace(");", ") USING heap WITH (fillfactor = 70);")
        + INDEX.replace(")", " text_pattern_ops DESC NULLS LAST) WITH (fillfactor = 70)")
        + f"{ALTER} ADD day timestamp(3) with time zone DEFAULT now() + interval '1 day' NOT NULL,"
        "ADD code text DEFAULT 'c' || gen_random_uuid()::text UNIQUE, ALTER day SET STATISTICS 9;",
        None,
    ),
    "short random code": (
        f"{KEYED}{ALTER} ADD code text DEFAULT left(gen_random_uuid()::text, 1) UNIQUE;",
        "undeclared-unique-index: table shop.payments: (code)",
    ),
    "cascade": (
        f"{KEYED} CREATE TABLE orders (id text PRIMARY KEY); {CASCADE}",
        "cascade: table shop.payments: (order_id)",
    ),
    "cascade on a partition": (
        f"{PARTITIONED} CREATE {PARTITION}{INDEX} CREATE TABLE orders (id text PRIMARY KEY);"
        + CASCADE.replace("payments", "part"),
        "cascade: table shop.payments: (order_id)",
    ),
    "dropped cascade": (
        f"{KEYED} CREATE TABLE orders (id text PRIMARY KEY); {CASCADE}"
        f"{ALTER} DROP CONSTRAINT payments_order_id_fkey;",
        None,
    ),
    "trigger with the name of the index": (
        f"{TABLE}{FUNCTION} CREATE TRIGGER u AFTER INSERT ON payments EXECUTE FUNCTION erase();"
        f"{INDEX} DROP INDEX u;",
        MISSING,
    ),
    "index renamed as a table": (
        f"{TABLE}{INDEX} ALTER TABLE IF EXISTS u RENAME TO v; DROP INDEX IF EXISTS v;",
        MISSING,
    ),
    "trigger through a view": (
        f"{KEYED} CREATE VIEW v AS SELECT * FROM payments; {FUNCTION.replace('payments', 'v')}"
        "CREATE FUNCTION erase(int) RETURNS int LANGUAGE sql AS 'SELECT 1';"
        "CREATE VIEW w AS SELECT 1 AS id;"
        "CREATE TRIGGER t INSTEAD OF INSERT ON w FOR EACH ROW EXECUTE FUNCTION erase();",
        "trigger: view w: t",
    ),
    "trigger with dynamic code": (
        KEYED
        + FUNCTION.replace("DELETE FROM payments", "EXECUTE NEW.command")
        + "CREATE TABLE jobs (command text);"
        "CREATE TRIGGER t AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION erase();",
        "trigger: table jobs: t",
    ),
    "table in a comment of a trigger": (
        KEYED
        + FUNCTION.replace("DELETE FROM payments;", "-- as for payments\n")
        + "CREATE TABLE jobs (id int);"
        "CREATE TRIGGER t AFTER INSERT ON jobs EXECUTE FUNCTION erase();",
        None,
    ),
    "collation with a true in its locale": (
        COLLATION.replace("level2", "level2-kn-true") + TABLE + INDEX.replace(")", " COLLATE ci)"),
        COARSE,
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


def dump_database(server, sql):
    url = server.get_url(server.create_database())
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(sql)
    return subprocess.check_output([Programs().postgres_directory / "pg_dump", url], text=True)


@pytest.mark.parametrize(("sql", "expected"), CASES.values(), ids=CASES)
def test_migration_and_its_dump_get_the_same_findings(conform, database_server, sql, expected):
    dump = dump_database(database_server, OUTBOX + sql)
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
        (f"{MYSQL}{ALTER} TRUNCATE PARTITION ALL;", "truncation"),
        (f"{MYSQL}{ALTER} CONVERT TO CHARACTER SET utf8mb4;", "collation"),
        (f"{MYSQL}{ALTER} COMMENT='a' ENGINE=MyISAM;", "durability"),
        (f"{MYSQL}{ALTER} MODIFY order_id nvarchar(9) NOT NULL;", "collation"),
        (f"{MYSQL}{ALTER} MODIFY order_id varchar(9) ASCII NOT NULL;", "option"),
        (f"{MYSQL}{ALTER} MODIFY amount int NOT NULL ON UPDATE now();", "generated-column"),
        (MYSQL.replace("_bin;", "_bin TTL = day + INTERVAL 1 DAY;"), "option"),
        (MYSQL.replace("_bin;", "_bin ROW_FORMAT=DYNAMIC, COMMENT 'a' AUTO_INCREMENT=7;"), None),
        (f"/*M!999999\\- enable the sandbox mode */ {MYSQL}", None),
        (f"{MYSQL} /*M!100100 DROP INDEX order_id ON payments */;", "statement-not-understood"),
        (f"{MYSQL} SET GLOBAL innodb_flush_log_at_trx_commit = 0;", "statement-not-understood"),
        (
            f"{MYSQL} DROP INDEX order_id ON payments;"
            f"CREATE PROCEDURE p() BEGIN IF 1 THEN SELECT 1; END IF; {INDEX} END;",
            "missing-unique-index",
        ),
        (
            f"{MYSQL}{ALTER} ADD CONSTRAINT coupon CHECK (amount > 0);"
            f"{ALTER} DROP CONSTRAINT coupon;",
            "statement-not-understood",
        ),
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
        f"{RELAX} INSERT INTO payments VALUES ('a', relax());",
        "DO $$ BEGIN DROP /* all */ SCHEMA public CASCADE; END $$;",
        "WITH job AS (SELECT cron.schedule('0 0 * * *', 'TRUNCATE payments')) SELECT 1;",
        "UPDATE pg_index SET indisunique = false;",
        "TRUNCATE :table_name;",
        "CREATE EVENT TRIGGER e ON ddl_command_end EXECUTE FUNCTION relax();",
        "CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p;",
        "CREATE SCHEMA other CREATE TABLE payments (order_id text);",
        "CREATE SEQUENCE s MAXVALUE 2 CYCLE;",
        "ALTER DATABASE shop SET default_transaction_isolation = 'read committed';",
        "ALTER ROLE shop SET synchronous_commit = false;",
        "SET default_table_access_method = columnar;",
        "DROP INDEX IF EXISTS ${index};",
        'CREATE TABLE IF NOT EXISTS "Payments" (order_id text);',
        "BEGIN; CREATE INDEX ON payments (amount);",
        "\\connect other",
        "\n--changeset a:2 context:test\nCREATE INDEX ON payments (amount);",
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
        ({"changelog.json": '{"databaseChangeLog": []}'}, 3),
        ({"V2__add.sql": "", "V2__add.sql.conf": "shouldExecute=false"}, 3),
        ({"V2__drop.sql": DROP, "V3_add.sql": ADD}, 3),
        ({"2.up.sql": f"-- Up Migration\n-- Down Migration\n{DROP}"}, 1),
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


@pytest.mark.parametrize(("first", "second", "exit_code"), [("1_a", "2_b", 0), ("a", "b", 3)])
def test_order_of_migrations_needs_numbers(conform, first, second, exit_code):
    Path("migrations").mkdir()
    Path(f"migrations/{first}.sql").write_text(OUTBOX + KEYED + DROP)
    Path(f"migrations/{second}.sql").write_text(ADD)
    assert conform(MODEL, "--sql", "migrations").exit_code == exit_code


def test_linked_directory_of_migrations_is_unverified(conform):
    for name in ("migrations", "common"):
        Path(name).mkdir()
    Path("migrations/V1__create.sql").write_text(OUTBOX + KEYED)
    Path("migrations/common").symlink_to("../common")
    result = conform(MODEL, "--sql", "migrations")
    assert result.list_codes() == ["statement-not-understood: common"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a model's fields have no lengths")
def test_key_that_mysql_truncates_is_reported(conform):
    model = MODEL.replace("{amount: 1}", "{amount: 1}, on_conflict: ignore")
    assert conform(model, sql=MYSQL.replace("order_id text", "order_id char(4)")).exit_code != 0


@pytest.mark.parametrize(
    ("change", "exit_code"),
    [
        ("ADD CHECK (coupon IN ('small', 'large', 'unused'))", 0),
        ("ADD CHECK (coupon IN ('small'))", 1),
        ("ADD CHECK (coupon NOT IN ('unused'))", 0),
        (f"ADD CHECK (coupon = 'small'); {ALTER} DROP CONSTRAINT payments_coupon_check", 0),
    ],
)
def test_check_admits_the_values_of_the_model(conform, database_server, change, exit_code):
    sql = f"{OUTBOX}{KEYED.replace('coupon text', 'coupon varchar(9)')}{ALTER} {change}"
    model = MODEL.replace("optional: string", "optional: [small, large]")
    for text in (sql, dump_database(database_server, sql)):
        assert conform(model, sql=text).exit_code == exit_code


@pytest.mark.parametrize(
    ("sql", "subjects"),
    [
        ("TRUNCATE TABLE other, ONLY payments CASCADE", ["table shop.payments"]),
        ("DO $$ BEGIN TRUNCATE payments; END $$", ["table shop.payments"]),
        ("DO $$ BEGIN DELETE FROM payments; PERFORM 1 WHERE true; END $$", ["table shop.payments"]),
        ("WITH moved AS (DELETE FROM payments RETURNING *) SELECT 1", ["table shop.payments"]),
        (f"DROP TABLE payments; {KEYED}", ["table shop.payments"]),
        (f"{REFERENCE} TRUNCATE tenants CASCADE", ["table shop.payments"]),
        ("DELETE FROM outbox", ["outbox shop.outbox"]),
        ("DELETE FROM payments WHERE amount < 0", []),
    ],
)
def test_migration_that_empties_a_table_is_unverified(conform, sql, subjects):
    codes = conform(MODEL, sql=OUTBOX + KEYED + sql).list_codes()
    assert codes == [f"truncation: {subject}: schema.sql" for subject in subjects]


@pytest.mark.parametrize(("values", "exit_code"), [("'small', 'large'", 0), ("'small', 'old'", 1)])
def test_domain_admits_the_values_of_the_model(conform, database_server, values, exit_code):
    sql = f"CREATE DOMAIN size AS text CHECK (VALUE IN ({values}));"
    sql += OUTBOX + KEYED.replace("coupon text", "coupon size")
    model = MODEL.replace("optional: string", "optional: [small, large]")
    for text in (sql, dump_database(database_server, sql)):
        assert conform(model, sql=text).exit_code == exit_code


@pytest.mark.parametrize("column_type", ["text CHECK (topic IN ({}))", "topic_name"])
@pytest.mark.parametrize(("values", "exit_code"), [("'receipts', 'bills'", 0), ("'bills'", 1)])
def test_outbox_admits_the_topics_of_the_model(conform, column_type, values, exit_code):
    sql = f"CREATE TYPE topic_name AS ENUM ({values});{KEYED}"
    sql += OUTBOX.replace("text", column_type.format(values))
    bindings = "services: {shop: {outboxes: {outbox: {table: outbox, topic_column: topic}}}}"
    codes = conform(MODEL, sql=sql, bindings=bindings).list_codes()
    assert codes == ["values: outbox shop.outbox"] * exit_code


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a model has no foreign keys")
def test_foreign_key_that_rejects_an_insert_is_reported(conform):
    sql = f"{OUTBOX}{KEYED} CREATE TABLE orders (id text PRIMARY KEY);"
    sql += f"{ALTER} ADD FOREIGN KEY (order_id) REFERENCES orders;"
    assert conform(MODEL, sql=sql).exit_code != 0
