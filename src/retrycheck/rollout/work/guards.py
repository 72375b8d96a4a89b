"""Finds the tests that a condition of the base has, and that of the edit lacks.

A test of an outcome, of the presence of a row or of a version must keep out all that it did. Any
other test is a business condition, which may change, but not disappear.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from retrycheck.rollout.work.diagrams import NEVER, Condition, Diagrams
from retrycheck.rollout.work.profiles import TIMEOUT
from retrycheck.rollout.work.terms import Source, Term
from retrycheck.schema.values import Scalar


class Guard(NamedTuple):
    """A step never runs for the `excluded` values of `variable`, and less for `restricted`."""

    variable: Term
    excluded: frozenset[Scalar]
    restricted: frozenset[Scalar]

    @property
    def stored_sources(self) -> set[Source]:
        return {source for source in self.variable.sources if source.owner}

    @property
    def owner(self) -> str:
        return min((source.owner for source in self.stored_sources), default="")

    def describe_test(self) -> str:
        if self.variable.kind == "outcome":
            return f"the outcome of {self.owner}"
        if self.variable.kind == "row":
            return f"whether {self.owner} has the key"
        sources = sorted(self.stored_sources or self.variable.sources)
        names = (m if m.endswith(")") else f"{owner or 'input'}.{m}" for owner, m in sources)
        return " and ".join(names)


def list_guards(diagrams: Diagrams[Term], condition: Condition) -> list[Guard]:
    guards = []
    for variable in diagrams.list_variables(condition):
        if variable.kind == "fault" or not variable.sources:
            continue
        cases = {
            value: diagrams.assign_value(condition, variable, index)
            for index, value in enumerate(variable.domain)
        }
        widest = diagrams.disjoin(*cases.values())
        if variable.kind == "outcome":
            # Without `on_timeout`, the attempt fails.
            cases.setdefault(TIMEOUT, NEVER)
        excluded = frozenset(value for value, case in cases.items() if case == NEVER)
        restricted = frozenset(value for value, case in cases.items() if case != widest)
        guards.append(Guard(variable, excluded, restricted))
    return guards


def iter_lost_guards(
    old_guards: Sequence[Guard],
    guards: Sequence[Guard],
    is_same_owner: Callable[[str, str], bool],
    is_set_by_model: Callable[[Source], bool],
) -> Iterator[Guard]:
    """The test of a value that `is_set_by_model` also counts as lost if it is inverted."""
    unpaired = list(guards)
    for old in sorted(old_guards, key=lambda guard: -len(guard.restricted)):
        if _is_contradicted(old, old_guards, guards):
            yield old
            continue
        if old.variable.kind == "value":
            is_state = any(map(is_set_by_model, old.stored_sources or old.variable.sources))
            if not _has_successor(old, old_guards, guards, is_same_owner) or (
                is_state and _is_inverted(old, guards)
            ):
                yield old
            continue
        candidates = [g for g in guards if is_same_owner(old.owner, g.owner) and _covers(g, old)]
        # A row can be tested twice, and then once. Another row or call needs a test of its own.
        same = [g for g in candidates if g.variable.name == old.variable.name]
        if same and old.variable.kind != "outcome":
            continue
        old_names = {guard.variable.name for guard in old_guards}
        others = (g for g in candidates if g.variable.name not in old_names)
        if partner := next((g for g in (*same, *others) if g in unpaired), None):
            unpaired = [g for g in unpaired if g.variable != partner.variable]
        elif old.restricted != {TIMEOUT} or _can_pass_timeout(old, guards):
            yield old


def _covers(guard: Guard, old: Guard) -> bool:
    """A value that is gone from the domain needs no test."""
    domain = {*guard.variable.domain, TIMEOUT}
    return (
        guard.variable.kind == old.variable.kind
        and old.excluded & domain <= guard.excluded
        and old.restricted & domain <= guard.restricted
    )


def _can_pass_timeout(old: Guard, guards: Iterable[Guard]) -> bool:
    """The search decides whether the steps after a timeout are safe, unless they test for it."""
    return any(guard.variable.name == old.variable.name for guard in guards)


def _has_successor(
    old: Guard,
    old_guards: Sequence[Guard],
    guards: Iterable[Guard],
    is_same_owner: Callable[[str, str], bool],
) -> bool:
    """Tell whether one of `guards` tests the same column or field, or one that is newly tested.

    The test of another row counts only if the base had none of that row.
    """
    tested = set[Source]().union(*(guard.variable.sources for guard in old_guards))
    other_rows = set[bytes]().union(*(g.variable.rows for g in old_guards if g.owner == old.owner))
    other_rows -= old.variable.rows
    for guard in (guard for guard in guards if guard.variable.kind in ("value", "version")):
        sources = guard.stored_sources or guard.variable.sources
        if old.variable.rows and guard.variable.rows and guard.variable.rows <= other_rows:
            continue
        if not sources.isdisjoint(old.stored_sources or old.variable.sources):
            return True
        if any(not old.owner or is_same_owner(old.owner, s.owner) for s in sources - tested):
            return True
    return False


def _is_contradicted(old: Guard, old_guards: Iterable[Guard], guards: Iterable[Guard]) -> bool:
    """Tell whether two tests of the term of `old` agreed, and now admit no common value."""
    name, domain = old.variable.name, set(old.variable.domain)
    old_excluded, excluded = (
        set[Scalar]().union(*(guard.excluded for guard in each if guard.variable.name == name))
        for each in (old_guards, guards)
    )
    return old.variable.kind != "outcome" and domain <= excluded and not domain <= old_excluded


def _is_inverted(old: Guard, guards: Iterable[Guard]) -> bool:
    admitted = set(old.variable.domain) - old.restricted - {None}
    same = [guard for guard in guards if guard.variable.name == old.variable.name]
    return bool(same) and all(guard.restricted - {None} == admitted for guard in same)
