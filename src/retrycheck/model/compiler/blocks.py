"""Compile lists of steps: number the steps, and track the bindings on each path."""

from __future__ import annotations

import functools
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model import grammar
from retrycheck.model.compiler.arguments import ArgumentCompiler, Entries
from retrycheck.model.compiler.contexts import ServiceContext, TableTypes
from retrycheck.model.compiler.counts import CountCompiler
from retrycheck.model.compiler.expression_parser import ExpressionParser
from retrycheck.model.compiler.frames import Frame
from retrycheck.model.compiler.names import RESERVED_WORDS
from retrycheck.model.compiler.scopes import (
    HIDDEN_PREFIX,
    Bindings,
    Definition,
    Scope,
    join_bindings,
)
from retrycheck.model.declarations import Table
from retrycheck.model.errors import ErrorCode
from retrycheck.model.expressions import Binary, Constant, Expression, InputField
from retrycheck.model.facts import OperationKind
from retrycheck.model.limits import MAX_NESTING_DEPTH, MAX_STEPS_PER_OPERATION
from retrycheck.model.steps import (
    If,
    Iteration,
    Let,
    Step,
)
from retrycheck.model.syntax.nodes import Node, get_entries, get_items, is_null
from retrycheck.model.syntax.reader import get_text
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


class OperationHeader(NamedTuple):
    name: str
    kind: OperationKind
    identity: tuple[str, ...]
    location: Location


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

    A lowering can add steps in any order, so an operation with `generated_steps` is numbered again.
    `indexed_steps` has the `index` of statements, and `wait_steps` the steps of each `wait`.
    `timeouts` has the seconds of the timers among those.
    `consumers` has the operations that are inlined for dead letters, and whether each settles one.
    `abandoned_at` is the `dead_letters` that has no consumer to inline.
    """

    def __init__(
        self,
        context: ServiceContext,
        scope: Scope,
        frame: Frame,
        header: OperationHeader,
        compilers: Mapping[str, StepCompiler],
        known_steps: list[NamedStep] | None = None,
    ) -> None:
        self.context = context
        self.reader = context.reader
        self.scope = scope
        self.frame = frame
        self.operation_name, self.kind, self.identity, self.location = header
        self.parser = ExpressionParser(context.reader, scope)
        self.arguments = ArgumentCompiler(context, scope, self.parser)
        self.counts = CountCompiler(context, scope, self.parser, self.arguments)
        self.locations: list[Location] = []
        self.named_steps: list[NamedStep] = []
        self.iterations: tuple[Iteration, ...] = ()
        self.in_transaction = False
        self.depth = 0
        self.generated_steps: set[int] = set()
        self.generated_tables: dict[str, tuple[Table, Location]] = {}
        self.indexed_steps: dict[int, str] = {}
        self.wait_steps: set[int] = set()
        self.timeouts: dict[int, int] = {}
        self.consumers: dict[str, bool] = {}
        self.abandoned_at: Node | None = None
        self._prelude: dict[str, tuple[Step, str]] = {}
        self._name_counts = Counter[object]()
        self._use_path: tuple[int, ...] = ()
        self._frame_numbers: dict[Frame, int] = {}
        self._diagnostic_count = 0
        self._compilers = compilers
        self._known_steps = known_steps
        self._definitions: list[tuple[str, Definition]] = []
        self._loop_numbers: dict[tuple[int, ...], int] = {}
        self._loops_by_binding: dict[str, list[int]] = {}

    def add_step(self, location: Location) -> int:
        """Return the index of a new step."""
        if len(self.locations) >= MAX_STEPS_PER_OPERATION or self.depth > MAX_NESTING_DEPTH:
            raise StepLimitError
        self.locations.append(location)
        return len(self.locations) - 1

    def add_generated_step(self, location: Location) -> int:
        self.generated_steps.add(index := self.add_step(location))
        return index

    def discard_step(self, index: int) -> Location:
        """Free `index`, the latest one, for a `use`. That still counts toward the limit."""
        self._name_counts["use"] += 1
        if self._name_counts["use"] > MAX_STEPS_PER_OPERATION:
            raise StepLimitError
        return self.locations.pop(index)

    def add_generated_table(
        self, name: str, table: Table, location: Location
    ) -> tuple[Expression, ...]:
        """Add `table` with a row for each input, and return the key of the input's own row."""
        self.generated_tables[name] = replace(table, key=self.identity), location
        return tuple(map(InputField, self.identity))

    def generate_name(self, text: str) -> str:
        """Return a name that no other binding of the operation has."""
        self._name_counts[text,] += 1
        return f"<{text}>" + f"#{self._name_counts[text,]}" * (self._name_counts[text,] > 1)

    def number_use(self, name: str) -> str:
        """Return the prefix of the bindings of a further use of the procedure `name`."""
        self._name_counts[name, self.iterations] += 1
        number = self._name_counts[name, self.iterations]
        return f"{name}#{number}:" if number > 1 else f"{name}:"

    def has_frames(self) -> bool:
        return bool(self._frame_numbers)

    @contextmanager
    def enter_frame(self, frame: Frame, use: Entries) -> Iterator[None]:
        """Let the steps that are compiled meanwhile see only the names of `frame`."""
        previous, use_path = self.frame, self._use_path
        self._use_path += (id(use),)
        self._switch_frame(frame)
        yield
        self._switch_frame(previous)
        self._use_path = use_path

    def _switch_frame(self, frame: Frame) -> None:
        numbers, scope, diagnostics = self._frame_numbers, self.scope, self.reader.diagnostics
        old, new = (
            f"{HIDDEN_PREFIX}{numbers.setdefault(item, len(numbers))} "
            for item in (self.frame, frame)
        )

        def convert(name: str) -> str:
            return name.removeprefix(new) if name.startswith(HIDDEN_PREFIX) else old + name

        scope.bindings = {convert(name): item for name, item in scope.bindings.items()}
        scope.core_names = {convert(name): item for name, item in scope.core_names.items()}
        self._definitions = [(convert(name), item) for name, item in self._definitions]
        scope.binding_names, scope.let_names = frame.binding_names, frame.let_names
        for position in range(self._diagnostic_count, len(diagnostics)) if self.frame.uses else ():
            if (location := diagnostics[position].location) is not None:
                located = replace(location, uses=self.frame.uses)
                diagnostics[position] = replace(diagnostics[position], location=located)
        self.frame, self._diagnostic_count = frame, len(diagnostics)

    def bind_multiples(
        self, operand: Expression, list_bindings: Callable[[str], list[tuple[str, Expression]]]
    ) -> str:
        """Add a `let` to the prelude of the current step, and return its last binding."""
        if (text := list_bindings("")[-1][0]) not in self._prelude:
            self._name_counts[operand] += 1
            number = self._name_counts[operand]
            bindings = list_bindings(f" #{number}" * (number > 1))
            location = self.locations[-1] if self.locations else self.location
            step: Step = Let(self.add_generated_step(location), tuple(bindings))
            if self.scope.can_be_null(operand):
                condition = Binary("!=", operand, Constant(None))
                step = If(self.add_generated_step(location), condition, (step,), note="")
            self._prelude[text] = step, bindings[-1][0]
        return self._prelude[text][1]

    def take_prelude(self) -> list[Step]:
        """Return the steps that must precede the expressions compiled since the last call."""
        prelude, self._prelude = self._prelude, {}
        return [step for step, _ in prelude.values()]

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
        outer_prelude, self._prelude = self._prelude, {}
        for item in get_items(node):
            index = self.add_step(Location(item.file, item.line, item.column, self.frame.uses))
            if not (kind := self.reader.read_step_kind(item)):
                # Later uses of this step's binding are not further errors.
                if binding := get_text(get_entries(item).get("as")):
                    self.scope.bindings[binding] = ()
                continue
            entries = self.reader.read_record(item, grammar.STEPS[kind])
            compiled = self._compilers[kind](self, index, entries)
            if self._prelude:
                steps += self.take_prelude()
            if isinstance(compiled, list):
                steps += compiled
            else:
                steps.append(compiled)
        self.depth -= 1
        self._prelude = outer_prelude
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
        return self._loop_numbers.setdefault(
            (*self._use_path, id(entries)), len(self._loop_numbers)
        )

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
            name = self.frame.prefix + get_text(entries["as"])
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
        if self.iterations or self.frame.prefix:
            self.scope.core_names[name] = self.qualify_name(self.frame.prefix + name)
        return self.scope.get_core_name(name)

    def qualify_name(self, name: str) -> str:
        """Return `label[0]` in the first loop that binds `label`, `label#2[0]` in the second."""
        if not self.iterations:
            return name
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
        positions, prefix = self._get_positions(), self.frame.prefix
        # The consumer of a dead letter can undo a step of its source.
        if not self.frame.procedure and all(step.name != prefix + name for step in others):
            prefix = ""
        matches = [
            step
            for step in others
            if step.name == prefix + name
            and all(positions.get(field, item) == item for field, item in step.positions.items())
        ]
        if not matches:
            names = sorted({step.name.removeprefix(prefix) for step in others} - {name})
            self.reader.report_unknown_name(node, "the `as` of another write or call", name, names)
        elif not all(step.is_work for step in matches):
            message = f"the step that binds `{name}` does no work, so nothing can undo it"
            hint = "name a write or call that is neither bookkeeping nor `read_only`"
            self.reader.report(node, "conflicting-keys", message, hint)
        return tuple(step.step_index for step in matches)
