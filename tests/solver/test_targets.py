"""The solver and the kernel report the same findings, whichever execution each finds first."""

from unittest import mock

import pytest

from tests.support.models import CORPUS_PATHS, load_path, read_expected_verdicts
from tests.support.runs import run_model


def list_disproven(path):
    return tuple(n for n, verdict in read_expected_verdicts(path).items() if verdict == "disproven")


def collect_findings(path, use_solver):
    report = run_model(load_path(path), select=list_disproven(path), use_solver=use_solver)
    return {(o.id, each.kind, each.target) for o in report.obligations for each in o.findings}


@pytest.mark.parametrize(
    "path", list(filter(list_disproven, CORPUS_PATHS)), ids=lambda path: path.stem
)
def test_engines_name_the_same_targets(path):
    expected = collect_findings(path, use_solver=False)
    assert expected
    with mock.patch("retrycheck.checker.layers.has_many_cases", return_value=True):
        assert collect_findings(path, use_solver=True) == expected
