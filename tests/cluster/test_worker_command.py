"""`retrycheck worker` and the local executor, with the real checker."""

import asyncio
import os
import signal
import subprocess
import sys
import textwrap

import psutil
import pytest

from retrycheck.checker.local import run_check
from retrycheck.cluster import transport
from retrycheck.cluster.local import open_local_executor
from retrycheck.cluster.messages import encode_raw
from retrycheck.cluster.partitioned.driver import create_partitioned_search
from retrycheck.cluster.partitioned.store import LocalStore
from retrycheck.cluster.scheduling.settings import SchedulerSettings
from retrycheck.pipeline.audit import CheckRunner
from retrycheck.pipeline.entries import read_result
from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
from retrycheck.schema.values import compute_digest
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import CheckTask
from tests.support.executors import PoolExecutor
from tests.support.models import CORPUS_PATHS, REPOSITORY_ROOT, load_path
from tests.support.worker_nodes import (
    SECRET,
    has_exited,
    open_pool,
    run_in_event_loop,
    start_worker_command,
    wait_until,
)

UNLIMITED_BUDGET = SearchBudget(seconds=1e6, memory_bytes=2**30)


def list_tasks(paths, use_rules):
    models = [load_path(path).model for path in paths]
    return [
        CheckTask(build_requirement_slice(model, obligation_id), use_rules, True)
        for model in models
        for obligation_id in iter_obligation_ids(model)
    ]


async def run_tasks(executor, tasks):
    return await asyncio.gather(*(executor.run_check(compute_digest(t), t) for t in tasks))


def open_real_pool(settings=None):
    return open_pool(create_partitioned_search(LocalStore()), settings)


async def read_failure(node):
    await wait_until(lambda: node.supervisor.poll() is not None)
    return node.supervisor.returncode, node.supervisor.stderr.read().decode()


@run_in_event_loop
async def test_spread_searches_give_the_results_of_one_process(tmp_path):
    tasks = list_tasks(CORPUS_PATHS[::3], use_rules=False)
    expected = [run_check(task, {}, UNLIMITED_BUDGET) for task in tasks]
    async with open_real_pool(SchedulerSettings(check_seconds=0)) as (pool, address):
        with start_worker_command([address], 3, tmp_path):
            assert await run_tasks(PoolExecutor(pool, "alice"), tasks) == expected
        assert pool.get_statistics().explored_states_total > 0


@pytest.mark.parametrize(
    ("secret", "message"),
    [(SECRET.upper(), "has a different cluster secret"), (None, "requires a cluster secret")],
)
@run_in_event_loop
async def test_a_worker_without_the_secret_exits_with_the_cause(tmp_path, secret, message):
    async with open_real_pool() as (pool, address):
        options = {"secret": secret, "stderr": subprocess.PIPE}
        with start_worker_command([address], 1, tmp_path, **options) as node:
            exit_code, output = await read_failure(node)
        assert (exit_code, pool.count_workers()) == (4, 0)
        assert message in output


@run_in_event_loop
async def test_a_worker_of_another_version_says_so_and_joins_after_the_upgrade(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(transport, "get_checker_version", lambda: "older")
    async with open_real_pool() as (pool, address):
        with start_worker_command([address], 1, tmp_path, stderr=subprocess.PIPE) as node:
            line = await asyncio.to_thread(node.supervisor.stderr.readline)
            assert b"has checker version 'older'" in line
            assert pool.count_workers() == 0
            monkeypatch.undo()
            await wait_until(pool.count_workers)


@run_in_event_loop
async def test_a_worker_without_a_secret_listens_only_on_loopback(tmp_path):
    async with open_real_pool() as (_, address):
        options = {"secret": None, "stderr": subprocess.PIPE}
        with start_worker_command([address], 1, tmp_path, "--listen=0.0.0.0", **options) as node:
            exit_code, output = await read_failure(node)
    assert exit_code == 2
    assert "which is not loopback, requires a cluster secret" in output


@run_in_event_loop
async def test_two_nodes_cannot_share_a_data_directory(tmp_path):
    async with open_real_pool() as (pool, address):
        with start_worker_command([address], 1, tmp_path):
            await wait_until(pool.count_workers)
            with start_worker_command([address], 1, tmp_path, stderr=subprocess.PIPE) as node:
                exit_code, output = await read_failure(node)
    assert exit_code == 2
    assert "another worker uses it" in output


@run_in_event_loop
async def test_the_local_executor_gives_the_results_of_one_process_and_leaves_no_worker():
    tasks = list_tasks(CORPUS_PATHS[1::3], use_rules=True)
    earlier_processes = set(psutil.Process().children())
    async with open_local_executor(2) as executor:
        results = await asyncio.gather(*(CheckRunner(executor).run_check(task) for task in tasks))
        (supervisor,) = set(psutil.Process().children()) - earlier_processes
        await wait_until(lambda: len(supervisor.children()) == 2)
        processes = [supervisor, *supervisor.children(recursive=True)]
    expected = (run_check(task, {}, UNLIMITED_BUDGET) for task in tasks)
    assert results == [read_result(bytes(encode_raw(result))) for result in expected]
    assert len(processes) == 3
    await wait_until(lambda: all(map(has_exited, processes)))


@run_in_event_loop
async def test_local_checks_are_unknown_if_the_supervisor_dies():
    task = list_tasks(CORPUS_PATHS[:1], use_rules=False)[0]
    earlier_processes = set(psutil.Process().children())
    async with open_local_executor(1) as executor:
        check = asyncio.create_task(CheckRunner(executor).run_check(task))
        (supervisor,) = await wait_until(
            lambda: set(psutil.Process().children()) - earlier_processes
        )
        supervisor.kill()
        assert "the worker supervisor exited" in (await check).reason


def start_local_run(use_rules, last_statement):
    """Check the corpus obligations that rules prove, in a new process."""
    source = f"""
        import asyncio, psutil, sys
        from retrycheck.checker.local import check_by_rule
        from retrycheck.cluster.local import open_local_executor
        from retrycheck.pipeline.audit import CheckRunner
        from retrycheck.slices.results import CheckTask
        from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
        from tests.support.models import CORPUS_PATHS, load_path

        async def main():
            models = [load_path(path).model for path in CORPUS_PATHS]
            slices = [build_requirement_slice(m, i) for m in models for i in iter_obligation_ids(m)]
            slice_ = next(s for s in slices if check_by_rule(CheckTask(s, True, True)))
            async with open_local_executor(2) as executor:
                result = await CheckRunner(executor).run_check(CheckTask(slice_, {use_rules}, True))
                has_children = bool(psutil.Process().children())
                print(result.method, "numpy" in sys.modules, has_children, flush=True)
                {last_statement}

        asyncio.run(main())
    """
    command = [sys.executable, "-c", textwrap.dedent(source)]
    return subprocess.Popen(command, cwd=REPOSITORY_ROOT, stdout=subprocess.PIPE, text=True)


def test_a_run_that_rules_decide_loads_no_kernel_and_starts_no_worker():
    assert start_local_run(True, "pass").communicate()[0] == "rule False False\n"


@run_in_event_loop
async def test_local_workers_exit_when_their_parent_is_killed(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with start_local_run(False, "await asyncio.Event().wait()") as parent:
        line = parent.stdout.readline()
        processes = psutil.Process(parent.pid).children(recursive=True)
        os.kill(parent.pid, signal.SIGKILL)
    assert line.startswith("search")
    assert processes
    await wait_until(lambda: all(map(has_exited, processes)))
