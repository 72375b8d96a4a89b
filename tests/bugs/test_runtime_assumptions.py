"""Proofs list what no runtime fact can state."""

from pathlib import Path

import pytest

from tests.support.models import load_path
from tests.support.runs import get_obligations, run_model


@pytest.mark.parametrize(
    ("case", "suffix", "name", "code"),
    [
        (
            "sweeper_starts_after_retention",
            "bug",
            "dispatch.tender/idempotency",
            "continuation-window",
        ),
        ("callee_on_callers_member", "fix", "shop.checkout/recoverability", "callee-starts"),
    ],
)
def test_proof_lists_assumption(case, suffix, name, code):
    loaded = load_path(Path(__file__).parent / "runtime" / case / f"{case}_{suffix}.yaml")
    obligation = get_obligations(run_model(loaded, select=(name,)))[name]
    assert obligation.verdict == "proven"
    assert code in {assumption.code for assumption in obligation.assumptions}
