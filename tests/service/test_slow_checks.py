"""A run waits for a slow check only if its own edit changed that check."""

import json

import pytest

from retrycheck.schema.options import RunOptions
from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.cluster import run_command, wait_until
from tests.support.models import REPOSITORY_ROOT

HOT_TEXT = (REPOSITORY_ROOT / "benchmarks" / "hot_operation.yaml").read_text()
# Without these layers, the search of the hot operation takes hours.
OPTIONS = ("--no-rules", "--no-solver", "--no-reductions", "--format=json")
SHORTEN_THRESHOLD = """
from retrycheck.service import slow_checks

slow_checks.SLOW_CHECK_SECONDS = 0.5
"""
REMOVE_FINDING_LIMIT = """
from retrycheck.checker import layers

layers._DISPROVEN_LIMITS = layers.FULL_LIMITS
"""
# The selection also starts the checks of other operations, which can have counterexamples too.
LOG_INTERIM_RESULT = """
import pathlib
from retrycheck.cluster.scheduling.scheduler import Scheduler

handle_outcome = Scheduler._handle_outcome

def log_interim_result(self, worker, check, outcome):
    handle_outcome(self, worker, check, outcome)
    goal = check.interim_result and check.interim_result.get_counterexample().goal
    if goal and (goal.operation, goal.property) == ("payouts.work", "idempotency"):
        pathlib.Path({path!r}).touch()

Scheduler._handle_outcome = log_interim_result
"""
DUPLICATING_TEXT = """
externals: {mailer: {idempotency: none, once_per: step}}
services:
  mail:
    operations:
      send:
        request: {fields: {id: string}, identity: id}
        steps: [{call: mailer}]
        bounds: {inputs: 2, concurrency: 2, retries: 1, redeliveries: 1}
runtime: {operations: {mail.send: {delivery: at_least_once}}}
"""


@pytest.fixture
def submit(sqlite_deployment, tmp_path):
    server = sqlite_deployment.start_server(prelude=SHORTEN_THRESHOLD)
    sqlite_deployment.start_workers(server)
    environment = {"RETRYCHECK_SERVER": server.url, "RETRYCHECK_TOKEN": sqlite_deployment.token}

    def submit(base_texts, texts, *options):
        for name, contents in (("base", base_texts), ("edit", texts)):
            (tmp_path / name).mkdir(exist_ok=True)
            (tmp_path / name / "model.yaml").write_text("\n---\n".join(contents))
        arguments = ("submit", tmp_path / "edit", "--base", tmp_path / "base", *OPTIONS, *options)
        result = run_command(*arguments, environment=environment)
        return result.returncode, json.loads(result.stdout)

    submit.client = sqlite_deployment.create_client(server)
    return submit


def list_reasons(report):
    return [item["reason"] for item in report["obligations"] if item["cause"] == "deadline"]


def test_gate_decides_an_edit_while_the_base_runs_a_slow_check(submit):
    exit_code, report = submit([HOT_TEXT], [HOT_TEXT, DUPLICATING_TEXT])
    assert exit_code == 1
    assert {change["id"].partition("/")[0] for change in report["comparison"]["changes"]} == {
        "mail.send",
        "mailer",
    }
    assert {"did not wait" in reason for reason in list_reasons(report)} == {True}
    stand_in, _, base = submit.client.iter_runs(limit=3)
    assert (stand_in.submitter, stand_in.state, base.state) == ("retrycheck", "finished", "running")


def test_run_waits_for_a_slow_check_that_its_edit_adds(submit):
    exit_code, report = submit([DUPLICATING_TEXT], [DUPLICATING_TEXT, HOT_TEXT], "--deadline=8")
    assert exit_code == 4
    assert {"within the deadline" in reason for reason in list_reasons(report)} == {True}


def test_cancelled_run_reports_the_counterexample_that_a_worker_has_found(
    sqlite_deployment, tmp_path
):
    log_path = tmp_path / "interim"
    server = sqlite_deployment.start_server(prelude=LOG_INTERIM_RESULT.format(path=str(log_path)))
    sqlite_deployment.start_workers(server, prelude=REMOVE_FINDING_LIMIT)
    client = sqlite_deployment.create_client(server)
    path = BUG_DIRECTORY.with_name("checker") / "payout_with_tested_counter.yaml"
    options = RunOptions(select=("payouts.work/idempotency",))
    run_id = client.submit_run({"model.yaml": path.read_bytes()}, options, 600).id
    wait_until(log_path.exists)
    client.cancel_run(run_id)
    (obligation,) = json.loads(client.wait_for_report(run_id))["obligations"]
    assert (obligation["verdict"], obligation["check_cause"]) == ("disproven", "cancelled")
