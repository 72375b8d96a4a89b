"""Runs batches in a thread, so that the event loop keeps sending heartbeats and reports."""

import asyncio
import contextlib
import functools
import logging
import math
import os
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec
from cachetools import LRUCache

from retrycheck.checker.tasks import PendingSearch
from retrycheck.cluster.messages import (
    HEARTBEAT_SECONDS,
    LOWERED_SEARCH_COUNT,
    BatchReport,
    CheckOutcome,
    CheckRequest,
    ItemFailed,
    RunChecks,
    SearchTasks,
    TasksOutcome,
    TasksProgress,
    TasksReport,
    TasksSearched,
    decode_completed_searches,
    describe_error,
    encode_outcome,
)
from retrycheck.cluster.worker.program import WorkerProgram
from retrycheck.slices.engines import ProgressSource, SearchBudget, SearchEngine, TaskResult
from retrycheck.slices.results import CheckTask
from retrycheck.slices.searches import ScenarioSearch

_NICENESS_INCREMENT = 5
# An exit also costs the work of the other slots, so a stopped item gets this long to end.
_STOP_CPU_SECONDS = 10.0
_TASK_DECODER = msgspec.msgpack.Decoder(CheckTask)
_SEARCH_DECODER = msgspec.msgpack.Decoder(ScenarioSearch)
_LOGGER = logging.getLogger(__name__)


def _lower_thread_priority() -> None:
    """A server or a planner on the same machine is on the critical path of many checks.

    Only Linux has a priority for each thread, which leaves that of the heartbeats as it is.
    """
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            os.nice(_NICENESS_INCREMENT)


class _Batch:
    """The checks of one assignment. The first counts as running from the start."""

    def __init__(
        self, requests: Sequence[CheckRequest], run_check: Callable[[CheckRequest], CheckOutcome]
    ) -> None:
        self._requests = requests
        self._run_check = run_check
        self._lock = threading.Lock()
        self._outcomes: list[CheckOutcome] = []
        self._is_running = bool(requests)
        self._is_closed = False

    def run_checks(self) -> None:
        for position, request in enumerate(self._requests, start=1):
            outcome = self._run_check(request)
            with self._lock:
                self._outcomes.append(outcome)
                if self._is_closed or position == len(self._requests):
                    self._is_running = False
                    return

    def take_outcomes(self) -> tuple[list[CheckOutcome], int]:
        """Start no more checks. Returns the new outcomes and the number of running checks."""
        with self._lock:
            self._is_closed = True
            outcomes, self._outcomes = self._outcomes, []
            return outcomes, int(self._is_running)


class BatchRunner:
    """One slot: a thread, its memory budget, and the engines that this thread alone uses."""

    def __init__(self, program: WorkerProgram, memory_bytes: int, overrun_seconds: float) -> None:
        self._program = program
        self._memory_bytes = memory_bytes
        self._overrun_seconds = overrun_seconds
        self._thread = ThreadPoolExecutor(max_workers=1, initializer=_lower_thread_priority)
        self._engines = LRUCache[bytes, SearchEngine](LOWERED_SEARCH_COUNT)
        self._running_engine: SearchEngine | None = None

    async def run_checks(
        self, message: RunChecks, stop_event: threading.Event, send: Callable[[BatchReport], None]
    ) -> None:
        """Send one report at the end of the time slice, and another if a check was running."""

        def send_report(start_time: float) -> int:
            outcomes, running_count = batch.take_outcomes()
            seconds = time.monotonic() - start_time
            send(BatchReport(message.assignment_id, outcomes, running_count, seconds))
            return running_count

        budget = SearchBudget(message.check_seconds, self._memory_bytes)
        batch = _Batch(message.requests, functools.partial(self._run_check, budget))
        start_time = time.monotonic()
        execution = asyncio.wrap_future(self._thread.submit(batch.run_checks))
        await asyncio.wait([execution], timeout=message.slice_seconds)
        if send_report(start_time):
            start_time = time.monotonic()
            await self._wait_for_thread(execution, message.check_seconds, stop_event)
            send_report(start_time)

    async def search_tasks(
        self,
        message: SearchTasks,
        stop_event: threading.Event,
        send: Callable[[TasksProgress | TasksReport], None],
    ) -> None:
        """Send the progress after each heartbeat interval, and then the report."""

        def send_progress() -> None:
            if isinstance(engine := self._running_engine, ProgressSource):
                send(TasksProgress(message.assignment_id, engine.running_state_count))

        search = asyncio.wrap_future(self._thread.submit(self._search_tasks, message, stop_event))
        await self._wait_for_thread(search, message.seconds, stop_event, send_progress)
        send(TasksReport(message.assignment_id, search.result()))

    async def _wait_for_thread(
        self,
        future: asyncio.Future[Any],
        budget_seconds: float,
        stop_event: threading.Event,
        handle_tick: Callable[[], None] = lambda: None,
    ) -> None:
        """Exit if the thread hangs or ignores `stop_event`: it cannot be killed.

        A pause counts as one interval.
        """
        waited_seconds, stop_cpu_seconds = 0.0, math.inf
        while not (await asyncio.wait([future], timeout=HEARTBEAT_SECONDS))[0]:
            handle_tick()
            waited_seconds += HEARTBEAT_SECONDS
            # The test of a `PausingStopEvent` would pause the event loop.
            if threading.Event.is_set(stop_event):
                stop_cpu_seconds = min(stop_cpu_seconds, time.process_time())
            is_abandoned = time.process_time() - stop_cpu_seconds > _STOP_CPU_SECONDS
            if is_abandoned or waited_seconds > budget_seconds + self._overrun_seconds:
                _LOGGER.error("exiting: a task has run for %d seconds", waited_seconds)
                os._exit(os.EX_SOFTWARE)

    def _run_check(self, budget: SearchBudget, request: CheckRequest) -> CheckOutcome:
        try:
            task = _TASK_DECODER.decode(request.task)
            result = self._program.run_check(task, decode_completed_searches(request), budget)
            if isinstance(result, PendingSearch):
                self._engines[result.key] = result.engine
            return encode_outcome(request, result)
        except Exception as error:
            _LOGGER.exception("a check failed")
            return ItemFailed(describe_error(error))

    def _search_tasks(self, message: SearchTasks, stop_event: threading.Event) -> TasksOutcome:
        try:
            engine, lowering_seconds = self._get_engine(message)
            self._running_engine, start_time = engine, time.monotonic()
            results: list[TaskResult] = []
            for task in message.tasks:
                seconds = start_time + message.seconds - time.monotonic()
                if stop_event.is_set() or (results and seconds <= 0):
                    break
                budget = SearchBudget(seconds, self._memory_bytes)
                if (result := engine.search_task(task, budget, stop_event)) is None:
                    break
                results.append(result)
                if result.records[0].summary.violation is not None:
                    break
            return TasksSearched(results, lowering_seconds, time.monotonic() - start_time)
        except Exception as error:
            _LOGGER.exception("a search failed")
            return ItemFailed(describe_error(error))
        finally:
            self._running_engine = None

    def _get_engine(self, message: SearchTasks) -> tuple[SearchEngine, float]:
        """Return the engine, and the seconds that creating it took."""
        if (engine := self._engines.get(message.search_key)) is not None:
            return engine, 0.0
        start_time = time.monotonic()
        engine = self._program.create_engine(_SEARCH_DECODER.decode(message.scenario_search))
        self._engines[message.search_key] = engine
        return engine, time.monotonic() - start_time
