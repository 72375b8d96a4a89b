"""Fails an asynchronous PostgreSQL over under load, and checks each reply against the earlier ones.

usage: PYTHONPATH=. python journal/acknowledgement-log-failovers.py LAG_SECONDS
"""

import collections
import contextlib
import random
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

from tests.service.test_lost_commits import AsynchronousPair
from tests.service.test_projects import Project
from tests.support.acknowledged_writes import call_until_available, create_model
from tests.support.api import Api
from tests.support.cluster import get_metric

CLIENT_COUNT = 6
counts, reports, versions = collections.Counter(), {}, {}
stop_event, acknowledgement_times = threading.Event(), []


def run_client(apis):
    def call(method, *arguments, **keywords):
        return call_until_available(lambda: method(random.choice(apis), *arguments, **keywords))

    while not stop_event.is_set():
        headers, text = {"Idempotency-Key": uuid.uuid4().hex}, create_model()
        if random.random() < 0.1:
            path, name = "/v1/projects/{project}/components/{component}", uuid.uuid4().hex
            body = {"files": {"model.yaml": text}}
            _, reply = call(Api.call, "POST", path, body, headers, project="p", component=name)
            counts["repeated version"] += versions.setdefault(reply["version"], name) != name
            continue
        _, run = call(Api.submit, {"model.yaml": text.encode()}, headers=headers)
        acknowledgement_times.append(time.monotonic())
        for run_id in (run["id"], *list(reports)[-30::10]):
            status, report = call(Api.get_report, run_id)
            counts[status] += 1
            counts["changed report"] += reports.setdefault(run_id, report) != report


with contextlib.ExitStack() as stack:
    pair = stack.enter_context(
        AsynchronousPair(Path(stack.enter_context(tempfile.TemporaryDirectory())))
    )
    token = pair.deployment.create_token("load", "--scope=publish:*/*")
    threads = [
        threading.Thread(target=run_client, args=[[Api(s.url, token) for s in pair.servers]])
        for _ in range(CLIENT_COUNT)
    ]
    for thread in threads:
        thread.start()
    time.sleep(12)
    print("restored before", [get_metric(s.url, "retrycheck_repaired_rows") for s in pair.servers])
    pair.standby.kill()
    time.sleep(float(sys.argv[1]))
    pair.fail_over()
    promotion_time = time.monotonic()
    time.sleep(12)
    stop_event.set()
    for thread in threads:
        thread.join()
    api = Api(pair.servers[0].url, token)
    counts["final difference"] = sum(api.get_report(i)[1] != r for i, r in reports.items())
    counts["lost component"] = len(set(versions.values()) - Project(api, "p").get_head().keys())
    print("restored after", [get_metric(s.url, "retrycheck_repaired_rows") for s in pair.servers])
    seconds = min(t for t in acknowledgement_times if t > promotion_time) - promotion_time
    print(
        f"{len(reports)} runs, {len(versions)} publications, outage {seconds:.1f} s", dict(counts)
    )
