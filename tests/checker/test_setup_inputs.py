"""A violation that needs setup inputs is found by each engine, or else blocks the proof."""

import pytest

from retrycheck.slices import widths
from tests.support.cases import list_mismatches
from tests.support.models import REPOSITORY_ROOT, load_path
from tests.support.runs import get_obligations, run_model

CASES_DIRECTORY = REPOSITORY_ROOT / "tests" / "cases" / "review"


@pytest.mark.parametrize(
    "name", ["class_duplicate_after_creation", "rejection_in_later_status", "race_after_creation"]
)
def test_a_wide_handler_gets_a_setup_input(monkeypatch, name):
    monkeypatch.setattr(widths, "_MAX_NARROW_IF_COUNT", -1)
    assert list_mismatches(CASES_DIRECTORY / f"{name}.yaml", use_rules=False) == []


def test_larger_bounds_settle_a_violation_from_later_rows():
    loaded = load_path(CASES_DIRECTORY / "race_after_three_setup_inputs.yaml")
    name = "depot.label/race_freedom"
    assert "widen `initial`" in get_obligations(run_model(loaded, select=(name,)))[name].reason
    report = run_model(loaded, select=(name,), bounds={"inputs": 3})
    assert get_obligations(report)[name].verdict == "disproven"


def test_a_violation_that_only_the_later_rows_have_is_unknown():
    loaded = load_path(CASES_DIRECTORY / "loss_that_expiry_explains.yaml")
    name = "dispatch.swap/recoverability"
    obligation = get_obligations(run_model(loaded, select=(name,), use_rules=False))[name]
    assert obligation.verdict != "proven"
    assert "Leave `initial` at `any`" in obligation.reason
