"""Spans that real instrumentation records for a handler on PostgreSQL."""

import json
import subprocess
import sys

import pytest

from tests.conformance.support import get_service_environment
from tests.databases.engines import run_sql

MODEL = """\
topics:
  orders: {fields: {id: string}, identity: id}
services:
  shop:
    tables:
      inbox: {key: id}
      stock: {key: sku, columns: {count: int}}
    operations:
      handle:
        subscribe: orders
        steps:
          - isolation: serializable
            transaction:
              - {insert: inbox, key: input.id}
              - {read: stock, key: "'a'", for_update: true, as: item}
              - {update: stock, key: "'a'", set: {count: item.count - 1}}
            on_error: {return: duplicate}
"""
SCHEMA = """\
CREATE TABLE inbox (id text PRIMARY KEY);
CREATE TABLE stock (id serial PRIMARY KEY, sku text NOT NULL UNIQUE, count int NOT NULL);
INSERT INTO stock (sku, count) VALUES ('a', 5);
"""
PROGRAM = """\
import sys
import psycopg
import retrycheck_otel as otel
from opentelemetry import trace
from opentelemetry.exporter.otlp.json.file import FileSpanExporter
from opentelemetry.instrumentation.psycopg import PsycopgInstrumentor
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor

url, schema = sys.argv[1:]
with psycopg.connect(url) as connection:
    connection.execute(schema)
provider = TracerProvider()
provider.add_span_processor(SimpleSpanProcessor(FileSpanExporter()))
trace.set_tracer_provider(provider)
{handler}
for message_id in ("1", "2", "1"):
    with otel.record_delivery("orders", message_id):
        handle_order(message_id)
"""
DRIVER_HANDLER = """\
def handle_order(order_id):
    connection = wrap_connection(psycopg.connect(url, autocommit=True))
    connection.isolation_level = psycopg.IsolationLevel.SERIALIZABLE
    try:
        with connection.transaction(), connection.cursor() as cursor:
            cursor.execute("INSERT INTO inbox (id) VALUES (%s)", [order_id])
            cursor.execute("SELECT count FROM stock WHERE sku = %s FOR UPDATE", ["a"])
            (count,) = cursor.fetchone()
            cursor.execute("UPDATE stock SET count = %s WHERE sku = 'a'", [count - 1])
    except psycopg.errors.UniqueViolation:
        pass
"""
ORM_HANDLER = """\
import sqlalchemy as sa
from sqlalchemy import orm

class Base(orm.DeclarativeBase): ...
class Inbox(Base):
    __tablename__ = "inbox"
    id = sa.Column(sa.Text, primary_key=True)
class Stock(Base):
    __tablename__ = "stock"
    id = sa.Column(sa.Integer, primary_key=True)
    sku, count = sa.Column(sa.Text), sa.Column(sa.Integer)

engine = sa.create_engine(url.replace(":", "+psycopg:", 1), isolation_level="SERIALIZABLE")
otel.trace_engine(engine)

def handle_order(order_id):
    try:
        with orm.Session(engine) as session, session.begin():
            session.add(Inbox(id=order_id))
            session.scalars(sa.select(Stock).filter_by(sku="a").with_for_update()).one().count -= 1
    except sa.exc.IntegrityError:
        pass
"""
STOCK = "PsycopgInstrumentor().instrument(enable_commenter=True)\n"
WRAPPER = 'wrap_connection = lambda connection: otel.TracedConnection(connection, "postgresql")\n'
HANDLERS = {
    "helper": (WRAPPER + DRIVER_HANDLER, []),
    "helper_and_stock": (STOCK + WRAPPER + DRIVER_HANDLER, []),
    "driver_keywords": (
        WRAPPER
        + DRIVER_HANDLER.replace("[order_id]", "params=[order_id]").replace(
            "cursor.fetchone()", "next(cursor)"
        ),
        [],
    ),
    "orm": (ORM_HANDLER, []),
    "stock": (STOCK + "wrap_connection = lambda c: c\n" + DRIVER_HANDLER, ["transactions: shop"]),
}


@pytest.mark.parametrize("name", HANDLERS)
def test_handler_conforms(conform, database_server, name):
    handler, expected = HANDLERS[name]
    url = database_server.get_url(database_server.create_database())
    command = [sys.executable, "-c", PROGRAM.format(handler=handler), url, SCHEMA]
    traces = subprocess.check_output(command, env=get_service_environment(), text=True)
    result = conform(MODEL, sql=SCHEMA, traces=traces)
    assert result.list_codes() == expected, result.output
    assert "3 attempts" in result.output


SECOND_WRITE = '''"UPDATE stock SET count = 0 WHERE sku = 'a' RETURNING id"'''
INSERT = 'cursor.execute("INSERT INTO inbox (id) VALUES (%s)", [order_id])'
PLAIN_HANDLER = WRAPPER + DRIVER_HANDLER.replace(", autocommit=True", "").replace(
    "connection.transaction()", "connection"
)
DRIFTS = {
    "engine_in_autocommit": ORM_HANDLER.replace("SERIALIZABLE", "AUTOCOMMIT"),
    "commit_through_cursor": PLAIN_HANDLER.replace(INSERT, f"{INSERT}; cursor.connection.commit()"),
    "chained_execute": PLAIN_HANDLER.replace(INSERT, f"{INSERT}.execute({SECOND_WRITE})"),
    "closed_in_block": PLAIN_HANDLER.replace(
        "[count - 1])", "[count - 1]); cursor.close(); connection.close()"
    ),
    "several_rows": PLAIN_HANDLER.replace(
        INSERT,
        INSERT.replace("execute", "executemany").replace(
            "[order_id]", "[[order_id], [f'{order_id}b']]"
        ),
    ),
    "stream": PLAIN_HANDLER.replace(INSERT, f"{INSERT}; list(cursor.stream({SECOND_WRITE}))"),
}


@pytest.mark.parametrize(
    ("handler", "exit_code"),
    [(PLAIN_HANDLER, 0), *((text, 3 if "engine" in name else 1) for name, text in DRIFTS.items())],
    ids=["control", *DRIFTS],
)
def test_helper_records_each_commit_and_write(conform, database_server, handler, exit_code):
    url = database_server.get_url(database_server.create_database())
    command = [sys.executable, "-c", PROGRAM.format(handler=handler), url, SCHEMA]
    traces = subprocess.check_output(command, env=get_service_environment(), text=True)
    assert conform(MODEL, sql=SCHEMA, traces=traces).exit_code == exit_code


@pytest.mark.parametrize("handler", [WRAPPER + DRIVER_HANDLER, ORM_HANDLER], ids=["block", "orm"])
def test_helper_records_a_commit_that_fails(conform, database_server, handler):
    schema = SCHEMA + "ALTER TABLE inbox ADD FOREIGN KEY (id) REFERENCES stock (sku) "
    schema += "INITIALLY DEFERRED;"
    handler = handler.replace("UniqueViolation", "IntegrityError")
    url = database_server.get_url(database_server.create_database())
    command = [sys.executable, "-c", PROGRAM.format(handler=handler), url, schema]
    traces = subprocess.check_output(command, env=get_service_environment(), text=True)
    model = MODEL.replace("on_error: {return: duplicate}", "")
    assert "can only fail" in conform(model, sql=schema, traces=traces).get_mismatch()


MYSQL_PROGRAM = """\
import json
import sys
import pymysql
import retrycheck_otel as otel
from opentelemetry import trace
from opentelemetry.exporter.otlp.json.file import FileSpanExporter
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor

provider = TracerProvider()
provider.add_span_processor(SimpleSpanProcessor(FileSpanExporter()))
trace.set_tracer_provider(provider)
connection = otel.TracedConnection(pymysql.connect(**json.loads(sys.argv[1])), "mysql")
for _ in range(2):
    with otel.record_delivery("orders", "1"):
        connection.cursor().execute("DELETE FROM items WHERE part = %s", [7])
        exec(sys.argv[2])
        connection.cursor().execute("DELETE FROM history WHERE part = %s", [7])
        connection.commit()
"""
MYSQL_MODEL = """\
topics: {orders: {fields: {id: string}, identity: id}}
services:
  shop:
    tables: {items: {key: part}, history: {key: part}}
    operations:
      handle:
        subscribe: orders
        steps:
          isolation: mysql_repeatable_read
          transaction: [{delete: items, key: input.id}, {delete: history, key: input.id}]
"""


@pytest.mark.parametrize(
    ("code", "exit_code"),
    [
        ("pass", 0),
        ("connection.begin()", 1),
        ("connection.autocommit(True); connection.autocommit(False)", 1),
        ("connection.close(); connection.connect()", 1),
        ("connection.ping(True)", 0),
        ("connection._sock.shutdown(2); connection.ping(True)", 1),
        ("connection.query('COMMIT')", 3),
    ],
)
def test_helper_records_the_implicit_commits_of_mysql(conform, mysql_server, code, exit_code):
    with mysql_server.connect() as connection:
        address = {"host": connection.host, "port": connection.port, "ssl_disabled": True}
        for table in ("items", "history"):
            run_sql(connection, f"REPLACE INTO {table} (part, number, amount) VALUES (7, 1, 1)")
    options = json.dumps(address | {"user": "root", "database": "schedules"})
    command = [sys.executable, "-c", MYSQL_PROGRAM, options, code]
    traces = subprocess.check_output(command, env=get_service_environment(), text=True)
    assert '"schedules"' in traces
    assert conform(MYSQL_MODEL, traces=traces).exit_code == exit_code
