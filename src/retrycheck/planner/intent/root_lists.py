"""Lists the roots and the faults of a composed search."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import combinations, combinations_with_replacement
from typing import NamedTuple

from retrycheck.analysis.call_graphs import can_give_input
from retrycheck.analysis.footprints import compute_footprint, get_key
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import Constant, Expression
from retrycheck.model.steps import (
    Call,
    Delete,
    Insert,
    Lookup,
    PrefixRead,
    Step,
    TableStatement,
    Write,
    get_step_target,
    iter_steps,
)
from retrycheck.slices.root_lists import Source, create_root_list
from retrycheck.slices.slices import RootList

# A list has more than the usual setup roots only if its rows need them.
_USUAL_SETUP_ROOT_COUNT = 2
MAX_SETUP_ROOT_COUNT = 4
MAX_ROOT_LIST_COUNT = 200
# A table and the literals of its rows, or an external.
_Target = tuple[str, tuple[Expression, ...]]


class _Source(NamedTuple):
    """The operations that receive one root, and the tables and externals of all that it reaches.

    `written` omits the tables whose every content is initial. `inserted` has only tables
    that start empty, and `enabled` those of `written` that it can leave in a state which is not
    initial. With `names_two_rows`, one of those operations
    names a table by two different keys.
    """

    operations: tuple[str, ...]
    written: frozenset[_Target]
    accessed: frozenset[_Target]
    inserted: frozenset[_Target]
    enabled: frozenset[_Target]
    names_two_rows: bool


class _Inserters(NamedTuple):
    """One root needs up to `root_count` setup roots of `candidates`."""

    candidates: list[_Source]
    root_count: int


class RootBounds(NamedTuple):
    """One root with the setup roots that insert its rows has `single_fault_count` faults."""

    input_count: int
    fault_count: int
    single_fault_count: int


class RootLists(NamedTuple):
    """Without `is_complete`, some list needs more setup roots, or there are too many lists."""

    lists: tuple[RootList, ...]
    is_complete: bool


def list_root_lists(
    operations: Mapping[str, Operation],
    tables: Mapping[str, Table],
    roots: Sequence[str],
    bounds: RootBounds,
) -> RootLists:
    receivers = defaultdict[tuple[str | None, str], list[str]](list)
    for name in roots:
        topic = operations[name].topic
        receivers[topic, "" if topic else name].append(name)
    describer = _SourceDescriber(operations, tables)
    sources = [describer.describe_source(tuple(names)) for names in receivers.values()]
    lists = _combine_sources(sources, bounds, MAX_SETUP_ROOT_COUNT)
    return (
        lists if lists.is_complete else _combine_sources(sources, bounds, _USUAL_SETUP_ROOT_COUNT)
    )


def _combine_sources(
    sources: Sequence[_Source],
    bounds: RootBounds,
    max_setup_count: int,
) -> RootLists:
    lists, is_complete = dict[tuple[str, ...], RootList](), True
    for root_count in range(1, bounds.input_count + 1):
        fault_limit = max(0, bounds.fault_count - root_count + 1)
        for chosen in combinations_with_replacement(sources, root_count):
            needs = [_list_inserting_sources(sources, source) for source in chosen]
            writers = _list_setup_sources(sources, chosen)
            inserters = Counter(other for need in needs for other in need.candidates)
            setups = list((Counter(writers) | inserters).elements())
            needed_count = max(
                _count_enabling_sources(sources, chosen), sum(need.root_count for need in needs)
            )
            is_complete &= needed_count <= max_setup_count
            setup_count = min(max(needed_count, _USUAL_SETUP_ROOT_COUNT), max_setup_count)
            for roots in _iter_combinations(chosen, setups, setup_count):
                is_single = root_count == 1 and len(roots) <= 1 + needs[0].root_count
                limit = bounds.single_fault_count if is_single else fault_limit
                item = create_root_list(roots, limit)
                if limit > lists.setdefault(item.operations, item).fault_limit:
                    lists[item.operations] = item
                if len(lists) > MAX_ROOT_LIST_COUNT:
                    return RootLists(_sort_lists(lists)[:MAX_ROOT_LIST_COUNT], False)
    return RootLists(_sort_lists(lists), is_complete)


class _SourceDescriber:
    """Rows that every statement tells apart by a literal count as different tables."""

    def __init__(self, operations: Mapping[str, Operation], tables: Mapping[str, Table]) -> None:
        self._operations, self._tables = operations, tables
        steps = [step for item in operations.values() for step in iter_steps(item.steps)]
        self._inserted_tables = {step.table for step in steps if isinstance(step, Insert)}
        self._literal_positions = {name: set(range(len(t.key))) for name, t in tables.items()}
        for step in (s for s in steps if isinstance(s, TableStatement | PrefixRead)):
            literals = (i for i, part in enumerate(get_key(step)) if isinstance(part, Constant))
            self._literal_positions[step.table].intersection_update(literals)

    def describe_source(self, names: tuple[str, ...]) -> _Source:
        written, accessed, inserted, enabled = (set[_Target]() for _ in range(4))
        names_two_rows, reached = False, self._list_reached_operations(names)
        for operation in reached:
            steps = list(iter_steps(operation.steps))
            statements = [s for s in steps if isinstance(s, TableStatement | PrefixRead)]
            rows = {(self._get_target(step), get_key(step)) for step in statements}
            names_two_rows |= len(rows) > len({target for target, _ in rows})
            accessed.update(target for target, _ in rows)
            accessed.update(self._get_target(step) for step in steps if isinstance(step, Lookup))
            for step in (s for s in steps if isinstance(s, Write | Call)):
                target, is_enabling = (
                    self._get_target(step),
                    _leaves_initial_state(step, self._tables),
                )
                enabled.update([target] * is_enabling)
                # The must semantics starts without the rows of a table that has an insert.
                written.update([target] * (is_enabling or target[0] in self._inserted_tables))
                if isinstance(step, Insert) and self._tables[step.table].initial == "absent":
                    inserted.add(target)
        sets = frozenset(written), frozenset(accessed), frozenset(inserted), frozenset(enabled)
        return _Source(names, *sets, names_two_rows)

    def _list_reached_operations(self, names: tuple[str, ...]) -> list[Operation]:
        reached = list(names)
        for name in reached:
            footprint = compute_footprint(self._operations[name])
            reached += [
                other.name
                for other in self._operations.values()
                if other.name not in reached and can_give_input(footprint, other)
            ]
        return [self._operations[name] for name in reached]

    def _get_target(self, step: Step) -> _Target:
        name = get_step_target(step)
        positions = self._literal_positions[name] if hasattr(step, "table") else ()
        return name, tuple(get_key(step)[position] for position in sorted(positions))


def _leaves_initial_state(step: Step, tables: Mapping[str, Table]) -> bool:
    """Tell whether `step` can produce a row or a stored call that no scenario starts with."""
    if not isinstance(step, Write):
        return isinstance(step, Call)
    table = tables[step.table]
    is_restricted = isinstance(step, Delete) or bool(table.initial_values)
    return table.initial == "absent" or (table.initial == "present" and is_restricted)


def _count_enabling_sources(sources: Sequence[_Source], chosen: Sequence[_Source]) -> int:
    needed = list(chosen)
    for source in needed:
        needed += [s for s in sources if s.enabled & source.accessed and s not in needed]
    return len(needed) - len(chosen)


def _list_inserting_sources(sources: Sequence[_Source], root: _Source) -> _Inserters:
    """Each root can name rows of its own, which exist only after other roots have inserted them."""
    row_count = 1 + root.names_two_rows
    needed, tables = [root], set(root.inserted)
    for source in needed:
        for other in sources:
            if other.inserted & source.accessed - tables:
                needed.append(other)
                tables |= other.inserted
    missing = tables - root.inserted
    candidates = [other for other in sources if other != root and other.inserted & missing]
    own = [root] if root.names_two_rows and root.inserted else []
    return _Inserters(candidates * row_count + own, (len(needed) - 1) * row_count)


def _list_setup_sources(sources: Sequence[_Source], chosen: Sequence[_Source]) -> list[_Source]:
    """Return those that write what `chosen` access, also through each other, once for each row."""
    needed = list(chosen)
    for source in needed:
        needed += [s for s in sources if s.written & source.accessed and s not in needed]
    setups = needed[len(chosen) :]
    if any(source.names_two_rows for source in chosen):
        setups += [
            source
            for source in dict.fromkeys(needed)
            if any(other != source and source.written & other.accessed for other in chosen)
        ]
    return setups


def _iter_combinations(
    chosen: Sequence[_Source], setups: Sequence[_Source], max_count: int
) -> Iterator[list[Source]]:
    for count in range(max_count + 1):
        for added in dict.fromkeys(combinations(setups, count)):
            yield [source.operations for source in (*chosen, *added)]


def _sort_lists(lists: Mapping[tuple[str, ...], RootList]) -> tuple[RootList, ...]:
    return tuple(sorted(lists.values(), key=lambda item: item.message_indexes[-1]))
