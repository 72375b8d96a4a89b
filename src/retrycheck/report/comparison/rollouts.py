"""Adds the obligations of the `rollout` of a report to its comparison."""

from collections.abc import Callable, Iterable, Iterator

import msgspec

from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import LazyReport
from retrycheck.schema.changes import Change
from retrycheck.schema.report import ROLLOUT_SUFFIX, Rollout
from retrycheck.schema.summaries import OperationSummary
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

_CAUSE = "the old release runs beside the edit until its deployment ends"
_UNCHECKED_CAUSE = (
    "it is not checked while both releases run, which needs the files of the base: give --base the "
    "model, or the run that the edit was submitted with"
)


def get_rollout(report: LazyReport, base_model_hash: str) -> Rollout | None:
    """Return the `rollout` of `report`, unless that is against another base."""
    rollout = report.rollout
    return rollout if rollout and rollout.base_model_hash in (base_model_hash, "") else None


def iter_rollout_changes(base: LazyReport, report: LazyReport) -> Iterator[Change]:
    rollout = get_rollout(report, base.header.model_hash)
    for item in rollout.obligations if rollout else ():
        change = Change(item.id, "new", True, None, item.verdict, (_CAUSE,), item.location)
        if item.cause in TRANSIENT_CAUSES:
            causes = (f"the check ended early ({item.cause})",)
            yield msgspec.structs.replace(
                change, kind="incomplete", is_regression=False, causes=causes
            )
        elif item.verdict != "proven":
            keys, is_disproof = tuple(f.key for f in item.findings), item.verdict == "disproven"
            yield msgspec.structs.replace(change, findings=keys, is_disproof=is_disproof)


def iter_further_calls(
    base: LazyReport, report: LazyReport, changes: Iterable[Change]
) -> Iterator[Change]:
    """An obligation that has a regression among `changes` already asks for its declaration."""
    rollout = get_rollout(report, base.header.model_hash)
    failed_ids = {change.id for change in changes if change.is_regression}
    for item in rollout.further_calls if rollout else ():
        if item.id not in failed_ids:
            yield Change(item.id, "weakened", True, None, None, item.reasons, item.location)


def iter_unchecked_rollouts(
    base: LazyReport, report: LazyReport, renames: Renames, is_edited: Callable[[str], bool]
) -> Iterator[Change]:
    """Yield a weakening for each edited operation. The reports do not tell if its edit is safe."""
    for name, old_name in (
        renames.operations.items() if not get_rollout(report, base.header.model_hash) else ()
    ):
        old, new = renames.old[old_name], renames.new[name]
        if (
            new.location is not None
            and "rollout" not in new.opt_outs
            and _describe_steps(old) != _describe_steps(new)
            and is_edited(name)
        ):
            causes = (_UNCHECKED_CAUSE,)
            yield Change(name + ROLLOUT_SUFFIX, "weakened", True, None, None, causes, new.location)


def _describe_steps(operation: OperationSummary) -> object:
    return operation.shape, operation.targets[1:], operation.field_uses
