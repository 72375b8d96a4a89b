"""Checks an edit against its base, by further runs of the pipeline that checked the edit."""

from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import replace
from functools import partial
from itertools import chain

import msgspec

from retrycheck.model.loader import LoadedModel
from retrycheck.report.build import RenderedReport
from retrycheck.report.chunks import create_chunk
from retrycheck.report.excerpts import open_obligations
from retrycheck.report.header import START_OF_ROLLOUT
from retrycheck.report.reading import LazyReport
from retrycheck.rollout.checks import RolloutCheck, is_final, is_proven
from retrycheck.rollout.obligations import mark_incomplete
from retrycheck.schema.options import RunOptions
from retrycheck.schema.report import Rollout
from retrycheck.schema.verdicts import TRANSIENT_CAUSES, UnknownCause

RunModel = Callable[[LoadedModel], Awaitable[RenderedReport]]


async def check_rollout(
    run_model: RunModel,
    base: LoadedModel,
    edit: LoadedModel,
    options: RunOptions,
    report: RenderedReport,
    base_report: RenderedReport | None = None,
    check: RolloutCheck | None = None,
) -> Rollout | None:
    """`report` is that of `edit`. Without a complete `base_report`, the base runs if needed.

    `check` is the `RolloutCheck` of these models and `options`, if the caller has it already.
    """
    check = check or RolloutCheck(base, edit, options)
    if base_report is not None and not base_report.is_complete:
        base_report = None
    rollout = await _search_both_releases(run_model, base, report, base_report, check)
    if check.is_equivalent and rollout is None:
        return Rollout(base.model.content_hash, (), is_equivalent=True)
    aligned_base, aligned_edit = check.aligned
    if aligned_base is base and aligned_edit is edit:
        return rollout
    # Few edits change a layout, so few commands import the comparison here.
    from retrycheck.pipeline.relowered_ids import list_relowered_ids

    reports = base_report or await run_model(base), add_rollout(report, rollout)
    aligned_reports = (
        reports[0] if aligned_base is base else await run_model(aligned_base),
        add_rollout(report if aligned_edit is edit else await run_model(aligned_edit), rollout),
    )
    if ids := list_relowered_ids(reports, aligned_reports):
        rollout = rollout or Rollout(base.model.content_hash, ())
        rollout = msgspec.structs.replace(rollout, relowered_ids=ids)
    return rollout


async def _search_both_releases(
    run_model: RunModel,
    base: LoadedModel,
    report: RenderedReport,
    base_report: RenderedReport | None,
    check: RolloutCheck,
) -> Rollout | None:
    if check.mixed is None:
        return check.build_rollout()
    reports = [await run_model(check.mixed), report]
    if is_proven(rollout := check.build_rollout(tuple(open_obligations(reports)))):
        return rollout
    reports.append(base_report or await run_model(base))
    opened = tuple(open_obligations(reports))
    rollout = check.build_rollout(opened)
    if rollout is None or all(each.is_complete for each in reports):
        return rollout
    incomplete = [opened[index] for index in (1, 2) if not reports[index].is_complete]
    is_checked = partial(_is_checked, incomplete)
    return mark_incomplete(rollout, _find_transient_cause(opened), is_checked)


def _is_checked(reports: Sequence[LazyReport], operation_name: str) -> bool:
    """A report without obligations of `operation_name` may have them under another name."""
    found = [report.find_obligations(operation_name).values() for report in reports]
    causes = (
        cause
        for item in chain(*found)
        for cause in (item.cause, item.check_cause, *(b.cause for b in item.blockers))
    )
    return all(found) and TRANSIENT_CAUSES.isdisjoint(causes)


def _find_transient_cause(reports: Sequence[LazyReport]) -> UnknownCause:
    obligations = (item for report in reports for item in report.unproven_obligations.values())
    causes = (cause for item in obligations for cause in (item.check_cause, item.cause))
    return next((cause for cause in causes if cause and cause in TRANSIENT_CAUSES), "fault")


def add_affected_ids(
    rollout: Rollout | None, base: LoadedModel, affected_ids: Collection[str]
) -> Rollout:
    rollout = rollout or Rollout(base.model.content_hash, ())
    return msgspec.structs.replace(rollout, affected_ids=tuple(sorted(affected_ids)))


def add_undecided_operations(
    rollout: Rollout | None, base: LoadedModel, names: Collection[str]
) -> Rollout | None:
    if not names:
        return rollout
    rollout = rollout or Rollout(base.model.content_hash, ())
    return msgspec.structs.replace(rollout, undecided_operations=tuple(sorted(names)))


def add_rollout(report: RenderedReport, rollout: Rollout | None) -> RenderedReport:
    """Add a chunk, which only a comparison reads."""
    if rollout is None:
        return report
    report = report.extend_header(create_chunk(START_OF_ROLLOUT + msgspec.json.encode(rollout)))
    return replace(report, is_complete=report.is_complete and is_final(rollout))
