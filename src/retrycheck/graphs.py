"""The strongly connected components of a directed graph."""

from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import TypeVar

_Node = TypeVar("_Node", bound=Hashable)


def iter_components(
    nodes: Iterable[_Node], get_successors: Callable[[_Node], Iterable[_Node]]
) -> Iterator[list[_Node]]:
    """Yield each component after all that it leads to. This is the path-based algorithm."""
    # The position of each visited node in `open_nodes`, or -1 once its component is complete.
    positions: dict[_Node, int] = {}
    open_nodes, boundaries = list[_Node](), list[int]()
    stack = [(-1, iter(nodes))]
    while stack:
        start, successors = stack[-1]
        for node in successors:
            if (position := positions.get(node)) is None:
                position = positions[node] = len(open_nodes)
                open_nodes.append(node)
                boundaries.append(position)
                stack.append((position, iter(get_successors(node))))
                break
            while 0 <= position < boundaries[-1]:
                boundaries.pop()
        else:
            stack.pop()
            if stack and boundaries[-1] == start:
                component = open_nodes[boundaries.pop() :]
                del open_nodes[start:]
                positions.update(dict.fromkeys(component, -1))
                yield component
