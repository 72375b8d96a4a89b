"""Tests of a cell that only a provider's webhook changes, after the call that the test admits.

The model does not say which messages answer a call. A subscriber is taken for such a reply if the
call has sent the key of its row. The publishers of its topic do not matter: one in the model may
forward the webhook, and does not show that the topic has no other.
"""

from collections.abc import Iterator

from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Call
from retrycheck.plan.data_flows import is_marked_as_work
from retrycheck.plan.hazards.cell_accesses import Cell, can_share_row, get_assignments
from retrycheck.plan.hazards.chains import Chains, Stage, StageWrite
from retrycheck.plan.hazards.values import Hazard
from retrycheck.schema.requirements import get_service_name


def iter_provider_replies(chains: Chains, name: str) -> Iterator[Hazard]:
    relations = chains.relations
    profile = relations.profiles[get_service_name(name)]
    footprint = profile.footprints[name]
    tables = footprint.tested_tables - footprint.written_tables if footprint.externals else set()
    webhooks = {
        writer
        for table in tables
        for writer, _ in profile.table_writers.get(table, ())
        if profile.service.operations[writer].topic
    }
    if not webhooks:
        return
    first = chains.get_first_stage(name)
    for call in filter(is_marked_as_work, footprint.steps):
        if not isinstance(call, Call) or call.calls_operation:
            continue
        if relations.externals[call.target].idempotency not in ("none", "by_key"):
            continue
        for cell in sorted(first.preconditions.get_tests(call), key=repr):
            table = cell.table.partition(".")[2]
            if table not in tables or not _is_repeated_for_row(first, call, cell):
                continue
            writers = sorted({writer for writer, _ in profile.table_writers.get(table, ())})
            writes = [
                write
                for writer in writers
                for write in chains.list_writes(writer)
                if write.cell.column == cell.column and can_share_row(None, write.cell, cell)
            ]
            replies = (each for each in writes if each.stage.name in webhooks)
            if reply := next((r for r in replies if _is_reply(first, call, cell, r, writes)), None):
                reason = (
                    f"It tests {table} before its call of {call.target}, and only "
                    f"{reply.stage.name} changes that row, in an attempt of its own. "
                    "If its message belongs to the call, another input passes the same test until "
                    "then. Claim the row with a conditional write before the call, or give the "
                    "call the row's key. If the message is unrelated, `accept` this finding."
                )
                yield Hazard(name, "repeats_test", call.target, reason)


def _is_repeated_for_row(first: Stage, call: Call, cell: Cell) -> bool:
    """Tell whether two inputs can each make `call` with the key of `cell`, and none claims it."""
    fields = {part.name for part in cell.key if isinstance(part, InputField)}
    identity = first.analysis.operation.input.identity
    distinguishing = first.collect_origins(call.key) if call.key else identity
    return (
        bool(fields)
        and fields <= first.collect_origins((*call.key, *call.values.values()))
        and not fields.issuperset(distinguishing)
        and not fields.issuperset(identity)
        and not any(set(each.key) <= set(cell.key) for each in first.collect_claims(call))
    )


def _is_reply(
    first: Stage, call: Call, cell: Cell, write: StageWrite, writes: list[StageWrite]
) -> bool:
    """Tell whether `write` adds a value of `call`, or ends the tested state for good."""
    if write.is_increment and cell.column:
        value = get_assignments(write.step)[cell.column]
        fields = write.stage.analysis.flow.collect_fields([value])
        is_sibling = write.stage.analysis.operation.topic == first.analysis.operation.topic
        return (is_sibling and not write.has_test(write.cell)) or not fields.isdisjoint(call.values)
    condition = first.get_condition(call)
    return write.value is not None and all(
        each.value is not None and condition.can_fail_after(cell, each.value) for each in writes
    )
