"""The tables in which each retry of an input can insert a row under another key."""

from retrycheck.analysis.key_patterns import KeyAnalysis, Origin, parse_result_origin
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Fresh
from retrycheck.model.steps import Call, Insert, iter_steps
from retrycheck.semantics.bounds.counters import is_fixed
from retrycheck.slices.slices import Slice


def collect_recreated_tables(slice_: Slice) -> frozenset[str]:
    """Return those whose key an operation generates, computes or gets from a call."""
    tables = set[str]()
    for operation in (slice_.operation, *slice_.peers):
        analysis = KeyAnalysis([operation], slice_.tables)
        for step in (s for s in iter_steps(operation.steps) if isinstance(s, Insert)):
            origins = set[Origin]().union(*analysis.describe_key(operation, step.key))
            if any(_can_vary(slice_, operation, origin) for origin in origins):
                tables.add(step.table)
    return frozenset(tables)


def has_unreachable_rows(slice_: Slice, table: str) -> bool:
    """Tell whether every step on `table` is an insert that can meet no earlier row."""
    operations = (slice_.operation, *slice_.peers)
    steps = (step for operation in operations for step in iter_steps(operation.steps))
    return all(each.poll is None or each.poll.table != table for each in operations) and all(
        isinstance(step, Insert)
        and (not slice_.tables[table].unique or any(isinstance(p, Fresh) for p in step.key))
        for step in steps
        if getattr(step, "table", None) == table
    )


def _can_vary(slice_: Slice, operation: Operation, origin: Origin) -> bool:
    if (result := parse_result_origin(origin)) is None:
        return origin.kind in ("fresh", "computed")
    external = slice_.externals.get(result[0])
    calls = (
        s for s in iter_steps(operation.steps) if isinstance(s, Call) and s.target == result[0]
    )
    is_stored = external is not None and external.idempotency == "by_key"
    return not (is_stored and all(call.key and all(map(is_fixed, call.key)) for call in calls))
