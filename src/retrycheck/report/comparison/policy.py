"""Applies the policy of a project to a comparison: what is approved, and what cannot be."""

from collections.abc import Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from retrycheck.report.comparison.compare import MODEL_ID, compare_reports, sort_changes
from retrycheck.report.comparison.declared_renames import is_declared_rename
from retrycheck.report.comparison.policy_rules import NO_LOCATION, PolicyFinding, PolicyRules
from retrycheck.report.reading import LazyReport
from retrycheck.report.settings import ViewSettings
from retrycheck.schema.changes import Change, Comparison
from retrycheck.schema.options import RunOptions
from retrycheck.schema.policy import RunPolicy
from retrycheck.schema.values import compute_digest

_CHANGE_ID_BYTES = 16


class Regression(msgspec.Struct, frozen=True):
    """A change that fails the gate unless an approver of each of `tiers` has approved `id`.

    `open_tiers` still lack that. Nobody can approve a regression whose `tiers` are `None`.
    """

    id: str
    change: Change
    tiers: tuple[str, ...] | None
    open_tiers: tuple[str, ...] = ()

    @property
    def is_approved(self) -> bool:
        return self.tiers is not None and not self.open_tiers


def compare_under_policy(
    base: LazyReport, report: LazyReport, run: RunPolicy, settings: ViewSettings
) -> tuple[Comparison, list[Regression]]:
    """`settings.allow_weakened` only excuses the doubts that pending components cause.

    Those need no approval, since a pending component is judged when it enters the head.
    """
    comparison = compare_reports(base, report, lacks_base_model=settings.lacks_base_model)
    comparison = replace(comparison, changes=tuple(map(_escalate_rename, comparison.changes)))
    regressions = list(_iter_regressions(base, report, comparison, run, settings))
    changes = [change for change in comparison.changes if not change.is_regression]
    changes += (regression.change for regression in regressions)
    if settings.pending_components:
        with_pending = compare_reports(
            base,
            report,
            allow_weakened=settings.allow_weakened,
            pending_components=settings.pending_components,
            lacks_base_model=settings.lacks_base_model,
        )
        known = {(change.id, cause) for change in comparison.changes for cause in change.causes}
        for change in (change for change in with_pending.changes if change.kind == "weakened"):
            causes = tuple(cause for cause in change.causes if (change.id, cause) not in known)
            changes += [replace(change, causes=causes)] if causes else []
    return replace(comparison, changes=sort_changes(_merge_changes(changes))), regressions


def _escalate_rename(change: Change) -> Change:
    """Under a policy, a new `renamed_from` is a weakening, since it can hide a switch."""
    if is_declared_rename(change):
        return replace(change, kind="weakened", is_regression=True)
    return change


def _iter_regressions(
    base: LazyReport,
    report: LazyReport,
    comparison: Comparison,
    run: RunPolicy,
    settings: ViewSettings,
) -> Iterator[Regression]:
    if base.is_fault_report or report.is_fault_report:
        return
    rules = PolicyRules(base, report, run)
    for change in comparison.regressions:
        harmed_names = sorted(rules.harm.collect_harmed_operations(change))
        yield _judge_change(change, rules.collect_tiers(change.id, harmed_names), run, harmed_names)
    findings = list(rules.iter_findings(c.id for c in comparison.changes if c.kind == "removed"))
    options, defaults = report.header.options, RunOptions()
    if (options.select, options.bounds) != (defaults.select, defaults.bounds):
        text = "a run with --select or --bounds does not check all that the policy covers"
        findings.append(PolicyFinding(MODEL_ID, text, NO_LOCATION))
    if settings.lacks_base_model:
        text = "the policy covers only the comparison with the head, so give no --base"
        findings.append(PolicyFinding(MODEL_ID, text, NO_LOCATION))
    for subject, text, location, tiers in findings:
        change = Change(subject, "weakened", True, None, None, (text,), location)
        yield _judge_change(change, tiers, run)


def _judge_change(
    change: Change, tiers: frozenset[str] | None, run: RunPolicy, harmed_names: Sequence[str] = ()
) -> Regression:
    # The causes of a verdict also name what other components have changed since the approval.
    causes = change.causes if change.kind == "weakened" else ()
    identity = (change.id, change.kind, change.verdict, change.findings, causes)
    change_id = compute_digest((*identity, *change.blockers, *harmed_names))[
        :_CHANGE_ID_BYTES
    ].hex()
    if tiers is None:
        cause = f"{change.causes[0]}, and no approval can lift that rule of the policy"
        return Regression(change_id, replace(change, causes=(cause,)), None)
    given = {approval.approver for approval in run.approvals if change_id in approval.change_ids}
    approvers = {tier: run.policy.get_approvers(tier) for tier in sorted(tiers)}
    open_tiers = tuple(tier for tier, names in approvers.items() if given.isdisjoint(names))
    if open_tiers:
        groups = dict.fromkeys(" or ".join(sorted(approvers[tier])) for tier in open_tiers)
        note = "the policy names nobody who may approve it"
        if all(groups):
            note = f"it needs `retrycheck approve {run.run_id}` by {', and by '.join(groups)}"
    else:
        note = f"approved by {', '.join(sorted(given & set[str]().union(*approvers.values())))}"
        change = replace(change, is_regression=False, is_disproof=False)
        if change.is_unfinished:
            change = replace(change, kind="incomplete")
            note += ", but a check ended early, and may have further findings"
    change = replace(change, causes=(*change.causes, note))
    return Regression(change_id, change, tuple(approvers), open_tiers)


def _merge_changes(changes: Iterable[Change]) -> Iterable[Change]:
    """A subject has one change of each kind."""
    merged: dict[tuple[str, str], Change] = {}
    for change in changes:
        key = change.id, change.kind
        if known := merged.get(key):
            change = replace(
                known,
                is_regression=known.is_regression or change.is_regression,
                is_disproof=known.is_disproof or change.is_disproof,
                causes=tuple(dict.fromkeys(known.causes + change.causes)),
            )
        merged[key] = change
    return merged.values()
