"""Lists the steps in which an opt-out of idempotency can hide a new duplicate."""

from msgspec.structs import astuple

from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.model.declarations import Operation
from retrycheck.model.locations import OperationLocations
from retrycheck.model.steps import Call
from retrycheck.planner.planner import ServicePlan
from retrycheck.report.exposed_steps import iter_delivery_digests
from retrycheck.report.finding_steps import is_deduplicated
from retrycheck.report.references import get_declaration_key
from retrycheck.report.step_definitions import DefinitionFinder
from retrycheck.report.step_signatures import iter_written_steps
from retrycheck.schema.findings import FindingStep
from retrycheck.schema.steps import NamedDigest


def list_opted_out_steps(
    plan: ServicePlan, operation: Operation, locations: OperationLocations
) -> tuple[FindingStep, ...] | None:
    """Return `OperationSummary.opted_out_steps`."""
    if "idempotency" not in operation.opt_outs:
        return None
    service, externals = plan.profile.service, plan.context.externals
    finder, described = DefinitionFinder(operation, service.tables, externals), []
    for step in iter_written_steps(plan.profile.footprints[operation.name].steps):
        external = externals.get(step.target) if isinstance(step, Call) else None
        if not is_marked_as_work(step) or (external and external.idempotency == "read_only"):
            continue
        if not is_deduplicated(step, operation, operation.input.identity, externals):
            digests = {
                NamedDigest("target", ((get_declaration_key(service.name, step), ""),)),
                *finder.iter_kept_guards(step, [step.index]),
                *finder.iter_declaration_digests(step, finder.collect_read_tables(step)),
                *iter_delivery_digests(plan.context.facts, operation.name),
            }
            named = tuple(sorted(digests, key=astuple))
            described.append(FindingStep(locations.steps[step.index], (), False, named))
    return tuple(described)
