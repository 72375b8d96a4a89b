"""The slice in which an insert writes its row before the entries of its unique indexes.

The lowering inserts the entries first. The loser of a race then conflicts on an entry, and never
reaches the row that it has read, where the race monitor would see a late claim.
"""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from retrycheck.lints.constructs.forms import WrittenForm, replace_steps
from retrycheck.model.declarations import Table
from retrycheck.model.expressions import Binding
from retrycheck.model.rewriting import NO_INDEX, map_blocks
from retrycheck.model.steps import Delete, If, Insert, Step, iter_steps, map_steps
from retrycheck.slices.slices import Slice


def iter_row_first_forms(slice_: Slice) -> Iterator[WrittenForm]:
    """An insert that conflicts only on an entry fails in this form, whatever its options."""
    operations, tables = (slice_.operation, *slice_.peers), slice_.tables
    inserts = (step for step in iter_steps(slice_.operation.steps) if isinstance(step, Insert))
    if slice_.goal.property == "race_freedom" and any(_is_entry(s, tables) for s in inserts):
        operation, *peers = (replace_steps(o, _move_entries(o.steps, tables)) for o in operations)
        yield WrittenForm(
            replace(slice_, operation=operation, peers=tuple(peers)),
            "This may happen: {}. To see the execution and its fix, remove `unique_indexes`.",
            ("unnoticed-miss", "stale-read"),
        )


def _is_entry(step: Step, tables: Mapping[str, Table]) -> bool:
    return isinstance(step, Insert | Delete) and tables[step.table].role == "index"


def _move_entries(block: tuple[Step, ...], tables: Mapping[str, Table]) -> tuple[Step, ...]:
    def require_entry(step: Step) -> Step:
        return replace(step, on_conflict="fail", binding=None) if isinstance(step, Insert) else step

    result, entries = list[Step](), list[Step]()
    for step in block:
        is_generated = isinstance(step, If) and step.is_transparent
        inner = list(iter_steps((step,))) if is_generated else [step]
        writes = [each for each in inner if isinstance(each, Insert | Delete)]
        if writes and all(_is_entry(write, tables) for write in writes):
            entries += map_steps((step,), require_entry) if isinstance(writes[0], Insert) else ()
        elif entries and writes and isinstance(row := writes[0], Insert):
            if row.on_conflict == "ignore":
                binding = row.binding or f"<insert {row.index}>"
                row = replace(row, binding=binding)
                entries = [If(NO_INDEX, Binding(binding), tuple(entries), note="")]
            result += (row, *entries)
            entries = []
        else:
            result.append(map_blocks(step, lambda steps: _move_entries(steps, tables)))
    return tuple(result)
