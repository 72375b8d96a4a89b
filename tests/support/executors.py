"""Lets tests write and await single checks, although an executor takes batches."""

import asyncio

import msgspec

from retrycheck.cluster.messages import describe_error, encode_fault, encode_raw
from retrycheck.slices.results import LocalResult


class TaskExecutor:
    """A `StreamExecutor` that awaits `executor.run_check` for each check."""

    def __init__(self, executor):
        self._executor = executor

    def open_stream(self, deliver_results):
        return _TaskStream(self._executor, deliver_results)

    async def fetch_interim_results(self, task_keys):
        return {}


class _TaskStream:
    def __init__(self, executor, deliver_results):
        self._executor, self._deliver_results, self._tasks = executor, deliver_results, {}

    def submit_checks(self, tasks):
        for task_key, task in tasks.items():
            self._tasks[task_key] = asyncio.create_task(self._run_check(task_key, task))

    def cancel_checks(self, task_keys):
        for task_key in task_keys:
            self._tasks.pop(task_key).cancel()

    async def _run_check(self, task_key, task):
        try:
            result = encode_raw(await self._executor.run_check(task_key, task))
        except Exception as error:
            result = encode_fault(describe_error(error))
        del self._tasks[task_key]
        self._deliver_results([(task_key, result)])


class PoolExecutor:
    """Runs single checks on one stream of a `WorkerPool`. Cancellation detaches the caller."""

    def __init__(self, pool, submitter):
        self._stream = pool.open_stream(submitter, self._resolve_waiters)
        self._waiters = {}

    async def run_check(self, task_key, task):
        waiter = asyncio.get_running_loop().create_future()
        waiters = self._waiters.setdefault(task_key, [])
        waiters.append(waiter)
        self._stream.submit_checks([(task_key, encode_raw(task))])
        try:
            return msgspec.msgpack.decode(await waiter, type=LocalResult)
        except asyncio.CancelledError:
            waiters.remove(waiter)
            if not waiters and self._waiters.get(task_key) is waiters:
                del self._waiters[task_key]
                self._stream.cancel_checks([task_key])
            raise

    def _resolve_waiters(self, results):
        for task_key, result in results:
            for waiter in self._waiters.pop(task_key):
                if not waiter.done():
                    waiter.set_result(result)
