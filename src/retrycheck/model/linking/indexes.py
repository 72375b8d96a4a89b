"""Derive a dictionary from that of the previous load. No function here mutates an argument."""

import itertools
import operator
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from retrycheck.schema.facts import FactPath
from retrycheck.schema.identity_memo import memoize_by_identity

_K = TypeVar("_K", bound=Hashable)
_V = TypeVar("_V")

# The values that have each key, in the order of their addition. No tuple is empty.
Index = dict[_K, tuple[_V, ...]]


@dataclass(frozen=True)
class SortedSection(Generic[_V]):
    """The declarations of one section of a model, and their digests, sorted by name."""

    values: dict[str, _V] = field(default_factory=dict)
    digests: dict[str, bytes] = field(default_factory=dict)

    def apply_changes(self, changes: Mapping[str, tuple[_V, bytes] | None]) -> "SortedSection[_V]":
        """`None` deletes a name. A value whose digest is unchanged remains the same object."""
        values: dict[str, _V | None] = {}
        digests: dict[str, bytes | None] = {}
        for name, change in changes.items():
            value, digest = change or (None, None)
            if digest != self.digests.get(name):
                values[name], digests[name] = value, digest
        return SortedSection(
            update_sorted(self.values, values), update_sorted(self.digests, digests)
        )


def update_index(
    index: Index[_K, _V],
    removed: Sequence[_V],
    added: Sequence[_V],
    get_keys: Callable[[_V], Iterable[_K]],
) -> tuple[Index[_K, _V], list[_K]]:
    """Return `index` without the objects `removed` and with `added`, and all their keys."""
    if not (removed or added):
        return index, []
    removed_ids = set(map(id, removed))
    changes: dict[_K, list[_V]] = defaultdict(list, {k: [] for v in removed for k in get_keys(v)})
    for value in added:
        for key in get_keys(value):
            changes[key].append(value)
    updated = index.copy()
    for key, values in changes.items():
        if key in index:
            values[:0] = [value for value in index[key] if id(value) not in removed_ids]
        if values:
            updated[key] = tuple(values)
        else:
            del updated[key]
    return updated, list(changes)


def update_entries(mapping: dict[_K, _V], changes: Mapping[_K, _V | None]) -> dict[_K, _V]:
    """Return `mapping` with `changes`, in which `None` deletes a key."""
    if not changes:
        return mapping
    updated = mapping.copy()
    for key, value in changes.items():
        if value is None:
            updated.pop(key, None)
        else:
            updated[key] = value
    return updated


def update_sorted(mapping: dict[str, _V], changes: Mapping[str, _V | None]) -> dict[str, _V]:
    """Like `update_entries`, for a `mapping` that is sorted by key and must remain so."""
    updated = update_entries(mapping, changes)
    if all(key in mapping for key in changes):
        return updated
    return {key: updated[key] for key in sorted(updated)}


def find_changed_keys(old: Mapping[_K, object], new: Mapping[_K, object]) -> set[_K]:
    """Return the keys that only one mapping has, or whose values differ. No value is `None`."""
    return _find_keys(old, new, operator.ne)


def find_replaced_keys(old: Mapping[_K, object], new: Mapping[_K, object]) -> set[_K]:
    """Like `find_changed_keys`, but compare the values by identity."""
    return _find_keys(old, new, operator.is_not)


@memoize_by_identity(4)
def find_changed_facts(
    old: Mapping[FactPath, object], new: Mapping[FactPath, object]
) -> Set[FactPath]:
    """The loader, the index and the report all ask this. Equality would confuse `1` and `true`."""
    return {
        path for path in find_replaced_keys(old, new) if repr(old.get(path)) != repr(new.get(path))
    }


def _find_keys(
    old: Mapping[_K, object], new: Mapping[_K, object], differ: Callable[[object, object], bool]
) -> set[_K]:
    """No Python code runs for an unchanged key, which takes about 40 ns."""
    if old is new:
        return set()
    if len(old) <= len(new) and not any(map(operator.is_not, old, new)):
        # Without look-ups, which hash each tuple and miss the cache in a large model.
        changed = itertools.compress(new, map(differ, new.values(), old.values()))
        return {*changed, *itertools.islice(new, len(old), None)}
    keys = set(itertools.compress(new, map(differ, new.values(), map(old.get, new))))
    if len(old) + sum(key not in old for key in keys) > len(new):
        keys.update(itertools.filterfalse(new.__contains__, old))
    return keys
