"""Whether the actor would have done otherwise with the current rows in place of those it read.

*Kept* cells are a set of (step of a read, position) that keep the value that was read.
"""

from retrycheck.search.kernel.enums import Status
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.races.visits import (
    Visit,
    find_visit,
    get_cell_value,
    get_visited_step,
)
from retrycheck.search.kernel.tables import NONE, get_list, is_listed
from retrycheck.search.kernel.terms import (
    FALSE,
    NULL,
    TRUE,
    add_member,
    get_element,
    get_elements,
    get_payload,
    make_number,
    make_pair,
)
from retrycheck.search.kernel.transitions.expressions import evaluate_visit
from retrycheck.search.kernel.transitions.transition import is_running
from retrycheck.search.kernel.values import are_equal
from retrycheck.search.native.primitives import compiled


@compiled
def _is_outdated(machine: Machine) -> bool:
    visits = get_elements(machine.terms, machine.actor.visits)
    for index in range(len(visits)):
        if get_element(machine.terms, visits[index], Visit.CURRENT_CELLS) != NULL:
            return True
    return False


@compiled
def _evaluate_again(machine: Machine, visit: int, node: int, is_current: bool) -> tuple[bool, int]:
    """Return whether the evaluation succeeds, and its value."""
    transition = machine.transition
    transition.uses_current_rows = is_current
    value = evaluate_visit(machine, visit, node)
    has_value, transition.status = is_running(machine), Status.RUNNING
    return has_value, value if has_value else NULL


@compiled
def _has_other_value(
    machine: Machine, visit: int, nodes: int, kept: int, is_condition: bool
) -> bool:
    """Return whether one of a list of `nodes` of a visited step has another value by now."""
    if visit == NULL or not is_running(machine) or not _is_outdated(machine):
        return False
    machine.transition.kept_cells, items = kept, get_list(machine.model, nodes)
    for index in range(len(items)):
        had_value, actual = _evaluate_again(machine, visit, items[index], False)
        has_value, current = _evaluate_again(machine, visit, items[index], True)
        if is_condition:
            if actual != current and are_equal(machine, actual, TRUE) != are_equal(
                machine, current, TRUE
            ):
                return True
        elif had_value != has_value or not are_equal(machine, actual, current):
            return True
    return False


@compiled
def is_new_row(machine: Machine, visit: int) -> bool:
    """Return whether the visit is that of an insert that did not meet a row to update."""
    step = machine.model.race_steps[get_visited_step(machine.terms, visit)]
    return step.is_append or (
        step.is_insert and get_element(machine.terms, visit, Visit.ROW) == NULL
    )


@compiled
def has_stale_values(machine: Machine, step_index: int) -> bool:
    """Case 1, for a matched write or for a publish or call that is work."""
    step, visit = machine.model.race_steps[step_index], find_visit(machine, step_index)
    nodes = (
        step.inserted_nodes if visit != NULL and is_new_row(machine, visit) else step.value_nodes
    )
    return _has_other_value(machine, visit, nodes, NULL, False)


@compiled
def has_stale_earlier_values(machine: Machine) -> bool:
    """Case 1, for each matched write, publish and call so far that is no bookkeeping."""
    visits = get_elements(machine.terms, machine.actor.visits)
    for index in range(len(visits)):
        step_index = get_visited_step(machine.terms, visits[index])
        is_match = get_element(machine.terms, visits[index], Visit.IS_TRUE) == TRUE
        if (
            machine.model.race_steps[step_index].is_working
            and (is_match or not machine.model.steps[step_index].is_write)
            and has_stale_values(machine, step_index)
        ):
            return True
    return False


@compiled
def _is_dependency(machine: Machine, work_index: int, step_index: int) -> bool:
    """Return whether the work is that step or depends on it. `NONE` depends on every step."""
    if work_index in (NONE, step_index):
        return True
    return is_listed(machine.model, machine.model.race_steps[work_index].dependencies, step_index)


@compiled
def _add_retested_cells(machine: Machine, kept: int, later: int, position: int, guard: int) -> int:
    """Add the cells of earlier reads that the visit `later` has tested at `position`."""
    store, tester = machine.terms, get_elements(machine.terms, later)
    tester_index, visits = get_visited_step(store, later), get_elements(store, machine.actor.visits)
    is_miss = machine.model.steps[tester_index].is_write and tester[Visit.IS_TRUE] == FALSE
    if is_miss and not machine.model.race_steps[tester_index].is_noticed:
        return kept
    test = machine.model.race_steps[tester_index].aggregate_number
    for index in range(len(visits)):
        read = get_elements(store, visits[index])
        if (
            read[Visit.STEP] < tester[Visit.STEP]
            and read[Visit.CURRENT_CELLS] != NULL
            and read[Visit.ROW_NAME] == tester[Visit.ROW_NAME]
            and machine.model.race_steps[get_payload(read[Visit.STEP])].aggregate_number == test
        ) and (
            tester_index != guard
            or are_equal(
                machine,
                get_cell_value(store, read[Visit.ROW], position),
                get_cell_value(store, tester[Visit.ROW], position),
            )
        ):
            kept = add_member(
                store, kept, make_pair(store, read[Visit.STEP], make_number(position))
            )
    return kept


@compiled
def _find_retested_cells(machine: Machine, work_index: int, guard: int) -> int:
    """The statement `guard` counts only where it has found the value that was read."""
    visits, kept = get_elements(machine.terms, machine.actor.visits), NULL
    for index in range(len(visits)):
        step_index = get_visited_step(machine.terms, visits[index])
        uses = get_list(machine.model, machine.model.race_steps[step_index].tested_cells)
        for item in range(0, len(uses) * _is_dependency(machine, work_index, step_index), 2):
            later = find_visit(machine, uses[item])
            if later != NULL and _is_dependency(machine, work_index, uses[item]):
                kept = _add_retested_cells(machine, kept, later, uses[item + 1], guard)
    return kept


@compiled
def has_stale_conditions(machine: Machine, work_index: int) -> bool:
    """Case 2, for a piece of work."""
    if not _is_outdated(machine):
        return False
    guard = NONE if machine.model.race_steps[work_index].is_insert else work_index
    kept = _find_retested_cells(machine, work_index, guard)
    visits = get_elements(machine.terms, machine.actor.visits)
    for index in range(len(visits)):
        step_index = get_visited_step(machine.terms, visits[index])
        step = machine.model.race_steps[step_index]
        if _is_dependency(machine, work_index, step_index) and (
            _has_other_value(machine, visits[index], step.key_nodes, kept, False)
            or _has_other_value(machine, visits[index], step.condition_nodes, kept, True)
        ):
            return True
    return False


@compiled
def has_stale_skip(machine: Machine, visit: int) -> bool:
    """Case 3, for an `if` that skipped work."""
    nodes = machine.model.race_steps[get_visited_step(machine.terms, visit)].condition_nodes
    return _has_other_value(machine, visit, nodes, _find_retested_cells(machine, NONE, NONE), True)
