"""Finds a counter that one operation starts to increment as another starts to decrement it.

A row that one release inserts and the other closes then gets only one of the two changes.
"""

import itertools
from collections.abc import Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binary, BindingMember, Constant, RowColumn, iter_nodes
from retrycheck.model.steps import Insert, TableStatement, Update, iter_steps
from retrycheck.rollout.advice import ADVICE
from retrycheck.rollout.hazards import Hazard
from retrycheck.rollout.releases import Releases
from retrycheck.schema.requirements import get_service_name

_Column = tuple[str, str]


def iter_unmatched_decrements(releases: Releases) -> Iterator[Hazard]:
    pairs = [
        (old, new)
        for name, (old, new) in releases.changed_operations.items()
        if old and new and releases.is_checked(name)
    ]
    for _, group in itertools.groupby(
        sorted(pairs, key=lambda pair: pair[1].name), lambda pair: get_service_name(pair[1].name)
    ):
        changes = [(new, _collect_signs(new) - _collect_signs(old)) for old, new in group]
        for (writer, signs), (reader, other_signs) in itertools.permutations(changes, 2):
            for table, column in sorted(c for c, sign in signs if (c, -sign) in other_signs):
                if _handles_inserted_row(writer, reader, table):
                    reason = (
                        f"{writer.name} starts to change `{column}` of {table}, and {reader.name} "
                        "to undo that: a row that both releases handle gets only one of the two."
                    )
                    yield Hazard(reader.name, reason, ADVICE["new_counter"])


def _collect_signs(operation: Operation) -> set[tuple[_Column, int]]:
    """Return each column to which `operation` adds, with 1, or from which it subtracts, with -1."""
    signs = set[tuple[_Column, int]]()
    for step in iter_steps(operation.steps):
        if not isinstance(step, Insert | Update):
            continue
        for name, value in (step.assignments or {}).items():
            nodes = list(iter_nodes((value,)))
            is_relative = any(
                node == RowColumn(name) or (isinstance(node, BindingMember) and node.member == name)
                for node in nodes
            )
            if is_relative and isinstance(value, Binary):
                literals = (node.value for node in nodes if isinstance(node, Constant))
                is_negative = any(isinstance(item, int) and item < 0 for item in literals)
                sign = -1 if (value.operator == "-") != is_negative else 1
                signs.add(((step.table, name), sign))
    return signs


def _handles_inserted_row(writer: Operation, reader: Operation, counter_table: str) -> bool:
    """Tell whether `reader` reads, changes or polls a row that `writer` inserts."""
    inserted, own = (
        {step.table for step in iter_steps(item.steps) if isinstance(step, Insert)}
        for item in (writer, reader)
    )
    tables = {step.table for step in iter_steps(reader.steps) if isinstance(step, TableStatement)}
    tables |= {reader.poll.table} if reader.poll else set()
    return bool(inserted & tables - own - {counter_table})
