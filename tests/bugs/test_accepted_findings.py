"""An accepted finding closes only itself."""

import pytest

from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.hiding_rewrites import rewrite_faulty_case
from tests.support.models import REPOSITORY_ROOT, load_document, load_path
from tests.support.runs import get_obligations, run_model

DIRECTORY = BUG_DIRECTORY / "lost_work" / "accept_skips_later_checks"


def test_later_check_runs_after_accepted_finding():
    report = run_model(load_path(DIRECTORY / "join_ships_twice_bug.yaml"))
    obligation = get_obligations(report)["shop.pay/idempotency"]
    assert [finding.effective_verdict for finding in obligation.findings] == ["accepted"]
    assert (obligation.effective_verdict, obligation.check_cause) == ("unknown", "unconfirmed")
    assert "both do work on carrier" in obligation.reason


def test_further_roots_are_searched_after_accepted_finding():
    report = run_model(load_path(DIRECTORY / "third_refund_bug.yaml"))
    findings = get_obligations(report)["sale/invariants"].findings
    verdicts = {finding.kind: finding.effective_verdict for finding in findings}
    assert verdicts == {"unfinished-row": "accepted", "broken-invariant": "disproven"}


@pytest.mark.parametrize("rewrite", ["accept_repeated_email", "accept_lost_email"])
def test_correct_design_stays_accepted(rewrite):
    path = REPOSITORY_ROOT / "tests" / "support" / "proven_model.yaml"
    report = run_model(load_document(rewrite_faulty_case(path, rewrite).document))
    assert {each.effective_verdict for each in report.obligations} == {"proven", "accepted"}
