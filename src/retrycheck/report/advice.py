"""Adds to an unknown what settles it: its edits, its blocked step, and the facts that count."""

from collections.abc import Iterable

from msgspec.structs import replace

from retrycheck.model.loader import LoadedModel
from retrycheck.model.steps import get_step_target, iter_steps
from retrycheck.planner.verdicts import ObligationStatus
from retrycheck.report.reading import get_operation_name
from retrycheck.schema.findings import MissingFact
from retrycheck.schema.goals import StepReference
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.blockers import Blocker


def attach_advice(
    report: ObligationReport, status: ObligationStatus, loaded: LoadedModel
) -> ObligationReport:
    """No step of another operation's blocker is cited, since a change there would move them."""
    name, result = get_operation_name(report.id), status.outcome.result
    nearest = [premise.blocker for premise in status.premises.values() if premise.blocker]
    blockers = [blocker for blocker in nearest if get_operation_name(blocker.goal_id) == name]
    others = (
        e for blocker in nearest for e in blocker.edits if e.step is None or blocker in blockers
    )
    edits = tuple(dict.fromkeys((*result.list_edits(), *others)))
    blocked_step = _find_blocked_step(name, blockers, loaded) or result.cited_step
    steps = filter(None, (blocked_step, *(edit.step for edit in edits)))
    locations = {
        f"{step.operation}#{step.index}": loaded.locations[step.operation].steps[step.index]
        for step in steps
    }
    findings = tuple(
        replace(finding, missing_facts=_explain_facts(finding.missing_facts, loaded))
        if finding.missing_facts
        else finding
        for finding in report.findings
    )
    return replace(
        report,
        edits=edits,
        blocked_step=blocked_step,
        step_locations=report.step_locations | locations,
        missing_facts=_explain_facts(report.missing_facts, loaded),
        findings=findings,
    )


def _find_blocked_step(
    name: str, blockers: Iterable[Blocker], loaded: LoadedModel
) -> StepReference | None:
    """A blocker with an execution cites its own steps."""
    for blocker in (each for each in blockers if not each.encoded_findings):
        target = blocker.finding_keys[0].target
        for step in iter_steps(loaded.model.get_operation(name).steps):
            if get_step_target(step) == target:
                return StepReference(name, step.index)
    return None


def _explain_facts(facts: tuple[MissingFact, ...], loaded: LoadedModel) -> tuple[MissingFact, ...]:
    """A construct drops some declared facts, and combines others with those of a consumer."""
    explained = []
    for fact in facts:
        section, name, attribute = fact.path
        service = section == "operations" and loaded.compiled_services.get(get_service_name(name))
        consumers = service.fact_lowering.consumers.get(name, ()) if service else ()
        is_durable = service and name in service.fact_lowering.workflows
        if attribute in ("routing", "after_failure") and (is_durable or consumers):
            explained.append(replace(fact, ignored_by="durable" if is_durable else "dead_letters"))
            continue
        explained.append(fact)
        if attribute in ("delivery", "retry_window"):
            explained += (MissingFact((section, each, attribute)) for each in consumers)
        if attribute == "retry_window":
            explained += (MissingFact((section, each, "start_delay")) for each in consumers)
    return tuple(explained)
