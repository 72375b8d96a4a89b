"""The theory of clocks: comparisons are consistent unless they form a cycle with a strict one."""

from bisect import bisect_left, insort
from collections import defaultdict, deque
from itertools import pairwise

from retrycheck.symbolic.smt.clauses import Clause, Model
from retrycheck.symbolic.terms import TRUE, Term, Terms

# For each clock, the clocks that are at least as large, each with the literal that says so.
_Graph = list[list[tuple[int, Term]]]


class Orders:
    """A negative literal is a strict comparison. `numbers` has the node of each clock in a graph.

    After `check_model` succeeds, `ranks` has a value for each node.
    """

    def __init__(self, terms: Terms, clauses: list[Clause]) -> None:
        self._terms = terms
        self._clauses = clauses
        self.numbers: dict[Term, int] = {}
        self.ranks: list[int] = []
        self._atoms: list[tuple[Term, int, int]] = []
        # (position, node) by chain, and (-left position, right position, atom) by pair of chains.
        self._chains: defaultdict[Term, list[tuple[int, int]]] = defaultdict(list)
        self._grids: defaultdict[tuple[Term, Term], list[tuple[int, int, Term]]] = defaultdict(list)

    def add_atom(self, atom: Term) -> None:
        nodes, numbers = self._terms.nodes, self.numbers
        _, left, right = nodes[atom]
        for clock in (left, right):
            if clock not in numbers:
                numbers[clock] = len(numbers)
                _, chain, position = nodes[clock]
                insort(self._chains[chain], (position, numbers[clock]))
        self._atoms.append((atom, numbers[left], numbers[right]))
        (_, left_chain, left_position), (_, right_chain, right_position) = nodes[left], nodes[right]
        self._relate_atom(
            self._grids[left_chain, right_chain], -left_position, right_position, atom
        )

    def _relate_atom(
        self, grid: list[tuple[int, int, Term]], first: int, second: int, atom: Term
    ) -> None:
        """An atom implies those that are larger in both coordinates. Link it to the nearest."""
        index, nearest = bisect_left(grid, (first, second)), None
        for _, position, other in grid[index:]:
            if position >= second and (nearest is None or position < nearest):
                self._clauses.append((-atom, other))
                if (nearest := position) == second:
                    break
        nearest = None
        for _, position, other in reversed(grid[:index]):
            if position <= second and (nearest is None or position > nearest):
                self._clauses.append((atom, -other))
                if (nearest := position) == second:
                    break
        grid.insert(index, (first, second, atom))

    def check_model(self, model: Model) -> bool:
        """Return whether `model` is consistent, or else add clauses that exclude some cycles."""
        graph: _Graph = [[] for _ in self.numbers]
        for chain in self._chains.values():
            for (_, earlier), (_, later) in pairwise(chain):
                graph[earlier].append((later, TRUE))
        for atom, left, right in self._atoms:
            if model[atom - 1] > 0:
                graph[left].append((right, atom))
            else:
                graph[right].append((left, -atom))
        self.ranks = ranks = _rank_components(graph)
        if len(set(ranks)) == len(ranks):
            return True
        used: set[int] = set()
        for atom, left, right in self._atoms:
            is_on_cycle = ranks[left] == ranks[right] and model[atom - 1] < 0
            if is_on_cycle and left not in used and right not in used:
                used.update((left, right))
                self._clauses.append((atom, *[-e for e in _find_path(graph, ranks, left, right)]))
        return not used


def _rank_components(graph: _Graph) -> list[int]:
    """Return the position, from 1, of each node's component in a topological order (Tarjan)."""
    count = len(graph)
    ranks, lows, stack, rank = [0] * count, [0] * count, list[int](), count + 1
    for root in (node for node in range(count) if not lows[node]):
        stack.append(root)
        lows[root] = 1
        frames = [(root, 1, iter(graph[root]))]
        while frames:
            node, depth, edges = frames[-1]
            for target, _ in edges:
                if not lows[target]:
                    stack.append(target)
                    lows[target] = len(stack)
                    frames.append((target, len(stack), iter(graph[target])))
                    break
                if lows[target] < lows[node] and not ranks[target]:
                    lows[node] = lows[target]
            else:
                frames.pop()
                if lows[node] < depth:
                    parent = frames[-1][0]
                    lows[parent] = min(lows[parent], lows[node])
                    continue
                rank -= 1
                for member in stack[depth - 1 :]:
                    ranks[member] = rank
                del stack[depth - 1 :]
    return ranks


def _find_path(graph: _Graph, ranks: list[int], start: int, end: int) -> list[Term]:
    """Return the literals of a shortest path between two nodes of one component."""
    parents, queue, rank = {start: (start, TRUE)}, deque([start]), ranks[start]
    while end not in parents:
        node = queue.popleft()
        for target, literal in graph[node]:
            if ranks[target] == rank and target not in parents:
                parents[target] = node, literal
                queue.append(target)
    path = []
    while end != start:
        end, literal = parents[end]
        path.append(literal)
    return path
