"""Decides which operations of an edit need a search, and merges the releases of each."""

from collections.abc import Iterable, Iterator
from functools import partial
from itertools import product
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Constant,
    Expired,
    Expression,
    InputField,
    RowColumn,
)
from retrycheck.model.linking.indexes import find_changed_facts
from retrycheck.model.rewriting import map_blocks, map_operands
from retrycheck.model.steps import Call, If, Insert, Publish, Step, Update, iter_steps, map_steps
from retrycheck.model.type_channels import switches_type
from retrycheck.rollout.alignment import MergeRules
from retrycheck.rollout.extensions import needs_search
from retrycheck.rollout.interfaces import Interfaces
from retrycheck.rollout.merging import NULL, MergedSteps, is_choice, merge_steps
from retrycheck.rollout.operations import (
    Steps,
    collect_read_fields,
    find_operation,
    normalize_operation,
    substitute_in_steps,
)
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import is_same_work
from retrycheck.schema.facts import FactValue, KeyFields
from retrycheck.schema.requirements import get_service_name

_TRUE, _FALSE = Constant(True), Constant(False)


class LoweredOperation(NamedTuple):
    """An operation of the model of both releases, on which the check of `subject` rests.

    `merged` is `None` for a new operation, which can get rows or messages of the base.
    """

    operation: Operation
    subject: str
    merged: MergedSteps | None


class Lowering(NamedTuple):
    """`unsupported` has, for each operation that cannot be lowered, what has conflicting types."""

    operations: dict[str, LoweredOperation]
    unsupported: dict[str, list[str]]


def lower_operations(releases: Releases, interfaces: Interfaces) -> Lowering:
    lowering = Lowering({}, {})
    for name, (old, new) in _iter_candidates(releases, interfaces):
        if not releases.is_checked(name):
            continue
        if old and new and (conflicts := interfaces.list_conflicts(old, new)):
            lowering.unsupported[name] = conflicts
        elif old and new and _sends_only_ignored_values(releases, interfaces, old, new):
            continue
        elif lowered := _lower_operation(releases, interfaces, old, new):
            lowering.operations[name] = lowered
    return lowering


def collect_rekeyed_externals(operations: Iterable[LoweredOperation]) -> set[str]:
    """Return the targets of the calls whose key depends on the release."""
    steps = (step for item in operations for step in iter_steps(item.operation.steps))
    return {
        step.target for step in steps if isinstance(step, Call) and any(map(is_choice, step.key))
    }


def _iter_candidates(
    releases: Releases, interfaces: Interfaces
) -> Iterator[tuple[str, tuple[Operation | None, Operation | None]]]:
    """Yield the changed operations, and those whose inputs or routing differ by release."""
    candidates = dict(releases.changed_operations)
    for channel, change in interfaces.message_changes.items():
        for new in releases.new_routes.list_receivers(channel) if change.filled_fields else ():
            fields = change.filled_fields & collect_read_fields(new)
            if fields and new.name not in candidates:
                # One message can arrive with and without these fields.
                steps = substitute_in_steps(new.steps, {InputField(n): NULL for n in fields})
                candidates[new.name] = replace(new, steps=steps), new
    for path in find_changed_facts(releases.old.facts, releases.new.facts):
        is_routing = path[2] in ("routing", "pool") and path in releases.new.facts
        if is_routing and is_rerouted(releases, name := path[1]):
            pair = find_operation(releases.old, name), find_operation(releases.new, name)
            candidates.setdefault(name, pair)
    yield from sorted(candidates.items())


def _sends_only_ignored_values(
    releases: Releases, interfaces: Interfaces, old: Operation, new: Operation
) -> bool:
    """Tell whether `_lower_operation` would merge each step with its equal, and need no search."""
    pairs = releases.extended_sends.get(new.name)
    return (
        pairs is not None
        and all(
            b.values.keys() <= {*a.values, *interfaces.list_ignored_values(new.name, a, b)}
            for a, b in pairs
        )
        and not _needs_search_of_inputs(releases, interfaces, old, new)
    )


def _needs_search_of_inputs(
    releases: Releases, interfaces: Interfaces, old: Operation, new: Operation
) -> bool:
    return any(map(interfaces.reads_missing_value, (old, new))) or is_rerouted(releases, new.name)


def is_rerouted(releases: Releases, name: str) -> bool:
    """Tell whether both releases route the inputs of `name`, but to other members."""
    old_routing, old_pool = (releases.get_old_fact(name, item) for item in ("routing", "pool"))
    routing, pool = (
        releases.new.facts.get(("operations", name, item)) for item in ("routing", "pool")
    )
    if not {old_routing, routing}.isdisjoint((None, "round_robin")):
        return False
    has_moved = old_pool != pool and not _is_renamed_pool(releases, old_pool, pool)
    return has_moved or _describe_routing(old_routing) != _describe_routing(routing)


def _is_renamed_pool(
    releases: Releases, old_pool: FactValue | None, pool: FactValue | None
) -> bool:
    """Tell whether `pool` is new, and has each operation of `old_pool` that the edit keeps."""
    old_facts, facts = releases.old.facts, releases.new.facts
    if None in (old_pool, pool):
        # The release without a pool has no proof that rests on one.
        return True
    if any(path[2] == "pool" and value == pool for path, value in old_facts.items()):
        return False
    return all(
        value == pool
        for (_, name, attribute), value in facts.items()
        if attribute == "pool" and releases.get_old_fact(name, "pool") == old_pool
    )


def _describe_routing(routing: FactValue | None) -> object:
    return set(routing.key) if isinstance(routing, KeyFields) else routing


def _lower_operation(
    releases: Releases, interfaces: Interfaces, old: Operation | None, new: Operation | None
) -> LoweredOperation | None:
    if old is None:
        assert new is not None
        is_exposed = interfaces.reads_missing_value(new)
        return LoweredOperation(new, new.name, None) if is_exposed else None
    if new is None:
        if (successor := releases.retired.get(old.name)) is None:
            return None
        rules = MergeRules(lambda *_: False, lambda *_: (), ())
        merged = merge_steps(old.steps, (), rules, guard=(_TRUE, _FALSE))
        return LoweredOperation(replace(old, steps=merged.steps), successor, merged)
    service_name = get_service_name(new.name)
    old_service, service = releases.old.services[service_name], releases.new.services[service_name]
    old = normalize_operation(_add_column_defaults(_truncate_lists(old, new), interfaces))
    if unsent := interfaces.map_unsent_fields(new):
        new = replace(new, steps=substitute_in_steps(new.steps, unsent))
    new = normalize_operation(new)

    def is_same_route(old_step: Step, step: Step) -> bool:
        # Only a call has a result or a timeout, with which the steps of its release can go on.
        are_calls = isinstance(old_step, Call) and isinstance(step, Call)
        if not (are_calls or (_is_plain_send(old_step) and _is_plain_send(step))):
            return False
        if _loses_receiver(releases, old_step, old):
            return False
        leaves = releases.old_routes.collect_leaves(old_step, old)
        if switches_type(old_step, step):
            # Each release of a subscriber can get either type.
            sends = product((releases.old_routes, releases.new_routes), (old_step, step))
            if any(routes.collect_leaves(send, new) != leaves for routes, send in sends):
                return False
        return is_same_work(leaves, releases.new_routes.collect_leaves(step, new))

    assigned = _collect_assigned_columns(old) & _collect_assigned_columns(new)
    rules = MergeRules(is_same_route, partial(interfaces.list_ignored_values, new.name), assigned)
    poll, guard = new.poll, None
    if old.poll is not None and poll is not None and old.poll.where != poll.where:
        conditions = old.poll.where or _TRUE, poll.where or _TRUE
        poll = replace(poll, where=Binary("or", *conditions))
        guard = _convert_row_condition(conditions[0]), _convert_row_condition(conditions[1])
    merged = merge_steps(old.steps, new.steps, rules, guard)
    if not (
        needs_search(merged, old_service, service)
        or _needs_search_of_inputs(releases, interfaces, old, new)
    ):
        return None
    return LoweredOperation(replace(new, steps=merged.steps, poll=poll), new.name, merged)


def _truncate_lists(old: Operation, new: Operation) -> Operation:
    """Remove the elements that are beyond the `bounds.items` of `new` from the steps of `old`."""
    lengths = {name: len(item.elements) for name, item in new.input.lists.items()}
    surplus: dict[Expression, Expression] = {
        InputField(field): NULL
        for name, item in old.input.lists.items()
        for element in item.elements[lengths.get(name, len(item.elements)) :]
        for field in element
    }

    def is_kept(step: Step) -> bool:
        loop = step.iteration if isinstance(step, If) else None
        return loop is None or loop.position < lengths.get(loop.field, loop.position + 1)

    def filter_block(steps: Steps) -> Steps:
        return tuple(map_blocks(step, filter_block) for step in steps if is_kept(step))

    if not surplus:
        return old
    return replace(old, steps=substitute_in_steps(filter_block(old.steps), surplus))


def _add_column_defaults(operation: Operation, interfaces: Interfaces) -> Operation:
    changes = interfaces.get_table_changes(get_service_name(operation.name))

    def add_defaults(step: Step) -> Step:
        if not (isinstance(step, Insert) and step.table in changes):
            return step
        is_upsert = step.on_conflict == "update" and step.assignments is None
        values = dict(sorted((step.values | changes[step.table].defaults).items()))
        if values == step.values:
            return step
        return replace(
            step, values=values, assignments=step.values if is_upsert else step.assignments
        )

    return (
        replace(operation, steps=map_steps(operation.steps, add_defaults)) if changes else operation
    )


def _loses_receiver(releases: Releases, step: Step, operation: Operation) -> bool:
    """Tell whether the edit removes a receiver of the message or the row of `step`."""
    receivers = releases.old_routes.list_step_receivers(step, operation)
    is_stored = not isinstance(step, Call)
    return is_stored and not all(find_operation(releases.new, item.name) for item in receivers)


def _is_plain_send(step: Step) -> bool:
    """Tell whether `step` is a publish, a call or an insert that no other step depends on."""
    members = ("binding", "on_error", "on_timeout", "compensates")
    is_send = isinstance(step, Publish | Call) or (
        isinstance(step, Insert) and step.on_conflict == "ignore"
    )
    return is_send and all(getattr(step, name, None) in (None, ()) for name in members)


def _collect_assigned_columns(operation: Operation) -> set[tuple[str, str]]:
    writes = (step for step in iter_steps(operation.steps) if isinstance(step, Update | Insert))
    return {(step.table, name) for step in writes for name in step.assignments or ()}


def _convert_row_condition(condition: Expression) -> Expression:
    """Return the `where` of a poller as a condition on its input."""

    def convert_operand(operand: Expression) -> Expression:
        if isinstance(operand, RowColumn):
            return InputField(operand.name)
        return _TRUE if isinstance(operand, Expired) else operand

    return map_operands(condition, convert_operand)
