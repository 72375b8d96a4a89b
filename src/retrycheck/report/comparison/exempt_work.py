"""Finds the work that an edit puts under an opt-out or the mark of a table that the base has."""

import operator
from collections import Counter, defaultdict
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
    if not _is_below_default(level := _get_level(report, name), name, new):
        return
    old_counts, counts = _count_work(renames, name)
    for other, old_name in renames.operations.items():
        moved_keys = (counts - old_counts) & operator.sub(*_count_work(renames, other))
        if moved_keys and _get_level(base, old_name) not in (None, level):
            yield f"work on {min(moved_keys)} moved from {other}, and its level is now {level}"


def iter_rerouted_work(report: LazyReport, renames: Renames, name: str) -> Iterator[str]:
    """Yield a phrase if work that had another input now waits for a send that may be lost."""
    new, old = renames.new[name], renames.old.get(renames.operations.get(name, ""))
    gained = -_count_work_change(renames, name) if not old or old.shape != new.shape else Counter()
    sources = [
        other
        for other in renames.operations
        if gained and gained & _count_work_change(renames, other)
    ]
    old_keys = [
        renames.new_keys.get(key, key)
        for each in (*sources, *[name] * bool(old))
        for key in renames.old[renames.operations[each]].targets[:1]
    ]
    for key in sorted(set(old_keys) - set(new.targets[:1])):
        whole_report = report.get_whole_report()
        senders = _collect_lossy_senders(whole_report, new.targets[0])
        if added := senders - _collect_lossy_senders(whole_report, key):
            yield f"work moved from {key} behind {min(added)}, which is not required to send"


def _count_work_change(renames: Renames, name: str) -> Counter[str]:
    """Count the steps that `name` has lost on each target. A gained step counts as -1."""
    old_counts, counts = _count_work(renames, name)
    old_counts.subtract(counts)
    return old_counts


def _collect_lossy_senders(report: LazyReport, input_key: str) -> set[str]:
    """Return the operations that lead to `input_key`, and whose level or marks excuse a loss."""
    senders = defaultdict[str, dict[str, OperationSummary]](dict)
    for service in report.list_services(report.encoded_services):
        for name, operation in service.operations.items():
            for key in operation.targets[1:]:
                senders[key][name] = operation
    keys, names = [input_key], set[str]()
    for key in keys:
        for name, sender in senders.pop(key.replace("request ", "operation ", 1), {}).items():
            keys += sender.targets[:1]
            if (
                "recoverability" in sender.opt_outs
                or _is_below_default(_get_level(report, name), name, sender)
                or any(
                    m.kind == "abandoned" or m.target == key.partition(" ")[2] for m in sender.marks
                )
            ):
                names.add(name)
    return names


def _is_below_default(level: str | None, name: str, operation: OperationSummary) -> bool:
    is_request = not {f"request {name}", f"operation {name}"}.isdisjoint(operation.targets[:1])
    return level not in (None, "guaranteed") and not (level == "resumable" and is_request)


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
