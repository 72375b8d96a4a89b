"""The columns whose values decide what an operation does."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import lru_cache

from retrycheck.model.steps import Call, Insert
from retrycheck.rules.events import Paths, Point, Statement
from retrycheck.rules.nulls import NullIndex
from retrycheck.rules.terms import (
    EXISTS,
    Apply,
    Column,
    Expiry,
    PathTerm,
    Reply,
    is_input_term,
    list_leaves,
    split_offset,
)

_CACHE_SIZE = 128


@dataclass(slots=True)
class Observations:
    """`copied` holds the members of `columns` that are used other than in a branch.

    `outcome_sites` holds the indexes of the calls whose outcome is observed.
    `has_duplicate_reply` says that a repeat with another reply can make a difference.
    """

    columns: set[Column] = field(default_factory=set)
    copied: set[Column] = field(default_factory=set)
    outcome_sites: set[int] = field(default_factory=set)
    has_duplicate_reply: bool = False

    def add_terms(self, terms: Iterable[PathTerm], is_branch: bool = False) -> None:
        for term in terms:
            for leaf in list_leaves(term):
                if isinstance(leaf, Column):
                    self.columns.add(leaf)
                    if not is_branch:
                        self.copied.add(leaf)
                elif isinstance(leaf, Reply):
                    self.has_duplicate_reply |= leaf.can_vary
                    if leaf.outcomes:
                        self.outcome_sites.add(leaf.site)


@lru_cache(_CACHE_SIZE)
def collect_observations(index: NullIndex, paths: Paths, is_monitored: bool) -> Observations:
    """Return what decides the branches, keys, matches and failures of `paths`. Never mutate it.

    With `is_monitored`, add what decides whether a write is work. Branches that only choose a
    result are left out.
    """
    observations = Observations()
    atoms = {atom for point in _iter_counted_points(paths) for atom in point.conditions}
    observations.add_terms(atoms, is_branch=True)
    observations.add_terms(paths.joined_conditions)
    for statement in paths.statements:
        observations.add_terms(statement.key)
        if statement.where is not None:
            observations.add_terms((statement.where,))
        if _depends_on_existence(index, statement):
            observations.columns.add(statement.get_column(EXISTS))
        if is_monitored and not statement.step.bookkeeping:
            observations.add_terms(_iter_change_terms(index, statement))
    for send in paths.sends:
        # A total counts the outcome of a bookkeeping call that has a binding.
        is_bound = isinstance(send.step, Call) and send.step.binding is not None
        if is_bound and send.step.bookkeeping and send.can_reply_vary:
            observations.has_duplicate_reply = True
        if send.key is not None:
            observations.add_terms((*send.key, *send.values.values()))
    for acquire in paths.acquires:
        observations.add_terms(acquire.key)
    for point, term in paths.operands:
        if not isinstance(term, Column) or index.can_hold_null(term):
            observations.add_terms((term,))
        elif any(event.index == term.site for event in point.trail):
            observations.columns.add(term.existence)
    return observations


def reads_expiry(term: PathTerm) -> bool:
    return any(isinstance(leaf, Expiry) for leaf in list_leaves(term))


def _iter_counted_points(paths: Paths) -> Iterator[Point]:
    """Yield the points after a commit, a send or an observation that a total can count."""
    yield from paths.actions
    for ending in paths.endings:
        if ending.is_rejection or any(map(reads_expiry, ending.point.conditions)):
            yield ending.point


def _depends_on_existence(index: NullIndex, statement: Statement) -> bool:
    step = statement.step
    if not isinstance(step, Insert):
        return statement.is_write or statement.is_locking_read
    always_writes = bool(statement.assignments) and statement.where is None
    return index.tables[statement.table].unique and not (statement.has_fresh_key or always_writes)


def _iter_change_terms(index: NullIndex, write: Statement) -> Iterator[PathTerm]:
    """Yield what decides whether `write` changes a row that it matches."""
    guard = index.get_guard_read(write) if write.assignments else None
    sources = (write,) if guard is None else (write, guard.read)

    def is_old_value(term: PathTerm, column: str) -> bool:
        return any(term == source.get_column(column) for source in sources)

    for column, value in write.assignments.items():
        base, offset = split_offset(value)
        if offset != 0 and is_old_value(base, column):
            return
    for column, value in write.assignments.items():
        if not (
            isinstance(value, Apply)
            and value.operator in ("+", "-")
            and is_old_value(value.left, column)
            and is_input_term(value.right)
        ):
            yield write.get_column(column)
            yield value
        elif isinstance(write.step, Insert):
            yield write.get_column(EXISTS)
