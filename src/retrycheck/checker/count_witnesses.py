"""Searches a composed slice for the lists of roots with which single counts reach a condition."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.declarations import FieldType
from retrycheck.model.expressions import Constant, Expression, RowColumn, Unary
from retrycheck.model.intent import Count
from retrycheck.model.steps import (
    Call,
    Publish,
    Step,
    Write,
    get_step_target,
    iter_steps,
    map_steps,
)
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.slices import Slice, edit_composition


class CountSite(NamedTuple):
    """One count of a step, or with no `step_index` of the operation itself."""

    operation: str
    step_index: int | None
    counted: Count
    description: str

    @property
    def witness(self) -> RowColumn:
        """The counter of this site alone, which no model can name."""
        return RowColumn(f"{self.counted.counter} at {self.operation} {self.step_index}")


def iter_count_sites(slice_: Slice) -> Iterator[CountSite]:
    assert slice_.composition is not None
    for operation in list_operations(slice_):
        name = operation.name
        for count in slice_.composition.start_counts.get(name, ()):
            yield CountSite(name, None, count, f"the start of {name}")
        for step in iter_steps(operation.steps):
            for count in getattr(step, "counts", ()):
                description = f"the step on {get_step_target(step)} in {name}"
                yield CountSite(name, step.index, count, description)


def create_witness_slice(
    slice_: Slice, sites: Iterable[CountSite], witness: Expression, is_final: bool
) -> Slice:
    """Return a slice whose only violation is a row that meets `witness`, in the end if `is_final`.

    Each of `sites` adds 1 to its own counter whenever it counts.
    """
    composition, sites = slice_.composition, list(dict.fromkeys(sites))
    assert composition is not None

    def add_counts(name: str, index: int | None, counts: Sequence[Count]) -> tuple[Count, ...]:
        own = (site for site in sites if (site.operation, site.step_index) == (name, index))
        added = (replace(s.counted, counter=s.witness.name, amount=Constant(1)) for s in own)
        return (*counts, *added)

    def convert_steps(name: str, steps: tuple[Step, ...]) -> tuple[Step, ...]:
        def convert_step(step: Step) -> Step:
            if not isinstance(step, Write | Publish | Call):
                return step
            return replace(step, counts=add_counts(name, step.index, step.counts))

        return map_steps(steps, convert_step)

    first, *peers = (
        replace(item, steps=convert_steps(item.name, item.steps))
        for item in list_operations(slice_)
    )
    counters, conditions = slice_.tables[composition.table], (Unary("not", witness),)
    counters = replace(
        counters,
        columns=counters.columns | {site.witness.name: FieldType("int") for site in sites},
        invariant=() if is_final else conditions,
        final_state=conditions if is_final else (),
    )
    tables = slice_.tables | {composition.table: counters}
    return edit_composition(
        replace(slice_, operation=first, peers=tuple(peers), tables=tables),
        start_counts={n: add_counts(n, None, own) for n, own in composition.start_counts.items()},
        before={},
        admits_stuck_inputs=True,
        reports_marks=False,
    )
