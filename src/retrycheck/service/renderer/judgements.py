"""Decides the gate for a run without rendering it, under any policy of its project."""

from collections.abc import Sequence

import msgspec

from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.comparison.policy import Regression, compare_under_policy
from retrycheck.report.reading import InvalidReportError
from retrycheck.report.settings import Outcome, ViewSettings
from retrycheck.report.view import ReportView, create_empty_report, format_comparison_summary
from retrycheck.schema.changes import WEAKENING_KINDS
from retrycheck.service.renderer.messages import JudgeRun, Rendering
from retrycheck.service.renderer.reports import open_stored_reports
from retrycheck.service.report_cache import Page


class Judgement(msgspec.Struct):
    """`regressions` is empty without a policy. With `is_weakened`, `--allow-weakened` passes."""

    outcome: Outcome
    summary: str
    regressions: list[Regression]
    is_weakened: bool = False


def judge_run(call: JudgeRun, pages: Sequence[Page], base_pages: Sequence[Page]) -> Rendering:
    try:
        return Rendering(msgspec.json.encode(_build_judgement(call, pages, base_pages)))
    except InvalidReportError as error:
        return Rendering(error=str(error))


def _build_judgement(
    call: JudgeRun, pages: Sequence[Page], base_pages: Sequence[Page]
) -> Judgement:
    report, base = open_stored_reports(pages, base_pages)
    if base is None:
        report = report.get_whole_report()
        base = create_empty_report(report)
    settings = ViewSettings(pending_components=call.pending_components)
    regressions: list[Regression] = []
    if call.policy is None:
        comparison = compare_reports(base, report, pending_components=call.pending_components)
    else:
        comparison, regressions = compare_under_policy(base, report, call.policy, settings)
    outcome = ReportView(report, comparison, settings).outcome
    is_weakened = (
        outcome == "unknown"
        and all(item.is_approved for item in regressions)
        and all(change.kind in WEAKENING_KINDS for change in comparison.regressions)
    )
    return Judgement(outcome, format_comparison_summary(comparison), regressions, is_weakened)
