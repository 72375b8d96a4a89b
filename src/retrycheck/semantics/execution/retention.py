"""Keys and rows that vanish between attempts.

All that one input stored on one target vanishes at once, while no attempt is running, and never has
to. If the operation's `retry_window` is shorter than `retention`, this happens only after the
input's last attempt. If its window, and the `start_delay` and the window of a continuation, are
shorter together, it also happens only after the continuation's last attempt.

The initial rows of a table vanish together, and no window protects them, since their age is
unknown. They stay if the table has `initial: any` and a step of the slice inserts into it: an
inserted row then stands for them.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.schema.traces import Action
from retrycheck.semantics.execution import actions
from retrycheck.semantics.execution.commits import store_row
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import RowId, State
from retrycheck.semantics.execution.transition import StepDisabledError, Transition


def iter_expirations(context: ScenarioContext, state: State) -> Iterator[Action]:
    """Yield an action for each target that has retained something of an input, or initial rows."""
    if any(state.slots) or state.have_faults_stopped:
        return
    keys = {
        (application.input_index, application.target)
        for application in state.applications
        if application.input_index is not None and not application.is_forgotten
    }
    rows = {(input_index, row_id.table) for row_id, input_index in state.retained_rows}
    for kind, pairs in ((actions.FORGET_KEYS, keys), (actions.FORGET_ROWS, rows)):
        yield from (Action(kind, index, None, target) for index, target in sorted(pairs))
    tables = (name for name in context.checks.expiring_tables if name not in state.expired_tables)
    yield from (Action(actions.FORGET_TABLE, choice=name) for name in tables)


def forget_initial_rows(transition: Transition) -> None:
    """Their age is unknown, so no retry window protects them. Pollers learn of their own rows."""
    state, table = transition.state, str(transition.action.choice)
    polled_rows = frozenset[RowId]().union(*transition.context.lineage.rows)
    for row_id in polled_rows - dict(state.retained_rows).keys():
        if row_id.table == table:
            store_row(transition, row_id, None, None)
    transition.update_state(expired_tables=state.expired_tables | {table})


def forget_entries(transition: Transition, input_index: int) -> None:
    """Let all that one input has stored at one external, or inserted into one table, vanish."""
    state, slice_, target = (
        transition.state,
        transition.context.slice,
        str(transition.action.choice),
    )
    if transition.action.kind == actions.FORGET_KEYS:
        retention = slice_.externals[target].retention
        applications = frozenset(
            replace(a, is_forgotten=True)
            if (a.input_index, a.target) == (input_index, target)
            else a
            for a in state.applications
        )
        transition.update_state(applications=applications)
    else:
        retention = slice_.tables[target].retention
        for row_id, inserter in sorted(state.retained_rows, key=repr):
            if (inserter, row_id.table) == (input_index, target):
                store_row(transition, row_id, None, None)
    assert retention is not None
    context, windows = transition.context, transition.environment.retry_windows
    window = windows.get(context.programs[input_index].operation, retention)
    if window < retention:
        _end_input(transition, input_index, admits_copy=transition.counts_copies(input_index))
    if context.slice.composition is not None:
        # May ends the inputs of the same root, whose windows add up. Must ends all that arrived.
        # No delay concerns the senders of the input, or a copy, which its own window includes.
        environment, ancestors = transition.environment, context.lineage.list_ancestors(input_index)
        senders = {context.programs[index].operation for index in ancestors}
        started = environment.summed_windows if environment.has_alternatives else windows
        for index, program in enumerate(context.programs):
            bounds = started if program.operation in senders else environment.delayed_windows
            has_arrived = index >= context.lineage.root_count or state.deliveries[index].is_started
            if environment.has_alternatives:
                has_arrived = context.lineage.list_ancestors(index)[-1] == ancestors[-1]
            if has_arrived and bounds.get(program.operation, retention) < retention:
                _end_input(transition, index)
        return
    for index, program in enumerate(context.programs):
        uses_target = any(
            target in (getattr(s, "table", None), getattr(s, "target", None)) for s in program.steps
        )
        is_within = (
            window + transition.environment.delayed_windows.get(program.operation, retention)
            < retention
        )
        if uses_target and is_within and context.lineage.are_linked(input_index, index):
            _end_input(transition, index)


def _end_input(transition: Transition, input_index: int, admits_copy: bool = False) -> None:
    """The retry window of the input has passed, so it is settled for good.

    A copy that has not started has a window of its own.
    """
    delivery = transition.state.deliveries[input_index]
    if not (delivery.is_settled or (admits_copy and not delivery.is_started)):
        raise StepDisabledError
    transition.update_delivery(input_index, redeliveries_left=0, late_calls=())
