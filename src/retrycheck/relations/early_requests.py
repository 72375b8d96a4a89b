"""The requests that can be early, and the rejections of them that no caller acts on."""

from collections.abc import Iterable, Iterator, Mapping

from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.divergence import END_INDEX
from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.analysis.selectors import find_selector
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import BindingMember
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    Insert,
    Lookup,
    PrefixRead,
    Read,
    Return,
    Step,
    Update,
    Write,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_relayed_topics
from retrycheck.relations.views import derive_relation
from retrycheck.schema.facts import Fact, FactPath
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.facts import sort_facts
from retrycheck.slices.slices import Callee
from retrycheck.slices.values import Hazard

_AwaitingStep = Read | PrefixRead | Update | Delete | Lookup


def can_be_early(relations: Relations, callee: str) -> bool:
    """Tell whether requests of `callee` are tested. Its own fact overrides those of its callers."""
    if relations.facts.get(_get_fact_path(callee)) == "possible":
        return True
    facts = find_excluding_facts(relations, callee)
    if not facts or _get_fact_path(callee) in relations.facts:
        return facts != set()
    # No order of the messages lets a replica show an earlier input, and only that test finds it.
    steps = relations.profiles[get_service_name(callee)].footprints[callee].steps
    return any(isinstance(s, Read | PrefixRead) and s.lagging and not s.bookkeeping for s in steps)


def iter_early_exclusions(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Yield the premise by which a request that can await a row consumes its callers' facts."""
    footprint = profile.footprints[name]
    if not footprint.is_request or _get_fact_path(name) in relations.facts:
        return
    if any(isinstance(step, _AwaitingStep) for step in footprint.steps) and (
        facts := find_excluding_facts(relations, name)
    ):
        yield Hazard(name, "arrives_in_order", name, "", consumed_facts=sort_facts(facts))


def find_excluding_facts(relations: Relations, callee: str) -> set[Fact] | None:
    """Return the facts that end the chains of calls from subscribers and compensations to `callee`.

    Return `None` if a chain has no such fact.
    """
    names, facts = [callee], set[Fact]()
    for name in names:
        if relations.compensating_services.get(name):
            return None
        for caller in _iter_senders(relations, name):
            if relations.facts.get(path := _get_fact_path(caller.name)) == "excluded":
                facts.add(Fact(path, "excluded"))
            elif caller.topic or _overtakes_send(relations, caller.name, callee):
                return None
            elif caller.name not in names:
                names.append(caller.name)
    return facts


def _overtakes_send(relations: Relations, caller: str, callee: str) -> bool:
    """Tell whether `caller` acts on a row whose writer can still be sending data of `callee`."""
    profile, owner = (relations.profiles[get_service_name(each)] for each in (caller, callee))
    poll, tables = (
        profile.service.operations[caller].poll,
        profile.footprints[caller].accessed_tables,
    )
    # With a selector, another request to `caller` can be that writer.
    has_selector = find_selector(profile.service.operations[caller], profile.get_data_flow(caller))
    return any(
        not owner.footprints[receiver].written_tables.isdisjoint(
            owner.footprints[callee].accessed_tables
        )
        for table in ({poll.table} if poll else tables)
        for writer, _ in profile.table_writers.get(table, ())
        if writer != caller or has_selector
        for receiver in _iter_pending_receivers(relations, writer, table, owner)
        if receiver != callee
    )


def _iter_pending_receivers(
    relations: Relations, name: str, table: str, owner: ServiceProfile
) -> Iterator[str]:
    """Yield the receivers of `name` in `owner` that can run after its row of `table` is visible."""
    profile = relations.profiles[get_service_name(name)]
    footprint, operation = profile.footprints[name], profile.service.operations[name]
    for channel, sends in footprint.sends.items():
        if channel.is_topic:
            for topic in list_relayed_topics(relations, channel.name):
                yield from _list_with_callees(owner, owner.subscribers.get(topic, ()))
                yield from _map_called_operations(relations, owner.service.name).get(topic, ())
        elif channel.name in owner.footprints:
            times = map_effect_times(operation)
            writes = (s for s in footprint.steps if isinstance(s, Write) and s.table == table)
            is_polled = operation.poll is not None and operation.poll.table == table
            if is_polled or any(times[write.index] < sends[-1].index for write in writes):
                yield from _list_with_callees(owner, [channel.name])


@derive_relation()
def _map_called_operations(relations: Relations, service: str) -> Mapping[str, list[str]]:
    """Return, by topic, the writers in `service` that the calls and jobs of a subscriber reach."""
    called: dict[str, list[str]] = {}
    footprints = relations.profiles[service].footprints
    handlers = (n for n, each in footprints.items() if not each.input_channel.is_topic)
    for request in (name for name in handlers if footprints[name].written_tables):
        names = [request]
        for caller in (caller for name in names for caller in _iter_senders(relations, name)):
            if caller.topic:
                called.setdefault(caller.topic, []).append(request)
            elif caller.name not in names:
                names.append(caller.name)
    return called


def _list_with_callees(profile: ServiceProfile, operations: Iterable[str]) -> list[str]:
    """Return `operations`, and those of the same service that they call."""
    names = list(operations)
    for name in names:
        callees = profile.footprints[name].callees
        names += sorted(
            each for each in callees if each in profile.footprints and each not in names
        )
    return names


def _get_fact_path(operation: str) -> FactPath:
    return ("operations", operation, "early_inputs")


def list_ignored_rejections(relations: Relations, name: str, callee: Callee) -> tuple[str, ...]:
    """Return the rejections after which a subscriber or a compensation only returns."""
    statuses = set[str]()
    for caller in _iter_callers(relations, name) if callee.rejections else ():
        flow = relations.profiles[get_service_name(caller.name)].get_data_flow(caller.name)
        for call in flow.steps:
            is_selected = isinstance(call, Call) and call.target == name and call.binding
            if is_selected and isinstance(call, Call) and (caller.topic or call.compensates):
                usual = set[int]().union(*(_follow_status(flow, call, s) for s in callee.outcomes))
                for status in callee.rejections:
                    indexes = _follow_status(flow, call, status) - usual
                    if not any(_is_reaction(flow.steps[index]) for index in indexes):
                        statuses.add(status)
    return tuple(sorted(statuses))


def _iter_senders(relations: Relations, name: str) -> Iterator[Operation]:
    yield from _iter_callers(relations, name)
    yield from _iter_enqueuers(relations, name)


def _iter_callers(relations: Relations, callee: str) -> Iterator[Operation]:
    channel = Channel(callee, is_topic=False)
    for service in sorted(relations.sending_services.get(channel, ())):
        profile = relations.profiles[service]
        yield from (profile.service.operations[name] for name in profile.senders[channel])


def _iter_enqueuers(relations: Relations, name: str) -> Iterator[Operation]:
    """If `name` is a poller, yield each operation that only inserts into its table."""
    profile = relations.profiles[get_service_name(name)]
    poll = profile.service.operations[name].poll
    for writer in sorted({w for w, _ in profile.table_writers.get(poll.table, ())} if poll else ()):
        work = list(filter(is_marked_as_work, profile.footprints[writer].steps))
        writes = [step for step in work if poll and get_step_target(step) == poll.table]
        if all(isinstance(step, Insert) for step in writes):
            yield from [profile.service.operations[writer]] * (writer != name)


def _follow_status(flow: DataFlow, call: Call, status: str) -> set[int]:
    outcome = BindingMember(call.binding or "", "outcome")
    return collect_reached_steps(flow, {outcome: status}, call) - {END_INDEX}


def _is_reaction(step: Step) -> bool:
    is_marked = isinstance(step, Return) and (step.rejected or step.abandoned)
    return is_marked or isinstance(step, Fail) or is_marked_as_work(step)
