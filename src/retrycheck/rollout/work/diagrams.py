"""Reduced ordered decision diagrams over variables with finite domains.

Equivalent conditions are one integer, so no spelling of a condition changes a comparison.
"""

from collections.abc import Callable, Collection, Hashable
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

    def map_excluded_indexes(
        self, condition: Condition, is_selected: Callable[[_V], bool]
    ) -> dict[_V, set[int]]:
        """Return the indexes for which `assign_value` gives `NEVER`, without creating a node.

        The keys are the selected variables that each path to `ALWAYS` tests.
        """
        excluded = {}
        for level, variable in enumerate(self._variables):
            if is_selected(variable) and (tests := self._list_tests(condition, level)):
                columns = enumerate(zip(*tests, strict=True))
                excluded[variable] = {index for index, column in columns if not any(column)}
        return excluded

    def _list_tests(self, condition: Condition, level: int) -> list[tuple[Condition, ...]]:
        """Return the children of each node of `level`, unless a path to `ALWAYS` has none."""
        tests, reached, pending = [], {NEVER, condition}, [condition]
        while pending:
            node_level, children = self._nodes[pending.pop()]
            if node_level < level:
                return []
            if node_level == level:
                tests.append(children)
            else:
                pending += set(children) - reached
                reached.update(children)
        return tests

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
        if test <= ALWAYS or if_true == if_false:
            return if_true if test == ALWAYS else if_false
        if if_true == ALWAYS and if_false == NEVER:
            return test
        if (result := self._results.get(key := (test, if_true, if_false))) is None:
            nodes = self._nodes
            first, second, third = nodes[test], nodes[if_true], nodes[if_false]
            level, top_children = max(first, second, third)
            size = len(top_children)
            children = map(
                self._branch,
                first[1] if first[0] == level else (test,) * size,
                second[1] if second[0] == level else (if_true,) * size,
                third[1] if third[0] == level else (if_false,) * size,
            )
            result = self._save_result(key, self._create_node(level, tuple(children)))
        return result

    def _save_result(self, key: tuple[object, ...], result: Condition) -> Condition:
        if len(self._results) == _MAX_RESULT_COUNT:
            raise DiagramLimitError
        self._results[key] = result
        return result

    def _create_node(self, level: int, children: tuple[Condition, ...]) -> Condition:
        if children.count(children[0]) == len(children):
            return children[0]
        condition = self._conditions.setdefault(node := (level, children), len(self._nodes))
        if condition == len(self._nodes):
            self._nodes.append(node)
        return condition
