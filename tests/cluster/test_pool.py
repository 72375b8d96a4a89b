"""The pool and the workers as real processes on real sockets, with scripted tasks."""

import asyncio
import contextlib
import os
import signal

import msgspec
import psutil
import pytest

from retrycheck.cluster.interfaces import WorkerGranted, WorkerLost, WorkerRecalled
from retrycheck.cluster.messages import encode_raw
from retrycheck.cluster.scheduling.settings import SchedulerSettings
from tests.support.executors import PoolExecutor
from tests.support.scripted_checker import create_task, search_with_echo
from tests.support.worker_nodes import (
    has_exited,
    open_pool,
    run_in_event_loop,
    start_scripted_node,
    wait_until,
)

FOREVER_SECONDS = 10_000
# No task is ever partitioned with these settings.
UNPARTITIONED = SchedulerSettings(long_task_seconds=1e6, promotion_ticks=10**6)


@contextlib.asynccontextmanager
async def open_cluster(directory, process_count, settings=None, **node_options):
    async with open_pool(search_with_echo, settings) as (pool, address):
        with start_scripted_node([address], process_count, directory, **node_options) as node:
            await wait_until(lambda: pool.count_workers() == len(node.read_pids()) == process_count)
            yield pool, node


def start_check(executor, name, **script):
    return asyncio.create_task(executor.run_check(*create_task(name, **script)))


def read_marker(marker):
    return [int(line) for line in marker.read_text().split()] if marker.exists() else []


def list_indexes(result):
    return [record.list_index for record in result.scenario_search.records]


@run_in_event_loop
async def test_each_of_many_checks_gets_its_own_result(tmp_path):
    async with open_cluster(tmp_path, 3) as (pool, _):
        executor = PoolExecutor(pool, "alice")
        results = await asyncio.gather(*(start_check(executor, str(n)) for n in range(3000)))
        assert [result.reason for result in results] == [str(n) for n in range(3000)]
        assert pool.get_statistics().completed_checks_total == 3000


@run_in_event_loop
async def test_a_stream_gets_one_result_for_each_pending_key(tmp_path):
    async with open_cluster(tmp_path, 1) as (pool, _):
        results = []
        stream = pool.open_stream("alice", results.extend)
        task = encode_raw(create_task("search", list_count=3)[1])
        stream.submit_checks([(b"cancelled", task), (b"repeated", task), (b"repeated", task)])
        stream.submit_checks([(b"malformed", encode_raw("text"))])
        stream.cancel_checks([b"cancelled"])
        await wait_until(lambda: len(results) == 2)
        await pool.close()
        stream.submit_checks([(b"late", task)])
        await wait_until(lambda: len(results) == 3)
        verdicts = {key: msgspec.msgpack.decode(result)["verdict"] for key, result in results}
        assert verdicts == {b"repeated": "proven", b"malformed": "unknown", b"late": "unknown"}


@run_in_event_loop
async def test_no_check_waits_behind_a_slow_check_of_its_batch(tmp_path):
    async with open_cluster(tmp_path, 2) as (pool, _):
        executor = PoolExecutor(pool, "alice")
        checks = [
            start_check(executor, str(n), seconds=FOREVER_SECONDS if n == 3 else 0)
            for n in range(20)
        ]
        slow_check = checks.pop(3)
        await asyncio.gather(*checks)
        assert not slow_check.done()


@run_in_event_loop
async def test_a_search_gets_one_record_for_each_task(tmp_path):
    async with open_cluster(tmp_path, 3) as (pool, _):
        lists = {"7": {"seconds": 0.4}, "*": {"seconds": 0.001}}
        result = await start_check(
            PoolExecutor(pool, "alice"),
            "search",
            list_count=500,
            lists=lists,
        )
        assert list_indexes(result) == list(range(500))


@run_in_event_loop
async def test_the_lowest_violation_wins_and_stops_the_later_tasks(tmp_path):
    async with open_cluster(tmp_path, 3, UNPARTITIONED) as (pool, _):
        lists = {"0": {}, "1": {"seconds": 0.6, "violates": True}, "2": {"violates": True}}
        lists["*"] = {"seconds": FOREVER_SECONDS}
        result = await start_check(
            PoolExecutor(pool, "alice"), "search", list_count=50, lists=lists
        )
        assert list_indexes(result) == [0, 1]
        await wait_until(lambda: pool.get_statistics().busy_worker_count == 0)


@run_in_event_loop
async def test_a_slow_task_is_partitioned_over_the_free_workers(tmp_path):
    settings = SchedulerSettings(reserved_fraction=0, long_task_seconds=1e6, promotion_ticks=1)
    async with open_cluster(tmp_path, 4, settings) as (pool, _):
        lists = {"1": {"seconds": FOREVER_SECONDS}}
        result = await start_check(PoolExecutor(pool, "alice"), "search", list_count=3, lists=lists)
        assert list_indexes(result) == [0, 1, 1, 1, 1, 2]


@run_in_event_loop
async def test_one_worker_serves_checks_during_a_long_search_until_it_is_cancelled(tmp_path):
    marker = tmp_path / "marker"
    async with open_cluster(tmp_path, 1, UNPARTITIONED) as (pool, _):
        lists = {"*": {"seconds": FOREVER_SECONDS, "marker": str(marker)}}
        key, task = create_task("hot", list_count=1, lists=lists)
        hot_check = asyncio.create_task(PoolExecutor(pool, "alice").run_check(key, task))
        await wait_until(lambda: len(read_marker(marker)) == 2)
        assert (await start_check(PoolExecutor(pool, "bob"), "short")).reason == "short"
        assert pool.get_progress(key).worker_count == 1
        hot_check.cancel()
        await wait_until(lambda: pool.get_statistics().busy_worker_count == 0)
        assert pool.get_statistics().unfinished_check_count == 0


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@run_in_event_loop
async def test_the_check_of_a_lost_worker_runs_again(tmp_path, fault):
    marker, gate = tmp_path / "marker", tmp_path / "gate"
    async with open_cluster(tmp_path, 2) as (pool, _):
        executor = PoolExecutor(pool, "alice")
        check = start_check(executor, "check", gate=str(gate), marker=str(marker))
        (pid,) = await wait_until(lambda: read_marker(marker))
        os.kill(pid, fault)
        await wait_until(lambda: len(read_marker(marker)) > 1)
        gate.touch()
        assert (await check).verdict == "proven"
        assert len(set(read_marker(marker))) == 2
        if fault == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
        await wait_until(lambda: pool.count_workers() == 2)
        assert pool.get_statistics().completed_checks_total == 1


@run_in_event_loop
async def test_a_search_is_complete_although_workers_die(tmp_path):
    async with open_cluster(tmp_path, 3) as (pool, node):
        key, task = create_task("search", list_count=2000, lists={"*": {"seconds": 0.004}})
        check = asyncio.create_task(PoolExecutor(pool, "alice").run_check(key, task))
        for index, pid in enumerate(node.read_pids(), start=1):
            await wait_until(
                lambda index=index: pool.get_statistics().explored_states_total > 2000 * index
            )
            os.kill(pid, signal.SIGKILL)
        assert list_indexes(await check) == list(range(2000))
        assert pool.get_statistics().lost_workers_total >= 3


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        ({"failure": "kill"}, "4 workers were lost in this check"),
        ({"failure": "hang"}, "4 workers were lost in this check"),
        ({"failure": "raise"}, "ZeroDivisionError"),
        ({"list_count": 300, "lists": {"200": {"failure": "kill"}}}, "lost in one search task"),
        ({"list_count": 300, "lists": {"200": {"failure": "raise"}}}, "ZeroDivisionError"),
    ],
)
@run_in_event_loop
async def test_a_failing_task_is_unknown_and_spares_its_batch(tmp_path, script, cause):
    overrun_seconds = 0 if script.get("failure") == "hang" else 300
    async with open_cluster(tmp_path, 2, overrun_seconds=overrun_seconds) as (pool, _):
        executor = PoolExecutor(pool, "alice")
        checks = [start_check(executor, str(n), **(script if n == 5 else {})) for n in range(30)]
        results = await asyncio.gather(*checks)
        failed = results.pop(5)
        assert (failed.verdict, failed.cause, failed.is_cacheable) == ("unknown", "fault", False)
        assert cause in failed.reason
        assert {result.verdict for result in results} == {"proven"}


@pytest.mark.parametrize("second_submitter", ["alice", "bob"])
@run_in_event_loop
async def test_a_small_run_overtakes_a_backlog(tmp_path, second_submitter):
    async with open_cluster(tmp_path, 2) as (pool, _):
        executor = PoolExecutor(pool, "alice")
        backlog = [start_check(executor, f"backlog {n}", seconds=0.02) for n in range(2000)]
        await backlog[0]
        executor = PoolExecutor(pool, second_submitter)
        await asyncio.gather(*(start_check(executor, str(n)) for n in range(20)))
        assert sum(check.done() for check in backlog) < 1000


@run_in_event_loop
async def test_a_worker_serves_one_server_while_another_occupies_it(tmp_path):
    marker = tmp_path / "marker"
    async with (
        open_pool(search_with_echo) as (first_pool, first_address),
        open_pool(search_with_echo) as (second_pool, second_address),
    ):
        with start_scripted_node([first_address, second_address], 1, tmp_path):
            executor = PoolExecutor(first_pool, "alice")
            slow_check = start_check(executor, "slow", seconds=FOREVER_SECONDS, marker=str(marker))
            await wait_until(marker.exists)
            assert (await start_check(PoolExecutor(second_pool, "bob"), "b")).reason == "b"
            assert not slow_check.done()


@run_in_event_loop
async def test_servers_share_the_long_slots_of_their_workers(tmp_path):
    settings = SchedulerSettings(reserved_fraction=0)
    async with (
        open_pool(search_with_echo, settings) as (first_pool, first_address),
        open_pool(search_with_echo, settings) as (second_pool, second_address),
    ):
        # The chance that all workers rank the first server higher is 2**-24.
        with (
            start_scripted_node([first_address, second_address], 24, tmp_path),
            first_pool.open_lease() as first_lease,
            second_pool.open_lease() as second_lease,
        ):
            first_lease.request_workers(24)
            for _ in range(24):
                assert isinstance(await first_lease.receive_event(), WorkerGranted)
            second_lease.request_workers(24)
            recall = await first_lease.receive_event()
            assert isinstance(recall, WorkerRecalled)
            first_lease.release_worker(recall.worker_id)
            assert (await second_lease.receive_event()).worker.worker_id == recall.worker_id


@run_in_event_loop
async def test_a_server_that_every_worker_ranks_lower_still_gets_a_long_slot(tmp_path):
    """Each server is starved in turn, so one of the two recalls needs a promotion."""
    settings = SchedulerSettings(reserved_fraction=0)
    async with (
        open_pool(search_with_echo, settings) as (first_pool, first_address),
        open_pool(search_with_echo, settings) as (second_pool, second_address),
    ):
        with (
            start_scripted_node([first_address, second_address], 1, tmp_path),
            first_pool.open_lease() as first_lease,
            second_pool.open_lease() as second_lease,
        ):
            first_lease.request_workers(1)
            assert isinstance(await first_lease.receive_event(), WorkerGranted)
            for holder, claimant in ((first_lease, second_lease), (second_lease, first_lease)):
                claimant.request_workers(1)
                recall = await holder.receive_event()
                assert isinstance(recall, WorkerRecalled)
                holder.request_workers(0)
                holder.release_worker(recall.worker_id)
                assert isinstance(await claimant.receive_event(), WorkerGranted)


@run_in_event_loop
async def test_a_lease_exchanges_messages_and_learns_of_a_death(tmp_path):
    async with open_cluster(tmp_path, 1) as (pool, node):
        with pool.open_lease() as lease:
            lease.request_workers(1)
            worker_id = (await lease.receive_event()).worker.worker_id
            (pid,) = node.read_pids()
            lease.send_message(worker_id, b"hello")
            assert (await lease.receive_event()).payload == b"hello %d" % pid
            os.kill(pid, signal.SIGKILL)
            assert await lease.receive_event() == WorkerLost(worker_id)
            assert (await lease.receive_event()).worker.worker_id != worker_id


@run_in_event_loop
async def test_workers_end_the_lease_of_a_stopped_server_and_join_its_successor(tmp_path):
    async with open_pool(search_with_echo) as (pool, address):
        with start_scripted_node([address], 1, tmp_path):
            with pool.open_lease() as lease:
                lease.request_workers(1)
                grant = await lease.receive_event()
                check = start_check(PoolExecutor(pool, "alice"), "slow", seconds=0.5)
                await pool.close()
            assert (await check).cause == "fault"
            async with open_pool(search_with_echo, address=address) as (successor, _):
                with successor.open_lease() as lease:
                    lease.request_workers(1)
                    assert await lease.receive_event() == grant


@run_in_event_loop
async def test_sigterm_lets_the_running_check_finish(tmp_path):
    marker = tmp_path / "marker"
    async with open_cluster(tmp_path, 2) as (pool, node):
        check = start_check(PoolExecutor(pool, "alice"), "check", seconds=1, marker=str(marker))
        await wait_until(marker.exists)
        node.supervisor.terminate()
        assert (await check).verdict == "proven"
        await wait_until(lambda: node.supervisor.poll() is not None)
        assert node.supervisor.returncode == 0
        await wait_until(lambda: pool.count_workers() == 0)
        assert pool.get_statistics().lost_workers_total == 0


@run_in_event_loop
async def test_the_processes_exit_when_their_supervisor_is_killed(tmp_path):
    marker = tmp_path / "marker"
    async with open_cluster(tmp_path, 3) as (pool, node):
        start_check(PoolExecutor(pool, "alice"), "check", failure="hang", marker=str(marker))
        await wait_until(marker.exists)
        processes = [psutil.Process(pid) for pid in node.read_pids()]
        assert len(processes) == 3
        node.supervisor.kill()
        await wait_until(lambda: all(map(has_exited, processes)))
