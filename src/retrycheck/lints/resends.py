"""Work that is sent again under another key.

A resend follows a first send whose outcome is unknown. It is one of these:

- A fallback, which the timeout of a call reaches and some reply does not.
- A timed resend, which a sequence of operations on a row of the first input enables. One of them
  tests `expired()`.
- Any other send that such a row enables, if it has no further field. Its work must have equal
  arguments, whereas that of the first two needs only the same target and literals.

Equal work must share a provider key, the key of a row that a receiver tests and marks, or the
identity of a receiver that has a condition. If each shared key has a `retention`, the sum of the
`retry_window` facts on the way must be shorter. A request can resend at any time, so it needs a row
without `retention`.
"""

import functools
from collections.abc import Iterator, Mapping, Set
from itertools import chain
from typing import Any

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow, memoize_by_flow, memoize_by_step
from retrycheck.analysis.footprints import (
    Channel,
    can_reach_end,
    create_row_pattern,
    get_input_channel,
    get_output_channel,
    is_send,
)
from retrycheck.analysis.reachability import (
    KnownValues,
    collect_decided_steps,
    collect_reached_steps,
    collect_statuses,
)
from retrycheck.lints.attempts import (
    Attempt,
    Row,
    StepInstance,
    iter_reached_sites,
    list_tests,
)
from retrycheck.lints.deduplicating_subscribers import list_repeating_subscribers
from retrycheck.lints.fan_out import (
    WORK_LEVEL,
    can_fan_out,
    guard_fan_out,
    iter_all_sites,
    select_common_targets,
    select_reached_targets,
)
from retrycheck.lints.field_sources import ANY_FIELD, map_field_sources
from retrycheck.lints.payments import iter_provider_switches
from retrycheck.lints.relays import get_outcomes
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.repeated_work import (
    Repeat,
    Work,
    can_be_same_work,
    collect_payload,
    get_keyed_target,
    get_label_target,
    have_different_literals,
    have_different_sends,
    is_generated,
    is_renumbered,
    is_same_work,
    iter_repeats,
    record_failures,
    settle_repeat,
)
from retrycheck.lints.return_paths import list_leading_subscribers
from retrycheck.lints.sent_inputs import (
    InputShape,
    describe_input,
    is_sent_on,
    iter_path_sends,
    list_sends,
    summarize_sender,
)
from retrycheck.lints.settled_resends import (
    RowSearch,
    WorkByLabel,
    can_give_hazard,
    collect_open_targets,
    is_marked_by,
    map_local_work,
    map_sent_work,
    map_settled_shapes,
)
from retrycheck.lints.successors import (
    Successor,
    collect_timed_tables,
    is_new_input,
    iter_successors,
    list_callers,
)
from retrycheck.lints.version_guards import is_increment, list_guards
from retrycheck.model.expressions import Binary, BindingMember, Constant, RowColumn
from retrycheck.model.steps import (
    Call,
    If,
    Insert,
    Publish,
    Read,
    Step,
    Update,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.model.type_channels import is_forwarded, list_message_types, remove_type_suffixes
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_source_channels
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.schema.facts import Fact, FactPath
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard, HazardKind, merge_hazards


def iter_resends(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    return _Resends(relations, profile).iter_hazards(name)


class _Resends:
    """Finds the resends for the operations of `profile`."""

    def __init__(self, relations: Relations, profile: ServiceProfile) -> None:
        self._relations = relations
        self._profile = profile
        self._get_timed_tables = functools.cache(functools.partial(collect_timed_tables, profile))
        self._list_row_sends = functools.cache(functools.partial(_list_row_sends, profile))
        self._map_work = functools.cache(map_sent_work)
        self._map_local_work = functools.cache(map_local_work)
        self.failed = set[str]()

    def iter_hazards(self, name: str) -> Iterator[Hazard]:
        for step in self._profile.footprints[name].steps:
            if isinstance(step, Call) and step.on_timeout is not None and not step.bookkeeping:
                fallbacks = self._iter_fallbacks(Attempt(self._relations, name), step)
                yield from guard_fan_out(fallbacks, name, "works_once")
            elif isinstance(step, Write):
                yield from self._iter_row_resends(name, step)

    def _iter_fallbacks(self, attempt: Attempt, call: Call) -> Iterator[Hazard]:
        flow, outcome = attempt.flow, BindingMember(call.binding or "", "outcome")
        after_timeout, *after_replies = (
            collect_decided_steps(flow, {outcome: value}, call)
            for value in ("timeout", *get_outcomes(self._relations, call))
        )
        if not can_reach_end(call.on_timeout or ()):
            after_timeout.clear()
        indexes = after_timeout - after_timeout.intersection(*after_replies)
        indexes.update(step.index for step in iter_steps(call.on_timeout or ()))
        cause = f"If its call of {call.target} times out, the first send can have taken effect"
        for send in list_sends(attempt):
            # The slice has both of two calls of externals.
            is_hidden = call.calls_operation or not _calls_external(send)
            if send.step.index in indexes and is_hidden and self._map_work(send):
                originals = self._map_work(StepInstance(attempt, call))
                for repeat in (
                    *iter_repeats(originals, self._map_work(send), _can_replace_work),
                    *iter_provider_switches(originals, self._map_work(send)),
                ):
                    yield from iter_repeat_hazards(attempt.name, cause, repeat)

    def _iter_row_resends(self, name: str, step: Write) -> Iterator[Hazard]:
        """Compare the sends of an input with those that its write `step` enables."""
        relations, footprints = self._relations, self._profile.footprints
        pattern = create_row_pattern(step)
        names = [
            each
            for each, footprint in footprints.items()
            if step.table in footprint.accessed_tables
            if each != name
            or self._profile.service.operations[name].poll
            or step.table in self._get_timed_tables(name)
            if any(map(pattern.overlaps, footprint.accessed_rows))
        ]
        timed = {each for each in names if step.table in self._get_timed_tables(each)}
        if not timed:
            names = self._list_resenders(name, step, names) + self._list_remote_senders(name, names)
            if not names:
                return
        for callee in sorted(each for each in timed if footprints[each].is_request):
            timed.update(callers := list_callers(relations, Channel(callee, is_topic=False)))
            names += callers
        search = RowSearch(name, step.index, tuple(names), frozenset(timed))
        yield from self.iter_write_resends(search, Attempt(relations, name))
        channel = footprints[name].input_channel
        for sent in list_source_channels(relations, channel) if timed - {name} else ():
            for sender in list_callers(relations, sent):
                if not can_give_hazard(relations, search, sender, sent, self.failed):
                    continue
                failed = frozenset(self.failed)
                found = _check_sender(relations, search, sent, sender, failed)
                self.failed.update(found["failed"])
                yield from found["hazards"]

    def iter_write_resends(self, search: RowSearch, attempt: Attempt) -> Iterator[Hazard]:
        """Compare the first sends on the path to `attempt` with those that its write enables."""
        write = StepInstance(attempt, attempt.flow.steps[search.step_index])
        start, timed = write.list_path()[0], search.timed_names
        sends = list_sends(start.attempt, get_step_target(write.step))
        firsts = [send for send in sends if send.attempt.flow.can_both_run(start.step, send.step)]
        has_poller = functools.cache(lambda: any(map(self._is_poller, search.names)))
        for successor in iter_successors(write, search.names, timed) if firsts else ():
            # Successors come in order of length, and `_can_resend` needs a poller in a longer one.
            if len(successor.attempts) > 1 and not (timed or has_poller()):
                break
            if successor.is_timed or (attempt.source is None and self._can_resend(successor)):
                repeats = self._iter_successor_repeats(write, firsts, successor, timed)
                hazards = guard_fan_out(repeats, search.name, "shares_job_key")
                yield from record_failures(hazards, self.failed)

    def _list_resenders(self, name: str, write: Write, names: list[str]) -> list[str]:
        """Return those of `names` that can take part in a resend for `name` without a timer."""
        footprint, operations = self._profile.footprints[name], self._profile.service.operations
        if not (firsts := [s for s in footprint.steps if isinstance(s, Publish | Call)]):
            return []
        if any(operations[each].poll for each in names):
            return names
        columns = _collect_used_columns(self._profile.get_data_flow(name), write)
        return [
            each
            for each in names
            if each != name
            if get_input_channel(operations[each]) in footprint.sends
            or any(
                not have_different_literals(first.values, second.values)
                for second in self._list_row_sends(each, write.table)
                if isinstance(write, Insert)
                or _tests_columns(self._profile.get_data_flow(each), second, columns)
                for first in firsts
            )
        ]

    def _list_remote_senders(self, name: str, callees: list[str]) -> list[str]:
        """Return each operation whose send on a channel of `name` depends on one of `callees`."""
        relations, footprints = self._relations, self._profile.footprints
        found = []
        for callee in (c for c in callees if footprints[c].is_request and footprints[name].sends):
            channel = footprints[callee].input_channel
            for caller in list_callers(relations, channel):
                profile = relations.profiles[get_service_name(caller)]
                sends = profile.footprints[caller].sends
                if caller != name and any(
                    profile.get_data_flow(caller).depends_on(send, call)
                    for each in footprints[name].sends
                    for send in sends.get(each, ())
                    for call in sends[channel]
                ):
                    found.append(caller)
        return found

    def _is_poller(self, name: str) -> bool:
        service = self._relations.profiles[get_service_name(name)].service
        return service.operations[name].poll is not None

    def _can_resend(self, successor: Successor) -> bool:
        """Without `expired()`, a resend follows at once or by a poller."""
        first, last = successor.attempts[0].operation, successor.attempts[-1].operation
        return first is last or (last.poll is not None and len(successor.attempts) == 2)

    def _can_handle_outcome(self, successor: Successor) -> bool:
        """A tested field of a message from outside the model can report a failure."""
        first = successor.attempts[0]
        return (
            not successor.is_timed
            and first.operation.topic is not None
            and get_input_channel(first.operation) not in self._relations.sending_services
            and bool(first.flow.collect_fields(list_tests(first.flow)))
        )

    def _list_writing_topics(self, table: str) -> list[str]:
        writers = (
            self._profile.service.operations[n] for n, _ in self._profile.table_writers[table]
        )
        return [writer.topic for writer in writers if writer.topic]

    def _iter_successor_repeats(
        self, write: StepInstance, firsts: list[StepInstance], successor: Successor, timed: Set[str]
    ) -> Iterator[Hazard]:
        row, attempts, sender = write.get_row(), successor.attempts, successor.attempts[-1]
        for second in (send for send in list_sends(sender, row.table) if _needs_row(send, row)):
            target = get_step_target(second.step)
            cause = f"If {sender.name} sends to {target}, the first send can have taken effect"
            for first in firsts:
                is_candidate = successor.is_timed or _can_repeat(first, second)
                if not is_candidate or _are_shared_by_copies(first, second, row.table):
                    continue
                if successor.is_timed:
                    originals, repeats = self._map_timed_work(write, first, second)
                else:
                    originals, repeats = self._map_common_work(first, second, row)
                is_same = can_be_same_work if successor.is_timed else is_same_work
                switches = iter_provider_switches(originals, repeats) if successor.is_timed else ()
                for repeat in chain(
                    iter_repeats(originals, repeats, is_same, self.failed), switches
                ):
                    if (
                        all(key.retention for key in repeat.shared_keys)
                        and not _passes_row(repeat.first, row)
                        and not self._is_periodic(write, successor, repeat)
                        and not _follows_reply(write, successor, timed, repeat.first)
                    ):
                        is_ambiguous = (
                            self._can_handle_outcome(successor)
                            or self._follows_itself(write, successor)
                            or not (successor.is_timed or get_step_target(first.step) == target)
                        )
                        name = write.attempt.name
                        yield from iter_repeat_hazards(name, cause, repeat, attempts, is_ambiguous)

    def _map_common_work(
        self, first: StepInstance, second: StepInstance, row: Row
    ) -> tuple[WorkByLabel, WorkByLabel]:
        """If `row` marks `second`, a later send that it marks too is compared from its own mark.

        So the first step of a saga does not repeat the work that it leads to in the last.
        """
        end = row if is_marked_by(second, row) else None
        if (subscribers := self._select_resent_subscribers(first, second)) is not None:
            repeats = self._map_work(second, None, None, subscribers)
            keyed = frozenset(get_keyed_target(w.site) for group in repeats.values() for w in group)
            return self._map_work(first, keyed, end) if keyed else {}, repeats
        targets = select_common_targets(first, second, self.failed, is_relayed=False)
        originals = self._map_work(first, targets, end) if targets else {}
        targets = select_reached_targets(targets, originals)
        return originals, self._map_work(second, targets) if targets else {}

    def _map_timed_work(
        self, write: StepInstance, first: StepInstance, second: StepInstance
    ) -> tuple[WorkByLabel, WorkByLabel]:
        """Return the work of `first` and of `second`, without parts that can give no new hazard."""
        subscribers = self._select_resent_subscribers(first, second)
        if not (repeats := self._map_work(second, None, None, subscribers)):
            return {}, {}
        if not can_fan_out(first, is_relayed=False):
            # If the writer gets its input from `first`, its work is among the originals.
            is_own = write.attempt.source is not None and first == write.list_path()[0]
            own_work = self._map_local_work(write.attempt) if is_own else {}
            if collect_open_targets(own_work, repeats) <= self.failed:
                return {}, {}
            targets = frozenset(map(get_label_target, repeats))
            originals = self._map_work(first, targets)
            # Only a provider that the first send does not reach can replace one that it does.
            missing = targets.difference(map(get_label_target, originals))
            if all(service for service, _ in missing):
                return originals, repeats
        return self._map_work(first), self._map_work(second)

    def _select_resent_subscribers(
        self, first: StepInstance, second: StepInstance
    ) -> tuple[str, ...] | None:
        """Return the subscribers for which `second` can be no duplicate, if both use one topic."""
        if not (isinstance(first.step, Publish) and isinstance(second.step, Publish)):
            return None
        if first.step.topic != second.step.topic or can_fan_out(first, is_relayed=False):
            return None
        return list_repeating_subscribers(first, second)

    def _follows_itself(self, write: StepInstance, successor: Successor) -> bool:
        """Tell whether only `write` starts a poller's next input, which then awaits no reply."""
        return [attempt.name for attempt in successor.attempts] == [
            write.attempt.name
        ] and not self._list_writing_topics(get_step_target(write.step))

    def _is_periodic(self, write: StepInstance, successor: Successor, repeat: Repeat) -> bool:
        """Tell whether a poller's next input has other `values`, or counts no attempts.

        A number that changes as another operation returns the row is that of an attempt.
        """
        assert isinstance(write.step, Write)
        if successor.attempts[-1].name != write.attempt.name:
            return False
        for name, value in repeat.first.arguments.items():
            other = repeat.second.arguments.get(name)
            is_attempt_number = len(successor.attempts) > 1 and is_renumbered(value, other)
            if value != other and not (is_generated(value) or is_attempt_number):
                return True
        counts = (is_increment(write.attempt.flow, *a) for a in get_assignments(write.step).items())
        return self._follows_itself(write, successor) and not any(counts)


@derive_trace(level=WORK_LEVEL + 2)
def _check_sender(
    relations: Relations, search: RowSearch, sent: Channel, sender: str, failed: frozenset[str]
) -> Mapping[str, Any]:
    """Return the `hazards` for the inputs that `sender` begins on `sent`, and the `failed` targets.

    An edit of one sender of a topic thus repeats no trace of another.
    """
    profile = relations.profiles[get_service_name(search.name)]
    resends, channel = _Resends(relations, profile), profile.footprints[search.name].input_channel
    resends.failed.update(failed)
    summary = summarize_sender(relations, sender, sent, channel)[None]
    settled = map_settled_shapes(relations, search, summary, failed)
    hazards, checked = list[Hazard](), set[tuple[int, InputShape]]()
    sends = iter_path_sends(
        Attempt(relations, sender), sent, channel, settled.keys() == summary.shapes
    )
    for send in (each for each in sends if is_sent_on(each, channel)):
        # For a settled input, only the other sends count, which no relay changes.
        key = send.list_path()[0].step.index, describe_input(send)
        if key in checked:
            continue
        for attempt in send.attempt.list_named_receivers(send.step, [search.name]):
            checked.update([key] if key[1] in settled else ())
            hazards += resends.iter_write_resends(search, attempt)
    return {"hazards": merge_hazards(hazards), "failed": resends.failed - failed}


def _can_replace_work(original: Work, repeat: Work) -> bool:
    """After a timeout, literals in the keys of two calls do not tell them apart."""
    has_same_names = original.arguments.keys() == repeat.arguments.keys()
    return (has_same_names and _calls_external(repeat.site)) or can_be_same_work(original, repeat)


def _calls_external(site: StepInstance) -> bool:
    return isinstance(site.step, Call) and not site.step.calls_operation


def _list_row_sends(profile: ServiceProfile, name: str, table: str) -> list[Publish | Call]:
    """Return the sends that depend on a row of `table`, if `name` brings no further field."""
    flow, identity = profile.get_data_flow(name), profile.service.operations[name].input.identity
    return _select_row_sends(flow, table, identity)


@memoize_by_flow
def _select_row_sends(
    flow: DataFlow, table: str, identity: tuple[str, ...]
) -> list[Publish | Call]:
    statements = [s for s in flow.steps if isinstance(s, Read | Write) and s.table == table]
    key = flow.collect_fields(part for step in statements for part in step.key)
    stored = [v for s in statements if isinstance(s, Write) for v in get_assignments(s).values()]
    write_count = sum(
        step.table == table or bool(flow.collect_fields(get_expressions(step)))
        for step in flow.steps
        if isinstance(step, Update) and not step.bookkeeping
    )
    if write_count == 1 and any(isinstance(value, Constant | Binary) for value in stored):
        stored = []  # Beside a new status or count, a field can just record who asked.
    return [
        send
        for send in flow.steps
        if isinstance(send, Publish | Call) and any(flow.depends_on(send, s) for s in statements)
        if key >= {*identity}
        or flow.collect_fields([*send.values.values(), *stored]) <= key.union(identity)
    ]


def _collect_used_columns(flow: DataFlow, write: Write) -> set[str]:
    """A column that `write` only tests can admit a second send, as `write` leaves it unchanged."""
    return {*get_assignments(write), *_collect_tested_columns(flow, write)}


@memoize_by_step
def _collect_tested_columns(flow: DataFlow, step: Step) -> set[str]:
    nodes = list(flow.iter_nodes(list_guards(flow, step)))
    members = (node.member for node in nodes if isinstance(node, BindingMember))
    return {*members, *(node.name for node in nodes if isinstance(node, RowColumn))}


def _tests_columns(flow: DataFlow, send: Publish | Call, columns: Set[str]) -> bool:
    return not columns.isdisjoint(_collect_tested_columns(flow, send))


def _needs_row(site: StepInstance, row: Row) -> bool:
    """Tell whether the step of `site` runs for `row`, or depends on a statement on it."""
    attempt, poll = site.attempt, site.attempt.operation.poll
    dependencies = (
        StepInstance(attempt, step) for step in attempt.flow.list_dependencies(site.step)
    )
    return (poll is not None and poll.table == row.table) or any(
        isinstance(instance.step, Read | Write) and instance.get_row() == row
        for instance in iter_reached_sites(
            dependencies, lambda step_instance: isinstance(step_instance.step, Call)
        )
    )


def _passes_row(work: Work, row: Row) -> bool:
    """The work of a poller of `row` is compared from that poller's own writes."""
    path = work.site.list_path()[:-1]
    return any(isinstance(instance.step, Write) and instance.get_row() == row for instance in path)


def _are_shared_by_copies(first: StepInstance, second: StepInstance, table: str) -> bool:
    """Tell whether a selector has copied one operation for these sends, and each copy has both.

    They are then sends of two inputs of one job, which this lint never compares. A copy with a
    statement or a test of its own on `table` is another job, which can resend by a shared step. So
    is each type of declared `messages`, and each copy of a callee for a subscriber that forwards.
    """
    one, other = first.attempt, second.attempt
    if one.name == other.name or remove_type_suffixes(one.name) != remove_type_suffixes(other.name):
        return False
    own, others = (_describe_row_tests(each.flow, table) for each in (one, other))
    if own != others or is_forwarded(one.name) or is_forwarded(other.name):
        return False
    topic = one.operation.topic
    if topic and list_message_types(one.relations.topics[remove_type_suffixes(topic)]):
        return False
    pairs = ((one, second.step), (other, first.step))
    return all(
        get_step_target(attempt.flow.steps[step.index]) == get_step_target(step)
        for attempt, step in pairs
    )


@memoize_by_flow
def _describe_row_tests(flow: DataFlow, table: str) -> dict[int, object]:
    """Return the `where` of each statement on `table`, and the condition of each `if` on one."""
    statements = [step for step in flow.steps if get_step_target(step) == table]
    branches = (s for s in flow.steps if isinstance(s, If))
    return {step.index: getattr(step, "where", None) for step in statements} | {
        branch.index: branch.condition
        for branch in branches
        if any(
            flow.steps[use.step_index] in statements
            for use in flow.collect_uses([branch.condition])
        )
    }


def _can_repeat(first: StepInstance, second: StepInstance) -> bool:
    return not (
        have_different_literals(first.map_values(), second.map_values())
        or any(map(is_new_input, collect_payload(second)))
        or have_different_sends(first, second)
    )


def _follows_reply(
    write: StepInstance, successor: Successor, timed: Set[str], original: Work
) -> bool:
    """Tell whether `write` or `successor` needs the outcome of `original` to be known."""
    replies, guesses, can_time_out = [], [], False
    for attempt, step in reversed(original.site.list_path()):
        if step is not original.site.step and not isinstance(step, Call):
            break
        flow, after_timeout = attempt.flow, set[int]()
        if isinstance(step, Call) and step.on_timeout is not None:
            known: KnownValues = {BindingMember(step.binding or "", "outcome"): "timeout"}
            after_timeout = {each.index for each in iter_steps(step.on_timeout)}
            if can_reach_end(step.on_timeout):
                after_timeout |= collect_reached_steps(flow, known, step)
        for site in attempt.list_sites():
            if can_time_out or site.step.index in after_timeout:
                guesses.append(site)
            elif site.step.index > step.index or flow.share_transaction(step, site.step):
                replies.append(site)
        can_time_out = can_time_out or bool(collect_statuses(flow, after_timeout))
    if write in replies and not successor.is_timed:
        return True
    if not (names := {each.name for each in successor.attempts} - timed):
        return False
    informed = _collect_receivers(replies, names)
    return bool(informed and informed - _collect_receivers(guesses, informed))


def _collect_receivers(sites: list[StepInstance], names: set[str]) -> set[str]:
    """Return those of `names` that the sends of `sites` reach, and that have none of `sites`."""
    names = names - {site.attempt.name for site in sites}
    if not (names and (starts := [site for site in sites if is_send(site.step)])):
        return set()
    relations = starts[0].attempt.relations
    ends = {relations.profiles[get_service_name(n)].footprints[n].input_channel for n in names}
    sources = [map_field_sources(relations, end, ANY_FIELD) for end in sorted(ends)]

    def can_reach_names(site: StepInstance) -> bool:
        if not is_send(site.step):
            return True
        channel = get_output_channel(site.step)
        return channel in ends or any(channel in source for source in sources)

    def select_subscribers(publish: StepInstance) -> list[str] | None:
        if is_wide:
            return None
        topic = get_step_target(publish.step)
        selected = names | list_leading_subscribers(relations, topic, frozenset(ends))[None]
        return [name for name in list_subscribers(relations, topic) if name in selected]

    is_wide = any(can_reach_names(s) and can_fan_out(s, is_relayed=False) for s in starts)
    sites = list(iter_all_sites(starts, can_reach_names, select_subscribers=select_subscribers))
    return names.intersection(site.attempt.name for site in sites)


def iter_repeat_hazards(
    name: str,
    cause: str,
    repeat: Repeat,
    successors: tuple[Attempt, ...] = (),
    is_ambiguous: bool = False,
) -> Iterator[Hazard]:
    """Yield a hazard of `name` unless a key that the two works share is kept for ever."""
    for hazard in _iter_unsettled_hazards(name, cause, repeat, successors):
        yield settle_repeat(hazard, repeat, is_ambiguous)


def _iter_unsettled_hazards(
    name: str, cause: str, repeat: Repeat, successors: tuple[Attempt, ...]
) -> Iterator[Hazard]:
    site, keys = repeat.second.site, repeat.shared_keys
    target = get_step_target(site.step)
    start = f"{cause}, and {site.attempt.name} repeats the work on {target}"
    # The writer of the row can be a callee without work, on which only its caller depends.
    kind: HazardKind = "shares_job_key" if successors else "works_once"
    if not keys and (first_target := get_step_target(repeat.first.site.step)) != target:
        reason = (
            f"{start}, which does not know the key of {first_target}. Send it to {first_target} "
            f"again under that key, or void it there first. If the call of {target} is other work, "
            "such as a refund or an alert, say so by a literal in its `values`."
        )
        yield Hazard(name, kind, target, reason)
    elif not keys:
        reason = (
            f"{start} under another key. Let both reach it with one provider key, or one row of "
            "an inbox. If the two are different work, give them different literals in `values`, "
            "which the receiver passes on in the `values` of its call or the key of its inbox."
        )
        yield Hazard(name, kind, target, reason)
    elif all(key.retention for key in keys):
        retention, holder = max((key.retention or 0, key.holder[-1]) for key in keys)
        path = (*repeat.first.site.list_path(), *site.list_path())
        queued = [a for a, _ in path if not (a.source and isinstance(a.source.step, Call))]
        names = sorted({attempt.name for attempt in (*successors, *queued)})
        paths: list[FactPath] = [("operations", each, "retry_window") for each in names]
        pollers = sorted(
            {attempt.name for attempt in (*successors, *queued) if attempt.operation.poll}
        )
        paths += (("operations", each, "start_delay") for each in pollers)
        windows = {path: site.attempt.relations.facts.get(path) for path in paths}
        seconds = {path: value for path, value in windows.items() if isinstance(value, int)}
        reason = (
            f"{start} once the `retention` of {holder} has passed. Guard that work with a row "
            "without `retention`"
        )
        if any(successor.operation.kind == "request" for successor in successors):
            yield Hazard(name, kind, target, f"{reason}.")
        elif len(seconds) == len(paths) and sum(seconds.values()) < retention:
            facts = tuple(Fact(path, value) for path, value in seconds.items())
            yield Hazard(name, kind, target, "", consumed_facts=facts)
        else:
            delays = f" and the `start_delay` of {', '.join(pollers)}" * bool(pollers)
            reason += (
                f", or keep the sum of the `retry_window` of {', '.join(names)}{delays} below that."
            )
            missing_facts = tuple(path for path in paths if windows[path] is None)
            yield Hazard(name, kind, target, reason, missing_facts)
