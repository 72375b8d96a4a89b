"""The value-flow analysis: which steps can use one key, because senders have passed a value on.

A node of the graph is a `Flow`, and each of its edges is the summary of one send. All targets
share the nodes. Each literal that a route has fixed is `FIXED` further upstream, so that routes
which differ only in literals share them too. What can reach a node is a bit set, and the least
fixpoint of unions over the edges. No path is listed, and no two are compared.
"""

import itertools
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from typing import ClassVar, NamedTuple, cast
from weakref import WeakValueDictionary

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.terms import LocalValue, Term
from retrycheck.graphs import iter_components
from retrycheck.model.expressions import InputField
from retrycheck.relations.arrivals import (
    FIXED,
    VALUE_POSITION,
    Arrival,
    ArrivalGroups,
    ArrivalIndex,
    ConflictKind,
    Conflicts,
    create_arrival,
    iter_positions,
)
from retrycheck.relations.projections import Subject
from retrycheck.relations.routes import (
    Flow,
    Route,
    RouteFinder,
    Senders,
    create_flow,
    list_keyed_services,
)
from retrycheck.relations.views import DerivedRelations, create_view, derive_relation
from retrycheck.relations.work_limit import WorkLimitError

# The most edges that may lie upstream of the steps of one target. About three CPU-seconds.
MAX_EDGE_COUNT = 200_000
# The edges of a topic with more publishers are derived for each of them.
_MAX_UNSPLIT_SERVICE_COUNT = 16

# A channel, or the name of an external.
Target = Channel | str
# The steps to compare, each with its key in terms of the receiver, if it has one in the model.
Starts = Mapping[Route, tuple[Term, ...]]
KindFilter = Callable[[ConflictKind], bool]


class _Node:
    """Stands for a flow or a start. Equal ones are one object, whose hash takes no time."""

    __slots__ = ("__weakref__", "key", "subject")
    _instances: ClassVar = WeakValueDictionary[Hashable, "_Node"]()
    subject: Flow | Route
    key: tuple[Term, ...]

    def __new__(cls, subject: Flow | Route, key: tuple[Term, ...]) -> "_Node":
        """`key` is that of `subject` in terms of its receiver."""
        if (node := cls._instances.get((subject, key))) is None:
            node = cls._instances[subject, key] = super().__new__(cls)
            node.subject, node.key = subject, key
        return node

    def __reduce__(self) -> tuple[type, tuple[object, ...]]:
        return _Node, (self.subject, self.key)


class _Edges(NamedTuple):
    """The sends into a node, the flows that they continue, and the channels of those.

    `fixed_terms` has each position of a route with a term that `FIXED` replaces upstream.
    """

    arrivals: list[Arrival]
    upstream: tuple[_Node, ...]
    channels: frozenset[Channel]
    fixed_terms: frozenset[tuple[int, Term]]


class Origins(NamedTuple):
    """What can reach one step. Each member is a bit set.

    `arrivals` has the routes to the step, and `conflicts` those that can use the key of one of them
    with another value. `fixed_terms` has the terms that `FIXED` can stand for.
    """

    arrivals: int
    conflicts: Conflicts
    fixed_terms: int


class EdgeMemo(dict[_Node, tuple[Target, _Edges]]):
    """The edges of each node, and the target of which their reads are dependencies already.

    An edit can give a start another target, and leave its node as it is.
    """

    def copy_unchanged(self, changes: Iterable[Subject]) -> "EdgeMemo":
        memo = EdgeMemo(self)
        for subject in changes:
            if isinstance(node := subject[1], _Node) and subject[0] == "_list_edges":
                memo.pop(node, None)
        return memo


class TargetViews:
    """A view for each target, with the subjects and the upstream channels that it has read."""

    def __init__(self, derived: DerivedRelations, edges: EdgeMemo) -> None:
        self._derived, self._edges = derived, edges
        self._views: dict[Target, Senders] = {}
        self.subjects = defaultdict[Target, set[Subject]](set)
        self.channels = defaultdict[Target, set[Channel]](set)

    def get_view(self, target: Target) -> Senders:
        if target not in self._views:
            view = create_view(self._derived, self.subjects[target])
            self._views[target] = Senders(view.profiles, view.sending_services)
        return self._views[target]

    def get_edges(self, target: Target, node: _Node) -> _Edges:
        known_target, edges = self._edges.get(node, (None, None))
        if edges is None or known_target != target:
            edges = _list_edges(self.get_view(target), node)[None]
            self._edges[node] = target, edges
            self.channels[target] |= edges.channels
        return edges


@derive_relation(level=3)
def _list_edges(senders: Senders, node: _Node) -> Mapping[None, _Edges]:
    """Return the edges into `node`. An edit that keeps them repeats no fixpoint."""
    subject = node.subject
    if not (isinstance(subject, Flow) and subject.channel.is_topic):
        return {None: _follow_sends(senders, node, "")}
    services = list_keyed_services(senders, subject)
    if len(services) <= _MAX_UNSPLIT_SERVICE_COUNT:
        return {None: _follow_sends(senders, node, "")}
    parts = [_list_service_edges(senders, node, service)[None] for service in services]
    edges = _Edges(
        [arrival for part in parts for arrival in part.arrivals],
        tuple(dict.fromkeys(each for part in parts for each in part.upstream)),
        frozenset[Channel]().union(*(part.channels for part in parts)),
        frozenset[tuple[int, Term]]().union(*(part.fixed_terms for part in parts)),
    )
    return {None: edges}


@derive_relation(level=2)
def _list_service_edges(senders: Senders, node: _Node, service: str) -> Mapping[None, _Edges]:
    return {None: _follow_sends(senders, node, service)}


def _follow_sends(senders: Senders, node: _Node, service: str) -> _Edges:
    finder, subject = RouteFinder(senders.profiles, senders.sending_services), node.subject
    if isinstance(subject, Flow):
        routes = finder.list_sources(subject, service=service)
    else:
        routes = finder.list_local_routes(subject)
    flows = list(filter(None, (_abstract_flow(finder, route) for route in routes)))
    positions = (position for route in routes for position in iter_positions(route))
    return _Edges(
        [create_arrival(finder, route, node.key) for route in routes],
        tuple(dict.fromkeys(_Node(flow, flow.key) for flow in flows if finder.has_source(flow))),
        frozenset(flow.channel for flow in flows),
        frozenset((p, t) for p, t in positions if type(t) is not InputField and t != FIXED),
    )


class _FlowGraph:
    """The flows upstream of some steps. No result for one step depends on the others."""

    def __init__(self, views: TargetViews) -> None:
        self._views = views
        self.nodes: dict[_Node, _Edges] = {}
        self.starts: dict[Route, _Edges] = {}
        self.edge_count = 0
        self._overflowed_nodes = set[_Node]()

    def add_starts(self, target: Target, starts: Starts) -> None:
        """Add all that is upstream of `starts`, or raise `WorkLimitError` and add nothing."""
        edges = {s: self._views.get_edges(target, _Node(s, key)) for s, key in starts.items()}
        nodes: dict[_Node, _Edges] = {}
        edge_count = 0
        for node in (node for edge in edges.values() for node in edge.upstream):
            edge_count += self._explore_node(node, nodes)
            if edge_count > MAX_EDGE_COUNT:
                raise WorkLimitError
        self.nodes |= nodes
        self.starts |= edges
        self.edge_count += edge_count

    def _explore_node(self, root: _Node, nodes: dict[_Node, _Edges]) -> int:
        """Add the new nodes upstream of `root` to `nodes`, and count their edges."""
        pending, edge_count = [root], 0
        while pending:
            if (node := pending.pop()) not in self.nodes and node not in nodes:
                channel = cast(Flow, node.subject).channel
                edges = nodes[node] = self._views.get_edges(channel, node)
                edge_count += len(edges.arrivals)
                if edge_count > MAX_EDGE_COUNT or node in self._overflowed_nodes:
                    self._overflowed_nodes.add(root)
                    raise WorkLimitError
                pending += edges.upstream
        return edge_count

    def count_upstream_edges(self, starts: Iterable[Route]) -> int:
        pending = [node for start in starts for node in self.starts[start].upstream]
        found = set[_Node]()
        while pending:
            if (node := pending.pop()) not in found:
                found.add(node)
                pending += self.nodes[node].upstream
        return sum(len(self.nodes[node].arrivals) for node in found)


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

    def __init__(self, graph: _FlowGraph, groups: ArrivalGroups) -> None:
        self._graph, nodes = graph, graph.nodes
        edges = (*nodes.values(), *graph.starts.values())
        self._index = ArrivalIndex((a for edge in edges for a in edge.arrivals), groups)
        self._term_bits: dict[tuple[int, Term], int] = {}
        self._terms: list[Term] = []
        self._position_masks = defaultdict[int, int](int)
        self._origins: dict[_Node, Origins] = {}
        self._start_origins: dict[Route, Origins] = {}
        for component in iter_components(nodes, lambda node: nodes[node].upstream):
            origins = self._join_edges([nodes[node] for node in component])
            self._origins |= dict.fromkeys(component, origins)

    def _join_edges(self, members: list[_Edges]) -> Origins:
        """Return the origins of nodes that reach each other. Those of all others are known."""
        fixed_terms = 0
        for item in (item for edges in members for item in edges.fixed_terms):
            if (bit := self._term_bits.get(item)) is None:
                bit = self._term_bits[item] = 1 << len(self._terms)
                self._terms.append(item[1])
                self._position_masks[item[0]] |= bit
            fixed_terms |= bit
        arrivals = (arrival for edges in members for arrival in edges.arrivals)
        own = Origins(*self._index.summarize_arrivals(arrivals), fixed_terms)
        known = (self._origins.get(node) for edges in members for node in edges.upstream)
        upstream = {id(origins): origins for origins in known if origins}
        return join_origins((own, *upstream.values())) if upstream else own

    def get_origins(self, start: Route) -> Origins:
        if (origins := self._start_origins.get(start)) is None:
            origins = self._start_origins[start] = self._join_edges([self._graph.starts[start]])
        return origins

    def has_local_key(self, start: Route) -> bool:
        return bool(self.get_origins(start).arrivals & self._index.local_bits)

    def has_arrival_on(self, start: Route, channel: Channel) -> bool:
        return bool(self.get_origins(start).arrivals & self._index.get_channel_bits(channel))

    def is_within_limit(self, starts: Iterable[Route]) -> bool:
        """Tell whether a graph of `starts` alone would have been built."""
        graph = self._graph
        return (
            graph.edge_count <= MAX_EDGE_COUNT
            or graph.count_upstream_edges(starts) <= MAX_EDGE_COUNT
        )

    def can_conflict(self, first: Origins, second: Origins, is_counted: KindFilter) -> bool:
        """Tell whether two steps can use one key with different values.

        If it is false for a join of several steps, it is false for each.
        """
        has_conflict = self._has_conflict
        return has_conflict(first, second, is_counted) and has_conflict(second, first, is_counted)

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
    views: TargetViews, starts: Mapping[Target, Starts], groups: ArrivalGroups
) -> Iterator[tuple[Target, ValueFlow | None] | None]:
    """Yield each target with an analysis of its `starts`, or with `None` beyond the limit.

    Yield `None` while the graph grows.
    """
    pending = list(starts)[::-1]
    while pending:
        graph, targets = _FlowGraph(views), []
        while pending and graph.edge_count <= MAX_EDGE_COUNT:
            try:
                graph.add_starts(target := pending.pop(), starts[target])
                targets.append(target)
            except WorkLimitError:
                yield target, None
            yield None
        flow = ValueFlow(graph, groups)
        yield from ((t, flow if flow.is_within_limit(starts[t]) else None) for t in targets)


def join_origins(members: Iterable[Origins]) -> Origins:
    arrivals, conflicts, fixed_terms = 0, defaultdict[ConflictKind, int](int), 0
    for origins in members:
        arrivals |= origins.arrivals
        fixed_terms |= origins.fixed_terms
        for kind, bits in origins.conflicts.items():
            conflicts[kind] |= bits
    return Origins(arrivals, conflicts, fixed_terms)
