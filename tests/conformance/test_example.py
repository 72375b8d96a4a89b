"""The example service runs on PostgreSQL and Redis, unchanged and with each seeded drift."""

import json
import shutil
import subprocess
import sys

import pytest

from retrycheck.cli.main import main
from tests.conformance.support import EXAMPLE_DIRECTORY, Result, get_service_environment

SCHEMA = "migrations/V1__create_tables.sql"
PUBLISH = 'add_to_outbox(database, "payments", order["order_id"])'
KEY = '{"Idempotency-Key": order["order_id"]}'
HANDLE = "self._handlers[topic](message)\n"
ACKNOWLEDGE = (
    "            with otel.record_acknowledgement():\n"
    "                self._broker.xack(topic, GROUP, message_id)\n"
)
DELETE = '                database.execute("DELETE FROM outbox WHERE id = %s", [row_id])\n'
RELAY = "                with otel.record_publish(topic):\n"
# The file, its replacements, and the subject and a part of the message of the mismatch.
DRIFTS = {
    "publish_after_commit": (
        "billing.py",
        {PUBLISH: f"database.commit(); {PUBLISH}"},
        ("billing.charge: insert outbox", "has ended a transaction that the model continues"),
    ),
    "publish_without_outbox": (
        "billing.py",
        {PUBLISH: 'with otel.record_publish("payments"): self._broker.xadd("payments", {"a": 1})'},
        ("billing.charge: publish payments", "publishes directly"),
    ),
    "new_call": (
        "billing.py",
        {PUBLISH: f'{PUBLISH}; requests.post(self._provider_url + "/emails", json=order)'},
        ("billing.charge: call POST 127.0.0.1", "can only commit"),
    ),
    "no_row_lock": (
        "billing.py",
        {"%(customer_id)s FOR UPDATE": "%(customer_id)s"},
        ("billing.redeem: read accounts", "It has no lock, and the model FOR UPDATE"),
    ),
    "no_provider_key": ("billing.py", {KEY: "{}"}, ("billing.charge: call psp", "sends no key")),
    "random_provider_key": (
        "billing.py",
        {KEY: '{"Idempotency-Key": __import__("uuid").uuid4().hex}'},
        ("billing.charge: call psp", "Two attempts of one input used different keys"),
    ),
    "provider_key_of_customer": (
        "billing.py",
        {KEY: KEY.replace("order_id", "customer_id")},
        ("billing.charge: call psp", "different (order_id) used the same key"),
    ),
    "swallowed_error": (
        "billing.py",
        {"response.raise_for_status()": "pass"},
        ("billing.charge: insert payments", "can only fail"),
    ),
    "no_isolation": (
        "billing.py",
        {"database.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ": "pass"},
        ("billing.cancel: read payments", "read_committed, and snapshot in the model"),
    ),
    "ignored_duplicate": (
        "billing.py",
        {"if insertion.rowcount:": "if True:"},
        ("billing.charge: update accounts", "can only commit"),
    ),
    "increment_from_earlier_value": (
        "billing.py",
        {"points = points + %s": "points = %s"},
        ("billing.charge: update accounts", "The model computes points from the row"),
    ),
    "early_acknowledgement": (
        "billing.py",
        {f"            {HANDLE}{ACKNOWLEDGE}": f"{ACKNOWLEDGE}            {HANDLE}"},
        ("billing.charge: acknowledge", "can only call psp"),
    ),
    "relay_deletes_first": (
        "billing.py",
        {
            DELETE: "",
            RELAY: f"{DELETE}                database.commit()\n{RELAY}",
        },
        ("billing: relay", "before the broker has confirmed it"),
    ),
    "wider_unique_index": (
        SCHEMA,
        {"UNIQUE (order_id)": "UNIQUE (order_id, status)"},
        ("table billing.payments: (order_id)", "is on (order_id, status)"),
    ),
    "nullable_key": (
        SCHEMA,
        {"order_id    text NOT NULL": "order_id    text"},
        ("table billing.payments: order_id", "rows with null never conflict"),
    ),
}
# docs/conformance.md names these as drifts that no trace shows.
INVISIBLE_DRIFTS = {
    "wrong_comparison": {'points < request["points"]': 'points + 10 < request["points"]'},
    "wrong_amount": {'(points - request["points"],': "(points - 1,"},
}


@pytest.fixture
def run_example(tmp_path, monkeypatch, capsys, database_server, redis_url):
    directory = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "example")
    monkeypatch.chdir(directory)

    def run_with_drift(file_name, replacements):
        text = (directory / file_name).read_text()
        for old, new in replacements.items():
            assert text.count(old) == 1, old
            text = text.replace(old, new)
        (directory / file_name).write_text(text)
        database_url = database_server.get_url(database_server.create_database())
        command = [sys.executable, "record_traces.py", database_url, redis_url]
        traces = subprocess.check_output(command, env=get_service_environment())
        (directory / "traces.jsonl").write_bytes(traces)
        sources = "--sql migrations --asyncapi asyncapi.yml --traces traces.jsonl"
        exit_code = main(f"conform model {sources} --bindings bindings.yml --format json".split())
        return Result(exit_code, *capsys.readouterr())

    return run_with_drift


def test_service_conforms_to_its_proven_model(run_example, capsys):
    result = run_example("billing.py", {})
    assert (result.exit_code, result.list_findings("mismatch", "unverified", "note")) == (0, [])
    assert "19 of 19 steps and branches observed" in json.loads(result.output)["summaries"][-1]
    assert main(["check", "model", "--jobs", "1"]) == 0
    assert "0 disproven, 0 unknown, 10 proven" in capsys.readouterr().out


@pytest.mark.parametrize("name", DRIFTS)
def test_drift_is_a_mismatch(run_example, name):
    file_name, replacements, (subject, message) = DRIFTS[name]
    result = run_example(file_name, replacements)
    findings = [item for item in result.list_findings("mismatch") if subject in item["subject"]]
    assert result.exit_code == 1
    assert any(message in item["message"] for item in findings), result.output
    assert all(item["model_location"] and item["source_location"] for item in findings)


def test_removed_guard_leaves_its_branch_unobserved(run_example):
    result = run_example("billing.py", {'if status == "paid":': "if True:"})
    assert result.list_codes() == ["unobserved: billing.cancel: `payment.status == paid` is false"]
    assert result.exit_code == 3


class UnreportedDriftError(Exception):
    pass


@pytest.mark.xfail(
    strict=True, raises=UnreportedDriftError, reason="no span has the values of a row"
)
@pytest.mark.parametrize("name", INVISIBLE_DRIFTS)
def test_drift_of_a_value_is_reported(run_example, name):
    if run_example("billing.py", INVISIBLE_DRIFTS[name]).exit_code == 0:
        raise UnreportedDriftError
