"""Gives operations without the steps that only implement a history or a unique index.

A lint looks for a pattern in the steps that a user writes. Behind a history, every activity seems
to have a guard, and behind an index, a key seems unrelated to the input, so no pattern would match.
The plain form has an empty `let` in place of each such step, so all indexes stay.
"""

from collections.abc import Container, Mapping

from msgspec.structs import replace

from retrycheck.model.constructs.dead_letters import is_last_delivery
from retrycheck.model.declarations import Operation, Service, Table
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    Fresh,
    InputField,
    Unary,
    iter_nodes,
)
from retrycheck.model.rewriting import map_blocks
from retrycheck.model.steps import (
    If,
    Insert,
    Let,
    Read,
    Step,
    TableStatement,
    Transaction,
    get_expressions,
    get_step_target,
    iter_steps,
    map_steps,
)

_Key = tuple[Expression, ...]


def build_plain_service(service: Service) -> Service:
    """Return `service` itself if it has no such step."""
    if not any(table.role for table in service.tables.values()):
        return service
    operations, tables = {}, dict(service.tables)
    for name, operation in service.operations.items():
        builder = _PlainFormBuilder(operation, service.tables, ("history", "index"))
        operations[name] = builder.build_operation()
        tables |= {each: replace(tables[each], role="aliased") for each in builder.aliased_tables}
    return replace(service, operations=operations, tables=tables)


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


def is_durable(operation: Operation, tables: Mapping[str, Table]) -> bool:
    """Tell whether `operation` has a history, and no inlined consumer, which can lack one."""
    if not any(table.role == "history" for table in tables.values()):
        return False
    steps = list(iter_steps(operation.steps))
    has_record = any(isinstance(s, Read) and tables[s.table].role == "history" for s in steps)
    return has_record and not any(map(is_last_delivery, steps))


class _PlainFormBuilder:
    """`aliased_tables` has those with a key of an index that does not fit into their own."""

    def __init__(
        self, operation: Operation, tables: Mapping[str, Table], roles: Container[str]
    ) -> None:
        self.aliased_tables: set[str] = set()
        self._operation = operation
        self._values: dict[Expression, Expression] = {}
        self._roles = {name: table.role for name, table in tables.items() if table.role in roles}
        self._entry_keys: dict[str, _Key] = {}
        self._inserted_keys: list[_Key] = []
        self._generated: dict[Expression, Fresh] = {}
        self._entered: set[Expression] = set()
        self._removed_bindings: set[str] = set()

    def build_operation(self) -> Operation:
        operation = self._operation
        if not any(getattr(s, "table", None) in self._roles for s in iter_steps(operation.steps)):
            return operation
        steps = self._convert_block(operation.steps)
        used = set(iter_nodes(value for s in iter_steps(steps) for value in get_expressions(s)))

        def remove_generated_binding(step: Step) -> Step:
            name = step.binding or "" if isinstance(step, Insert) else ""
            is_unused = name.startswith("<") and Binding(name) not in used
            return replace(step, binding=None) if is_unused else step

        return replace(operation, steps=map_steps(steps, remove_generated_binding))

    def _convert_block(self, steps: tuple[Step, ...]) -> tuple[Step, ...]:
        converted: list[Step] = []
        for step in steps:
            if isinstance(step, If) and step.is_transparent and self._is_removed(step):
                converted += (Let(step.index, ()), *self._convert_block(step.then_steps))
                converted += (Let(item.index, ()) for item in iter_steps(step.else_steps))
            elif isinstance(step, Transaction) and self._wraps_insert(step):
                converted += self._unwrap_insert(step)
            else:
                converted.append(map_blocks(self._convert_step(step), self._convert_block))
        return tuple(converted)

    def _wraps_insert(self, transaction: Transaction) -> bool:
        """Tell whether `transaction` only makes one insert atomic with the entries of its row."""
        steps = [s for s in iter_steps(transaction.steps) if not isinstance(s, If | Let)]
        own = [s for s in steps if self._roles.get(get_step_target(s)) != "index"]
        branches = (s for s in iter_steps(transaction.steps) if isinstance(s, If))
        is_generated = all(s.is_transparent for s in branches) and len(steps) > len(own) == 1
        is_generated &= not isinstance(transaction.steps[-1] if steps else None, Let)
        return (
            is_generated
            and isinstance(own[0], Insert)
            and transaction.isolation == "read_committed"
        )

    def _unwrap_insert(self, transaction: Transaction) -> tuple[Step, ...]:
        """The insert gets the handler, which then begins with the steps that followed it."""
        steps = (Let(transaction.index, ()), *self._convert_block(transaction.steps))
        if transaction.on_error is None:
            return steps
        index = next(index for index, step in enumerate(steps) if isinstance(step, Insert))
        handler = (*steps[index + 1 :], *self._convert_block(transaction.on_error))
        return (*steps[:index], replace(steps[index], on_error=handler))

    def _is_removed(self, branch: If) -> bool:
        """The branch of an activity tests the existence of its history.

        In the model of two releases, it can test a history of each.
        """
        test = branch.condition.operand if isinstance(branch.condition, Unary) else None
        if isinstance(test, Exists):
            return test.binding in self._removed_bindings
        tested = {n.binding for n in iter_nodes([branch.condition]) if isinstance(n, Exists)}
        is_activity = bool(tested) and tested <= self._removed_bindings
        return is_activity or "index" in self._roles.values()

    def _convert_step(self, step: Step) -> Step:
        if isinstance(step, Let):
            self._generated |= {Binding(n): v for n, v in step.bindings if isinstance(v, Fresh)}
            self._values |= {Binding(name): value for name, value in step.bindings}
        if not isinstance(step, TableStatement):
            return step
        if (role := self._roles.get(step.table)) is not None:
            self._removed_bindings.add(step.binding or "")
            if role == "index" and isinstance(step, Read):
                self._entry_keys[step.binding or ""] = step.key
            if role == "index" and isinstance(step, Insert):
                self._inserted_keys.append(step.key)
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
            keys, self._inserted_keys = [step.key, *reversed(self._inserted_keys)], []
            key = min(keys, key=self._rank_key)
        elif step.key and isinstance(first := step.key[0], BindingMember):
            key = self._entry_keys.get(first.binding, ())
        if len(key) > len(step.key):
            key = (
                tuple(part for part in key if not isinstance(self._resolve(part), Constant)) or key
            )
        if len(key) > len(step.key):
            self.aliased_tables.add(step.table)
        return replace(step, key=(key * len(step.key))[: len(step.key)]) if key else step

    def _rank_key(self, key: _Key) -> tuple[bool, bool]:
        """The lowest rank is that of a key on which two different inputs can conflict."""
        parts = set(map(self._resolve, key))
        is_generated = any(isinstance(part, Fresh) for part in parts)
        message = self._operation.input
        unique = (
            InputField(name) for name, each in message.fields.items() if each.kind == "unique"
        )
        has_identity = parts.issuperset(map(InputField, message.identity))
        return is_generated, has_identity or not parts.isdisjoint(unique)

    def _resolve(self, value: Expression) -> Expression:
        while value in self._values:
            value = self._values[value]
        return value
