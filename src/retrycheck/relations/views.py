"""Views of `Relations` that record reads by operation, table and channel instead of by service.

A read is a *projection* of a profile. Two versions of a service differ only in the projections
whose values differ, so an edit repeats only the queries that have read one of those. A member that
no view knows counts as a read of the whole service.
"""

from __future__ import annotations

import copy
import math
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping, Set
from typing import Any, NamedTuple, TypeVar, cast
from weakref import WeakKeyDictionary

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import Footprint
from retrycheck.analysis.terms import Guard, Term, create_term
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import Expression
from retrycheck.relations.looked_up_keys import find_resolution
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.projections import (
    FOOTPRINT_MEMBERS,
    PROFILE_MAPPINGS,
    REGISTERED_PROJECTIONS,
    Subject,
    intern_subjects,
)
from retrycheck.relations.relations import Relations
from retrycheck.relations.work_limit import limit_work, spend_work

_K = TypeVar("_K")
_V = TypeVar("_V")
_Derivation = TypeVar("_Derivation", bound=Callable[..., Mapping[Any, Any]])


_DERIVATIONS: dict[Hashable, tuple[int, Callable[..., Mapping[Any, Any]]]] = {}
_MAX_OWN_ENTRY_COUNT = 2000
_RESOLUTION_REQUEST: Subject = ("<resolution request>", None)


def register_projection(compute: Callable[[ServiceProfile], _V]) -> Callable[[ServiceProfile], _V]:
    """Memoize `compute`. A query that calls it depends on its result, and not on what it reads.

    Equality must compare that result exactly.
    """
    values = WeakKeyDictionary[ServiceProfile, _V]()

    def get_value(profile: ServiceProfile) -> _V:
        if isinstance(view := cast(object, profile), _ProfileView):
            view._reads.add((compute.__name__, view.service.name))
            profile = view._profile
        if profile not in values:
            values[profile] = compute(profile)
        return values[profile]

    _check_name(compute.__name__)
    REGISTERED_PROJECTIONS[compute.__name__] = get_value
    return get_value


def _check_name(name: str) -> None:
    """Subjects begin with `name`, so a second function would get the results of the first."""
    if name in _DERIVATIONS or name in REGISTERED_PROJECTIONS:
        raise ValueError(f"two derived relations or projections have the name {name}")


class OmittedError(Exception):
    """Stands for the error of an entry in a snapshot. The first reader computes it again."""


class _Entry(NamedTuple):
    values: Mapping[Any, Any] | Exception
    reads: tuple[Subject, ...]


class Original(NamedTuple):
    """The derived relations of another model, and a superset of the other subjects that differ."""

    derived: DerivedRelations
    differences: Set[Subject]


class DerivedRelations:
    """The results of the functions that `derive_relation` decorates, for one version of a model.

    `changes` gains each item whose value differs from that in `parent`. An equal item stops the
    invalidation, however much the function has read. An entry of `original` is taken over if all
    that it has read is equal here. The `original` of `parent` must be an earlier version of it.
    With `defers_update`, the caller must exhaust `iter_stale_keys` before any other use.
    """

    def __init__(
        self,
        relations: Relations,
        parent: DerivedRelations | None,
        changes: set[Subject],
        original: Original | None = None,
        defers_update: bool = False,
    ) -> None:
        self.relations, self._original = relations, original
        # For each entry that was compared with that of `original`, the subjects that differ.
        self._entry_differences: dict[Subject, Set[Subject]] = {}
        # `_entries` lies over `_shared_entries`, which no version changes. `None` deletes an entry.
        self._entries: dict[Subject, _Entry | None] = {}
        self._shared_entries: Mapping[Subject, _Entry | None] = {}
        self._new_entries: list[tuple[Subject, _Entry | None]] | None = None
        # The level of the function that is running.
        self.level = math.inf
        if parent is not None:
            if len(parent._entries) > _MAX_OWN_ENTRY_COUNT:
                parent._shared_entries = {**parent._shared_entries, **parent._entries}
                parent._entries = {}
            self._entries, self._shared_entries = parent._entries.copy(), parent._shared_entries
            changes.update(list(iter_presence_changes(parent.relations, relations, changes)))
        # All versions and `original` share it, so it holds a superset of the readers in each.
        related = original.derived if original else parent
        self._readers: dict[Subject, set[Subject]] = related._readers if related else {}
        # The entries of `parent` that are being replaced.
        self._stale_entries: dict[Subject, _Entry] = {}
        for keys in () if defers_update else self.iter_stale_keys(changes):
            for key in keys:
                self.get_entry(key)

    def iter_stale_keys(self, changes: set[Subject]) -> Iterator[list[Subject]]:
        """Yield, level by level, the entries that have read one of `changes`, and extend that.

        The caller must compute or adopt each before it continues. None of them reads another.
        """
        # By level, the entries that may have read one of `changes`.
        pending = {level: set[Subject]() for level in sorted({v[0] for v in _DERIVATIONS.values()})}
        self._add_readers(changes, pending)
        for keys in filter(None, pending.values()):
            self._stale_entries = {
                key: entry
                for key in keys
                if (entry := self._find_entry(key)) and not changes.isdisjoint(entry.reads)
            }
            self._entries.update(dict.fromkeys(self._stale_entries))
            yield list(self._stale_entries)
            added = set[Subject]()
            for key, entry in self._stale_entries.items():
                old, new = entry.values, self.get_entry(key).values
                added.update(_list_differences(key, old, new))
                if isinstance(old, Exception) or isinstance(new, Exception):
                    # Its arguments may name a step that is gone, so that no query asks again.
                    self._entries[key] = None
                    added.add(key)
            changes |= added
            self._add_readers(added, pending)
        self._stale_entries = {}

    def _add_readers(self, subjects: set[Subject], pending: dict[int, set[Subject]]) -> None:
        for key in set[Subject]().union(*filter(None, map(self._readers.get, subjects))):
            pending[_DERIVATIONS[key[0]][0]].add(key)

    def get_entry(self, key: Subject) -> _Entry:
        return self._find_entry(key) or self._compute_entry(key)

    def equals_original(self, reads: Collection[Subject]) -> bool:
        """Tell whether each of `reads` has the value that it has in `original`.

        A function of those subjects then has its result there, and `changes` of later versions
        cover them.
        """
        if self._original is None or not self._original.differences.isdisjoint(reads):
            return False
        find_original = self._original.derived._find_entry
        for subject in [each for each in reads if each[0] in _DERIVATIONS]:
            if (differences := self._entry_differences.get(subject)) is None:
                if (other := find_original(subject)) is None:
                    # The reader of an item has also read the key of its entry.
                    if find_original(subject[:-1]) is None:
                        return False
                    continue
                own = self.get_entry(subject)
                differences = frozenset(_list_differences(subject, other.values, own.values))
                self._entry_differences[subject] = differences
            if differences and not differences.isdisjoint(reads):
                return False
        return True

    def get_values(self, key: Subject) -> Mapping[Any, Any]:
        if type(values := self.get_entry(key).values) is OmittedError:
            values = self._compute_entry(key).values
        if isinstance(values, Exception):
            raise copy.copy(values)  # The entry must not keep a traceback.
        return values

    def take_new_entries(self) -> list[tuple[Subject, _Entry | None]]:
        """Return the entries that were added since the last call, or none in the first.

        `None` stands for the entry of `original`.
        """
        entries, self._new_entries = self._new_entries, []
        return entries or []

    def adopt_entries(self, entries: Iterable[tuple[Subject, _Entry | None]]) -> None:
        """`entries` are those of a copy of this object. `original` must have adopted its own."""
        for key, entry in entries:
            if self._find_entry(key) is not None:
                continue
            if entry is not None:
                self._add_entry(key, *entry)
            else:
                assert self._original is not None
                self._entries[key] = self._original.derived._find_entry(key)
                assert self._entries[key] is not None

    def _find_entry(self, key: Subject) -> _Entry | None:
        return self._entries[key] if key in self._entries else self._shared_entries.get(key)

    def _compute_entry(self, key: Subject) -> _Entry:
        entry = self._original.derived._find_entry(key) if self._original else None
        if entry and type(entry.values) is not OmittedError and self.equals_original(entry.reads):
            self._entries[key] = entry
            if self._new_entries is not None:
                self._new_entries.append((key, None))
            return entry
        reads = set[Subject]()
        values: Mapping[Any, Any] | Exception
        outer_level = self.level
        self.level, function = _DERIVATIONS[key[0]]
        try:
            with limit_work():
                view, arguments = create_view(self, reads), key[1:]
                if arguments[:1] == _ResolvedViews.key_prefix:
                    view, arguments = _resolve_view(view), arguments[1:]
                values = function(view, *arguments)
        except Exception as error:
            values = error.with_traceback(None)
        finally:
            self.level = outer_level
        return self._add_entry(key, values, reads)

    def _add_entry(
        self, key: Subject, values: Mapping[Any, Any] | Exception, reads: Collection[Subject]
    ) -> _Entry:
        old = self._stale_entries.get(key)
        entry = _Entry(values, intern_subjects(reads, known := old.reads if old else ()))
        self._entries[key] = entry
        if self._new_entries is not None:
            # Only the process that adopts the entry looks for its readers.
            self._new_entries.append((key, entry))
        elif entry.reads is not known:
            for subject in entry.reads:
                self._readers.setdefault(subject, set()).add(key)
        return entry


def _list_differences(
    key: Subject, old: Mapping[Any, Any] | Exception, new: Mapping[Any, Any] | Exception
) -> list[Subject]:
    if old is new:
        return []
    if isinstance(old, Exception) or isinstance(new, Exception):
        return [key]
    names = () if old == new else {*old, *new}
    return [(*key, name) for name in names if old.get(name) != new.get(name)]


def iter_presence_changes(
    old: Relations, new: Relations, changes: Iterable[Subject]
) -> Iterator[Subject]:
    for name, key, *_ in changes:
        if name in old._fields:
            before, after = getattr(old, str(name)), getattr(new, str(name))
            if (key in before) != (key in after):
                yield "has", name, key


def derive_relation(level: int = 0) -> Callable[[_Derivation], _Derivation]:
    """Share a function of `Relations` and of hashable arguments between queries and runs.

    It returns a mapping without views or `None`, whose values equality compares exactly. It may
    call only functions of a lower `level`. A reader depends on the items that it looks up. Each
    call has a limit on work of its own, and its readers get its `WorkLimitError`.
    """

    def decorate(function: _Derivation) -> _Derivation:
        def get_mapping(relations: Relations, *arguments: Hashable) -> Mapping[Any, Any]:
            if not isinstance(views := relations.profiles, _ProfileViews) or not views.derived:
                return function(relations, *arguments)
            if level >= views.derived.level:
                raise TypeError(f"a caller of {function.__name__} needs a level above {level}")
            views.reads.add(key := (function.__name__, *views.key_prefix, *arguments))
            return _RelationView(key, views.derived.get_values(key), views.reads)

        _check_name(function.__name__)
        _DERIVATIONS[function.__name__] = level, function
        return cast(_Derivation, get_mapping)

    return decorate


def create_view(derived: DerivedRelations, reads: set[Subject]) -> Relations:
    """Return a view for one query. What it returns must not be memoized beyond that query."""
    profiles = _ProfileViews(derived.relations.profiles, reads, derived)
    return cast(Relations, _RelationsView(derived.relations, profiles))


def create_resolved_view(view: Relations) -> Relations | None:
    """Return `view` with the services of `looked_up_keys`, if it has read steps that differ."""
    views = cast(_ProfileViews, view.profiles)
    if _RESOLUTION_REQUEST in views.reads:
        return _resolve_view(view)
    for profile in cast(Iterable[_ProfileView], dict.values(views)):
        resolution, service = find_resolution(profile._profile), profile.service.name
        for name in resolution.operations if resolution else ():
            if ("steps", name) in views.reads or ("operation", service, name) in views.reads:
                return _resolve_view(view)
    return None


def request_resolved_view(view: Relations) -> None:
    """Make `create_resolved_view` return one for `view`, whatever that has read."""
    cast(_ProfileViews, view.profiles).reads.add(_RESOLUTION_REQUEST)


def _resolve_view(view: Relations) -> Relations:
    views = cast(_ProfileViews, view.profiles)
    profiles = _ResolvedViews(views._profiles, views.reads, views.derived)
    return cast(Relations, _RelationsView(cast(_RelationsView, view)._relations, profiles))


class _RelationsView:
    """Most queries read few members, so each view of one is created on first use."""

    def __init__(self, relations: Relations, profiles: _ProfileViews) -> None:
        self._relations, self.profiles = relations, profiles

    def __getattr__(self, name: str) -> Any:
        value: Any
        if name in self._relations._fields:
            value = _IndexView((name,), getattr(self._relations, name), self.profiles.reads)
        else:
            return getattr(type(self._relations), name).__get__(self)
        self.__dict__[name] = value
        return value


class _RelationView(Mapping[_K, _V]):
    """It cannot be iterated, as no subject stands for all keys."""

    __slots__ = ("_mapping", "_prefix", "_reads")

    def __init__(self, prefix: Subject, mapping: Mapping[_K, _V], reads: set[Subject]) -> None:
        self._prefix, self._mapping, self._reads = prefix, mapping, reads

    def __getitem__(self, key: _K) -> _V:
        spend_work()
        self._reads.add((*self._prefix, key))
        return self._mapping[key]

    def get(self, key: _K, default: Any = None) -> Any:
        spend_work()
        self._reads.add((*self._prefix, key))
        return self._mapping.get(key, default)

    def __contains__(self, key: Any) -> bool:
        spend_work()
        self._reads.add((*self._prefix, key))
        return key in self._mapping

    def __iter__(self) -> Iterator[_K]:
        raise TypeError(f"a query cannot read all of {self._prefix}")

    def __len__(self) -> int:
        raise TypeError(f"a query cannot read all of {self._prefix}")


class _IndexView(_RelationView[_K, _V]):
    """A member of `Relations`. A test for a key does not read its value."""

    __slots__ = ()

    def __contains__(self, key: Any) -> bool:
        spend_work()
        self._reads.add(("has", *self._prefix, key))
        return key in self._mapping


class _MemberView(_RelationView[_K, _V]):
    """A mapping of one service. An iteration reads its list of keys."""

    __slots__ = ()

    def __iter__(self) -> Iterator[_K]:
        self._reads.add(("names", *self._prefix))
        return iter(self._mapping)

    def __len__(self) -> int:
        self._reads.add(("names", *self._prefix))
        return len(self._mapping)


class _ProfileViews(dict[str, ServiceProfile]):
    """Each service has one view, as analyses compare profiles by identity."""

    # It precedes the arguments in the key of a derived relation.
    key_prefix: Subject = ()

    def __init__(
        self,
        profiles: Mapping[str, ServiceProfile],
        reads: set[Subject],
        derived: DerivedRelations | None = None,
    ) -> None:
        self._profiles, self.reads, self.derived = profiles, reads, derived

    def __missing__(self, name: str) -> ServiceProfile:
        if name not in self._profiles:
            self.reads.add(("profiles", name))
        view = self[name] = cast(ServiceProfile, _ProfileView(self._get_profile(name), self.reads))
        return view

    def _get_profile(self, name: str) -> ServiceProfile:
        return self._profiles[name]

    def _reject_access(self, *arguments: object) -> Any:
        raise TypeError("a query can read profiles only by subscript")

    get = items = keys = values = __contains__ = __iter__ = __len__ = _reject_access


class _ResolvedViews(_ProfileViews):
    key_prefix = ("<resolved>",)

    def _get_profile(self, name: str) -> ServiceProfile:
        resolution = find_resolution(profile := self._profiles[name])
        return resolution.profile if resolution else profile


class _FootprintView:
    def __init__(self, name: str, footprint: Footprint, reads: set[Subject]) -> None:
        self._name, self._footprint, self._reads = name, footprint, reads

    def __getattr__(self, member: str) -> Any:
        is_projected = member in FOOTPRINT_MEMBERS
        self._reads.add(
            ("footprint", member, self._name) if is_projected else ("steps", self._name)
        )
        value = self.__dict__[member] = getattr(self._footprint, member)
        return value


class _FootprintViews(Mapping[str, Footprint]):
    def __init__(self, profile: ServiceProfile, reads: set[Subject]) -> None:
        self._service, self._footprints = profile.service.name, profile.footprints
        self._reads = reads
        self._views: dict[str, Any] = {}

    def __getitem__(self, name: str) -> Footprint:
        spend_work()
        if (view := self._views.get(name)) is None:
            self._reads.add(("exists", name))
            view = self._views[name] = _FootprintView(name, self._footprints[name], self._reads)
        return cast(Footprint, view)

    def __iter__(self) -> Iterator[str]:
        self._reads.add(("names", "operation", self._service))
        return iter(self._footprints)

    def __len__(self) -> int:
        self._reads.add(("names", "operation", self._service))
        return len(self._footprints)


class _TableView:
    def __init__(self, name: Subject, table: Table, reads: set[Subject]) -> None:
        self._name, self._table, self._reads = name, table, reads

    def __getattr__(self, member: str) -> Any:
        if member not in Table.__struct_fields__:
            raise AttributeError(f"a query cannot read {member} of a table")
        self._reads.add(("table", member, *self._name))
        value = self.__dict__[member] = getattr(self._table, member)
        return value


class _TableViews(_MemberView[str, Any]):
    __slots__ = ("_views",)

    def __init__(self, prefix: Subject, tables: Mapping[str, Table], reads: set[Subject]) -> None:
        super().__init__(prefix, tables, reads)
        self._views: dict[str, _TableView] = {}

    def __getitem__(self, name: str) -> Any:
        if (view := self._views.get(name)) is None:
            table = super().__getitem__(name)
            view = self._views[name] = _TableView((self._prefix[1], name), table, self._reads)
        return view

    def get(self, key: str, default: Any = None) -> Any:
        return self[key] if key in self else default  # noqa: SIM401


class _ServiceView:
    def __init__(self, profile: ServiceProfile, reads: set[Subject]) -> None:
        self.name = name = profile.service.name
        self.operations = _MemberView(("operation", name), profile.service.operations, reads)
        self.tables = _TableViews(("tables", name), profile.service.tables, reads)


class _ProfileView:
    def __init__(self, profile: ServiceProfile, reads: set[Subject]) -> None:
        self._profile, self._reads = profile, reads
        self.service = _ServiceView(profile, reads)
        self.footprints = _FootprintViews(profile, reads)
        self._declarations: dict[str, Any] = {}

    def __getattr__(self, member: str) -> Any:
        value = getattr(self._profile, member)
        if member in PROFILE_MAPPINGS:
            value = _MemberView((member, self.service.name), value, self._reads)
        else:
            self._reads.add(("profiles", self.service.name))
        self.__dict__[member] = value
        return value

    def get_data_flow(self, name: str) -> DataFlow:
        self._reads.add(("steps", name))
        return self._profile.get_data_flow(name)

    def get_guards(self, name: str, step_index: int) -> frozenset[Guard]:
        self._reads.add(("operation", self.service.name, name))
        return self._profile.get_guards(name, step_index)

    def collect_nullable_fields(self, name: str) -> set[str]:
        self._reads.add(("operation", self.service.name, name))
        return self._profile.collect_nullable_fields(name)

    def create_term(self, name: str, expression: Expression) -> Term:
        return create_term(name, self.get_data_flow(name), self.service.tables, expression)

    def get_declaration_digest(self, name: str) -> bytes:
        self.get_declarations(name)
        return self._profile.get_declaration_digest(name)

    def can_report_cells(self, name: str) -> bool:
        self.get_declarations(name)
        return self._profile.can_report_cells(name)

    def get_declarations(self, name: str) -> tuple[Footprint, Operation, dict[str, Any]]:
        if (declarations := self._declarations.get(name)) is None:
            declarations = self._declarations[name] = self._profile.get_declarations(name)
            self._reads.add(("operation", self.service.name, name))
            self._reads.update(("declared table", self.service.name, t) for t in declarations[2])
        return cast(tuple[Footprint, Operation, dict[str, Any]], declarations)
