"""Each construct has a faulty and a correct model, whose verdicts are model-labelled."""

from pathlib import Path

import pytest

from tests.support.cases import list_mismatches

CASE_PATHS = sorted(Path(__file__).with_name("cases").glob("*.yaml"))


@pytest.mark.parametrize("use_rules", [True, False], ids=["rules", "no_rules"])
@pytest.mark.parametrize("path", CASE_PATHS, ids=lambda path: path.stem)
def test_case_has_the_expected_verdicts(path, use_rules):
    assert list_mismatches(path, use_rules=use_rules) == []
