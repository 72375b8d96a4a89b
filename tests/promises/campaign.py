"""Runs the load and a scenario against `cluster up`, and checks the history."""

import asyncio
import contextlib
import functools
import tempfile
from pathlib import Path

from tests.promises.checker import check_history
from tests.promises.faults import WORKER_COUNT
from tests.promises.load import LoadSettings, generate_load
from tests.promises.violations import Promise, Violation
from tests.support.cluster import LocalCluster

SEARCH_BOUNDS = {"inputs": 3, "concurrency": 2, "retries": 1, "redeliveries": 1}
# Partitions a search of a few million states, and checkpoints it several times.
EAGER_PARTITIONING = """
import functools, sys

if "server" in sys.orig_argv:
    from retrycheck.cluster import pool
    from retrycheck.cluster.partitioned import driver

    pool.SchedulerSettings = functools.partial(pool.SchedulerSettings, long_task_seconds=0.1)
    driver.Settings = functools.partial(driver.Settings, checkpoint_interval_seconds=0.3)
"""


@contextlib.contextmanager
def start_cluster(prelude, store):
    """Every Python process of the cluster runs `prelude` first."""
    # PostgreSQL's account cannot enter pytest's private temporary directory.
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o755)
        (directory / "sitecustomize.py").write_text(prelude)
        options = {"servers": 2, "workers": WORKER_COUNT, "store": store}
        try:
            with LocalCluster(directory / "cluster", {"PYTHONPATH": name}, **options) as cluster:
                yield cluster
        finally:
            for path in sorted(directory.glob("cluster/logs/*")):
                lines = path.read_text(errors="replace").splitlines()
                print(f"--- {path.name}", *(x for x in lines if " a run" not in x), sep="\n")


def list_repairs(cluster):
    """No campaign damages the store. The metric of a server does not outlast its restart."""
    paths = cluster.data_directory.glob("logs/server-*")
    lines = (line for path in paths for line in path.read_text(errors="replace").splitlines())
    promise = Promise.INTACT_STORE_NEEDS_NO_REPAIR
    return [Violation(promise, line) for line in lines if "restored_row_count" in line]


def record_and_check(
    tmp_path, run_scenario, prelude="", store="sqlite", has_single_faults=False, **settings
):
    """The load lasts until `await run_scenario(cluster, load)` returns."""
    history_path = tmp_path / "history.sqlite3"
    with start_cluster(EAGER_PARTITIONING + prelude, store) as cluster:
        names = ("billing", "tracking")
        tokens = [cluster.token, *(cluster.create_token(n, "--scope=publish:*/*") for n in names)]
        defaults = {"search_bounds": SEARCH_BOUNDS, "company_scale": 0.01, "reread_rate": 5.0}
        defaults["scenario_token"] = cluster.create_token("scenario")
        load = LoadSettings(cluster.urls, tokens, **defaults | settings)
        asyncio.run(generate_load(load, history_path, functools.partial(run_scenario, cluster)))
        repairs = list_repairs(cluster)
    result = check_history(history_path, job_count=2, has_single_faults=has_single_faults)
    result.violations.extend(repairs)
    print(dict(result.counts), result.format_violations(), sep="\n")
    return result
