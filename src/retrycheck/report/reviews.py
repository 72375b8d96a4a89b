"""The changes of a report that fails the gate because it has no base to be compared with."""

from retrycheck.report.comparison.compare import MODEL_ID, sort_changes
from retrycheck.report.comparison.policy_rules import NO_LOCATION
from retrycheck.report.header import VERDICTS_BY_SEVERITY
from retrycheck.report.items import FAILING_VERDICTS
from retrycheck.report.reading import LazyReport
from retrycheck.report.settings import ViewSettings
from retrycheck.schema.changes import Change, Comparison


def create_review_change(settings: ViewSettings) -> Change:
    causes = ["The base is invalid, so it can hide any weakening"] * settings.has_invalid_base
    if settings.policy is not None and settings.lacks_base_model and not causes:
        causes.append("It was not compared with the head")
    if names := ", ".join(settings.pending_components):
        causes.append(f"The model lacks the latest publication of {names}")
    return Change(
        MODEL_ID, "weakened", settings.needs_review, None, None, tuple(causes), NO_LOCATION
    )


def build_review_comparison(report: LazyReport, settings: ViewSettings) -> Comparison:
    """Return the `comparison` of the JSON against an invalid base. Every failure is new."""
    changes = [create_review_change(settings)]
    changes += (
        Change(
            obligation.id,
            "new",
            is_regression=True,
            base_verdict=None,
            verdict=obligation.verdict,
            causes=(obligation.reason,),
            location=obligation.location,
            is_disproof=obligation.effective_verdict == "disproven",
        )
        for obligation in report.unproven_obligations.values()
        if obligation.effective_verdict in FAILING_VERDICTS
    )
    return Comparison("none", dict.fromkeys(VERDICTS_BY_SEVERITY, 0), sort_changes(changes))
