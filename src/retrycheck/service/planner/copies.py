"""Leaves a copy of another component's topic or external out of the head.

The first declarer so stays the only one, and can change its declaration. A copy is replaced with
spaces, which keeps every line, and only if that leaves the hash of the model as it is.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

import yaml

from retrycheck.model.errors import InvalidModelError
from retrycheck.model.linking.interfaces import ServiceInterface
from retrycheck.model.syntax.parsing import Part
from retrycheck.service.planner.component_usage import get_component
from retrycheck.service.planner.erasure import erase_declarations

_SECTIONS = ("topics", "externals")
# Each further attempt loads the model.
_MAX_ATTEMPT_COUNT = 64


class Copy(NamedTuple):
    file: str
    section: str
    name: str
    owner: str


def list_copies(
    parts: Collection[Part],
    head_parts: Iterable[Part],
    components: Collection[str],
    owners: Mapping[str, Mapping[str, str]],
) -> list[Copy]:
    """Return the new copies in `components`, and each copy of what `owners` assigns to another.

    `head_parts` are those of `components` in the head. `owners` is keyed by section and name.
    """
    declared = defaultdict[tuple[str, str], dict[str, list[Part]]](dict)
    publishers = defaultdict[str, set[str]](set)
    for part in parts:
        if part.fragment.section in _SECTIONS:
            subject = part.fragment.section, part.fragment.name
            declared[subject].setdefault(get_component(part), []).append(part)
        elif isinstance(part.compiled, ServiceInterface):
            for topic in part.compiled.sources:
                publishers[topic].add(get_component(part))
    known = {(get_component(p), p.fragment.section, p.fragment.name) for p in head_parts}
    copies = []
    for (section, name), declarers in declared.items():
        if (owner := owners.get(section, {}).get(name, "")) in declarers:
            names = declarers.keys() - {owner}
        else:
            names = {c for c in declarers if c in components and (c, section, name) not in known}
            if section == "topics" and publishers[name].isdisjoint(declarers.keys() - names):
                # A subscriber that came first must not own the messages of their publisher.
                names -= publishers[name]
            owner = min(declarers.keys() - names, default="")
        for own_parts in (declarers[component] for component in sorted(names) if owner):
            if len(own_parts) == 1:
                copies.append(Copy(own_parts[0].fragment.file, section, name, owner))
    return copies


def remove_copies(
    files: Mapping[str, bytes], copies: list[Copy], hash_model: Callable[[dict[str, bytes]], str]
) -> dict[str, bytes]:
    """Return the files that change. A copy that adds something to the declaration stays."""
    changed: dict[str, bytes] = {}
    try:
        expected_hash = hash_model(dict(files)) if copies else ""
    except InvalidModelError:
        return {}
    groups = [copies] if copies else []
    for _ in range(_MAX_ATTEMPT_COUNT):
        if not groups:
            break
        group, attempt = groups.pop(), dict(changed)
        try:
            for file in {copy.file for copy in group}:
                owners = {(c.section, c.name): c.owner for c in group if c.file == file}
                text = attempt.get(file, files[file]).decode()
                attempt[file] = erase_declarations(text, owners).encode()
            is_equal = hash_model({**files, **attempt}) == expected_hash
        except (InvalidModelError, UnicodeDecodeError, yaml.YAMLError):
            is_equal = False
        if is_equal:
            changed = attempt
        elif len(group) > 1:
            groups += group[: len(group) // 2], group[len(group) // 2 :]
    return changed
