"""The kernel's form of `semantics.continuations.ignored_messages`."""

from retrycheck.search.kernel.enums import Status
from retrycheck.search.kernel.machine import Machine, StepMark
from retrycheck.search.kernel.points import PointKind
from retrycheck.search.kernel.tables import NONE
from retrycheck.search.kernel.transitions.expressions import evaluate_condition
from retrycheck.search.kernel.transitions.transition import is_running, mark_step
from retrycheck.search.native.primitives import compiled


@compiled
def ignores_message(machine: Machine, operation_index: int, fields: int) -> bool:
    """The actor is the sender, whose `selection` holds `fields` during the tests."""
    points, operation = machine.model.points, machine.model.operations[operation_index]
    if not machine.model.is_composed or operation.start_counts != 0:
        return False
    selection, status = machine.actor.selection, machine.transition.status
    machine.actor.selection, machine.transition.status = fields, Status.RUNNING
    point = points[operation.entry_point]
    while point.kind == PointKind.BRANCH and point.is_silent and is_running(machine):
        is_taken = evaluate_condition(machine, point.expression)
        if is_running(machine):
            mark_step(machine, point.step, StepMark.IS_TRUE if is_taken else StepMark.IS_FALSE)
        point = points[point.next_point if is_taken else point.other_point]
    is_ignored = is_running(machine) and point.kind == PointKind.FINISH and point.values == 0
    machine.actor.selection, machine.transition.status = selection, status
    machine.transition.marked_step = NONE
    return is_ignored
