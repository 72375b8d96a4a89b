"""The slices in which giving an input up is a fault, and no choice of the baseline.

The consumer of a dead letter runs under `expired()`, as does a retry limit that a user writes. The
baseline can take that branch without any fault, and `abandoned` excuses all work on it.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.constructs.forms import WrittenForm, replace_steps
from retrycheck.model.constructs.dead_letters import is_last_delivery
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    Constant,
    Exists,
    Expired,
    Expression,
    InputField,
    Unary,
)
from retrycheck.model.rewriting import NO_INDEX, expand_steps, substitute_operands
from retrycheck.model.steps import Fail, If, Insert, Read, Return, Step, iter_steps, map_steps
from retrycheck.model.type_channels import add_type_suffix
from retrycheck.schema.facts import Fact
from retrycheck.semantics.execution.providers import list_working_steps
from retrycheck.slices.facts import add_facts
from retrycheck.slices.slices import Slice

# No model can declare these names.
_STARTS = " started inputs"
_RETURNS = " finished inputs"
_BINDING = "<is first attempt>"
_LOSSES = ("lost-work", "required-step-skipped")


def iter_last_delivery_forms(slice_: Slice) -> Iterator[WrittenForm]:
    operation, name = slice_.operation, slice_.goal.property
    if operation.poll or Expired() not in get_data_flow(operation).tested_expressions:
        return
    if name == "recoverability" and any(map(is_last_delivery, iter_steps(operation.steps))):
        yield WrittenForm(
            _require_failed_attempt(slice_),
            "If the input becomes a dead letter, this may happen: {}. Let the consumer of the dead "
            "letter do all of the work. If it gives the work up, let it return `abandoned`.",
            _LOSSES,
        )
    for branch, is_expired in _iter_abandoning_branches(slice_):
        if name == "recoverability":
            yield WrittenForm(
                _separate_abandonment(slice_, branch, is_expired),
                "While it gives its input up, this may happen: {}. `abandoned` excuses none of the "
                "steps that lead to it, so let a retry repeat them.",
                _LOSSES,
            )
        elif name in ("idempotency", "absorbs_duplicates"):
            yield WrittenForm(
                _require_finished_attempt(slice_, branch, is_expired),
                "An attempt can finish the work and lose its acknowledgement. If the next one "
                "gives the input up, this may happen: {}. Test first whether the work is done.",
                ("surplus-work",),
            )


def _iter_abandoning_branches(slice_: Slice) -> Iterator[tuple[If, bool]]:
    """Yield each test of `expired()`, with the value that leads to work and to `abandoned`."""
    flow = get_data_flow(slice_.operation)
    work = {step.index for step in list_working_steps(slice_, slice_.operation)}
    endings = {step.index for step in flow.steps if getattr(step, "abandoned", False)}
    for index, nodes in flow.branch_expressions.items() if endings else ():
        if Expired() in nodes and isinstance(branch := flow.steps[index], If):
            for is_expired in (True, False):
                own, other = (
                    collect_reached_steps(flow, {Expired(): value})
                    for value in (is_expired, not is_expired)
                )
                dependent = {i for i in own - other if flow.depends_on(flow.steps[i], branch)}
                nested = {step.index for step in iter_steps((branch,))}
                if (dependent | nested) & (own - other) & endings and dependent & work:
                    yield branch, is_expired
                    break


def _add_tables(slice_: Slice, steps: tuple[Step, ...], *names: str) -> Slice:
    tables = dict.fromkeys(names, Table(slice_.goal.key, initial="absent", bookkeeping=True))
    operation = replace_steps(slice_.operation, steps)
    return replace(
        slice_, operation=operation, tables=dict(sorted((tables | slice_.tables).items()))
    )


def _build_start_mark(slice_: Slice) -> Insert:
    key = _get_key(slice_)
    return Insert(NO_INDEX, _STARTS, key, on_conflict="ignore", binding=_BINDING, bookkeeping=True)


def _get_key(slice_: Slice) -> tuple[Expression, ...]:
    return tuple(map(InputField, slice_.goal.key))


def _remove_mark(step: Step) -> Step:
    return replace(step, abandoned=False) if isinstance(step, Return | Fail) else step


def _require_failed_attempt(slice_: Slice) -> Slice:
    """The first attempt is that of the source, so no baseline has a dead letter."""
    steps, mark = slice_.operation.steps, _build_start_mark(slice_)
    first = next(filter(is_last_delivery, iter_steps(steps)))
    condition = Binary("and", Unary("not", Binding(_BINDING)), Expired())

    def expand_step(step: Step) -> tuple[Step, ...]:
        return (mark, replace(step, condition=condition)) if step.index == first.index else (step,)

    return _add_tables(slice_, expand_steps(steps, expand_step), _STARTS)


def _require_finished_attempt(slice_: Slice, branch: If, is_expired: bool) -> Slice:
    """A further attempt follows only one that has returned, and gives up. That work counts."""
    key, nested = _get_key(slice_), _collect_abandoning_steps(slice_.operation, is_expired)
    end_mark = Insert(NO_INDEX, _RETURNS, key, on_conflict="ignore", bookkeeping=True)
    is_first, has_returned = Binding(_BINDING), Exists(_RETURNS)
    test = (
        Binary("or", has_returned, Expired())
        if is_expired
        else Binary("and", Unary("not", has_returned), Expired())
    )
    is_excluded = Binary("and", Unary("not", is_first), Unary("not", has_returned))

    def expand_step(step: Step) -> tuple[Step, ...]:
        if step.index == branch.index:
            return (
                _build_start_mark(slice_),
                Read(NO_INDEX, _RETURNS, key, binding=_RETURNS, bookkeeping=True),
                If(NO_INDEX, is_excluded, (Fail(NO_INDEX, "no attempt has returned"),), note=""),
                substitute_operands(step, {Expired(): test}),
            )
        is_end = isinstance(step, Return) and not (step.abandoned or step.rejected or step.rollback)
        return (
            (end_mark, step) if is_end else (_remove_mark(step) if step.index in nested else step,)
        )

    steps = (*expand_steps(slice_.operation.steps, expand_step), end_mark)
    return _add_tables(slice_, steps, _STARTS, _RETURNS)


def _collect_abandoning_steps(operation: Operation, is_expired: bool) -> set[int]:
    flow = get_data_flow(operation)
    return collect_reached_steps(flow, {Expired(): is_expired}) - collect_reached_steps(
        flow, {Expired(): not is_expired}
    )


def _separate_abandonment(slice_: Slice, branch: If, is_expired: bool) -> Slice:
    """The path that gives up is an operation that owes its work, and the other path is a peer."""
    operation = slice_.operation
    nested = _collect_abandoning_steps(operation, is_expired)

    def decide_branch(value: bool) -> tuple[Step, ...]:
        def convert_step(step: Step) -> Step:
            if step.index == branch.index:
                return substitute_operands(step, {Expired(): Constant(value)})
            return _remove_mark(step) if step.index in nested else step

        return map_steps(operation.steps, convert_step)

    name = add_type_suffix(operation.name, "before it gives up")
    source = replace(operation, name=name, steps=decide_branch(not is_expired), requirements={})
    own_facts = (fact for fact in slice_.facts if fact.path[:2] == ("operations", operation.name))
    return replace(
        add_facts(slice_, (Fact(("operations", name, f.path[2]), f.value) for f in own_facts)),
        operation=replace(operation, steps=decide_branch(is_expired)),
        peers=tuple(sorted((*slice_.peers, source), key=lambda peer: peer.name)),
    )
