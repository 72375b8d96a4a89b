"""The calls by which a subscriber passes its message on, and each callee as such a subscriber.

A copy of a callee starts with two further steps, which skip the messages that its caller filters.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import is_input_function
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.declarations import External, Operation
from retrycheck.model.expressions import Expression, InputField, Unary, join_conditions
from retrycheck.model.intent import OperationCounts
from retrycheck.model.rewriting import (
    NO_INDEX,
    map_count_expressions,
    renumber_steps,
    replace_operands,
    substitute_operands,
)
from retrycheck.model.steps import Call, If, Let, Return, Step, map_steps
from retrycheck.model.type_channels import FILTER_NOTE, remove_type_suffixes
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.edits import Edit
from retrycheck.schema.requirements import get_service_name

_GUARD_LENGTH = 2


class Forwarding(NamedTuple):
    """`caller` has no steps. `guard` skips the messages for which it does not make `call`.

    That call reaches its target through `adapters`.
    """

    caller: Operation
    call: Call
    guard: tuple[Step, ...]
    adapters: tuple[str, ...] = ()

    @property
    def route(self) -> tuple[str, ...]:
        return self.caller.name, *self.adapters, self.call.target

    @property
    def fields(self) -> dict[Expression, Expression]:
        return {InputField(name): value for name, value in self.call.values.items()}


def list_forwardings(
    profile: ServiceProfile | None, externals: Mapping[str, External]
) -> list[Forwarding]:
    if profile is None:
        return []
    return [
        Forwarding(replace(profile.service.operations[name], steps=()), call, guard)
        for names in profile.subscribers.values()
        for name in names
        for call, guard in _iter_forwarding_calls(profile, name, externals)
    ]


def skip_adapters(source: ModelIndex, forwarding: Forwarding) -> Forwarding:
    """Follow the call through each callee that always passes it on, and does nothing else."""
    while True:
        name = forwarding.call.target
        profile = source.profiles[get_service_name(name)]
        match list(_iter_forwarding_calls(profile, name, source.model.externals)):
            case [(inner, (Let(), _))] if inner.target not in forwarding.route:
                values = {
                    n: replace_operands(v, forwarding.fields) for n, v in inner.values.items()
                }
                call = replace(forwarding.call, target=inner.target, values=values)
                forwarding = forwarding._replace(call=call, adapters=(*forwarding.adapters, name))
            case _:
                return forwarding


def _iter_forwarding_calls(
    profile: ServiceProfile, name: str, externals: Mapping[str, External]
) -> Iterator[tuple[Call, tuple[Step, ...]]]:
    """Yield each call of an operation that is the only work on its paths, with its guard."""
    if not profile.footprints[name].callees:
        return
    # A `let` can name a field that the call passes on.
    flow = profile.get_normal_profile().get_data_flow(name)
    work = [step for step in flow.steps if can_do_work(step, externals)]
    for call in (step for step in work if isinstance(step, Call) and step.calls_operation):
        is_alone = not any(step is not call and flow.can_both_run(step, call) for step in work)
        if is_alone and all(map(is_input_function, call.values.values())):
            yield call, _create_guard(flow, call)


def _create_guard(flow: DataFlow, call: Call) -> tuple[Step, ...]:
    """A condition on a row or a result is omitted, so the copy gets more messages."""
    branches = (step for step in flow.list_dependencies(call) if isinstance(step, If))
    tests = [
        (branch, is_true)
        for branch in branches
        if is_input_function(branch.condition)
        for is_true in (False, True)
        if call.index not in collect_reached_steps(flow, {branch.condition: not is_true})
    ]
    if not tests:
        return (Let(NO_INDEX, ()),) * _GUARD_LENGTH
    if len(tests) == 1 and tests[0][0].note == FILTER_NOTE:
        return (tests[0][0],)
    parts = (b.condition if is_true else Unary("not", b.condition) for b, is_true in tests)
    ending = Return(NO_INDEX, "filtered", rejected=True)
    return (If(NO_INDEX, Unary("not", join_conditions(parts)), (ending,)),)


def convert_callee(name: str, callee: Operation, forwarding: Forwarding) -> Operation:
    """Of the requirements of `callee`, it keeps those whose key is passed on as it is."""
    requirements, fields = dict(forwarding.caller.requirements), forwarding.fields
    for kind, requirement in callee.requirements.items():
        key = [fields.get(InputField(each)) for each in requirement.key]
        names = tuple(part.name for part in key if isinstance(part, InputField))
        if len(names) == len(key):
            requirements[kind] = replace(requirement, key=names)
    steps = map_steps(callee.steps, lambda step: substitute_operands(step, fields))
    guard = map_steps(forwarding.guard, lambda step: replace(step, index=NO_INDEX))
    return replace(
        forwarding.caller,
        name=name,
        steps=renumber_steps((*guard, *steps))[0],
        requirements=requirements,
        opt_outs=callee.opt_outs,
    )


def convert_counts(counts: OperationCounts, forwarding: Forwarding) -> OperationCounts:
    fields = forwarding.fields
    counts = map_count_expressions(counts, lambda _, value: replace_operands(value, fields))
    shifted = (
        each if each.index is None else replace(each, index=each.index + _GUARD_LENGTH)
        for each in counts.counts
    )
    return OperationCounts(
        tuple(shifted),
        tuple(replace(key, index=key.index + _GUARD_LENGTH) for key in counts.effect_keys),
    )


def restore_step_index(edit: Edit) -> Edit:
    """Let `edit` name the step of a callee in place of that of its copy."""
    if edit.step is None or edit.step.operation == remove_type_suffixes(edit.step.operation):
        return edit
    return replace(edit, step=replace(edit.step, index=edit.step.index - _GUARD_LENGTH))
