"""Whether two steps of one attempt lead to two steps with the same key.

Such an attempt is a *fork*. The forks upstream of a flow are shared by all of its receivers, and
name their steps by ordinals, so that most edits of a sender change nothing.
"""

import functools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import product
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel, get_output_channel, is_send, iter_assignments
from retrycheck.analysis.terms import Guard, Term, can_all_hold
from retrycheck.model.expressions import BindingMember
from retrycheck.model.steps import Insert, Read, Step, Update, get_expressions
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import (
    Flow,
    Route,
    RouteFinder,
    Senders,
    collect_upstream_flows,
    create_flow,
    list_keyed_services,
)
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name


class _Branch(NamedTuple):
    """The step `ordinal` of a fork can run with the steps `partners`.

    It sends on `channel`, or else it is a write. `reader` is as in `Route`.
    """

    ordinal: int
    partners: frozenset[int]
    channel: Channel | None
    reader: str = ""


# By operation and key, the guards of each branch.
_Forks = dict[tuple[str, tuple[Term, ...]], dict[_Branch, frozenset[Guard]]]


class SharedSenders:
    def __init__(self, finder: RouteFinder) -> None:
        self._finder = finder
        self._list_local_routes = functools.cache(finder.list_local_routes)
        self._list_routes_from = functools.cache(finder.list_joined_routes_from)

    def has_shared_sender(self, start: Route, other: Route) -> bool:
        """The route to `start` needs a send or a row, and that to `other` can be `other` alone."""
        finder = self._finder
        own, others = self._list_local_routes(start), self._list_local_routes(other)
        own_flows, other_flows = (
            frozenset(filter(None, (create_flow(finder, route) for route in routes)))
            for routes in (own, others)
        )
        if own_flows and other_flows and _has_fork(finder.senders, own_flows, other_flows)[None]:
            return True
        # A local route can begin at a write that no branch stands for.
        for name in sorted({route.operation for route in (*own[1:], *others)}):
            firsts = [route for route in self._list_routes_from(name, start) if route.length]
            seconds = self._list_routes_from(name, other) if firsts else []
            if any(self._can_send_both(*pair) for pair in product(firsts, seconds)):
                return True
        return False

    def _can_send_both(self, first: Route, second: Route) -> bool:
        flow = self._finder.get_profile(first.operation).get_data_flow(first.operation)
        return (
            first.key == second.key
            and first.step_index != second.step_index
            and flow.can_both_run(flow.steps[first.step_index], flow.steps[second.step_index])
            and can_all_hold(first.guards | second.guards)
        )


def has_route_from(finder: RouteFinder, start: Route, operations: frozenset[str]) -> bool:
    """Tell whether `list_routes` has a route from one of `operations`."""
    routes = finder.list_local_routes(start)
    flows = frozenset(filter(None, (create_flow(finder, route) for route in routes)))
    return any(route.operation in operations for route in routes) or (
        bool(flows) and _has_source_in(finder.senders, flows, operations)[None]
    )


@derive_trace(level=6)
def _has_source_in(
    senders: Senders, flows: frozenset[Flow], operations: frozenset[str]
) -> Mapping[None, bool]:
    finder = RouteFinder(senders.profiles, senders.sending_services)
    services = set(map(get_service_name, operations))

    def iter_sources(flow: Flow) -> Iterator[Route]:
        names = services.intersection(list_keyed_services(senders, flow))
        for service in names if flow.channel.is_topic else [""]:
            yield from finder.list_sources(flow, service=service)

    names = {r.operation for flow in _collect_flows(senders, flows) for r in iter_sources(flow)}
    return {None: not names.isdisjoint(operations)}


def _collect_flows(senders: Senders, flows: frozenset[Flow]) -> frozenset[Flow]:
    """Return `flows` with all that are upstream."""
    flows |= collect_upstream_flows(senders, flows)
    for channel in {flow.channel for flow in flows}:
        _read_senders(senders, channel)
    return flows


@derive_relation()
def _list_passed_columns(senders: Senders, name: str) -> Mapping[None, set[tuple[str, str]]]:
    """Return each column of which `name` can send or store the value, or use it as a key."""
    flow = senders.profiles[get_service_name(name)].get_data_flow(name)
    steps = (step for step in flow.steps if is_send(step) or isinstance(step, Insert | Update))
    values = (flow.resolve_binding(value) for step in steps for value in get_expressions(step))
    uses = flow.collect_uses(value for value in values if isinstance(value, BindingMember))
    reads = ((flow.steps[use.step_index], use.member) for use in uses)
    return {None: {(read.table, column) for read, column in reads if isinstance(read, Read)}}


@derive_relation(level=1)
def _map_passed_columns(senders: Senders, service: str) -> Mapping[tuple[str, str], bool]:
    names = senders.profiles[service].footprints
    return {column: True for name in names for column in _list_passed_columns(senders, name)[None]}


def _can_start_route(senders: Senders, profile: ServiceProfile, step: Step) -> bool:
    if not isinstance(step, Insert | Update):
        return is_send(step)
    passed = _map_passed_columns(senders, profile.service.name)
    columns = dict(iter_assignments(step, profile.service.tables[step.table]))
    return any((step.table, column) in passed for column in columns) or (
        isinstance(step, Insert)
        and any(each.poll and each.poll.table == step.table for each in profile.pollers.values())
    )


@derive_relation(level=2)
def _map_branches(senders: Senders, name: str) -> Mapping[None, dict[int, _Branch]]:
    """Return the branches of the operation `name` by the index of their steps."""
    profile = senders.profiles[get_service_name(name)]
    flow, branches = profile.get_data_flow(name), {}
    steps = [step for step in flow.steps if _can_start_route(senders, profile, step)]
    for ordinal, step in enumerate(steps):
        others = (index for index, each in enumerate(steps) if flow.can_both_run(step, each))
        if partners := frozenset(others) - {ordinal}:
            channel = get_output_channel(step) if is_send(step) else None
            branches[step.index] = _Branch(ordinal, partners, channel)
    return {None: branches}


@derive_relation(level=3)
def _map_fork_channels(senders: Senders, service: str) -> Mapping[Channel | None, bool]:
    branches = (_map_branches(senders, n)[None] for n in senders.profiles[service].footprints)
    return {branch.channel: True for each in branches for branch in each.values()}


@derive_relation(level=4)
def _list_forking_services(senders: Senders, topic: Channel) -> Mapping[None, list[str]]:
    services = sorted(senders.sending_services.get(topic, ()))
    forks = {service: _map_fork_channels(senders, service) for service in services}
    return {None: [name for name, each in forks.items() if topic in each or None in each]}


def _join_forks(parts: Iterable[_Forks]) -> _Forks:
    """Routes that differ only in their guards keep the guards that all of them have."""
    forks: _Forks = defaultdict(dict)
    for part in parts:
        for start, branches in part.items():
            known = forks[start]
            for branch, guards in branches.items():
                known[branch] = known.get(branch, guards) & guards
    return dict(forks)


@derive_relation(level=3)
def _map_service_forks(senders: Senders, flow: Flow, service: str) -> Mapping[None, _Forks]:
    finder, forks = RouteFinder(senders.profiles, senders.sending_services), list[_Forks]()
    for route in finder.list_sources(flow, service=service):
        if branch := _map_branches(senders, route.operation)[None].get(route.step_index):
            branches = {branch._replace(reader=route.reader): route.guards}
            forks.append({(route.operation, route.key): branches})
    return {None: _join_forks(forks)}


@derive_relation(level=5)
def _map_direct_forks(senders: Senders, flow: Flow) -> Mapping[None, _Forks]:
    channel = flow.channel
    services = [""]
    if channel.is_topic:
        keyed = set(list_keyed_services(senders, flow))
        services = [s for s in _list_forking_services(senders, channel)[None] if s in keyed]
    return {None: _join_forks(_map_service_forks(senders, flow, each)[None] for each in services)}


@derive_trace(level=1)
def _read_senders(senders: Senders, channel: Channel) -> Mapping[None, bool]:
    """A sender with a looked-up key can begin further routes once that is resolved."""
    RouteFinder(senders.profiles, senders.sending_services).list_sends_on(channel)
    return {}


@derive_trace(level=6)
def _map_upstream_forks(senders: Senders, flows: frozenset[Flow]) -> Mapping[None, _Forks]:
    upstream = _collect_flows(senders, flows)
    return {None: _join_forks(_map_direct_forks(senders, flow)[None] for flow in upstream)}


@derive_trace(level=7)
def _has_fork(
    senders: Senders, flows: frozenset[Flow], other_flows: frozenset[Flow]
) -> Mapping[None, bool]:
    own, other = (_map_upstream_forks(senders, each)[None] for each in (flows, other_flows))
    return {
        None: any(
            second.ordinal in first.partners and can_all_hold(guards | other_guards)
            for start in own.keys() & other.keys()
            for first, guards in own[start].items()
            for second, other_guards in other[start].items()
        )
    }
