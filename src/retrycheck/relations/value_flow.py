"""The value-flow analysis: which steps can use one key, because senders have passed a value on.

A node of the graph is a `Flow`, and each of its edges is the summary of one send. All targets
share the nodes. Each literal that a route has fixed is `FIXED` further upstream, so that routes
which differ only in literals share them too. What can reach a node is a bit set, and the least
fixpoint of unions over the edges. No path is listed, and no two are compared.
"""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.terms import LocalValue, Term
from retrycheck.model.expressions import InputField
from retrycheck.relations.arrivals import (
    FIXED,
    VALUE_POSITION,
    Arrival,
    ArrivalIndex,
    ConflictKind,
    Conflicts,
    create_arrival,
    iter_positions,
)
from retrycheck.relations.routes import Flow, Route, RouteFinder, Senders, create_flow
from retrycheck.relations.views import DerivedRelations, Subject, create_view, derive_relation
from retrycheck.relations.work_limit import WorkLimitError

# The most edges that may lie upstream of the steps of one target. About three CPU-seconds.
MAX_EDGE_COUNT = 200_000

# A channel, or the name of an external.
Target = Channel | str
# The steps to compare, each with its key in terms of the receiver, if it has one in the model.
Starts = Mapping[Route, tuple[Term, ...]]
KindFilter = Callable[[ConflictKind], bool]


class _Edge(NamedTuple):
    arrival: Arrival
    upstream: Flow | None


class Origins(NamedTuple):
    """What can reach one step. Each member is a bit set.

    `arrivals` has the routes to the step, and `conflicts` those that can use the key of one of them
    with another value. `fixed_terms` has the terms that `FIXED` can stand for.
    """

    arrivals: int
    conflicts: Conflicts
    fixed_terms: int


class TargetViews:
    """A view for each target, with the subjects and the upstream channels that it has read."""

    def __init__(self, derived: DerivedRelations) -> None:
        self._derived = derived
        self._views: dict[Target, Senders] = {}
        self.subjects = defaultdict[Target, set[Subject]](set)
        self.channels = defaultdict[Target, set[Channel]](set)

    def get_view(self, target: Target) -> Senders:
        if target not in self._views:
            view = create_view(self._derived, self.subjects[target])
            self._views[target] = Senders(view.profiles, view.sending_services)
        return self._views[target]


@derive_relation(level=1)
def _list_edges(
    senders: Senders, node: Flow | Route, received_key: tuple[Term, ...]
) -> Mapping[None, list[_Edge]]:
    """Return the edges into a flow or a start. An edit that keeps them repeats no fixpoint."""
    finder = RouteFinder(senders.profiles, senders.sending_services)
    routes = finder.list_sources(node) if isinstance(node, Flow) else finder.list_local_routes(node)
    return {
        None: [
            _Edge(create_arrival(finder, route, received_key), _abstract_flow(finder, route))
            for route in routes
        ]
    }


class _FlowGraph:
    """The flows upstream of some steps. No result for one step depends on the others."""

    def __init__(self, views: TargetViews) -> None:
        self._views = views
        # Upstream nodes come first, as far as cycles allow.
        self.nodes: dict[Flow, list[_Edge]] = {}
        self.starts: dict[Route, list[_Edge]] = {}
        self.edge_count = 0
        self._overflowed_flows = set[Flow]()

    def add_starts(self, target: Target, starts: Starts) -> None:
        """Add all that is upstream of `starts`, or raise `WorkLimitError` and add nothing."""
        edges = {start: self._get_edges(target, start, key) for start, key in starts.items()}
        nodes: dict[Flow, list[_Edge]] = {}
        edge_count = 0
        for flow in _iter_upstream(edge for each in edges.values() for edge in each):
            edge_count += self._explore_flow(flow, nodes)
            if edge_count > MAX_EDGE_COUNT:
                raise WorkLimitError
        self.nodes |= nodes
        self.starts |= edges
        self.edge_count += edge_count

    def _get_edges(self, target: Target, node: Flow | Route, key: tuple[Term, ...]) -> list[_Edge]:
        edges = _list_edges(self._views.get_view(target), node, key)[None]
        self._views.channels[target].update(flow.channel for flow in _iter_upstream(edges))
        return edges

    def _explore_flow(self, root: Flow, nodes: dict[Flow, list[_Edge]]) -> int:
        """Add the new nodes upstream of `root` to `nodes` in postorder, and count their edges."""
        stack: list[tuple[Flow, Iterator[Flow]]] = [(root, iter([root]))]
        open_nodes: dict[Flow, list[_Edge]] = {}
        edge_count = 0
        while stack:
            flow = next(stack[-1][1], None)
            if flow is None:
                if (finished := stack.pop()[0]) in open_nodes:
                    nodes[finished] = open_nodes.pop(finished)
            elif flow not in self.nodes and flow not in nodes and flow not in open_nodes:
                edges = open_nodes[flow] = self._get_edges(flow.channel, flow, flow.key)
                edge_count += len(edges)
                if edge_count > MAX_EDGE_COUNT or flow in self._overflowed_flows:
                    self._overflowed_flows.add(root)
                    raise WorkLimitError
                stack.append((flow, _iter_upstream(edges)))
        return edge_count


def _iter_upstream(edges: Iterable[_Edge]) -> Iterator[Flow]:
    return (edge.upstream for edge in edges if edge.upstream is not None)


def _abstract_flow(finder: RouteFinder, route: Route) -> Flow | None:
    """Two routes share a key with a local value only through its operation, and part after it."""
    if any(type(part) is LocalValue for part in route.key):
        return None
    key, values = (
        tuple(term if type(term) is InputField else FIXED for term in terms)
        for terms in (route.key, route.values)
    )
    return create_flow(finder, route._replace(key=key, values=values))


class ValueFlow:
    """The fixpoint of `graph`."""

    def __init__(self, graph: _FlowGraph) -> None:
        self._graph = graph
        edges = (e for each in (graph.nodes, graph.starts) for v in each.values() for e in v)
        self._index = ArrivalIndex(edge.arrival for edge in edges)
        self._term_indexes: dict[tuple[int, Term], int] = {}
        self._terms: list[Term] = []
        self._position_masks = defaultdict[int, int](int)
        own = {flow: self._summarize_edges(edges) for flow, edges in graph.nodes.items()}
        self._origins = _compute_fixpoint(own, graph.nodes)

    def _summarize_edges(self, edges: list[_Edge]) -> Origins:
        arrivals = [edge.arrival for edge in edges]
        fixed_terms = 0
        for arrival in arrivals:
            for position, term in iter_positions(arrival.route):
                if type(term) is not InputField and term != FIXED:
                    index = self._term_indexes.setdefault((position, term), len(self._terms))
                    if index == len(self._terms):
                        self._terms.append(term)
                    bit = 1 << index
                    self._position_masks[position] |= bit
                    fixed_terms |= bit
        conflicts = self._index.collect_conflicts(arrivals)
        return Origins(self._index.collect_bits(arrivals), conflicts, fixed_terms)

    def get_origins(self, start: Route) -> Origins:
        edges = self._graph.starts[start]
        upstream = map(self._origins.__getitem__, _iter_upstream(edges))
        return join_origins((self._summarize_edges(edges), *upstream))

    def has_local_key(self, origins: Origins) -> bool:
        return bool(origins.arrivals & self._index.local_bits)

    def is_within_limit(self, starts: Iterable[Route]) -> bool:
        """Tell whether a graph of `starts` alone would have been built."""
        arrivals = 0
        for flow in {f for start in starts for f in _iter_upstream(self._graph.starts[start])}:
            arrivals |= self._origins[flow].arrivals
        return arrivals.bit_count() <= MAX_EDGE_COUNT

    def can_conflict(self, first: Origins, second: Origins, is_counted: KindFilter) -> bool:
        """Tell whether two steps can use one key with different values.

        If it is false for a join of several steps, it is false for each.
        """
        pairs = ((first, second), (second, first))
        return all(self._has_conflict(own, other, is_counted) for own, other in pairs)

    def _has_conflict(self, first: Origins, second: Origins, is_counted: KindFilter) -> bool:
        def can_match(position: int) -> bool:
            mask = self._position_masks[position]
            if position == VALUE_POSITION:
                return ((first.fixed_terms | second.fixed_terms) & mask).bit_count() > 1
            return bool(first.fixed_terms & second.fixed_terms & mask)

        return any(
            is_counted(kind) and conflicts & second.arrivals and all(map(can_match, kind.positions))
            for kind, conflicts in first.conflicts.items()
        )

    def find_replacing_operation(
        self, origins: Origins, channel: Channel, received: Route
    ) -> str | None:
        """Return a receiver on `channel` that leads to the key of `received` with another value."""

        def resolve_term(position: int, term: Term) -> Term:
            bits = origins.fixed_terms & self._position_masks[position] if term == FIXED else 0
            return self._terms[bits.bit_length() - 1] if bits.bit_count() == 1 else term

        def resolve_route(route: Route) -> Route:
            *key, value = itertools.starmap(resolve_term, iter_positions(route))
            return route._replace(key=tuple(key), values=(value,))

        index = self._index
        return index.find_replacing_operation(origins.arrivals, channel, received, resolve_route)


def iter_value_flows(
    views: TargetViews, starts: Mapping[Target, Starts]
) -> Iterator[tuple[Target, ValueFlow | None]]:
    """Yield each target with an analysis of its `starts`, or with `None` beyond the limit."""
    pending = list(starts)[::-1]
    while pending:
        graph, targets = _FlowGraph(views), []
        while pending and graph.edge_count <= MAX_EDGE_COUNT:
            try:
                graph.add_starts(target := pending.pop(), starts[target])
                targets.append(target)
            except WorkLimitError:
                yield target, None
        flow = ValueFlow(graph)
        yield from ((t, flow if flow.is_within_limit(starts[t]) else None) for t in targets)


def join_origins(members: Iterable[Origins]) -> Origins:
    arrivals, conflicts, fixed_terms = 0, defaultdict[ConflictKind, int](int), 0
    for origins in members:
        arrivals |= origins.arrivals
        fixed_terms |= origins.fixed_terms
        for kind, bits in origins.conflicts.items():
            conflicts[kind] |= bits
    return Origins(arrivals, conflicts, fixed_terms)


def _compute_fixpoint(
    origins: dict[Flow, Origins], nodes: dict[Flow, list[_Edge]]
) -> dict[Flow, Origins]:
    """Join each of `origins` with those upstream. Postorder needs few passes."""
    upstream = {flow: {*_iter_upstream(edges)} for flow, edges in nodes.items()}
    changed = set(nodes)
    while changed:
        earlier, changed = changed, set()
        for flow, sources in upstream.items():
            if news := [origins[each] for each in sources if each in earlier or each in changed]:
                joined = join_origins((origins[flow], *news))
                if joined != origins[flow]:
                    origins[flow] = joined
                    changed.add(flow)
    return origins
