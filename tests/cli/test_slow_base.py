"""`check --base` waits for a slow check of the base only if the comparison needs it."""

import json

import pytest

from retrycheck.cli.main import main
from retrycheck.planner.planner import Planner
from retrycheck.service import slow_checks
from tests.service.test_slow_checks import DUPLICATING_TEXT, HOT_TEXT, OPTIONS, list_reasons


@pytest.fixture
def check(tmp_path, monkeypatch, capfd):
    monkeypatch.setattr(slow_checks, "SLOW_CHECK_SECONDS", 0.5)

    def check(base_texts, texts, *options):
        for name, contents in (("base", base_texts), ("edit", texts)):
            (tmp_path / name).mkdir(exist_ok=True)
            (tmp_path / name / "model.yaml").write_text("\n---\n".join(contents))
        paths = (str(tmp_path / "edit"), "--base", str(tmp_path / "base"))
        exit_code = main(["check", *paths, "--jobs=2", *OPTIONS, *options])
        return exit_code, json.loads(capfd.readouterr().out)

    return check


def test_unrelated_edits_are_decided_and_only_the_first_waits(check, monkeypatch):
    exit_code, report = check([HOT_TEXT], [HOT_TEXT, DUPLICATING_TEXT])
    assert exit_code == 1
    assert {"did not wait" in reason for reason in list_reasons(report)} == {True}
    monkeypatch.setattr(slow_checks, "SLOW_CHECK_SECONDS", 86_400)
    exit_code, report = check([HOT_TEXT], [f"# A comment.\n{HOT_TEXT}"])
    assert (exit_code, report["comparison"]["changes"]) == (0, [])
    assert {"did not wait" in reason for reason in list_reasons(report)} == {True}


def test_slow_check_that_the_edit_adds_runs_until_the_deadline(check):
    exit_code, report = check([DUPLICATING_TEXT], [DUPLICATING_TEXT, HOT_TEXT], "--deadline=4")
    assert exit_code == 4
    assert {"deadline of 4 s" in reason for reason in list_reasons(report)} == {True}


def test_large_model_gets_a_snapshot_although_a_check_is_skipped(check, monkeypatch):
    """The second command does not plan the slow service, and has the same report."""
    large_text = HOT_TEXT + "# padding\n" * 20_000
    expected = check([large_text], [large_text, DUPLICATING_TEXT])
    names, plan_service = [], Planner._plan_service

    def record_name(self, plan, name, *arguments):
        names.append(name)
        return plan_service(self, plan, name, *arguments)

    monkeypatch.setattr(Planner, "_plan_service", record_name)
    assert check([large_text], [large_text, DUPLICATING_TEXT]) == expected
    assert set(names) <= {"mail"}
