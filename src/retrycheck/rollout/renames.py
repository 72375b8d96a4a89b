"""Gives the base the names of the edit, so that both can be part of one model.

A name that the running code shares with stored state or with another release is never taken to be
only renamed: that of a topic, of a field that the model sends, and of a table or an external
without `renamed_from`.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from retrycheck.model.declarations import Message, Model, Operation, Service, Table
from retrycheck.model.expressions import BindingMember, Expression, InputField, RowColumn
from retrycheck.model.rewriting import map_operands
from retrycheck.model.steps import (
    Call,
    If,
    Insert,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Step,
    TableStatement,
    Update,
    iter_steps,
    map_steps,
)
from retrycheck.rollout.operations import (
    BASE_SUFFIX,
    get_local_name,
    map_row_bindings,
    map_step_operands,
    substitute_in_steps,
)
from retrycheck.schema.requirements import get_service_name

_V = TypeVar("_V")
Names = Mapping[str, str]


class RenamedBase:
    """`services` holds those of the base that differ from the edit's, as they are renamed so far.

    `base_names` has the name in the base of each of their operations, `field_names` the renamed
    fields of each operation, and `target_names` the other renames, by namespace.
    """

    def __init__(self, base: Model, service_names: Iterable[str]) -> None:
        self._base = base
        self._replaced_names = set(service_names)
        self.services = {n: base.services[n] for n in service_names if n in base.services}
        self.externals = base.externals
        self.topics = base.topics
        self.base_names = {name: name for name in self.map_operations()}
        self.field_names: dict[str, Names] = {}
        self.target_names: dict[str, str] = {}

    def build_model(self) -> Model:
        kept = {n: s for n, s in self._base.services.items() if n not in self._replaced_names}
        services = kept | self.services
        return replace(self._base, services=services, externals=self.externals, topics=self.topics)

    def map_operations(self) -> dict[str, Operation]:
        services = self.services.values()
        return {name: item for service in services for name, item in service.operations.items()}

    def set_operation(self, operation: Operation) -> None:
        name = get_service_name(operation.name)
        service = self.services.get(name) or Service(name, {}, {}, b"")
        operations = service.operations | {operation.name: operation}
        self.services[name] = replace(service, operations=operations)

    def rename_externals(self, names: Names) -> None:
        self.externals = rename_keys(self.externals, names)
        self._rename_call_targets(names)

    def rename_service(self, old_name: str, name: str) -> None:
        def rename_outbox(step: Step) -> Step:
            if isinstance(step, Publish) and step.outbox is not None:
                return replace(step, outbox=f"{name}.{get_local_name(step.outbox)}")
            return step

        service = self.services.pop(old_name)
        self.services[name] = replace(service, name=name)
        self._map_service_steps(name, rename_outbox)
        self._rename_operations(
            {key: f"{name}.{get_local_name(key)}" for key in service.operations}
        )

    def rename_operation(self, old_name: str, name: str, new_tables: Mapping[str, Table]) -> None:
        """One that moves to another service keeps the tables and the locks of its old one.

        `new_tables` are those of the service of `name` in the edit.
        """
        source_name, target_name = get_service_name(old_name), get_service_name(name)
        if source_name != target_name:
            source = self.services[source_name]
            operation = source.operations[old_name]
            kept = {key: item for key, item in source.operations.items() if key != old_name}
            self.services[source_name] = replace(source, operations=kept)
            successors = {table.renamed_from: key for key, table in new_tables.items()}
            names = {
                key: successors.get(f"{source_name}.{key}", f"{key}_of_{source_name}")
                for key in _collect_tables(operation)
            }
            target = self.services.get(target_name) or Service(target_name, {}, {}, b"")
            requirements = {k: replace(r, joined=None) for k, r in operation.requirements.items()}
            steps = map_steps(operation.steps, partial(_qualify_lock, source_name))
            operation = replace(operation, steps=steps, requirements=requirements)
            operation = _rename_tables(operation, names)
            self.services[target_name] = replace(
                target,
                tables={names[key]: source.tables[key] for key in names} | target.tables,
                operations=target.operations | {old_name: operation},
            )
        self._rename_operations({old_name: name})

    def rename_tables(self, service_name: str, names: Names) -> None:
        service = self.services[service_name]
        operations = {key: _rename_tables(item, names) for key, item in service.operations.items()}
        tables = rename_keys(service.tables, names)
        self.services[service_name] = replace(service, tables=tables, operations=operations)
        self.target_names |= {a: b for a, b in names.items() if not b.endswith(BASE_SUFFIX)}

    def rename_columns(self, service_name: str, table_name: str, names: Names) -> None:
        service = self.services[service_name]
        table = _rename_table_columns(service.tables[table_name], names)
        self.services[service_name] = replace(service, tables=service.tables | {table_name: table})
        for operation in service.operations.values():
            self.set_operation(rename_columns_in(operation, table_name, names))
            if operation.poll is not None and operation.poll.table == table_name:
                self.rename_fields(operation.name, names)

    def rename_fields(self, operation_name: str, names: Names) -> None:
        operation = rename_input_fields(self.map_operations()[operation_name], names)
        self.set_operation(operation)
        self.field_names[operation_name] = names
        if operation.topic is not None:
            self.topics = self.topics | {operation.topic: operation.input}

    def _rename_operations(self, names: Names) -> None:
        def rename_operation(operation: Operation) -> Operation:
            requirements = {
                key: replace(item, joined=item.joined and rename_items(item.joined, names))
                for key, item in operation.requirements.items()
            }
            name = names.get(operation.name, operation.name)
            return replace(operation, name=name, requirements=requirements)

        for key, service in self.services.items():
            operations = map(rename_operation, service.operations.values())
            self.services[key] = replace(service, operations={o.name: o for o in operations})
        self.base_names = rename_keys(self.base_names, names)
        self._rename_call_targets(names)

    def _rename_call_targets(self, names: Names) -> None:
        def rename_target(step: Step) -> Step:
            if isinstance(step, Call | Lookup) and step.target in names:
                return replace(step, target=names[step.target])
            return step

        for name in self.services if names else ():
            self._map_service_steps(name, rename_target)
        self.target_names |= names

    def _map_service_steps(self, name: str, convert: Callable[[Step], Step]) -> None:
        service = self.services[name]
        operations = {
            key: replace(item, steps=map_steps(item.steps, convert))
            for key, item in service.operations.items()
        }
        self.services[name] = replace(service, operations=operations)


def rename_keys(mapping: Mapping[str, _V], names: Names) -> dict[str, _V]:
    return dict(sorted(((names.get(k, k), v) for k, v in mapping.items()), key=lambda i: i[0]))


def rename_items(items: tuple[str, ...], names: Names) -> tuple[str, ...]:
    return tuple(names.get(item, item) for item in items)


def rename_input_fields(operation: Operation, names: Names) -> Operation:
    """`names` also has the name of each renamed list."""

    def rename_list(step: Step) -> Step:
        if not isinstance(step, If) or step.iteration is None:
            return step
        field = names.get(step.iteration.field, step.iteration.field)
        return replace(step, iteration=replace(step.iteration, field=field))

    lists = {
        name: replace(
            item,
            length_field=names.get(item.length_field, item.length_field),
            elements=tuple(rename_items(element, names) for element in item.elements),
        )
        for name, item in operation.input.lists.items()
    }
    message = Message(
        rename_keys(operation.input.fields, names),
        rename_items(operation.input.identity, names),
        rename_keys(lists, names),
    )
    requirements = {
        key: replace(item, key=rename_items(item.key, names))
        for key, item in operation.requirements.items()
    }
    steps = substitute_in_steps(
        map_steps(operation.steps, rename_list),
        {InputField(old): InputField(new) for old, new in names.items()},
    )
    return replace(operation, input=message, steps=steps, requirements=requirements)


def _qualify_lock(service_name: str, step: Step) -> Step:
    return replace(step, name=f"{step.name}_of_{service_name}") if isinstance(step, Lock) else step


def _collect_tables(operation: Operation) -> set[str]:
    statements = iter_steps(operation.steps)
    tables = {step.table for step in statements if isinstance(step, TableStatement | PrefixRead)}
    return tables | ({operation.poll.table} if operation.poll else set())


def _rename_tables(operation: Operation, names: Names) -> Operation:
    def rename_table(step: Step) -> Step:
        if isinstance(step, TableStatement | PrefixRead) and step.table in names:
            return replace(step, table=names[step.table])
        return step

    poll = operation.poll
    poll = poll and replace(poll, table=names.get(poll.table, poll.table))
    return replace(operation, steps=map_steps(operation.steps, rename_table), poll=poll)


def _rename_row_columns(condition: Expression, names: Names) -> Expression:
    return map_operands(
        condition, lambda x: RowColumn(names.get(x.name, x.name)) if isinstance(x, RowColumn) else x
    )


def _rename_table_columns(table: Table, names: Names) -> Table:
    return replace(
        table,
        key=rename_items(table.key, names),
        columns=rename_keys(table.columns, names),
        initial_values=rename_keys(table.initial_values, names),
        transitions=rename_keys(table.transitions, names),
        invariant=tuple(_rename_row_columns(item, names) for item in table.invariant),
        final_state=tuple(_rename_row_columns(item, names) for item in table.final_state),
    )


def rename_columns_in(operation: Operation, table_name: str, names: Names) -> Operation:
    def rename_statement(step: Step) -> Step:
        if not (isinstance(step, TableStatement | PrefixRead) and step.table == table_name):
            return step
        if isinstance(step, Insert):
            step = replace(step, values=rename_keys(step.values, names))
        if isinstance(step, Insert | Update) and step.assignments:
            step = replace(step, assignments=rename_keys(step.assignments, names))
        return map_step_operands(step, lambda operand: _rename_row_columns(operand, names))

    members: dict[Expression, Expression] = {
        BindingMember(binding, old): BindingMember(binding, new)
        for binding, table in map_row_bindings(operation).items()
        if table == table_name
        for old, new in names.items()
    }
    steps, poll = map_steps(operation.steps, rename_statement), operation.poll
    if poll is not None and poll.table == table_name:
        where, abandoned = (
            c and _rename_row_columns(c, names) for c in (poll.where, poll.abandoned)
        )
        poll = replace(poll, where=where, abandoned=abandoned)
    return replace(operation, steps=substitute_in_steps(steps, members), poll=poll)
