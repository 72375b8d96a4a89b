"""Checks whose leaves the scheduler promotes, from the model to a replayed counterexample."""

import asyncio
import functools

import msgspec
import pytest

from retrycheck.cluster.partitioned.driver import run_search
from retrycheck.cluster.partitioned.store import LocalStore
from retrycheck.cluster.scheduling.settings import SchedulerSettings
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.reading import decode_report
from retrycheck.schema.options import RunOptions
from tests.support.executors import PoolExecutor, TaskExecutor
from tests.support.models import REPOSITORY_ROOT, load_path, read_expected_verdicts
from tests.support.partitioned.processes import FAST_SETTINGS
from tests.support.runs import get_obligations, get_verdicts, run_command, run_model
from tests.support.worker_nodes import open_pool, start_worker_command, wait_until

WORKER_COUNT = 3
RACE_OBLIGATION = "orders.mark_paid/race_freedom"
EAGER_WORKER = "tests.support.partitioned.eager_worker"
# No large leaf ends within these budgets.
EAGER_PROMOTION = SchedulerSettings(
    reserved_fraction=0,
    check_seconds=0.0,
    short_task_seconds=0.0,
    long_task_seconds=0.0,
    limited_task_seconds=0.0,
)


async def run_with_promotion(directory, loaded, options):
    """Return the report, and the result of each partitioned search."""
    search, results = functools.partial(run_search, LocalStore(), FAST_SETTINGS), []

    async def record_search(task, lease):
        results.append(await search(task, lease))
        return results[-1]

    async with open_pool(record_search, EAGER_PROMOTION) as (pool, address):
        with start_worker_command([address], WORKER_COUNT, directory, module=EAGER_WORKER):
            await wait_until(lambda: pool.count_workers() == WORKER_COUNT, 600)
            executor = TaskExecutor(PoolExecutor(pool, "test"))
            report = await Pipeline().run(loaded, options, MemoryCache(), executor)
    return report.join_chunks(), results


def get_totals(obligation):
    coverage = obligation.coverage
    return coverage and (coverage.scenario_count, coverage.state_count, coverage.digest)


@pytest.mark.parametrize("use_reductions", [False, True])
def test_promoted_leaves_give_the_verdicts_of_one_process(tmp_path, use_reductions):
    path = REPOSITORY_ROOT / "tests" / "corpus" / "dual_write_loses_shipment.yaml"
    loaded, options = load_path(path), RunOptions(use_rules=False, use_reductions=use_reductions)

    data, results = asyncio.run(run_with_promotion(tmp_path, loaded, options))

    report = decode_report(data)
    assert get_verdicts(report) == read_expected_verdicts(path) | {RACE_OBLIGATION: "proven"}
    assert any(result.records[0].summary.violation for result in results)
    assert any(len(result.records) >= WORKER_COUNT for result in results)
    (tmp_path / "report.json").write_bytes(data)
    assert run_command("replay", tmp_path / "report.json", path).returncode == 0
    if not use_reductions:
        expected = get_obligations(run_model(loaded, **msgspec.structs.asdict(options)))
        for obligation in report.obligations:
            assert get_totals(obligation) == get_totals(expected[obligation.id])
