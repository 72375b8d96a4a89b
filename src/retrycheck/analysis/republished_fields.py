"""The publishes of a subscriber that nothing but an inbox can stop."""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.footprints import get_key
from retrycheck.analysis.terms import Guard, StepGuards
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binary, Constant, Fresh, InputField
from retrycheck.model.steps import (
    Call,
    If,
    Insert,
    Lookup,
    Publish,
    Return,
    Step,
    Update,
    Write,
    get_step_target,
    iter_steps,
)


class Republication(NamedTuple):
    """A message with a new value in `field` leads to one of `topic` with one in `sent_field`.

    An empty field stands for any message. With `is_passed_on`, the two fields hold one value.
    The publish needs `guards` of the fields, and `other_tests` has the fields that a condition
    tests in another way. `terms` has the sent values that are a literal or a field.
    """

    field: str
    topic: str
    sent_field: str
    is_passed_on: bool
    guards: frozenset[Guard]
    other_tests: frozenset[str]
    terms: tuple[tuple[str, Constant | InputField], ...]


def iter_republications(operation: Operation, flow: DataFlow) -> Iterator[Republication]:
    """A publish that needs a fault, as that to a retry topic does, ends when the faults do."""
    handlers = (
        getattr(step, member, None) or ()
        for step in flow.steps
        for member in ("on_timeout", "on_error", "on_busy")
    )
    handled = {step.index for handler in handlers for step in iter_steps(handler)}
    for publish in (s for s in flow.steps if isinstance(s, Publish) and s.index not in handled):
        guards = _list_guards(flow, publish)
        values = {name: flow.resolve_binding(value) for name, value in publish.values.items()}
        fields = _list_admitted_fields(flow, guards, ["", *operation.input.fields])
        if not fields:
            continue
        required = StepGuards(operation, flow).get_guards(publish.index)
        tested = flow.collect_fields(step.condition for step in guards if isinstance(step, If))
        tested -= {guard.term.name for guard in required if isinstance(guard.term, InputField)}
        terms = tuple((n, v) for n, v in values.items() if isinstance(v, Constant | InputField))
        conditions = required, frozenset(tested), terms
        for field in fields:
            yield Republication(field, publish.topic, "", False, *conditions)
            for name, value in values.items():
                if isinstance(value, Fresh) or value == InputField(field):
                    yield Republication(
                        field, publish.topic, name, type(value) is not Fresh, *conditions
                    )


def list_relay_targets(flow: DataFlow) -> list[str]:
    """Return the topics to which a subscriber passes its message on.

    Beside other work, that is a publish of its fields which only an inbox can stop.
    """
    work = list(filter(is_marked_as_work, flow.steps))
    publishes = [step for step in work if isinstance(step, Publish)]
    is_only_work = len(publishes) == len(work)
    return [each.topic for each in publishes if is_only_work or _passes_fields(flow, each)]


def _passes_fields(flow: DataFlow, publish: Publish) -> bool:
    """A publish that depends on an update or a call reports that work, and is another message."""
    values, guards = (
        list(map(flow.resolve_binding, publish.values.values())),
        _list_guards(flow, publish),
    )
    return (
        all(isinstance(value, Constant | Fresh | InputField) for value in values)
        and not any(
            isinstance(step, Update | Call) and not step.bookkeeping
            for step in flow.list_dependencies(publish)
        )
        and bool(_list_admitted_fields(flow, guards, ["", *flow.collect_fields(values)]))
    )


def _list_guards(flow: DataFlow, publish: Publish) -> list[Step]:
    """Return each `if` of `publish` with its dependencies, and each insert that can fail it."""
    branches = (step for step in flow.list_dependencies(publish) if isinstance(step, If))
    tests = (step for branch in branches for step in (branch, *flow.list_dependencies(branch)))
    return [s for s in tests if not (isinstance(s, If) and _only_awaits_call(flow, s, publish))] + [
        step
        for step in flow.steps
        if isinstance(step, Insert) and step.on_conflict == "fail"
        if Fresh not in map(type, flow.iter_nodes(step.key))
        if step.index < publish.index or flow.share_transaction(step, publish)
    ]


def _only_awaits_call(flow: DataFlow, branch: If, publish: Publish) -> bool:
    """A `fail` on the answer of a call delays a message, and does not end it."""
    steps = list(iter_steps((branch,)))
    sources = {type(flow.steps[use.step_index]) for use in flow.collect_uses([branch.condition])}
    return sources == {Call} and publish not in steps and Return not in map(type, steps)


def _list_admitted_fields(flow: DataFlow, guards: list[Step], fields: list[str]) -> list[str]:
    """Return those of `fields` whose new value passes all of `guards`."""
    # Only what a turn of the cycle changes can end it.
    changed = {get_step_target(step) for step in flow.steps if isinstance(step, Write)}
    branches = [guard.condition for guard in guards if isinstance(guard, If)]
    tested = {use.step_index for use in flow.collect_uses(branches)}
    statements = [
        guard
        for guard in guards
        if get_step_target(guard) in changed
        or (guard.index in tested and isinstance(guard, Call | Lookup))
    ]
    for guard in statements:
        parts = list(map(flow.resolve_binding, get_key(guard)))
        fields = [field for field in fields if InputField(field) in parts]
    # A comparison of a field with a row can end the cycle.
    conditions = {guard.index: guard.condition for guard in guards if isinstance(guard, If)}
    nodes = flow.iter_nodes(conditions.values() if fields else ())
    comparisons = (n for n in nodes if isinstance(n, Binary) and n.operator not in ("and", "or"))
    can_end = any(flow.collect_fields([n]) and flow.collect_uses([n]) for n in comparisons)
    return [] if can_end else fields
