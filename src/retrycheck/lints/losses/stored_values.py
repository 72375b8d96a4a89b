"""Work that uses a value anew, although other work uses the copy of the first attempt."""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import DataFlow, Use, get_data_flow
from retrycheck.model.expressions import Binding
from retrycheck.model.steps import Call, Insert, Read, Step, Write, get_expressions, iter_steps
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.providers import get_provider, list_working_steps
from retrycheck.semantics.properties.findings import Executable, get_step_target
from retrycheck.slices.slices import Slice


def iter_bypassed_copies(slice_: Slice) -> Iterator[str]:
    """`mixed-values` covers a row that is not `bookkeeping`, as its insert is work."""
    operation = slice_.operation
    for insert in iter_steps(operation.steps):
        if not (isinstance(insert, Insert) and insert.bookkeeping and insert.values):
            continue
        if slice_.tables[insert.table].role:
            continue  # The patterns read the plain form of a history or an index.
        flow = get_data_flow(operation)
        if flow.collect_fields(insert.key).issuperset(operation.input.identity):
            for column in (name for name in insert.values if name not in get_updates(insert)):
                for step in _iter_bypassing_steps(slice_, flow, insert, column):
                    yield (
                        f"One step uses the first attempt's value from {insert.table}.{column}, "
                        f"and the step on {get_step_target(step)} uses its source, which can "
                        "change before a retry. Let that step use the stored value too."
                    )


def _iter_bypassing_steps(
    slice_: Slice, flow: DataFlow, insert: Insert, column: str
) -> Iterator[Executable]:
    uses = flow.collect_uses([insert.values[column]])
    sources = {_describe_source(slice_, flow, use) for use in uses} - {None}
    reads = (step for step in flow.steps if isinstance(step, Read) and step.table == insert.table)
    copies = {Use(read.index, column) for read in reads}
    work = [
        (step, flow.collect_uses((getattr(step, "values", {}) | get_updates(step)).values()))
        for step in (list_working_steps(slice_, slice_.operation) if sources else ())
    ]
    if any(used & copies for _, used in work):
        for step, used in work:
            has_source = any(_describe_source(slice_, flow, use) in sources for use in used)
            if has_source and not used & copies and not _follows_new_row(flow, step, insert):
                yield step


def _describe_source(slice_: Slice, flow: DataFlow, use: Use) -> tuple[object, ...] | None:
    """Return the query or the cell from which `use` comes, if its value can change."""
    step = flow.steps[use.step_index]
    if isinstance(step, Call) and get_provider(slice_, step).idempotency == "read_only":
        return step.target, use.member, *get_expressions(step)
    if isinstance(step, Read) and any(
        isinstance(write, Write) and write.table == step.table and use.member in get_updates(write)
        for operation in (slice_.operation, *slice_.peers)
        for write in iter_steps(operation.steps)
    ):
        return step.table, use.member, *step.key
    return None


def _follows_new_row(flow: DataFlow, step: Step, insert: Insert) -> bool:
    """Tell whether `step` runs only in the attempt whose `insert` stores the row."""
    conditions = flow.list_conditions(step)
    return (
        (insert.on_conflict == "fail" and flow.share_transaction(step, insert))
        or Binding(insert.binding or "") in flow.iter_nodes(conditions)
        or any(
            isinstance(read := flow.steps[use.step_index], Read) and read.table == insert.table
            for use in flow.collect_uses(conditions)
            if use.step_index < insert.index
        )
    )
