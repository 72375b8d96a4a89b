"""The facts under which a subscriber gets the inputs of one row one by one, and in order."""

from msgspec.structs import replace

from retrycheck.analysis.cell_accesses import Key
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import InputField
from retrycheck.relations.index import Relations
from retrycheck.schema.facts import Fact, FactPath, FactValue, KeyFields
from retrycheck.slices.routing_keys import find_nullable_field
from retrycheck.slices.values import Hazard


def check_delivery_order(
    relations: Relations, operation: Operation, key: Key, hazard: Hazard
) -> Hazard:
    """Return `hazard` as holding if the facts order the inputs of the row with `key`."""
    name, facts = operation.name, relations.facts
    if operation.topic is None:
        return hazard

    def is_row_key(value: FactValue | None) -> bool:
        return (
            isinstance(value, KeyFields)
            and set(key).issuperset(map(InputField, value.key))
            and not find_nullable_field(operation, value)
        )

    pool = facts.get(("operations", name, "pool"))
    required: dict[FactPath, FactValue | None] = {
        ("topics", operation.topic, "ordering"): "total",
        ("operations", name, "after_failure"): "block",
        ("operations", name, "routing"): "single_member",
        ("operations", name, "pool"): pool,
        _get_publish_order_path(relations, operation.topic): "preserved",
    }
    if isinstance(pool, str):
        required["pools", pool, "concurrency"] = 1
    declared = {path: value for path in required if (value := facts.get(path)) is not None}
    if not all(value == required[path] or is_row_key(value) for path, value in declared.items()):
        return hazard
    if missing_facts := tuple(path for path in required if path not in declared):
        return replace(hazard, missing_facts=missing_facts)
    return replace(hazard, reason="", consumed_facts=tuple(Fact(*e) for e in declared.items()))


def _get_publish_order_path(relations: Relations, topic: str) -> FactPath:
    """Return the fact that says whether messages reach `topic` in the order of production."""
    sources = relations.topic_sources[topic]
    if len(sources.outboxes) == 1 and not sources.has_direct_publisher:
        path: FactPath = ("outboxes", sources.outboxes[0], "ordering")
        if relations.facts.get(path) is not None:
            return path
    return "topics", topic, "publish_order"
