"""Every case and every model of the corpus holds, whichever layers decide it."""

import pytest

from tests.search.test_reductions import compare_model
from tests.support.cases import list_mismatches
from tests.support.models import CORPUS_PATHS, REPOSITORY_ROOT, load_path

CASES_DIRECTORY = REPOSITORY_ROOT / "tests" / "cases"
# Only the solver and the rules decide these.
WIDE_DIRECTORY_NAMES = ("handlers", "wide")
CASE_PATHS = sorted(CASES_DIRECTORY.glob("*/*.yaml"))
WIDE_PATHS = [path for path in CASE_PATHS if path.parent.name in WIDE_DIRECTORY_NAMES]
NARROW_PATHS = [*CORPUS_PATHS, *(path for path in CASE_PATHS if path not in WIDE_PATHS)]
OPTIONS = {
    "all_layers": {},
    "no_rules": {"use_rules": False},
    "kernel": {"use_rules": False, "use_solver": False},
}
# Without reductions, the inputs that these pollers add exceed the budget of a test, and so do the
# results of a continuation's calls.
LARGE_POLLER_NAMES = (
    "bookkeeping_job_bug",
    "dirty_flag_cleared_late_fix",
    "reconciler_fails_payment_bug",
    "requeue_fix",
    "sweeper_alerts_fix",
    "sweeper_double_books",
    "sweeper_double_books_fixed",
    "sweeper_existing_row_bug",
    "sweeper_marks_row_fix",
    "sweeper_required_fix",
    "sweeper_retention_fix",
    "test_then_job",
)
UNREDUCED_PATHS = [
    path
    for path in NARROW_PATHS
    if path.stem not in LARGE_POLLER_NAMES and not path.stem.startswith("continuation_result_")
]


def get_case_id(path):
    return f"{path.parent.name}/{path.stem}"


@pytest.mark.parametrize("path", WIDE_PATHS, ids=get_case_id)
def test_a_wide_case_holds(path):
    assert list_mismatches(path) == []


@pytest.mark.parametrize("name", OPTIONS)
@pytest.mark.parametrize("path", NARROW_PATHS, ids=get_case_id)
def test_a_narrow_case_holds(path, name):
    assert list_mismatches(path, **OPTIONS[name]) == []


@pytest.mark.parametrize("path", UNREDUCED_PATHS, ids=get_case_id)
def test_a_narrow_case_holds_without_reductions(path):
    assert list_mismatches(path, use_rules=False, use_reductions=False) == []


@pytest.mark.parametrize("path", sorted({*NARROW_PATHS} - {*UNREDUCED_PATHS}), ids=get_case_id)
def test_reductions_keep_the_findings_of_a_large_case_at_smaller_bounds(path):
    model = load_path(path).model
    assert compare_model(model, {"inputs": 1, "redeliveries": 0}, 3) > 0
    # Its violation needs one input. The interpreter's baseline for a trace of two takes minutes.
    if path.stem != "sweeper_double_books":
        assert compare_model(model, {"retries": 0, "redeliveries": 0}, 3) > 0
