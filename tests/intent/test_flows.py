"""Flows and effects that need a search of several services. The labels are model-labelled."""

import json
from pathlib import Path

import pytest
import yaml
from msgspec import to_builtins

from retrycheck.checker import composition, layers
from retrycheck.relations.index import ModelIndex
from retrycheck.report.reading import LazyReport
from retrycheck.report.verification import replay_counterexample
from retrycheck.slices.searches import SearchLimits
from tests.support.cases import list_mismatches
from tests.support.intent_models import FLOW, build_files, create_publisher, create_service
from tests.support.models import REPOSITORY_ROOT, load_document, load_path
from tests.support.reports import FORMATS, edit_document, render_files, write_report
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


def decide_edited_saga(name, edits, **options):
    document = edit_document(yaml.safe_load((DIRECTORY / f"{name}.yaml").read_text()), edits)
    loaded = load_document(document)
    report = run_model(loaded, select=("booking_saga/*",), **options)
    if report.obligations[0].findings:
        replay_counterexample(ModelIndex(loaded.model), report, report.obligations[0])
    return report.obligations[0]


@pytest.mark.parametrize(
    ("kinds", "found_kinds", "verdict"),
    [
        ([], ["broken-invariant"], "disproven"),
        (["broken-invariant"], ["broken-invariant", "unfinished-row"], "disproven"),
        (
            ["broken-invariant", "unfinished-row"],
            ["broken-invariant", "unfinished-row"],
            "accepted",
        ),
    ],
)
def test_search_goes_on_after_an_accepted_finding(kinds, found_kinds, verdict):
    entries = [{"kind": kind, "reason": "Known."} for kind in kinds]
    edits = {
        "flows/booking_saga/accept": entries,
        "flows/booking_saga/before": {"charged": "false"},
    }
    obligation = decide_edited_saga("refund_deleted_bug", edits)
    assert [finding.kind for finding in obligation.findings] == found_kinds
    assert obligation.effective_verdict == verdict


@pytest.mark.parametrize(("fault_count", "cause"), [(1, "low_bounds"), (3, None)])
def test_option_sets_the_faults(fault_count, cause):
    obligation = decide_edited_saga("booking_fix", {}, bounds={"faults": fault_count})
    assert (obligation.intent.fault_bound, obligation.cause) == (fault_count, cause)


@pytest.mark.parametrize(("use_rules", "method"), [(True, "rule"), (False, "search")])
def test_once_per_is_searched_without_rules(use_rules, method):
    document = yaml.safe_load((DIRECTORY / "booking_fix.yaml").read_text())
    loaded = load_document(edit_document(document, {"externals/psp/once_per": "booking_id"}))
    (obligation,) = run_model(loaded, select=("psp/*",), use_rules=use_rules).obligations
    assert (obligation.verdict, obligation.method) == ("proven", method)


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


@pytest.mark.parametrize(
    ("name", "advice"),
    [("write_skew_fix", "A read by `prefix`"), ("latest_refund_fix", "two roots share a row")],
)
def test_limit_on_states_gives_advice_that_applies_to_a_flow(name, advice, monkeypatch):
    for module in (layers, composition):
        monkeypatch.setattr(
            module, "COMPOSED_LIMITS", SearchLimits(state_count=3, ends_search=True)
        )
    report = run_model(load_path(DIRECTORY.with_name("flow_pairs") / f"{name}.yaml"))
    (reason,) = {item.reason for item in report.obligations if item.cause == "limit"}
    assert advice in reason and "`bounds`" not in reason


def test_proof_consumes_no_assumed_replay_of_a_callee_that_runs():
    steps = [
        {"call": "screening.check", "values": {"id": "input.id"}, "as": "answer"},
        {"if": "answer.outcome == ok", "then": [{"call": "psp", "key": "input.id"}]},
    ]
    steps[1]["then"][0]["counts"] = {"sale.paid": "input.id"}
    request = {"fields": {"id": "string"}, "identity": "id"}
    check = [{"call": "scores", "as": "s"}, {"if": "s.outcome == high", "then": {"return": "no"}}]
    document = {
        "flows": {"sale": {"key": "id", "counters": "paid", "invariant": "row.paid <= 1"}},
        "externals": {
            "psp": {"idempotency": "by_key", "once_per": "step"},
            "scores": {"idempotency": "read_only", "outcomes": ["low", "high"]},
        },
        "services": {
            "orders": {"operations": {"pay": {"request": request, "steps": steps}}},
            "screening": {"operations": {"check": {"request": request, "steps": check}}},
        },
    }
    report = run_model(load_document(document), select=("sale/invariants",))
    obligation = get_obligations(report)["sale/invariants"]
    assert (obligation.verdict, obligation.consumed_facts) == ("proven", ())


def test_counterexample_has_one_name_for_a_value_and_no_value_that_was_not_written():
    files = {
        path.name: path.read_bytes()
        for path in (REPOSITORY_ROOT / "examples" / "freight").glob("*.yaml")
    }
    keyed_call = b"call: carrier\n            key: input.order_id\n"
    assert keyed_call in files["dispatch.yaml"]
    files["dispatch.yaml"] = files["dispatch.yaml"].replace(keyed_call, b"call: carrier\n")
    report = LazyReport(render_files(files, select=("fulfilment/*",)))
    (segment,) = report.obligations["fulfilment/invariants"].counterexample.segments
    text = json.dumps(to_builtins((segment.inputs, [(e.text, e.changes) for e in segment.events])))
    assert "order_id fresh#1" in text
    assert "fresh#2" not in text and "null" not in text


@pytest.mark.parametrize("bounds", [{}, {"inputs": 3}])
def test_fault_that_needs_three_roots_and_a_redelivery_is_disproven(bounds):
    path = DIRECTORY.with_name("last_two_identifiers_bug.yaml")
    assert list_mismatches(path, bounds=bounds) == []


def decide_within_low_limits(monkeypatch, bounds):
    for name in ("_OPTIONAL_LIMITS", "COMPOSED_LIMITS"):
        monkeypatch.setattr(layers, name, SearchLimits(leaf_count=4, ends_search=True))
    loaded = load_path(DIRECTORY.with_name("last_two_identifiers_bug.yaml"))
    return run_model(loaded, select=("transfer/*",), bounds=bounds).obligations[0]


def test_early_end_with_a_third_root_is_no_proof(monkeypatch):
    obligation = decide_within_low_limits(monkeypatch, {})
    assert obligation.cause == "limit" and "`bounds: {inputs: 2}`" in obligation.reason


def test_proof_within_declared_bounds_lists_the_early_end(monkeypatch):
    obligation = decide_within_low_limits(monkeypatch, {"inputs": 2})
    assert obligation.verdict == "proven"
    assert "unsearched-roots" in {assumption.code for assumption in obligation.assumptions}
