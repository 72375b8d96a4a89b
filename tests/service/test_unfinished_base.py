"""A base that passed its deadline is finished in the background, and delays no edit."""

import json

import pytest

from tests.report.test_skipped_checks import CALLEE_STEPS, CALLER_TEXT
from tests.service.test_projects import HOLD_SLOW_CHECKS
from tests.support.cluster import run_command, wait_until

# The checks of the service `slow` do not start while the test holds them.
BASE = (CALLER_TEXT % CALLEE_STEPS).replace("  orders:", "  slow:")
BROKEN_CALLEE = (CALLER_TEXT % CALLEE_STEPS[::-1]).replace("  orders:", "  slow:")
OTHER_SERVICE = """
  notes:
    tables: {rows: {key: id}}
    operations:
      add:
        request: {fields: {id: string}, identity: id}
        steps: {insert: rows, key: input.id, on_conflict: ignore}
"""
SHORTEN_BACKLOG = """
from retrycheck.service import slow_checks

slow_checks.BACKLOG_SECONDS = 1
"""


class Service:
    def __init__(self, deployment, directory):
        self._directory, self.hold_path = directory, directory / "hold"
        self.hold_path.touch()
        prelude = SHORTEN_BACKLOG + HOLD_SLOW_CHECKS.format(gate_path=str(self.hold_path))
        server = deployment.start_server(prelude=prelude)
        deployment.start_workers(server)
        self.client = deployment.create_client(server)
        self._environment = {"RETRYCHECK_SERVER": server.url, "RETRYCHECK_TOKEN": deployment.token}

    def run_command(self, *arguments):
        return run_command(*arguments, environment=self._environment, text=True)

    def submit_text(self, text, *options):
        (path := self._directory / "model.yaml").write_text(text)
        return self.run_command("submit", path, "--no-wait", *options).stdout.strip()

    def list_long_runs(self):
        runs = self.client.iter_runs(limit=20)
        return [run for run in runs if run.submitter == "retrycheck" and not run.has_ended]


@pytest.fixture
def service(sqlite_deployment, tmp_path):
    return Service(sqlite_deployment, tmp_path)


def test_edit_passes_while_its_base_runs_and_after_a_long_run_has_finished_that(service):
    base_id = service.submit_text(BASE)
    run_id = service.submit_text(BASE + OTHER_SERVICE, "--base", base_id)
    result = service.run_command("report", run_id, "--base", base_id, "--format=json")
    assert result.returncode == 0, result.stderr
    obligations = json.loads(result.stdout)["obligations"]
    skipped_names = {o["id"].partition(".")[0] for o in obligations if o["cause"] == "deadline"}
    # On a busy machine, the checks of `stock` are in the backlog of the base too.
    assert skipped_names - {"stock"} == {"slow"}
    (long_run,) = wait_until(service.list_long_runs)
    service.hold_path.unlink()
    for finished_id in (long_run.id, base_id):
        assert b'"deadline"' not in service.client.wait_for_report(finished_id)
    assert service.run_command("report", run_id, "--base", base_id).returncode == 0


def test_edit_waits_for_an_unchanged_check_whose_dependency_it_breaks(service):
    base_id = service.submit_text(BASE)
    run_id = service.submit_text(BROKEN_CALLEE, "--base", base_id)
    # A later edit has skipped the same checks and ended.
    service.client.wait_for_report(service.submit_text(f"{BASE}# Comment", "--base", base_id))
    assert not service.client.get_status(run_id).has_ended
    service.hold_path.unlink()
    result = service.run_command("report", run_id, "--base", base_id, "--allow-weakened")
    assert (result.returncode, "slow.place/recoverability (worse" in result.stdout) == (3, True)
