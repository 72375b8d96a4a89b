"""Lets the counters of a composed slice skip ahead, as if further inputs had moved them.

The distance is the initial value of a row that nothing writes, so the search covers each, unless
the steps add amounts of their own. A column passes no literal with which it is compared. The counts
of the skipped inputs are omitted, but for those of the moving write itself, which go to a counter
of their own.
"""

from collections.abc import Iterator, Mapping
from itertools import pairwise

from msgspec.structs import replace

from retrycheck.analysis.footprints import Column, is_send
from retrycheck.checker.tested_counters import CounterTests, TestedCounter
from retrycheck.model.declarations import FieldType, Operation, Table
from retrycheck.model.expressions import (
    Binary,
    BinaryOperator,
    Binding,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    iter_nodes,
    join_conditions,
)
from retrycheck.model.intent import Count
from retrycheck.model.rewriting import (
    NO_INDEX,
    expand_steps,
    renumber_steps,
    replace_operands,
    substitute_operands,
)
from retrycheck.model.steps import (
    Call,
    If,
    Let,
    PrefixRead,
    Publish,
    Read,
    Step,
    Update,
    Write,
    iter_steps,
    map_steps,
)
from retrycheck.planner.intent.data_conditions import create_choice_test
from retrycheck.semantics.bounds.counter_starts import collect_column_uses
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.properties.value_locations import Assignment, Location, PrefixOwner
from retrycheck.slices.slices import INTERNAL_TARGETS, ORACLE, Slice

# No model can use these names.
_DISTANCES = "skipped distances"
_DISTANCE = "distance"


def get_skipped_counter(counter: str) -> str:
    return f"{counter} of skipped inputs"


def add_skips(slice_: Slice, tests: CounterTests, is_open: Mapping[Location, bool]) -> Slice:
    """The counters of `is_open` skip. Those with a true value can pass their last literal."""
    assert slice_.composition is not None
    builder = _SkipBuilder(slice_, tests, is_open)
    first, *peers = map(builder.convert_operation, list_operations(slice_))
    counters = slice_.tables[slice_.composition.table]
    skipped = {get_skipped_counter(name): type_ for name, type_ in counters.columns.items()}
    tables = slice_.tables | builder.tables
    tables[slice_.composition.table] = replace(counters, columns=counters.columns | skipped)
    externals = slice_.externals | {ORACLE: INTERNAL_TARGETS[ORACLE]}
    return replace(
        slice_,
        operation=first,
        peers=tuple(peers),
        tables=dict(sorted(tables.items())),
        externals=dict(sorted(externals.items())),
    )


class _SkipBuilder:
    def __init__(
        self, slice_: Slice, tests: CounterTests, is_open: Mapping[Location, bool]
    ) -> None:
        self._tests, self._is_open, self._uses = tests, is_open, collect_column_uses(slice_)
        self.tables = dict[str, Table]()

    def convert_operation(self, operation: Operation) -> Operation:
        steps = map_steps(operation.steps, lambda step: self._add_offsets(operation, step))
        steps = expand_steps(steps, lambda step: self._expand_step(operation, step))
        return replace(operation, steps=renumber_steps(steps)[0])

    def _expand_step(self, operation: Operation, step: Step) -> tuple[Step, ...]:
        if isinstance(step, PrefixRead):
            return (*self._iter_offset_steps(operation, step), step)
        before, after = list[Step](), list[Step]()
        moves = (
            (item, direction)
            for item in self._tests.assignments
            if (item.operation.name, item.step.index) == (operation.name, step.index)
            if item.target in self._is_open and item.sources
            for direction in self._tests.list_directions(item)
        )
        for number, (item, direction) in enumerate(moves):
            name = item.target[1]
            if isinstance(step, Write):
                # A value from an earlier read would overwrite the skip.
                is_relative = RowColumn(name) in iter_nodes((item.value,))
                if self._tests.has_variable_addend(item.target):
                    skips = tuple(self._iter_fixed_skips(step, item, direction, number))
                else:
                    read, distance = self._read_distance(operation, step, str(number))
                    updates = self._iter_column_skips(step, item, direction, distance, is_relative)
                    skips = _choose_steps(read.table, read, *updates)
                (before if is_relative else after).extend(skips)
            elif isinstance(step, Publish | Call) and is_send(step):
                read, _ = self._read_distance(operation, step, str(number))
                counter, value = self._tests.counters[item.target], step.values[name]
                choice, sent = _skip_sent_value(read, value, direction, counter)
                before += choice
                step = replace(step, values=step.values | {name: sent})
        return (*before, step, *after)

    def _read_distance(
        self, operation: Operation, step: Step, name: str
    ) -> tuple[Read, Expression]:
        table, key = f"{_DISTANCES} {operation.name} {step.index} {name}", operation.input.identity
        self.tables[table] = Table(key, {_DISTANCE: FieldType("int", minimum=1)}, "present")
        read = Read(NO_INDEX, table, tuple(map(InputField, key)), binding=table)
        return read, BindingMember(table, _DISTANCE)

    def _iter_column_skips(
        self,
        step: Write,
        item: Assignment,
        direction: int,
        distance: Expression,
        precedes_step: bool,
    ) -> Iterator[Update]:
        """Yield the update that stays between two literals, if the column has such a range.

        Some input must see each literal of an equality, so the step itself passes it.
        """
        name, counter = item.target[1], self._tests.counters[item.target]
        value = Binary("+" if direction > 0 else "-", RowColumn(name), distance)
        reaches: BinaryOperator = ">=" if direction > 0 else "<="
        thresholds = sorted(self._uses[Column(step.table, name)].thresholds, reverse=direction < 0)
        ends = (None, *thresholds, *[None] * self._is_open[item.target])
        counts = tuple(_iter_skipped_counts(step, item, distance))
        ranges = list[Expression]()
        for start, end in pairwise(ends):
            conditions = list[Expression]()
            if start is not None:
                first = start + direction * (start in counter.equated and not precedes_step)
                conditions.append(Binary(reaches, RowColumn(name), Constant(first)))
            if end is not None:
                last = end - direction * (end in counter.equated and precedes_step)
                conditions.append(Binary(reaches, Constant(last), value))
            ranges.append(join_conditions(conditions) if conditions else Constant(True))
        if ranges:
            where = ranges[0]
            for condition in ranges[1:]:
                where = Binary("or", where, condition)
            yield Update(NO_INDEX, step.table, step.key, {name: value}, where, counts=counts)

    def _iter_fixed_skips(
        self, step: Write, item: Assignment, direction: int, number: int
    ) -> Iterator[Step]:
        """Skip to just before a constant. A sum of distances and amounts has too many cases."""
        name, counter = item.target[1], self._tests.counters[item.target]
        reaches: BinaryOperator = ">=" if direction > 0 else "<="
        thresholds = self._uses[Column(step.table, name)].thresholds
        ends = set(thresholds)
        if self._is_open[item.target] and counter.has_indirect_test:
            ends |= {*counter.constants, direction * counter.span}
        for end in sorted(ends, reverse=direction < 0):
            target = Constant(end - direction)
            starts = (start for start in sorted(thresholds) if (end - start) * direction > 0)
            conditions = (
                Binary(reaches, target, RowColumn(name)),
                *(Binary(reaches, RowColumn(name), Constant(start)) for start in starts),
            )
            skip = Update(
                NO_INDEX, step.table, step.key, {name: target}, join_conditions(conditions)
            )
            yield from _choose_steps(f"skip {step.index} {number} {end}", skip)

    def _iter_prefix_members(self, step: PrefixRead) -> Iterator[tuple[str, str]]:
        """Yield the table of the offsets of each member that skips, with that member."""
        owner = PrefixOwner(step.table, len(step.prefix))
        for member in ("count", "sum"):
            if (owner, member) in self._is_open and (member == "count" or step.summand):
                yield f"skipped {member} of {step.table} by {len(step.prefix)}", member

    def _iter_offset_steps(self, operation: Operation, step: PrefixRead) -> Iterator[Step]:
        for table, member in self._iter_prefix_members(step):
            key = tuple(f"key {index}" for index in range(len(step.prefix)))
            self.tables[table] = Table(key, {member: FieldType("int")}, "present", {member: (0,)})
            read, distance = self._read_distance(operation, step, member)
            value = Binary("+", RowColumn(member), distance)
            yield from _choose_steps(
                read.table, read, Update(NO_INDEX, table, step.prefix, {member: value})
            )
            yield Read(NO_INDEX, table, step.prefix, binding=f"{table} {step.binding}")

    def _add_offsets(self, operation: Operation, step: Step) -> Step:
        sums: dict[Expression, Expression] = {
            (result := BindingMember(read.binding, member)): Binary(
                "+", result, BindingMember(f"{table} {read.binding}", member)
            )
            for read in iter_steps(operation.steps)
            if isinstance(read, PrefixRead) and read.binding
            for table, member in self._iter_prefix_members(read)
        }
        step = substitute_operands(step, sums)
        if not isinstance(step, Write | Publish | Call):
            return step
        counts = (replace(c, when=c.when and replace_operands(c.when, sums)) for c in step.counts)
        return replace(step, counts=tuple(counts))


def _choose_steps(name: str, *steps: Step) -> tuple[Step, ...]:
    binding = f"{ORACLE} {name}"
    return Call(NO_INDEX, ORACLE, binding=binding), If(NO_INDEX, create_choice_test(binding), steps)


def _skip_sent_value(
    read: Read, value: Expression, direction: int, counter: TestedCounter
) -> tuple[tuple[Step, ...], Expression]:
    """Return the steps before a send, and the value that it sends. That passes no last literal."""
    name, distance = f"{read.table} sent", BindingMember(read.table, _DISTANCE)
    skipped = Binary("+" if direction > 0 else "-", value, distance)
    is_within = (
        Binary("<=", skipped, Constant(max(counter.constants)))
        if direction > 0
        else Binary(">=", skipped, Constant(min(counter.constants)))
    )
    skip = If(NO_INDEX, is_within, (Let(NO_INDEX, ((name, skipped),)),))
    return (Let(NO_INDEX, ((name, value),)), *_choose_steps(read.table, read, skip)), Binding(name)


def _iter_skipped_counts(step: Write, item: Assignment, distance: Expression) -> Iterator[Count]:
    """Yield the counts to which the skipped inputs would have added `distance` at least."""
    size = sum(abs(n.value) for n in item.operands if type(n) is Constant and type(n.value) is int)
    for count in step.counts if item.sources == {item.target} else ():
        amount = count.amount.value if isinstance(count.amount, Constant) else None
        is_certain = count.when is None and set(count.key) <= set(step.key)
        if is_certain and type(amount) is int and amount >= size:
            yield replace(count, counter=get_skipped_counter(count.counter), amount=distance)
