"""Finds what a copy adds to another's topic or external, and services that a policy reserves."""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence

from retrycheck.model.errors import Diagnostic
from retrycheck.model.intent import ONCE_PER_STEP
from retrycheck.model.linking.interfaces import Export
from retrycheck.model.linking.repetitions import map_optional_members
from retrycheck.model.syntax.parsing import Part
from retrycheck.schema.policy import Owners
from retrycheck.service.planner.component_usage import SCOPE_HINT, get_component, get_subject

# `_iter_foreign_exemptions` has the rule for these, if the head has both copies.
_EXEMPTIONS = ("accept", "bounds")


def iter_added_members(
    own: Sequence[Part],
    others: Sequence[Part],
    head_parts: Sequence[Part],
    other_head_parts: Sequence[Part],
    owners: Owners,
) -> Iterator[Diagnostic]:
    """The linker takes the union of the copies, so one could add a mark that proofs trust.

    If the head has both copies, either may be the owner's. A named `once_per` only demands more.
    """
    subjects = set(map(get_subject, own))
    foreign, held = (_map_members(parts, subjects) for parts in (others, head_parts))
    # Two copies that enter together must not vouch for each other.
    declarers = {(get_component(p), get_subject(p)) for p in others if get_subject(p) in subjects}
    settled = (
        part
        for part in other_head_parts
        if get_subject(part) in subjects and (get_component(part), get_subject(part)) in declarers
    )
    foreign = {s: m for s, m in foreign.items() if s not in held} | _map_members(settled, subjects)
    for part in own:
        section, name = subject = get_subject(part)
        export, owner = part.compiled, getattr(owners, section, {}).get(name)
        if subject not in foreign or not isinstance(export, Export) or owner == get_component(part):
            continue
        is_demand = export.effect is not None and export.effect.once_per != "step"
        allowed = (*_EXEMPTIONS, *(["once_per"] if is_demand else ())) if subject in held else ()
        for member, value in sorted(map_optional_members(export).items()):
            # A field that the others lack is new, with its namespace.
            is_new_field = member.startswith("fields.") and member not in foreign[subject]
            known = (None, foreign[subject].get(member), held.get(subject, {}).get(member))
            if value not in known and not (is_new_field or member in allowed):
                message = (
                    f"another component declares `{section}.{name}`, and this token may not add "
                    f"`{member}` to it"
                )
                hint = f"let its owner declare that, {SCOPE_HINT}"
                yield Diagnostic("invalid-value", message, hint, part.location)


def iter_kept_marks(
    own: Sequence[Part],
    others: Sequence[Part],
    head_parts: Sequence[Part],
    owners: Owners,
    published_topics: Container[str],
) -> Iterator[Diagnostic]:
    """Yield each trusted member that its owner removes, and that another copy would keep in force.

    Without an owner in the policy, that may be any declarer of an external or publisher of a topic.
    """
    subjects = set(map(get_subject, own))
    declared, held = (_map_members(parts, subjects) for parts in (own, head_parts))
    for part in (part for part in others if get_subject(part) in held):
        section, name = subject = get_subject(part)
        own_part = next(each for each in own if get_subject(each) == subject)
        may_own = section == "externals" or name in published_topics
        owner = getattr(owners, section).get(name)
        if owner != get_component(own_part) and (owner or not may_own):
            continue
        for member, value in sorted(_map_members([part], subjects).get(subject, {}).items()):
            is_removed = held[subject].get(member) and not declared[subject].get(member, value)
            if value and is_removed and _is_trusted(member, part):
                message = (
                    f"removing `{member}` from `{section}.{name}` has no effect, because the copy "
                    f"in {part.fragment.file} still has it"
                )
                hint = f"let that component remove it or its copy first, {SCOPE_HINT}"
                yield Diagnostic("invalid-value", message, hint, own_part.location)


def _is_trusted(member: str, part: Part) -> bool:
    """`open` and a named `once_per` only demand more."""
    effect = part.compiled.effect if isinstance(part.compiled, Export) else None
    is_demand = member == "once_per" and effect is not None and effect.once_per != ONCE_PER_STEP
    return not (is_demand or member in ("open", "bounds"))


def _map_members(
    parts: Iterable[Part], subjects: set[tuple[str, str]]
) -> dict[tuple[str, str], dict[str, str | None]]:
    members = defaultdict[tuple[str, str], dict[str, str | None]](dict)
    for part in parts:
        if (subject := get_subject(part)) in subjects and subject[0] in ("topics", "externals"):
            known = members[subject]
            if isinstance(part.compiled, Export):
                for name, value in map_optional_members(part.compiled).items():
                    known[name] = known.get(name) or value
    return dict(members)


def list_reserved_services(parts: Iterable[Part], owners: Mapping[str, str]) -> list[Part]:
    """Return the parts of services that `owners` gives to another component than theirs."""
    return [
        part
        for part in parts
        if part.fragment.section == "services"
        and owners.get(part.fragment.name) not in (None, get_component(part))
    ]


def iter_taken_services(
    reserved: Iterable[Part], head_parts: Iterable[Part], owners: Mapping[str, str]
) -> Iterator[Diagnostic]:
    """A component keeps a service that it had in the head before the policy named an owner."""
    held = {(get_component(part), get_subject(part)) for part in head_parts}
    for part in reserved:
        if (get_component(part), get_subject(part)) not in held:
            name = part.fragment.name
            message = f"the policy gives the service `{name}` to the component {owners[name]}"
            yield Diagnostic("duplicate-key", message, "choose another name", part.location)
