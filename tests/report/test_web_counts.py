"""Compares the badges and the counts of the web report with the JSON report."""

import json
from collections import Counter
from pathlib import Path

import pytest
from playwright.sync_api import expect

from tests.report.test_web import browser, open_page, service_page  # noqa: F401
from tests.support import reports
from tests.support.reports import render_run_page
from tests.support.runs import run_command

# ruff: noqa: F811
DIRECTORY = Path(__file__).with_name("web_models")
SEVERITIES = ("disproven", "unknown", "accepted", "proven")
LIST_ROWS = """() => [...document.querySelectorAll(".row")].map(
  (row) => [...row.children].slice(0, 2).map((child) => child.textContent))"""


def render_model(name, *replacements):
    text = (DIRECTORY / f"{name}.yaml").read_text()
    for old, new in replacements:
        assert old in text
        text = text.replace(old, new)
    return reports.render_files({"model.yaml": text.encode()})


def show_view(page, name):
    page.locator("#views").get_by_role("button", name=name).click()
    return page.evaluate(LIST_ROWS)


@pytest.mark.parametrize(
    ("name", "base_name"),
    [
        ("with_sms", None),
        ("with_sms", "without_sms"),
        ("without_sms", "with_sms"),
        ("two_duplicates", "one_duplicate"),
    ],
)
def test_badges_and_counts_agree_with_the_json_report(open_page, tmp_path, name, base_name):
    report_json, base_json = render_model(name), base_name and render_model(base_name)
    reports.write_report(tmp_path / "report.json", report_json, base_json)
    report = json.loads((tmp_path / "report.json").read_text())
    page = open_page(render_run_page(report_json, base_json))

    rows = show_view(page, "Obligations")
    verdicts = {
        item["id"]: min(
            (label for row_id, label in rows if row_id == item["id"] and label != "unmatched"),
            key=SEVERITIES.index,
        )
        for item in report["obligations"]
    }
    assert Counter(verdicts.values()) == +Counter(report["effective_summary"])
    for item in report["obligations"]:
        assert verdicts[item["id"]] in (item["verdict"], "accepted")
    chips = [text.split() for text in page.locator("#labels button").all_text_contents()]
    assert {label: int(count) for label, count in chips} == Counter(label for _, label in rows)
    assert ("rows" in page.text_content("#count")) == (len(rows) != len(verdicts))
    expect(page.locator("#views [aria-pressed=true]")).to_have_text(f"Obligations {len(verdicts)}")
    counts = ", ".join(f"{report['summary'][v]} {v}" for v in ("disproven", "unknown", "proven"))
    accepted_count = report["effective_summary"]["accepted"]
    suffix = f"; {accepted_count} not proven but accepted" if accepted_count else ""
    expect(page.locator("header")).to_contain_text(counts + suffix)

    for fact, badge in show_view(page, "Facts"):
        count, unit = badge.split()
        member, verdict = (
            ("missing_facts", "unknown")
            if unit.startswith("unknown")
            else ("consumed_facts", "proven")
        )
        assert int(count) == sum(
            fact in (".".join(each["path"]) for each in item[member])
            for item in report["obligations"]
            if verdicts[item["id"]] == verdict
        )

    if base_name:
        rows = show_view(page, "Changes")
        for change in report["comparison"]["changes"]:
            is_improvement = change["kind"] == "better" and change["verdict"] != "proven"
            expected = "better" if is_improvement else verdicts[change["id"]]
            assert [change["id"], expected] in rows
        assert (["billing.charge/idempotency", "unmatched"] in rows) == name.endswith("sms")


@pytest.mark.parametrize("name", reports.FORMATS)
def test_no_format_calls_a_disproven_regression_unknown(tmp_path, name):
    contents = render_model("two_duplicates"), render_model("one_duplicate")
    assert reports.write_report(tmp_path / "out", *contents, options=["--format", name]) == 1
    text = (tmp_path / "out").read_text()
    for phrase in (
        "unknown: up.send",
        "idempotency is unknown",
        '"label":"unknown"',
        "&nbsp;unknown",
    ):
        assert phrase not in text


def test_counterexample_across_operations_ends_in_the_duplicate_that_is_not_accepted(tmp_path):
    report_json = render_model(
        "with_sms",
        ("    ship.fwd:", "    notify.nofacts: {delivery: at_least_once}\n    ship.fwd:"),
    )
    for content in (report_json, render_model("with_sms")):
        obligations = {item["id"]: item for item in json.loads(content)["obligations"]}
        (finding,) = obligations["ship.fwd/idempotency"]["findings"]
        assert finding["segments"][-1]["violation"]["target"] == "sms"
    (tmp_path / "report.json").write_bytes(content)
    result = run_command("replay", tmp_path / "report.json", DIRECTORY / "with_sms.yaml")
    assert result.returncode == 0, result.stdout


def test_accepted_duplicate_of_one_subscriber_names_that_of_another(tmp_path):
    entry = "accept: [{requirement: idempotency, target: mailer, reason: It is harmless.}]"
    report_json = render_model("two_duplicates", ("{call: mailer}", f"{{call: mailer}}, {entry}"))
    reports.write_report(tmp_path / "out", report_json)
    text = " ".join((tmp_path / "out").read_text().split())
    assert "That is accepted, but another duplicate that the repeat causes is not" in text
    assert "blockers: down.pay/absorbs_duplicates (duplicate-work on psp)" in text


@pytest.mark.parametrize("text", ["Order Service.*", "order service", "Order Service.mail mailer"])
def test_filter_finds_a_service_whose_name_has_a_space(open_page, text):
    page = open_page(render_run_page(render_model("one_duplicate", ("down", "Order Service"))))
    page.get_by_role("searchbox").fill(text)
    assert {name.partition(".")[0] for name, _ in page.evaluate(LIST_ROWS)} == {"Order Service"}


def test_duration_has_a_unit(open_page, tmp_path):
    retention = ("psp: {idempotency: by_key", "psp: {retention: 7d, idempotency: by_key")
    report_json, base_json = (
        render_model(
            "one_duplicate", retention, ("down.pay: {", f"down.pay: {{retry_window: {w}, ")
        )
        for w in ("3d", "1000h")
    )
    reports.write_report(tmp_path / "out", report_json, base_json)
    assert "retry_window changed from 1000h to 3d" in " ".join(
        (tmp_path / "out").read_text().split()
    )
    page = open_page(render_run_page(report_json, base_json))
    show_view(page, "Facts")
    expect(page.locator(".row", has_text="down.pay.retry_window").locator(".summary")).to_have_text(
        "3d"
    )


def test_proof_by_rule_names_the_bound_on_lists(open_page, tmp_path):
    path = Path(__file__).with_name("released_reports") / "with_findings" / "subscriber_items.yaml"
    report_json = reports.render_files({"model.yaml": path.read_bytes()})
    reports.write_report(tmp_path / "out", report_json)
    assert "bounds except items=3" in " ".join((tmp_path / "out").read_text().split())
    page = open_page(render_run_page(report_json))
    page.get_by_role("searchbox").fill("*/idempotency")
    expect(page.locator("#details")).to_contain_text("for all bounds except items=3.")


def test_page_with_an_invalid_base_shows_the_report_and_a_notice(service_page, cluster, tmp_path):
    (tmp_path / "invalid.yaml").write_text("service: {}")
    run_id, base_id = (
        cluster.run_command("submit", path, "--no-wait").stdout.decode().strip()
        for path in (DIRECTORY / "one_duplicate.yaml", tmp_path / "invalid.yaml")
    )
    service_page.goto(f"{cluster.urls[0]}/v1/runs/{run_id}/page?base={base_id}")
    expect(service_page.locator(".notice")).to_contain_text(
        [f"The base {base_id} is invalid", "without a valid base"]
    )
    expect(service_page.locator("h2")).to_contain_text("disproven")


def test_page_of_a_project_run_shows_the_notice_of_the_file(service_page, cluster, tmp_path):
    (tmp_path / "invalid.yaml").write_text("service: {}")
    model_path, project = DIRECTORY / "one_duplicate.yaml", "--project=pending_page"
    for component, path in (("shop", model_path), ("broken", tmp_path / "invalid.yaml")):
        cluster.run_command("publish", path, project, f"--component={component}")
    arguments = ("submit", model_path, project, "--component=shop")
    notice = cluster.run_command(*arguments).stderr.decode()
    run_id = cluster.run_command(*arguments, "--no-wait").stdout.decode().strip()
    service_page.goto(f"{cluster.urls[0]}/v1/runs/{run_id}/page")
    expected_text = "lacks the latest publication of broken"
    assert expected_text in notice
    expect(service_page.locator(".notice")).to_contain_text(expected_text)
