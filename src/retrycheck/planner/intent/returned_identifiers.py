"""Lets a root name a `fresh()` value, by making that the result of a call."""

from collections.abc import Container

from msgspec.structs import replace

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import BindingMember, Expression, Fresh, iter_nodes
from retrycheck.model.rewriting import expand_steps, substitute_operands
from retrycheck.model.steps import Call, Step, get_expressions
from retrycheck.slices.slices import GENERATOR


def call_generator(operation: Operation, sites: Container[tuple[str, int]]) -> Operation:
    """`sites` has pairs of an operation and a site. Each new call has the index of its step."""

    def expand_step(step: Step) -> tuple[Step, ...]:
        results: dict[Expression, BindingMember] = {
            node: BindingMember(f"{GENERATOR} {node.site}", "value")
            for node in iter_nodes(get_expressions(step))
            if isinstance(node, Fresh) and (operation.name, node.site) in sites
        }
        calls = (Call(step.index, GENERATOR, binding=item.binding) for item in results.values())
        return (*calls, substitute_operands(step, dict(results))) if results else (step,)

    return replace(operation, steps=expand_steps(operation.steps, expand_step))
