"""Flows and effects that need a search of several services. The labels are model-labelled."""

import json
from pathlib import Path

import pytest

from retrycheck.report.reading import LazyReport
from tests.support.cases import list_mismatches
from tests.support.intent_models import FLOW, build_files, create_publisher, create_service
from tests.support.models import load_path
from tests.support.reports import FORMATS, render_files, write_report
from tests.support.runs import InlineExecutor, get_obligations, run_command, run_model

DIRECTORY = Path(__file__).with_name("flows")
PATHS = sorted(DIRECTORY.rglob("*.yaml"))
BUG_PATH = DIRECTORY / "decline_reported_as_paid_bug.yaml"


def render_saga(path):
    return render_files({path.name: path.read_bytes()}, select=("booking_saga/*",))


@pytest.mark.parametrize("path", PATHS, ids=lambda path: path.stem)
def test_case_has_its_verdicts(path):
    assert list_mismatches(path) == []


def test_proof_lists_the_assume_of_its_flow():
    path = DIRECTORY / "probes" / "webhook_assumed_fix.yaml"
    obligation = get_obligations(run_model(load_path(path)))["order/invariants"]
    assert obligation.verdict == "proven"
    assert "flow-assume" in {assumption.code for assumption in obligation.assumptions}


def test_counterexample_crosses_services():
    obligation = LazyReport(render_saga(BUG_PATH)).obligations["booking_saga/invariants"]
    services = {name.partition(".")[0] for name in obligation.step_locations}
    assert services == {"booking", "billing", "carrier"}


@pytest.mark.parametrize("format_name", FORMATS)
def test_each_format_shows_the_failed_condition(tmp_path, format_name):
    options = ("--format", format_name)
    assert write_report(tmp_path / "report", render_saga(BUG_PATH), options=options) == 1
    assert "row.refunded" in (tmp_path / "report").read_text()


@pytest.mark.parametrize(
    ("format_name", "expected_lines"),
    [
        ("text", ["billing.refund, attempt 6", "73 | calls psp_refunds with key A"]),
        ("markdown", ["participant P1 as billing", "P0->>P1: billing.refund#58; input 6"]),
    ],
)
def test_counterexample_names_the_services(tmp_path, format_name, expected_lines):
    write_report(tmp_path / "report", render_saga(BUG_PATH), options=("--format", format_name))
    content = (tmp_path / "report").read_text()
    assert [line for line in expected_lines if line not in content] == []


def test_replay_rejects_a_counterexample_of_the_repaired_saga(tmp_path):
    report = tmp_path / "report.json"
    options = ("--select=booking_saga/*", "--jobs=2", "--output", report)
    assert run_command("check", BUG_PATH, *options).returncode == 1
    assert json.loads(report.read_text())["obligations"][0]["verdict"] == "disproven"
    assert run_command("replay", report, BUG_PATH).returncode == 0
    assert run_command("replay", report, DIRECTORY / "booking_fix.yaml").returncode != 0


def test_service_outside_the_flow_leaves_its_task_unchanged():
    tasks = []
    for edits in (
        [],
        [create_service("{call: sms}", "mail"), {"externals/sms": "{idempotency: none}"}],
    ):
        executor = InlineExecutor()
        files = build_files(FLOW, create_publisher("input.order_id"), *edits)
        render_files(files, executor=executor, select=("sale/*",))
        tasks.append([task for task in executor.tasks if task.slice.composition])
    assert tasks[0] == tasks[1] != []
