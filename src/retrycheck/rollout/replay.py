"""Replays the findings of a `rollout`, in the model of both releases that is built again."""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.model.loader import LoadedModel
from retrycheck.relations.index import ModelIndex
from retrycheck.report.verification import replay_finding
from retrycheck.rollout.checks import RolloutCheck
from retrycheck.rollout.traces import restore_segment
from retrycheck.schema.findings import FindingReport
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.report import ObligationReport, Report, Rollout
from retrycheck.semantics.traces.replay import ReplayError


def iter_replays(
    report: Report, rollout: Rollout, base: LoadedModel, edit: LoadedModel
) -> Iterator[tuple[ObligationReport, FindingReport, ReplayError | None]]:
    """Yield each finding of `rollout`, with the error of its replay if it has one."""
    mixed = RolloutCheck(base, edit, report.options).mixed
    index = ModelIndex(mixed.model) if mixed else None
    # The stored events name the releases, and so differ from those of the replay.
    report = replace(report, checker_version="")
    for obligation in rollout.obligations:
        for finding in obligation.findings:
            try:
                if index is None or not finding.segments:
                    raise ReplayError("these two models have no such execution")
                goal = finding.segments[0].goal
                checked = replace(obligation, id=f"{goal.operation}/{goal.property}")
                if is_intent_id(finding.target):
                    checked = replace(obligation, id=finding.target, findings=(finding,))
                segments = tuple(map(restore_segment, finding.segments))
                replay_finding(index, report, checked, replace(finding, segments=segments))
            except ReplayError as error:
                yield obligation, finding, error
            else:
                yield obligation, finding, None
