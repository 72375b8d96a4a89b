"""The names that the nodes of a directed graph reach, from one traversal for all queries."""

import functools
import operator
from collections.abc import Callable, Hashable, Iterable
from typing import Generic, TypeVar

from retrycheck.graphs import iter_components
from retrycheck.planner.blocker_masks import list_bit_indexes

_Node = TypeVar("_Node", bound=Hashable)


class ReachedNames(Generic[_Node]):
    """`describe_node` returns the names of a node, and its successors. It is called once for each.

    The nodes of a strongly connected component reach the same names, which one bit mask holds.
    """

    def __init__(
        self, describe_node: Callable[[_Node], tuple[Iterable[str], Iterable[_Node]]]
    ) -> None:
        self._describe_node = describe_node
        self._indexes: dict[str, int] = {}
        self._masks: dict[_Node, int] = {}
        self._sets: dict[int, frozenset[str]] = {}

    def collect_names(self, nodes: Iterable[_Node]) -> frozenset[str]:
        """Return the names of `nodes`, and of each node to which they lead."""
        nodes = list(nodes)
        self._add_masks([node for node in nodes if node not in self._masks])
        mask = _join_masks(map(self._masks.__getitem__, nodes))
        if mask not in self._sets:
            names = list(self._indexes)
            self._sets[mask] = frozenset(map(names.__getitem__, list_bit_indexes(mask)))
        return self._sets[mask]

    def _add_masks(self, nodes: list[_Node]) -> None:
        indexes, masks = self._indexes, self._masks
        own_masks, successors = dict[_Node, int](), dict[_Node, set[_Node]]()

        def list_open_successors(node: _Node) -> list[_Node]:
            names, later = self._describe_node(node)
            own_masks[node] = _join_masks(1 << indexes.setdefault(n, len(indexes)) for n in names)
            successors[node] = set(later)
            return [item for item in successors[node] if item not in masks]

        for component in iter_components(nodes, list_open_successors):
            later = (masks.get(item, 0) for node in component for item in successors[node])
            mask = _join_masks((*map(own_masks.__getitem__, component), *later))
            masks.update(dict.fromkeys(component, mask))


def _join_masks(masks: Iterable[int]) -> int:
    return functools.reduce(operator.or_, masks, 0)
