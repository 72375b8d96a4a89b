"""Each case has a base, and an edit whose first line has its model-labelled exit codes."""

import functools
import json
import re
from pathlib import Path

import pytest
from playwright.sync_api import expect

from retrycheck.cli import output
from retrycheck.cli.destinations import FORMATS
from retrycheck.cli.main import main
from retrycheck.local import runs
from tests.support.browser import launch_browser
from tests.support.runs import run_command

CASES = Path(__file__).with_name("cases")
CHANGED_KEY = CASES / "02_provider_key_uses_other_field"
MOVED_WORK = CASES / "38_call_moves_to_existing_subscriber"
FIX = CASES / "08_increment_gets_inbox"
# They are safe to deploy, and fail only as weakenings.
DELETED_WORK = CASES / "32_step_removed", CASES / "40_copied_call_removed_from_publisher"
ARGUMENTS = ("edit.yaml", "--base=base.yaml")


def check_case(directory, *options):
    return run_command("check", *ARGUMENTS, "--jobs=1", *options, cwd=directory)


def list_rollout_changes(result):
    changes = json.loads(result.stdout)["comparison"]["changes"]
    return [
        (change["id"], change["kind"]) for change in changes if change["id"].endswith("/rollout")
    ]


@pytest.fixture
def run_with_service(cluster):
    def run(*arguments, cwd=CHANGED_KEY):
        return run_command(*arguments, cwd=cwd, environment=cluster.get_environment())

    return run


def flatten_text(text):
    return " ".join(text.replace("\\", "").replace("\u2060", "").split())


@pytest.mark.parametrize("directory", sorted(CASES.iterdir()), ids=lambda path: path.name)
def test_check_and_submit_give_the_expected_result_in_every_format(
    cluster, directory, tmp_path, monkeypatch
):
    for name, value in cluster.get_environment().items():
        monkeypatch.setenv(name, value)
    monkeypatch.chdir(directory)
    monkeypatch.setattr(output, "get_page_url", lambda *_: None)
    checked = check_case(directory, "--format=json")
    assert str(checked.returncode) in re.findall(
        r"\d", Path("edit.yaml").read_text().split("\n")[0]
    )
    failed_ids = [change_id for change_id, _ in list_rollout_changes(checked)]
    assert bool(failed_ids) == (bool(checked.returncode) and directory not in DELETED_WORK)
    # Every format of `check` renders the reports of one run.
    check_models, reports = runs.check_models, []

    def check_once(*arguments):
        reports[:] = reports or check_models(*arguments)
        return reports

    monkeypatch.setattr(runs, "check_models", check_once)
    for name in FORMATS:
        paths = [tmp_path / f"{command}.{name}" for command in ("check", "submit")]
        for path, options in zip(paths, (["--jobs=1"], []), strict=True):
            options = [*options, f"--format={name}", f"--output={path}"]
            assert main([path.stem, *ARGUMENTS, *options]) == checked.returncode, path.name
        text, submitted_text = (path.read_text() for path in paths)
        assert text == submitted_text, name
        assert [each for each in failed_ids if each not in flatten_text(text)] == [], name
    assert (tmp_path / "check.json").read_text() == checked.stdout
    with launch_browser() as browser:
        page, errors = browser.new_page(), []
        page.on("pageerror", errors.append)
        page.goto((tmp_path / "submit.html").as_uri())
        summary = "regression against|regressions against" if failed_ids else "against the base"
        for phrase in (re.compile(summary), *failed_ids):
            expect(page.locator("body")).to_contain_text(phrase, timeout=60_000)
        assert errors == []


@pytest.mark.parametrize("name", FORMATS)
@pytest.mark.parametrize(
    ("directory", "expected_code", "phrases"),
    [
        (CHANGED_KEY, 1, ["billing.charge/rollout", "psp was called twice", "Keep the key"]),
        (MOVED_WORK, 3, ["notices.send_receipt/rollout", "First deploy the work"]),
        (FIX, 0, ["stays possible until"]),
    ],
    ids=["finding", "hazard", "note"],
)
def test_every_format_has_the_result(run_with_service, name, directory, expected_code, phrases):
    result = run_with_service("submit", *ARGUMENTS, f"--format={name}", cwd=directory)
    text = flatten_text(result.stdout)
    assert result.returncode == expected_code
    assert [phrase for phrase in phrases if phrase not in text] == []


def test_trace_has_the_release_and_the_own_line_of_each_attempt():
    (obligation,) = json.loads(check_case(CHANGED_KEY, "--format=json").stdout)["rollout"][
        "obligations"
    ]
    (segment,) = obligation["findings"][0]["segments"]
    texts = [event["text"] for event in segment["events"]]
    assert [text for text in texts if "release" in text] == [
        "input 1 is delivered, on the old release",
        "input 1 is retried, on the new release",
    ]
    assert not any("expired()" in text for text in texts)
    steps = (event["step"] for event in segment["events"] if event["kind"] == "call")
    locations = (
        obligation["step_locations"]["{operation}#{index}".format(**step)] for step in steps
    )
    assert [(item["file"], item["line"]) for item in locations] == [
        ("base.yaml", 15),
        ("edit.yaml", 17),
    ]


def test_step_of_the_old_release_has_no_position_in_the_edit():
    assert "those of the old release are in the base" in check_case(CHANGED_KEY).stdout
    output = check_case(CHANGED_KEY, "--format=sarif").stdout
    assert ("(base.yaml:15 in the base)" in output, '"uri":"base.yaml"' in output) == (True, False)


def test_web_report_shows_the_trace_and_the_advice(tmp_path):
    assert check_case(CHANGED_KEY, "--output", tmp_path / "report.html").returncode == 1
    with launch_browser() as browser:
        page, errors = browser.new_page(), []
        page.on("pageerror", errors.append)
        page.goto((tmp_path / "report.html").as_uri())
        for phrase in ("billing.charge/rollout", "on the old release", "Keep the key"):
            expect(page.locator("#details")).to_contain_text(phrase, timeout=60_000)
    assert errors == []


@pytest.mark.parametrize("number", ["02", "06", "14", "18", "22", "26", "30"])
def test_findings_replay(tmp_path, number):
    (directory,) = CASES.glob(f"{number}_*")
    check_case(directory, "--output", tmp_path / "report.json")
    result = run_command("replay", tmp_path / "report.json", *ARGUMENTS, cwd=directory)
    assert (result.returncode, "/rollout: " in result.stdout) == (0, True), result.stdout


def test_replay_refuses_another_base_and_a_changed_trace(tmp_path):
    report, path = (
        json.loads(check_case(CHANGED_KEY, "--format=json").stdout),
        tmp_path / "report.json",
    )
    report["rollout"]["obligations"][0]["findings"][0]["segments"][0]["trace"]["actions"].pop()
    path.write_text(json.dumps(report))
    assert (
        run_command("replay", path, "edit.yaml", "--base=edit.yaml", cwd=CHANGED_KEY).returncode
        == 2
    )
    result = run_command("replay", path, *ARGUMENTS, cwd=CHANGED_KEY)
    assert result.returncode != 0
    assert "refused   billing.charge/rollout" in result.stdout


def test_jobs_that_submit_and_then_report_get_the_check(run_with_service):
    # The report of the edit alone exists, and must not be taken for this run's.
    assert run_with_service("submit", "edit.yaml", "--select=billing.*/*").returncode == 0
    base_id = run_with_service(
        "submit", "base.yaml", "--select=billing.*/*", "--no-wait"
    ).stdout.strip()
    options = ("--select=billing.*/*", "--base", base_id, "--no-wait")
    run_id = run_with_service("submit", "edit.yaml", *options).stdout.strip()
    assert run_with_service("report", run_id, "--base", base_id, "--allow-weakened").returncode == 1
    alone = run_with_service("submit", "edit.yaml", "--select=billing.*/*", "--format=json")
    assert "rollout" not in json.loads(alone.stdout)
    assert run_with_service("report", run_id, "--format=json").stdout == alone.stdout


def test_project_checks_an_edit_against_its_head(run_with_service):
    names = ("--project=rollout", "--component=billing")
    assert run_with_service("publish", "base.yaml", *names).returncode == 0
    result = run_with_service("submit", "edit.yaml", *names, "--format=json")
    assert (result.returncode, list_rollout_changes(result)) == (
        1,
        [("billing.charge/rollout", "new")],
    )


def test_base_without_its_model_is_a_weakening(run_with_service, tmp_path):
    # No other run has these files, and so none has checked their deployment.
    for name in ("edit.yaml", "base.yaml"):
        (tmp_path / name).write_text(f"{(CHANGED_KEY / name).read_text()}# {tmp_path}\n")
    run_with_service = functools.partial(run_with_service, cwd=tmp_path)
    run_with_service("check", "base.yaml", "--jobs=1", "--output=base.json")
    run_id, base_id = (
        run_with_service("submit", name, "--no-wait").stdout.strip()
        for name in ("edit.yaml", "base.yaml")
    )
    for arguments in (
        ("check", "edit.yaml", "--jobs=1", "--base=base.json"),
        ("submit", "edit.yaml", "--base=base.json"),
        ("report", run_id, "--base", base_id),
    ):
        result = run_with_service(*arguments, "--format=json")
        assert result.returncode == 3
        assert list_rollout_changes(result) == [("billing.charge/rollout", "weakened")]


def test_opt_out_is_a_weakening(tmp_path):
    text = (CHANGED_KEY / "edit.yaml").read_text()
    opt_out = "subscribe: orders\n        requires: {rollout: false}"
    (tmp_path / "edit.yaml").write_text(text.replace("subscribe: orders", opt_out))
    (tmp_path / "base.yaml").write_text((CHANGED_KEY / "base.yaml").read_text())
    result = check_case(tmp_path)
    assert (result.returncode, "opts out of rollout" in result.stdout) == (3, True)
    assert check_case(tmp_path, "--allow-weakened").returncode == 0


def test_leftover_opt_out_excuses_a_later_edit_only_after_a_review(tmp_path):
    opt_out = "subscribe: orders\n        requires: {rollout: false}"
    for name in ("base.yaml", "edit.yaml"):
        text = (CHANGED_KEY / name).read_text()
        (tmp_path / name).write_text(text.replace("subscribe: orders", opt_out))
    result = check_case(tmp_path)
    assert (result.returncode, "of an earlier edit" in flatten_text(result.stdout)) == (3, True)
    assert check_case(tmp_path, "--allow-weakened").returncode == 0
