"""Whether one row under a prefix can do to the steps all that any number of rows can."""

from collections.abc import Iterator, Sequence

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.analysis.footprints import Column
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expression,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.steps import (
    If,
    Let,
    PrefixRead,
    get_expressions,
    iter_count_expressions,
    iter_steps,
)
from retrycheck.semantics.bounds.counter_starts import collect_column_uses
from retrycheck.slices.slices import Slice

_COMPARISONS = ("==", "!=", "<", "<=", ">", ">=")
_MIRRORED = {"<": ">", "<=": ">=", ">": "<", ">=": "<="}
# Each operator and literal with which a comparison of a count asks only whether it is zero.
_EXISTENCE_TESTS = frozenset((("==", 0), ("!=", 0), (">", 0), ("<=", 0), (">=", 1), ("<", 1)))


def needs_several_rows(slice_: Slice, table: str) -> bool:
    """Return false only if the reads of `table` by prefix select alike, and only decide an `if`.

    That may ask whether a row exists, or compare a sum of unlimited amounts with no literal but 0.
    """
    operations = (slice_.operation, *slice_.peers)
    reads = {operation.name: _list_reads(operation, table) for operation in operations}
    all_reads = [read for own in reads.values() for read in own]
    return (
        len({(len(read.prefix), repr(read.where)) for read in all_reads}) > 1
        or not all(_has_unlimited_addends(slice_, read) for read in all_reads if read.summand)
        or not all(_has_only_tests(each, reads[each.name]) for each in operations)
    )


def _list_reads(operation: Operation, table: str) -> list[PrefixRead]:
    steps = iter_steps(operation.steps)
    return [step for step in steps if isinstance(step, PrefixRead) and step.table == table]


def _has_unlimited_addends(slice_: Slice, read: PrefixRead) -> bool:
    if not isinstance(read.summand, RowColumn):
        return False
    use = collect_column_uses(slice_)[Column(read.table, read.summand.name)]
    types = (t for each in (slice_.operation, *slice_.peers) for t in each.input.fields.values())
    return (
        use.stores_other
        and not use.stored_literals
        and all(t.maximum is None and int not in map(type, t.literals) for t in types)
    )


def _has_only_tests(operation: Operation, reads: Sequence[PrefixRead]) -> bool:
    flow, bindings = get_data_flow(operation), {read.binding for read in reads}

    def list_members(*expressions: Expression) -> list[str]:
        nodes = flow.iter_nodes(expressions)
        return [n.member for n in nodes if isinstance(n, BindingMember) and n.binding in bindings]

    def is_simple_test(test: Binary) -> bool:
        if "count" not in (members := list_members(test)):
            literals = (n.value for n in flow.iter_nodes([test]) if isinstance(n, Constant))
            return not members or not any(type(value) is int and value for value in literals)
        left, right = map(flow.resolve_binding, (test.left, test.right))
        return any(
            isinstance(count, BindingMember) and (operator, limit.value) in _EXISTENCE_TESTS
            for count, operator, limit in (
                (left, test.operator, right),
                (right, _MIRRORED.get(test.operator, test.operator), left),
            )
            if isinstance(limit, Constant)
        )

    return not bindings or (
        not list_members(*_iter_other_expressions(operation))
        and all(
            is_simple_test(node)
            for step in flow.steps
            for node in iter_nodes(get_expressions(step))
            if isinstance(node, Binary) and node.operator in _COMPARISONS
        )
    )


def _iter_other_expressions(operation: Operation) -> Iterator[Expression]:
    """Yield those of the steps other than `if` and `let`, and of their counts."""
    for step in iter_steps(operation.steps):
        if not isinstance(step, If | Let):
            yield from get_expressions(step)
            yield from iter_count_expressions(getattr(step, "counts", ()))
