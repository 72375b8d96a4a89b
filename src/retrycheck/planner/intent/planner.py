"""Decides the obligations of externals and flows, and again only those that an edit reaches."""

import glob
from collections import defaultdict
from collections.abc import Collection, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.declarations import Model
from retrycheck.model.intent import NO_EFFECT, ONCE_PER_STEP, Flow
from retrycheck.planner.intent.effects import ask_for_declaration, decide_once_per
from retrycheck.planner.intent.flows import decide_flow
from retrycheck.planner.intent.static_premises import add_model_premises
from retrycheck.planner.intent.steps import ServiceSteps
from retrycheck.planner.intent.verdicts import IntentGoal, IntentVerdict
from retrycheck.planner.intent.views import RewriteMemo, RunView, Subject, list_subjects
from retrycheck.planner.planner import RunPlan, ServicePlan
from retrycheck.schema.intent import EFFECT_REQUIREMENT, FLOW_REQUIREMENT
from retrycheck.schema.options import RunOptions, is_selected
from retrycheck.schema.values import compute_digest

_MAX_VERSION_COUNT = 3
_MAX_REWRITE_COUNT = 20_000


class _Decision(NamedTuple):
    verdict: IntentVerdict | None
    reads: set[Subject]


class IntentPlanner:
    """Follows a sequence of plans. A service's plan is a new object if anything in it differs.

    `_decisions` holds, by the digest of its goal, each verdict of the last run and what it read.
    """

    def __init__(self) -> None:
        self._services: dict[str, ServicePlan] = {}
        self._steps: dict[str, ServiceSteps] = {}
        self._members: dict[Subject, set[str]] = {}
        self._decisions: dict[bytes, _Decision] = {}
        # The latest decisions of each goal, with the plans that they have read.
        self._versions: dict[bytes, list[tuple[_Decision, dict[str, ServicePlan]]]] = {}
        self._rewrites: RewriteMemo = {}

    def decide_obligations(
        self, plan: RunPlan, further_ids: Collection[str] = ()
    ) -> list[IntentVerdict]:
        """Return the verdict of each selected obligation, and of `further_ids`."""
        select = plan.options.select and (*plan.options.select, *map(glob.escape, further_ids))
        previous, self._decisions = self._decisions, {}
        changes, decisions = self._update_services(plan), {}
        for goal in iter_goals(plan.index.model, replace(plan.options, select=select)):
            key = compute_digest(goal)
            decision = previous.get(key)
            if decision is None or not changes.isdisjoint(decision.reads):
                decision = self._find_decision(plan, goal, key)
            decisions[key] = decision
        self._decisions = decisions
        self._versions = {key: self._versions.get(key, []) for key in decisions}
        return [each.verdict for each in decisions.values() if each.verdict is not None]

    def forget_earlier_runs(self) -> None:
        self._versions, self._rewrites = {}, {}

    def _find_decision(self, plan: RunPlan, goal: IntentGoal, key: bytes) -> _Decision:
        """Each pull request undoes the edit of the one before, so an earlier decision can hold."""
        versions = self._versions.setdefault(key, [])
        for index, (decision, plans) in enumerate(versions):
            if self._map_read_plans(plan, decision.reads) == plans:
                versions.insert(0, versions.pop(index))
                return decision
        if len(self._rewrites) > _MAX_REWRITE_COUNT:
            self._rewrites.clear()
        view = RunView(plan, self._steps, self._members, self._rewrites)
        decision = _Decision(decide_goal(view, goal), view.reads)
        versions.insert(0, (decision, self._map_read_plans(plan, view.reads)))
        del versions[_MAX_VERSION_COUNT:]
        return decision

    def _map_read_plans(self, plan: RunPlan, reads: set[Subject]) -> dict[str, ServicePlan]:
        """These decide the value of each of `reads`."""
        names = set[str]().union(*(self._members.get(subject, ()) for subject in reads))
        return {name: plan.services[name] for name in names}

    def _update_services(self, plan: RunPlan) -> set[Subject]:
        """Return the subjects in which a service that differs from the last run takes part."""
        changes = set[Subject]()
        for name in {name for name, _ in self._services.items() ^ plan.services.items()}:
            old, service = self._steps.get(name), plan.index.model.services.get(name)
            new = None
            if service is not None:
                is_current = old is not None and old.digest == service.digest
                new = old if is_current else ServiceSteps(plan.services[name].profile)
            for subject in list_subjects(name, self._steps.pop(name)) if old else ():
                changes.add(subject)
                self._members[subject].remove(name)
                if not self._members[subject]:
                    del self._members[subject]
            if new is not None:
                self._steps[name] = new
                for subject in list_subjects(name, new):
                    changes.add(subject)
                    self._members.setdefault(subject, set()).add(name)
        self._services = plan.services
        return changes


def iter_goals(model: Model, options: RunOptions) -> Iterator[IntentGoal]:
    """Yield the selected goals. That of an undeclared external needs a call to be an obligation."""
    intent = model.intent

    def create_goal(name: str, requirement: str, own_bounds: dict[str, int]) -> IntentGoal:
        bounds = {"inputs": model.bounds.inputs, "faults": intent.fault_bound}
        bounds |= own_bounds | options.bounds
        return IntentGoal(
            f"{name}/{requirement}",
            name,
            bounds["inputs"],
            bounds["faults"],
            intent.open_topics,
            declares_inputs="inputs" in own_bounds | options.bounds,
        )

    covering_flows = defaultdict[str, dict[str, Flow]](dict)
    for name, flow in intent.flows.items():
        for external_name in flow.covers:
            covering_flows[external_name][name] = flow
    goals = [
        replace(create_goal(name, FLOW_REQUIREMENT, flow.bounds), flow=flow)
        for name, flow in intent.flows.items()
    ]
    for name, external in model.externals.items():
        effect = intent.effects.get(name, NO_EFFECT)
        needs_answer = external.idempotency in ("none", "by_key")
        if effect.once_per != ONCE_PER_STEP and (effect.once_per or needs_answer):
            goal = create_goal(name, EFFECT_REQUIREMENT, effect.bounds)
            goal = goal if effect.once_per else replace(goal, covering_flows=covering_flows[name])
            goals.append(
                replace(goal, external=external, effect=effect, use_rules=options.use_rules)
            )
    return (goal for goal in goals if is_selected(goal.id, options.select))


def decide_goal(view: RunView, goal: IntentGoal) -> IntentVerdict | None:
    if goal.flow is None and not goal.key:
        return ask_for_declaration(view, goal)
    verdict = decide_once_per(view, goal) if goal.flow is None else decide_flow(view, goal)
    return add_model_premises(view, verdict)
