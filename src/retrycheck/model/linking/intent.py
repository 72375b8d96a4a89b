"""Link the flows, the effects of externals and the open topics."""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from retrycheck.model.compiler.contexts import Imports
from retrycheck.model.intent import NO_EFFECT, Intent
from retrycheck.model.linking.indexes import update_sorted
from retrycheck.model.linking.interfaces import Export
from retrycheck.model.locations import IntentLocations
from retrycheck.model.syntax.nodes import Node, get_entries, get_items
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.model.syntax.references import get_export_key

ChangedExports = Mapping[str, Export | None]


def update_intent(
    intent: Intent, externals: ChangedExports, flows: ChangedExports, topics: ChangedExports
) -> Intent:
    """Return `intent` itself if the exports that were linked again leave it as it is."""
    effects = {
        name: export.effect if export and export.effect != NO_EFFECT else None
        for name, export in externals.items()
    }
    open_topics = set(intent.open_topics).difference(topics)
    open_topics.update(name for name, export in topics.items() if export and export.is_open)
    has_same_effects = all(intent.effects.get(name) == item for name, item in effects.items())
    if has_same_effects and not flows and open_topics == set(intent.open_topics):
        return intent
    return replace(
        intent,
        effects=update_sorted(intent.effects, effects),
        flows=update_sorted(
            intent.flows, {name: e.flow if e else None for name, e in flows.items()}
        ),
        open_topics=tuple(sorted(open_topics)),
    )


def locate_intent(node: Node) -> IntentLocations:
    """`node` is a flow or an external."""
    entries = get_entries(node)
    items = get_items(entries["accept"]) if "accept" in entries else []
    return IntentLocations(
        entries.get("once_per", node).get_key_location(),
        tuple(item.get_location() for item in items),
    )


def check_flows(
    reader: NodeReader, intent: Intent, imports: Imports, get_node: Callable[[str], Node]
) -> None:
    """Report each flow that has the name of an external, or covers one that does no work."""
    for name, flow in intent.flows.items():
        if get_export_key("external", name) in imports.exports:
            message = f"`{name}` is the name of both a flow and an external"
            location = get_node(name).get_key_location()
            reader.report(location, "invalid-name", message, "rename the flow")
        for external in flow.covers:
            is_read_only = imports.is_read_only(external)
            if not is_read_only and get_export_key("external", external) in imports.exports:
                continue
            item = reader.read_names(get_entries(get_node(name))["covers"])[external]
            imports.find_export(reader, "external", external, item)
            if is_read_only:
                message = f"`{external}` is `read_only`, so none of its calls can count"
                reader.report(item, "conflicting-keys", message, "remove it from `covers`")
