"""In a composition, a subscriber that only tests the fields of a message gets no input for it.

Such an input has no effect, and can be settled at once without a fault. But on a topic with several
types of message, each pair of a message and a subscriber would double the states.
"""

from collections.abc import Mapping

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Exists
from retrycheck.model.steps import Step
from retrycheck.semantics.execution.evaluation import Evaluator
from retrycheck.semantics.execution.program import Branch, Finish, Variable, is_silent
from retrycheck.semantics.execution.transition import AttemptFailedError, Transition
from retrycheck.semantics.execution.values import Datum, convert_sample
from retrycheck.semantics.properties.monitors import Monitor
from retrycheck.semantics.properties.needed_marks import Mark


class _MessageEvaluator(Evaluator):
    """Evaluates a test that precedes every other step, so each binding is still `null`."""

    def __init__(self, transition: Transition, step: Step, fields: Mapping[str, Datum]) -> None:
        super().__init__(transition, Monitor(transition.context, transition.context.masks), step)
        self._fields = fields

    def read_field(self, name: str) -> Datum:
        return self._fields[name]

    def read_variable(self, variable: Variable) -> Datum:
        return convert_sample(False) if isinstance(variable, Exists) else None


def ignores_message(
    transition: Transition, subscriber: Operation, fields: Mapping[str, Datum]
) -> bool:
    """Also mark the tests as reached."""
    context, composition = transition.context, transition.context.slice.composition
    if composition is None or subscriber.name in composition.start_counts:
        return False
    program = context.get_program(subscriber.name)
    point = program.points[program.entry_point]
    while isinstance(point, Branch) and is_silent(point):
        evaluator = _MessageEvaluator(transition, point.step, fields)
        try:
            is_taken = evaluator.evaluate_condition(point.step.condition)
        except AttemptFailedError:
            return False
        transition.add_mark(
            Mark(subscriber.name, point.step.index, "true" if is_taken else "false")
        )
        point = program.points[point.then_point if is_taken else point.else_point]
    return isinstance(point, Finish) and not point.step.values
