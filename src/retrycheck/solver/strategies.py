"""A strategy: one baseline execution for every scenario, as a function of the checked execution.

Requiring only that no known strategy explains a total admits more violations, never fewer. So the
heuristics here affect time, and no verdict.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import groupby, islice
from operator import itemgetter
from typing import Literal, NamedTuple

from retrycheck.model.steps import Call, Write
from retrycheck.semantics.execution.flatten import OUTCOME_MEMBER
from retrycheck.solver.activities import Activity, is_write_committed
from retrycheck.solver.choices import Choice
from retrycheck.solver.dependent_steps import map_dependent_steps
from retrycheck.solver.executions import Executions
from retrycheck.symbolic.records import Send, Site
from retrycheck.symbolic.terms import FALSE, TRUE, Term

_CALL_FAULT_KINDS = ("is_transient", "is_lost", "is_reply_lost")
_FAULT_KINDS = frozenset(
    (*_CALL_FAULT_KINDS, "raises_before", "raises_after", "disconnects", "lags", "misses_creation")
)
# What makes an attempt the worker of a choice, the best kind first: an effect that depends on the
# choice, a later commit of work, other later work, a later commit of bookkeeping, or a return.
_DEPENDENT, _COMMIT, _OTHER_WORK, _BOOKKEEPING, _RETURN = range(5)
# How many effects of each kind can do that.
_MAX_RANK_SIZE = 2


class Source(NamedTuple):
    """The attempts of its input from which a baseline attempt copies its choices.

    The *worker* of a choice is the attempt that did the next work after it. A number is the
    position of an attempt.
    """

    attempt: Literal["worker", "last", "first"] | int = "worker"
    copies_faults: bool = False


class Role(NamedTuple):
    """What one input does under a strategy.

    `is_rejected` is `None` to reject the input at once if the checked execution only rejects it.
    `constants` overrides single choices. `survivals` tells after which events the attempt is still
    up. Without `positions`, which are the clocks of its events, it runs alone. With `stops_early`,
    it crashes after the last effect that the input has in the checked execution.
    """

    input_index: int
    is_started: bool = True
    is_rejected: bool | None = None
    source: Source = Source()
    constants: Mapping[Site, bool | str] = {}
    survivals: Mapping[Site, bool] = {}
    positions: Mapping[Site, int] | None = None
    stops_early: bool = False


Strategy = tuple[Role, ...]


def list_sources(executions: Executions, index: int) -> list[Source]:
    """Return the sources of the input `index`, most general first."""
    names: tuple[Literal["worker", "last", "first"], ...] = ("worker", "last", "first")
    positions = range(len(executions.by_input[index]))
    return [
        *(Source(name, copies_faults) for copies_faults in (False, True) for name in names),
        *(Source(each, copies_faults) for copies_faults in (False, True) for each in positions),
    ]


def list_copied_choices(
    executions: Executions, index: int, source: Source, site: Site
) -> list[Choice]:
    """Return the choices of `executions` that `site` copies: the first that is used."""
    if (key := (index, source, site)) not in executions.copied_choices:
        executions.copied_choices[key] = _build_copied_choices(executions, *key)
    return executions.copied_choices[key]


def _build_copied_choices(
    executions: Executions, index: int, source: Source, site: Site
) -> list[Choice]:
    terms, activities = executions.terms, executions.by_input[index]
    rounds = range(executions.problem.slice.bounds.retries, -1, -1)
    is_fault, is_outcome = site.kind in _FAULT_KINDS, site.kind == OUTCOME_MEMBER

    def list_choices(activity: Activity) -> list[Choice]:
        if is_outcome:
            stored = activity.attempt.stored_outcomes[site.step_index]
            hidden = executions.hidden_outcomes.get((activity.input_index, site.step_index))
            return [Choice(_has_call_fault(activity, site), hidden), *stored] if hidden else stored
        choices = activity.attempt.choices
        has_rounds = site.kind not in ("expired", "disconnects")
        sites = [site._replace(round=each) for each in rounds] if has_rounds else [site]
        return [choices[each] for each in sites if each in choices]

    if is_fault and not source.copies_faults:
        return _list_reconciled_faults(executions, index, site)
    preferred: list[Choice] = []
    if isinstance(source.attempt, int):
        activities = [activities[source.attempt], *([] if is_fault else activities)]
    elif source.attempt != "first":
        activities = activities[::-1]
    if source.attempt == "worker" and not (is_outcome and _has_one_outcome(activities[0], site)):
        preferred = [
            choice._replace(is_used=terms.conjoin(is_worker, choice.is_used))
            for is_worker, activity in _list_workers(activities, site.step_index)
            for choice in list_choices(activity)
        ]
    if is_outcome:
        operation = activities[0].run.operation
        activities = activities + [
            each
            for each in executions.activities
            if each.run.operation is operation and each.input_index != index
        ]
    return preferred + [choice for each in activities for choice in list_choices(each)]


def _list_sends(activities: list[Activity], site: Site) -> list[Send]:
    sends = (send for activity in activities for send in activity.run.sends)
    return [send for send in sends if send.step.index == site.step_index]


def _has_call_fault(activity: Activity, site: Site) -> Term:
    """Return whether the attempt goes on after a timeout or a transient outcome of the call."""
    terms, cases = activity.run.terms, []
    for send in _list_sends([activity], site):
        has_fault = terms.disjoin(send.is_timed_out, send.is_transient)
        cases.append(terms.conjoin(send.reply.condition, has_fault, -send.is_resent))
    return terms.disjoin(*cases)


def _list_reconciled_faults(executions: Executions, index: int, site: Site) -> list[Choice]:
    """Return the faults without which the baseline would do other work.

    Those are the fault of a call that no attempt delivers, and a timeout on which work depends.
    """
    terms, activities = executions.terms, executions.by_input[index]
    if not (sends := _list_sends(activities, site) if site.kind in _CALL_FAULT_KINDS else []):
        return []
    if site.kind == "is_reply_lost" and sends[0].step.on_timeout is not None:
        workers = _list_workers(activities[::-1], site.step_index, _DEPENDENT)
        return [Choice(is_worker, _has_call_fault(each, site)) for is_worker, each in workers]
    is_optional = executions.problem.is_recoverability and sends[0].step.reconciles
    if site.kind == "is_reply_lost" or not is_optional:
        return []
    faults = [terms.conjoin(send.reply.condition, getattr(send, site.kind)) for send in sends]
    late = (call for each in activities for send, call in each.late_calls.items() if send in sends)
    is_delivered = terms.disjoin(*[send.is_delivered for send in (*sends, *late)])
    return [Choice(TRUE, terms.conjoin(terms.disjoin(*faults), -is_delivered))]


def _has_one_outcome(activity: Activity, site: Site) -> bool:
    """Tell whether the call at `site` has a key, under which its target replays the result."""
    varying = activity.attempt.encoding.problem.environment.varying_callees
    sends = (send for send in activity.run.sends if send.step.index == site.step_index)
    return any(send.has_key != FALSE and send.step.target not in varying for send in sends)


def _list_workers(
    activities: list[Activity], step_index: int, last_kind: int = _RETURN
) -> list[tuple[Term, Activity]]:
    """Return the conditions under which each attempt is the worker, the best rank first."""
    dependents = map_dependent_steps(activities[0].run.operation.steps).get(step_index, ())
    ranked: defaultdict[tuple[tuple[int, int], Activity], list[Term]] = defaultdict(list)
    for activity in activities:
        writes = [write for write in activity.writes if write.step.index >= step_index]
        storing = {write.transaction for write in writes if write.step.index in dependents}
        for write in writes:
            kind = _BOOKKEEPING if write.step.bookkeeping else _COMMIT
            kind = _DEPENDENT if write.transaction in storing else kind
            rank = kind, write.transaction.commit.site.step_index
            ranked[rank, activity].append(is_write_committed(write))
        effects = activity.effects if activity.is_monitored else ()
        for effect in (each for each in effects if each.step.index > step_index):
            is_dependent = effect.step.index in dependents and not isinstance(effect.step, Write)
            rank = (_DEPENDENT, effect.event.site.step_index) if is_dependent else (_OTHER_WORK, 0)
            ranked[rank, activity].append(effect.is_work)
        ranked[(_RETURN, 0), activity].append(activity.run.is_returned)
    ranks = sorted({rank for rank, _ in ranked if rank[0] <= last_kind})
    kept = [r for _, group in groupby(ranks, itemgetter(0)) for r in islice(group, _MAX_RANK_SIZE)]
    disjoin = activities[0].run.terms.disjoin
    return [(disjoin(*ranked[rank, each]), each) for rank in kept for each in activities]


def is_only_rejected(executions: Executions, index: int) -> Term:
    """Return whether the input was rejected, and did no work."""
    effects = [effect for activity in executions.by_input[index] for effect in activity.effects]
    return executions.terms.conjoin(executions.is_rejected(index), *[-e.is_work for e in effects])


class StrategyChooser:
    """Makes the choices of `role` from those of `executions`."""

    is_fixed = True

    def __init__(self, executions: Executions, role: Role) -> None:
        self._executions = executions
        self._role = role

    def choose(self, site: Site, outcomes: Sequence[str]) -> Term:
        terms, role = self._executions.terms, self._role
        term = terms.create_literal_term(role.constants.get(site, get_default_choice(outcomes)))
        if site not in role.constants and len(outcomes) != 1:
            copied = list_copied_choices(self._executions, role.input_index, role.source, site)
            for choice in reversed(copied):
                term = terms.select(choice.is_used, choice.term, term)
        return term

    def survive(self, site: Site, is_up: Term) -> Term:
        if self._role.stops_early:
            return self._executions.terms.conjoin(is_up, self._later_effects.get(site, TRUE))
        return is_up if self._role.survivals.get(site, True) else FALSE

    @cached_property
    def _later_effects(self) -> dict[Site, Term]:
        """Whether the input has an effect after each event. A resend counts as its first send."""
        terms, activities = (
            self._executions.terms,
            self._executions.by_input[self._role.input_index],
        )
        by_site: defaultdict[Site, list[Term]] = defaultdict(list)
        for effect in (effect for activity in activities for effect in activity.effects):
            is_call = isinstance(effect.step, Call)
            site = Site(effect.step.index, "send") if is_call else effect.event.site
            by_site[site].append(effect.is_executed)
        later, has_effect = {}, FALSE
        for event in reversed(activities[0].run.events):
            later[event.site] = has_effect
            has_effect = terms.disjoin(has_effect, *by_site[event.site])
        return later


def get_default_choice(outcomes: Sequence[str]) -> bool | str:
    return outcomes[0] if outcomes else False


def list_source_terms(executions: Executions) -> list[Term]:
    """Return the terms of `executions` from which a strategy can be derived."""
    problem, roots = executions.problem, []
    if problem.checks.can_reject:
        roots += [is_only_rejected(executions, index) for index in problem.monitored]
    for index, activities in enumerate(executions.by_input):
        for site in dict.fromkeys(
            site for activity in activities for site in activity.attempt.choices
        ):
            copied = list_copied_choices(executions, index, Source("worker", True), site)
            copied = copied + _list_reconciled_faults(executions, index, site)
            roots += [term for choice in copied for term in choice[:2] if isinstance(term, int)]
    return roots
