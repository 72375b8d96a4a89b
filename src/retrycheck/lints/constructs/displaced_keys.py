"""Keeps the primary key of an insert whose plain form has the key of a unique index.

Two inputs that conflict on the index would otherwise seem to insert the same row.
"""

from msgspec.structs import replace

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Insert, Step, map_steps
from retrycheck.slices.slices import Slice


def store_displaced_keys(plain: Slice, lowered: Slice) -> Slice:
    """Each field of such a key gets a column. A generated key stands for the input's identity."""
    flow, message = get_data_flow(lowered.operation), lowered.operation.input
    tables = dict(plain.tables)

    def store_key(step: Step) -> Step:
        original = flow.steps[step.index]
        if not (isinstance(step, Insert) and isinstance(original, Insert)):
            return step
        if step.key == original.key or step.on_conflict != "ignore":
            return step
        fields = sorted(flow.collect_fields(original.key) or message.identity)
        table = tables[step.table]
        columns = {f"<key {name}>": message.fields[name] for name in fields}
        tables[step.table] = replace(table, columns=table.columns | columns)
        return replace(step, values=step.values | {f"<key {n}>": InputField(n) for n in fields})

    steps = map_steps(plain.operation.steps, store_key)
    return replace(plain, operation=replace(plain.operation, steps=steps), tables=tables)
