"""Tells whether it can take two roots to reset a guard, so that a counted step passes it again."""

from collections import defaultdict
from collections.abc import Iterable

from retrycheck.analysis.footprints import Column
from retrycheck.graphs import iter_components
from retrycheck.model.expressions import Binary, Constant, RowColumn, iter_conjuncts
from retrycheck.model.steps import Write, iter_steps
from retrycheck.schema.values import Scalar
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.slices import Slice

_MIN_CYCLE_LENGTH = 3


def has_long_reset(slice_: Slice) -> bool:
    """Tell whether a column can return to a value through two others.

    The slice has only the writes that its steps observe, so any column can be a guard.
    """
    steps = (step for item in list_operations(slice_) for step in iter_steps(item.steps))
    changes = defaultdict[Column, list[tuple[Constant | None, Scalar]]](list)
    for step in (step for step in steps if isinstance(step, Write)):
        for name, value in get_updates(step).items():
            literals = slice_.tables[step.table].columns[name].literals
            values = (value.value,) if isinstance(value, Constant) else literals
            changes[Column(step.table, name)] += ((_find_old_value(step, name), v) for v in values)
    return any(_measure_longest_cycle(pairs) >= _MIN_CYCLE_LENGTH for pairs in changes.values())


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

    return max(map(len, iter_components([new for _, new in pairs], list_successors)), default=0)
