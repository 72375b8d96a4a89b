"""Writes the callee of a subscriber that forwards its message as a subscriber itself.

Most lints ask which topic an operation gets, and so do not see the message behind such a call. They
also run on this form, whose changed services are folded too. The name of each copy has its caller
as a suffix.
"""

from collections import defaultdict
from collections.abc import Mapping, Set
from dataclasses import dataclass
from itertools import pairwise

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel, Footprint
from retrycheck.model.declarations import Model, Service
from retrycheck.model.linking.indexes import update_entries
from retrycheck.model.rewriting import remove_steps
from retrycheck.model.steps import iter_steps
from retrycheck.model.type_channels import add_type_suffix, remove_type_suffixes
from retrycheck.planner.folded_statements import get_folded_service
from retrycheck.planner.forwarding_calls import (
    Forwarding,
    convert_callee,
    convert_counts,
    list_forwardings,
    skip_adapters,
)
from retrycheck.planner.written_models import (
    WrittenModel,
    find_edited_services,
    map_subject_facts,
    update_services,
)
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.facts import FactPath
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest


@dataclass(frozen=True, eq=False)
class ForwardedModel(WrittenModel):
    """`calls` has the forwarding calls by service, also of callees with lists.

    `keys` has, for each rewritten service, all that it was written from, and `copies` the caller
    of each copy.
    """

    calls: dict[str, list[Forwarding]]
    keys: dict[str, object]
    copies: dict[str, str]


def write_callees_as_subscribers(
    source: ModelIndex, previous: ForwardedModel | None
) -> ForwardedModel:
    """The lints run for the services that change, and those that send them a forwarded message."""
    model = source.model
    edited = find_edited_services(previous, model)
    has_externals = previous and previous.declared.externals is model.externals
    all_calls = update_entries(
        previous.calls if previous else {},
        {
            name: list_forwardings(source.profiles.get(name), model.externals) or None
            for name in (edited if has_externals else edited.union(model.services))
        },
    )
    followed = (skip_adapters(source, e) for group in all_calls.values() for e in group)
    calls = {
        add_type_suffix(each.call.target, each.caller.name): each
        for each in followed
        if not model.get_operation(each.call.target).input.lists
    }
    copies = {name: each.caller.name for name, each in calls.items()}
    by_service = defaultdict[str, dict[str, Forwarding]](dict)
    for name, each in sorted(calls.items()):
        for operation in each.route:
            by_service[get_service_name(operation)][name] = each
    hops = {hop for each in calls.values() for hop in pairwise(each.route)}
    old_keys, keys = previous.keys if previous else {}, dict[str, object]()
    services = {name: model.services.get(name) for name in edited | (old_keys.keys() - by_service)}
    for name, own_calls in by_service.items():
        service = model.services[name]
        callees = {
            n for each in own_calls.values() for n in each.route[1:] if n in service.operations
        }
        removed = sorted(each for each in callees if _is_replaced(source, (each,), hops))
        digests = [
            (n, each.call, each.adapters, model.services[get_service_name(copies[n])].digest)
            for n, each in own_calls.items()
        ]
        keys[name] = (service.digest, *digests, *removed)
        if name in edited or keys[name] != old_keys.get(name):
            digest = compute_digest((service.digest, own_calls, removed))
            known = previous.model.services.get(name) if previous else None
            if known is None or known.digest != digest:
                folded = get_folded_service(source, name) or service
                known = replace(_convert_service(model, folded, own_calls, removed), digest=digest)
            services[name] = known
    if previous and previous.declared.facts is model.facts and previous.copies == copies:
        facts = previous.model.facts
    else:
        facts = update_entries(
            model.facts,
            {
                ("operations", copy, attribute): value
                for copy, name in copies.items()
                for attribute, value in map_subject_facts(model.facts, "operations", name).items()
            },
        )
    topics = {each.caller.topic or "" for each in calls.values()}
    senders = (source.sending_services.get(Channel(topic, True), ()) for topic in topics)
    # A test for `null` concerns the keys of every other subscriber.
    siblings = (
        source.subscribing_services[each.caller.topic or ""]
        for each in calls.values()
        if _get_footprint(source, each.call.target).null_tested_fields
    )
    linted = set(keys).union(*senders, *siblings)
    written = replace(model, services=update_services(previous, services), facts=facts)
    return ForwardedModel(model, written, linted, all_calls, keys, copies)


def _get_footprint(source: ModelIndex, name: str) -> Footprint:
    return source.relations.profiles[get_service_name(name)].footprints[name]


def restore_caller_path(path: FactPath) -> FactPath:
    """A copy has the facts of its caller, whose name is its suffix."""
    section, name, attribute = path
    suffix = name.removeprefix(remove_type_suffixes(name))
    return section, suffix[1:-1] or name, attribute


def _is_replaced(source: ModelIndex, route: tuple[str, ...], hops: Set[tuple[str, str]]) -> bool:
    """Tell whether the form has no call of the first operation of `route`, which calls the next."""
    callee, channel = route[0], Channel(route[0], is_topic=False)
    profiles = [source.profiles[name] for name in source.sending_services.get(channel, ())]
    return callee not in source.model.services[get_service_name(callee)].open_requests and all(
        (name, callee) in hops
        and name not in route
        and len(profile.footprints[name].sends[channel]) == 1
        and (name not in profile.callees or _is_replaced(source, (name, *route), hops))
        for profile in profiles
        for name in profile.senders[channel]
    )


def _convert_service(
    model: Model, service: Service, calls: Mapping[str, Forwarding], removed: list[str]
) -> Service:
    operations = {n: o for n, o in service.operations.items() if n not in removed}
    counts = dict(service.counts)
    for name, each in calls.items():
        if (caller := operations.get(each.caller.name)) is not None:
            steps = remove_steps(caller.steps, {each.call.index})
            operations[caller.name] = replace(caller, steps=steps)
            if not any(can_do_work(step, model.externals) for step in iter_steps(steps)):
                del operations[caller.name]
        if (callee := service.operations.get(each.call.target)) is not None:
            operations[name] = convert_callee(name, callee, each)
            if callee.name in service.counts:
                counts[name] = convert_counts(service.counts[callee.name], each)
    for name, operation in operations.items():
        requirements = {
            key: replace(item, joined=tuple(n for n in item.joined if n in operations))
            if item.joined
            else item
            for key, item in operation.requirements.items()
        }
        operations[name] = replace(operation, requirements=requirements)
    counts = {name: item for name, item in counts.items() if name in operations}
    return replace(service, operations=dict(sorted(operations.items())), counts=counts)
