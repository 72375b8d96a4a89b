"""What every renderer reads: a report, its comparison, and the items to show."""

from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cached_property

import msgspec

from retrycheck.model.intent import ONCE_PER_STEP
from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.comparison.policy import compare_under_policy
from retrycheck.report.comparison.rollouts import get_rollout
from retrycheck.report.comparison.weakening import is_mark_applicable
from retrycheck.report.header import (
    VERDICTS_BY_SEVERITY,
    append_members,
    format_count,
    format_summary,
)
from retrycheck.report.items import (
    FAILING_VERDICTS,
    Item,
    create_change_item,
    create_unmatched_item,
    create_unreachable_item,
    get_sort_key,
    list_obligation_items,
)
from retrycheck.report.reading import (
    LazyReport,
    attribute_errors_to_base,
    check_selection,
    get_operation_name,
)
from retrycheck.report.reviews import build_review_comparison, create_review_change
from retrycheck.report.settings import Outcome, ViewSettings
from retrycheck.schema.changes import CHANGE_KINDS, Change, Comparison
from retrycheck.schema.findings import RootCause
from retrycheck.schema.intent import get_effect_key
from retrycheck.schema.report import ObligationReport, Rollout
from retrycheck.schema.summaries import Mark, OperationSummary

_VERDICT_CHANGE_KINDS = ("worse", "new", "better", "incomplete")
_REVIEW_SUFFIX = ", but the model needs a review"
_OLD_BASE_NOTICE = "The base is the report of an earlier release, and lists no findings"


class ReportView(msgspec.Struct, dict=True):
    report: LazyReport
    comparison: Comparison | None
    settings: ViewSettings

    @cached_property
    def items(self) -> list[Item]:
        """The changes if there is a base, and otherwise all but the proofs.

        The most severe are first.
        """
        return self.notable_items if self.comparison is None else self._changed_items

    @cached_property
    def notable_items(self) -> list[Item]:
        """The changes, followed by the items that did not change and are not proofs."""
        return self._list_items(self.report.unproven_obligations.values())

    @cached_property
    def all_items(self) -> list[Item]:
        """The changes, followed by the items that did not change."""
        return self._list_items(self.report.shown_obligations.values())

    @cached_property
    def _items_of_changes(self) -> list[Item]:
        """All items of each obligation that changed, and the other changes."""
        changes = self.comparison.changes if self.comparison else ()
        return [item for change in changes for item in self._list_change_items(change)]

    @cached_property
    def _changed_items(self) -> list[Item]:
        """An entry of `accept` that matches nothing accompanies each change of its operation."""
        items = [item for item in self._items_of_changes if item.change]
        names = {get_operation_name(item.id) or item.id for item in items}
        entries = (e for e in self.report.unmatched_acceptances if e.operation in names)
        return [*items, *map(create_unmatched_item, entries)]

    @property
    def rollout(self) -> Rollout | None:
        """The checks of the deployment, if they are against the base of `comparison`."""
        comparison = self.comparison
        return get_rollout(self.report, comparison.base_model_hash) if comparison else None

    @cached_property
    def root_causes(self) -> list[RootCause]:
        """Those that block several obligations. With a base, each change names its own cause."""
        causes = self.report.root_causes if self.comparison is None else ()
        return [cause for cause in causes if cause.blocked_count > 1]

    @property
    def outcome(self) -> Outcome:
        if self.comparison is None:
            return self.settings.judge_counts(self.report.header.counts)
        if any(change.is_disproof for change in self.comparison.changes):
            return "disproven"
        if not self.comparison.is_complete:
            return "incomplete"
        return "unknown" if self.comparison.regressions else "proven"

    def is_failure(self, item: Item) -> bool:
        """Return whether `item` makes the exit code differ from 0."""
        if self.comparison is None:
            return item.label in FAILING_VERDICTS or item in self._review_items
        change = item.change
        return change is not None and (change.is_regression or change.kind == "incomplete")

    def list_summary_lines(self) -> list[str]:
        summary = format_summary(self.report.header)
        if self.comparison is None:
            return [summary + _REVIEW_SUFFIX * self.settings.needs_review]
        notices = [] if self.comparison.base_has_findings else [_OLD_BASE_NOTICE]
        return [format_comparison_summary(self.comparison), summary, *notices]

    def list_marks(self, obligation: ObligationReport) -> list[Mark]:
        """Return the marks that a proof trusts: of the operation, its peers and its callees."""
        operation = self.report.get_operation(get_operation_name(obligation.id))
        if operation is None:
            return []
        names = (*operation.peers, *(obligation.requirement.joined or ()))
        peers = filter(None, map(self.report.get_operation, names))
        marks = [mark for mark in operation.marks if is_mark_applicable(mark, obligation.id)]
        marks += [mark for peer in peers for mark in peer.marks if is_mark_applicable(mark, "")]
        if obligation.id.endswith("/recoverability"):
            callees = self._list_callees(operation)
            marks += [m for callee in callees for m in callee.marks if m.kind == "abandoned"]
        for key in (key for key in operation.targets if key.startswith("external ")):
            effect = self.report.get_declaration(get_effect_key(key.partition(" ")[2]))
            if effect is not None and effect.members.get("once_per") == ONCE_PER_STEP:
                marks.append(Mark(f"once_per: {ONCE_PER_STEP}", key, effect.location))
        return list(dict.fromkeys(marks))

    def _list_callees(self, operation: OperationSummary) -> list[OperationSummary]:
        """Return the operations that `operation` calls, directly or through others."""
        reached, keys = [operation], set[str]()
        for caller in reached:
            for key in caller.targets:
                if key.startswith("operation ") and key not in keys:
                    keys.add(key)
                    reached += filter(None, [self.report.get_operation(key.partition(" ")[2])])
        return reached[1:]

    def encode_json(self) -> Iterator[bytes]:
        """Return the bytes of the report, and with a base its `rollout` and its `comparison`."""
        blocks = self.report.iter_content()
        if self.comparison is None and self.settings.has_invalid_base:
            comparison = build_review_comparison(self.report, self.settings)
            return append_members(blocks, msgspec.json.encode({"comparison": comparison}))
        return append_members(blocks, self.encode_comparison()) if self.comparison else blocks

    def encode_comparison(self) -> bytes:
        """Return the JSON object of the members that a base adds to the report."""
        rollout = b'"rollout":%b,\n' % msgspec.json.encode(self.rollout) if self.rollout else b""
        return b'{%b"comparison":%b}' % (rollout, msgspec.json.encode(self.comparison))

    def _list_items(self, obligations: Iterable[ObligationReport]) -> list[Item]:
        changed_ids = {item.id for item in self._items_of_changes if item.obligation is not None}
        others = [item for item in self._items_of_changes if item.change is None]
        for obligation in obligations:
            if obligation.id not in changed_ids:
                others += list_obligation_items(obligation, None)
        others += map(create_unmatched_item, self.report.unmatched_acceptances)
        others += map(create_unreachable_item, self.report.unreachable_steps)
        counts = {get_operation_name(c.goal): c.blocked_count for c in reversed(self.root_causes)}
        others.sort(key=lambda i: (*get_sort_key(i), -counts.get(get_operation_name(i.id), 0)))
        return [item for item in self._changed_items if item.change] + others + self._review_items

    @cached_property
    def _review_items(self) -> list[Item]:
        """The item that fails a report without a comparison, even if all of it is proven."""
        if self.comparison is not None or not self.settings.needs_review:
            return []
        return [create_change_item(create_review_change(self.settings))]

    def _list_change_items(self, change: Change) -> list[Item]:
        if change.kind in _VERDICT_CHANGE_KINDS and change.verdict is not None:
            return list_obligation_items(self.report.get_obligation(change.id), change)
        return [create_change_item(change)]


def create_view(
    report_json: bytes,
    base_json: bytes | None,
    settings: ViewSettings = ViewSettings(),  # noqa: B008
) -> ReportView:
    """Raise `InvalidReportError` if a report is invalid, or a `--select` glob matches nothing."""
    report = LazyReport(report_json)
    with attribute_errors_to_base():
        base = None if base_json is None else LazyReport(base_json)
    return create_lazy_view(report, base, settings)


def create_lazy_view(
    report: LazyReport, base: LazyReport | None, settings: ViewSettings
) -> ReportView:
    """Like `create_view`, for reports that are already open."""
    comparison = None
    if base is None and settings.policy is not None and settings.policy.has_empty_head:
        report = report.get_whole_report()
        base, settings = create_empty_report(report), settings._replace(lacks_base_model=False)
    if base is not None and settings.policy is not None:
        with attribute_errors_to_base():
            comparison, _ = compare_under_policy(base, report, settings.policy, settings)
    elif base is not None:
        with attribute_errors_to_base():
            comparison = compare_reports(
                base,
                report,
                allow_weakened=settings.allow_weakened,
                pending_components=settings.pending_components,
                lacks_base_model=settings.lacks_base_model,
            )
    changed_ids = [change.id for change in comparison.changes] if comparison else []
    check_selection(report.header.options.select, lambda: (*report.obligation_ids, *changed_ids))
    return ReportView(report, comparison, settings)


def create_empty_report(report: LazyReport) -> LazyReport:
    """Return that of a model without declarations, against which every finding is new."""
    header, counts = report.header, dict.fromkeys(VERDICTS_BY_SEVERITY, 0)
    members = {name: getattr(header, name) for name in ("format", "checker_version", "options")}
    members |= {"model_hash": "none", "summary": counts, "effective_summary": counts}
    return LazyReport(
        msgspec.json.encode(members | {"obligations": [], "digests": {}, "services": {}})
    )


def format_comparison_summary(comparison: Comparison) -> str:
    """Return a line such as "2 regressions against the base (1 worse, 1 removed, 3 better)"."""
    if not comparison.changes:
        return "No change against the base"
    counts = Counter(change.kind for change in comparison.changes)
    kinds = ", ".join(f"{counts[kind]:,} {kind}" for kind in CHANGE_KINDS if counts[kind])
    count = len(comparison.regressions)
    if not count and not comparison.is_complete:
        return f"The comparison with the base is incomplete, so run it again ({kinds})"
    regressions = format_count(count, "regression") if count else "No regression"
    return f"{regressions} against the base ({kinds})"
