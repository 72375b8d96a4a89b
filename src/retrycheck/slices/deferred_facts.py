"""The `result_replay` facts that a check consumes without trying to do without them.

Without them, each attempt can get another result from each callee, so the states grow
exponentially with the callees. The premises of these facts are optional: if one fails, the planner
requests the check without rules, which consumes only the facts that it needs.
"""

from retrycheck.model.steps import Call, iter_steps
from retrycheck.schema.facts import Fact
from retrycheck.slices.facts import is_replay_path
from retrycheck.slices.results import CheckTask

# With at most this many results, a search without the facts costs less than a second check.
_MAX_MINIMIZED_CALLEE_COUNT = 3


def list_deferred_facts(task: CheckTask) -> tuple[Fact, ...]:
    """Only recoverability defers facts. It lists no repeats, of which fewer facts can add some."""
    slice_ = task.slice
    if not task.use_rules or task.needs_all_findings or slice_.goal.property != "recoverability":
        return ()
    facts = tuple(fact for fact in slice_.facts if is_replay_path(fact.path))
    if len(facts) <= _MAX_MINIMIZED_CALLEE_COUNT:
        return ()
    steps = (step for each in (slice_.operation, *slice_.peers) for step in iter_steps(each.steps))
    bound = {s.target for s in steps if isinstance(s, Call) and s.calls_operation and s.binding}
    return facts if len(bound) > _MAX_MINIMIZED_CALLEE_COUNT else ()
