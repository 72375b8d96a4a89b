"""Finds the work that an edit puts under an opt-out or the mark of a table that the base has."""

import operator
from collections import Counter
from collections.abc import Iterator

from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import LazyReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.summaries import OperationSummary


def iter_exempt_work(report: LazyReport, renames: Renames, name: str) -> Iterator[str]:
    """Yield a phrase for each target of such work. The base has the operation `name`."""
    old, new = renames.old[renames.operations[name]], renames.new[name]
    inboxes = {f"table {get_service_name(name)}.{m.target}" for m in new.marks if m.is_inbox}
    old_counts, counts = _count_work(renames, name)
    old_uses = {renames.new_keys.get(key, key): uses for key, uses in old.field_uses}
    for key in +counts if old.statement_counts and old.shape != new.shape else ():
        members = declaration.members if (declaration := report.get_declaration(key)) else {}
        has_new_step = counts[key] > old_counts[key]
        if members.get("bookkeeping"):
            has_new_column = len(dict(new.field_uses).get(key, ())) > len(old_uses.get(key, ()))
            is_merged = has_new_column and bool(old_counts - counts)
            if old_counts[key] and key not in inboxes and (has_new_step or is_merged):
                yield f"further work goes to the `bookkeeping` {key}"
        elif members.get("idempotency") != "read_only":
            for requirement in (each for each in new.opt_outs if each in old.opt_outs):
                lost_keys = _collect_lost_targets(renames, requirement)
                if key in lost_keys or (
                    has_new_step and (lost_keys or requirement == "idempotency")
                ):
                    yield f"it may have further work on {key}, and opts out of {requirement}"


def iter_lowered_work(
    base: LazyReport, report: LazyReport, renames: Renames, name: str
) -> Iterator[str]:
    """Yield a phrase for work that may have moved to `name`, below its default recoverability."""
    new = renames.new[name]
    if (old := renames.old.get(renames.operations.get(name, ""))) and old.shape == new.shape:
        return
    level = _get_level(report, name)
    if level in (None, "guaranteed") or (level == "resumable" and f"request {name}" in new.targets):
        return
    old_counts, counts = _count_work(renames, name)
    for other, old_name in renames.operations.items():
        moved_keys = (counts - old_counts) & operator.sub(*_count_work(renames, other))
        if moved_keys and _get_level(base, old_name) not in (None, level):
            yield f"work on {min(moved_keys)} moved from {other}, and its level is now {level}"


def _get_level(report: LazyReport, name: str) -> str | None:
    obligation = report.find_obligations(name).get(f"{name}/recoverability")
    return obligation.requirement.level if obligation else None


def _collect_lost_targets(renames: Renames, requirement: str) -> set[str]:
    """Return the targets on which an operation with `requirement` has fewer steps now."""
    return {
        key
        for name, old_name in renames.operations.items()
        if requirement not in renames.old[old_name].opt_outs
        and renames.old[old_name].shape != renames.new[name].shape
        for key in operator.sub(*_count_work(renames, name))
    }


def _count_work(renames: Renames, name: str) -> tuple[Counter[str], Counter[str]]:
    """Count the writes and sends of `name` in the base and now, by their new declaration keys."""

    def count_steps(operation: OperationSummary) -> Counter[str]:
        pairs = zip(operation.targets, operation.statement_counts, strict=False)
        return Counter({renames.new_keys.get(key, key): count for key, (_, count) in pairs})

    old = renames.old.get(renames.operations.get(name, ""))
    return count_steps(old) if old else Counter(), count_steps(renames.new[name])
