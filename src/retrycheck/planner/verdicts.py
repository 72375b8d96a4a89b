"""Combines local results with the fixpoint into the verdicts of a service."""

from collections.abc import Hashable
from dataclasses import dataclass
from weakref import WeakKeyDictionary

from retrycheck.planner.cascades import CascadeFinder, Chain
from retrycheck.planner.fixpoint import Fixpoint, PremiseStatus
from retrycheck.planner.planner import ServicePlan
from retrycheck.premises.checks import Outcome, Outcomes, TransientReads
from retrycheck.premises.groups import Member
from retrycheck.premises.premises import Premise

_MAX_MEMOIZED_VERDICTS = 4


@dataclass(frozen=True, slots=True)
class ObligationStatus:
    """What decides one obligation.

    `premises` is sorted, and has those of `outcome`. `chains` has at most one entry for each
    repeated topic or callee: the segments of a counterexample across operations, or those of a
    candidate whose search was cut short.
    """

    outcome: Outcome
    premises: dict[Premise, PremiseStatus]
    chains: tuple[tuple[Outcome, ...], ...]


@dataclass(frozen=True, eq=False)
class ServiceVerdicts:
    """Runs share this object for as long as nothing that decides the service changes."""

    obligations: tuple[ObligationStatus, ...]


_Memo = tuple[ServiceVerdicts, TransientReads]


class ServiceDecider:
    """Memoizes the verdicts of each service plan, for as long as that exists."""

    def __init__(self) -> None:
        self._memos = WeakKeyDictionary[ServicePlan, dict[Hashable, _Memo]]()

    def decide_service(
        self,
        service: ServicePlan,
        fixpoint: Fixpoint,
        cascades: CascadeFinder,
        outcomes: Outcomes,
    ) -> ServiceVerdicts:
        summary = service.obligations.get_summary(outcomes)
        chains = cascades.find_chains(summary.repeat_edges)
        key = (summary, *map(fixpoint.statuses.__getitem__, summary.successors), *chains.items())
        memo = self._memos.setdefault(service, {})
        if (known := memo.get(key)) and outcomes.repeat_reads(known[1]):
            return known[0]
        statuses = (
            _decide_obligation(member, chains.get(member.check, ()), fixpoint.statuses, outcomes)
            for member in service.obligations.members
        )
        verdicts, reads = outcomes.track_reads(
            lambda: ServiceVerdicts(tuple(status for status in statuses if status is not None))
        )
        if reads is not None:
            if key not in memo and len(memo) == _MAX_MEMOIZED_VERDICTS:
                del memo[next(iter(memo))]
            memo[key] = verdicts, reads
        return verdicts


def _decide_obligation(
    member: Member,
    candidates: tuple[Chain, ...],
    statuses: dict[Premise, PremiseStatus],
    outcomes: Outcomes,
) -> ObligationStatus | None:
    outcome = member.select_outcome(outcomes)
    if outcome is None or any(None in chain for chain in candidates):
        return None
    chains = tuple(tuple(filter(None, chain)) for chain in candidates)
    failed = frozenset(p for p in outcome.premises if statuses[p].blocker is not None)
    if failed.isdisjoint(outcome.required_premises) and not any(map(is_counterexample, chains)):
        outcome = member.select_outcome(outcomes, failed)
        if outcome is None:
            return None
    return ObligationStatus(outcome, {p: statuses[p] for p in sorted(outcome.premises)}, chains)


def is_counterexample(chain: tuple[Outcome, ...]) -> bool:
    return all(segment.result.verdict == "disproven" for segment in chain)
