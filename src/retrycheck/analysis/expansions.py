"""The size of expressions with their bindings expanded, which a product makes exponential."""

from collections import defaultdict

from msgspec.structs import replace

from retrycheck.analysis.preconditions import MAX_NODE_COUNT
from retrycheck.model.declarations import Operation, Service
from retrycheck.model.expressions import (
    Binary,
    Binding,
    Constant,
    Expression,
    iter_nodes,
    iter_subexpressions,
)
from retrycheck.model.steps import Let, Step, Write, get_expressions, iter_steps, map_steps
from retrycheck.schema.identity_memo import memoize_by_identity


def count_largest_expansion(steps: tuple[Step, ...]) -> int:
    """The Boolean of a write expands to its `where`. Each binding is defined before its uses."""
    sizes, largest_size = defaultdict[str, int](lambda: 1), 0

    def count_nodes(expression: Expression) -> int:
        nodes = iter_subexpressions(expression)
        return sum(sizes[node.name] if type(node) is Binding else 1 for node in nodes)

    for step in steps:
        if isinstance(step, Let):
            for name, value in step.bindings:
                sizes[name] = max(sizes[name], count_nodes(value))
            continue
        largest_size = max((largest_size, *map(count_nodes, get_expressions(step))))
        if isinstance(step, Write) and step.binding and step.where:
            sizes[step.binding] = max(sizes[step.binding], 1 + count_nodes(step.where))
    return largest_size


@memoize_by_identity(64)
def map_short_products(steps: tuple[Step, ...]) -> dict[str, Expression]:
    """Return a small expression for each binding of a doubling, if the real ones are too large.

    It has the operand and the sign of the product, and differs for each factor. Its value is not
    that of the product, so only a comparison of patterns may use it.
    """
    operands: dict[Expression, Expression] = {}
    products: dict[str, Expression] = {}
    for step in iter_steps(steps):
        for name, value in step.bindings if isinstance(step, Let) else ():
            factor, separator, _ = name.partition(" * ")
            if separator and factor.isdigit() and isinstance(value, Binary):
                half = next(node for node in iter_nodes([value]) if not isinstance(node, Binary))
                is_first = factor in ("2", "3")
                operands[Binding(name)] = operand = half if is_first else operands.get(half, half)
                mark = Binary("-", Constant(int(factor)), Constant(int(factor)))
                products[name] = Binary("+", Binary("+", operand, operand), mark)
    is_large = products and count_largest_expansion(tuple(iter_steps(steps))) > MAX_NODE_COUNT
    return products if is_large else {}


def shorten_products(service: Service) -> Service:
    """Return `service` itself if `map_short_products` changes none of its operations."""
    operations = {name: _shorten_bindings(each) for name, each in service.operations.items()}
    is_unchanged = all(each is service.operations[name] for name, each in operations.items())
    return service if is_unchanged else replace(service, operations=operations)


def _shorten_bindings(operation: Operation) -> Operation:
    if not (products := map_short_products(operation.steps)):
        return operation

    def convert_step(step: Step) -> Step:
        if not isinstance(step, Let):
            return step
        return replace(step, bindings=tuple((n, products.get(n, v)) for n, v in step.bindings))

    return replace(operation, steps=map_steps(operation.steps, convert_step))
