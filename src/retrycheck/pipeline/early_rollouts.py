"""Starts the checks of a rollout while the run of its edit waits for its own.

An edit of a wide handler or a saga has checks of seconds, and the model of both releases has the
same again. Nothing here decides a verdict: the later run of that model only finds its work begun.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from retrycheck.model.loader import LoadedModel
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.interfaces import ResultCache, StreamExecutor
from retrycheck.pipeline.run import Pipeline
from retrycheck.rollout.checks import RolloutCheck
from retrycheck.schema.options import RunOptions

# The run of the edit first submits its checks.
_DELAY_SECONDS = 0.02

LoadBase = Callable[[], Awaitable[LoadedModel | None]]


class EarlyRollout:
    """`control` is that of the edit's run. Its checks run until `close`."""

    def __init__(
        self, pipeline: Pipeline, cache: ResultCache, executor: StreamExecutor, control: RunControl
    ) -> None:
        self._pipeline, self._cache, self._executor = pipeline, cache, executor
        self._control = control
        self._task: asyncio.Task[None] | None = None
        # Set once the work has begun, and done once it is planned.
        self._check: asyncio.Future[RolloutCheck | None] | None = None

    def start(self, load_base: LoadBase, edit: LoadedModel, options: RunOptions) -> None:
        self._task = self._task or asyncio.create_task(self._run_checks(load_base, edit, options))

    async def take_check(self) -> RolloutCheck | None:
        """Return `None` if the run of the edit has not waited, or the base is unusable."""
        if self._check is None:
            self.close()
        return await self._check if self._check else None

    def close(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def _run_checks(
        self, load_base: LoadBase, edit: LoadedModel, options: RunOptions
    ) -> None:
        await asyncio.sleep(_DELAY_SECONDS)
        future = self._check = asyncio.get_running_loop().create_future()
        own = self._control
        control = RunControl(own.deadline_seconds, own.start_time, own.skipped_task_keys)
        control.inherited_outcomes, check = own.inherited_outcomes, None
        # The later run meets the same error, and reports it.
        with contextlib.suppress(Exception):
            if (base := await load_base()) and not own.is_cancelled:
                check = RolloutCheck(base, edit, options)
            if check and check.mixed:
                arguments = check.mixed, options, self._cache, self._executor, control
                async with self._pipeline.start_checks(*arguments):
                    future.set_result(check)
                    await asyncio.Event().wait()
        if not future.done():
            future.set_result(check)
