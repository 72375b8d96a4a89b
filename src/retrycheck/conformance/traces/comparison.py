"""Compare the attempts in traces with the operations of a model."""

import functools
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.conformance.bindings import Bindings, list_globs, list_outboxes, matches_any
from retrycheck.conformance.declarations import DeclaredModel, Operation, Service
from retrycheck.conformance.documents import get_flag, get_member
from retrycheck.conformance.findings import Comparison, Finding, format_count
from retrycheck.conformance.procedures import iter_step_nodes
from retrycheck.conformance.sql.catalog import Catalog
from retrycheck.conformance.traces.amounts import AmountChecker
from retrycheck.conformance.traces.attempts import SpanStore
from retrycheck.conformance.traces.conditions import Facts
from retrycheck.conformance.traces.events import (
    TABLE_KINDS,
    WORK_KINDS,
    Event,
    EventReader,
    normalize_literal,
)
from retrycheck.conformance.traces.expectations import Gap, ServiceContext
from retrycheck.conformance.traces.graph import Goal, Graph, UnsupportedStepError, Vertex
from retrycheck.conformance.traces.keys import KeyChecker
from retrycheck.conformance.traces.matching import Match, Matcher, Mismatch, StateLimitError
from retrycheck.conformance.traces.records import Attempt, Entry
from retrycheck.conformance.traces.relays import RelayChecker, is_relay
from retrycheck.schema.locations import Location

_MAX_LISTED_EVENTS = 12
_ACKNOWLEDGEMENT = Event("acknowledge")
_CLAUSE_HINT = "Change the code or the model. If they mean the same, `accept` this in the bindings."


def compare_traces(
    model: DeclaredModel,
    services: list[Service],
    paths: Sequence[Path],
    bindings: Bindings,
    catalog: Catalog | None,
) -> Comparison:
    entry_names = {name for service in services for name in _list_entry_names(service, bindings)}
    reader = EventReader(bindings, _iter_literals(model, bindings))
    store = SpanStore(bindings, reader, entry_names)
    store.read_files(paths)
    findings, counts, used_names = list[Finding](), Counter[str](), set[str]()
    for service in services:
        globs = bindings.get_service(service.name).name or service.name
        names = store.select_service_names(globs, is_only_service=len(services) == 1)
        used_names.update(names)
        attempts = [attempt for name in names for attempt in store.iter_attempts(name)]
        context = ServiceContext(service, bindings, catalog)
        findings += _ServiceComparison(model, context, reader, attempts, counts).iter_findings()
    if catalog is not None and reader.dialects == {not catalog.is_mysql}:
        message = "The schema was read in another dialect than the queries of the traces have."
        hint = "Set `dialect` in the bindings."
        findings.append(Finding("unverified", "dialect", "schema", message, hint=hint))
    if other_names := sorted(store.traces.keys() - used_names):
        message = f"The spans of these services were not compared: {', '.join(other_names)}."
        hint = "If one is a service of the model, set that service's `name` in the bindings."
        findings.append(Finding("note", "other-services", "traces", message, hint=hint))
    summary = (
        f"Traces: {format_count(counts['attempt'], 'attempt')} in "
        f"{format_count(store.span_count, 'span')}; "
        f"{counts['observed']:,} of {counts['goal']:,} steps and branches observed"
    )
    if key_count := counts["unrecorded key"]:
        summary += f"; {format_count(key_count, 'key')} not recorded, and so not compared"
    return Comparison(findings, [summary])


def _list_entry_names(service: Service, bindings: Bindings) -> list[str]:
    names = [operation.name for operation in service.operations.values()]
    for globs in bindings.get_service(service.name).operations.values():
        names += list_globs(globs)
    return names


def _iter_literals(model: DeclaredModel, bindings: Bindings) -> Iterator[str]:
    groups = [table.columns for s in model.services.values() for table in s.tables.values()]
    for name, topic in model.topics.items():
        binding = bindings.get_topic(name)
        yield from (name, *topic.messages, *binding.messages.values())
        yield from list_globs(binding.name)
        groups += (topic.fields, *(message.fields for message in topic.messages.values()))
    groups += (
        item.request_fields for s in model.services.values() for item in s.operations.values()
    )
    for fields in groups:
        yield from (
            text for item in fields.values() for text in item.literals if not text.isdecimal()
        )


class _Result(NamedTuple):
    match: Match | Mismatch
    keyed_events: list[tuple[int, Vertex]]
    unknown_clauses: list[tuple[int, Location, str]]


class _OperationComparison:
    """Attempts with the same events are matched once."""

    def __init__(
        self, graph: Graph, keys: KeyChecker, amounts: AmountChecker, has_boundaries: bool
    ) -> None:
        self.graph = graph
        self.amounts = amounts
        self.keys = keys
        self.attempt_count = 0
        self.goals = set[Goal]()
        self.gaps: dict[Vertex, Gap | None] = {}
        self.has_mismatch = False
        self.match_events = functools.cache(self._match_events)
        self._matcher = Matcher(graph, has_boundaries)

    def _match_events(self, events: tuple[Event, ...], facts: Facts) -> _Result:
        match = self._matcher.match_events(events, facts)
        if isinstance(match, Mismatch):
            return _Result(match, [], [])
        self.goals |= match.goals
        for event, vertices in zip(events, match.steps, strict=True):
            for vertex in vertices:
                if vertex.expectation is not None and not self.gaps.get(vertex):
                    self.gaps[vertex] = vertex.expectation.find_gap(event)
        clauses = list(self._iter_unknown_clauses(events, match))
        return _Result(match, self.keys.list_keyed_events(match), clauses)

    def _iter_unknown_clauses(
        self, events: tuple[Event, ...], match: Match
    ) -> Iterator[tuple[int, Location, str]]:
        poll = self.graph.poll
        poll_table = poll and poll.target
        for index, (event, vertices) in enumerate(zip(events, match.steps, strict=True)):
            steps = [(v.expectation, v.is_in_loop) for v in vertices if v.expectation is not None]
            if not steps and poll and poll.is_poll_query(event):
                steps = [(poll, True)]
            texts = {
                step.step.get_location(): step.find_unknown_clause(
                    event, is_in_loop or step.target == poll_table
                )
                for step, is_in_loop in steps
            }
            if texts and all(texts.values()):
                yield index, *min(texts.items())

    def iter_unobserved_goals(self) -> Iterator[Goal]:
        goals = (item.goal for item in self.graph.vertices if item.goal is not None)
        return iter(sorted((g for g in goals if g not in self.goals), key=lambda g: g.location))


class _ServiceComparison:
    def __init__(
        self,
        model: DeclaredModel,
        context: ServiceContext,
        reader: EventReader,
        attempts: list[Attempt],
        counts: Counter[str],
    ) -> None:
        self._model = model
        self._context = context
        self._service = context.service
        self._literals = reader.literals
        self._attempts = attempts
        self._counts = counts
        self._has_boundaries = any(e.kind == "begin" for item in attempts for e in item.events)
        self._outbox_tables = {
            context.get_outbox(name).table.lower().rpartition(".")[2]
            for name in list_outboxes(self._service)
        }
        self._relays = RelayChecker(context, attempts, self._outbox_tables)
        self._operations: dict[str, _OperationComparison] = {}
        self._findings: dict[tuple[str, str, str], Finding] = {}
        self._attempt_counts = Counter[tuple[str, str, str]]()
        self._find_operations = functools.lru_cache(4096)(self._list_candidates)

    def iter_findings(self) -> Iterator[Finding]:
        for name, operation in self._service.operations.items():
            try:
                self._add_operation(name, operation)
            except UnsupportedStepError as error:
                location = operation.node.get_key_location()
                message = f"The operation was not compared: {error}."
                yield Finding("unverified", "unsupported-step", operation.name, message, location)
        for attempt in self._attempts:
            self._add_attempt(attempt)
        for key, finding in self._findings.items():
            count = format_count(self._attempt_counts[key], "attempt")
            yield replace(finding, message=f"{finding.message} ({count})")
        for comparison in self._operations.values():
            yield from self._iter_coverage_findings(comparison)
        yield from self._iter_boundary_findings()
        yield from self._relays.iter_topic_findings()

    def _add_operation(self, name: str, operation: Operation) -> None:
        if get_flag(operation.node, "durable"):
            raise UnsupportedStepError("durable")
        graph = Graph(operation, self._context)
        keys = KeyChecker(graph, self._service, self._model)
        self._operations[name] = _OperationComparison(
            graph, keys, AmountChecker(graph, self._model), self._has_boundaries
        )

    def _add_attempt(self, attempt: Attempt) -> None:
        entry, events = attempt.entry, attempt.events
        names = self._find_operations(*entry[:3], entry.fields.get("message", "")) if entry else []
        subject = self._service.operations[names[0]].name if names else self._service.name
        for index, event in enumerate(events):
            if event.kind == "unknown":
                message = "The statement was not understood, so its attempt was not compared."
                hint = (
                    "If it is a function or a setting without effects, `ignore` it in the bindings."
                )
                hint = hint if event.statement.kind else "Change the code, or `accept` this."
                code = "statement-not-understood"
                finding = Finding(
                    "unverified", code, f"{subject}: {event.mode}", message, hint=hint
                )
                self._add_finding(finding, attempt, index)
                return
        if entry is None or not names:
            self._check_unbound_attempt(attempt)
        elif all(name in self._operations for name in names):
            try:
                self._match_attempt([self._operations[name] for name in names], attempt, entry)
            except StateLimitError as error:
                finding = Finding("unverified", "limit", subject, f"It was not compared: {error}.")
                self._add_finding(finding, attempt, len(events) - 1)

    def _match_attempt(
        self, candidates: list[_OperationComparison], attempt: Attempt, entry: Entry
    ) -> None:
        facts = frozenset(
            (f"input.{name}", normalize_literal(self._literals[value]), True)
            for name, value in entry.fields.items()
            if value in self._literals
        )
        results = [(item, item.match_events(attempt.events, facts)) for item in candidates]
        comparison, (match, keyed_events, unknown_clauses) = max(
            results, key=lambda item: getattr(item[1].match, "event_index", len(attempt.events))
        )
        operation = comparison.graph.operation
        is_filtered = operation.messages and "message" not in entry.fields
        can_be_idle = entry.is_refused or is_filtered or get_member(operation.node, "poll")
        if isinstance(match, Mismatch) and can_be_idle and not _has_work(attempt.events):
            return
        comparison.attempt_count += 1
        self._counts["attempt"] += 1
        if isinstance(match, Match):
            comparison.keys.add_attempt(attempt, keyed_events)
            problems = [("clause", *item) for item in unknown_clauses]
            problems += (("database", *item) for item in _iter_other_servers(attempt, match))
            problems += (
                ("amount", *item) for item in comparison.amounts.iter_differences(attempt, match)
            )
            for code, index, location, message in problems:
                subject = f"{operation.name}: {attempt.events[index].format_step()}"
                finding = Finding("unverified", code, subject, message, location, hint=_CLAUSE_HINT)
                self._add_finding(finding, attempt, index)
            return
        event = attempt.events[match.event_index]
        finding = Finding(
            "mismatch",
            "path",
            f"{operation.name}: {event.format_step()}",
            f"No path through the steps has this event. {match.reason}",
            match.vertex.location,
            hint=_get_path_hint(attempt.events[: match.event_index + 1], self._model),
        )
        comparison.has_mismatch |= not self._context.bindings.is_accepted(finding)
        self._add_finding(finding, attempt, match.event_index)

    def _check_unbound_attempt(self, attempt: Attempt) -> None:
        events, entry, name = attempt.events, attempt.entry, self._service.name
        work_index = next((i for i, event in enumerate(events) if event.kind in WORK_KINDS), None)
        if is_relay(events, self._outbox_tables):
            for index, finding in self._relays.iter_findings(events):
                self._add_finding(finding, attempt, index)
        elif work_index is None:
            # A consumer's span of an ignored topic has only its acknowledgement.
            if _ACKNOWLEDGEMENT in events and not (entry and entry.topic):
                message = "This acknowledgement is in no attempt, so it may precede the work."
                hint = "Record it below the span of its delivery, or `ignore` the span."
                subject = f"{name}: acknowledge"
                finding = Finding("unverified", "outside-attempt", subject, message, hint=hint)
                self._add_finding(finding, attempt, events.index(_ACKNOWLEDGEMENT))
        elif entry is None:
            message = "This work is below no server or consumer span, so it was not compared."
            hint = "Give the handler a span with `retrycheck.operation`, or `ignore` the span."
            subject = f"{name}: {events[work_index].format_step()}"
            finding = Finding("unverified", "outside-attempt", subject, message, hint=hint)
            self._add_finding(finding, attempt, work_index)
        else:
            message = "This entry point does work, and is no operation of the model."
            hint = (
                "Add the operation, or list the span in `operations` or `ignore` of the bindings."
            )
            subject = f"{name}: {entry.operation or entry.name}"
            finding = Finding("mismatch", "undeclared-operation", subject, message, hint=hint)
            self._add_finding(finding, attempt, work_index)

    def _list_candidates(self, name: str, operation: str, topic: str, message: str) -> list[str]:
        """Return the operations of which an entry span can be an attempt."""
        operations, bound = self._service.operations, self._context.binding.operations
        if named := [
            key for key in operations if (operation or name) in (key, operations[key].name)
        ]:
            return named
        if matched := [key for key in bound if matches_any(operation or name, bound[key])]:
            return matched
        return [
            key
            for key, item in operations.items()
            if not operation and topic and item.topic == topic and key not in bound
            if not (message and item.messages) or message in item.messages
        ]

    def _add_finding(self, finding: Finding, attempt: Attempt, index: int) -> None:
        key = (finding.code, finding.subject, finding.message)
        self._attempt_counts[key] += 1
        if key in self._findings:
            return
        span, start = attempt.spans[index], max(0, index + 1 - _MAX_LISTED_EVENTS)
        details = [f"trace {span.trace_id}, span {span.span_id}", *["  ..."] * bool(start)]
        details += (f"  {event.format_details()}" for event in attempt.events[start:index])
        details.append(f"> {attempt.events[index].format_details()}")
        self._findings[key] = replace(
            finding,
            model_location=finding.model_location or self._service.location,
            source_location=span.location,
            details=tuple(details),
        )

    def _iter_coverage_findings(self, comparison: _OperationComparison) -> Iterator[Finding]:
        operation, unobserved = comparison.graph.operation, list(comparison.iter_unobserved_goals())
        self._counts["goal"] += len(comparison.goals) + len(unobserved)
        self._counts["observed"] += len(comparison.goals)
        self._counts["unrecorded key"] += comparison.keys.count_unrecorded_keys()
        key_findings = comparison.keys.iter_findings()
        # The attempts that a mismatch ended may be those that reach the remaining steps.
        if comparison.has_mismatch:
            yield from (finding for finding in key_findings if finding.label == "mismatch")
            return
        yield from key_findings
        for vertex, gap in sorted(comparison.gaps.items(), key=lambda item: item[0].location):
            if gap is not None and vertex.goal is not None:
                subject = f"{operation.name}: {vertex.goal.description}"
                message = f"A span of this step does not show its {gap.code}."
                yield Finding(
                    "unverified", gap.code, subject, message, vertex.location, hint=gap.hint
                )
        if get_flag(operation.node, "subscribe", "transactional"):
            message, location = "No span shows a Kafka transaction.", operation.node.get_location()
            yield Finding("unverified", "transactions", operation.name, message, location)
        if not comparison.attempt_count:
            message, location = "No trace has an attempt of it.", operation.node.get_key_location()
            hint = "Record one. If there is one, list its span in `operations` of the bindings."
            yield Finding("unverified", "unobserved", operation.name, message, location, hint=hint)
            return
        for goal in unobserved:
            yield Finding(
                "unverified",
                "unobserved",
                f"{operation.name}: {goal.description}",
                f"None of {format_count(comparison.attempt_count, 'attempt')} shows this.",
                goal.location,
                hint="Record an attempt that does, such as a duplicate or a retry after a fault.",
            )

    def _iter_boundary_findings(self) -> Iterator[Finding]:
        if self._has_boundaries or not any(
            event.kind in TABLE_KINDS for attempt in self._attempts for event in attempt.events
        ):
            return
        steps = (
            s for item in self._service.operations.values() for s in iter_step_nodes(item.steps)
        )
        if step := next((step for step in steps if get_member(step, "transaction")), None):
            yield Finding(
                "unverified",
                "transactions",
                self._service.name,
                "No span is a BEGIN, so transactions and their isolation were not compared.",
                step.get_location(),
                hint="Record BEGIN, COMMIT and ROLLBACK as queries, as retrycheck-otel does.",
            )


def _iter_other_servers(attempt: Attempt, match: Match) -> Iterator[tuple[int, Location, str]]:
    """A service of a model has one database, which has no replica."""
    first_server = ""
    for index, (span, vertices) in enumerate(zip(attempt.spans, match.steps, strict=True)):
        if span.server and vertices:
            first_server = first_server or span.server
            if span.server != first_server:
                message = "It uses another database than an earlier step, such as a replica."
                yield index, min(vertex.location for vertex in vertices), message


def _has_work(events: tuple[Event, ...]) -> bool:
    return any(event.kind in WORK_KINDS for event in events)


def _get_path_hint(events: tuple[Event, ...], model: DeclaredModel) -> str:
    """`events` ends with the one that no path has."""
    hint = "Change the code, or change the steps and check them again."
    if events[-1].kind == "call" and events[-1].target not in model.externals:
        return f"{hint} If the model has this callee, name it in `calls` of the bindings."
    if any(event.outcome == "timeout" for event in events):
        return f"{hint} An error response is a timeout, unless `outcomes` of the bindings names it."
    return hint
