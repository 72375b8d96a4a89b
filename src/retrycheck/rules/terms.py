"""Symbolic values: what an expression yields on one path through an operation."""

from collections.abc import Iterable
from functools import lru_cache
from typing import Literal

import msgspec

from retrycheck.schema.values import Scalar

# The pseudo column that tells whether a row exists. It is not a valid column name.
EXISTS = "(exists)"
# The pseudo column that every write of a row assigns, also one without `set`.
ROW_VERSION = "(version)"
_CACHE_SIZE = 8192


class PathTerm(msgspec.Struct, frozen=True, cache_hash=True, gc=False):
    """A symbolic value. Within one attempt, equal terms have equal values."""


PathTerms = tuple[PathTerm, ...]
# An atom and its truth value.
Condition = tuple[PathTerm, bool]
# The truth value of each atom that a path has branched on, in the order of the branches.
Conditions = dict[PathTerm, bool]


class Const(PathTerm, frozen=True):
    """A literal. `is_bool` keeps `true` apart from `1`, which Python treats as equal."""

    value: Scalar
    is_bool: bool = False


class Input(PathTerm, frozen=True):
    """A field of the input that is not null."""

    name: str


class OptionalInput(PathTerm, frozen=True):
    """A field of the input that can be null, on a path that has not excluded that."""

    name: str


class PolledValue(PathTerm, frozen=True):
    """A column of the row that a poller selected. It can be any value that a write stores."""

    name: str
    is_key: bool


class FreshValue(PathTerm, frozen=True):
    site: int


class Expiry(PathTerm, frozen=True):
    """One evaluation of `expired()`, by the step with index `site`."""

    site: int
    serial: int


class Column(PathTerm, frozen=True):
    """`column` of the row that the statement with index `site`, which may be lagging, saw."""

    site: int
    table: str
    key: PathTerms
    column: str
    is_lagging: bool = False

    @property
    def existence(self) -> "Column":
        return Column(self.site, self.table, self.key, EXISTS, self.is_lagging)


class Matched(PathTerm, frozen=True):
    """Whether the write with index `site` matched."""

    site: int


class Reply(PathTerm, frozen=True):
    """`member` of the reply to the call with index `site`, which met no call fault.

    `key` is the key under which the receiver replays this value, or `None` if it does not.
    `outcomes` lists the possible values if `member` is the outcome. With `can_be_duplicate`, a
    repeat yields the `on_duplicate` outcome and null for every other member. With `can_vary`, a
    repeat can yield another value than the call that was applied. A reply with `is_lookup` has
    the member `EXISTS`, and null in every other one if that is false.
    """

    site: int
    target: str
    key: PathTerms | None
    member: str
    outcomes: PathTerms = ()
    can_be_duplicate: bool = False
    can_vary: bool = False
    is_lookup: bool = False

    @property
    def can_be_null(self) -> bool:
        return self.can_be_duplicate or self.is_lookup


class Stored(PathTerm, frozen=True):
    """A value of a row or of a reply that never changes, so that all attempts see the same one."""

    kind: Literal["row", "reply"]
    name: str
    key: PathTerms
    member: str


class Not(PathTerm, frozen=True):
    operand: PathTerm


class Apply(PathTerm, frozen=True):
    """A binary operator. `!=`, `>` and `>=` are rewritten, and `==` has a literal on its right."""

    operator: str
    left: PathTerm
    right: PathTerm


class Select(PathTerm, frozen=True):
    """A binding after a join: `first` if `condition` is true, and otherwise `second`."""

    condition: PathTerm
    first: PathTerm
    second: PathTerm


NULL = Const(None)
TRUE = Const(True, is_bool=True)
FALSE = Const(False, is_bool=True)
ZERO = Const(0)


def create_const(value: Scalar) -> Const:
    return Const(value, isinstance(value, bool))


def negate_term(term: PathTerm) -> PathTerm:
    return create_const(term != TRUE) if isinstance(term, Const) else Not(term)


def apply_operator(operator: str, left: PathTerm, right: PathTerm) -> PathTerm:
    if operator == "!=":
        return negate_term(apply_operator("==", left, right))
    if operator in (">", ">="):
        return apply_operator(operator.replace(">", "<"), right, left)
    if operator == "==":
        if isinstance(left, Const):
            if isinstance(right, Const):
                return create_const(left == right)
            left, right = right, left
    elif operator in ("<", "<=") and isinstance(left, Const) and isinstance(right, Const):
        if NULL in (left, right):
            return FALSE
        if isinstance(left.value, int) and isinstance(right.value, int):
            return create_const(left.value < right.value or (operator == "<=" and left == right))
    return Apply(operator, left, right)


def list_operands(term: PathTerm) -> PathTerms:
    if isinstance(term, Apply):
        return term.left, term.right
    if isinstance(term, Select):
        return term.condition, term.first, term.second
    return (term.operand,) if isinstance(term, Not) else ()


@lru_cache(_CACHE_SIZE)
def list_leaves(term: PathTerm) -> PathTerms:
    """Return the distinct operands of `term` that are no operators, without those of their keys."""
    operands = list_operands(term)
    if not operands:
        return (term,)
    return tuple({leaf: None for operand in operands for leaf in list_leaves(operand)})


@lru_cache(_CACHE_SIZE)
def compute_size(term: PathTerm) -> int:
    """Return the number of operators and operands of `term`, with those of the keys in it."""
    operands = (term.key or ()) if isinstance(term, Column | Reply) else list_operands(term)
    return 1 + sum(map(compute_size, operands))


@lru_cache(_CACHE_SIZE)
def collect_sites(term: PathTerm) -> frozenset[int]:
    """Return the indexes of the statements whose rows `term` reads."""
    return frozenset(leaf.site for leaf in list_leaves(term) if isinstance(leaf, Column))


@lru_cache(_CACHE_SIZE)
def is_input_term(term: PathTerm) -> bool:
    """Return whether `term` depends only on the input."""
    return all(isinstance(leaf, Const | Input) for leaf in list_leaves(term))


def is_generated(term: PathTerm) -> bool:
    """Return whether `term` is a fresh value, a polled key or a member of a reply: never null."""
    if isinstance(term, PolledValue):
        return term.is_key
    return isinstance(term, FreshValue) or (isinstance(term, Reply) and not term.can_be_null)


def split_offset(term: PathTerm) -> tuple[PathTerm, int]:
    """Return `(base, offset)` such that `term` is `base + offset`."""
    if isinstance(term, Apply) and term.operator in ("+", "-"):
        base, offset = term.left, term.right
        if term.operator == "+" and isinstance(base, Const):
            base, offset = offset, base
        if isinstance(offset, Const) and isinstance(offset.value, int):
            return base, offset.value if term.operator == "+" else -offset.value
    return term, 0


def get_equality(atom: PathTerm) -> tuple[PathTerm, Const] | None:
    """Return `(term, literal)` if `atom` is `term == literal`."""
    if isinstance(atom, Apply) and atom.operator == "==" and isinstance(atom.right, Const):
        return atom.left, atom.right
    return None


def split_condition(term: PathTerm, value: bool) -> tuple[Condition, ...]:
    """Return conditions that all hold exactly if the truth of `term` is `value`."""
    if isinstance(term, Not):
        return split_condition(term.operand, not value)
    if isinstance(term, Apply) and term.operator == ("and" if value else "or"):
        return split_condition(term.left, value) + split_condition(term.right, value)
    return ((term, value),)


def decide_atom(atom: PathTerm, conditions: Conditions) -> bool | None:
    """Return the truth value that `conditions` imply for `atom`, or `None` if they imply none."""
    known = conditions.get(atom)
    if known is not None:
        return known
    if isinstance(atom, Const):
        return atom == TRUE
    if isinstance(atom, Not):
        known = decide_atom(atom.operand, conditions)
        return None if known is None else not known
    if isinstance(atom, Apply) and atom.operator in ("and", "or"):
        deciding_value = atom.operator == "or"
        sides = (decide_atom(atom.left, conditions), decide_atom(atom.right, conditions))
        if deciding_value in sides:
            return deciding_value
        return None if None in sides else not deciding_value
    if (equality := get_equality(atom)) is None:
        return None
    term, literal = equality
    excluded: set[PathTerm] = {literal}
    for other, value in conditions.items():
        if (other_equality := get_equality(other)) and other_equality[0] == term:
            if value:
                return False
            excluded.add(other_equality[1])
    if isinstance(term, Reply) and term.outcomes:
        if literal not in term.outcomes:
            return False
        if excluded.issuperset(term.outcomes):
            return True
    return None


def decide_conditions(required: Iterable[Condition], conditions: Conditions) -> bool | None:
    """Return whether `conditions` imply all of `required`, or contradict one of them."""
    result: bool | None = True
    for atom, value in required:
        known = decide_atom(atom, conditions)
        if known is None:
            result = None
        elif known != value:
            return False
    return result


def can_equal(term: PathTerm, literal: PathTerm, conditions: Conditions) -> bool:
    return decide_atom(Apply("==", term, literal), conditions) is not False


def excludes_null(term: PathTerm, conditions: Conditions) -> bool:
    return not can_equal(term, NULL, conditions)


def can_be_equal(first: PathTerms, second: PathTerms) -> bool:
    """Return whether the tuples can be equal, in one attempt or in two."""
    return len(first) == len(second) and all(map(_can_values_be_equal, first, second))


def _can_values_be_equal(first: PathTerm, second: PathTerm) -> bool:
    if isinstance(first, Const) and isinstance(second, Const):
        return first == second
    if isinstance(first, FreshValue) and isinstance(second, FreshValue):
        return first == second
    if isinstance(first, FreshValue):
        return not isinstance(second, Const | Input)
    return not (isinstance(second, FreshValue) and isinstance(first, Const | Input))


def needs_same_attempt(first: PathTerms, second: PathTerms) -> bool:
    """Return whether the tuples can be equal only if one attempt computes both."""
    pairs = zip(first, second, strict=True)
    return any(isinstance(a, FreshValue) and isinstance(b, FreshValue) for a, b in pairs)


def collect_common_fields(first: PathTerms, second: PathTerms) -> frozenset[str]:
    """Return the input fields on which two attempts agree if the tuples are equal."""
    pairs = zip(first, second, strict=True)
    return frozenset(
        left.name for left, right in pairs if isinstance(left, Input) and left == right
    )


def format_term(term: PathTerm) -> str:
    match term:
        case Const():
            return (
                "null"
                if term == NULL
                else str(term.value).lower()
                if term.is_bool
                else f"{term.value}"
            )
        case Input() | OptionalInput() | PolledValue():
            return f"input.{term.name}"
        case Column():
            return f"{term.table}.{term.column}"
        case Reply():
            return f"{term.target}.{term.member}"
        case Stored():
            return f"{term.name}.{term.member}"
        case Apply():
            return f"{format_term(term.left)} {term.operator} {format_term(term.right)}"
        case FreshValue():
            return "fresh()"
    return "a condition"


def format_key(key: PathTerms) -> str:
    text = ", ".join(map(format_term, key))
    return text if len(key) == 1 else f"[{text}]"
