"""Keeps the analysis of each operation for as long as the profile of its service is in use."""

from collections.abc import Mapping
from weakref import WeakKeyDictionary

from retrycheck.plan.hazards.cell_accesses import AccessAnalysis, Accesses
from retrycheck.plan.hazards.preconditions import Preconditions
from retrycheck.plan.profiles import ServiceProfile

_Entry = tuple[dict[str, Accesses], Preconditions]
_ENTRIES = WeakKeyDictionary[ServiceProfile, dict[str, _Entry]]()


def get_preconditions(
    profile: ServiceProfile, name: str, accesses: Mapping[str, Accesses]
) -> Preconditions:
    """Return those of the operation `name`, with its `analysis`, given its callees' `accesses`."""
    callees = {
        each: accesses[each] for each in profile.footprints[name].callees if each in accesses
    }
    entries = _ENTRIES.setdefault(profile, {})
    if name not in entries or entries[name][0] != callees:
        operation, flow = profile.service.operations[name], profile.get_data_flow(name)
        analysis = AccessAnalysis(operation, flow, profile.service.tables, callees)
        entries[name] = callees, Preconditions(analysis)
    return entries[name][1]
