"""A new planner starts from the snapshot that another server's planner has stored."""

import asyncio
import contextlib
import json

import pytest

from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.schema.options import RunOptions
from retrycheck.service.planner import snapshots
from tests.support.cluster import kill_process_tree, wait_until
from tests.support.nodes import create_unique_files
from tests.support.stores import Store

SERVICE_COUNT = 12
# Logs the name of each service that is planned, and each snapshot that is stored.
LOG_PLANS = """
from retrycheck.planner.planner import ServicePlan
from retrycheck.service.planner import snapshots

snapshots.MIN_MODEL_BYTES = 0
create_plan, write_parts = ServicePlan.__init__, snapshots._write_parts

def append_line(text):
    with open({log_path!r}, "a") as log:
        log.write(text + "\\n")

def log_plan(self, profile, *rest):
    append_line(profile.service.name)
    create_plan(self, profile, *rest)

async def log_snapshot(*arguments):
    await write_parts(*arguments)
    append_line("snapshot")

ServicePlan.__init__, snapshots._write_parts = log_plan, log_snapshot
"""


def create_base_files():
    files = {f"padding{index}.yaml": b"services: {}\n" for index in range(600)}
    for index in range(SERVICE_COUNT):
        files[f"service{index}.yaml"] = create_unique_files(f"service{index}")["model.yaml"]
    return files


def start_server(deployment, log_path):
    log_path.touch()
    prelude = LOG_PLANS.format(log_path=str(log_path))
    node = deployment.start_server("--planners=1", prelude=prelude)
    deployment.start_workers(node)
    return node, deployment.create_client(node)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_new_planner_plans_only_the_edit(sqlite_deployment, tmp_path, is_damaged):
    files, first_log, second_log = create_base_files(), tmp_path / "first", tmp_path / "second"
    node, client = start_server(sqlite_deployment, first_log)
    base_id = client.submit_run(files).id
    client.wait_for_report(base_id)
    wait_until(lambda: "snapshot" in first_log.read_text())
    kill_process_tree(node.process.pid)
    if is_damaged:
        with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
            sql = (
                "UPDATE cached_results SET result = substr(result, 2) WHERE key = "
                "(SELECT key FROM cached_results ORDER BY length(result) DESC LIMIT 1)"
            )
            store.write(lambda transaction: transaction.query(sql))
    _, client = start_server(sqlite_deployment, second_log)
    edit = files | {"service3.yaml": b"\n" + create_unique_files("other")["model.yaml"]}
    report = json.loads(client.wait_for_report(client.submit_run(edit, base=base_id).id))
    planned = set(second_log.read_text().split()) - {"snapshot"}
    assert len(planned) > SERVICE_COUNT if is_damaged else planned <= {"other", "service3"}
    fresh_id = client.submit_run(edit, options=RunOptions(use_cache=False)).id
    expected = json.loads(client.wait_for_report(fresh_id))
    assert report == expected | {"options": report["options"]}


def test_only_the_last_two_snapshots_keep_their_parts():
    async def write_snapshots():
        cache, listings = MemoryCache(), []
        for index in range(4):
            snapshot = snapshots.Snapshot(b"shared", b"pipeline %d" % index)
            await snapshots._write_parts(cache, b"key", frozenset(), snapshot)
            listings.append(await snapshots._read_listing(cache, b"key"))
        keys = set().union(*(listing.part_keys for listing in listings))
        return sorted((await snapshots._read_entries(cache, keys)).values())

    assert asyncio.run(write_snapshots()) == [b"pipeline 2", b"pipeline 3", b"shared"]
