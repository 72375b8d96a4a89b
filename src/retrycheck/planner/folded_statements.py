"""Writes each statement in the one spelling that the lints know. It keeps all step indexes.

- A `read`, and an `if` on it around one write of that row, become a conditional write.
- A value that an `update` takes from a `read` of its row in its transaction becomes one of `row`.
- `row.x + a - b` becomes `row.x + (a - b)`.
- A `where` loses each test that guards nothing: that a value differs from the assigned one, and one
  of columns that no step changes, unless another statement tests those differently.
- The insert of a row that a poller publishes becomes a `publish`: see `folded_outboxes.py`.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import partial, reduce
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.footprints import Channel, compute_footprint, get_input_channel
from retrycheck.model.declarations import Service, Table
from retrycheck.model.expressions import (
    Binary,
    BinaryOperator,
    BindingMember,
    Constant,
    Exists,
    Expression,
    RowColumn,
    Unary,
    iter_conjuncts,
    iter_nodes,
)
from retrycheck.model.linking.indexes import update_entries
from retrycheck.model.rewriting import map_blocks, replace_operands, substitute_operands
from retrycheck.model.steps import (
    If,
    Insert,
    Let,
    Read,
    Step,
    Update,
    Write,
    get_step_target,
    iter_steps,
    map_steps,
)
from retrycheck.planner.folded_outboxes import fold_outboxes
from retrycheck.planner.written_models import WrittenModel, find_edited_services, update_services
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.values import compute_digest
from retrycheck.slices.normalization import normalize_service

_FALSE = Constant(False)
# `None` stands for a service that stays as it is.
_FOLDED_SERVICES = WeakKeyDictionary[ServiceProfile, Service | None]()


@dataclass(frozen=True, eq=False)
class FoldedModel(WrittenModel):
    """`channels` has the changed requests and the topics of the outboxes, by changed service."""

    channels: dict[str, list[Channel]]


def fold_statements(source: ModelIndex, previous: FoldedModel | None) -> FoldedModel:
    """The lints run for the services that change, and for those at the other end of `channels`."""
    model, services = source.model, dict[str, Service | None]()
    changes = dict[str, list[Channel] | None]()
    for name in find_edited_services(previous, model):
        services[name], changes[name] = model.services.get(name), None
        if (profile := source.profiles.get(name)) is None:
            continue
        if (service := get_folded_service(source, name)) is not None:
            services[name] = service
            changes[name] = [
                get_input_channel(operation)
                for operation in service.operations.values()
                if operation.kind == "request"
                and operation is not model.services[name].operations[operation.name]
            ] + [
                c for poller in profile.pollers for c in _list_moved_sends(profile, service, poller)
            ]
    channels = update_entries(previous.channels if previous else {}, changes)
    parties = (
        source.subscribing_services.get(c.name, ())
        if c.is_topic
        else source.sending_services.get(c, ())
        for group in channels.values()
        for c in group
    )
    written = replace(model, services=update_services(previous, services))
    return FoldedModel(model, written, set(channels).union(*parties), channels)


def get_folded_service(source: ModelIndex, name: str) -> Service | None:
    """Return `None` if each statement of the service `name` has that spelling."""
    if (profile := source.profiles[name]) not in _FOLDED_SERVICES:
        _FOLDED_SERVICES[profile] = _fold_service(normalize_service(source.model.services[name]))
    return _FOLDED_SERVICES[profile]


def _list_moved_sends(profile: ServiceProfile, folded: Service, poller: str) -> list[Channel]:
    kept = compute_footprint(folded.operations[poller]).sends
    return [channel for channel in profile.footprints[poller].sends if channel not in kept]


def _fold_service(service: Service) -> Service | None:
    steps = {n: _fold_block(b, service.tables, {}) for n, b in fold_outboxes(service).items()}
    constant_tests = _collect_constant_tests(
        s for block in steps.values() for s in iter_steps(block)
    )
    operations = {}
    for name, operation in service.operations.items():
        block = map_steps(steps[name], lambda step: _remove_idle_tests(step, constant_tests))
        block = map_steps(block, _group_amounts)
        operations[name] = (
            operation if block == operation.steps else replace(operation, steps=block)
        )
    if all(operations[name] is operation for name, operation in service.operations.items()):
        return None
    return replace(
        service, operations=operations, digest=compute_digest((service.digest, "folded"))
    )


def _fold_block(
    block: tuple[Step, ...], tables: Mapping[str, Table], enclosing: Mapping[str, Read]
) -> tuple[Step, ...]:
    """`enclosing` has, by table, the last read that no write of that table has followed."""
    reads, folded = dict(enclosing), list[Step]()
    for step in block:
        if isinstance(step, If) and (parts := _fold_branch(step, tables, reads)):
            folded += parts
        elif isinstance(step, Update) and (read := reads.get(step.table)) and read.for_update:
            columns = _map_columns(read, tables) if read.key == step.key else {}
            folded.append(substitute_operands(step, columns))
        else:
            inherited = reads if isinstance(step, If) else {}
            folded.append(
                map_blocks(step, partial(_fold_block, tables=tables, enclosing=inherited))
            )
        for write in (each for each in iter_steps((step,)) if isinstance(each, Write)):
            reads.pop(write.table, None)
        if isinstance(step, Read) and step.binding and not step.lagging:
            reads[step.table] = step
    return tuple(folded)


def _map_columns(read: Read, tables: Mapping[str, Table]) -> dict[Expression, Expression]:
    columns = tables[read.table].columns
    return {BindingMember(read.binding or "", column): RowColumn(column) for column in columns}


def _fold_branch(
    branch: If, tables: Mapping[str, Table], reads: Mapping[str, Read]
) -> list[Step] | None:
    if len(branch.then_steps) != 1 or not isinstance(
        write := branch.then_steps[0], Insert | Update
    ):
        return None
    read = reads.get(write.table)
    if read is None or read.key != write.key or not tables[write.table].unique:
        return None
    lets = [step for step in branch.else_steps if isinstance(step, Let)]
    if len(lets) < len(branch.else_steps) or any(v != _FALSE for s in lets for _, v in s.bindings):
        return None
    exists = Exists(read.binding or "")
    placeholders = [
        Let(let.index, tuple(item for item in let.bindings if item[0] != write.binding))
        for let in lets
    ]
    if isinstance(write, Insert):
        is_folded = write.on_conflict == "ignore" and branch.condition == Unary("not", exists)
        return [Let(branch.index, ()), write, *placeholders] if is_folded else None
    columns = _map_columns(read, tables)
    tests = [replace_operands(t, columns) for t in iter_conjuncts(branch.condition) if t != exists]
    if exists in iter_nodes(tests) or not all(
        RowColumn in map(type, iter_nodes([t])) for t in tests
    ):
        return None
    where = _join_tests([*tests, *iter_conjuncts(write.where)])
    update = substitute_operands(replace(write, where=where), columns)
    return [Let(branch.index, ()), update, *placeholders]


def _join_tests(tests: list[Expression]) -> Expression | None:
    return reduce(lambda left, right: Binary("and", left, right), tests) if tests else None


def _collect_constant_tests(all_steps: Iterable[Step]) -> set[tuple[str, Expression]]:
    """Return each table and test of a `where` that is the only one of columns that never change."""
    tests, changed = defaultdict[tuple[str, str], set[Expression]](set), set[tuple[str, str]]()
    for write in (step for step in all_steps if isinstance(step, Write)):
        changed.update((write.table, column) for column in get_assignments(write))
        for test in iter_conjuncts(write.where):
            for node in (node for node in iter_nodes([test]) if isinstance(node, RowColumn)):
                tests[write.table, node.name].add(test)

    def is_constant(table: str, node: Expression) -> bool:
        if isinstance(node, RowColumn):
            return (table, node.name) not in changed and len(tests[table, node.name]) == 1
        return isinstance(node, Binary | Unary | Constant)

    return {
        (table, test)
        for (table, _), group in tests.items()
        for test in group
        if all(is_constant(table, node) for node in iter_nodes([test]))
    }


def _remove_idle_tests(step: Step, constant_tests: set[tuple[str, Expression]]) -> Step:
    if not isinstance(step, Update) or step.where is None:
        return step
    tests = list(iter_conjuncts(step.where))
    kept = [
        test
        for test in tests
        if (get_step_target(step), test) not in constant_tests
        if step.binding or not _tests_difference(test, step)
    ]
    return step if kept == tests else replace(step, where=_join_tests(kept))


def _group_amounts(step: Step) -> Step:
    if not isinstance(step, Insert | Update) or not step.assignments:
        return step
    grouped = {name: _group_sum(RowColumn(name), value) for name, value in step.assignments.items()}
    return replace(step, assignments=grouped)


def _group_sum(column: RowColumn, value: Expression) -> Expression:
    if not (isinstance(value, Binary) and value.operator in ("+", "-")):
        return value
    match _group_sum(column, value.left):
        case Binary("+" | "-" as sign, left, amount) if left == column:
            operator: BinaryOperator = "+" if sign == value.operator else "-"
            return Binary(sign, column, Binary(operator, amount, value.right))
    return value


def _tests_difference(test: Expression, update: Update) -> bool:
    """Tell whether `test` fails only for a row that `update` would leave as it is."""
    pending, parts = [test], set[frozenset[Expression]]()
    for part in pending:
        if isinstance(part, Binary) and part.operator == "or":
            pending += part.left, part.right
        elif isinstance(part, Binary) and part.operator == "!=":
            parts.add(frozenset((part.left, part.right)))
    return parts >= {frozenset((RowColumn(c), v)) for c, v in update.assignments.items()} != set()
