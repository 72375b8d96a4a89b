"""Load and faults against `cluster up`."""

import asyncio
import signal
import time
from pathlib import Path

import pytest

from tests.promises.campaign import record_and_check
from tests.promises.faults import PAUSE_SECONDS, FaultInjector, get_option
from tests.support.cluster import get_metric, kill_process_tree, wait_until
from tests.support.replicated_store import signal_process_tree

REFUSAL_COUNT = 100
# With a delay in each load of a model, no machine ends the flood's runs as fast as they arrive.
SHORTEN_QUEUE = """
if "server" in sys.orig_argv:
    from retrycheck.service import peers

    peers.MIN_QUEUE_CAPACITY, peers.QUEUE_SECONDS = 20, 0
elif "retrycheck.service.planner.process" in sys.orig_argv:
    import time
    from retrycheck.model.loader import ModelLoader

    load = ModelLoader.load
    ModelLoader.load = lambda self, files, *rest: time.sleep(0.1) or load(self, files, *rest)
"""


def inject_node_faults(injector):
    """A server has no disk. Each fault hits a partitioned search in flight."""
    injector.save_disk(injector.find_worker_node())
    injector.kill_nodes(injector.find_searching_workers()[0])
    injector.pause_nodes(injector.find_search_coordinator())
    injector.kill_nodes(injector.find_worker_node(), disk="old")
    injector.kill_nodes(injector.find_search_coordinator())
    injector.pause_nodes(injector.find_searching_workers()[1])
    injector.kill_nodes(injector.find_worker_node(), disk="empty")
    injector.drain_node(injector.find_search_coordinator())
    injector.find_search_coordinator()
    injector.crash_cluster()


def inject_store_faults(injector):
    for pid in injector.find_store_nodes():
        injector.save_disk(pid)
    injector.pause_nodes(injector.find_busy_server())
    injector.kill_nodes(injector.find_store_nodes()[0], disk="old")
    injector.pause_nodes(injector.find_store_nodes()[0])
    injector.kill_nodes(injector.find_store_nodes()[0], injector.find_busy_server(), disk="empty")
    inject_three_node_sequence(injector)
    injector.find_store_nodes()
    injector.crash_cluster()


def inject_three_node_sequence(injector):
    """C is down; A and B acknowledge runs; A goes down; B returns with an old disk; C returns."""
    a, b, c = injector.find_store_nodes()
    injector.save_disk(b)
    b_path = Path(get_option(b, "data-dir"))
    with injector.hold_nodes_down(c):
        time.sleep(PAUSE_SECONDS)
        # Frozen, A stays down while `cluster up` restarts B and C.
        signal_process_tree(a, signal.SIGSTOP)
        kill_process_tree(b)
        injector.replace_disk(b_path, "old")
    time.sleep(PAUSE_SECONDS)
    injector.kill_nodes(a)


@pytest.mark.parametrize(
    ("store", "inject_faults"), [("sqlite", inject_node_faults), ("postgres", inject_store_faults)]
)
def test_promises_hold_under_faults(tmp_path, store, inject_faults):
    async def run_scenario(cluster, _):
        await asyncio.to_thread(inject_faults, FaultInjector(cluster))

    rates = {
        "series_rate": 0.4,
        "company_rate": 0.2,
        "project_rate": 0.2,
        "search_gap_seconds": 3.0,
    }
    result = record_and_check(tmp_path, run_scenario, store=store, **rates)

    assert not result.violations, result.format_violations()
    # The record must contain each kind of evidence, or the check is vacuous.
    for name in (
        "proven",
        "disproven",
        "unknown",
        "findings",
        "repeated submissions",
        "excerpt reads",
        "listings",
        "publications",
        "submissions of components",
    ):
        assert result.counts[name] > 0
    for kind in ("topic_edit", "fact_removal", "revert", "company", "large_search", "project"):
        assert result.counts[f"reports of kind {kind}"] > 0
    assert result.counts["proven by a partitioned search"] > 0
    assert result.counts["replies with status None"] > 0


def test_promises_hold_under_overload(tmp_path):
    async def run_scenario(cluster, _):
        def count_refusals():
            name = "retrycheck_http_requests_total"
            return sum(get_metric(url, name, status="429") for url in cluster.urls)

        await asyncio.to_thread(wait_until, lambda: count_refusals() >= REFUSAL_COUNT)

    result = record_and_check(tmp_path, run_scenario, SHORTEN_QUEUE, flood_rate=100.0)

    assert not result.violations, result.format_violations()
    assert result.counts["replies with status 429"] >= REFUSAL_COUNT
    for name in ("reports of kind flood", "reports of kind company", "listings"):
        assert result.counts[name] > 0
