"""Whether two provider keys or identities, of different operations, can be equal.

A part of a key is described by the set of its *origins*. Two keys are disjoint if they cannot be
equal, and unrelated if they are only assumed to differ: see docs/dependencies.md.
"""

import functools
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Literal, NamedTuple, assert_never

from retrycheck.analysis.footprints import collect_input_fields, get_input_channel, iter_assignments
from retrycheck.analysis.names import convert_to_snake_case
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
    Insert,
    Let,
    Lookup,
    Read,
    Step,
    TableStatement,
    Write,
    get_step_target,
    iter_steps,
)

KeyRelation = Literal["disjoint", "unrelated", "overlapping"]
_RELATIONS: tuple[KeyRelation, ...] = ("disjoint", "unrelated", "overlapping")
# An identity field with such a name is a separate source for each topic or request.
_IDENTIFIER_SUFFIXES = ("event_id", "message_id", "request_id", "idempotency_key")
_RESULT_PREFIX = "result "


class Origin(NamedTuple):
    """A `source` is a field's name, an initial cell, or a name in a call's result."""

    kind: Literal["literal", "fresh", "source", "computed"]
    name: str = ""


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

    @functools.cached_property
    def _assignments(self) -> dict[tuple[str, str], list[tuple[Operation, Expression]]]:
        assignments = defaultdict(list)
        for operation in self._operations:
            for step in iter_steps(operation.steps):
                if isinstance(step, Write):
                    for column, value in iter_assignments(step, self._tables[step.table]):
                        assignments[step.table, column].append((operation, value))
        return assignments

    @functools.cached_property
    def _entity_fields(self) -> set[tuple[str, str]]:
        """The operations and fields that name a row or a call which one of them does not create.

        Such a field identifies an entity, whatever its name.
        """
        users: dict[tuple[str, str], set[str]] = defaultdict(set)
        creators: dict[tuple[str, str], set[str]] = defaultdict(set)
        for operation in self._operations:
            for step in iter_steps(operation.steps):
                if isinstance(step, TableStatement | Call | Lookup):
                    for field in collect_input_fields(step.key).intersection(
                        operation.input.identity
                    ):
                        users[get_step_target(step), field].add(operation.name)
                        if isinstance(step, Insert | Call) or operation.poll:
                            creators[get_step_target(step), field].add(operation.name)
        return {
            (name, key[1])
            for key, names in users.items()
            if names != creators[key]
            for name in names
        }

    def _iter_origins(
        self,
        operation: Operation,
        table: str | None,
        expression: Expression,
        visited: set[tuple[str, str]],
    ) -> Iterator[Origin]:
        """`table` is that of `row`. `visited` holds the columns that were followed already."""
        match expression:
            case Constant(value):
                yield Origin("literal", repr(value))
            case Fresh(site):
                yield Origin("fresh", f"{operation.name}#{site}")
            case InputField(name) if operation.poll is not None:
                yield from self._iter_column_origins(operation.poll.table, name, visited)
            case InputField(name):
                is_scoped = is_scoped_field(name, operation.input.identity)
                is_scoped = is_scoped and (operation.name, name) not in self._entity_fields
                scope = f" of {get_input_channel(operation)}" if is_scoped else ""
                yield Origin("source", f"field {remove_position(name)}{scope}")
            case RowColumn(name):
                assert table is not None
                yield from self._iter_column_origins(table, name, visited)
            case Binding(name) | BindingMember(name):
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
            yield from (Origin("literal", repr(value)) for value in literals)
            if not literals:
                yield Origin("source", f"cell {table_name}.{column}")
        for operation, value in self._assignments.get((table_name, column), ()):
            yield from self._iter_origins(operation, table_name, value, visited)


def is_scoped_field(name: str, identity: tuple[str, ...]) -> bool:
    return name in identity and convert_to_snake_case(name).endswith(_IDENTIFIER_SUFFIXES)


def can_hold_one_value(first: FieldType, second: FieldType) -> bool:
    """Tell whether two fields of these types can be equal. Their names do not matter."""
    if first.namespace and second.namespace and first.namespace != second.namespace:
        return False
    return not _collect_value_classes(first).isdisjoint(_collect_value_classes(second))


def _collect_value_classes(type_: FieldType) -> set[type]:
    classes = {"string": str, "unique": str, "int": int, "sequence": int, "bool": bool}
    return set(map(type, type_.literals)) or {classes[type_.kind]}


def has_call_result(key: KeyPattern) -> bool:
    return any(origin.name.startswith(_RESULT_PREFIX) for part in key for origin in part)


def relate_keys(first: KeyPattern, second: KeyPattern) -> KeyRelation:
    if len(first) != len(second):
        return "disjoint"
    return _RELATIONS[min(map(_relate_parts, first, second), default=2)]


def can_name_one_entity(first: KeyPattern, second: KeyPattern) -> bool:
    """Tell whether keys of one length, which can be unrelated, are likely to name one entity.

    Each two parts overlap or hold names of entities. These names are equal, as for a field and a
    column, or else the keys share a literal, which is their namespace.
    """
    pairs = list(zip(first, second, strict=True))
    has_namespace = any(origin.kind == "literal" for own, other in pairs for origin in own & other)
    for own, other in pairs:
        own_names, other_names = _collect_entity_names(own), _collect_entity_names(other)
        if not (
            _RELATIONS[_relate_parts(own, other)] == "overlapping"
            or own_names & other_names
            or (has_namespace and own_names and other_names)
        ):
            return False
    return True


def _collect_entity_names(origins: Origins) -> set[str]:
    """Return the names of the columns, results and fields, without identifiers of one channel."""
    names = set[str]()
    for origin in origins:
        match origin.name.split() if origin.kind == "source" else ():
            case ["field" | "cell", name] | ["result", name, *_]:
                names.add(name.rpartition(".")[2])
    return names


@functools.lru_cache(maxsize=2**16)
def _relate_parts(first: Origins, second: Origins) -> int:
    """Return the index in `_RELATIONS` of the closest relation between any two origins."""
    relations = (_relate_origins(*pair) for pair in itertools.product(first, second))
    return max(map(_RELATIONS.index, relations), default=0)


def _relate_origins(first: Origin, second: Origin) -> KeyRelation:
    kinds = {first.kind, second.kind}
    if first == second:
        return "overlapping"
    if kinds == {"literal"} or ("fresh" in kinds and "source" not in kinds):
        return "disjoint"
    # A field can hold a `fresh()` value that another operation has sent.
    return "unrelated" if kinds <= {"source", "fresh"} else "overlapping"


def iter_overlapping_pairs(patterns: Sequence[KeyPattern]) -> Iterator[tuple[int, int]]:
    """Yield the indexes, in increasing order, of each two of `patterns` that overlap.

    A channel can have thousands of senders. Two parts that hold only sources, or only literals,
    overlap only if they share one, so the position and kind that leave fewest pairs are indexed.
    """

    def is_indexable(pattern: KeyPattern, position: int, kinds: tuple[str, ...]) -> bool:
        return position < len(pattern) and all(origin.kind in kinds for origin in pattern[position])

    def count_pairs(choice: tuple[int, tuple[str, ...]]) -> int:
        parts = Counter(each[choice[0]] for each in patterns if is_indexable(each, *choice))
        unindexed_count = len(patterns) - parts.total()
        return sum(count**2 for count in parts.values()) + 2 * unindexed_count * len(patterns)

    positions = range(max(map(len, patterns), default=1) or 1)
    position, kinds = min(
        itertools.product(positions, (("source", "fresh"), ("literal",))), key=count_pairs
    )
    by_origin: dict[Origin, list[int]] = defaultdict(list)
    unindexed: list[int] = []
    for index, pattern in enumerate(patterns):
        if is_indexable(pattern, position, kinds):
            candidates = {
                *unindexed,
                *(i for origin in pattern[position] for i in by_origin[origin]),
            }
            for origin in pattern[position]:
                by_origin[origin].append(index)
        else:
            candidates = set(range(index))
            unindexed.append(index)
        for other in sorted(candidates):
            if relate_keys(patterns[other], pattern) == "overlapping":
                yield other, index
