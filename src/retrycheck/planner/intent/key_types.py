"""Finds a part of the key of the counters that is an integer in one count and text in another.

No search takes 42 and "42" for one entity, so such counts would never meet in a row.
"""

from collections.abc import Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binding, BindingMember, Expression, Fresh, InputField
from retrycheck.model.steps import Call, Let, Lookup, Read, iter_steps
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.slices import Slice

_TYPE_NAMES = {"int": "an integer", "sequence": "an integer", "string": "text", "unique": "text"}


def find_mixed_key(slice_: Slice) -> str | None:
    """Return a clause on the first such part."""
    composition = slice_.composition
    assert composition is not None
    for position, name in enumerate(slice_.tables[composition.table].key):
        users = dict[str, str]()
        for operation in list_operations(slice_):
            counts = [*composition.start_counts.get(operation.name, ())]
            counts += (
                c for step in iter_steps(operation.steps) for c in getattr(step, "counts", ())
            )
            for count in counts:
                for kind in _iter_kinds(slice_, operation, count.key[position]):
                    users.setdefault(_TYPE_NAMES.get(kind, ""), operation.name)
        if {"an integer", "text"} <= users.keys():
            return (
                f"{name} is an integer in {users['an integer']} and text in {users['text']}, so it "
                "never takes their counts for those of one entity. Give it one type. A generated "
                "value or the result of a call is a `string`."
            )
    return None


def _iter_kinds(slice_: Slice, operation: Operation, value: Expression) -> Iterator[str]:
    """Yield the `FieldType.kind` of each source of `value` that is no literal and no reply."""
    if isinstance(value, InputField):
        yield operation.input.fields[value.name].kind
    elif isinstance(value, Fresh):
        yield "string"
    for step in iter_steps(operation.steps):
        if isinstance(value, Binding) and isinstance(step, Let):
            for source in (source for name, source in step.bindings if name == value.name):
                yield from _iter_kinds(slice_, operation, source)
        elif isinstance(value, BindingMember) and getattr(step, "binding", None) == value.binding:
            if isinstance(step, Read):
                yield from _iter_column_kinds(slice_, operation, step, value.member)
            elif isinstance(step, Call | Lookup) and step.target in slice_.externals:
                yield "string"


def _iter_column_kinds(
    slice_: Slice, operation: Operation, read: Read, column: str
) -> Iterator[str]:
    table = slice_.tables[read.table]
    if column in table.key:
        return _iter_kinds(slice_, operation, read.key[table.key.index(column)])
    return iter([table.columns[column].kind])
