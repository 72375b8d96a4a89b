"""A history of migrations, and a dump of the database that they built, give the same catalog.

mysqldump.sql is the output of `mysqldump --routines --add-drop-trigger --databases` of MySQL 9
after the migrations in mysql/.
"""

import subprocess
import sys
from pathlib import Path

import psycopg
import pytest

from retrycheck.conformance.sql.statements import read_catalog
from retrycheck.service.replicated.programs import Programs

DIRECTORY = Path(__file__).parent / "migrations"
ALEMBIC_ENVIRONMENT = """\
from alembic import context

context.configure(dialect_name=context.get_x_argument()[0], literal_binds=True)
with context.begin_transaction():
    context.run_migrations()
"""
ALEMBIC_REVISION = """\
import sqlalchemy as sa
from alembic import op

revision, down_revision = "1", None


def upgrade():
    op.create_table(
        "charges",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("reference", sa.String(40)),
        sa.Column("state", sa.Enum("new", "paid", name="state"), nullable=False),
        sa.UniqueConstraint("reference", "state", name="by_state"),
    )
    op.drop_constraint("by_state", "charges", type_="unique")
    op.rename_table("charges", "payments")
    op.alter_column(
        "payments", "reference", new_column_name="order_id", nullable=False,
        existing_type=sa.String(40)
    )
    op.add_column("payments", sa.Column("amount", sa.BigInteger))
    op.create_index("by_order", "payments", ["order_id"], unique=True)
"""
MODEL = """\
services:
  shop:
    tables:
      payments: {key: order_id, columns: {state: [new, paid], amount: {optional: int}}}
"""


def describe_catalog(path):
    catalog = read_catalog([path], None)
    assert [finding.subject + finding.message for finding in catalog.findings] == []
    return {
        table.name: {
            "columns": {
                name: (
                    column.is_nullable,
                    column.is_generated,
                    set(catalog.get_type(column).literals),
                )
                for name, column in table.columns.items()
            },
            "indexes": {
                (*index.columns, index.restriction, index.are_nulls_distinct)
                for index in table.list_unique_indexes()
            },
            "triggers": [item.name for item in table.constraints if item.kind == "trigger"],
            "is_durable": not table.durability_defect,
        }
        for table in catalog.tables.values()
    }


@pytest.mark.parametrize("options", [[], ["--clean", "--create", "--inserts"]])
def test_pg_dump_agrees_with_the_migrations_and_the_database(tmp_path, database_server, options):
    url = database_server.get_url(database_server.create_database())
    with psycopg.connect(url, autocommit=True) as connection:
        for path in sorted((DIRECTORY / "postgresql").iterdir()):
            connection.execute(path.read_text())
        index_counts = connection.execute(
            "SELECT relname, count(*) FROM pg_index JOIN pg_class ON oid = indrelid "
            "WHERE (indisunique OR indisexclusion) AND relkind IN ('r', 'p') AND oid > 16383 "
            "GROUP BY relname"
        ).fetchall()
    program = Programs().postgres_directory / "pg_dump"
    subprocess.run([program, *options, "--file", tmp_path / "dump.sql", url], check=True)
    tables = describe_catalog(DIRECTORY / "postgresql")
    assert describe_catalog(tmp_path / "dump.sql") == tables
    assert {name: len(table["indexes"]) for name, table in tables.items()} == dict(index_counts)


def test_mysqldump_agrees_with_the_migrations():
    tables = describe_catalog(DIRECTORY / "mysql")
    assert describe_catalog(DIRECTORY / "mysqldump.sql") == tables
    assert sorted(tables) == ["customers", "log", "old_orders", "orders"]


@pytest.mark.parametrize("dialect", ["postgresql", "mysql"])
def test_sql_of_alembic_conforms(conform, dialect):
    Path("versions").mkdir()
    Path("alembic.ini").write_text("[alembic]\nscript_location = .\n")
    Path("env.py").write_text(ALEMBIC_ENVIRONMENT)
    Path("versions/1.py").write_text(ALEMBIC_REVISION)
    command = [sys.executable, "-m", "alembic", "-x", dialect, "upgrade", "head", "--sql"]
    sql = subprocess.check_output(command, text=True)
    if dialect == "mysql":
        assert conform(MODEL, sql=sql).list_codes() == ["collation: table shop.payments: order_id"]
        sql += "ALTER TABLE payments CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin;"
    result = conform(MODEL, sql=sql)
    assert (result.exit_code, result.list_codes("mismatch", "unverified", "note")) == (0, [])
    assert conform(MODEL, sql=sql.replace("UNIQUE INDEX", "INDEX")).exit_code == 1
