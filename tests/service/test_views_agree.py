"""The listing, the status and the pages have the outcome that the command has."""

import re

import pytest
from playwright.sync_api import expect

from tests.service.test_policies import DOUBLE_CHARGE, MAIL, MEMBER, MODELS, Company, Service
from tests.service.test_projects import HOLD_SLOW_CHECKS, Project
from tests.support.api import Api
from tests.support.browser import launch_browser
from tests.support.cluster import wait_until
from tests.support.nodes import Deployment, create_unique_files

ACCEPTING_BILLING = DOUBLE_CHARGE.replace(
    "[{call: psp}]", "[{call: psp}, {call: mailer}]"
) + MEMBER.format("accept: [{requirement: idempotency, target: mailer, reason: Harmless}]")
# The run by which the status checks a head again would wait 100 s for workers.
SHORTEN_SECOND_CHECK = """
import functools
from retrycheck.service import overview

overview.RunRequest = functools.partial(overview.RunRequest, deadline_seconds=1)
"""


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    directory = tmp_path_factory.mktemp("views")
    with Deployment(f"sqlite:{directory / 'store.sqlite3'}", directory) as deployment:
        yield Service(deployment, directory)


@pytest.fixture(scope="module")
def page(service):
    with launch_browser() as browser:
        credentials = {"username": "any", "password": service.tokens["mail"]}
        page = browser.new_page(http_credentials=credentials)
        page.set_default_timeout(60_000)
        expect.set_options(timeout=60_000)
        yield page


def open_project_page(page, company):
    page.goto(f"{company.service.server.url}/v1/projects/{company.name}/page")
    expect(page.get_by_text("Verdicts of the head")).to_be_visible()


def test_printed_address_shows_an_allowed_weakening_as_no_regression(service, page):
    company = Company(service, policy=None)
    text = MODELS["mail"] + MEMBER.format("requires: {race_freedom: false}")
    result = company.run_in_repository("submit", "mail", text, "--allow-weakened")
    assert (result.returncode, "No regression" in result.stdout) == (0, True)
    page.goto(re.search(r"http://\S+", result.stderr)[0])
    expect(page.locator("#title")).to_contain_text("No regression")
    arguments = "runs", "--project", company.name, "--component", "mail"
    wait_until(lambda: " weakened " in company.run_command("mail", *arguments).stdout)
    open_project_page(page, company)
    expect(page.locator("tr", has_text="submission of mail")).to_contain_text("weakened")


def test_page_with_another_base_does_not_pass_a_policy(service, page):
    company = Company(service)
    text = MODELS["mail"] + MEMBER.format("requires: {race_freedom: false}")
    run_id = company.run_in_repository("submit", "mail", text, "--no-wait").stdout.strip()
    result = company.run_in_repository("submit", "mail", text, "--base", run_id)
    assert result.returncode == 3
    page.goto(re.search(r"http://\S+", result.stderr)[0])
    expect(page.locator("#title")).to_contain_text("1 regression")


@pytest.mark.parametrize("format_name", ["text", "json", "junit"])
def test_report_without_a_base_does_not_pass_a_policy(service, format_name):
    company, options = Company(service), ("--no-base", "--allow-weakened", "--format", format_name)
    text = MODELS["mail"] + MEMBER.format("requires: {race_freedom: false}")
    for command, files, expected_code in (("publish", MODELS["mail"], 0), ("submit", text, 3)):
        run_id = company.run_in_repository(command, "mail", files, "--no-wait").stdout.strip()
        assert company.run_command("mail", "report", run_id, *options).returncode == expected_code


def test_excerpt_of_an_earlier_client_fails_until_the_policy_is_met(service):
    company, api = Company(service), Api(service.server.url, service.tokens["mail"])
    text = MODELS["mail"] + MEMBER.format("requires: {race_freedom: false}")
    run_id = company.run_in_repository("submit", "mail", text, "--no-wait").stdout.strip()
    assert company.run_command("mail", "report", run_id).returncode == 3
    body = {"base": api.call("GET", "/v1/runs/{run_id}", run_id=run_id)[1]["base"]}

    def has_regression():
        path, headers = "/v1/runs/{run_id}/excerpt", {"User-Agent": "retrycheck"}
        excerpt = api.call("POST", path, body, headers, query="?wait=30", run_id=run_id)[1]
        return any("outdated-client" in each["id"] for each in excerpt["report"]["obligations"])

    assert has_regression()
    assert company.run_command("team-lead", "approve", run_id).returncode == 0
    assert not has_regression()


def test_links_of_the_status_page_lead_to_the_accepted_finding_and_name_what_is_pending(
    service, page
):
    company = Company(service, policy=None)
    company.publish("billing", ACCEPTING_BILLING)
    company.publish("mail", "services: [")
    open_project_page(page, company)
    page.locator("section", has_text="Accepted findings").get_by_role("link").click()
    expect(page.locator("#details h2")).to_have_text("accepted billing.charge/idempotency")
    expect(page.locator(".notice")).to_contain_text("lacks the latest publication of mail")


def test_status_page_names_a_held_publication_and_its_earlier_files(service, page):
    company = Company(service)
    assert "review_run" in company.publish("billing", DOUBLE_CHARGE)
    open_project_page(page, company)
    expect(page.get_by_text("held publication of billing")).to_be_visible()
    expect(page.get_by_text("The head keeps its earlier files.")).to_be_visible()


def test_listing_and_page_do_not_pass_a_run_with_an_invalid_base(service, page):
    api = Api(service.server.url, service.tokens["mail"])
    base_id = api.call("POST", "/v1/runs", {"files": {"a.yaml": "service: {}"}})[1]["id"]
    body = {"files": {"a.yaml": MODELS["orders"]}, "base": base_id}
    run_id = api.call("POST", "/v1/runs", body)[1]["id"]

    def get_gate():
        runs = api.call("GET", "/v1/runs", query="?gate=true")[1]["runs"]
        return next(run.get("gate") for run in runs if run["id"] == run_id)

    assert wait_until(get_gate) == "unknown"
    page.goto(f"{service.server.url}/v1/runs/{run_id}/page")
    expect(page.locator("#title")).to_contain_text("needs a review")


def test_status_has_the_verdicts_of_the_long_run_after_a_request_during_the_outage(
    sqlite_deployment,
):
    server = sqlite_deployment.start_server(prelude=SHORTEN_SECOND_CHECK)
    project = Project(Api(server.url, sqlite_deployment.create_token("a", "--scope=publish:*/*")))
    text = create_unique_files()["model.yaml"].decode()
    project.publish("all", text, deadline_seconds=1)

    def get_summary():
        status, body = project.api.call(
            "GET", "/v1/projects/{project}/summary", project=project.name
        )
        return status == 200 and body

    assert wait_until(get_summary)["head"]["total"]["unknown"] > 0
    sqlite_deployment.start_workers(server)
    wait_until(lambda: (summary := get_summary()) and not summary["head"]["total"]["unknown"])
    summary = wait_until(get_summary)
    assert [point["total"] for point in summary["trend"]] == [summary["head"]["total"]]


def test_pending_component_enters_although_its_check_outlasts_the_publication_that_it_needs(
    sqlite_deployment, tmp_path
):
    (hold_path := tmp_path / "hold").touch()
    prelude = HOLD_SLOW_CHECKS.format(gate_path=str(hold_path))
    company = Company(Service(sqlite_deployment, tmp_path, prelude))
    slow_service = "  slow:\n" + MAIL.partition("  mail:\n")[2].replace("orders", "notes")
    slow_service = slow_service.replace("call: mailer", "insert: rows, on_conflict: ignore")
    text = MODELS["mail"] + slow_service + "    tables: {rows: {key: id}}\n"
    text += "---\nruntime: {operations: {slow.send: {delivery: at_least_once}}}\n"
    assert "notes" in company.publish("mail", text)["error"]
    topic = "---\ntopics: {notes: {fields: {order_id: string}, identity: order_id}}\n"
    assert "error" not in company.publish("orders", MODELS["orders"] + topic)
    assert company.get_head()["mail"] == MODELS["mail"]
    hold_path.unlink()
    wait_until(lambda: company.get_head()["mail"] == text)
