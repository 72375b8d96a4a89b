"""Runs closed_cases.yaml, and the pairs of a faulty design and its repair."""

from pathlib import Path

import pytest
import yaml

from retrycheck.report.reading import LazyReport
from tests.support.cases import list_mismatches
from tests.support.models import REPOSITORY_ROOT
from tests.support.reports import compare_reports, edit_document, render_document
from tests.support.runs import run_command

DIRECTORY = Path(__file__).parent
CASES = {
    name: case
    for name, case in yaml.safe_load((DIRECTORY / "closed_cases.yaml").read_text()).items()
    if not name.startswith("x-")
}
each_case = pytest.mark.parametrize("name", CASES, ids=lambda name: "/".join(name.split("/")[-2:]))
UNCONFIRMED_REPAIRS = (
    "26_announced_before_commit_fix",
    "64_cancel_during_capture_fix",
    "86_payment_intent_lifecycle_fix",
)
PAIR_PATHS = [
    path for path in sorted(DIRECTORY.glob("pairs/*.yaml")) if path.stem not in UNCONFIRMED_REPAIRS
]


def read_document(name):
    return yaml.safe_load((REPOSITORY_ROOT / "tests" / f"{name}.yaml").read_text())


def render_case(name, member, obligation_id):
    """A member that is a text names another model."""
    edits = CASES[name].get(member, {})
    is_model = isinstance(edits, str)
    document = read_document(edits) if is_model else edit_document(read_document(name), edits)
    return render_document(document, select=(obligation_id,))


def find_obligation(name, member, obligation_id):
    return LazyReport(render_case(name, member, obligation_id)).obligations.get(obligation_id)


@each_case
def test_question_names_the_step(name):
    obligation = find_obligation(name, None, CASES[name]["question"])
    reasons = [obligation.reason, *(finding.reason for finding in obligation.findings)]
    assert obligation.verdict == "unknown"
    assert any(CASES[name]["step"] in reason for reason in reasons)


@each_case
def test_pull_request_that_adds_the_fault_gets_the_question(name):
    question = CASES[name]["question"]
    changes = compare_reports(
        *(render_case(name, member, question) for member in ("without", None))
    )
    assert any(
        change.is_regression and change.id == question and change.kind in ("worse", "new")
        for change in changes.values()
    )


@each_case
def test_copy_with_its_intent_is_not_proven(name):
    obligation = find_obligation(name, "declared", CASES[name]["intent"])
    assert obligation.verdict != "proven" and obligation.cause != "undeclared_intent"


@each_case
def test_correct_design_with_the_same_steps_is_proven_after_its_answer(name):
    question = CASES[name]["question"]
    obligation = find_obligation(name, "answered", question)
    assert obligation.verdict == "proven" if obligation else question.endswith("/once_per")


def assert_gate_asks(directory, base, edit, external):
    for name, document in (("base.yaml", base), ("edit.yaml", edit)):
        (directory / name).write_text(yaml.safe_dump(document))
    result = run_command("check", "edit.yaml", "--base=base.yaml", "--jobs=1", cwd=directory)
    assert result.returncode == 3
    assert f"`externals.{external}.once_per`" in result.stdout


def test_pull_request_that_adds_a_resend_through_an_undeclared_call_fails(tmp_path):
    document = read_document("bugs/dependencies/resend_with_other_literal/watchdog_bug")
    base = edit_document(document, {"services/billing/operations/watchdog": None})
    assert_gate_asks(tmp_path, base, document, "bank")


def test_pull_request_that_moves_an_undeclared_call_ahead_of_its_claim_fails(tmp_path):
    document = read_document("bugs/races/work_beside_ignored_miss/charge_before_tested_status_bug")
    shop = document["services"]["shop"]
    shop["tables"]["orders"]["columns"]["payer"] = {"optional": "string"}
    claim = {"update": "orders", "key": "input.order_id", "where": "row.status == new"}
    base_steps = [
        claim | {"set": {"status": "paid", "payer": "input.request_id"}},
        {"read": "orders", "key": "input.order_id", "as": "order"},
        {"if": "order.payer != input.request_id", "then": {"return": "already_paid"}},
        shop["operations"]["pay"]["steps"][0],
    ]
    base = edit_document(document, {"services/shop/operations/pay/steps": base_steps})
    assert_gate_asks(tmp_path, base, document, "psp")


@pytest.mark.parametrize("path", PAIR_PATHS, ids=lambda path: path.stem)
def test_pair_has_its_verdicts(path):
    assert list_mismatches(path) == []


@pytest.mark.parametrize("name", UNCONFIRMED_REPAIRS)
def test_repair_is_not_disproven(name):
    mismatches = list_mismatches(DIRECTORY / "pairs" / f"{name}.yaml")
    assert not any("got disproven" in mismatch for mismatch in mismatches)
