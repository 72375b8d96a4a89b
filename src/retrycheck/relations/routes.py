"""Follows values between operations, through calls, publishes and polled rows.

A *route* is a chain of those. Fields, literals and `let` bindings are followed along it under any
name. Any other value that an operation reads, generates or computes equals only itself.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

from retrycheck.analysis.footprints import Channel, is_send, iter_assignments
from retrycheck.analysis.terms import Guard, LocalValue, Term, can_all_hold, substitute_term
from retrycheck.model.expressions import BindingMember, Constant, Expression, Fresh, InputField
from retrycheck.model.steps import Call, Insert, Publish, Read, Step, Update
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation
from retrycheck.relations.work_limit import spend_work
from retrycheck.schema.requirements import get_service_name

# A flow forgets the guards of further fields, which only adds routes.
_MAX_GUARDED_FIELD_COUNT = 2


class Send(NamedTuple):
    """`step` of `operation` gives another operation an input with `fields`."""

    operation: str
    step: Publish | Call | Insert
    fields: dict[str, Term]


class Route(NamedTuple):
    """The step with `step_index` of `operation` leads to a step that uses `key` and `values`.

    These and `guards` are in terms of the input of `operation`. `length` counts the sends between.
    If the first step is a write, `reader` is the operation that reads a part of the key from it.
    """

    operation: str
    step_index: int
    key: tuple[Term, ...]
    values: tuple[Term, ...] = ()
    guards: frozenset[Guard] = frozenset()
    length: int = 0
    reader: str = ""

    @property
    def first_hop(self) -> tuple[str, int, str]:
        return self.operation, self.step_index, self.reader


class Flow(NamedTuple):
    """An input on `channel` that meets `guards` leads to a step that uses `key` and `values`."""

    channel: Channel
    key: tuple[Term, ...]
    values: tuple[Term, ...]
    guards: frozenset[Guard]


class CalledStep(NamedTuple):
    """`step` of `operation` runs within the step `entry` of a caller, or is `entry` itself.

    `fields` is the input of `operation`, in terms of the caller's.
    """

    entry: Step
    operation: str
    step: Step
    fields: Mapping[str, Term]


class Senders(NamedTuple):
    """The members of `Relations` that routes read."""

    profiles: Mapping[str, ServiceProfile]
    sending_services: Mapping[Channel, Collection[str]]


@derive_relation()
def _find_senders(senders: Senders, channel: Channel, fields: tuple[str, ...]) -> Mapping[str, Any]:
    """Return the operations with a send on `channel` that has no `fresh()` in `fields`."""
    profiles = [
        senders.profiles[each] for each in sorted(senders.sending_services.get(channel, ()))
    ]
    names = [
        name
        for profile in profiles
        for name in profile.senders[channel]
        if not fields
        or any(
            not any(type(send.values.get(field)) is Fresh for field in fields)
            for send in profile.footprints[name].sends[channel]
        )
    ]
    services = sorted(set(map(get_service_name, names)))
    return {"names": names, "services": services, "exists": bool(names)}


def list_keyed_services(senders: Senders, flow: Flow) -> list[str]:
    """Return the services with a send that can pass on the key of `flow`, other than a job."""
    services: list[str] = _find_senders(senders, flow.channel, _list_key_fields(flow))["services"]
    return services


@derive_relation(level=1)
def _has_job_sender(senders: Senders, poller: str) -> Mapping[None, bool]:
    return {
        None: bool(RouteFinder(senders.profiles, senders.sending_services).list_sends_to(poller))
    }


@derive_relation(level=1)
def _group_senders(
    senders: Senders, channel: Channel
) -> Mapping[None, dict[Channel, tuple[str, ...]]]:
    """Return up to two of the senders on `channel` for each of their own input channels."""
    finder, groups = (
        RouteFinder(senders.profiles, senders.sending_services),
        dict[Channel, dict[str, None]](),
    )
    for send in finder.list_sends_on(channel):
        groups.setdefault(finder.get_input_channel(send.operation), {})[send.operation] = None
    return {None: {source: tuple(names)[:2] for source, names in groups.items()}}


class _SendSummary(NamedTuple):
    """`channel` is that of the input of `operation`, or `None` if nothing sends it one."""

    operation: str
    channel: Channel | None
    fields: dict[str, Term]
    guards: frozenset[Guard]


@derive_relation(level=2)
def _summarize_service_sends(
    senders: Senders, channel: Channel, names: tuple[str, ...], service: str
) -> Mapping[None, list[_SendSummary]]:
    finder, summaries = RouteFinder(senders.profiles, senders.sending_services), []
    for send in finder._list_sends(channel, names, service):
        name = send.operation
        source = finder.get_input_channel(name) if finder.has_sender(name) else None
        summaries.append(_SendSummary(name, source, send.fields, finder._get_guards(send)))
    return {None: summaries}


@derive_relation(level=3)
def _summarize_sends(
    senders: Senders, channel: Channel, names: tuple[str, ...], has_local_key: bool
) -> Mapping[None, list[_SendSummary]]:
    """Return the sends that can pass a key on in `names`. Most edits of a sender keep these."""
    services = _find_senders(senders, channel, names)["services"] if channel.is_topic else [""]
    parts = (_summarize_service_sends(senders, channel, names, name)[None] for name in services)
    return {None: [s for part in parts for s in part if has_local_key or _can_pass_key(s, names)]}


def _can_pass_key(send: _SendSummary, names: tuple[str, ...]) -> bool:
    types = {type(send.fields.get(name)) for name in names}
    return LocalValue in types or (send.channel is not None and InputField in types)


@derive_relation(level=4)
def _find_upstream_flows(senders: Senders, flow: Flow) -> Mapping[None, frozenset[Flow]]:
    """Return the flows that lead to `flow` by one send, and that have a sender in turn."""
    finder, flows = RouteFinder(senders.profiles, senders.sending_services), set[Flow | None]()
    names, has_local_key = _list_key_fields(flow), LocalValue in map(type, flow.key)
    for send in _summarize_sends(senders, flow.channel, names, has_local_key)[None]:
        if route := _create_route(flow, send.operation, 0, send.fields, send.guards, 1):
            flows.add(_create_channel_flow(send.channel, route) if send.channel else None)
            stored = finder._follow_rows(route)[1:]
            flows.update(create_flow(finder, r) for r in stored if finder.has_sender(r.operation))
    return {None: frozenset(filter(None, flows))}


@derive_relation(level=5)
def _map_upstream_flows(senders: Senders, first: Flow) -> Mapping[Channel, set[Flow]]:
    """Return those flows for any number of sends, by channel."""
    flows = dict[Channel, set[Flow]]()
    for flow in collect_upstream_flows(senders, [first]):
        flows.setdefault(flow.channel, set()).add(flow)
    return flows


def collect_upstream_flows(senders: Senders, firsts: Iterable[Flow]) -> set[Flow]:
    pending, flows = list(firsts), set[Flow]()
    for flow in pending:
        pending += (added := _find_upstream_flows(senders, flow)[None] - flows)
        flows |= added
    return flows


class RouteFinder:
    def __init__(
        self,
        profiles: Mapping[str, ServiceProfile],
        sending_services: Mapping[Channel, Collection[str]],
    ) -> None:
        self._profiles = profiles
        self.senders = Senders(profiles, sending_services)
        self._sends: dict[tuple[Channel, tuple[str, ...], str], list[Send]] = {}
        self._upstream_channels: dict[tuple[Channel, str], set[Channel]] = {}

    def get_profile(self, operation: str) -> ServiceProfile:
        return self._profiles[get_service_name(operation)]

    def get_input_channel(self, operation: str) -> Channel:
        return self.get_profile(operation).footprints[operation].input_channel

    def create_terms(self, operation: str, expressions: Iterable[Expression]) -> tuple[Term, ...]:
        profile = self.get_profile(operation)
        return tuple(profile.create_term(operation, expression) for expression in expressions)

    def list_sends_to(self, operation: str) -> list[Send]:
        """Return the steps of the model that give `operation` an input."""
        return self.list_sends_on(self.get_input_channel(operation))

    def list_sends_on(self, channel: Channel) -> list[Send]:
        return self._list_sends(channel, ())

    def collect_upstream_channels(self, channel: Channel, ignored: str) -> set[Channel]:
        """Return `channel`, and those from which operations other than `ignored` lead to it."""
        if (visited := self._upstream_channels.get((channel, ignored))) is None:
            visited = self._upstream_channels[channel, ignored] = {channel}
            for current in (pending := [channel]):
                for source, names in _group_senders(self.senders, current)[None].items():
                    if source not in visited and names != (ignored,):
                        visited.add(source)
                        pending.append(source)
        return visited

    def has_sender(self, operation: str) -> bool:
        if operation in self.get_profile(operation).pollers:
            return _has_job_sender(self.senders, operation)[None]
        channel = self.get_input_channel(operation)
        return bool(_find_senders(self.senders, channel, ())["exists"])

    def has_source(self, flow: Flow) -> bool:
        """Tell whether `list_sources` can have a route into `flow`."""
        name, fields = flow.channel.name, _list_key_fields(flow)
        is_polled = not flow.channel.is_topic and name in self.get_profile(name).pollers
        return is_polled or bool(_find_senders(self.senders, flow.channel, fields)["exists"])

    def _list_sends(
        self, channel: Channel, names: tuple[str, ...], service: str = ""
    ) -> list[Send]:
        """Omit the sends with a `fresh()` in one of `names`, as no other step has that value."""
        if (key := (channel, names, service)) not in self._sends:
            self._sends[key] = list(self._iter_sends(*key))
        return self._sends[key]

    def _iter_sends(self, channel: Channel, names: tuple[str, ...], service: str) -> Iterator[Send]:
        def is_keyed(step: Publish | Call | Insert) -> bool:
            return not any(type(step.values.get(name)) is Fresh for name in names)

        profile = None if channel.is_topic else self.get_profile(channel.name)
        if profile and (poll := profile.service.operations[channel.name].poll):
            for name, footprint in profile.footprints.items():
                for step in footprint.steps if poll.table in footprint.written_tables else ():
                    if isinstance(step, Insert) and step.table == poll.table and is_keyed(step):
                        values = iter_assignments(step, profile.service.tables[poll.table])
                        yield self._create_send(name, step, dict(reversed(list(values))))
        for name in (
            self._profiles[service].senders.get(channel, ())
            if service
            else _find_senders(self.senders, channel, names)["names"]
        ):
            for send in filter(is_keyed, self.get_profile(name).footprints[name].sends[channel]):
                yield self._create_send(name, send, send.values)

    def _create_send(
        self, operation: str, step: Publish | Call | Insert, values: dict[str, Expression]
    ) -> Send:
        terms = self.create_terms(operation, values.values())
        return Send(operation, step, dict(zip(values, terms, strict=True)))

    def list_routes(self, start: Route) -> list[Route]:
        """Return `start`, and a shortest route to it from each sender of a part of its key.

        Each flow is visited once. Routes that differ only in their guards are joined.
        """
        pending, visited = self.list_local_routes(start), set[Flow]()
        routes: dict[Route, Route] = {}
        for route in pending:
            known = routes.get(name := route._replace(guards=frozenset(), length=0), route)
            routes[name] = known._replace(guards=known.guards & route.guards)
            if (flow := create_flow(self, route)) and flow not in visited:
                visited.add(flow)
                pending += self.list_sources(flow, route.length + 1)
        return list(routes.values())

    def list_routes_from(self, operation: str, start: Route) -> list[Route]:
        """Return those of `list_routes` that begin at `operation`, without visiting the others.

        Beyond 1, a `length` is only a lower bound.
        """
        shortest: dict[Route, Route] = {}
        for route in self._list_all_routes_from(operation, start):
            shortest.setdefault(route._replace(guards=frozenset(), length=0), route)
        return list(shortest.values())

    def list_joined_routes_from(self, operation: str, start: Route) -> list[Route]:
        """As `list_routes_from`, with the guards that the routes of all lengths share."""
        routes: dict[Route, Route] = {}
        for route in self._list_all_routes_from(operation, start):
            known = routes.get(name := route._replace(guards=frozenset(), length=0), route)
            routes[name] = known._replace(guards=known.guards & route.guards)
        return list(routes.values())

    def _list_all_routes_from(self, operation: str, start: Route) -> list[Route]:
        profile, routes = self.get_profile(operation), self.list_local_routes(start)
        channels = [*profile.senders, *map(self.get_input_channel, profile.pollers)]
        for first, length in [(create_flow(self, each), each.length + 1) for each in routes]:
            if first is None:
                continue
            upstream = _map_upstream_flows(self.senders, first)
            for channel in channels:
                flows = [(first, length)] if channel == first.channel else []
                flows += ((flow, length + 1) for flow in upstream.get(channel, ()))
                for flow, flow_length in flows:
                    routes += self.list_sources(flow, flow_length, profile.service.name)
        own = (route for route in routes if route.operation == operation)
        return sorted(own, key=lambda route: (route.step_index, route.length))

    def list_sources(self, flow: Flow, length: int = 1, service: str = "") -> list[Route]:
        """Return the routes into `flow` that have one send, and those that lead to them by rows.

        `service` selects the senders of one service.
        """
        sent = (
            self._extend_flow(flow, send, length)
            for send in self._list_sends(flow.channel, _list_key_fields(flow), service)
        )
        return [each for route in sent if route for each in self._follow_rows(route)]

    def list_local_routes(self, start: Route) -> list[Route]:
        """Return `start` with the guards of its step, and the routes that lead to it by rows."""
        guards = self.get_profile(start.operation).get_guards(start.operation, start.step_index)
        return self._follow_rows(start._replace(guards=start.guards | guards))

    def _follow_rows(self, first: Route) -> list[Route]:
        routes, visited = [first], set[Route]()
        for route in routes if LocalValue in map(type, first.key) else ():
            for stored in self._iter_stored_routes(route):
                spend_work()
                if (name := stored._replace(length=0)) not in visited:
                    visited.add(name)
                    routes.append(stored)
        return routes

    def _iter_stored_routes(self, route: Route) -> Iterator[Route]:
        """Yield `route` from each write of a column from which it reads a part of its key."""
        name, profile = route.operation, self.get_profile(route.operation)
        flow = profile.get_data_flow(name)
        members = [
            part.expression
            for part in route.key
            if isinstance(part, LocalValue) and part.operation == name
            if isinstance(part.expression, BindingMember)
        ]
        for use in sorted(flow.collect_uses(members)):
            if isinstance(read := flow.steps[use.step_index], Read):
                table = profile.service.tables[read.table]
                for writer in sorted(
                    {each for each, _ in profile.table_writers.get(read.table, ())}
                ):
                    for step in profile.footprints[writer].steps:
                        if isinstance(step, Insert | Update) and step.table == read.table:
                            values = dict(iter_assignments(step, table))
                            if use.member in values:
                                yield self._extend_to_write(route, read, writer, step, values)

    def _extend_to_write(
        self,
        route: Route,
        read: Read,
        writer: str,
        write: Insert | Update,
        values: dict[str, Expression],
    ) -> Route:
        """A field of the reader that names no part of the row's key is unknown to the writer."""
        name = route.operation
        members = (BindingMember(read.binding or "", column) for column in values)
        stored = dict(
            zip(
                self.create_terms(name, (*members, *read.key)),
                self.create_terms(writer, (*values.values(), *write.key)),
                strict=True,
            )
        )

        def convert_term(term: Term) -> Term:
            if isinstance(term, Constant):
                return term
            return stored.get(
                term, LocalValue(name, term) if isinstance(term, InputField) else term
            )

        key, sent = (tuple(map(convert_term, terms)) for terms in (route.key, route.values))
        guards = self.get_profile(writer).get_guards(writer, write.index)
        return Route(writer, write.index, key, sent, guards, route.length + 1, name)

    def extend_route(self, route: Route, send: Send) -> Route | None:
        """Return `route` from `send` on, unless its guards exclude what that sends."""
        return self._extend_flow(route, send, route.length + 1)

    def _extend_flow(self, flow: Flow | Route, send: Send, length: int) -> Route | None:
        guards = self._get_guards(send)
        return _create_route(flow, send.operation, send.step.index, send.fields, guards, length)

    def _get_guards(self, send: Send) -> frozenset[Guard]:
        return self.get_profile(send.operation).get_guards(send.operation, send.step.index)

    def iter_called_steps(
        self,
        operation: str,
        list_subscribers: Callable[[str], list[str]] = lambda topic: [],
        entries: Iterable[Step] | None = None,
    ) -> Iterator[CalledStep]:
        """Yield the steps that `operation` can reach: its own, its callees', and subscribers'.

        `entries` limits its own steps.
        """
        profile = self.get_profile(operation)
        fields = {
            name: InputField(name) for name in profile.service.operations[operation].input.fields
        }
        for entry in profile.footprints[operation].steps if entries is None else entries:
            pending, visited = [CalledStep(entry, operation, entry, fields)], set()
            for called in pending:
                yield called
                if not is_send(send := called.step):
                    continue
                names = [send.target] if isinstance(send, Call) else list_subscribers(send.topic)
                for name in names:
                    terms = self.resolve_terms(called, send.values.values())
                    if (name, terms) not in visited:
                        visited.add((name, terms))
                        sent = dict(zip(send.values, terms, strict=True))
                        pending += self._iter_callee_steps(entry, name, sent)

    def _iter_callee_steps(
        self, entry: Step, callee: str, fields: dict[str, Term]
    ) -> Iterator[CalledStep]:
        profile = self.get_profile(callee)
        for step in profile.footprints[callee].steps:
            guards = profile.get_guards(callee, step.index)
            if can_all_hold(g._replace(term=substitute_term(g.term, fields)) for g in guards):
                yield CalledStep(entry, callee, step, fields)

    def resolve_terms(
        self, called: CalledStep, expressions: Iterable[Expression]
    ) -> tuple[Term, ...]:
        """Return `expressions` of `called` in terms of the caller's input."""
        terms = self.create_terms(called.operation, expressions)
        return tuple(substitute_term(term, called.fields) for term in terms)


def _list_key_fields(flow: Flow) -> tuple[str, ...]:
    return tuple(part.name for part in flow.key if isinstance(part, InputField))


def _create_route(
    flow: Flow | Route,
    operation: str,
    step_index: int,
    fields: dict[str, Term],
    guards: frozenset[Guard],
    length: int,
) -> Route | None:
    """Return the route into `flow` from a send of `fields`, unless the guards exclude it."""
    spend_work()
    guards |= {g._replace(term=substitute_term(g.term, fields)) for g in flow.guards}
    if guards:
        if not can_all_hold(guards):
            return None
        guards = frozenset(guard for guard in guards if not isinstance(guard.term, Constant))
    key = tuple(substitute_term(term, fields) for term in flow.key)
    values = tuple(substitute_term(term, fields) for term in flow.values)
    return Route(operation, step_index, key, values, guards, length)


def create_flow(finder: RouteFinder, route: Route) -> Flow | None:
    """Return what `route` needs of its input, if a part of its key comes from there."""
    return _create_channel_flow(finder.get_input_channel(route.operation), route)


def _create_channel_flow(channel: Channel, route: Route) -> Flow | None:
    """Keep one guard of a field, the strictest, so that paths do not multiply the flows."""
    if InputField not in map(type, route.key):
        return None
    guards: dict[Term, Guard] = {}
    for guard in sorted(route.guards, key=_rank_guard):
        if type(guard.term) is InputField and len(guards) < _MAX_GUARDED_FIELD_COUNT:
            guards.setdefault(guard.term, guard)
    return Flow(channel, route.key, route.values, frozenset(guards.values()))


def _rank_guard(guard: Guard) -> tuple[bool, int, str, list[str]]:
    size = -len(guard.literals) if guard.is_negated else len(guard.literals)
    return guard.is_negated, size, repr(guard.term), sorted(map(repr, guard.literals))
