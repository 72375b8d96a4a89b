"""Bounds below the defaults prove no faulty design, although a rule needs no bounds."""

import pytest

from tests.support.bug_cases import BUG_DIRECTORY, list_bug_models, read_failure_reason
from tests.support.models import load_path, read_expected_verdicts
from tests.support.runs import get_verdicts, run_model

LOWEST_BOUNDS = {"inputs": 1, "concurrency": 1, "retries": 0, "redeliveries": 0}
FAULTY_MODELS = [
    path
    for path in list_bug_models(r"^# expect \S+/recoverability: (disproven|not_proven)")
    if not read_failure_reason(path) and "no_answer" not in path.parts
]


@pytest.mark.parametrize("path", FAULTY_MODELS, ids=lambda p: str(p.relative_to(BUG_DIRECTORY)))
def test_faulty_design_is_not_proven_at_the_lowest_bounds(path):
    expected = read_expected_verdicts(path)
    names = tuple(name for name in expected if expected[name] in ("disproven", "not_proven"))
    verdicts = get_verdicts(run_model(load_path(path), select=names, bounds=LOWEST_BOUNDS))
    assert [name for name in names if verdicts[name] == "proven"] == []
