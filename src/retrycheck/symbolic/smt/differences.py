"""Conjunctions of bounds on integers and on their differences, as a search for negative cycles.

Most comparisons of a model have this form, and a context of Z3 costs more than solving them.
"""

from collections import defaultdict, deque

from retrycheck.symbolic.smt.comparisons import Comparison
from retrycheck.symbolic.terms import Term

# No term has this index. It stands for the number 0.
_ZERO = 0
_MAX_SPLIT_COUNT = 64


class DifferenceSolver:
    """Ignores each of `facts` that has another form, and the disequalities beyond a few splits.

    So a core has no solution, but without a core the caller must test `get_values`.
    """

    def __init__(self, facts: dict[Comparison, bool]) -> None:
        self._facts = facts
        self._values = defaultdict[Term, int](int)
        # For each `right`, the items (`left`, `bound`, source) of `left <= right + bound`.
        self._edges = defaultdict[Term, list[tuple[Term, int, Comparison]]](list)
        self._disequalities: list[tuple[Term, Term, Comparison]] = []
        self._split_count = 0

    def find_core(self) -> list[Comparison]:
        """Return facts that have no solution, in their order, or none."""
        core = self._add_facts() or self._split_disequalities()
        return [comparison for comparison in self._facts if comparison in core]

    def get_values(self) -> dict[Term, int]:
        offset = self._values[_ZERO]
        return {term: value - offset for term, value in self._values.items() if term != _ZERO}

    def _add_facts(self) -> set[Comparison]:
        for comparison, is_true in self._facts.items():
            is_equality, constant, summands = comparison
            if [factor for _, factor in summands] not in ([1], [1, -1]):
                continue
            left, right = summands[0][0], summands[1][0] if len(summands) == 2 else _ZERO
            if is_true:
                core = self._add_edge(left, right, -constant, comparison)
                if is_equality and not core:
                    core = self._add_edge(right, left, constant, comparison)
            elif is_equality:
                self._disequalities.append((left, right, comparison))
                continue
            else:
                core = self._add_edge(right, left, constant - 1, comparison)
            if core:
                return core
        return set()

    def _add_edge(self, left: Term, right: Term, bound: int, source: Comparison) -> set[Comparison]:
        """Lower values until `left <= right + bound`. If that lowers `right`, return the cycle."""
        values, edges = self._values, self._edges
        if values[left] > values[right] + bound:
            lowered, parents = {left: values[right] + bound}, {left: (right, source)}
            queue = deque([left])
            while queue:
                node = queue.popleft()
                for target, weight, reason in edges[node]:
                    if lowered.get(target, values[target]) <= (value := lowered[node] + weight):
                        continue
                    if target == right:
                        cycle = {reason}
                        while node != right:
                            node, earlier_reason = parents[node]
                            cycle.add(earlier_reason)
                        return cycle
                    lowered[target], parents[target] = value, (node, reason)
                    queue.append(target)
            values.update(lowered)
        edges[right].append((left, bound, source))
        return set()

    def _split_disequalities(self) -> set[Comparison]:
        """Try both orders of the operands of a disequality that the values violate."""
        values = self._values
        violated = (e for e in self._disequalities if values[e[0]] - values[e[1]] + e[2][1] == 0)
        if (disequality := next(violated, None)) is None or self._split_count == _MAX_SPLIT_COUNT:
            return set()
        self._split_count += 1
        left, right, source = disequality
        joined = set[Comparison]()
        for first, second, bound in ((right, left, source[1] - 1), (left, right, -source[1] - 1)):
            if not (core := self._add_edge(first, second, bound, source)):
                if not (core := self._split_disequalities()):
                    return core
                self._edges[second].pop()
            if source not in core:
                return core
            joined |= core
        return joined
