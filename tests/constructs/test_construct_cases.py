"""Each construct has a faulty and a correct model, whose verdicts are model-labelled."""

from pathlib import Path

import pytest

from tests.support.cases import list_mismatches
from tests.support.models import load_path
from tests.support.runs import run_model

CASE_PATHS = sorted(Path(__file__).with_name("cases").glob("*.yaml"))


@pytest.mark.parametrize("use_rules", [True, False], ids=["rules", "no_rules"])
@pytest.mark.parametrize("path", CASE_PATHS, ids=lambda path: path.stem)
def test_case_has_the_expected_verdicts(path, use_rules):
    assert list_mismatches(path, use_rules=use_rules) == []


def test_proof_of_a_workflow_lists_that_its_history_is_kept():
    report = run_model(load_path(Path(__file__).with_name("cases") / "workflow_fix.yaml"))
    proofs = [item for item in report.obligations if item.id.endswith("/idempotency")]
    assert "kept-history" in {each.code for item in proofs for each in item.assumptions}
