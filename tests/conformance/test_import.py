import random
import re
from pathlib import Path

import pytest
import yaml

from retrycheck.cli.main import main
from tests.conformance.support import (
    EXAMPLE_DIRECTORY,
    SERVER,
    Span,
    create_call,
    create_delivery,
    create_query,
    encode_traces,
)
from tests.conformance.test_constructs import DOCUMENT, SCHEMA


class DraftLoader(yaml.SafeLoader):
    pass


DraftLoader.add_constructor("!TODO", lambda loader, node: "TODO")


@pytest.fixture
def run_import(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)

    def draft_model(*arguments, **sources):
        for option, text in sources.items():
            Path(option).write_text(text)
            arguments += (f"--{option}", option)
        assert main(["import", "--service", "shop", "--output", "out", *map(str, arguments)]) == 0
        capsys.readouterr()
        return yaml.load(Path("out/shop.yaml").read_text(), DraftLoader)

    return draft_model


def list_steps(draft):
    (operation,) = draft["services"]["shop"]["operations"].values()
    return operation["steps"]


def test_draft_does_not_load_and_each_todo_is_an_error(run_import, capsys):
    run_import(sql=SCHEMA, asyncapi=DOCUMENT)
    todo_count = Path("out/shop.yaml").read_text().count("!TODO")
    assert main(["check", "out"]) == 2
    assert capsys.readouterr().err.count("the draft has a TODO") == todo_count == 7


def test_tables_and_topics_come_from_the_sources(run_import):
    sql = """\
CREATE TABLE a (id serial PRIMARY KEY, "order id" text NOT NULL UNIQUE, n int, data jsonb NOT NULL);
CREATE TABLE b (id text PRIMARY KEY, code text NOT NULL UNIQUE, x int NOT NULL);
CREATE UNIQUE INDEX one_open ON b (x) WHERE code = 'open';
CREATE TABLE c (line text NOT NULL);
CREATE TABLE alembic_version (version_num text);
"""
    draft = run_import(sql=sql, asyncapi=DOCUMENT.replace("sku: {}", "sku: {type: string}"))
    assert draft["services"]["shop"]["tables"] == {
        "a": {"key": "order_id", "columns": {"n": {"optional": "int"}, "data": "TODO"}},
        "b": {
            "key": "id",
            "columns": {"code": "string", "x": "int"},
            "initial": "TODO",
            "unique_indexes": {"b_code_key": "code", "one_open": "TODO"},
        },
        "c": {"key": "TODO", "unique": False, "columns": {"line": "string"}},
    }
    assert draft["topics"]["orders"] == {
        "fields": {"id": "TODO"},
        "identity": "TODO",
        "messages": {"Create": {"sku": "string"}, "Cancel": {"reason": "TODO"}},
    }
    bindings = yaml.safe_load(Path("out/.shop.bindings.yaml").read_text())
    expected = {"a": {"surrogate_key": "id", "columns": {"order_id": "order id"}}}
    assert bindings == {"services": {"shop": {"tables": expected}}}


def test_request_gets_its_fields_from_openapi_and_its_steps_from_its_route(run_import):
    attempt = Span("POST /redemptions", SERVER, {}, (create_call("k", peer=""),))
    draft = run_import(
        "--openapi", EXAMPLE_DIRECTORY / "openapi.yml", traces=encode_traces(attempt)
    )
    operation = draft["services"]["shop"]["operations"]["redeem"]
    fields = {"request_id": "string", "customer_id": "string", "points": "int"}
    assert operation["request"] == {"fields": fields, "identity": "TODO"}
    assert [(step["call"], step["key"]) for step in operation["steps"]] == [
        ("post_psp_test", "TODO")
    ]
    assert draft["externals"]["post_psp_test"]["idempotency"] == "TODO"


def test_step_that_all_paths_have_is_drafted_once(run_import):
    insert, delete = "INSERT INTO seen (id) VALUES (?)", "DELETE FROM legs WHERE id = ? AND leg = ?"
    attempts = [(insert, create_call(), delete), (create_call(), delete, delete, delete)]
    traces = encode_traces(*(create_delivery(*attempt) for attempt in attempts))
    steps = list_steps(run_import(sql=SCHEMA, traces=traces))
    assert [next(iter(step)) for step in steps] == ["if", "call", "for_each"]


def test_what_is_not_understood_is_a_todo(run_import):
    attempts = [("CALL pay()", create_call()), (create_call(status=500), create_call())]
    traces = encode_traces(*(create_delivery(*attempt) for attempt in attempts))
    draft = run_import(sql=SCHEMA + "CALL migrate()", traces=traces)
    assert draft["x-sql"] == {"statements": "TODO"}
    assert (list_steps(draft)[0], list_steps(draft)[-1]) == ({"let": "TODO"}, "TODO")


def test_existing_draft_is_not_overwritten(run_import, capsys):
    run_import(sql=SCHEMA)
    Path("out/shop.yaml").write_text("edited")
    assert main(["import", "--service", "shop", "--output", "out", "--sql", "sql"]) == 2
    assert "already exists" in capsys.readouterr().err
    assert Path("out/shop.yaml").read_text() == "edited"


def create_random_attempt(generator):
    statements = [
        template.format(table)
        for table in "abc"
        for template in (
            "INSERT INTO {} (id) VALUES (?)",
            "DELETE FROM {} WHERE id = ?",
            "SELECT * FROM {} WHERE id = ? FOR UPDATE",
        )
    ]
    children = []
    for _ in range(generator.randint(1, 4)):
        body = generator.sample(statements, generator.randint(1, 3))
        level = generator.choice(["", "", " ISOLATION LEVEL SERIALIZABLE"])
        transaction = [f"BEGIN{level}", *map(create_query, body), "COMMIT"]
        children += generator.choice([transaction, transaction, [create_call()]])
    return create_delivery(*children)


@pytest.mark.parametrize("seed", range(25))
def test_traces_are_paths_of_their_own_draft(run_import, conform, seed):
    generator = random.Random(seed)
    traces = encode_traces(*(create_random_attempt(generator) for _ in range(1 + seed % 5)))
    sql = "".join(f"CREATE TABLE {table} (id text PRIMARY KEY);" for table in "abc")
    run_import(sql=sql, traces=traces)
    answers = {
        "fields": "{id: string, items: {list_of: unique}}",
        "identity": "id",
        "idempotency": "none",
        "once_per": "step",
        "delivery": "at_least_once",
        "key": "input.id",
        "values": "{}",
        "if": "expired()",
        "for_each": "input.items",
    }
    draft = re.sub(r"\n *key: !TODO 'the key, or.*", "", Path("out/shop.yaml").read_text())
    model = re.sub(r"(\w+): !TODO .*", lambda match: f"{match[1]}: {answers[match[1]]}", draft)
    assert conform(model, sql=sql, traces=traces).list_codes("mismatch") == []


def test_field_with_other_values_in_each_message_gives_a_draft_that_conforms(run_import):
    document = DOCUMENT.replace("sku: {}", "sku: {enum: [a]}").replace("reason", "sku")
    document = document.replace("sku: {}", "sku: {enum: [b]}").replace(
        "id: {}", "id: {type: string}"
    )
    document += (
        "          - {name: Ping, payload: {required: [id], properties: {id: {type: string}}}}"
    )
    draft = run_import(asyncapi=document)
    draft["topics"]["orders"]["identity"] = "id"
    draft["services"]["shop"]["operations"]["on_orders"]["steps"] = []
    del draft["runtime"]
    Path("out/shop.yaml").write_text(yaml.safe_dump(draft))
    assert main(["conform", "out", "--asyncapi", "asyncapi"]) == 0
