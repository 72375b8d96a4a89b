"""The positions of the cells in a packed state, which follow the growth of their dictionaries."""

from retrycheck.search.kernel.accessors import is_pooled, uses_reduction
from retrycheck.search.kernel.cells import Cell, CellKind
from retrycheck.search.kernel.exploration.state_table import (
    MAX_WORD_COUNT,
    StateTable,
    check_memory,
    rebuild_index,
)
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.tables import Reduction
from retrycheck.search.kernel.terms import get_element, get_payload
from retrycheck.search.kernel.words import copy_words, fill_words
from retrycheck.search.native.primitives import (
    Abort,
    abort,
    compiled,
    get_pointer,
    get_slice,
    inlined,
)
from retrycheck.search.native.records import WORD_BITS, Pointer, Record, Table, Vector

# A small search leaves room, because repacking would cost it more than wide states do.
_LOOSE_CELL_BITS = 3
_LOOSE_SLOT_BITS = 9
_LOOSE_SPARE_BITS = 32


class Field(Record):
    cell_index: int
    word: int
    shift: int
    mask: int


class FieldGroup(Record):
    """Adjacent fields, whose bits index the sum of their hashes in `Layout.group_hashes`."""

    word: int
    shift: int
    mask: int
    first_hash: int


class Layout(Record):
    """`fields` has the slots and then the other cells that take bits. `used_bits` counts the
    occupied low bits of each word. `exploration.coverage` fills `hash_groups` and `group_hashes`.

    Packed states stay valid as long as `generation` is the same.
    """

    word_count: int
    field_count: int
    generation: int
    is_tight: bool
    fields: Table[Field]
    old_fields: Table[Field]
    hash_groups: Table[FieldGroup]
    group_hashes: Vector
    used_bits: Vector
    scratch_state: Vector


@inlined
def unpack_state(layout: Layout, state: Pointer, codes: Pointer) -> None:
    """The code of a cell without a field stays 0."""
    fields = layout.fields
    for index in range(layout.field_count):
        field = fields[index]
        codes[field.cell_index] = state[field.word] >> field.shift & field.mask


@inlined
def set_field(cell: Cell, state: Pointer, old_code: int, new_code: int) -> None:
    state[cell.word] ^= (old_code ^ new_code) << cell.shift


@compiled
def _count_needed_bits(machine: Machine, cell_index: int) -> int:
    dictionary = machine.dictionary
    is_slot = cell_index < machine.dictionary.slot_count
    code_count = dictionary.attempt_count if is_slot else dictionary.cells[cell_index].item_count
    width = 0
    while 1 << width < code_count:
        width += 1
    return width


@compiled
def _add_field(machine: Machine, layout: Layout, cell_index: int, word_limit: int) -> bool:
    """Give a cell the first free bits within `word_limit` words. Return whether there are any."""
    cell, width = machine.dictionary.cells[cell_index], _count_needed_bits(machine, cell_index)
    if not layout.is_tight and cell_index < machine.dictionary.slot_count:
        width = max(width + 2, _LOOSE_SLOT_BITS)
    elif not layout.is_tight and width > 0 and not cell.is_budget:
        width = max(width + 1, _LOOSE_CELL_BITS)
    elif cell_index < machine.dictionary.slot_count:
        width = max(width, 1)
    if width == 0:
        return True
    for word in range(word_limit):
        if layout.used_bits[word] + width <= WORD_BITS:
            cell.word, cell.shift, cell.width = word, layout.used_bits[word], width
            layout.used_bits[word] += width
            layout.word_count = max(layout.word_count, word + 1)
            field = layout.fields[layout.field_count]
            field.cell_index, field.word, field.shift = cell_index, word, cell.shift
            field.mask = (1 << width) - 1
            layout.field_count += 1
            return True
    return False


@compiled
def _plan_layout(machine: Machine, layout: Layout) -> None:
    fill_words(layout.used_bits, MAX_WORD_COUNT, 0)
    layout.word_count, layout.field_count = 1, 0
    layout.generation += 1
    machine.memo.masked_count = 0
    for cell_index in range(machine.dictionary.cell_count):
        if not _add_field(machine, layout, cell_index, MAX_WORD_COUNT - 1):
            abort(Abort.STATE_TOO_WIDE)
    free_bit_count = WORD_BITS - layout.used_bits[layout.word_count - 1]
    if not layout.is_tight and free_bit_count < _LOOSE_SPARE_BITS:
        layout.word_count += 1
    machine.dictionary.is_outgrown = False


@compiled
def _is_compared(machine: Machine, cell: Cell) -> bool:
    """The only budgets of a baseline are the marks that restrict its continuations.

    A pooled search compares none, since each core has a pool of its own.
    """
    kind = get_payload(get_element(machine.terms, cell.name, 0))
    is_mark = kind == CellKind.FAULTED_INPUTS or kind == CellKind.EARLY_INPUTS
    is_budget = cell.is_budget and not is_pooled(machine)
    return is_budget and (is_mark or not machine.scenario.is_baseline)


@compiled
def describe_budgets(machine: Machine, layout: Layout, table: StateTable) -> None:
    """Tell the visited set the word count, and which bits subsumption compares."""
    table.word_count = layout.word_count
    table.has_budgets = False
    fill_words(table.budget_bits, layout.word_count, 0)
    fill_words(table.budget_top_bits, layout.word_count, 0)
    if not uses_reduction(machine, Reduction.SUBSUMPTION):
        return
    for index in range(layout.field_count):
        field = layout.fields[index]
        if _is_compared(machine, machine.dictionary.cells[field.cell_index]):
            table.has_budgets = True
            table.budget_bits[field.word] |= field.mask << field.shift
            table.budget_top_bits[field.word] |= (field.mask ^ field.mask >> 1) << field.shift


@compiled
def repack_states(machine: Machine, layout: Layout, table: StateTable) -> None:
    """Plan a new layout, and convert the visited states to it in place."""
    old_field_count, old_word_count = layout.field_count, layout.word_count
    for index in range(old_field_count):
        field, old = layout.fields[index], layout.old_fields[index]
        old.cell_index, old.word, old.shift = field.cell_index, field.word, field.shift
        old.mask = field.mask
    _plan_layout(machine, layout)
    word_count, scratch = layout.word_count, get_pointer(layout.scratch_state, 0)
    check_memory(table, table.count, word_count, table.index_length)
    for step in range(table.count):
        log_index = table.count - 1 - step if word_count > old_word_count else step
        state = get_pointer(table.log, log_index * old_word_count)
        fill_words(layout.scratch_state, word_count, 0)
        for index in range(old_field_count):
            old = layout.old_fields[index]
            code = state[old.word] >> old.shift & old.mask
            set_field(machine.dictionary.cells[old.cell_index], scratch, 0, code)
        target = get_slice(table.log, log_index * word_count, word_count)
        copy_words(scratch, get_pointer(target, 0), word_count)
    describe_budgets(machine, layout, table)
    rebuild_index(table, table.count)


@compiled
def widen_layout(machine: Machine, layout: Layout, table: StateTable) -> None:
    """Make every code fit. Visited states stay as they are if spare bits suffice for new fields."""
    dictionary = machine.dictionary
    machine.memo.masked_count = 0
    for cell_index in range(dictionary.cell_count):
        cell = dictionary.cells[cell_index]
        if _count_needed_bits(machine, cell_index) <= cell.width:
            continue
        # The first budget needs links, and the workers of a partitioned search new masks.
        can_add = not cell.is_budget or (table.has_budgets and not layout.is_tight)
        if cell.width > 0 or not (
            can_add and _add_field(machine, layout, cell_index, layout.word_count)
        ):
            repack_states(machine, layout, table)
            return
        if cell.is_budget:
            describe_budgets(machine, layout, table)
    dictionary.is_outgrown = False
