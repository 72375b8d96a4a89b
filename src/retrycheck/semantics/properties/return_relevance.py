"""Finds the registers and tables on which it depends, at each point, whether an attempt returns."""

from collections import Counter
from collections.abc import Collection
from graphlib import TopologicalSorter
from typing import NamedTuple

from retrycheck.model import steps as syntax
from retrycheck.model.expressions import Binding, Expression, InputField, iter_nodes
from retrycheck.semantics.execution import program as points
from retrycheck.semantics.execution.dataflow import list_point_expressions


class Relevance(NamedTuple):
    """`deciding_point` is the first point that can matter, or `None` if `returns` is the result.

    `state` holds the numbers of registers and the names of tables.
    """

    deciding_point: int | None
    state: frozenset[int | str] = frozenset()
    returns: bool = False


_RETURNS, _FAILS = Relevance(None, returns=True), Relevance(None)


class RelevanceMap:
    """`reinserted_tables` can fail an insert, and `nullable_fields` can fail arithmetic."""

    def __init__(
        self,
        program: points.Program,
        nullable_fields: Collection[str],
        reinserted_tables: Collection[str],
    ) -> None:
        self._program, self._reinserted_tables = program, reinserted_tables
        self._nullable: set[Expression] = set(map(InputField, nullable_fields))
        assigned = (p.expression for p in program.points if isinstance(p, points.Assign))
        if not self._nullable.isdisjoint(assigned):
            self._nullable.update(name for name in program.registers if isinstance(name, Binding))
        self._lock_counts = Counter(s.name for s in program.steps if isinstance(s, syntax.Lock))
        self.by_point: dict[int, Relevance] = {}
        graph = {index: _list_successors(point) for index, point in enumerate(program.points)}
        for index, handler in program.handlers.items():
            graph[index].append(handler.point)
        for index in TopologicalSorter(graph).static_order():
            self.by_point[index] = self._compute_relevance(index, graph[index])

    def _compute_relevance(self, index: int, successors: list[int]) -> Relevance:
        point = self._program.points[index]
        if isinstance(point, points.Finish) or not successors:
            return _RETURNS if isinstance(point, points.Finish) else _FAILS
        futures = {self.by_point[successor] for successor in successors}
        nodes = list(iter_nodes(list_point_expressions(point)))
        can_fail = self._can_fail(point, nodes)
        if not (can_fail or isinstance(point, points.Branch)):
            # The attempt can take any successor.
            futures = {_RETURNS} if _RETURNS in futures else (futures - {_FAILS} or futures)
        state = frozenset[int | str]().union(*(future.state for future in futures))
        registers = _collect_outputs(point)
        table = point.step.table if isinstance(point, points.Statement) else None
        is_written = table in state and isinstance(getattr(point, "step", None), syntax.Insert)
        if len(futures) == 1 and not (can_fail or is_written) and state.isdisjoint(registers):
            return futures.pop()
        known = self._program.registers
        used = (known.get(node) for node in nodes if isinstance(node, points.Variable))
        inputs = (item for item in (*used, table) if item is not None)
        return Relevance(index, state.difference(registers).union(inputs))

    def _can_fail(self, point: points.Point, nodes: list[Expression]) -> bool:
        if isinstance(point, points.Acquire) and self._lock_counts[point.step.name] > 1:
            return True
        step = point.step if isinstance(point, points.Statement) else None
        if isinstance(step, syntax.Insert) and step.table in self._reinserted_tables:
            return True
        has_sum = any(getattr(node, "operator", None) in ("+", "-") for node in nodes)
        operands = (node for node in nodes if isinstance(node, InputField | Binding))
        return has_sum and not self._nullable.isdisjoint(operands)


def _list_successors(point: points.Point) -> list[int]:
    """Return the points that can follow without a fault."""
    if isinstance(point, points.Branch):
        return [point.then_point, point.else_point]
    if isinstance(point, points.Send):
        return list(point.answered_points.values())
    successors = (getattr(point, name, None) for name in ("next_point", "busy_point"))
    return [successor for successor in successors if successor is not None]


def _collect_outputs(point: points.Point) -> set[int | None]:
    if isinstance(point, points.Assign):
        return {point.register}
    outputs = getattr(point, "outputs", None) or getattr(point, "members", ())
    return {register for register, _ in outputs}
