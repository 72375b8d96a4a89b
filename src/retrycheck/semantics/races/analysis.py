"""The static relations of one operation that race freedom needs.

A *position* numbers the cells of a row: 0 is its existence, and n its nth column from 1.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from retrycheck.analysis.poll_deadlines import find_early_condition
from retrycheck.analysis.step_dependencies import StepDependencies
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    iter_conjuncts,
    iter_nodes,
)
from retrycheck.model.rewriting import map_operands
from retrycheck.model.steps import (
    Call,
    Delete,
    If,
    Insert,
    Let,
    Lock,
    Lookup,
    PrefixRead,
    Read,
    Return,
    Step,
    TableStatement,
    Update,
    Write,
    get_expressions,
    iter_steps,
)
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.providers import list_working_steps
from retrycheck.semantics.races.claims import map_unclaimed_work
from retrycheck.slices.slices import Slice

EXISTENCE = 0
# A poller's selection is a read with this binding and index, and an `if` around all of its steps.
SELECTION_BINDING, SELECTION_INDEX, GUARD_INDEX = "input", -2, -1

# How an input has accessed a cell. Two assignments of one kind other than `ASSIGNS` commute. The
# kind of an update to a literal is the `repr` of that literal.
RELIES = "<relies>"
CHECKS_VERSION = "<checks version>"
ASSIGNS = "<assigns>"
INCREMENTS = "<increments>"
GENERATES = "<generates>"
APPENDS = "<appends>"


class Use(NamedTuple):
    """A cell of the row that the statement with `step_index` has seen."""

    step_index: int
    position: int


class RaceAnalysis:
    """The mappings are keyed by step index.

    | Member | Content |
    |---|---|
    | `reliance` | the cells on which a step relies, each with `RELIES` or `CHECKS_VERSION` |
    | `used_positions` | for each read of a table that the slice writes, the cells that are used |
    | `tested_cells` | the cells that a step tests, by its condition or as a write |
    | `unclaimed_work` | for a write, the earlier work that is monitored again when it is reached |
    | `replayed_steps` | the steps that staleness evaluates again, or that can test a cell again |
    | `retained_variables` | what those steps read, which an attempt keeps until it ends |
    | `noticed_steps` | the steps whose miss is not ignored |
    | `skip_scopes` | for each `if` that can skip work, the transaction or lock around it |
    """

    def __init__(self, slice_: Slice, operation: Operation, written_tables: frozenset[str]) -> None:
        self._tables = slice_.tables
        checked_steps = list(iter_steps(slice_.operation.steps))
        # The checked operation deletes rows of these, as a worker does with its jobs.
        self._consumed_tables = {s.table for s in checked_steps if isinstance(s, Delete)} - {
            s.table for s in checked_steps if isinstance(s, Insert)
        }
        self._is_poller = operation.poll is not None
        selection = _create_selection(slice_, operation)
        self.operation_steps = operation.steps
        self.steps = (*iter_steps(operation.steps), *selection)
        self.working_steps = list_working_steps(slice_, operation)
        working = {step.index for step in self.working_steps}
        self.dependencies = StepDependencies(operation.steps, lambda step: step.index in working)
        self._definitions: dict[str, list[Step]] = defaultdict(list)
        self._uses: dict[int, frozenset[Use]] = {}
        for relation in (self.dependencies.dependencies, self.dependencies.work_dependencies):
            for index in relation:
                relation[index] |= {step.index for step in selection}
        for step in sorted(self.steps, key=lambda step: step.index):
            self._uses[step.index] = self.find_uses(step, get_expressions(step))
            for name in _list_defined_names(step):
                self._definitions[name].append(step)
        self.reliance = {step.index: self._find_reliance(step) for step in self.steps}
        self.tested_cells = {step.index: self._find_tested_cells(step) for step in self.steps}
        self.used_positions: dict[int, set[int]] = defaultdict(set)
        for use in frozenset[Use]().union(*self._uses.values()):
            if (
                isinstance(read := self.steps[use.step_index], Read | PrefixRead)
                and read.table in written_tables
            ):
                self.used_positions[use.step_index].add(use.position)
        self.used_positions = dict(self.used_positions)
        self.unclaimed_work = map_unclaimed_work(
            slice_, operation, self.dependencies, lambda index: self.is_volatile(self.steps[index])
        )
        unclaimed = {step.index for steps in self.unclaimed_work.values() for step in steps}
        self.replayed_steps = frozenset(
            step.index
            for step in self.steps
            if isinstance(step, Write)
            or step.index in unclaimed
            or (isinstance(step, Read | PrefixRead) and step.table in written_tables)
            or any(use.step_index in self.used_positions for use in self._uses[step.index])
            if not isinstance(step, Return | Lock)
        )
        self.retained_variables = frozenset(
            node
            for index in self.replayed_steps
            if any(use.step_index in self.used_positions for use in self._uses[index])
            for node in iter_nodes(get_expressions(self.steps[index]))
            if isinstance(node, Binding | BindingMember | Exists) and index >= 0
        )
        branches = [step for step in self.steps if isinstance(step, If) and step.index >= 0]
        self.noticed_steps = frozenset[int]().union(
            *(self.dependencies.dependencies[step.index] for step in branches),
            _list_leading_inserts(self.steps),
        )
        skipping = {index for index, _ in self.dependencies.skipping_branches}
        self.skip_scopes = {
            index: self._find_scope(index) for index in skipping & self.replayed_steps
        }

    def resolve_field(self, node: Expression) -> Expression:
        """Return a column of a poller's `input` as a member of its selection, or else `node`."""
        if self._is_poller and isinstance(node, InputField):
            read = self.steps[SELECTION_INDEX]
            if isinstance(read, Read) and node.name in self._tables[read.table].columns:
                return BindingMember(SELECTION_BINDING, node.name)
        return node

    def is_volatile(self, step: Step) -> bool:
        """Return whether an expression of `step` uses a read that another input can outdate."""
        return any(use.step_index in self.used_positions for use in self._uses[step.index])

    def get_arguments(self, step: Step) -> tuple[Expression, ...]:
        """Return the expressions that select what `step` binds, for the work that depends on it."""
        if isinstance(step, TableStatement):
            return step.key
        if isinstance(step, PrefixRead):
            return step.prefix
        is_query = isinstance(step, Call | Lookup) and step not in self.working_steps
        return get_expressions(step) if is_query else ()

    def list_assignments(self, step: Write, is_new_row: bool) -> dict[int, str]:
        """Return the kind of assignment for each position. `is_new_row` is for an insert."""
        table = self._tables[step.table]
        if isinstance(step, Delete) or (isinstance(step, Insert) and is_new_row):
            kind = APPENDS if isinstance(step, Insert) and not table.unique else ASSIGNS
            return dict.fromkeys(range(1 + len(table.columns)), kind)
        return {
            get_position(table, column): self._classify_assignment(step, column, value)
            for column, value in get_updates(step).items()
        }

    def list_own_positions(self, step: Write) -> set[int]:
        """Return the positions of the columns that `step` uses as `row.<column>`."""
        return {use.position for use in self._uses[step.index] if use.step_index == step.index}

    def _classify_assignment(self, step: Write, column: str, value: Expression) -> str:
        if is_increment(column, value) or self._find_version_check(step, column):
            return INCREMENTS
        if isinstance(value, Fresh):
            return GENERATES
        is_literal = isinstance(step, Update) and isinstance(value, Constant)
        return repr(value) if is_literal else ASSIGNS

    def _find_version_check(self, step: Write, column: str) -> Expression | None:
        """Return `row.c == r.c` if `step` requires it of a read `r` of its row, and adds to `c`."""
        own, value = RowColumn(column), get_updates(step)[column]
        if not isinstance(step, Update) or not isinstance(value, Binary):
            return None
        if value.operator != "+" or not isinstance(value.right, Constant):
            return None
        for check in iter_conjuncts(step.where):
            if isinstance(check, Binary) and check.operator == "==":
                copy = check.right if check.left == own else check.left
                is_check = own in (check.left, check.right) and value.left in (own, copy)
                if is_check and self._is_copy(step, column, copy):
                    return check
        return None

    def _is_copy(self, step: Update, column: str, expression: Expression) -> bool:
        return (
            isinstance(expression := self.resolve_field(expression), BindingMember)
            and expression.member == column
            and all(
                isinstance(read, Read) and (read.table, read.key) == (step.table, step.key)
                for read in self._definitions[expression.binding]
                if read.index < step.index
            )
        )

    def find_uses(self, step: Step, expressions: Iterable[Expression]) -> frozenset[Use]:
        """Return the cells that `expressions` of `step` use, also through `let`."""
        uses: set[Use] = set()
        for node in map(self.resolve_field, iter_nodes(expressions)):
            if isinstance(node, RowColumn) and isinstance(step, TableStatement | PrefixRead):
                uses.add(Use(step.index, get_position(self._tables[step.table], node.name)))
            elif isinstance(node, Binding | BindingMember | Exists):
                for source in self._definitions[get_binding_name(node)]:
                    if isinstance(source, Let) and source.index < step.index:
                        uses |= self._uses[source.index]
                    elif isinstance(source, PrefixRead) and source.index < step.index:
                        uses |= self._uses[source.index] | {Use(source.index, EXISTENCE)}
                    elif isinstance(source, Read) and source.index < step.index:
                        column = node.member if isinstance(node, BindingMember) else ""
                        uses.add(
                            Use(source.index, get_position(self._tables[source.table], column))
                        )
        return frozenset(uses)

    def _find_reliance(self, step: Step) -> frozenset[tuple[Use, str]]:
        if not isinstance(step, Write):
            uses = () if isinstance(step, Return | PrefixRead) else self._uses[step.index]
            return frozenset((use, RELIES) for use in uses)
        expressions = [*step.key, *(step.values.values() if isinstance(step, Insert) else ())]
        checks = []
        for column, value in get_updates(step).items():
            if (check := self._find_version_check(step, column)) is not None:
                checks.append(check)
            elif is_increment(column, value):
                assert isinstance(value, Binary)
                expressions.append(value.right)
            else:
                expressions.append(value)
        expressions += (
            conjunct for conjunct in iter_conjuncts(step.where) if conjunct not in checks
        )
        is_coalesced = (
            isinstance(step, Insert)
            and step.on_conflict == "ignore"
            and step.table in self._consumed_tables
        )
        return frozenset([(Use(step.index, EXISTENCE), RELIES)] * is_coalesced).union(
            (use, access_kind)
            for access_kind, group in ((RELIES, expressions), (CHECKS_VERSION, checks))
            for use in self.find_uses(step, group)
        )

    def _find_tested_cells(self, step: Step) -> frozenset[Use]:
        cells = self.find_uses(step, list_conditions(step))
        if not isinstance(step, Write):
            return cells
        is_blind = isinstance(step, Insert) and (
            not self._tables[step.table].unique
            or (step.on_conflict == "update" and not self.list_own_positions(step))
        )
        return cells if is_blind else cells | {Use(step.index, EXISTENCE)}

    def _find_scope(self, index: int) -> int | None:
        if (transaction := self.dependencies.transactions.get(index)) is not None:
            return transaction.index
        locks = (step for step in reversed(self.steps[:index]) if isinstance(step, Lock))
        enclosing = (lock for lock in locks if self.steps[index] in iter_steps(lock.steps))
        return next((lock.index for lock in enclosing), None)


def _list_leading_inserts(steps: Collection[Step]) -> list[int]:
    """Return the inserts that precede every read, whose miss no outdated read can have caused."""
    reads = [step.index for step in steps if isinstance(step, Read | PrefixRead)]
    inserts = (step for step in steps if isinstance(step, Insert) and step.on_conflict == "ignore")
    return [step.index for step in inserts if step.index < min(reads, default=0)]


def _create_selection(slice_: Slice, operation: Operation) -> tuple[Step, ...]:
    """Return the steps with the indexes `SELECTION_INDEX` and `GUARD_INDEX`, for a poller."""
    if (poll := operation.poll) is None:
        return ()
    condition: Expression = Exists(SELECTION_BINDING)
    if poll.where is not None:
        where = find_early_condition(poll) or poll.where
        condition = Binary("and", condition, _replace_columns(where))
    key = tuple(map(InputField, slice_.tables[poll.table].key))
    return Read(SELECTION_INDEX, poll.table, key, binding=SELECTION_BINDING), If(
        GUARD_INDEX, condition
    )


def get_position(table: Table, column: str) -> int:
    """A key column has the position of the existence, on which alone its value depends."""
    return 1 + list(table.columns).index(column) if column in table.columns else EXISTENCE


def get_binding_name(node: Binding | BindingMember | Exists) -> str:
    return node.name if isinstance(node, Binding) else node.binding


def list_conditions(step: Step) -> tuple[Expression, ...]:
    if isinstance(step, If):
        return (step.condition,)
    return (step.where,) if isinstance(step, Write) and step.where is not None else ()


def _list_defined_names(step: Step) -> list[str]:
    if isinstance(step, Let):
        return [name for name, _ in step.bindings]
    return (
        [step.binding] if isinstance(step, Read | PrefixRead) and step.binding is not None else []
    )


def is_increment(column: str, value: Expression) -> bool:
    is_sum = isinstance(value, Binary) and value.operator in ("+", "-")
    return is_sum and isinstance(value, Binary) and value.left == RowColumn(column)


def _replace_columns(expression: Expression) -> Expression:
    return map_operands(
        expression, lambda node: InputField(node.name) if isinstance(node, RowColumn) else node
    )
