"""Decide whether an event is an execution of a step, and if it nearly is, say what differs."""

import ast
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.bindings import Bindings, OutboxBinding, ServiceBinding, matches_any
from retrycheck.conformance.declarations import Service
from retrycheck.conformance.documents import get_flag, get_mapping, get_text, list_texts
from retrycheck.conformance.findings import format_names
from retrycheck.conformance.sql.catalog import CONSTRAINT_KINDS, Catalog, SqlTable
from retrycheck.conformance.sql.comparison import find_surrogate_keys
from retrycheck.conformance.traces.conditions import (
    Expressions,
    format_term,
    get_literal,
    list_members,
)
from retrycheck.conformance.traces.events import (
    TABLE_KINDS,
    Event,
    normalize_literal,
    read_outbox_row,
)
from retrycheck.conformance.traces.predicates import compare_tests, is_sum
from retrycheck.model.syntax.nodes import Node

STEP_KINDS = (*TABLE_KINDS, "publish", "call", "lookup", "lock")


class ServiceContext(NamedTuple):
    """`catalog` is `None` if no schema was given."""

    service: Service
    bindings: Bindings
    catalog: Catalog | None

    @property
    def binding(self) -> ServiceBinding:
        return self.bindings.get_service(self.service.name)

    def get_outbox(self, name: str) -> OutboxBinding:
        return self.binding.outboxes.get(name, OutboxBinding(name))

    def find_table(self, name: str) -> SqlTable | None:
        tables = self.catalog.find_tables(name.lower()) if self.catalog else []
        return tables[0] if len(tables) == 1 else None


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
        self._actual_table: SqlTable | None = None
        self._differences: dict[Event, str | None] = {}
        self._event_kind, self._event_target = kind.replace("lookup", "call"), self.target
        if kind in TABLE_KINDS:
            self._table = context.service.tables[self.target]
            self._table_binding = context.binding.get_table(self.target)
            self._schema, _, self._event_target = self._table_binding.name.rpartition(".")
            self._actual_table = context.find_table(self._table_binding.name)
            key = self._table.unique_indexes.get(get_text(step, "index"), self._table.key).columns
            length = len(list_texts(step, "prefix")) if self._has_option("prefix") else len(key)
            self.key_columns = tuple(map(self._table_binding.get_column_name, key[:length]))
        elif outbox := get_text(step, "outbox"):
            self._event_kind = "insert"
            name = context.get_outbox(outbox).table.lower()
            self._schema, _, self._event_target = name.rpartition(".")
            self._actual_table = context.find_table(name)

    def format_step(self) -> str:
        return f"{self.kind} {self.target}"

    def find_difference(self, event: Event) -> str | None:
        """Return an empty string for a match, and `None` for an event of another kind or target."""
        if event not in self._differences:
            self._differences[event] = self._compare_event(event)
        return self._differences[event]

    def is_poll_query(self, event: Event) -> bool:
        """Return whether `event` selects the rows of this `poll`, and not one row by its key."""
        is_by_key = set(self.key_columns) <= event.statement.equalities.keys()
        return self.find_difference(event) == "" and not is_by_key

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

    def find_unknown_clause(self, event: Event, is_batch: bool) -> str:
        """Return what may make the statement of `event`, which matches, differ from the step.

        With `is_batch`, one statement may stand for the step on each of several rows.
        """
        if event.kind not in TABLE_KINDS:
            return ""
        return next(self._iter_unknown_clauses(event, is_batch), "")

    def _iter_unknown_clauses(self, event: Event, is_batch: bool) -> Iterator[str]:
        statement, catalog = event.statement, self._context.catalog
        if catalog and self._actual_table and statement.schema and not self._schema:
            is_other = self._actual_table.schema or statement.schema in catalog.schema_names
            if is_other and statement.schema != (self._actual_table.schema or "public"):
                yield f"Its schema {statement.schema} may not be that of the table."
        # An ORM loads a row together with those that it refers to, and can add `OFFSET 0`.
        is_loading = self.kind == "read" and statement.restriction in ("JOIN", "OFFSET")
        if statement.restriction and (self._is_poll or not (is_loading or is_batch)):
            yield f"Its {statement.restriction} can change which rows it reads or writes."
        if self.kind == "publish":
            if event.mode != "fail" or event.outcome == "false":
                yield "It can leave the outbox without the message."
            return
        if event.has_several_rows and self._table.is_unique and not is_batch:
            yield "It changed several rows, and the step changes one."
        if self.kind == "insert":
            yield from self._iter_unknown_insert_clauses(event)
        operands = statement.values if self.kind == "insert" else statement.equalities
        is_input = all(text.startswith("input.") for text in list_texts(self.step, "key"))
        for column in self.key_columns:
            kind = operands[column].kind if column in operands else ""
            if is_input and kind in ("expression", "query", "list") and not is_batch:
                yield f"It computes {column}, which the model takes from the input."
            assigned = statement.assignments.get(column)
            if assigned and assigned.kind not in ("parameter", "constant", "literal", "excluded"):
                yield f"It changes the key column {column}."
        yield from self._iter_unknown_tests(event)
        yield from self._iter_unknown_literals(event)
        for column, value in self.parse_columns("set").items():
            operand, name = statement.assignments.get(column), self._get_model_name(column)
            if operand and is_sum(value, name) and operand.text != "sum":
                yield f"The model adds to {column}, and the statement computes it otherwise."

    def _iter_unknown_literals(self, event: Event) -> Iterator[str]:
        statement = event.statement
        for option, operands in (("values", statement.values), ("set", statement.assignments)):
            for column, value in self.parse_columns(option).items():
                if (
                    self._is_enumeration(column)
                    and get_literal(value)
                    and event.has_other_value(operands.get(column))
                ):
                    yield f"Its value for {column} is not known to be {get_literal(value)}."
        for test in statement.tests:
            if self._is_enumeration(test.column) and any(map(event.has_other_value, test.operands)):
                yield f"It compares {test.column} with a value that the model does not have."
        keys = map(self._parser.parse_expression, list_texts(self.step, "key"))
        for column, literal in zip(self.key_columns, map(get_literal, keys), strict=False):
            actual = event.get_literal("values" if self.kind == "insert" else "where", column)
            if literal and actual and normalize_literal(actual) != literal:
                yield f"Its key has {actual} for {column}, and the model's has {literal}."

    def _is_enumeration(self, column: str) -> bool:
        """Spans have digests, which show only the names among the values of a column."""
        return any(
            self._table_binding.get_column_name(name) == column
            and any(not literal.isdecimal() for literal in item.literals)
            for name, item in self._table.columns.items()
        )

    def _iter_unknown_insert_clauses(self, event: Event) -> Iterator[str]:
        if not event.statement.values:
            yield "It names no columns, so its key and its values were not compared."
        for column, value in self.parse_columns("values").items():
            is_default = get_literal(value) or format_term(value) == "fresh()"
            if column not in event.statement.values and not is_default:
                yield f"It omits {column}, to which the model gives a value."
        if (name := event.statement.conflict_constraint) and self._actual_table:
            index = self._actual_table.find_constraint(name, CONSTRAINT_KINDS)
            if index is None or set(index.columns) not in self._list_keys():
                yield f"It handles a conflict on {name}, which may not be the key."

    def _iter_unknown_tests(self, event: Event) -> Iterator[str]:
        condition = self._parse_condition()
        expected = set(map(self._table_binding.get_column_name, list_members(condition, "row")))
        keys = {*self.key_columns, *self._list_surrogate_keys()}
        can_expire = self._table.has_retention or "expired(" in ast.unparse(condition)
        for test in event.statement.tests:
            if test.column in expected or matches_any(
                test.column, self._table_binding.ignored_columns
            ):
                continue
            if not test.column:
                yield "A part of its condition tests no column of the table."
            elif test.operator != "in" if test.column in keys else not can_expire:
                yield f"Its condition tests {test.column}, and the model's does not."
        yield from (text for is_certain, text in self._compare_tests(event) if not is_certain)

    def _compare_tests(self, event: Event) -> Iterator[tuple[bool, str]]:
        condition = self._parse_condition()
        for name in sorted(list_members(condition, "row")):
            column = self._table_binding.get_column_name(name)
            yield from compare_tests(condition, name, self._table.columns.get(name), event, column)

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
        if (columns := event.statement.conflict_columns) and columns not in self._list_keys():
            yield f"It handles a conflict on {format_names(sorted(columns))}, which is not the key."
        yield from self._iter_literal_differences(event, "values", self.parse_columns("values"))

    def _iter_condition_differences(self, event: Event) -> Iterator[str]:
        condition = self._parse_condition()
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
        yield from (text for is_certain, text in self._compare_tests(event) if is_certain)

    def _iter_assignment_differences(self, event: Event) -> Iterator[str]:
        expected = self.parse_columns("set" if self._has_option("set") else "values")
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

    def parse_columns(self, option: str) -> dict[str, ast.expr]:
        return {
            self._table_binding.get_column_name(name): self._parser.parse_expression(get_text(node))
            for name, node in get_mapping(self.step, option).items()
        }

    def _parse_condition(self) -> ast.expr:
        return self._parser.parse_expression(get_text(self.step, "where") or "true")

    def _get_model_name(self, column: str) -> str:
        names = self._table.list_column_names()
        return next(name for name in names if self._table_binding.get_column_name(name) == column)

    def _list_keys(self) -> list[set[str]]:
        indexes = (self._table.key, *self._table.unique_indexes.values())
        return [set(map(self._table_binding.get_column_name, item.columns)) for item in indexes]

    def _list_modelled_columns(self) -> set[str]:
        return set(map(self._table_binding.get_column_name, self._table.list_column_names()))

    def _list_surrogate_keys(self) -> set[str]:
        generated = find_surrogate_keys(self._actual_table) if self._actual_table else set()
        return {self._table_binding.surrogate_key.lower(), *generated}

    def _has_option(self, name: str) -> bool:
        return name in get_mapping(self.step)
