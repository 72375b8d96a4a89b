"""Closes kinds of findings in a composed slice, whose findings all have one target."""

from collections.abc import Container

from msgspec.structs import replace

from retrycheck.model.expressions import Constant
from retrycheck.slices.slices import Slice

# An execution with several of these has the first.
COMPOSED_KINDS = ("broken-invariant", "unfinished-row", "never-completes")


def close_kinds(slice_: Slice, kinds: Container[str]) -> Slice:
    """Return a slice with the same executions, none of which is a violation of `kinds`."""
    composition = slice_.composition
    assert composition is not None
    table = slice_.tables[composition.table]
    if "broken-invariant" in kinds:
        table, composition = replace(table, invariant=()), replace(composition, before={})
    if "unfinished-row" in kinds and table.final_state:
        table = replace(table, final_state=(Constant(True),))
    if "never-completes" in kinds:
        composition = replace(composition, admits_stuck_inputs=True)
    tables = slice_.tables | {composition.table: table}
    return replace(slice_, tables=tables, composition=composition)


def has_open_kind(slice_: Slice, closed_kinds: Container[str]) -> bool:
    composition = slice_.composition
    assert composition is not None
    table = slice_.tables[composition.table]
    conditions = (table.invariant or composition.before, table.final_state, table.final_state)
    pairs = zip(COMPOSED_KINDS, conditions, strict=True)
    return any(items and kind not in closed_kinds for kind, items in pairs)
