"""The map of the web report, and the links and counts of the other views."""

import json
from collections import Counter

import pytest
from playwright.sync_api import expect

from benchmarks.company import generate_company
from retrycheck.model.loader import ModelLoader
from retrycheck.report.reading import decode_report
from retrycheck.report.web.statuses import render_status_page
from tests.report.test_web import browser, open_page  # noqa: F401
from tests.report.test_web_counts import SEVERITIES, show_view
from tests.support import reports
from tests.support.drawn_results import DrawingExecutor
from tests.support.models import REPOSITORY_ROOT
from tests.support.reports import render_run_page

# ruff: noqa: F811
LIST_TILES = """() => [...document.querySelectorAll(".tile")].map(
  (tile) => [new URLSearchParams(tile.hash.slice(1)).get("node"), tile.classList[1]])"""
TWO_FINDINGS = b"""
externals: {sms: {idempotency: none, once_per: step}, mail: {idempotency: none, once_per: step}}
services:
  notices:
    operations:
      send: {request: {fields: {id: string}, identity: id}, steps: [{call: sms}, {call: mail}]}
"""
SAGA_PATH = REPOSITORY_ROOT / "tests/intent/flows/decline_reported_as_paid_bug.yaml"


@pytest.fixture(scope="module")
def company():
    """Return a model with more nodes than get named tiles, and a report of drawn verdicts."""
    files = generate_company(5, 0.15, wide_share=0).files
    executor = DrawingExecutor(failure_rate=0.01, repeat_rates=(0, 0))
    return ModelLoader().load(files).model, reports.render_files(files, executor)


@pytest.mark.parametrize("width", [1280, 390])
def test_tiles_and_neighbors_equal_the_model_and_the_json(open_page, company, width):
    model, report_json = company
    verdicts = {name: {"unchecked"} for name in model.services}
    for obligation in decode_report(report_json).obligations:
        verdicts.get(obligation.id.partition(".")[0], set()).add(obligation.effective_verdict)
    ranks = (*SEVERITIES, "unchecked")
    operations = [(n, o) for n, s in model.services.items() for o in s.operations.values()]
    subscribers = Counter(topic for _, topic in {(n, o.topic) for n, o in operations if o.topic})
    ((topic, count),) = subscribers.most_common(1)

    page = open_page(render_run_page(report_json), f"#node=topic+{topic}", width)
    tiles = dict(page.evaluate(LIST_TILES))
    assert {key: label for key, label in tiles.items() if key.startswith("service ")} == {
        f"service {name}": min(labels, key=ranks.index) for name, labels in verdicts.items()
    }
    assert {key for key in tiles if key.startswith("topic ")} == {
        f"topic {n}" for n in model.topics
    }
    chips = [text.split() for text in page.locator("#labels button").all_text_contents()]
    assert {label: int(number) for label, number in chips} == Counter(tiles.values())
    page.get_by_role("button", name=f"Show {count - 12} more").press("Enter")
    expect(page.locator(".receivers .node")).to_have_count(count)
    page.keyboard.press("Enter")
    expect(page.locator("h2")).to_contain_text("service ")
    expect(page.locator(".senders")).to_contain_text("Gets inputs from")
    assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_keyboard_leads_from_a_flow_to_its_counterexample(open_page):
    page = open_page(render_run_page(reports.render_files({"a.yaml": SAGA_PATH.read_bytes()})))
    page.get_by_role("button", name="Map").press("Enter")
    page.keyboard.press("/")
    page.keyboard.type("booking_saga")
    expect(page.locator("h2")).to_have_text("disproven flow booking_saga")
    assert "billing" in page.locator(".senders .text").all_text_contents()
    page.locator("#details").get_by_role("link", name="booking_saga/invariants").press("Enter")
    expect(page.locator(".diagram").first).to_be_visible()


def test_names_stay_text_in_the_map(open_page):
    page = open_page(render_run_page(reports.render_hostile_model()))
    for index in range(len(show_view(page, "Map"))):
        page.get_by_role("option").nth(index).click()
        expect(page.locator(".center")).to_be_visible()
    expect(page.locator("#details img, #details script")).to_have_count(0)


def test_link_keeps_the_filter_that_shows_its_target(open_page):
    page = open_page(render_run_page(reports.render_files({"a.yaml": TWO_FINDINGS})))
    page.get_by_role("searchbox").fill("idempotency")
    section = page.locator("section", has_text="Other findings of this requirement")
    section.get_by_role("link").click()
    expect(page.get_by_role("option").nth(1)).to_have_attribute("aria-selected", "true")
    expect(page.get_by_role("searchbox")).to_have_value("idempotency")
    summaries = page.locator(".row .summary").all_text_contents()[:2]
    assert len({text.partition(" · ")[0] for text in summaries}) == 2


def test_tab_counts_changes_and_not_their_findings(open_page, tmp_path):
    report_json = reports.render_files({"a.yaml": TWO_FINDINGS})
    base_json = reports.render_files({"a.yaml": b"externals: {sms: {idempotency: none}}"})
    reports.write_report(tmp_path / "report.json", report_json, base_json)
    comparison = json.loads((tmp_path / "report.json").read_text())["comparison"]
    count = len(comparison["changes"]) + len(comparison["facts"])
    page = open_page(render_run_page(report_json, base_json))
    assert len(show_view(page, "Changes")) > count
    expect(page.locator("#views [aria-pressed=true]")).to_have_text(f"Changes {count}")


def test_each_blocker_has_a_link(open_page):
    path = next((REPOSITORY_ROOT / "tests").rglob("callee_never_late*"))
    paths = sorted(path.glob("*.yaml"))[:1] if path.is_dir() else [path]
    page = open_page(render_run_page(reports.render_files({"a.yaml": paths[0].read_bytes()})))
    page.get_by_role("button", name="unknown").click()
    page.get_by_role("searchbox").fill("dependency")
    lines = page.locator("section", has_text="All checks that block it").locator("li")
    expect(lines.first).to_contain_text("(a.yaml:")
    expect(lines.locator("a")).to_have_count(lines.count())
    goal = lines.locator("a").first.text_content()
    lines.locator("a").first.click()
    expect(page.locator("h2")).to_have_text(f"unknown {goal}")
    expect(page.locator("section", has_text="What it blocks").locator("a").first).to_be_visible()


def test_each_finding_of_a_dependency_has_its_own_address(open_page):
    report = json.loads(reports.render_corpus_model("atomic_callee_not_atomic"))
    obligation = next(item for item in report["obligations"] if item["verdict"] == "disproven")
    check = {name: obligation[name] for name in ("location", "step_locations")}
    check |= {
        "goal": "billing.charge/absorbs_duplicates",
        "findings": obligation["findings"][:1] * 2,
    }
    report["services"]["billing"]["blocking_checks"] = [check]
    page = open_page(render_run_page(json.dumps(report).encode()))
    assert len(show_view(page, "Dependencies")) == 2
    for index in (1, 0):
        page.get_by_role("option").nth(index).click()
        page.reload()
        expect(page.get_by_role("option").nth(index)).to_have_attribute("aria-selected", "true")


def test_progress_without_a_large_search_shows_no_workers():
    names = ("state_count", "states_per_second", "frontier_count", "worker_count")
    progress = dict.fromkeys(names, 0) | {"check_count": 9, "completed_check_count": 3}
    assert b"Workers" not in render_status_page(
        "run", "running", progress | {"elapsed_seconds": 1}, None
    )
