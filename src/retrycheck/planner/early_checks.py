"""Finds, from the drafts of a first plan, checks that its evaluation will ask for.

Drafts have no hazards and no collisions. Those only add premises, and no task depends on them, so
the workers can run these checks while the lints do. Nothing here enters a verdict.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from retrycheck.planner.graph import PremiseGraph
from retrycheck.planner.intent.planner import decide_goal, iter_goals
from retrycheck.planner.intent.steps import ServiceSteps
from retrycheck.planner.intent.views import RewriteMemo, RunView, Subject, list_subjects
from retrycheck.planner.planner import RunPlan, ServicePlan
from retrycheck.premises.checks import Check, Outcome, Outcomes
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name


class _DraftView(RunView):
    def get_profile(self, name: str) -> ServiceProfile:
        """A look-up of the plan would build its draft."""
        return self._plan.index.profiles[get_service_name(name)]

    def _list_plans(self, subject: Subject) -> tuple[ServicePlan, ...]:
        """Only views of one plan share their rewrites."""
        return ()


def iter_composed_checks(drafts: RunPlan) -> Iterator[Check | None]:
    """Yield the search of each flow and external, which are among the longest, or `None`."""
    steps = {name: ServiceSteps(profile) for name, profile in drafts.index.profiles.items()}
    members = defaultdict[Subject, set[str]](set)
    for name, own_steps in steps.items():
        for subject in list_subjects(name, own_steps):
            members[subject].add(name)
    rewrites: RewriteMemo = {}
    for goal in iter_goals(drafts.index.model, drafts.options):
        verdict = decide_goal(_DraftView(drafts, steps, members, rewrites), goal)
        yield verdict.check if verdict else None


class PremiseFinder:
    """`drafts` must have every service."""

    def __init__(self, drafts: RunPlan) -> None:
        self._drafts, self._graph = drafts, PremiseGraph()

    def list_missing_checks(self, transient: Mapping[Check, Outcome]) -> list[Check]:
        """Return the checks of the premises to which the outcomes so far lead."""
        self._graph.update_parts(self._drafts, outcomes := Outcomes(transient))
        return list(outcomes.missing)
