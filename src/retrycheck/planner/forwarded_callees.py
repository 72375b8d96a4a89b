"""Writes each request or poller to which a subscriber hands work on as a subscriber itself.

Most lints ask which topic an operation gets, and so do not see the message behind a call or a job.
They also run on this form, whose changed services are folded too. The name of each copy has that
subscriber as a suffix. The jobs that another operation inserts are messages of a further topic.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Set
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.handoffs import (
    HandoffSummary,
    map_inserted_row,
    mark_job_step,
    summarize_handoffs,
)
from retrycheck.model.declarations import Message, Model, Operation, Service
from retrycheck.model.linking.indexes import update_entries
from retrycheck.model.rewriting import remove_steps
from retrycheck.model.steps import Insert, Publish, Step, iter_steps, map_steps
from retrycheck.model.type_channels import get_origin, remove_type_suffixes
from retrycheck.planner.folded_statements import get_folded_service
from retrycheck.planner.forwarding_calls import (
    Forwarding,
    convert_callee,
    convert_counts,
    format_job_topic,
    iter_forwardings,
)
from retrycheck.planner.written_models import (
    WrittenModel,
    find_edited_services,
    map_subject_facts,
    update_services,
)
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest
from retrycheck.slices.normalization import normalize_service

# A job is selected until it has ended, and only after the commit that adds it.
_JOB_FACTS: dict[str, FactValue] = {"delivery": "at_least_once", "early_inputs": "excluded"}
_SUMMARIES = WeakKeyDictionary[ServiceProfile, dict[str, HandoffSummary]]()
_Summaries = dict[str, dict[str, HandoffSummary]]


class _Rewrite(NamedTuple):
    """What a service gains and loses.

    `removed_steps` has the indexes of the declared steps, by the name of a subscriber or a copy.
    `replaced` has the operations that get no input but through their copies.
    """

    copies: list[Forwarding]
    removed_steps: dict[str, list[int]]
    replaced: list[str]


@dataclass(frozen=True, eq=False)
class ForwardedModel(WrittenModel):
    """`summaries` and `rewrites` are by service. `copies` has the subscriber of each copy."""

    summaries: _Summaries
    rewrites: dict[str, _Rewrite]
    copies: dict[str, Operation]
    job_topics: dict[str, Message]


def write_callees_as_subscribers(
    source: ModelIndex, previous: ForwardedModel | None, splits_jobs: bool = False
) -> ForwardedModel:
    """The lints run for the services that change, and those that send them a forwarded message.

    With `splits_jobs`, a receiver with a selector has a copy for each job, and only the routes from
    a subscriber that reaches one are written out.
    """
    model = source.model
    old = previous or ForwardedModel(model, model, set(), {}, {}, {}, {})
    edited = find_edited_services(previous, model)
    changes = {
        name: _summarize_service(source, name) if name in model.services else None
        for name in edited
    }
    summaries, rewrites, copies = old.summaries, old.rewrites, old.copies
    if any(summaries.get(name) != each for name, each in changes.items()):
        summaries = update_entries(summaries, changes)
        rewrites = _plan_rewrites(summaries, splits_jobs)
        copies = {each.name: each.origin for group in rewrites.values() for each in group.copies}
    has_externals = old.declared.externals is model.externals
    services = dict[str, Service | None]()
    for name in edited.union(old.rewrites, rewrites):
        if name in edited or not has_externals or rewrites.get(name) != old.rewrites.get(name):
            services[name] = service = model.services.get(name)
            if service and name in rewrites:
                services[name] = _get_rewritten_service(source, name, rewrites[name], previous)
    job_topics = {
        o.topic: o.input for o in copies.values() if o.topic not in model.topics and o.topic
    }
    topics, facts = old.model.topics, old.model.facts
    if old.declared.topics is not model.topics or job_topics != old.job_topics:
        topics = update_entries(model.topics, job_topics)
    if old.declared.facts is not model.facts or copies != old.copies:
        facts = update_entries(model.facts, dict(_iter_copied_facts(model, copies)))
    linted = set(rewrites).union(_iter_other_linted_services(source, copies))
    written = replace(
        model, topics=topics, services=update_services(previous, services), facts=facts
    )
    return ForwardedModel(model, written, linted, summaries, rewrites, copies, job_topics)


def _iter_copied_facts(
    model: Model, copies: Mapping[str, Operation]
) -> Iterator[tuple[FactPath, FactValue]]:
    for copy, origin in copies.items():
        facts = map_subject_facts(model.facts, "operations", origin.name)
        for attribute, value in (
            facts if origin.topic in model.topics else facts | _JOB_FACTS
        ).items():
            yield ("operations", copy, attribute), value


def _summarize_service(source: ModelIndex, name: str) -> dict[str, HandoffSummary]:
    if (profile := source.profiles[name]) not in _SUMMARIES:
        _SUMMARIES[profile] = summarize_handoffs(_get_service(source, name))
    return _SUMMARIES[profile]


def _get_service(source: ModelIndex, name: str) -> Service:
    return get_folded_service(source, name) or normalize_service(source.model.services[name])


def _iter_other_linted_services(
    source: ModelIndex, copies: Mapping[str, Operation]
) -> Iterator[str]:
    """A test for `null` concerns the keys of every other subscriber."""
    topics, tested_topics = set[str](), set[str]()
    for copy, origin in copies.items():
        name = remove_type_suffixes(copy)
        topics.add(topic := origin.topic or "")
        if source.relations.profiles[get_service_name(name)].footprints[name].null_tested_fields:
            tested_topics.add(topic)
    for topic in topics:
        yield from source.sending_services.get(Channel(topic, True), ())
        yield from source.subscribing_services.get(topic, ()) if topic in tested_topics else ()


def restore_caller_path(path: FactPath) -> FactPath:
    """A copy has the facts of its subscriber, whose name is its suffix."""
    section, name, attribute = path
    return section, get_origin(name), attribute


def _plan_rewrites(summaries: _Summaries, splits_jobs: bool) -> dict[str, _Rewrite]:
    operations = {name: each for group in summaries.values() for name, each in group.items()}
    senders = defaultdict[str, list[tuple[str, int]]](list)
    for name, summary in operations.items():
        for handoff in summary.handoffs:
            senders[handoff.target].append((name, handoff.step_index))
    forwardings = list[Forwarding]()
    for name, (operation, handoffs, is_worker, _) in sorted(operations.items()):
        inserters = (operations[sender].operation for sender, _ in senders.get(name, ()))
        is_job = bool(operation.poll) and is_worker and not all(each.topic for each in inserters)
        if is_job and operation.poll:
            topic = format_job_topic(get_service_name(name), operation.poll.table)
            origin = replace(operation, topic=topic, poll=None)
        elif not ((origin := operation).topic and handoffs):
            continue
        found = list(iter_forwardings(origin, operations.__getitem__, is_job, splits_jobs))
        if not splits_jobs or any(each.job for each in found):
            forwardings += found
    rewrites = defaultdict[str, _Rewrite](lambda: _Rewrite([], {}, []))
    handlers = defaultdict[str, list[str]](list)
    for each in forwardings:
        rewrites[get_service_name(each.target)].copies.append(each)
        handlers[each.target].append(each.name)
        if each.sender:
            removed = rewrites[get_service_name(each.sender)].removed_steps
            removed.setdefault(each.sender, []).append(each.step_index)
    moved = {(each.sender, each.step_index) for each in forwardings}
    replaced = {name for name in handlers if operations[name].operation.poll}

    def is_moved(sender: str, index: int) -> bool:
        names = [*handlers.get(sender, ()), *[sender] * (sender not in replaced)]
        return all((name, index) in moved for name in names)

    while unreached := {
        name for name in handlers.keys() - replaced if all(is_moved(*e) for e in senders[name])
    }:
        replaced |= unreached
    for name in sorted(replaced):
        rewrites[get_service_name(name)].replaced.append(name)
    return dict(rewrites)


def _get_rewritten_service(
    source: ModelIndex, name: str, rewrite: _Rewrite, previous: ForwardedModel | None
) -> Service:
    written = _convert_service(source.model, _get_service(source, name), rewrite)
    digest = compute_digest((source.model.services[name].digest, rewrite, [*written.operations]))
    known = previous.model.services.get(name) if previous else None
    return known if known and known.digest == digest else replace(written, digest=digest)


def _convert_service(model: Model, service: Service, rewrite: _Rewrite) -> Service:
    removed = set(rewrite.replaced).difference(service.open_requests)
    job_tables = {poll.table for name in removed if (poll := service.operations[name].poll)}
    tables, counts = dict(service.tables), dict(service.counts)
    for name in job_tables:
        tables[name] = replace(tables[name], initial="any", initial_values={})
    published = {each.origin.topic for each in rewrite.copies if not each.sender}

    def convert_operation(name: str, operation: Operation) -> Operation:
        steps = remove_steps(operation.steps, rewrite.removed_steps.get(name, ()))
        if operation.poll and operation.name in removed:
            steps = map_steps(steps, partial(mark_job_step, operation.poll.table))
        if published:
            steps = map_steps(steps, partial(_publish_job, service, published))
        return operation if steps == operation.steps else replace(operation, steps=steps)

    operations = {
        n: convert_operation(n, o) for n, o in service.operations.items() if n not in removed
    }
    for each in rewrite.copies:
        callee = convert_operation(each.name, service.operations[each.target])
        operations[each.name], further_tables = convert_callee(callee, each)
        tables |= further_tables
        if each.target in service.counts:
            counts[each.name] = convert_counts(service.counts[each.target], each)
    for name in rewrite.removed_steps:
        steps = iter_steps(operations[name].steps)
        if not any(can_do_work(step, model.externals) for step in steps):
            del operations[name]
    for name, operation in operations.items():
        requirements = {
            key: replace(item, joined=tuple(n for n in item.joined if n in operations))
            if item.joined
            else item
            for key, item in operation.requirements.items()
        }
        operations[name] = replace(operation, requirements=requirements)
    counts = {name: item for name, item in counts.items() if name in operations}
    return replace(
        service, tables=tables, operations=dict(sorted(operations.items())), counts=counts
    )


def _publish_job(service: Service, topics: Set[str | None], step: Step) -> Step:
    if not isinstance(step, Insert):
        return step
    if (topic := format_job_topic(service.name, step.table)) not in topics:
        return step
    return Publish(
        step.index,
        topic,
        map_inserted_row(step, service.tables[step.table]),
        f"{service.name}.{step.table}",
        required=step.required,
        compensates=step.compensates,
        on_error=step.on_error,
    )
