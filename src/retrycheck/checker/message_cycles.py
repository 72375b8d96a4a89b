"""Tells whether the sends of a composed slice can go on for ever, so that no state is final.

An exhaustive search has finitely many states, so such an execution returns to a state. It cannot
do so across a write that nothing undoes.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Mapping
from graphlib import CycleError, TopologicalSorter

from retrycheck.analysis.footprints import (
    can_reach_end,
    get_input_channel,
    get_output_channel,
    is_send,
)
from retrycheck.analysis.literal_paths import Literals, collect_sent_literals, list_reachable_steps
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binary, Binding, Constant, Expression, RowColumn, Unary
from retrycheck.model.steps import (
    Delete,
    Fail,
    If,
    Insert,
    Return,
    Step,
    Transaction,
    Update,
    Write,
    get_blocks,
    iter_steps,
)
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.slices import Slice


def has_endless_cycle(slice_: Slice) -> bool:
    operations = list_operations(slice_)
    steps = [step for operation in operations for step in iter_steps(operation.steps)]
    # A write to a table without a unique key can match again, in another row.
    writes = [s for s in steps if isinstance(s, Write) and slice_.tables[s.table].unique]
    guarded = {item.name: set(_iter_guarded_steps(item, writes)) for item in operations}
    inputs: list[tuple[Operation, Literals]] = [(operation, {}) for operation in operations]
    successors: dict[Hashable, list[Hashable]] = {}
    for operation, literals in inputs:
        if (node := (operation.name, *literals.items())) in successors:
            continue
        sent = [
            (receiver, collect_sent_literals(step, literals))
            for step in filter(is_send, list_reachable_steps(operation.steps, literals))
            for receiver in operations
            if get_input_channel(receiver) == get_output_channel(step)
            and step.index not in guarded[operation.name]
        ]
        successors[node] = [(receiver.name, *values.items()) for receiver, values in sent]
        inputs += sent
    return _has_cycle(successors)


def _has_cycle(successors: Mapping[Hashable, list[Hashable]]) -> bool:
    try:
        TopologicalSorter(successors).prepare()
    except CycleError:
        return True
    return False


def _iter_guarded_steps(operation: Operation, writes: list[Write]) -> Iterator[int]:
    """Yield the steps that run only after a write which nothing undoes has matched."""
    steps = list(iter_steps(operation.steps))
    if any(
        (isinstance(step, Return) and step.rollback)
        or getattr(step, "on_error", None) is not None
        or _can_fail_after_send(step)
        for step in steps
    ):
        return
    definitions = defaultdict[str | None, list[Step]](list)
    for step in steps:
        definitions[getattr(step, "binding", None)].append(step)
    bindings = {
        Binding(name)
        for name, items in definitions.items()
        if name and all(isinstance(item, Write) and _is_lasting(item, writes) for item in items)
    }
    guarded: list[int] = []
    _visit_block(operation.steps, bindings, False, guarded)
    yield from guarded


def _can_fail_after_send(step: Step) -> bool:
    """A `fail` rolls back the writes of its transaction, but only the sends through an outbox."""
    steps = list(iter_steps(step.steps)) if isinstance(step, Transaction) else []
    has_send = any(is_send(item) and getattr(item, "outbox", None) is None for item in steps)
    return has_send and any(isinstance(item, Fail) for item in steps)


def _visit_block(
    block: tuple[Step, ...], bindings: set[Binding], is_guarded: bool, guarded: list[int]
) -> bool:
    """Return whether each path to the end of `block` is guarded."""
    for step in block:
        guarded += [step.index] * is_guarded
        if isinstance(step, If):
            ends = [
                _visit_block(
                    side,
                    bindings,
                    is_guarded or _has_matched(step.condition, value, bindings),
                    guarded,
                )
                or not can_reach_end(side)
                for side, value in ((step.then_steps, True), (step.else_steps, False))
            ]
            is_guarded = all(ends)
        else:
            ends = [_visit_block(item, bindings, is_guarded, guarded) for item in get_blocks(step)]
            is_guarded |= isinstance(step, Transaction) and ends[0]
    return is_guarded


def _has_matched(condition: Expression, is_true: bool, bindings: set[Binding]) -> bool:
    match condition:
        case Unary("not", operand):
            return _has_matched(operand, not is_true, bindings)
        case Binary("and" | "or" as operator, left, right):
            sides = (_has_matched(side, is_true, bindings) for side in (left, right))
            return any(sides) if (operator == "and") == is_true else all(sides)
    return is_true and condition in bindings


def _is_lasting(write: Write, writes: list[Write]) -> bool:
    """A row stays, a column only grows, or its values have an order that each write follows."""
    others = [other for other in writes if other.table == write.table]
    if write not in others or any(isinstance(other, Delete) for other in others):
        return False
    if not isinstance(write, Update):
        return isinstance(write, Insert) and write.on_conflict != "update"
    for column in write.assignments:
        changes = [(o.where, get_updates(o)[column]) for o in others if column in get_updates(o)]
        if all(_is_increment(column, value) for _, value in changes):
            return True
        successors = defaultdict[Hashable, list[Hashable]](list)
        for where, value in changes:
            successors[_find_tested_literal(column, where)].append(value)
        is_known = None not in successors and all(isinstance(v, Constant) for _, v in changes)
        if is_known and not _has_cycle(successors):
            return True
    return False


def _is_increment(column: str, value: Expression) -> bool:
    match value:
        case Binary("+", RowColumn(name), Constant(int() as amount)):
            return name == column and amount > 0
    return False


def _find_tested_literal(column: str, where: Expression | None) -> Constant | None:
    match where:
        case Binary("==", RowColumn(name), Constant() as literal) if name == column:
            return literal
        case Binary("and", left, right):
            return _find_tested_literal(column, left) or _find_tested_literal(column, right)
    return None
