"""Backward analyses of the points of a `Program`."""

from retrycheck.model.expressions import Binding, BindingMember, Exists, Expression, iter_nodes
from retrycheck.model.steps import Write, get_expressions, iter_count_expressions
from retrycheck.semantics.execution.program import (
    Abort,
    Aggregate,
    Assign,
    Commit,
    Finish,
    Handler,
    Point,
    Release,
    Reply,
    Send,
    Statement,
    Variable,
    list_successor_points,
)


def find_abandoning_points(points: tuple[Point, ...]) -> frozenset[int]:
    found = {
        i for i, point in enumerate(points) if isinstance(point, Finish) and point.step.abandoned
    }
    successors = {
        index: set(point.answered_points.values())
        if isinstance(point, Send)
        else {point.next_point}
        if isinstance(point, Reply)
        else set(list_successor_points(point))
        for index, point in enumerate(points if found else ())
        if not isinstance(point, Commit | Finish | Abort) and not isinstance(point.step, Write)
    }
    while added := {index for index, each in successors.items() if each <= found} - found:
        found |= added
    return frozenset(found)


def list_point_expressions(point: Point) -> tuple[Expression, ...]:
    """Return the expressions that running `point` can evaluate."""
    match point:
        case Assign():
            return (point.expression,)
        case Send():
            counted = iter_count_expressions(point.step.counts)
            return (*point.key, *point.values.values(), *point.source_row, *counted)
        case Reply() | Commit() | Release():
            return ()
    return get_expressions(point.step)


def _list_defined_registers(point: Point) -> set[int | None]:
    match point:
        case Assign():
            return {point.register}
        case Statement() | Aggregate():
            return {register for register, _ in point.outputs}
        case Send():
            return {register for register, _ in point.members}
    return set()


def compute_live_registers(
    points: tuple[Point, ...],
    registers: dict[Variable, int],
    handlers: dict[int, Handler],
    unexposed_registers: dict[int, tuple[int, ...]],
) -> tuple[frozenset[int], ...]:
    live = [
        frozenset(
            registers[node]
            for node in iter_nodes(list_point_expressions(point))
            if isinstance(node, Binding | BindingMember | Exists)
        ).union(unexposed_registers.get(index, ()))
        for index, point in enumerate(points)
    ]
    edges = [(list_successor_points(point), _list_defined_registers(point)) for point in points]
    for index, handler in handlers.items():
        edges[index][0].append(handler.point)
    has_changed = bool(registers)
    while has_changed:
        has_changed = False
        for index, (successors, defined) in enumerate(edges):
            for successor in successors:
                if missing := live[successor] - defined - live[index]:
                    live[index] |= missing
                    has_changed = True
    return tuple(live)
