"""Lets a root name a `fresh()` value, by making that the result of a call, once it is exposed."""

from collections.abc import Collection, Container, Iterator, Mapping

from msgspec.structs import replace

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.model.declarations import External, Operation
from retrycheck.model.expressions import (
    BindingMember,
    Expression,
    Fresh,
    get_binding_name,
    iter_nodes,
)
from retrycheck.model.rewriting import expand_steps, substitute_operands
from retrycheck.model.steps import (
    Call,
    Lookup,
    Publish,
    Return,
    Step,
    Transaction,
    Write,
    get_expressions,
    iter_steps,
    list_bound_names,
)
from retrycheck.planner.intent.views import RunView
from retrycheck.slices.slices import GENERATED_MEMBER, GENERATOR, INTERNAL_TARGETS, UnexposedValue


def call_generator(operation: Operation, sites: Container[tuple[str, int]]) -> Operation:
    """`sites` has pairs of an operation and a site. Each new call has the index of its step."""

    def expand_step(step: Step) -> tuple[Step, ...]:
        results: dict[Expression, BindingMember] = {
            node: BindingMember(_name_binding(node.site), GENERATED_MEMBER)
            for node in iter_nodes(get_expressions(step))
            if isinstance(node, Fresh) and (operation.name, node.site) in sites
        }
        calls = (Call(step.index, GENERATOR, binding=item.binding) for item in results.values())
        return (*calls, substitute_operands(step, dict(results))) if results else (step,)

    return replace(operation, steps=expand_steps(operation.steps, expand_step))


def iter_unexposed_values(
    view: RunView, operations: Mapping[str, Operation], sites: Collection[tuple[str, int]]
) -> Iterator[UnexposedValue]:
    """`operations` are cut and call the generator. A step that the cut omits can expose a value."""
    for name, site in sorted(sites):
        flow, externals = (
            view.get_profile(name).get_data_flow(name),
            view.get_plan(name).context.externals,
        )
        indexes = set(_iter_unexposed_steps(flow, site, externals))
        for position, step in enumerate(iter_steps(operations[name].steps)):
            is_internal = isinstance(step, Call) and step.target in INTERNAL_TARGETS
            if step.index in indexes and not is_internal:
                indexes.remove(step.index)
                yield UnexposedValue(name, position, _name_binding(site))


def _name_binding(site: int) -> str:
    return f"{GENERATOR} {site}"


def _iter_unexposed_steps(
    flow: DataFlow, site: int, externals: Mapping[str, External]
) -> Iterator[int]:
    """Yield the index of each effect before which no path stores, sends or returns the value.

    A call with `retry` can be sent a second time, when it has already exposed the value. But if its
    external keeps the key for good, a call that is no replay shows that each earlier one was lost.
    """
    exposures = [
        step
        for step in flow.steps
        if isinstance(step, Write | Publish | Call | Lookup | Return)
        if Fresh(site) in flow.iter_nodes(get_expressions(step))
    ]
    transactions = [step for step in flow.steps if isinstance(step, Transaction)]
    nested = {each.index for step in transactions for each in iter_steps(step.steps)}
    for step in flow.steps:
        is_keyed = _has_permanent_key(step, externals)
        if isinstance(step, Transaction):
            members = list(iter_steps(step.steps))
            # A later send can have read the value from an uncommitted row.
            first = min((each.index for each in members if each in exposures), default=None)
            sent = (e for e in members if first is not None and e.index >= first)
            is_effect = not any(map(_is_direct_send, sent))
        elif _is_direct_send(step):
            is_effect = is_keyed or not getattr(step, "retry", False)
        else:
            is_effect = isinstance(step, Write | Publish) and step.index not in nested
        earlier = (
            each
            for each in exposures
            if each.index < step.index and not (is_keyed and _is_same_call(flow, each, step))
        )
        if is_effect and not any(flow.can_both_run(each, step) for each in earlier):
            yield step.index


def _has_permanent_key(step: Step, externals: Mapping[str, External]) -> bool:
    if not isinstance(step, Call) or not step.key or step.calls_operation:
        return False
    external = externals[step.target]
    return external.idempotency == "by_key" and external.retention is None


def _is_same_call(flow: DataFlow, first: Step, second: Step) -> bool:
    """Both have one target and one key, whose names have a single definition."""
    if not (isinstance(first, Call) and isinstance(second, Call)):
        return False
    names = [name for step in flow.steps for name in list_bound_names(step)]
    is_fixed = all(names.count(get_binding_name(n) or "") <= 1 for n in flow.iter_nodes(first.key))
    return is_fixed and (first.target, first.key) == (second.target, second.key)


def _is_direct_send(step: Step) -> bool:
    return isinstance(step, Call | Lookup) or (isinstance(step, Publish) and step.outbox is None)
