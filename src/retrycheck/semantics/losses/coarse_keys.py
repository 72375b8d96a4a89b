"""The keys that deduplicate work, although two different inputs of the operation can share them."""

import re
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
)
from retrycheck.model.steps import Call, Insert, PrefixRead, Publish, Read, Step, Write
from retrycheck.plan.data_flows import DataFlow
from retrycheck.plan.footprints import compute_footprint, get_key
from retrycheck.plan.slices import Slice
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.providers import get_provider, list_working_steps
from retrycheck.semantics.losses.paths import simplify_expression
from retrycheck.semantics.losses.shared_marks import is_message_identifier
from retrycheck.semantics.properties.findings import Executable

# Such a field numbers the messages about one entity.
_MESSAGE_NUMBER = re.compile(
    r"attempt|retr(y|ies)|version|revision|offset|partition", re.IGNORECASE
)


class CoarseKey(NamedTuple):
    """The key of the step `step_index` lacks `omitted_fields` of the identity.

    Each input needs the steps `owed_indexes`, and those of `idle_indexes` if it does no other work.
    """

    step_index: int
    omitted_fields: tuple[str, ...]
    owed_indexes: tuple[int, ...]
    idle_indexes: tuple[int, ...]


def iter_coarse_keys(slice_: Slice) -> Iterator[CoarseKey]:
    operation = slice_.operation
    requirement = operation.requirements.get("idempotency")
    for step in compute_footprint(operation).steps:
        if not (isinstance(step, Insert | Call) and _can_deduplicate(slice_, step)):
            continue
        key = [simplify_expression(operation, part, {}) for part in step.key]
        fields = {part.name for part in key if isinstance(part, InputField)}
        omitted = tuple(name for name in operation.input.identity if name not in fields)
        is_declared = requirement is not None and fields.issuperset(requirement.key)
        is_fixed = all(isinstance(part, Constant | InputField) for part in key)
        if fields and omitted and is_fixed and not (is_declared or _has_token(slice_, fields)):
            flow = DataFlow(operation)
            candidate = _classify_work(slice_, flow, step, fields, omitted)
            if (candidate.owed_indexes or candidate.idle_indexes) and not _ends_join(flow, step):
                yield candidate


def _has_token(slice_: Slice, key_fields: set[str]) -> bool:
    """Tell whether a polled column, or the identifier of a message, tells the inputs apart."""
    if (poll := slice_.operation.poll) is not None:
        return not key_fields.issubset(slice_.tables[poll.table].key)
    return any(map(is_message_identifier, key_fields.difference(slice_.operation.input.identity)))


def _ends_join(flow: DataFlow, step: Step) -> bool:
    """Tell whether `step` depends on reading back a table that the attempt has written."""
    reads = (flow.steps[use.step_index] for use in flow.collect_uses(flow.list_conditions(step)))
    return any(
        isinstance(write, Write) and write.table == read.table
        for read in reads
        if isinstance(read, Read | PrefixRead)
        for write in flow.steps[: read.index]
    )


def _can_deduplicate(slice_: Slice, step: Insert | Call) -> bool:
    if isinstance(step, Call):
        return not step.calls_operation and get_provider(slice_, step).idempotency == "by_key"
    return step.on_conflict != "update" and slice_.tables[step.table].unique


def _classify_work(
    slice_: Slice,
    flow: DataFlow,
    keyed: Insert | Call,
    key_fields: set[str],
    omitted: tuple[str, ...],
) -> CoarseKey:
    """Inputs that differ only in the identifier of their message may well report one event."""
    entity_fields = {
        name
        for name in omitted
        if not (is_message_identifier(name) or _MESSAGE_NUMBER.search(name))
        if slice_.operation.input.fields[name].kind != "sequence"
    }
    stored_fields = flow.collect_fields(keyed.values.values() if isinstance(keyed, Insert) else ())
    if isinstance(keyed, Insert) and entity_fields & stored_fields and _is_tested(flow, keyed):
        # That row is a claim, which the first input is meant to win.
        entity_fields = set()
    is_partial_identity = not key_fields.isdisjoint(slice_.operation.input.identity)
    owed, idle = [], []
    for step in list_working_steps(slice_, slice_.operation):
        added = _collect_added_fields(flow, step)
        is_named = not entity_fields.isdisjoint(flow.collect_fields(_get_identity(slice_, step)))
        has_amount = _has_amount(slice_, flow, step)
        is_payment = has_amount and step is keyed and isinstance(step, Call)
        if step is keyed and isinstance(step, Insert):
            if not step.values:
                continue
            is_named = step.on_conflict == "ignore" and bool(entity_fields & stored_fields)
        if added & key_fields or (entity_fields and (added or is_named or is_payment)):
            owed.append(step.index)
        elif entity_fields and (has_amount or is_partial_identity):
            idle.append(step.index)
        if added & key_fields and isinstance(keyed, Call):
            owed.append(keyed.index)
    return CoarseKey(keyed.index, omitted, tuple(owed), tuple(idle))


def _is_tested(flow: DataFlow, insert: Insert) -> bool:
    """Tell whether the operation finds out if `insert` has stored its row."""
    reads = (step for step in flow.steps[insert.index :] if isinstance(step, Read))
    return insert.binding is not None or any(each.table == insert.table for each in reads)


def _get_identity(slice_: Slice, step: Executable) -> Iterable[Expression]:
    """Return what tells the work of `step` for one input from that for another."""
    if isinstance(step, Publish):
        return [step.values[name] for name in slice_.topics[step.topic].identity]
    if isinstance(step, Call) and step.calls_operation:
        return step.values.values()
    return get_key(step)


def _collect_added_fields(flow: DataFlow, step: Executable) -> set[str]:
    """Return the fields that `step` adds to a stored value, or subtracts from it."""
    sums = (
        node
        for node in flow.iter_nodes(get_updates(step).values())
        if isinstance(node, Binary) and node.operator in ("+", "-")
        if any(isinstance(each, RowColumn | BindingMember) for each in flow.iter_nodes([node]))
    )
    return flow.collect_fields(sums)


def _has_amount(slice_: Slice, flow: DataFlow, step: Executable) -> bool:
    """Tell whether `step` has an `int` field among its values, or is a call with any integer."""

    def is_amount(node: Expression) -> bool:
        if isinstance(node, InputField):
            return slice_.operation.input.fields[node.name].kind == "int"
        if not isinstance(step, Call):
            return False
        if isinstance(node, BindingMember):
            read = flow.find_definition(node.binding)
            columns = slice_.tables[read.table].columns if isinstance(read, Read) else {}
            is_int_column = node.member in columns and columns[node.member].kind == "int"
            return is_int_column or isinstance(read, PrefixRead)
        return isinstance(node, Constant) and type(node.value) is int

    return any(map(is_amount, flow.iter_nodes(getattr(step, "values", {}).values())))
