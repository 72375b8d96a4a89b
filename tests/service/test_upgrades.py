"""Servers of two checker versions use one store, as in a rolling upgrade."""

from tests.service.test_projects import Project, create_linked_component
from tests.support.api import Api
from tests.support.cluster import wait_until

EARLIER_VERSION = """
from retrycheck.checker import version
version._DECIDING_MODULES = ()
"""


def test_status_has_no_verdict_of_an_earlier_release(sqlite_deployment):
    token = sqlite_deployment.create_token("orders", "--scope=publish:*/*")

    def get_summarized_run(server):
        api = Api(server.url, token)
        path = "/v1/projects/{project}/summary"
        run_id = wait_until(lambda: api.call("GET", path, project="shop")[1].get("run"))
        return api.call("GET", "/v1/runs/{run_id}", run_id=run_id)[1]

    earlier = sqlite_deployment.start_server(prelude=EARLIER_VERSION)
    project = Project(Api(earlier.url, token), "shop")
    # These options make each release check the head again.
    project.publish("orders", create_linked_component("orders"), options={"select": ["orders.*"]})
    versions = [get_summarized_run(earlier)["checker_version"]]
    later = sqlite_deployment.start_server()
    versions.append(get_summarized_run(later)["checker_version"])
    project.publish("billing", create_linked_component("billing"))
    assert [get_summarized_run(s)["checker_version"] for s in (earlier, later)] == versions
    assert versions[0] != versions[1]
