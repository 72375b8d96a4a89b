"""Finds an early input that uses a column which is still unset."""

from collections.abc import Iterator
from itertools import product

from retrycheck.lints.losses.serial_slices import create_serial_slice
from retrycheck.lints.losses.unset_columns import UnsetColumn
from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Write
from retrycheck.model.targets import get_qualified_target
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.semantics.bounds.input_lists import InputList
from retrycheck.semantics.properties.early_inputs import (
    find_order_condition,
    is_handling_return,
    map_awaited_tables,
)
from retrycheck.semantics.properties.findings import get_step_target
from retrycheck.slices.slices import Slice
from retrycheck.solver.serial_runs import (
    Output,
    SerialRuns,
    has_work_on,
    is_work_missing,
    list_outputs,
    list_work,
)
from retrycheck.symbolic.errors import UndecidedError
from retrycheck.symbolic.records import EXISTENCE
from retrycheck.symbolic.terms import FALSE, Term, convert_bool
from retrycheck.symbolic.values import NULL

# The other input is produced first, so it has the lower values in a `sequence`.
_OTHER, _OWN = 0, 1


@memoize_by_identity(4)
def _get_serial_slice(slice_: Slice) -> Slice:
    """The comparisons with all peers share one slice, and so the memos of its analyses."""
    return create_serial_slice(slice_)


def describe_unset_column(slice_: Slice, name: str, candidates: list[UnsetColumn]) -> str | None:
    """Return what an input loses if it overtakes one of the operation `name`, if anything."""
    operation = slice_.operation
    other = next(each for each in (operation, *slice_.peers) if each.name == name)
    is_sibling = (
        other is not operation and other.topic is not None and other.topic == operation.topic
    )
    try:
        orders = (_BothOrders(slice_, other, index) for index in (1, 0)[: 1 + is_sibling])
        return next(filter(None, (order.find_loss(candidates) for order in orders)), None)
    except UndecidedError as error:
        return f"The two orders of an input and one of {name} cannot be compared, as {error}."


class _BothOrders:
    """The checked input runs as `_early` before `_follower`, and as `_late` after `_leader`."""

    def __init__(self, slice_: Slice, other: Operation, message_index: int) -> None:
        self._slice = slice_
        self._other = other
        inputs = InputList((other.name, slice_.operation.name), (0, message_index))
        self._runs = runs = SerialRuns(_get_serial_slice(slice_), inputs)
        self._terms = runs.terms
        self._early, self._follower = runs.add_run([_OWN, _OTHER])
        self._leader, self._late = runs.add_run([_OTHER, _OWN])
        self._early_outputs = list_outputs(self._early)
        self._follower_work = list_work(self._follower)

    def find_loss(self, candidates: list[UnsetColumn]) -> str | None:
        runs, terms = self._runs, self._terms
        late_work, writes = (
            {output.step.index: output for output in list_outputs(activity)}
            for activity in (self._late, self._leader)
        )
        awaited = map_awaited_tables(self._slice, self._other)
        for candidate in candidates:
            work, write = late_work.get(candidate.work_index), writes.get(candidate.write_index)
            if work is None or write is None:
                continue
            table, target = get_step_target(write.step), get_step_target(work.step)
            column = candidate.column
            was_missing, is_replaced = self._is_first_value(write, candidate)
            subject = f"a row of {table}" if column == EXISTENCE else f"{table}.{column}"
            prefix = f"An input may run before {self._other.name} has written {subject}, and then"
            runs.add_case(
                f"{prefix} does its work on {target} with a missing or partial value.",
                terms.disjoin(was_missing, FALSE if candidate.is_status else is_replaced),
                self._has_other_values(work),
                -self._writes_column(self._early_outputs, table, {column}),
            )
            steps = awaited[table].handling_steps if table in awaited else frozenset()
            runs.add_case(
                f"{prefix} is acknowledged without its work on {target}.",
                is_replaced,
                work.is_work,
                *[
                    -output.is_work
                    for output in self._early_outputs
                    if output.step.index in steps or get_step_target(output.step) == target
                ],
            )
        activities = (self._early, self._follower, self._leader, self._late)
        premises = [activity.run.is_returned for activity in activities]
        if self._slice.goal.level == "atomic":
            premises.append(terms.disjoin(*[output.is_work for output in list_work(self._early)]))
        return runs.find_case(*premises, -self._is_handled(), -self._are_inputs_ordered())

    def _is_first_value(self, write: Output, candidate: UnsetColumn) -> tuple[Term, Term]:
        """Return whether `write` finds no row or `null`, and whether it replaces a placeholder.

        An input that executes the same step does not wait for it.
        """
        terms, table, column = self._terms, get_step_target(write.step), candidate.column
        own_writes = (e.is_executed for e in list_outputs(self._late) if e.step is write.step)
        is_awaited = terms.conjoin(write.is_work, -terms.disjoin(*own_writes))
        get_initial_cell = self._runs.scenario.get_initial_cell
        existed = terms.is_true(get_initial_cell(table, write.key, EXISTENCE))
        initial = get_initial_cell(table, write.key, column)
        literals = (terms.create_literal(each.value) for each in candidate.placeholders or ())
        is_unset = terms.disjoin(
            convert_bool(candidate.placeholders is None),
            *[terms.equate_values(initial, literal) for literal in literals],
        )
        is_changed = -terms.equate_values(initial, write.values.get(column, NULL))
        is_null = terms.conjoin(terms.equate_values(initial, NULL), is_unset, is_changed)
        return (
            terms.conjoin(is_awaited, terms.disjoin(-existed, is_null)),
            terms.conjoin(is_awaited, existed, is_unset, is_changed),
        )

    def _has_other_values(self, work: Output) -> Term:
        """Return whether `_early` does `work` with other values, which `_follower` leaves."""
        runs = self._runs
        if isinstance(work.step, Write):
            columns = work.values.keys() - {EXISTENCE}
            is_corrected = self._writes_column(self._follower_work, work.step.table, columns)
        else:
            is_corrected = self._terms.disjoin(*self._iter_corrections(work))
        return self._terms.conjoin(
            is_work_missing(runs, work, self._early_outputs),
            has_work_on(runs, work, self._early_outputs),
            -is_corrected,
        )

    def _iter_corrections(self, work: Output) -> Iterator[Term]:
        """Yield whether `_follower` sends a value of `work` that `_early` lacks."""
        runs, terms, target = self._runs, self._terms, get_qualified_target(work.step)
        for early, later in product(self._early_outputs, self._follower_work):
            has_target = {get_qualified_target(output.step) for output in (early, later)} == {
                target
            }
            names = work.values.keys() & early.values.keys() & later.values.keys()
            for name in sorted(names) if has_target else ():
                yield terms.conjoin(
                    later.is_work,
                    runs.equate_values(work.values[name], later.values[name]),
                    -runs.equate_values(work.values[name], early.values[name]),
                )

    def _writes_column(self, outputs: list[Output], table: str, columns: set[str]) -> Term:
        return self._terms.disjoin(
            *[
                output.is_executed
                for output in outputs
                if isinstance(output.step, Write) and output.step.table == table
                if not columns.isdisjoint(output.values)
            ]
        )

    def _is_handled(self) -> Term:
        """Return whether `_early` refuses its input, or a step runs only in the early order."""
        terms, returns = self._terms, self._early.run.returns
        cases = [each.condition for each in returns if is_handling_return(self._slice, each.step)]
        for activity, regular in ((self._early, self._late), (self._follower, self._leader)):
            executed = {output.step.index: output.is_executed for output in list_work(regular)}
            cases += (
                terms.conjoin(output.is_executed, -executed.get(output.step.index, FALSE))
                for output in list_work(activity)
            )
        return terms.disjoin(*cases)

    def _are_inputs_ordered(self) -> Term:
        if self._other is not self._slice.operation:
            return FALSE
        condition = find_order_condition(self._slice, "may")
        return self._runs.scenario.equate_fields(_OTHER, _OWN, condition)
