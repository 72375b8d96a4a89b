"""Decodes a stored report, whole or on demand."""

import contextlib
import re
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from fnmatch import fnmatchcase
from functools import cached_property, lru_cache
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from retrycheck.report.abridging import abridge_obligation
from retrycheck.report.header import START_OF_ROLLOUT, ReportHeader
from retrycheck.report.header import InvalidReportError as InvalidReportError
from retrycheck.report.outlines import (
    ModelOutline,
    ObligationOutline,
    ServiceOutline,
    create_outline,
)
from retrycheck.schema.findings import (
    BLOCKER_SET_KEY,
    AcceptEntry,
    BlockerReport,
    FindingReport,
    FindingStep,
    RootCause,
)
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.report import (
    REPORT_FORMAT,
    AssumptionSummary,
    ObligationReport,
    Report,
    Rollout,
)
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.summaries import (
    Declaration,
    OperationSummary,
    ServiceSummary,
    UnreachableStep,
)
from retrycheck.schema.traces import Semantics

_Decoded = TypeVar("_Decoded")
_ROLLOUT_LINE = re.compile(START_OF_ROLLOUT + rb".*(?=,\n)")
_MAX_MEMOIZED_ID_COUNT = 100_000
# The reports of a tangled model share about a thousand, with megabytes of JSON.
_DECODED_BLOCKER_COUNT = 20_000
_SERVICE_DECLARATIONS = ("request", "table")

# `ExposedSteps`, with each list of steps for `decode_steps`.
EncodedInputs = dict[str, dict[str, msgspec.Raw]]


class SelectionError(InvalidReportError, ValueError):
    """A glob of `select` matches no obligation, so a misspelling would check nothing."""


class _Outline(ReportHeader, frozen=True, kw_only=True):
    obligations: list[msgspec.Raw]
    digests: dict[str, str]
    services: dict[str, msgspec.Raw]
    declarations: dict[str, msgspec.Raw] = {}
    assumptions: tuple[AssumptionSummary, ...] = ()
    unmatched_acceptances: tuple[AcceptEntry, ...] = ()
    unreachable_steps: tuple[UnreachableStep, ...] = ()
    exposed_steps: EncodedInputs = {}
    exempt_steps: EncodedInputs = {}
    unchecked_steps: EncodedInputs = {}
    rollout: Rollout | None = None
    root_causes: msgspec.Raw = msgspec.Raw(b"[]")
    shared_blockers: msgspec.Raw = msgspec.Raw(b"{}")
    blocker_sets: dict[str, tuple[str, ...]] = {}
    blocker_set_ids: dict[str, tuple[str]] = {}


class ObligationVerdict(msgspec.Struct):
    """The members of an obligation that are decoded without the rest."""

    id: str
    verdict: str


class _BlockerResolver:
    """Gives all obligations that cite one set the same tuple of blockers."""

    def __init__(self, report: Report | _Outline) -> None:
        self._report, self._sets, self._set_ids = (
            report,
            report.blocker_sets,
            report.blocker_set_ids,
        )
        self._lists: dict[str, tuple[BlockerReport, ...]] = {}
        self._members: dict[str, set[str]] = {}

    @cached_property
    def blockers(self) -> dict[str, BlockerReport]:
        if not isinstance(shared := self._report.shared_blockers, msgspec.Raw):
            return shared
        encoded = _decode_json(shared, dict[str, msgspec.Raw])
        return dict(zip(encoded, map(_decode_blocker, map(bytes, encoded.values())), strict=True))

    def resolve_blockers(self, obligation: ObligationReport) -> ObligationReport:
        if [blocker.findings for blocker in obligation.blockers[:1]] != [(BLOCKER_SET_KEY,)]:
            return obligation
        return replace(obligation, blockers=self.get_blockers(obligation.id))

    def get_blockers(self, obligation_id: str) -> tuple[BlockerReport, ...]:
        try:
            (set_id,) = self._set_ids[obligation_id]
            if set_id not in self._lists:
                keys = sorted(self._expand_keys(self._sets[set_id]), key=self._ranks.__getitem__)
                self._lists[set_id] = tuple(map(self.blockers.__getitem__, keys))
        except KeyError as error:
            raise InvalidReportError(f"the report lacks the blockers {error}") from error
        return self._lists[set_id]

    @cached_property
    def _ranks(self) -> dict[str, int]:
        keys = sorted(self.blockers, key=lambda key: (self.blockers[key].goal, key))
        return {key: rank for rank, key in enumerate(keys)}

    def iter_further_blockers(self, obligation_id: str, seen: set[str]) -> Iterator[BlockerReport]:
        """Yield those blockers of the obligation whose keys `seen` lacks, and add the keys."""
        (set_id,) = self._set_ids[obligation_id]
        keys = [] if set_id in seen else list(self._sets[set_id])
        seen.add(set_id)
        for key in keys:
            if key not in seen:
                seen.add(key)
                keys += (blocker := self.blockers[key]).members
                yield from () if blocker.members else [blocker]

    def _expand_keys(self, keys: Iterable[str]) -> set[str]:
        """Replace each key whose blocker has `members` with those."""
        found = set(keys)
        for key in [key for key in found if self.blockers[key].members]:
            if key not in self._members:
                self._members[key] = set()
                self._members[key] = self._expand_keys(self.blockers[key].members)
            found.remove(key)
            found |= self._members[key]
        return found


class LazyReport:
    """A report whose obligations and services stay encoded until they are needed."""

    def __init__(self, content: bytes | msgspec.Raw) -> None:
        outline = _decode_json(content, _Outline)
        _check_format(outline.format)
        self._content = content
        self.header: ReportHeader = outline
        self.digests = outline.digests
        self.declarations = outline.declarations
        self.assumptions = outline.assumptions
        self.unmatched_acceptances = outline.unmatched_acceptances
        self.unreachable_steps = outline.unreachable_steps
        self.exposed_steps = outline.exposed_steps
        self.exempt_steps = outline.exempt_steps
        self.unchecked_steps = outline.unchecked_steps
        self._encoded_root_causes = outline.root_causes
        self.blocker_set_ids = outline.blocker_set_ids
        self.blocker_sets = outline.blocker_sets
        self._resolver = _BlockerResolver(outline)
        self.encoded_obligations = outline.obligations
        self.encoded_services = outline.services
        self._services: dict[str, ServiceSummary] = {}
        self._found_obligations: dict[str, dict[str, ObligationReport]] = {}
        self._get_obligation_id = memoize_by_identity(_MAX_MEMOIZED_ID_COUNT)(decode_obligation_id)
        self.rollout = outline.rollout
        self._decoded_obligations = (
            {o.id: o for o in self.rollout.obligations} if self.rollout else {}
        )

    @property
    def shared_blockers(self) -> dict[str, BlockerReport]:
        return self._resolver.blockers

    @cached_property
    def root_causes(self) -> tuple[RootCause, ...]:
        return _decode_json(self._encoded_root_causes, tuple[RootCause, ...])

    @property
    def is_fault_report(self) -> bool:
        """Whether the run crashed the checker, so that the report describes no service."""
        is_described = bool(self.encoded_services or self.declarations)
        return not is_described and any(self.header.summary.values())

    @cached_property
    def obligations(self) -> dict[str, ObligationReport]:
        whole = self.get_whole_report()
        obligations = whole.decode_obligations(whole.encoded_obligations)
        self._decoded_obligations |= obligations
        return obligations

    @cached_property
    def obligation_ids(self) -> list[str]:
        return list(self.model_outline.obligations)

    @cached_property
    def unproven_obligations(self) -> dict[str, ObligationReport]:
        """Like `shown_obligations`, they lack the members that only a comparison reads."""
        return self._read_unproven_obligations()

    @cached_property
    def shown_obligations(self) -> dict[str, ObligationReport]:
        whole = self.get_whole_report()
        return whole.resolve_obligations(map(decode_shown_obligation, whole.encoded_obligations))

    def _read_unproven_obligations(self) -> dict[str, ObligationReport]:
        abridged = map(_abridge_obligation, self.encoded_obligations)
        unproven = (a for a in abridged if _decode_json(a, ObligationVerdict).verdict != "proven")
        return self.resolve_obligations(_decode_json(item, ObligationReport) for item in unproven)

    @cached_property
    def model_outline(self) -> ModelOutline:
        return self._build_model_outline()

    def _build_model_outline(self) -> ModelOutline:
        whole = self.get_whole_report()
        return create_outline(
            (_decode_json(item, ServiceOutline) for item in whole.encoded_services.values()),
            (_decode_json(item, ObligationOutline) for item in whole.encoded_obligations),
        )

    def get_whole_report(self) -> "LazyReport":
        """Return a report whose encoded members cover every service. A subclass's need not."""
        return self

    def iter_content(self) -> Iterator[bytes]:
        """Return the JSON of the whole report, in blocks, without its `rollout`."""
        content = bytes(self._content)
        return iter([_ROLLOUT_LINE.sub(b"", content, count=1) if self.rollout else content])

    def load_services(self, names: Iterable[str]) -> None:
        """Announce that these services will be read, so that a subclass fetches them at once."""

    def decode_obligations(self, encoded: Iterable[msgspec.Raw]) -> dict[str, ObligationReport]:
        """Decode some of `encoded_obligations`, and keep them for `get_obligation`."""
        obligations = self.resolve_obligations(_decode_json(e, ObligationReport) for e in encoded)
        self._decoded_obligations |= obligations
        return obligations

    def resolve_obligations(self, items: Iterable[ObligationReport]) -> dict[str, ObligationReport]:
        return {item.id: self._resolver.resolve_blockers(item) for item in items}

    def iter_further_blockers(self, obligation_id: str, seen: set[str]) -> Iterator[BlockerReport]:
        """Yield the blockers of an obligation of `blocker_set_ids` that no call with `seen` has."""
        return self._resolver.iter_further_blockers(obligation_id, seen)

    def get_obligation(self, obligation_id: str) -> ObligationReport:
        return self._decoded_obligations.get(obligation_id) or self.obligations[obligation_id]

    def get_service(self, name: str) -> ServiceSummary | None:
        if name not in self._services and name in self.encoded_services:
            self._services[name] = _decode_json(self.encoded_services[name], ServiceSummary)
        return self._services.get(name)

    def list_services(self, names: Iterable[str]) -> list[ServiceSummary]:
        """Return those of `names` that `encoded_services` has."""
        present_names = (name for name in names if name in self.encoded_services)
        return list(filter(None, map(self.get_service, present_names)))

    def declares(self, key: str) -> bool:
        """Return whether the model has a table, topic, request or external with this key."""
        kind, _, name = key.partition(" ")
        if kind not in _SERVICE_DECLARATIONS:
            return key in self.digests
        service = self.get_service(get_service_name(name))
        return service is not None and key in service.digests

    def get_declaration(self, key: str) -> Declaration | None:
        """Return `None` if the model lacks it, or if the report has no findings."""
        kind, _, name = key.partition(" ")
        if kind not in _SERVICE_DECLARATIONS:
            encoded = self.declarations.get(key)
            return None if encoded is None else _decode_json(encoded, Declaration)
        service = self.get_service(get_service_name(name))
        return None if service is None else service.declarations.get(key)

    def get_operation(self, name: str) -> OperationSummary | None:
        service = self.get_service(get_service_name(name))
        return None if service is None else service.operations.get(name)

    def find_obligations(self, operation_name: str) -> dict[str, ObligationReport]:
        """Decode the obligations of one operation, once. Nobody may change the result."""
        if operation_name not in self._found_obligations:
            self._found_obligations[operation_name] = self._read_obligations(operation_name)
        return self._found_obligations[operation_name]

    def _read_obligations(self, operation_name: str) -> dict[str, ObligationReport]:
        return self._find_obligations(operation_name, self.encoded_obligations)

    def _find_obligations(
        self, operation_name: str, encoded: list[msgspec.Raw]
    ) -> dict[str, ObligationReport]:
        """Do a binary search over the sorted list."""
        prefix, get_id = f"{operation_name}/", self._get_obligation_id
        end = start = bisect_left(encoded, prefix, key=get_id)
        while end < len(encoded) and get_id(encoded[end]).startswith(prefix):
            end += 1
        found, decoded = encoded[start:end], self._decoded_obligations
        self.decode_obligations(item for item in found if get_id(item) not in decoded)
        return {key: decoded[key] for key in map(get_id, found)}


def decode_report(content: bytes) -> Report:
    report = _decode_json(content, Report)
    _check_format(report.format)
    obligations = map(_BlockerResolver(report).resolve_blockers, report.obligations)
    return replace(report, obligations=tuple(obligations))


def decode_steps(encoded: msgspec.Raw) -> tuple[FindingStep, ...]:
    return _decode_json(encoded, tuple[FindingStep, ...])


@lru_cache(_DECODED_BLOCKER_COUNT)
def _decode_blocker(content: bytes) -> BlockerReport:
    return _decode_json(content, BlockerReport)


def prepare_decoders() -> None:
    """Do now what the first decoding of each type would, which takes longer than the decoding."""
    for type_ in (_Outline, ObligationVerdict, ObligationReport, ServiceSummary):
        msgspec.json.Decoder(type_)


def list_findings(obligation: ObligationReport) -> tuple[FindingReport, ...]:
    """A report without findings has one execution for each obligation, with an empty target."""
    counterexample, execution = obligation.counterexample, obligation.possible_execution
    segments = counterexample.segments if counterexample else (execution,) if execution else ()
    if obligation.findings or not segments:
        return obligation.findings
    semantics: Semantics = "must" if counterexample else "may"
    kind, reason = segments[0].violation.code, obligation.reason
    return (FindingReport(kind, "", semantics, reason, segments, obligation.missing_facts),)


def iter_cited_operations(obligation: ObligationReport) -> Iterator[str]:
    """Yield the operation of `obligation`, and those that block or disprove it."""
    if not is_intent_id(obligation.id):
        yield get_operation_name(obligation.id)
    yield from (get_operation_name(blocker.goal) for blocker in obligation.blockers)
    for dependency in obligation.dependencies:
        if dependency.blocking_goal is not None:
            yield get_operation_name(dependency.blocking_goal)
    yield from (edit.step.operation for edit in obligation.edits if edit.step)
    for finding in list_findings(obligation):
        yield from (segment.goal.operation for segment in finding.segments)
        yield from [finding.target] if finding.question else ()


def check_selection(globs: Iterable[str], list_ids: Callable[[], Iterable[str]]) -> None:
    """Raise `SelectionError` if one of `globs` matches none of the identifiers of `list_ids`."""
    for glob in globs:
        if not any(fnmatchcase(item, glob) for item in list_ids()):
            raise SelectionError(
                f"--select {glob!r} matches no obligation\n  hint: an identifier is "
                "SERVICE.OPERATION/REQUIREMENT, EXTERNAL/once_per or FLOW/invariants, so select a "
                "service with 'SERVICE.*'. A dependency is shown with what it blocks"
            )


@contextlib.contextmanager
def attribute_errors_to_base() -> Iterator[None]:
    try:
        yield
    except InvalidReportError as error:
        raise InvalidReportError(f"cannot compare with the base: {error}") from error


def get_operation_name(obligation_id: str) -> str:
    """Return the operation of `<service>.<operation>/<requirement>`."""
    return obligation_id.rpartition("/")[0]


def _decode_json(content: bytes | msgspec.Raw, type_: type[_Decoded]) -> _Decoded:
    try:
        return msgspec.json.decode(content, type=type_)
    except (ValueError, RecursionError) as error:
        raise InvalidReportError(f"not a JSON report of format {REPORT_FORMAT}: {error}") from error


def decode_shown_obligation(obligation: msgspec.Raw) -> ObligationReport:
    return _decode_json(_abridge_obligation(obligation), ObligationReport)


def _abridge_obligation(obligation: msgspec.Raw) -> msgspec.Raw:
    with reject_malformed_report():
        return abridge_obligation(obligation)


@contextlib.contextmanager
def reject_malformed_report() -> Iterator[None]:
    try:
        yield
    except (ValueError, RecursionError) as error:
        raise InvalidReportError(f"not a JSON report of format {REPORT_FORMAT}: {error}") from error


def decode_obligation_id(obligation: msgspec.Raw) -> str:
    return _decode_json(obligation, ObligationVerdict).id


def _check_format(number: int) -> None:
    if number != REPORT_FORMAT:
        raise InvalidReportError(f"the report has format {number}, not {REPORT_FORMAT}")
