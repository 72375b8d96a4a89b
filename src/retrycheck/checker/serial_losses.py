"""Extends a proof, by a rule or by search, to the comparisons of `solver.serial_losses`."""

from contextlib import suppress

from msgspec.structs import replace

from retrycheck.lints.constructs.displaced_keys import store_displaced_keys
from retrycheck.lints.losses.candidates import Candidates, find_candidates
from retrycheck.lints.losses.job_slices import iter_job_slices
from retrycheck.lints.losses.patterns import describe_loss_pattern
from retrycheck.lints.losses.poison_inputs import fix_constant_rows
from retrycheck.lints.losses.unanswered_calls import describe_unanswered_call
from retrycheck.model.plain_forms import build_plain_operation
from retrycheck.semantics.execution.runtime import resolve_facts
from retrycheck.semantics.properties.failing_inputs import ProbeLimitError, create_return_probe
from retrycheck.slices.normalization import convert_operations, normalize_slice
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Slice


def _describe_plain_loss(slice_: Slice) -> str | None:
    """A history or an index hides the patterns of losses that need no retry, and prevents none."""
    if (plain := convert_operations(slice_, build_plain_operation)) is slice_:
        return describe_unanswered_call(slice_)
    plain = normalize_slice(store_displaced_keys(plain, slice_))
    if reason := describe_loss_pattern(plain) or describe_unanswered_call(plain):
        return reason
    return _describe_merged_inputs(plain)


def _describe_merged_inputs(slice_: Slice) -> str | None:
    found = find_candidates(slice_)
    candidates = Candidates(
        contenders=found.contenders, coarse_keys=found.coarse_keys, insert_pairs=found.insert_pairs
    )
    if candidates == Candidates():
        return None
    from retrycheck.solver.serial_losses import describe_serial_loss

    return describe_serial_loss(slice_, candidates)


def _describe_job_loss(slice_: Slice) -> str | None:
    forms = map(normalize_slice, iter_job_slices(slice_))
    return next(filter(None, map(_describe_merged_inputs, forms)), None)


def _describe_poison_input(slice_: Slice) -> str | None:
    if (variant := fix_constant_rows(slice_)) is None:
        return None
    with suppress(ProbeLimitError):
        if create_return_probe(variant) is None:
            return None
    from retrycheck.solver.first_attempts import may_have_failing_input

    if not may_have_failing_input(variant):
        return None
    return (
        "An input may fail on every attempt, given rows that no step of the model deletes or "
        "changes. Let it `return` there, with `abandoned` if it ends without its work, or model "
        "the operation whose write it waits for."
    )


def cover_serial_losses(slice_: Slice, result: LocalResult) -> LocalResult:
    """Return `result` unless it is a proof that a comparison of serial runs contradicts."""
    if result.verdict != "proven":
        return result
    if (
        reason := _describe_plain_loss(slice_)
        or _describe_poison_input(slice_)
        or _describe_job_loss(slice_)
    ):
        return create_unknown("unconfirmed", reason)
    if (candidates := find_candidates(slice_)) == Candidates():
        return result
    # Few slices have a candidate, so few import the solver.
    from retrycheck.solver.serial_losses import describe_serial_loss

    if (reason := describe_serial_loss(slice_, candidates)) is None:
        return result
    admits = resolve_facts(slice_, "may")[slice_.operation.name].transitions
    if candidates.twin_steps and not (admits.can_retry or admits.can_redeliver_settled):
        return replace(result, consumed_facts=slice_.facts)
    edits = {key.create_edit(slice_.operation.name) for key in candidates.coarse_keys}
    advised = tuple(edit for edit in edits if reason.endswith(edit.text))
    return replace(create_unknown("unconfirmed", reason), edits=advised)
