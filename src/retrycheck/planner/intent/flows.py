"""Decides `<flow>/invariants`."""

from retrycheck.model.escaping import quote_name
from retrycheck.planner.intent.searches import decide_by_search
from retrycheck.planner.intent.verdicts import IntentGoal, IntentVerdict, OpenQuestion
from retrycheck.planner.intent.views import RunView


def decide_flow(view: RunView, goal: IntentGoal) -> IntentVerdict:
    assert goal.flow is not None
    key = ", ".join(f"input.{name.upper()}" for name in goal.key)
    lines = (f"counts: {{{quote_name(f'{goal.name}.COUNTER')}: [{key}]}}",)
    questions = tuple(
        OpenQuestion(
            "uncounted-call",
            call.description,
            f"{goal.name} covers {external}, but the call in {call.operation} does not count.",
            lines,
        )
        for external in goal.flow.covers
        for call in view.list_calls(external)
        if call.is_written and goal.name not in call.counted_flows
    )
    steps = (*view.list_counted_steps(goal.name), *(question.step for question in questions))
    counts = {
        name: [c for c in view.get_profile(name).service.counts[name].counts if c.flow == goal.name]
        for name in {step.operation for step in view.list_counted_steps(goal.name)}
    }
    verdict = IntentVerdict(goal, steps, questions)
    return decide_by_search(view, verdict, counts, "no rule covers a flow")
