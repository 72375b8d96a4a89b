"""Finds keys that can be equal as text although their types differ, as 42 and "42" are.

In a search, values of different types are never equal. The loader gives each key of a table one
type, but not the key of a call or a count, and it lets a generated string stand for any type.
"""

from collections import defaultdict
from collections.abc import Container, Hashable, Iterable, Iterator, Mapping, Sequence
from itertools import combinations_with_replacement, product
from typing import Literal, NamedTuple

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.analysis.footprints import (
    get_input_channel,
    get_output_channel,
    is_send,
    iter_assignments,
)
from retrycheck.analysis.key_patterns import format_key_literal
from retrycheck.model.declarations import FieldType, Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    Unary,
)
from retrycheck.model.steps import Call, Let, Lookup, PrefixRead, Read, Return, Write, iter_steps
from retrycheck.schema.values import Scalar

_Kind = Literal["string", "int", "bool"]
_KINDS_BY_CLASS: dict[type, _Kind] = {str: "string", int: "int", bool: "bool"}
_KINDS_BY_TYPE: dict[str, _Kind] = {"int": "int", "sequence": "int", "bool": "bool"}
_BOOLEANS = (False, True)
# The relations of two values, from the most distant to the closest.
_DISJOINT, _EQUAL_AS_TEXT, _EQUAL = range(3)


class _Source(NamedTuple):
    """`text` is set for a literal. An `outside` value comes from a field or an initial row."""

    kind: _Kind
    origin: Literal["outside", "literal", "computed", "generated"]
    text: str = ""
    namespace: str = ""


class KeyUse(NamedTuple):
    """`operation` uses `key` among the keys of `target`. `table` is that of its `row`."""

    target: str
    operation: Operation
    key: Sequence[Expression]
    table: str = ""


class TypeConflict(NamedTuple):
    """The values of `first` and `second` at `position` have `kinds`."""

    first: KeyUse
    second: KeyUse
    position: int
    kinds: tuple[str, str]

    def describe(self) -> str:
        uses = (self.first, self.second)
        first, second = (
            f"{'an' if kind == 'int' else 'a'} {kind} in {use.operation.name}"
            for kind, use in zip(self.kinds, uses, strict=True)
        )
        part = f"part {self.position + 1} of " if len(self.first.key) > 1 else ""
        return (
            f"{part}{self.first.target} is {first} and {second}. No search lets those be equal, as "
            '42 and "42" are. Declare both as strings, which `fresh()` and results are, or tell '
            "them apart by a literal or a `namespace`"
        )


class KeyTypes:
    """Follows values through `operations`. Only those named in `roots` get inputs from outside."""

    def __init__(
        self, operations: Sequence[Operation], tables: Mapping[str, Table], roots: Container[str]
    ) -> None:
        self._tables = tables
        self._sources = defaultdict[Hashable, set[_Source]](set)
        self._assignments = defaultdict[Hashable, list[tuple[Operation, str, Expression]]](list)
        for name, table in tables.items():
            for column, type_ in table.columns.items() if table.initial != "absent" else ():
                literals = table.initial_values.get(column)
                self._sources["column", name, column].update(
                    _iter_literals(literals) if literals else _iter_outside_values(type_)
                )
        for operation in operations:
            poll = operation.poll
            is_root = tables[poll.table].initial != "absent" if poll else operation.name in roots
            for field, type_ in operation.input.fields.items() if is_root else ():
                if not (poll and field in tables[poll.table].columns):
                    self._sources[_locate_field(operation, field)] |= {*_iter_outside_values(type_)}
            for location, table_name, value in _iter_assignments(operation, tables):
                self._assignments[location].append((operation, table_name, value))

    def find_conflict(self, uses: Iterable[KeyUse], has_results: bool) -> TypeConflict | None:
        """Return two keys of one target that can be equal in a way that needs two types.

        Without `has_results`, a generated value is taken to equal no other.
        """
        groups = defaultdict[Hashable, dict[tuple[frozenset[_Source], ...], KeyUse]](dict)
        for use in uses:
            sources = tuple(self._collect_sources(use, part) for part in use.key)
            groups[use.target, len(sources)].setdefault(sources, use)
        for group in filter(_has_mixed_kinds, groups.values()):
            for first, second in combinations_with_replacement(group, 2):
                relations = [
                    {
                        _relate_sources(left, right, has_results): (left.kind, right.kind)
                        for left, right in product(sorted(own), sorted(other))
                    }
                    for own, other in zip(first, second, strict=True)
                ]
                if all(relation.keys() - {_DISJOINT} for relation in relations):
                    for position, relation in enumerate(relations):
                        if kinds := relation.get(_EQUAL_AS_TEXT):
                            return TypeConflict(group[first], group[second], position, kinds)
        return None

    def _collect_sources(self, use: KeyUse, part: Expression) -> frozenset[_Source]:
        sources, visited = set[_Source](), set[Hashable]()
        pending = [(use.operation, use.table, part)]
        while pending:
            for item in self._iter_origins(*pending.pop()):
                if isinstance(item, _Source):
                    sources.add(item)
                elif item not in visited:
                    visited.add(item)
                    sources |= self._sources[item]
                    pending += self._assignments[item]
        return frozenset(sources)

    def _iter_origins(
        self, operation: Operation, table: str, expression: Expression
    ) -> Iterator[Hashable]:
        """Yield the sources of `expression`, and the locations from which it copies."""
        match expression:
            case Constant(value):
                yield from _iter_literals([value])
            case Fresh():
                yield _Source("string", "generated")
            case InputField(name):
                yield _locate_field(operation, name)
            case RowColumn(name):
                yield "column", table, name
            case Binding(name) if get_data_flow(operation).list_values(name):
                yield "binding", operation.name, name
            case BindingMember():
                yield from self._iter_member_origins(operation, expression)
            case Unary("-") | Binary("+" | "-"):
                yield _Source("int", "computed")
            case _:
                yield _Source("bool", "computed")

    def _iter_member_origins(self, operation: Operation, node: BindingMember) -> Iterator[Hashable]:
        for step in iter_steps(operation.steps):
            if getattr(step, "binding", None) != node.binding:
                continue
            if isinstance(step, PrefixRead):
                yield _Source("int", "computed")
            elif isinstance(step, Read) and node.member in (key := self._tables[step.table].key):
                yield from self._iter_origins(operation, "", step.key[key.index(node.member)])
            elif isinstance(step, Read):
                yield "column", step.table, node.member
            elif node.member == "outcome":
                yield _Source("string", "literal", node.member)
            elif isinstance(step, Call | Lookup):
                reply = "reply", step.target, node.member
                yield reply if self._assignments[reply] else _Source("string", "generated")


def iter_provider_keys(operations: Iterable[Operation]) -> Iterator[KeyUse]:
    for operation in operations:
        for step in iter_steps(operation.steps):
            if isinstance(step, Call | Lookup) and step.key:
                yield KeyUse(f"the key of {step.target}", operation, step.key)


def _has_mixed_kinds(keys: Iterable[tuple[frozenset[_Source], ...]]) -> bool:
    """Tell whether some position of `keys` has values of two kinds."""
    positions = zip(*keys, strict=True)
    return any(len({source.kind for part in parts for source in part}) > 1 for parts in positions)


def _locate_field(operation: Operation, name: str) -> Hashable:
    if operation.poll is not None:
        return "column", operation.poll.table, name
    return get_input_channel(operation), name


def _iter_assignments(
    operation: Operation, tables: Mapping[str, Table]
) -> Iterator[tuple[Hashable, str, Expression]]:
    """Yield each location that a step sets, the table of its `row`, and the value."""
    for step in iter_steps(operation.steps):
        if isinstance(step, Write):
            for column, value in iter_assignments(step, tables[step.table]):
                yield ("column", step.table, column), step.table, value
        elif isinstance(step, Let):
            yield from ((("binding", operation.name, n), "", v) for n, v in step.bindings)
        elif isinstance(step, Return):
            yield from ((("reply", operation.name, n), "", v) for n, v in step.values.items())
        elif is_send(step):
            yield from (((get_output_channel(step), n), "", v) for n, v in step.values.items())


def _iter_literals(values: Iterable[Scalar]) -> Iterator[_Source]:
    for value in values:
        if value is not None:
            yield _Source(_KINDS_BY_CLASS[type(value)], "literal", format_key_literal(value))


def _iter_outside_values(type_: FieldType) -> Iterator[_Source]:
    if type_.kind == "list":
        yield from _iter_literals(type_.literals)
    else:
        yield _Source(_KINDS_BY_TYPE.get(type_.kind, "string"), "outside", "", type_.namespace)


def _relate_sources(first: _Source, second: _Source, has_results: bool) -> int:
    origins = {first.origin, second.origin}
    if first.namespace and second.namespace and first.namespace != second.namespace:
        return _DISJOINT
    if origins == {"literal"} and first.text != second.text:
        return _DISJOINT
    if first.kind == second.kind:
        return _EQUAL
    string, other = (first, second) if first.kind == "string" else (second, first)
    if string.kind != "string":
        return _DISJOINT
    if string.origin == "generated":
        can_meet = has_results and other.origin == "outside" and other.kind == "int"
    elif string.origin == "literal" and other.kind == "int":
        can_meet = string.text.strip("'-").isdecimal()
    else:
        can_meet = string.origin != "literal" or string.text in map(format_key_literal, _BOOLEANS)
    return _EQUAL_AS_TEXT if can_meet else _DISJOINT
