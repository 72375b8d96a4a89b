"""The paths of an attempt after a failure and after a success, and what tells them apart."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow, collect_members
from retrycheck.analysis.footprints import get_key
from retrycheck.analysis.partial_bindings import collect_partial_bindings
from retrycheck.analysis.reachability import KnownValues, collect_reached_steps, decide_condition
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    Unary,
)
from retrycheck.model.steps import Call, Insert, Let, Read, Step, Write, get_expressions
from retrycheck.schema.values import Scalar


class Path(NamedTuple):
    """The steps with `indexes` can run if the variables have the values `known`."""

    known: KnownValues
    indexes: set[int]


def follow_values(flow: DataFlow, known: KnownValues, start: Step | None) -> Path:
    """Follow `known` from `start` on, also through bindings and the rows that are read back."""
    values, indexes = dict(known), collect_reached_steps(flow, known, start)
    for step in flow.steps[start.index + 1 if start else 0 :]:
        bound = dict(_iter_bound_literals(flow, step, Path(values, indexes), start))
        if not bound.keys() <= values.keys():
            values = bound | values
            indexes = collect_reached_steps(flow, values, start)
    return Path(values, indexes)


def find_literal(flow: DataFlow, value: Expression, known: KnownValues) -> Constant | None:
    value = flow.resolve_operand(value)
    if value in known:
        return Constant(known[value])
    if isinstance(value, Binary | Unary) and value.operator not in ("+", "-", "*"):
        is_true = decide_condition(flow, value, known)
        return None if is_true is None else Constant(is_true)
    return value if isinstance(value, Constant) else None


def map_written_values(write: Write) -> dict[str, Expression]:
    return {**(write.values if isinstance(write, Insert) else {}), **get_assignments(write)}


def _find_common_literal(
    flow: DataFlow, values: Iterable[Expression], known: KnownValues
) -> Constant | None:
    literals = {find_literal(flow, value, known) for value in values}
    return literals.pop() if len(literals) == 1 else None


def _iter_bound_literals(
    flow: DataFlow, step: Step, path: Path, start: Step | None
) -> Iterator[tuple[Expression, Scalar]]:
    first_index = start.index if start else 0
    if isinstance(step, Let):
        lets = [s for s in flow.steps if isinstance(s, Let)]
        lets = [let for let in lets if let.index in path.indexes or let.index < first_index]
        for name, _ in step.bindings:
            values = [value for let in lets for other, value in let.bindings if other == name]
            if not values:
                yield Binding(name), None
            elif name not in collect_partial_bindings(flow.top_steps) and (
                literal := _find_common_literal(flow, values, path.known)
            ):
                yield Binding(name), literal.value
    elif (binding := getattr(step, "binding", None)) and flow.find_definition(binding) is step:
        if step.index not in path.indexes:
            yield from ((variable, None) for variable in _list_variables(flow, step))
        elif isinstance(step, Read) and not step.lagging:
            writes = [w for w in _list_earlier_writes(flow, step) if w.index in path.indexes]
            rows = [map_written_values(write) for write in writes if write.key == step.key]
            for column in {column for row in rows for column in row}:
                values = [row[column] for row in rows if column in row]
                if literal := _find_common_literal(flow, values, path.known):
                    yield BindingMember(binding, column), literal.value


def _list_earlier_writes(flow: DataFlow, read: Read) -> list[Write]:
    steps = flow.steps[: read.index]
    return [step for step in steps if isinstance(step, Write) and step.table == read.table]


def _list_variables(flow: DataFlow, step: Step) -> list[Expression]:
    if not (binding := getattr(step, "binding", None)):
        return []
    members = collect_members(flow.top_steps).get(binding, {})
    return [Binding(binding), Exists(binding), *members.values()]


class FailurePaths:
    """`failed` follows the failure `cause`, and `successes` follow the other outcomes.

    The values of `carriers` tell them apart. A test of one of `indicators` may do so too.
    """

    def __init__(
        self,
        flow: DataFlow,
        cause: str,
        failed: Path,
        successes: list[Path],
        carriers: Iterable[Expression],
        indicators: Iterable[Expression] = (),
    ) -> None:
        self.flow, self.cause, self.failed, self.successes = flow, cause, failed, successes
        self.carriers = set(carriers)
        for step in flow.steps:
            self.carriers.update(self._iter_carriers(step))
        self._undecided = self.carriers.union(indicators).difference(failed.known)

    def _iter_carriers(self, step: Step) -> Iterator[Expression]:
        if isinstance(step, Let):
            yield from (Binding(name) for name, _ in step.bindings if self.is_selected(step))
            return
        where = getattr(step, "where", None)
        arguments = get_expressions(step) if isinstance(step, Call) else get_key(step)
        writes = _list_earlier_writes(self.flow, step) if isinstance(step, Read) else []
        if self.uses_failure(filter(None, (*arguments, where))) or any(
            map(self.is_selected, writes)
        ):
            yield from _list_variables(self.flow, step)
        for write in writes:
            for column, value in map_written_values(write).items():
                if self.uses_failure(filter(None, (value, write.where))):
                    yield BindingMember(getattr(step, "binding", None) or "", column)

    def uses_failure(self, expressions: Iterable[Expression]) -> bool:
        return not self.carriers.isdisjoint(self.flow.iter_nodes(expressions))

    def is_selected(self, step: Step) -> bool:
        """Tell whether the outcome decides if `step` runs."""
        is_reached = step.index in self.failed.indexes
        return any(is_reached != (step.index in path.indexes) for path in self.successes)

    def has_undecided_test(self, step: Step) -> bool:
        """Tell whether `step` depends on a test of the failure, of which the result is unknown."""
        return not self._undecided.isdisjoint(self.flow.iter_nodes(self.flow.list_conditions(step)))

    def ignores_failure(self, step: Step) -> bool:
        """Tell whether `step` follows the failure as it follows a success, with the same values."""
        return (
            step.index in self.failed.indexes
            and any(step.index in path.indexes for path in self.successes)
            and not self.uses_failure(get_expressions(step))
            and not self.has_undecided_test(step)
        )
