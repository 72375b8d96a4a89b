"""Finds the weakenings that two reports have only because they lower derived values differently.

A report describes the lowered model, and cannot depend on another model. So the run of an edit also
compares both models in one lowering, and the comparison of the stored reports omits the difference.
"""

from collections.abc import Sequence

from retrycheck.report.build import RenderedReport
from retrycheck.report.comparison.compare import MODEL_ID, compare_reports
from retrycheck.report.excerpts import open_excerpts
from retrycheck.schema.changes import Change


def list_relowered_ids(
    reports: Sequence[RenderedReport], aligned_reports: Sequence[RenderedReport]
) -> tuple[str, ...]:
    """Each argument has the report of the base, and that of the edit with its rollout."""
    ids = {change.id for change in _list_changes(reports) if change.is_regression}
    changes = _list_changes(aligned_reports) if ids else ()
    kept_ids = {
        change.id for change in changes if change.is_regression or change.kind == "incomplete"
    }
    return () if MODEL_ID in kept_ids else tuple(sorted(ids - kept_ids))


def _list_changes(reports: Sequence[RenderedReport]) -> tuple[Change, ...]:
    base, report = open_excerpts(reports)
    return compare_reports(base, report).changes
