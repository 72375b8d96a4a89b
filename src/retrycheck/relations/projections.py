"""The projections of a profile that a view can read, and which of them an edit changes."""

from __future__ import annotations

from collections.abc import Callable, Collection, Hashable, Iterator, Mapping
from weakref import WeakKeyDictionary

from msgspec.structs import asdict

from retrycheck.model.linking.indexes import find_changed_keys, find_replaced_keys
from retrycheck.relations.looked_up_keys import find_resolution
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest

# The name of a member of `Relations` and one of its keys, or a projection of a profile.
Subject = tuple[Hashable, ...]
# Most edits of the steps keep these. Each holds only names, so equality compares it exactly.
FOOTPRINT_MEMBERS = frozenset(
    (
        "accessed_tables",
        "callees",
        "deleted_tables",
        "externals",
        "input_channel",
        "is_request",
        "tested_tables",
        "written_tables",
    )
)
PROFILE_MAPPINGS = frozenset(
    ("callees", "forwarded_topics", "pollers", "senders", "subscribers", "table_writers")
)
_PROJECTIONS = WeakKeyDictionary[ServiceProfile, dict[Subject, object]]()
REGISTERED_PROJECTIONS: dict[str, Callable[[ServiceProfile], object]] = {}
_SUBJECTS: dict[Subject, Subject] = {}
_MAX_SUBJECT_COUNT = 2**22


def _get_projections(profile: ServiceProfile) -> dict[Subject, object]:
    if (values := _PROJECTIONS.get(profile)) is not None:
        return values
    service = profile.service
    values = {("names", "operation", service.name): tuple(service.operations)}
    for name, operation in service.operations.items():
        footprint = profile.footprints[name]
        members = (operation.input, operation.requirements, operation.bounds, operation.opt_outs)
        values["exists", name] = True
        values["steps", name] = footprint.digest
        # The order of the fields is observable, and `compute_digest` sorts them.
        values["operation", service.name, name] = (footprint.digest, repr(members))
        values |= {("footprint", m, name): getattr(footprint, m) for m in FOOTPRINT_MEMBERS}
    values["names", "tables", service.name] = tuple(service.tables)
    for name, table in service.tables.items():
        values["tables", service.name, name] = True
        values["declared table", service.name, name] = repr(table)
        values |= {("table", m, service.name, name): repr(v) for m, v in asdict(table).items()}
    for member in PROFILE_MAPPINGS:
        mapping = getattr(profile, member)
        values["names", member, service.name] = tuple(mapping)
        for key, value in mapping.items():
            values[member, service.name, key] = compute_digest(repr(value))
    values |= {(name, service.name): get(profile) for name, get in REGISTERED_PROJECTIONS.items()}
    _PROJECTIONS[profile] = values
    return values


def find_projection_changes(
    old: Mapping[str, ServiceProfile], new: Mapping[str, ServiceProfile]
) -> set[Subject]:
    """A subject has changed if it differs in the services or in their resolved forms."""
    changes = set[Subject]()
    for name in find_replaced_keys(old, new):
        changes |= _find_service_changes(old.get(name), new.get(name))
        changes.add(("profiles", name))
    return changes


# The index, the planner and each form compare the same two versions.
@memoize_by_identity(64)
def _find_service_changes(old: ServiceProfile | None, new: ServiceProfile | None) -> set[Subject]:
    changes = set(_iter_differences(old, new))
    first, second = (find_resolution(profile) if profile else None for profile in (old, new))
    if first or second:
        forms = (r.profile if r else p for r, p in zip((first, second), (old, new), strict=True))
        changes.update(_iter_differences(*forms))
        names, other_names = (r.operations if r else frozenset() for r in (first, second))
        for name in names ^ other_names:
            changes.update([("steps", name), ("operation", get_service_name(name), name)])
    return changes


def _iter_differences(old: ServiceProfile | None, new: ServiceProfile | None) -> Iterator[Subject]:
    before, after = (_get_projections(profile) if profile else {} for profile in (old, new))
    return iter(find_changed_keys(before, after))


def intern_subjects(
    subjects: Collection[Subject], known: tuple[Subject, ...] = ()
) -> tuple[Subject, ...]:
    """Return `known` if it has the same members. Neither has one twice."""
    if len(known) == len(subjects) and all(map(subjects.__contains__, known)):
        return known
    if len(_SUBJECTS) > _MAX_SUBJECT_COUNT:
        _SUBJECTS.clear()
    return tuple(map(_SUBJECTS.setdefault, subjects, subjects))
