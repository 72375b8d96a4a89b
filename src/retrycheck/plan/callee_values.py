"""Which values of a callee's result two different requests can share."""

from collections.abc import Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import BindingMember, Constant, Expression, InputField
from retrycheck.model.steps import Read, Return
from retrycheck.plan.data_flows import DataFlow
from retrycheck.plan.key_patterns import KeyAnalysis, has_call_result


def iter_shared_values(operation: Operation, flow: DataFlow, keys: KeyAnalysis) -> Iterator[str]:
    """Yield each name under which `operation` can return a literal, a field or a stored value.

    Exempt are a field that no two requests share, and a generated value in the request's own row.
    """
    message = operation.input

    def is_shared(node: Expression) -> bool:
        if isinstance(node, InputField):
            return message.identity != (node.name,) and message.fields[node.name].kind != "unique"
        if not isinstance(node, BindingMember):
            return isinstance(node, Constant) and node.value is not None
        steps = (flow.steps[use.step_index] for use in flow.collect_uses([node]))
        reads = [step for step in steps if isinstance(step, Read)]
        (origins,) = keys.describe_key(operation, [node])
        return bool(reads) and not (
            all(flow.collect_fields(read.key) >= set(message.identity) for read in reads)
            and all(o.kind == "fresh" or has_call_result((frozenset([o]),)) for o in origins)
        )

    for step in flow.steps:
        for name, value in step.values.items() if isinstance(step, Return) else ():
            if any(map(is_shared, flow.iter_nodes([value]))):
                yield name
