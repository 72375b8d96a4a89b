"""Each directory of gate_cases has a base, and an edit of it that states its exit code.

So have the reported bugs of the gate, in tests/bugs. An edit that is also unsafe to deploy states
the exit code of its other changes, as `# without rollout`.
"""

import json
import re
from pathlib import Path

import pytest

from tests.support.bug_cases import BUG_DIRECTORY, list_parameters
from tests.support.models import REPOSITORY_ROOT
from tests.support.runs import run_command

CASE_DIRECTORIES = sorted(Path(__file__).with_name("gate_cases").iterdir())
EXPECTED_EXIT = r"^# expect exit: (\d)"


def read_exit_code(path):
    return int(re.search(EXPECTED_EXIT, path.read_text(), re.MULTILINE)[1])


def compute_exit_code_without_rollout(report):
    changes = [c for c in report["comparison"]["changes"] if not c["id"].endswith("/rollout")]
    return (
        1
        if any(c["is_disproof"] for c in changes)
        else 3 * any(c["is_regression"] for c in changes)
    )


@pytest.mark.parametrize(
    "path",
    [
        *(pytest.param(path / "edit.yaml", id=path.name) for path in CASE_DIRECTORIES),
        *list_parameters(EXPECTED_EXIT),
    ],
)
def test_check_and_submit_agree_on_the_exit_code_and_the_text(cluster, path):
    arguments = (path.name, "--base", path.name.replace("edit.yaml", "base.yaml"))
    directory = path.parent
    checked = run_command("check", *arguments, "--jobs=1", cwd=directory)
    assert checked.returncode == read_exit_code(path), checked.stdout + checked.stderr
    environment = cluster.get_environment()
    submitted = run_command("submit", *arguments, cwd=directory, environment=environment)
    assert (submitted.returncode, submitted.stdout) == (checked.returncode, checked.stdout)
    if match := re.search(r"^# without rollout: (\d)", path.read_text(), re.MULTILINE):
        result = run_command(
            "submit", *arguments, "--format=json", cwd=directory, environment=environment
        )
        assert compute_exit_code_without_rollout(json.loads(result.stdout)) == int(match[1])


@pytest.mark.parametrize(
    ("name", "expected_code"),
    [
        ("new_accept", 0),
        ("requirement_opted_out", 0),
        ("external_becomes_by_key", 0),
        ("delivery_fact_removed", 3),
        ("double_charge_with_new_mark", 1),
    ],
)
def test_allow_weakened_excuses_only_weakenings(cluster, name, expected_code):
    directory, environment = CASE_DIRECTORIES[0].with_name(name), cluster.get_environment()

    def run_in_case(*arguments):
        return run_command(*arguments, cwd=directory, environment=environment)

    run_id, base_id = (
        run_in_case("submit", path, "--no-wait").stdout.strip()
        for path in ("edit.yaml", "base.yaml")
    )
    for arguments in (
        ("check", "edit.yaml", "--base=base.yaml", "--jobs=1"),
        ("submit", "edit.yaml", "--base", base_id),
        ("report", run_id, "--base", base_id),
    ):
        result = run_in_case(*arguments, "--allow-weakened")
        assert result.returncode == expected_code
        assert expected_code == 3 or re.search("^(weakened|removed): ", result.stdout, re.MULTILINE)


@pytest.mark.parametrize("command", ["check", "submit"])
def test_selection_reports_a_new_accept_of_what_blocks_it(cluster, command):
    directory = BUG_DIRECTORY / "gate" / "select_hides_new_accept"
    arguments = (command, "edit.yaml", "--base=base.yaml", "--select=shop.*")
    result = run_command(*arguments, cwd=directory, environment=cluster.get_environment())
    assert (result.returncode, "new `accept`" in result.stdout) == (3, True)


def test_output_never_replaces_the_base(tmp_path):
    directory, path = CASE_DIRECTORIES[0].with_name("second_unkeyed_call"), tmp_path / "base.json"
    run_command("check", "base.yaml", "--jobs=1", "--output", path, cwd=directory)
    content = path.read_bytes()
    result = run_command("check", "edit.yaml", "--base", path, "--output", path, cwd=directory)
    assert (result.returncode, path.read_bytes()) == (2, content)


@pytest.mark.parametrize(
    ("convert_report", "expected_code"),
    [
        (lambda text: text.encode("utf-8-sig"), 3),
        (lambda text: text.replace("\n", "\r\n").encode("utf-16"), 3),
        (lambda text: json.dumps(json.loads(text), indent=2, sort_keys=True)[:-99].encode(), 2),
        (lambda text: text[:15].encode(), 2),
        (lambda _: b"", 2),
        (lambda text: f"submitted run-1\n{text}".encode(), 2),
    ],
    ids=["byte order mark", "UTF-16", "sorted and truncated", "start", "empty", "leading line"],
)
def test_converted_or_damaged_base_report_hides_no_weakening(
    tmp_path, convert_report, expected_code
):
    directory, path = CASE_DIRECTORIES[0].with_name("requirement_opted_out"), tmp_path / "base.json"
    run_command("check", "base.yaml", "--jobs=1", "--output", path, cwd=directory)
    path.write_bytes(convert_report(path.read_text()))
    result = run_command("check", "edit.yaml", "--base", path, "--jobs=1", cwd=directory)
    assert (result.returncode, "base.json is invalid" in result.stderr) == (expected_code, False)
    replayed = run_command("replay", path, "base.yaml", cwd=directory)
    assert replayed.returncode == expected_code % 3


def test_reviewer_can_allow_a_changed_check_that_stays_unknown():
    prefix = BUG_DIRECTORY / "gate" / "pure_rename_fails_gate" / "other_external_behind_unconfirmed"
    arguments = (f"{prefix}_edit.yaml", "--base", f"{prefix}_base.yaml", "--allow-weakened")
    result = run_command("check", *arguments, "--jobs=1")
    assert (result.returncode, "is still unknown" in result.stdout) == (0, True), result.stdout


def test_relay_outside_the_selection_may_lose_a_message():
    directory = BUG_DIRECTORY / "gate/lossy_sender_not_recognized"
    arguments = ("existing_loss_edit.yaml", "--base=existing_loss_base.yaml", "--select=dispatch.*")
    result = run_command("check", *arguments, "--jobs=1", cwd=directory)
    assert (result.returncode, "work moved from" in result.stdout) == (1, True)


@pytest.mark.parametrize("prefix", ["", "hazard_"])
def test_selected_sender_fails_for_a_step_that_its_finding_reaches(prefix):
    directory = BUG_DIRECTORY / "gate/select_hides_exposed_step"
    arguments = (f"{prefix}edit.yaml", f"--base={prefix}base.yaml", "--select=shop.*")
    assert run_command("check", *arguments, "--jobs=1", cwd=directory).returncode == 3


@pytest.mark.parametrize("prefix", ["", "hazard_"])
def test_selected_receiver_fails_for_a_step_that_the_finding_of_its_sender_reaches(prefix):
    directory = BUG_DIRECTORY / "gate/select_hides_exposed_step"
    arguments = (f"{prefix}edit.yaml", f"--base={prefix}base.yaml", "--select=billing.*")
    assert run_command("check", *arguments, "--jobs=1", cwd=directory).returncode == 3


@pytest.mark.parametrize("command", ["check", "submit"])
def test_invalid_base_hides_no_opt_out(cluster, tmp_path, command):
    edit_path = CASE_DIRECTORIES[0].with_name("requirement_opted_out") / "edit.yaml"
    for name in ("invalid", "unreadable", "empty"):
        (tmp_path / name).mkdir()
    (tmp_path / "invalid/model.yaml").write_text("service: {}")
    (tmp_path / "unreadable/model.yaml").symlink_to("absent.yaml")
    for name, options, expected_code in (
        ("invalid", ["--format=markdown"], 3),
        ("invalid", ["--format=json"], 3),
        ("invalid", ["--allow-weakened"], 0),
        ("unreadable", [], 3),
        ("empty", [], 0),
    ):
        arguments = (command, edit_path, "--base", tmp_path / name, *options)
        result = run_command(*arguments, environment=cluster.get_environment())
        assert (result.returncode, "✅ retrycheck" in result.stdout) == (expected_code, False)
        assert ("without a valid base" in result.stderr) == (name != "empty")


@pytest.mark.parametrize(
    ("format_name", "expected_text"),
    [
        ("junit", 'failures="1"'),
        ("sarif", '"ruleId": "weakened"'),
        ("github", "title=the model is weakened"),
        ("json", '"is_regression":true'),
    ],
)
def test_each_format_fails_for_an_invalid_base(tmp_path, format_name, expected_text):
    edit_path = CASE_DIRECTORIES[0].with_name("requirement_opted_out") / "edit.yaml"
    (base_path := tmp_path / "base.yaml").write_text("service: {}")
    arguments = "check", edit_path, "--base", base_path, "--jobs=1", "--format", format_name
    for options, expected_code in (([], 3), (["--allow-weakened"], 0)):
        result = run_command(*arguments, *options)
        has_failure = expected_text.replace(" ", "") in result.stdout.replace(" ", "")
        assert (result.returncode, has_failure) == (expected_code, expected_code == 3)


def test_json_against_an_invalid_base_has_each_failure_as_a_regression(tmp_path):
    (base_path := tmp_path / "base.yaml").write_text("service: {}")
    edit_path = REPOSITORY_ROOT / "examples/double_charge.yaml"
    arguments = "check", edit_path, "--base", base_path, "--jobs=1", "--format=json"
    for options, expected_ids in (([], {"the model"}), (["--allow-weakened"], set())):
        changes = json.loads(run_command(*arguments, *options).stdout)["comparison"]["changes"]
        ids = {change["id"] for change in changes if change["is_regression"]}
        assert ids == {"billing.charge/idempotency", *expected_ids}


def test_invalid_base_hides_no_stronger_declaration(tmp_path):
    text = (BUG_DIRECTORY / "gate/rename_hides_moved_work/atomic_operation_base.yaml").read_text()
    (tmp_path / "base.yaml").write_text(text.replace("by_key", "none") + "service: {}")
    (tmp_path / "edit.yaml").write_text(text)
    result = run_command("check", "edit.yaml", "--base=base.yaml", "--jobs=1", cwd=tmp_path)
    assert result.returncode == 3


@pytest.mark.parametrize(
    "name", ["accept_hides_rollout_double_charge", "pool_merge_passes_rollout"]
)
def test_literal_or_pool_that_differs_from_a_base_report_is_a_weakening(tmp_path, name):
    directory, path = BUG_DIRECTORY / "gate" / name, tmp_path / "base.json"
    run_command("check", "base.yaml", "--jobs=1", "--output", path, cwd=directory)
    result = run_command("check", "edit.yaml", "--base", path, "--jobs=1", cwd=directory)
    assert (result.returncode, "needs the files of the base" in result.stdout) == (3, True)
