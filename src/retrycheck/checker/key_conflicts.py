"""Withholds a proof whose search keeps two keys apart only by their types."""

from collections.abc import Iterator

from retrycheck.analysis.footprints import get_key
from retrycheck.analysis.key_types import KeyTypes, KeyUse, iter_provider_keys
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binary, iter_nodes
from retrycheck.model.steps import get_expressions, iter_steps
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Composition, Slice


def check_key_types(slice_: Slice) -> LocalResult | None:
    """Return an unknown if two keys of different types can be equal as text."""
    operations, composition = (slice_.operation, *slice_.peers), slice_.composition
    uses = list(iter_provider_keys(operations))
    roots = {operation.name for operation in operations}
    if composition is not None:
        uses += (use for each in operations for use in _iter_composed_keys(composition, each))
        roots = {name for root_list in composition.root_lists for name in root_list.operations}
    if not uses:
        return None
    conflict = KeyTypes(operations, slice_.tables, roots).find_conflict(uses, bool(composition))
    return conflict and create_unknown("unconfirmed", f"It is not proven: {conflict.describe()}.")


def _iter_composed_keys(composition: Composition, operation: Operation) -> Iterator[KeyUse]:
    """A root can name a generated value, so each row and each test of equality matters too."""
    counts = list(composition.start_counts.get(operation.name, ()))
    for step in iter_steps(operation.steps):
        counts += getattr(step, "counts", ())
        table = getattr(step, "table", "")
        for position, part in enumerate(get_key(step) if table else ()):
            yield KeyUse(f"part {position + 1} of the key of {table}", operation, (part,))
        nodes = iter_nodes(get_expressions(step))
        tests = (n for n in nodes if isinstance(n, Binary) and n.operator in ("==", "!="))
        for number, test in enumerate(tests, 1):
            subject = f"an operand of test {number} in step {step.index + 1} of {operation.name}"
            yield from (KeyUse(subject, operation, (o,), table) for o in (test.left, test.right))
    yield from (KeyUse(f"the key of {count.flow}", operation, count.key) for count in counts)
