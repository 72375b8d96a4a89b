"""Writes the callee of a subscriber that only forwards its message as a subscriber itself.

Most lints ask which topic an operation gets, and so do not see the message behind such a call. They
also run on this form. It keeps all step indexes. The name of each copy has its caller as a suffix.
"""

from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel, is_input_function
from retrycheck.model.declarations import Model, Operation, Service
from retrycheck.model.expressions import Expression, InputField
from retrycheck.model.intent import OperationCounts
from retrycheck.model.rewriting import map_count_expressions, replace_operands, substitute_operands
from retrycheck.model.steps import Call, map_steps
from retrycheck.model.type_channels import add_type_suffix, remove_type_suffixes
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.facts import FactPath
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest


def write_callees_as_subscribers(source: ModelIndex, previous: Model | None) -> Model | None:
    """Return `None` if no subscriber forwards. An unchanged service is that of `previous`."""
    model = source.model
    calls = {
        name: call
        for profile in source.profiles.values()
        for names in profile.subscribers.values()
        for name in names
        if (call := _find_forwarding_call(model, profile, name))
    }
    if not calls:
        return None
    by_service = defaultdict[str, dict[str, Call]](dict)
    for name, call in sorted(calls.items()):
        for operation in (name, call.target):
            by_service[get_service_name(operation)][name] = call
    services = dict(model.services)
    for name, own_calls in by_service.items():
        callees = {call.target for call in own_calls.values()}
        removed = sorted(each for each in callees if _has_only_callers(source, each, calls))
        callers = [replace(model.get_operation(each), steps=()) for each in own_calls]
        digest = compute_digest((services[name].digest, own_calls, callers, removed))
        known = previous.services.get(name) if previous else None
        if known is None or known.digest != digest:
            known = replace(
                _convert_service(model, services[name], own_calls, removed), digest=digest
            )
        services[name] = known
    facts = dict(model.facts)
    for (section, name, attribute), value in model.facts.items():
        if section == "operations" and name in calls:
            facts[section, add_type_suffix(calls[name].target, name), attribute] = value
    return replace(model, services=services, facts=facts)


def select_affected_services(source: ModelIndex, written: Model) -> set[str]:
    """Return the services that `written` changes, and those that send them a forwarded message."""
    names = {
        n for n, service in written.services.items() if service is not source.model.services[n]
    }
    channels = {
        Channel(operation.topic, is_topic=True)
        for name in names
        for operation in written.services[name].operations.values()
        if operation.topic and operation.name not in source.model.services[name].operations
    }
    return names.union(*(source.sending_services.get(channel, ()) for channel in channels))


def restore_caller_path(path: FactPath) -> FactPath:
    """A copy has the facts of its caller, whose name is its suffix."""
    section, name, attribute = path
    suffix = name.removeprefix(remove_type_suffixes(name))
    return section, suffix[1:-1] or name, attribute


def _find_forwarding_call(model: Model, profile: ServiceProfile, name: str) -> Call | None:
    footprint = profile.footprints[name]
    if len(footprint.callees) != 1 or footprint.accessed_tables:
        return None
    # A `let` can name a field that the call passes on.
    profile = profile.get_normal_profile()
    work = [step for step in profile.footprints[name].steps if can_do_work(step, model.externals)]
    if len(work) != 1 or not isinstance(call := work[0], Call) or not call.calls_operation:
        return None
    callee = model.get_operation(call.target)
    is_unconditional = not profile.get_data_flow(name).list_dependencies(call)
    has_fields = all(map(is_input_function, call.values.values())) and not callee.input.lists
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
