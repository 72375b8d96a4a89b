"""Shows the rules that the handlers of two types of one channel never have one identity.

The rules take any two fields for possibly equal, and two different literals for different. So each
key that holds the identity of such a handler gets its type as a further part. That separates only
keys which differ in any case, so the slice keeps its executions.
"""

from collections import defaultdict
from collections.abc import Mapping
from itertools import combinations
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Constant, Expression, InputField
from retrycheck.model.steps import (
    Call,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Step,
    TableStatement,
    iter_steps,
    map_steps,
)
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.slices.slices import Slice

# No model can declare this column or field.
_TYPE_PART = "\0type"

# The kind and the name of what a key identifies a part of.
_Target = tuple[str, str]


class _Access(NamedTuple):
    """`parts` has the parts of a key by position, or the values of a message by name."""

    operation: Operation
    parts: Mapping[object, Expression]


def separate_type_keys(slice_: Slice) -> Slice:
    if sum(bool(each.input.identity_scope) for each in (slice_.operation, *slice_.peers)) < 2:
        return slice_
    # In this order, the slices of all handlers of one operation share an entry of the memo.
    members = sorted((slice_.operation, *slice_.peers), key=lambda each: each.name)
    converted, names = _separate_operations(*members)
    operations = {each.name: each for each in converted}
    operation, *peers = (operations[each.name] for each in (slice_.operation, *slice_.peers))
    tables = {
        name: replace(table, key=(*table.key, _TYPE_PART)) if name in names else table
        for name, table in slice_.tables.items()
    }
    return replace(slice_, operation=operation, peers=tuple(peers), tables=tables)


@memoize_by_identity(32)
def _separate_operations(*operations: Operation) -> tuple[list[Operation], set[str]]:
    """Return the converted operations, and the names of the tables whose keys have grown."""
    accesses = defaultdict[_Target, list[_Access]](list)
    for operation in operations:
        if operation.poll is not None:
            accesses["table", operation.poll.table].append(_Access(operation, {}))
        for step in iter_steps(operation.steps):
            if (target := _get_target(step)) is not None:
                accesses[target].append(_Access(operation, _get_parts(step)))
    targets = {target for target, each in accesses.items() if _can_separate(each)}

    def convert_operation(operation: Operation) -> Operation:
        part = Constant(_get_channel(operation))

        def convert_step(step: Step) -> Step:
            if _get_target(step) not in targets:
                return step
            if isinstance(step, Publish) or (isinstance(step, Call) and step.calls_operation):
                return replace(step, values={**step.values, _TYPE_PART: part})
            assert isinstance(step, TableStatement | Call | Lookup | Lock)
            return replace(step, key=(*step.key, part))

        return replace(operation, steps=map_steps(operation.steps, convert_step))

    names = {name for kind, name in targets if kind == "table"}
    return list(map(convert_operation, operations)), names


def _get_channel(operation: Operation) -> str:
    return operation.topic or operation.name


def _get_target(step: Step) -> _Target | None:
    if isinstance(step, TableStatement | PrefixRead):
        return "table", step.table
    if isinstance(step, Call | Lookup):
        return "target", step.target
    if isinstance(step, Publish):
        return "topic", step.topic
    return ("lock", step.name) if isinstance(step, Lock) else None


def _get_parts(step: Step) -> Mapping[object, Expression]:
    if isinstance(step, Publish) or (isinstance(step, Call) and step.calls_operation):
        return dict(step.values.items())
    return dict(
        enumerate(step.key if isinstance(step, TableStatement | Call | Lookup | Lock) else ())
    )


def _can_separate(accesses: list[_Access]) -> bool:
    """Tell whether each access has a key, and those of different channels never have equal ones."""
    pairs = [
        (first, second)
        for first, second in combinations(accesses, 2)
        if _get_channel(first.operation) != _get_channel(second.operation)
    ]
    has_keys = all(access.parts for access in accesses)
    return bool(pairs) and has_keys and all(_are_distinct(*pair) for pair in pairs)


def _are_distinct(first: _Access, second: _Access) -> bool:
    parts = [
        (part, second.parts[name]) for name, part in first.parts.items() if name in second.parts
    ]
    if any(type(left) is type(right) is Constant and left != right for left, right in parts):
        return True
    own, other = first.operation.input, second.operation.input
    is_required = not any(own.fields[name].optional for name in own.identity)
    common = {left for left, right in parts if left == right}
    return (
        own.shares_identity_scope(other)
        and own.identity == other.identity
        and is_required
        and common.issuperset(map(InputField, own.identity))
    )
