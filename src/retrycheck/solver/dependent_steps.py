"""The steps whose effects show what an attempt has learned at an earlier step."""

from collections import defaultdict

from retrycheck.model.expressions import Expired, get_binding_name, iter_nodes
from retrycheck.model.steps import (
    Call,
    If,
    Let,
    Lookup,
    Step,
    get_blocks,
    get_expressions,
    list_bound_names,
)
from retrycheck.schema.identity_memo import memoize_by_identity


@memoize_by_identity(256)
def map_dependent_steps(steps: tuple[Step, ...]) -> dict[int, set[int]]:
    """Map the index of each call and `expired()` to those of the steps that depend on its result.

    A step does through its expressions, an enclosing `if` or `on_timeout`, or a `let` within one.
    """
    dependents = defaultdict[int, set[int]](set)
    sources_by_binding = defaultdict[str | None, set[int]](set)

    def visit_block(block: tuple[Step, ...], enclosing: set[int]) -> None:
        for step in block:
            nodes = list(iter_nodes(get_expressions(step)))
            sources = enclosing.union(*(sources_by_binding[get_binding_name(n)] for n in nodes))
            is_call = isinstance(step, Call | Lookup)
            if Expired() in nodes:
                sources.add(step.index)
            for source in sources:
                dependents[source].add(step.index)
            if is_call:
                sources.add(step.index)
            for name in list_bound_names(step) if is_call or isinstance(step, Let) else ():
                sources_by_binding[name] |= sources
            for inner in get_blocks(step):
                visit_block(inner, sources if is_call or isinstance(step, If) else enclosing)

    visit_block(steps, set())
    return dict(dependents)
