"""Times a server's start on an empty SQLite store and on a large one, its scrub, and a rebuild.

usage: PYTHONPATH=. python journal/acknowledgement-log-start.py MEGABYTES
"""

import contextlib
import os
import sys
import tempfile
import time
from pathlib import Path

from retrycheck.service.storage.blobs import insert_blobs
from tests.service.test_lost_commits import delete_files
from tests.support.cluster import get_metric, wait_until
from tests.support.nodes import Deployment
from tests.support.stores import LoggedStore, create_blobs


def time_start(deployment, name, should_scrub=False):
    start_time = time.monotonic()
    server = deployment.start_server(should_wait=False)
    wait_until(server.has_started, 900)
    print(f"{name}: start {time.monotonic() - start_time:.1f} s", flush=True)
    if should_scrub:
        wait_until(lambda: get_metric(server.url, "retrycheck_log_complete"), 900)
        print(f"{name}: scrubbed after {time.monotonic() - start_time:.1f} s", flush=True)
    server.process.terminate()
    server.process.wait()


with contextlib.ExitStack() as stack:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    empty, large = (
        stack.enter_context(Deployment(f"sqlite:{directory / name}", directory))
        for name in ("empty", "large")
    )
    with contextlib.closing(LoggedStore(large.store_url).run_maintenance()) as store:
        for _ in range(int(sys.argv[1]) // 4):
            store.write(insert_blobs, create_blobs(os.urandom(5000) for _ in range(800)), True)
    for index in range(3):
        time_start(empty, "empty")
        time_start(large, "large", should_scrub=index == 2)
    delete_files(large)
    time_start(large, "deleted")
