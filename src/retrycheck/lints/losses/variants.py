"""Variants of a slice whose baseline lacks a choice by which it could excuse any total.

A proof is checked again in each variant, for the choice that its baseline lacks:

- with the tested members of each call's result as fields, also for idempotency: take another
  result, which needs other work.
- without `retention`, also for idempotency, for initial rows and in a slice with a poller or a
  continuation: let the row expire before its work.
- with each poller preferred to another that selects the same rows: give the row to the poller that
  has less work.
- without the `abandoned` marks of continuations, if that adds a complete total: end every execution
  as abandoned.
"""

from collections.abc import Iterator
from itertools import permutations
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.lints.losses.fixed_paths import has_fixed_result
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expired,
    Expression,
    InputField,
    RowColumn,
    Unary,
)
from retrycheck.model.steps import (
    Call,
    Fail,
    Lookup,
    Return,
    Step,
    Update,
    Write,
    get_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.semantics.bounds.call_results import (
    can_repeat_values,
    list_consumers,
    list_result_members,
)
from retrycheck.semantics.bounds.generated_keys import add_input_fields
from retrycheck.semantics.properties.checks import build_checks, list_operations
from retrycheck.semantics.properties.partial_paths import (
    TRUE,
    Valuation,
    decide_condition,
    iter_valuations,
    substitute_variables,
)
from retrycheck.slices.slices import Slice


class Variant(NamedTuple):
    """`reason_template` has `{}` for the text of a violation.

    With `needs_new_total`, a violation counts only if the baseline of its scenario has a complete
    total that it lacks in the original slice.
    """

    slice: Slice
    reason_template: str
    needs_new_total: bool = False


def iter_variants(slice_: Slice) -> Iterator[Variant]:
    """Each kind of variant starts from the previous one, since two choices can excuse one loss."""
    if not build_checks(slice_).compares_totals:
        return
    if variant := _fix_call_results(slice_):
        yield variant
        slice_ = variant.slice
    if variant := _remove_retention(slice_):
        yield variant
        slice_ = variant.slice
    if slice_.goal.property != "recoverability":
        return
    yield from _iter_poller_priorities(slice_)
    if variant := _remove_abandonment(slice_):
        yield variant


def _replace_operations(slice_: Slice, operations: dict[str, Operation]) -> Slice:
    operation, *peers = (operations.get(each.name, each) for each in list_operations(slice_))
    return replace(slice_, operation=operation, peers=tuple(peers))


def fix_peer_results(slice_: Slice) -> Slice | None:
    """Turn the results of peers into fields, if every attempt gets the same ones."""
    members, consumers = list_result_members(slice_), list_consumers(slice_)
    is_exact = all(
        operation is not slice_.operation
        and operation.name not in consumers
        and has_fixed_result(slice_, operation, step)
        and set(step.key).issuperset(map(InputField, operation.input.identity))
        for operation in list_operations(slice_)
        for step in iter_steps(operation.steps)
        if isinstance(step, Call) and step.index in dict(members[operation.name])
    )
    variant = _fix_call_results(slice_) if is_exact else None
    if variant is None or variant.slice.operation.steps != slice_.operation.steps:
        return None
    return variant.slice


def _fix_call_results(slice_: Slice) -> Variant | None:
    """Turn the inspected members of results into fields, which the baseline cannot choose."""
    operations, consumers = list_operations(slice_), list_consumers(slice_)
    results = {each.name: list(_iter_result_fields(slice_, each)) for each in operations}
    if not any(results.values()):
        return None
    replaced = {}
    fields: dict[str, dict[str, FieldType]] = {}
    for operation in operations:
        message = operation.input
        values: dict[Expression, Expression] = {}
        if operation.name in consumers:
            # A row or a message gives all of its fields, so a string among them is the result.
            names = (*message.identity, *message.fields)
            strings = [n for n in names if message.fields[n].kind in ("string", "unique")][:1]
            values = {m: InputField(n) for m, _, _ in results[operation.name] for n in strings}
        else:
            values = {member: InputField(name) for member, name, _ in results[operation.name]}
            fields[operation.name] = {name: type_ for _, name, type_ in results[operation.name]}
        steps = substitute_variables(operation.steps, values)
        replaced[operation.name] = replace(operation, steps=steps)
    extended = add_input_fields([replaced[name] for name in fields], fields)
    return Variant(
        _replace_operations(slice_, replaced | {each.name: each for each in extended}),
        "If each call returns the same values in every attempt, this may happen: {}. To see the "
        "execution and its fix, take those values from fields of the input.",
    )


def _iter_result_fields(
    slice_: Slice, operation: Operation
) -> Iterator[tuple[BindingMember, str, FieldType]]:
    """Yield each inspected member, and the name and type of a field that no model can declare."""
    steps = {s.index: s for s in iter_steps(operation.steps) if isinstance(s, Call | Lookup)}
    members = [(steps[i].target, name) for i, name in list_result_members(slice_)[operation.name]]
    first_indexes: dict[object, int] = {}
    for step in steps.values():
        request = step.key or get_expressions(step)
        index = first_indexes.setdefault((step.target, request), step.index)
        type_ = FieldType("string" if can_repeat_values(slice_, step.target) else "unique")
        for target, name in members:
            if target == step.target and step.binding:
                field = f"{name} of step {index} of {operation.name}"
                yield BindingMember(step.binding, name), field, type_


def _remove_retention(slice_: Slice) -> Variant | None:
    """An initial row can expire before the operation starts, and any before a continuation does."""
    checks = build_checks(slice_)
    tables = {
        name: replace(table, retention=None)
        for name, table in slice_.tables.items()
        if table.retention is not None and (checks.consumers or name in checks.expiring_tables)
    }
    if not tables:
        return None
    return Variant(
        replace(slice_, tables=slice_.tables | tables),
        "While no row has expired, this may happen: {}. To see the execution and its fix, remove "
        f"`retention` from {', '.join(tables)}.",
    )


def _iter_poller_priorities(slice_: Slice) -> Iterator[Variant]:
    """Of two pollers that select one row, the baseline can run the one that has less work.

    A timer that only abandons needs neither variant, which a saga has for each phase. As the
    contender, it takes a row from the worker in no complete total. As the worker, it loses nothing
    that counts, once it has abandoned the checked input.
    """
    consumers = build_checks(slice_).consumers.values()
    for worker, contender in permutations(consumers, 2):
        own, other = worker.operation.poll, contender.operation.poll
        if not (own and other and own.table == other.table and worker.is_covered):
            continue
        if _only_abandons(contender.operation, worker.operation) or _only_abandons(
            worker.operation, slice_.operation
        ):
            continue
        is_selected = substitute_variables(own.where or TRUE, {Expired(): TRUE})
        overlap = Binary("and", other.where or TRUE, is_selected)
        valuations = iter_valuations([overlap], lambda _: True)
        if all(
            decide_condition(contender.operation, overlap, valuation) is False
            for valuation in valuations
        ):
            continue
        where = Binary("and", other.where or TRUE, Unary("not", is_selected))
        restricted = replace(contender.operation, poll=replace(other, where=where))
        yield Variant(
            _replace_operations(slice_, {restricted.name: restricted}),
            f"If {worker.operation.name} selects a row before {restricted.name} does, this may "
            f"happen: {{}}. To see the execution and its fix, remove {restricted.name}.",
        )


def _only_abandons(operation: Operation, poller: Operation) -> bool:
    """Tell whether each write of `operation` makes its own row meet `abandoned` of `poller`."""
    own, other = operation.poll, poller.poll
    if not (own and other and other.abandoned and own.table == other.table):
        return False
    writes = [step for step in iter_steps(operation.steps) if isinstance(step, Write)]
    return bool(writes) and all(
        isinstance(step, Update)
        and _names_selected_row(operation, step)
        and decide_condition(poller, other.abandoned, _map_assigned_literals(step))
        for step in writes
    )


def _names_selected_row(poller: Operation, step: Write) -> bool:
    """The identity of a poller begins with the key of its table."""
    key = tuple(map(InputField, poller.input.identity[: len(step.key)]))
    return poller.poll is not None and step.table == poller.poll.table and step.key == key


def _map_assigned_literals(step: Update) -> Valuation:
    items = step.assignments.items()
    return {RowColumn(name): value for name, value in items if isinstance(value, Constant)}


def _has_only_own_marks(slice_: Slice, continuations: list[Operation]) -> bool:
    """Tell whether the checked poller's input is abandoned whenever that of a continuation is."""
    if (own := slice_.operation.poll) is None:
        return False
    for operation in (slice_.operation, *continuations):
        poll = operation.poll
        if poll is None or poll.table != own.table or poll.abandoned not in (None, own.abandoned):
            return False
        for step in iter_steps(operation.steps):
            if isinstance(step, Return | Fail) and step.abandoned:
                return False
            if (
                isinstance(step, Write)
                and step.table == own.table
                and not _names_selected_row(operation, step)
            ):
                return False
    return True


def _remove_abandonment(slice_: Slice) -> Variant | None:
    """A continuation that abandons a row even without a fault exempts every loss before it."""

    def remove_mark(step: Step) -> Step:
        return replace(step, abandoned=False) if isinstance(step, Return | Fail) else step

    continuations = [peer for peer in slice_.peers if peer.name in slice_.continuations]
    if _has_only_own_marks(slice_, continuations):
        return None
    replaced = {}
    for peer in continuations:
        poll = peer.poll and replace(peer.poll, abandoned=None)
        unmarked = replace(peer, poll=poll, steps=map_steps(peer.steps, remove_mark))
        if unmarked != peer:
            replaced[peer.name] = unmarked
    if not replaced:
        return None
    return Variant(
        _replace_operations(slice_, replaced),
        "A run without faults also ends as `abandoned`, so that mark may hide this: {}. To see the "
        f"execution and its fix, remove the mark from {', '.join(replaced)}.",
        needs_new_total=True,
    )
