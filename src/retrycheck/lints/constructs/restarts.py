"""Workflows whose second run can do other work, since only their history prevents that.

By default, Temporal starts a closed workflow again for a repeat of its input.
"""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.lints.required_facts import require_facts
from retrycheck.model.expressions import Expired, Fresh
from retrycheck.model.plain_forms import has_history
from retrycheck.model.steps import Call, Let, Step, get_expressions, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.slices.edits import exclude_restarts
from retrycheck.slices.values import Hazard


def iter_workflow_restarts(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    if not has_history(name, profile.service.tables):
        return
    flow = profile.get_data_flow(name)
    steps = (step for step in flow.steps if can_do_work(step, relations.externals))
    if work := next((step for step in steps if _can_vary(relations, flow, step)), None):
        target = get_step_target(work)
        reason = (
            f"Only its history keeps a second run from doing other work on {target}, and by "
            "default Temporal starts a closed workflow again for a repeat of its input."
        )
        hazard = Hazard(name, "keeps_keys", target, reason)
        facts = {("operations", name, "restarts"): "excluded"}
        yield require_facts(relations, hazard, facts).advise_edit(exclude_restarts(name))


def _can_vary(relations: Relations, flow: DataFlow, work: Step) -> bool:
    """Tell whether `work` depends on more than the input and the results that providers store."""

    def is_repeatable(step: Step) -> bool:
        if not isinstance(step, Call) or step.calls_operation:
            return isinstance(step, Let)
        external = relations.externals[step.target]
        is_stored = external.idempotency == "by_key" and external.on_duplicate is None
        return is_stored and not external.transient_outcomes

    sources = flow.list_dependencies(work)
    values = (e for s in (work, *sources) for e in (*get_expressions(s), *flow.list_conditions(s)))
    return (
        not all(map(is_repeatable, sources))
        or any(isinstance(node, Fresh | Expired) for node in flow.iter_nodes(values))
        or any(
            getattr(step, handler, None) is not None
            for step in flow.steps[: work.index]
            for handler in ("on_timeout", "on_error", "on_busy")
        )
    )
