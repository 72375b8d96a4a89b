"""Expressions that are too large for the normal form and the preconditions that lints read."""

from collections import defaultdict
from collections.abc import Iterator

from retrycheck.analysis.preconditions import MAX_NODE_COUNT
from retrycheck.model.expressions import Binding, Expression, iter_subexpressions
from retrycheck.model.steps import Let, Step, Write, get_expressions
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_large_expressions(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    steps = profile.footprints[name].steps
    if _count_largest_expansion(steps) > MAX_NODE_COUNT:
        reason = (
            f"With its bindings expanded, one of its expressions has over {MAX_NODE_COUNT} "
            "operands and operators, which the analysis of hazards does not follow. Test its "
            "parts in separate `if` steps."
        )
        yield Hazard(name, "is_analyzed", name, reason, cause="limit")


def _count_largest_expansion(steps: tuple[Step, ...]) -> int:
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
