"""A fixed or stored amount under the key of an entity, which each further input then skips.

An amount from a field needs no such pattern: two inputs that differ in it are a `key-collision`.
"""

from collections.abc import Iterator
from itertools import product

from retrycheck.analysis.amounts import has_amount
from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.lints.attempts import Attempt, StepInstance, iter_reached_sites
from retrycheck.lints.effects import get_deduplication_key
from retrycheck.lints.successors import has_outside_sender, list_callers
from retrycheck.lints.unwritten_rows import collect_shareable_fields
from retrycheck.lints.version_guards import is_column, list_guards
from retrycheck.model.expressions import Binary, Constant, InputField
from retrycheck.model.intent import NO_EFFECT
from retrycheck.model.steps import Call, Publish, Step, Update, Write
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_recurring_payments(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    operation, footprint = profile.service.operations[name], profile.footprints[name]
    for call in () if operation.poll else filter(is_marked_as_work, footprint.steps):
        if not isinstance(call, Call) or call.required or call.compensates:
            continue
        flow = profile.get_data_flow(name)
        sent = (
            operation.input.fields[field] for field in flow.collect_fields(call.values.values())
        )
        key = collect_shareable_fields(profile, name, get_deduplication_key(relations, call))
        if (
            key
            and all(type_.kind != "int" for type_ in sent)
            and has_amount(operation, profile.service.tables, flow, call)
            and not _is_due_once(relations, flow, key, set(operation.input.identity))
            and _reaches_undeclared_external(StepInstance(Attempt(relations, name), call))
            and not _forwards_identity(relations, profile, name, key)
        ):
            reason = (
                f"The key of {call.target} has only {', '.join(sorted(key))}, so a second input "
                "passes for a duplicate, and its amount is lost. Add the period or the identity to "
                "that key. If only the first input is meant to pay, give `idempotency` that `key`, "
                "or the external a `once_per` with those names."
            )
            yield Hazard(name, "owns_marks", call.target, reason)


def _reaches_undeclared_external(start: StepInstance) -> bool:
    """Tell whether `start` leads to a `by_key` external whose `once_per` has no names."""
    return any(
        isinstance(step, Call)
        and not step.calls_operation
        and attempt.relations.externals[step.target].idempotency == "by_key"
        and not isinstance(attempt.relations.effects.get(step.target, NO_EFFECT).once_per, tuple)
        for attempt, step in iter_reached_sites([start], lambda site: isinstance(site.step, Call))
    )


def _forwards_identity(
    relations: Relations, profile: ServiceProfile, name: str, key: set[str]
) -> bool:
    """Tell whether each sender in the model puts its own identity into `key`."""
    channel = profile.footprints[name].input_channel
    senders = [Attempt(relations, each) for each in list_callers(relations, channel)]
    is_closed = bool(senders) and not has_outside_sender(relations, channel)
    return is_closed and all(
        set(map(InputField, sender.operation.input.identity)).issubset(
            StepInstance(sender, send).map_values().get(field) for field in key
        )
        for sender in senders
        for send in sender.profile.footprints[sender.name].sends[channel]
    )


def _is_due_once(relations: Relations, flow: DataFlow, key: set[str], identity: set[str]) -> bool:
    """Tell whether the operation records under `key` that it is done, and nothing for a period.

    That record is a new row, a literal or a message. One for a period has a further field in its
    key, or advances a column to a field.
    """
    records = []
    for step in (each for each in flow.steps if isinstance(each, Write | Publish)):
        fields = flow.collect_fields(get_deduplication_key(relations, step))
        if fields - identity > key or (fields == key and _advances_column(flow, step)):
            return False
        records += [step] * (fields == key)
    return any(
        not isinstance(step, Update)
        or Constant in map(type, map(flow.resolve_binding, step.assignments.values()))
        for step in records
    )


def _advances_column(flow: DataFlow, step: Step) -> bool:
    """Tell whether `step` assigns a field to a column whose order a condition of it tests."""
    assignments = get_assignments(step) if isinstance(step, Write) else {}
    return any(
        is_column(side, column) and flow.collect_fields([value])
        for test in flow.iter_nodes(list_guards(flow, step))
        if isinstance(test, Binary) and test.operator in ("<", "<=", ">", ">=")
        for side, (column, value) in product((test.left, test.right), assignments.items())
    )
