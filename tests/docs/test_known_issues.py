"""docs/known-issues.md lists exactly the expected failures of the tests."""

import ast
import re

from tests.support.bug_cases import list_bug_models
from tests.support.markdown import DOCS_DIRECTORY
from tests.support.models import REPOSITORY_ROOT


def list_documented_cases():
    return re.findall(r"`(tests/[^`]+)`", (DOCS_DIRECTORY / "known-issues.md").read_text())


def iter_expected_failures():
    for path in list_bug_models("^# expected failure: "):
        yield str(path.relative_to(REPOSITORY_ROOT))
    for path in (REPOSITORY_ROOT / "tests").rglob("test_*.py"):
        for node in ast.parse(path.read_text()).body:
            decorators = map(ast.unparse, getattr(node, "decorator_list", ()))
            if any("mark.xfail" in decorator for decorator in decorators):
                yield f"{path.relative_to(REPOSITORY_ROOT)}::{node.name}"


def is_covered(failure, case):
    return failure == case or failure.startswith(f"{case}/")


def test_each_expected_failure_is_a_known_issue():
    cases = list_documented_cases()
    failures = iter_expected_failures()
    assert [each for each in failures if not any(is_covered(each, case) for case in cases)] == []


def test_each_known_issue_is_an_expected_failure():
    cases = list_documented_cases()
    failures = list(iter_expected_failures())
    assert [case for case in cases if not any(is_covered(each, case) for each in failures)] == []
