"""Times pull requests on a tiny project, so that nearly all of the time is the store's.

    PYTHONPATH=. python journal/store-round-trips.py sqlite|postgres|replicated [DELAY_MS] [--trace]

DELAY_MS is added to each round trip to PostgreSQL. `--trace` prints the transactions of one run.
The variable SOURCE selects the `src` directory of another commit.
"""

import contextlib
import json
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from tests.service.test_projects import Project
from tests.support.api import Api
from tests.support.cluster import get_metric, wait_until
from tests.support.nodes import Deployment, create_unique_files
from tests.support.postgres import PostgresServer
from tests.support.replicated_store import ReplicatedStore

RUN_COUNT = 30
PRELUDE = """
import json, sys, threading, time
if "server" in sys.orig_argv:
    import psycopg
    from retrycheck.service.storage import database, postgres, sqlite

    local, output = threading.local(), open({path!r}, "a", 1)
    wait, run_on_thread = psycopg.Connection.wait, database.Database._run_on_thread

    def wait_with_delay(self, generator, *arguments, **keywords):
        name = generator.gi_code.co_name
        # In a pipeline, only these wait for the server.
        if self._pipeline is None or name in ("_sync_gen", "_fetch_gen", "_exit_gen"):
            local.count = getattr(local, "count", 0) + 1
            time.sleep({delay})
        return wait(self, generator, *arguments, **keywords)

    def record_query(query):
        def run_query(self, sql, *parameters):
            getattr(local, "statements", []).append(" ".join(sql.split())[:110])
            return query(self, sql, *parameters)
        return run_query

    def record_transaction(self, call_id, mode, *arguments):
        local.count, local.statements, start = 0, [], time.time()
        try:
            return run_on_thread(self, call_id, mode, *arguments)
        finally:
            row = [start, time.time(), mode.name, local.count, local.statements]
            print(json.dumps(row), file=output)

    psycopg.Connection.wait, database.Database._run_on_thread = wait_with_delay, record_transaction
    for kind in (postgres.PostgresTransaction, sqlite.SqliteTransaction):
        kind.query = record_query(kind.query)
"""


def open_store(stack, kind, directory):
    if kind == "sqlite":
        return f"sqlite:{directory / 'store'}"
    if kind == "postgres":
        return stack.enter_context(PostgresServer()).get_url()
    return stack.enter_context(ReplicatedStore()).url


def main(kind, delay_ms="0", *options):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        url, source = open_store(stack, kind, directory), os.environ.get("SOURCE", "src")
        os.environ |= {"PYTHONPATH": source, "RETRYCHECK_LOG_DIR": str(directory / "log")}
        deployment = stack.enter_context(Deployment(url, directory))
        selection = f"import sys; sys.path.insert(0, {source!r})"
        path = directory / "trace"
        prelude = PRELUDE.format(path=str(path), delay=float(delay_ms) / 1000)
        server = deployment.start_server(prelude=selection + prelude)
        deployment.start_workers(server, prelude=selection, should_discover=True)
        wait_until(lambda: get_metric(server.url, "retrycheck_pool_workers") == 2)
        api = Api(server.url, deployment.create_token("orders", "--scope=publish:*/*"))
        api.call = create_quick_call(server, api)
        head = Project(api, "shop").publish("orders", create_unique_files()["model.yaml"].decode())
        assert "run" in head, head
        api.get_report(base_id := head["run"]["id"])
        time.sleep(12 * (kind == "replicated"))
        for name, members in {
            "base": {"base": base_id},
            "project": {"project": "shop", "component": "new"},
        }.items():
            intervals = []
            for _ in range(RUN_COUNT):
                files = {name: text.decode() for name, text in create_unique_files().items()}
                start = time.time()
                run = api.call("POST", "/v1/runs", {"files": files, **members})[1]
                excerpt = "/v1/runs/{run_id}/excerpt"
                body = {"base": run["base"]}
                assert api.call("POST", excerpt, body, query="?wait=60", run_id=run["id"])[0] == 200
                intervals.append((start, time.time()))
                time.sleep(0.2)
            print_intervals(f"{kind} {name}", intervals[5:], path, "--trace" in options)


def create_quick_call(server, api):
    """`Api.call` validates each reply against its schema."""
    import http.client

    connection = http.client.HTTPConnection("127.0.0.1", server.port)

    def call(method, path, body=None, headers=None, query="", **names):
        headers = {"Authorization": f"Bearer {api._token}"} | (headers or {})
        connection.request(method, path.format(**names) + query, body and json.dumps(body), headers)
        content = (response := connection.getresponse()).read()
        return response.status, json.loads(content) if content[:1] == b"{" else None

    return call


def print_intervals(name, intervals, path, should_trace):
    rows = [json.loads(line) for line in path.read_text().splitlines()]
    intervals.sort(key=lambda interval: interval[1] - interval[0])
    times = [1000 * (end - start) for start, end in intervals]
    # The run with the fewest round trips had no background work beside it.
    groups = [[row for row in rows if start <= row[0] <= end] for start, end in intervals]
    trip_count = min(sum(row[3] for row in group) for group in groups)
    store_ms = statistics.median(1000 * sum(row[1] - row[0] for row in group) for group in groups)
    print(
        f"RESULT {name}: p50 {statistics.median(times):.0f} ms, slowest {times[-1]:.0f} ms; "
        f"in transactions {store_ms:.0f} ms; {trip_count} round trips",
        flush=True,
    )
    start, end = intervals[len(intervals) // 2]
    for first, last, mode, count, statements in sorted(rows) if should_trace else ():
        if start <= first <= end:
            print(f"  {1000 * (first - start):6.1f} +{1000 * (last - first):5.1f} {mode} {count}")
            print(*(f"{'':16}{statement}" for statement in statements), sep="\n")


main(*sys.argv[1:])
