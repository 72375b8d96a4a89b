"""What the files of some components declare and use."""

from collections.abc import Iterable, Iterator

from retrycheck.model.compiler.declarations import compile_bounds
from retrycheck.model.compiler.runtime import CompiledRuntime
from retrycheck.model.constructs.topics import get_topic_node
from retrycheck.model.grammar import MODEL_BOUNDS
from retrycheck.model.linking.interfaces import (
    Export,
    ServiceInterface,
    add_procedures,
    iter_item_counts,
)
from retrycheck.model.syntax.nodes import Node, decode_fragment, get_entries
from retrycheck.model.syntax.parsing import Part
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.model.syntax.references import get_export_key
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.requirements import get_service_name

_OWNING_LEAVES = {
    "topics": ["identity"],
    "externals": ["idempotency"],
    "flows": ["key"],
    "procedures": ["steps"],
    "tables": ["key"],
    "operations": ["subscribe", "request.identity", "poll.table"],
}
SCOPE_HINT = "or publish with a token that has the scope publish:PROJECT/*"


def get_subject(part: Part) -> tuple[str, str]:
    return part.fragment.section, part.fragment.name


def get_component(part: Part) -> str:
    return part.fragment.file.partition("/")[0]


class Usage:
    """What some components declare and use.

    `facts` has their presets expanded, and `subjects` also covers a preset that implies
    nothing. `topic_sources` is as `ServiceInterface.sources`. `topics` has the parts of each topic,
    and `item_counts` the highest `bounds.items` of its subscribers, with the part that sets it.
    """

    def __init__(self, parts: Iterable[Part], procedures: dict[str, Export]) -> None:
        self._procedures = procedures
        self.services: dict[str, list[Part]] = {}
        self.runtimes: list[CompiledRuntime] = []
        self.facts: dict[FactPath, FactValue] = {}
        self.topic_sources: dict[str, set[str]] = {}
        self.bounds: dict[str, tuple[int, Node]] = {}
        self.topics: dict[str, list[Part]] = {}
        self.item_counts: dict[str, tuple[int, Part]] = {}
        self.exports, self.subjects = set[tuple[str, str]](), set[tuple[str, str]]()
        self.references, self.pools = set[str](), set[str]()
        for part in parts:
            self._add_part(part)

    def declares_operation(self, name: str) -> bool:
        parts = self.services.get(get_service_name(name), ())
        expected_path = "services." + name.replace(".", ".operations.", 1)
        return any(path == expected_path for p in parts for _, path, _ in iter_declarations(p))

    def declares_service(self, name: str) -> bool:
        """A service without an operation and a table does not count."""
        return any(any(iter_declarations(part)) for part in self.services.get(name, ()))

    def reads_facts(self, section: str, name: str) -> bool:
        """Return whether the checks of these components can read `runtime.<section>.<name>`."""
        match section:
            case "operations":
                return self.declares_operation(name)
            case "outboxes" | "services":
                return self.declares_service(get_service_name(name))
            case "pools":
                return name in self.pools
        return (
            get_export_key("topic" if section == "topics" else "external", name) in self.references
        )

    def uses_outbox(self, name: str) -> bool:
        return any(name in outboxes for outboxes in self.topic_sources.values())

    def find_ordered_outbox(self, topic: str) -> str | None:
        """Return the only source of `topic`, if it is an outbox with `ordering: preserved`."""
        outbox, *others = self.topic_sources.get(topic) or [""]
        is_ordered = self.facts.get(("outboxes", outbox, "ordering")) == "preserved"
        return outbox if is_ordered and not others else None

    def map_fields(self, topic: str) -> dict[str, Node]:
        """Return the fields that these components give `topic`, and its types with theirs."""
        fields: dict[str, Node] = {}
        for entries in (
            get_entries(decode_fragment(p.fragment)) for p in self.topics.get(topic, ())
        ):
            fields |= get_entries(entries.get("fields"))
            for name, node in get_entries(entries.get("messages")).items():
                own = {
                    f"messages.{name}.{field}": item for field, item in get_entries(node).items()
                }
                fields |= {f"messages.{name}": node} | own
        return fields

    def _add_part(self, part: Part) -> None:
        if isinstance(compiled := part.compiled, ServiceInterface):
            compiled = add_procedures(part.fragment.name, compiled, self._procedures)
            self.services.setdefault(part.fragment.name, []).append(part)
            self.references.update(compiled.references)
            for topic, outboxes in compiled.sources.items():
                self.topic_sources.setdefault(topic, set()).update(outboxes)
            for topic, count in iter_item_counts([compiled]):
                if count > self.item_counts.get(topic, (0, part))[0]:
                    self.item_counts[topic] = count, part
        elif isinstance(compiled, CompiledRuntime):
            self.runtimes.append(compiled)
            self.pools.update(compiled.used_pools)
            for group in compiled.groups.values():
                self.facts |= group.facts
                self.subjects.update(path[:2] for path in (*group.declared, *group.presets))
        elif part.fragment.section in ("topics", "externals"):
            self.exports.add(get_subject(part))
            if part.fragment.section == "topics":
                self.topics.setdefault(part.fragment.name, []).append(part)
        elif part.fragment.section == "bounds":
            node = decode_fragment(part.fragment)
            values, item_count = compile_bounds(NodeReader(), node, MODEL_BOUNDS)
            values |= {} if item_count is None else {"items": item_count}
            self.bounds |= {n: (value, get_entries(node)[n]) for n, value in values.items()}


def iter_declarations(part: Part) -> Iterator[tuple[str, str, Node]]:
    """Yield the section, the path and the node of each declaration in `part`."""
    section, name = part.fragment.section, part.fragment.name
    if section in ("topics", "externals", "flows", "procedures"):
        yield section, f"{section}.{name}", decode_fragment(part.fragment)
    elif section == "services":
        entries = get_entries(decode_fragment(part.fragment))
        for member in ("tables", "operations"):
            for key, node in get_entries(entries.get(member)).items():
                yield member, f"services.{name}.{member}.{key}", node


def is_whole(section: str, node: Node) -> bool:
    return any(_has_leaf(node, leaf) for leaf in _OWNING_LEAVES[section])


def _has_leaf(node: Node, leaf: str) -> bool:
    parent, _, key = leaf.rpartition(".")
    if leaf == "subscribe":  # As a mapping, it merges with that of another component.
        return get_topic_node(get_entries(node)) is not None
    return key in get_entries(get_entries(node).get(parent) if parent else node)
