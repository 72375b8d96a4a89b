"""Compare the numbers that a statement writes with the fields or the literals of its step."""

import ast
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.declarations import DeclaredModel
from retrycheck.conformance.traces.conditions import format_term, get_literal
from retrycheck.conformance.traces.events import Event, is_same_value
from retrycheck.conformance.traces.graph import Graph, Vertex
from retrycheck.conformance.traces.matching import Match
from retrycheck.conformance.traces.records import Attempt, SpanRecord
from retrycheck.schema.locations import Location


class _Amount(NamedTuple):
    """A step assigns the input's `field` to `column`. With a `sign`, it adds that or `literal`."""

    column: str
    sign: str
    field: str
    literal: str


class AmountChecker:
    def __init__(self, graph: Graph, model: DeclaredModel) -> None:
        operation, fields = graph.operation, dict(graph.operation.request_fields)
        if topic := model.topics.get(operation.topic):
            fields |= topic.fields
            for message in topic.messages.values():
                fields |= message.fields
        self._terms = {f"input.{name}" for name, item in fields.items() if item.kind == "int"}
        self._amounts = {v: items for v in graph.vertices if (items := list(self._iter_amounts(v)))}

    def iter_differences(
        self, attempt: Attempt, match: Match
    ) -> Iterator[tuple[int, Location, str]]:
        """Yield the index of each event whose numbers fit none of its steps."""
        fields = attempt.entry.fields if attempt.entry else {}
        for index, vertices in enumerate(match.steps if self._amounts else ()):
            if not vertices or not vertices <= self._amounts.keys():
                continue
            event, span = attempt.events[index], attempt.spans[index]
            columns = {
                vertex.location: [
                    amount.column
                    for amount in self._amounts[vertex]
                    if _is_different(amount, event, span, fields)
                ]
                for vertex in vertices
            }
            if all(columns.values()):
                location, names = min(columns.items())
                yield index, location, f"Its amount for {names[0]} is not that of the model."

    def _iter_amounts(self, vertex: Vertex) -> Iterator[_Amount]:
        if (step := vertex.expectation) is None or step.kind not in ("insert", "update"):
            return
        for column, node in (
            *step.parse_columns("values").items(),
            *step.parse_columns("set").items(),
        ):
            sign = ""
            match node:
                case ast.BinOp(
                    ast.Attribute(ast.Name("row")), ast.Add() | ast.Sub() as operator, right
                ):
                    sign, node = "+" if isinstance(operator, ast.Add) else "-", right
            if (term := format_term(node)) in self._terms:
                yield _Amount(column, sign, term.removeprefix("input."), "")
            elif sign and get_literal(node).isdecimal():
                yield _Amount(column, sign, "", get_literal(node))


def _is_different(amount: _Amount, event: Event, span: SpanRecord, fields: dict[str, str]) -> bool:
    statement, sign = event.statement, ""
    if not amount.sign:
        operand = (statement.values or statement.assignments).get(amount.column)
    elif amount.column in statement.increments:
        sign, operand = statement.increments[amount.column]
        operand = statement.values.get(amount.column) if operand.kind == "excluded" else operand
    else:
        return False
    # A literal of a model can stand for any amount that the code computes.
    if operand is None or (amount.literal and operand.kind != "constant"):
        return False
    if amount.field and operand.kind in ("expression", "generated", "query"):
        return True
    expected, actual = amount.literal or fields.get(amount.field), span.get_value(operand)
    if expected is None or actual is None:
        return False
    return sign != amount.sign or not is_same_value(expected, actual)
