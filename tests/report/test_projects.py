"""The commands of projects, as three teams use them."""

import json

import pytest
import yaml

from tests.support.reports import edit_document
from tests.support.runs import run_command

TOPIC = "topics: {shipments: {fields: {shipment_id: string}, identity: shipment_id}}\n"
COMPONENTS = {
    "orders": TOPIC
    + """
services:
  orders:
    tables: {orders: {key: order_id}}
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{insert: orders, key: input.order_id, on_conflict: ignore}]
""",
    "mail": TOPIC
    + """
externals: {mailer: {idempotency: none, once_per: step}}
services:
  mail:
    operations:
      notify: {subscribe: shipments, steps: [{call: mailer}]}
runtime: {operations: {mail.notify: {delivery: at_least_once}}}
""",
    "dispatch": TOPIC
    + """
externals: {carrier: {idempotency: by_key, once_per: shipment_id}}
services:
  dispatch:
    operations:
      book: {subscribe: shipments, steps: [{call: carrier, key: input.shipment_id}]}
runtime: {operations: {dispatch.book: {delivery: at_least_once}}}
""",
}
PUBLISH_STEP = {"publish": "shipments", "values": {"shipment_id": "input.order_id"}}
INSERT_STEP = {"insert": "orders", "key": "input.order_id", "on_conflict": "ignore"}
SHIPPING = {"services/orders/operations/ship/steps": [INSERT_STEP, PUBLISH_STEP]}
ACCEPTANCE = {"requirement": "idempotency", "target": "mailer", "reason": "It is harmless."}


class Project:
    def __init__(self, cluster, directory):
        self.name, self.directory = directory.name, directory
        self._environment = cluster.get_environment()

    def run(self, *arguments, token=None):
        environment = self._environment | ({"RETRYCHECK_TOKEN": token} if token else {})
        return run_command(*arguments, cwd=self.directory, environment=environment)

    def send(self, command, component, edits=None, *options, token=None):
        document = edit_document(yaml.safe_load(COMPONENTS[component]), edits or {})
        (self.directory / component / "models").mkdir(parents=True, exist_ok=True)
        (self.directory / component / "models" / "a.yaml").write_text(yaml.safe_dump(document))
        names = ("--project", self.name, "--component", component)
        return self.run(command, f"{component}/models", *names, *options, token=token)

    def list_runs(self, *options):
        return json.loads(
            self.run("runs", "--project", self.name, "--format=json", *options).stdout
        )


@pytest.fixture
def project(cluster, tmp_path):
    return Project(cluster, tmp_path)


def test_graph_and_impact_read_the_head(project):
    for component in COMPONENTS:
        assert project.send("publish", component).returncode == 0
    impact = project.run("impact", "shipments", "--project", project.name)
    assert "mail.notify subscribes to it (mail/a.yaml:" in impact.stdout
    graph = json.loads(project.run("graph", "--project", project.name, "--format=json").stdout)
    assert {edge["target"] for edge in graph["edges"] if edge["source"] == "topic:shipments"} == {
        "service:dispatch",
        "service:mail",
    }


def test_pull_request_fails_for_the_subscriber_of_another_team_until_that_accepts(project):
    for component in COMPONENTS:
        assert project.send("publish", component).returncode == 0
    assert project.send("submit", "orders").returncode == 0
    result = project.send("submit", "orders", SHIPPING, "--label=pull_request=7")
    assert result.returncode == 1
    assert "--> orders/models/a.yaml:" in result.stdout
    assert "mailer was called twice" in result.stdout
    assert "(mail/a.yaml:" in result.stdout
    (run,) = project.list_runs("--label=pull_request=7")
    report = project.run("report", run["id"], "--model-root=orders/models")
    assert (report.returncode, report.stdout) == (1, result.stdout)
    assert "mail.notify/idempotency" in project.run("report", run["id"], "--no-base").stdout

    accepting = {"services/mail/operations/notify/accept": [ACCEPTANCE]}
    assert project.send("submit", "mail", accepting).returncode == 3
    assert project.send("submit", "mail", accepting, "--allow-weakened").returncode == 0
    assert project.send("publish", "mail", accepting).returncode == 0
    assert project.send("submit", "orders", SHIPPING).returncode == 0


def test_second_of_two_publications_reports_what_they_break_together(project):
    assert project.send("publish", "orders", SHIPPING).returncode == 0
    result = project.send("publish", "mail", None, "--format=github")
    assert result.returncode == 0
    assert "::error title=orders.ship/idempotency is disproven::" in result.stdout
    assert "::error file=mail/models/a.yaml," in result.stdout
    result = project.run("publish", "--remove", "--project", project.name, "--component=mail")
    assert (result.returncode, "removed mail" in result.stderr) == (0, True)
    assert "(better: it was disproven)" in result.stdout


def test_component_that_makes_the_head_invalid_blocks_nobody(project):
    project.send("publish", "orders")
    result = project.send("publish", "mail", {"topics/shipments/fields/weight": "int"})
    assert result.returncode == 2
    assert all(text in result.stderr for text in ("orders/a.yaml", "mail/a.yaml", "is saved"))
    result = project.send("submit", "dispatch", None, "--format=markdown")
    assert result.returncode == 0
    assert "lacks the latest publication of mail" in result.stdout


def test_edit_that_rests_on_a_pending_component_is_a_weakening(project):
    for component in ("orders", "dispatch"):
        project.send("publish", component)
    assert project.send("submit", "orders", SHIPPING).returncode == 0
    unkeyed = {"services/dispatch/operations/book/steps": [{"call": "undeclared"}]}
    assert project.send("publish", "dispatch", unkeyed).returncode == 2
    result = project.send("submit", "orders", SHIPPING)
    assert (result.returncode, "outdated files of dispatch" in result.stdout) == (3, True)
    assert project.send("submit", "orders", SHIPPING, "--allow-weakened").returncode == 0
    unrelated = {"services/orders/operations/ship/steps/0/as": "is_new"}
    assert project.send("submit", "orders", unrelated).returncode == 0
    project.send("publish", "orders", SHIPPING)
    assert project.send("submit", "orders", SHIPPING).returncode == 0


def test_edit_that_reaches_a_subscriber_of_pending_files_is_a_weakening(project):
    project.send("publish", "orders")
    invalid = {"topics/shipments/fields/weight": "int"}
    exit_codes = [
        project.send("publish", "mail", invalid).returncode,
        project.send("submit", "orders", SHIPPING, "--label=pull_request=1").returncode,
    ]
    assert exit_codes == [2, 3]
    (run,) = project.list_runs("--label=pull_request=1")
    assert project.send("publish", "mail").returncode == 0
    assert project.run("report", run["id"]).returncode == 3


def test_proofs_of_a_head_with_a_pending_component_exit_3_without_a_base(project):
    project.send("publish", "dispatch")
    project.send("publish", "mail", {"topics/shipments/fields/weight": "int"})
    run_id = project.send("submit", "dispatch", None, "--no-wait").stdout.strip()
    options = ("--format=text", "--format=json", "--allow-weakened")
    exit_codes = [project.run("report", run_id, "--no-base", each).returncode for each in options]
    assert exit_codes == [3, 3, 0]
    assert (
        "pending publication of mail"
        in project.run("pull", "head", "--project", project.name).stderr
    )


def test_pull_writes_the_model_of_the_head_or_of_a_run(project):
    project.send("publish", "orders")
    run_id = project.send("publish", "dispatch", None, "--no-wait").stdout.strip()
    assert project.run("report", run_id, "--output=report.json").returncode == 0
    for name, source in (("head", f"--project={project.name}"), ("run", f"--run={run_id}")):
        assert project.run("pull", name, source).returncode == 0
        pulled = (project.directory / name / "orders" / "a.yaml").read_bytes()
        assert pulled == (project.directory / "orders" / "models" / "a.yaml").read_bytes()
        assert project.run("audit", "report.json", name, "--jobs=1").returncode == 0
    result = project.run("pull", "orders", f"--project={project.name}")
    assert (result.returncode, "is not empty" in result.stderr) == (2, True)
    assert project.run("pull", "other", "--project=absent").returncode == 2
    assert not (project.directory / "other").exists()


def test_check_of_a_pulled_head_reads_a_file_with_any_name(project):
    (project.directory / ".mail.model").write_text(COMPONENTS["mail"])
    names = ("--project", project.name, "--component=mail")
    result = project.run("publish", ".mail.model", *names, "--output=absent/report.md")
    assert (result.returncode, "cannot write" in result.stderr) == (0, True)
    assert project.run("pull", "head", "--project", project.name).returncode == 0
    assert project.run("check", "head", "--jobs=1").returncode == 1


def test_pull_renames_the_files_that_no_file_system_can_hold(project, cluster):
    files = {
        "a.yaml": b"{}",
        "a.yaml/b.yaml": b"{}",
        f"{'a' * 300}.yaml": COMPONENTS["mail"].encode(),
    }
    with cluster.create_client() as client:
        client.publish_component(project.name, "mail", files)
    assert project.run("pull", "head", "--project", project.name).returncode == 0
    assert sum(path.is_file() for path in (project.directory / "head").rglob("*")) == len(files)
    assert project.run("check", "head", "--jobs=1").returncode == 1


def test_runs_lists_the_newest_first_and_filters_by_every_label(project):
    project.send("publish", "orders", None, "--no-wait")
    run_ids = [
        project.send(
            "submit", "dispatch", None, "--no-wait", "--label=team=a&b", f"--label=n={n}"
        ).stdout.strip()
        for n in range(2)
    ]
    assert [run["id"] for run in project.list_runs("--label=team=a&b")] == run_ids[::-1]
    assert [run["id"] for run in project.list_runs("--label=team=a&b", "--label=n=0")] == run_ids[
        :1
    ]
    result = project.run("runs", "--project", project.name, "--limit=1")
    heading, row = (line.split() for line in result.stdout.splitlines())
    assert (heading[0], row[0], row[-2:]) == ("RUN", run_ids[1], ["n=1", "team=a&b"])
    assert "older runs exist" in result.stderr


def test_only_a_token_for_the_component_publishes_it(project, cluster):
    token = cluster.create_token(
        "mail-team", f"--scope=publish:{project.name}/mail", "--scope=read"
    )
    assert project.send("publish", "mail", token=token).returncode == 0
    assert project.send("publish", "orders", token=token).returncode == 4


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["submit", ".", "--project=a"], "need each other"),
        (["submit", ".", "--project=a/b", "--component=c"], "must have 1 to 100"),
        (["publish", "--project=a", "--component=c"], "or --remove"),
        (["runs", "--label=a"], "expected KEY=VALUE"),
        (["runs", "--label=a=1", "--label=a=2"], "one value for each"),
        (["pull", "head"], "--project --run is required"),
    ],
)
def test_usage_error_exits_2(tmp_path, arguments, message):
    result = run_command(*arguments, cwd=tmp_path)
    assert (result.returncode, message in result.stderr) == (2, True)
