"""Sort and digest runtime facts in groups, so that one edit does not repeat that for all of them.

A group holds the facts of one section whose names agree up to the first dot. Groups therefore do
not depend on how facts are spread over files, and their keys sort as their paths do.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from retrycheck.model.facts import FACTS
from retrycheck.model.hashing import freeze_preset, freeze_preset_facts
from retrycheck.model.presets import Preset, expand_preset
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.values import Value, compute_digest

PRESET_KEY = "preset"
_ATTRIBUTES = {
    section: [attribute for other, attribute in FACTS if other == section] for section, _ in FACTS
}

# The facts as written, and each preset at the attribute `PRESET_KEY`.
DeclaredFacts = dict[FactPath, FactValue | Preset]


class FactGroup(Value, frozen=True, array_like=True):
    """`facts` is `declared` with its presets expanded, sorted. `digest` enters the model's hash.

    `conflicts` holds the paths of the declared facts that contradict a preset.
    `unhashed_facts` has the facts of each entry whose preset `digest` covers by other facts.
    """

    declared: dict[FactPath, FactValue]
    presets: dict[FactPath, Preset]
    facts: dict[FactPath, FactValue]
    digest: bytes
    conflicts: tuple[FactPath, ...]
    unhashed_facts: tuple[tuple[str, str, dict[str, FactValue]], ...]

    def count_entries(self) -> int:
        return len(self.declared) + len(self.presets)


def split_groups(declared: DeclaredFacts) -> dict[str, FactGroup]:
    groups: defaultdict[str, DeclaredFacts] = defaultdict(dict)
    for path, value in declared.items():
        groups[_get_group_key(*path[:2])][path] = value
    return {key: _build_group(entries) for key, entries in groups.items()}


def find_preset(groups: Mapping[str, FactGroup], section: str, name: str) -> Preset | None:
    group = groups.get(_get_group_key(section, name))
    return None if group is None else group.presets.get((section, name, PRESET_KEY))


def _get_group_key(section: str, name: str) -> str:
    prefix, dot, _ = name.partition(".")
    return f"{section} {prefix}{dot}"


def join_groups(parts: Iterable[FactGroup]) -> FactGroup:
    entries: DeclaredFacts = {}
    for part in parts:
        entries.update(part.declared)
        entries.update(part.presets)
    return _build_group(entries)


def _build_group(entries: DeclaredFacts) -> FactGroup:
    presets = {path: value for path, value in entries.items() if isinstance(value, Preset)}
    declared = {path: value for path, value in entries.items() if not isinstance(value, Preset)}
    facts = dict(declared)
    frozen: DeclaredFacts = dict(declared)
    conflicts, unhashed = [], []
    for (section, name, _), preset in sorted(presets.items()):
        paths = ((section, name, attribute) for attribute in _ATTRIBUTES[section])
        own_facts = {path[2]: declared[path] for path in paths if path in declared}
        expanded, attributes = expand_preset(section, preset, own_facts)
        facts.update({(section, name, attribute): value for attribute, value in expanded.items()})
        conflicts += [(section, name, attribute) for attribute in attributes]
        frozen_preset = freeze_preset(section, preset)
        for attribute, frozen_value in frozen_preset.items():
            frozen.setdefault((section, name, attribute), frozen_value)
        frozen_facts = freeze_preset_facts(section, preset, expanded)
        if PRESET_KEY not in frozen_preset and frozen_preset | own_facts != frozen_facts:
            unhashed.append((section, name, frozen_facts))
    digest = compute_digest(sorted(frozen.items()))
    return FactGroup(
        declared, presets, dict(sorted(facts.items())), digest, tuple(conflicts), tuple(unhashed)
    )
