"""Release 0.1.0 wrote each report of released_reports, from the model beside it.

Commit 34d13c1 wrote those of released_reports/with_findings.
"""

import json
from pathlib import Path

import pytest

from retrycheck.report.reading import decode_report
from tests.support.fuzzing import list_containers
from tests.support.reports import (
    FORMATS,
    compare_reports,
    create_findings_document,
    get_exit_code,
    render_document,
    render_files,
    write_report,
)
from tests.support.runs import run_command

DIRECTORY = Path(__file__).with_name("released_reports")
REPORT_PATHS = sorted(DIRECTORY.glob("*.json"))
# The keys of these objects are names, and not members.
MAPPINGS = (
    "hazard_steps",
    "step_locations",
    "digests",
    "services",
    "operations",
    "declarations",
    "summary",
)
MAPPINGS += ("effective_summary", "members", "fields", "initial_rows", "bounds")


def render_model_text(text):
    return render_files({"model.yaml": text.encode()})


@pytest.mark.parametrize("path", REPORT_PATHS, ids=lambda path: path.stem)
def test_report_opens_in_every_format_and_its_evidence_holds(path, tmp_path):
    report = decode_report(path.read_bytes())
    expected_code = 1 if report.summary["disproven"] else 3 * bool(report.summary["unknown"])
    reasons = [item.reason for item in report.obligations if item.verdict != "proven"]
    for name in FORMATS:
        options = ["--format", name]
        assert write_report(tmp_path / "out", path.read_bytes(), options=options) == expected_code
        assert all(reason[:30] in (tmp_path / "out").read_text() for reason in reasons)
    for command in (["replay"], ["audit", "--jobs=1"]):
        result = run_command(*command, path, path.with_suffix(".yaml"))
        assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("path", REPORT_PATHS, ids=lambda path: path.stem)
def test_unchanged_model_passes_against_its_report_with_a_notice(path):
    result = run_command("check", path.with_suffix(".yaml"), "--base", path, "--jobs=1")
    assert result.returncode == 0, result.stdout
    assert "the report of an earlier release" in result.stdout


@pytest.mark.parametrize(
    ("old", "new", "expected_code"),
    [
        ("psp, key: input.order_id", "psp", 1),
        ("mailer: {idempotency: none}", "mailer: {idempotency: read_only}", 3),
        ("{call: mailer}", "{call: mailer, values: {id: input.order_id}}", 3),
    ],
)
def test_no_edit_passes_silently_against_a_base_without_findings(old, new, expected_code):
    base_json = (DIRECTORY / "duplicate_mail.json").read_bytes()
    report_json = render_model_text(
        (DIRECTORY / "duplicate_mail.yaml").read_text().replace(old, new)
    )
    assert {get_exit_code(report_json, base_json, "--format", f) for f in FORMATS} == {
        expected_code
    }
    assert get_exit_code(report_json, base_json, "--allow-weakened") == expected_code % 3


def test_members_of_a_later_release_are_ignored(tmp_path):
    report_json = render_document(create_findings_document())
    document = json.loads(report_json)
    objects = [item for item in list_containers(document) if isinstance(item, dict)]
    mappings = [item[name] for item in objects for name in MAPPINGS if name in item]
    mappings += [
        child for item in objects if "members" in item for child in list_containers(item["members"])
    ]
    mappings += [document["exposed_steps"], *document["exposed_steps"].values()]
    mappings += [
        row
        for item in objects
        if "scenario" in item
        for row in item["scenario"]["initial_rows"].values()
    ]
    for item in objects:
        if not any(item is mapping for mapping in mappings):
            item["later_member"] = {"a": [1]}
    document["options"]["bounds"]["later_bound"] = 1
    document["obligations"][0] |= {"method": "later_method", "check_cause": None}
    later_json = json.dumps(document).encode()
    assert later_json.count(b"later_member") > 50
    assert len(decode_report(later_json).obligations[0].findings) == 3
    for name in FORMATS:
        assert get_exit_code(later_json, None, "--format", name) == 1
        assert get_exit_code(report_json, later_json, "--format", name) == 0


@pytest.mark.parametrize(
    "path", sorted(DIRECTORY.glob("with_findings/*.json")), ids=lambda p: p.stem
)
def test_report_with_findings_of_an_earlier_release_matches_its_model(path):
    model_path = path.with_suffix(".yaml")
    for arguments in (
        ("replay", path, model_path),
        ("audit", path, model_path, "--jobs=1"),
        ("check", model_path, "--base", path, "--jobs=1"),
    ):
        result = run_command(*arguments)
        assert result.returncode == 0, result.stdout + result.stderr


def test_edited_operation_does_not_pass_against_a_base_without_steps():
    path = DIRECTORY / "with_findings" / "two_calls_and_opt_out.yaml"
    text = path.read_text().replace("steps: {call: psp}", "steps: [{call: psp}, {call: psp}]")
    base_json = path.with_suffix(".json").read_bytes()
    change = compare_reports(base_json, render_model_text(text))["the model", "weakened"]
    assert "check the model of the base again" in change.causes[0]


def test_edit_that_an_earlier_release_checked_does_not_pass():
    path = DIRECTORY / "with_findings" / "two_calls_and_opt_out.yaml"
    text = path.read_text().replace("steps: {call: psp}", "steps: [{call: psp}, {call: psp}]")
    report_json = path.with_suffix(".json").read_bytes()
    change = compare_reports(render_model_text(text), report_json)["the model", "weakened"]
    assert "submit it to an upgraded server" in change.causes[0]


def test_new_opt_out_does_not_pass_against_a_base_whose_hash_ignores_it():
    path = DIRECTORY / "without_obligations" / "no_requirement.yaml"
    text = path.read_text().replace("steps:", "requires: {idempotency: false}\n        steps:")
    base_json = path.with_suffix(".json").read_bytes()
    assert ("the model", "weakened") in compare_reports(base_json, render_model_text(text))
