"""Writes that can take a row from the predicate lock of a serializable transaction."""

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Insert, PrefixRead, Read, Step, Transaction, Write, iter_steps


def list_serializable_steps(operation: Operation) -> list[Step]:
    return [
        inner
        for step in iter_steps(operation.steps)
        if isinstance(step, Transaction) and step.isolation == "serializable"
        for inner in iter_steps(step.steps)
    ]


def collect_skew_tables(first: Operation, second: Operation) -> set[str]:
    """Return the tables of a write skew: each serializable side reads one that the other writes."""
    steps = list_serializable_steps(first), list_serializable_steps(second)
    forward, backward = (
        {s.table for s in reads if isinstance(s, Read | PrefixRead)}
        & {s.table for s in writes if isinstance(s, Write)}
        for reads, writes in (steps, steps[::-1])
    )
    return forward | backward if forward and backward else set()


def list_weak_writes(operation: Operation) -> list[Write]:
    """Return the writes below `serializable` that can replace an existing version of a row."""
    serializable_indexes = {step.index for step in list_serializable_steps(operation)}
    return [
        step
        for step in iter_steps(operation.steps)
        if isinstance(step, Write)
        and step.index not in serializable_indexes
        and (not isinstance(step, Insert) or step.on_conflict == "update")
    ]
