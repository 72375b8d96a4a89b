"""Three repositories, each with its own token, under the policy of their project."""

import concurrent.futures
import time
import uuid

import psycopg
import pytest

from retrycheck.schema.dates import format_date
from tests.service.test_projects import HOLD_SLOW_CHECKS, Project
from tests.support.api import Api
from tests.support.cluster import kill_process_tree, run_command
from tests.support.nodes import Deployment

POLICY = """
tiers:
  money: {require: [idempotency, recoverability], weakening_approvers: [payments-review]}
  standard: {weakening_approvers: [team-lead], accept: {max_days: 365}}
accept: {max_days: 90}
owners: {topics: {refunds: billing}}
"""
ORDERS = """
topics: {orders: {fields: {order_id: string}, identity: order_id}}
services:
  orders:
    owner: team-orders
    tier: standard
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{publish: orders, values: {order_id: input.order_id}}]
"""
BILLING = """
externals: {psp: {idempotency: by_key, once_per: step}}
services:
  billing:
    owner: team-billing
    tier: money
    operations:
      charge:
        subscribe: orders
        steps: [{call: psp, key: input.order_id}]
"""
MAIL = """
externals: {mailer: {idempotency: by_key, once_per: step}}
services:
  mail:
    owner: team-mail
    tier: standard
    operations:
      send:
        subscribe: orders
        steps: [{call: mailer, key: input.order_id}]
"""
RUNTIME = "runtime: {{operations: {{{}: {{delivery: at_least_once}}}}}}\n"
MODELS = {
    "orders": ORDERS,
    "billing": RUNTIME.format("billing.charge") + BILLING,
    "mail": RUNTIME.format("mail.send") + MAIL,
}
MEMBER = "        {}\n"
DOUBLE_CHARGE = MODELS["billing"].replace(", key: input.order_id", "")
OPTED_OUT = DOUBLE_CHARGE + MEMBER.format("requires: {idempotency: false, recoverability: false}")
LOWER_BOUND = MODELS["billing"] + MEMBER.format("bounds: {inputs: 1}")
APPROVAL = "/v1/runs/{run_id}/approval"


def add_acceptance(text, day_count):
    expiry = day_count and f", expires: {format_date(time.time() + day_count * 86_400)}"
    entry = f"{{requirement: idempotency, target: psp, reason: Known{expiry or ''}}}"
    return text + MEMBER.format(f"accept: [{entry}]")


class Service:
    """A server, with a token for each component of any project, and for each approver."""

    def __init__(self, deployment, directory, prelude=""):
        self.deployment, self.directory = deployment, directory
        self.tokens = {n: deployment.create_token(n, f"--scope=publish:*/{n}") for n in MODELS}
        self.tokens |= {n: deployment.create_token(n) for n in ("payments-review", "team-lead")}
        self.server = deployment.start_server(prelude=prelude)
        deployment.start_workers(self.server)


class Company:
    def __init__(self, service, policy=POLICY):
        self.service, self.name = service, uuid.uuid4().hex
        for component, text in MODELS.items():
            assert "error" not in self.publish(component, text)
        if policy is not None:
            assert self.set_policy(policy).returncode == 0

    def set_policy(self, text):
        (path := self.service.directory / "policy.yaml").write_text(text)
        return self.service.deployment.run_admin("set-policy", self.name, path)

    def connect(self, submitter="orders"):
        return Project(Api(self.service.server.url, self.service.tokens[submitter]), self.name)

    def publish(self, component, text, **members):
        project, headers = self.connect(component), {"Idempotency-Key": uuid.uuid4().hex}
        return repeat_while_unavailable(
            lambda: project.publish(component, text, headers, **members)
        )

    def approve(self, approver, run_id):
        api = self.connect(approver).api
        return repeat_while_unavailable(lambda: api.call("POST", APPROVAL, run_id=run_id)[1])

    def run_command(self, submitter, *arguments):
        service = self.service
        environment = {
            "RETRYCHECK_SERVER": service.server.url,
            "RETRYCHECK_TOKEN": service.tokens[submitter],
            "RETRYCHECK_CACHE_DIR": str(service.directory / "cache"),
        }
        return run_command(*arguments, environment=environment, text=True)

    def run_in_repository(self, command, component, text, *options):
        (directory := self.service.directory / uuid.uuid4().hex).mkdir()
        (directory / "model.yaml").write_text(text)
        names = ("--project", self.name, "--component", component)
        return self.run_command(component, command, directory, *names, *options)

    def get_head(self):
        return self.connect().get_head()


def repeat_while_unavailable(send_request):
    while (reply := send_request()).get("code") == "unavailable":
        time.sleep(0.1)
    return reply


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    directory = tmp_path_factory.mktemp("policies")
    with Deployment(f"sqlite:{directory / 'store.sqlite3'}", directory) as deployment:
        yield Service(deployment, directory)


@pytest.fixture
def company(service):
    return Company(service)


@pytest.fixture(scope="module")
def unchanged_company(service):
    """For tests that get nothing into the head."""
    return Company(service)


BREACHES = {
    "opt-out": (OPTED_OUT, "the tier money requires idempotency"),
    "opt-out in a lower tier": (OPTED_OUT.replace("money", "standard"), "the tier money requires"),
    "accept for ever": (add_acceptance(DOUBLE_CHARGE, 0), "needs an `expires`"),
    "long accept": (add_acceptance(DOUBLE_CHARGE, 92), "needs an `expires`"),
    "accept of an external": (
        MODELS["billing"].replace("once_per: step", "once_per: step, accept: {reason: Known}"),
        "needs an `expires`",
    ),
    "unknown tier": (MODELS["billing"].replace("money", "mony"), "has no tier mony"),
}
REGRESSIONS = {
    "double charge": DOUBLE_CHARGE,
    "accept": add_acceptance(DOUBLE_CHARGE, 30),
    "lower bound": LOWER_BOUND,
    "lower tier": MODELS["billing"].replace("money", "standard"),
    "no tier": MODELS["billing"].replace("tier: money", ""),
    "renamed service": MODELS["billing"].replace("billing", "bills").replace("money", "standard"),
    "removal": None,
}


@pytest.mark.parametrize(("text", "reason"), BREACHES.values(), ids=BREACHES)
def test_nobody_can_approve_a_breach_of_the_policy(unchanged_company, text, reason):
    publication = unchanged_company.publish("billing", text)
    assert reason in publication["error"]
    refusal = unchanged_company.approve("payments-review", publication["review_run"])
    assert (refusal["code"], unchanged_company.get_head()) == ("not_approvable", MODELS)


@pytest.mark.parametrize("text", REGRESSIONS.values(), ids=REGRESSIONS)
def test_regression_stays_pending_until_the_approver_of_its_tier_approves_it(company, text):
    # Neither the options nor a short deadline of the publisher narrow the check.
    members = {
        "options": {"select": ["mail.*"], "bounds": {"retries": 0}},
        "deadline_seconds": 0.01,
    }
    run_id = company.publish("billing", text, **members)["review_run"]
    assert company.approve("billing", run_id)["code"] == "forbidden"
    assert company.approve("mail", run_id)["code"] == "forbidden"
    company.approve("team-lead", run_id)
    assert (company.get_head(), company.connect().list_pending_components()) == (
        MODELS,
        ["billing"],
    )
    approval = company.approve("payments-review", run_id)
    assert (approval["open_changes"], "error" in approval["publication"]) == ([], False)
    assert (company.get_head().get("billing"), company.connect().list_pending_components()) == (
        text,
        [],
    )
    _, policy = company.connect().api.call("GET", "/v1/runs/{run_id}/policy", run_id=run_id)
    assert "payments-review" in [item["approver"] for item in policy["approvals"]]


@pytest.mark.parametrize("output_format", ["text", "json", "sarif", "junit", "html"])
def test_allow_weakened_does_not_pass_the_gate_in_any_format(unchanged_company, output_format):
    options = ("--allow-weakened", "--format", output_format)
    result = unchanged_company.run_in_repository("submit", "billing", LOWER_BOUND, *options)
    assert (result.returncode, "by payments-review" in result.stdout) == (3, True)


@pytest.mark.parametrize("options", [("--select", "mail.*"), ("--bounds", "inputs=1")])
def test_narrow_submission_does_not_pass_the_gate(unchanged_company, options):
    result = unchanged_company.run_in_repository("submit", "billing", LOWER_BOUND, *options)
    assert (result.returncode, "--select or --bounds" in result.stdout) == (3, True)


def test_approval_of_a_pull_request_holds_for_its_content_only(company):
    run_id = company.run_in_repository("submit", "billing", LOWER_BOUND, "--no-wait").stdout.strip()
    assert company.run_command("team-lead", "approve", run_id).returncode == 4
    result = company.run_command("payments-review", "approve", run_id)
    assert (result.returncode, result.stdout.split()[:2]) == (0, ["payments-review", "approved"])
    result = company.run_in_repository("submit", "billing", LOWER_BOUND)
    assert (result.returncode, "approved by payments-review" in result.stdout) == (0, True)
    other = LOWER_BOUND + "# Another content."
    result = company.run_in_repository("publish", "billing", other, "--allow-weakened")
    assert (result.returncode, "The policy of" in result.stderr) == (3, True)
    # A repeated approval of the first content releases no other.
    assert "publication" not in company.approve("payments-review", run_id)
    # A held component blocks no publication of another.
    assert "error" not in company.publish("mail", MODELS["mail"] + "# Edited.")
    assert company.get_head()["billing"] == MODELS["billing"]
    assert company.run_in_repository("publish", "billing", LOWER_BOUND).returncode == 0
    assert company.get_head()["billing"] == LOWER_BOUND


def test_regression_in_another_tier_needs_its_approver_too(company):
    text = ORDERS.replace("{order_id: input.order_id}", "{order_id: fresh()}")
    run_id = company.publish("orders", text)["review_run"]
    company.publish("orders", ORDERS)
    assert "error" not in company.approve("team-lead", run_id)
    run_id = company.publish("billing", DOUBLE_CHARGE)["review_run"]
    approval = company.approve("payments-review", run_id)
    assert "orders.place/idempotency" in approval["open_changes"][0]
    assert company.get_head() == MODELS
    company.approve("team-lead", run_id)
    assert company.get_head()["billing"] == DOUBLE_CHARGE


def test_invalid_publication_is_judged_when_another_makes_it_valid(company):
    topic = "---\ntopics: {returns: {fields: {order_id: string}, identity: order_id}}"
    operation = "      more: {subscribe: returns, steps: [{call: %s, key: input.order_id}]}\n"
    assert "review_run" not in company.publish("billing", LOWER_BOUND + operation % "psp")
    mail = MODELS["mail"] + "      more: {subscribe: returns, steps: [{return: ok}]}\n"
    assert "review_run" not in company.publish("mail", mail)
    assert "error" not in company.publish("orders", ORDERS + topic)
    assert company.get_head() == MODELS | {"orders": ORDERS + topic, "mail": mail}
    (held,) = (c for c in company.connect().get_status()["components"] if "error" in c)
    assert (held["name"], held["publisher"], "review_run" in held) == ("billing", "billing", True)


def test_concurrent_publications_are_each_judged_against_the_head_that_they_enter(company):
    texts = {"orders": ORDERS + "#", "mail": MODELS["mail"] + "#", "billing": LOWER_BOUND}
    with concurrent.futures.ThreadPoolExecutor(len(texts)) as pool:
        replies = list(pool.map(company.publish, texts, texts.values()))
    assert ["review_run" in reply for reply in replies] == [False, False, True]
    assert company.get_head() == texts | {"billing": MODELS["billing"]}


def test_slow_check_holds_only_its_own_publication(sqlite_deployment, tmp_path):
    (gate_path := tmp_path / "gate").touch()
    prelude = HOLD_SLOW_CHECKS.format(gate_path=str(gate_path))
    company = Company(Service(sqlite_deployment, tmp_path, prelude))
    text = MODELS["mail"] + "  slow:\n" + MAIL.partition("  mail:\n")[2].replace("mailer", "sms")
    text += "---\nexternals: {sms: {idempotency: by_key, once_per: order_id}}\n---\n"
    text += RUNTIME.format("slow.send")
    project, headers = company.connect("mail"), {"Idempotency-Key": "slow"}
    reply = project.publish("mail", text, headers, deadline_seconds=3600)
    assert (reply["code"], reply["retry_after_seconds"] > 0) == ("unavailable", True)
    assert "error" not in company.publish("orders", ORDERS + "#")
    assert company.get_head() == MODELS | {"orders": ORDERS + "#"}
    gate_path.unlink()
    repeat_while_unavailable(lambda: project.publish("mail", text, headers, deadline_seconds=3600))
    assert company.get_head()["mail"] == text


def test_weakening_of_a_shared_external_needs_the_approver_of_its_users(company):
    billing = MODELS["billing"] + "      notify:\n" + MAIL.partition("      send:\n")[2]
    mail = MODELS["mail"].replace("by_key, once_per: step", "by_key, once_per: order_id")
    company.service.deployment.run_admin("remove-policy", company.name)
    for component, text in (("mail", mail), ("billing", billing)):
        assert "error" not in company.publish(component, text)
    company.set_policy(POLICY)
    run_id = company.publish("mail", MODELS["mail"])["review_run"]
    assert "by payments-review" in company.approve("team-lead", run_id)["open_changes"][0]
    assert company.get_head()["mail"] == mail


def test_declared_requirement_of_a_tier_cannot_be_deleted(company):
    company.service.deployment.run_admin("remove-policy", company.name)
    text = MODELS["billing"] + MEMBER.format("requires: {ordering: {key: order_id}}")
    assert "error" not in company.publish("billing", text)
    company.set_policy(POLICY.replace("recoverability", "ordering"))
    assert "money requires ordering" in company.publish("billing", MODELS["billing"])["error"]


def test_components_that_need_each_other_enter_together_once_approved(company):
    operation = "      more: {subscribe: %s, steps: [{return: ok}]}\n"
    topic = "---\ntopics: {%s: {fields: {id: string}, identity: id}}"
    texts = {
        "billing": LOWER_BOUND + operation % "letters" + topic % "bills",
        "mail": MODELS["mail"] + operation % "bills" + topic % "letters",
    }
    assert "review_run" not in company.publish("billing", texts["billing"])
    run_id = company.publish("mail", texts["mail"])["review_run"]
    assert company.get_head() == MODELS
    assert "by team-lead" in company.approve("payments-review", run_id)["open_changes"][0]
    assert company.approve("team-lead", run_id)["publication"]["released"] == ["billing"]
    assert company.get_head() == MODELS | texts


def test_flow_of_another_component_has_the_tier_of_the_services_that_count_for_it(company):
    flow = MODELS["mail"] + "flows: {sale: {key: id, counters: paid, invariant: row.paid <= 1%s}}"
    billing = MODELS["billing"].replace(
        "order_id}]", "order_id, counts: {sale.paid: input.order_id}}]"
    )
    company.service.deployment.run_admin("remove-policy", company.name)
    company.publish("mail", flow % "")
    assert "error" not in company.publish("billing", billing)
    assert company.connect().list_pending_components() == []
    company.set_policy(POLICY)
    # The tier standard would allow 365 days.
    entry = f", accept: {{reason: Known, expires: {format_date(time.time() + 200 * 86_400)}}}"
    assert "needs an `expires`" in company.publish("mail", flow % entry)["error"]
    assert (
        "by payments-review" in company.publish("mail", flow.replace("<= 1", "<= 2") % "")["error"]
    )


def test_higher_tier_needs_no_approval(company):
    assert "error" not in company.publish("mail", MODELS["mail"].replace("standard", "money"))


def test_name_of_another_component_cannot_be_taken(company):
    topic = "---\ntopics: {refunds: {fields: {id: string}, identity: id}}"
    assert "belongs to the component billing" in company.publish("mail", MAIL + topic)["error"]
    assert "error" not in company.publish("billing", MODELS["billing"] + topic)


def test_policy_covers_the_first_publication(service):
    company = Company.__new__(Company)
    company.service, company.name = service, uuid.uuid4().hex
    company.set_policy(POLICY)
    topic = ORDERS.partition("services")[0] + "---\n"
    for option in ("--format=text", "--format=json", "--verbose"):
        result = company.run_in_repository("submit", "billing", topic + OPTED_OUT, option)
        assert (result.returncode, "the tier money requires" in result.stdout) == (3, True)
    assert "the tier money requires" in company.publish("billing", topic + OPTED_OUT)["error"]
    declared = MODELS["billing"].replace("once_per: step", "once_per: order_id")
    assert "error" not in company.publish("billing", topic + declared)


def test_project_without_a_policy_takes_any_valid_publication(company):
    assert company.service.deployment.run_admin("remove-policy", company.name).returncode == 0
    options = ("--allow-weakened",)
    assert company.run_in_repository("submit", "billing", LOWER_BOUND, *options).returncode == 0
    run = company.publish("billing", OPTED_OUT)["run"]
    assert company.approve("payments-review", run["id"])["code"] == "not_approvable"
    # What the head has when the policy starts may stay.
    company.set_policy(POLICY)
    assert "error" not in company.publish("billing", f"# Moved.\n{OPTED_OUT}")


@pytest.mark.parametrize(
    "text",
    [
        "tiers: {money: {requires: [idempotency]}}",
        "tiers: {money: {require: [idempotence]}}",
        "tiers: {money: {}, money: {}}",
        "accept: {max_days: -1}",
        "default_tier: money",
        "tiers: [",
        "",
    ],
)
def test_invalid_policy_is_refused(unchanged_company, text):
    result = unchanged_company.set_policy(text)
    assert (result.returncode, "is not a valid policy" in result.stderr) == (2, True)
    assert "money" in unchanged_company.connect().get_status()["policy"]["tiers"]


@pytest.mark.parametrize("source", ["log", "backup"])
def test_policy_and_approval_survive_the_loss_of_the_store(deployment, tmp_path, source):
    service = Service(deployment, tmp_path)
    company = Company(service)
    run_id = company.connect("billing").submit("billing", LOWER_BOUND)["id"]
    assert company.approve("payments-review", run_id)["approver"] == "payments-review"
    if source == "backup":
        assert deployment.run_admin("backup", tmp_path / "backup").returncode == 0
    kill_process_tree(service.server.process.pid)
    service.server.process.wait()
    if deployment.store_url.startswith("sqlite:"):
        for suffix in ("", "-wal", "-shm"):
            (tmp_path / f"store.sqlite3{suffix}").unlink(missing_ok=True)
    else:
        with psycopg.connect(deployment.store_url, autocommit=True) as connection:
            connection.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    options = []
    if source == "backup":
        options = [f"--log-dir={tmp_path / 'new-log'}"]
        assert deployment.run_admin("restore", tmp_path / "backup", *options).returncode == 0
    deployment.start_server(*options, predecessor=service.server)
    assert "review_run" in company.publish("billing", DOUBLE_CHARGE)
    assert "error" not in company.publish("billing", LOWER_BOUND)


def test_base_without_a_model_does_not_lift_the_policy(unchanged_company, tmp_path):
    options = "--base", tmp_path, "--allow-weakened"
    result = unchanged_company.run_in_repository("submit", "billing", LOWER_BOUND, *options)
    assert result.returncode == 3, result.stdout
