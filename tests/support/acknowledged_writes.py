"""Makes each kind of irreplaceable write through a server, and later reads all of them back."""

import os
import time
import uuid

from retrycheck.service.http.authentication import REVOCATION_DELAY_SECONDS
from tests.service.test_projects import Project, create_linked_component
from tests.support.api import Api
from tests.support.cluster import wait_until

RUN = "/v1/runs/{run_id}"


def create_model():
    """Return a model that needs no worker, and that PostgreSQL stores as a long value."""
    return create_linked_component(f"s{uuid.uuid4().hex}") + f"\n# {os.urandom(3000).hex()}\n"


class AcknowledgedWrites:
    """The constructor makes the writes that `write_later_rows` revokes and removes."""

    def __init__(self, deployment, server):
        self._deployment = deployment
        self.token = deployment.create_token("publisher", "--scope=publish:*/*")
        self._revoked_token, self._is_revoked = deployment.create_token("leaver"), False
        self.reports, self._head = {}, {}
        self._publish(server, "billing", create_model())
        self._publish(server, "obsolete", create_model())
        self.write_runs(server)

    def write_runs(self, server, run_count=3):
        api, run_ids = Api(server.url, self.token), []
        for _ in range(run_count):
            files, key = {"model.yaml": create_model().encode()}, uuid.uuid4().hex
            run_ids.append(run_id := api.submit(files, headers={"Idempotency-Key": key})[1]["id"])
            assert api.get_report(run_id)[0] == 200
            self.reports[run_id] = (api.content, files, key)
        return run_ids

    def write_later_rows(self, server):
        assert self._deployment.run_admin("revoke-token", "leaver").returncode == 0
        self._is_revoked = True
        time.sleep(REVOCATION_DELAY_SECONDS)
        self._publish(server, "obsolete", None)
        return self.write_runs(server)

    def verify_writes(self, server):
        """Any reply but 503 must be right."""
        api = Api(server.url, self.token)
        if self._is_revoked:
            other = Api(server.url, self._revoked_token)
            assert call_until_available(lambda: other.call("GET", "/v1/runs"))[0] == 401
        path = "/v1/projects/{project}"
        status, project = call_until_available(lambda: api.call("GET", path, project="freight"))
        assert (status, [c["name"] for c in project["components"]]) == (200, sorted(self._head))
        for run_id, (report, files, key) in self.reports.items():
            assert call_until_available(api.get_report, run_id)[0] == 200
            assert api.content == report
            assert call_until_available(api.call, "GET", f"{RUN}/files", run_id=run_id)[0] == 200
            assert api.get_files(run_id) == files
            _, retry = call_until_available(api.submit, files, headers={"Idempotency-Key": key})
            assert retry["id"] == run_id
        call_until_available(api.call, "GET", f"{RUN}/files", run_id=project["run"])
        assert Project(api, "freight").get_head() == self._head

    def _publish(self, server, component, text):
        api = Api(server.url, self.token)
        assert api.get_report(Project(api, "freight").publish(component, text)["run"]["id"])
        self._head = {n: t for n, t in (self._head | {component: text}).items() if t is not None}


def call_until_available(function, *arguments, **keywords):
    def call_once():
        reply = function(*arguments, **keywords)
        return reply if reply[0] != 503 else None

    return wait_until(call_once)


def wait_for_loss(server, token, run_id):
    """Return the message of the refusal. No earlier reply may deny that the run exists."""
    api = Api(server.url, token)

    def read_loss():
        status, reply = api.call("GET", RUN, run_id=run_id)
        assert status == 503
        return reply["code"] == "data_lost" and reply["message"]

    return wait_until(read_loss)
