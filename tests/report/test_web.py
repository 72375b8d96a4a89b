import itertools
import json
import re
from pathlib import Path
from urllib.parse import urlencode

import pytest
import yaml
from playwright.sync_api import expect

from retrycheck.report.web.statuses import render_status_page
from tests.support import reports
from tests.support.browser import launch_browser
from tests.support.models import CORPUS_PATHS, REPOSITORY_ROOT
from tests.support.reports import render_corpus_model, render_run_page

TIMEOUT_MILLISECONDS = 60_000
expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@pytest.fixture(scope="module")
def browser():
    with launch_browser() as browser:
        yield browser


@pytest.fixture
def open_page(browser, tmp_path):
    """Fails the test if the page logs an error, opens a dialog or requests anything."""
    page, problems, numbers = browser.new_page(), [], itertools.count()
    page.set_default_timeout(TIMEOUT_MILLISECONDS)
    for event in ("console", "pageerror", "dialog"):
        page.on(event, lambda problem: problems.append(problem))
    page.on(
        "request",
        lambda r: r.url.startswith((tmp_path.as_uri(), "data:")) or problems.append(r.url),
    )

    def open_page(content, fragment="", width=1280):
        path = tmp_path / f"report{next(numbers)}.html"
        path.write_bytes(content)
        page.set_viewport_size({"width": width, "height": 800})
        page.goto(path.as_uri() + fragment)
        return page

    yield open_page
    page.close()
    assert problems == []


@pytest.fixture(scope="module")
def large_page():
    return render_run_page(reports.render_large_model())


def test_filters_combine_text_and_verdicts(open_page, large_page):
    page = open_page(large_page)
    expect(page.locator("#count")).to_have_text("Showing 600 of 600")
    page.get_by_role("searchbox").fill("SERVICE001 idempotency")
    expect(page.get_by_role("option")).to_have_count(10)
    page.get_by_role("button", name="unknown 4").click()
    expect(page.locator(".row .badge")).to_have_text(["unknown"] * 4)
    expect(page.locator("#details pre")).to_contain_text("service0010.charge:")
    page.get_by_role("searchbox").fill("no such text")
    expect(page.locator("#details")).to_have_text("Nothing to show.")


def test_keyboard_reaches_every_row_and_the_url_keeps_it(open_page, large_page):
    page = open_page(large_page)
    page.keyboard.press("/")
    page.keyboard.press("ArrowDown")
    expect(page.locator("h2")).to_have_text("disproven service0003.charge/idempotency")
    page.keyboard.press("Escape")
    page.keyboard.press("End")
    page.reload()
    expect(page.locator("h2")).to_have_text("proven service0599.charge/idempotency")
    expect(page.get_by_role("option", selected=True)).to_be_in_viewport()


def test_diagram_of_a_flow_has_one_lifeline_for_each_service(open_page):
    path = REPOSITORY_ROOT / "tests/intent/flows/decline_reported_as_paid_bug.yaml"
    report = reports.render_files({path.name: path.read_bytes()}, select=("booking_saga/*",))
    page = open_page(render_run_page(report), width=1600)
    participants = page.locator(".participants").first.locator(".participant")
    expect(participants).to_have_text(
        ["booking", "billing", "carrier", "psp", "shipping_line", "psp_refunds"]
    )
    arrow = page.locator(".step", has_text="input 3 is delivered").locator(".arrow.leftward")
    receiver = participants.first.bounding_box()
    assert arrow.bounding_box()["x"] == pytest.approx(receiver["x"] + receiver["width"] / 2, abs=2)


def test_diagram_steps_through_a_counterexample(open_page):
    page = open_page(render_run_page(render_corpus_model("dual_write_loses_shipment")))
    current = page.locator('[aria-current="step"]')
    expect(current).to_contain_text("the publish to shipments never happened")
    page.get_by_role("button", name="First").click()
    page.keyboard.press("ArrowRight")
    page.get_by_role("button", name="Next").click()
    expect(current).to_contain_text("Fault: crashes")
    expect(page.locator(".position")).to_contain_text("dual_write_loses_shipment.yaml:22")
    expect(page.locator(".future")).to_have_count(4)
    arrow = page.locator(".arrow").first.bounding_box()
    table = page.locator(".participant", has_text="orders").first.bounding_box()
    assert arrow["x"] + arrow["width"] == pytest.approx(table["x"] + table["width"] / 2, abs=2)


def test_fact_lists_the_proofs_that_consume_it(open_page):
    page = open_page(render_run_page(render_corpus_model("fifo_queue_in_order")))
    page.get_by_role("searchbox").fill("/ordering")
    page.get_by_role("link", name="after_failure").click()
    expect(page.locator("h2")).to_contain_text("after_failure")
    count = int(re.match(r"(\d+) proofs? consumed", page.locator(".reason").text_content())[1])
    page.get_by_role("button", name="Show them in the list").click()
    expect(page.locator("#group-filter")).to_contain_text("after_failure")
    expect(page.get_by_role("option")).to_have_count(count)
    expect(page.get_by_role("option").filter(has_text="/ordering")).to_have_count(1)


def test_dependency_links_to_its_blocker_and_back(open_page):
    report_json = render_corpus_model("atomic_callee_not_atomic")
    page = open_page(render_run_page(report_json))
    page.get_by_role("option").filter(has_text="It holds if").click()
    page.get_by_role("link", name="billing.charge/recoverability").first.click()
    expect(page.locator("h2")).to_have_text("disproven billing.charge/recoverability")
    expect(page.get_by_role("heading", name="What billing.charge blocks")).to_be_visible()


def test_comparison_is_the_first_view(open_page):
    names = ("increment_at_least_once", "increment_at_most_once")
    page = open_page(render_run_page(*map(render_corpus_model, names)))
    expect(page.locator("h1")).to_contain_text("1 regression against the base")
    expect(page.get_by_role("button", name="Changes", pressed=True)).to_be_visible()
    expect(page.locator(".callout").first).to_contain_text(
        "changed from at_most_once to at_least_once"
    )


def test_every_item_of_the_corpus_has_details(open_page):
    for base_path, path in zip(CORPUS_PATHS[::8], CORPUS_PATHS[1::8], strict=False):
        page = open_page(render_run_page(*(render_corpus_model(p.stem) for p in (path, base_path))))
        headings = page.evaluate("""Array.from({ length: views.childElementCount }, (_, index) => {
          document.querySelectorAll("#views button")[index].click();
          return [...document.querySelectorAll(".row")].map((row) => {
            row.click();
            return [row.firstChild.textContent, document.querySelector("h2").textContent];
          });
        }).flat()""")
        assert headings
        assert all(heading.endswith(name) for name, heading in headings)


def test_hostile_names_stay_text(open_page):
    page = open_page(render_run_page(reports.render_hostile_model()))
    expect(page.locator("h2")).to_have_text(f"disproven {reports.HOSTILE_ID}")
    expect(page.locator(".participant").last).to_have_text(reports.HOSTILE_EXTERNAL)
    expect(page.locator("img, b, i")).to_have_count(0)
    page = open_page(render_status_page("run-1", "invalid", None, reports.HOSTILE_EXTERNAL))
    expect(page.locator("pre")).to_have_text(reports.HOSTILE_EXTERNAL)


def test_colors_follow_the_system(open_page, large_page):
    page = open_page(large_page)
    expect(page.locator("body")).to_have_css("background-color", "rgb(255, 255, 255)")
    page.emulate_media(color_scheme="dark")
    expect(page.locator("body")).to_have_css("background-color", "rgb(18, 21, 27)")


def test_reload_keeps_the_filter_the_chips_the_tab_and_the_selection(open_page, large_page):
    page = open_page(large_page)
    page.get_by_role("searchbox").fill("service001")
    page.get_by_role("button", name="unknown 4").click()
    page.get_by_role("searchbox").press("Enter")
    page.reload()
    expect(page.locator("h2")).to_have_text("unknown service0010.charge/idempotency")
    expect(page.get_by_role("searchbox")).to_have_value("service001")
    expect(page.get_by_role("option")).to_have_count(4)
    page.get_by_role("button", name="Facts").click()
    heading = page.locator("h2").text_content()
    page.reload()
    expect(page.get_by_role("button", name="Facts", pressed=True)).to_be_visible()
    expect(page.locator("h2")).to_have_text(heading)


@pytest.mark.parametrize("text", ["billing", "Billing.*", "billing.", "billing.ch", "b*g.*/*cy"])
def test_filter_for_a_service_shows_only_its_rows(open_page, text):
    document = reports.create_charge_document(["disproven"] * 3)
    names = {"service0000": "billing", "service0001": "billing_eu", "service0002": "rebilling"}
    content = json.dumps(document).replace("psp", "billing_provider")
    for old, new in names.items():
        content = content.replace(old, new)
    page = open_page(render_run_page(reports.render_document(json.loads(content))))
    page.get_by_role("searchbox").fill(text)
    expect(page.locator(".row .name")).to_have_text(["billing.charge/idempotency"])


def test_back_returns_to_the_item_and_the_filter_of_a_link(open_page):
    page = open_page(render_run_page(render_corpus_model("atomic_callee_not_atomic")))
    page.get_by_role("searchbox").fill("holds if")
    heading = page.locator("h2").text_content()
    page.get_by_role("link", name="billing.charge/recoverability").first.click()
    expect(page.locator("h2")).to_have_text("disproven billing.charge/recoverability")
    page.evaluate("history.back()")
    expect(page.locator("h2")).to_have_text(heading)
    expect(page.get_by_role("searchbox")).to_have_value("holds if")
    expect(page.get_by_role("option")).to_have_count(1)


@pytest.mark.parametrize(
    ("name", "goal"),
    [
        ("cascade_consumer_duplicates", "absorbs_duplicates"),
        ("message_identity_reused", "keeps_identity"),
    ],
)
def test_link_to_a_dependency_shows_its_failing_execution(open_page, name, goal):
    page = open_page(render_run_page(render_corpus_model(name)))
    page.evaluate(
        """(goal) => [...document.querySelectorAll(".row")].some((row) => {
          row.click();
          return document.querySelector("#details").textContent.includes(`, by `)
            && document.querySelector("#details").textContent.includes(goal);
        })""",
        goal,
    )
    page.get_by_role("link", name=goal).first.click()
    expect(page.locator("h2")).to_contain_text(goal)
    expect(page.locator(".violation")).to_be_visible()


def test_link_to_an_absent_obligation_says_so(open_page, large_page):
    page = open_page(large_page, "#" + urlencode({"id": "service0000.charge/ordering"}))
    expect(page.locator("h2")).to_have_text("service0000.charge/ordering is not in this report")
    expect(page.get_by_role("option", selected=True)).to_have_count(0)
    page.get_by_role("link", name="service0000.charge/idempotency").click()
    expect(page.locator("h2")).to_have_text("disproven service0000.charge/idempotency")


def test_escape_leaves_the_box_and_the_list_in_agreement(open_page, large_page):
    page = open_page(large_page)
    page.get_by_role("searchbox").fill("service001")
    page.keyboard.press("Escape")
    expect(page.get_by_role("listbox")).to_be_focused()
    expect(page.get_by_role("searchbox")).to_have_value("service001")
    expect(page.get_by_role("option")).to_have_count(10)


@pytest.mark.parametrize("width", [390, 1280])
@pytest.mark.parametrize("external_count", [1, 5, 14])
def test_long_diagram_fits_and_keeps_its_controls_in_view(open_page, width, external_count):
    page = open_page(render_run_page(reports.render_long_execution(external_count)), width=width)
    page.get_by_role("button", name="First").click()
    for key in ("End", "ArrowLeft", "ArrowLeft", "Home", "ArrowRight"):
        page.keyboard.press(key)
        expect(page.get_by_role("button", name="Next")).to_be_in_viewport(ratio=1)
        expect(page.locator('[aria-current="step"] > div').first).to_be_in_viewport(ratio=0.99)
    assert page.evaluate("""[...document.querySelectorAll("html, #details, .grid")]
      .every((element) => element.scrollWidth <= element.clientWidth)""")


@pytest.mark.parametrize("width", [390, 1280])
def test_shared_link_shows_its_row_and_the_list_scrolls_both_ways(open_page, large_page, width):
    page = open_page(large_page, "#" + urlencode({"id": "service0302.charge/idempotency"}), width)
    expect(page.get_by_role("option", selected=True)).to_be_in_viewport(ratio=0.9)
    for top, name in ((0, "service0000."), (10**6, "service0599.")):
        page.wait_for_function(
            """([top, name]) => {
              document.querySelector("#list").scrollTop = top;
              return document.querySelector("#list").textContent.includes(name);
            }""",
            arg=[top, name],
        )
    expect(page.get_by_role("option")).to_have_count(600)


def test_filter_of_changes_matches_causes(open_page):
    verdicts = (["disproven", "unknown"], ["proven", "proven"])
    contents = (reports.render_document(reports.create_charge_document(v)) for v in verdicts)
    page = open_page(render_run_page(*contents))
    page.get_by_role("searchbox").fill("was removed")
    expect(page.locator(".row .name")).to_have_text(["service0001.charge/idempotency"])


def test_backticks_and_joiners_in_names_stay_as_they_are(open_page):
    name, file_name = "a`b`c", "👩\u200d💻 a\u200cb.json"
    content = json.dumps(reports.create_charge_document(["disproven"])).replace("psp", name)
    page = open_page(render_run_page(reports.render_files({file_name: content.encode()})))
    assert page.locator(".reason").text_content().startswith(f"{name} was called twice")
    assert page.locator("h2 + p").text_content().startswith(f"{file_name}:1")


def test_each_finding_has_a_row_and_an_accepted_one_shows_its_reason(open_page):
    entry = {"requirement": "idempotency", "target": "mailer", "reason": "Spam is fine."}
    edits = {"services/billing/operations/charge/accept": [entry, entry | {"target": "orders"}]}
    document = reports.edit_document(reports.create_findings_document(), edits)
    page = open_page(render_run_page(reports.render_document(document)))
    expect(page.locator(".row .badge")).to_have_text(
        ["disproven", "unknown", "unmatched", "accepted"]
    )
    page.get_by_role("listitem").filter(has_text="duplicate-work on mailer").get_by_role(
        "link"
    ).click()
    expect(page.locator(".violation")).to_contain_text("mailer was called twice")
    expect(page.locator("#details")).to_contain_text("Spam is fine.")


def test_assumption_lists_the_proofs_that_rest_on_it(open_page):
    page = open_page(render_run_page(render_corpus_model("inbox_same_transaction")))
    expect(page.locator("#details .badge", has_text="assumed").first).to_be_visible()
    page.get_by_role("link", name="kept-rows").click()
    expect(page.locator(".reason")).to_contain_text("would be void unless tables without retention")
    page.get_by_role("button", name="Show them in the list").click()
    expect(page.locator("#group-filter")).to_have_text("✕ Only for kept-rows")


def test_report_without_findings_shows_its_executions(open_page):
    path = Path(__file__).with_name("released_reports") / "cascade_consumer_duplicates.json"
    page = open_page(render_run_page(path.read_bytes()))
    expect(page.locator(".violation")).to_have_count(2)


@pytest.fixture
def service_page(browser, cluster):
    page = browser.new_page(http_credentials={"username": "any", "password": cluster.token})
    yield page
    page.close()


def test_service_shows_growing_progress_and_then_the_report(service_page, cluster):
    page, model = service_page, REPOSITORY_ROOT / "benchmarks" / "hot_operation.yaml"
    options = ("--no-wait", "--no-rules", "--no-solver", "--no-reductions", "--deadline=3600")
    run_id = cluster.run_command("submit", model, *options).stdout.decode().strip()
    path = f"{cluster.urls[0]}/v1/runs/{run_id}/page"
    try:
        page.goto(f"{path}#view=Facts")
        expect(page.locator("h1")).to_have_text(f"{run_id} is running")
        count = page.locator("dt:text('States explored') + dd")
        texts = ["0"]
        for _ in range(3):
            expect(count).not_to_have_text(texts[-1])
            texts.append(count.text_content())
        counts = [int(text.replace(",", "")) for text in texts]
        assert counts == sorted(counts)
    finally:
        assert cluster.run_command("cancel", run_id).returncode == 0
    expect(page.get_by_role("button", name="Facts", pressed=True)).to_be_visible()
    page.goto(f"{path}?base={run_id}")
    expect(page.locator("h1")).to_contain_text("No change against the base")


def test_errors_of_the_service_are_pages_that_say_what_to_do(browser, service_page, cluster):
    model = reports.CORPUS_DIRECTORY / "inbox_same_transaction.yaml"
    run_id = cluster.run_command("submit", model, "--no-wait").stdout.decode().strip()
    cluster.run_command("report", run_id)
    runs = f"{cluster.urls[0]}/v1/runs"
    for url in (f"{runs}/run-0/page", f"{runs}/{run_id}/page?base=<b>"):
        service_page.goto(url)
        expect(service_page.locator("main")).to_contain_text("Check the address")
    expect(service_page.locator("b")).to_have_count(0)
    page = browser.new_page(http_credentials={"username": "any", "password": "wrong"})
    page.goto(f"{runs}/{run_id}/page")
    expect(page.locator("h1")).to_have_text("Sign in with a valid token")
    page.close()


def test_page_of_a_project_leads_to_the_report_of_its_head(service_page, cluster, tmp_path):
    for component, document in (
        ("billing", reports.create_findings_document()),
        ("broken", {"a": 1}),
    ):
        (tmp_path / "a.yaml").write_text(yaml.safe_dump(document))
        names = (f"--project={tmp_path.name}", f"--component={component}", "--label=by=<i>")
        cluster.run_command("publish", tmp_path / "a.yaml", *names)
    page = service_page
    page.goto(f"{cluster.urls[0]}/v1/projects/{tmp_path.name}/page")
    expect(page.get_by_role("row").filter(has_text="broken")).to_contain_text("pending")
    expect(page.get_by_role("row").filter(has_text="publication of billing")).to_contain_text(
        "by=<i>"
    )
    page.get_by_role("link").first.click()
    expect(page.locator("h2")).to_have_text("disproven billing.charge/idempotency")
