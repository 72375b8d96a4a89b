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

    return count_steps(renames.old[renames.operations[name]]), count_steps(renames.new[name])
