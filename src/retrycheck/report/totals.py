"""The members of a report that sum up all of its services."""

from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Sequence
from dataclasses import dataclass, field, fields, replace
from typing import NamedTuple, TypeVar, get_args

from retrycheck.premises.premises import Premise
from retrycheck.report.hazard_steps import HazardRole
from retrycheck.schema.findings import CHAIN_KIND, AcceptEntry, BlockerReport, EffectiveVerdict
from retrycheck.schema.goals import FindingKey, StepReference
from retrycheck.schema.options import is_selected
from retrycheck.schema.report import AssumptionSummary, ObligationReport
from retrycheck.schema.requirements import RequirementName
from retrycheck.schema.summaries import UnreachableStep
from retrycheck.schema.verdicts import TRANSIENT_CAUSES, Assumption, Verdict
from retrycheck.slices.blockers import Blocker

_K = TypeVar("_K", bound=Hashable)


class CitingObligation(NamedTuple):
    """`effective_verdict` is the one that it has if all of its blockers are accepted."""

    id: str
    operation: str
    is_selected: bool
    verdict: Verdict
    effective_verdict: EffectiveVerdict

    def get_verdicts(self, is_blocked: bool) -> tuple[Verdict, EffectiveVerdict]:
        is_unknown = is_blocked and self.effective_verdict != "disproven"
        return self.verdict, "unknown" if is_unknown else self.effective_verdict


class Citation(NamedTuple):
    """The blockers of `obligation` are `reports`, and all to which the premises lead."""

    obligation: CitingObligation
    premises: tuple[Premise, ...]
    accepted_premises: tuple[Premise, ...]
    reports: tuple[BlockerReport, ...]


@dataclass(slots=True)
class Totals:
    """Multisets, so that a run subtracts and adds only the services that its edit changed.

    `entries` holds those of `accept`, and `matched_entries` those that covered a finding. An entry
    for one of `open_ids` may cover a finding that the check did not reach. `findings` holds the
    identifier of each obligation that has some, with their keys. `duplicates` holds the step of
    each `duplicate-work` that is not accepted, and `exempt_sends` the steps that cannot have one.
    `accepted_duplicates` holds the steps of the accepted ones. `blocked_counts` holds the number of
    obligations that each goal blocks, and `blocker_reasons` the goal, verdict and reason of each
    blocker. `blocker_sets.py` counts the verdicts and the blockers of `citations`.
    """

    verdicts: dict[tuple[Verdict, EffectiveVerdict], int] = field(default_factory=dict)
    causes: dict[str | None, int] = field(default_factory=dict)
    assumptions: dict[Assumption, int] = field(default_factory=dict)
    entries: dict[AcceptEntry, int] = field(default_factory=dict)
    matched_entries: dict[AcceptEntry, int] = field(default_factory=dict)
    open_ids: dict[str, int] = field(default_factory=dict)
    findings: dict[tuple[str, tuple[FindingKey, ...]], int] = field(default_factory=dict)
    blockers: dict[Blocker, int] = field(default_factory=dict)
    citations: dict[Citation, int] = field(default_factory=dict)
    blocked_counts: dict[str, int] = field(default_factory=dict)
    blocker_reasons: dict[tuple[str, Verdict, str], int] = field(default_factory=dict)
    duplicates: dict[StepReference, int] = field(default_factory=dict)
    accepted_duplicates: dict[StepReference, int] = field(default_factory=dict)
    exempt_sends: dict[StepReference, int] = field(default_factory=dict)
    hazard_roles: dict[HazardRole, int] = field(default_factory=dict)
    unreachable_steps: dict[UnreachableStep, int] = field(default_factory=dict)

    def replace_parts(self, pairs: Iterable[tuple["Totals", "Totals"]]) -> "Totals":
        """Subtract the first of each pair, and add the second. An unchanged member is shared."""
        totals = replace(self)
        for old_part, new_part in (pair for pair in pairs if pair[0] is not pair[1]):
            for name in _MEMBER_NAMES:
                old, new = getattr(old_part, name), getattr(new_part, name)
                if old != new:
                    if (counts := getattr(totals, name)) is getattr(self, name):
                        setattr(totals, name, counts := counts.copy())
                    _replace_counts(counts, old, new)
        return totals

    def add_duplicates(self, obligations: Sequence[ObligationReport]) -> None:
        """Count what `obligations` say of repeated sends, also if the selection omits them."""
        self.open_ids = count_items(item.id for item in obligations if item.check_cause is not None)
        self.duplicates = _count_duplicates(obligations, is_accepted=False)
        self.accepted_duplicates = _count_duplicates(obligations, is_accepted=True)

    @property
    def is_complete(self) -> bool:
        return TRANSIENT_CAUSES.isdisjoint(self.causes)

    def count_verdicts(self) -> dict[Verdict, int]:
        counts = self.verdicts.items()
        return {v: sum(n for (own, _), n in counts if own == v) for v in get_args(Verdict)}

    def count_effective_verdicts(self) -> dict[EffectiveVerdict, int]:
        counts = self.verdicts.items()
        return {v: sum(n for (_, own), n in counts if own == v) for v in get_args(EffectiveVerdict)}

    def summarize_assumptions(self) -> list[AssumptionSummary]:
        return [AssumptionSummary(a.code, a.text, n) for a, n in sorted(self.assumptions.items())]

    def list_unmatched_entries(self, globs: tuple[str, ...]) -> list[AcceptEntry]:
        entries = (
            entry
            for entry in self.entries.keys() - self.matched_entries.keys()
            if entry.obligation_id not in self.open_ids and is_selected(entry.obligation_id, globs)
        )
        return sorted(entries, key=lambda entry: (entry.operation, entry.location, repr(entry)))

    def list_unreachable_steps(self, globs: tuple[str, ...]) -> list[UnreachableStep]:
        steps = (
            step
            for step in self.unreachable_steps
            if any(
                is_selected(f"{step.operation}/{name}", globs) for name in get_args(RequirementName)
            )
        )
        return sorted(steps, key=lambda step: (step.operation, step.location, step.subject))


_MEMBER_NAMES = [member.name for member in fields(Totals)]


def count_items(items: Iterable[_K]) -> dict[_K, int]:
    """Return a plain `dict`, whose comparison, unlike that of a `Counter`, runs no Python code."""
    return dict(Counter(items))


def count_blockers(blockers: Collection[Blocker]) -> Totals:
    return Totals(
        blockers={blocker: 1 for blocker in blockers if blocker.encoded_findings},
        blocker_reasons={(b.goal_id, b.verdict, b.reason): 1 for b in blockers},
    )


def count_totals(
    obligations: Sequence[ObligationReport],
    matched_entries: Iterable[AcceptEntry] = (),
    blockers: Collection[Blocker] = (),
    citations: Collection[Citation] = (),
) -> Totals:
    cited_ids = {citation.obligation.id for citation in citations}
    listing = [item for item in obligations if item.id not in cited_ids]
    causes = {cause for item in obligations for cause in (item.cause, item.check_cause)}
    causes.update(blocker.cause for item in obligations for blocker in item.blockers)
    return replace(
        count_blockers(blockers),
        verdicts=count_items((item.verdict, item.effective_verdict) for item in listing),
        causes=dict.fromkeys(causes, 1),
        assumptions=count_items(a for item in obligations for a in item.assumptions),
        matched_entries=dict.fromkeys(matched_entries, 1),
        findings={
            (item.id, tuple(f.key for f in item.findings if f.kind != CHAIN_KIND)): 1
            for item in obligations
            if item.findings
        },
        citations=dict.fromkeys(citations, 1),
        blocked_counts=count_items(
            goal
            for item in listing
            for goal in {b.goal for b in item.blockers if not b.is_accepted}
        ),
    )


def _replace_counts(counts: dict[_K, int], old: dict[_K, int], new: dict[_K, int]) -> None:
    for key in {key for key, _ in old.items() ^ new.items()}:
        counts[key] = counts.get(key, 0) + new.get(key, 0) - old.get(key, 0)
        if not counts[key]:
            del counts[key]


def _count_duplicates(
    obligations: Iterable[ObligationReport], *, is_accepted: bool
) -> dict[StepReference, int]:
    return count_items(
        step
        for item in obligations
        for finding in item.findings
        if finding.kind == "duplicate-work" and (finding.acceptance is not None) == is_accepted
        if (step := finding.segments[0].violation.step)
    )
