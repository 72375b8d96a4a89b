"""Proves `once_per` for any bound: calls with equal values send one key, which is kept.

The rule `one-key` needs all of these:

- The external is `by_key`.
- Each part of each key is a literal, the value of a name, or an expression of those. If the names
  include the identity of the input, any of its fields will do, unless only a search can show that
  its senders keep identity.
- Two calls whose values can be equal build their keys alike.
- No sender or callee in the model makes such a value `null`. These are dependencies of the proof.
- With `retention`: one operation, which is no poller, makes the calls with equal values; the names
  include its identity; its `retry_window` is shorter; and no step of the model sends its input.
  Otherwise a second input, or a second send of that one, could arrive after the key has expired.
"""

import dataclasses
import itertools
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.key_patterns import format_key_literal
from retrycheck.model.expressions import Binary, Constant, Expression, InputField, Unary
from retrycheck.planner.intent.static_premises import collect_value_premises, decide_static_premises
from retrycheck.planner.intent.steps import ExternalCall
from retrycheck.planner.intent.verdicts import IntentVerdict
from retrycheck.planner.intent.views import RunView
from retrycheck.premises.premises import Premise, get_premise
from retrycheck.schema.facts import Fact
from retrycheck.slices.assumptions import ASSUMPTIONS, AssumptionCode
from retrycheck.slices.facts import sort_facts
from retrycheck.slices.results import LocalResult, create_unknown

RULE_NAME = "one-key"


class NamedCall(NamedTuple):
    """`values` stand for the names of `once_per`. None is `null` if `premises` hold."""

    call: ExternalCall
    values: tuple[Expression, ...]
    premises: frozenset[Premise]


class _KeyForm(NamedTuple):
    """`literals` has the text of each value that is a literal, and otherwise `None`.

    `parts` has, for each part of the key, the terms over the values and literals that equal it.
    """

    literals: tuple[str | None, ...]
    parts: tuple[frozenset[str], ...]

    def can_equal(self, other: "_KeyForm") -> bool:
        pairs = zip(self.literals, other.literals, strict=True)
        return all(None in pair or pair[0] == pair[1] for pair in pairs)

    def has_key_of(self, other: "_KeyForm") -> bool:
        """Tell whether the two keys are equal whenever the values are."""
        pairs = itertools.zip_longest(self.parts, other.parts, fillvalue=frozenset[str]())
        return bool(self.parts) and all(own & others for own, others in pairs)


def prove_by_one_key(
    view: RunView, verdict: IntentVerdict, calls: Sequence[NamedCall]
) -> IntentVerdict | str:
    """Return `verdict` with a result, or else a clause that says why the rule does not apply."""
    goal, external = verdict.goal, verdict.goal.external
    assert external is not None
    if calls and external.idempotency != "by_key":
        return f"{goal.name} is not `by_key`"
    names, operations = ", ".join(goal.key), dict[_KeyForm, dict[str, None]]()
    premises = set[Premise]().union(*(named.premises for named in calls))
    for named in calls:
        operations.setdefault(_describe_key(view, named, premises), {})[named.call.operation] = None
    for form in operations:
        if not form.has_key_of(form):
            return f"the key in {min(operations[form])} does not follow from {names} alone"
    for first, second in itertools.combinations_with_replacement(operations, 2):
        senders = " and ".join(list(operations[first] | operations[second])[:2])
        if first.can_equal(second) and not first.has_key_of(second):
            return f"two calls in {senders} send different keys for one {names}"
        is_shared = len(operations[first] | operations[second]) > 1
        if external.retention is not None and first.can_equal(second) and is_shared:
            return f"the key can expire between the calls of {senders}"
    facts, missing_paths = set[Fact](), set()
    for named in calls if external.retention is not None else ():
        plan, name = view.get_plan(named.call.operation), named.call.operation
        if _locate_identity(view, named) is None:
            return f"the key can expire between two inputs of {name} with one {names}"
        if sender_names := view.list_senders(plan.profile.footprints[name].input_channel):
            return f"the key can expire between two sends of {sender_names[0]} to {name}"
        path = ("operations", name, "retry_window")
        if (window := plan.context.facts.get(path)) is None:
            missing_paths.add(path)
        elif not isinstance(window, int) or window >= (external.retention or 0):
            return f"the key can expire within the `retry_window` of {name}"
        else:
            facts.add(Fact(path, window))
    if missing_paths:
        reason = f"It holds if each `retry_window` is shorter than the `retention` of {goal.name}."
        result = replace(
            create_unknown("absent_facts", reason), missing_facts=tuple(sorted(missing_paths))
        )
        return dataclasses.replace(verdict, result=result)
    codes: list[AssumptionCode] = ["outside-senders"] if premises or facts else []
    codes += ["kept-keys"] if calls and external.retention is None else []
    reason = f"All calls with one {names} send {goal.name} one key, so only the first does work."
    result = LocalResult(
        "proven",
        "rule",
        reason if calls else f"No step calls {goal.name}.",
        rule=RULE_NAME,
        consumed_facts=sort_facts(facts),
        assumptions=tuple(sorted(ASSUMPTIONS[code] for code in codes)),
    )
    if (statuses := decide_static_premises(view, premises)) is None:
        return f"only a search of the senders can show that one {names} determines the key"
    return dataclasses.replace(verdict, result=result, premises=statuses)


def _describe_key(view: RunView, named: NamedCall, premises: set[Premise]) -> _KeyForm:
    """Add to `premises` what makes the identity of an input determine its other fields."""
    name, plan = named.call.operation, view.get_plan(named.call.operation)
    flow, channel = plan.profile.get_data_flow(name), plan.profile.footprints[name].input_channel
    identity = _locate_identity(view, named)
    values = [flow.resolve_operand(value) for value in named.values]
    literals = tuple(format_key_literal(v.value) if type(v) is Constant else None for v in values)

    def collect_terms(expression: Expression) -> set[str]:
        resolved = flow.resolve_operand(expression)
        pairs = enumerate(zip(named.values, values, strict=True))
        terms = {f"${i}" for i, pair in pairs if repr(resolved) in map(repr, pair)}
        match resolved:
            case Constant(value) if value is not None:
                terms.add(repr(value))
            case InputField(field) if identity is not None and not terms:
                if (needed := collect_value_premises(plan, named.call, resolved)) is not None:
                    premises.update(needed, [get_premise("keeps_identity", channel, field)])
                    terms.add(repr((channel, identity, field)))
            case Unary(operator, operand):
                terms.update(f"({operator} {term})" for term in sorted(collect_terms(operand))[:1])
            case Binary(operator, left, right):
                operands = (sorted(collect_terms(side))[:1] for side in (left, right))
                terms.update(f"({a} {operator} {b})" for a, b in itertools.product(*operands))
        return terms

    return _KeyForm(literals, tuple(frozenset(collect_terms(p)) for p in named.call.step.key))


def _locate_identity(view: RunView, named: NamedCall) -> tuple[int, ...] | None:
    """Return the index of the value that each identity field is, so equal values are one input.

    A poller has no such indexes, as a row can change or return under one identity.
    """
    name, profile = named.call.operation, view.get_profile(named.call.operation)
    operation = profile.service.operations[name]
    values = list(map(profile.get_data_flow(name).resolve_operand, named.values))
    fields = list(map(InputField, operation.input.identity))
    if operation.poll is not None or not all(field in values for field in fields):
        return None
    return tuple(map(values.index, fields))
