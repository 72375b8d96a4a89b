"""Decides whether an edit needs the unfinished checks that it shares with its base.

A background run keeps adding their results to the cache, so two stored reports can differ in checks
that no edit has touched. The report of the base that a run computes before it skips any check has
no result that the report of the edit lacks, so their comparison shows only what the edit affects.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from retrycheck.model.loader import LoadedModel
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.rollouts import RunModel
from retrycheck.pipeline.undecided_steps import (
    UndecidedOperations,
    map_undecided_operations,
    remove_finished_operations,
)
from retrycheck.premises.checks import Outcome
from retrycheck.report.build import RenderedReport
from retrycheck.report.comparison.compare import MODEL_ID, compare_reports, represents_others
from retrycheck.report.excerpts import open_excerpts
from retrycheck.report.reading import LazyReport, get_operation_name
from retrycheck.schema.changes import WEAKENING_KINDS, Change
from retrycheck.schema.verdicts import TRANSIENT_CAUSES


class CachedBase(NamedTuple):
    """The report of a base from cached results.

    `operations` has the operation of each other task key, and `outcomes` its transient outcome.
    """

    report: RenderedReport
    operations: dict[bytes, str]
    outcomes: dict[bytes, Outcome]


class _Effect(NamedTuple):
    """`affected_ids` is `None` if any obligation may be affected.

    `awaited_names` has the operations with an unfinished check that the comparison needs.
    """

    affected_ids: frozenset[str] | None
    awaited_names: frozenset[str]


async def finish_needed_checks(
    run_model: RunModel,
    base: LoadedModel,
    edit: LoadedModel,
    report: RenderedReport,
    cached: CachedBase,
    control: RunControl,
) -> tuple[RenderedReport, frozenset[str] | None, UndecidedOperations]:
    """Return the report of `edit`, the obligations that it can have made worse, and the operations
    whose weakenings still depend on an unfinished check.

    `report` is its first report. `control` is that of `run_model`.
    """
    excerpts = old, new = open_excerpts([cached.report, report])
    changes = compare_reports(old, new).changes
    affected_ids, awaited_names = _measure_effect(changes, excerpts, None)
    # A later base may have finished these checks, and then lists no step that they expose.
    undecided = map_undecided_operations(changes, new, base.model, edit.model)
    awaited_names = awaited_names.union(*undecided.values())
    if affected_ids is not None:
        affected_ids = affected_ids.union(*map(new.find_obligations, undecided))
    for waits_for_all in (False, True):
        has_ended = control.is_cancelled or control.overdue_task_keys - control.skipped_task_keys
        if has_ended or not awaited_names:
            break
        operations = cached.operations | control.abandoned_operations
        control.skipped_task_keys = frozenset(
            key
            for key in control.skipped_task_keys
            if not (waits_for_all or operations.get(key) in awaited_names)
        )
        control.overdue_task_keys.clear()
        later_report = await run_model(edit)
        if later_report.parts is None:
            break
        report = later_report
        excerpts = old, new = open_excerpts([await run_model(base), report])
        changes = compare_reports(old, new).changes
        affected_ids, awaited_names = _measure_effect(changes, excerpts, affected_ids)
        undecided = remove_finished_operations(undecided, new)
    return report, affected_ids, undecided


def _measure_effect(
    changes: Iterable[Change], excerpts: list[LazyReport], candidate_ids: frozenset[str] | None
) -> _Effect:
    """An earlier comparison has shown that the edit affects only `candidate_ids`."""
    failures = [
        change
        for change in changes
        if change.kind == "incomplete"
        or (change.is_regression and change.kind not in WEAKENING_KINDS)
    ]
    if any(change.id == MODEL_ID or represents_others(change) for change in failures):
        affected_ids = candidate_ids
    else:
        failures = [c for c in failures if candidate_ids is None or c.id in candidate_ids]
        affected_ids = frozenset(change.id for change in failures)
    awaited_names = frozenset(
        name
        for change in failures
        if change.kind == "incomplete" or change.is_unfinished
        if "/" in change.id or change.id == MODEL_ID
        for excerpt in excerpts
        for name in _iter_unfinished_operations(excerpt, change.id)
    )
    return _Effect(affected_ids, awaited_names)


def _iter_unfinished_operations(report: LazyReport, obligation_id: str) -> Iterator[str]:
    yield (name := get_operation_name(obligation_id))
    if (obligation := report.find_obligations(name).get(obligation_id)) is not None:
        blockers = (item for item in obligation.blockers if item.cause in TRANSIENT_CAUSES)
        yield from (get_operation_name(blocker.goal) for blocker in blockers)
        yield from (
            step.operation for step in (obligation.intent.steps if obligation.intent else ())
        )
