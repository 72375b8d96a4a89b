"""A change that keeps the fault of a model never gives a proof, nor an accepted finding.

The long mode applies each rewrite to each faulty model. Otherwise a seeded sample runs, with the
pairs in `hidden_faults.txt`, each of which was proven once.
"""

import zlib

import pytest

from tests.bugs.test_rewritten_cases import (
    FAULTY_VERDICTS,
    TEST_DIRECTORY,
    list_case_paths,
    list_faulty_obligations,
)
from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.hiding_rewrites import HIDING_REWRITES, rewrite_faulty_case
from tests.support.models import load_document, load_path, read_expected_verdicts
from tests.support.random_slices import IS_LONG_MODE
from tests.support.rewrites import read_case
from tests.support.runs import get_obligations, run_model

SAMPLE_SIZE = 100
PASSING_VERDICTS = ("proven", "accepted")
PINNED_IDS = set((BUG_DIRECTORY / "hidden_faults.txt").read_text().split())
# These models are correct. They pin an unknown from rows that no input produces.
CORRECT_MODELS = ("null_from_an_unreached_insert", "transition_from_stored_null")
# An age limit ends an input that fails for ever. Under `snapshot`, the added insert aborts the
# second attempt. A locked read also locks a row that the update misses. A test for a changed value
# skips MySQL's unchanged update.
REPAIRS = {
    ("add_age_limit", "null_set_elsewhere_bug"),
    ("add_age_limit", "without_delivery_twin"),
    ("add_insert_beside_work", "pg_advisory_lock_takes_snapshot"),
    ("compare_locked_rows", "flag_set_after_miss_bug"),
    ("compare_locked_rows", "miss_delete_line_bug"),
    ("compare_locked_rows", "miss_then_same_table_bug"),
    ("skip_unchanged_rows", "mysql_unchanged_update_hides_snapshot_bug"),
    ("skip_unchanged_rows", "mysql_unchanged_update_shows_new_row_bug"),
}
# After these, and after `move_steps_into_callee`, another obligation has the finding.
MOVED_FAULTS = {
    ("compare_locked_rows", "aba_version_bug"),
    ("compare_locked_rows", "probe_guard_ignored_then_charge_bug"),
    ("skip_unchanged_rows", "null_routing_key_bug"),
}


# No check finds these after their rewrite.
OPEN_FAULTS = {("compare_locked_rows", "race_after_three_setup_inputs")}


def iter_parameters():
    for path in list_case_paths():
        names = list_faulty_obligations(read_expected_verdicts(path), FAULTY_VERDICTS)
        is_slow = path.is_relative_to(BUG_DIRECTORY / "no_answer")
        for rewrite in HIDING_REWRITES if names and not is_slow else ():
            name = f"{rewrite}-{path.relative_to(TEST_DIRECTORY).with_suffix('')}"
            is_sampled = zlib.crc32(name.encode()) % SAMPLE_SIZE == 0
            is_selected = IS_LONG_MODE or is_sampled or name in PINNED_IDS
            excluded = REPAIRS | OPEN_FAULTS
            if is_selected and not (
                path.stem in CORRECT_MODELS or (rewrite, path.stem) in excluded
            ):
                yield pytest.param(path, rewrite, names, id=name)


def is_wholly_proven(case):
    """An undeclared `once_per` says nothing about the fault."""
    return all(
        each.effective_verdict in PASSING_VERDICTS or each.cause == "undeclared_intent"
        for each in run_model(load_document(case.document)).obligations
    )


def list_passing_obligations(loaded, names):
    obligations = get_obligations(run_model(loaded, select=tuple(names)))
    assert all(obligations[name].cause != "fault" for name in names)
    return [name for name in names if obligations[name].effective_verdict in PASSING_VERDICTS]


@pytest.mark.parametrize(("path", "rewrite", "names"), list(iter_parameters()))
def test_unrelated_change_hides_no_fault(path, rewrite, names):
    case = rewrite_faulty_case(path, rewrite)
    if case and (rewrite == "move_steps_into_callee" or (rewrite, path.stem) in MOVED_FAULTS):
        assert not is_wholly_proven(case) or is_wholly_proven(read_case(path))
        return
    passing = list_passing_obligations(load_document(case.document), names) if case else []
    # A model can accept one of its own findings.
    assert not passing or passing == list_passing_obligations(load_path(path), passing)


@pytest.mark.xfail(strict=True, reason="No check finds these faults after their rewrite.")
@pytest.mark.parametrize(("rewrite", "name"), sorted(OPEN_FAULTS))
def test_rewrite_hides_no_open_fault(rewrite, name):
    (path,) = TEST_DIRECTORY.rglob(f"{name}.yaml")
    assert not is_wholly_proven(rewrite_faulty_case(path, rewrite))
