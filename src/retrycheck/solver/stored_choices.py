"""The writes that store what an attempt has learned at a step, which later attempts then use."""

from collections import defaultdict

from retrycheck.model.expressions import Expired, get_binding_name, iter_nodes
from retrycheck.model.steps import (
    Call,
    If,
    Let,
    Lookup,
    Step,
    Write,
    get_blocks,
    get_expressions,
    list_bound_names,
)
from retrycheck.schema.identity_memo import memoize_by_identity


@memoize_by_identity(256)
def map_storing_writes(steps: tuple[Step, ...]) -> dict[int, set[int]]:
    """Map the index of each call and `expired()` to those of the writes that depend on its result.

    A write does through its expressions, an enclosing `if` or `on_timeout`, or a `let` within one.
    """
    writes = defaultdict[int, set[int]](set)
    sources_by_binding = defaultdict[str | None, set[int]](set)

    def visit_block(block: tuple[Step, ...], enclosing: set[int]) -> None:
        for step in block:
            nodes = list(iter_nodes(get_expressions(step)))
            sources = enclosing.union(*(sources_by_binding[get_binding_name(n)] for n in nodes))
            is_call = isinstance(step, Call | Lookup)
            if is_call or Expired() in nodes:
                sources.add(step.index)
            for source in sources if isinstance(step, Write) else ():
                writes[source].add(step.index)
            for name in list_bound_names(step) if is_call or isinstance(step, Let) else ():
                sources_by_binding[name] |= sources
            for inner in get_blocks(step):
                visit_block(inner, sources if is_call or isinstance(step, If) else enclosing)

    visit_block(steps, set())
    return dict(writes)
