"""Extends a proof to calls that return equal values, such as two charges of one customer.

Every engine gives each applied call new values. That is true of a charge's identifier, but not of
its customer, and the steps that use the two can be the same. So a member that identifies something
and is not one of `unique_results` is also checked as a literal, which all calls return. That is one
behavior of the target, so the variant asks only where the proof needs distinct values. With three
inputs, a further variant has two values, so that exactly two calls can share one.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import product
from typing import Any

from msgspec.structs import replace

from retrycheck.checker.serial_losses import cover_serial_losses
from retrycheck.checker.verdicts import join_proofs
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binary, BindingMember, Constant, Expression
from retrycheck.model.steps import Call, Lookup, iter_steps
from retrycheck.schema.goals import StepReference
from retrycheck.semantics.bounds.call_results import (
    ResultMember,
    can_repeat_values,
    list_shareable_members,
)
from retrycheck.semantics.execution.flatten import OUTCOME_MEMBER
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.properties.partial_paths import substitute_variables
from retrycheck.slices.edits import declare_unique_results
from retrycheck.slices.normalization import normalize_slice
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Slice

# The operator that joins the comparisons of an outcome with a name and with its alias.
_CONNECTIVES: dict[Any, Any] = {"==": "or", "!=": "and"}


def cover_shared_results(
    slice_: Slice, result: LocalResult, check: Callable[[Slice], LocalResult]
) -> LocalResult:
    """Return `result` unless it is a proof, and `check` gives none for one of the variants."""
    if result.verdict != "proven":
        return result
    for members, variant in _iter_variants(slice_):
        # The searches let such calls return equal values, but do not compare serial runs for them.
        is_searched = all(can_repeat_values(slice_, member.target) for member in members)
        if slice_.composition is not None:
            other = result if is_searched else check(variant)
        else:
            variant = normalize_slice(variant)
            other = cover_serial_losses(variant, result if is_searched else check(variant))
        if other.verdict != "proven":
            return _create_question(slice_, members, other)
        result = join_proofs(slice_, result, other)
    return result


def _iter_variants(slice_: Slice) -> Iterator[tuple[Sequence[ResultMember], Slice]]:
    """Yield each member alone, so that the question names it, and then all together."""
    members = list_shareable_members(slice_)
    yield from (([member], _replace_members(slice_, [member])) for member in members)
    if len(members) > 1:
        yield members, _replace_members(slice_, members)
    lists = slice_.composition.root_lists if slice_.composition else ()
    if max((len(each.operations) for each in lists), default=slice_.bounds.inputs) > 2:
        unsearched = (each for each in members if not can_repeat_values(slice_, each.target))
        yield from (([member], _create_two_value_variant(slice_, member)) for member in unsearched)


def _iter_calls(operation: Operation, target: str) -> Iterator[Call | Lookup]:
    steps = (step for step in iter_steps(operation.steps) if isinstance(step, Call | Lookup))
    return (step for step in steps if step.target == target and step.binding)


def _replace_members(slice_: Slice, members: Sequence[ResultMember]) -> Slice:
    def convert_operation(operation: Operation) -> Operation:
        values: dict[Expression, Expression] = {
            BindingMember(call.binding or "", name): Constant(f"one {name} of {target}")
            for target, name in members
            for call in _iter_calls(operation, target)
        }
        steps = substitute_variables(operation.steps, values) if values else operation.steps
        return replace(operation, steps=steps)

    operation, *peers = map(convert_operation, list_operations(slice_))
    return replace(slice_, operation=operation, peers=tuple(peers))


def _create_two_value_variant(slice_: Slice, member: ResultMember) -> Slice:
    """Give each applied outcome an alias, and let `member` be the outcome, which a repeat keeps."""
    target, externals, callees = member.target, slice_.externals, slice_.callees
    if external := externals.get(target):
        aliases = _create_aliases(o for o in external.outcomes if o not in external.failed_outcomes)
        outcomes = (*external.outcomes, *aliases.values())
        externals = externals | {target: replace(external, outcomes=outcomes, on_duplicate=None)}
    else:
        aliases = _create_aliases((callee := callees[target]).outcomes)
        callees = callees | {
            target: replace(callee, outcomes=(*callee.outcomes, *aliases.values()))
        }

    def convert_operation(operation: Operation) -> Operation:
        values: dict[Expression, Expression] = {}
        for binding in (call.binding or "" for call in _iter_calls(operation, target)):
            outcome = values[BindingMember(binding, member.name)] = BindingMember(
                binding, OUTCOME_MEMBER
            )
            for (name, alias), (operator, connective) in product(
                aliases.items(), _CONNECTIVES.items()
            ):
                test, other = (Binary(operator, outcome, Constant(n)) for n in (name, alias))
                mirrored = Binary(operator, Constant(name), outcome)
                values[test] = values[mirrored] = Binary(connective, test, other)
        return replace(operation, steps=substitute_variables(operation.steps, values))

    operation, *peers = map(convert_operation, list_operations(slice_))
    return replace(
        slice_, operation=operation, peers=tuple(peers), externals=externals, callees=callees
    )


def _create_aliases(outcomes: Iterable[str]) -> dict[str, str]:
    return {outcome: f"{outcome} with another value" for outcome in outcomes}


def _create_question(
    slice_: Slice, members: Sequence[ResultMember], failure: LocalResult
) -> LocalResult:
    """`failure` is the result of the variant. Its cause stays, since a fault must not be cached."""
    subjects = " and ".join(f"one `{name}` from {target}" for target, name in members)
    sentences, edits = [f"Two calls may get {subjects}. {failure.reason}"], []
    for target in dict.fromkeys(member.target for member in members):
        names = [member.name for member in members if member.target == target]
        if (external := slice_.externals.get(target)) is None:
            sentences.append(
                f"If {target} passes on the result of an external that never repeats it, declare "
                "`unique_results` on that external."
            )
        else:
            edits.append(declare_unique_results(target, external, names))
            sentences.append(edits[-1].text)
    # A report cites no step of another operation, which an edit there could move.
    calls = () if slice_.composition else _iter_calls(slice_.operation, members[0].target)
    step = next((StepReference(slice_.operation.name, call.index) for call in calls), None)
    unknown = create_unknown(failure.cause or "unconfirmed", " ".join(sentences))
    return replace(unknown, edits=tuple(edits), cited_step=step)
