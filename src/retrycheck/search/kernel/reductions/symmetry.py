"""Symmetry over inputs: the permutations of a scenario, and their action on states.

With up to six inputs, the kernel lists the permutations of inputs that map the scenario to itself,
and sorts the inputs of each successor by a hash that does not depend on their numbers. A
permutation qualifies if it preserves operations, classes, shared members and the order of starts,
and if one renaming of symbols maps each field that an expression reads to the same field of the
image and fixes the initial rows. The ordering monitor has no symmetry, and baselines are searched
without it.

Argument: symbols have only equality, so renaming inputs, classes, symbols and generated values maps
each transition to a transition with the same findings, and the set of baseline totals to itself.
The search replaces a state by one of its own renamings; which one affects only the number of
states.

One check is not symmetric: whether an input that never completes waits for an earlier one. The
observer applies it to every renaming of the state, and the trace is renamed to match.

Slots are symmetric too: an attempt holds all that it owns and no cell names a slot, so a transition
commutes with every permutation of the slots. In a composed slice, an input that arises also gets a
fixed position for its root and its operation, instead of the next one. Only equal inputs, those of
a poller and ordered ones observe their order, and they keep it. A trace numbers them by arrival.
"""

from retrycheck.search.kernel.accessors import get_input_map, get_operation, uses_reduction
from retrycheck.search.kernel.cells import encode_value, find_cell, get_item
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.kernel.machine import MAX_SYMMETRIC_INPUT_COUNT, Machine, Symmetry
from retrycheck.search.kernel.stacks import extend_stack
from retrycheck.search.kernel.tables import NONE, Reduction, get_list
from retrycheck.search.kernel.terms import (
    Tag,
    get_element,
    get_elements,
    get_payload,
    get_tag,
    get_term,
    make_value,
    pop_term,
    push_operand,
)
from retrycheck.search.kernel.transitions.attempts import encode_attempt_term
from retrycheck.search.kernel.words import fill_words, has_bit
from retrycheck.search.native.primitives import compiled, get_slice, inlined
from retrycheck.search.native.records import Vector


@inlined
def _get_symbol_map(symmetry: Symmetry, permutation: int) -> Vector:
    start = permutation * symmetry.symbol_count
    return get_slice(symmetry.symbol_maps.words, start, symmetry.symbol_count)


@compiled
def _map_symbol(symbol_map: Vector, value: int, image: int) -> bool:
    """Require that the permutation maps `value` to `image`. Return whether that is consistent."""
    if get_tag(value) != Tag.SYMBOL or get_tag(image) != Tag.SYMBOL:
        return value == image
    if symbol_map[get_payload(value)] == NONE:
        symbol_map[get_payload(value)] = get_payload(image)
    return symbol_map[get_payload(value)] == get_payload(image)


@compiled
def _preserves_relations(machine: Machine, input_map: Vector) -> bool:
    """Return whether operations, classes, members and the order of starts are preserved."""
    inputs = machine.scenario.inputs
    for index in range(machine.scenario.input_count):
        source, image = inputs[index], inputs[input_map[index]]
        colors, groups = machine.valuation.colors, machine.valuation.groups
        if groups[index] != groups[input_map[index]]:
            return False
        if source.operation != image.operation or colors[index] != colors[input_map[index]]:
            return False
        for other in range(machine.scenario.input_count):
            other_image = input_map[other]
            is_same_class = source.class_index == inputs[other].class_index
            if (
                is_same_class != (image.class_index == inputs[other_image].class_index)
                or (source.shared_class == other) != (image.shared_class == other_image)
                or has_bit(source.member_inputs, other) != has_bit(image.member_inputs, other_image)
                or has_bit(source.earlier_inputs, other)
                != has_bit(image.earlier_inputs, other_image)
            ):
                return False
    return True


@compiled
def _add_permutation(machine: Machine) -> bool:
    """Add the next input map if some renaming of symbols makes it map the scenario to itself."""
    symmetry, scenario = machine.symmetry, machine.scenario
    input_map = get_input_map(symmetry, symmetry.permutation_count)
    if not _preserves_relations(machine, input_map):
        return False
    symmetry.symbol_maps.count = symmetry.permutation_count * symmetry.symbol_count
    extend_stack(symmetry.symbol_maps, symmetry.symbol_count)
    symbol_map, key = _get_symbol_map(symmetry, symmetry.permutation_count), 0
    fill_words(symbol_map, len(symbol_map), NONE)
    for index in range(scenario.input_count):
        key = key * scenario.input_count + input_map[index]
        fields = get_list(machine.model, get_operation(machine, index).read_fields)
        for item in range(len(fields)):
            value = scenario.values[scenario.inputs[index].first_field + fields[item]]
            image = scenario.values[scenario.inputs[input_map[index]].first_field + fields[item]]
            if not _map_symbol(symbol_map, value, image):
                return False
    symmetry.indexes[key] = symmetry.permutation_count
    symmetry.permutation_count += 1
    return True


@compiled
def _add_swapped(machine: Machine, permutation: int, first: int, second: int) -> bool:
    """Try to add `permutation` with the images of two inputs exchanged."""
    symmetry = machine.symmetry
    source = get_input_map(symmetry, permutation)
    target = get_input_map(symmetry, symmetry.permutation_count)
    for index in range(machine.scenario.input_count):
        target[index] = source[index]
    target[first], target[second] = source[second], source[first]
    return _add_permutation(machine)


@compiled
def _prepare_sorting(machine: Machine) -> None:
    """List the members of the orbits, and create profile 0, which is all zeros."""
    symmetry, input_count = machine.symmetry, machine.scenario.input_count
    for index in range(input_count):
        orbit, rank = symmetry.orbits[index], 0
        for earlier in range(index):
            rank += symmetry.orbits[earlier] == orbit
        symmetry.orbit_members[orbit * MAX_SYMMETRIC_INPUT_COUNT + rank] = index
    symmetry.signatures.count = input_count + symmetry.permutation_count
    fill_words(symmetry.signatures.words, symmetry.signatures.count, 0)


@compiled
def find_symmetries(machine: Machine) -> None:
    """List the group that the valid transpositions generate, one coset for each transposition."""
    symmetry, scenario = machine.symmetry, machine.scenario
    symmetry.permutation_count = 1
    if (
        not uses_reduction(machine, Reduction.INPUT_SYMMETRY)
        or scenario.precision == Precision.POOLED
        or not 1 < scenario.input_count <= MAX_SYMMETRIC_INPUT_COUNT
    ):
        return
    symmetry.permutation_count = symmetry.symbol_count = 0
    for index in range(len(scenario.values)):
        if get_tag(scenario.values[index]) == Tag.SYMBOL:
            count = get_payload(scenario.values[index]) + 1
            symmetry.symbol_count = max(symmetry.symbol_count, count)
    for index in range(scenario.input_count):
        symmetry.input_maps[index] = symmetry.orbits[index] = index
    _add_permutation(machine)
    for later in range(1, scenario.input_count):
        subgroup_size = symmetry.permutation_count
        for earlier in range(later):
            is_open = symmetry.orbits[later] == later or (
                symmetry.orbits[later] == symmetry.orbits[earlier]
            )
            if is_open and _add_swapped(machine, 0, earlier, later):
                symmetry.orbits[later] = symmetry.orbits[earlier]
                for permutation in range(1, subgroup_size):
                    _add_swapped(machine, permutation, earlier, later)
    _prepare_sorting(machine)


@compiled
def permute_atom(machine: Machine, permutation: int, value: int) -> int:
    symmetry, tag, payload = machine.symmetry, get_tag(value), get_payload(value)
    if tag == Tag.SYMBOL:
        image = _get_symbol_map(symmetry, permutation)[payload]
        return value if image == NONE else make_value(tag, image)
    if tag == Tag.INPUT:
        return make_value(tag, get_input_map(symmetry, permutation)[payload])
    if tag == Tag.CLASS:
        image = get_input_map(symmetry, permutation)[payload]
        return make_value(tag, machine.scenario.inputs[image].class_index)
    return value


@compiled
def permute_value(machine: Machine, permutation: int, value: int) -> int:
    if get_tag(value) != Tag.TERM:
        return permute_atom(machine, permutation, value)
    store, elements = machine.terms, get_elements(machine.terms, value)
    for index in range(len(elements)):
        push_operand(store, permute_value(machine, permutation, elements[index]))
    return pop_term(store, get_term(store, value).kind, len(elements))


@inlined
def get_item_term(machine: Machine, cell_index: int, code: int) -> int:
    if cell_index < machine.dictionary.slot_count:
        return machine.dictionary.attempts[code].term
    return get_item(machine.dictionary, cell_index, code).term


@compiled
def permute_item(machine: Machine, permutation: int, cell_index: int, code: int) -> tuple[int, int]:
    """Return the image of a cell and a nonzero code. A slot is its own image."""
    image = permute_value(machine, permutation, get_item_term(machine, cell_index, code))
    if cell_index < machine.dictionary.slot_count:
        return cell_index, encode_attempt_term(machine, image)
    image_cell = find_cell(machine.dictionary, get_element(machine.terms, image, 0))
    value = get_element(machine.terms, image, 1)
    return image_cell, encode_value(machine.dictionary, image_cell, value)


@compiled
def permute_codes(machine: Machine, permutation: int, source: Vector, target: Vector) -> None:
    """Permute the stored cells of an unpacked state."""
    dictionary = machine.dictionary
    cell_count = dictionary.cell_count
    fill_words(target, cell_count, 0)
    for cell_index in range(cell_count):
        if source[cell_index] != 0:
            image_cell, image_code = permute_item(
                machine, permutation, cell_index, source[cell_index]
            )
            target[image_cell] = image_code


@compiled
def close_dictionaries(machine: Machine) -> None:
    """Add the images of all codes, so that no permutation of a known state needs a new one."""
    dictionary = machine.dictionary
    for permutation in range(1, machine.symmetry.permutation_count):
        for code in range(1, dictionary.attempt_count):
            permute_item(machine, permutation, 0, code)
        for cell_index in range(machine.dictionary.slot_count, dictionary.cell_count):
            for code in range(1, dictionary.cells[cell_index].item_count):
                permute_item(machine, permutation, cell_index, code)
