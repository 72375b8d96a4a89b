"""The locks for which a step can wait, and those that its attempt holds meanwhile."""

from collections.abc import Iterator

from retrycheck.model.steps import (
    Call,
    Insert,
    Lock,
    Read,
    Step,
    TableStatement,
    Transaction,
    Write,
    get_blocks,
    iter_steps,
)
from retrycheck.schema.identity_memo import memoize_by_identity


def describe_lock(step: Step) -> str | None:
    """Name the lock for which `step` can wait, and which its attempt then holds."""
    if isinstance(step, Lock):
        return f"the lock {step.name}"
    if isinstance(step, Write) or (isinstance(step, Read) and step.for_update):
        return f"a row of {step.table}"
    return None


def describe_lease(step: Lock) -> str:
    return f"the lease of {step.name}"


def needs_lock(step: Step, description: str) -> bool:
    """A step that waits for a lease gets it in the end, and one with `on_busy` never does."""
    return describe_lock(step) == description or (
        isinstance(step, Lock) and step.on_busy is not None and describe_lease(step) == description
    )


def iter_held_locks(
    steps: tuple[Step, ...], locks: tuple[Step, ...] = (), row_locks: list[Step] | None = None
) -> Iterator[tuple[Step, tuple[Step, ...]]]:
    """Yield each step with the steps whose locks can be held before it, unless they expire."""
    for step in steps:
        yield step, (*locks, *(row_locks or ()))
        if row_locks is not None and not isinstance(step, Lock) and describe_lock(step):
            row_locks.append(step)
        for position, block in enumerate(get_blocks(step)):
            if position == 0 and isinstance(step, Transaction):
                yield from iter_held_locks(block, locks, [])
            elif position == 0 and isinstance(step, Lock) and step.lifetime != "ttl":
                yield from iter_held_locks(block, (*locks, step), row_locks)
            else:
                yield from iter_held_locks(block, locks, row_locks)


@memoize_by_identity(256)
def map_first_row_locks(steps: tuple[Step, ...]) -> dict[int, int]:
    """Map a statement to an earlier one of its transaction that has the same key expressions,
    precedes it on every path, and locks the row if that exists. Both are step indexes.
    """
    first_locks: dict[int, int] = {}

    def visit_block(block: tuple[Step, ...], held: dict[object, int]) -> None:
        for step in block:
            if isinstance(step, TableStatement):
                if (row := (step.table, step.key)) in held:
                    first_locks[step.index] = held[row]
                elif _locks_existing_row(step):
                    held[row] = step.index
            for inner in get_blocks(step):
                visit_block(inner, dict(held))

    for transaction in (step for step in iter_steps(steps) if isinstance(step, Transaction)):
        if all(getattr(each, "on_error", None) is None for each in iter_steps(transaction.steps)):
            visit_block(transaction.steps, {})
    return first_locks


def _locks_existing_row(step: TableStatement) -> bool:
    if isinstance(step, Insert):
        return step.on_conflict == "update"
    return step.for_update and not step.lagging if isinstance(step, Read) else step.where is None


def list_locked_calls(steps: tuple[Step, ...]) -> list[tuple[Call, str]]:
    """Return each call of an operation with each lock that the caller can hold."""
    leased_calls = [
        (step, describe_lease(lock))
        for lock in iter_steps(steps)
        if isinstance(lock, Lock) and lock.lifetime == "ttl"
        for step in iter_steps(lock.steps)
        if isinstance(step, Call) and step.calls_operation
    ]
    return leased_calls + [
        (step, lock)
        for step, holders in iter_held_locks(steps)
        if isinstance(step, Call) and step.calls_operation
        for lock in dict.fromkeys(filter(None, map(describe_lock, holders)))
    ]


def map_waits(steps: tuple[Step, ...]) -> dict[str | None, set[tuple[str, bool]]]:
    """Return what a step can wait for while each lock is held, and under `None` at any time.

    That is a lock, or with the flag set a callee.
    """
    waits: dict[str | None, set[tuple[str, bool]]] = {None: set()}
    for step, holders in iter_held_locks(steps):
        if isinstance(step, Call) and step.calls_operation:
            awaited = step.target, True
        elif (lock := describe_lock(step)) and getattr(step, "on_busy", None) is None:
            awaited = lock, False
        else:
            continue
        for held in (None, *map(describe_lock, holders)):
            waits.setdefault(held, set()).add(awaited)
    return waits
