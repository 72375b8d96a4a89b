"""Publishes."""

from retrycheck.model.steps import Publish
from retrycheck.semantics.execution.counts import apply_increments, evaluate_counts
from retrycheck.semantics.execution.evaluation import Evaluator
from retrycheck.semantics.execution.notes import PublishNote
from retrycheck.semantics.execution.program import Emit
from retrycheck.semantics.execution.state import Increment, PendingEffect, SentMessage
from retrycheck.semantics.execution.transition import Transition
from retrycheck.semantics.execution.values import Data
from retrycheck.semantics.properties.monitors import Monitor


def run_publish(transition: Transition, monitor: Monitor, point: Emit) -> None:
    step = point.step
    evaluator = Evaluator(transition, monitor, step)
    values = evaluator.evaluate_all(step.values.values())
    increments = evaluate_counts(evaluator, step.counts)
    transition.mark_reached(step)
    monitor.record_step(transition, step)
    if not point.is_deferred:
        if not step.bookkeeping:
            monitor.record_effect(transition, step)
        deliver_message(transition, monitor, step, values, increments)
        return
    transition.notes.append(PublishNote(step, values, "deferred"))
    is_tracked = step.topic in transition.context.checks.tracked_topics
    if is_tracked or transition.is_counted(step):
        message = SentMessage(step.topic, values) if is_tracked else None
        effect = PendingEffect(step.index, False, message, increments=increments)
        transition.update_transaction(effects=(*transition.attempt.transaction.effects, effect))


def deliver_message(
    transition: Transition,
    monitor: Monitor,
    step: Publish,
    values: Data | None,
    increments: tuple[Increment, ...],
) -> None:
    """Let a publish take effect. `values` may be `None` if the topic is not tracked."""
    is_repeat = False
    if values is not None and step.topic in transition.context.checks.tracked_topics:
        message = SentMessage(step.topic, values)
        is_repeat = message in transition.state.messages
        monitor.record_send(transition, step, tuple(zip(step.values, values, strict=True)))
        transition.update_state(messages=transition.state.messages | {message})
    transition.notes.append(PublishNote(step, values, "repeated" if is_repeat else "published"))
    if step.bookkeeping:
        return
    if is_repeat:
        transition.mark_repeated(step)
        monitor.record_repeat(transition, step)
    else:
        apply_increments(transition, step.index, increments)
        monitor.record_work(transition, step, None)
    monitor.record_execution(transition, step, is_refused=False)
