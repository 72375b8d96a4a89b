"""Keeps the analysis of each operation for as long as its steps are in use."""

from collections.abc import Mapping
from weakref import WeakKeyDictionary

from retrycheck.analysis.cell_accesses import AccessAnalysis, Accesses
from retrycheck.analysis.footprints import Footprint
from retrycheck.analysis.preconditions import Preconditions
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name

# An analysis reads the fields and the identity of the input, and the tables.
_ENTRIES = WeakKeyDictionary[Footprint, list[tuple[object, Preconditions]]]()
_MAX_VERSION_COUNT = 3


class OperationAnalyses:
    """The analyses that one query reads, each with the accesses of its callees."""

    def __init__(self, relations: Relations) -> None:
        self._relations = relations
        self._accesses: dict[str, Accesses] = {}

    def get_preconditions(self, operation: str) -> Preconditions:
        for name in self._list_missing_callees(operation):
            self.get_accesses(name)
        profile = self._relations.profiles[get_service_name(operation)]
        return get_preconditions(profile, operation, self._accesses)

    def get_accesses(self, operation: str) -> Accesses:
        if operation not in self._accesses:
            for name in (*self._list_missing_callees(operation), operation):
                profile = self._relations.profiles[get_service_name(name)]
                analysis = get_preconditions(profile, name, self._accesses).analysis
                self._accesses[name] = analysis.accesses
        return self._accesses[operation]

    def _list_missing_callees(self, operation: str) -> list[str]:
        """The accesses of a callee are known only with those of all that it calls."""
        if all(name in self._accesses for name in self._relations.callees.get(operation, ())):
            return []
        callees = list_transitive_callees(self._relations, operation)[:-1]
        return [name for name in callees if name not in self._accesses]


def get_preconditions(
    profile: ServiceProfile, name: str, accesses: Mapping[str, Accesses]
) -> Preconditions:
    """Return those of the operation `name`, with its `analysis`, given its callees' `accesses`."""
    footprint, operation, tables = profile.get_declarations(name)
    callees = {each: accesses[each] for each in footprint.callees if each in accesses}
    key = (profile.get_declaration_digest(name), callees)
    entries = _ENTRIES.setdefault(footprint, [])
    for index, (known_key, preconditions) in enumerate(entries):
        if known_key == key:
            entries.insert(0, entries.pop(index))
            return preconditions
    analysis = AccessAnalysis(operation, profile.get_data_flow(name), tables, callees)
    entries[:] = [(key, Preconditions(analysis)), *entries[: _MAX_VERSION_COUNT - 1]]
    return entries[0][1]
