"""Decide whether an event is an execution of a step, and if it nearly is, say what differs."""

import ast
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.bindings import Bindings, OutboxBinding, ServiceBinding, matches_any
from retrycheck.conformance.declarations import Service
from retrycheck.conformance.documents import get_flag, get_mapping, get_text, list_texts
from retrycheck.conformance.findings import format_names
from retrycheck.conformance.traces.conditions import Expressions, get_literal, list_members
from retrycheck.conformance.traces.events import (
    TABLE_KINDS,
    Event,
    normalize_literal,
    read_outbox_row,
)
from retrycheck.model.syntax.nodes import Node

STEP_KINDS = (*TABLE_KINDS, "publish", "call", "lookup", "lock")


class ServiceContext(NamedTuple):
    """`surrogate_keys` has the generated unique columns of the schema's tables, if it is known."""

    service: Service
    bindings: Bindings
    surrogate_keys: dict[str, set[str]]

    @property
    def binding(self) -> ServiceBinding:
        return self.bindings.get_service(self.service.name)

    def get_outbox(self, name: str) -> OutboxBinding:
        return self.binding.outboxes.get(name, OutboxBinding(name))


class Gap(NamedTuple):
    code: str
    hint: str


class Expectation:
    """The events that `step` can cause. `kind` is the key of `step` that names its target.

    The kind `table` stands for the `poll` of an operation, and expects the read that selects rows.
    """

    def __init__(self, kind: str, step: Node, context: ServiceContext, parser: Expressions) -> None:
        self.target = get_text(step, kind)
        self._is_poll = kind == "table"
        self.kind = kind = "read" if self._is_poll else kind
        self.step = step
        self._schema = ""
        self.binding_name = get_text(step, "as")
        self.key_columns: tuple[str, ...] = ()
        self._context = context
        self._parser = parser
        self._differences: dict[Event, str | None] = {}
        self._event_kind, self._event_target = kind.replace("lookup", "call"), self.target
        if kind in TABLE_KINDS:
            self._table = context.service.tables[self.target]
            self._table_binding = context.binding.get_table(self.target)
            self._schema, _, self._event_target = self._table_binding.name.rpartition(".")
            key = self._table.unique_indexes.get(get_text(step, "index"), self._table.key).columns
            length = len(list_texts(step, "prefix")) if self._has_option("prefix") else len(key)
            self.key_columns = tuple(map(self._table_binding.get_column_name, key[:length]))
        elif outbox := get_text(step, "outbox"):
            self._event_kind = "insert"
            name = context.get_outbox(outbox).table.lower()
            self._schema, _, self._event_target = name.rpartition(".")

    def format_step(self) -> str:
        return f"{self.kind} {self.target}"

    def find_difference(self, event: Event) -> str | None:
        """Return an empty string for a match, and `None` for an event of another kind or target."""
        if event not in self._differences:
            self._differences[event] = self._compare_event(event)
        return self._differences[event]

    def find_gap(self, event: Event) -> Gap | None:
        """Return what `event`, which matches, does not show."""
        if self.kind == "call" and self._has_option("key") and event.has_key is None:
            return Gap("key", "Record the Idempotency-Key header, or set `retrycheck.key`.")
        if self.kind != "publish":
            return None
        topic, message = self._read_destination(event)
        is_direct = event.kind == "publish"
        if not topic:
            source = "`messaging.destination.name`" if is_direct else "the outbox's `topic_column`"
            return Gap("topic", f"Supply {source}, whose value must be in the trace.")
        if not message and self._has_option("message"):
            source = "`retrycheck.message`" if is_direct else "the outbox's `message_column`"
            return Gap("message", f"Supply {source}, whose value must be in the trace.")
        return None

    def _compare_event(self, event: Event) -> str | None:
        if event.kind == self.kind == "publish" != self._event_kind and event.target == self.target:
            return "It publishes directly, and the model through an outbox."
        if event.kind != self._event_kind or event.target not in ("", self._event_target):
            return None
        if self._schema and event.statement.schema not in ("", self._schema):
            return f"Its schema is {event.statement.schema}, and {self._schema} in the bindings."
        if self._is_poll:
            is_by_key = set(self.key_columns) <= event.statement.equalities.keys()
            return "" if is_by_key else " ".join(self._iter_condition_differences(event))
        if self.kind in TABLE_KINDS:
            return " ".join(self._iter_statement_differences(event))
        if self.kind == "publish":
            return self._compare_publish(event)
        if self.kind == "lock":
            return self._compare_lock(event)
        if event.mode not in ("", self.kind):
            return None
        # The key of a call of an operation is among its `values`.
        is_external = self.kind == "call" and "." not in self.target
        if is_external and event.has_key not in (None, self._has_option("key")):
            return f"It sends {'a key' if event.has_key else 'no key'}, unlike the model."
        return ""

    def _read_destination(self, event: Event) -> tuple[str, str]:
        """Return the topic and the message type of a publish, where they are known."""
        if event.kind == "publish":
            return event.target, event.mode
        outbox = self._context.get_outbox(get_text(self.step, "outbox"))
        return read_outbox_row(event, outbox, self._context.bindings)

    def _compare_publish(self, event: Event) -> str:
        topic, message = self._read_destination(event)
        if topic and topic != self.target:
            return f"Its topic is {topic}, and {self.target} in the model."
        expected = get_text(self.step, "message")
        if message and expected and normalize_literal(message) != normalize_literal(expected):
            return f"Its message type is {message}, and {expected} in the model."
        return ""

    def _compare_lock(self, event: Event) -> str:
        if event.statement.kind and (lifetime := get_text(self.step, "lifetime")) != "session":
            return f"A lock of the database has the lifetime session, and the model has {lifetime}."
        if event.mode == "wait" and self._has_option("on_busy"):
            return "It waits for the lock, and the model has `on_busy`."
        return ""

    def _iter_statement_differences(self, event: Event) -> Iterator[str]:
        statement = event.statement
        if self.kind == "read":
            mode = "FOR UPDATE" if get_flag(self.step, "for_update") else ""
            if mode != event.mode:
                yield f"It has {event.mode or 'no lock'}, and the model {mode or 'no lock'}."
        if self.kind == "insert":
            yield from self._iter_insert_differences(event)
        else:
            surrogates = self._list_surrogate_keys() - self._list_modelled_columns()
            columns = set(statement.equalities)
            if not set(self.key_columns) <= columns and not surrogates & columns:
                yield (
                    f"It selects rows by {format_names(sorted(columns))}, and the model by "
                    f"{format_names(self.key_columns)}."
                )
                return
        yield from self._iter_condition_differences(event)
        if self.kind == "update" or event.mode == get_text(self.step, "on_conflict") == "update":
            yield from self._iter_assignment_differences(event)

    def _iter_insert_differences(self, event: Event) -> Iterator[str]:
        mode = get_text(self.step, "on_conflict") or "fail"
        if event.mode != mode:
            yield f"Its `on_conflict` is {event.mode}, and {mode} in the model."
        indexes = (self._table.key, *self._table.unique_indexes.values())
        keys = [set(map(self._table_binding.get_column_name, item.columns)) for item in indexes]
        if (columns := event.statement.conflict_columns) and columns not in keys:
            yield f"It handles a conflict on {format_names(sorted(columns))}, which is not the key."
        yield from self._iter_literal_differences(event, "values", self._parse_columns("values"))

    def _iter_condition_differences(self, event: Event) -> Iterator[str]:
        condition = self._parser.parse_expression(get_text(self.step, "where") or "true")
        neutral = {*self.key_columns, *self._list_surrogate_keys()}
        expected = set(map(self._table_binding.get_column_name, list_members(condition, "row")))
        actual = event.statement.condition_columns - neutral
        if missing := expected - neutral - actual:
            yield f"Its condition does not test {format_names(sorted(missing))}."
        # `expired()` stands for a test of a column that the model omits, such as a deadline.
        if (self.kind == "read" and not self._is_poll) or "expired(" in ast.unparse(condition):
            actual &= self._list_modelled_columns()
        ignored = self._table_binding.ignored_columns
        if further := [
            name for name in sorted(actual - expected) if not matches_any(name, ignored)
        ]:
            yield f"Its condition tests {format_names(further)}, and the model's does not."
        is_conjunction = isinstance(condition, ast.BoolOp) and isinstance(condition.op, ast.And)
        equalities = {}
        for conjunct in getattr(condition, "values", []) if is_conjunction else [condition]:
            match conjunct:
                case ast.Compare(ast.Attribute(ast.Name("row"), column), [ast.Eq()], [value]):
                    equalities[self._table_binding.get_column_name(column)] = value
        yield from self._iter_literal_differences(event, "where", equalities)

    def _iter_assignment_differences(self, event: Event) -> Iterator[str]:
        expected = self._parse_columns("set" if self._has_option("set") else "values")
        operands = event.statement.assignments
        columns = (operands.keys() & self._list_modelled_columns()) - set(self.key_columns)
        if columns != set(expected):
            yield (
                f"It sets {format_names(sorted(columns))}, and the model "
                f"{format_names(sorted(expected))}."
            )
            return
        for column, value in expected.items():
            members = map(self._table_binding.get_column_name, list_members(value, "row"))
            if (column in members) != (is_relative := operands[column].kind == "relative"):
                sides = ("statement", "model") if is_relative else ("model", "statement")
                yield f"The {sides[0]} computes {column} from the row, and the {sides[1]} does not."
        yield from self._iter_literal_differences(event, "set", expected)

    def _iter_literal_differences(
        self, event: Event, clause: str, expected: dict[str, ast.expr]
    ) -> Iterator[str]:
        for column, value in expected.items():
            actual, literal = event.get_literal(clause, column), get_literal(value)
            if actual and literal and normalize_literal(actual) != literal:
                yield f"Its `{clause}` has {actual} for {column}, and the model's has {literal}."

    def _parse_columns(self, option: str) -> dict[str, ast.expr]:
        return {
            self._table_binding.get_column_name(name): self._parser.parse_expression(get_text(node))
            for name, node in get_mapping(self.step, option).items()
        }

    def _list_modelled_columns(self) -> set[str]:
        return set(map(self._table_binding.get_column_name, self._table.list_column_names()))

    def _list_surrogate_keys(self) -> set[str]:
        generated = self._context.surrogate_keys.get(self._event_target, set())
        return {self._table_binding.surrogate_key.lower(), *generated}

    def _has_option(self, name: str) -> bool:
        return name in get_mapping(self.step)
