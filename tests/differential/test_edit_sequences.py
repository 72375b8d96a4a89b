"""One loader and one pipeline give the bytes of new ones, whatever they have run before.

Runs overlap, checks finish in a random order or fail, and some runs are cancelled or pass their
deadline. RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select more or other histories.
"""

import asyncio
import random

import msgspec
import pytest

from retrycheck.model.errors import InvalidModelError
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.reading import decode_report
from retrycheck.schema.options import RunOptions
from tests.support.edit_sequences import ModelHistory
from tests.support.executors import TaskExecutor
from tests.support.random_slices import list_seed_batches
from tests.support.runs import ForgetfulCache, check_task

ROUND_COUNT = 12
OPTIONS = [*[RunOptions()] * 12, RunOptions(use_rules=False), RunOptions(select=("*_1.*", "b*"))]


class DelayingExecutor(TaskExecutor):
    """`results` is keyed by the whole task, so that it cannot hide a collision of cache keys."""

    def __init__(self, results, rng, failure_rate=0.0):
        super().__init__(self)
        self._results, self._rng, self._failure_rate = results, rng, failure_rate

    async def run_check(self, task_key, task):
        await skip_turns(self._rng)
        if self._rng.random() < self._failure_rate:
            raise OSError("the worker is gone")
        if (key := msgspec.msgpack.encode(task)) not in self._results:
            self._results[key] = check_task(task)
        return self._results[key]


async def skip_turns(rng):
    for _ in range(rng.randrange(20)):
        await asyncio.sleep(0)


async def wait_for_other_tasks():
    """A check that outlives a deadline can still fail, and the next run would share that."""
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        await asyncio.wait(tasks)


def load_files(loader, files):
    try:
        return loader.load(files), None
    except InvalidModelError as error:
        return None, error.diagnostics


class Session:
    def __init__(self, seed):
        self.rng, self.results = random.Random(seed), {}
        self.history = ModelHistory(random.Random(seed))
        self.loader, self.pipeline = ModelLoader(), Pipeline()
        self.compared_count = 0

    async def compare_run(self, files, is_disturbed):
        """With `is_disturbed`, a report may be incomplete, but still proves nothing else."""
        loaded, errors = load_files(self.loader, files)
        expected_loaded, expected_errors = load_files(ModelLoader(), files)
        assert errors == expected_errors
        if errors:
            return
        options = self.rng.choice(OPTIONS)
        executor = DelayingExecutor(self.results, self.rng)
        expected = await Pipeline().run(expected_loaded, options, ForgetfulCache(), executor)
        report = await self.run_model(loaded, options, is_disturbed)
        if report.is_complete or not is_disturbed:
            assert report.join_chunks().splitlines() == expected.join_chunks().splitlines()
            self.compared_count += 1
        reports = [decode_report(each.join_chunks()).obligations for each in (report, expected)]
        for obligation, expected_obligation in zip(*reports, strict=True):
            assert obligation.verdict in (expected_obligation.verdict, "unknown"), obligation.id

    async def run_model(self, loaded, options, is_disturbed):
        disturbance = (
            self.rng.choice(("cancel", "deadline", "fail", None)) if is_disturbed else None
        )
        control = RunControl(0 if disturbance == "deadline" else None)
        executor = DelayingExecutor(self.results, self.rng, 0.3 * (disturbance == "fail"))
        run = self.pipeline.run(loaded, options, ForgetfulCache(), executor, control)
        task = asyncio.create_task(run)
        if disturbance == "cancel":
            await skip_turns(self.rng)
            control.cancel()
        return await task

    async def run_rounds(self):
        for _ in range(ROUND_COUNT):
            versions = [self.history.create_version() for _ in range(self.rng.randint(1, 3))]
            if self.rng.random() < 0.4:
                await asyncio.gather(*(self.compare_run(files, True) for files in versions))
                await wait_for_other_tasks()
            await asyncio.gather(*(self.compare_run(files, False) for files in versions))


@pytest.mark.parametrize("seeds", list_seed_batches(4, batch_size=1), ids=str)
def test_reports_do_not_depend_on_earlier_runs(seeds):
    for seed in seeds:
        session = Session(seed)
        asyncio.run(session.run_rounds())
        assert session.compared_count
