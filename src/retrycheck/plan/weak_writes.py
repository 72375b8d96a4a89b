"""Writes that can take a row from the predicate lock of a serializable transaction."""

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Insert, Step, Transaction, Write, iter_steps


def list_serializable_steps(operation: Operation) -> list[Step]:
    return [
        inner
        for step in iter_steps(operation.steps)
        if isinstance(step, Transaction) and step.isolation == "serializable"
        for inner in iter_steps(step.steps)
    ]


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
