"""Adds the obligations of the `rollout` of a report to its comparison."""

from collections.abc import Callable, Collection, Iterable, Iterator

import msgspec

from retrycheck.report.comparison.pending import PENDING_PHRASE
from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import LazyReport, get_operation_name
from retrycheck.schema.changes import Change
from retrycheck.schema.facts import FactValue
from retrycheck.schema.report import ROLLOUT_SUFFIX, ModelWeakening, Rollout
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

_CAUSE = "the old release runs beside the edit until its deployment ends"
_LEFTOVER_CAUSE = "only the `rollout: false` of an earlier edit excuses this failure. "
_NEEDS_FILES = (
    "which needs the files of the base: give --base the model, or the run that the edit was "
    "submitted with"
)
_UNCHECKED_CAUSE = f"it is not checked while both releases run, {_NEEDS_FILES}"
_UNCOMPARED_CAUSE = f"its steps are not compared with those of the base, {_NEEDS_FILES}"


def get_rollout(report: LazyReport, base_model_hash: str) -> Rollout | None:
    """Return the `rollout` of `report`, unless that is against another base."""
    rollout = report.rollout
    return rollout if rollout and rollout.base_model_hash in (base_model_hash, "") else None


def remove_apparent_regressions(
    changes: Iterable[Change], rollout: Rollout | None
) -> Iterator[Change]:
    """Omit what the reports show, but the comparison of the models has refuted.

    That comparison knows no pending component. A verdict that falls always counts.
    """
    relowered_ids = set(rollout.relowered_ids if rollout else ())
    is_equivalent = rollout is not None and rollout.is_equivalent
    for change in changes:
        is_still_failing = change.kind == "worse" and change.base_verdict == change.verdict
        is_apparent = is_equivalent or change.id in relowered_ids
        if change.kind == "weakened" and is_apparent:
            if causes := tuple(cause for cause in change.causes if PENDING_PHRASE in cause):
                yield msgspec.structs.replace(change, causes=causes)
        elif not (is_apparent and is_still_failing):
            yield change


def iter_rollout_changes(base: LazyReport, report: LazyReport) -> Iterator[Change]:
    rollout = get_rollout(report, base.header.model_hash)
    for item in rollout.obligations if rollout else ():
        change = Change(item.id, "new", True, None, item.verdict, (_CAUSE,), item.location)
        if item.cause in TRANSIENT_CAUSES:
            causes = (f"the check ended early ({item.cause})",)
            yield msgspec.structs.replace(
                change, kind="incomplete", is_regression=False, causes=causes
            )
        elif item.verdict != "proven" and _opts_out(report, get_operation_name(item.id)):
            causes = (_LEFTOVER_CAUSE + item.reason.removesuffix("."),)
            yield Change(item.id, "weakened", True, None, None, causes, item.location)
        elif item.verdict != "proven":
            keys, is_disproof = tuple(f.key for f in item.findings), item.verdict == "disproven"
            is_unfinished = item.check_cause in TRANSIENT_CAUSES
            yield msgspec.structs.replace(
                change, findings=keys, is_disproof=is_disproof, is_unfinished=is_unfinished
            )


def _opts_out(report: LazyReport, name: str) -> bool:
    operation = report.get_operation(name)
    return operation is not None and "rollout" in operation.opt_outs


def iter_further_calls(
    base: LazyReport, report: LazyReport, changes: Iterable[Change]
) -> Iterator[Change]:
    """An obligation that has a regression among `changes` already asks for its declaration."""
    rollout = get_rollout(report, base.header.model_hash)
    failed_ids = {change.id for change in changes if change.is_regression}
    for item in rollout.further_calls if rollout else ():
        if item.id not in failed_ids:
            yield Change(item.id, "weakened", True, None, None, item.reasons, item.location)


def iter_model_weakenings(
    base: LazyReport, report: LazyReport, repaired_targets: Collection[tuple[str, str]]
) -> Iterator[ModelWeakening]:
    """`repaired_targets` has the service and the target of each finding that the edit resolves."""
    rollout = get_rollout(report, base.header.model_hash)
    for item in rollout.weakenings if rollout else ():
        service_name = get_service_name(item.id)
        if item.receiver and not _can_hide_fault(report, item.receiver, item.target):
            continue
        if not any((service_name, target) in repaired_targets for target in item.repair_targets):
            yield item


def _can_hide_fault(report: LazyReport, name: str, target: str) -> bool:
    operation = report.get_operation(name)
    return bool(operation and set(operation.opt_outs) - {"rollout"}) or any(
        key.target in (target, name)
        for item in report.find_obligations(name).values()
        for key in (
            *(finding.key for finding in item.findings),
            *(key for b in item.blockers for key in (*b.findings, *b.accepted_findings)),
        )
    )


def iter_unchecked_rollouts(
    base: LazyReport, report: LazyReport, renames: Renames, is_edited: Callable[[str], bool]
) -> Iterator[Change]:
    """Yield a weakening for each edit that only a comparison of the two models can pass."""
    if get_rollout(report, base.header.model_hash):
        return
    for name, old_name in renames.operations.items():
        new = renames.new[name]
        old_code, code = _get_code_digest(base, old_name), _get_code_digest(report, name)
        old_routing, routing = _get_routing(base, old_name), _get_routing(report, name)
        is_rerouted = "routing" in old_routing and old_routing != routing
        is_checked = "rollout" not in new.opt_outs or "rollout" in renames.old[old_name].opt_outs
        if new.location and (old_code != code or (is_rerouted and is_checked)) and is_edited(name):
            subject_id = name + ROLLOUT_SUFFIX * is_checked
            causes = (_UNCHECKED_CAUSE if is_checked else _UNCOMPARED_CAUSE,)
            yield Change(subject_id, "weakened", True, None, None, causes, new.location)
    for key in (key for key in report.declarations if not base.declares(key)):
        item = report.get_declaration(key)
        is_query = item is not None and item.members.get("idempotency") == "read_only"
        if item and is_query and key not in renames.new_keys.values():
            yield Change(key, "weakened", True, None, None, (_UNCOMPARED_CAUSE,), item.location)


def _get_code_digest(report: LazyReport, name: str) -> str | None:
    service = report.get_service(get_service_name(name))
    return service.digests.get(f"operation {name}") if service else None


def _get_routing(report: LazyReport, name: str) -> dict[str, FactValue]:
    service = report.get_service(get_service_name(name))
    paths = [("operations", name, attribute) for attribute in ("routing", "pool")]
    return {f.path[2]: f.value for f in (service.facts if service else ()) if f.path in paths}
