"""Runs the pipeline in the test's process, and the command line in a child process."""

import asyncio

from retrycheck.checker.local import run_check
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.reading import decode_report
from retrycheck.schema.options import RunOptions
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import LocalResult, create_unknown
from tests.support import cluster
from tests.support.executors import TaskExecutor


def check_task(task, seconds=600.0):
    result = run_check(task, {}, SearchBudget(seconds=seconds, memory_bytes=2**31))
    if isinstance(result, LocalResult):
        return result
    return create_unknown("limit", "The budget of the test ended.")


class ForgetfulCache:
    """A proof that carries over to other facts can have another text, so this keeps none."""

    async def get_entries(self, keys):
        return []

    async def put_entries(self, entries, should_replace=False):
        return list(entries)


class InlineExecutor(TaskExecutor):
    """Runs each check at once, and records it in `tasks`."""

    def __init__(self, seconds=600.0):
        super().__init__(self)
        self.tasks = []
        self._seconds = seconds

    async def run_check(self, task_key, task):
        self.tasks.append(task)
        return check_task(task, self._seconds)


def render_model(loaded, *, pipeline=None, cache=None, executor=None, is_base=False, **options):
    cache, executor = cache or MemoryCache(), executor or InlineExecutor()
    run = (pipeline or Pipeline()).run(
        loaded, RunOptions(**options), cache, executor, is_base=is_base
    )
    return asyncio.run(run)


def run_model(loaded, **arguments):
    return decode_report(render_model(loaded, **arguments).join_chunks())


def get_obligations(report):
    return {obligation.id: obligation for obligation in report.obligations}


def get_verdicts(report):
    return {obligation.id: obligation.verdict for obligation in report.obligations}


def run_command(*arguments, **options):
    """Like `cluster.run_command`, with the output as text."""
    return cluster.run_command(*arguments, text=True, **options)
