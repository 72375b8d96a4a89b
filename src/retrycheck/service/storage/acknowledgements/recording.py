"""What a transaction function tells the log. Without a log, these functions do nothing."""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, Protocol

Columns = dict[str, Any]
# By table. A row of `projects` has the rows of its components, in the member `components`.
TableRows = dict[str, list[Columns]]


class Verifier(Protocol):
    """Fails a transaction, for a repair and a retry, that misses a row which this process knows."""

    def verify_keys(self, table: str, keys: Collection[object] | None) -> None: ...

    def is_latest_version(self, project: str, version: int) -> bool: ...

    def verify_unused_keys(self, keys: Collection[tuple[str, str]]) -> None: ...

    def verify_listing(self, is_omitted: Callable[[Columns], bool]) -> None: ...

    def verify_indexed_runs(self, indexed_ids: set[str], found_ids: set[str]) -> None: ...


@dataclass
class Changes:
    verifier: Verifier
    keys: defaultdict[str, set[object]] = field(default_factory=lambda: defaultdict(set))
    rows: defaultdict[str, list[Columns]] = field(default_factory=lambda: defaultdict(list))


_CHANGES = ContextVar[Changes | None]("changes", default=None)


@contextlib.contextmanager
def collect_changes(changes: Changes) -> Iterator[None]:
    token = _CHANGES.set(changes)
    try:
        yield
    finally:
        _CHANGES.reset(token)


def record_keys(table: str, keys: Iterable[object]) -> None:
    """Log the rows with the primary keys `keys`, as they are at the commit."""
    if changes := _CHANGES.get():
        changes.keys[table].update(keys)


def record_rows(table: str, rows: Iterable[Columns]) -> None:
    """Like `record_keys`, for rows of which the caller has every column."""
    if changes := _CHANGES.get():
        changes.rows[table] += rows


def verify_keys(table: str, keys: Collection[object] | None = None) -> None:
    """Verify that the store has the latest rows of `keys`, or of all of `table`."""
    if changes := _CHANGES.get():
        changes.verifier.verify_keys(table, keys)


def is_latest_version(project: str, version: int) -> bool:
    """Return false if this process knows of a later version of `project`. It costs no query."""
    changes = _CHANGES.get()
    return changes is None or changes.verifier.is_latest_version(project, version)


def verify_unused_keys(keys: Collection[tuple[str, str]]) -> None:
    """Verify that no run has one of these pairs of a submitter and an idempotency key."""
    if changes := _CHANGES.get():
        changes.verifier.verify_unused_keys(keys)


def verify_indexed_runs(indexed_ids: set[str], found_ids: set[str]) -> None:
    """Verify that `found_ids` has each of `indexed_ids`, except those that no scrub restores."""
    if changes := _CHANGES.get():
        changes.verifier.verify_indexed_runs(indexed_ids, found_ids)


def verify_listing(is_omitted: Callable[[Columns], bool]) -> None:
    """Verify that `is_omitted` is false for every row of `runs`."""
    if changes := _CHANGES.get():
        changes.verifier.verify_listing(is_omitted)
