"""Publishes."""

from retrycheck.search.kernel.cells import KEY_ELEMENT, CellKind, find_cell
from retrycheck.search.kernel.machine import Machine, StepMark
from retrycheck.search.kernel.points import Point
from retrycheck.search.kernel.races.monitor import record_race_step
from retrycheck.search.kernel.terms import FALSE, NULL, TRUE, append_element
from retrycheck.search.kernel.transitions.counts import apply_increments, evaluate_counts
from retrycheck.search.kernel.transitions.expressions import evaluate_name
from retrycheck.search.kernel.transitions.monitors import (
    is_counted,
    record_execution,
    record_repeat,
    record_send,
    record_work,
)
from retrycheck.search.kernel.transitions.serialization import record_effect
from retrycheck.search.kernel.transitions.transition import (
    defer_effect,
    is_running,
    mark_step,
    read_cell,
    write_cell,
)
from retrycheck.search.kernel.values import resolve_name
from retrycheck.search.native.primitives import compiled


@compiled
def deliver_message(machine: Machine, step_index: int, message: int, increments: int) -> None:
    """Let a publish take effect. `message` is `NULL` if the topic is not tracked."""
    step, is_repeat = machine.model.steps[step_index], False
    if message != NULL:
        if not step.is_unrepeatable:
            cell_index = find_cell(machine.dictionary, resolve_name(machine, message, True))
            is_repeat = read_cell(machine, cell_index) == TRUE
            write_cell(machine, cell_index, TRUE)
        record_send(machine, step, message, KEY_ELEMENT)
        if machine.model.has_consumers:
            transition = machine.transition
            transition.sent_messages = append_element(
                machine.terms, transition.sent_messages, message
            )
    if not step.is_bookkeeping:
        if is_repeat:
            record_repeat(machine, step_index)
        else:
            apply_increments(machine, increments)
            record_work(machine, step_index, 0)
        record_execution(machine, step, False)


@compiled
def run_publish(machine: Machine, point: Point) -> None:
    step = machine.model.steps[point.step]
    name = evaluate_name(machine, CellKind.MESSAGE, step.target, point.values)
    if not is_running(machine):
        return
    mark_step(machine, point.step, StepMark.REACHED)
    record_race_step(machine, point, False)
    message = name if step.is_tracked else NULL
    increments = evaluate_counts(machine, step.counts)
    if not point.is_deferred:
        if not step.is_bookkeeping:
            record_effect(machine, step)
        deliver_message(machine, point.step, message, increments)
    elif step.is_tracked or is_counted(machine, step):
        defer_effect(machine, point.step, FALSE if increments == NULL else increments, message)
