"""Finds the values that one release passes to an operation of the other, which misreads them.

A search takes each attempt of the reader for a valid one, whichever release wrote its message, row
or result. So this compares the work that the two releases of the reader reach with that value.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.analysis.footprints import get_output_channel
from retrycheck.model.compiler.value_types import format_literal
from retrycheck.model.declarations import Model, Operation
from retrycheck.model.expressions import Constant
from retrycheck.rollout.advice import ADVICE
from retrycheck.rollout.declarations import list_inserts
from retrycheck.rollout.hazards import Hazard
from retrycheck.rollout.interfaces import Interfaces
from retrycheck.rollout.merging import NULL
from retrycheck.rollout.operations import WorkTarget, collect_read_columns
from retrycheck.rollout.reachability import Given, compute_reach
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import get_channel_of, iter_sends
from retrycheck.rollout.written_values import Cell, get_channel_kind, map_writes
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar


class _Difference(NamedTuple):
    """Only the new release of `writer` gives `cell` the `value`, or with `is_old` only the old.

    With `is_omission`, that release does not write the cell, which the other does.
    """

    writer: str
    cell: Cell
    value: Scalar
    is_old: bool
    is_omission: bool


def iter_misread_values(releases: Releases, interfaces: Interfaces) -> Iterator[Hazard]:
    """Many writers have the same difference, so each is compared with its readers once."""
    readers = defaultdict[tuple[str, str], list[tuple[Operation, Operation]]](list)
    for old, new in releases.edited_operations:
        for source in _collect_sources(old, new) if releases.is_checked(new.name) else ():
            readers[source].append((old, new))
    misreadings = dict[object, list[tuple[Operation, str, WorkTarget]]]()
    for difference in _iter_differences(releases, interfaces) if readers else ():
        if not releases.is_checked(difference.writer):
            continue
        # `True` equals 1.
        cell, key = difference.cell, (difference._replace(writer=""), type(difference.value))
        if key not in misreadings:
            misreadings[key] = [
                (new, *misreading)
                for old, new in readers.get((cell.kind, cell.service or cell.owner), ())
                if (misreading := _compare_readers(releases, difference, old, new))
            ]
        for new, verb, target in misreadings[key]:
            # A search covers what a retry reads of its own rows, but not an input from itself.
            is_input = cell.kind != "table" or (new.poll and new.poll.table == cell.owner)
            if new.name != difference.writer or is_input:
                yield _create_hazard(difference, new.name, verb, target)


def _iter_differences(releases: Releases, interfaces: Interfaces) -> Iterator[_Difference]:
    for name, (old, new) in releases.changed_operations.items():
        old_writes, writes = (map_writes(item) if item else {} for item in (old, new))
        for is_old, own, other in ((True, old_writes, writes), (False, writes, old_writes)):
            for cell, values in own.items():
                for value in sorted(values - other.get(cell, set()) - {...}, key=repr):
                    assert isinstance(value, str | int | None)
                    if cell.member and ... not in other.get(cell, ()):
                        yield _Difference(name, cell, value, is_old, is_omission=False)
            for cell in sorted(other.keys() - own.keys()) if old and new else ():
                if cell.kind == "table":
                    model = releases.old if is_old else releases.new
                    for value in _list_unwritten_values(interfaces, model, cell, other[cell]):
                        yield _Difference(name, cell, value, is_old, is_omission=True)
                elif any(item[:2] == cell[:2] for item in own):
                    yield _Difference(name, cell, None, is_old, is_omission=True)


def _list_unwritten_values(
    interfaces: Interfaces, model: Model, cell: Cell, written: set[object]
) -> list[Scalar]:
    """Return what a column holds if the release `model` does not give it one of `written`."""
    service = model.services[cell.service]
    change = interfaces.get_table_changes(cell.service).get(cell.owner)
    table = change.table if change else service.tables.get(cell.owner)
    if table is None or not cell.member:
        return [None]
    if change and cell.member in change.defaults:
        return [change.defaults[cell.member].value]
    column = table.columns[cell.member]
    inserted = {
        insert.values.get(cell.member, NULL) for insert in list_inserts(service, cell.owner)
    }
    values = [item.value for item in inserted if isinstance(item, Constant)]
    values += table.initial_values.get(cell.member, ())
    if not values and not inserted:
        values += (
            [None]
            if column.optional
            else [False, True]
            if column.kind == "bool"
            else column.literals
        )
    return sorted({value for value in values if value not in written}, key=repr)


def _collect_sources(old: Operation, new: Operation) -> set[tuple[str, str]]:
    """Return the kind of each cell that both can read, with its service or else its owner."""
    old_channels, channels = ({*map(get_output_channel, iter_sends(item))} for item in (old, new))
    sources = {("result", item.name) for item in old_channels & channels if not item.is_topic}
    if channel := get_channel_of(new):
        sources.add((get_channel_kind(channel), channel.name))
    return {*sources, ("table", get_service_name(new.name))}


def _compare_readers(
    releases: Releases, difference: _Difference, old: Operation, new: Operation
) -> tuple[str, WorkTarget] | None:
    """`own` is the release that writes the value, and `other` the one that can also read it."""
    given = difference.cell.create_given(difference.value)
    sides = [(old, releases.old), (new, releases.new)]
    own_side, other_side = sides if difference.is_old else sides[::-1]
    own, other = compute_reach(*own_side, given), compute_reach(*other_side, given)
    if own.work == other.work or not (difference.is_old or other.can_settle):
        # An input that the old release fails is retried until the new one takes it.
        return None
    shared = compute_reach(*own_side).work & compute_reach(*other_side).work
    lost, added = (own.work - other.work) & shared, (other.work - own.work) & shared
    if difference.is_omission:
        added = frozenset()
    elif given.table and (given.table, given.member) not in collect_read_columns(other_side[0]):
        return None
    elif not (difference.is_old or given.table):
        lost |= _collect_specific_work(releases, given, new) & own.work - other.work
    for targets, verb in ((lost, "skips the work"), (added, "does further work")):
        if targets:
            return verb, min(targets)
    return None


def _collect_specific_work(
    releases: Releases, given: Given, reader: Operation
) -> frozenset[WorkTarget]:
    """Return the work that `reader` does only for the value of `given`, a new kind of message."""
    field = reader.input.fields.get(given.member)
    if given.callee or field is None or field.kind not in ("list", "string"):
        return frozenset()
    others: list[Scalar] = [item for item in field.literals if item != given.value]
    if field.kind == "list" and not others:
        return frozenset()
    reaches = (compute_reach(reader, releases.new, given._replace(value=v)) for v in others or [""])
    return compute_reach(reader, releases.new).work.difference(*(item.work for item in reaches))


def _create_hazard(difference: _Difference, reader: str, verb: str, target: WorkTarget) -> Hazard:
    cell = difference.cell
    own, other = ("old", "new") if difference.is_old else ("new", "old")
    if not difference.is_omission:
        action = (
            f"gives `{cell.member}` of {cell.owner} the value {format_literal(difference.value)}"
        )
    elif cell.member:
        action = f"does not set `{cell.member}` of {cell.owner}"
    else:
        action = f"inserts no row into {cell.owner}"
    reason = (
        f"The {own} release of {difference.writer} {action}. The {other} release of {reader} then "
        f"{verb} on {target.name}, unlike its {own} release."
    )
    advice = ADVICE["missing_value" if difference.is_omission else "changed_value"]
    return Hazard(reader, reason, advice)
