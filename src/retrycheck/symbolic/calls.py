"""The symbolic evaluation of calls: the send, the reply and the call faults."""

from collections.abc import Callable
from functools import partial

from retrycheck.model.declarations import External
from retrycheck.model.expressions import Exists
from retrycheck.model.steps import Call, Lock, Lookup
from retrycheck.semantics.execution.flatten import OUTCOME_MEMBER, convert_lookup
from retrycheck.semantics.execution.providers import get_provider, get_status, is_keyed_call
from retrycheck.semantics.properties.labels import TIMEOUT_OUTCOME
from retrycheck.symbolic.control import Control
from retrycheck.symbolic.expressions import StepEvaluator
from retrycheck.symbolic.records import Send, Site
from retrycheck.symbolic.terms import FALSE, TRUE, Term, convert_bool
from retrycheck.symbolic.values import (
    NULL,
    Key,
    NamedValues,
    SymbolicValue,
    wrap_condition,
    wrap_term,
)


def is_key_used(control: Control, step: Call | Lock, key: Key, round_index: int = 0) -> Term:
    """Return whether a provider or a lock sees `key`, which may contain `null`."""
    terms = control.terms
    has_null = terms.has_null(key)
    if len(key) < 2:
        return -has_null
    is_used = terms.conjoin(control.is_reached(), has_null)
    is_ignored = control.choose_flag(step, "ignores_null_key", is_used, round_index)
    return -terms.conjoin(has_null, is_ignored)


def run_call(
    control: Control, source: Call | Lookup, run_timeout_handler: Callable[[], None]
) -> None:
    step = convert_lookup(source) if isinstance(source, Lookup) else source
    terms, evaluator = control.terms, StepEvaluator(control, step)
    key, values = evaluator.evaluate_key(step.key), evaluator.evaluate_named(step.values)
    control.fail_if(evaluator.has_error())
    key = tuple(values.values()) if step.calls_operation else key
    resend_limit = control.environment.get_resend_limit(step) if step.retry else 0
    members, path = control.get_members(step.binding), control.path
    is_current, is_timed_out = TRUE, FALSE
    for round_index in range(1 + resend_limit):
        control.path = terms.conjoin(path, is_current)
        send, get_member = _send_call(control, source, step, round_index, key, values)
        _receive_reply(control, send, can_resend=round_index < resend_limit)
        is_last_timeout = terms.conjoin(send.is_timed_out, -send.is_resent)
        is_timed_out = terms.select(is_current, is_last_timeout, is_timed_out)
        for name, node in members.items():
            earlier = control.bindings.get(node, NULL)
            value = _convert_outcome(send) if name == OUTCOME_MEMBER else get_member(name)
            control.bindings[node] = terms.select_value(is_current, value, earlier)
        if send.is_lookup and step.binding is not None:
            is_found = wrap_condition(
                -terms.disjoin(send.is_timed_out, terms.is_null(send.outcome))
            )
            earlier = control.bindings.get(Exists(step.binding), NULL)
            control.bindings[Exists(step.binding)] = terms.select_value(
                is_current, is_found, earlier
            )
        is_current = terms.conjoin(is_current, send.is_resent)
        if is_current == FALSE:
            break
    control.path = path

    def handle_timeout() -> None:
        for name, node in members.items():
            outcome = TIMEOUT_OUTCOME if name == OUTCOME_MEMBER else None
            control.bindings[node] = terms.create_literal(outcome)
        run_timeout_handler()

    if step.on_timeout is None:
        control.fail_if(is_timed_out)
    else:
        control.run_branches(is_timed_out, handle_timeout, lambda: None)


def _convert_outcome(send: Send) -> SymbolicValue:
    """Return the status that `send.outcome` stands for."""
    terms, status = send.event.run.terms, send.outcome
    for outcome in send.provider.failed_outcomes:
        if (name := get_status(send.step, outcome)) != outcome:
            is_outcome = terms.equate_values(send.outcome, terms.create_literal(outcome))
            status = terms.select_value(is_outcome, terms.create_literal(name), status)
    return status


def _send_call(
    control: Control,
    source: Call | Lookup,
    step: Call,
    round_index: int,
    key: Key,
    values: NamedValues,
) -> tuple[Send, Callable[[str], SymbolicValue]]:
    """Return the round, and a function for the members that its reply binds."""
    terms, provider = control.terms, get_provider(control.slice, step)
    if is_lookup := isinstance(source, Lookup):
        provider = External("read_only", provider.outcomes)
    control.offer_disconnection(step, 2 * round_index)
    has_key = convert_bool(is_keyed_call(control.slice, step) and not is_lookup)
    if has_key == TRUE and not step.calls_operation:
        has_key = is_key_used(control, step, key, round_index)
    event = control.add_waiting_event(step, "send", round_index)
    control.add_visit(step, event.condition)
    choose_flag = partial(control.choose_flag, source, round_index=round_index)
    is_transient, transient_outcome = FALSE, NULL
    if provider.transient_outcomes:
        is_transient = choose_flag("is_transient", event.condition)
    if is_transient != FALSE:
        event.choices["transient_outcome"] = control.environment.choose_outcome(
            Site(step.index, "transient_outcome", round_index),
            terms.conjoin(event.condition, is_transient),
            provider.transient_outcomes,
        )
        transient_outcome = wrap_term("Text", event.choices["transient_outcome"])
    is_lost = terms.conjoin(-is_transient, choose_flag("is_lost", event.condition))
    is_reply_lost = terms.conjoin(-is_transient, choose_flag("is_reply_lost", event.condition))
    is_timed_out = terms.disjoin(is_lost, is_reply_lost)
    is_delivered = terms.conjoin(event.condition, -is_transient, -is_lost)
    send = Send(
        step,
        provider,
        event,
        key,
        has_key,
        values,
        is_transient,
        is_lost,
        is_timed_out,
        is_delivered,
        is_lookup,
    )
    answer = send.answer = control.environment.answer_call(send)
    send.is_applied = terms.conjoin(is_delivered, -answer.is_repeat)
    fails_mismatch = choose_flag("fails_mismatch", terms.conjoin(is_delivered, answer.is_mismatch))
    send.is_refused = terms.conjoin(answer.is_mismatch, fails_mismatch, -is_transient, -is_lost)

    def get_member(name: str) -> SymbolicValue:
        is_outcome, value = name == OUTCOME_MEMBER, answer.get_member(name)
        if provider.on_duplicate is not None and provider.idempotency == "by_key":
            duplicate = terms.create_literal(provider.on_duplicate if is_outcome else None)
            value = terms.select_value(answer.is_repeat, duplicate, value)
        return terms.select_value(is_transient, transient_outcome if is_outcome else NULL, value)

    send.outcome = get_member(OUTCOME_MEMBER)
    control.run.sends.append(send)
    control.offer_crash(event)
    return send, get_member


def _receive_reply(control: Control, send: Send, can_resend: bool) -> None:
    terms, step, round_index = control.terms, send.step, send.event.site.round
    if can_resend:
        is_used = terms.conjoin(control.is_reached(), send.is_timed_out)
        is_chosen = control.choose_flag(step, "is_resent", is_used, round_index)
        send.is_resent = terms.conjoin(send.is_timed_out, is_chosen)
    control.offer_disconnection(step, 2 * round_index + 1)
    is_handled = send.is_resent if step.on_timeout is None else TRUE
    guard = terms.disjoin(-send.is_timed_out, is_handled)
    send.reply = control.add_event(step, "reply", guard, round_index)
    control.fail_if(terms.conjoin(-send.is_timed_out, send.is_refused), send.reply)
    control.offer_crash(send.reply)
