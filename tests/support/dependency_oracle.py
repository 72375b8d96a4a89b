"""The dependency fixpoint without groups, memoization or laziness, as an oracle for the planner."""

import functools

from retrycheck.planner.planner import Planner
from retrycheck.premises.checks import Outcomes
from retrycheck.premises.groups import Member
from retrycheck.premises.static_premises import StaticPremises
from retrycheck.schema.options import RunOptions
from tests.support.runs import check_task


class ComputedOutcomes(Outcomes):
    def __init__(self):
        super().__init__({})
        self.get_outcome = functools.cache(
            lambda check: check.create_outcome(check_task(check.task))
        )


def list_proofs(member, outcomes):
    """Return the premises of each proof of `member`, by rule and by search."""
    members = (member, Member(member.check.get_search_check()))
    selected = (each.select_outcome(outcomes) for each in members)
    return [outcome.premises for outcome in selected if outcome.result.verdict == "proven"]


def list_conditions(plan, premise, outcomes):
    """Return, for each condition of `premise`, the sets of premises of which one must hold."""
    conditions = []
    for service in plan.services.values():
        if group := service.get_group(premise):
            conditions += [list_proofs(member, outcomes) for member in group.members]
            static = StaticPremises(service.profile, service.context)
            for name in service._list_member_operations(premise):
                is_blocked = static.find_blocker(premise, name) is not None
                conditions.append([] if is_blocked else [set(static.iter_premises(premise, name))])
    return conditions


def compute_proven_obligations(model):
    plan, outcomes = Planner("oracle").plan_run(model, RunOptions()), ComputedOutcomes()
    conditions = {
        member.check.goal_id: [list_proofs(member, outcomes)]
        for service in plan.services.values()
        for member in service.obligations.members
    }
    obligation_ids, queue = set(conditions), list(conditions)
    for name in queue:
        for premise in {p for proofs in conditions[name] for proof in proofs for p in proof}:
            if premise not in conditions:
                conditions[premise] = list_conditions(plan, premise, outcomes)
                queue.append(premise)
    proven, previous = set(conditions), None
    while proven != previous:
        previous = proven
        proven = {
            name
            for name in previous
            if all(any(proof <= previous for proof in proofs) for proofs in conditions[name])
        }
    return proven & obligation_ids
