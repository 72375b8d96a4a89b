"""Compare the keys that attempts used. Only equality matters, so a digest can stand for a value."""

import ast
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.declarations import DeclaredModel, Service
from retrycheck.conformance.documents import get_mapping, get_text, list_texts
from retrycheck.conformance.findings import Finding, format_names
from retrycheck.conformance.procedures import iter_step_nodes
from retrycheck.conformance.traces.conditions import format_term
from retrycheck.conformance.traces.events import Event, is_same_value
from retrycheck.conformance.traces.expectations import Expectation
from retrycheck.conformance.traces.graph import Graph, Vertex
from retrycheck.conformance.traces.matching import Match
from retrycheck.conformance.traces.operands import Operand
from retrycheck.conformance.traces.records import Attempt, SpanRecord

_Key = tuple[str, ...]


class _KeySource(NamedTuple):
    """A key that all attempts of one input share.

    With `is_injective`, two keys are equal exactly if the input's `fields` are. If the key is
    only fields, `plain_fields` has them in its order.
    """

    fields: tuple[str, ...]
    is_injective: bool
    plain_fields: tuple[str, ...]


class KeyChecker:
    """Collects the keys of one operation."""

    def __init__(self, graph: Graph, service: Service, model: DeclaredModel) -> None:
        self._operation = graph.operation
        self._parser = graph.parser
        self._service = service
        self._model = model
        self._definitions = defaultdict[str, list[ast.expr]](list)
        self._read_tables = defaultdict[str, list[str]](list)
        for vertex in graph.vertices:
            if vertex.kind == "let" and vertex.expression is not None:
                self._definitions[vertex.name].append(vertex.expression)
            elif (step := vertex.expectation) is not None and step.kind == "read":
                self._read_tables[step.binding_name].append(step.target)
        self._sources = {v: s for v in graph.vertices if (s := self._find_source(v)) is not None}
        self._first_values = dict[tuple[Vertex, str, _Key], tuple[_Key, SpanRecord]]()
        self._keys = defaultdict[Vertex, set[_Key]](set)
        # A key that equals its fields needs no second attempt to show what it depends on.
        self._derived = set[Vertex]()
        self._possibly_constant = set[Vertex]()
        self._compared = set[Vertex]()
        self._findings: dict[Vertex, Finding] = {}

    def list_keyed_events(self, match: Match) -> list[tuple[int, Vertex]]:
        """Return the events whose key has one meaning, whichever step they execute."""
        return [
            (index, vertex)
            for index, vertices in enumerate(match.steps)
            if len({self._sources.get(vertex) for vertex in vertices}) == 1
            for vertex in vertices
            if vertex in self._sources
        ]

    def add_attempt(self, attempt: Attempt, keyed_events: list[tuple[int, Vertex]]) -> None:
        entry, identity = attempt.entry, self._operation.identity
        assert entry is not None
        input_id = _select_values(entry.fields, identity) or tuple(filter(None, [entry.input_id]))
        for index, vertex in keyed_events:
            span, event, source = attempt.spans[index], attempt.events[index], self._sources[vertex]
            assert vertex.expectation is not None
            if column := _find_generated_column(event, vertex.expectation):
                message = f"The database generates {column}, which the model takes from the input."
                self._report_mismatch(vertex, message, span)
            values = _select_values(entry.fields, source.fields) if source.is_injective else ()
            for key, is_literal in _iter_keys(event, span, vertex.expectation):
                self._keys[vertex].update([key] * (len(self._keys[vertex]) < 2))
                plain_values = _select_values(entry.fields, source.plain_fields)
                is_plain = len(plain_values) == len(key) and all(
                    map(is_same_value, plain_values, key)
                )
                self._derived.update([vertex] * (not is_plain))
                if (
                    source.is_injective
                    and source.fields
                    and (is_literal or (values and not is_plain))
                ):
                    self._possibly_constant.add(vertex)
                if input_id:
                    self._compare_values(vertex, "input", input_id, key, span)
                if values:
                    self._compare_values(vertex, "fields", values, key, span)
                    self._compare_values(vertex, "key", key, values, span)

    def count_unrecorded_keys(self) -> int:
        """Return the number of steps whose key a span can show, and none did."""
        steps = (vertex.expectation for vertex in self._sources.keys() - self._keys.keys())
        return sum(step is not None and not get_text(step.step, "outbox") for step in steps)

    def iter_findings(self) -> Iterator[Finding]:
        yield from self._findings.values()
        for vertex in sorted(self._keys.keys() - self._findings.keys(), key=lambda v: v.location):
            step = vertex.expectation
            assert step is not None
            can_be_random = step.kind == "call" or (
                step.kind in ("insert", "publish")
                and vertex in self._derived
                and bool(self._sources[vertex].fields)
            )
            if can_be_random and vertex not in self._compared:
                message = "No two attempts of one input executed this, so its key can be random."
                hint = "Record a retry after a failure, with the identifier of its input."
            elif vertex in self._possibly_constant and len(self._keys[vertex]) == 1:
                message = "All attempts used the same key, so it can be a constant."
                names = format_names(self._sources[vertex].fields)
                hint = f"Record two inputs with different {names}."
            else:
                continue
            subject = f"{self._operation.name}: {step.format_step()}"
            yield Finding("unverified", "key", subject, message, vertex.location, hint=hint)

    def _compare_values(
        self, vertex: Vertex, relation: str, argument: _Key, value: _Key, span: SpanRecord
    ) -> None:
        """Report if an earlier span had another `value` for the same `argument`."""
        first_value, first = self._first_values.setdefault(
            (vertex, relation, argument), (value, span)
        )
        if first is not span and relation != "key":
            self._compared.add(vertex)
        if first_value == value or vertex in self._findings or vertex.expectation is None:
            return
        fields = format_names(self._sources[vertex].fields)
        message = {
            "input": "Two attempts of one input used different keys.",
            "fields": f"Two inputs with equal {fields} used different keys.",
            "key": f"Two inputs with different {fields} used the same key.",
        }[relation]
        self._report_mismatch(vertex, message, first, span)

    def _report_mismatch(self, vertex: Vertex, message: str, *spans: SpanRecord) -> None:
        assert vertex.expectation is not None
        self._compared.add(vertex)
        self._findings[vertex] = Finding(
            "mismatch",
            "key",
            f"{self._operation.name}: {vertex.expectation.format_step()}",
            message,
            vertex.location,
            spans[-1].location,
            "Derive the key from the same fields in the code and in the model.",
            tuple(f"trace {item.trace_id}, span {item.span_id}" for item in spans),
        )

    def _find_source(self, vertex: Vertex) -> _KeySource | None:
        step = vertex.expectation
        if step is None:
            return None
        texts = list_texts(step.step, "key")
        if step.kind == "publish":
            identity = self._model.topics[step.target].identity
            texts = tuple(get_text(step.step, "values", name) for name in identity)
        fields, is_injective = set[str](), True
        pending = list(map(self._parser.parse_expression, texts))
        for node in pending:
            match node:
                case ast.Attribute(ast.Name("input"), name):
                    fields.add(name)
                case ast.Attribute(ast.Name(name), column) if self._is_stored(name, column):
                    is_injective = False
                case ast.Name(name) if len(self._definitions.get(name, ())) == 1:
                    pending += self._definitions[name]
                case ast.Call(function, arguments) if format_term(function) == "derive":
                    pending += arguments
                case ast.Tuple(items):
                    pending += items
                case ast.Constant():
                    pass
                case _:
                    return None
        names = [text.removeprefix("input.") for text in texts]
        plain_fields = tuple(names) if set(names) == fields else ()
        return _KeySource(tuple(sorted(fields)), is_injective, plain_fields) if texts else None

    def _is_stored(self, binding_name: str, column: str) -> bool:
        """Tell whether the binding is a row in which no step of the service replaces `column`."""
        tables = self._read_tables.get(binding_name, [])
        if not tables or any(self._service.tables[name].has_retention for name in tables):
            return False
        for operation in self._service.operations.values():
            for step in iter_step_nodes(operation.steps):
                is_upsert = get_text(step, "on_conflict") == "update"
                assigned = get_mapping(step, "set") or get_mapping(step, "values")
                table = get_text(step, "insert" if is_upsert else "update")
                if get_text(step, "delete") in tables or (table in tables and column in assigned):
                    return False
        return True


def _iter_keys(event: Event, span: SpanRecord, step: Expectation) -> Iterator[tuple[_Key, bool]]:
    """Yield each recorded key of `event`, and whether it is in the text of the statement."""
    statement = event.statement
    if key := (span.keys or {}).get(""):
        yield (key,), False
        return
    clauses = [statement.values] if step.kind in ("insert", "lock") else [statement.equalities]
    # An ORM can assign every column of a row.
    for operands in (*clauses, statement.assignments):
        parts = [operands.get(column) for column in step.key_columns or ("",)]
        values = [value for value in map(span.get_value, parts) if value is not None]
        if len(values) == len(parts):
            yield tuple(values), all(part and part.kind != "parameter" for part in parts)


def _find_generated_column(event: Event, step: Expectation) -> str | None:
    """A key column that an insert omits gets its default."""
    values, generated = event.statement.values, Operand("generated")
    if step.kind == "lock" and values.get("") == generated:
        return "the key"
    if step.kind != "insert":
        return next(
            (c for c in step.key_columns if event.statement.equalities.get(c) == generated), None
        )
    return next(
        (c for c in step.key_columns if values and values.get(c, generated) == generated), None
    )


def _select_values(values: dict[str, str], names: tuple[str, ...]) -> _Key:
    """Return the values of all `names`, or none."""
    try:
        return tuple([values[name] for name in names])
    except KeyError:
        return ()
