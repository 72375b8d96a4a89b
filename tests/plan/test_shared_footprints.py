"""Equal operations of two loads share a footprint, and must still get the same verdicts."""

import pytest

from retrycheck.relations.index import ModelIndex
from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.cases import list_mismatches
from tests.support.models import load_path


@pytest.mark.parametrize(
    "pattern",
    [
        "*/coarse_inbox_key/charge_then_ignored_insert_bug.yaml",
        "*/resend_marked_reconciles/other_key_in_branch_bug.yaml",
    ],
)
def test_fault_is_found_while_an_equal_model_is_in_use(pattern):
    (path,) = BUG_DIRECTORY.glob(pattern)
    earlier_index = ModelIndex(load_path(path).model)
    assert list_mismatches(path) == []
    assert earlier_index.profiles
