"""Finds each new `read_only` external whose answer no step uses.

No check covers a call of it. A query without a use is likely to be a call with an effect.
"""

from collections.abc import Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import iter_nodes
from retrycheck.model.steps import Call, If, Let, get_expressions, iter_steps
from retrycheck.rollout.operations import get_used_binding
from retrycheck.rollout.releases import Releases


def iter_unused_queries(releases: Releases) -> Iterator[str]:
    """Yield the name of each such external, unless it replaces one that was unused too."""
    old, new = (
        {name for name, item in model.externals.items() if item.idempotency == "read_only"}
        for model in (releases.old, releases.new)
    )
    added = new - releases.old.externals.keys()
    removed = old - releases.new.externals.keys()
    used, unused = set[str](), set[str]()
    for before, after in releases.changed_operations.values() if added else ():
        uses = _map_answer_uses(after)
        used.update(name for name in added if uses.get(name))
        names = sorted(name for name in added if uses.get(name) is False)
        old_uses = _map_answer_uses(before)
        unused.update(names[sum(old_uses.get(name) is False for name in removed) :])
    yield from sorted(unused - used)


def _map_answer_uses(operation: Operation | None) -> dict[str, bool]:
    """Tell for each target of a call whether its answer reaches a step other than a `let`."""
    steps = list(iter_steps(operation.steps)) if operation else []
    used, uses = set[str | None](), dict[str, bool]()
    for step in reversed(steps):
        if isinstance(step, Let):
            for name, value in reversed(step.bindings):
                used.update(map(get_used_binding, iter_nodes([value] * (name in used))))
        elif not isinstance(step, If) or step.then_steps or step.else_steps:
            used.update(map(get_used_binding, iter_nodes(get_expressions(step))))
        if isinstance(step, Call):
            is_used = step.binding is not None and step.binding in used
            uses[step.target] = uses.get(step.target, False) or is_used
    return uses
