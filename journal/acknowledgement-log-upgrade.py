"""Upgrades two servers from an earlier release under load, and then deletes the store.

usage: PYTHONPATH=. python journal/acknowledgement-log-upgrade.py EARLIER_SRC sqlite|postgres
EARLIER_SRC is the directory `src` of `git archive 771f902`.
"""

import contextlib
import os
import sys
import tempfile
import threading
from pathlib import Path

from tests.service.test_lost_commits import empty_store
from tests.support import acknowledged_writes
from tests.support.acknowledged_writes import AcknowledgedWrites
from tests.support.cluster import COMMAND, get_metric, kill_process_tree, wait_until
from tests.support.nodes import Deployment
from tests.support.postgres import PostgresServer


def create_model(create_current_model=acknowledged_writes.create_model):
    """The earlier release has no `once_per`."""
    return create_current_model().replace(', "once_per": "step"', "")


acknowledged_writes.create_model = create_model
with contextlib.ExitStack() as stack:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    os.environ["XDG_STATE_HOME"] = str(directory)
    url = f"sqlite:{directory / 'store'}"
    if sys.argv[2] == "postgres":
        url = stack.enter_context(PostgresServer()).get_url()
    earlier_command = ("env", f"PYTHONPATH={sys.argv[1]}", *COMMAND)
    deployment = stack.enter_context(Deployment(url, directory, earlier_command))
    servers = [deployment.start_server() for _ in range(2)]
    writes = AcknowledgedWrites(deployment, servers[0])
    reports, stop_event = {}, threading.Event()

    def submit_runs(client):
        while not stop_event.is_set():
            run_id = client.submit_run({"model.yaml": create_model().encode()}).id
            reports[run_id] = client.wait_for_report(run_id)

    def wait_for_runs():
        run_count = len(reports)
        wait_until(lambda: len(reports) >= run_count + 30)

    clients = [deployment.create_client(*servers) for _ in range(4)]
    threads = [threading.Thread(target=submit_runs, args=[client]) for client in clients]
    for thread in threads:
        thread.start()
    deployment.command = COMMAND
    for index, server in enumerate(servers):
        wait_for_runs()
        server.process.terminate()
        server.process.wait()
        deployment.start_server(predecessor=server)
        if index == 0:
            writes.write_later_rows(servers[1])
            writes.verify_writes(server)
    wait_for_runs()
    stop_event.set()
    for thread in threads:
        thread.join()
    for server in servers:
        wait_until(lambda server=server: get_metric(server.url, "retrycheck_log_complete"))
    for is_deleted in (False, True):
        if is_deleted:
            for server in servers:
                kill_process_tree(server.process.pid)
            empty_store(deployment)
            for server in servers:
                deployment.start_server(predecessor=server)
        writes.verify_writes(servers[0])
        equal_count = sum(clients[0].wait_for_report(i) == report for i, report in reports.items())
        print(f"deleted {is_deleted}: {equal_count} of {len(reports)} reports are equal")
