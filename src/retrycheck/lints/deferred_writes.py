"""Races between a read of a cell and the subscriber or poller that acts on it later.

No lock or member spans the read and the later write, so only a claim or a repeated test excludes
them.

The first operation *claims* the cell if, whenever it sends, it stores a value that makes the same
test fail for another input, in the tested row or under parts of its key. It also does if it
computes the cell anew, or a cell of the same comparison, as in `row.balance - row.held >= 1`,
unless the later write moves it further by another field. A move further past the tested threshold
is no claim, and an insert that ignores its conflict is no test.

The races are a second input or operation that passes the test, an operation that ignores a hold in
another column, an overwrite or a lost update by the later write, a second debit, a lost credit, and
write skew.
"""

import functools
import itertools
import sys
from collections.abc import Iterator, Mapping

from retrycheck.analysis.cell_accesses import Cell, can_share_row, get_assignments
from retrycheck.analysis.data_flows import EXISTENCE, is_marked_as_work
from retrycheck.analysis.preconditions import OTHER_VALUE, Condition, get_written_value
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.chains import (
    GENERATED,
    Chains,
    Invocation,
    InvocationWrite,
    Term,
    is_same_cell,
)
from retrycheck.lints.handoffs import Source, create_source, list_writers
from retrycheck.lints.status_conflicts import admits_status
from retrycheck.lints.version_guards import list_guards
from retrycheck.model.expressions import Binary, BindingMember, Constant, InputField
from retrycheck.model.steps import (
    Call,
    Fail,
    Insert,
    Publish,
    Read,
    Step,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.relations.missed_writes import find_conditional_steps
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard

# Among the targets whose work is undone, it stands for a step with `compensates`.
_ANY_TARGET = "(any)"


def iter_deferred_writes(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    if (source := create_source(chains, name, chains.list_reporters(name))) is None:
        return
    for handoff in source.handoffs:
        if reason := next(filter(None, map(_Race.find_reason, _iter_races(source, handoff))), None):
            yield Hazard(name, "repeats_test", get_step_target(handoff), reason)


def _iter_races(source: Source, handoff: Step) -> Iterator["_Race"]:
    if not source.chains.feeds_any(source.first, handoff, source.followed):
        return
    for is_sent in (False, True):
        for cell in sorted(source.collect_cells(handoff, is_sent), key=repr):
            if later_writes := source.get_later_writes(handoff):
                yield _Race(source, handoff, later_writes, cell, is_sent)


def _can_overlap(first: Cell, second: Cell) -> bool:
    return first.column == second.column and can_share_row(None, first, second)


def _admits_values(condition: Condition, values: Mapping[tuple[str, str], Constant | None]) -> bool:
    """`values` is by table and column, whatever the key."""

    subjects = (subject for items in condition.iter_comparisons() for subject in items)
    cells = (subject for subject in subjects if isinstance(subject, Cell))
    return condition.admits_values(
        {cell: value for cell in cells if (value := values.get((cell.table, cell.column)))}
    )


class _Race:
    """`handoff` tests `cell`, or with `is_sent` has its value, and leads to `later_writes`."""

    def __init__(
        self,
        source: Source,
        handoff: Step,
        later_writes: list[InvocationWrite],
        cell: Cell,
        is_sent: bool,
    ) -> None:
        first = source.first
        self._source, self._first, self._cell, self._is_sent = source, first, cell, is_sent
        self._handoff, self._later_writes = handoff, later_writes
        # By the `id` of one of `later_writes`.
        self._work: dict[int, set[tuple[str, tuple[object, ...]]]] = {}
        self._column = (cell.table, cell.column)
        self._condition = first.get_condition(handoff)
        self._key_fields = {part.name for part in cell.key if isinstance(part, InputField)}
        self._is_shared = not self._key_fields.issuperset(first.analysis.operation.input.identity)

    def find_reason(self) -> str | None:
        cell = self._cell
        subject = f"{cell.table}.{cell.column}" if cell.column else f"the rows of {cell.table}"
        verb = "sends" if self._is_sent else "tests"
        for later in self._later_writes:
            if get_service_name(later.cell.table) != get_service_name(cell.table):
                continue
            if not is_same_cell(later.cell, cell):
                race = self._describe_write_skew(later) or self._describe_lost_credit(later)
            elif self._is_sent:
                race = self._describe_lost_update(later) or self._describe_second_debit(later)
            else:
                race = (
                    self._describe_second_input(later)
                    or self._describe_overwrite(later)
                    or self._describe_second_operation(later)
                    or self._describe_ignored_hold(later)
                )
            if race:
                return f"It {verb} {subject}, {race}"
        return None

    def _has_shared_key(self, cell: Cell) -> bool:
        """Tell whether all inputs that name the row of the tested cell also name that of `cell`."""
        return all(isinstance(part, Constant) or part in self._cell.key for part in cell.key)

    @functools.cached_property
    def _stored_values(self) -> dict[tuple[str, str], Constant]:
        """What the first invocation leaves in the cells that every contender for the row names."""
        return {
            (write.cell.table, write.cell.column): get_written_value(write) or OTHER_VALUE
            for write in self._source.list_own_writes(self._handoff)
            if write.kind != "increment" and self._has_shared_key(write.cell)
        }

    def _is_excluded(
        self, invocation: Invocation, step: Step, value: Constant | None = None
    ) -> bool:
        """Tell whether `step` of another input cannot run now, if the tested cell has `value`."""
        values = {self._column: value} | self._stored_values
        return not _admits_values(invocation.get_condition(step), values)

    @functools.cached_property
    def _is_reserved(self) -> bool:
        """Whether the first invocation recomputes the cell, or one that is compared with it."""
        cells = {self._cell}.union(
            *(
                comparison
                for comparison in self._condition.iter_comparisons()
                if self._cell in comparison
            )
        )
        return any(
            write.cell.column
            and get_written_value(write) is None
            and not self._keeps_test
            and any(type(cell) is Cell and is_same_cell(write.cell, cell) for cell in cells)
            for write in self._source.list_own_writes(self._handoff)
        ) or any(
            write.cell.column == EXISTENCE
            and len(self._cell.key) < len(write.cell.key)
            and is_same_cell(write.cell._replace(column=self._cell.column), self._cell)
            for write in self._source.list_own_writes(self._handoff)
        )

    @functools.cached_property
    def _keeps_test(self) -> bool:
        """Whether the first invocation moves the cell further past the threshold that it tests."""
        analysis, writes = self._first.analysis, self._source.chains.list_writes(self._first.name)
        signs = {write.sign for write in writes if write.cell == self._cell}
        members = [
            BindingMember(step.binding, self._cell.column)
            for step in analysis.flow.steps
            if isinstance(step, Read) and step.binding
            if analysis.create_cell(step, self._cell.column) == self._cell
        ]
        return (
            bool(members)
            and signs
            == {
                sign
                for sign, value in (("-", -sys.maxsize), ("+", sys.maxsize))
                if self._handoff.index
                in collect_reached_steps(analysis.flow, dict.fromkeys(members, value))
            }
            and len(signs) == 1
        )

    @functools.cached_property
    def _has_second_input(self) -> bool:
        """Whether another input of the operation can pass the same tests before the later write."""
        return self._is_shared and not self._is_excluded(self._first, self._handoff)

    @functools.cached_property
    def _changes(self) -> list[InvocationWrite]:
        return list(self._iter_changes())

    def _list_cell_values(self) -> list[Constant]:
        """Return each value that the type of the cell admits, or none unless it lists them."""
        cell = self._cell
        owner = self._source.chains.relations.profiles[get_service_name(cell.table)]
        type_ = owner.service.tables[cell.table.partition(".")[2]].columns.get(cell.column)
        literals = (True, False) if type_ is None or type_.kind == "bool" else type_.literals
        nulls = [None] * bool(literals and type_ and type_.optional)
        return list(map(Constant, (*literals, *nulls)))

    def _iter_changes(self) -> Iterator[InvocationWrite]:
        """Yield the writes by which inputs outside the chain can change the cell meanwhile."""
        cell, literals = self._cell, self._list_cell_values()
        owner = self._source.chains.relations.profiles[get_service_name(cell.table)]
        values = [value for value in literals if self._condition.admits_value(cell, value)]
        skipped = {
            invocation.name
            for invocation in self._source.list_invocations(self._handoff)
            if not invocation.is_optional
        }
        skipped = skipped - {self._first.name} if self._is_shared else skipped | {self._first.name}
        for name in (each for each in list_writers(owner, cell.table) if each not in skipped):
            for change in self._source.chains.list_writes(name):
                if _can_overlap(change.cell, cell) and not all(
                    self._is_excluded(change.invocation, change.step, value)
                    for value in (values if literals else [None])
                ):
                    yield change

    def _ends_test(self, later: InvocationWrite) -> bool:
        """Tell whether `later` can make the test fail, in a way that the first invocation has not.

        After a reservation, only an increment by another field in the same direction does.
        """
        reservations = [
            write
            for write in self._source.chains.list_writes(self._first.name)
            if write.sign == later.sign and is_same_cell(write.cell, self._cell)
        ]
        is_continued = (
            later.sign is not None
            and bool(reservations)
            and not later.has_test(self._cell)
            and not any(
                later.amount_origins <= reservation.amount_origins for reservation in reservations
            )
        )
        return (
            is_same_cell(later.cell, self._cell)
            and (is_continued or not self._is_reserved)
            and (later.value is None or later.value != self._stored_values.get(self._column))
            and self._condition.can_fail_after(self._cell, later.value)
        )

    def _describe_second_operation(self, later: InvocationWrite) -> str | None:
        """Two operations are harmless if their chains do the same work for one row."""
        if not self._ends_test(later) or self._is_excluded(self._first, self._handoff):
            return None
        for contender in self._contender_races:
            if contender._is_sent or not _can_overlap(contender._cell, self._cell):
                continue
            end = next(filter(contender._ends_test, contender._later_writes), None)
            if end and not self._is_excluded(contender._first, contender._handoff):
                own, other = self._collect_work(later), contender._collect_work(end)
                is_summarized = later.invocation.is_summarized or end.invocation.is_summarized
                if other and (differing := own if is_summarized else own - other):
                    return (
                        f"which {later.invocation.name} changes only later, so an input of "
                        f"{contender._first.name} can pass its test too, and the work on "
                        f"{min(target for target, _ in differing)} is done as well as its own. "
                        "Change it in the statement that tests it."
                    )
        return None

    @functools.cached_property
    def _contender_races(self) -> list["_Race"]:
        sources = self._source.list_contenders(self._cell.table)
        return [race for s in sources for step in s.handoffs for race in _iter_races(s, step)]

    def _collect_work(self, later: InvocationWrite) -> set[tuple[str, tuple[object, ...]]]:
        """Return the targets of the untested work, with its values in terms of the tested row."""

        def describe_term(term: Term) -> object:
            if term.value in self._cell.key and isinstance(term.value, InputField):
                return self._cell.key.index(term.value)
            return term.value if term.origins <= self._key_fields else self._first.name

        if id(later) not in self._work:
            self._work[id(later)] = {
                (get_step_target(step), tuple(map(describe_term, terms)))
                for step, terms in self._iter_untested_work(later, is_second_input=True)
            }
        return self._work[id(later)]

    def _is_released_before(self, later: InvocationWrite) -> bool:
        """Tell whether an invocation on the way to `later` undoes the claim of the first."""
        source = self._source
        for release in self._later_writes if self._is_shared else ():
            column, invocation = (release.cell.table, release.cell.column), release.invocation
            if invocation.name == later.invocation.name or column not in self._stored_values:
                continue
            values = self._stored_values | {column: release.value or OTHER_VALUE}
            if _admits_values(self._condition, values):
                steps = (
                    s
                    for s in invocation.analysis.flow.steps
                    if invocation.analysis.flow.can_both_run(s, release.step)
                )
                successors = source.chains.list_invocations(
                    invocation, steps, source.followed, False
                )
                if any(successor.name == later.invocation.name for successor in successors):
                    return True
        return False

    def _describe_ignored_hold(self, later: InvocationWrite) -> str | None:
        """The first invocation has reserved in another column, which contenders must test too."""
        held = {(w.cell.table, w.cell.column) for w in self._source.list_own_writes(self._handoff)}
        if not self._is_reserved or self._column in held or later.sign is None:
            return None
        for change in () if later.has_test(self._cell) else self._changes:
            tested = {
                (c.table, c.column)
                for c in change.invocation.collect_tests(change.step)
                if c.column
            }
            if change.sign == later.sign and self._column in tested and tested.isdisjoint(held):
                return (
                    f"and reserves in another column, which {change.invocation.name} does not test "
                    f"when it takes the same amount before {later.invocation.name} does. Include "
                    "that column in its test."
                )
        return None

    def _describe_second_input(self, later: InvocationWrite) -> str | None:
        if not self._ends_test(later):
            return None
        if not (self._has_second_input or self._is_released_before(later)):
            return None
        is_repeated = later.is_increment and not later.has_test(self._cell)
        is_claimed = any(map(self._has_shared_key, later.invocation.collect_claims(later.step)))
        if (is_repeated and not is_claimed) or self._ignores_amount(later):
            return (
                f"which {later.invocation.name} changes only later, so another input can pass the "
                "same test. Change it in the statement that tests it, or test it again in the "
                "`where` of that write."
            )
        if work := self._find_untested_work(later, is_second_input=True):
            return (
                f"which {later.invocation.name} changes only later, so another input can pass the "
                f"same test, and both do their work on {work}. Change it in the statement that "
                "tests it, or claim it with a conditional write and do that work only if it "
                f"matched. If a miss leads to undoing that work, model that as a step on {work} "
                "too."
            )
        return None

    def _ignores_amount(self, later: InvocationWrite) -> bool:
        """Tell whether the first test compares a field, and that of `later` omits its amount."""
        flow, value = (
            later.invocation.analysis.flow,
            get_assignments(later.step).get(self._cell.column),
        )
        amounts = flow.collect_fields([value] if value and later.is_increment else [])
        first = self._first.analysis
        compares_field = any(
            first.flow.collect_fields([node]) and self._cell in first.collect_cells([node])
            for node in first.flow.iter_nodes(first.flow.list_conditions(self._handoff))
            if isinstance(node, Binary) and node.operator in ("<", "<=", ">", ">=")
        )
        is_own_test = later.write.cell in later.write.tested
        tested = flow.collect_fields(list_guards(flow, later.step))
        return compares_field and is_own_test and bool(amounts) and amounts.isdisjoint(tested)

    def _describe_overwrite(self, later: InvocationWrite) -> str | None:
        cell = self._cell
        is_claimed = self._is_reserved or self._column in self._stored_values
        if is_claimed and not later.is_overwrite:
            return None
        for change in self._changes:
            is_tested = later.has_test(cell) and not later.ignores_value(change.value)
            is_relied_on = change.has_test(change.cell)
            is_commuting = not (later.is_overwrite or change.is_overwrite or is_relied_on)
            if (
                is_commuting
                or (later.value is not None and later.value == change.value)
                or (is_claimed and (is_tested or not is_relied_on))
                or (
                    is_claimed
                    and change.value == self._stored_values.get(self._column, OTHER_VALUE)
                )
                or not (is_claimed or self._can_end_test(change))
            ):
                continue
            if not is_tested:
                return (
                    f"and {change.invocation.name} can change that before {later.invocation.name} "
                    "writes it without a test for that. Test it again in the `where` of that "
                    "write, and do all other work only if it matched."
                )
            if (
                is_relied_on
                and self._can_compete(change, later)
                and (work := self._find_untested_work(later, is_second_input=False))
            ):
                return (
                    f"and {change.invocation.name} can change that before {later.invocation.name} "
                    f"tests it again, when the work on {work} is done all the same. Claim it with "
                    "a conditional write, and do that work only if it matched."
                )
        return None

    def _can_end_test(self, change: InvocationWrite) -> bool:
        """Tell whether, for one kind of input, `change` can follow the test and make it fail."""
        cell, condition = self._cell, self._condition
        if not condition.can_fail_after(cell, change.value):
            return False
        types = self._first.analysis.operation.input.fields
        subjects = {subject for items in condition.iter_comparisons() for subject in items}
        kinds = [s for s in subjects if isinstance(s, InputField) and types[s.name].kind == "list"]
        values = self._list_cell_values()
        if len(kinds) != 1 or types[kinds[0].name].optional or not values:
            return True
        return any(
            condition.admits_values({kinds[0]: kind, cell: value})
            and not condition.is_implied({kinds[0]: kind, cell: change.value})
            and not self._is_excluded(change.invocation, change.step, value)
            for kind in map(Constant, types[kinds[0].name].literals)
            for value in values
        )

    def _can_compete(self, change: InvocationWrite, later: InvocationWrite) -> bool:
        """Tell whether both writes accept one value, so that `change` can make `later` miss."""
        condition = later.invocation.get_condition(later.step)
        return condition.admits_value(later.write.cell, OTHER_VALUE) or any(
            admits_status(change.invocation, change.step, change.write.cell, value)
            for value in condition.iter_literals(later.write.cell)
        )

    def _describe_lost_update(self, later: InvocationWrite) -> str | None:
        write, condition = later.write, later.invocation.get_condition(later.step)
        is_guarded = not condition.admits_value(write.cell, OTHER_VALUE) or any(
            is_same_cell(self._cell, cell) for cell in later.invocation.tested
        )
        if not later.is_overwrite or is_guarded:
            return None
        versions = {cell.column for cell in write.compared if cell.table == write.cell.table}
        contenders = [
            c.invocation.name for c in self._changes if versions.isdisjoint(c.write.columns)
        ]
        if self._has_second_input and versions.isdisjoint(write.columns):
            contenders.append(f"another input of {self._first.name}")
        if not contenders:
            return None
        return (
            f"and {contenders[0]} can change that before {later.invocation.name} overwrites it. "
            "Add the difference to `row` there, or send the version that was read and compare it "
            "in the `where` of that write."
        )

    def _describe_second_debit(self, later: InvocationWrite) -> str | None:
        """An amount that is no field or literal, and depends only on the key, is the sent one."""
        own_writes = self._source.list_own_writes(self._handoff)
        sent_cells = self._source.collect_cells(self._handoff, is_sent=True)
        if (
            later.sign != "-"
            or not later.amount_origins
            or not later.amount_origins <= self._key_fields
            or not self._has_second_input
            or any(write.cell in sent_cells for write in own_writes)
            or (
                later.has_test(self._cell)
                and not self._find_untested_work(later, is_second_input=True)
            )
            or any(map(self._has_shared_key, later.invocation.collect_claims(later.step)))
        ):
            return None
        return (
            f"which {later.invocation.name} subtracts only later, so another input can send the "
            "same amount. Subtract or reserve it in the transaction that reads it."
        )

    def _describe_lost_credit(self, later: InvocationWrite) -> str | None:
        """The first invocation takes an amount that `later` adds only if the test still passes."""
        invocation = later.invocation
        if (
            self._is_sent
            or later.sign != "+"
            or not later.has_test(self._cell)
            or not any(w.sign == "-" for w in self._source.chains.list_writes(self._first.name))
        ):
            return None
        cell, flow = later.write.cell._replace(column=self._cell.column), invocation.analysis.flow
        for change in self._changes:
            if (
                not admits_status(invocation, later.step, cell, change.value)
                and not self._collect_undone_targets(later)
                and not any(
                    (is_marked_as_work(step) or isinstance(step, Fail))
                    and admits_status(invocation, step, cell, change.value)
                    and later.step.table
                    in map(get_step_target, (step, *flow.list_dependencies(step)))
                    for step in flow.steps
                )
            ):
                return (
                    f"and {change.invocation.name} can change that before {invocation.name} adds "
                    "the amount that it has subtracted, which is then lost. Return the amount if "
                    "that write misses."
                )
        return None

    @functools.cached_property
    def _written_columns(self) -> set[tuple[str, str]]:
        """The tables and columns that the first invocation can write beside its handoff."""
        flow, get_writes = self._first.analysis.flow, self._first.preconditions.get_writes
        steps = (s for s in flow.steps if get_writes(s) and flow.can_both_run(s, self._handoff))
        return {(w.cell.table, w.cell.column) for step in steps for w in get_writes(step)}

    @functools.cached_property
    def _unnoticed_changes(self) -> list[InvocationWrite]:
        """The changes that can make the test fail, and test none of those columns."""
        return [
            change
            for change in self._changes
            if self._condition.can_fail_after(self._cell, change.value)
            and not any(
                (tested.table, tested.column) in self._written_columns
                for tested in change.write.tested - change.invocation.collect_claims(change.step)
            )
        ]

    def _describe_write_skew(self, later: InvocationWrite) -> str | None:
        cell = self._cell
        if self._is_sent or later.step.bookkeeping or later.invocation.is_optional:
            return None
        if self._is_reserved or self._column in self._written_columns:
            return None
        contenders = [
            change.invocation.name
            for change in self._unnoticed_changes
            if any(
                _can_overlap(later.cell, tested)
                and change.invocation.get_condition(change.step).can_fail_after(tested, later.value)
                for tested in change.write.tested
            )
        ]
        if (
            (later.is_overwrite or not later.cell.column)
            and _can_overlap(later.cell, cell)
            and self._condition.can_fail_after(cell, later.value)
        ):
            contenders.append(f"another input of {self._first.name}")
        if not contenders or later.has_test(cell):
            return None
        return (
            f"and {contenders[0]} can change that before {later.invocation.name} makes the write "
            f"to {later.cell.table} that would have stopped it. Test it again there, with "
            "`for_update` in the transaction of that write."
        )

    def _find_untested_work(self, later: InvocationWrite, is_second_input: bool) -> str | None:
        """With `is_second_input`, the work must differ between two inputs that name the cell."""
        for step, terms in self._iter_untested_work(later, is_second_input):
            if not is_second_input or any(not term.origins <= self._key_fields for term in terms):
                return get_step_target(step)
        return None

    def _iter_untested_work(
        self, later: InvocationWrite, is_second_input: bool
    ) -> Iterator[tuple[Step, list[Term]]]:
        """Yield the work that is done whatever the cell holds by then, and what tells it apart.

        If `later` tests the cell, only increments and the calls of externals count, unless its
        miss leads to a step that undoes them.
        """
        if later.invocation.is_summarized:
            yield self._handoff, [Term(None, frozenset([GENERATED]))]
            return
        ignores_conflict = (
            isinstance(later.step, Insert)
            and later.step.on_conflict != "fail"
            and not (later.step.binding or later.step.where)
        )
        is_ignored = is_second_input and (ignores_conflict or later.ignores_value(later.value))
        is_tested = later.has_test(self._cell) and not is_ignored
        block = later.invocation.analysis.operation.steps
        repeated = find_conditional_steps(block, later.step, True) if is_ignored else set()
        undone = self._collect_undone_targets(later) if is_tested else set()
        source, flow = self._source, self._first.analysis.flow
        invocations = (
            invocation
            for has_leaves in (False, True)
            for step in source.handoffs
            if flow.can_both_run(step, self._handoff)
            and self._cell in source.collect_cells(step, is_sent=False)
            for invocation in source.list_invocations(step, has_leaves)
            if not invocation.is_optional
        )
        for invocation in itertools.chain([self._first], invocations):
            for step in filter(is_marked_as_work, invocation.analysis.flow.steps):
                if invocation is self._first:
                    is_untested = invocation.analysis.flow.can_both_run(step, self._handoff) and (
                        self._cell in invocation.preconditions.get_tests(step)
                    )
                elif invocation.name == later.invocation.name and step.index in repeated:
                    is_untested = True
                else:
                    is_untested = (
                        invocation.can_run(step)
                        and not invocation.has_test(step, self._cell)
                        and not (
                            is_second_input
                            and any(map(self._has_shared_key, invocation.collect_claims(step)))
                        )
                    )
                if is_untested and undone.isdisjoint((get_step_target(step), _ANY_TARGET)):
                    terms = self._list_work_terms(invocation, step, is_tested)
                    yield from [] if terms is None else [(step, terms)]

    def _list_work_terms(
        self, invocation: Invocation, step: Step, is_tested: bool
    ) -> list[Term] | None:
        """Return the values that tell the work of `step` apart, or `None` if it does not count."""
        relations, expressions = self._source.chains.relations, get_expressions(step)
        if isinstance(step, Write):
            if any(
                write.kind == "increment" for write in invocation.preconditions.get_writes(step)
            ):
                is_work = invocation is not self._first or not is_tested
                return [Term(None, frozenset([GENERATED]))] if is_work else None
            is_work = not is_tested
        elif isinstance(step, Publish):
            is_work = not is_tested and step.topic not in relations.subscribing_services
        elif isinstance(step, Call) and not step.calls_operation:
            idempotency = relations.externals[step.target].idempotency
            is_work = idempotency != "read_only" and not (is_tested and idempotency == "overwrite")
            if idempotency == "none" or not step.key:
                expressions = tuple(map(InputField, invocation.analysis.operation.input.identity))
            elif idempotency == "by_key":
                expressions = step.key
        else:
            is_work = invocation.name not in self._source.followed and invocation is not self._first
        return list(map(invocation.resolve_term, expressions)) if is_work else None

    def _collect_undone_targets(self, later: InvocationWrite) -> set[str]:
        """Return the targets of the work to which a miss of `later` leads."""
        invocation, steps = later.invocation, later.invocation.analysis.flow.steps
        block = invocation.analysis.operation.steps
        missed = [steps[i] for i in sorted(find_conditional_steps(block, later.step, False))]
        missed += iter_steps(later.step.on_error or ())
        successors = self._source.chains.list_invocations(
            invocation, missed, self._source.followed, True
        )
        later_steps = (s for e in successors for s in e.analysis.flow.steps if e.can_run(s))
        return {
            _ANY_TARGET if getattr(step, "compensates", ()) else get_step_target(step)
            for step in filter(is_marked_as_work, (*missed, *later_steps))
        }
