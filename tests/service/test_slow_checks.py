"""A run waits for a slow check only if its own edit changed that check."""

import itertools
import json

import pytest

from retrycheck.schema.options import RunOptions
from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.cluster import get_metric, kill_process_tree, run_command, wait_until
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
LOG_NOTICE = """
import pathlib
from retrycheck.service.peer_checks import PeerChecks

record_notice = PeerChecks.record_notice

def log_notice(self, task_keys):
    record_notice(self, task_keys)
    if task_keys:
        pathlib.Path({path!r}).touch()

PeerChecks.record_notice = log_notice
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
    wait_until(lambda: len(list(submit.client.iter_runs(limit=9))) == 4)
    *own_runs, _, base = submit.client.iter_runs(limit=4)
    # The stand-in has ended, and the long run goes on.
    assert {(run.submitter, run.has_ended) for run in own_runs} == {
        ("retrycheck", True),
        ("retrycheck", False),
    }
    assert base.state == "running"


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


def test_slow_check_runs_on_one_server_until_that_one_abandons_it(sqlite_deployment, tmp_path):
    notice_path = tmp_path / "notice"
    prelude = LOG_NOTICE.format(path=str(notice_path))
    first, second = (sqlite_deployment.start_server(prelude=prelude) for _ in range(2))
    sqlite_deployment.start_workers(first, second)
    for server in (first, second):
        wait_until(lambda url=server.url: get_metric(url, "retrycheck_servers") == 2)
        wait_until(lambda url=server.url: get_metric(url, "retrycheck_pool_workers") == 2)
    options = RunOptions(
        select=("*/idempotency",), use_rules=False, use_solver=False, use_reductions=False
    )

    def submit_run(server, comment):
        files = {"model.yaml": f"{HOT_TEXT}# {comment}\n".encode()}
        return sqlite_deployment.create_client(server).submit_run(files, options=options).id

    def count_checks(server):
        return get_metric(server.url, "retrycheck_pool_unfinished_checks")

    run_id = submit_run(first, "first")
    wait_until(notice_path.exists)
    owner, other = sorted((first, second), key=count_checks, reverse=True)
    # A server claims the runs that it accepts, unless a heartbeat was slow just then.
    comments = itertools.count()
    run_ids = [run_id]
    while not get_metric(other.url, "retrycheck_active_runs"):
        run_ids.append(submit_run(other, next(comments)))
    wait_until(lambda: get_metric(other.url, "retrycheck_deferred_checks"))
    kill_process_tree(owner.process.pid)
    client = sqlite_deployment.create_client(other)
    wait_until(lambda: client.get_status(run_ids[-1]).progress.state_count)
