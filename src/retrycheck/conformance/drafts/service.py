"""Draft one service from its sources."""

import glob
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.apis.asyncapi import Channel, read_channels
from retrycheck.conformance.apis.openapi import Request, iter_requests
from retrycheck.conformance.bindings import Bindings, list_globs, matches_any
from retrycheck.conformance.comparison import Sources
from retrycheck.conformance.drafts.declarations import Declarations, Record
from retrycheck.conformance.drafts.paths import align_loops, build_path, merge_paths
from retrycheck.conformance.drafts.steps import StepWriter
from retrycheck.conformance.drafts.values import (
    Inline,
    Todo,
    count_todos,
    create_identifier,
    format_yaml,
    unwrap_single,
)
from retrycheck.conformance.findings import Finding, InputError
from retrycheck.conformance.sql.catalog import Catalog
from retrycheck.conformance.sql.comparison import is_ignored_table
from retrycheck.conformance.sql.statements import read_catalog
from retrycheck.conformance.traces.attempts import SpanStore
from retrycheck.conformance.traces.events import WORK_KINDS, Event, EventReader
from retrycheck.conformance.traces.records import Attempt, Entry
from retrycheck.conformance.traces.relays import is_relay

_HEADER = "# A draft. It loads once each TODO is replaced. Paths that no trace took are missing.\n"
_MAX_PATH_COUNT = 200


class Draft(NamedTuple):
    model_text: str
    bindings_text: str
    todo_count: int
    findings: list[Finding]


def draft_service(name: str, sources: Sources, bindings: Bindings) -> Draft:
    """Raises `InputError`."""
    catalog = read_catalog(sources.sql, bindings.dialect)
    builder = _Builder(name, bindings, catalog)
    builder.add_channels(read_channels(sources.asyncapi))
    builder.add_requests(list(iter_requests(sources.openapi)))
    if sources.traces:
        builder.add_attempts(_iter_attempts(name, sources, builder.declarations))
    else:
        builder.add_all_tables()
    document = builder.build_document()
    new_bindings = _remove_empty_values(builder.declarations.new_bindings)
    return Draft(
        _HEADER + format_yaml(document),
        format_yaml(new_bindings),
        count_todos(document),
        catalog.findings,
    )


def _iter_attempts(name: str, sources: Sources, declarations: Declarations) -> Iterator[Attempt]:
    bindings, binding = declarations.bindings, declarations.service_binding
    literals = [
        text for topic in declarations.topics.values() for text in topic.get("messages", ())
    ]
    reader = EventReader(bindings, (*declarations.topics, *literals))
    entry_names = {item for globs in binding.operations.values() for item in list_globs(globs)}
    store = SpanStore(bindings, reader, entry_names)
    store.read_files(sources.traces)
    if not (names := store.select_service_names(binding.name or name, is_only_service=True)):
        raise InputError(
            f"no span has the service.name {name}; the traces have: "
            f"{', '.join(store.traces) or 'no span'}. Set the service's `name` in the bindings"
        )
    return (attempt for item in names for attempt in store.iter_attempts(item))


def _remove_empty_values(mapping: Record) -> Record:
    items = ((k, _remove_empty_values(v) if isinstance(v, dict) else v) for k, v in mapping.items())
    return {key: value for key, value in items if value}


class _Builder:
    def __init__(self, name: str, bindings: Bindings, catalog: Catalog) -> None:
        self.declarations = Declarations(name, bindings, catalog)
        self._name = name
        self._catalog = catalog
        self._operations: dict[str, Record] = {}
        self._requests: dict[str, Request] = {}
        self._subscriptions = defaultdict[str, list[str]](list)

    def add_channels(self, channels: list[Channel]) -> None:
        bindings = self.declarations.bindings
        for channel in channels:
            if matches_any(channel.address, bindings.ignore.topics):
                continue
            topic = self.declarations.add_channel(channel)
            for action in (item for item in channel.actions if item.kind == "receive"):
                name = create_identifier(action.name or f"on {topic}")
                types = tuple(bindings.find_message(topic, key) for key in action.messages)
                subscription = Inline(topic=topic, messages=unwrap_single(types))
                is_filtered = 0 < len(types) < len(channel.messages)
                self._operations[name] = {"subscribe": subscription if is_filtered else topic}
                self._subscriptions[topic].append(name)

    def add_requests(self, requests: list[Request]) -> None:
        for request in requests:
            name = create_identifier(request.name or f"{request.method} {request.path}")
            self._requests[name] = request
            if request.method not in ("GET", "HEAD"):
                self._add_request(name)

    def add_all_tables(self) -> None:
        declarations = self.declarations
        for _, name in self._catalog.tables:
            if not (
                is_ignored_table(name, declarations.bindings) or declarations.find_outbox(name)
            ):
                declarations.add_table(name)

    def add_attempts(self, attempts: Iterator[Attempt]) -> None:
        outbox_tables = [
            item.table.lower() for item in self.declarations.service_binding.outboxes.values()
        ]
        entries: dict[object, Entry] = {}
        sequences = defaultdict[object, dict[tuple[Event, ...], None]](dict)
        for entry, _, events, _ in attempts:
            if entry is not None and not is_relay(events, outbox_tables):
                key: object = (*entry[:3], entry.fields.get("message", ""))
                entries.setdefault(key, entry)
                sequences[key][events] = None
        by_operation = defaultdict[str, list[tuple[Event, ...]]](list)
        for key, entry in entries.items():
            name = self._find_operation(entry)
            if name in self._operations or any(
                e.kind in WORK_KINDS for s in sequences[key] for e in s
            ):
                self._add_entry(name, entry)
                by_operation[name] += sequences[key]
        outcomes = defaultdict[str, set[str]](set)
        for event in (e for group in sequences.values() for events in group for e in events):
            outcomes[event.target] |= {event.outcome} if event.kind == "call" else set()
        for name, group in by_operation.items():
            self._add_steps(name, group, outcomes)

    def build_document(self) -> Record:
        declarations = self.declarations
        for operation in self._operations.values():
            operation.setdefault("steps", Todo("the steps; no trace has a successful attempt"))
        service = {"tables": declarations.tables, "operations": self._operations}
        facts = {
            f"{self._name}.{name}": {"delivery": Todo("at_least_once, at_most_once or best_effort")}
            for name, operation in self._operations.items()
            if "subscribe" in operation
        }
        sections: Record = {
            "topics": declarations.topics,
            "externals": declarations.externals,
            "services": {self._name: {key: value for key, value in service.items() if value}},
            "runtime": facts and {"operations": facts},
        }
        if self._catalog.findings:
            sections["x-sql"] = {
                "statements": Todo("check the tables against the SQL that was not understood")
            }
        return {key: value for key, value in sections.items() if value}

    def _add_request(self, name: str) -> None:
        request = self._requests[name]
        self._operations[name] = {"request": self.declarations.create_message(request.fields)}

    def _find_operation(self, entry: Entry) -> str:
        """Return the name of a drafted operation, or else a new one."""
        label, bound = entry.operation or entry.name, self.declarations.service_binding.operations
        names = [name for name in bound if matches_any(label, bound[name])]
        route = _normalize_route(entry.name)
        names += (
            name
            for name, request in self._requests.items()
            if route == _normalize_route(f"{request.method} {request.path}")
        )
        message = entry.fields.get("message", "")
        subscribers = [
            name
            for name in self._subscriptions[entry.topic]
            if isinstance(subscription := self._operations[name]["subscribe"], str)
            or message in list_globs(subscription["messages"])
        ]
        names += subscribers if len(subscribers) == 1 else []
        label = entry.operation.removeprefix(f"{self._name}.")
        return next(
            iter(names),
            create_identifier(label or (entry.topic and f"on {entry.topic}") or entry.name),
        )

    def _add_entry(self, name: str, entry: Entry) -> None:
        if name in self._requests:
            self._add_request(name)
        elif entry.topic:
            self._operations.setdefault(
                name, {"subscribe": self.declarations.add_topic(entry.topic)}
            )
        else:
            question = "its fields and identity; or replace `request` by `poll` or `subscribe`"
            self._operations.setdefault(name, {"request": Todo(question)})
        label = entry.operation or entry.name
        if label not in (name, f"{self._name}.{name}") and (entry.operation or not entry.topic):
            self.declarations.add_service_binding(("operations", name), glob.escape(label))

    def _add_steps(
        self, name: str, sequences: list[tuple[Event, ...]], outcomes: dict[str, set[str]]
    ) -> None:
        successes = [events for events in sequences if events[-1].kind == "return"]
        faultless = [
            events
            for events in successes
            if not any(event.is_error or event.outcome == "timeout" for event in events)
        ]
        paths = sorted(dict.fromkeys(map(build_path, faultless)), key=len, reverse=True)
        if not paths:
            return
        nodes = merge_paths(align_loops(paths[:_MAX_PATH_COUNT]))
        steps: list[object] = [*StepWriter(self.declarations, outcomes).create_steps(nodes)]
        if len(faultless) < len(successes):
            steps.append(Todo("the code continues after an error; add `on_error` or `on_timeout`"))
        if len(paths) > _MAX_PATH_COUNT:
            steps.append(Todo(f"only {_MAX_PATH_COUNT} of {len(paths)} paths are merged"))
        self._operations[name]["steps"] = steps


def _normalize_route(name: str) -> list[str]:
    """Frameworks write a parameter as `{id}`, `<id>` or `:id`."""
    return ["" if part[:1] in ("{", "<", ":") else part for part in name.rstrip("/").split("/")]
