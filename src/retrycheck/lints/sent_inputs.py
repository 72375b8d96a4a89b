"""The inputs that one sender gives the receivers on a channel, itself or through relays."""

from collections.abc import Hashable, Iterable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel, get_output_channel, is_send
from retrycheck.lints.attempts import (
    Attempt,
    StepInstance,
    TracedValue,
    iter_reached_sites,
    memoize_by_site,
)
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.fan_out import WORK_LEVEL, FanOutError, can_fan_out, iter_all_sites
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.repeated_work import Target, list_work_sites
from retrycheck.lints.successors import list_callers
from retrycheck.lints.work_targets import collect_targets
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Call, Insert, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.relays import list_source_channels
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name


class InputShape(NamedTuple):
    """All that a receiver can tell of an input: which fields are equal, and the tested literals.

    Each other word, such as that of a `derive`, and each value that is no literal has a stand-in.
    """

    fields: tuple[tuple[str, Constant | InputField], ...]
    # Equality would confuse `1` and `true`.
    types: tuple[type, ...]


class SenderSummary(NamedTuple):
    """The `shapes` of the inputs from one sender, and the `tables` that their paths access."""

    shapes: frozenset[InputShape]
    tables: frozenset[tuple[str, str]]


class SenderWork(NamedTuple):
    """The sends of a sender beside that which begins a path lead to work on `targets`.

    The trace of any of its sends can end with a `FanOutError` for one of `wide_topics`.
    """

    targets: frozenset[Target]
    wide_topics: frozenset[str]


def iter_path_sends(
    source: Attempt, sent: Channel, channel: Channel, merges_shapes: bool
) -> Iterator[StepInstance]:
    """Yield the sends of `source` on `sent`, and those of the relays on the way to `channel`.

    With `merges_shapes`, the first message of each shape on a topic stands for all from one send.
    """
    relations, shapes = source.relations, set[Hashable]()
    channels = list_source_channels(relations, channel)

    def is_followed(site: StepInstance) -> bool:
        if is_sent_on(site, channel) or not merges_shapes:
            return not is_sent_on(site, channel)
        key = site.list_path()[0].step.index, get_step_target(site.step), describe_input(site)
        is_new = key not in shapes
        shapes.add(key)
        return is_new

    def list_relays(site: StepInstance) -> list[Attempt]:
        names = _list_relaying_subscribers(relations, get_step_target(site.step), channel)[None]
        return site.attempt.list_named_receivers(site.step, names)

    def list_relayed_sends(attempt: Attempt) -> list[StepInstance]:
        sends = attempt.profile.footprints[attempt.name].sends
        steps = (step for each in channels for step in sends.get(each, ()))
        reached = sorted(filter(attempt.can_reach, steps), key=lambda step: step.index)
        return [StepInstance(attempt, step) for step in reached]

    starts = (StepInstance(source, s) for s in source.profile.footprints[source.name].sends[sent])
    return iter_reached_sites(starts, is_followed, list_relays, list_relayed_sends)


def is_sent_on(site: StepInstance, channel: Channel) -> bool:
    return is_send(site.step) and get_output_channel(site.step) == channel


def list_sends(attempt: Attempt, own_table: str = "") -> list[StepInstance]:
    """Return the publishes, the calls, and the inserts of a job other than into `own_table`."""
    return [
        site
        for site in attempt.list_sites()
        if is_send(step := site.step)
        or isinstance(step, Call)
        or (isinstance(step, Insert) and step.table != own_table and attempt.list_receivers(step))
    ]


def collect_accessed_tables(
    relations: Relations, names: Iterable[str]
) -> frozenset[tuple[str, str]]:
    """Return the service and the name of each table of the operations `names` and their callees."""
    callees = {callee for name in names for callee in list_transitive_callees(relations, name)}
    return frozenset(
        (service, table)
        for callee in callees
        for service in [get_service_name(callee)]
        for table in relations.profiles[service].footprints[callee].accessed_tables
    )


@memoize_by_site
def describe_input(send: StepInstance) -> InputShape:
    tested_words, stand_ins = send.attempt.relations.tested_words, dict[TracedValue, int]()

    def abstract_value(value: TracedValue) -> Constant | InputField:
        word = value.value if isinstance(value, Constant) else None
        is_untested = isinstance(word, str) and word and word not in tested_words
        if isinstance(value, Constant) and not is_untested:
            return value
        name = f"\0{stand_ins.setdefault(value, len(stand_ins))}"
        return Constant(name) if is_untested else InputField(name)

    fields = tuple((n, abstract_value(value)) for n, value in sorted(send.map_values().items()))
    return InputShape(fields, tuple(type(getattr(value, "value", None)) for _, value in fields))


@derive_trace(level=WORK_LEVEL)
def summarize_sender(
    relations: Relations, sender: str, sent: Channel, channel: Channel
) -> Mapping[None, SenderSummary]:
    sites = list(iter_path_sends(Attempt(relations, sender), sent, channel, True))
    shapes = frozenset(describe_input(site) for site in sites if is_sent_on(site, channel))
    tables = collect_accessed_tables(relations, {site.attempt.name for site in sites})
    return {None: SenderSummary(shapes, tables)}


@derive_trace(level=WORK_LEVEL)
def summarize_other_work(
    relations: Relations, sender: str, sent: Channel
) -> Mapping[None, SenderWork]:
    """Unlike `summarize_sender`, it changes with each new subscriber downstream."""
    source = Attempt(relations, sender)
    starts, sends = source.profile.footprints[sender].sends[sent], list_sends(source)
    others = (
        send
        for send in sends
        if any(
            send.step.index != step.index and source.flow.can_both_run(step, send.step)
            for step in starts
        )
    )
    targets = frozenset[Target]().union(
        *(collect_targets(send, is_relayed=False) for send in others)
    )
    wide_topics = frozenset(topic for send in sends for topic in _list_wide_topics(send))
    return {None: SenderWork(targets, wide_topics)}


def _list_wide_topics(send: StepInstance) -> list[str]:
    try:
        if can_fan_out(send, is_relayed=False):
            list(iter_all_sites([send], list_sites=list_work_sites))
    except FanOutError as error:
        return list(error.args)
    return []


@derive_relation()
def _list_relaying_subscribers(
    relations: Relations, topic: str, channel: Channel
) -> Mapping[None, list[str]]:
    """Return the subscribers of `topic` that send on `channel`, or on a topic relayed to that."""
    channels = list_source_channels(relations, channel)
    senders = {name for each in channels for name in list_callers(relations, each)}
    return {None: [name for name in list_subscribers(relations, topic) if name in senders]}
