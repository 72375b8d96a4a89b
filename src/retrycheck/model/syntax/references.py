"""Collect the names that steps refer to, without validating the steps."""

from collections.abc import Iterator
from typing import Literal

import msgspec

from retrycheck.model.syntax.nodes import MappingNode, Node, get_entries, get_items
from retrycheck.model.syntax.reader import get_text

Namespace = Literal["topic", "external", "operation", "flow", "procedure"]

_BLOCK_KEYS = frozenset(
    {"transaction", "then", "else", "steps", "on_busy", "on_timeout", "on_error"}
)
_NAMED_BLOCK_KEYS = frozenset({"cases", "arguments"})
_NESTING_KEYS = _BLOCK_KEYS | _NAMED_BLOCK_KEYS


class StepReferences(msgspec.Struct, array_like=True):
    """`keys` holds results of `get_export_key`, and `statuses` those of the `return` steps.

    `publishes` has the topic, the outbox and the `message` of each publish, which may be empty.
    """

    keys: set[str] = set()
    statuses: set[str] = set()
    publishes: set[tuple[str, str, str]] = set()
    procedures: set[str] = set()

    def update(self, other: "StepReferences") -> None:
        self.keys |= other.keys
        self.statuses |= other.statuses
        self.publishes |= other.publishes
        self.procedures |= other.procedures


def get_export_key(namespace: Namespace, name: str) -> str:
    return f"{namespace}:{name}"


def get_call_namespace(target: str) -> Namespace:
    return "operation" if "." in target else "external"


def iter_step_nodes(owner: Node) -> Iterator[MappingNode]:
    """Yield each step of an operation or a procedure, nested ones included, in any order."""
    steps = get_entries(owner).get("steps")
    pending = list(get_items(steps)) if steps else []
    for node in pending:
        if type(node) is MappingNode:
            yield node
            if _NESTING_KEYS.isdisjoint(node.entries):
                continue
            for key, child in node.entries.items():
                if key in _BLOCK_KEYS:
                    pending += get_items(child)
                elif key in _NAMED_BLOCK_KEYS:
                    pending += [
                        item for block in get_entries(child).values() for item in get_items(block)
                    ]


def iter_flow_keys(entries: dict[str, Node]) -> Iterator[str]:
    """Yield the key of each flow that the `counts` of a step or an operation names."""
    for name in get_entries(entries.get("counts")):
        if "." in name:
            yield get_export_key("flow", name.partition(".")[0])


def collect_references(owner: Node) -> StepReferences:
    """`owner` is an operation or a procedure. A `use` of one of its parameters is no reference."""
    references = StepReferences()
    keys = references.keys
    for node in iter_step_nodes(owner):
        step = node.entries
        if "counts" in step:
            keys.update(iter_flow_keys(step))
        if "publish" in step:
            topic = get_text(step["publish"])
            keys.add(get_export_key("topic", topic))
            outbox, message = get_text(step.get("outbox")), get_text(step.get("message"))
            references.publishes.add((topic, outbox, message))
        if "call" in step:
            target = get_text(step["call"])
            keys.add(get_export_key(get_call_namespace(target), target))
        if "lookup" in step:
            keys.add(get_export_key("external", get_text(step["lookup"])))
        if "return" in step:
            references.statuses.add(get_text(step["return"]))
        if "use" in step:
            name = get_text(step["use"])
            if name not in get_entries(get_entries(owner).get("parameters")):
                keys.add(get_export_key("procedure", name))
                references.procedures.add(name)
    return references
