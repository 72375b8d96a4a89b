"""Faulty designs of several services and their repairs, written from the user documents alone.

The labels are model-labelled. `unknown.txt` names the models that the check cannot decide.
"""

from pathlib import Path

import pytest

from tests.support.cases import list_mismatches

DIRECTORY = Path(__file__).with_name("flow_pairs")
UNKNOWN_NAMES = (DIRECTORY / "unknown.txt").read_text().split()
PATHS = sorted(DIRECTORY.glob("*.yaml"))


@pytest.mark.parametrize("path", PATHS, ids=lambda path: path.stem)
def test_pair_has_its_label_or_is_a_listed_unknown(path):
    mismatches = list_mismatches(path)
    assert ["got unknown" in line for line in mismatches] == [True] * (path.stem in UNKNOWN_NAMES)
