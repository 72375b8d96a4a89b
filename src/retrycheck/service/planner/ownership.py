"""Finds what the files of one component change in the declarations of other components.

Mappings merge across files, so a component could add `requires`, `accept` or a mark to any
declaration. A scalar or a list can be defined only once, so the component that defines one of a
declaration's *owning leaves* owns that declaration. A runtime fact belongs to the component that
owns its subject. Without such an owner, no component may strengthen a fact that another reads.

Without the scope `publish:PROJECT/*`, a component may declare only these:

- A member or a fact of an operation or a table that it declares. An operation, a table or a fact of
  a service, if it is that service's only component.
- A part of a topic or an external, if it is the only declarer, or has that part and a whole copy in
  the head. It may not copy an external that another has split over files.
- A member that the other copies of a topic or an external omit, if the policy makes it their owner.
- A field that the other copies of a topic lack, if it publishes the topic or nobody else does.
- A fact of a topic or an external that another uses, if it is the only declarer. The holder of such
  a fact in the head may keep or weaken it while it uses the subject, and so may the holder of a
  fact of a shared pool, or the only publisher of a topic. An ordered outbox counts as a fact of the
  topic whose only source it is.
- Top-level `bounds`, if it is the only component with a service, and never below the defaults.

It may not raise `bounds.items` for a list in the topic of another, declare facts of a subject that
it does not use, or delete a member that it holds for another, unless that member only excuses.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence

from msgspec.structs import replace

from retrycheck.client.names import get_component_prefix
from retrycheck.model.errors import Diagnostic
from retrycheck.model.intent import NO_EFFECT, Effect
from retrycheck.model.limits import MAX_ITEM_COUNT
from retrycheck.model.linking.interfaces import Export
from retrycheck.model.syntax.nodes import (
    Node,
    ScalarNode,
    SequenceNode,
    decode_fragment,
    get_entries,
)
from retrycheck.model.syntax.parsing import Part
from retrycheck.model.syntax.reader import get_text
from retrycheck.schema.policy import Owners
from retrycheck.service.planner.component_usage import (
    SCOPE_HINT,
    Usage,
    get_subject,
    is_whole,
    iter_declarations,
)
from retrycheck.service.planner.foreign_bounds import (
    iter_changed_bounds,
    iter_lowered_bounds,
    iter_raised_item_counts,
)
from retrycheck.service.planner.foreign_facts import iter_foreign_facts, iter_implied_orders
from retrycheck.service.planner.foreign_members import iter_added_members, iter_kept_marks
from retrycheck.service.planner.quotas import exceeds_quota

_IMPOSED_HINT = (
    "the component of this file must be published again without it, or else with a token that has "
    "the scope publish:PROJECT/*"
)
# The sections of `runtime`. The subjects of the first belong to a service.
_SERVICE_SECTIONS = ("operations", "outboxes", "services")
_ALL_SECTIONS = (*_SERVICE_SECTIONS, "pools", "topics", "externals")
_SERVICE_LABELS = ("description", "owner", "tier")
# An unknown operation is an error of the model.
_SHARED_SECTIONS = _ALL_SECTIONS[1:]
# Deleting one of these from another's declaration cannot weaken its checks.
_DELETABLE_MEMBERS = ("accept", "bookkeeping", "description", "initial", "on_mismatch")


def list_foreign_edits(
    prefix: str,
    parts: Sequence[Part],
    head_parts: Sequence[Part],
    owners: Owners | None = None,
    whole_head_parts: Sequence[Part] | None = None,
) -> list[Diagnostic]:
    """Return what the component whose file names start with `prefix` declares for others.

    `parts` are those of the whole model, and `head_parts` those of the component in the head. What
    it declared there for a shared subject may stay, so that a newcomer cannot block it.
    `whole_head_parts` is needed if other components differ from the head too.
    """
    own, others = _split_parts(prefix, parts)
    other_head_parts = _split_parts(prefix, whole_head_parts)[1] if whole_head_parts else others
    procedures = _map_procedures((*head_parts, *parts))
    usage, other_usage, head_usage = (Usage(p, procedures) for p in (own, others, head_parts))
    return [
        *_list_extensions(own, {*map(get_subject, others)} - _collect_kept_splits(own, head_parts)),
        *_iter_partial_copies(own, others, head_usage),
        *_iter_foreign_exemptions(own, others, head_parts),
        *iter_added_members(own, others, head_parts, other_head_parts, owners or Owners()),
        *iter_kept_marks(own, others, head_parts, owners or Owners(), usage.topic_sources),
        *_iter_foreign_fields(usage, other_usage, head_usage),
        *iter_raised_item_counts(usage, other_usage, head_usage),
        *_iter_foreign_services(usage, other_usage, head_usage),
        *iter_foreign_facts(usage, other_usage, head_usage, _ALL_SECTIONS, _SHARED_SECTIONS),
        *iter_implied_orders(usage, other_usage, head_usage),
        *_iter_deleted_demands(own, others, head_parts),
        *iter_lowered_bounds(usage),
        *iter_changed_bounds(usage, other_usage, head_usage),
    ]


def list_imposed_edits(
    prefix: str, parts: Sequence[Part], restricted_prefixes: Collection[str]
) -> list[Diagnostic]:
    """Return what the components `restricted_prefixes` declare for the component `prefix`.

    An earlier release admitted such files to a head. They would weaken each check of the component.
    """
    own, others = _split_parts(prefix, parts)
    procedures, diagnostics = _map_procedures(parts), list[Diagnostic]()
    usage, subjects = Usage(own, procedures), set(map(get_subject, own))
    components = defaultdict[str, list[Part]](list)
    for part in others:
        # Only these can concern the component, so most of a large head is never decoded.
        if get_subject(part) in subjects or part.fragment.section in ("runtime", "bounds"):
            components[get_component_prefix(part.fragment.file.partition("/")[0])].append(part)
    for other_prefix in sorted(components.keys() & restricted_prefixes):
        other_usage = Usage(components[other_prefix], procedures)
        diagnostics += _list_extensions(components[other_prefix], set())
        diagnostics += iter_foreign_facts(other_usage, usage, other_usage, _SERVICE_SECTIONS)
        diagnostics += iter_lowered_bounds(other_usage)
    return [replace(item, hint=_IMPOSED_HINT) for item in diagnostics]


def _split_parts(prefix: str, parts: Sequence[Part]) -> tuple[list[Part], list[Part]]:
    own = [part for part in parts if part.fragment.file.startswith(prefix)]
    return own, [part for part in parts if not part.fragment.file.startswith(prefix)]


def _map_procedures(parts: Iterable[Part]) -> dict[str, Export]:
    exports = ((part.fragment.name, part.compiled) for part in parts)
    return {name: e for name, e in exports if isinstance(e, Export) and e.procedure is not None}


def _iter_foreign_services(own: Usage, others: Usage, head: Usage) -> Iterator[Diagnostic]:
    """A further operation can finish the work of another, and so excuse its loss."""
    for name in sorted(own.services.keys() & others.services.keys()):
        known = {path for p in head.services.get(name, ()) for _, path, _ in iter_declarations(p)}
        known.update([f"services.{name}.{label}" for label in _SERVICE_LABELS] if known else ())
        other = next((p for p in others.services[name] if any(iter_declarations(p))), None)
        for path, node in _iter_service_members(own.services[name]):
            if other is not None and path not in known:
                message = (
                    f"the service `{name}` is declared in {other.fragment.file}, "
                    f"and this token may not add `{path}` to it"
                )
                hint = f"declare it in a service of this component, {SCOPE_HINT}"
                yield Diagnostic("duplicate-key", message, hint, node.get_key_location())


def _iter_service_members(parts: Iterable[Part]) -> Iterator[tuple[str, Node]]:
    """Yield the path and the node of each label, and of each whole operation or table."""
    for part in parts:
        entries = get_entries(decode_fragment(part.fragment))
        for label in filter(entries.__contains__, _SERVICE_LABELS):
            yield f"services.{part.fragment.name}.{label}", entries[label]
        yield from ((path, node) for s, path, node in iter_declarations(part) if is_whole(s, node))


def _iter_partial_copies(
    own: Sequence[Part], others: Sequence[Part], head: Usage
) -> Iterator[Diagnostic]:
    """A new copy of an external would gain the members that another component has in a part."""
    parts = {p.fragment.name: p for p in own if p.fragment.section == "externals"}
    for other in (p for p in others if p.fragment.section == "externals"):
        name = other.fragment.name
        is_new_copy = name in parts and ("externals", name) not in head.exports
        if is_new_copy and not is_whole("externals", decode_fragment(other.fragment)):
            message = f"`externals.{name}` has further members in {other.fragment.file}"
            hint = "use it without a copy, or let that component declare all of it in one file"
            yield Diagnostic("duplicate-key", message, hint, parts[name].location)


def _iter_foreign_exemptions(
    own: Sequence[Part], others: Sequence[Part], head_parts: Sequence[Part]
) -> Iterator[Diagnostic]:
    """The `accept` or `bounds` of one copy of an external can undo the `once_per` of another."""

    def iter_effects(parts: Sequence[Part]) -> Iterator[tuple[Part, Effect]]:
        exports = ((p, p.compiled) for p in parts if isinstance(p.compiled, Export))
        return ((part, export.effect) for part, export in exports if export.effect)

    declarers = {p.fragment.name: p for p, effect in iter_effects(others) if effect.once_per}
    for part, effect in iter_effects(own):
        name = part.fragment.name
        known = [e for p, e in iter_effects((*others, *head_parts)) if p.fragment.name == name]
        if name in declarers and not all(
            getattr(effect, member) in (getattr(item, member) for item in (NO_EFFECT, *known))
            for member in ("acceptances", "bounds")
        ):
            message = (
                f"{declarers[name].fragment.file} declares the `once_per` of `{name}`, and this "
                "token may not give it `accept` or `bounds`"
            )
            hint = f"let that component declare them, {SCOPE_HINT}"
            yield Diagnostic("invalid-value", message, hint, part.location)


def _iter_foreign_fields(own: Usage, others: Usage, head: Usage) -> Iterator[Diagnostic]:
    """A topic has the fields of all copies, so each one takes a name and room from the others."""
    for topic in sorted(own.topics.keys() & others.topics.keys()):
        fields, other_names = own.map_fields(topic), others.map_fields(topic).keys()
        names, head_names = fields.keys() - other_names, head.map_fields(topic).keys() - other_names
        if topic in others.topic_sources and topic not in own.topic_sources:
            reason, remedy = "another component publishes it", "let its publisher add it first"
        elif exceeds_quota(len(names), len(head_names), len(other_names), MAX_ITEM_COUNT):
            reason, remedy = "its copy would take over half of the free fields", "declare fewer"
        else:
            continue
        if name := min(names - head_names, default=None):
            message = f"this token may not add `{name}` to the topic `{topic}`, because {reason}"
            location = fields[name].get_key_location()
            yield Diagnostic("invalid-value", message, f"{remedy}, {SCOPE_HINT}", location)


def _collect_kept_splits(own: Sequence[Part], head_parts: Sequence[Part]) -> set[tuple[str, str]]:
    """Return the topics and externals that span several files of a component, as in the head."""
    extensions: list[dict[tuple[str, str], list[object]]] = [{}, {}]
    complete_subjects = set[tuple[str, str]]()
    for parts, contents in zip((own, head_parts), extensions, strict=True):
        for part in (each for each in parts if each.fragment.section in ("topics", "externals")):
            if not is_whole(part.fragment.section, node := decode_fragment(part.fragment)):
                contents.setdefault(get_subject(part), []).append(_erase_positions(node))
            elif parts is head_parts:
                complete_subjects.add(get_subject(part))
    return {key for key in complete_subjects if extensions[0].get(key) == extensions[1].get(key)}


def _erase_positions(node: Node) -> object:
    if isinstance(node, ScalarNode):
        return node.text, node.style
    if isinstance(node, SequenceNode):
        return list(map(_erase_positions, node.items))
    return {key: _erase_positions(child) for key, child in node.entries.items()}


def _list_extensions(
    parts: Iterable[Part], foreign_names: set[tuple[str, str]]
) -> list[Diagnostic]:
    """`parts` are of one component. Others declare the sections and names `foreign_names`."""
    diagnostics: list[Diagnostic] = []
    unowned: dict[str, Diagnostic] = {}
    owned_paths = set()
    for part in parts:
        for section, path, node in iter_declarations(part):
            if is_whole(section, node):
                owned_paths.add(path)
            elif (
                section in ("topics", "externals", "procedures")
                and get_subject(part) in foreign_names
            ):
                # Any component may repeat the whole declaration, so that proves no ownership.
                diagnostics.append(_describe_extension(path, node))
            else:
                unowned[path] = _describe_extension(path, node)
    return diagnostics + [item for path, item in unowned.items() if path not in owned_paths]


def _iter_deleted_demands(
    own: Sequence[Part], others: Sequence[Part], head_parts: Sequence[Part]
) -> Iterator[Diagnostic]:
    """Yield what `head_parts` add to the declarations of `others`, if `own` must not delete it."""
    subjects = {get_subject(p) for p in head_parts} & {get_subject(p) for p in others}
    held, kept, foreign = (
        [d for part in parts if get_subject(part) in subjects for d in iter_declarations(part)]
        for parts in (head_parts, own, others)
    )
    owned = {path for s, path, node in held if s in ("tables", "operations") and is_whole(s, node)}
    # `_list_extensions` reports an extension that stays.
    extended = {path for section, path, node in kept if not is_whole(section, node)}
    paths = {path for _, path, _ in foreign} - owned - extended
    for section, path, node in held:
        entries = get_entries(node)
        values = map(get_text, get_entries(entries.get("requires")).values())
        members = entries.keys() - {"requires", *_DELETABLE_MEMBERS}
        is_demand = members or any(value.lower() != "false" for value in values)
        if is_demand and path in paths and not is_whole(section, node):
            message = f"deleting this from the head weakens `{path}`, and this token may not do so"
            hint = "publish with a token that has the scope publish:PROJECT/*"
            yield Diagnostic("invalid-value", message, hint, node.get_key_location())


def _describe_extension(path: str, node: Node) -> Diagnostic:
    message = f"`{path}` is incomplete here, and this token may not add to another declaration"
    hint = f"declare all of it in one file, {SCOPE_HINT}"
    return Diagnostic("missing-key", message, hint, node.get_key_location())
