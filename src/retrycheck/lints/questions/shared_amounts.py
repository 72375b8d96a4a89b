"""Asks about two subscribers that each add an amount of one message to one column, by any route.

One walk of summaries serves all subscribers of a topic.
"""

import functools
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple, TypeVar

from retrycheck.analysis.footprints import Channel, get_output_channel, is_send
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.attempts import Attempt, StepInstance
from retrycheck.lints.declarations import StepId, settle_by_flow
from retrycheck.lints.questions.sites import get_assignments, get_profile, iter_increments
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.sibling_payments import can_both_run
from retrycheck.model.expressions import Constant, Expression, InputField
from retrycheck.model.intent import Count
from retrycheck.model.steps import Call, Insert, Publish, Update, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation
from retrycheck.slices.values import Hazard

_T = TypeVar("_T", bound=Hashable)
_Work = Call | Publish | Insert | Update
_Literals = tuple[tuple[str, str | bool | None], ...]
# A set with this many members stands for any larger one, and so for a hazard.
_MAX_SET_SIZE = 8


class _Amount(NamedTuple):
    """The `field` of the inputs on `channel` that have `literals`."""

    channel: Channel
    literals: _Literals
    field: str


class _Increment(NamedTuple):
    """`step` applies `operator` with an amount to the qualified `column`."""

    column: str
    operator: str
    step: StepId


class _Posting(NamedTuple):
    """The routes that begin at `starts` lead to `steps`, which add one amount to `column`."""

    column: str
    starts: tuple[StepId, ...]
    steps: tuple[StepId, ...]


_Use = _Amount | _Increment


def iter_shared_amounts(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    topic = profile.service.operations[name].topic
    if not (topic and _map_uses(relations, name, ())[None]):
        return

    def create_site(start: StepId) -> StepInstance:
        attempt = Attempt(relations, start[0])
        return StepInstance(attempt, attempt.flow.steps[start[1]])

    for index, postings in _map_shared_postings(relations, topic).get(name, ()):
        own = create_site((name, index))
        target = get_step_target(own.step)
        for column, starts, steps in () if getattr(own.step, "required", False) else postings:
            is_partial = _MAX_SET_SIZE in (len(postings), len(starts))
            others = (s for s in starts if s[0] != name)
            if other := next(
                (s for s in others if is_partial or can_both_run(own, create_site(s))), None
            ):
                reason = (
                    f"It and {other[0]} each add an amount of one message of {topic} to {column}. "
                    "Let only one of them do that. If both are intended, mark its step on "
                    f"{target} `required`."
                )
                hazard = Hazard(name, "has_one_effect", target, reason)
                if not is_partial:
                    shares_row = functools.partial(_can_share_row, relations, steps)
                    hazard = settle_by_flow(relations, hazard, steps, shares_row=shares_row)
                yield hazard


def _can_share_row(relations: Relations, steps: Sequence[StepId], counts: Sequence[Count]) -> bool:
    """Two inputs of one step count in different rows if the key of its count has their identity."""
    identity = Attempt(relations, steps[0][0]).operation.input.identity
    return len(set(steps)) > 1 or not set(map(InputField, identity)).issubset(counts[0].key)


@derive_relation(level=5)
def _map_shared_postings(
    relations: Relations, topic: str
) -> Mapping[str, list[tuple[int, list[_Posting]]]]:
    """Return, for each subscriber, its steps that lead to a posting of several subscribers."""
    entries = [
        ((name, index), (field, use))
        for name in list_subscribers(relations, topic)
        for index, field, use in _map_uses(relations, name, ())[None]
    ]
    # A node is a field of the topic with one of its uses, or with a column and an operator.
    successors: dict[Hashable, list[Hashable]] = {}
    predecessors, steps = (
        defaultdict[Hashable, list[Hashable]](list),
        defaultdict[Hashable, list[StepId]](list),
    )
    for node in (nodes := [node for _, node in entries]):
        if node not in successors:
            field, use = node
            if isinstance(use, _Increment):
                successors[node] = [(field, use.column, use.operator)]
                steps[successors[node][0]].append(use.step)
            else:
                uses = _map_channel_uses(relations, use.channel, use.literals).get(use.field, ())
                nodes += (added := [(field, item) for item in uses])
                successors[node] = list(added)
            for successor in successors[node]:
                predecessors[successor].append(node)
    starts = _propagate(((node, start) for start, node in entries), successors)
    postings = {
        node: _Posting(node[1], tuple(starts[node]), tuple(steps[node]))
        for node in steps
        if isinstance(node, tuple)
        if len({name for name, _ in starts[node]}) > 1 or len(starts[node]) == _MAX_SET_SIZE
    }
    reached = _propagate(((node, node) for node in postings), predecessors)
    found = defaultdict[str, list[tuple[int, list[_Posting]]]](list)
    for (name, index), node in entries:
        if node in reached:
            found[name].append((index, [postings[item] for item in reached[node]]))
    return dict(found)


def _propagate(
    seeds: Iterable[tuple[Hashable, _T]], edges: Mapping[Hashable, list[Hashable]]
) -> dict[Hashable, list[_T]]:
    """Return up to `_MAX_SET_SIZE` of the labels of `seeds` that reach each node."""
    labels: dict[Hashable, list[_T]] = {}
    for node, label in (pending := list(seeds)):
        known = labels.setdefault(node, [])
        if len(known) < _MAX_SET_SIZE and label not in known:
            known.append(label)
            pending += ((successor, label) for successor in edges.get(node, ()))
    return labels


@derive_relation(level=4)
def _map_channel_uses(
    relations: Relations, channel: Channel, literals: _Literals
) -> Mapping[str, list[_Use]]:
    """Return what the receivers on `channel` do with each `int` field."""
    uses = defaultdict[str, dict[_Use, None]](dict)
    for name in list_subscribers(relations, channel.name) if channel.is_topic else [channel.name]:
        read_fields = get_profile(relations, name).footprints[name].read_fields
        known = tuple(item for item in literals if item[0] in read_fields)
        for _, field, use in _map_uses(relations, name, known)[None]:
            uses[field][use] = None
    return {field: list(items) for field, items in uses.items()}


@derive_relation(level=3)
def _map_uses(
    relations: Relations, name: str, literals: _Literals
) -> Mapping[None, list[tuple[int, str, _Use]]]:
    """Return the index of each step that adds or passes on an `int` field, with that field."""
    profile = get_profile(relations, name)
    flow, fields = profile.get_data_flow(name), profile.service.operations[name].input.fields
    amounts = {n for n in profile.footprints[name].read_fields if fields[n].kind == "int"}
    known: dict[Expression, str | bool | None] = {InputField(n): value for n, value in literals}
    reached, uses = collect_reached_steps(flow, known), list[tuple[int, str, _Use]]()
    for step in flow.steps if amounts else ():
        if not isinstance(step, _Work) or step.bookkeeping or step.index not in reached:
            continue
        for column, value in iter_increments(flow, step):
            qualified = f"{profile.service.name}.{get_step_target(step)}.{column}"
            increment = _Increment(qualified, value.operator, (name, step.index))
            uses += (
                (step.index, n, increment) for n in sorted(amounts & flow.collect_fields([value]))
            )
        for channel, values in _iter_outputs(profile, step):
            sent = {n: flow.resolve_value(value) for n, value in values.items()}
            passed = {n: known[value] for n, value in sent.items() if value in known}
            passed |= {
                n: value.value
                for n, value in sent.items()
                if isinstance(value, Constant) and isinstance(value.value, str | bool)
            }
            tested = [
                item for item in passed.items() if _is_tested(relations, channel, item[0])[None]
            ]
            uses += (
                (step.index, field, _Amount(channel, tuple(sorted(tested)), n))
                for n, value in values.items()
                for field in sorted(amounts & flow.collect_fields([value]))
            )
    return {None: uses}


@derive_relation(level=2)
def _is_tested(relations: Relations, first: Channel, field: str) -> Mapping[None, bool]:
    """A literal that no condition downstream reads, such as that of a `derive`, decides no use."""
    visited = {(first, field)}
    for channel, name in (pending := [*visited]):
        summary = _summarize_field_tests(relations, channel)
        if None in (successors := summary.get(name, frozenset())):
            return {None: True}
        added = {item for item in successors if item} - visited
        pending += sorted(added)
        visited |= added
    return {None: False}


@derive_relation(level=1)
def _summarize_field_tests(
    relations: Relations, channel: Channel
) -> Mapping[str, frozenset[tuple[Channel, str] | None]]:
    """Map each field to those in which a receiver passes it on, or to `None` if one tests it."""
    successors = defaultdict[str, set[tuple[Channel, str] | None]](set)
    for name in list_subscribers(relations, channel.name) if channel.is_topic else [channel.name]:
        for field, successor in _list_field_successors(relations, name)[None]:
            successors[field].add(successor)
    return {n: frozenset([None] if None in each else each) for n, each in successors.items()}


@derive_relation()
def _list_field_successors(
    relations: Relations, name: str
) -> Mapping[None, set[tuple[str, tuple[Channel, str] | None]]]:
    profile = get_profile(relations, name)
    flow, pairs = profile.get_data_flow(name), set[tuple[str, tuple[Channel, str] | None]]()
    pairs.update((e.name, None) for e in flow.tested_expressions if isinstance(e, InputField))
    for step in (each for each in flow.steps if isinstance(each, _Work) and not each.bookkeeping):
        for channel, values in _iter_outputs(profile, step):
            sent = ((flow.resolve_value(value), field) for field, value in values.items())
            pairs.update((v.name, (channel, n)) for v, n in sent if isinstance(v, InputField))
    return {None: pairs}


def _iter_outputs(
    profile: ServiceProfile, step: _Work
) -> Iterator[tuple[Channel, Mapping[str, Expression]]]:
    """Yield each channel that `step` feeds, with its fields. A polled literal can change."""
    if is_send(step):
        yield get_output_channel(step), step.values
    elif isinstance(step, Insert | Update):
        values = (step.values if isinstance(step, Insert) else {}) | get_assignments(step)
        for name, poller in profile.pollers.items():
            if poller.poll and poller.poll.table == step.table:
                columns = {n: v for n, v in values.items() if not isinstance(v, Constant)}
                yield Channel(name, is_topic=False), columns
