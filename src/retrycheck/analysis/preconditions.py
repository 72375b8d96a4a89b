"""The condition on cells and input fields under which a step runs, and a write matches."""

import functools
from collections.abc import Hashable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

from retrycheck.analysis.cell_accesses import AccessAnalysis, Cell, CellWrite, order_write
from retrycheck.analysis.data_flows import EXISTENCE
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    RowColumn,
    Unary,
)
from retrycheck.model.steps import (
    Fail,
    If,
    Insert,
    Lock,
    Read,
    Return,
    Step,
    Transaction,
    Write,
    get_blocks,
)

Subject = Cell | InputField
# A subject that is absent or `None` is unknown.
SubjectValues = Mapping[Subject, Constant | None]
_Valuation = frozenset[tuple[Subject, Constant | None]]

# Stands for any value that is no literal of the model.
OTHER_VALUE = Constant("(another value)")
_TRUE = Constant(True)
# Each binding of `let` can multiply the size of a condition, so only this many nodes count.
# An operation with a larger expression is unknown: see `lints/large_expressions.py`.
MAX_NODE_COUNT = 256
_MAX_RESULT_COUNT = 64


class _Atom(NamedTuple):
    """With a `literal`, it is `subjects[0] == literal`, or the negation unless `is_equal`."""

    subjects: tuple[Subject, ...]
    literal: Constant | None = None
    is_equal: bool = True


class Condition:
    """A conjunction or a disjunction, in negation normal form. Steps share their parts."""

    __slots__ = ("_results", "is_conjunction", "parts")

    def __init__(self, is_conjunction: bool, parts: tuple["Condition | _Atom", ...]) -> None:
        self.is_conjunction, self.parts = is_conjunction, parts
        self._results: dict[_Valuation, bool] | None = None

    def admits_values(self, values: SubjectValues) -> bool:
        """Tell whether it can hold if the subjects have these values."""
        return self._admits(_intern_valuation(frozenset(values.items())), values)

    def _admits(self, valuation: _Valuation, values: SubjectValues) -> bool:
        if self._results is None or len(self._results) > _MAX_RESULT_COUNT:
            self._results = {}
        if (result := self._results.get(valuation)) is None:
            result = self.is_conjunction
            # A generator would double the depth of the stack, which a long `match` exhausts.
            for part in self.parts:
                if isinstance(part, Condition):
                    can_hold = part._admits(valuation, values)
                else:
                    can_hold = _decide_atom(part, values) is not False
                if can_hold != result:
                    result = can_hold
                    break
            self._results[valuation] = result
        return result

    def admits_value(self, cell: Cell, value: Constant) -> bool:
        return self.admits_values({cell: value})

    def is_implied(self, values: SubjectValues) -> bool:
        """Tell whether it holds if the subjects have these values, whatever the others have."""
        for part in self.parts:
            holds = (
                part.is_implied(values)
                if isinstance(part, Condition)
                else _decide_atom(part, values)
            )
            if bool(holds) != self.is_conjunction:
                return bool(holds)
        return self.is_conjunction

    def can_fail_after(self, cell: Cell, value: Constant | None) -> bool:
        """Tell whether a change of `cell` to `value`, or to any if `None`, can make it false."""
        if (
            cell.column == EXISTENCE
            and value
            and not self.admits_value(cell, Constant(not value.value))
        ):
            return False
        holds = self._project(cell, value)
        return cell.column != EXISTENCE if holds is None else not holds

    def _project(self, cell: Cell, value: Constant | None) -> bool | None:
        """Evaluate only the atoms that have `cell`. Return `None` if there is none."""
        results: set[bool | None] = set()
        for part in self.parts:
            if isinstance(part, Condition):
                results.add(part._project(cell, value))
            elif cell in part.subjects:
                results.add(bool(_decide_atom(part, {cell: value})))
        results.discard(None)
        return (all(results) if self.is_conjunction else any(results)) if results else None

    def iter_literals(self, cell: Cell) -> Iterator[Constant]:
        """Yield each literal with which `cell` is compared for equality."""
        for part in self.parts:
            if isinstance(part, Condition):
                yield from part.iter_literals(cell)
            elif part.literal is not None and part.subjects[0] == cell:
                yield part.literal

    def iter_comparisons(self) -> Iterator[tuple[Subject, ...]]:
        """Yield the subjects of each comparison."""
        for part in self.parts:
            yield from part.iter_comparisons() if isinstance(part, Condition) else [part.subjects]


_ALWAYS, _NEVER = Condition(True, ()), Condition(False, ())


@functools.lru_cache(maxsize=2**12)
def _intern_valuation(valuation: _Valuation) -> _Valuation:
    """A memo finds the first of several equal objects without comparing their items."""
    return valuation


def _decide_atom(atom: _Atom, values: SubjectValues) -> bool | None:
    if atom.literal is None or (value := values.get(atom.subjects[0])) is None:
        return None
    return (value == atom.literal) == atom.is_equal


def _join(is_conjunction: bool, parts: Iterable[Condition | _Atom]) -> Condition:
    """An empty result is `_ALWAYS` or `_NEVER` itself."""
    neutral, absorbing = (_ALWAYS, _NEVER) if is_conjunction else (_NEVER, _ALWAYS)
    kept = tuple(part for part in parts if part is not neutral)
    if absorbing in kept:
        return absorbing
    if len(kept) == 1 and isinstance(kept[0], Condition):
        return kept[0]
    return Condition(is_conjunction, kept) if kept else neutral


def get_written_value(write: CellWrite) -> Constant | None:
    """Return the literal that `write` stores, or for `EXISTENCE` whether there is a row."""
    if write.cell.column == EXISTENCE:
        return Constant(write.kind != "set")
    return write.value if isinstance(write.value, Constant) else None


class Preconditions:
    """Each result is computed on first use, as most operations need none."""

    def __init__(self, analysis: AccessAnalysis) -> None:
        self.analysis = analysis
        self._reached: dict[int, Condition] = {}
        self._conditions: dict[int, Condition] = {}
        self._tests: dict[int, frozenset[Cell]] = {}
        self._writes: dict[int, list[CellWrite]] = {}
        # What the lints derive from this object alone.
        self.memo: dict[Hashable, Any] = {}

    def get_condition(self, step: Step) -> Condition:
        if not self._reached:
            poll = self.analysis.operation.poll
            selection = [self._convert(poll.where, True, None, [])] if poll and poll.where else []
            self._visit_block(self.analysis.operation.steps, (_join(True, selection),))
        if step.index not in self._conditions:
            match = self._convert_match(step, True, []) if isinstance(step, Write) else _ALWAYS
            self._conditions[step.index] = _join(True, (self._reached[step.index], match))
        return self._conditions[step.index]

    def get_tests(self, step: Step) -> frozenset[Cell]:
        """Return the cells that decide whether `step` takes effect."""
        if step.index not in self._tests:
            analysis = self.analysis
            cells = analysis.collect_guards(step)[0] | analysis.collect_tests(step)[0]
            for use in analysis.collect_deciding_uses(step):
                cells.update(analysis.list_cells(use))
            for subjects in self.get_condition(step).iter_comparisons():
                cells.update(subject for subject in subjects if isinstance(subject, Cell))
            self._tests[step.index] = frozenset(cells)
        return self._tests[step.index]

    def get_writes(self, step: Step) -> list[CellWrite]:
        if step.index not in self._writes:
            self._writes[step.index] = sorted(self.analysis.iter_writes(step), key=order_write)
        return self._writes[step.index]

    @functools.cached_property
    def written_cells(self) -> frozenset[Cell]:
        return frozenset(w.cell for step in self.analysis.flow.steps for w in self.get_writes(step))

    def _visit_block(self, steps: tuple[Step, ...], entry: tuple[Condition, ...]) -> Condition:
        """Record the condition of each step, and return that of leaving `steps` at their end."""
        passed: tuple[Condition, ...] = ()
        reached = Condition(True, entry)
        for step in steps:
            self._reached[step.index] = reached
            if (condition := self._visit_step(step, (*entry, *passed))) is not _ALWAYS:
                passed += (condition,)
                reached = Condition(True, (*entry, *passed))
        return _join(True, passed)

    def _visit_step(self, step: Step, entry: tuple[Condition, ...]) -> Condition:
        if isinstance(step, Return | Fail):
            return _NEVER
        if isinstance(step, If):
            taken, skipped = (
                _join(True, [self._convert(step.condition, value, None, [])])
                for value in (True, False)
            )
            then_end = self._visit_block(step.then_steps, (*entry, taken))
            else_end = self._visit_block(step.else_steps, (*entry, skipped))
            branches = (_join(False, (skipped, then_end)), _join(False, (taken, else_end)))
            return _join(True, branches)
        ends = [self._visit_block(block, entry) for block in get_blocks(step)]
        if isinstance(step, Transaction | Lock):
            return _join(False, ends[: 1 if getattr(step, "on_busy", ()) is None else 2])
        if isinstance(step, Insert) and step.on_conflict == "fail":
            return _join(False, (self._convert_match(step, True, []), *ends))
        return _ALWAYS

    def _convert_match(
        self, write: Write, is_matched: bool, expanded: list[Expression]
    ) -> Condition:
        is_insert = isinstance(write, Insert)
        if is_insert and not self.analysis.collect_tests(write)[0]:
            return _ALWAYS
        existence = self.analysis.create_cell(write, EXISTENCE)
        parts: list[Condition | _Atom] = [_Atom((existence,), _TRUE, is_matched != is_insert)]
        if write.where is not None:
            parts.append(self._convert(write.where, is_matched, write, expanded))
        elif isinstance(write, Insert) and write.on_conflict == "update":
            return _ALWAYS
        return _join(is_matched != is_insert, parts)

    def _convert(
        self, expression: Expression, value: bool, write: Write | None, expanded: list[Expression]
    ) -> Condition | _Atom:
        """Return the condition that `expression` has `value`. Its `row` is that of `write`.

        Without `write`, that is the polled row. `expanded` collects the visited nodes.
        """
        flow = self.analysis.flow
        expanded.append(expression)
        if len(expanded) <= MAX_NODE_COUNT:
            expression = flow.resolve_operand(expression)
            match expression:
                case Unary("not", operand):
                    return self._convert(operand, not value, write, expanded)
                case Binary("and" | "or" as operator, left, right):
                    # A generator would triple the depth of the stack, which a long chain exhausts.
                    first = self._convert(left, value, write, expanded)
                    second = self._convert(right, value, write, expanded)
                    return _join((operator == "and") == value, (first, second))
                case Binary("==" | "!=" as operator, Binding() as left, Constant(bool(literal))):
                    return self._convert(
                        left, value == (literal == (operator == "==")), write, expanded
                    )
                case Binding(name) if isinstance(step := flow.find_first_definition(name), Write):
                    return self._convert_match(step, value, expanded)
        return self._convert_comparison(expression, value, write)

    def _convert_comparison(
        self, expression: Expression, value: bool, write: Write | None
    ) -> Condition | _Atom:
        operand, literal = expression, _TRUE
        if isinstance(expression, Binary) and expression.operator in ("==", "!="):
            sides = map(self.analysis.flow.resolve_operand, (expression.left, expression.right))
            first, second = sorted(sides, key=lambda side: isinstance(side, Constant))
            if isinstance(second, Constant):
                operand, literal, value = first, second, value == (expression.operator == "==")
        subjects = self._list_subjects(operand, write)
        is_exact = isinstance(operand, InputField | RowColumn) or (
            isinstance(operand, BindingMember | Exists)
            and isinstance(self.analysis.flow.find_first_definition(operand.binding), Read)
            and len(subjects) == 1 + isinstance(operand, BindingMember)
        )
        if not is_exact or not subjects:
            flow = self.analysis.flow
            members = (n for n in flow.iter_nodes([operand]) if isinstance(n, BindingMember))
            reads = (flow.find_first_definition(node.binding) for node in members)
            rows = {self.analysis.create_cell(s, EXISTENCE) for s in reads if isinstance(s, Read)}
            return _Atom(tuple(subject for subject in subjects if subject not in rows))
        if value and literal != Constant(None) and len(subjects) > 1:
            return _join(True, (_Atom(subjects[:1], literal), _Atom(subjects[1:], _TRUE)))
        return _Atom(subjects, literal, value)

    def _list_subjects(self, expression: Expression, write: Write | None) -> tuple[Subject, ...]:
        """The existence of a row follows its columns."""
        if isinstance(expression, InputField):
            return (expression,)
        cells = self.analysis.collect_cells([expression])
        for node in self.analysis.flow.iter_nodes([expression]):
            if isinstance(node, RowColumn):
                cells.add(
                    self.analysis.create_cell(write, node.name)
                    if write
                    else self.analysis.create_polled_cell(node.name)
                )
        return tuple(sorted(cells, key=lambda cell: (cell.column == EXISTENCE, repr(cell))))
