"""Keeps one run from waiting for the checks that its base needs too, and has not finished.

A finished check can lead to further ones, which no earlier run has seen. So the run skips whatever
the base lacks at this moment, and takes the base's outcomes for those without reading the cache.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Set

from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.inherited_checks import CachedBase
from retrycheck.service.storage.transactions import DamagedDataError

# Other runs of the planner can finish a skipped check, and so reveal further checks of the base.
_EXAMINATION_INTERVAL_SECONDS = 1.0

ReadBase = Callable[[], Awaitable[CachedBase | None]]


class InheritedBacklog:
    """`first_base` is the base as the cache had it before the run of `control` skipped a check.

    `further_keys` are skipped only beside overdue checks. No later run may take them for overdue,
    or the checks of each merge would prolong the backlog.
    """

    def __init__(self, control: RunControl) -> None:
        self.first_base: CachedBase | None = None
        self.further_keys = set[bytes]()
        self._control = control
        self._is_paused = False
        self._task: asyncio.Task[None] | None = None

    async def skip_if_overdue(self, read_base: ReadBase, overdue_keys: Set[bytes]) -> None:
        """Skip all that the base lacks, if that includes one of `overdue_keys`."""
        task_keys = await self._read_task_keys(read_base)
        if not task_keys.isdisjoint(overdue_keys):
            self.further_keys |= task_keys - overdue_keys
            self._control.skip_checks(task_keys)
            self._task = asyncio.create_task(self._skip_revealed_checks(read_base))

    async def skip_checks(self, read_base: ReadBase, slow_keys: set[bytes] | None) -> None:
        """Skip those of `slow_keys`, or of all checks, that the base lacks."""
        task_keys = await self._read_task_keys(read_base)
        if not self._is_paused:
            self._control.skip_checks(task_keys if slow_keys is None else task_keys & slow_keys)
            if slow_keys is None and task_keys and self._task is None:
                self._task = asyncio.create_task(self._skip_revealed_checks(read_base))

    @contextlib.contextmanager
    def pause_skipping(self) -> Iterator[None]:
        """The run then waits for the checks that its comparison needs."""
        self.close()
        try:
            yield
        finally:
            self._is_paused = False

    def close(self) -> None:
        self._is_paused = True
        if self._task is not None:
            self._task.cancel()

    async def _read_task_keys(self, read_base: ReadBase) -> set[bytes]:
        cached = None
        with contextlib.suppress(DamagedDataError):
            cached = await read_base()
        if cached is None:
            return set()
        self.first_base = self.first_base or cached
        self._control.inherited_outcomes |= cached.outcomes
        return set(cached.operations)

    async def _skip_revealed_checks(self, read_base: ReadBase) -> None:
        control, examined_keys = self._control, set[bytes]()
        while True:
            await asyncio.sleep(_EXAMINATION_INTERVAL_SECONDS)
            if not control.running_task_keys <= examined_keys:
                examined_keys |= control.running_task_keys
                task_keys = await self._read_task_keys(read_base) - control.skipped_task_keys
                self.further_keys |= task_keys
                control.skip_checks(task_keys)
