"""Reduced ordered decision diagrams over variables with finite domains.

Equivalent conditions are one integer, so no spelling of a condition changes a comparison.
"""

from collections.abc import Collection, Hashable
from typing import Generic, TypeVar

_V = TypeVar("_V", bound=Hashable)

Condition = int
NEVER, ALWAYS = 0, 1

# About a second of work. Each variable takes two frames of recursion.
_MAX_RESULT_COUNT = 400_000
_MAX_VARIABLE_COUNT = 300


class DiagramLimitError(Exception):
    """The conditions exceed `_MAX_RESULT_COUNT` or `_MAX_VARIABLE_COUNT`."""


class Diagrams(Generic[_V]):
    """A later variable is nearer to the root, so extending a path condition takes one node."""

    def __init__(self) -> None:
        self._variables: list[_V] = []
        self._levels: dict[_V, int] = {}
        self._nodes: list[tuple[int, tuple[Condition, ...]]] = [(-1, ()), (-1, ())]
        self._conditions: dict[tuple[int, tuple[Condition, ...]], Condition] = {}
        self._results: dict[tuple[object, ...], Condition] = {}

    def select_values(self, variable: _V, size: int, indexes: Collection[int]) -> Condition:
        """Return the condition that `variable` has one of `indexes`, among `size` values."""
        if variable not in self._levels:
            if len(self._variables) == _MAX_VARIABLE_COUNT:
                raise DiagramLimitError
            self._levels[variable] = len(self._variables)
            self._variables.append(variable)
        children = tuple(ALWAYS if index in indexes else NEVER for index in range(size))
        return self._create_node(self._levels[variable], children)

    def conjoin(self, *conditions: Condition) -> Condition:
        result = ALWAYS
        for condition in conditions:
            result = self._branch(condition, result, NEVER)
        return result

    def disjoin(self, *conditions: Condition) -> Condition:
        result = NEVER
        for condition in conditions:
            result = self._branch(condition, ALWAYS, result)
        return result

    def subtract(self, condition: Condition, excluded: Condition) -> Condition:
        return self._branch(excluded, NEVER, condition)

    def negate(self, condition: Condition) -> Condition:
        return self.subtract(ALWAYS, condition)

    def implies(self, premise: Condition, conclusion: Condition) -> bool:
        return self.subtract(premise, conclusion) == NEVER

    def list_variables(self, condition: Condition) -> list[_V]:
        """Return the variables on which `condition` depends."""
        reached, pending = {condition}, [condition]
        while pending:
            children = set(self._nodes[pending.pop()][1]) - reached
            reached |= children
            pending += children
        levels = {self._nodes[node][0] for node in reached - {NEVER, ALWAYS}}
        return [self._variables[level] for level in sorted(levels)]

    def assign_value(self, condition: Condition, variable: _V, index: int) -> Condition:
        """Return `condition` for the case that `variable` has the value with `index`."""
        (level, children), own_level = self._nodes[condition], self._levels[variable]
        if level <= own_level:
            return children[index] if level == own_level else condition
        if (result := self._results.get(key := ("assign", condition, own_level, index))) is None:
            assigned = tuple([self.assign_value(child, variable, index) for child in children])
            result = self._save_result(key, self._create_node(level, assigned))
        return result

    def _branch(self, test: Condition, if_true: Condition, if_false: Condition) -> Condition:
        if test in (NEVER, ALWAYS) or if_true == if_false:
            return if_true if test == ALWAYS else if_false
        if (if_true, if_false) == (ALWAYS, NEVER):
            return test
        if (result := self._results.get(key := (test, if_true, if_false))) is None:
            level, top_children = max(self._nodes[operand] for operand in key)
            columns = [
                self._nodes[operand][1]
                if self._nodes[operand][0] == level
                else (operand,) * len(top_children)
                for operand in key
            ]
            children = tuple(map(self._branch, *columns))
            result = self._save_result(key, self._create_node(level, children))
        return result

    def _save_result(self, key: tuple[object, ...], result: Condition) -> Condition:
        if len(self._results) == _MAX_RESULT_COUNT:
            raise DiagramLimitError
        self._results[key] = result
        return result

    def _create_node(self, level: int, children: tuple[Condition, ...]) -> Condition:
        if len(set(children)) == 1:
            return children[0]
        if (node := (level, children)) not in self._conditions:
            self._conditions[node] = len(self._nodes)
            self._nodes.append(node)
        return self._conditions[node]
