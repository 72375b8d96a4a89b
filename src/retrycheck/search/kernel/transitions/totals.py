"""Totals, each with one count for each label, and their comparison with those of the baseline."""

from retrycheck.search.kernel.continuations.lineage import are_linked, find_descendant_classes
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.stacks import extend_stack, push_word
from retrycheck.search.kernel.tables import (
    CHECKED_OPERATION,
    NONE,
    REJECTION_ENTRY,
    Call,
    Violation,
    get_list,
)
from retrycheck.search.kernel.terms import (
    NULL,
    TermKind,
    add_member,
    get_element,
    get_elements,
    get_payload,
    has_member,
    make_number,
    pop_term,
    push_operand,
    unite_sets,
)
from retrycheck.search.kernel.transitions.observations import read_history
from retrycheck.search.kernel.words import fill_words, has_bit
from retrycheck.search.native.primitives import compiled, get_slice, inlined
from retrycheck.search.native.records import Vector


@compiled
def _count_total(machine: Machine, inputs: int) -> Vector:
    """Return the total of some inputs. The counts are numbers, so they compare like their words."""
    model, scenario = machine.model, machine.scenario
    counts = get_slice(scenario.counts, 0, model.label_count + scenario.input_capacity)
    fill_words(counts, len(counts), 0)
    for index in range(scenario.input_count):
        has_entries = (
            scenario.inputs[index].class_index == index or scenario.inputs[index].shares_row
        )
        if has_entries and has_bit(inputs & ~scenario.uncounted_inputs, index):
            history = read_history(machine, index)
            entries = get_elements(machine.terms, history)
            for item in range(len(entries)):
                entry = get_payload(entries[item])
                if entry == REJECTION_ENTRY:
                    counts[model.label_count + index] += make_number(1)
                elif model.entries[entry].label != NONE:
                    counts[model.entries[entry].label] += make_number(1)
    return counts


@compiled
def _read_checked_history(machine: Machine, input_index: int) -> int:
    """Return the entries of an active input of the checked operation, and of linked inputs."""
    scenario, history = machine.scenario, NULL
    is_checked = has_bit(scenario.active_inputs & scenario.monitored_inputs, input_index)
    is_checked &= scenario.inputs[input_index].operation == CHECKED_OPERATION
    for index in range(scenario.input_count * is_checked):
        is_linked = are_linked(machine, input_index, index)
        if index == input_index or (is_linked and not has_bit(scenario.uncounted_inputs, index)):
            entries = read_history(machine, index)
            history = unite_sets(machine.terms, history, entries)
    return history


@compiled
def collect_total(machine: Machine) -> None:
    scenario = machine.scenario
    for index in range(scenario.input_count * machine.model.has_recovery):
        history = _read_checked_history(machine, index)
        scenario.complete_histories = add_member(
            machine.terms, scenario.complete_histories, history
        )
    counts, totals = _count_total(machine, machine.scenario.active_inputs), machine.scenario.totals
    for label in range(len(counts)):
        push_operand(machine.terms, counts[label])
    total = pop_term(machine.terms, TermKind.TUPLE, len(counts))
    for index in range(totals.count):
        if totals.words[index] == total:
            return
    push_word(totals, total)


@inlined
def _is_open(machine: Machine, kind: Violation, label: int) -> bool:
    """Return whether the test of `kind` compares `label`. A rejection follows the other labels."""
    model = machine.model
    return not has_bit(model.closed_label_violations[min(label, model.label_count)], kind)


@compiled
def _is_contained(machine: Machine, kind: Violation, part: Vector, whole: Vector) -> bool:
    for label in range(len(part)):
        if part[label] > whole[label] and _is_open(machine, kind, label):
            return False
    return True


@compiled
def _exceeds_totals(machine: Machine, inputs: int) -> bool:
    counts, totals = _count_total(machine, inputs), machine.scenario.totals
    for index in range(totals.count):
        reached = get_elements(machine.terms, totals.words[index])
        if _is_contained(machine, Violation.SURPLUS_WORK, counts, reached):
            return False
    return True


@compiled
def has_surplus(machine: Machine) -> bool:
    """Each input of a checked poller is compared alone, with those that continue it."""
    scenario = machine.scenario
    if machine.model.operations[CHECKED_OPERATION].polled_table == NONE:
        return _exceeds_totals(machine, scenario.active_inputs)
    for index in range(scenario.input_count):
        is_checked = has_bit(scenario.active_inputs & scenario.monitored_inputs, index)
        if is_checked and _exceeds_totals(machine, find_descendant_classes(machine, index)):
            return True
    return False


@compiled
def _is_known_label(machine: Machine, kind: Violation, label: int) -> bool:
    """A component knows every label, since another's baseline could have it."""
    totals, is_known = machine.scenario.totals, machine.scenario.is_component
    for index in range(totals.count):
        is_known = is_known or get_element(machine.terms, totals.words[index], label) != 0
    return is_known and _is_open(machine, kind, label)


@compiled
def _push_fallback(machine: Machine, kind: Violation, history: int, call: Call) -> None:
    """Push a stop index, and for each known outcome its label, or `NONE` if it is counted."""
    model, labels = machine.model, machine.scenario.fallback_labels
    start = extend_stack(labels, 1)
    for index in range(call.first_outcome, call.first_outcome + call.outcome_count):
        entry = model.outcomes[index].entry
        if _is_known_label(machine, kind, model.entries[entry].label):
            is_counted = has_member(machine.terms, history, make_number(entry))
            push_word(labels, NONE if is_counted else model.entries[entry].label)
    labels.words[start] = labels.count
    if labels.count == start + 1:
        labels.count = start


@compiled
def _is_complete_for_all_outcomes(
    machine: Machine, kind: Violation, counts: Vector, start: int
) -> bool:
    """Return whether each choice of outcomes, for the fallbacks from `start` on, completes it."""
    labels, totals = machine.scenario.fallback_labels, machine.scenario.totals
    if start == labels.count:
        for index in range(totals.count):
            complete = get_elements(machine.terms, totals.words[index])
            if _is_contained(machine, kind, complete, counts):
                return True
        return False
    for item in range(start + 1, labels.words[start]):
        label = labels.words[item]
        addend = 0 if label == NONE else make_number(1)
        counts[max(label, 0)] += addend
        suffices = _is_complete_for_all_outcomes(machine, kind, counts, labels.words[start])
        counts[max(label, 0)] -= addend
        if not suffices:
            return False
    return True


@compiled
def _add_fallbacks(machine: Machine, kind: Violation, counts: Vector) -> None:
    """Count the outcomes that faults hid, if the work suffices whichever were true."""
    model, scenario, labels = machine.model, machine.scenario, machine.scenario.fallback_labels
    fallbacks, labels.count = get_list(model, model.fallbacks), 0
    for input_index in range(scenario.input_count):
        is_checked = has_bit(scenario.active_inputs & scenario.monitored_inputs, input_index)
        for item in range(0, len(fallbacks) * is_checked, 2):
            history = read_history(machine, input_index)
            faults, has_fault = get_list(model, fallbacks[item + 1]), False
            for index in range(len(faults)):
                has_fault |= has_member(machine.terms, history, make_number(faults[index]))
            if has_fault:
                _push_fallback(machine, kind, history, model.calls[fallbacks[item]])
    start = (
        0
        if labels.count > 0 and _is_complete_for_all_outcomes(machine, kind, counts, 0)
        else labels.count
    )
    while start < labels.count:
        for item in range(start + 1, labels.words[start]):
            if labels.words[item] != NONE:
                counts[labels.words[item]] += make_number(1)
        start = labels.words[start]


@compiled
def _has_label(machine: Machine, history: int, label: int) -> bool:
    entries = get_elements(machine.terms, history)
    for index in range(len(entries)):
        if machine.model.entries[get_payload(entries[index])].label == label:
            return True
    return False


@compiled
def _lacks_followers(machine: Machine, history: int, label: int) -> bool:
    """Return whether each complete history with `label`, and there is one, has more followers."""
    followers = get_list(machine.model, machine.model.label_followers[label])
    examples, has_example = get_elements(machine.terms, machine.scenario.complete_histories), False
    for index in range(len(examples)):
        if _has_label(machine, examples[index], label):
            has_example, is_lacking = True, False
            for item in range(len(followers)):
                is_lacking |= _has_label(
                    machine, examples[index], followers[item]
                ) and not _has_label(machine, history, followers[item])
            if not is_lacking:
                return False
    return has_example


@compiled
def _is_orphaned(machine: Machine, label: int) -> bool:
    for index in range(machine.scenario.input_count):
        history = _read_checked_history(machine, index)
        if _has_label(machine, history, label) and _lacks_followers(machine, history, label):
            return True
    return False


@compiled
def has_shortfall(machine: Machine, kind: Violation) -> bool:
    """A component must explain all its work, since another's baseline could count more of it.

    Work on a closed target needs a complete total whose open work is contained.
    """
    counts, totals = _count_total(machine, machine.scenario.active_inputs), machine.scenario.totals
    _add_fallbacks(machine, kind, counts)
    # Label -1 stands for the condition that some complete total is contained at all.
    for label in range(-1, machine.model.work_label_count):
        is_open = label < 0 or _is_open(machine, kind, label)
        if totals.count == 0:
            continue
        compared_count = len(counts) if is_open else machine.model.work_label_count
        explained_count = largest_count = -1
        for index in range(totals.count):
            complete = get_elements(machine.terms, totals.words[index])
            count = complete[label] if label >= 0 else 0
            largest_count = max(largest_count, count)
            compared = get_slice(complete, 0, compared_count)
            if count > explained_count and _is_contained(machine, kind, compared, counts):
                explained_count = count
        if explained_count < 0:
            return True
        if (
            label >= 0
            and counts[label] > explained_count
            and (
                largest_count > explained_count
                or machine.scenario.is_component
                or (is_open and _is_orphaned(machine, label))
            )
        ):
            return True
    return False
