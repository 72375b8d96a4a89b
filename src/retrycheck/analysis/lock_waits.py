"""The waits for a named lock that can last for ever."""

from collections.abc import Collection, Iterator

from retrycheck.analysis.call_graphs import map_callers
from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Call, Lock, Transaction, iter_steps
from retrycheck.schema.requirements import get_service_name


def waits_under_lock(operation: Operation) -> bool:
    """Tell whether a `lock` step can wait while its attempt holds a lock that does not expire."""
    return any(
        isinstance(step, Lock) and step.on_busy is None
        for outer in iter_steps(operation.steps)
        if isinstance(outer, Transaction) or (isinstance(outer, Lock) and outer.lifetime != "ttl")
        for step in iter_steps(outer.steps)
    )


def iter_relocked_names(operation: Operation) -> Iterator[str]:
    """Yield the name of each lock that `operation` takes within a lock of that name."""
    for outer in (step for step in iter_steps(operation.steps) if isinstance(step, Lock)):
        if any(isinstance(s, Lock) and s.name == outer.name for s in iter_steps(outer.steps)):
            yield outer.name


def iter_waits_for_callers(operations: Collection[Operation]) -> Iterator[tuple[str, str]]:
    """Yield each callee with an operation of its service that waits for it under a lock."""
    callers = map_callers(operations)
    for operation in operations:
        service, steps = get_service_name(operation.name), iter_steps(operation.steps)
        enclosed = (
            s for t in steps if isinstance(t, Transaction | Lock) for s in iter_steps(t.steps)
        )
        targets = {step.target for step in enclosed if isinstance(step, Call)}
        for name, names in callers.items():
            if get_service_name(name) == service and not targets.isdisjoint({name, *names}):
                yield name, operation.name
