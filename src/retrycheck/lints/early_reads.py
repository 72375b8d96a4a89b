"""Queries, jobs and lagging reads that can run before the write whose row they need."""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import Use, is_marked_as_work
from retrycheck.analysis.footprints import Channel, get_key
from retrycheck.analysis.reachability import UNLISTED_VALUE
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.overtaken_messages import check_early_inputs
from retrycheck.lints.row_reactions import (
    Reaction,
    RowChange,
    RowReactions,
    collect_old_values,
    iter_table_writes,
)
from retrycheck.lints.successors import has_outside_sender, list_callers
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import (
    Fail,
    Insert,
    PrefixRead,
    Read,
    Return,
    Update,
    Write,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import CalledStep, Route, RouteFinder
from retrycheck.relations.shared_senders import has_route_from
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


def iter_early_queries(
    reactions: RowReactions, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    return _EarlyReads(reactions).iter_early_queries(profile, name)


def iter_early_jobs(
    reactions: RowReactions, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    return _EarlyReads(reactions).iter_early_jobs(profile, name)


def iter_lagging_reads(
    reactions: RowReactions, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    return _EarlyReads(reactions).iter_lagging_reads(profile, name)


class _EarlyReads:
    def __init__(self, reactions: RowReactions) -> None:
        self._reactions = reactions
        self._relations, self._finder = reactions.relations, reactions.finder

    def iter_early_queries(self, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
        """Yield each query of the subscriber `name` that can precede the write which it asks for.

        A callee that writes that table has its own test for early inputs.
        """
        footprint = profile.footprints[name]
        if not (footprint.callees and footprint.input_channel.is_topic):
            return
        finder = self._finder
        called_steps = list(finder.iter_called_steps(name))
        own_operations = {called.operation for called in called_steps}
        flow = finder.get_profile(name).get_data_flow(name)

        def create_hazard(read: CalledStep, writer: str, loss: str) -> Hazard:
            reason = (
                f"It can ask {read.operation} before {writer} has written "
                f"{get_step_target(read.step)}, and then {loss}. Let it `fail` until the write "
                "shows, or declare `early_inputs: excluded`."
            )
            hazard = Hazard(name, "asks_in_order", get_step_target(read.entry), reason)
            return check_early_inputs(self._relations, name, hazard)

        for read in (c for c in called_steps if c.operation != name):
            for writer, change in self._list_awaited_changes(read, own_operations):
                for reaction in self._reactions.list_reactions(writer, change, name):
                    if (
                        reaction.reader == read.operation
                        and reaction.route[:2] == (name, read.entry.index)
                        and self._reactions.loses_work(reaction)
                        and not any(
                            is_marked_as_work(step) or getattr(step, "abandoned", False)
                            for step in flow.steps
                            if step.index in reaction.early - reaction.late
                        )
                        and not self._follows_write(reaction.route, read, set())
                    ):
                        loss = "acknowledges without its work"
                        yield create_hazard(read, writer, loss)
            for write in self._iter_first_values(read, own_operations):
                if (
                    self._uses_old_value(name, read, write)
                    and not any(
                        getattr(step, "abandoned", False) and flow.depends_on(step, read.entry)
                        for step in flow.steps
                    )
                    and not self._follows_write(
                        Route(
                            name, read.entry.index, finder.resolve_terms(read, get_key(read.step))
                        ),
                        read,
                        set(),
                    )
                ):
                    loss = (
                        "uses a value that is still unset. If each row starts with a valid value, "
                        "and `initial` names none, mark the query `bookkeeping`"
                    )
                    yield create_hazard(read, write.operation, loss)

    def iter_early_jobs(self, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
        """Yield each poller that can end a job of the subscriber `name` before an awaited write."""
        if not profile.footprints[name].input_channel.is_topic:
            return
        for sender, poller in self._list_job_routes(name):
            owner = self._finder.get_profile(poller)
            tables = (
                owner.footprints[poller].accessed_tables - owner.footprints[sender].written_tables
            )
            for writer, write in iter_table_writes(owner, tables):
                if any(
                    self._loses_early_job(sender, write, reaction)
                    for change in self._reactions.iter_changes(CalledStep(write, writer, write, {}))
                    if change.column is None or change.value not in (None, UNLISTED_VALUE)
                    for reaction in self._reactions.list_reactions(writer, change, poller)
                ):
                    reason = (
                        f"{poller} can end its job before {writer} has written the row of "
                        f"{write.table}, and then skips its work. Let the poller `fail` until that "
                        "write shows, or declare `early_inputs: excluded`."
                    )
                    hazard = Hazard(name, "asks_in_order", write.table, reason)
                    yield check_early_inputs(self._relations, name, hazard)

    def _list_job_routes(self, name: str) -> list[tuple[str, str]]:
        """Return each poller that the calls and rows of `name` reach, after the row's writer."""
        routes, names = list[tuple[str, str]](), [name]
        for sender in names:
            profile = self._finder.get_profile(sender)
            tables = profile.footprints[sender].written_tables
            pollers = [
                each
                for each, operation in (profile.pollers if tables else {}).items()
                if operation.poll and operation.poll.table in tables and each != sender
            ]
            routes += ((sender, poller) for poller in pollers)
            receivers = (*self._relations.callees.get(sender, ()), *pollers)
            names += (each for each in receivers if each not in names)
        return routes

    def _loses_early_job(self, name: str, write: Write, reaction: Reaction) -> bool:
        """Tell whether `reaction` follows a job of `name`, and does nothing about being early."""
        finder, poller = self._finder, reaction.route.operation
        flow = finder.get_profile(poller).get_data_flow(poller)
        step = flow.steps[reaction.route.step_index]
        is_own_write = any(each is write for each in flow.steps) and flow.can_both_run(write, step)
        is_handled = any(
            is_marked_as_work(each) or getattr(each, "abandoned", False)
            for each in flow.steps
            if each.index in reaction.early - reaction.late
        )
        if is_own_write or is_handled or not self._reactions.loses_work(reaction):
            return False
        read = CalledStep(step, poller, step, {})
        sends = (send for send in finder.list_sends_to(poller) if send.operation == name)
        routes = filter(None, (finder.extend_route(reaction.route, send) for send in sends))
        return any(not self._follows_write(route, read, set()) for route in routes)

    def _list_awaited_writes(
        self, read: CalledStep, own_operations: set[str]
    ) -> list[tuple[str, Insert | Update]]:
        """Return the writes of the table of `read` by other operations, unless its own has one."""
        profile = self._finder.get_profile(read.operation)
        flow = profile.get_data_flow(read.operation)
        if not isinstance(read.step, Read | PrefixRead) or any(
            isinstance(step, Write) and step.table == read.step.table and not step.bookkeeping
            for step in flow.steps
        ):
            return []
        writes = iter_table_writes(profile, [read.step.table])
        return [(writer, step) for writer, step in writes if writer not in own_operations]

    def _iter_first_values(
        self, read: CalledStep, own_operations: set[str]
    ) -> Iterator[CalledStep]:
        """Yield those writes, with only the assignments that replace a first value by data."""
        profile = self._finder.get_profile(read.operation)
        for writer, step in self._list_awaited_writes(read, own_operations):
            columns = (table := profile.service.tables[step.table]).columns
            is_open = table.initial != "absent" and not getattr(read.entry, "bookkeeping", False)
            if assignments := {
                name: value
                for name, value in get_assignments(step).items()
                if not isinstance(value, Constant) and columns[name].kind in ("int", "string")
                if collect_old_values(profile, step, name) or is_open
            }:
                yield CalledStep(step, writer, replace(step, assignments=assignments), {})

    def _list_awaited_changes(
        self, read: CalledStep, own_operations: set[str]
    ) -> list[tuple[str, RowChange]]:
        return [
            (writer, change)
            for writer, step in self._list_awaited_writes(read, own_operations)
            for change in self._reactions.iter_changes(CalledStep(step, writer, step, {}))
            if change.column is None or change.value not in (None, UNLISTED_VALUE)
        ]

    def _follows_write(self, route: Route, read: CalledStep, visited: set[str]) -> bool:
        """Tell whether each send that leads to `route` follows a write of the row of `read`.

        A write within a call does not precede that call: it is monitored at the callee's own send.
        """
        if has_outside_sender(self._relations, self._finder.get_input_channel(route.operation)):
            return False
        sends = [] if route.operation in visited else self._finder.list_sends_to(route.operation)
        visited.add(route.operation)
        return bool(sends) and all(
            any(
                write.entry.index != earlier.step_index or write.step is write.entry
                for write in self._iter_preceding_writes(earlier, read)
            )
            or self._follows_write(earlier, read, visited)
            for earlier in filter(None, (self._finder.extend_route(route, s) for s in sends))
        )

    def iter_lagging_reads(self, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
        """Yield each replica's answer that `name` acts on, though the write has preceded.

        The write is its own or a callee's, or that of a sender on the way to its input.
        """
        finder = self._finder
        names = list_transitive_callees(self._relations, name)
        steps = (step for n in names for step in finder.get_profile(n).footprints[n].steps)
        can_lag = any(getattr(step, "lagging", False) for step in steps)
        for called in finder.iter_called_steps(name) if can_lag else ():
            read = called.step
            if not (isinstance(read, Read | PrefixRead) and read.lagging):
                continue
            start = Route(name, called.entry.index, finder.resolve_terms(called, get_key(read)))
            service = get_service_name(called.operation)
            writers = _list_writing_operations(self._relations, service, read.table)[None]
            for route in _list_writer_routes(finder, start, writers):
                for write in self._iter_preceding_writes(route, called):
                    reactions = (
                        reaction
                        for change in self._reactions.iter_changes(write)
                        for reaction in self._reactions.list_reactions(
                            write.operation, change, name
                        )
                        if reaction.reader == called.operation
                        and reaction.route[:2] == (name, called.entry.index)
                    )
                    if self._uses_old_value(name, called, write) or any(
                        self._reactions.loses_work(reaction, route.length == 0)
                        for reaction in reactions
                    ):
                        reason = (
                            f"It acts on a `lagging` read of {read.table} in {called.operation}, "
                            f"which can miss the write that {route.operation} has made before, "
                            "and then skips its work or uses the old value. Read the primary, or "
                            "`fail` until the write shows."
                        )
                        yield Hazard(name, "reads_writes", get_step_target(called.entry), reason)
                        break

    def _uses_old_value(self, name: str, read: CalledStep, write: CalledStep) -> bool:
        """Tell whether work of `name` uses a column that `write` sets, and no `fail` awaits it.

        The reactions cover a literal in a condition.
        """
        assert isinstance(write.step, Write)
        flow, inner = (
            self._finder.get_profile(each).get_data_flow(each) for each in (name, read.operation)
        )
        if any(
            isinstance(step, Fail) and data_flow.depends_on(step, source)
            for data_flow, source in ((flow, read.entry), (inner, read.step))
            for step in data_flow.steps
        ):
            return False
        values = get_assignments(write.step)
        uses = {Use(read.step.index, column) for column in values}
        tested = {use for use in uses if not isinstance(values[use.member], Constant)}
        if read.operation != name:
            returns = (step for step in inner.steps if isinstance(step, Return))
            uses = {
                Use(read.entry.index, member)
                for step in returns
                for member, value in step.values.items()
                if not uses.isdisjoint(inner.collect_uses([value]))
            }
            tested = set()
        return any(
            not uses.isdisjoint(flow.collect_uses(getattr(step, "values", {}).values()))
            or not tested.isdisjoint(flow.collect_uses(flow.list_conditions(step)))
            for step in filter(is_marked_as_work, flow.steps)
        )

    def _iter_preceding_writes(self, route: Route, reader: CalledStep) -> Iterator[CalledStep]:
        """Yield the writes of the row that `reader` reads, up to the first step of `route`."""
        finder, profile = self._finder, self._finder.get_profile(route.operation)
        times = map_effect_times(profile.service.operations[route.operation])
        flow = profile.get_data_flow(route.operation)
        for called in finder.iter_called_steps(route.operation):
            if (
                isinstance(called.step, Insert | Update)
                and called.step.table == get_step_target(reader.step)
                and finder.get_profile(called.operation) is finder.get_profile(reader.operation)
                and times[called.entry.index] <= times[route.step_index]
                and (route.length > 0 or called.entry.index != route.step_index)
                and flow.can_both_run(called.entry, flow.steps[route.step_index])
                and finder.resolve_terms(called, called.step.key)[: len(route.key)] == route.key
            ):
                yield called


@derive_relation()
def _list_writing_operations(
    relations: Relations, service: str, table: str
) -> Mapping[None, frozenset[str]]:
    """Return the operations that write `table`, themselves or through a callee."""
    names = {name for name, _ in relations.profiles[service].table_writers.get(table, ())}
    for name in (pending := list(names)):
        callers = set(list_callers(relations, Channel(name, is_topic=False))) - names
        pending += callers
        names |= callers
    return {None: frozenset(names)}


def _list_writer_routes(finder: RouteFinder, start: Route, writers: frozenset[str]) -> list[Route]:
    """Return those of `list_routes` that begin at one of `writers`. Mostly there is none."""
    if not (writers and has_route_from(finder, start, writers)):
        return []
    return [route for route in finder.list_routes(start) if route.operation in writers]
