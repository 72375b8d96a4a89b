"""The work that has taken effect when an attempt reaches a write, which is then a *late claim*.

After B has changed a cell that A read and uses, A reaches a write that would assign a
cell on which B relies, and no attempt of A's input has made those assignments yet. Earlier work of
A is stale by then, by case 1 or 2, A's input has done work on its target, and B has done work on
that target or on that of an *alternative*. The write may match, miss, conflict or abort, since none
of these takes the work back. The finding is an `unnoticed-miss` if the write has a `where`,
deletes, or inserts under a unique key, and else a `stale-read`. This work does not count:

- a write or an outbox publish in the transaction of that write;
- an `overwrite` call, and a write that uses no `row` and either copies a read or is to the table of
  that write, since later work replaces these;
- the only work before that write, if it is a `by_key` call without `values` or `retention` whose
  key has only literals and parts of that row's key, and no peer writes the table;
- work that is undone: a step that runs only if that write missed, conflicted or aborted
  `compensates` it, or has its target. Without that mark, `race_variants.py` withholds the proof.
"""

from collections.abc import Callable, Sequence

from retrycheck.analysis.footprints import compute_footprint
from retrycheck.analysis.nullability import collect_nullable_fields
from retrycheck.analysis.step_dependencies import StepDependencies
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Constant, InputField, RowColumn, iter_nodes
from retrycheck.model.steps import (
    Call,
    Delete,
    Insert,
    Publish,
    Step,
    Transaction,
    Write,
    iter_steps,
)
from retrycheck.relations.missed_writes import find_conditional_steps
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.providers import get_provider, list_working_steps
from retrycheck.semantics.properties.findings import Executable, get_step_target
from retrycheck.slices.slices import Slice
from retrycheck.slices.violations import ViolationCode


def map_unclaimed_work(
    slice_: Slice,
    operation: Operation,
    dependencies: StepDependencies,
    is_volatile: Callable[[int], bool],
) -> dict[int, tuple[Executable, ...]]:
    """Map the index of a write to the earlier work that rests on a read, and that stays done.

    `is_volatile` tells whether the step with an index uses a read that another input can outdate.
    """
    all_work = list_working_steps(slice_, operation)
    candidates = [
        step
        for step in all_work
        if any(map(is_volatile, dependencies.work_dependencies[step.index] | {step.index}))
        if not isinstance(step, Call) or get_provider(slice_, step).idempotency != "overwrite"
    ]
    unclaimed = {}
    for write in (step for step in iter_steps(operation.steps) if isinstance(step, Write)):
        transaction = dependencies.transactions.get(write.index)
        earlier = [
            step
            for step in candidates
            if step.index < write.index
            if not _commits_with(step, transaction, dependencies)
            if not _is_replaceable(step, write, is_volatile(step.index))
            if not _is_keyed_by_row(slice_, step, write, all_work)
        ]
        reactions = find_reactions(operation, write, transaction) if earlier else set()
        undoing = [step for step in all_work if step.index in reactions]
        if remaining := tuple(step for step in earlier if not _is_undone(step, undoing)):
            unclaimed[write.index] = remaining
    return unclaimed


def get_claim_violation(slice_: Slice, write: Write) -> ViolationCode:
    """Return the kind of a late claim by `write`, which that race has without a lock too."""
    is_guarded_insert = isinstance(write, Insert) and write.on_conflict != "update"
    can_miss = is_guarded_insert or isinstance(write, Delete) or write.where is not None
    is_append = isinstance(write, Insert) and not slice_.tables[write.table].unique
    return "unnoticed-miss" if can_miss and not is_append else "stale-read"


def _commits_with(
    step: Executable, transaction: Transaction | None, dependencies: StepDependencies
) -> bool:
    is_deferred = isinstance(step, Write) or (isinstance(step, Publish) and step.outbox is not None)
    return is_deferred and dependencies.transactions.get(step.index, step) is transaction


def _is_replaceable(step: Executable, write: Write, is_copy: bool) -> bool:
    """Tell whether `step` only sets cells: as a copy of a read, or in the table of `write`."""
    if not isinstance(step, Write) or (isinstance(step, Insert) and step.on_conflict != "update"):
        return False
    uses_row = any(isinstance(node, RowColumn) for node in iter_nodes(get_updates(step).values()))
    return not uses_row and (is_copy or step.table == write.table)


def _is_keyed_by_row(
    slice_: Slice, step: Executable, write: Write, all_work: Sequence[Executable]
) -> bool:
    """Tell whether `step` is the only work before `write`, and a repeat for each contender."""
    if not isinstance(step, Call) or step.calls_operation or not step.key or step.values:
        return False
    provider, nullable = get_provider(slice_, step), collect_nullable_fields(slice_.operation)
    has_row_key = all(
        part.value is not None
        if isinstance(part, Constant)
        else isinstance(part, InputField) and part in write.key and part.name not in nullable
        for part in step.key
    )
    is_alone = all(
        executable is step or executable.index >= write.index for executable in all_work
    ) and not any(write.table in compute_footprint(peer).written_tables for peer in slice_.peers)
    is_kept = provider.idempotency == "by_key" and provider.retention is None
    return has_row_key and is_alone and is_kept


def find_reactions(operation: Operation, write: Write, transaction: Transaction | None) -> set[int]:
    """Return the steps that run only if another input has made `write` miss, conflict or abort."""
    indexes = set[int]()
    if write.where is not None or isinstance(write, Insert | Delete):
        indexes = find_conditional_steps(operation.steps, write, is_matched=False)
    handlers: list[tuple[Step, ...] | None] = [write.on_error]
    can_fail = isinstance(write, Insert) and write.on_conflict == "fail"
    if transaction is not None:
        handlers.append(transaction.on_error)
        can_fail |= bool(indexes) or transaction.isolation in ("snapshot", "serializable")
    return indexes | {
        s.index for handler in handlers if handler and can_fail for s in iter_steps(handler)
    }


def _is_undone(work: Executable, undoing: Sequence[Executable]) -> bool:
    return any(
        work.index in step.compensates or get_step_target(step) == get_step_target(work)
        for step in undoing
    )
