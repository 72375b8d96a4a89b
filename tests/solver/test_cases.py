"""The solver alone meets the expectations of each narrow model, but for its documented limits."""

from pathlib import Path

import pytest

from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
from retrycheck.relations.index import ModelIndex
from retrycheck.semantics.features import INTERPRETER_FEATURES
from retrycheck.slices.features import COMPOSITION_FEATURES, list_missing_features
from retrycheck.solver.features import SOLVER_FEATURES
from tests.support.models import CORPUS_PATHS, REPOSITORY_ROOT, load_path
from tests.support.solver_checks import list_solver_mismatches

CASES_DIRECTORY = REPOSITORY_ROOT / "tests" / "cases"
LIMIT_PATHS = [
    CASES_DIRECTORY / "corrections" / f"{name}.yaml"
    for name in ("pg_for_update_misses_appended_row", "mysql_unchanged_row_keeps_snapshot")
]
NARROW_PATHS = [
    *CORPUS_PATHS,
    *sorted(Path(__file__).parent.glob("*.yaml")),
    *(
        path
        for name in ("corrections", "races", "patterns", "sagas")
        for path in sorted((CASES_DIRECTORY / name).glob("*.yaml"))
        if path not in LIMIT_PATHS
    ),
]
# As docs/solver.md lists them.
LACKING_NAMES = ("poll", "continuations", "prefixread.lagging")


def has_missing_feature(path):
    if "# expect invalid" in path.read_text():
        return False
    model = load_path(path).model
    index = ModelIndex(model)
    slices = (build_requirement_slice(index, each) for each in iter_obligation_ids(model))
    return any(list_missing_features(each, SOLVER_FEATURES) for each in slices)


def test_the_solver_lacks_only_the_documented_features():
    missing = INTERPRETER_FEATURES - SOLVER_FEATURES - COMPOSITION_FEATURES
    assert {each for each in missing if not any(n in each.lower() for n in LACKING_NAMES)} == set()


@pytest.mark.parametrize("path", NARROW_PATHS, ids=lambda path: path.stem)
def test_a_narrow_model_holds_or_needs_a_missing_feature(path):
    mismatches = list_solver_mismatches(path)
    if mismatches:
        assert has_missing_feature(path), mismatches
        assert [each for each in mismatches if "got unknown" not in each] == []


@pytest.mark.parametrize("path", LIMIT_PATHS, ids=lambda path: path.stem)
def test_a_row_version_on_which_databases_differ_is_a_limit(path):
    (mismatch,) = list_solver_mismatches(path)
    assert "databases differ on the version of a row" in mismatch
