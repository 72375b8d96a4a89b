"""The control-flow graph of an operation."""

from __future__ import annotations

import ast
from dataclasses import dataclass, field
from typing import NamedTuple

from retrycheck.conformance.declarations import Operation
from retrycheck.conformance.documents import get_flag, get_mapping, get_text, list_items, list_texts
from retrycheck.conformance.procedures import collect_binding_names
from retrycheck.conformance.traces.conditions import Expressions, collect_terms
from retrycheck.conformance.traces.expectations import STEP_KINDS, Expectation, ServiceContext
from retrycheck.model.syntax.nodes import Node
from retrycheck.schema.locations import Location


class UnsupportedStepError(Exception):
    def __init__(self, keyword: str) -> None:
        super().__init__(f"`{keyword}` has no counterpart in traces")


@dataclass(eq=False)
class Goal:
    """A step or a branch, which some attempt has to execute."""

    description: str
    location: Location


@dataclass(eq=False)
class Vertex:
    """`kind` is `step`, `branch`, `let`, `loop`, `skip`, `commit`, `rollback`, `unlock`, `return`
    or `fail`. Only `step`, `unlock`, `return` and `fail` consume an event.

    `alternative` follows a false condition, a timeout, a busy lock or the last iteration, and
    `handler` an error. `isolation` is empty outside a transaction. `name` is a binding or a status.
    `live_terms` are those that a condition can still test.
    """

    kind: str
    location: Location
    successor: Vertex | None = None
    alternative: Vertex | None = None
    handler: Vertex | None = None
    isolation: str = ""
    name: str = ""
    expression: ast.expr | None = None
    expectation: Expectation | None = None
    goal: Goal | None = None
    is_in_loop: bool = False
    live_terms: set[str] = field(default_factory=set)


class _Context(NamedTuple):
    """`exits` has the kinds of the vertices that a `return` passes, outermost first."""

    handler: Vertex
    isolation: str = ""
    exits: tuple[str, ...] = ()
    is_in_loop: bool = False


class Graph:
    """`failure` is the vertex of an attempt that can only fail."""

    def __init__(self, operation: Operation, service: ServiceContext) -> None:
        self.operation = operation
        self.parser = Expressions(collect_binding_names(operation.steps))
        self.vertices: list[Vertex] = []
        poll = get_mapping(operation.node).get("poll")
        self.poll = None if poll is None else Expectation("table", poll, service, self.parser)
        self._service = service
        location = operation.node.get_key_location()
        self.failure = self._add_vertex(Vertex("fail", location))
        self.end = self._add_vertex(Vertex("return", location, name="ok"))
        self.start = self._add_steps(operation.steps, self.end, _Context(self.failure))
        self._compute_live_terms()

    def list_successors(self, vertex: Vertex) -> list[Vertex]:
        return [item for item in (vertex.successor, vertex.alternative, vertex.handler) if item]

    def _add_vertex(self, vertex: Vertex) -> Vertex:
        self.vertices.append(vertex)
        return vertex

    def _add_steps(self, steps: list[Node], successor: Vertex, context: _Context) -> Vertex:
        for step in reversed(steps):
            successor = self._add_step(step, successor, context)
        return successor

    def _add_block(self, step: Node, key: str, successor: Vertex, context: _Context) -> Vertex:
        return self._add_steps(list_items(step, key), successor, context)

    def _add_step(self, step: Node, successor: Vertex, context: _Context) -> Vertex:
        entries, location = get_mapping(step), step.get_location()
        if kind := next((kind for kind in STEP_KINDS if kind in entries), ""):
            return self._add_effect(kind, step, successor, context)
        if "transaction" in entries:
            isolation = get_text(step, "isolation") or "read_committed"
            handler = self._add_handler(step, successor, context)
            inner = _Context(handler, isolation, (*context.exits, "commit"), context.is_in_loop)
            commit = self._add_vertex(Vertex("commit", location, successor, handler=handler))
            return self._add_block(step, "transaction", commit, inner)
        if "if" in entries or "match" in entries:
            return self._add_branches(step, successor, context)
        if "let" in entries:
            for name, value in reversed(get_mapping(step, "let").items()):
                expression = self.parser.parse_expression(", ".join(list_texts(value)))
                vertex = Vertex("let", location, successor, name=name, expression=expression)
                successor = self._add_vertex(vertex)
            return successor
        if "for_each" in entries:
            loop = Vertex("loop", location, alternative=successor, name=get_text(step, "as"))
            loop.successor = self._add_block(step, "steps", loop, context._replace(is_in_loop=True))
            return self._add_vertex(loop)
        if "return" in entries or "fail" in entries:
            return self._add_ending(step, "return" if "return" in entries else "fail", context)
        raise UnsupportedStepError("signal" if "signal" in entries else next(iter(entries)))

    def _add_effect(self, kind: str, step: Node, successor: Vertex, context: _Context) -> Vertex:
        entries, location = get_mapping(step), step.get_location()
        expectation = Expectation(kind, step, self._service, self.parser)
        vertex = Vertex(
            "step",
            location,
            successor,
            handler=self._add_handler(step, successor, context),
            isolation=context.isolation,
            expectation=expectation,
            goal=Goal(expectation.format_step(), location),
            is_in_loop=context.is_in_loop,
        )
        for key in entries.keys() & {"on_timeout", "on_busy"}:
            vertex.alternative = self._add_block(step, key, successor, context)
        if kind == "lock":
            unlock = self._add_vertex(Vertex("unlock", location, successor))
            inner = context._replace(exits=(*context.exits, "unlock"))
            vertex.successor = self._add_block(step, "steps", unlock, inner)
        return self._add_vertex(vertex)

    def _add_handler(self, step: Node, successor: Vertex, context: _Context) -> Vertex:
        if "on_error" in get_mapping(step):
            return self._add_block(step, "on_error", successor, context)
        return context.handler

    def _add_branches(self, step: Node, successor: Vertex, context: _Context) -> Vertex:
        location, parse = step.get_location(), self.parser.parse_expression

        def add_branch(steps: list[Node], description: str) -> Vertex:
            first = self._add_steps(steps, successor, context)
            # A guard that never skipped its steps can be absent from the code.
            if not steps and description:
                return self._add_vertex(
                    Vertex("skip", location, first, goal=Goal(description, location))
                )
            return first

        if text := get_text(step, "if"):
            conditions = [(parse(text), list_items(step, "then"), f"`{text}` is true")]
        else:
            text = get_text(step, "match")
            conditions = [
                (ast.Compare(parse(text), [ast.Eq()], [parse(value)]), list_items(case), "")
                for value, case in get_mapping(step, "cases").items()
            ]
        is_if = "if" in get_mapping(step)
        vertex = add_branch(list_items(step, "else"), f"`{text}` is false" if is_if else "")
        for condition, steps, description in reversed(conditions):
            branch = add_branch(steps, description)
            vertex = self._add_vertex(
                Vertex("branch", location, branch, vertex, expression=condition)
            )
        return vertex

    def _add_ending(self, step: Node, kind: str, context: _Context) -> Vertex:
        location, name = step.get_location(), get_text(step, kind)
        goal = Goal(f"{kind} {name}", location)
        vertex = self._add_vertex(Vertex(kind, location, name=name, goal=goal))
        is_rolled_back = kind == "fail" or get_flag(step, "rollback")
        for exit_kind in context.exits:
            exit_kind = "rollback" if is_rolled_back and exit_kind == "commit" else exit_kind
            vertex = self._add_vertex(Vertex(exit_kind, location, vertex, handler=context.handler))
        return vertex

    def _compute_live_terms(self) -> None:
        for vertex in self.vertices:
            vertex.live_terms = collect_terms(vertex.expression) if vertex.expression else set()
        has_changed = True
        while has_changed:
            has_changed = False
            for vertex in self.vertices:
                count = len(vertex.live_terms)
                vertex.live_terms.update(
                    *(item.live_terms for item in self.list_successors(vertex))
                )
                has_changed |= len(vertex.live_terms) != count
