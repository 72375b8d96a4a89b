"""Times a server and the commands of `admin` on a store with many days of runs.

    python -m benchmarks.store_age STORE_URL --days 250 [--restore-into EMPTY_STORE_URL]

An empty store is filled first, and a filled one is measured again. Compare with `--days 0`.
"""

import argparse
import contextlib
import statistics
import tempfile
import time
import uuid
from pathlib import Path

import psutil

from benchmarks.aged_store import PROJECT, fill_store
from retrycheck.checker.version import get_checker_version
from retrycheck.service.storage.acknowledgements import counts
from retrycheck.service.storage.results import DEFAULT_RETENTION_DAYS
from tests.service.test_projects import Project
from tests.support.acknowledged_writes import create_model
from tests.support.api import Api
from tests.support.cluster import get_metric, kill_process_tree
from tests.support.nodes import Deployment
from tests.support.stores import Store

LISTINGS = (
    "",
    f"project={PROJECT}",
    "component=service1",
    f"project={PROJECT}&component=service419",
    "component=absent",
    "label=branch%3Dmain",
    "label=branch%3Dchange7",
    "component=service419&label=branch%3Dmain",
    "label=branch%3Dchange7&label=branch%3Dmain",
)
IDLE_SECONDS = 5


def print_time(name, function, repeat_count=1):
    durations = []
    for _ in range(repeat_count):
        start_time = time.monotonic()
        result = function()
        durations.append(time.monotonic() - start_time)
    print(f"{name:58} {statistics.median(durations):8.3f} {max(durations):8.3f}", flush=True)
    return result


def run_admin(deployment, *arguments):
    result = deployment.run_admin(*arguments)
    assert result.returncode == 0, result.stderr


def call_api(api, path, query="", **names):
    status, reply = api.call("GET", path, query=f"?{query}", **names)
    assert status == 200, reply


def publish_component(api):
    labels = {"commit": uuid.uuid4().hex}
    reply = Project(api, PROJECT).publish("service1", create_model(), labels=labels)
    assert api.get_report(reply["run"]["id"])[0] == 200
    return reply["run"]["id"]


def submit_run(api):
    assert api.get_report(api.submit({"model.yaml": create_model().encode()})[1]["id"])[0] == 200


def wait_for_scrub(server):
    while not get_metric(server.url, "retrycheck_log_complete"):
        time.sleep(0.2)


def print_idle_costs(server):
    process = psutil.Process(server.process.pid)
    seconds, byte_count = sum(process.cpu_times()[:2]), process.io_counters().write_chars
    time.sleep(IDLE_SECONDS)
    share = (sum(process.cpu_times()[:2]) - seconds) / IDLE_SECONDS
    rate = (process.io_counters().write_chars - byte_count) / IDLE_SECONDS
    print(f"an idle server uses {share:.1%} of a core, and writes {rate / 1000:.0f} kB/s")


def measure_server(deployment, log_option, token):
    def restart_server():
        kill_process_tree(server.process.pid)
        deployment.start_server(log_option, predecessor=server)
        submit_run(api)

    server = deployment.start_server(log_option)
    api = Api(server.url, token)
    print_time("first scrub", lambda: wait_for_scrub(server))
    print_time("restart, until a report", restart_server, 3)
    print_time("run, during the first scrub", lambda: submit_run(api), 21)
    print_time("rest of that scrub", lambda: wait_for_scrub(server))
    print_idle_costs(server)
    print_time("run", lambda: submit_run(api), 51)
    print_time("publication", lambda: publish_component(api), 21)
    for query in LISTINGS:
        print_time(f"listing {query}", lambda query=query: call_api(api, "/v1/runs", query), 5)
    path, query = "/v1/projects/{project}/summary", "since=31536000"
    print_time("status of a year", lambda: call_api(api, path, query, project=PROJECT), 5)
    print_time("admin status", lambda: run_admin(deployment, "status", log_option), 3)
    return server


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store")
    parser.add_argument("--days", type=int, default=250)
    parser.add_argument("--restore-into", metavar="URL", help="also time a backup and its restore")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        Deployment(arguments.store, path := Path(name)) as deployment,
        contextlib.closing(Store(arguments.store, timeout_seconds=None)) as store,
    ):
        log_option = f"--log-dir={path / 'log'}"
        token = deployment.create_token("ci", "--scope=publish:*/*", log_option)
        if not store.query("SELECT 1 FROM projects"):
            server = deployment.start_server(log_option)
            run_id = publish_component(Api(server.url, token))
            server.process.terminate()
            server.process.wait()
            print_time("fill", lambda: fill_store(store, run_id, arguments.days))
        # As after two backups. The server would otherwise copy the store into its new log.
        for _ in range(2):
            state = store.read(counts.read_state)
            store.write(counts.mark_backup, state, time.time(), "/backup", get_checker_version())
        print(f"{'seconds':58} {'median':>8} {'worst':>8}")
        server = measure_server(deployment, log_option, token)
        if arguments.restore_into:
            eviction = ("evict-cache", f"--unused-days={DEFAULT_RETENTION_DAYS - 1}", log_option)
            print_time("eviction of a day", lambda: run_admin(deployment, *eviction))
            file = path / "backup"
            print_time("backup", lambda: run_admin(deployment, "backup", file, log_option))
            print(f"the backup has {file.stat().st_size / 1e9:.2f} GB")
            restoration = ("restore", file, f"--store={arguments.restore_into}")
            print_time("restore", lambda: run_admin(deployment, *restoration))
        server.process.terminate()
        server.process.wait()


if __name__ == "__main__":
    main()
