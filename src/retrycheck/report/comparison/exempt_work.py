"""Finds the work that an edit puts under an opt-out or the mark of a table that the base has."""

import operator
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from retrycheck.report.comparison.renames import Renames
from retrycheck.report.outlines import OperationOutline
from retrycheck.report.reading import LazyReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.summaries import Mark, OperationSummary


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
            for requirement in sorted({*new.opt_outs} & {*old.opt_outs} - {"rollout"}):
                lost_keys = _collect_lost_targets(renames, requirement)
                if key in lost_keys or (
                    has_new_step and (lost_keys or requirement == "idempotency")
                ):
                    yield f"it may have further work on {key}, and opts out of {requirement}"


def iter_lowered_work(
    base: LazyReport, report: LazyReport, renames: Renames, name: str
) -> Iterator[str]:
    """Yield a phrase if `name` is newly below its default recoverability, or work moves there."""
    new, old_name = renames.new[name], renames.operations.get(name)
    if not is_below_default(level := _get_level(report, name), name, new):
        return
    if old_name is None or not (
        _get_level(base, old_name) or "recoverability" in renames.old[old_name].opt_outs
    ):
        yield f"its recoverability is {level}, which demands less than the default"
        return
    if renames.old[old_name].shape == new.shape:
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
        senders = _collect_lossy_senders(report, new.targets[0])
        if added := senders - _collect_lossy_senders(report, key):
            yield f"work moved from {key} behind {min(added)[0]}, which is not required to send"


def iter_delegated_work(report: LazyReport, renames: Renames, name: str) -> Iterator[str]:
    """Yield a phrase if `name` replaces a step with a send to an operation that may skip it.

    The base has the operation `name`.
    """
    old_name, change = renames.operations[name], _count_work_change(renames, name)
    old = renames.old[old_name]
    # A target whose steps were all `bookkeeping` had no checked work.
    lost_keys = [
        key
        for old_key, (_, count) in zip(old.targets, old.statement_counts, strict=False)
        if change[key := renames.new_keys.get(old_key, old_key)] > 0
        and count
        > sum(m.kind == "bookkeeping" and is_step_mark_on(m, old_name, old_key) for m in old.marks)
    ]
    if not (lost_keys and -change):
        return
    receivers = map_receivers(report, -change)
    for key in lost_keys:
        old_receivers = map_receivers(report, [key])
        senders = {each for each, _ in _collect_lossy_senders(report, key, *old_receivers.values())}
        # In a cycle, a receiver of `key` can also be on the new path to it.
        unaffected = old_receivers.keys() - {
            each for each, _ in _collect_lossy_senders(report, key)
        }
        if added := senders.intersection(receivers).difference(unaffected, [name]):
            yield f"work on {key} moved behind {min(added)}, which may skip it"


def _count_work_change(renames: Renames, name: str) -> Counter[str]:
    """Count the steps that `name` has lost on each target. A gained step counts as -1."""
    old_counts, counts = _count_work(renames, name)
    old_counts.subtract(counts)
    return old_counts


def list_written_keys(operation: OperationSummary | OperationOutline) -> list[str]:
    """Return the targets of the writes and sends. An earlier release has no `statement_counts`."""
    counts = dict(zip(operation.targets, operation.statement_counts, strict=False))
    return [key for key in operation.targets[1:] if key not in counts or counts[key][1]]


def get_channel_key(input_key: str) -> str:
    return input_key.replace("request ", "operation ", 1)


def map_receivers(report: LazyReport, target_keys: Iterable[str]) -> dict[str, str]:
    """Map each direct or transitive receiver of `target_keys` to the key of its input."""
    receivers = defaultdict[str, dict[str, OperationOutline]](dict)
    for name, operation in report.model_outline.operations.items():
        for key in operation.targets[:1]:
            receivers[get_channel_key(key)][name] = operation
    keys, input_keys = list(target_keys), dict[str, str]()
    for key in keys:
        for name, receiver in receivers.pop(key, {}).items():
            input_keys[name] = key
            keys += list_written_keys(receiver)
    return input_keys


def _collect_lossy_senders(report: LazyReport, *target_keys: str) -> set[tuple[str, str]]:
    """Return the operations that lead to `target_keys`, each with a target that it may skip.

    The target is empty if the level of the operation excuses the loss of a whole input.
    """
    senders = defaultdict[str, dict[str, OperationOutline]](dict)
    for name, operation in report.model_outline.operations.items():
        for key in list_written_keys(operation):
            senders[key][name] = operation
    keys, pairs = list(target_keys), set[tuple[str, str]]()
    for key in map(get_channel_key, keys):
        for name, sender in senders.pop(key, {}).items():
            keys += sender.targets[:1]
            obligation = report.model_outline.find_recoverability(name)
            if obligation and is_below_default(obligation.requirement.level, name, sender):
                pairs.add((name, ""))
            if _can_skip_target(report, name, sender, key):
                pairs.add((name, key))
    return pairs


def _can_skip_target(report: LazyReport, name: str, sender: OperationOutline, key: str) -> bool:
    """Return whether a lost step of `sender` on `key` may be excused, accepted or known."""
    obligation = report.model_outline.find_recoverability(name)
    return (
        "recoverability" in sender.opt_outs
        or bool(obligation.findings if obligation else report.header.options.select)
        or any(entry.requirement == "recoverability" for entry in sender.acceptances)
        or any(
            mark.kind in ("abandoned", "reconciles") or is_step_mark_on(mark, name, key)
            for mark in sender.marks
        )
    )


def is_step_mark_on(mark: Mark, name: str, key: str) -> bool:
    if key == f"table {get_service_name(name)}.{mark.target}":
        return not mark.subject.startswith("table ")
    return mark.target == key.partition(" ")[2]


def is_below_default(
    level: str | None, name: str, operation: OperationSummary | OperationOutline
) -> bool:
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
