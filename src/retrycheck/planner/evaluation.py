"""Evaluates runs one after another, each in time proportional to how it differs from another."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from retrycheck.forks import iter_memo_filling
from retrycheck.model.linking.indexes import find_replaced_keys
from retrycheck.planner.blocker_masks import BlockerMasks
from retrycheck.planner.cascades import CascadeFinder
from retrycheck.planner.fixpoint import Fixpoint
from retrycheck.planner.graph import PremiseGraph
from retrycheck.planner.planner import RunPlan
from retrycheck.planner.verdicts import ServiceDecider, ServiceVerdicts
from retrycheck.premises.checks import Check, Outcome, Outcomes

_MAX_STATE_COUNT = 4
# A plan that differs in more services updates a copy, so that the narrow edits around a wide one do
# not each have to undo it.
_MAX_CHANGED_FRACTION = 0.1
_MIN_CHANGED_LIMIT = 16
# The digest of a wide slice takes about as long as a fork.
MIN_FORKED_DIGEST_COUNT = 64


@dataclass(frozen=True, slots=True)
class Evaluation:
    """`services` and `blockers` are empty unless `missing_checks` is empty.

    `volatile_checks` has each check that the evaluation needs, and that has no durable outcome.
    """

    missing_checks: list[Check]
    services: dict[str, ServiceVerdicts]
    blockers: BlockerMasks = field(default_factory=BlockerMasks)
    volatile_checks: Sequence[Check] = field(default=(), compare=False)


class Evaluator:
    """Keeps the decided graphs of a few recent runs, and updates one that is close to each plan."""

    def __init__(self) -> None:
        self._states: list[_State] = []
        self._decider = ServiceDecider()

    def evaluate_run(
        self, plan: RunPlan, transient: dict[Check, Outcome], is_first_round: bool
    ) -> Evaluation:
        """Decide the run from the outcomes that are known, and list the checks that it still needs.

        The first round returns as soon as it lacks an outcome, which the cache is likely to hold.
        """
        # A state is kept only after a complete update.
        state = self._take_similar_state(plan)
        evaluation = state.evaluate_run(plan, Outcomes(transient), is_first_round)
        self._states = [state, *self._states[: _MAX_STATE_COUNT - 1]]
        return evaluation

    def forget_earlier_runs(self) -> None:
        del self._states[1:]

    def invalidate_verdicts(self, is_valid: Callable[[ServiceVerdicts], bool]) -> None:
        """Decide the services again whose verdicts are not valid, even if nothing has changed."""
        for state in self._states:
            state.volatile_services.update(n for n, v in state.verdicts.items() if not is_valid(v))

    def _take_similar_state(self, plan: RunPlan) -> "_State":
        limit = max(_MIN_CHANGED_LIMIT, _MAX_CHANGED_FRACTION * len(plan.services))
        for state in self._states:
            if len(find_replaced_keys(state.graph.services, plan.services)) <= limit:
                self._states.remove(state)
                return state
        related = (s for s in self._states if s.graph.services.items() & plan.services.items())
        return next((state.copy() for state in related), None) or _State(self._decider)


class _State:
    """The graph, fixpoint and verdicts of the plan that was evaluated last.

    Whatever used a missing or a transient outcome is computed again in the next evaluation.
    """

    def __init__(self, decider: ServiceDecider) -> None:
        self.graph = PremiseGraph()
        self._decider = decider
        self._fixpoint = Fixpoint(self.graph)
        self.verdicts: dict[str, ServiceVerdicts] = {}
        self.volatile_services: set[str] = set()
        self._missing_checks: list[Check] = []

    def copy(self) -> "_State":
        state = _State(self._decider)
        state.graph = self.graph.copy()
        state._fixpoint = self._fixpoint.copy(state.graph)
        state.verdicts, state.volatile_services = (
            self.verdicts.copy(),
            self.volatile_services.copy(),
        )
        return state

    def evaluate_run(self, plan: RunPlan, outcomes: Outcomes, is_first_round: bool) -> Evaluation:
        replaced = find_replaced_keys(self.graph.services, plan.services) & plan.services.keys()
        members = (m for name in replaced for m in plan.services[name].obligations.members)
        _prepare_digests({*self._missing_checks, *(member.check for member in members)})
        self.graph.update_parts(plan, outcomes)
        while not (is_first_round and outcomes.missing) and not self._update_verdicts(outcomes):
            self.graph.update_parts(plan, outcomes)
        self._missing_checks = list(outcomes.missing)
        if outcomes.missing:
            return Evaluation(list(outcomes.missing), {})
        return Evaluation(
            [], self.verdicts.copy(), self._fixpoint.copy_masks(), outcomes.volatile_checks
        )

    def _update_verdicts(self, outcomes: Outcomes) -> bool:
        """Return `False` if the graph first needs another update."""
        graph, is_complete = self.graph, True
        replaced_parts = graph.take_replaced_parts()
        names, self.volatile_services = self.volatile_services, set()
        names.update(replaced_parts.get(None, ()))
        for changed in self._fixpoint.update_statuses(replaced_parts, outcomes):
            names.update(name for premise, name in graph.dependents[changed] if premise is None)
        cascades = CascadeFinder(graph, self._fixpoint, outcomes)
        for name in names:
            if name not in graph.services:
                self.verdicts.pop(name, None)
                continue
            if graph.invalidate_outdated_obligations(name, outcomes):
                self.volatile_services.add(name)
                is_complete = False
                continue
            volatile_count = outcomes.volatile_count
            self.verdicts[name] = self._decider.decide_service(
                graph.services[name], self._fixpoint, cascades, outcomes
            )
            if outcomes.volatile_count != volatile_count:
                self.volatile_services.add(name)
        return is_complete


def _prepare_digests(checks: Iterable[Check]) -> None:
    """Compute in forks the digests that the blockers of many undecided `checks` will hold."""
    results = ((check, check.outcome.result) for check in checks if check.outcome)
    undecided = [
        check
        for check, result in results
        if result.verdict != "proven" and (result.incomplete_cause or not result.findings)
        if True not in check.memo
    ]
    if len(undecided) >= MIN_FORKED_DIGEST_COUNT:
        memos = [[check.memo] for check in undecided]
        for _ in iter_memo_filling(memos, lambda index: undecided[index].get_named_digest(True)):
            pass
