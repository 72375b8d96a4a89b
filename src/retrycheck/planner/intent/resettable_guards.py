"""Tells how many further roots could reset a guard, so that a counted step passes it again."""

from collections import defaultdict
from collections.abc import Iterable

from retrycheck.analysis.footprints import Column
from retrycheck.graphs import iter_components
from retrycheck.model.expressions import Binary, Constant, RowColumn, iter_conjuncts
from retrycheck.model.steps import Delete, Insert, Write, iter_steps
from retrycheck.schema.values import Scalar
from retrycheck.semantics.bounds.counter_starts import collect_column_uses
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.slices import Slice

_MAX_RESETTING_ROOT_COUNT = 2


def count_resetting_roots(slice_: Slice) -> int:
    """Return the writes of the longest cycle of a column's values, without the guarded one.

    The slice has only the writes that its steps observe, so any column can be a guard.
    """
    steps = (step for item in list_operations(slice_) for step in iter_steps(item.steps))
    writes = [step for step in steps if isinstance(step, Write)]
    inserted = {step.table for step in writes if isinstance(step, Insert)}
    lengths = [2 for step in writes if isinstance(step, Delete) and step.table in inserted]
    lengths += (2 for use in collect_column_uses(slice_).values() if len(use.directions) > 1)
    changes = defaultdict[Column, list[tuple[Constant | None, Scalar]]](list)
    for step in writes:
        for name, value in get_updates(step).items():
            if isinstance(value, Constant):
                changes[Column(step.table, name)].append((_find_old_value(step, name), value.value))
            elif not isinstance(value, Binary):
                type_ = slice_.tables[step.table].columns[name]
                lengths.append(max(2, len(type_.literals)))
    lengths += map(_measure_longest_cycle, changes.values())
    return min(max(lengths, default=1) - 1, _MAX_RESETTING_ROOT_COUNT)


def _find_old_value(step: Write, column: str) -> Constant | None:
    """Return the literal that `column` must have for `step` to match, if there is one."""
    for condition in iter_conjuncts(step.where):
        match condition:
            case Binary("==", RowColumn(name), Constant() as value) if name == column:
                return value
    return None


def _measure_longest_cycle(changes: Iterable[tuple[Constant | None, Scalar]]) -> int:
    """`changes` pairs an old value, or `None` for any, with a new one."""
    pairs = list(changes)

    def list_successors(value: Scalar) -> list[Scalar]:
        return [new for old, new in pairs if old is None or old.value == value]

    return max(map(len, iter_components([new for _, new in pairs], list_successors)))
