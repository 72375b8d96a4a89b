"""Compile lists of steps: number the steps, and track the bindings on each path."""

from __future__ import annotations

import functools
from collections.abc import Callable, Mapping
from typing import NamedTuple

from retrycheck.model import grammar
from retrycheck.model.compiler.arguments import ArgumentCompiler, Entries
from retrycheck.model.compiler.contexts import ServiceContext, TableTypes
from retrycheck.model.compiler.counts import CountCompiler
from retrycheck.model.compiler.expression_parser import ExpressionParser
from retrycheck.model.compiler.names import RESERVED_WORDS
from retrycheck.model.compiler.scopes import Bindings, Definition, Scope, join_bindings
from retrycheck.model.errors import ErrorCode
from retrycheck.model.facts import OperationKind
from retrycheck.model.limits import MAX_NESTING_DEPTH, MAX_STEPS_PER_OPERATION
from retrycheck.model.linking.interfaces import (
    get_text,
)
from retrycheck.model.steps import (
    Iteration,
    Step,
)
from retrycheck.model.syntax.nodes import MappingNode, Node, get_entries, get_items, is_null
from retrycheck.model.syntax.reader import describe_node, quote_text
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Value

Block = tuple[Step, ...]
# Takes the index that its first step has. Only sugar yields several steps.
StepCompiler = Callable[["BlockCompiler", int, Entries], Step | list[Step]]


class StepLimitError(Exception):
    """The desugared operation has too many steps, or nests them too deeply."""


class NamedStep(NamedTuple):
    """A write or call that has `as`. `positions` holds the current element of each looped list."""

    name: str
    step_index: int
    positions: dict[str, int]
    is_work: bool


class Marks(NamedTuple):
    bookkeeping: bool
    required: bool = False
    compensates: tuple[int, ...] = ()


_PLAIN_MARKS = {bookkeeping: Marks(bookkeeping) for bookkeeping in (False, True)}


class Path(Value, frozen=True):
    """The state of the scope at one point. `definition_count` counts those of all paths so far."""

    bindings: Bindings
    reachable: bool
    definition_count: int


class BlockCompiler:
    """The state of one operation. `locations` is the source map: a location for each step index.

    `named_steps` collects what `compensates` can name. It may name a later step, so an operation
    that has it is compiled twice, and `known_steps` is the result of the first pass.
    """

    def __init__(
        self,
        context: ServiceContext,
        scope: Scope,
        kind: OperationKind,
        compilers: Mapping[str, StepCompiler],
        known_steps: list[NamedStep] | None = None,
    ) -> None:
        self.context = context
        self.reader = context.reader
        self.scope = scope
        self.kind = kind
        self.parser = ExpressionParser(context.reader, scope)
        self.arguments = ArgumentCompiler(context, scope, self.parser)
        self.counts = CountCompiler(context, scope, self.parser, self.arguments)
        self.locations: list[Location] = []
        self.named_steps: list[NamedStep] = []
        self.iterations: tuple[Iteration, ...] = ()
        self.in_transaction = False
        self.depth = 0
        self._compilers = compilers
        self._known_steps = known_steps
        self._definitions: list[tuple[str, Definition]] = []
        self._loop_numbers: dict[int, int] = {}
        self._loops_by_binding: dict[str, list[int]] = {}

    def add_step(self, location: Location) -> int:
        """Return the index of a new step."""
        if len(self.locations) >= MAX_STEPS_PER_OPERATION or self.depth > MAX_NESTING_DEPTH:
            raise StepLimitError
        self.locations.append(location)
        return len(self.locations) - 1

    def report_option(self, node: Node, code: ErrorCode, message: str, hint: str) -> None:
        self.reader.report(node.get_key_location(), code, message, hint)

    def compile_block(self, node: Node | None) -> Block:
        if node is None:
            return ()
        if is_null(node):
            # Steps that lack indentation would otherwise run outside the block, unnoticed.
            hint = "indent the steps, or write `[]` for none"
            self.report_option(node, "invalid-value", "the list of steps is missing", hint)
        steps: list[Step] = []
        self.depth += 1
        for item in get_items(node):
            index = self.add_step(item.get_location())
            kinds = list(filter(self._compilers.__contains__, get_entries(item)))
            if len(kinds) != 1:
                self._report_step_kind(item, kinds)
                continue
            entries = self.reader.read_record(item, grammar.STEPS[kinds[0]])
            compiled = self._compilers[kinds[0]](self, index, entries)
            if isinstance(compiled, list):
                steps += compiled
            else:
                steps.append(compiled)
        self.depth -= 1
        return tuple(steps)

    def compile_branches(self, *nodes: Node | None) -> list[Block]:
        """Compile alternative blocks, and keep the bindings of those that can reach the end."""
        start = self.save_path()
        blocks: list[Block] = []
        ends = []
        for node in nodes:
            if node is None:
                blocks.append(())
                ends.append(Path(start.bindings, True, start.definition_count))
                continue
            self.start_path(start.bindings)
            blocks.append(self.compile_block(node))
            ends.append(self.save_path())
        self.join_paths(start, ends)
        return blocks

    def save_path(self) -> Path:
        return Path(self.scope.bindings, self.scope.reachable, len(self._definitions))

    def start_path(self, bindings: Bindings) -> None:
        self.scope.bindings, self.scope.reachable = dict(bindings), True

    def join_paths(self, start: Path, ends: list[Path]) -> None:
        continuing = [end for end in ends if end.reachable]
        self.scope.bindings = functools.reduce(
            join_bindings, [end.bindings for end in continuing or ends]
        )
        self.scope.reachable = start.reachable and bool(continuing)

    def start_statement(self, entries: Entries) -> Path | None:
        """Call before a step that can have `on_error`, and pass the result to `compile_handler`."""
        if "on_error" not in entries:
            return None
        if self.in_transaction:
            message = "a step inside a transaction cannot have `on_error`"
            hint = "an error ends the whole transaction, so move `on_error` to the `transaction`"
            self.report_option(entries["on_error"], "conflicting-keys", message, hint)
        start = self.save_path()
        self.start_path(start.bindings)
        return start

    def compile_handler(self, entries: Entries, start: Path | None) -> Block | None:
        """Compile `on_error`. It sees the bindings of a transaction, but not a statement's own."""
        if start is None:
            return None
        success = self.save_path()
        bindings = start.bindings
        if "transaction" in entries:
            for name, definition in self._definitions[start.definition_count :]:
                bindings = join_bindings(bindings, {name: (definition,)})
        self.start_path(bindings)
        handler = self.compile_block(entries["on_error"])
        self.join_paths(start, [success, self.save_path()])
        return handler

    def number_loop(self, entries: Entries) -> int:
        """Return the number of the `for_each` at `entries`, which an outer loop does not change."""
        return self._loop_numbers.setdefault(id(entries), len(self._loop_numbers))

    def end_iteration(self, start: Path, core_names: dict[str, str]) -> None:
        """Forget the bindings of an iteration. A list may be empty, so `start` continues."""
        self.scope.bindings, self.scope.reachable = start.bindings, start.reachable
        self.scope.core_names = core_names
        del self._definitions[start.definition_count :]

    def read_marks(self, index: int, entries: Entries, table: TableTypes | None) -> Marks:
        table_is_marked = table is not None and table.table.bookkeeping
        bookkeeping = self.reader.read_boolean(entries.get("bookkeeping"), table_is_marked)
        if table_is_marked and not bookkeeping:
            message = "a step on a `bookkeeping` table is always bookkeeping"
            hint = "mark the other steps instead of the table"
            self.reader.report(entries["bookkeeping"], "conflicting-keys", message, hint)
        required = self.reader.read_boolean(entries.get("required"))
        if "read" in entries or not (required or self.scope.has_compensations):
            return _PLAIN_MARKS[bookkeeping]
        is_read_only = "call" in entries and self.context.imports.is_read_only(
            get_text(entries["call"])
        )
        is_work = not (bookkeeping or is_read_only)
        if not is_work and (required or "compensates" in entries):
            option = "required" if required else "compensates"
            noun = "a call of a `read_only` external" if is_read_only else "a bookkeeping step"
            hint = f"remove `{option}`, or put it on a step that does work"
            message = f"{noun} cannot have `{option}`"
            self.report_option(entries[option], "conflicting-keys", message, hint)
        if "as" in entries:
            name = get_text(entries["as"])
            self.named_steps.append(NamedStep(name, index, self._get_positions(), is_work))
        return Marks(
            bookkeeping, required, self._find_compensated(index, entries.get("compensates"))
        )

    def bind_result(self, entries: Entries, definition: Definition) -> str | None:
        name = self.reader.read_name(entries.get("as"))
        return self.bind_name(name, entries["as"].get_location(), definition) if name else None

    def bind_name(self, name: str, location: Location, definition: Definition) -> str:
        """Define `name` on the current path, and return its name after desugaring."""
        self.reader.check_identifier(name, location, "a binding")
        if name in RESERVED_WORDS:
            message = f"`{name}` is a reserved word"
            self.reader.report(location, "invalid-name", message, "rename the binding")
        elif self.scope.bindings.get(name):
            message = f"`{name}` is already defined on a path to this step"
            hint = "a binding is defined once per path; rename one of them"
            self.reader.report(location, "duplicate-binding", message, hint)
        self.scope.bindings[name] = (definition,)
        self._definitions.append((name, definition))
        if self.iterations:
            self.scope.core_names[name] = self._build_core_name(name)
        return self.scope.get_core_name(name)

    def _build_core_name(self, name: str) -> str:
        """Return `label[0]` in the first loop that binds `label`, `label#2[0]` in the second."""
        loops = self._loops_by_binding.setdefault(name, [])
        if self.iterations[-1].loop not in loops:
            loops.append(self.iterations[-1].loop)
        ordinal = loops.index(self.iterations[-1].loop) + 1
        positions = "".join(f"[{iteration.position}]" for iteration in self.iterations)
        return name + (f"#{ordinal}" if ordinal > 1 else "") + positions

    def _get_positions(self) -> dict[str, int]:
        return {iteration.field: iteration.position for iteration in self.iterations}

    def _find_compensated(self, index: int, node: Node | None) -> tuple[int, ...]:
        name = self.reader.read_name(node)
        if node is None or not name or self._known_steps is None:
            return ()
        others = [step for step in self._known_steps if step.step_index != index]
        positions = self._get_positions()
        matches = [
            step
            for step in others
            if step.name == name
            and all(positions.get(field, item) == item for field, item in step.positions.items())
        ]
        if not matches:
            names = sorted({step.name for step in others} - {name})
            self.reader.report_unknown_name(node, "the `as` of another write or call", name, names)
        elif not all(step.is_work for step in matches):
            message = f"the step that binds `{name}` does no work, so nothing can undo it"
            hint = "name a write or call that is neither bookkeeping nor `read_only`"
            self.reader.report(node, "conflicting-keys", message, hint)
        return tuple(step.step_index for step in matches)

    def _report_step_kind(self, node: Node, kinds: list[str]) -> None:
        if kinds:
            message = f"one step has both `{kinds[0]}` and `{kinds[1]}`"
            location = get_entries(node)[kinds[1]].get_key_location()
            self.reader.report(location, "conflicting-keys", message, "start each step with `- `")
        elif isinstance(node, MappingNode) and node.entries:
            key = next(iter(node.entries))
            hint = self.reader.suggest_name(key, self._compilers)
            if key in ("then", "else"):
                hint = f"remove the `- ` before `{key}`, and align it with `if`"
            elif ":" in key:
                hint = "put a space after the colon"
            self.reader.report(
                node, "unknown-key", f"{quote_text(key)} is not a kind of step", hint
            )
        else:
            message = f"expected a step, not {describe_node(node)}"
            self.reader.report(node, "invalid-value", message, "write a step such as `return: ok`")
        # Later uses of this step's binding are not further errors.
        if binding := get_text(get_entries(node).get("as")):
            self.scope.bindings[binding] = ()
