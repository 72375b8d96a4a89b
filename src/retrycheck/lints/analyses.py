"""Keeps the analysis of each operation for as long as its steps are in use."""

from collections.abc import Mapping
from weakref import WeakKeyDictionary

from retrycheck.analysis.cell_accesses import AccessAnalysis, Accesses
from retrycheck.analysis.footprints import Footprint
from retrycheck.analysis.preconditions import Preconditions
from retrycheck.relations.profiles import ServiceProfile

# An analysis reads the fields and the identity of the input, and the tables.
_ENTRIES = WeakKeyDictionary[Footprint, list[tuple[object, Preconditions]]]()
_MAX_VERSION_COUNT = 3


def get_preconditions(
    profile: ServiceProfile, name: str, accesses: Mapping[str, Accesses]
) -> Preconditions:
    """Return those of the operation `name`, with its `analysis`, given its callees' `accesses`."""
    footprint, operation, tables = profile.get_declarations(name)
    callees = {each: accesses[each] for each in footprint.callees if each in accesses}
    # An entry holds these objects, so no other object can get their `id`.
    key = (id(operation), list(map(id, tables.values())), callees)
    entries = _ENTRIES.setdefault(footprint, [])
    for index, (known_key, preconditions) in enumerate(entries):
        if known_key == key:
            entries.insert(0, entries.pop(index))
            return preconditions
    analysis = AccessAnalysis(operation, profile.get_data_flow(name), tables, callees)
    entries[:] = [(key, Preconditions(analysis)), *entries[: _MAX_VERSION_COUNT - 1]]
    return entries[0][1]
