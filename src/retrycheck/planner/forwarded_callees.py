"""Writes the callee of a subscriber that only forwards its message as a subscriber itself.

Most lints ask which topic an operation gets, and so do not see the message behind such a call. They
also run on this form. It keeps all step indexes. The name of each copy has its caller as a suffix.
"""

from collections import defaultdict
from collections.abc import Hashable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel, is_input_function
from retrycheck.model.declarations import Model, Operation, Service
from retrycheck.model.expressions import Expression, InputField
from retrycheck.model.intent import OperationCounts
from retrycheck.model.linking.indexes import update_entries
from retrycheck.model.rewriting import map_count_expressions, replace_operands, substitute_operands
from retrycheck.model.steps import Call, map_steps
from retrycheck.model.type_channels import add_type_suffix, remove_type_suffixes
from retrycheck.planner.written_models import (
    WrittenModel,
    find_edited_services,
    map_subject_facts,
    update_services,
)
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.facts import FactPath
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest


@dataclass(frozen=True, eq=False)
class ForwardedModel(WrittenModel):
    """`calls` has the forwarding calls by service and subscriber, also of callees with lists.

    `keys` has, for each rewritten service, all that it was written from, and `copies` the name of
    the copy of each subscriber's callee.
    """

    calls: dict[str, dict[str, Call]]
    keys: dict[str, Hashable]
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
            name: _map_forwarding_calls(model, source.profiles.get(name)) or None
            for name in (edited if has_externals else edited.union(model.services))
        },
    )
    calls = {
        name: call
        for group in all_calls.values()
        for name, call in group.items()
        if not model.get_operation(call.target).input.lists
    }
    by_service = defaultdict[str, dict[str, Call]](dict)
    for name, call in sorted(calls.items()):
        for operation in (name, call.target):
            by_service[get_service_name(operation)][name] = call
    old_keys, keys = previous.keys if previous else {}, dict[str, Hashable]()
    services = {name: model.services.get(name) for name in edited | (old_keys.keys() - by_service)}
    for name, own_calls in by_service.items():
        service, callees = model.services[name], {call.target for call in own_calls.values()}
        removed = sorted(each for each in callees if _has_only_callers(source, each, calls))
        digests = [(each, model.services[get_service_name(each)].digest) for each in own_calls]
        keys[name] = (service.digest, *digests, *removed)
        if name in edited or keys[name] != old_keys.get(name):
            callers = [replace(model.get_operation(each), steps=()) for each in own_calls]
            digest = compute_digest((service.digest, own_calls, callers, removed))
            known = previous.model.services.get(name) if previous else None
            if known is None or known.digest != digest:
                known = replace(_convert_service(model, service, own_calls, removed), digest=digest)
            services[name] = known
    copies = {name: add_type_suffix(call.target, name) for name, call in calls.items()}
    if previous and previous.declared.facts is model.facts and previous.copies == copies:
        facts = previous.model.facts
    else:
        facts = update_entries(
            model.facts,
            {
                ("operations", copy, attribute): value
                for name, copy in copies.items()
                for attribute, value in map_subject_facts(model.facts, "operations", name).items()
            },
        )
    topics = {model.get_operation(name).topic or "" for name in calls}
    senders = (source.sending_services.get(Channel(topic, True), ()) for topic in topics)
    written = replace(model, services=update_services(previous, services), facts=facts)
    return ForwardedModel(model, written, set(keys).union(*senders), all_calls, keys, copies)


def restore_caller_path(path: FactPath) -> FactPath:
    """A copy has the facts of its caller, whose name is its suffix."""
    section, name, attribute = path
    suffix = name.removeprefix(remove_type_suffixes(name))
    return section, suffix[1:-1] or name, attribute


def _map_forwarding_calls(model: Model, profile: ServiceProfile | None) -> dict[str, Call]:
    return {
        name: call
        for names in (profile.subscribers.values() if profile else ())
        for name in names
        if profile and (call := _find_forwarding_call(model, profile, name))
    }


def _find_forwarding_call(model: Model, profile: ServiceProfile, name: str) -> Call | None:
    footprint = profile.footprints[name]
    if len(footprint.callees) != 1 or footprint.accessed_tables:
        return None
    # A `let` can name a field that the call passes on.
    profile = profile.get_normal_profile()
    work = [step for step in profile.footprints[name].steps if can_do_work(step, model.externals)]
    if len(work) != 1 or not isinstance(call := work[0], Call) or not call.calls_operation:
        return None
    is_unconditional = not profile.get_data_flow(name).list_dependencies(call)
    has_fields = all(map(is_input_function, call.values.values()))
    return call if is_unconditional and has_fields else None


def _has_only_callers(source: ModelIndex, callee: str, callers: Mapping[str, Call]) -> bool:
    channel = Channel(callee, is_topic=False)
    return callee not in source.model.services[get_service_name(callee)].open_requests and all(
        name in callers
        for service in source.sending_services.get(channel, ())
        for name in source.profiles[service].senders[channel]
    )


def _convert_service(
    model: Model, service: Service, calls: Mapping[str, Call], removed: list[str]
) -> Service:
    dropped = {*calls, *removed}
    operations = {n: o for n, o in service.operations.items() if n not in dropped}
    counts = {name: item for name, item in service.counts.items() if name not in dropped}
    for caller, call in calls.items():
        if (callee := service.operations.get(call.target)) is None:
            continue
        fields: dict[Expression, Expression] = {InputField(n): v for n, v in call.values.items()}
        copy = _convert_callee(callee, model.get_operation(caller), fields)
        operations[copy.name] = copy
        if call.target in service.counts:
            counts[copy.name] = _convert_counts(service.counts[call.target], fields)
    for name, operation in operations.items():
        requirements = {
            key: replace(item, joined=tuple(n for n in item.joined if n in operations))
            if item.joined
            else item
            for key, item in operation.requirements.items()
        }
        operations[name] = replace(operation, requirements=requirements)
    return replace(service, operations=dict(sorted(operations.items())), counts=counts)


def _convert_counts(
    counts: OperationCounts, fields: Mapping[Expression, Expression]
) -> OperationCounts:
    return map_count_expressions(counts, lambda _, value: replace_operands(value, fields))


def _convert_callee(
    callee: Operation, caller: Operation, fields: Mapping[Expression, Expression]
) -> Operation:
    """Of the requirements of `callee`, it keeps those whose key is passed on as it is."""
    requirements = dict(caller.requirements)
    for name, requirement in callee.requirements.items():
        key = [fields.get(InputField(each)) for each in requirement.key]
        names = tuple(part.name for part in key if isinstance(part, InputField))
        if len(names) == len(key):
            requirements[name] = replace(requirement, key=names)
    return replace(
        caller,
        name=add_type_suffix(callee.name, caller.name),
        steps=map_steps(callee.steps, lambda step: substitute_operands(step, fields)),
        requirements=requirements,
        opt_outs=callee.opt_outs,
    )
