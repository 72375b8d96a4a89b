"""The members of a report that sum up all of its services."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, fields
from typing import get_args

from retrycheck.report.blockers import (
    MAX_LISTED_BLOCKER_COUNT,
    BlockerSet,
    get_blocker_set,
    iter_blocker_groups,
)
from retrycheck.report.hazard_steps import HazardRole
from retrycheck.schema.findings import CHAIN_KIND, AcceptEntry, EffectiveVerdict
from retrycheck.schema.goals import FindingKey, StepReference
from retrycheck.schema.options import is_selected
from retrycheck.schema.report import AssumptionSummary, ObligationReport
from retrycheck.schema.requirements import RequirementName
from retrycheck.schema.summaries import UnreachableStep
from retrycheck.schema.verdicts import TRANSIENT_CAUSES, Assumption, Verdict
from retrycheck.slices.blockers import Blocker


@dataclass(slots=True)
class Totals:
    """Multisets, so that a run subtracts and adds only the services that its edit changed.

    `entries` holds those of `accept`, and `matched_entries` those that covered a finding. An entry
    for one of `open_ids` may cover a finding that the check did not reach. `findings` holds the
    identifier of each obligation that has some, with their keys. `duplicates` holds the step of
    each `duplicate-work` that is not accepted, and `exempt_sends` the steps that cannot have one.
    `accepted_duplicates` holds the steps of the accepted ones. `blocked_counts` holds the number of
    obligations that each goal blocks, and `blocker_reasons` the goal, verdict and reason of each
    blocker.
    """

    verdicts: Counter[tuple[Verdict, EffectiveVerdict]] = field(default_factory=Counter)
    causes: Counter[str | None] = field(default_factory=Counter)
    assumptions: Counter[Assumption] = field(default_factory=Counter)
    entries: Counter[AcceptEntry] = field(default_factory=Counter)
    matched_entries: Counter[AcceptEntry] = field(default_factory=Counter)
    open_ids: Counter[str] = field(default_factory=Counter)
    findings: Counter[tuple[str, tuple[FindingKey, ...]]] = field(default_factory=Counter)
    blockers: Counter[Blocker] = field(default_factory=Counter)
    blocker_sets: Counter[tuple[str, BlockerSet]] = field(default_factory=Counter)
    blocked_counts: Counter[str] = field(default_factory=Counter)
    blocker_reasons: Counter[tuple[str, Verdict, str]] = field(default_factory=Counter)
    duplicates: Counter[StepReference] = field(default_factory=Counter)
    accepted_duplicates: Counter[StepReference] = field(default_factory=Counter)
    exempt_sends: Counter[StepReference] = field(default_factory=Counter)
    hazard_roles: Counter[HazardRole] = field(default_factory=Counter)
    unreachable_steps: Counter[UnreachableStep] = field(default_factory=Counter)

    def add_part(self, part: "Totals", sign: int) -> None:
        for member in fields(self):
            counts = getattr(self, member.name)
            for key, count in getattr(part, member.name).items():
                counts[key] += sign * count
                if not counts[key]:
                    del counts[key]

    def add_duplicates(self, obligations: Sequence[ObligationReport]) -> None:
        """Count what `obligations` say of repeated sends, also if the selection omits them."""
        self.open_ids.update(item.id for item in obligations if item.check_cause is not None)
        self.duplicates += _count_duplicates(obligations, is_accepted=False)
        self.accepted_duplicates += _count_duplicates(obligations, is_accepted=True)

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

    def iter_unreported_blockers(self) -> Iterator[Blocker]:
        """Yield those whose goal and findings no obligation has."""
        return (b for b in self.blockers if (b.goal_id, b.finding_keys) not in self.findings)


def count_totals(
    obligations: Sequence[ObligationReport],
    matched_entries: Iterable[AcceptEntry] = (),
    blockers: Collection[Blocker] = (),
) -> Totals:
    causes = {cause for item in obligations for cause in (item.cause, item.check_cause)}
    blocker_sets, blocked_counts = Counter[tuple[str, BlockerSet]](), Counter[str]()
    for reports, group in iter_blocker_groups(obligations):
        causes.update(blocker.cause for blocker in reports)
        blocked_counts.update({b.goal: len(group) for b in reports if not b.is_accepted})
        if len(reports) > MAX_LISTED_BLOCKER_COUNT:
            blocker_sets.update((item.id, get_blocker_set(reports)) for item in group)
    return Totals(
        verdicts=Counter((item.verdict, item.effective_verdict) for item in obligations),
        causes=Counter(causes),
        assumptions=Counter(a for item in obligations for a in item.assumptions),
        matched_entries=Counter(matched_entries),
        findings=Counter(
            (item.id, tuple(f.key for f in item.findings if f.kind != CHAIN_KIND))
            for item in obligations
            if item.findings
        ),
        blockers=Counter(blocker for blocker in blockers if blocker.encoded_findings),
        blocker_sets=blocker_sets,
        blocked_counts=blocked_counts,
        blocker_reasons=Counter((b.goal_id, b.verdict, b.reason) for b in blockers),
    )


def _count_duplicates(
    obligations: Iterable[ObligationReport], *, is_accepted: bool
) -> Counter[StepReference]:
    return Counter(
        step
        for item in obligations
        for finding in item.findings
        if finding.kind == "duplicate-work" and (finding.acceptance is not None) == is_accepted
        if (step := finding.segments[0].violation.step)
    )
