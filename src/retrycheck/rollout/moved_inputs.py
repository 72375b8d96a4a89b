"""Finds inputs for which one operation stops its work, while another starts its own.

The steps stay in their operations, and only conditions change, as when a threshold between two
subscribers moves. No search sees that, as each operation is complete in either release.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.compiler.value_types import format_literal
from retrycheck.model.declarations import FieldType, Model, Operation
from retrycheck.model.expressions import BindingMember, Constant, InputField, iter_nodes
from retrycheck.model.steps import If, Let, get_expressions, iter_steps
from retrycheck.rollout.advice import ADVICE
from retrycheck.rollout.conditions import OPAQUE, ConditionMap, Conditions, Operand
from retrycheck.rollout.hazards import Hazard
from retrycheck.rollout.operations import (
    WorkTarget,
    collect_read_columns,
    find_operation,
    map_row_bindings,
    map_work,
    normalize_operation,
)
from retrycheck.rollout.reachability import Given, compute_reach
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import get_channel_of
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar


class _Cell(NamedTuple):
    """An input field, or a column of a row that is read. Here, both are called fields."""

    type: FieldType
    given: Given


class _Tests(NamedTuple):
    """The fields and the literals in the conditions of both releases of an operation."""

    fields: set[str]
    literals: set[Scalar]


class _Change(NamedTuple):
    """The work that `operation` loses, or gains, for one value of `field`.

    `is_specific` is set if that work does not change for some other value.
    """

    operation: Operation
    field: str
    targets: frozenset[WorkTarget]
    is_specific: bool


class _Shift(NamedTuple):
    """A `change` for inputs that are not known. `field` is set if its values decide the change.

    `is_kept` is set if both releases have a step with that target, and `is_edited` if both have
    the operation.
    """

    change: _Change
    field: Operand | None
    is_kept: bool
    is_edited: bool


# The conditions of each step, by its target.
_Work = dict[WorkTarget, list[Conditions]]


def iter_moved_inputs(releases: Releases) -> Iterator[Hazard]:
    pairs = [
        pair for name, pair in releases.changed_operations.items() if releases.is_checked(name)
    ]
    losses, gains = list[_Shift](), list[_Shift]()
    for old, new in pairs if len(pairs) > 1 else ():
        operation = new or old
        assert operation is not None
        if operation.name in releases.extended_sends:
            continue
        old_work, work = _map_conditions(old, releases.old), _map_conditions(new, releases.new)
        losses += _iter_shifts(operation, old_work, work, is_edited=bool(old and new))
        gains += _iter_shifts(operation, work, old_work, is_edited=bool(old and new))
    if losses and gains:
        names = {shift.change.operation.name for shift in (*losses, *gains)}
        reported = set[tuple[str, str]]()
        yield from _iter_moved_values(releases, names, reported)
        yield from _iter_undecided_moves(releases, losses, gains, reported)


def _iter_moved_values(
    releases: Releases, shifted_names: set[str], reported: set[tuple[str, str]]
) -> Iterator[Hazard]:
    """Decide the conditions that compare one field with literals, and name a value that moves."""
    pairs = [(old, new) for old, new in releases.edited_parties if new.name in shifted_names]
    if len(pairs) < 2:
        return
    tests = [_collect_tests(*pair) for pair in pairs]
    cell_pairs = [
        (_map_cells(old, releases.old), _map_cells(new, releases.new)) for old, new in pairs
    ]
    for fields in _group_fields([new for _, new in releases.edited_parties], tests):
        literals = set[Scalar]().union(*(item.literals for item in tests if fields & item.fields))
        losses, gains = (defaultdict[Scalar, list[_Change]](list) for _ in range(2))
        for (old, new), (old_cells, cells) in zip(pairs, cell_pairs, strict=True):
            for field in sorted(fields & old_cells.keys() & cells.keys()):
                values = _list_values(old_cells[field].type, cells[field].type, literals)
                given = cells[field].given
                old_work, work = (
                    {v: compute_reach(item, model, given._replace(value=v)).work for v in values}
                    for item, model in ((old, releases.old), (new, releases.new))
                )
                _add_changes(losses, new, field, {v: old_work[v] - work[v] for v in values})
                _add_changes(gains, new, field, {v: work[v] - old_work[v] for v in values})
        for value, items in losses.items():
            for loss, gain in itertools.product(items, gains[value]):
                names = loss.operation.name, gain.operation.name
                if names not in reported and _is_move(releases, loss, gain):
                    reported.add(names)
                    yield _create_hazard(value, loss, gain)


def _iter_undecided_moves(
    releases: Releases, losses: list[_Shift], gains: list[_Shift], reported: set[tuple[str, str]]
) -> Iterator[Hazard]:
    """Take any other edit of a condition to move inputs, unless it only adds or drops conjuncts."""
    for loss, gain in itertools.product(losses, gains):
        donor, recipient = loss.change.operation, gain.change.operation
        is_decided = loss.field is not None and loss.field == gain.field
        # A step that moves as a whole is moved work, and a new operation may replace a removed one.
        is_replaced = (
            loss.is_edited and gain.is_edited and loss.change.targets != gain.change.targets
        )
        has_edit = loss.is_kept or gain.is_kept or is_replaced
        if (donor.name, recipient.name) in reported or is_decided or not has_edit:
            continue
        if _is_move(releases, loss.change, gain.change):
            reported.add((donor.name, recipient.name))
            reason = (
                f"{donor.name} may stop its work on {min(loss.change.targets).name} for some "
                f"inputs, and {recipient.name} may start its work on "
                f"{min(gain.change.targets).name}. The check cannot decide from their conditions "
                "that no input gets neither, or both, while the two releases run."
            )
            name = (recipient if find_operation(releases.new, recipient.name) else donor).name
            yield Hazard(name, reason, ADVICE["moved_inputs"])


def _map_conditions(operation: Operation | None, model: Model) -> _Work:
    if operation is None:
        return {}
    normal = normalize_operation(operation)
    branches = ConditionMap(normal).branches
    return {
        target: [branches[step.index] for step in steps if step.index in branches]
        for target, steps in map_work(normal, model).items()
    }


def _iter_shifts(
    operation: Operation, own: _Work, other: _Work, is_edited: bool
) -> Iterator[_Shift]:
    """Yield the work that some input may get in the release with `own`, and not in the other."""
    for target, paths in own.items():
        other_paths = other.get(target, [])
        for path in paths:
            if any(other_path <= path for other_path in other_paths):
                continue
            terms = min((path ^ item for item in other_paths), key=len, default=path)
            operands = frozenset[Operand]().union(*(term.operands for term in terms))
            is_simple = len(operands) == len(paths) == 1 and len(other_paths) <= 1
            is_simple &= is_edited and all(term.is_simple for term in terms)
            # The presence of a row, as in an inbox, does not divide inputs.
            is_specific = bool(other_paths) or any(
                term.is_simple or not any(o.owner != OPAQUE and not o.member for o in term.operands)
                for term in terms
            )
            change = _Change(operation, "", frozenset([target]), is_specific)
            yield _Shift(change, min(operands) if is_simple else None, bool(other_paths), is_edited)


def _map_cells(operation: Operation, model: Model) -> dict[str, _Cell]:
    cells = {name: _Cell(item, Given(name, None)) for name, item in operation.input.fields.items()}
    tables = model.services[get_service_name(operation.name)].tables
    for table in map_row_bindings(operation).values():
        for name, item in tables[table].columns.items():
            cells[f"{table}.{name}"] = _Cell(item, Given(name, None, table))
    return cells


def _collect_tests(old: Operation, new: Operation) -> _Tests:
    steps = (step for step in iter_steps(old.steps + new.steps) if isinstance(step, If | Let))
    operands = list(iter_nodes(item for step in steps for item in get_expressions(step)))
    columns = collect_read_columns(old) | collect_read_columns(new)
    members = {item.member for item in operands if isinstance(item, BindingMember)}
    return _Tests(
        {item.name for item in operands if isinstance(item, InputField)}
        | {f"{table}.{name}" for table, name in columns if name in members},
        {item.value for item in operands if isinstance(item, Constant)},
    )


def _group_fields(operations: list[Operation], tests: list[_Tests]) -> list[set[str]]:
    """Return each tested field, with the names under which `operations` send or store it."""
    groups = {name: {name} for item in tests for name in item.fields}
    for step in iter_steps(tuple(step for item in operations for step in item.steps)):
        for name, value in getattr(step, "values", {}).items():
            if isinstance(value, InputField) and value.name in groups and name in groups:
                merged = groups[name] | groups[value.name]
                groups |= dict.fromkeys(merged, merged)
    return [group for name, group in sorted(groups.items()) if name == min(group)]


def _list_values(old: FieldType, new: FieldType, literals: set[Scalar]) -> list[Scalar]:
    """Return a value of both types for each way in which it can compare with `literals`."""
    values: list[Scalar]
    if "list" in (old.kind, new.kind):
        values = [item for item in new.literals if item in old.literals]
    elif new.kind == "bool":
        values = [False, True]
    elif new.kind in ("int", "sequence"):
        limits = (*literals, new.minimum, new.maximum, 0)
        numbers = {item + offset for item in limits if type(item) is int for offset in (-1, 0, 1)}
        values = [n for n in sorted(numbers) if _is_in_range(n, old) and _is_in_range(n, new)]
    else:
        values = [*sorted(item for item in literals if isinstance(item, str)), "another value"]
    return values + [None] * (old.optional and new.optional)


def _is_in_range(number: int, field_type: FieldType) -> bool:
    minimum, maximum = field_type.minimum, field_type.maximum
    return (minimum is None or minimum <= number) and (maximum is None or number <= maximum)


def _add_changes(
    changes: dict[Scalar, list[_Change]],
    operation: Operation,
    field: str,
    targets_by_value: dict[Scalar, frozenset[WorkTarget]],
) -> None:
    for value, targets in targets_by_value.items():
        if targets:
            is_specific = any(targets - other for other in targets_by_value.values())
            changes[value].append(_Change(operation, field, targets, is_specific))


def _is_move(releases: Releases, loss: _Change, gain: _Change) -> bool:
    """Work on two targets counts as one only if the same input leads to both operations."""
    donor, recipient = loss.operation, gain.operation
    if donor.name == recipient.name:
        return False
    if loss.targets & gain.targets:
        return loss.is_specific or gain.is_specific
    channel, collect_downstream = get_channel_of(donor), releases.new_routes.collect_downstream
    return (loss.is_specific and gain.is_specific) and (
        (channel is not None and channel == get_channel_of(recipient))
        or recipient.name in collect_downstream(donor)
        or donor.name in collect_downstream(recipient)
    )


def _create_hazard(value: Scalar, loss: _Change, gain: _Change) -> Hazard:
    donor, recipient = loss.operation.name, gain.operation.name
    shared = loss.targets & gain.targets
    reason = (
        f"If `{loss.field}` is {format_literal(value)}, {donor} stops its work on "
        f"{min(shared or loss.targets).name}, and {recipient} starts its work on "
        f"{min(shared or gain.targets).name}: such an input that the new release of {donor} and "
        f"the old release of {recipient} handle gets neither."
    )
    return Hazard(recipient, reason, ADVICE["moved_inputs"])
