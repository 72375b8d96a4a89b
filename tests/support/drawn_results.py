"""Results that are drawn at random instead of computed, for tests of the planner alone."""

import random

from msgspec.structs import replace

from retrycheck.model.steps import Call, Publish, iter_steps
from retrycheck.premises.premises import filter_relevant_repeats
from retrycheck.schema.goals import StepReference
from retrycheck.schema.traces import Scenario, ScenarioInput, Segment, Symbol, Trace, Violation
from retrycheck.schema.values import compute_digest
from retrycheck.slices.results import Finding, LocalResult, create_unknown
from tests.support.executors import TaskExecutor

# The share of sends that a search repeats, and that a rule does.
REPEAT_RATES = (0.1, 0.7)


def draw_result(task_key, task, failure_rate, repeat_rates=REPEAT_RATES):
    rng, slice_ = random.Random(task_key), task.slice
    if rng.random() < (0.7 if slice_.goal.repeat_step else failure_rate):
        if rng.random() < 0.3:
            return create_unknown("absent_facts", "drawn")
        inputs = (ScenarioInput(slice_.operation.name, {"id": Symbol(0), "kind": "a"}),)
        violation = Violation("duplicate-work", "drawn")
        segment = Segment(slice_.goal, Trace(Scenario(inputs, {}), ()), (), (), (), violation)
        return LocalResult("disproven", "search", "drawn", findings=(Finding("must", segment),))
    sends = [
        StepReference(slice_.operation.name, step.index)
        for step in iter_steps(slice_.operation.steps)
        if isinstance(step, Publish) or (isinstance(step, Call) and step.calls_operation)
    ]
    repeat_rate = repeat_rates[task.use_rules]
    return LocalResult(
        "proven",
        "rule" if task.use_rules and rng.random() < 0.9 else "search",
        "drawn",
        consumed_facts=tuple(fact for fact in slice_.facts if rng.random() < 0.1),
        repeats=filter_relevant_repeats(slice_, [s for s in sends if rng.random() < repeat_rate]),
    )


class DrawingExecutor(TaskExecutor):
    """Records each task in `tasks`. Equal tasks get equal results in any checker version."""

    def __init__(self, failure_rate, repeat_rates=REPEAT_RATES):
        super().__init__(self)
        self.tasks = []
        self._rates = failure_rate, repeat_rates

    async def run_check(self, task_key, task):
        self.tasks.append(task)
        result = draw_result(compute_digest(task), task, *self._rates)
        # The pipeline accepts a proof by search only with the records of its tasks.
        return replace(result, method="rule") if result.verdict == "proven" else result
