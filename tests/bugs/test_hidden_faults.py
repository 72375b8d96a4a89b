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
from tests.support.runs import get_obligations, run_model

SAMPLE_SIZE = 100
PASSING_VERDICTS = ("proven", "accepted")
PINNED_IDS = set((BUG_DIRECTORY / "hidden_faults.txt").read_text().split())
# These models are correct. They pin an unknown from rows that no input produces.
CORRECT_MODELS = ("null_from_an_unreached_insert", "transition_from_stored_null")
# An age limit ends an input that fails for ever, and under `snapshot` the added insert aborts the
# second attempt.
REPAIRS = {
    ("add_age_limit", "null_set_elsewhere_bug"),
    ("add_age_limit", "without_delivery_twin"),
    ("add_insert_beside_work", "pg_advisory_lock_takes_snapshot"),
}


def iter_parameters():
    for path in list_case_paths():
        names = list_faulty_obligations(read_expected_verdicts(path), FAULTY_VERDICTS)
        is_slow = path.is_relative_to(BUG_DIRECTORY / "no_answer")
        for rewrite in HIDING_REWRITES if names and not is_slow else ():
            name = f"{rewrite}-{path.relative_to(TEST_DIRECTORY).with_suffix('')}"
            is_sampled = zlib.crc32(name.encode()) % SAMPLE_SIZE == 0
            is_selected = IS_LONG_MODE or is_sampled or name in PINNED_IDS
            if (
                is_selected
                and path.stem not in CORRECT_MODELS
                and (rewrite, path.stem) not in REPAIRS
            ):
                yield pytest.param(path, rewrite, names, id=name)


def list_passing_obligations(loaded, names):
    obligations = get_obligations(run_model(loaded, select=tuple(names)))
    assert all(obligations[name].cause != "fault" for name in names)
    return [name for name in names if obligations[name].effective_verdict in PASSING_VERDICTS]


@pytest.mark.parametrize(("path", "rewrite", "names"), list(iter_parameters()))
def test_unrelated_change_hides_no_fault(path, rewrite, names):
    case = rewrite_faulty_case(path, rewrite)
    passing = list_passing_obligations(load_document(case.document), names) if case else []
    # A model can accept one of its own findings.
    assert not passing or passing == list_passing_obligations(load_path(path), passing)
