"""What a run needs from its environment. `check` and the service implement these differently."""

from collections.abc import Callable, Sequence
from typing import Protocol

import msgspec

from retrycheck.schema.values import Value
from retrycheck.slices.results import CheckTask, LocalResult


class CacheEntry(Value, frozen=True):
    """A cached local result.

    `key` hashes the checker version, the options and the application part of the slice, and
    `facts_digest` hashes all facts of the slice. The pair identifies the entry. `result` is a
    checksum and the MessagePack encoding of a `LocalResult`, which only `entries` reads and writes.
    """

    key: bytes
    facts_digest: bytes
    result: bytes


class ResultCache(Protocol):
    async def get_entries(self, keys: Sequence[bytes]) -> list[CacheEntry]:
        """Return every durably committed entry whose key is in `keys`."""

    async def put_entries(
        self, entries: Sequence[CacheEntry], should_replace: bool = False
    ) -> list[CacheEntry]:
        """Commit `entries` durably, and return the stored ones in order.

        An entry that exists is kept, unless `should_replace`.
        """


# A task key, and the MessagePack encoding of the `LocalResult` of its task.
EncodedResult = tuple[bytes, msgspec.Raw]
ResultCallback = Callable[[list[EncodedResult]], None]


class CheckStream(Protocol):
    """The checks of one run. A stream without pending checks holds no resource."""

    def submit_checks(self, tasks: dict[bytes, CheckTask]) -> None:
        """Start `tasks`, given by task key, in their order."""

    def cancel_checks(self, task_keys: Sequence[bytes]) -> None: ...


class StreamExecutor(Protocol):
    def open_stream(self, deliver_results: ResultCallback) -> CheckStream:
        """Each check that is not cancelled gets one result, after `submit_checks` has returned.

        A fault that retries cannot overcome gives an unknown result, not an exception.
        """

    async def fetch_interim_results(self, task_keys: Sequence[bytes]) -> dict[bytes, LocalResult]:
        """Return the disproofs of the pending checks, of any stream, that have found one."""
