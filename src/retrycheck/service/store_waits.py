"""Refuses the requests in progress when a heartbeat fails."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from retrycheck.service.storage.transactions import StoreUnavailableError


class StoreWaits:
    """A request can wait for several transactions in a row, each with its own timeout.

    The transactions themselves go on, so that a long one can commit on a slow store.
    """

    def __init__(self) -> None:
        self._timeouts: dict[asyncio.Timeout, Callable[[], bool]] = {}

    @contextlib.asynccontextmanager
    async def guard_request(self, has_replied: Callable[[], bool]) -> AsyncIterator[None]:
        """Raise `StoreUnavailableError` at `fail_requests`, unless the request `has_replied`."""
        timeout = asyncio.timeout(None)
        try:
            async with timeout:
                self._timeouts[timeout] = has_replied
                yield
        except TimeoutError:
            if not timeout.expired():
                raise
            raise StoreUnavailableError("a heartbeat failed during the request") from None
        finally:
            del self._timeouts[timeout]

    def fail_requests(self) -> None:
        for timeout, has_replied in self._timeouts.items():
            if not timeout.expired() and not has_replied():
                timeout.reschedule(0)
