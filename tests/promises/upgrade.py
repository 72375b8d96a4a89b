"""Upgrades a deployment as docs/operations.md says, under the previous release's own load.

It checks the promises about requests and replies: no run is lost, and no report changes. Verdicts
are not checked, because the two releases may decide differently.
"""

import argparse
import collections
import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from tests.promises.checker import Result
from tests.promises.exchange_checks import check_exchanges, collect_runs
from tests.promises.history import History
from tests.promises.violations import Promise
from tests.support.cluster import COMMAND, get_metric, wait_until
from tests.support.nodes import Deployment
from tests.support.replicated_store import INDEXES, ReplicatedStore

STEP_SECONDS = 5
LOAD_OPTIONS = (
    *("--duration=3600", "--series-rate=0.3", "--company-rate=0.1", "--company-scale=0.01"),
    "--search-bounds=inputs=2,concurrency=2,retries=1,redeliveries=1",
)


def stop_node(process):
    process.terminate()
    assert process.wait() == 0
    print(f"stopped {' '.join(map(str, process.args[3:5]))}", flush=True)


def upgrade_nodes(deployment, servers, workers, store):
    deployment.command = COMMAND
    stop_node(workers[0])
    deployment.start_workers(*servers)
    for server in servers:
        time.sleep(STEP_SECONDS)
        stop_node(server.process)
        deployment.start_server(predecessor=server)
        wait_until(lambda server=server: get_metric(server.url, "retrycheck_pool_workers"), 600)
    stop_node(workers[1])
    deployment.start_workers(*servers)
    if store is not None:
        store.command, leader = COMMAND, store.wait_until_caught_up()
        for index in sorted(INDEXES, key=lambda index: index == leader):
            time.sleep(STEP_SECONDS)
            stop_node(store.processes[index])
            store.start(index)
            store.wait_until_caught_up()
    time.sleep(STEP_SECONDS)


def record_upgrade(checkout, store_kind, directory):
    python = checkout / ".venv/bin/python"
    command = (python, "-m", "retrycheck")
    with contextlib.ExitStack() as resources:
        store, url = None, f"sqlite:{directory / 'store.sqlite3'}"
        if store_kind == "postgres":
            store = ReplicatedStore()
            store.command = command
            url = resources.enter_context(store).url
        deployment = resources.enter_context(Deployment(url, directory, command))
        servers = [deployment.start_server() for _ in range(2)]
        workers = [deployment.start_workers(*servers) for _ in range(2)]
        # Release 0.1.0 has neither scopes nor projects.
        usage = subprocess.check_output([*command, "admin", "create-token", "--help"], text=True)
        token = deployment.create_token("load", *["--scope=publish:*/*"] * ("--scope" in usage))
        options = [f"--server={','.join(s.url for s in servers)}", f"--token={token}"]
        load = subprocess.Popen(
            [
                python,
                "-m",
                "tests.promises",
                "load",
                directory / "history",
                *options,
                *LOAD_OPTIONS,
            ],
            cwd=checkout,
        )
        resources.callback(load.kill)
        wait_until(lambda: get_metric(servers[0].url, "retrycheck_run_seconds_count") > 10, 600)
        upgrade_nodes(deployment, servers, workers, store)
        load.terminate()
        assert load.wait() == 0


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.upgrade", description=__doc__)
    parser.add_argument("checkout", type=Path, help="of the previous release, with its .venv")
    parser.add_argument("--store", choices=("sqlite", "postgres"), default="sqlite")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        record_upgrade(arguments.checkout.absolute(), arguments.store, Path(name))
        with contextlib.closing(History(Path(name, "history"))) as history:
            exchanges = history.read_exchanges()
            runs = collect_runs(exchanges)
            counts = collections.Counter(f"replies with status {e.status}" for e in exchanges)
            for digest in (digest for run in runs for digest in run.list_report_digests()):
                report = msgspec.json.decode(history.read_blob(digest))
                counts[f"reports of {report['checker_version']}"] += 1
                counts["reports with a fault"] += any(
                    obligation["cause"] == "fault" for obligation in report["obligations"]
                )
    violations = list(check_exchanges(exchanges, runs, is_complete=True))
    if not any(exchange.kind == "list" for exchange in exchanges):
        print("Labels are not checked, because the load of that release sends none.")
        violations = [each for each in violations if each.promise != Promise.LABELS_FIND_THE_RUN]
    result = Result(violations, counts, True)
    print(dict(counts))
    return result.format_violations() or None


if __name__ == "__main__":
    sys.exit(main())
