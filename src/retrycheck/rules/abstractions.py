"""Abstractions of a row, and the meaning of conditions and writes on them."""

from collections.abc import Iterable
from typing import NamedTuple

from retrycheck.model.steps import Delete, Insert
from retrycheck.rules.events import Statement
from retrycheck.rules.terms import (
    EXISTS,
    NULL,
    TRUE,
    Apply,
    Column,
    Condition,
    Const,
    Input,
    Not,
    PathTerm,
    Select,
    collect_sites,
    split_offset,
)

# A state is the literal that the column holds, or one of the names below.
RowState = Const | str
States = frozenset[RowState]

ABSENT = "absent"
PRESENT = "present"
UNLISTED = "unlisted"  # A value that no literal of the type or of a step names.
BELOW = "below"
EQUAL = "equal"
ABOVE = "above"
ONLY_ABSENT: States = frozenset((ABSENT,))
ONLY_PRESENT: States = frozenset((PRESENT,))
ORDERED_STATES: States = frozenset((BELOW, EQUAL, ABOVE))

_STATES_OF_COMPARISON: dict[tuple[str, bool], tuple[str, ...]] = {
    # (operator, whether the column is the left operand): the states in which it is true.
    ("<", True): (BELOW,),
    ("<=", True): (BELOW, EQUAL),
    ("<", False): (ABOVE,),
    ("<=", False): (ABOVE, EQUAL),
    ("==", True): (EQUAL,),
    ("==", False): (EQUAL,),
}


class RowAbstraction(NamedTuple):
    """The existence of a row, the value of a list or `bool` column, or a version against `bound`.

    A version is an integer column, and `bound` a term of the input. Every abstraction has the state
    `ABSENT`.
    """

    column: str
    bound: PathTerm | None = None


EXISTENCE = RowAbstraction(EXISTS)


def evaluate_condition(
    term: PathTerm, site: int, abstraction: RowAbstraction, state: RowState
) -> bool | None:
    """Return the truth of `term` if statement `site` saw `state`, or `None` if it is undecided."""
    if isinstance(term, Not):
        value = evaluate_condition(term.operand, site, abstraction, state)
        return None if value is None else not value
    if isinstance(term, Const):
        return term == TRUE
    if isinstance(term, Column) and term.site == site and term.column == EXISTS:
        return state != ABSENT
    if not isinstance(term, Apply):
        return _compare_column("==", term, TRUE, True, site, abstraction, state)
    if term.operator in ("and", "or"):
        left = evaluate_condition(term.left, site, abstraction, state)
        right = evaluate_condition(term.right, site, abstraction, state)
        deciding_value = term.operator == "or"
        if left is deciding_value or right is deciding_value:
            return deciding_value
        return None if left is None or right is None else not deciding_value
    value = _compare_column(term.operator, term.left, term.right, True, site, abstraction, state)
    if value is None:
        return _compare_column(
            term.operator, term.right, term.left, False, site, abstraction, state
        )
    return value


def _compare_column(
    operator: str,
    column: PathTerm,
    other: PathTerm,
    is_left: bool,
    site: int,
    abstraction: RowAbstraction,
    state: RowState,
) -> bool | None:
    if not isinstance(column, Column) or column.site != site or column.column == EXISTS:
        return None
    if state == ABSENT or (state == NULL and column.column == abstraction.column):
        if operator != "==":
            return False
        return other == NULL if isinstance(other, Const | Input) else None
    if column.column != abstraction.column:
        return None
    if abstraction.bound is None:
        return state == other if operator == "==" and isinstance(other, Const) else None
    return state in _STATES_OF_COMPARISON[operator, is_left] if other == abstraction.bound else None


def evaluate_match(write: Statement, abstraction: RowAbstraction, state: RowState) -> bool | None:
    """Return whether `write` matches a row of a unique table in `state`."""
    step = write.step
    if state == ABSENT:
        return isinstance(step, Insert)
    if isinstance(step, Insert) and step.on_conflict != "update":
        return False
    return write.where is None or evaluate_condition(write.where, write.index, abstraction, state)


def get_written_states(
    write: Statement, abstraction: RowAbstraction, state: RowState, domain: States
) -> States:
    """Return the states that a row in `state` can have after `write` has matched it."""
    if isinstance(write.step, Delete):
        return ONLY_ABSENT
    if abstraction == EXISTENCE:
        return ONLY_PRESENT
    if state == ABSENT:
        value: PathTerm | None = write.values.get(abstraction.column, NULL)
    else:
        value = write.assignments.get(abstraction.column)
    if value is None:
        return frozenset((state,))
    if isinstance(value, Const) and (abstraction.bound is None or value == NULL):
        return frozenset((value,))
    if abstraction.bound is None:
        return domain - ONLY_ABSENT
    base, offset = split_offset(value)
    is_increment = base == write.get_column(abstraction.column) and state in (EQUAL, ABOVE)
    if offset > 0 and (base == abstraction.bound or is_increment):
        return frozenset((ABOVE,))
    if value == abstraction.bound:
        return frozenset((EQUAL,))
    return ORDERED_STATES | {NULL} if can_be_null(value) else ORDERED_STATES


def can_be_null(value: PathTerm) -> bool:
    """Return whether `value` can be null once it has been evaluated."""
    if isinstance(value, Select):
        return can_be_null(value.first) or can_be_null(value.second)
    return value == NULL or not isinstance(value, Const | Input | Apply | Not)


def filter_states(
    statement: Statement,
    conditions: Iterable[Condition],
    abstraction: RowAbstraction,
    states: Iterable[RowState],
) -> list[RowState]:
    """Return the members of `states` that `statement` can have seen, given `conditions`."""
    site = statement.index
    tests = [(atom, value) for atom, value in conditions if site in collect_sites(atom)]
    return [
        state
        for state in states
        if all(evaluate_condition(a, site, abstraction, state) in (v, None) for a, v in tests)
    ]
