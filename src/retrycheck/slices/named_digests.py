"""A digest of a slice that keeps apart the names of operations, tables, topics and externals.

A comparison applies its renames to these. The names of fields stay in the digest, unless
`numbers_fields` is set, which is slower.
"""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import BLOCK_MEMBERS, Step
from retrycheck.schema.facts import Fact
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.steps import NamedDigest
from retrycheck.schema.values import compute_digest
from retrycheck.slices.field_numbering import digest_without_field_names
from retrycheck.slices.slices import Slice, TopicSources

_DIGEST_BYTE_COUNT = 8


def compute_named_digest(slice_: Slice, numbers_fields: bool = True) -> NamedDigest:
    numbering = _Numbering(get_service_name(slice_.operation.name))
    digest_slice = digest_without_field_names if numbers_fields else compute_digest
    digest = digest_slice(numbering.convert_slice(slice_))[:_DIGEST_BYTE_COUNT]
    return NamedDigest(digest.hex(), tuple((key, "") for key in numbering.numbers))


class _Numbering:
    """Replaces each name with the number of its declaration key, in order of first occurrence."""

    def __init__(self, service: str) -> None:
        self._service = service
        self.numbers: dict[str, str] = {}

    def convert_slice(self, slice_: Slice) -> Slice:
        goal = slice_.goal
        operation, *peers = map(self._convert_operation, (slice_.operation, *slice_.peers))
        target_member = "target" if goal.targets_callee else "topic"
        sources = {name: _unqualify_outboxes(each) for name, each in slice_.topic_sources.items()}
        return replace(
            slice_,
            goal=replace(
                goal,
                operation=operation.name,
                joined=self._convert_names("target", goal.joined),
                target=goal.target and self._convert_name(target_member, goal.target),
            ),
            operation=operation,
            peers=tuple(peers),
            tables=self._convert_keys("table", slice_.tables),
            externals=self._convert_keys("target", slice_.externals),
            callees=self._convert_keys("target", slice_.callees),
            topics=self._convert_keys("topic", slice_.topics),
            topic_sources=self._convert_keys("topic", sources),
            foreign_written_tables=self._convert_names("table", slice_.foreign_written_tables),
            facts=tuple(sorted(map(self._convert_fact, slice_.facts), key=lambda fact: fact.path)),
            continuations=self._convert_names("target", slice_.continuations),
        )

    def _convert_name(self, member: str, name: str) -> str:
        """`member` is that of a step which can hold `name`: `table`, `topic` or `target`."""
        kind = member if member != "target" else "operation" if "." in name else "external"
        key = f"table {self._service}.{name}" if kind == "table" else f"{kind} {name}"
        return self.numbers.setdefault(key, str(len(self.numbers)))

    def _convert_names(self, member: str, names: tuple[str, ...]) -> tuple[str, ...]:
        return tuple(sorted(self._convert_name(member, name) for name in names))

    def _convert_keys(self, member: str, values: Mapping[str, Any]) -> dict[str, Any]:
        return dict(sorted((self._convert_name(member, name), v) for name, v in values.items()))

    def _convert_operation(self, operation: Operation) -> Operation:
        poll = operation.poll
        return replace(
            operation,
            name=self._convert_name("target", operation.name),
            topic=operation.topic and self._convert_name("topic", operation.topic),
            poll=poll and replace(poll, table=self._convert_name("table", poll.table)),
            steps=tuple(map(self._convert_step, operation.steps)),
        )

    def _convert_step(self, step: Step) -> Step:
        changes: dict[str, object] = {
            member: self._convert_name(member, getattr(step, member))
            for member in ("table", "topic", "target")
            if hasattr(step, member)
        }
        for member in BLOCK_MEMBERS:
            if block := getattr(step, member, None):
                changes[member] = tuple(map(self._convert_step, block))
        if outbox := getattr(step, "outbox", None):
            changes["outbox"] = _unqualify_name(outbox)
        return replace(step, **changes)

    def _convert_fact(self, fact: Fact) -> Fact:
        section, name, attribute = fact.path
        if section in ("services", "outboxes"):
            name = _unqualify_name(name)
        elif section != "pools":
            name = self._convert_name("topic" if section == "topics" else "target", name)
        return Fact((section, name, attribute), fact.value)


def _unqualify_outboxes(sources: TopicSources) -> TopicSources:
    return replace(sources, outboxes=tuple(map(_unqualify_name, sources.outboxes)))


def _unqualify_name(name: str) -> str:
    return name.partition(".")[2]
