"""Encodes `digests` and `declarations`, the members that describe topics, externals and pools."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace

import msgspec

from retrycheck.model.declarations import External, Message
from retrycheck.model.linking.indexes import find_changed_facts, find_replaced_keys, update_entries
from retrycheck.model.loader import LoadedModel
from retrycheck.relations.index import ModelIndex
from retrycheck.report.chunks import EncodedObject, ReportChunk, create_chunk
from retrycheck.report.digests import compute_short_digest
from retrycheck.report.intent import describe_effects
from retrycheck.report.summaries import describe_declaration
from retrycheck.schema.facts import Fact, FactPath, FactValue
from retrycheck.slices.slices import TopicSources

START_OF_DIGESTS = b'\n],\n"digests":{'
START_OF_SERVICES = b'},\n"services":{\n'
_DIGESTS_CHUNK, _SERVICES_CHUNK = create_chunk(START_OF_DIGESTS), create_chunk(START_OF_SERVICES)
_DECLARATIONS_CHUNK = create_chunk(b'},"declarations":{')


@dataclass(frozen=True)
class ModelMembers:
    """`fact_groups` has the facts of each topic and pool, and `effects` the JSON of each effect."""

    topics: Mapping[str, Message] = field(default_factory=dict)
    externals: Mapping[str, External] = field(default_factory=dict)
    sources: Mapping[str, TopicSources] = field(default_factory=dict)
    facts: Mapping[FactPath, FactValue] = field(default_factory=dict)
    locations: Mapping[str, object] = field(default_factory=dict)
    effect_inputs: tuple[object, object] = (None, None)
    effects: dict[str, bytes] = field(default_factory=dict)
    fact_groups: dict[tuple[str, str], tuple[Fact, ...]] = field(default_factory=dict)
    digests: EncodedObject = field(default_factory=EncodedObject)
    declarations: EncodedObject = field(default_factory=EncodedObject)

    def list_chunks(self) -> list[ReportChunk]:
        """Return all that lies between the obligations and the summaries of services."""
        members = (*self.digests.chunks, _DECLARATIONS_CHUNK, *self.declarations.chunks)
        return [_DIGESTS_CHUNK, *members, _SERVICES_CHUNK]

    def update(self, loaded: LoadedModel, index: ModelIndex) -> "ModelMembers":
        """Return the members of `loaded`. Only those entries are encoded that may differ."""
        model = loaded.model
        paths = find_changed_facts(self.facts, model.facts)
        groups = self._regroup_facts(paths, model.facts)
        new = replace(
            self,
            topics=model.topics,
            externals=model.externals,
            sources=index.topic_sources,
            facts=model.facts,
            locations=loaded.declaration_locations,
            effect_inputs=(model.intent.effects, loaded.intent_locations),
            fact_groups=update_entries(self.fact_groups, groups),
        )
        declared = {
            *(("topic", name) for name in find_replaced_keys(self.topics, model.topics)),
            *(("external", name) for name in find_replaced_keys(self.externals, model.externals)),
        }
        topics = {name for kind, name in (*declared, *groups) if kind in ("topic", "topics")}
        topics |= find_replaced_keys(self.sources, new.sources)
        if outboxes := {path[1] for path in paths if path[0] == "outboxes"}:
            topics.update(n for n, s in new.sources.items() if not outboxes.isdisjoint(s.outboxes))
        values: dict[str, object] = {
            f"pool {name}": facts for (kind, name), facts in groups.items() if kind == "pools"
        }
        values |= {f"{kind} {name}": new._find_value(kind, name) for kind, name in declared}
        for name in topics:
            values[f"publishers of {name}"] = new.sources.get(name) if name in new.topics else None
            values[f"facts of {name}"] = list(new._iter_topic_facts(name)) or None
        digests = {
            key: None if value is None else msgspec.json.encode(compute_short_digest(value))
            for key, value in values.items()
        }
        moved = (key.partition(" ") for key in find_replaced_keys(self.locations, new.locations))
        declared.update((kind, name) for kind, _, name in moved if kind in ("topic", "external"))
        declarations = {f"{k} {n}": new._encode_declaration(k, n, loaded) for k, n in declared}
        effects = self.effects
        if new.effect_inputs != self.effect_inputs:
            effects = {k: msgspec.json.encode(v) for k, v in describe_effects(loaded).items()}
            declarations |= dict.fromkeys(self.effects) | effects
        return replace(
            new,
            effects=effects,
            digests=self.digests.update(digests),
            declarations=self.declarations.update(declarations),
        )

    def _regroup_facts(
        self, paths: Iterable[FactPath], facts: Mapping[FactPath, FactValue]
    ) -> dict[tuple[str, str], tuple[Fact, ...] | None]:
        """Return the groups that one of `paths` belongs to, even if no check reads them."""
        members = dict[tuple[str, str], set[FactPath]]()
        for path in (path for path in paths if path[0] in ("topics", "pools")):
            known = self.fact_groups.get(key := (path[0], path[1]), ())
            members.setdefault(key, {fact.path for fact in known}).add(path)
        return {
            key: tuple(Fact(path, facts[path]) for path in sorted(group) if path in facts) or None
            for key, group in members.items()
        }

    def _iter_topic_facts(self, name: str) -> Iterator[Fact]:
        yield from self.fact_groups.get(("topics", name), ())
        for outbox in self.sources[name].outboxes if name in self.topics else ():
            if (path := ("outboxes", outbox, "ordering")) in self.facts:
                yield Fact(path, self.facts[path])

    def _find_value(self, kind: str, name: str) -> Message | External | None:
        return (self.topics if kind == "topic" else self.externals).get(name)

    def _encode_declaration(self, kind: str, name: str, loaded: LoadedModel) -> bytes | None:
        if (value := self._find_value(kind, name)) is None:
            return None
        location = loaded.declaration_locations[f"{kind} {name}"]
        return msgspec.json.encode(describe_declaration(value, location))
