"""What the commands write beside a report, and what they keep out of their messages."""

import json
import os
import subprocess

import pytest

from retrycheck.service.storage.postgres import PostgresSession
from retrycheck.service.storage.transactions import StoreError
from tests.support.cluster import COMMAND
from tests.support.reports import CORPUS_DIRECTORY, render_corpus_model, render_files, write_report
from tests.support.runs import run_command

MODEL_PATH = CORPUS_DIRECTORY / "increment_at_least_once.yaml"
CALLING_MODEL = b"""
externals: {psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}}
services:
  shop:
    operations:
      order:
        request: {fields: {id: string}, identity: id}
        steps: {call: billing.charge, values: {id: input.id}}
  billing:
    operations:
      charge:
        request: {fields: {id: string}, identity: id}
        steps:
          - {call: psp, key: input.id, as: result}
          - {if: result.outcome == declined, then: {return: ok, abandoned: true}}
"""


@pytest.mark.parametrize("command", ["check", "submit"])
def test_closed_pipe_for_both_streams_keeps_the_exit_code(cluster, command):
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as pipe:
        environment = os.environ | cluster.get_environment()
        arguments = [*COMMAND, command, MODEL_PATH]
        assert subprocess.call(arguments, stdout=pipe, stderr=pipe, env=environment) == 1


@pytest.mark.parametrize("password", ["se@cret", "se/cret", "12/cret", "se%cret", "se?a/cret"])
def test_store_url_with_an_unescaped_password_is_refused_without_it(password):
    with pytest.raises(StoreError, match="invalid PostgreSQL URL") as caught:
        PostgresSession(f"postgresql://user:{password}@127.0.0.1/store")
    assert "cret" not in str(caught.value)


def test_password_in_a_server_url_is_in_no_message_and_no_link(cluster):
    for password, expected_code in (("secret", 1), ("secret/", 2)):
        url = cluster.urls[0].replace("://", f"://user:{password}@")
        arguments = ("submit", MODEL_PATH, "--server", url, "--format=markdown")
        result = run_command(*arguments, environment=cluster.get_environment())
        assert (result.returncode, "secret" in result.stdout + result.stderr) == (
            expected_code,
            False,
        )


def test_proof_of_a_caller_lists_the_abandoned_mark_of_its_callee(tmp_path):
    report_json = render_files({"a.yaml": CALLING_MODEL}, select=("shop.order/recoverability",))
    assert write_report(tmp_path / "out", report_json) == 0
    assert "trusts: `abandoned` on return (a.yaml:15" in (tmp_path / "out").read_text()


def test_audit_refutes_a_proof_whose_dependency_fails(tmp_path):
    report = json.loads(render_corpus_model("atomic_callee_not_atomic"))
    (blocked,) = (item for item in report["obligations"] if item["cause"] == "dependency")
    blocked |= {"verdict": "proven", "cause": None, "dependencies": [], "blockers": []}
    report["checker_version"] = "other"
    (tmp_path / "report.json").write_text(json.dumps(report))
    model_path = CORPUS_DIRECTORY / "atomic_callee_not_atomic.yaml"
    result = run_command("audit", tmp_path / "report.json", model_path, "--jobs=1")
    assert result.returncode == 1
    assert f"refuted   {blocked['id']}: with its dependencies it is unknown" in result.stdout


def test_violated_final_state_names_the_line_of_its_table(tmp_path):
    (path := tmp_path / "model.yaml").write_text("""services:
  billing:
    tables:
      rows: {key: id, columns: {is_done: bool}, initial: absent, final_state: row.is_done}
    operations:
      open:
        request: {fields: {id: string}, identity: id}
        steps: {insert: rows, key: input.id, values: {is_done: false}, on_conflict: ignore}
""")
    assert "= table: model.yaml:4:7" in run_command("check", path.name, cwd=tmp_path).stdout
