"""Recognizes an edit that can hide nothing from the gate, whatever the base is known to do.

Such an edit only renames, respells, and adds fields that nothing reads.
"""

import operator
from collections.abc import Mapping

from msgspec.structs import replace

from retrycheck.model.declarations import External, Message, Operation, Service, Table
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.intent import NO_COUNTS, Count, EffectKey, Intent, OperationCounts
from retrycheck.model.rewriting import NO_INDEX, map_count_expressions, map_operands
from retrycheck.rollout.counts import get_base_counts, resolve_removed_bindings
from retrycheck.rollout.operations import find_operation
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.renames import rename_keys
from retrycheck.rollout.spellings import match_spellings
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest


def is_equivalent_edit(releases: Releases) -> bool:
    """The renames are those of `releases`, which are safe to deploy or declared to be."""
    old, new = releases.old, releases.new
    if old.content_hash == new.content_hash or not all(
        _adds_only_stable_values(releases, name) for name in releases.changed_operations
    ):
        return False
    names = {old_name: name for name, old_name in releases.base_names.items()}
    pairs = {(get_service_name(a), get_service_name(b)) for a, b in names.items()}
    # An operation that leaves its service leaves its locks, and another topic has other facts.
    if not len(pairs) == len(dict(pairs)) == len({b for _, b in pairs}) or any(
        releases.base.get_operation(a).topic != new.get_operation(b).topic
        for a, b in names.items()
        if find_operation(new, b)
    ):
        return False
    names |= dict(pairs) | dict(releases.target_names)
    effects = dict(sorted(rename_keys(old.intent.effects, names).items()))
    services = [(old.services.get(n), new.services.get(n)) for n in releases.service_names]
    return (
        all(_has_same_members(*pair, releases, names) for pair in services if any(pair))
        and _digest_declarations(old.externals) == _digest_declarations(new.externals)
        and (old.topics.keys(), old.bounds) == (new.topics.keys(), new.bounds)
        and all(_is_extension(old.topics[n], item, new.intent) for n, item in new.topics.items())
        and compute_digest(replace(old.intent, effects=effects)) == compute_digest(new.intent)
        and {(s, names.get(n, n), a): value for (s, n, a), value in old.facts.items()} == new.facts
    )


def _adds_only_stable_values(releases: Releases, name: str) -> bool:
    """An unchanged receiver reads no new field, but one outside the model sees each value."""
    pairs = releases.extended_sends.get(name, ())
    return bool(pairs) and all(
        isinstance(send.values[field], Constant | InputField)
        for old, send in pairs
        for field in send.values.keys() - old.values.keys()
    )


def _is_extension(old: Message, new: Message, intent: Intent) -> bool:
    """A call takes a name of `once_per` from the fields of its input."""
    if old is new:
        return True
    added = new.fields.keys() - old.fields.keys()
    keys = (e.once_per for e in intent.effects.values() if isinstance(e.once_per, tuple))
    kept = replace(new, fields={n: item for n, item in new.fields.items() if n not in added})
    return compute_digest(old) == compute_digest(kept) and all(map(added.isdisjoint, keys))


def _digest_declarations(declarations: Mapping[str, Table | External]) -> dict[str, bytes]:
    return {n: compute_digest(replace(item, renamed_from=None)) for n, item in declarations.items()}


def _has_same_members(
    old: Service | None, new: Service | None, releases: Releases, names: Mapping[str, str]
) -> bool:
    if old is None or new is None or old.operations.keys() != new.operations.keys():
        return False
    acceptances = {
        names.get(name, name): {replace(e, target=names.get(e.target, e.target)) for e in entries}
        for name, entries in old.acceptances.items()
    }
    return (
        _digest_declarations(old.tables) == _digest_declarations(new.tables)
        and acceptances == {name: set(entries) for name, entries in new.acceptances.items()}
        and {names.get(name, name) for name in old.open_requests} == set(new.open_requests)
        and all(
            _is_same_operation(
                old.operations[name], item, new.counts.get(name, NO_COUNTS), releases
            )
            for name, item in new.operations.items()
        )
    )


def _is_same_operation(
    old: Operation, new: Operation, counts: OperationCounts, releases: Releases
) -> bool:
    """`counts` are those of `new`, whose steps are a spelling of those of `old`."""
    members = ((item.requirements, item.bounds, item.opt_outs) for item in (old, new))
    if operator.ne(*members) or not _is_extension(old.input, new.input, releases.new.intent):
        return False
    old_counts = get_base_counts(releases, new.name)
    if old_counts == counts == NO_COUNTS or new.name in releases.extended_sends:
        return compute_digest(old_counts) == compute_digest(counts)
    if (correspondence := match_spellings(old, new)) is None:
        return False
    indexes: dict[int | None, int | None] = {None: None}
    indexes.update(correspondence.indexes.items())
    old_counts = map_count_expressions(
        resolve_removed_bindings(old_counts, old),
        lambda _, value: map_operands(value, correspondence.rename_operand),
    )
    counts = resolve_removed_bindings(counts, new)
    old_items: list[Count | EffectKey] = [*old_counts.counts, *old_counts.effect_keys]
    old_items = [replace(item, index=indexes.get(item.index, NO_INDEX)) for item in old_items]
    items = (*counts.counts, *counts.effect_keys)
    return sorted(map(compute_digest, old_items)) == sorted(map(compute_digest, items))
