"""What a caller needs of its callees: whether it repeats its requests, and which locks it holds."""

import bisect
import functools
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.divergence import (
    can_bypass_step,
    collect_replayed_bindings,
    is_condition_stable,
)
from retrycheck.analysis.footprints import (
    Footprint,
    can_reach_end,
    collect_input_fields,
    is_input_function,
)
from retrycheck.model.declarations import External, Operation
from retrycheck.model.expressions import (
    Binary,
    Constant,
    Expression,
    InputField,
    RowColumn,
    iter_subexpressions,
)
from retrycheck.model.steps import (
    BLOCK_MEMBERS,
    Call,
    Fail,
    If,
    Lock,
    Return,
    Step,
    Transaction,
    Update,
    get_blocks,
    iter_steps,
)
from retrycheck.schema.facts import Fact
from retrycheck.slices.facts import add_facts
from retrycheck.slices.slices import Slice


class CalleeGroups(NamedTuple):
    """Whether an operation repeats each request until it returns, as far as its steps show.

    Of the `undecided` callees, `varying` holds those whose request is no function of the input.
    """

    repeated: frozenset[str]
    abandoned: frozenset[str]
    undecided: frozenset[str]
    varying: frozenset[str]


def group_callees(
    operation: Operation, footprint: Footprint, externals: Mapping[str, External]
) -> CalleeGroups:
    """Between the attempts of a poller, its row can change and can stop matching."""
    calls = [
        step
        for step in footprint.steps
        if isinstance(step, Call) and step.calls_operation and not step.bookkeeping
    ]
    abandoned = frozenset(
        call.target
        for call in calls
        if _can_finish(call.on_timeout) or _can_be_abandoned(call, operation, externals)
    )
    is_poller = operation.poll is not None
    fixed_fields = set(operation.input.identity if is_poller else operation.input.fields)
    varying = frozenset(
        call.target
        for call in calls
        if not all(map(is_input_function, call.values.values()))
        or not collect_input_fields(call.values.values()) <= fixed_fields
    )
    undecided = varying.union(c.target for c in calls if is_poller or _can_be_skipped(c, footprint))
    repeated = frozenset(call.target for call in calls) - undecided - abandoned
    return CalleeGroups(repeated, abandoned, undecided - abandoned, varying - abandoned)


def _can_finish(handler: tuple[Step, ...] | None) -> bool:
    return handler is not None and (
        can_reach_end(handler) or any(map(_settles_input, iter_steps(handler)))
    )


def _settles_input(step: Step) -> bool:
    return isinstance(step, Return) or (isinstance(step, Fail) and step.abandoned)


def _can_be_abandoned(call: Call, operation: Operation, externals: Mapping[str, External]) -> bool:
    """Tell whether an input can be abandoned after `call` has started, and before it has returned.

    No check of a marked slice shows that, since an abandoned input loses no work.
    """
    steps = tuple(iter_steps(operation.steps))
    exits = frozenset(s.index for s in steps if isinstance(s, Return | Fail) and s.abandoned)
    is_stable = functools.partial(is_condition_stable, collect_replayed_bindings(steps, externals))
    if exits and can_bypass_step(operation.steps, call, exits, is_stable):
        return True
    unanswered = (*steps[: call.index], *iter_steps(call.on_timeout or ()))
    return any(_can_abandon_row(step, operation) for step in unanswered)


def _can_abandon_row(step: Step, operation: Operation) -> bool:
    poll = operation.poll
    if not (poll and poll.abandoned and isinstance(step, Update) and step.table == poll.table):
        return False
    match poll.abandoned:
        case Binary("==", RowColumn(name), Constant() as literal):
            if isinstance(value := step.assignments.get(name), Constant):
                return value == literal
    return not {*map(RowColumn, step.assignments)}.isdisjoint(iter_subexpressions(poll.abandoned))


def _can_be_skipped(call: Call, footprint: Footprint) -> bool:
    """Tell whether one attempt of an input may reach `call` and another may finish without it."""
    for step in footprint.steps[: call.index]:
        nested = [inner for block in get_blocks(step) for inner in iter_steps(block)]
        if not any(inner is call or _settles_input(inner) for inner in nested):
            continue
        if isinstance(step, If):
            is_fixed = is_input_function(step.condition)
        elif isinstance(step, Lock):
            is_fixed = not _can_finish(step.on_busy)
        else:
            is_fixed = isinstance(step, Transaction) and not _can_finish(step.on_error)
        if not is_fixed:
            return True
    return False


def get_start_name(callee: str) -> str:
    """Return the external that stands for the start of `callee`. No model can declare it."""
    return callee.replace(".", "\0")


def _create_start_key(operation: Operation, call: Call) -> tuple[Expression, ...]:
    """Return the values of `call`, without `null` and optional fields if they hold the identity.

    The identity determines those. An external can ignore a key with a `null`, and a callee cannot.
    """
    values, message = tuple(call.values.values()), operation.input
    calls = [s for s in iter_steps(operation.steps) if getattr(s, "target", None) == call.target]
    identity = set(map(InputField, message.identity))
    if operation.poll is not None or len(calls) > 1 or not identity or not identity <= set(values):
        return values
    optional = {InputField(name) for name, type_ in message.fields.items() if type_.optional}
    omitted = {Constant(None), *optional} - identity
    return tuple(value for value in values if value not in omitted)


def mark_callee_starts(slice_: Slice, callees: frozenset[str]) -> Slice:
    """Precede each call of `callees` by a call of an external, whose key is the request.

    The new call stands for a callee that has begun, and the old one for a callee that has
    returned. So an abandoned request is lost work on the external or on the callee, and a request
    that changes between attempts is duplicate work on the external.
    """
    marked = [
        step.index
        for step in iter_steps(slice_.operation.steps)
        if isinstance(step, Call) and step.target in callees and not step.bookkeeping
    ]

    def shift_index(index: int) -> int:
        return index + bisect.bisect_right(marked, index)

    def iter_marked_steps(steps: tuple[Step, ...]) -> Iterator[Step]:
        for step in steps:
            changes: dict[str, Any] = {"index": shift_index(step.index)}
            if isinstance(step, Call) and step.index in marked:
                key = _create_start_key(slice_.operation, step)
                yield Call(changes["index"] - 1, get_start_name(step.target), key)
            for name in BLOCK_MEMBERS:
                if block := getattr(step, name, None):
                    changes[name] = tuple(iter_marked_steps(block))
            if compensated := getattr(step, "compensates", ()):
                changes["compensates"] = tuple(map(shift_index, compensated))
            yield replace(step, **changes)

    names = sorted(map(get_start_name, callees))
    slice_ = replace(
        slice_,
        operation=replace(slice_.operation, steps=tuple(iter_marked_steps(slice_.operation.steps))),
        externals=dict(
            sorted((slice_.externals | dict.fromkeys(names, External("by_key"))).items())
        ),
    )
    # No step observes the external, so a late start adds nothing to a start before a crash.
    return add_facts(slice_, (Fact(("externals", n, "late_calls"), "excluded") for n in names))
