"""Finds the waits for a lock that can keep a flow from its final state.

They have no final state in a search, and the cut drops the steps and operations that cause them.
"""

from retrycheck.analysis.lock_waits import iter_waits_for_callers, waits_under_lock
from retrycheck.model.declarations import Operation
from retrycheck.planner.intent.cuts import Cut
from retrycheck.planner.intent.views import RunView
from retrycheck.schema.facts import Fact
from retrycheck.schema.requirements import get_service_name


def find_endless_wait(view: RunView, cut: Cut) -> str | set[Fact]:
    """Return a clause on such a wait in a service that `cut` or its callees use.

    If there is none, return the facts that exclude them.
    """
    names = list(cut.operations)
    for name in names:
        names += sorted(set(view.get_profile(name).footprints[name].callees).difference(names))
    operations: list[Operation] = [view.get_profile(n).service.operations[n] for n in names]
    for callee, holder in iter_waits_for_callers(operations):
        return f"{callee} can wait for a lock of {holder}, which waits for it"
    facts = set()
    for service in sorted(set(map(get_service_name, names))):
        plan = view.get_plan(service)
        bounded = Fact(("services", service, "lock_wait"), "bounded")
        for name, operation in sorted(plan.profile.service.operations.items()):
            if not waits_under_lock(operation):
                continue
            if bounded not in plan.context.operation_facts[name]:
                return (
                    f"{name} waits for a lock while it holds another, which can deadlock unless "
                    f"{service} has `lock_wait: bounded`"
                )
            facts.add(bounded)
    return facts
