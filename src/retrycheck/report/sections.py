"""Encodes the obligations or the summary of one service, or the obligation of an intent."""

import itertools
from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace

from retrycheck.model.compiler.services import CompiledService
from retrycheck.model.loader import LoadedModel
from retrycheck.model.locations import IntentLocations
from retrycheck.planner.blocker_masks import BlockerMasks
from retrycheck.planner.fixpoint import PremiseStatus
from retrycheck.planner.intent.verdicts import IntentVerdict
from retrycheck.planner.planner import ServicePlan
from retrycheck.planner.verdicts import ServiceVerdicts
from retrycheck.premises.premises import Premise
from retrycheck.report.acceptances import AcceptanceMatcher
from retrycheck.report.blocker_sets import has_unaccepted_disproof
from retrycheck.report.blockers import has_unlisted_blockers, is_long_list
from retrycheck.report.chunks import ITEM_SEPARATOR, ReportChunk, create_chunk
from retrycheck.report.exposed_steps import iter_exempt_sends
from retrycheck.report.findings import build_blocking_checks, collect_accepted_premises
from retrycheck.report.hazard_steps import HazardRole, iter_hazard_roles
from retrycheck.report.intent import build_intent_report, list_intent_entries, locate_goal
from retrycheck.report.obligations import build_obligation_report
from retrycheck.report.reading import get_operation_name, iter_cited_operations
from retrycheck.report.summaries import build_service_summary
from retrycheck.report.totals import Citation, CitingObligation, Totals, count_items, count_totals
from retrycheck.schema.findings import BLOCKER_SET_KEY, BlockerReport
from retrycheck.schema.options import is_selected
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.blockers import Blocker

# The obligations of an operation with more bytes get a chunk of their own.
_LARGE_OPERATION_BYTES = 2**15
_ACCEPTED_BLOCKER = BlockerReport("", "unknown", "")


@dataclass(frozen=True)
class SectionInputs:
    """What a section reads of a run. `accepting_services` have entries of `accept`."""

    loaded: LoadedModel
    accepting_services: Set[str]
    select: tuple[str, ...] = ()
    blockers: BlockerMasks = field(default_factory=BlockerMasks)


@dataclass(frozen=True, slots=True, weakref_slot=True, eq=False)
class Section:
    """Its chunks, and its part of the report's totals.

    `sources` holds the services whose positions or entries of `accept` it depends on. `blockers`
    holds those whose findings a summary has, and `roles` those whose steps it lists. `chunks` have
    only the obligations that match `select`. `blocking_services` holds the other services with a
    listed blocker, which had no `accept`, and `disproofs` each result of `has_unaccepted_disproof`.
    `abridged_content` is that of `chunks` without the members that describe steps, if they have
    any. A section that `is_mixed` omits those, and serves only the model of two releases.
    """

    chunks: tuple[ReportChunk, ...] = ()
    sources: dict[str, CompiledService] = field(default_factory=dict)
    totals: Totals = field(default_factory=Totals)
    blockers: frozenset[Blocker] = frozenset()
    roles: frozenset[HazardRole] = frozenset()
    select: tuple[str, ...] = ()
    blocking_services: frozenset[str] = frozenset()
    disproofs: dict[Premise, bool] = field(default_factory=dict)
    abridged_content: bytes = b""
    is_mixed: bool = False

    def is_valid_for(self, inputs: SectionInputs) -> bool:
        loaded = inputs.loaded
        if self.is_mixed and not loaded.is_mixed:
            return False
        if not self.blocking_services.isdisjoint(inputs.accepting_services):
            return False
        for name, source in self.sources.items():
            current = loaded.compiled_services.get(name)
            if current is not source and (
                current is None
                or current.locations != source.locations
                or current.table_locations != source.table_locations
                or current.service.acceptances != source.service.acceptances
                or (current.owner, current.tier) != (source.owner, source.tier)
            ):
                return False
        return all(
            has_unaccepted_disproof(premise, inputs.blockers, loaded) == answer
            for premise, answer in self.disproofs.items()
        )


class SectionBuilder:
    """Keeps the last section of each plan and of each verdict, for as long as that exists."""

    def __init__(self) -> None:
        self._obligations = WeakKeyDictionary[ServiceVerdicts, Section]()
        self._intents = WeakKeyDictionary[IntentVerdict, tuple[IntentLocations, Section]]()
        self._summaries = WeakKeyDictionary[ServicePlan, Section]()

    def has_obligations(self, verdicts: ServiceVerdicts, inputs: SectionInputs) -> bool:
        """Tell whether `get_obligations` need not read `verdicts`, whatever the blockers are."""
        section = self._obligations.get(verdicts)
        if section is None or section.disproofs:
            return False
        return section.select == inputs.select and section.is_valid_for(inputs)

    def has_summary(self, plan: ServicePlan) -> bool:
        return plan in self._summaries

    def get_obligations(self, verdicts: ServiceVerdicts, inputs: SectionInputs) -> Section:
        section = self._obligations.get(verdicts)
        if section is None or section.select != inputs.select or not section.is_valid_for(inputs):
            section = self._obligations[verdicts] = _build_obligations(verdicts, inputs)
        return section

    def get_intent(self, verdict: IntentVerdict, inputs: SectionInputs) -> Section:
        locations = locate_goal(verdict.goal, inputs.loaded)
        known_locations, section = self._intents.get(verdict, (None, None))
        if section is None or known_locations != locations or not section.is_valid_for(inputs):
            section = _build_intent(verdict, inputs)
            self._intents[verdict] = locations, section
        return section

    def get_summary(
        self,
        plan: ServicePlan,
        inputs: SectionInputs,
        blockers: frozenset[Blocker] = frozenset(),
        roles: frozenset[HazardRole] = frozenset(),
    ) -> Section:
        section = self._summaries.get(plan)
        if (
            section is None
            or (section.blockers, section.roles) != (blockers, roles)
            or not section.is_valid_for(inputs)
        ):
            section = self._summaries[plan] = _build_summary(plan, inputs.loaded, blockers, roles)
        return section


def _build_obligations(verdicts: ServiceVerdicts, inputs: SectionInputs) -> Section:
    matcher, disproofs = AcceptanceMatcher(inputs.loaded), dict[Premise, bool]()

    def has_disproof(premise: Premise) -> bool:
        disproofs[premise] = has_unaccepted_disproof(premise, inputs.blockers, inputs.loaded)
        return disproofs[premise]

    reports, selected, citations = list[ObligationReport](), list[ObligationReport](), []
    all_blockers, blockers = set[Blocker](), set[Blocker]()
    for status in verdicts.obligations:
        reports.append(report := build_obligation_report(status, matcher, has_disproof))
        all_blockers |= (listed := _collect_listed_blockers(status.premises))
        if is_reported := is_selected(report.id, inputs.select):
            selected.append(report)
            blockers |= listed
        if report.verdict != "proven" and has_unlisted_blockers(status.premises):
            blocked = {
                premise
                for premise, premise_status in status.premises.items()
                if premise_status.blocker
            }
            accepted = blocked & collect_accepted_premises(status, matcher)
            citations.append(_cite_blockers(report, is_reported, blocked - accepted, accepted))
        elif is_long_list(report.blockers):
            citations.append(_cite_blockers(report, is_reported))
    totals = count_totals(selected, matcher.matched, blockers, citations)
    totals.add_duplicates(reports)
    totals.hazard_roles = dict.fromkeys(iter_hazard_roles(reports, all_blockers), 1)
    cited = (
        n for r in reports for n in iter_cited_operations(replace(r, blockers=(), dependencies=()))
    )
    return _create_section(selected, cited, all_blockers, totals, inputs, disproofs)


def _build_intent(verdict: IntentVerdict, inputs: SectionInputs) -> Section:
    matcher = AcceptanceMatcher(inputs.loaded)
    report = build_intent_report(verdict, inputs.loaded, matcher)
    blockers = _collect_listed_blockers(verdict.premises)
    citations = [_cite_blockers(report, True)] if is_long_list(report.blockers) else []
    totals = count_totals([report], matcher.matched, blockers, citations)
    totals.blockers = {}
    if report.check_cause is None:
        totals.entries = count_items(list_intent_entries(verdict.goal, inputs.loaded))
    return _create_section([report], report.step_locations, blockers, totals, inputs, {})


def _build_summary(
    plan: ServicePlan,
    loaded: LoadedModel,
    blockers: frozenset[Blocker],
    roles: frozenset[HazardRole],
) -> Section:
    name, summary = plan.profile.service.name, build_service_summary(plan, loaded, roles)
    summary = replace(summary, blocking_checks=build_blocking_checks(blockers, plan, loaded))
    operations = summary.operations.values()
    totals = Totals(
        entries=count_items(entry for item in operations for entry in item.acceptances),
        exempt_sends=count_items(iter_exempt_sends(plan.profile)),
        unreachable_steps=count_items(s for item in operations for s in item.unreachable_steps),
    )
    chunk = create_chunk(ITEM_SEPARATOR + msgspec.json.encode({name: summary})[1:-1])
    return Section((chunk,), {name: loaded.compiled_services[name]}, totals, blockers, roles)


def _collect_listed_blockers(statuses: Mapping[Premise, PremiseStatus]) -> set[Blocker]:
    listed = () if has_unlisted_blockers(statuses) else statuses.values()
    return set[Blocker]().union(*(status.blockers for status in listed))


def _cite_blockers(
    report: ObligationReport,
    is_reported: bool,
    premises: Collection[Premise] = (),
    accepted_premises: Collection[Premise] = (),
) -> Citation:
    effective_verdict = replace(report, blockers=(_ACCEPTED_BLOCKER,)).effective_verdict
    operation = get_operation_name(report.id)
    return Citation(
        CitingObligation(report.id, operation, is_reported, report.verdict, effective_verdict),
        tuple(sorted(premises)),
        tuple(sorted(accepted_premises)),
        report.blockers,
    )


def _create_section(
    reports: list[ObligationReport],
    cited_operations: Iterable[str],
    blockers: Iterable[Blocker],
    totals: Totals,
    inputs: SectionInputs,
    disproofs: dict[Premise, bool],
) -> Section:
    """Of the service of a blocker, a section reads only the entries of `accept`."""
    blocking_services = frozenset(get_service_name(blocker.goal_id) for blocker in blockers)
    names = {
        *map(get_service_name, cited_operations),
        *(blocking_services & inputs.accepting_services),
    }
    cited_ids = {citation.obligation.id for citation in totals.citations}
    reports = [_abridge_blockers(r) if r.id in cited_ids else r for r in reports]
    has_steps = not inputs.loaded.is_mixed and any(
        report.assuming_steps is not None or report.findings for report in reports
    )
    abridged = map(_remove_steps, reports)
    return Section(
        encode_obligations(reports),
        {name: inputs.loaded.compiled_services[name] for name in names},
        totals,
        select=inputs.select,
        blocking_services=blocking_services - names,
        disproofs=disproofs,
        abridged_content=b"".join(_iter_contents(abridged)) if has_steps else b"",
        is_mixed=inputs.loaded.is_mixed,
    )


def _remove_steps(obligation: ObligationReport) -> ObligationReport:
    findings = tuple(replace(item, steps=(), step_signatures=()) for item in obligation.findings)
    return replace(obligation, findings=findings, assuming_steps=None, assuming_step_counts=())


def _abridge_blockers(obligation: ObligationReport) -> ObligationReport:
    """Return `obligation` as a report stores it, in bytes that a further blocker leaves equal."""
    entry = BlockerReport(obligation.id, "unknown", "", (BLOCKER_SET_KEY,))
    return replace(obligation, blockers=(entry,))


def encode_obligations(reports: Iterable[ObligationReport]) -> tuple[ReportChunk, ...]:
    return tuple(map(create_chunk, _iter_contents(reports)))


def _iter_contents(reports: Iterable[ObligationReport]) -> Iterator[bytes]:
    operations = itertools.groupby(reports, lambda report: get_operation_name(report.id))
    contents = (
        b"".join([ITEM_SEPARATOR + msgspec.json.encode(report) for report in group])
        for _, group in operations
    )
    for is_large, group in itertools.groupby(contents, lambda c: len(c) > _LARGE_OPERATION_BYTES):
        members = list(group)
        yield from members if is_large else [b"".join(members)]
