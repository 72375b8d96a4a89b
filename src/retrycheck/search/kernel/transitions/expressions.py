"""The evaluation of expressions. After a failure, results are meaningless and have no effect."""

from typing import assert_never

from retrycheck.search.kernel.accessors import get_input_field, get_table
from retrycheck.search.kernel.cells import KEY_ELEMENT
from retrycheck.search.kernel.enums import Status
from retrycheck.search.kernel.initial_rows import (
    create_group_row,
    create_group_totals,
    find_grouped_row,
    make_hidden_entry,
)
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import BinaryOperator, Node, NodeKind, Output, Source
from retrycheck.search.kernel.races.visits import (
    EXISTENCE,
    Visit,
    find_visit,
    get_past_cell,
    get_past_rows,
    get_visited_step,
    make_visit,
)
from retrycheck.search.kernel.tables import NONE, Step, get_list
from retrycheck.search.kernel.terms import (
    NULL,
    ONE,
    TRUE,
    ZERO,
    Tag,
    TermKind,
    get_element,
    get_elements,
    get_payload,
    has_generated,
    make_boolean,
    make_number,
    make_value,
    pop_term,
    push_elements,
    push_operand,
    remove_member,
)
from retrycheck.search.kernel.transitions.observations import record_observation
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    generate_value,
    have_faults_stopped,
    is_running,
    set_status,
)
from retrycheck.search.kernel.values import (
    add_values,
    are_equal,
    erase_value,
    has_null_key,
    is_at_most,
    is_integer,
    precedes_string,
    resolve_name,
)
from retrycheck.search.kernel.words import has_bit
from retrycheck.search.native.primitives import Abort, abort, compiled, convert_to_enum


@compiled
def get_row_member(machine: Machine, index: int) -> int:
    """Return a key column or column of the row that the current statement sees."""
    transition = machine.transition
    if transition.row == NULL or index == NONE:
        return NULL
    name = get_elements(machine.terms, transition.row_name)
    key_length = get_table(machine, transition.row_name).key_length
    if index < key_length:
        return name[KEY_ELEMENT + index]
    return get_element(machine.terms, transition.row, index - key_length)


@compiled
def _evaluate_expired(machine: Machine, node: Node) -> int:
    transition = machine.transition
    if transition.past_visit != NULL:
        transition.expired_count += 1
        return make_boolean(has_bit(transition.expired_bits, transition.expired_count - 1))
    is_expired = have_faults_stopped(machine) or choose_alternative(machine, 2) == 1
    transition.expired_bits |= is_expired << transition.expired_count
    transition.expired_count += 1
    record_observation(machine, node.right if is_expired else node.left)
    return make_boolean(is_expired)


@compiled
def _has_null(machine: Machine, left: int, right: int) -> bool:
    return are_equal(machine, left, NULL) or are_equal(machine, right, NULL)


@compiled
def _are_integers(machine: Machine, left: int, right: int) -> bool:
    """Return false if one is `null`. Any other value that is no integer aborts the search."""
    if _has_null(machine, left, right):
        return False
    if not is_integer(machine, left) or not is_integer(machine, right):
        abort(Abort.NOT_AN_INTEGER)
    return True


@compiled
def _apply_operator(machine: Machine, operator: BinaryOperator, left: int, right: int) -> int:
    match operator:
        case BinaryOperator.EQUAL:
            return make_boolean(are_equal(machine, left, right))
        case BinaryOperator.NOT_EQUAL:
            return make_boolean(not are_equal(machine, left, right))
        case BinaryOperator.LESS:
            is_ordered = _are_integers(machine, left, right)
            return make_boolean(is_ordered and not is_at_most(machine, right, left))
        case BinaryOperator.LESS_OR_EQUAL:
            is_ordered = _are_integers(machine, left, right)
            return make_boolean(is_ordered and is_at_most(machine, left, right))
        case BinaryOperator.GREATER:
            return _apply_operator(machine, BinaryOperator.LESS, right, left)
        case BinaryOperator.GREATER_OR_EQUAL:
            return _apply_operator(machine, BinaryOperator.LESS_OR_EQUAL, right, left)
        case BinaryOperator.STRING_LESS:
            is_ordered = not _has_null(machine, left, right)
            return make_boolean(is_ordered and precedes_string(machine, left, right))
        case BinaryOperator.STRING_LESS_OR_EQUAL:
            is_ordered = not _has_null(machine, left, right)
            return make_boolean(is_ordered and not precedes_string(machine, right, left))
        case BinaryOperator.STRING_GREATER:
            return _apply_operator(machine, BinaryOperator.STRING_LESS, right, left)
        case BinaryOperator.STRING_GREATER_OR_EQUAL:
            return _apply_operator(machine, BinaryOperator.STRING_LESS_OR_EQUAL, right, left)
        case BinaryOperator.ADD | BinaryOperator.SUBTRACT:
            if _are_integers(machine, left, right):
                return add_values(machine, left, right, 1 if operator == BinaryOperator.ADD else -1)
            set_status(machine, Status.FAILED)
            return NULL
    return assert_never(operator)


@compiled
def evaluate_visit(machine: Machine, visit: int, node_index: int) -> int:
    """Evaluate a node of an executed step again, with the row and `expired()` that it saw."""
    transition, elements = machine.transition, get_elements(machine.terms, visit)
    outer_visit, row_name, row = transition.past_visit, transition.row_name, transition.row
    expired_bits, expired_count = transition.expired_bits, transition.expired_count
    transition.past_visit, transition.row_name = visit, elements[Visit.ROW_NAME]
    transition.row, transition.expired_count = elements[Visit.ROW], 0
    transition.expired_bits = get_payload(elements[Visit.EXPIRED_BITS])
    value = evaluate_node(machine, node_index)
    transition.past_visit, transition.row_name, transition.row = outer_visit, row_name, row
    transition.expired_bits, transition.expired_count = expired_bits, expired_count
    return value


@compiled
def _measure_row(machine: Machine, step: Step, row_name: int, row: int) -> tuple[int, int]:
    """Return what a row adds to the count and to the sum of a prefix read."""
    transition, count, addend = machine.transition, ZERO, ZERO
    outer_name, outer_row = transition.row_name, transition.row
    transition.row_name, transition.row = row_name, row
    if row != NULL and evaluate_condition(machine, step.condition):
        value = ZERO if step.summand == NONE else evaluate_node(machine, step.summand)
        count, addend = ONE, value if _are_integers(machine, value, ZERO) else ZERO
    transition.row_name, transition.row = outer_name, outer_row
    return count, addend


@compiled
def _make_group_name(machine: Machine, step: Step, prefix: int) -> int:
    """No initial row tells generated values apart, nor the ways in which a parameter fails."""
    nodes, status = get_list(machine.model, step.parameters), machine.transition.status
    length = push_elements(machine.terms, prefix)
    for index in range(len(nodes)):
        value = evaluate_node(machine, nodes[index])
        is_opaque = not is_running(machine) or has_generated(machine.terms, value)
        push_operand(machine.terms, make_number(1) if is_opaque else value)
        machine.transition.status = status
    return resolve_name(machine, pop_term(machine.terms, TermKind.TUPLE, length + len(nodes)), True)


@compiled
def _assume_at_most(machine: Machine, left: int, right: int) -> None:
    if not is_at_most(machine, left, right):
        abort(Abort.EXCLUDED_ROW)


@compiled
def _measure_group(
    machine: Machine, step: Step, prefix: int, name: int, group: int
) -> tuple[int, int]:
    """Return the count and the sum of a group. A leaf in which it cannot exist has no scenario."""
    count, rest = create_group_totals(machine, name, group)
    if is_at_most(machine, count, ZERO):
        return ZERO, ZERO
    row_name, row = create_group_row(machine, name, group, prefix)
    assume_row_invariants(machine, row_name, row)
    row_count, addend = _measure_row(machine, step, row_name, row)
    if row_count == ZERO:
        if is_running(machine) and not get_table(machine, prefix).shares_groups:
            abort(Abort.EXCLUDED_ROW)
        return ZERO, ZERO
    if step.summand == NONE or is_at_most(machine, count, ONE):
        return count, addend
    rest_count = add_values(machine, count, ONE, -1)
    if step.minimum_addend != NULL:
        minimum = add_values(machine, ZERO, rest_count, get_payload(step.minimum_addend))
        _assume_at_most(machine, minimum, rest)
    if step.maximum_addend != NULL:
        maximum = add_values(machine, ZERO, rest_count, get_payload(step.maximum_addend))
        _assume_at_most(machine, rest, maximum)
    return count, add_values(machine, addend, rest, 1)


@compiled
def _add_totals(
    machine: Machine, totals: tuple[int, int], others: tuple[int, int], sign: int
) -> tuple[int, int]:
    count = add_values(machine, totals[0], others[0], sign)
    return count, add_values(machine, totals[1], others[1], sign)


@compiled
def aggregate_rows(machine: Machine, step_index: int, prefix: int, rows: int, member: int) -> int:
    """Return an `Output` of a prefix read, over a set of (name, row) and over the groups.

    An entry with a third element is one more row of its name.
    """
    store, step, totals = machine.terms, machine.model.steps[step_index], (ZERO, ZERO)
    listed_rows = remove_member(store, rows, make_hidden_entry(machine))
    if listed_rows == rows and not (has_generated(store, prefix) or has_null_key(machine, prefix)):
        name = _make_group_name(machine, step, prefix)
        for group in range(step.first_group, step.first_group + step.group_count):
            totals = _add_totals(
                machine, totals, _measure_group(machine, step, prefix, name, group), 1
            )
    entries, group_count = get_elements(store, listed_rows), totals[0]
    for index in range(len(entries)):
        row_name = get_element(store, entries[index], 0)
        grouped = _measure_row(machine, step, row_name, find_grouped_row(machine, rows, row_name))
        if len(get_elements(store, entries[index])) == 2:
            totals = _add_totals(machine, totals, grouped, -1)
    if totals[0] != group_count and is_running(machine):
        _assume_at_most(machine, ZERO, totals[0])
    for index in range(len(entries)):
        entry = get_elements(store, entries[index])
        totals = _add_totals(machine, totals, _measure_row(machine, step, entry[0], entry[1]), 1)
    if member == Output.EXISTS:
        return NULL if is_at_most(machine, totals[0], ZERO) else TRUE
    return NULL if member == Output.NOTHING else totals[1 if member == Output.SUM else 0]


@compiled
def _read_source(machine: Machine, visit: int, source: Source, operand: int) -> int:
    exists = (
        Source.EXISTENCE <= source <= Source.COLUMN
        and get_past_cell(machine, visit, EXISTENCE) != NULL
    )
    match source:
        case Source.LET:
            return evaluate_visit(machine, visit, operand)
        case Source.EXISTENCE:
            return TRUE if exists else NULL
        case Source.KEY:
            row_name = get_element(machine.terms, visit, Visit.ROW_NAME)
            return get_element(machine.terms, row_name, KEY_ELEMENT + operand) if exists else NULL
        case Source.COLUMN:
            return get_past_cell(machine, visit, operand) if exists else NULL
        case Source.AGGREGATE:
            prefix = get_element(machine.terms, visit, Visit.ROW_NAME)
            step_index, rows = get_visited_step(machine.terms, visit), get_past_rows(machine, visit)
            return aggregate_rows(machine, step_index, prefix, rows, operand)
        case Source.NOTHING:
            return NULL
    return assert_never(source)


@compiled
def _read_past_variable(machine: Machine, sources: int, register_value: int) -> int:
    """Return the value from the first visited step in the list `sources`, if there is one."""
    items = get_list(machine.model, sources)
    for index in range(0, len(items), 3):
        visit = find_visit(machine, items[index])
        if visit != NULL:
            source = convert_to_enum(Source, items[index + 1])
            return _read_source(machine, visit, source, items[index + 2])
    return register_value


@compiled
def evaluate_node(machine: Machine, node_index: int) -> int:
    node = machine.model.nodes[node_index]
    kind = node.kind
    if not is_running(machine):
        return NULL
    match kind:
        case NodeKind.CONSTANT:
            return node.left
        case NodeKind.INPUT_FIELD:
            value = get_input_field(machine, node.left)
            is_past = machine.transition.past_visit != NULL
            return _read_past_variable(machine, node.right, value) if is_past else value
        case NodeKind.ROW_COLUMN:
            return get_row_member(machine, node.left)
        case NodeKind.REGISTER | NodeKind.EXISTS:
            value = NULL if node.left == NONE else machine.actor.registers[node.left]
            if machine.transition.past_visit != NULL:
                value = _read_past_variable(machine, node.right, value)
            return make_boolean(value != NULL) if kind == NodeKind.EXISTS else value
        case NodeKind.FRESH:
            if machine.transition.past_visit != NULL:  # It is the same whatever the rows hold.
                return pop_term(machine.terms, TermKind.GENERATED, 0)
            return generate_value(machine, node.left)
        case NodeKind.EXPIRED:
            return _evaluate_expired(machine, node)
        case NodeKind.NOT:
            return make_boolean(not evaluate_condition(machine, node.left))
        case NodeKind.ERASE:
            return erase_value(machine, evaluate_node(machine, node.left))
        case NodeKind.AND | NodeKind.OR:
            is_true = evaluate_condition(machine, node.left)
            if is_true == (kind == NodeKind.AND):
                is_true = evaluate_condition(machine, node.right)
            return make_boolean(is_true)
        case NodeKind.BINARY:
            left, right = evaluate_node(machine, node.left), evaluate_node(machine, node.right)
            if not is_running(machine):
                return NULL
            return _apply_operator(machine, node.operator, left, right)
    return assert_never(kind)


@compiled
def evaluate_condition(machine: Machine, node_index: int) -> bool:
    """Return whether the condition is absent or true."""
    return node_index == NONE or are_equal(machine, evaluate_node(machine, node_index), TRUE)


@compiled
def evaluate_tuple(machine: Machine, node_list: int, prefix_length: int) -> int:
    """Return the tuple of the last `prefix_length` operands and the values of a list of nodes."""
    nodes = get_list(machine.model, node_list)
    for index in range(len(nodes)):
        push_operand(machine.terms, evaluate_node(machine, nodes[index]))
    return pop_term(machine.terms, TermKind.TUPLE, prefix_length + len(nodes))


@compiled
def evaluate_name(machine: Machine, kind: int, target: int, node_list: int) -> int:
    """Return the name of a cell: its `CellKind`, a target, and the values of a list of nodes."""
    push_operand(machine.terms, make_value(Tag.NUMBER, kind))
    push_operand(machine.terms, make_value(Tag.NUMBER, target))
    return evaluate_tuple(machine, node_list, KEY_ELEMENT)


@compiled
def holds_for_row(machine: Machine, node_index: int, row_name: int, row: int) -> bool:
    """Evaluate a condition of no step, with `expired()` true. Arithmetic on `null` fails it."""
    transition, status = machine.transition, machine.transition.status
    transition.status = Status.RUNNING
    value = evaluate_visit(
        machine, make_visit(machine.terms, 0, row_name, row, False, -1), node_index
    )
    has_value, transition.status = is_running(machine), status
    return has_value and are_equal(machine, value, TRUE)


@compiled
def assume_row_invariants(machine: Machine, row_name: int, row: int) -> None:
    """Under any goal, a leaf in which an initial row fails `invariant` has no scenario."""
    conditions = get_list(machine.model, get_table(machine, row_name).invariants)
    for index in range(len(conditions)):
        if not holds_for_row(machine, conditions[index], row_name, row):
            abort(Abort.EXCLUDED_ROW)
