"""Projects through the HTTP API: publications, races, pending components and slow checks."""

import concurrent.futures
import contextlib
import http.client
import json
import uuid

import pytest

from retrycheck.service.long_runs import SERVICE_SUBMITTER
from tests.service.test_planners import LoggedServer
from tests.support.api import Api
from tests.support.cluster import wait_until
from tests.support.nodes import BELIEVE_STORE, create_unique_files
from tests.support.stores import Store

TOPIC = "topics: {shipments: {fields: {shipment_id: string}, identity: shipment_id}}"
PUBLISHER = """
services:
  orders:
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{publish: shipments, values: {shipment_id: input.order_id}}]
        requires: {idempotency: true}
"""
SUBSCRIBER = """
externals: {carrier: {idempotency: by_key, once_per: step}}
services:
  dispatch:
    operations:
      book: {subscribe: shipments, steps: [{call: carrier, key: input.shipment_id}]}
"""
DUPLICATING_SUBSCRIBER = SUBSCRIBER.replace(", key: input.shipment_id", "")
# No check of the service `slow` starts for as long as the gate file exists.
HOLD_SLOW_CHECKS = """
import asyncio, os
from retrycheck.service.planner.checks import _RemoteStream

submit_checks = _RemoteStream.submit_checks

def hold_slow_checks(self, tasks):
    slow = {{k: t for k, t in tasks.items() if t.slice.goal.operation.startswith("slow.")}}
    if slow and os.path.exists({gate_path!r}):
        asyncio.get_running_loop().call_later(0.1, hold_slow_checks, self, slow)
        tasks = {{key: task for key, task in tasks.items() if key not in slow}}
    submit_checks(self, tasks)

_RemoteStream.submit_checks = hold_slow_checks
"""


class Project:
    def __init__(self, api, name=None):
        self.api, self.name = api, name or uuid.uuid4().hex

    def publish(self, component, text, headers=None, **members):
        body = {"is_removal": True} if text is None else {"files": {"model.yaml": text}}
        path = "/v1/projects/{project}/components/{component}"
        names = {"project": self.name, "component": component}
        return self.api.call("POST", path, body | members, headers, **names)[1]

    def submit(self, component, text, headers=None, **members):
        body = {"files": {"model.yaml": text}, "project": self.name, "component": component}
        return self.api.call("POST", "/v1/runs", body | members, headers)[1]

    def get_status(self):
        return self.api.call("GET", "/v1/projects/{project}", project=self.name)[1]

    def get_head(self):
        """Return the text of each component in the head."""
        files = self.api.get_files(run_id) if (run_id := self.get_status().get("run")) else {}
        return {name.removesuffix("/model.yaml"): text.decode() for name, text in files.items()}

    def list_pending_components(self):
        return [item["name"] for item in self.get_status()["components"] if "error" in item]

    def wait_for_error(self, run_id):
        """Return the `error` of the run once it has ended, or `None`."""

        def get_final_status():
            status = self.api.call("GET", "/v1/runs/{run_id}", run_id=run_id)[1]
            return "finished_at" in status and status

        return wait_until(get_final_status).get("error")

    def get_verdict(self, run_id, obligation_id="orders.ship/idempotency"):
        obligations = self.api.get_report(run_id)[1]["obligations"]
        return next(item["verdict"] for item in obligations if item["id"] == obligation_id)


@pytest.fixture
def project(cluster):
    return Project(Api(cluster.url, cluster.token))


@pytest.fixture
def company(project):
    project.publish("orders", TOPIC + PUBLISHER)
    project.publish("dispatch", SUBSCRIBER)
    return project


def test_submission_is_a_run_of_the_head_with_its_component_replaced(project):
    # The base can be any finished run with the head's files, so no other project may have them.
    project.publish("orders", f"{TOPIC}{PUBLISHER}# {project.name}")
    project.publish("dispatch", SUBSCRIBER)
    head, head_run_id = project.get_head(), project.get_status()["run"]
    assert project.get_verdict(head_run_id) == "proven"
    run = project.submit("dispatch", DUPLICATING_SUBSCRIBER, labels={"pull": "7"})
    assert (project.get_verdict(run["id"]), run["base"]) == ("disproven", head_run_id)
    assert project.get_head() == head
    whole = project.api.submit(project.api.get_files(run["id"]))[1]
    assert project.api.get_report(whole["id"]) == project.api.get_report(run["id"])
    _, listing = project.api.call("GET", "/v1/runs", query=f"?project={project.name}")
    assert [(r["component"], r.get("is_publication", False)) for r in listing["runs"]] == [
        ("dispatch", False),
        ("dispatch", True),
        ("orders", True),
    ]


def test_page_of_a_project_shows_its_components_and_runs(company):
    run_id = company.submit("dispatch", DUPLICATING_SUBSCRIBER)["id"]
    status, page = company.api.call("GET", "/v1/projects/{project}/page", project=company.name)
    assert (status, "orders" in page, run_id in page) == (200, True, True)


def test_base_has_the_options_of_the_submission(company):
    run = company.submit("dispatch", SUBSCRIBER + "# edited", options={"bounds": {"retries": 2}})
    _, base = company.api.get_report(run["base"])
    assert base["options"]["bounds"] == {"retries": 2}
    assert company.api.get_files(run["base"]) == company.api.get_files(company.get_status()["run"])


def test_publication_is_compared_with_the_head_before_it(company):
    run = company.publish("dispatch", DUPLICATING_SUBSCRIBER)["run"]
    assert [company.get_verdict(run[name]) for name in ("base", "id")] == ["proven", "disproven"]


def test_retries_return_the_first_outcome_although_the_head_has_moved(company):
    headers, run_headers = ({"Idempotency-Key": uuid.uuid4().hex} for _ in range(2))
    run = company.submit("dispatch", DUPLICATING_SUBSCRIBER, run_headers)
    version = company.publish("dispatch", SUBSCRIBER + "# first", headers)["version"]
    company.publish("dispatch", SUBSCRIBER + "# second")
    company.publish("orders", TOPIC + PUBLISHER + "# second")
    head = company.get_head()
    assert company.publish("dispatch", SUBSCRIBER + "# first", headers)["version"] == version
    assert company.submit("dispatch", DUPLICATING_SUBSCRIBER, run_headers)["id"] == run["id"]
    for call in (company.publish, company.submit):
        for key in (headers, run_headers):
            assert call("dispatch", SUBSCRIBER, key)["code"] == "idempotency_key_reused"
    assert company.get_head() == head


@pytest.mark.parametrize(
    ("component", "text"),
    [("dispatch", "services: ["), ("orders", PUBLISHER), ("orders", None), ("copy", SUBSCRIBER)],
    ids=["syntax", "removed topic", "removed component", "duplicate service"],
)
def test_publication_that_makes_the_model_invalid_blocks_no_other_team(company, component, text):
    head = company.get_head()
    publication = company.publish(component, text)
    assert ("error[" in publication["error"], "run" in publication) == (True, False)
    assert (company.get_head(), company.list_pending_components()) == (head, [component])
    other = create_unique_files()["model.yaml"].decode()
    run = company.submit("ledger", other)
    assert (company.get_verdict(run["id"]), run["pending_components"]) == ("proven", [component])
    assert "error" not in company.publish("ledger", other)
    assert company.get_head() == head | {"ledger": other}
    company.publish(component, head.get(component))
    assert company.list_pending_components() == []


def test_pending_components_enter_with_the_publication_that_they_need(project):
    components = {"broken": "services: [", "dispatch": SUBSCRIBER, "orders": PUBLISHER}
    for component, text in components.items():
        assert "error" in project.publish(component, text)
    assert (project.get_head(), "base" in project.submit("orders", TOPIC + PUBLISHER)) == (
        {},
        False,
    )
    assert project.get_verdict(project.publish("topics", TOPIC)["run"]["id"]) == "proven"
    assert (sorted(project.get_head()), project.list_pending_components()) == (
        ["dispatch", "orders", "topics"],
        ["broken"],
    )


def test_third_component_in_a_conflict_keeps_no_valid_pair_out(project):
    third = json.loads(create_linked_component("third", "packing"))
    third["topics"]["labels"] = {"fields": {"id": "int"}, "identity": "id"}
    third["services"]["third"]["operations"]["on_packing"]["steps"] = [{"call": "labels"}]
    assert "error" in project.publish("third", json.dumps(third))
    assert "error" in project.publish("labels", create_linked_component("labels", "packing"))
    assert "error" not in project.publish("packing", create_linked_component("packing", "labels"))
    assert project.list_pending_components() == ["third"]


def create_linked_component(name, *needed_names):
    """Return a component that declares the topic `name`, and subscribes to `needed_names`."""
    operations = {f"on_{n}": {"subscribe": n, "steps": [{"call": name}]} for n in needed_names}
    model = {
        "topics": {name: {"fields": {"id": "string"}, "identity": "id"}},
        "externals": {name: {"idempotency": "by_key", "once_per": "step"}},
        "services": {name: {"operations": operations}},
    }
    return json.dumps(model)


def test_pending_component_keeps_no_valid_group_out_of_the_head(company):
    assert "error" in company.publish("orders", "# Without the topic.")
    assert "error" in company.publish("broken", "services: [")
    for name, *needed_names in (("labels", "packing"), ("audit", "shipments", "scanners")):
        assert "error" in company.publish(name, create_linked_component(name, *needed_names))
    assert "error" not in company.publish("packing", create_linked_component("packing", "labels"))
    assert "error" not in company.publish("scanners", create_linked_component("scanners"))
    assert company.list_pending_components() == ["broken", "orders"]


def test_conflict_of_two_pending_components_keeps_only_one_out(project):
    for component in ("labels", "copy"):
        assert "error" in project.publish(component, create_linked_component("labels", "packing"))
    assert "error" not in project.publish("packing", create_linked_component("packing", "labels"))
    assert project.list_pending_components() == ["copy"]


def test_pending_removal_takes_effect_when_nothing_needs_the_component(company):
    assert "error" in company.publish("orders", None)
    assert company.publish("dispatch", None).keys() == {"project", "component", "version"}
    assert company.get_status() == {"name": company.name, "version": 4, "components": []}
    assert company.publish("dispatch", None)["code"] == "not_found"


@pytest.mark.parametrize(
    "text",
    [
        "services: {dispatch: {operations: {book: {requires: {idempotency: false}}}}}",
        "services: {dispatch: {operations: {book: {bounds: {retries: 0}}}}}",
        "externals: {carrier: {on_duplicate: known}}",
        "externals: {carrier: {idempotency: by_key}}\n---\nexternals: {carrier: {retention: 9d}}",
        "bounds: {retries: 0}",
        "bounds: {items: 1}",
        "bounds: {retries: 2}",
        "services: {dispatch: {tables: {extra: {key: id}}}}",
        "runtime: {operations: {dispatch.book: {retry_window: 1h}}}",
        "runtime: {outboxes: {dispatch.unused: {ordering: preserved}}}",
        "runtime: {services: {dispatch: {lock_wait: bounded}}}",
        "runtime: {topics: {shipments: {ordering: total}}}",
    ],
)
def test_only_a_token_of_the_whole_project_changes_another_component(cluster, company, text):
    token = cluster.create_token("other", f"--scope=publish:{company.name}/other")
    head = company.get_head()
    restricted = Project(Api(cluster.url, token), company.name)
    submission_error = restricted.wait_for_error(restricted.submit("other", text)["id"])
    error = restricted.publish("other", text)["error"]
    assert submission_error == error
    assert "other/model.yaml:" in error
    assert "publish:PROJECT/*" in error
    assert "error" not in company.publish("dispatch", SUBSCRIBER)
    assert company.get_head() == head
    assert "error" not in company.publish("other", text)
    assert "error" not in company.publish("dispatch", SUBSCRIBER + "# edited")
    for component, edited in (("other", text), ("dispatch", SUBSCRIBER)):
        assert restricted.wait_for_error(restricted.submit(component, f"{edited}\n#")["id"]) is None


def test_pending_component_keeps_the_project_scope_of_its_token(project):
    extension = "services: {dispatch: {operations: {book: {bounds: {retries: 3}}}}}"
    assert "error" in project.publish("policy", extension)
    project.publish("dispatch", TOPIC + SUBSCRIBER)
    assert project.list_pending_components() == []


def test_stalled_server_does_not_apply_an_abandoned_publication(sqlite_deployment, tmp_path):
    token = sqlite_deployment.create_token("alice", "--scope=publish:*/*")
    stalled = LoggedServer(sqlite_deployment, tmp_path / "stalled").start()
    project = Project(Api(sqlite_deployment.start_server().url, token), "shop")
    stalled.gate_path.touch()
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", stalled.node.port)) as client:
        body = json.dumps({"files": {"model.yaml": TOPIC, "old.yaml": "{}"}})
        headers = {"Authorization": f"Bearer {token}"}
        client.request("POST", "/v1/projects/shop/components/topics", body, headers)
        wait_until(stalled.list_loads)
    project.publish("topics", TOPIC)
    api = Api(stalled.node.url, token)
    stalled.gate_path.unlink()
    # A server decides the publications of a project in the order of their arrival.
    Project(api, "shop").publish("dispatch", SUBSCRIBER)
    assert project.get_head() == {"topics": TOPIC, "dispatch": SUBSCRIBER}


def test_token_of_a_component_splits_its_own_declarations(cluster, project):
    token = cluster.create_token("own", f"--scope=publish:{project.name}/own")
    extension = "services: {dispatch: {operations: {book: {requires: {idempotency: false}}}}}"
    text = f"{TOPIC}{SUBSCRIBER}---\n{extension}\nbounds: {{retries: 2}}"
    assert "error" not in Project(Api(cluster.url, token), project.name).publish("own", text)


def test_shared_topic_gains_a_field_one_component_at_a_time(project):
    project.publish("orders", TOPIC + PUBLISHER)
    project.publish("dispatch", TOPIC + SUBSCRIBER)
    project.publish("returns", TOPIC + PUBLISHER.replace("orders:", "returns:"))
    topic = TOPIC.replace("string}", "string, note: {optional: string}}")
    publisher = PUBLISHER.replace("input.order_id", "input.order_id, note: input.order_id")
    for component, text in (("orders", topic + publisher), ("dispatch", topic + SUBSCRIBER)):
        assert project.get_verdict(
            project.submit(component, text)["id"], "dispatch.book/idempotency"
        )
        assert "error" not in project.publish(component, text)


def test_component_replaces_only_its_own_files(project):
    texts = {
        name: create_unique_files()["model.yaml"].decode() for name in ("a", "a-b", "a.b", "ab")
    }
    for component, text in texts.items():
        project.publish(component, text if component == "a" else "# Empty.\n")
    project.publish("a-b", None)
    project.publish("a", texts["ab"])
    assert sorted(project.get_head()) == ["a", "a.b", "ab"]


def test_unknown_project_is_refused_rather_than_checked_alone(project):
    assert project.submit("orders", TOPIC + PUBLISHER)["code"] == "not_found"
    assert project.get_status()["code"] == "not_found"


def test_publications_that_race_on_two_servers_are_all_in_the_head(deployment):
    token = deployment.create_token("alice", "--scope=publish:race/*")
    servers = [deployment.start_server() for _ in range(2)]
    texts = {f"c{index}": f"services: {{s{index}: {{operations: {{}}}}}}" for index in range(24)}

    def publish(index, component):
        project = Project(Api(servers[index % 2].url, token), "race")
        return project.publish(component, texts[component], {"Idempotency-Key": component})

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        components = [component for component in texts for _ in servers]
        replies = list(executor.map(publish, range(len(components)), components))
    assert sorted(reply["version"] for reply in replies) == sorted([*range(1, 25)] * 2)
    assert Project(Api(servers[0].url, token), "race").get_head() == texts


def test_slow_check_of_the_head_delays_no_submission_and_still_finishes(
    sqlite_deployment, tmp_path
):
    gate_path = tmp_path / "gate"
    gate_path.touch()
    server = sqlite_deployment.start_server(
        prelude=BELIEVE_STORE + HOLD_SLOW_CHECKS.format(gate_path=str(gate_path))
    )
    sqlite_deployment.start_workers(server)
    project = Project(Api(server.url, sqlite_deployment.create_token("a", "--scope=publish:*/*")))
    slow_text = create_unique_files("slow")["model.yaml"].decode()
    head_id = project.publish("slow", slow_text, deadline_seconds=1)["run"]["id"]
    assert project.get_verdict(head_id, "slow.post/idempotency") == "unknown"
    with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
        # The later runs could otherwise end only by as short a deadline.
        store.query("UPDATE runs SET deadline_seconds = 86400 WHERE id = ?", head_id)
        sql = "SELECT id FROM runs WHERE submitter = ?"
        ((long_id,),) = wait_until(lambda: store.query(sql, SERVICE_SUBMITTER))

    run = project.submit("orders", TOPIC + PUBLISHER, deadline_seconds=86_400)
    assert project.get_verdict(run["id"]) == "proven"
    for run_id in (run["id"], run["base"]):
        assert project.get_verdict(run_id, "slow.post/idempotency") == "unknown"

    gate_path.unlink()
    assert project.get_verdict(long_id, "slow.post/idempotency") == "proven"
    run = project.submit("orders", TOPIC + PUBLISHER, deadline_seconds=86_400)
    assert project.get_verdict(run["id"], "slow.post/idempotency") == "proven"
