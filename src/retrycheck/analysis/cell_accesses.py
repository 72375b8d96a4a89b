"""The cells that an operation reads and writes, itself and through the operations that it calls."""

import functools
from collections.abc import Iterable, Iterator, Mapping
from typing import Literal, NamedTuple

from retrycheck.analysis.data_flows import EXISTENCE, DataFlow, Use, is_marked_as_work
from retrycheck.analysis.footprints import get_key
from retrycheck.analysis.locks import describe_lock, iter_held_locks
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Constant,
    Expression,
    InputField,
    RowColumn,
    iter_subexpressions,
)
from retrycheck.model.steps import (
    Call,
    Fail,
    Insert,
    Lock,
    PrefixRead,
    Read,
    Return,
    Step,
    Update,
    Write,
    get_expressions,
)
from retrycheck.schema.requirements import get_service_name

# A part is `None` unless it is a literal or a field of the operation's input.
Key = tuple[Constant | InputField | None, ...]
AssignmentKind = Literal["insert", "append", "increment", "set"]
# Stands for whether a call fails, among the members of its result.
FAILURE = "(failure)"


class Cell(NamedTuple):
    """A column, or the `EXISTENCE`, of the rows of a qualified `table` under the prefix `key`."""

    table: str
    key: Key
    column: str


class HeldLock(NamedTuple):
    service: str
    description: str
    key: Key
    needs_connection: bool


class CellWrite(NamedTuple):
    """`tested` holds the cells that the write is conditional on.

    Of these, `compared` holds those that must equal a value that is no literal.
    """

    cell: Cell
    kind: AssignmentKind
    value: Constant | InputField | None
    columns: frozenset[str]
    tested: frozenset[Cell]
    compared: frozenset[Cell]
    locks: frozenset[HeldLock]


class Accesses(NamedTuple):
    """`reported` holds, for `outcome`, `FAILURE` and each returned value, the cells that decide it.

    A cell that also decides a send, or a write to its table, is left out: the result reports that.
    """

    reported: dict[str, frozenset[Cell]]
    relied: frozenset[Cell]
    writes: frozenset[CellWrite]


_NO_ACCESSES = Accesses({}, frozenset(), frozenset())


class AccessAnalysis:
    """`callees` holds the accesses of those operations that are summarized already."""

    def __init__(
        self,
        operation: Operation,
        flow: DataFlow,
        tables: Mapping[str, Table],
        callees: Mapping[str, Accesses],
    ) -> None:
        self.operation = operation
        self.flow = flow
        self._tables = tables
        self._callees = callees
        self._service = get_service_name(operation.name)
        self._holders = {step.index: held for step, held in iter_held_locks(operation.steps)}
        self._writes: dict[tuple[int, int], tuple[CellWrite, ...]] = {}
        self._keys: dict[int, Key] = {}
        self._tests: dict[int, tuple[set[Cell], set[Cell]]] = {}

    @functools.cached_property
    def accesses(self) -> Accesses:
        steps = self.flow.steps
        relied = self.collect_cells(e for step in steps for e in get_expressions(step))
        for step in steps:
            if not isinstance(step, Insert):
                relied |= self.collect_tests(step)[0]
            elif step.where is not None:
                columns = _collect_row_columns([step.where]) - get_assignments(step).keys()
                relied.update(self.create_cell(step, column) for column in columns)
            if isinstance(step, Call):
                relied.update(self._pass_cells(step, self._get_callee(step).relied))
        writes = frozenset(write for step in steps for write in self.iter_writes(step))
        return Accesses(self.map_reported_cells(), frozenset(relied), writes)

    def map_reported_cells(self) -> dict[str, frozenset[Cell]]:
        flow = self.flow
        expressions: dict[str, list[Expression]] = {"outcome": []}
        for step in (step for step in flow.steps if isinstance(step, Return)):
            expressions["outcome"] += flow.list_conditions(step)
            for name, value in step.values.items():
                expressions.setdefault(name, []).extend((value, *flow.list_conditions(step)))
        failures = (step for step in flow.steps if isinstance(step, Fail))
        expressions[FAILURE] = [
            condition for step in failures for condition in flow.list_conditions(step)
        ]
        reported = {name: self.collect_cells(items) for name, items in expressions.items()}
        for call in (step for step in flow.steps if isinstance(step, Call)):
            reported[FAILURE].update(self.list_cells(Use(call.index, FAILURE)))
        if not any(reported.values()):
            return {}
        used = {
            cell
            for step in filter(is_marked_as_work, flow.steps)
            for cell in self.collect_cells(flow.list_conditions(step))
            if (isinstance(step, Write) and cell.table == f"{self._service}.{step.table}")
            or any(write.cell.table == cell.table for write in self.iter_writes(step))
        }
        identity = set(map(InputField, self.operation.input.identity))
        own_rows = {
            (write.cell.table, write.cell.key)
            for step in flow.steps
            if isinstance(step, Write)
            for write in self.iter_writes(step)
            if identity <= set(write.cell.key)
        }
        reported = {
            name: {cell for cell in cells - used if (cell.table, cell.key) not in own_rows}
            for name, cells in reported.items()
        }
        return {name: frozenset(cells) for name, cells in reported.items() if cells}

    def collect_cells(self, expressions: Iterable[Expression]) -> set[Cell]:
        return {
            cell for use in self.flow.collect_uses(expressions) for cell in self.list_cells(use)
        }

    def list_cells(self, use: Use) -> list[Cell]:
        step = self.flow.steps[use.step_index]
        if isinstance(step, Call):
            return self._pass_cells(step, self._get_callee(step).reported.get(use.member, ()))
        if isinstance(step, PrefixRead):
            columns = _collect_row_columns(get_expressions(step))
        elif isinstance(step, Read):
            columns = {use.member} & self._tables[step.table].columns.keys()
        else:
            return []
        return [self.create_cell(step, column) for column in (EXISTENCE, *columns)]

    def iter_copied_cells(self, step: Step) -> Iterator[tuple[Step, Cell]]:
        """Yield each cell that `step` stores elsewhere or sends, with the statement that saw it."""
        assigned = get_assignments(step) if isinstance(step, Write) else {}
        values = (*getattr(step, "values", {}).values(), *assigned.values())
        for use in sorted(self.flow.collect_uses(values)):
            statement = self.flow.steps[use.step_index]
            for cell in self.list_cells(use):
                if cell.column != EXISTENCE or isinstance(statement, PrefixRead):
                    yield statement, cell
        if isinstance(step, Write):
            columns = _collect_row_columns(assigned.values()) - assigned.keys()
            yield from ((step, self.create_cell(step, column)) for column in sorted(columns))

    def collect_tests(self, step: Step) -> tuple[set[Cell], set[Cell]]:
        """Return the cells that `step` itself tests, and those that it compares for equality."""
        if step is not self.flow.steps[step.index]:
            return self._compute_tests(step)
        if (tests := self._tests.get(step.index)) is None:
            tests = self._tests[step.index] = self._compute_tests(step)
        return tests[0].copy(), tests[1].copy()

    def _compute_tests(self, step: Step) -> tuple[set[Cell], set[Cell]]:
        if isinstance(step, Call):
            writes = [self._pass_write(step, write) for write in self._get_callee(step).writes]
            return {c for w in writes for c in w.tested}, {c for w in writes for c in w.compared}
        if not isinstance(step, Write):
            return set(), set()
        where = [step.where] if step.where else []
        tested = _collect_row_columns(where)
        is_blind = isinstance(step, Insert) and (
            not self._tables[step.table].unique
            or (step.on_conflict == "update" and not _collect_row_columns(get_expressions(step)))
        )
        tested.update(() if is_blind else (EXISTENCE,))
        compared = _collect_row_columns(self._iter_compared_operands(where))
        return (
            {self.create_cell(step, column) for column in tested},
            {self.create_cell(step, column) for column in compared},
        )

    def collect_guards(self, step: Step, first_index: int = 0) -> tuple[set[Cell], set[Cell]]:
        """Return as `collect_tests` what the dependencies of `step` from `first_index` on test."""
        conditions = self.flow.list_conditions(step)
        tested, compared = (
            {
                cell
                for use in self.flow.collect_uses(expressions)
                if use.step_index >= first_index and not self.is_call(use)
                for cell in self.list_cells(use)
            }
            for expressions in (conditions, self._iter_compared_operands(conditions))
        )
        for dependency in self.flow.list_dependencies(step):
            if dependency.index >= first_index:
                dependency_tests = self.collect_tests(dependency)
                tested, compared = tested | dependency_tests[0], compared | dependency_tests[1]
        return tested, {cell for cell in compared if cell.column != EXISTENCE}

    def collect_deciding_uses(self, step: Step) -> set[Use]:
        """Return what decides whether `step` runs, including that no earlier callee has failed."""
        calls = (each for each in self.flow.steps[: step.index] if isinstance(each, Call))
        return self.flow.collect_uses(self.flow.list_conditions(step)) | {
            Use(call.index, FAILURE)
            for call in calls
            if FAILURE in self._get_callee(call).reported and self.flow.can_both_run(call, step)
        }

    def is_call(self, use: Use) -> bool:
        return isinstance(self.flow.steps[use.step_index], Call)

    def iter_writes(self, step: Step, first_index: int = 0) -> Iterator[CellWrite]:
        """Yield the writes of `step`, with the guards of its dependencies from `first_index` on."""
        if (writes := self._writes.get((step.index, first_index))) is None:
            writes = tuple(self._compute_writes(step, first_index))
            self._writes[step.index, first_index] = writes
        return iter(writes)

    def collect_written_cells(self, step: Write) -> set[Cell]:
        return {self.create_cell(step, column) for column in self._map_assignments(step)}

    def _compute_writes(self, step: Step, first_index: int) -> Iterator[CellWrite]:
        if isinstance(step, Write):
            tested, compared = map(frozenset, self.collect_tests(step))
            kinds, values = self._map_assignments(step), get_assignments(step)
            writes = [
                CellWrite(
                    self.create_cell(step, column),
                    kind,
                    self.flow.resolve_value(values[column]) if column in values else None,
                    frozenset(kinds),
                    tested,
                    compared,
                    frozenset(),
                )
                for column, kind in kinds.items()
            ]
        elif isinstance(step, Call):
            writes = [self._pass_write(step, write) for write in self._get_callee(step).writes]
        else:
            return
        guards = self.collect_guards(step, first_index) if writes else (set(), set())
        locks = self.collect_locks(step) | self._collect_row_lock(step) if writes else set()
        for write in writes:
            yield write._replace(
                tested=write.tested | guards[0],
                compared=write.compared | guards[1],
                locks=write.locks | locks,
            )

    def collect_locks(self, *steps: Step) -> set[HeldLock]:
        """Return the locks that the operation holds from the first to the last of `steps`."""
        return {
            HeldLock(
                self._service,
                describe_lock(holder) or "",
                self._resolve_key(holder),
                not isinstance(holder, Lock) or holder.lifetime == "session",
            )
            for holder in self._holders[steps[-1].index]
            if not (isinstance(holder, Write) and holder.where)
            and all(holder in (step, *self._holders[step.index]) for step in steps)
        }

    def _collect_row_lock(self, step: Step) -> set[HeldLock]:
        lock = describe_lock(step)
        return {HeldLock(self._service, lock, self._resolve_key(step), True)} if lock else set()

    def _map_assignments(self, step: Write) -> dict[str, AssignmentKind]:
        kinds: dict[str, AssignmentKind] = {}
        if isinstance(step, Insert):
            kinds[EXISTENCE] = "insert" if self._tables[step.table].unique else "append"
        elif not isinstance(step, Update):
            kinds[EXISTENCE] = "set"
        for column, value in get_assignments(step).items():
            is_increment = isinstance(value, Binary) and value.left == RowColumn(column)
            kinds[column] = "increment" if is_increment else "set"
        return kinds

    def _iter_compared_operands(self, conditions: Iterable[Expression]) -> Iterator[Expression]:
        for node in self.flow.iter_nodes(conditions):
            if isinstance(node, Binary) and node.operator in ("==", "!="):
                operands = (node.left, node.right)
                yield from () if Constant in map(type, operands) else operands

    def create_cell(self, step: Read | PrefixRead | Write, column: str) -> Cell:
        return Cell(f"{self._service}.{step.table}", self._resolve_key(step), column)

    def create_polled_cell(self, column: str) -> Cell:
        """Return the cell of the row that the operation, a poller, has selected."""
        assert self.operation.poll is not None
        table = self.operation.poll.table
        key = tuple(map(InputField, self._tables[table].key))
        return Cell(f"{self._service}.{table}", key, column)

    def _resolve_key(self, step: Step) -> Key:
        if (key := self._keys.get(step.index)) is None:
            key = self._keys[step.index] = tuple(map(self.flow.resolve_value, get_key(step)))
        return key

    def _get_callee(self, call: Call) -> Accesses:
        return self._callees.get(call.target, _NO_ACCESSES)

    def _pass_key(self, call: Call, key: Key) -> Key:
        """Return `key`, which names the input of the callee, in terms of the caller's input."""
        return tuple(
            self.flow.resolve_value(call.values[part.name])
            if isinstance(part, InputField)
            else part
            for part in key
        )

    def _pass_cells(self, call: Call, cells: Iterable[Cell]) -> list[Cell]:
        return [cell._replace(key=self._pass_key(call, cell.key)) for cell in cells]

    def _pass_write(self, call: Call, write: CellWrite) -> CellWrite:
        return write._replace(
            cell=self._pass_cells(call, [write.cell])[0],
            value=self._pass_key(call, (write.value,))[0],
            tested=frozenset(self._pass_cells(call, write.tested)),
            compared=frozenset(self._pass_cells(call, write.compared)),
            locks=frozenset(
                lock._replace(key=self._pass_key(call, lock.key)) for lock in write.locks
            ),
        )


def can_overlap(first: Cell, second: Cell) -> bool:
    """Tell whether both are of one column, and no literals separate their keys."""
    if first.column != second.column or first.table != second.table:
        return False
    pairs = zip(first.key, second.key, strict=False)
    return not any(isinstance(a, Constant) and isinstance(b, Constant) and a != b for a, b in pairs)


def get_assignments(write: Write) -> dict[str, Expression]:
    """Return what `write` assigns to a row that exists."""
    if isinstance(write, Insert) and write.on_conflict == "update":
        return write.values if write.assignments is None else write.assignments
    return write.assignments if isinstance(write, Update) else {}


def collect_sources(flow: DataFlow, expressions: Iterable[Expression]) -> set[Use]:
    """Return the uses of `expressions`. One that is stored and read back stands for its origin."""
    sources, uses = set[Use](), sorted(flow.collect_uses(expressions))
    for use in uses:
        read = flow.steps[use.step_index]
        origins = flow.collect_uses(
            value
            for write in flow.steps[: read.index]
            if isinstance(read, Read) and isinstance(write, Write)
            if (write.table, write.key) == (read.table, read.key)
            for values in (getattr(write, "values", {}), get_assignments(write))
            if (value := values.get(use.member)) is not None
        )
        uses += sorted(origins.difference(uses))
        sources.update(() if origins else (use,))
    return sources


def _collect_row_columns(expressions: Iterable[Expression]) -> set[str]:
    nodes = (node for expression in expressions for node in iter_subexpressions(expression))
    return {node.name for node in nodes if isinstance(node, RowColumn)}


def locate_lock(lock: HeldLock, key: Key) -> tuple[object, ...] | None:
    """Return the lock as a function of the row with `key`, unless one row can have several."""
    if not all(isinstance(part, Constant) or (part and part in key) for part in lock.key):
        return None
    positions = (part if isinstance(part, Constant) else key.index(part) for part in lock.key)
    return (lock.service, lock.description, *positions)


def order_write(write: CellWrite) -> str:
    """Return a sort key, as the order of a set would make the reported write vary."""
    members = (sorted(map(repr, each)) for each in (write.tested, write.compared, write.locks))
    return repr((write.cell, write.kind, write.value, *members))


def can_share_row(identity: tuple[str, ...] | None, first: Cell, second: Cell) -> bool:
    """With `identity`, the two cells belong to different inputs of one operation."""
    pairs = list(zip(first.key, second.key, strict=False))
    return (
        first.table == second.table
        and not any(
            isinstance(a, Constant) and isinstance(b, Constant) and a != b for a, b in pairs
        )
        and not (identity and all((InputField(n), InputField(n)) in pairs for n in identity))
    )
