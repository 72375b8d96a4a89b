"""Gives operations without the steps that only implement a history or a unique index.

A lint looks for a pattern in the steps that a user writes. Behind a history, every activity seems
to have a guard, and behind an index, a key seems unrelated to the input, so no pattern would match.
The plain form has an empty `let` in place of each such step, so all indexes stay.
"""

from collections.abc import Container, Mapping

from msgspec.structs import replace

from retrycheck.model.declarations import Operation, Service, Table
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Exists,
    Expression,
    Fresh,
    InputField,
    Unary,
)
from retrycheck.model.rewriting import map_blocks
from retrycheck.model.steps import If, Insert, Let, Read, Step, TableStatement, iter_steps

_Key = tuple[Expression, ...]


def build_plain_service(service: Service) -> Service:
    """Return `service` itself if it has no such step."""
    if not any(table.role for table in service.tables.values()):
        return service
    operations = {
        name: build_plain_operation(operation, service.tables)
        for name, operation in service.operations.items()
    }
    return replace(service, operations=operations)


def build_plain_operation(operation: Operation, tables: Mapping[str, Table]) -> Operation:
    """An access by an index gets the key of the index, as if that were the key of the table.

    That keeps the patterns, but not the executions, so no search may read the result.
    """
    return _PlainFormBuilder(operation, tables, ("history", "index")).build_operation()


def remove_history(operation: Operation, tables: Mapping[str, Table]) -> Operation:
    """Return `operation` as if it were not `durable`. Its executions without faults stay."""
    return _PlainFormBuilder(operation, tables, ("history",)).build_operation()


def has_history(operation: str, tables: Mapping[str, Table]) -> bool:
    """Tell whether the qualified `operation` is `durable`, which its plain form does not show."""
    suffix = f" in {operation.partition('.')[2]}"
    return any(name.endswith(suffix) and tables[name].role == "history" for name in tables)


class _PlainFormBuilder:
    def __init__(
        self, operation: Operation, tables: Mapping[str, Table], roles: Container[str]
    ) -> None:
        self._operation = operation
        self._roles = {name: table.role for name, table in tables.items() if table.role in roles}
        self._entry_keys: dict[str, _Key] = {}
        self._inserted_key: _Key = ()
        self._generated: dict[Expression, Fresh] = {}
        self._entered: set[Expression] = set()
        self._removed_bindings: set[str] = set()

    def build_operation(self) -> Operation:
        operation = self._operation
        if not any(getattr(s, "table", None) in self._roles for s in iter_steps(operation.steps)):
            return operation
        return replace(operation, steps=self._convert_block(operation.steps))

    def _convert_block(self, steps: tuple[Step, ...]) -> tuple[Step, ...]:
        converted: list[Step] = []
        for step in steps:
            if isinstance(step, If) and step.is_transparent and self._is_removed(step):
                converted += (Let(step.index, ()), *self._convert_block(step.then_steps))
                converted += (Let(item.index, ()) for item in iter_steps(step.else_steps))
            else:
                converted.append(map_blocks(self._convert_step(step), self._convert_block))
        return tuple(converted)

    def _is_removed(self, branch: If) -> bool:
        """The branch of an activity tests the existence of its history."""
        test = branch.condition.operand if isinstance(branch.condition, Unary) else None
        if isinstance(test, Exists):
            return test.binding in self._removed_bindings
        return "index" in self._roles.values()

    def _convert_step(self, step: Step) -> Step:
        if isinstance(step, Let):
            self._generated |= {Binding(n): v for n, v in step.bindings if isinstance(v, Fresh)}
        if not isinstance(step, TableStatement):
            return step
        if (role := self._roles.get(step.table)) is not None:
            self._removed_bindings.add(step.binding or "")
            if role == "index" and isinstance(step, Read):
                self._entry_keys[step.binding or ""] = step.key
            elif role == "index" and isinstance(step, Insert) and self._can_conflict(step.key):
                self._inserted_key = step.key
            if role == "index" and isinstance(step, Insert):
                generated = self._generated.keys() & step.key
                self._entered.update(v for v in generated if getattr(v, "name", "").startswith("<"))
            return Let(step.index, ())
        key: _Key = ()
        if isinstance(step, Insert):
            # The lowering has bound a `fresh()` column only because its entry needs it too.
            values = {
                name: self._generated[value] if value in self._entered else value
                for name, value in step.values.items()
            }
            step = replace(step, values=values)
            key, self._inserted_key = () if self._can_conflict(step.key) else self._inserted_key, ()
        elif step.key and isinstance(first := step.key[0], BindingMember):
            key = self._entry_keys.get(first.binding, ())
        return replace(step, key=(key * len(step.key))[: len(step.key)]) if key else step

    def _can_conflict(self, key: _Key) -> bool:
        """Tell whether `key` is not generated, nor only the identity beside the key of an entry."""
        return self._generated.keys().isdisjoint(key) and not (
            self._inserted_key and set(map(InputField, self._operation.input.identity)) <= set(key)
        )
