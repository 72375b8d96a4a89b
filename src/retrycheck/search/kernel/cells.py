"""The cells that a state consists of, and the dictionaries that encode their values.

A *cell* is a variable that a term names: a row, a stored call, a lock, the delivery of an input.
It is created when a transition first accesses it. Its dictionary numbers the values that it has
had, and code 0 is always `NULL`, so a state needs no bits for a cell that was never written. The
first `Dictionary.slot_count` cells are the slots, which share one dictionary of whole attempts.
"""

from enum import IntEnum

from retrycheck.search.kernel.stacks import Stack
from retrycheck.search.kernel.terms import NULL, TermStore, get_term, make_number, make_pair
from retrycheck.search.native.primitives import Abort, abort, compiled, inlined
from retrycheck.search.native.records import Record, Table, Vector

MAX_CELL_COUNT = 8192
# The elements of the name of a row, message, application or lock, after its `CellKind`.
TARGET_ELEMENT = 1
KEY_ELEMENT = 2
# The `profile` of an item until `reductions.representatives` has computed it.
NO_PROFILE = -1
_MIN_ITEM_CAPACITY = 4


class CellKind(IntEnum):
    """The first element of the name of a cell. The comment gives the rest, and then the value."""

    SLOT = 0
    SUMMARY = 1  # Input: `Presence` flags. It is derived from the slots, and not stored.
    DELIVERY = 2  # Input: `Delivery` flags, and the failure count above them.
    RETRIES = 3  # Input: the number spent.
    REDELIVERIES = 4  # Input: the number spent.
    HISTORY = 5  # Class: its entries, or its result. Input: whether it advanced; a peer's entries.
    PHASE = 6  # `NULL`: true once totals are compared (idempotency) or faults have stopped.
    ROW = 7  # Table and key: the columns, `NULL` for the initial row, or `FALSE` if it is deleted.
    MESSAGE = 8  # Topic and values: true once it is published.
    APPLICATION = 9  # Target and key: an `Application`.
    LOCK = 10  # Name and key: the `Lifetime` plus 1 while a running attempt holds it.
    ORPHANS = 11  # `NULL`: the set of (name of a lock, lifetime) that crashed attempts hold.
    IDENTITY = 12  # The identity of a sent message: the set of (field, values) of its sends.
    RETURNED = 13  # A value of the scenario: true once a call has returned it.
    LATE_CALLS = 14  # Input: a tuple of the lost calls that can still be applied.
    PEER_DUPLICATE = 15  # `NULL`: true once a write of a peer has done work twice for one input.
    COUNTER_ROWS = 16  # `NULL`: the set of (name of a row, row before it changed) for progress.
    CELL_ACCESSES = 17  # Input: the set of its accesses, for race freedom.
    WORKED_TARGETS = 18  # Input: the set of the raced targets of its work.
    VERSIONS = 19  # The name of a row that lagging reads see: a tuple of its versions.
    RETAINED = 20  # Input: the set of the names of its rows and applications that can expire.
    ABANDONMENT = 21  # `NULL`: see `record_abandonment`.
    PAUSED = 22  # `NULL`: the mask of the inputs that a baseline has paused.
    OWED_ROWS = 23  # `NULL`: the set of the names of the rows to which `final_state` applies.
    PEER_WORK = 24  # Input: the set of the writes with which a peer has done work.
    ARISEN = 25  # `NULL`: see `continuations.arrivals`.
    RETURNED_INPUTS = 26  # `NULL`: a mask. See the interpreter's `History`, also for the next two.
    FAULTED_INPUTS = 27  # Input: true if it is one of them. It is a budget, as is the next.
    EARLY_INPUTS = 28
    POLLED_STAGES = 29  # `NULL`: the set of the stages of polled rows since faults stopped.
    AGGREGATED_ROWS = 30  # `NULL`: the set of the names of the changed rows of aggregated tables.
    EXPIRED_TABLE = 31  # Table: true once only its `RETAINED` rows remain.
    KEY_HISTORY = 32  # The name of a row: see `transitions.contention`.
    CHANGED_CELLS = 33  # Input: its assigned, watched cells that another input has changed since.
    HAS_MONITORED_ATTEMPT = (
        34  # `NULL`: true once a relaxed search has started its one monitored attempt.
    )
    FAULTS = 35  # `NULL`: the number of faults that a composed search has spent.
    REPLY = 36  # Input: see `transitions.callees`.
    COPIES = 37  # Input: the number of further copies of its message that are not acknowledged.
    UNRESOLVED = 38  # `NULL`: the next input whose delivery the observer resolves as faults stop.
    HAS_DROP = 39  # `NULL`: true once it has dropped a monitored input that no message reopens.
    OBSERVATION = 40  # The name of a history, and an entry: see `transitions.observations`.
    REUSES = 41  # Operation: see `continuations.reuse`.
    LATEST_INPUT = 42  # Operation and the name of a row: the same.
    GROWTH = 43  # Input and point, or a counter: see `reductions.pools`.
    TOKENS = 44  # `NULL`: code 1 if the pool has each input's token. It is derived, and not stored.


class Cell(Record):
    """The field of the cell has `width` bits at bit `shift` of word `word` of a packed state.

    The masks of inputs record whose attempts have accessed the cell, and whose have changed it.
    """

    name: int
    first_item: int
    item_count: int
    item_capacity: int
    word: int
    shift: int
    width: int
    is_budget: bool
    accessing_inputs: int
    changing_inputs: int


class Item(Record):
    """An entry of a dictionary. `term` is the pair of the cell's name and `value`."""

    value: int
    term: int
    hash_value: int
    profile: int


class AttemptItem(Record):
    """An entry of the dictionary of attempts. `is_listening` is set if an event can change it.

    Only a pooled search reads the members from `is_poolable` on. `generated_values` has a bit for
    each item of `Dictionary.generated_values` that the attempt holds.
    """

    term: int
    hash_value: int
    profile: int
    input_index: int
    writes: int
    row_locks: int
    locks: int
    is_stale: bool
    is_listening: bool
    is_witness: bool
    can_pause: bool
    is_poolable: bool
    is_monitored: bool
    is_token: bool
    generated_values: int


class Dictionary(Record):
    """`codes` is the current state, one code for each cell, and `next_codes` a successor of it.

    `revision` counts the additions of codes. `is_outgrown` is set while some field is too narrow.
    In a pooled search, `generated_values` lists those that poolable attempts have held, and
    `pooled_values` has a bit for each that a member of the current pool holds.
    """

    slot_count: int
    cell_count: int
    item_count: int
    attempt_count: int
    revision: int
    is_outgrown: bool
    pooled_values: int
    generated_values: Stack
    terms: TermStore
    cells: Table[Cell]
    items: Table[Item]
    attempts: Table[AttemptItem]
    codes: Vector
    next_codes: Vector
    spare_codes: Vector


@inlined
def get_item(dictionary: Dictionary, cell_index: int, code: int) -> Item:
    return dictionary.items[dictionary.cells[cell_index].first_item + code]


@compiled
def _append_item(dictionary: Dictionary, cell: Cell, value: int, term: int) -> None:
    if cell.item_count == cell.item_capacity:
        cell.item_capacity = max(2 * cell.item_capacity, _MIN_ITEM_CAPACITY)
        if dictionary.item_count + cell.item_capacity > len(dictionary.items):
            abort(Abort.DICTIONARY_FULL)
        for code in range(cell.item_count):
            old = dictionary.items[cell.first_item + code]
            new = dictionary.items[dictionary.item_count + code]
            new.value, new.term, new.hash_value = old.value, old.term, old.hash_value
            new.profile = old.profile
        cell.first_item = dictionary.item_count
        dictionary.item_count += cell.item_capacity
    item = dictionary.items[cell.first_item + cell.item_count]
    item.value, item.term = value, term
    item.hash_value = 0 if value == NULL else get_term(dictionary.terms, term).hash_value
    item.profile = 0 if value == NULL else NO_PROFILE
    cell.item_count += 1


@compiled
def find_cell(dictionary: Dictionary, name: int) -> int:
    """Return the index of the cell that the term `name` names, creating it if it is new."""
    term = get_term(dictionary.terms, name)
    if term.role == 0:
        index = dictionary.cell_count
        if index == MAX_CELL_COUNT:
            abort(Abort.STATE_TOO_WIDE)
        dictionary.cell_count = term.role = index + 1
        dictionary.codes[index] = dictionary.next_codes[index] = dictionary.spare_codes[index] = 0
        cell = dictionary.cells[index]
        cell.name, cell.is_budget = name, False
        cell.item_count = cell.item_capacity = cell.word = cell.shift = cell.width = 0
        cell.accessing_inputs = cell.changing_inputs = 0
        _append_item(dictionary, cell, NULL, NULL)
    return term.role - 1


@compiled
def find_cell_of(dictionary: Dictionary, kind: int, subject: int) -> int:
    return find_cell(dictionary, make_pair(dictionary.terms, make_number(kind), subject))


@compiled
def record_new_code(dictionary: Dictionary, cell: Cell, code: int) -> None:
    dictionary.revision += 1
    if code >> cell.width != 0:
        dictionary.is_outgrown = True


@compiled
def encode_value(dictionary: Dictionary, cell_index: int, value: int) -> int:
    """Return the code of `value` in the dictionary of a cell, adding it if it is new."""
    if value == NULL:
        return 0
    cell = dictionary.cells[cell_index]
    pair = make_pair(dictionary.terms, cell.name, value)
    term = get_term(dictionary.terms, pair)
    if term.role == 0:
        record_new_code(dictionary, cell, cell.item_count)
        _append_item(dictionary, cell, value, pair)
        term.role = cell.item_count
    return term.role - 1
