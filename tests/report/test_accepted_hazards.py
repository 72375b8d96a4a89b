"""`accept` covers the faults between operations that no slice holds."""

import pytest
import yaml

from retrycheck.report.reading import decode_report
from tests.support.models import REPOSITORY_ROOT
from tests.support.reports import render_document


@pytest.mark.parametrize(
    ("case", "kind", "requirement"),
    [
        ("lock_cycle_through_calls", "orders_locks", "recoverability"),
        ("endless_calls", "ends_calls", "recoverability"),
        ("check_then_act", "repeats_test", "race_freedom"),
    ],
)
def test_operation_accepts_its_hazard_under_the_requirement_that_it_blocks(case, kind, requirement):
    document = yaml.safe_load((REPOSITORY_ROOT / f"tests/cases/plan/{case}.yaml").read_text())

    def list_blockers():
        obligations = decode_report(render_document(document)).obligations
        return [b for item in obligations for b in item.blockers if b.goal.endswith(kind)]

    blockers = list_blockers()
    assert {blocker.is_accepted for blocker in blockers} == {False}
    for blocker in blockers:
        service, name = blocker.goal.partition("/")[0].split(".")
        entry = {"requirement": requirement, "target": blocker.findings[0].target, "reason": "Ok."}
        document["services"][service]["operations"][name]["accept"] = [entry]
    assert {blocker.is_accepted for blocker in list_blockers()} == {True}
