"""Table statements.

A statement works on `Transition.row_name`, and `Transition.row` is that row as the statement sees
it. A write to a *hidden* row matches, but no later statement sees it. Row locks take no cells:
`read_claim` finds them in the running attempts.
"""

from typing import assert_never

from retrycheck.search.kernel.accessors import has_alternatives
from retrycheck.search.kernel.cells import KEY_ELEMENT, CellKind
from retrycheck.search.kernel.enums import ActionKind, Claim, EventKind, Precision, Status
from retrycheck.search.kernel.initial_rows import create_initial_row
from retrycheck.search.kernel.machine import Machine, OverwriteFlag, StepMark
from retrycheck.search.kernel.points import Conflict, NodeKind, Output, Point, PointKind
from retrycheck.search.kernel.races.monitor import (
    is_claim_monitored,
    is_late_claim,
    record_race_statement,
    report_late_claim,
)
from retrycheck.search.kernel.reductions.final_misses import record_miss
from retrycheck.search.kernel.tables import NONE, Monitor, get_list
from retrycheck.search.kernel.terms import (
    FALSE,
    NULL,
    TRUE,
    TermKind,
    add_member,
    find_entry,
    get_element,
    get_payload,
    has_member,
    make_boolean,
    make_pair,
    pop_term,
    push_operand,
    put_entry,
)
from retrycheck.search.kernel.transitions.commits import commit_transaction
from retrycheck.search.kernel.transitions.contention import (
    choose_other_row,
    find_key_history,
    store_key_history,
)
from retrycheck.search.kernel.transitions.counts import evaluate_counts
from retrycheck.search.kernel.transitions.events import outdate_copies
from retrycheck.search.kernel.transitions.expressions import (
    evaluate_condition,
    evaluate_name,
    evaluate_node,
    evaluate_tuple,
    get_row_member,
)
from retrycheck.search.kernel.transitions.invariants import assume_invariants, record_row_change
from retrycheck.search.kernel.transitions.monitors import is_counted
from retrycheck.search.kernel.transitions.results import was_returned
from retrycheck.search.kernel.transitions.serialization import record_row_access
from retrycheck.search.kernel.transitions.stored_rows import read_lagging_row
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative_action,
    defer_effect,
    emit_event,
    is_running,
    mark_step,
    read_claim,
    read_committed_row,
    record_row_conflict,
    set_status,
    wait_for_holder,
)
from retrycheck.search.kernel.values import are_equal, has_null_key, resolve_name
from retrycheck.search.native.primitives import compiled


@compiled
def _is_inert(machine: Machine, point: Point) -> bool:
    """A serial baseline has no waits, and a concurrent one must keep them."""
    model, scenario = machine.model, machine.scenario
    can_skip_waits = (
        model.monitor == Monitor.RECOVERABILITY if scenario.is_baseline else not model.can_deadlock
    )
    is_relaxed_leaf = scenario.precision <= Precision.RELAXED
    return point.is_inert or (point.is_relaxed_inert and is_relaxed_leaf and can_skip_waits)


@compiled
def _holds_lock(machine: Machine) -> bool:
    return has_member(machine.terms, machine.actor.row_locks, machine.transition.row_name)


@compiled
def _find_own_write(machine: Machine) -> int:
    return find_entry(machine.terms, machine.actor.writes, machine.transition.row_name)


@compiled
def _lock_row(machine: Machine) -> None:
    attempt, transition = machine.actor, machine.transition
    is_owned = _holds_lock(machine) or _find_own_write(machine) != NULL
    if is_owned or transition.action_kind == ActionKind.OTHER_ROW or not is_running(machine):
        return
    if machine.model.can_deadlock:
        record_row_conflict(machine, transition.row_name)
    if read_claim(machine, transition.row_name) != Claim.FREE:
        wait_for_holder(machine, transition.row_name)
    elif transition.is_overwritten:
        set_status(machine, Status.RAISED)
    else:
        attempt.row_locks = add_member(machine.terms, attempt.row_locks, transition.row_name)


@compiled
def _buffer_row(machine: Machine, point: Point, row: int, is_append: bool) -> None:
    store, attempt, transition = machine.terms, machine.actor, machine.transition
    row_name = transition.row_name
    if is_append:
        # The order of the inserts, and not that of their commits, decides which row is newest.
        if _find_own_write(machine) == NULL:
            attempt.appended_rows = add_member(store, attempt.appended_rows, row_name)
        attempt.newest_appends = add_member(store, attempt.newest_appends, row_name)
        emit_event(machine, EventKind.APPEND, row_name)
        record_row_conflict(machine, row_name)
    if machine.model.tables[point.target].is_retained and (is_append or transition.row == NULL):
        attempt.inserted_rows = add_member(store, attempt.inserted_rows, row_name)
    attempt.writes = put_entry(store, attempt.writes, make_pair(store, row_name, row))
    if point.can_replace and row == NULL and has_alternatives(machine):
        attempt.replacements = add_member(store, attempt.replacements, row_name)


@compiled
def _changes_row(machine: Machine, point: Point, row: int) -> bool:
    """A dead column has no value to compare, and changes if its addend is not 0."""
    old_row, conditions = machine.transition.row, get_list(machine.model, point.dead_changes)
    if len(conditions) == 0 or old_row == NULL:
        return not are_equal(machine, row, old_row)
    for index in range(len(conditions)):
        if evaluate_condition(machine, conditions[index]):
            return True
    store, nodes = machine.terms, get_list(machine.model, point.assignments)
    for column in range(len(nodes)):
        is_live = (
            nodes[column] != NONE and machine.model.nodes[nodes[column]].kind != NodeKind.ERASE
        )
        if is_live and not are_equal(
            machine, get_element(store, row, column), get_element(store, old_row, column)
        ):
            return True
    return False


@compiled
def _write_row(machine: Machine, point: Point, row: int, is_append: bool) -> bool:
    """Buffer a matched write, unless the step has failed or waits. Return whether it matched."""
    transition, step = machine.transition, machine.model.steps[point.step]
    if not is_running(machine):
        return False
    mark_step(machine, point.step, StepMark.REACHED)
    transition.new_row = row
    counts_change = is_counted(machine, step) and machine.model.monitor != Monitor.SERIALIZATION
    is_change = True
    needs_change = counts_change or point.skips_unchanged or step.counts != 0
    if needs_change and not is_append and not point.always_changes:
        is_change = _changes_row(machine, point, row)
    if (is_change or not point.skips_unchanged) and not transition.is_hidden:
        _buffer_row(machine, point, row, is_append)
    if counts_change:
        defer_effect(machine, point.step, make_boolean(is_change), NULL)
    elif is_counted(machine, step):
        defer_effect(machine, point.step, FALSE, transition.row_name)
    if step.counts != 0 and (is_change or step.counts_each_match):
        defer_effect(machine, point.step, FALSE, evaluate_counts(machine, step.counts))
    if transition.monitor == Monitor.INVARIANTS and not machine.model.is_composed:
        record_row_change(machine, point, row, is_append or transition.row == NULL)
    if step.version_columns != 0 and transition.row != NULL:
        outdate_copies(machine, machine.actor, point.step, transition.row_name)
        defer_effect(machine, point.step, NULL, transition.row_name)
    return True


@compiled
def _assign_columns(machine: Machine, point: Point, inserted_row: int) -> int:
    """Return the updated row. An upsert without `set` takes the values of `inserted_row`."""
    store, nodes = machine.terms, get_list(machine.model, point.assignments)
    for column in range(len(nodes)):
        if nodes[column] == NONE:
            push_operand(store, get_element(store, machine.transition.row, column))
        elif point.assigns_values:
            push_operand(store, get_element(store, inserted_row, column))
        else:
            push_operand(store, evaluate_node(machine, nodes[column]))
    return pop_term(store, TermKind.TUPLE, len(nodes))


@compiled
def _check_inserted_key(machine: Machine, point: Point) -> None:
    row_name = machine.transition.row_name
    if machine.transition.has_null_key:
        if not has_alternatives(machine):
            set_status(machine, Status.DISABLED)
        elif not choose_alternative_action(machine, ActionKind.IGNORE_KEY):
            set_status(machine, Status.RAISED)
        return
    positions = get_list(machine.model, point.result_parts)
    for index in range(len(positions)):
        part = get_element(machine.terms, row_name, KEY_ELEMENT + positions[index])
        # By assumption, no initial row has a call's result as the key that is inserted.
        if create_initial_row(machine, row_name) != NULL and was_returned(machine, part):
            set_status(machine, Status.DISABLED)


@compiled
def _resolve_conflict(machine: Machine, point: Point, inserted_row: int) -> bool:
    on_conflict = point.on_conflict
    match on_conflict:
        case Conflict.FAIL:
            set_status(machine, Status.RAISED)
        case Conflict.UPDATE:
            _lock_row(machine)
            if evaluate_condition(machine, point.expression):
                row = _assign_columns(machine, point, inserted_row)
                return _write_row(machine, point, row, False)
        case Conflict.IGNORE:
            pass
        case _:
            assert_never(on_conflict)
    return False


@compiled
def _insert_row(machine: Machine, point: Point) -> bool:
    transition, inserted_row = machine.transition, evaluate_tuple(machine, point.values, 0)
    if is_running(machine):
        _check_inserted_key(machine, point)
    is_append = not machine.model.tables[point.target].is_unique
    if transition.has_null_key or is_append or _is_inert(machine, point):
        return _write_row(machine, point, inserted_row, True)
    if not _holds_lock(machine) and is_running(machine):
        if read_claim(machine, transition.row_name) == Claim.WRITTEN:
            wait_for_holder(machine, transition.row_name)
        elif transition.is_overwritten:
            set_status(machine, Status.RAISED)
    if transition.row != NULL:
        return _resolve_conflict(machine, point, inserted_row)
    _lock_row(machine)
    return _write_row(machine, point, inserted_row, False)


@compiled
def _access_row(machine: Machine, point: Point) -> bool:
    """Run the statement on its row, and return whether it is a write that matched."""
    if point.kind == PointKind.INSERT:
        return _insert_row(machine, point)
    if machine.transition.row == NULL:
        return False
    if point.kind == PointKind.READ:
        if point.is_for_update:
            _lock_row(machine)
        return False
    if not evaluate_condition(machine, point.expression):
        return False
    _lock_row(machine)
    row = NULL if point.kind == PointKind.DELETE else _assign_columns(machine, point, NULL)
    return _write_row(machine, point, row, False)


@compiled
def _find_visible_row(machine: Machine, point: Point) -> int:
    """Also set `Transition.is_hidden` and `is_overwritten`."""
    store, transition = machine.terms, machine.transition
    row_name, own_write = transition.row_name, _find_own_write(machine)
    is_replaced = has_member(store, machine.actor.replaced_rows, row_name)
    if is_replaced and choose_alternative_action(machine, ActionKind.MISS):
        return NULL
    is_insert = point.kind == PointKind.INSERT
    overwrite = NULL
    if point.needs_snapshot:
        overwrite = find_entry(store, machine.actor.overwrites, row_name)
    row = NULL if own_write == NULL else get_element(store, own_write, 1)
    if own_write == NULL and (overwrite == NULL or is_insert):
        row = read_committed_row(machine, row_name)
        # What a snapshot shows does not depend on when it is read.
        transition.is_visible = is_insert or not point.needs_snapshot
        if row == NULL:  # A unique index knows nothing of snapshots.
            return NULL
    if overwrite == NULL:
        return row
    if get_payload(get_element(store, overwrite, 2)) & OverwriteFlag.IS_APPEND:
        transition.is_hidden = not is_insert and own_write == NULL
    else:
        transition.is_overwritten = True
    if own_write == NULL or (
        point.follows_reinsert and choose_alternative_action(machine, ActionKind.DELETED_ROW)
    ):
        return get_element(store, overwrite, 1)
    return row


@compiled
def _select_row(machine: Machine, point: Point) -> None:
    """Evaluate the key, and find the row that the statement sees."""
    transition, table = machine.transition, machine.model.tables[point.target]
    row_name = transition.row_name = evaluate_name(machine, CellKind.ROW, point.target, point.key)
    if not is_running(machine):
        return
    transition.is_hidden = transition.has_null_key = has_null_key(machine, row_name)
    transition.is_overwritten = False
    if transition.has_null_key:
        return
    if _is_inert(machine, point):
        transition.is_hidden = True
        if machine.model.monitor in (Monitor.RACE_FREEDOM, Monitor.SERIALIZATION):
            transition.row_name = resolve_name(machine, row_name, True)
        return
    transition.row_name = resolve_name(machine, row_name, table.is_written)
    assume_invariants(machine, transition.row_name)
    if point.is_lagging:
        transition.row = read_lagging_row(machine, transition.row_name)
        return
    if not table.is_written:
        transition.row = create_initial_row(machine, transition.row_name)
        return
    transition.row = _find_visible_row(machine, point)
    if not table.is_unique:
        transition.is_visible = True  # A commit of a newer row changes what the actor sees.


@compiled
def _choose_new_version(machine: Machine) -> None:
    """In MySQL, a write that has locked a row can make its latest commit visible to later reads."""
    store, attempt, row_name = machine.terms, machine.actor, machine.transition.row_name
    machine.transition.is_visible = True
    if (
        _holds_lock(machine)
        and _find_own_write(machine) == NULL
        and find_entry(store, attempt.overwrites, row_name) != NULL
        and choose_alternative_action(machine, ActionKind.NEW_VERSION)
    ):
        entry = make_pair(store, row_name, machine.transition.row)
        attempt.writes = put_entry(store, attempt.writes, entry)


@compiled
def _bind_outputs(machine: Machine, point: Point, is_match: bool) -> None:
    outputs = get_list(machine.model, point.outputs)
    for index in range(0, len(outputs), 2):
        output, value = outputs[index + 1], NULL
        if output == Output.MATCHED:
            value = make_boolean(is_match)
        elif output == Output.EXISTS and machine.transition.row != NULL:
            value = TRUE
        elif output >= 0:
            value = get_row_member(machine, output)
        machine.actor.registers[outputs[index]] = value


@compiled
def record_statement(machine: Machine, point: Point, is_match: bool, is_named: bool) -> None:
    """Tell the monitors of a statement. `is_named` is true if it takes a predicate lock."""
    store, attempt, transition = machine.terms, machine.actor, machine.transition
    if point.is_serializable and is_named:
        attempt.named_rows = add_member(store, attempt.named_rows, transition.row_name)
    if not machine.model.steps[point.step].is_bookkeeping:
        attempt.ran_statement |= transition.monitor == Monitor.ORDERING
        if transition.monitor == Monitor.SERIALIZATION:
            record_row_access(machine, point)
    if transition.monitor == Monitor.RACE_FREEDOM:
        record_race_statement(machine, point, is_match)


@compiled
def run_statement(machine: Machine, point: Point) -> None:
    """Run a statement, and commit at once if it is outside a transaction."""
    transition = machine.transition
    _select_row(machine, point)
    has_history = is_running(machine) and not _is_inert(machine, point)
    history = find_key_history(machine, point) if has_history else NULL
    transition.is_hidden |= choose_other_row(machine, point, history)
    is_monitored = is_claim_monitored(machine, point)
    is_late = is_monitored and is_late_claim(machine, point.step)
    is_match = is_running(machine) and _access_row(machine, point)
    transition.is_visible |= is_monitored
    if is_late and transition.status != Status.DISABLED:
        report_late_claim(machine, point.step)
    if not is_running(machine):
        return
    if not is_match:
        record_miss(machine, point)
    if history != NULL:
        store_key_history(machine, history, is_match)
    is_unique = machine.model.tables[point.target].is_unique
    if is_unique and _holds_lock(machine):
        # The lock protects all that the statement accessed, but for `expired()` and results.
        transition.is_visible = is_monitored or point.expired_count > 0 or point.result_parts != 0
    _bind_outputs(machine, point, is_match)
    if point.can_add_version:
        _choose_new_version(machine)
    is_named = point.kind != PointKind.INSERT and not transition.has_null_key
    record_statement(machine, point, is_match, is_named)
    if point.scope_tables == NONE:
        commit_transaction(machine, False)
