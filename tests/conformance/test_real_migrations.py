"""Random migrations give the catalog of the dump of the database that they build, or a finding."""

import contextlib
import os
import subprocess

import psycopg
import pymysql

from retrycheck.conformance.sql.statements import read_catalog
from retrycheck.service.replicated.programs import Programs
from tests.conformance.random_migrations import create_statements
from tests.databases.engines import run_sql

FIRST_SEED = int(os.environ.get("RETRYCHECK_SEED", "0"))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("RETRYCHECK_MODEL_COUNT", "30")))
STATEMENT_COUNT = 40
PREAMBLE = """CREATE DOMAIN required AS text NOT NULL;
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
"""


def describe_tables(path, dialect):
    """Return `None` if a statement is reported as not understood."""
    catalog = read_catalog([path], dialect)
    if catalog.findings:
        return None
    return {
        table.name: {
            "columns": {name: column.is_nullable for name, column in table.columns.items()},
            "indexes": sorted(
                (
                    index.name,
                    index.columns,
                    index.restriction,
                    index.are_nulls_distinct,
                    [
                        bool(catalog.describe_coarse_equality(table, index, c))
                        for c in index.columns
                    ],
                )
                for index in table.list_unique_indexes()
            ),
            "triggers": sorted(item.name for item in table.constraints if item.kind == "trigger"),
            "cascades": sorted(item.columns for item in table.constraints if item.delete_action),
            "is_durable": not table.durability_defect,
        }
        for table in catalog.tables.values()
    }


def apply_statements(connection, statements):
    applied = []
    for statement in statements:
        with contextlib.suppress(psycopg.Error, pymysql.Error):
            run_sql(connection, statement)
            applied.append(f"{statement};\n")
    return "".join(applied)


def compare_sources(directory, dialect, build_database):
    understood_count = 0
    for seed in SEEDS:
        statements = create_statements(seed, dialect == "mysql", STATEMENT_COUNT)
        migrations, dump = build_database(statements)
        (directory / "migrations.sql").write_text(migrations)
        (directory / "dump.sql").write_text(dump)
        expected = describe_tables(directory / "dump.sql", dialect)
        actual = describe_tables(directory / "migrations.sql", dialect)
        assert expected is not None, dump
        assert actual in (None, expected), f"seed {seed}\n{migrations}\n{actual}\n{expected}"
        understood_count += actual is not None
    assert understood_count >= 0.8 * len(SEEDS)


def test_migrations_agree_with_pg_dump(tmp_path, database_server):
    url = database_server.get_url(database_server.create_database())
    command = [Programs().postgres_directory / "pg_dump", "--schema-only", url]

    def build_database(statements):
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(f"DROP SCHEMA public CASCADE; CREATE SCHEMA public; {PREAMBLE}")
            migrations = PREAMBLE + apply_statements(connection, statements)
        return migrations, subprocess.check_output(command, text=True)

    compare_sources(tmp_path, "postgresql", build_database)


def test_migrations_agree_with_the_definitions_that_mysql_shows(tmp_path, mysql_server):
    def build_database(statements):
        with mysql_server.connect() as connection:
            for text in ("DROP DATABASE IF EXISTS shop", "CREATE DATABASE shop", "USE shop"):
                run_sql(connection, text)
            migrations = apply_statements(connection, statements)
            tables = [name for (name,) in run_sql(connection, "SHOW TABLES")]
            rows = [run_sql(connection, f"SHOW CREATE TABLE {name}")[0] for name in tables]
        return migrations, "".join(f"{definition};\n" for _, definition in rows)

    compare_sources(tmp_path, "mysql", build_database)
