"""Disables the guards and provider keys of a composed slice, and keeps its prerequisites.

A guard protects a count because an earlier write has taken effect, and a provider key because an
earlier call has stored it. Here each write can be lost although it reports its match, and each call
can omit its key. That defeats every guard. But no lost write creates the row or the status that a
step needs, so the step still needs the roots that set those up.
"""

from msgspec.structs import replace

from retrycheck.model.declarations import Operation
from retrycheck.model.rewriting import NO_INDEX, expand_steps, renumber_steps
from retrycheck.model.steps import Call, Delete, If, Insert, Step, Update, Write, iter_steps
from retrycheck.planner.intent.data_conditions import create_choice_test
from retrycheck.planner.intent.shared_quantities import COUNT_ASSIGNMENTS, add_count_column
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.slices import INTERNAL_TARGETS, ORACLE, Slice


def disable_guards(slice_: Slice) -> Slice:
    """The result has every execution of `slice_`, with other indexes of steps."""
    operations = list_operations(slice_)
    steps = (step for operation in operations for step in iter_steps(operation.steps))
    counted_tables = {step.table for step in steps if isinstance(step, Write) and step.counts}
    tables = {name: add_count_column(slice_.tables[name]) for name in counted_tables}
    first, *peers = map(_convert_operation, operations)
    externals = slice_.externals | {ORACLE: INTERNAL_TARGETS[ORACLE]}
    return replace(
        slice_,
        operation=first,
        peers=tuple(peers),
        tables=slice_.tables | tables,
        externals=dict(sorted(externals.items())),
    )


def _convert_operation(operation: Operation) -> Operation:
    return replace(operation, steps=renumber_steps(expand_steps(operation.steps, _expand_step))[0])


def _expand_step(step: Step) -> tuple[Step, ...]:
    if isinstance(step, Call) and step.key and step.target not in INTERNAL_TARGETS:
        return _choose_steps(step, (replace(step, key=()),), (step,))
    if not isinstance(step, Write):
        return (step,)
    assignments = COUNT_ASSIGNMENTS if step.counts else {}
    if isinstance(step, Insert):
        undo = _choose_steps(step, (Delete(NO_INDEX, step.table, step.key),), ())
        if step.on_conflict != "update":
            return (step, *undo)
        return (*_choose_steps(step, (replace(step, assignments=assignments),), (step,)), *undo)
    lost = Update(
        NO_INDEX, step.table, step.key, assignments, step.where, step.binding, counts=step.counts
    )
    return _choose_steps(step, (lost,), (step,))


def _choose_steps(
    step: Step, first: tuple[Step, ...], second: tuple[Step, ...]
) -> tuple[Step, ...]:
    name = f"{ORACLE} guard {step.index}"
    return Call(NO_INDEX, ORACLE, binding=name), If(
        NO_INDEX, create_choice_test(name), first, second
    )
