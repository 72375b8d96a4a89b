"""Extends a proof to the forms of its slice that show what a lowering hides."""

from collections.abc import Callable, Iterator

from msgspec.structs import replace

from retrycheck.checker.serial_losses import cover_serial_losses
from retrycheck.checker.verdicts import join_proofs
from retrycheck.lints.constructs.forms import WrittenForm
from retrycheck.lints.constructs.index_entries import iter_row_first_forms
from retrycheck.lints.constructs.last_deliveries import iter_last_delivery_forms
from retrycheck.lints.constructs.message_types import iter_typed_forms
from retrycheck.lints.constructs.waits import iter_waiting_forms
from retrycheck.lints.losses.patterns import describe_loss_pattern
from retrycheck.model.type_channels import format_type_suffixes, restore_edit, restore_fact_path
from retrycheck.slices.normalization import normalize_slice
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Slice

Check = Callable[[Slice], LocalResult]


def cover_written_forms(
    slice_: Slice, result: LocalResult, check_fully: Check, check_alone: Check
) -> LocalResult:
    """Return `result` unless it is a proof that fails for a form.

    `check_fully` includes all checks that follow a proof, this one too, and `check_alone` none.
    """
    if result.verdict != "proven":
        return result
    for form in _iter_forms(slice_, result):
        check = check_alone if form.kinds else check_fully
        other = _check_form(form, _compare_serial_runs if form.is_serial else check)
        if other.verdict != "proven":
            return _describe_failure(form, other)
        paths = {restore_fact_path(fact.path) for fact in other.consumed_facts}
        facts = tuple(fact for fact in slice_.facts if fact.path in paths)
        result = join_proofs(slice_, result, replace(other, consumed_facts=facts, repeats=()))
    return result


def _iter_forms(slice_: Slice, proof: LocalResult) -> Iterator[WrittenForm]:
    if slice_.goal.repeat_step is not None or slice_.goal.input_constraints:
        return
    yield from iter_typed_forms(slice_, proof.consumed_facts)
    yield from iter_row_first_forms(slice_)
    yield from iter_last_delivery_forms(slice_)
    yield from iter_waiting_forms(slice_)


def _compare_serial_runs(slice_: Slice) -> LocalResult:
    if reason := describe_loss_pattern(slice_):
        return create_unknown("unconfirmed", reason)
    return cover_serial_losses(slice_, LocalResult("proven", "search", ""))


def _check_form(form: WrittenForm, check: Check) -> LocalResult:
    """A finding that does not count is closed, as only a proof excludes the others."""
    if (
        form.compact_slice
        and (proof := check(normalize_slice(form.compact_slice))).verdict == "proven"
    ):
        return proof
    slice_ = normalize_slice(form.slice)
    while (result := check(slice_)).findings and form.kinds:
        if findings := tuple(each for each in result.findings if each.key.kind in form.kinds):
            return replace(result, findings=findings)
        closed = sorted({*slice_.goal.closed_findings, *(each.key for each in result.findings)})
        slice_ = replace(slice_, goal=replace(slice_.goal, closed_findings=tuple(closed)))
    return result


def _describe_failure(form: WrittenForm, failure: LocalResult) -> LocalResult:
    """The findings of a form do not replay in the real slice, so they give only an unknown."""
    reason, cause, paths = failure.reason, failure.cause or "unconfirmed", failure.missing_facts
    if failure.findings:
        finding = failure.findings[0]
        reason = form.reason_template.replace("{}", finding.segment.violation.text, 1)
        paths = finding.missing_facts
        cause = "absent_facts" if paths else "unconfirmed"
    return replace(
        create_unknown(cause, format_type_suffixes(reason)),
        missing_facts=tuple(sorted(set(map(restore_fact_path, paths)))),
        edits=tuple(map(restore_edit, failure.edits)),
    )
