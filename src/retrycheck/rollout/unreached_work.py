"""Finds work that stays in the model, but to which the literals of its writers no longer lead.

Another written value, or another test, is a change of the business rules. It deletes work if a
reader then skips that work for each value that the writer gives it. The reverse edit activates
work, whose faults a known finding of the reader can hide.
"""

from collections.abc import Collection, Iterable, Iterator
from functools import cache, partial
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel, get_output_channel
from retrycheck.model.compiler.value_types import format_literal
from retrycheck.model.declarations import Model, Operation
from retrycheck.model.expressions import Constant
from retrycheck.rollout.merging import NULL
from retrycheck.rollout.operations import WorkTarget, collect_read_fields
from retrycheck.rollout.reachability import Given, compute_reach
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import Routes, find_message, get_channel_of, iter_sends
from retrycheck.rollout.work.comparison import WorkLoss
from retrycheck.rollout.written_values import Cell, Writes, get_channel_kind, map_writes
from retrycheck.schema.values import Scalar


class ActivatedStep(NamedTuple):
    """Another value of `field` from `sender` leads to a step of `receiver` on `target`."""

    sender: str
    field: str
    receiver: str
    target: str


def iter_unreached_work(releases: Releases) -> Iterator[WorkLoss]:
    get_gains = cache(partial(_map_gained_values, releases))
    # Many writers can have the same edit.
    find_loss = cache(partial(_find_lost_target, releases))
    for old, new in releases.edited_operations:
        yield from _iter_unmet_tests(releases, old, new)
        writes = _map_values(new, releases.new)
        for cell, old_values in _map_values(old, releases.old).items():
            is_sent = cell.kind != "table" and any(other[:2] == cell[:2] for other in writes)
            values = writes.get(cell, {None} if is_sent else {...})
            for value in _list_literals(old_values - values) if ... not in values else ():
                if value in get_gains().get(cell, ()):
                    continue
                if target := find_loss(cell, value, tuple(_list_literals(values))):
                    reason = (
                        f"it no longer gives `{cell.member}` of {cell.owner} the value "
                        f"{format_literal(value)}, which led to the work on {target.name}"
                    )
                    yield WorkLoss(new.name, reason, None, (cell.owner, target.name), cell.owner)


def iter_activated_steps(releases: Releases) -> Iterator[ActivatedStep]:
    """Yield each step of a receiver to which only a new literal of an edited sender leads."""
    for old, new in releases.edited_operations:
        old_writes = _map_values(old, releases.old)
        for cell, values in _map_values(new, releases.new).items():
            old_values = old_writes.get(cell, {...})
            if cell.kind in ("topic", "request") and ... not in old_values and values - old_values:
                cases: list[Given | None] = [None] if ... in values else []
                cases += map(cell.create_given, _list_literals(values))
                old_cases = list(map(cell.create_given, _list_literals(old_values)))
                for reader in _list_readers(releases.new_routes, cell):
                    before, after = (
                        {s for c in each for s in compute_reach(reader, releases.new, c).steps}
                        for each in (old_cases, cases)
                    )
                    for target in sorted({target for _, target in after - before}):
                        yield ActivatedStep(new.name, cell.member, reader.name, target.name)


def _map_values(operation: Operation, model: Model) -> Writes:
    """A send gives `null` to each field that it omits."""
    writes = map_writes(operation)
    for send in iter_sends(operation):
        message = find_message(model, channel := get_output_channel(send))
        for name in message.fields if message else ():
            if send.values.get(name, NULL) == NULL:
                cell = Cell(get_channel_kind(channel), channel.name, name)
                writes.setdefault(cell, set()).add(None)
    return writes


def _list_literals(values: Iterable[object]) -> list[Scalar]:
    return sorted((item for item in values if isinstance(item, str | int | None)), key=repr)


def _map_gained_values(releases: Releases) -> Writes:
    """A literal that another operation starts to write has moved."""
    gains: Writes = {}
    for old, new in releases.changed_operations.values():
        old_writes = map_writes(old) if old else {}
        for cell, values in map_writes(new).items() if new else ():
            gains.setdefault(cell, set()).update(values - old_writes.get(cell, set()))
    return gains


def _find_lost_target(
    releases: Releases, cell: Cell, old_value: Scalar, values: tuple[Scalar, ...]
) -> WorkTarget | None:
    old_readers = _list_readers(releases.old_routes, cell)
    old_work = _collect_work(old_readers, releases.old, [cell.create_given(old_value)])
    readers = _list_readers(releases.new_routes, cell)
    work = _collect_work(readers, releases.new, list(map(cell.create_given, values)))
    return min((old_work - work) & _collect_work(readers, releases.new, [None]), default=None)


def _list_readers(routes: Routes, cell: Cell) -> list[Operation]:
    if cell.kind == "table":
        return list(routes.model.services[cell.service].operations.values())
    channel = Channel(cell.owner, cell.kind == "topic")
    if cell.kind == "result":
        return [caller for caller, _ in routes.list_sends(channel)]
    return routes.list_receivers(channel)


def _collect_work(
    operations: Iterable[Operation], model: Model, cases: Collection[Given | None]
) -> set[WorkTarget]:
    reaches = (compute_reach(item, model, given) for item in operations for given in cases)
    return set[WorkTarget]().union(*(reach.work for reach in reaches))


def _iter_unmet_tests(releases: Releases, old: Operation, new: Operation) -> Iterator[WorkLoss]:
    """Yield the work that `new` skips for each literal that its senders give one field."""
    old_cases = _map_sent_literals(releases.old_routes, old)
    for name, cases in _map_sent_literals(releases.new_routes, new).items():
        if name in old_cases:
            lost = _collect_work([old], releases.old, old_cases[name])
            lost -= _collect_work([new], releases.new, cases)
            for target in sorted(lost and lost & compute_reach(new, releases.new).work):
                reason = f"no sender's value of input.{name} leads to its work on {target.name}"
                yield WorkLoss(new.name, reason, None, (), target.name)


def _map_sent_literals(routes: Routes, operation: Operation) -> dict[str, list[Given]]:
    """Return the values of each field that `operation` reads, if all senders give it literals."""
    channel, cases = get_channel_of(operation), dict[str, list[Given]]()
    sends = routes.list_sends(channel) if channel else []
    for name in sorted(collect_read_fields(operation)) if sends else ():
        values = [send.values.get(name, NULL) for _, send in sends]
        literals = [item.value for item in values if isinstance(item, Constant)]
        if len(literals) == len(values):
            cases[name] = [Given(name, literal) for literal in dict.fromkeys(literals)]
    return cases
