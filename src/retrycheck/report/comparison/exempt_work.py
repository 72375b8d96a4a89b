"""Finds the work that an edit puts under an opt-out or the mark of a table that the base has."""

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
    for key in counts - old_counts if old.statement_counts else ():
        members = declaration.members if (declaration := report.get_declaration(key)) else {}
        if members.get("bookkeeping"):
            if old_counts[key] and key not in inboxes:
                yield f"a further step writes the `bookkeeping` {key}"
        elif members.get("idempotency") != "read_only":
            for requirement in (each for each in new.opt_outs if each in old.opt_outs):
                if requirement == "idempotency" or _was_checked(renames, key, requirement):
                    yield f"a new step works on {key}, and the operation opts out of {requirement}"


def _was_checked(renames: Renames, key: str, requirement: str) -> bool:
    """Return whether an operation with `requirement` has lost work on the target `key`."""
    return any(
        old_counts[key] > counts[key]
        for name, old_name in renames.operations.items()
        if requirement not in renames.old[old_name].opt_outs
        for old_counts, counts in [_count_work(renames, name)]
    )


def _count_work(renames: Renames, name: str) -> tuple[Counter[str], Counter[str]]:
    """Count the writes and sends of `name` in the base and now, by their new declaration keys."""

    def count_steps(operation: OperationSummary) -> Counter[str]:
        pairs = zip(operation.targets, operation.statement_counts, strict=False)
        return Counter({renames.new_keys.get(key, key): count for key, (_, count) in pairs})

    return count_steps(renames.old[renames.operations[name]]), count_steps(renames.new[name])
