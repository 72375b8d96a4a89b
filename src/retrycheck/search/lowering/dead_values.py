"""Find the columns whose values no goal can observe.

A *dead* column keeps only whether it is `null`. A *version* column is a dead column that only grows
and is observed by version checks alone; a copy of it keeps whether the row has changed since.

A column is *observed* if its value can flow into a key, a comparison other than with `null`, a
message or call that is deduplicated, overwrites or can be late, or a result under result replay.
Columns that a table's conditions or a prefix read name, those of polled tables, and counters with a
limit are observed too. So is a column that a write assigns and might leave unchanged, if that
decides whether the write is work, or whether the row gets a new version under
`mysql_repeatable_read`. An addition to the current value changes it exactly if the addend is not 0,
so only the addend is observed. Any other column keeps only its type, or `null`.

Argument: no control flow, key, label or monitor depends on such a value. Only `null` in arithmetic
has an effect, and that is kept.

Race freedom also observes each column that a step takes from a read or relies on, unless it is a
version that only its own increments and version checks use. A change of any other cell outdates no
read and overwrites nothing that an input relies on.

Each attempt of a poller selects its row again. So the input keeps only the fields of its row's key,
its identity, its class, its routing and its order, unless the slice reads by prefix.

A column is a version if every update adds a positive constant to it, nothing deletes from its
table, and its only observations are `==` and `!=` between `row.column` and a copy that one read of
the same key made. The table must have no `retention`, and the slice no `on_error`, no `lagging`, no
poller or continuation, and only `read_committed` transactions. The column is then dead, and the
copy keeps one bit: whether the row was incremented since. An increment sets that bit in its own
attempt at once, and in the other attempts at its commit.

Argument: the values that one attempt sees in one row strictly increase, and a rollback ends the
attempt that saw an uncommitted one. So the copy equals the column exactly if no increment came
between.

For race freedom, each increment is announced as a change, and each check must be a conjunct `==` of
an update whose result, if bound, an `if` tests. The value then makes no attempt stale. An increment
adds to the current value and freezes its cell at the commit, and a check has tested the cell again.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from retrycheck.analysis.nullability import collect_nullable_fields
from retrycheck.model import steps as syntax
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    Unary,
    iter_conjuncts,
    iter_nodes,
)
from retrycheck.model.steps import Step, iter_steps
from retrycheck.schema.goals import StepReference
from retrycheck.schema.values import Value, compute_digest
from retrycheck.search.lowering.inert_writes import find_inert_steps, find_unobserved_tables
from retrycheck.semantics.bounds.counters import Column, CounterAnalysis, get_updates, is_fixed
from retrycheck.semantics.execution.environment import find_late_targets
from retrycheck.semantics.execution.providers import get_provider
from retrycheck.semantics.properties.checks import Checks
from retrycheck.semantics.races.analysis import RaceAnalysis, Use
from retrycheck.slices.slices import Slice


class _Register(NamedTuple):
    operation: str
    variable: Binding | BindingMember


_Location = Column | _Register


class VersionCopy(NamedTuple):
    """A binding member that a version check compares, and the read that defines it."""

    variable: BindingMember
    read: syntax.Read


class Relevance(Value, frozen=True):
    """The default keeps every value. `changing_steps` are the writes that change every match.

    `addends` has what any other write adds to each column, if it matters whether it changes a row.
    `constant_keys` has the publishes and calls that do no work for a class once they, or a step
    with the same target and the same digest of the key, were executed for it. `inert_writes.py`
    defines the last two members.
    """

    dead_columns: frozenset[Column] = frozenset()
    version_columns: frozenset[Column] = frozenset()
    changing_steps: frozenset[StepReference] = frozenset()
    addends: dict[StepReference, dict[str, Expression]] = {}
    constant_keys: dict[StepReference, bytes] = {}
    version_copies: tuple[tuple[str, VersionCopy], ...] = ()
    inert_steps: frozenset[StepReference] = frozenset()
    unobserved_tables: frozenset[str] = frozenset()


def find_relevance(slice_: Slice, checks: Checks) -> Relevance:
    flow = _ValueFlow(slice_, checks)
    for operation in (slice_.operation, *slice_.peers):
        flow.add_operation(operation)
    return flow.build_relevance()


class _ValueFlow:
    """A graph of which locations flow into which, regardless of the order of the steps."""

    def __init__(self, slice_: Slice, checks: Checks) -> None:
        self._slice = slice_
        self._checks = checks
        self._sources: defaultdict[_Location, set[_Location]] = defaultdict(set)
        self._observed: set[_Location] = set()
        self._changing_steps: set[StepReference] = set()
        self._addends: dict[StepReference, dict[str, Expression]] = {}
        self._constant_keys: dict[StepReference, bytes] = {}
        self._version_copies: dict[tuple[str, BindingMember], VersionCopy] = {}
        self._non_growing_columns: set[Column] = set()
        self._raced_columns: set[_Location] = set()
        self._can_see_old_rows = bool(checks.consumers)  # The fields of a poller change.
        self._non_growing_columns.update(
            Column(name, column)
            for name, table in slice_.tables.items()
            if table.retention is not None
            for column in table.columns
        )
        for name, table in slice_.tables.items():
            nodes = iter_nodes((*table.invariant, *table.final_state))
            self._observed.update(Column(name, column) for column in table.transitions)
            self._observed.update(Column(name, n.name) for n in nodes if isinstance(n, RowColumn))
        self._late_targets = find_late_targets(slice_)
        self._observed.update(checks.counter_limits)
        self._observed.update(
            Column(table, list(slice_.tables[table].columns)[position - 1])
            for table, position in checks.copies.watched_cells.union(
                (table, position)
                for flags in checks.flags.values()
                for table, *positions in flags
                for position in positions
            )
        )

    def add_operation(self, operation: Operation) -> None:
        self._operation = operation
        self._nullable_fields = collect_nullable_fields(operation)
        self._versioned_steps: set[int] = set()
        self._counters = CounterAnalysis(operation, self._slice.tables)
        if (poll := operation.poll) is not None:
            self._observed.update(
                Column(poll.table, n) for n in self._slice.tables[poll.table].columns
            )
        for step in iter_steps(operation.steps):
            self._add_step(step)
            if isinstance(step, syntax.Publish | syntax.Call) and not self._checks.consumers:
                self._add_constant_key(step)
        if self._checks.races:
            self._observe_raced_columns(self._checks.races[operation.name])

    def _observe_raced_columns(self, races: RaceAnalysis) -> None:
        """Race freedom notices each change of a cell that a read follows or a step relies on.

        It needs the value too, unless only increments and their version checks use it.
        """
        uses = {use for reliance in races.reliance.values() for use, _ in reliance}
        uses.update(Use(index, p) for index, used in races.used_positions.items() for p in used)
        valued_uses = set[Use]().union(
            *(
                races.find_uses(step, self._list_value_dependent_expressions(step, races))
                for step in races.steps
            )
        )
        for step in races.steps:
            if isinstance(step, syntax.TableStatement):
                for position, name in enumerate(self._slice.tables[step.table].columns, 1):
                    if (use := Use(step.index, position)) in uses:
                        columns = self._observed if use in valued_uses else self._raced_columns
                        columns.add(Column(step.table, name))

    def _list_value_dependent_expressions(
        self, step: Step, races: RaceAnalysis
    ) -> list[Expression]:
        """Return the expressions of `step` that can differ once they use the current rows."""
        if not isinstance(step, syntax.Update):
            return list(syntax.get_expressions(step))
        is_retested = step.binding is None or step.index in races.noticed_steps
        conditions = (
            conjunct
            for conjunct in iter_conjuncts(step.where)
            if not (is_retested and isinstance(conjunct, Binary) and conjunct.operator == "==")
            or self._counters.find_version_check(conjunct, step) is None
        )
        values = (
            v for n, v in step.assignments.items() if self._counters.get_increment(step, n) <= 0
        )
        return [*step.key, *conditions, *values]

    def build_relevance(self) -> Relevance:
        tables = self._slice.tables.items()
        columns = {Column(name, column) for name, table in tables for column in table.columns}
        checked = {Column(c.read.table, c.variable.member) for c in self._version_copies.values()}
        checked |= columns & self._raced_columns
        growing = set() if self._can_see_old_rows else columns - self._non_growing_columns
        observed = self._find_observed([*self._observed, *(checked - growing)])
        versions = checked - observed
        copies = (
            (operation, copy)
            for (operation, _), copy in self._version_copies.items()
            if Column(copy.read.table, copy.variable.member) in versions
        )
        return Relevance(
            dead_columns=frozenset(columns - observed),
            version_columns=frozenset(versions),
            changing_steps=frozenset(self._changing_steps),
            addends=self._addends,
            constant_keys=self._constant_keys,
            version_copies=tuple(copies),
            inert_steps=find_inert_steps(self._slice),
            unobserved_tables=find_unobserved_tables(
                self._slice, self._checks, self._changing_steps
            ),
        )

    def _find_observed(self, roots: Iterable[_Location]) -> set[_Location]:
        observed, pending = set[_Location](), list(roots)
        while pending:
            location = pending.pop()
            if location not in observed:
                observed.add(location)
                pending += self._sources[location]
        return observed

    def _iter_sources(self, expression: Expression | None, step: Step) -> Iterator[_Location]:
        """Yield the locations that the value is a sum of. Those that it compares are observed."""
        match expression:
            case RowColumn(name) if isinstance(step, syntax.TableStatement | syntax.PrefixRead):
                yield Column(step.table, name)
            case Binding() | BindingMember():
                yield _Register(self._operation.name, expression)
            case Unary("-", operand):
                yield from self._iter_sources(operand, step)
            case Unary(_, operand):
                self._observe((operand,), step)
            case Binary("+" | "-", left, right):
                yield from self._iter_sources(left, step)
                yield from self._iter_sources(right, step)
            case Binary():
                self._observe_operands(expression, step)

    def _observe_operands(self, expression: Binary, step: Step) -> None:
        operands = (expression.left, expression.right)
        copy = self._counters.find_version_check(expression, step)
        if copy is not None:
            read = self._counters.reads[copy.binding]
            self._version_copies[self._operation.name, copy] = VersionCopy(copy, read)
        elif expression.operator in ("==", "!=") and Constant(None) in operands:
            self._evaluate(operands, step)
        else:
            self._observe(operands, step)

    def _evaluate(self, expressions: Iterable[Expression | None], step: Step) -> set[_Location]:
        return {
            source for expression in expressions for source in self._iter_sources(expression, step)
        }

    def _observe(self, expressions: Iterable[Expression | None], step: Step) -> None:
        sources = self._evaluate(expressions, step)
        self._observed |= sources

    def _add_step(self, step: Step) -> None:
        operation_name = self._operation.name
        self._observe(getattr(step, "key", ()), step)
        # After a rollback or with a lag, a copy can be newer or older than its mark says.
        self._can_see_old_rows |= getattr(step, "on_error", None) is not None or getattr(
            step, "lagging", False
        )
        match step:
            case syntax.Read(binding=str(binding)):
                for name in self._slice.tables[step.table].columns:
                    register = _Register(operation_name, BindingMember(binding, name))
                    self._sources[register].add(Column(step.table, name))
            case syntax.PrefixRead():
                self._observe((*step.prefix, step.where, step.summand), step)
            case syntax.Insert() | syntax.Update() | syntax.Delete():
                self._add_write(step)
            case syntax.Let():
                for name, expression in step.bindings:
                    sources = self._evaluate((expression,), step)
                    self._sources[_Register(operation_name, Binding(name))] |= sources
            case syntax.If():
                self._observe((step.condition,), step)
            case syntax.Transaction():
                self._can_see_old_rows |= step.isolation != "read_committed"
                if step.isolation == "mysql_repeatable_read":
                    self._versioned_steps.update(each.index for each in iter_steps(step.steps))
            case syntax.Publish() | syntax.Call() | syntax.Return():
                sources = self._evaluate(step.values.values(), step)
                is_late = isinstance(step, syntax.Call) and step.target in self._late_targets
                if is_late or self._are_values_compared(step):
                    self._observed |= sources

    def _add_constant_key(self, step: syntax.Publish | syntax.Call) -> None:
        """Record the key by which the target deduplicates `step`, if it is constant for a class."""
        key = tuple(step.values.values())
        if isinstance(step, syntax.Call) and not step.calls_operation:
            key = step.key
            if not key or any(map(self._can_be_null, key)):
                return
        is_stateful = isinstance(step, syntax.Call) and step.target in self._checks.stateful_targets
        if is_stateful or step.index in self._checks.compensations[self._operation.name]:
            return
        if not self._are_values_compared(step) or not all(map(is_fixed, key)):
            return
        class_key, identity = set(self._slice.goal.key), set(self._operation.input.identity)
        fields = {expression.name for expression in key if isinstance(expression, InputField)}
        if fields <= class_key or (identity and identity <= class_key):
            name = self._operation.name
            self._constant_keys[StepReference(name, step.index)] = compute_digest((name, key))

    def _can_be_null(self, expression: Expression) -> bool:
        if isinstance(expression, InputField):
            return expression.name in self._nullable_fields
        return expression == Constant(None)

    def _are_values_compared(self, step: syntax.Publish | syntax.Call | syntax.Return) -> bool:
        if isinstance(step, syntax.Publish):
            return step.topic in self._checks.tracked_topics
        if isinstance(step, syntax.Call):
            return get_provider(self._slice, step).idempotency in ("by_key", "overwrite")
        return self._checks.monitor == "result_replay"

    def _add_write(self, step: syntax.Write) -> None:
        self._observe((step.where,), step)
        updates, table = get_updates(step), self._slice.tables[step.table]
        inserted = step.values if isinstance(step, syntax.Insert) else {}
        for name, expression in (*inserted.items(), *updates.items()):
            sources = self._evaluate((expression,), step)
            self._sources[Column(step.table, name)] |= sources
        increments = {name: self._counters.get_increment(step, name) for name in updates}
        shrinking = (name for name, increment in increments.items() if increment <= 0)
        for name in table.columns if isinstance(step, syntax.Delete) else shrinking:
            self._non_growing_columns.add(Column(step.table, name))
        if any(increments.values()):
            self._changing_steps.add(StepReference(self._operation.name, step.index))
        elif step.index in self._versioned_steps or self._is_counted(step):
            # The write is work, or gives the row a new version, only if it changes a value.
            addends = {n: a for n in updates if (a := self._counters.find_addend(step, n))}
            self._addends[StepReference(self._operation.name, step.index)] = addends
            self._observe(addends.values(), step)
            self._observed |= {Column(step.table, name) for name in updates.keys() - addends}

    def _is_counted(self, step: syntax.Write) -> bool:
        checks = self._checks
        is_ordered = (
            checks.monitor == "ordering" and self._operation.name in checks.monitored_operations
        )
        return not step.bookkeeping and (checks.compares_totals or is_ordered or bool(checks.races))
