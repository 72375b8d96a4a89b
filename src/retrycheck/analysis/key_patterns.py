"""Whether two provider keys or identities, of different operations, can be equal.

A part of a key is described by the set of its *origins*. Two keys are disjoint if they cannot be
equal, and unrelated if they are only assumed to differ.

Keys are disjoint if they differ in length or in a literal, or if one holds a `fresh()` value that
the other cannot. They are unrelated if one position has fields of different namespaces, or an
initial cell or a call's result and something else. Any other two overlap.
"""

import functools
import itertools
import re
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Literal, NamedTuple, assert_never, get_args

from retrycheck.analysis.footprints import get_input_channel, iter_assignments
from retrycheck.model.declarations import FieldType, Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expired,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    Unary,
)
from retrycheck.model.lists import remove_position
from retrycheck.model.steps import (
    Call,
    Let,
    Lookup,
    Read,
    Step,
    Write,
    iter_steps,
)
from retrycheck.schema.values import Scalar

KeyRelation = Literal["disjoint", "unrelated", "overlapping"]
_Kind = Literal["source", "literal"]
_RELATIONS: tuple[KeyRelation, ...] = ("disjoint", "unrelated", "overlapping")
_FIELD_PREFIX, _RESULT_PREFIX = "field ", "result "


class Origin(NamedTuple):
    """A `source` is a field with its `namespace`, an initial cell, or a name in a call's result."""

    kind: Literal["literal", "fresh", "source", "computed"]
    name: str = ""
    namespace: str = ""

    @property
    def is_field(self) -> bool:
        """Whether it can equal any other field. One whose name is no identifier equals itself.

        The parts into which `derive` widens a field are fields too.
        """
        name = self.name.removeprefix(_FIELD_PREFIX)
        return name != self.name and name.partition("~")[0].isidentifier()

    @property
    def is_stored(self) -> bool:
        """Whether it is an initial cell or a result, which no step of the service supplies."""
        return self.kind == "source" and not self.name.startswith(_FIELD_PREFIX)


Origins = frozenset[Origin]
KeyPattern = tuple[Origins, ...]
_COMPUTED = frozenset((Origin("computed"),))


class KeyAnalysis:
    """Follows values through the bindings and columns of `operations`, all of one service."""

    def __init__(self, operations: Iterable[Operation], tables: Mapping[str, Table]) -> None:
        self._operations = tuple(operations)
        self._tables = tables

    def describe_key(self, operation: Operation, key: Iterable[Expression]) -> KeyPattern:
        return tuple(frozenset(self._iter_origins(operation, None, part, set())) for part in key)

    def describe_operand(self, operation: Operation, step: Step, operand: Expression) -> Origins:
        """`operand` is part of an expression of `step`, and can be a column of `row`."""
        table = getattr(step, "table", None)
        return frozenset(self._iter_origins(operation, table, operand, set()))

    def map_unassigned_cells(self) -> dict[str, str]:
        """Return the name of the origin of each column that no step assigns, with its namespace."""
        columns = {name: table.columns for name, table in self._tables.items()}
        columns |= {each.poll.table: each.input.fields for each in self._operations if each.poll}
        return {
            format_cell(table, column): type_.namespace
            for table, types in columns.items()
            for column, type_ in types.items()
            if (table, column) not in self._assignments
        }

    @functools.cached_property
    def _assignments(self) -> dict[tuple[str, str], list[tuple[Operation, Expression]]]:
        assignments = defaultdict(list)
        for operation in self._operations:
            for step in iter_steps(operation.steps):
                if isinstance(step, Write):
                    for column, value in iter_assignments(step, self._tables[step.table]):
                        assignments[step.table, column].append((operation, value))
        return assignments

    def _iter_origins(
        self,
        operation: Operation,
        table: str | None,
        expression: Expression,
        visited: set[tuple[str, str]],
    ) -> Iterator[Origin]:
        """`table` is that of `row`. `visited` holds the columns and bindings followed so far."""
        match expression:
            case Constant(value):
                yield Origin("literal", format_key_literal(value))
            case Fresh(site):
                yield Origin("fresh", f"{operation.name}#{site}")
            case InputField(name) if operation.poll is not None:
                yield from self._iter_column_origins(operation.poll.table, name, visited)
            case InputField(name):
                type_ = operation.input.fields[name]
                origin = Origin(
                    "source", f"{_FIELD_PREFIX}{remove_position(name)}", type_.namespace
                )
                scope = f" of {get_input_channel(operation)}" * type_.is_message_identifier
                yield origin._replace(name=origin.name + scope)
            case RowColumn(name):
                assert table is not None
                yield from self._iter_column_origins(table, name, visited)
            case Binding(name) | BindingMember(name):
                if (binding := (operation.name, repr(expression))) in visited:
                    return
                visited.add(binding)
                for step in iter_steps(operation.steps):
                    yield from self._iter_bound_origins(operation, step, expression, visited)
            case Exists() | Expired() | Unary() | Binary():
                yield from _COMPUTED
            case _:
                assert_never(expression)

    def _iter_bound_origins(
        self,
        operation: Operation,
        step: Step,
        expression: Binding | BindingMember,
        visited: set[tuple[str, str]],
    ) -> Iterator[Origin]:
        name = expression.name if isinstance(expression, Binding) else expression.binding
        member = expression.member if isinstance(expression, BindingMember) else None
        if isinstance(step, Let):
            for value in (value for bound_name, value in step.bindings if bound_name == name):
                yield from self._iter_origins(operation, None, value, visited)
        elif getattr(step, "binding", None) != name:
            return
        elif isinstance(step, Read) and member is not None:
            key_columns = self._tables[step.table].key
            if member in key_columns:
                part = step.key[key_columns.index(member)]
                yield from self._iter_origins(operation, None, part, visited)
            else:
                yield from self._iter_column_origins(step.table, member, visited)
        elif isinstance(step, Call | Lookup) and member != "outcome":
            yield Origin("source", f"{_RESULT_PREFIX}{member} of {step.target}")
        else:
            yield from _COMPUTED

    def _iter_column_origins(
        self, table_name: str, column: str, visited: set[tuple[str, str]]
    ) -> Iterator[Origin]:
        if (table_name, column) in visited:
            return
        visited.add((table_name, column))
        table = self._tables[table_name]
        type_ = table.columns.get(column)
        literals = table.initial_values.get(column) or (type_.literals if type_ else ())
        if table.initial != "absent":
            yield from (Origin("literal", format_key_literal(value)) for value in literals)
            if not literals:
                yield Origin("source", format_cell(table_name, column))
        for operation, value in self._assignments.get((table_name, column), ()):
            yield from self._iter_origins(operation, table_name, value, visited)


def format_cell(table: str, column: str) -> str:
    return f"cell {table}.{column}"


def create_field_origin(namespace: str) -> Origin:
    """Return an origin that can equal any field, unless their namespaces differ."""
    return Origin("source", f"{_FIELD_PREFIX}value", namespace)


def format_key_literal(value: Scalar) -> str:
    """Return a text that two literals share if they are one key on the wire, as 1 and "1" are."""
    return repr(value if value is None or isinstance(value, str) else str(value).lower())


def iter_other_spellings(value: Scalar) -> Iterator[Scalar]:
    """Yield the string of an integer, or the integer of a string, which is the same key."""
    if type(value) is int:
        yield str(value)
    elif isinstance(value, str) and re.fullmatch(r"0|-?[1-9][0-9]{0,30}", value):
        yield int(value)


def can_hold_one_value(first: FieldType, second: FieldType) -> bool:
    """Tell whether fields of two different messages can be equal. Their names do not matter."""
    if first.is_message_identifier or second.is_message_identifier:
        return False
    if _are_separate(first.namespace, second.namespace):
        return False
    return not _collect_value_classes(first).isdisjoint(_collect_value_classes(second))


def _are_separate(namespace: str, other_namespace: str) -> bool:
    return "" not in (namespace, other_namespace) and namespace != other_namespace


def _collect_value_classes(type_: FieldType) -> set[type]:
    classes = {"string": str, "unique": str, "int": int, "sequence": int, "bool": bool}
    return set(map(type, type_.literals)) or {classes[type_.kind]}


def has_call_result(key: KeyPattern) -> bool:
    return any(origin.name.startswith(_RESULT_PREFIX) for part in key for origin in part)


def parse_result_origin(origin: Origin) -> tuple[str, str] | None:
    """Return the target and the member, or `None` if `origin` is no member of a call's result."""
    if origin.kind != "source" or not origin.name.startswith(_RESULT_PREFIX):
        return None
    member, _, target = origin.name.removeprefix(_RESULT_PREFIX).partition(" of ")
    return target, member


def relate_keys(first: KeyPattern, second: KeyPattern) -> KeyRelation:
    if len(first) != len(second):
        return "disjoint"
    return _RELATIONS[min(map(_relate_parts, first, second), default=2)]


def can_name_one_entity(first: KeyPattern, second: KeyPattern) -> bool:
    """Tell whether keys of one length can be equal, if a cell or a result can hold any entity."""

    def can_be_equal(own: Origin, other: Origin) -> bool:
        is_open = all(origin.is_field or origin.is_stored for origin in (own, other))
        return _relate_origins(own, other) == "overlapping" or (
            is_open and not _are_separate(own.namespace, other.namespace)
        )

    parts = zip(first, second, strict=True)
    return all(any(itertools.starmap(can_be_equal, itertools.product(*pair))) for pair in parts)


@functools.lru_cache(maxsize=2**16)
def _relate_parts(first: Origins, second: Origins) -> int:
    """Return the index in `_RELATIONS` of the closest relation between any two origins."""
    relations = (_relate_origins(*pair) for pair in itertools.product(first, second))
    return max(map(_RELATIONS.index, relations), default=0)


def _relate_origins(first: Origin, second: Origin) -> KeyRelation:
    kinds = {first.kind, second.kind}
    if first.is_field and second.is_field:
        return "unrelated" if _are_separate(first.namespace, second.namespace) else "overlapping"
    if first == second:
        return "overlapping"
    if kinds == {"literal"} or ("fresh" in kinds and "source" not in kinds):
        return "disjoint"
    # A field can hold a `fresh()` value that another operation has sent.
    return "unrelated" if kinds <= {"source", "fresh"} else "overlapping"


def iter_overlapping_pairs(patterns: Sequence[KeyPattern]) -> Iterator[tuple[int, int]]:
    """Yield the indexes, in increasing order, of each two of `patterns` that overlap.

    A channel can have thousands of senders. Two parts whose origins all have labels overlap only if
    they share one, so the position and kind that leave fewest pairs are indexed.
    """

    def get_labels(pattern: KeyPattern, position: int, kind: _Kind) -> frozenset[Hashable] | None:
        if position >= len(pattern):
            return None
        labels = frozenset(_get_label(origin, kind) for origin in pattern[position])
        return None if None in labels else labels

    def count_pairs(choice: tuple[int, _Kind]) -> int:
        parts = Counter(get_labels(pattern, *choice) for pattern in patterns)
        unindexed_count = parts.pop(None, 0)
        return sum(count**2 for count in parts.values()) + 2 * unindexed_count * len(patterns)

    positions = range(max(map(len, patterns), default=1) or 1)
    position, kind = min(itertools.product(positions, get_args(_Kind)), key=count_pairs)
    by_label: dict[Hashable, list[int]] = defaultdict(list)
    unindexed: list[int] = []
    for index, pattern in enumerate(patterns):
        if (labels := get_labels(pattern, position, kind)) is None:
            candidates = set(range(index))
            unindexed.append(index)
        else:
            candidates = {*unindexed, *(other for label in labels for other in by_label[label])}
            for label in labels:
                by_label[label].append(index)
        for other in sorted(candidates):
            if relate_keys(patterns[other], pattern) == "overlapping":
                yield other, index


def _get_label(origin: Origin, kind: _Kind) -> Hashable:
    """Return `None` unless `origin` is of `kind`, and overlaps only those with its label."""
    if kind == "literal":
        return origin if origin.kind == "literal" else None
    if origin.is_field:
        return origin.namespace or None
    return origin if origin.kind in ("source", "fresh") else None
