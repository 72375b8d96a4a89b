"""The disk of one server's log is full or hangs, or has lost its last record."""

import os

import pytest

from tests.service.test_lost_commits import DIE_AT_RECORD, delete_files
from tests.support.acknowledged_writes import (
    AcknowledgedWrites,
    create_model,
)
from tests.support.api import Api
from tests.support.cluster import wait_until
from tests.support.nodes import create_unique_files, submit_and_wait_for_checks
from tests.support.operators import Site, read_probe, wait_for_complete_log

# While the file exists, the log takes no write.
FAIL_WRITES = """
import errno, os, time
from retrycheck.service.storage.acknowledgements import directory, recorder, segments

recorder.TRANSACTION_TIMEOUT_SECONDS = 1.0

def add_fault(owner, name):
    def call_function(*arguments, function=getattr(owner, name)):
        while os.path.exists({path!r}):
            {fault}
        return function(*arguments)
    setattr(owner, name, call_function)

add_fault(segments.SegmentWriter, "_write_entry")
add_fault(directory.LogDirectory, "_write_file")
add_fault(directory.LogDirectory, "verify_space")
"""
FAULTS = {"full": "raise OSError(errno.ENOSPC, 'full')", "hung": "time.sleep(0.1)"}
# The server neither checks the store regularly nor executes a run.
DELAY_CHECKS = """
from retrycheck.service import node
node.CHECK_INTERVAL_SECONDS = 3600.0
node.Coordinator._build_claim = lambda self: None
"""
DIE_AT_REPORT = """
import os
from retrycheck.service.storage.acknowledgements.segments import SegmentWriter

append_record = SegmentWriter.append_record

def die_after_commit(self, rows):
    append_record(self, rows)
    if "report_pages" in rows:
        self.confirm_record = lambda: os._exit(1)

SegmentWriter.append_record = die_after_commit
"""


@pytest.fixture
def site(tmp_path):
    with Site(f"sqlite:{tmp_path / 'store'}", tmp_path) as site:
        yield site


def start_faulty_server(site, fault):
    path = site.directory / "is_faulty"
    prelude = FAIL_WRITES.format(path=str(path), fault=FAULTS[fault])
    return site.start_named_server("a", prelude=prelude), path


@pytest.mark.parametrize("fault", FAULTS)
def test_server_that_cannot_write_hands_its_runs_over(postgres, tmp_path, fault):
    with Site(postgres.get_url(postgres.create_database()), tmp_path) as site:
        faulty, path = start_faulty_server(site, fault)
        client = site.create_client(faulty)
        run_id = submit_and_wait_for_checks(client, create_unique_files(), deadline_seconds=3600)
        healthy = site.start_named_server("b")
        path.touch()
        api = Api(healthy.url, site.token)
        api.call("POST", "/v1/runs/{run_id}/cancel", run_id=run_id)
        wait_until(
            lambda: api.call("GET", "/v1/runs/{run_id}", run_id=run_id)[1].get("finished_at")
        )
        assert (
            "cannot write to the acknowledgement log" in read_probe(faulty, "readyz")[1]["message"]
        )
        path.unlink()
        wait_until(lambda: "no worker" in read_probe(faulty, "readyz")[1]["message"])


def test_backup_frees_a_full_log(site):
    server, path = start_faulty_server(site, "full")
    writes = AcknowledgedWrites(site, server)
    wait_for_complete_log(server)
    path.touch()
    site.write_backup()
    wait_until(lambda: not list(site.get_log_path("a").glob("*.segment")))
    path.unlink()
    wait_until(lambda: list(site.get_log_path("a").glob("*.segment")))
    writes.write_later_rows(server)
    writes.verify_writes(server)


def test_record_that_a_power_loss_drops_is_logged_again(site):
    server = site.start_named_server("a", prelude=DIE_AT_RECORD.format(method="confirm_record"))
    api, files = Api(server.url, site.token), {"model.yaml": create_model().encode()}
    with pytest.raises(ConnectionError):
        api.submit(files, headers={"Idempotency-Key": "key"})
    os.truncate(max(site.get_log_path("a").glob("*.segment")), 0)
    site.start_named_server("a")
    run_id = api.submit(files, headers={"Idempotency-Key": "key"})[1]["id"]
    wait_for_complete_log(server)
    site.kill_servers("a")
    delete_files(site)
    site.start_named_server("a")
    assert api.get_files(run_id) == files


def test_report_whose_record_is_in_doubt_does_not_change_once_it_is_served(site):
    writer = site.start_named_server("a", prelude=DIE_AT_REPORT)
    wait_for_complete_log(writer)
    reader = site.start_named_server("b", prelude=DELAY_CHECKS)
    run_id = Api(writer.url, site.token).submit({"model.yaml": create_model().encode()})[1]["id"]
    writer.process.wait()
    api = Api(reader.url, site.token)
    status = api.call("GET", "/v1/runs/{run_id}", run_id=run_id)[1]
    assert status["state"] == "finished"
    site.kill_servers("b")
    delete_files(site)
    site.start_servers("a", "b")
    api.get_report(run_id)
    assert api.call("GET", "/v1/runs/{run_id}", run_id=run_id)[1] == status
