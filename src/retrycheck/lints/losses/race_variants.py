"""Variants of a slice without a step or a mark by which the monitor of races excuses work.

- Later work counts as noticing a miss if the branch of that miss has any exit. The variant lacks
  the exits that the row does not decide.
- Any step of that branch counts as undoing earlier work on its target. In the variant, only one
  with `compensates` does, and the delete of an inserted row.
- A write with `bookkeeping` is not monitored. The variant monitors one that computes a value for
  work.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.analysis.data_flows import DataFlow, get_data_flow
from retrycheck.analysis.footprints import can_reach_end
from retrycheck.model.expressions import Binary, Binding
from retrycheck.model.steps import (
    Delete,
    Fail,
    If,
    Insert,
    Let,
    Return,
    Step,
    Write,
    get_blocks,
    get_expressions,
    get_step_target,
    map_steps,
)
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.providers import list_working_steps
from retrycheck.semantics.races.claims import find_reactions
from retrycheck.slices.slices import Slice


def iter_race_variants(slice_: Slice) -> Iterator[tuple[Slice, str]]:
    """Yield each variant, and a reason that has `{}` for the text of its violation."""
    if slice_.goal.property != "race_freedom":
        return
    flow = get_data_flow(slice_.operation)
    if exits := {step.index for step in _iter_unrelated_exits(flow)}:
        steps = map_steps(flow.top_steps, lambda s: Let(s.index, ()) if s.index in exits else s)
        yield (
            replace(slice_, operation=replace(slice_.operation, steps=steps)),
            "The branch for a write that misses ends the attempt only in some cases. In the "
            "others, this may happen: {}. End every path of that branch, unless the row shows "
            "that this input has won.",
        )
    if reactions := set(_iter_unmarked_reactions(slice_, flow)):
        yield (
            _set_bookkeeping(slice_, reactions, True),
            "After a write has missed, a step has the target of earlier work. Unless it undoes "
            "that work, this may happen: {}. If it does, mark it with `compensates`.",
        )
    if counters := {step.index for step in _iter_exempt_counters(slice_, flow)}:
        yield (
            _set_bookkeeping(slice_, counters, False),
            "Work uses a value that a `bookkeeping` write computes, and this may happen: {}. "
            "Remove that mark to see the execution.",
        )


def _set_bookkeeping(slice_: Slice, indexes: set[int], value: bool) -> Slice:
    steps = map_steps(
        slice_.operation.steps, lambda s: replace(s, bookkeeping=value) if s.index in indexes else s
    )
    return replace(slice_, operation=replace(slice_.operation, steps=steps))


def _iter_unmarked_reactions(slice_: Slice, flow: DataFlow) -> Iterator[int]:
    work = list_working_steps(slice_, slice_.operation)
    for write in (step for step in flow.steps if isinstance(step, Write)):
        earlier = [step for step in work if step.index < write.index]
        rows = {(step.table, step.key) for step in earlier if isinstance(step, Insert)}
        targets = set(map(get_step_target, earlier)) - {write.table}
        later = [s for s in work if s.index > write.index and get_step_target(s) in targets]
        later = [s for s in later if not (isinstance(s, Delete) and (s.table, s.key) in rows)]
        if unmarked := {step.index for step in later if not step.compensates}:
            transaction = flow.get_transaction(write)
            yield from unmarked & find_reactions(slice_.operation, write, transaction)


def _iter_unrelated_exits(flow: DataFlow) -> Iterator[Step]:
    writes = [step for step in flow.steps if isinstance(step, Write) and step.binding]
    for branch in (step for step in flow.steps if isinstance(step, If)):
        nodes = flow.branch_expressions[branch.index]
        for write in (each for each in writes if Binding(each.binding or "") in nodes):
            earlier = flow.steps[: write.index]
            if any(get_step_target(step) == write.table for step in earlier):
                for block in filter(can_reach_end, get_blocks(branch)):
                    yield from _iter_exits(flow, block, write)


def _iter_exits(flow: DataFlow, block: tuple[Step, ...], write: Write) -> Iterator[Step]:
    """Yield the exits of `block`, except those behind a statement on the table of `write`."""
    for step in block:
        sources = [step]
        if isinstance(step, If):
            nodes = flow.branch_expressions[step.index]
            sources = [flow.steps[use.step_index] for use in flow.collect_uses([step.condition])]
            sources += (s for s in flow.steps if Binding(getattr(s, "binding", "") or "") in nodes)
        if isinstance(step, Return | Fail):
            yield step
        elif write.table not in map(get_step_target, sources):
            for inner in get_blocks(step):
                if isinstance(step, If) or not (inner and isinstance(inner[0], Fail)):
                    yield from _iter_exits(flow, inner, write)


def _iter_exempt_counters(slice_: Slice, flow: DataFlow) -> Iterator[Write]:
    marked = [step for step in flow.steps if isinstance(step, Write) and step.bookkeeping]
    work = list_working_steps(slice_, slice_.operation) if marked else []
    uses = flow.collect_uses(value for step in work for value in get_expressions(step))
    cells = {(get_step_target(flow.steps[use.step_index]), use.member) for use in uses}
    for write in marked:
        for column, value in get_updates(write).items():
            if (write.table, column) in cells and isinstance(flow.resolve_binding(value), Binary):
                yield write
