"""Finds what the files of one component change in the declarations of other components.

Mappings merge across files, so a component could add `requires`, `accept` or a mark to any
declaration. A scalar or a list can be defined only once, so the component that defines one of a
declaration's *owning leaves* owns that declaration. A runtime fact belongs to the component that
owns its subject.
"""

from collections.abc import Iterable, Iterator, Sequence

from retrycheck.model.compiler.declarations import compile_bounds
from retrycheck.model.compiler.runtime import CompiledRuntime
from retrycheck.model.errors import Diagnostic
from retrycheck.model.limits import DEFAULT_ITEM_COUNT
from retrycheck.model.linking.interfaces import ServiceInterface, get_export_key
from retrycheck.model.syntax.nodes import Node, decode_fragment, get_entries
from retrycheck.model.syntax.parsing import Part
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.schema.facts import FactPath
from retrycheck.schema.requirements import Bounds, get_service_name

_OWNING_LEAVES = {
    "topics": ["identity"],
    "externals": ["idempotency"],
    "tables": ["key"],
    "operations": ["subscribe", "request.identity", "poll.table"],
}
_SCOPE_HINT = "or publish with a token that has the scope publish:PROJECT/*"


def list_foreign_edits(
    prefix: str, parts: Sequence[Part], head_parts: Sequence[Part]
) -> list[Diagnostic]:
    """Return what the component whose file names start with `prefix` declares for others.

    `parts` are those of the whole model, and `head_parts` those of the component in the head. What
    it declared there for a shared subject may stay, so that a newcomer cannot block it.
    """
    own = [part for part in parts if part.fragment.file.startswith(prefix)]
    others = [part for part in parts if not part.fragment.file.startswith(prefix)]
    usage, other_usage, head_usage = _Usage(own), _Usage(others), _Usage(head_parts)
    return [
        *_list_extensions(own, {(p.fragment.section, p.fragment.name) for p in others}),
        *_iter_foreign_services(usage, other_usage, head_usage),
        *_iter_foreign_facts(usage, other_usage, head_usage),
        *_iter_foreign_bounds(usage, other_usage, head_usage),
    ]


class _Usage:
    """What some components declare and use. `facts` includes their presets."""

    def __init__(self, parts: Iterable[Part]) -> None:
        self.services: dict[str, list[Part]] = {}
        self.runtimes: list[CompiledRuntime] = []
        self.facts: dict[FactPath, object] = {}
        self.bounds: dict[str, tuple[int, Node]] = {}
        self.externals, self.published_topics = set[str](), set[str]()
        self.references, self.pools = set[str](), set[str]()
        for part in parts:
            self._add_part(part)

    def declares_operation(self, name: str) -> bool:
        parts = self.services.get(get_service_name(name), ())
        expected_path = "services." + name.replace(".", ".operations.", 1)
        return any(path == expected_path for p in parts for _, path, _ in _iter_declarations(p))

    def uses_outbox(self, name: str) -> bool:
        return any(
            name in outboxes
            for part in self.services.get(get_service_name(name), ())
            if isinstance(part.compiled, ServiceInterface)
            for outboxes in part.compiled.sources.values()
        )

    def _add_part(self, part: Part) -> None:
        if isinstance(compiled := part.compiled, ServiceInterface):
            self.services.setdefault(part.fragment.name, []).append(part)
            self.references.update(compiled.references)
            self.published_topics.update(compiled.sources)
        elif isinstance(compiled, CompiledRuntime):
            self.runtimes.append(compiled)
            self.pools.update(compiled.used_pools)
            for group in compiled.groups.values():
                self.facts |= {**group.declared, **group.presets}
        elif part.fragment.section == "externals":
            self.externals.add(part.fragment.name)
        elif part.fragment.section == "bounds":
            node = decode_fragment(part.fragment)
            values, item_count = compile_bounds(NodeReader(), node)
            values |= {} if item_count is None else {"items": item_count}
            self.bounds |= {n: (value, get_entries(node)[n]) for n, value in values.items()}


def _iter_foreign_services(own: _Usage, others: _Usage, head: _Usage) -> Iterator[Diagnostic]:
    """A further operation can finish the work of another, and so excuse its loss."""
    for name in sorted(own.services.keys() & others.services.keys()):
        known = {path for p in head.services.get(name, ()) for _, path, _ in _iter_declarations(p)}
        other = next((p for p in others.services[name] if any(_iter_declarations(p))), None)
        for section, path, node in (d for p in own.services[name] for d in _iter_declarations(p)):
            is_whole = any(_has_leaf(node, leaf) for leaf in _OWNING_LEAVES[section])
            if other is not None and is_whole and path not in known:
                message = (
                    f"the service `{name}` is declared in {other.fragment.file}, "
                    f"and this token may not add `{path}` to it"
                )
                hint = f"declare it in a service of this component, {_SCOPE_HINT}"
                yield Diagnostic("duplicate-key", message, hint, node.get_key_location())


def _iter_foreign_facts(own: _Usage, others: _Usage, head: _Usage) -> Iterator[Diagnostic]:
    changed = {path[:2] for path, value in own.facts.items() if head.facts.get(path) != value}
    sections = (item for runtime in own.runtimes for item in runtime.subjects.items())
    for section, subjects in sections:
        is_shared = section not in ("operations", "outboxes")
        for name, subject in subjects.items():
            is_kept = is_shared and (section, name) not in changed
            if section == "services":
                is_kept &= name in own.services
            if not is_kept and _is_foreign_subject(section, name, own, others):
                message = (
                    f"the checks of another component read `runtime.{section}.{name}`, "
                    "and this token may not declare it"
                )
                hint = f"move it to the component that owns `{name}`, {_SCOPE_HINT}"
                yield Diagnostic("invalid-value", message, hint, subject.location)


def _is_foreign_subject(section: str, name: str, own: _Usage, others: _Usage) -> bool:
    """A topic belongs to its only publisher, and an external to the only one that declares it."""
    match section:
        case "operations":
            return others.declares_operation(name) and not own.declares_operation(name)
        case "outboxes":
            return others.uses_outbox(name)
        case "services":
            return name in others.services
        case "pools":
            return name in others.pools
        case "topics":
            is_owned = name in own.published_topics and name not in others.published_topics
            return not is_owned and get_export_key("topic", name) in others.references
        case "externals":
            is_owned = name in own.externals and name not in others.externals
            return not is_owned and get_export_key("external", name) in others.references
    return True


def _list_extensions(
    parts: Iterable[Part], foreign_names: set[tuple[str, str]]
) -> list[Diagnostic]:
    """`parts` are of one component. Others declare the sections and names `foreign_names`."""
    diagnostics: list[Diagnostic] = []
    unowned: dict[str, Diagnostic] = {}
    owned_paths = set()
    for part in parts:
        for section, path, node in _iter_declarations(part):
            if any(_has_leaf(node, leaf) for leaf in _OWNING_LEAVES[section]):
                owned_paths.add(path)
            elif section in ("topics", "externals"):
                # Any component may repeat the whole declaration, so that proves no ownership.
                if (section, part.fragment.name) in foreign_names:
                    diagnostics.append(_describe_extension(path, node))
            else:
                unowned[path] = _describe_extension(path, node)
    return diagnostics + [item for path, item in unowned.items() if path not in owned_paths]


def _iter_declarations(part: Part) -> Iterator[tuple[str, str, Node]]:
    """Yield the section, the path and the node of each declaration in `part`."""
    section, name = part.fragment.section, part.fragment.name
    if section in ("topics", "externals"):
        yield section, f"{section}.{name}", decode_fragment(part.fragment)
    elif section == "services":
        entries = get_entries(decode_fragment(part.fragment))
        for member in ("tables", "operations"):
            for key, node in get_entries(entries.get(member)).items():
                yield member, f"services.{name}.{member}.{key}", node


def _has_leaf(node: Node, leaf: str) -> bool:
    parent, _, key = leaf.rpartition(".")
    return key in get_entries(get_entries(node).get(parent) if parent else node)


def _describe_extension(path: str, node: Node) -> Diagnostic:
    message = f"`{path}` is incomplete here, and this token may not add to another declaration"
    hint = f"declare all of it in one file, {_SCOPE_HINT}"
    return Diagnostic("missing-key", message, hint, node.get_key_location())


def _iter_foreign_bounds(own: _Usage, others: _Usage, head: _Usage) -> Iterator[Diagnostic]:
    """A higher bound can end the checks of others by a limit, and the gate then tells less."""
    for name, (value, node) in own.bounds.items():
        default = getattr(Bounds(), name, DEFAULT_ITEM_COUNT)
        head_value = head.bounds[name][0] if name in head.bounds else default
        if value < default or (others.services and value != head_value):
            verb = "lowers" if value < max(default, head_value) else "raises"
            message = (
                f"this {verb} `bounds.{name}` of every component, and this token may not do so"
            )
            hint = f"set `bounds` in the operations of this component, {_SCOPE_HINT}"
            yield Diagnostic("invalid-value", message, hint, node.get_key_location())
