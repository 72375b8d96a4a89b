"""The slices in which a workflow returns at a `wait`.

The check of early inputs runs a peer to its return, so it misses an input that belongs between a
write of a workflow and its `wait`.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.lints.constructs.forms import WrittenForm, replace_steps
from retrycheck.model.constructs.workflows import WAITING_REASON
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Constant
from retrycheck.model.rewriting import NO_INDEX, expand_steps
from retrycheck.model.steps import Fail, If, Insert, Read, Return, Step, iter_steps
from retrycheck.slices.slices import Slice


def iter_waiting_forms(slice_: Slice) -> Iterator[WrittenForm]:
    can_be_early = slice_.operation.kind == "subscriber" or slice_.is_compensation
    if slice_.goal.property != "recoverability" or not can_be_early:
        return
    for table in (name for name, table in slice_.tables.items() if table.role == "signal"):
        peers = tuple(_return_at_wait(peer, table) for peer in slice_.peers)
        if peers != slice_.peers:
            yield WrittenForm(
                replace(slice_, peers=peers),
                f"Before the workflow waits for the {table.rpartition(' of ')[0]}, this may "
                "happen: {}. Send the signal without that test, and let the workflow decide.",
                ("early-input",),
            )


def _return_at_wait(operation: Operation, table: str) -> Operation:
    """Its earlier waits end at once."""
    statements = (step for step in iter_steps(operation.steps) if isinstance(step, Read | Insert))
    wait = next((step for step in statements if step.table == table and step.bookkeeping), None)
    if wait is None:
        return operation

    def expand_step(step: Step) -> tuple[Step, ...]:
        if step.index == wait.index:
            return If(NO_INDEX, Constant(True), (Return(NO_INDEX, "ok"),), note=""), step
        return () if isinstance(step, Fail) and step.reason.startswith(WAITING_REASON) else (step,)

    return replace_steps(operation, expand_steps(operation.steps, expand_step))
