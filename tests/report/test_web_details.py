"""The page says what the text says of flows, lints, rollouts and deadlines."""

from concurrent.futures import ThreadPoolExecutor

from playwright.sync_api import expect

from retrycheck.pipeline.rollouts import add_rollout
from tests.report.test_skipped_checks import TEXT, SkippingExecutor
from tests.report.test_web import browser, open_page
from tests.rollout.test_edits import Deployment
from tests.support.models import REPOSITORY_ROOT
from tests.support.reports import render_files, render_run_page

__all__ = ["browser", "open_page"]


def render_test_model(path):
    return render_files({"model.yaml": (REPOSITORY_ROOT / path).read_bytes()})


def test_proof_of_a_flow_has_its_roots_and_its_bound_on_faults(open_page):
    report_json = render_test_model("tests/intent/flow_pairs/publish_before_rollback_fix.yaml")
    page = open_page(render_run_page(report_json), "#id=sale/invariants")
    expect(page.locator("#details")).to_contain_text("within the bounds inputs=2, faults=2.")
    expect(page.locator("#details section", has_text="Roots")).to_contain_text("request")


def test_header_has_a_notice_of_the_deadline(open_page):
    page = open_page(render_run_page(render_files({"a.yaml": TEXT.encode()}, SkippingExecutor())))
    expect(page.locator(".notice")).to_contain_text("The deadline left 3 obligations unfinished")


def test_arrow_keys_step_through_the_diagram_after_enter(open_page):
    page = open_page(render_run_page(render_test_model("examples/double_charge.yaml")))
    for key in ("Escape", "Enter", "ArrowLeft"):
        page.keyboard.press(key)
    expect(page.locator(".position")).to_contain_text("Step")


def test_failed_rollout_colors_its_service_and_names_the_base(open_page):
    def render_page():
        deployment = Deployment("key_gets_prefix")
        report = add_rollout(deployment.report, deployment.check_rollout())
        return render_run_page(report.join_chunks(), deployment.base_report.join_chunks())

    # Playwright keeps an event loop running in the main thread.
    with ThreadPoolExecutor(1) as pool:
        content = pool.submit(render_page).result()
    page = open_page(content)
    page.locator(".step", has_text="calls psp").first.click()
    expect(page.locator(".position")).to_contain_text("in the base")
    page.get_by_role("button", name="Map").click()
    expect(page.locator("#details h2")).to_have_text("disproven service billing")


def test_unknown_of_a_lint_names_its_step(open_page):
    page = open_page(
        render_run_page(
            render_test_model(
                "tests/bugs/lost_work/shared_inbox_variants/callee_shares_inbox_bug.yaml"
            )
        ),
        "#label=unknown",
    )
    expect(page.locator("#details section", has_text="The step")).to_contain_text("model.yaml:")
