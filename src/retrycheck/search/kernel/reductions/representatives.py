"""Choose a representative of the orbit of a state, by sorting its inputs.

The *signature* of an input is the sum of the hashes of all cells from that input's viewpoint, which
does not depend on how the inputs are numbered. Two members of an orbit may still get different
representatives, which costs states and never soundness.

The *profile* of an item, in `Symmetry.signatures`, is its addend to each input's signature and then
its image under each permutation. `Symmetry.cell_profiles` has those of the current state's fields,
and `Symmetry.sums` its signatures followed by those of a successor.
"""

from retrycheck.search.kernel.accessors import get_operation
from retrycheck.search.kernel.cells import NO_PROFILE, get_item
from retrycheck.search.kernel.exploration.layout import Layout, set_field
from retrycheck.search.kernel.machine import MAX_SYMMETRIC_INPUT_COUNT, Machine, Move
from retrycheck.search.kernel.reductions.symmetry import get_item_term, permute_atom, permute_item
from retrycheck.search.kernel.stacks import extend_stack
from retrycheck.search.kernel.tables import get_list
from retrycheck.search.kernel.terms import (
    Tag,
    combine_hashes,
    get_elements,
    get_payload,
    get_tag,
    get_term,
)
from retrycheck.search.kernel.words import fill_words, finish_hash, mix_hash
from retrycheck.search.native.primitives import (
    add_wrapping,
    compiled,
    get_pointer,
    get_slice,
    inlined,
    subtract_wrapping,
)
from retrycheck.search.native.records import Pointer, Vector

# The budgets take the low bits of a signature, so they order only inputs that are otherwise alike.
_BUDGET_BITS = 8
_HASH_MASK = -1 << 2 * _BUDGET_BITS
_CODE_BITS = 32
_CODE_MASK = (1 << _CODE_BITS) - 1
_NO_IMAGE = -1


@compiled
def _hash_atom(machine: Machine, value: int, input_index: int) -> int:
    """Hash the orbit of `value`, and its relation to one input."""
    tag, scenario = get_tag(value), machine.scenario
    if tag < Tag.SYMBOL:
        return value
    smallest_image = value
    for permutation in range(machine.symmetry.permutation_count):
        smallest_image = min(smallest_image, permute_atom(machine, permutation, value))
    current = scenario.inputs[input_index]
    if tag != Tag.SYMBOL:
        own_index = input_index if tag == Tag.INPUT else current.class_index
        return mix_hash(smallest_image, get_payload(value) == own_index)
    fields = get_list(machine.model, get_operation(machine, input_index).read_fields)
    hash_value = smallest_image
    for item in range(len(fields)):
        hash_value = mix_hash(
            hash_value, scenario.values[current.first_field + fields[item]] == value
        )
    return hash_value


@compiled
def _find_signature(machine: Machine, value: int) -> int:
    """Return the offset of the hashes of a term, one from the viewpoint of each input."""
    term, signatures = get_term(machine.terms, value), machine.symmetry.signatures
    if term.signature != 0:
        return term.signature
    elements = get_elements(machine.terms, value)
    start = extend_stack(signatures, machine.scenario.input_count)
    for input_index in range(machine.scenario.input_count):
        hash_value = term.kind
        for index in range(len(elements)):
            element = elements[index]
            if get_tag(element) == Tag.TERM:
                element_hash = signatures.words[_find_signature(machine, element) + input_index]
            else:
                element_hash = _hash_atom(machine, element, input_index)
            hash_value = combine_hashes(term.kind, hash_value, element_hash)
        signatures.words[start + input_index] = finish_hash(hash_value)
    term.signature = start
    return start


@compiled
def _create_profile(machine: Machine, cell_index: int, code: int) -> int:
    scenario, signatures = machine.scenario, machine.symmetry.signatures
    hashes = _find_signature(machine, get_item_term(machine, cell_index, code))
    length = scenario.input_count + machine.symmetry.permutation_count
    profile = extend_stack(signatures, length)
    fill_words(get_slice(signatures.words, profile, length), length, _NO_IMAGE)
    for index in range(scenario.input_count):
        addend, current = signatures.words[hashes + index] & _HASH_MASK, scenario.inputs[index]
        if machine.dictionary.cells[cell_index].is_budget:
            addend = (
                code * (cell_index in (current.retry_cell, current.delivery_cell)) << _BUDGET_BITS
            )
            addend += code * (cell_index == current.redelivery_cell)
        signatures.words[profile + index] = addend
    return profile


@inlined
def _find_attempt_profile(machine: Machine, code: int) -> int:
    attempt = machine.dictionary.attempts[code]
    if attempt.profile == NO_PROFILE:
        attempt.profile = _create_profile(machine, 0, code)
    return attempt.profile


@inlined
def _find_cell_profile(machine: Machine, cell_index: int, code: int) -> int:
    item = get_item(machine.dictionary, cell_index, code)
    if item.profile == NO_PROFILE:
        item.profile = _create_profile(machine, cell_index, code)
    return item.profile


@inlined
def _replace_addends(sums: Pointer, count: int, words: Pointer, old: int, new: int) -> None:
    for index in range(count):
        difference = subtract_wrapping(words[new + index], words[old + index])
        sums[index] = add_wrapping(sums[index], difference)


@compiled
def sum_signatures(machine: Machine, layout: Layout) -> None:
    """Compute the profiles and the signatures of the current state."""
    symmetry, count, codes = (
        machine.symmetry,
        machine.scenario.input_count,
        machine.dictionary.codes,
    )
    sums, words = get_pointer(symmetry.sums, 0), get_pointer(symmetry.signatures.words, 0)
    fill_words(symmetry.sums, count, 0)
    for index in range(layout.field_count):
        cell_index = layout.fields[index].cell_index
        if cell_index < machine.dictionary.slot_count:
            profile = _find_attempt_profile(machine, codes[cell_index])
        else:
            profile = _find_cell_profile(machine, cell_index, codes[cell_index])
        symmetry.cell_profiles[cell_index] = profile
        _replace_addends(sums, count, words, 0, profile)


@inlined
def _find_permutation(machine: Machine, move: Move, slots: Vector, count: int) -> int:
    symmetry, codes = machine.symmetry, get_pointer(machine.dictionary.codes, 0)
    sums, words = get_pointer(symmetry.sums, count), get_pointer(symmetry.signatures.words, 0)
    profiles, orbits = get_pointer(symmetry.cell_profiles, 0), get_pointer(symmetry.orbits, 0)
    for index in range(count):
        sums[index] = sums[index - count]
    for slot in range(len(slots)):
        if slots[slot] != codes[slot]:
            profile = _find_attempt_profile(machine, slots[slot])
            _replace_addends(sums, count, words, profiles[slot], profile)
    writes = get_pointer(machine.memo.words.words, move.start)
    for index in range(0, 2 * move.write_count, 2):
        profile = _find_cell_profile(machine, writes[index], writes[index + 1])
        old_profile = _find_cell_profile(machine, writes[index], codes[writes[index]])
        _replace_addends(sums, count, words, old_profile, profile)
    key = 0
    for index in range(count):
        rank = 0
        for other in range(count):
            is_before = sums[other] <= sums[index] if other < index else sums[other] < sums[index]
            rank += is_before & (orbits[other] == orbits[index])
        key = key * count + symmetry.orbit_members[orbits[index] * MAX_SYMMETRIC_INPUT_COUNT + rank]
    return symmetry.indexes[key]


@compiled
def find_permutation(machine: Machine, move: Move, slots: Vector) -> int:
    """Return the permutation that sorts the inputs of the successor that has `slots`."""
    count = machine.scenario.input_count
    if count == 2:
        return _find_permutation(machine, move, slots, 2)
    if count == 4:
        return _find_permutation(machine, move, slots, 4)
    return _find_permutation(machine, move, slots, count)


@compiled
def _compute_image(machine: Machine, permutation: int, cell_index: int, code: int) -> int:
    image_cell, image_code = permute_item(machine, permutation, cell_index, code)
    return image_cell << _CODE_BITS | image_code


@inlined
def _toggle_image(
    machine: Machine,
    permutation: int,
    images: Pointer,
    cell_index: int,
    code: int,
    profile: int,
    successor: Pointer,
) -> None:
    """Add the image of an item to a packed state, or remove it if the state has it."""
    if images[profile] == _NO_IMAGE:
        images[profile] = _compute_image(machine, permutation, cell_index, code)
    image = images[profile]
    set_field(machine.dictionary.cells[image >> _CODE_BITS], successor, 0, image & _CODE_MASK)


@compiled
def pack_permuted(
    machine: Machine,
    layout: Layout,
    permutation: int,
    move: Move,
    slots: Vector,
    successor: Pointer,
) -> None:
    """Pack the permuted cells of a successor with free slots, and permute `slots` in place."""
    symmetry, codes = machine.symmetry, get_pointer(machine.dictionary.codes, 0)
    images = get_pointer(symmetry.signatures.words, machine.scenario.input_count + permutation)
    profiles, fields = get_pointer(symmetry.cell_profiles, 0), layout.fields
    for word in range(layout.word_count):
        successor[word] = 0
    for index in range(len(slots), layout.field_count):
        cell = fields[index].cell_index
        _toggle_image(machine, permutation, images, cell, codes[cell], profiles[cell], successor)
    writes = get_pointer(machine.memo.words.words, move.start)
    for index in range(0, 2 * move.write_count, 2):
        cell, code = writes[index], writes[index + 1]
        profile = _find_cell_profile(machine, cell, codes[cell])
        _toggle_image(machine, permutation, images, cell, codes[cell], profile, successor)
        profile = _find_cell_profile(machine, cell, code)
        _toggle_image(machine, permutation, images, cell, code, profile, successor)
    for slot in range(len(slots)):
        profile = _find_attempt_profile(machine, slots[slot])
        if images[profile] == _NO_IMAGE:
            images[profile] = _compute_image(machine, permutation, 0, slots[slot])
        slots[slot] = images[profile]
