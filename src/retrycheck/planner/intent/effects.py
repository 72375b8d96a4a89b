"""Decides `<external>/once_per`."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from retrycheck.analysis.counter_limits import list_counter_limits
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.model.effect_values import get_effect_values
from retrycheck.model.escaping import quote_name
from retrycheck.model.expressions import BindingMember, Expression, Fresh, InputField
from retrycheck.model.intent import NO_COUNTS, Count
from retrycheck.model.lists import get_scalar_fields
from retrycheck.model.steps import Call
from retrycheck.planner.intent.composition import EFFECT_COUNTER
from retrycheck.planner.intent.key_rule import NamedCall, prove_by_one_key
from retrycheck.planner.intent.searches import decide_by_search, try_search
from retrycheck.planner.intent.static_premises import collect_value_premises
from retrycheck.planner.intent.steps import ExternalCall, digest_expressions
from retrycheck.planner.intent.verdicts import IntentGoal, IntentVerdict, OpenQuestion
from retrycheck.planner.intent.views import RunView
from retrycheck.slices.slices import UNDONE_COUNTER


def ask_for_declaration(view: RunView, goal: IntentGoal) -> IntentVerdict | None:
    """Return `None` if each call of the external that is work has a flow that answers for it."""
    calls = [c for c in view.list_calls(goal.name) if c.is_written and not c.step.bookkeeping]
    if not (calls := [call for call in calls if not _is_covered(view, goal, call)]):
        return None
    lines = _suggest_declaration(view, goal.name, calls)
    names = " or ".join(goal.covering_flows)
    remark = f" {names} needs an upper limit on what the call counts for one entity, such as "
    remark += "`row.COUNTER <= 1`."
    remark = f" The flow{remark}" * bool(names)
    questions = (
        OpenQuestion(
            "undeclared-effect",
            call.description,
            f"{call.operation} calls {goal.name}, which does not say what must happen only once."
            + remark,
            lines,
        )
        for call in calls
    )
    return IntentVerdict(goal, tuple(call.description for call in calls), tuple(questions))


def _is_covered(view: RunView, goal: IntentGoal, call: ExternalCall) -> bool:
    """A flow asks for a call that does not count. Otherwise a repeat must be able to break one."""
    if not call.counted_flows.issuperset(goal.covering_flows):
        return True
    counts = view.get_profile(call.operation).service.counts.get(call.operation, NO_COUNTS).counts
    return any(
        limit.is_approached_by(count)
        for name, flow in goal.covering_flows.items()
        for limit in list_counter_limits((*flow.invariant, *flow.final_state), flow.before)
        for count in counts
        if (count.index, count.flow) == (call.step.index, name)
        if not any(_identifies_message(view, call, part) for part in count.key)
    )


def _identifies_message(view: RunView, call: ExternalCall, value: Expression) -> bool:
    profile = view.get_profile(call.operation)
    fields = profile.service.operations[call.operation].input.fields
    resolved = profile.get_data_flow(call.operation).resolve_operand(value)
    return isinstance(resolved, InputField) and fields[resolved.name].is_message_identifier


def decide_once_per(view: RunView, goal: IntentGoal) -> IntentVerdict:
    steps, named_calls, questions = [], [], []
    for call in view.list_calls(goal.name):
        profile, name = view.get_profile(call.operation), call.operation
        flow, fields = profile.get_data_flow(name), profile.service.operations[name].input.fields
        counts = profile.service.counts.get(name, NO_COUNTS)
        values = get_effect_values(fields, counts, call.step, goal.key)
        if call.is_written:
            digests = (digest_expressions(flow, filter(None, values)),)
            defaults = get_effect_values(fields, NO_COUNTS, call.step, goal.key)
            overrides_count = None not in defaults and list(defaults) != list(values)
            steps.append(replace(call.description, counts=digests, overrides_count=overrides_count))
        if isinstance(named := _name_call(view, call, goal.key, values), NamedCall):
            named_calls.append(named)
        elif call.is_written:
            key = ", ".join(f"input.{part.upper()}" for part in goal.key)
            lines = (f"counts: {{{quote_name(goal.name)}: [{key}]}}",)
            reason = f"The call of {goal.name} in {call.operation} {named}."
            questions.append(OpenQuestion("unnamed-effect", call.description, reason, lines))
    verdict = IntentVerdict(goal, tuple(steps), tuple(questions))
    proof = prove_by_one_key(view, verdict, named_calls)
    is_blocked = isinstance(proof, IntentVerdict) and any(
        s.blocker for s in proof.premises.values()
    )
    if isinstance(proof, IntentVerdict) and (questions or (goal.use_rules and not is_blocked)):
        return proof
    step_counts = defaultdict[str, list[Count]](list)
    for call, parts, _ in named_calls:
        counts_of_call = [Count(call.step.index, goal.name, EFFECT_COUNTER, parts)]
        counts_of_call += (
            Count(step.index, goal.name, UNDONE_COUNTER, parts)
            for step in view.get_profile(call.operation).footprints[call.operation].steps
            if call.step.index in getattr(step, "compensates", ())
        )
        step_counts[call.operation] += counts_of_call
    if isinstance(proof, str):
        return decide_by_search(view, verdict, step_counts, proof)
    return try_search(view, verdict, step_counts) or proof


def _name_call(
    view: RunView, call: ExternalCall, names: Sequence[str], values: Sequence[Expression | None]
) -> NamedCall | str:
    """Return the call with its values, or else a clause that says why it has none."""
    plan = view.get_plan(call.operation)
    flow = plan.profile.get_data_flow(call.operation)
    premises = set()
    for name, value in zip(names, values, strict=True):
        if value is None:
            return f"has no {name}, neither in its `values` nor in its input"
        if _is_generated(view, call.operation, flow, value):
            return f"has a {name} that each attempt generates anew"
        if _identifies_message(view, call, value):
            return f"has a {name} of the namespace `messages`, which identifies no entity"
        needed = collect_value_premises(plan, call, value)
        if needed is None:
            return f"has a {name} that can be null"
        premises |= needed
    return NamedCall(call, tuple(filter(None, values)), frozenset(premises))


def _is_generated(view: RunView, operation: str, flow: DataFlow, value: Expression) -> bool:
    """Tell whether `value` has `fresh()`, or a result that no external stores."""
    externals = view.get_plan(operation).context.externals
    for node in flow.iter_nodes([value]):
        if isinstance(node, Fresh):
            return True
        is_result = isinstance(node, BindingMember) and node.member != "outcome"
        for use in flow.collect_uses([node]) if is_result else ():
            step = flow.steps[use.step_index]
            if isinstance(step, Call) and not step.calls_operation:
                idempotency = externals[step.target].idempotency
                if idempotency == "none" or (idempotency == "by_key" and not step.key):
                    return True
    return False


def _suggest_declaration(
    view: RunView, external: str, calls: list[ExternalCall]
) -> tuple[str, ...]:
    """Name a field only if no other could be the entity, since a wrong name proves a repeat."""
    operations = [view.get_profile(c.operation).service.operations[c.operation] for c in calls]
    candidates = [
        [
            name
            for name, type_ in get_scalar_fields(operation.input).items()
            if type_.kind in ("string", "int")
            and not (type_.optional or type_.is_message_identifier)
            if type_.kind == "string" or name in operation.input.identity or type_.namespace
        ]
        for operation in operations
    ]
    identities = {name for operation in operations for name in operation.input.identity}
    shared = [name for name in candidates[0] if all(name in own for own in candidates)]
    names = [
        f"[{name}]" if name == "step" else name
        for name in sorted(shared, key=lambda name: (name in identities, name))
    ]
    if len(names) == 1 and all(len(own) == 1 for own in candidates):
        line = f"{names[0]}  # if that is the business entity, or else step"
    elif names:
        line = f"ENTITY  # the business entity, such as {' or '.join(names[:3])}, or else step"
    else:
        line = "ENTITY  # names, which `counts` gives each call, or else step"
    return "externals:", f"  {quote_name(external)}:", f"    once_per: {line}"
