"""Sends that precede a commit, and that lead to an operation which needs the committed row.

A worker that returns without the row loses its job. A callee that fails without it keeps its caller
from ever committing it.

Each step that names the row at the end of a route is judged before and after the write, and so is
each caller's test of the `outcome`. A failing callee is exempt if another operation also makes that
write.
"""

import functools
from collections.abc import Iterator

from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import get_key, iter_assignments
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.analysis.terms import Term
from retrycheck.lints.row_reactions import (
    Reaction,
    RowAccess,
    RowChange,
    RowReactions,
    iter_table_writes,
    list_bound_values,
)
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import Call, Delete, Fail, Insert, Publish, Read, Step, Write
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import CalledStep, Route
from retrycheck.slices.values import Hazard


def iter_early_sends(
    reactions: RowReactions, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    return _EarlySends(reactions).iter_early_sends(profile, name)


class _EarlySends:
    def __init__(self, reactions: RowReactions) -> None:
        self._reactions = reactions
        self._relations, self._finder = reactions.relations, reactions.finder
        self._list_routes_from = functools.cache(self._finder.list_routes_from)

    def iter_early_sends(self, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
        footprint, operation = profile.footprints[name], profile.service.operations[name]
        polled = {poller.poll.table for poller in profile.pollers.values() if poller.poll}
        if not footprint.sends and polled.isdisjoint(footprint.written_tables):
            return
        times, flow = map_effect_times(operation), profile.get_data_flow(name)
        called_steps = list(self._finder.iter_called_steps(name))
        # The steps that can give another operation an input, and those of them that do not wait.
        sends = {c.entry.index for c in called_steps if self._gives_input(c)}
        queued = {c.entry.index for c in called_steps if self._gives_input(c, is_queued=True)}
        writes = [c for c in called_steps if isinstance(c.step, Write)]
        if any(c.operation != name and isinstance(c.step, Fail) for c in called_steps):
            send_times = {index: times[index] for index in sends}
            yield from self._iter_blocked_messages(name, called_steps, send_times)
        for write in writes:
            earlier = {
                index
                for index in sends
                if times[index] < times[write.entry.index]
                and flow.can_both_run(flow.steps[index], write.entry)
            }
            key = self._finder.resolve_terms(write, get_key(write.step)) if earlier else ()
            for change in self._reactions.iter_changes(write) if earlier else ():
                indexes = {
                    index
                    for index in earlier
                    if not any(
                        times[other.entry.index] <= times[index]
                        and other.entry.index != index
                        and flow.can_both_run(other.entry, flow.steps[index])
                        and self._makes_change(other, write, change, key)
                        for other in writes
                    )
                }
                if not indexes:
                    continue
                for reaction in self._reactions.list_reactions(write.operation, change, name):
                    if reaction.fails and self._is_at(reaction.route, name, indexes, key):
                        yield from self._iter_blocked_commits(write, change, reaction)
                if indexes & queued:
                    for reaction in self._reactions.list_losses(write.operation, change):
                        yield from self._iter_lost_jobs(name, indexes, key, write, reaction)

    def _iter_blocked_messages(
        self, name: str, called_steps: list[CalledStep], send_times: dict[int, float]
    ) -> Iterator[Hazard]:
        """Yield each call that fails until a change which only later sends of `name` lead to."""
        own_operations = {called.operation for called in called_steps}
        for read in called_steps:
            call = read.entry
            if not (isinstance(call, Call) and isinstance(read.step, RowAccess)):
                continue
            later = {index for index, time in send_times.items() if time > call.index}
            profile = self._finder.get_profile(read.operation)
            writes = list(iter_table_writes(profile, [read.step.table] if later else []))
            for writer, write in writes:
                if writer in own_operations:
                    continue
                start = Route(writer, write.index, self._finder.create_terms(writer, write.key))
                for change in self._reactions.iter_changes(CalledStep(write, writer, write, {})):
                    sources = {n for n, step in writes if _can_make_change(profile, step, change)}
                    if any(
                        self._needs_sends(writer, name, later)
                        and self._blocks_sends(reaction, name, later, start, sources)
                        for reaction in self._reactions.list_reactions(writer, change, name)
                        if reaction.fails and reaction.route[:2] == (name, call.index)
                    ):
                        reason = (
                            f"{read.operation} does not succeed before {writer} has written "
                            f"{write.table}, whose input it sends or commits only after "
                            f"{call.target} has answered. Send and commit that before the call, "
                            "or send the callee what it needs."
                        )
                        yield Hazard(name, "commits_first", call.target, reason)

    def _blocks_sends(
        self,
        reaction: Reaction,
        name: str,
        later: set[int],
        start: Route,
        sources: set[str],
    ) -> bool:
        """Tell whether the failed call of `reaction` keeps all of `sources` from their inputs.

        `start` is the awaited write of one of them, and `later` holds the sends after the call.
        """
        flow = self._finder.get_profile(name).get_data_flow(name)
        call = flow.steps[reaction.route.step_index]
        assert isinstance(call, Call)
        continued = collect_reached_steps(flow, {}, call) if call.on_timeout is not None else ()
        blocked = {index for index in later if flow.can_both_run(call, flow.steps[index])}
        blocked -= {*reaction.early, *continued}
        return all(self._needs_sends(each, name, blocked) for each in sources) and any(
            self._is_at(route._replace(key=reaction.route.key), name, blocked, route.key)
            for route in self._finder.list_routes_from(name, start)
        )

    def _needs_sends(self, receiver: str, name: str, indexes: set[int]) -> bool:
        """Tell whether some of those steps of `name`, and no other, lead to `receiver`.

        Another sender need not send anything for the input of `name`.
        """
        finder, profile = self._finder, self._finder.get_profile(name)
        channels = finder.collect_upstream_channels(finder.get_input_channel(receiver), name)
        sends = profile.footprints[name].sends
        own_indexes = {step.index for channel in channels & sends.keys() for step in sends[channel]}
        for poller in (n for n in profile.pollers if finder.get_input_channel(n) in channels):
            jobs = finder.list_sends_to(poller)
            own_indexes.update(job.step.index for job in jobs if job.operation == name)
        return bool(own_indexes) and own_indexes <= indexes

    def _gives_input(self, called: CalledStep, is_queued: bool = False) -> bool:
        step, profile = called.step, self._finder.get_profile(called.operation)
        if isinstance(step, Insert):
            return any(o.poll and o.poll.table == step.table for o in profile.pollers.values())
        is_call = isinstance(step, Call) and step.calls_operation
        return isinstance(step, Publish) or (is_call and not is_queued)

    def _makes_change(
        self, other: CalledStep, write: CalledStep, change: RowChange, key: tuple[Term, ...]
    ) -> bool:
        profile = self._finder.get_profile(write.operation)
        return (
            self._finder.get_profile(other.operation) is profile
            and _can_make_change(profile, other.step, change)
            and self._finder.resolve_terms(other, get_key(other.step)) == key
        )

    def _is_at(self, route: Route, name: str, indexes: set[int], key: tuple[Term, ...]) -> bool:
        """Tell whether `route` starts at one of the steps `indexes` of `name`, and names `key`."""
        is_start = route.operation == name and route.step_index in indexes
        return is_start and route.length > 0 and route.key == key[: len(route.key)]

    def _iter_lost_jobs(
        self,
        name: str,
        indexes: set[int],
        key: tuple[Term, ...],
        write: CalledStep,
        reaction: Reaction,
    ) -> Iterator[Hazard]:
        profile, start = self._finder.get_profile(name), reaction.route._replace(length=0)
        # The search of `name` covers the own steps of a continuation.
        is_searched = (
            write.operation == name
            and reaction.reader == start.operation
            and reaction.reader in profile.list_continuations(profile.service.operations[name])
        )
        for route in self._list_routes_from(name, start):
            if self._is_at(route, name, indexes, key) and not (is_searched and route.length == 1):
                send = profile.footprints[name].steps[route.step_index]
                assert isinstance(send, Publish | Call | Insert)
                assert isinstance(write.step, Write)
                verb, target = (
                    ("publishes", send.topic)
                    if isinstance(send, Publish)
                    else ("calls", send.target)
                    if isinstance(send, Call)
                    else ("inserts into", send.table)
                )
                reason = (
                    f"It {verb} {target} before its write to {write.step.table} is committed, so "
                    f"{reaction.reader} can run too early, and skip its work. Send after the "
                    f"commit or through an `outbox`, or let {start.operation} `fail` until the "
                    "row is written."
                )
                if write.operation != name:
                    reason = (
                        f"It {verb} {target} before {write.operation}, which it calls, has written "
                        f"{write.step.table}, so {reaction.reader} can run too early, and skip its "
                        f"work. Make that call first, or let {start.operation} `fail` until the "
                        "row is written."
                    )
                yield Hazard(name, "publishes_late", target, reason)

    def _iter_blocked_commits(
        self, write: CalledStep, change: RowChange, reaction: Reaction
    ) -> Iterator[Hazard]:
        """Only a change that no other step makes counts, and only if the call does not test it."""
        name, owner = reaction.route.operation, self._finder.get_profile(write.operation)
        flow = self._finder.get_profile(name).get_data_flow(name)
        call = flow.steps[reaction.route.step_index]
        assert isinstance(call, Call)
        has_other_source = any(
            writer not in (name, write.operation) and _can_make_change(owner, step, change)
            for writer, _ in owner.table_writers[change.table]
            for step in owner.footprints[writer].steps
        ) or (
            write.operation != name
            and any(send.operation != name for send in self._finder.list_sends_to(write.operation))
        )
        is_tested = name in owner.footprints and any(
            isinstance(step, Read)
            and step.table == change.table
            and not _is_reached_early(owner, flow, step, change, call)
            for step in flow.list_dependencies(call)
        )
        # The steps after a timeout or a status can still reach the write.
        continued = collect_reached_steps(flow, {}, call) if call.on_timeout is not None else ()
        is_written = write.entry.index in {*reaction.early, *continued}
        if not (has_other_source or is_tested or is_written):
            reason = (
                f"{reaction.reader} does not succeed before the write to {change.table}, which it "
                f"commits only after {call.target} has answered. Commit that write before the "
                "call, or send the callee what it needs."
            )
            yield Hazard(name, "commits_first", call.target, reason)


def _is_reached_early(
    profile: ServiceProfile, flow: DataFlow, read: Read, change: RowChange, step: Step
) -> bool:
    early, _ = list_bound_values(profile, flow, read, change)
    return any(step.index in collect_reached_steps(flow, known, read) for known in early)


def _can_make_change(profile: ServiceProfile, step: Step, change: RowChange) -> bool:
    if not isinstance(step, Write) or step.table != change.table:
        return False
    if change.column is None:
        return isinstance(step, Delete if change.is_deletion else Insert)
    return any(
        column == change.column and (not isinstance(value, Constant) or value.value == change.value)
        for column, value in iter_assignments(step, profile.service.tables[step.table])
    )
