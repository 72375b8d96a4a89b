"""The I/O that the state machine of a worker needs. `host` implements it on real resources."""

from collections.abc import Callable, Sequence
from typing import Protocol, TypeVar

from retrycheck.cluster.partitioned.messages import PeerBody, PeerMessage, Report, ReportBody

Continuation = Callable[[], None]

_Result = TypeVar("_Result")


class Disk(Protocol):
    """The files of one search on one worker. The methods block, and raise `OSError`."""

    def list_files(self) -> list[str]: ...

    def read_file(self, name: str) -> bytes: ...

    def write_file(self, name: str, data: bytes) -> None: ...

    def sync_files(self, names: Sequence[str]) -> None:
        """Make the contents and the directory entries of files survive a power loss."""

    def remove_file(self, name: str) -> None: ...

    def remove_directory(self) -> None: ...


class WorkerPort(Protocol):
    """No method blocks or calls back into the worker."""

    def send_report(self, report: Report) -> None: ...

    def send_peer_message(self, address: str, message: PeerMessage) -> None: ...

    def disconnect_peers(self, is_stale: Callable[[str], bool]) -> None:
        """Discard the connections to stale addresses, so that a next message opens a new one."""

    def run_in_background(self, job: Callable[[], Continuation]) -> None:
        """Run `job` after all earlier jobs, off the event loop, then its continuation on it."""

    def open_disk(self, search_key: bytes) -> Disk: ...


class EpochPort(Protocol):
    """A `WorkerPort` as one epoch sees it. It has no effect once the epoch has ended."""

    epoch: int

    def send_report(self, body: ReportBody) -> None: ...

    def send_peer_message(self, address: str, body: PeerBody) -> None: ...

    def run_in_background(
        self, function: Callable[[], _Result], callback: Callable[[_Result], None] | None = None
    ) -> None:
        """Pass the result of `function` to `callback`. An exception fails the epoch."""
