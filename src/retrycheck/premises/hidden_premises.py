"""The premises that a check without a proof may have needed.

Such a check consumes no fact. A sender that starts to contradict one would change no verdict and
no blocker, so the gate would pass that edit. So would a callee or a receiver, behind a check that
ended early.
"""

from collections.abc import Iterator

from retrycheck.analysis.footprints import is_send
from retrycheck.model.steps import iter_steps
from retrycheck.premises.checks import Check, Outcome
from retrycheck.premises.premises import (
    Premise,
    collect_invariant_premises,
    collect_replay_premises,
    collect_routing_premises,
    filter_relevant_repeats,
    get_repeat_premise,
    iter_timing_premises,
    list_monitored_operations,
)
from retrycheck.schema.goals import StepReference
from retrycheck.slices.results import LocalResult


def collect_hidden_premises(outcome: Outcome) -> frozenset[Premise]:
    """Return none for a proof. A complete check hides only the `retention` of other targets."""
    result, check = outcome.cached_result, outcome.check
    if result.verdict == "proven":
        return frozenset()
    slice_, is_complete = check.task.slice, result.findings and not result.incomplete_cause
    expiring = {name for name, table in slice_.tables.items() if table.retention}
    expiring.update(name for name, external in slice_.externals.items() if external.retention)
    has_retention = bool(expiring - {finding.key.target for finding in result.findings})
    facts = [
        fact
        for fact in slice_.facts
        if (has_retention if fact.path[2] == "retry_window" else not is_complete)
    ]
    return frozenset(iter_timing_premises(check.source, facts)).union(
        collect_routing_premises(check.source, facts),
        _iter_result_premises(check) if _has_ended_early(result) else (),
    )


def _has_ended_early(result: LocalResult) -> bool:
    return not result.is_cacheable or "limit" in (result.cause, result.incomplete_cause)


def _iter_result_premises(check: Check) -> Iterator[Premise]:
    """Yield those that a result of `check` can add by its replayed results, rows and repeats."""
    slice_ = check.source
    yield from collect_replay_premises(slice_.facts)
    yield from collect_invariant_premises(slice_, check.shared.footprints)
    sends = (
        StepReference(operation.name, step.index)
        for operation in list_monitored_operations(slice_)
        for step in iter_steps(operation.steps)
        if is_send(step) and not step.bookkeeping
    )
    yield from (get_repeat_premise(slice_, s) for s in filter_relevant_repeats(slice_, sends))
