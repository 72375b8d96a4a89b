"""What differs between browsers in the web report: history, focus, scrolling and layout."""

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

from tests.support import reports
from tests.support.cluster import wait_until
from tests.support.firefox import launch_firefox
from tests.support.reports import render_run_page

IS_IN_VIEWPORT = """
const element = document.querySelector(arguments[0]);
if (!element) return false;
const box = element.getBoundingClientRect();
return element.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2));
"""


class Page:
    def __init__(self, driver, path):
        self.driver, self._path = driver, path

    def open_report(self, report_json, fragment="", width=1280):
        self._path.write_bytes(render_run_page(report_json))
        context = self.driver.current_window_handle
        self.driver.browsing_context.set_viewport(
            context=context, viewport={"width": width, "height": 800}
        )
        self.driver.get(self._path.as_uri() + fragment)

    def press_keys(self, *keys):
        ActionChains(self.driver).send_keys(*keys).perform()

    def click_text(self, tag, text):
        self.driver.find_element(By.XPATH, f"//{tag}[contains(., '{text}')]").click()

    def list_texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)"
        return self.driver.execute_script(script, selector)

    def get_filter(self):
        return self.driver.find_element(By.CSS_SELECTOR, "[type=search]").get_property("value")

    def wait_for_heading(self, text):
        wait_until(lambda: self.list_texts("h2") == [text])

    def wait_until_visible(self, selector):
        wait_until(lambda: self.driver.execute_script(IS_IN_VIEWPORT, selector))


@pytest.fixture(scope="module")
def driver():
    with launch_firefox() as driver:
        yield driver


@pytest.fixture
def page(driver, tmp_path):
    return Page(driver, tmp_path / "report.html")


@pytest.fixture(scope="module")
def large_report():
    return reports.render_large_model()


def test_escape_and_a_reload_keep_the_filter_and_the_selection(page, large_report):
    page.open_report(large_report)
    page.press_keys("/", "service001", Keys.ESCAPE, Keys.END)
    page.wait_for_heading("proven service0017.charge/idempotency")
    page.driver.refresh()
    page.wait_for_heading("proven service0017.charge/idempotency")
    assert (page.get_filter(), len(page.list_texts(".row"))) == ("service001", 10)


@pytest.mark.parametrize("width", [390, 1280])
def test_shared_link_shows_its_row(page, large_report, width):
    page.open_report(large_report, "#id=service0302.charge%2Fidempotency", width)
    page.wait_for_heading("proven service0302.charge/idempotency")
    page.wait_until_visible(".row[aria-selected=true]")


def test_end_shows_the_last_row(page, large_report):
    page.open_report(large_report)
    page.press_keys("/", Keys.ESCAPE, Keys.END)
    page.wait_for_heading("proven service0599.charge/idempotency")
    page.wait_until_visible(".row[aria-selected=true]")


def test_back_returns_to_the_item_and_the_filter_of_a_link(page):
    page.open_report(reports.render_corpus_model("atomic_callee_not_atomic"))
    page.press_keys("/", "holds if")
    (heading,) = page.list_texts("h2")
    page.click_text("a", "billing.charge/recoverability")
    page.wait_for_heading("disproven billing.charge/recoverability")
    page.driver.back()
    page.wait_for_heading(heading)
    assert (page.get_filter(), len(page.list_texts(".row"))) == ("holds if", 1)


@pytest.mark.parametrize("width", [390, 1280])
@pytest.mark.parametrize("external_count", [1, 5, 14])
def test_long_diagram_fits_and_keeps_its_step_in_view(page, width, external_count):
    page.open_report(reports.render_long_execution(external_count), width=width)
    page.click_text("button", "First")
    for key in (Keys.END, Keys.LEFT, Keys.HOME, Keys.RIGHT):
        page.press_keys(key)
        page.wait_until_visible("button:focus")
        page.wait_until_visible('[aria-current="step"] > div')
    assert page.driver.execute_script("""
      return [...document.querySelectorAll("html, #details, .grid")]
        .every((element) => element.scrollWidth <= element.clientWidth)""")


def test_hostile_names_stay_text(page):
    page.open_report(reports.render_hostile_model())
    page.wait_for_heading(f"disproven {reports.HOSTILE_ID}")
    assert page.list_texts("img, b, i") == []
