"""How a transition reads and writes cells, makes choices and generates values.

Every read of the state goes through `_record_read`, so the memo knows all that a result depends on.
"""

from retrycheck.search.kernel.accessors import (
    counts_copies,
    counts_first_start,
    get_acting_input,
    get_operation,
    get_table,
    has_alternatives,
    has_relaxed_deliveries,
    is_pooled,
    is_start_observed,
)
from retrycheck.search.kernel.cells import (
    TARGET_ELEMENT,
    CellKind,
    find_cell,
    find_cell_of,
    get_item,
)
from retrycheck.search.kernel.enums import ActionKind, Claim, Delivery, Status
from retrycheck.search.kernel.initial_rows import create_initial_row
from retrycheck.search.kernel.machine import Attempt, Input, Machine, StepMark
from retrycheck.search.kernel.points import PointKind, ReplyKind
from retrycheck.search.kernel.stacks import push_word
from retrycheck.search.kernel.tables import (
    MAX_INPUT_COUNT,
    NONE,
    Violation,
)
from retrycheck.search.kernel.terms import (
    FALSE,
    NULL,
    TRUE,
    Tag,
    TermKind,
    TermStore,
    add_member,
    append_element,
    find_entry,
    get_element,
    get_elements,
    get_payload,
    get_tag,
    get_term,
    has_generated,
    has_member,
    make_boolean,
    make_number,
    make_pair,
    make_triple,
    make_value,
    pop_term,
    push_operand,
    unite_sets,
)
from retrycheck.search.kernel.transitions.attempts import load_attempt
from retrycheck.search.kernel.words import has_bit
from retrycheck.search.native.primitives import Abort, abort, compiled, inlined

_MAX_SERIAL = 62


@compiled
def _record_read(machine: Machine, question: int, answer: int) -> None:
    """A question is the index of a cell, or a negative one that `derive_answer` answers."""
    reads = machine.transition.reads
    for index in range(0, reads.count, 2):
        if reads.words[index] == question:
            return
    push_word(reads, question)
    push_word(reads, answer)


@compiled
def peek_cell(machine: Machine, cell_index: int) -> int:
    """Return the value of a cell, for a caller that may read it later without losing a finding."""
    writes = machine.transition.writes
    for index in range(0, writes.count, 2):
        if writes.words[index] == cell_index:
            return writes.words[index + 1]
    code = machine.dictionary.codes[cell_index]
    _record_read(machine, cell_index, code)
    return get_item(machine.dictionary, cell_index, code).value


@compiled
def read_cell(machine: Machine, cell_index: int) -> int:
    machine.transition.is_visible = True
    return peek_cell(machine, cell_index)


@compiled
def read_number(machine: Machine, cell_index: int) -> int:
    return get_payload(read_cell(machine, cell_index))


@compiled
def read_summary(machine: Machine, cell_index: int) -> int:
    """Return the `Presence` flags of a summary cell, whose code is its value."""
    flags = machine.dictionary.codes[cell_index]
    _record_read(machine, cell_index, flags)
    return flags


@compiled
def has_running_attempt(machine: Machine, input_index: int) -> bool:
    """The moves of the actor then depend on all slots, so only rare steps should ask this."""
    dictionary, has_attempt = machine.dictionary, False
    for slot in range(dictionary.slot_count):
        code = dictionary.codes[slot]
        _record_read(machine, slot, code)
        has_attempt |= code != 0 and dictionary.attempts[code].input_index == input_index
    return has_attempt


@compiled
def is_retained(machine: Machine, name: int) -> bool:
    for input_index in range(machine.scenario.input_count):
        names = read_cell(machine, find_input_cell(machine, CellKind.RETAINED, input_index))
        if has_member(machine.terms, names, name):
            return True
    return False


@compiled
def has_table_expired(machine: Machine, row_name: int) -> bool:
    """Return whether the initial rows of the table of `row_name` have vanished."""
    if not get_table(machine, row_name).is_expiring:
        return False
    table = get_element(machine.terms, row_name, TARGET_ELEMENT)
    return (
        read_cell(machine, find_cell_of(machine.dictionary, CellKind.EXPIRED_TABLE, table)) == TRUE
    )


@compiled
def read_committed_row(machine: Machine, row_name: int) -> int:
    stored = read_cell(machine, find_cell(machine.dictionary, row_name))
    if has_table_expired(machine, row_name) and not is_retained(machine, row_name):
        return NULL
    if stored == NULL:
        return create_initial_row(machine, row_name)
    return NULL if stored == FALSE else stored


@compiled
def write_cell(machine: Machine, cell_index: int, value: int) -> None:
    machine.transition.is_visible = True
    if machine.transition.awaits_effect and peek_cell(machine, cell_index) != value:
        machine.transition.awaits_effect = False
    writes = machine.transition.writes
    for index in range(0, writes.count, 2):
        if writes.words[index] == cell_index:
            writes.words[index + 1] = value
            return
    push_word(writes, cell_index)
    push_word(writes, value)


@compiled
def read_global_cell(machine: Machine, kind: CellKind) -> int:
    return read_cell(machine, find_cell_of(machine.dictionary, kind, NULL))


@compiled
def write_global_cell(machine: Machine, kind: CellKind, value: int) -> None:
    write_cell(machine, find_cell_of(machine.dictionary, kind, NULL), value)


@compiled
def emit_event(machine: Machine, kind: int, subject: int) -> None:
    """Announce a change of the other running attempts, which `transitions.events` applies."""
    machine.transition.is_visible, machine.transition.awaits_effect = True, False
    # Its result can depend on which inputs there are.
    event = make_triple(machine.terms, make_number(kind), subject, machine.scenario.bound_arisen)
    push_word(machine.transition.events, event)


@compiled
def record_cell_access(machine: Machine, cell_index: int, is_change: bool) -> None:
    """Extend the footprint of the acting input, or if inputs can arise, of the whole component."""
    cell, inputs = machine.dictionary.cells[cell_index], 1 << machine.actor.input_index
    if machine.model.has_consumers:
        inputs = machine.scenario.active_roots
    cell.accessing_inputs |= inputs
    cell.changing_inputs |= is_change * inputs


@compiled
def record_row_conflict(machine: Machine, row_name: int) -> None:
    """The step affects the attempts that name the row, even if its cell keeps its value."""
    record_cell_access(machine, find_cell(machine.dictionary, row_name), True)


@compiled
def find_input_cell(machine: Machine, kind: CellKind, input_index: int) -> int:
    return find_cell_of(machine.dictionary, kind, make_value(Tag.INPUT, input_index))


@compiled
def read_copy_count(machine: Machine, input_index: int) -> int:
    return read_number(machine, find_input_cell(machine, CellKind.COPIES, input_index))


@compiled
def write_copy_count(machine: Machine, input_index: int, copy_count: int) -> None:
    cell_index = find_input_cell(machine, CellKind.COPIES, input_index)
    write_cell(machine, cell_index, make_number(copy_count))


@compiled
def settle_input(machine: Machine, added_flags: int) -> None:
    """Acknowledge or drop the acting input, or one of its copies."""
    input_index, cell_index = machine.actor.input_index, get_acting_input(machine).delivery_cell
    flags = read_number(machine, cell_index)
    if counts_copies(machine, input_index) and read_copy_count(machine, input_index) > 0:
        write_copy_count(machine, input_index, read_copy_count(machine, input_index) - 1)
        write_cell(machine, cell_index, make_number(flags & ~Delivery.IS_STARTED))
    else:
        write_cell(machine, cell_index, make_number(flags | Delivery.IS_SETTLED | added_flags))


@compiled
def forget_start(machine: Machine, input_index: int) -> None:
    """Once faults have stopped, a relaxed root's first start matters only while it can wait."""
    if input_index < machine.scenario.root_count and has_relaxed_deliveries(machine, input_index):
        cell_index = machine.scenario.inputs[input_index].delivery_cell
        flags = read_number(machine, cell_index)
        if flags & Delivery.IS_SETTLED or not is_start_observed(
            get_operation(machine, input_index)
        ):
            write_cell(machine, cell_index, make_number(flags & ~Delivery.IS_STARTED))


@compiled
def have_faults_stopped(machine: Machine) -> bool:
    """Faults stop only while no attempt runs, so this is constant during an attempt."""
    if not machine.model.has_recovery or machine.scenario.is_baseline:
        return False
    return peek_cell(machine, machine.scenario.phase_cell) == TRUE


@inlined
def _get_fault_limit(machine: Machine) -> int:
    return machine.scenario.fault_limit - machine.scenario.withheld_fault_count


@compiled
def has_spent_faults(machine: Machine) -> bool:
    """Return whether a composed search would exclude a further fault."""
    return machine.model.is_composed and get_payload(
        peek_cell(machine, machine.scenario.fault_cell)
    ) >= _get_fault_limit(machine)


@compiled
def choose_alternative(machine: Machine, count: int) -> int:
    """Return a number below `count`. The actor runs again until every path has been taken."""
    if count == 1:
        return 0
    transition = machine.transition
    index = 2 * transition.choice_index
    transition.choice_index += 1
    if index == transition.choices.count:
        push_word(transition.choices, 0)
        push_word(transition.choices, count)
    return transition.choices.words[index]


@compiled
def select_next_path(machine: Machine) -> bool:
    """Advance the choices like an odometer, and return whether a path is left."""
    choices = machine.transition.choices
    while choices.count > 0:
        choices.words[choices.count - 2] += 1
        if choices.words[choices.count - 2] < choices.words[choices.count - 1]:
            return True
        choices.count -= 2
    return False


@compiled
def choose_alternative_action(machine: Machine, kind: ActionKind) -> bool:
    """Return whether this path takes `kind`, which only some real systems do, instead of `step`."""
    transition = machine.transition
    is_offered = transition.action_kind == ActionKind.STEP and has_alternatives(machine)
    if is_offered and choose_alternative(machine, 2) == 1:
        transition.action_kind = kind
        return True
    return False


@compiled
def _is_charged(machine: Machine, kind: int) -> bool:
    """The end of a lost call is no further fault, nor is a drop after a failed attempt."""
    if kind == ActionKind.RESEND and machine.actor.awaited_input != NONE:
        cell_index = find_input_cell(machine, CellKind.REPLY, machine.actor.awaited_input)
        return read_cell(machine, cell_index) != FALSE  # It is a retry if the callee has failed.
    if kind in (ActionKind.TIMEOUT, ActionKind.RESEND, ActionKind.CRASH):
        point = machine.model.points[machine.actor.point]
        return point.kind != PointKind.REPLY or point.reply_kind != ReplyKind.LOST
    if kind == ActionKind.DROP:
        flags = read_number(machine, get_acting_input(machine).delivery_cell)
        return not flags & Delivery.IS_STARTED
    return ActionKind.REDELIVER <= kind <= ActionKind.LATE or (
        ActionKind.EXPIRE <= kind <= ActionKind.LAG
    )


@compiled
def record_indexed_action(machine: Machine, kind: int, choice: int, index: int) -> None:
    if machine.model.is_composed and not is_pooled(machine) and _is_charged(machine, kind):
        scenario = machine.scenario
        fault_count = read_number(machine, scenario.fault_cell) + 1
        machine.transition.is_excluded |= fault_count > _get_fault_limit(machine)
        write_cell(machine, scenario.fault_cell, make_number(fault_count))
    push_word(machine.transition.actions, kind)
    push_word(machine.transition.actions, choice)
    push_word(machine.transition.actions, index)


@compiled
def record_action(machine: Machine, kind: int, choice: int) -> None:
    record_indexed_action(machine, kind, choice, NONE)


@compiled
def is_running(machine: Machine) -> bool:
    return machine.transition.status == Status.RUNNING


@compiled
def set_status(machine: Machine, status: Status) -> None:
    """Keep the first reason for which the step did not go on."""
    if is_running(machine):
        machine.transition.status = status


@compiled
def wait_for_holder(machine: Machine, name: int) -> None:
    """Disable the action until the attempt that holds the row or lock `name` releases it."""
    if machine.transition.action_kind == ActionKind.STEP:
        machine.transition.awaited_name = name
    set_status(machine, Status.DISABLED)


@compiled
def report_violation(machine: Machine, kind: Violation, closed_violations: int) -> None:
    """An execution continues past a violation whose finding is closed."""
    if not has_bit(closed_violations, kind):
        machine.transition.is_violation = True


@compiled
def add_entry(machine: Machine, owner: Input, entry: int) -> None:
    entries = read_cell(machine, owner.history_cell)
    write_cell(machine, owner.history_cell, add_member(machine.terms, entries, make_number(entry)))


@compiled
def defer_effect(machine: Machine, step_index: int, is_change: int, message: int) -> None:
    effect = make_triple(machine.terms, make_number(step_index), is_change, message)
    machine.actor.effects = append_element(machine.terms, machine.actor.effects, effect)


@compiled
def restart_failure_counts(machine: Machine) -> None:
    """Count failures, and the movement of counters, from now on."""
    scenario = machine.scenario
    for index in range(scenario.input_count):
        cell_index = scenario.inputs[index].delivery_cell
        flags = read_number(machine, cell_index) % Delivery.ONE_FAILURE
        write_cell(machine, cell_index, make_number(flags))
    if machine.model.has_counter_limits:
        write_cell(machine, find_cell_of(machine.dictionary, CellKind.COUNTER_ROWS, NULL), NULL)


@compiled
def get_retry_limit(machine: Machine) -> int:
    """The retries of the actor include its redeliveries, if those are relaxed."""
    model, operation = machine.model, get_operation(machine, machine.actor.input_index)
    can_redeliver = operation.can_redeliver_running or operation.can_redeliver_settled
    is_merged = can_redeliver and has_relaxed_deliveries(machine, machine.actor.input_index)
    limit = model.retry_limit + is_merged * model.redelivery_limit
    return limit + counts_first_start(machine, machine.actor.input_index)


@inlined
def get_attempt_limit(machine: Machine) -> int:
    """Return the most attempts of a root or of a poller's input until faults stop."""
    return 1 + machine.model.retry_limit + machine.model.redelivery_limit


@compiled
def spend_budgets(machine: Machine, owner: Input) -> None:
    write_cell(machine, owner.retry_cell, make_number(machine.model.retry_limit))
    write_cell(machine, owner.redelivery_cell, make_number(machine.model.redelivery_limit))


@compiled
def mark_step(machine: Machine, step_index: int, mark: StepMark) -> None:
    scenario = machine.scenario
    is_peer = scenario.inputs[machine.actor.input_index].class_index == NONE
    is_searched = not (scenario.is_baseline or machine.transition.is_excluded)
    if is_searched and not (is_peer and mark == StepMark.REPEATED):
        machine.transition.marked_step = step_index
        machine.transition.earlier_marks = scenario.step_marks[step_index]
        scenario.step_marks[step_index] |= mark


@compiled
def _collect_serials(store: TermStore, value: int, input_value: int, site_value: int) -> int:
    """Return the bit mask of the serials of one input and site that occur in `value`."""
    if not has_generated(store, value):
        return 0
    elements = get_elements(store, value)
    if get_term(store, value).kind == TermKind.GENERATED:
        is_match = elements[0] == input_value and elements[1] == site_value
        serial = get_payload(elements[2])
        return 1 << serial if is_match and serial <= _MAX_SERIAL else 0
    serials = 0
    for index in range(len(elements)):
        serials |= _collect_serials(store, elements[index], input_value, site_value)
    return serials


@compiled
def _find_unused_serial(machine: Machine, source: int) -> int:
    """Return the smallest serial that the current state does not use for an input and a site.

    `source` is the site times `MAX_INPUT_COUNT`, plus the index of the input.
    """
    dictionary, serials = machine.dictionary, 0
    input_value = make_value(Tag.INPUT, source % MAX_INPUT_COUNT)
    site_value = make_number(source // MAX_INPUT_COUNT)
    for cell_index in range(dictionary.cell_count):
        code = dictionary.codes[cell_index]
        if cell_index < machine.dictionary.slot_count:
            term = dictionary.attempts[code].term
        elif code < dictionary.cells[cell_index].item_count:
            term = get_item(dictionary, cell_index, code).term
        else:
            term = NULL  # A summary cell.
        serials |= _collect_serials(machine.terms, term, input_value, site_value)
    for index in range(dictionary.generated_values.count):
        if has_bit(dictionary.pooled_values, index):
            value = dictionary.generated_values.words[index]
            serials |= _collect_serials(machine.terms, value, input_value, site_value)
    serial = 0
    while has_bit(serials, serial):
        serial += 1
    if is_pooled(machine) and serial > get_attempt_limit(machine):
        abort(Abort.IMPRECISE)  # Without budgets, the serials could grow forever.
    if serial == _MAX_SERIAL:
        abort(Abort.STATE_TOO_WIDE)
    return serial


@inlined
def _find_claim(machine: Machine, row_name: int) -> int:
    dictionary = machine.dictionary
    for slot in range(machine.dictionary.slot_count):
        attempt = dictionary.attempts[dictionary.codes[slot]]
        if has_member(machine.terms, attempt.row_locks, row_name):
            is_written = find_entry(machine.terms, attempt.writes, row_name) != NULL
            return Claim.WRITTEN if is_written else Claim.LOCKED
    return Claim.FREE


@compiled
def _has_overlap(machine: Machine, attempt: Attempt, row_name: int, is_append: bool) -> bool:
    store = machine.terms
    if is_append:
        is_written = find_entry(store, attempt.writes, row_name) != NULL
        return is_written or has_member(store, attempt.row_locks, row_name)
    return has_member(
        store, unite_sets(store, attempt.appended_rows, attempt.newest_appends), row_name
    )


@compiled
def _count_slot_overlaps(machine: Machine, row_name: int, is_append: bool) -> int:
    count = 0
    for slot in range(machine.dictionary.slot_count):
        if machine.dictionary.codes[slot] != 0:
            load_attempt(machine, machine.listener, machine.dictionary.codes[slot])
            count += _has_overlap(machine, machine.listener, row_name, is_append)
    return count


@compiled
def derive_answer(machine: Machine, question: int) -> int:
    """Answer a question that no cell stores.

    `~question` is a source of serials, the name of a row, or the arguments of `count_overlaps`.
    """
    if get_tag(~question) != Tag.TERM:
        return _find_unused_serial(machine, get_payload(~question))
    elements = get_elements(machine.terms, ~question)
    if get_tag(elements[0]) == Tag.TERM:
        return _count_slot_overlaps(machine, elements[0], elements[1] == TRUE)
    return _find_claim(machine, ~question)


@compiled
def count_overlaps(machine: Machine, row_name: int, is_append: bool) -> int:
    """Count the other open transactions that have appended to a key, or with `is_append` hold it.

    Each statement on such a key is visible, so the actor's slot shows what it has done to the key.
    """
    question = ~make_pair(machine.terms, row_name, make_boolean(is_append))
    count = derive_answer(machine, question)
    _record_read(machine, question, count)
    return count - _has_overlap(machine, machine.actor, row_name, is_append)


@compiled
def read_claim(machine: Machine, row_name: int) -> int:
    """Return the `Claim` on a row that the actor has not locked.

    The slots show the actor as it was before its block, which is harmless: a step that releases a
    row lock is visible, so no statement follows it in the block.
    """
    machine.transition.is_visible = True
    claim = derive_answer(machine, ~row_name)
    _record_read(machine, ~row_name, claim)
    return claim


@compiled
def draw_serial(machine: Machine, site: int) -> int:
    question = ~make_number(site * MAX_INPUT_COUNT + machine.actor.input_index)
    serial = derive_answer(machine, question)
    _record_read(machine, question, serial)
    return serial


@compiled
def generate_value(machine: Machine, site: int) -> int:
    serial = draw_serial(machine, site)
    push_operand(machine.terms, make_value(Tag.INPUT, machine.actor.input_index))
    push_operand(machine.terms, make_number(site))
    push_operand(machine.terms, make_number(serial))
    push_operand(machine.terms, NULL)
    value = pop_term(machine.terms, TermKind.GENERATED, 4)
    if is_pooled(machine):
        push_word(machine.transition.own_values, value)
    return value
