"""Finds a row that one operation inserts and another reads, if an edit changes the key of both.

A search sees that only if the insert is work, which one input then does twice.
"""

from collections.abc import Iterator
from types import UnionType

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Insert, Read, TableStatement, Update, iter_steps
from retrycheck.rollout.advice import ADVICE
from retrycheck.rollout.hazards import Hazard
from retrycheck.rollout.operations import BASE_SUFFIX
from retrycheck.rollout.reachability import Given, compute_reach
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import is_stable
from retrycheck.schema.requirements import get_service_name


def iter_missed_rows(releases: Releases) -> Iterator[Hazard]:
    pairs = releases.edited_operations
    for old_writer, writer in pairs:
        for table in sorted(_collect_rekeyed_tables(old_writer, writer, Insert)):
            for old, new in pairs:
                is_peer = new is not writer and get_service_name(new.name) == get_service_name(
                    writer.name
                )
                is_checked = releases.is_checked(new.name) and releases.is_checked(writer.name)
                if not (
                    is_peer
                    and is_checked
                    and table in _collect_rekeyed_tables(old, new, Read | Update)
                ):
                    continue
                missed = compute_reach(new, releases.new, Given("", None, table))
                if lost := compute_reach(new, releases.new).work - missed.work:
                    reason = (
                        f"The two releases of {writer.name} insert into {table} under different "
                        f"keys. The other release of {new.name} finds no row, and skips the work "
                        f"on {min(lost).name}."
                    )
                    yield Hazard(new.name, reason, ADVICE["changed_value"])


def _collect_rekeyed_tables(old: Operation, new: Operation, kind: type | UnionType) -> set[str]:
    """Return the tables whose statements of `kind` have no key in common in the two releases."""
    old_keys, keys = (
        {
            (step.table, tuple(key if is_stable((key,)) else None for key in step.key))
            for step in iter_steps(item.steps)
            if isinstance(step, TableStatement) and isinstance(step, kind)
        }
        for item in (old, new)
    )
    tables = {table.removesuffix(BASE_SUFFIX) for table, _ in old_keys} & {
        table for table, _ in keys
    }
    return tables - {table for table, _ in old_keys & keys}
