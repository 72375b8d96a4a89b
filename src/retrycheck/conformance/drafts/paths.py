"""Merge the attempts of an operation into one tree of steps that has a path for each."""

from __future__ import annotations

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.traces.events import TABLE_KINDS, Event

_MAX_LOOP_LENGTH = 8


class Unit(NamedTuple):
    """An event, or with a `body` a transaction (`begin`), a `lock` or a `loop`."""

    event: Event
    body: Path = ()

    def get_signature(self) -> object:
        """Two transactions are aligned if they begin with the same statement."""
        return (self.event, self.body[0].get_signature()) if self.body else self.event


Path = tuple[Unit, ...]


class Block(NamedTuple):
    event: Event
    body: list[Block | Choice]


class Choice(NamedTuple):
    then_steps: list[Block | Choice]
    else_steps: list[Block | Choice]


def build_path(events: tuple[Event, ...]) -> Path:
    return _read_units(iter(events), is_nested=False)


def merge_paths(paths: list[Path]) -> list[Block | Choice]:
    """A step that all paths have appears once, however they differ before it."""
    steps: list[Block | Choice] = []
    while (paths := list(dict.fromkeys(paths))) != [()]:
        signatures = [[unit.get_signature() for unit in path] for path in paths]
        shared = set(signatures[0]).intersection(*signatures)
        join = next((signature for signature in signatures[0] if signature in shared), None)
        if join is None:
            return [*steps, *_split_paths(paths)]
        indexes = [items.index(join) for items in signatures]
        pairs = list(zip(paths, indexes, strict=True))
        steps += merge_paths([path[:index] for path, index in pairs])
        units = [path[index] for path, index in pairs]
        steps.append(Block(units[0].event, merge_paths([unit.body for unit in units])))
        paths = [path[index + 1 :] for path, index in pairs]
    return steps


def _split_paths(paths: list[Path]) -> list[Block | Choice]:
    """Separate the shortest path, and those that begin as it does, from the others."""
    shortest = min(paths, key=len)
    head = [unit.get_signature() for unit in shortest[:1]]
    first = [path for path in paths if [unit.get_signature() for unit in path[:1]] == head]
    others = merge_paths([path for path in paths if path not in first])
    if not shortest:
        return [Choice(others, [])]
    if all(path[-1].event.kind == "return" for path in first):
        return [Choice(merge_paths(first), []), *others]
    return [Choice(merge_paths(first), others)]


def _read_units(events: Iterator[Event], is_nested: bool, has_transaction: bool = False) -> Path:
    units = list[Unit]()
    for event in events:
        if event.kind in ("commit", "unlock", "rollback") and is_nested:
            has_written = any(unit.event.kind in TABLE_KINDS[1:] for unit in units)
            units += [Unit(event)] * (event.kind == "rollback" and has_written)
            break
        if event.kind == "begin":
            body = _read_units(events, is_nested=True, has_transaction=True)
            units += [Unit(event, body)] * bool(body)
        elif event.kind == "lock" and event.outcome != "false":
            body = _read_units(events, True, has_transaction)
            literals = tuple(item for item in event.literals if item[1])
            units.append(Unit(event._replace(literals=literals, outcome=""), body))
        elif event.kind == "return":
            units += [Unit(event)] * (event.outcome not in ("", "ok"))
        elif has_transaction and event.kind in TABLE_KINDS[1:] and not event.isolation:
            mode = f"{event.format_step()} on another connection than the transaction's"
            units.append(Unit(Event("unknown", mode=mode)))
        elif event.kind in (*TABLE_KINDS, "publish", "call", "unknown"):
            units.append(Unit(event._replace(outcome="", isolation="", has_several_rows=False)))
    return _fold_loops(units)


def _fold_loops(units: list[Unit]) -> Path:
    folded, index = [], 0
    while index < len(units):
        for length in range(1, _MAX_LOOP_LENGTH + 1):
            body, end = units[index : index + length], index + length
            while units[end : end + length] == body:
                end += length
            if end > index + length:
                folded.append(Unit(Event("loop"), tuple(body)))
                index = end
                break
        else:
            folded.append(units[index])
            index += 1
    return tuple(folded)


def align_loops(paths: list[Path]) -> list[Path]:
    """Make the steps that some path repeats a loop also where they ran once."""
    bodies = set(_iter_loop_bodies(paths))

    def convert_path(path: Path) -> Path:
        units, index = [], 0
        while index < len(path):
            unit = path[index]
            body = next((b for b in bodies if path[index : index + len(b)] == b), ())
            if body:
                unit = Unit(Event("loop"), body)
            elif unit.event.kind != "loop":
                unit = Unit(unit.event, convert_path(unit.body))
            units.append(unit)
            index += len(body) or 1
        return tuple(units)

    return list(map(convert_path, paths))


def _iter_loop_bodies(paths: list[Path]) -> Iterator[Path]:
    for unit in (unit for path in paths for unit in path):
        yield from [unit.body] if unit.event.kind == "loop" else _iter_loop_bodies([unit.body])
