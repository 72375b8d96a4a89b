"""The bindings of `let` that a step can use on a path without that `let`, where they are `null`."""

from retrycheck.analysis.footprints import can_reach_end
from retrycheck.model.expressions import Binding, iter_nodes
from retrycheck.model.steps import (
    If,
    Let,
    Lock,
    Step,
    Transaction,
    get_blocks,
    get_expressions,
)
from retrycheck.schema.identity_memo import memoize_by_identity


@memoize_by_identity(256)
def collect_partial_bindings(steps: tuple[Step, ...]) -> frozenset[str]:
    """The result also has each alias of such a binding, and each used `as` of a write."""
    partial = set[str]()

    def visit_block(block: tuple[Step, ...], defined: frozenset[str]) -> frozenset[str]:
        for step in block:
            if isinstance(step, Let):
                defined = defined.union(name for name, _ in step.bindings)
            nodes = iter_nodes(get_expressions(step))
            partial.update(n.name for n in nodes if type(n) is Binding and n.name not in defined)
            for name, value in step.bindings if isinstance(step, Let) else ():
                if isinstance(value, Binding) and value.name in partial:
                    partial.add(name)
            blocks = get_blocks(step)
            if isinstance(step, Lock) and step.on_busy is None:
                blocks = blocks[:1]
            exits = [(each, visit_block(each, defined)) for each in blocks]
            continuing = [names for each, names in exits if can_reach_end(each)]
            if continuing and isinstance(step, If | Lock | Transaction):
                defined = frozenset.intersection(*continuing)
        return defined

    visit_block(steps, frozenset())
    return frozenset(partial)
