"""Link the declarations of all files, starting from the state of another valid model.

A declaration is linked again if one of its files changed or if it refers to an export that
changed. A load from nothing is the same procedure, starting from the empty `LinkState`.

The errors do not depend on the state: what is not linked again has none, and the rest is visited
in sorted order, which the limits on errors and on hints make observable.
"""

import contextlib
import itertools
import operator
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import NamedTuple

import msgspec

from retrycheck.files import MAX_MODEL_BYTES
from retrycheck.model import grammar
from retrycheck.model.compiler.contexts import Imports
from retrycheck.model.compiler.declarations import compile_bounds
from retrycheck.model.compiler.runtime import CompiledRuntime, compile_runtime
from retrycheck.model.compiler.services import CompiledService, compile_service, reuse_unchanged
from retrycheck.model.constructs.procedure_declarations import check_procedure_uses
from retrycheck.model.constructs.topics import NO_OPTIONS, TRANSACTION_OUTBOX, add_topic_users
from retrycheck.model.declarations import External, Message, Service
from retrycheck.model.errors import Diagnostic, InvalidModelError, build_limit_error
from retrycheck.model.hashing import compute_frozen_digest, list_later_members
from retrycheck.model.intent import DEFAULT_FAULT_BOUND, NO_INTENT, Intent
from retrycheck.model.limits import DEFAULT_ITEM_COUNT
from retrycheck.model.linking.fact_checks import FactChecker
from retrycheck.model.linking.fact_groups import find_preset
from retrycheck.model.linking.fact_index import FactIndex, PoolIndex, update_facts, update_pools
from retrycheck.model.linking.indexes import (
    Index,
    SortedSection,
    find_changed_facts,
    find_changed_keys,
    find_replaced_keys,
    update_entries,
    update_index,
    update_sorted,
)
from retrycheck.model.linking.intent import check_flows, locate_intent, update_intent
from retrycheck.model.linking.interfaces import (
    Export,
    ServiceInterface,
    add_procedures,
    add_topic_digest,
    build_interface,
    compile_export,
    get_service_key,
    iter_item_counts,
)
from retrycheck.model.linking.member_calls import POOL_ATTRIBUTES, find_blocked_callee, is_exclusive
from retrycheck.model.linking.memo import LoaderCaches
from retrycheck.model.linking.parallel_jobs import ParallelMap, map_jobs
from retrycheck.model.linking.repetitions import find_partial_fields, remove_repetitions
from retrycheck.model.lists import resize_lists
from retrycheck.model.locations import IntentLocations
from retrycheck.model.syntax.nodes import Fragment, Node
from retrycheck.model.syntax.parsing import ParsedFile, Part, parse_file
from retrycheck.model.syntax.reader import FailFastReader, NodeReader
from retrycheck.model.syntax.references import get_export_key
from retrycheck.schema.locations import Location
from retrycheck.schema.requirements import Bounds, get_service_name

_FILES_DECODER = msgspec.msgpack.Decoder(list[ParsedFile])
_SERVICES_DECODER = msgspec.msgpack.Decoder(list[CompiledService | None])
_MISSING_EXPORT = Export(bytes(32))
_NOUNS = {"topics": "topic", "externals": "external", "flows": "flow"}


@dataclass
class LinkState:
    """A valid model, with the indexes that locate the effects of an edit.

    `Linker` assigns the members of a copy, and never mutates their values. `declarations` is keyed
    by section and name. `importers` and `runtime_users` hold the services and the sections that
    have each key in their `references`.
    """

    contents: dict[str, bytes] = field(default_factory=dict)
    files: dict[str, ParsedFile] = field(default_factory=dict)
    total_size: int = 0
    declarations: Index[tuple[str, str], Part] = field(default_factory=dict)
    topics: SortedSection[Message] = field(default_factory=SortedSection)
    partial_fields: dict[str, dict[str, Diagnostic]] = field(default_factory=dict)
    externals: SortedSection[External] = field(default_factory=SortedSection)
    declaration_locations: dict[str, Location] = field(default_factory=dict)
    intent: Intent = NO_INTENT
    intent_locations: dict[str, IntentLocations] = field(default_factory=dict)
    procedures: dict[str, Export] = field(default_factory=dict)
    interfaces: dict[str, ServiceInterface] = field(default_factory=dict)
    exports: dict[str, Export] = field(default_factory=dict)
    importers: dict[str, frozenset[str]] = field(default_factory=dict)
    compiled_services: dict[str, CompiledService] = field(default_factory=dict)
    frozen_digests: dict[str, bytes] = field(default_factory=dict)
    later_members: dict[str, list[object]] = field(default_factory=dict)
    services: SortedSection[Service] = field(default_factory=SortedSection)
    runtime_users: Index[str, CompiledRuntime] = field(default_factory=dict)
    facts: FactIndex = field(default_factory=FactIndex)
    pools: PoolIndex = field(default_factory=PoolIndex)
    # By operation, the services that `find_blocked_callee` has read.
    exclusive_callers: dict[str, frozenset[str]] = field(default_factory=dict)
    bounds: Bounds = field(default_factory=Bounds)
    item_count: int = DEFAULT_ITEM_COUNT


class _ServiceJob(NamedTuple):
    """All that the compiler of a service reads. `cache_key` covers the other members."""

    name: str
    fragments: list[Fragment]
    exports: dict[str, Export]
    item_count: int
    cache_key: bytes


class Linker:
    """One load. Only services without errors are cached."""

    def __init__(
        self, old: LinkState, caches: LoaderCaches, parallel_map: ParallelMap | None
    ) -> None:
        self._old = old
        self._new = replace(old)
        self._caches = caches
        self._reader = NodeReader()
        self._parallel_map = parallel_map
        self._all_files_parsed = True

    def link_files(self, contents: Mapping[str, bytes]) -> LinkState:
        """Return the state of `contents`, or raise `InvalidModelError`."""
        old, new = self._old, self._new
        removed, added = self._update_files(contents)
        new.declarations, keys = update_index(old.declarations, removed, added, _get_declared_keys)
        names: dict[str, list[str]] = defaultdict(list)
        for section, name in sorted(keys):
            names[section].append(name)
        if names["bounds"]:
            self._update_bounds()
        if new.item_count != old.item_count:
            names["topics"] = sorted({*names["topics"], *old.topics.values})
            names["services"] = sorted({*names["services"], *old.interfaces})
        export_keys = self._update_procedures(names) + self._update_exports(names)
        importers = {name for key in export_keys for name in new.importers.get(key, ())}
        service_names = sorted(importers.union(names["services"]))
        self._update_services(service_names)
        self._check_partial_fields(names["topics"])
        if names["flows"] or names["externals"]:
            imports = self._build_imports(new.exports)
            check_flows(self._reader, new.intent, imports, partial(self._get_node, "flows"))
        changed_keys = [*export_keys, *map(get_service_key, service_names)]
        self._update_runtime(removed, added, changed_keys, names["services"])
        if not (self._reader.diagnostics or new.exports or new.interfaces):
            hint = "check the path, or create a model with `retrycheck init`"
            raise InvalidModelError([Diagnostic("empty-model", "the model declares nothing", hint)])
        self._check_member_calls()
        if self._reader.diagnostics:
            raise InvalidModelError(self._reader.diagnostics)
        return new

    def _check_member_calls(self) -> None:
        """Other errors must not hide these, or an invalid head would admit a component with one."""
        new, facts, changes = self._new, self._new.facts.facts, dict[str, frozenset[str] | None]()
        for caller in sorted(self._collect_affected_callers()):
            callee, changes[caller] = None, None
            if is_exclusive(facts, caller):
                callee, changes[caller] = find_blocked_callee(new.services.values, facts, caller)
            if callee is None:
                continue
            message = (
                f"`{caller}` always waits for `{callee}`, which cannot start: both run on one "
                "member with `concurrency: 1` and `handoff: exclusive`"
            )
            hint = f"give `{callee}` another `pool`, or raise `concurrency`"
            for section in new.runtime_users.get(get_service_key(get_service_name(caller)), ()):
                subject = section.subjects["operations"].get(caller)
                if subject and (location := subject.attributes.get("pool")):
                    self._reader.report(location, "contradictory-facts", message, hint)
        new.exclusive_callers = update_entries(self._old.exclusive_callers, changes)

    def _collect_affected_callers(self) -> set[str]:
        old, new = self._old, self._new
        paths = find_changed_facts(old.facts.facts, new.facts.facts)
        names = {path[1] for path in paths if path[0] == "operations"}
        services = find_replaced_keys(old.services.values, new.services.values)
        services.update(map(get_service_name, names))
        for pool in {
            path[1] for path in paths if path[0] == "pools" and path[2] in POOL_ATTRIBUTES
        }:
            sections = new.pools.uses.get(pool, ())
            names.update(name for section in sections for name in section.subjects["operations"])
        is_current = map(services.isdisjoint, old.exclusive_callers.values())
        return names.union(
            itertools.compress(old.exclusive_callers, map(operator.not_, is_current))
        )

    def _update_files(self, contents: Mapping[str, bytes]) -> tuple[list[Part], list[Part]]:
        """Return the parts of the changed files, before and after the edit."""
        old, new = self._old, self._new
        new.contents = dict(contents)
        names = sorted(find_changed_keys(old.contents, new.contents))
        removed = {name: old.files[name] for name in names if name in old.files}
        new.total_size -= sum(file.size for file in removed.values())
        added = self._parse_files([(name, contents[name]) for name in names if name in contents])
        new.files = update_entries(old.files, dict.fromkeys(removed) | added)
        for file in added.values():
            if file.diagnostics:
                self._reader.add_diagnostics(file.diagnostics)
                self._all_files_parsed &= file.complete
        return _list_parts(removed.values()), _list_parts(added.values())

    def _parse_files(self, sources: list[tuple[str, bytes]]) -> dict[str, ParsedFile]:
        memo = self._caches.files
        cached = {source: memo.get(source) for source in sources}
        missing = [source for source, file in cached.items() if file is None]
        results = map_jobs(
            self._parallel_map,
            lambda source: parse_file(*source),
            missing,
            lambda source: len(source[1]),
            _FILES_DECODER,
        )
        files = {}
        with contextlib.closing(results):
            for (name, content), file in cached.items():
                if file is None:
                    file = next(results)
                    memo.put((name, content), file, file.size + len(name))
                files[name] = file
                self._new.total_size += file.size
                if self._new.total_size > MAX_MODEL_BYTES:
                    message = f"with its aliases, the model exceeds {MAX_MODEL_BYTES:,} bytes"
                    raise build_limit_error(message)
        return files

    def _get_parts(self, section: str, name: str) -> Sequence[Part]:
        parts = self._new.declarations.get((section, name), ())
        return sorted(parts, key=lambda part: part.fragment.file) if len(parts) > 1 else parts

    def _get_node(self, section: str, name: str) -> Node:
        """Return the merged declaration. `_link_export` reports the errors of merging."""
        parts = remove_repetitions(NodeReader(), self._get_parts(section, name))
        return NodeReader().merge_fragments(_list_fragments(parts))

    def _update_bounds(self) -> None:
        fragments = _list_fragments(self._get_parts("bounds", ""))
        node = self._reader.merge_fragments(fragments) if fragments else None
        bounds, item_count = compile_bounds(self._reader, node, grammar.MODEL_BOUNDS)
        fault_bound = bounds.pop("faults", DEFAULT_FAULT_BOUND)
        self._new.intent = msgspec.structs.replace(self._new.intent, fault_bound=fault_bound)
        self._new.bounds = Bounds(**bounds)
        self._new.item_count = item_count or DEFAULT_ITEM_COUNT

    def _link_topic(self, name: str) -> Export | None:
        """Return the topic under the largest `bounds.items`, and with what its users imply."""
        export, new = self._link_export("topics", name), self._new
        if export is None or (topic := export.topic) is None:
            return export
        users = [new.interfaces[n] for n in new.importers.get(get_export_key("topic", name), ())]
        options, is_open = add_topic_users(name, export.get_options(), export.is_open, users)
        if options == NO_OPTIONS and not topic.lists:
            return export
        counts = [count for subscribed, count in iter_item_counts(users) if subscribed == name]
        topic = resize_lists(topic, max([new.item_count, *counts]))
        linked = Export(
            b"", topic, is_open=is_open, options=None if options == NO_OPTIONS else options
        )
        return add_topic_digest(linked)

    def _update_procedures(self, names: dict[str, list[str]]) -> list[str]:
        """Return the keys of the changed procedures, and add their users to the edited services."""
        old, new = self._old, self._new
        linked = {name: self._link_export("procedures", name) for name in names["procedures"]}
        if not linked:
            return []
        new.procedures = update_sorted(old.procedures, linked)
        if self._all_files_parsed:
            procedures = {n: e.procedure for n, e in new.procedures.items() if e.procedure}
            check_procedure_uses(self._reader, procedures, partial(self._get_node, "procedures"))
        changes = {
            get_export_key("procedure", name): export
            for name, export in linked.items()
            if (export or _MISSING_EXPORT).digest
            != old.procedures.get(name, _MISSING_EXPORT).digest
        }
        new.exports = update_entries(old.exports, changes)
        users = (name for key in changes for name in old.importers.get(key, ()))
        names["services"] = sorted({*names["services"], *users})
        return list(changes)

    def _iter_dependent_topics(self, edited: list[ServiceInterface | None]) -> Iterator[str]:
        """Yield the topics whose exports can depend on the old or new interfaces `edited`."""
        yield from (topic for topic, _ in iter_item_counts(edited))
        for interface in filter(None, edited):
            subscriptions = interface.subscriptions.values()
            yield from filter(None, (item.dead_letters for item in subscriptions))
            for topic in (*interface.sources, *(item.topic for item in subscriptions)):
                export = self._old.exports.get(get_export_key("topic", topic))
                if export is not None and export.options is not None:
                    yield topic

    def _update_exports(self, names: dict[str, list[str]]) -> list[str]:
        """Return the keys of the exports that were added, removed or changed."""
        old, new = self._old, self._new
        externals = {name: self._link_export("externals", name) for name in names["externals"]}
        flows = {name: self._link_export("flows", name) for name in names["flows"]}
        interfaces = {name: self._link_interface(name) for name in names["services"]}
        new.interfaces = update_sorted(old.interfaces, interfaces)
        new.importers = _update_importers(old, interfaces)
        edited = [*map(old.interfaces.get, interfaces), *interfaces.values()]
        dependent = set(self._iter_dependent_topics(edited))
        topics = {name: self._link_topic(name) for name in sorted(dependent.union(names["topics"]))}
        new.topics = old.topics.apply_changes(
            {
                n: (t, e.digest) if e and (t := e.build_model_topic()) else None
                for n, e in topics.items()
            }
        )
        new.externals = old.externals.apply_changes(
            {
                n: (e.external, compute_frozen_digest(e.external)) if e and e.external else None
                for n, e in externals.items()
            }
        )
        new.intent = update_intent(new.intent, externals, flows, topics)
        self._locate_intent({"externals": externals, "flows": flows})
        locations = {
            f"{noun} {name}": next((part.location for part in self._get_parts(section, name)), None)
            for section, noun in _NOUNS.items()
            for name in names[section]
        }
        new.declaration_locations = update_entries(old.declaration_locations, locations)
        exports = {get_export_key("topic", name): export for name, export in topics.items()}
        exports |= {get_export_key("external", name): export for name, export in externals.items()}
        exports |= {get_export_key("flow", name): export for name, export in flows.items()}
        for name in interfaces.keys() & old.interfaces.keys():
            exports |= dict.fromkeys(old.interfaces[name].exports)
        for interface in filter(None, interfaces.values()):
            exports |= interface.exports
        changes = {
            key: export
            for key, export in exports.items()
            if (export or _MISSING_EXPORT).digest != old.exports.get(key, _MISSING_EXPORT).digest
        }
        new.exports = update_entries(new.exports, changes)
        return list(changes)

    def _locate_intent(self, sections: dict[str, dict[str, Export | None]]) -> None:
        changes = {
            f"{_NOUNS[section]} {name}": locate_intent(self._get_node(section, name))
            if export and (export.flow or export.effect)
            else None
            for section, exports in sections.items()
            for name, export in exports.items()
        }
        self._new.intent_locations = update_entries(self._old.intent_locations, changes)

    def _check_partial_fields(self, edited_topics: list[str]) -> None:
        """Only its publishers can give a topic a required field that one of its copies lacks."""
        new = self._new
        changes = {
            n: find_partial_fields(self._get_parts("topics", n)) or None for n in edited_topics
        }
        new.partial_fields = update_entries(self._old.partial_fields, changes)
        omissions = [d.message for d in self._reader.diagnostics if d.code == "missing-field"]
        for topic, fields in sorted(new.partial_fields.items()):
            importers = new.importers.get(get_export_key("topic", topic), ())
            is_published = any(topic in new.interfaces[name].sources for name in importers)
            self._reader.add_diagnostics(
                [
                    diagnostic
                    for name, diagnostic in sorted(fields.items())
                    if not is_published or any(name in message for message in omissions)
                ]
            )

    def _link_export(self, section: str, name: str) -> Export | None:
        parts = self._get_parts(section, name)
        if len(parts) > 1:
            parts = remove_repetitions(self._reader, parts)
        if len(parts) == 1 and isinstance(parts[0].compiled, Export):
            return parts[0].compiled
        if not parts:
            return None
        fragments = _list_fragments(parts)
        return compile_export(self._reader, fragments, self._reader.merge_fragments(fragments))

    def _link_interface(self, name: str) -> ServiceInterface | None:
        parts = self._get_parts("services", name)
        if not parts:
            return None
        if len(parts) > 1 or not isinstance(interface := parts[0].compiled, ServiceInterface):
            # The compiler of the service reports the errors of merging.
            interface = build_interface(name, NodeReader().merge_fragments(_list_fragments(parts)))
        return add_procedures(name, interface, self._new.procedures)

    def _update_services(self, names: list[str]) -> None:
        old, new, memo = self._old, self._new, self._caches.services
        jobs = [self._build_service_job(name) for name in names if name in new.interfaces]
        services: dict[str, CompiledService | None] = dict.fromkeys(names)
        missing = []
        for job in jobs:
            if (compiled := memo.get(job.cache_key)) is None:
                missing.append(job)
            else:
                services[job.name] = compiled
        results = map_jobs(self._parallel_map, _run_job, missing, _get_weight, _SERVICES_DECODER)
        with contextlib.closing(results):
            for job, compiled in zip(missing, results, strict=True):
                if compiled is None:  # Compile it again, for all errors and their hints.
                    imports = self._build_imports(job.exports)
                    compiled = _compile_job(self._reader, job, imports)
                else:
                    compiled = reuse_unchanged(compiled, old.compiled_services.get(job.name))
                    memo.put(job.cache_key, compiled, _get_weight(job))
                services[job.name] = compiled
        new.compiled_services = update_sorted(old.compiled_services, services)
        new.frozen_digests = update_sorted(
            old.frozen_digests,
            {name: c.frozen_digest if c else None for name, c in services.items()},
        )
        new.later_members = update_sorted(
            old.later_members,
            {
                name: members or None
                for name, compiled in services.items()
                if (members := compiled and list_later_members(compiled.service))
                or name in old.later_members
            },
        )
        new.services = old.services.apply_changes(
            {name: (c.service, c.service.digest) if c else None for name, c in services.items()}
        )

    def _build_service_job(self, name: str) -> _ServiceJob:
        exports, references = self._new.exports, self._new.interfaces[name].references
        fragments = _list_fragments(self._get_parts("services", name))
        digests = [fragment.digest for fragment in fragments]
        digests += [exports.get(key, _MISSING_EXPORT).digest for key in references]
        imported = {key: exports[key] for key in references if key in exports}
        item_count = self._new.item_count
        return _ServiceJob(
            name, fragments, imported, item_count, b"".join(digests) + bytes([item_count])
        )

    def _build_imports(self, exports: dict[str, Export]) -> Imports:
        return Imports(exports, self._new.exports if self._all_files_parsed else None)

    def _update_runtime(
        self,
        removed_parts: list[Part],
        added_parts: list[Part],
        changed_keys: list[str],
        edited_services: list[str],
    ) -> None:
        old, new, reader = self._old, self._new, self._reader
        removed, added = map(self._link_sections, (removed_parts, added_parts))
        new.runtime_users, _ = update_index(
            old.runtime_users, removed, added, lambda section: section.references
        )
        new.facts = update_facts(reader, old.facts, removed, added)
        outboxes = (name for section in (*removed, *added) for name in section.subjects["outboxes"])
        senders = {*edited_services, *map(get_service_name, outboxes)}
        keys = {*changed_keys, *self._iter_receiver_keys(senders), *self._iter_consumer_keys(added)}
        users = [section for key in keys for section in new.runtime_users.get(key, ())]
        imports = self._build_imports(new.exports)
        checker = FactChecker(
            reader, imports, new.interfaces, new.importers, new.facts.facts, new.facts.groups
        )
        sections = {id(section): section for section in (*added, *users)}
        for section in sorted(sections.values(), key=lambda section: section.location):
            checker.check_section(section)
        if new.facts.has_duplicates:
            fragments = _list_fragments(_list_parts(map(new.files.__getitem__, sorted(new.files))))
            # Reports each duplicate with both locations.
            reader.merge_fragments([f for f in fragments if f.section == "runtime"])
        new.pools = update_pools(reader, old.pools, removed, added)

    def _iter_receiver_keys(self, senders: Iterable[str]) -> Iterator[str]:
        """Yield the keys of the topics and callees whose facts must agree with `senders`."""
        for state, name in itertools.product((self._old, self._new), senders):
            if (interface := state.interfaces.get(name)) is not None:
                yield from map(get_service_key, interface.compensation_callees)
                for topic, outboxes in interface.sources.items():
                    has_order = ("topics", topic, "publish_order") in self._new.facts.facts
                    if has_order or f"{name}.{TRANSACTION_OUTBOX}" in outboxes:
                        yield get_export_key("topic", topic)
                subscriptions = interface.subscriptions.values()
                yield from (
                    get_export_key("topic", s.topic) for s in subscriptions if s.is_transactional
                )

    def _iter_consumer_keys(self, sections: Iterable[CompiledRuntime]) -> Iterator[str]:
        """Yield the keys of the services that use a topic whose preset `sections` change."""
        for topic in (name for section in sections for name in section.subjects["topics"]):
            old, new = (
                find_preset(s.facts.groups, "topics", topic) for s in (self._old, self._new)
            )
            if old != new:
                services = self._new.importers.get(get_export_key("topic", topic), ())
                yield from map(get_service_key, services)

    def _link_sections(self, parts: list[Part]) -> list[CompiledRuntime]:
        return [
            part.compiled
            if isinstance(part.compiled, CompiledRuntime)
            else compile_runtime(self._reader, self._reader.merge_fragments([part.fragment]))
            for part in parts
            if part.fragment.section == "runtime"
        ]


def _run_job(job: _ServiceJob) -> CompiledService | None:
    """Return the service, or `None` if it has an error."""
    try:
        return _compile_job(FailFastReader(), job, Imports(job.exports, all_keys=()))
    except InvalidModelError:
        return None


def _compile_job(reader: NodeReader, job: _ServiceJob, imports: Imports) -> CompiledService:
    node = reader.merge_fragments(job.fragments)
    return compile_service(reader, job.name, node, imports, job.item_count, job.cache_key)


def _update_importers(
    old: LinkState, interfaces: dict[str, ServiceInterface | None]
) -> dict[str, frozenset[str]]:
    toggled_names: dict[str, set[str]] = defaultdict(set)
    for name, interface in interfaces.items():
        before = old.interfaces[name].references if name in old.interfaces else ()
        for key in set(before).symmetric_difference(interface.references if interface else ()):
            toggled_names[key].add(name)
    changes = {
        key: old.importers.get(key, frozenset()).symmetric_difference(names) or None
        for key, names in toggled_names.items()
    }
    return update_entries(old.importers, changes)


def _get_declared_keys(part: Part) -> Iterable[tuple[str, str]]:
    """Each `runtime` section is compiled alone, so it is no part of a declaration."""
    fragment = part.fragment
    return () if fragment.section == "runtime" else [(fragment.section, fragment.name)]


def _list_parts(files: Iterable[ParsedFile]) -> list[Part]:
    return [part for file in files for part in file.parts]


def _list_fragments(parts: Iterable[Part]) -> list[Fragment]:
    return [part.fragment for part in parts]


def _get_weight(job: _ServiceJob) -> int:
    return sum(len(fragment.encoded_node) + len(fragment.digest) for fragment in job.fragments)
