"""Calls of an external that can overtake the call which creates their subject."""

import re
from collections.abc import Iterator

from retrycheck.model.expressions import BindingMember
from retrycheck.model.steps import Call, Fail, Step, Write
from retrycheck.plan.data_flows import is_marked_as_work
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.index import Relations
from retrycheck.plan.names import convert_to_snake_case
from retrycheck.plan.profiles import ServiceProfile
from retrycheck.plan.reachability import collect_reached_steps
from retrycheck.schema.facts import Fact

_ABSENCE_NAME = re.compile(r"not_?found|not_?exist|missing|absent|no_?such|^unknown.")


def iter_early_calls(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a subscriber that settles its input although the provider does not know the subject."""
    footprint, path = profile.footprints[name], ("operations", name, "early_inputs")
    for call in footprint.steps if footprint.input_channel.is_topic else ():
        if not isinstance(call, Call) or call.calls_operation or call.bookkeeping:
            continue
        external = relations.externals[call.target]
        outcomes = () if external.idempotency == "read_only" else external.outcomes
        for outcome in (
            each for each in outcomes if _ABSENCE_NAME.search(convert_to_snake_case(each))
        ):
            if _handles_outcome(profile, name, call, outcome):
                continue
            for creator in _list_creators(relations, profile, name, call, outcome):
                if (early_inputs := relations.facts.get(path)) == "excluded":
                    facts = (Fact(path, "excluded"),)
                    yield Hazard(name, "asks_in_order", call.target, "", consumed_facts=facts)
                    continue
                reason = (
                    f"It can call {call.target} before the call of {creator}, and then settles its "
                    f"input on {outcome}. List that in `transient_outcomes` and `fail` on it, "
                    f"store a tombstone that {creator} tests, or declare `early_inputs: excluded`."
                )
                missing_facts = () if early_inputs else (path,)
                yield Hazard(name, "asks_in_order", call.target, reason, missing_facts)


def _is_log_write(profile: ServiceProfile, name: str, step: Step) -> bool:
    """Tell whether `step` is a `bookkeeping` write of a table that decides no other work."""
    return (
        isinstance(step, Write)
        and step.bookkeeping
        and not any(
            step.table in profile.footprints[other].accessed_tables
            or (operation.poll and operation.poll.table == step.table)
            for other, operation in profile.service.operations.items()
            if other != name and any(map(is_marked_as_work, profile.footprints[other].steps))
        )
    )


def _handles_outcome(profile: ServiceProfile, name: str, call: Call, outcome: str) -> bool:
    flow = profile.get_data_flow(name)
    member = BindingMember(call.binding or "", "outcome")
    reached = collect_reached_steps(flow, {member: outcome}, call)
    return any(
        (isinstance(step, Fail | Write) or is_marked_as_work(step)) and flow.depends_on(step, call)
        for step in flow.steps
        if step.index in reached and not _is_log_write(profile, name, step)
    )


def _list_creators(
    relations: Relations, profile: ServiceProfile, name: str, call: Call, outcome: str
) -> list[str]:
    """Return the operations that send the external a field of `call`, and share no tombstone.

    One that handles `outcome` is the later of the two.
    """

    def collect_fields(owner: ServiceProfile, operation: str, step: Call) -> set[str]:
        return owner.get_data_flow(operation).collect_fields([*step.key, *step.values.values()])

    own, fields = profile.footprints[name], collect_fields(profile, name, call)
    services = {profile.service.name, *relations.calling_services.get(call.target, ())}
    return [
        other
        for service in sorted(services)
        for other, footprint in relations.profiles[service].footprints.items()
        if other != name
        if service != profile.service.name or own.written_tables.isdisjoint(footprint.tested_tables)
        if service != profile.service.name or own.tested_tables.isdisjoint(footprint.written_tables)
        for step in footprint.steps
        if isinstance(step, Call) and step.target == call.target
        if collect_fields(relations.profiles[service], other, step) & fields
        if not _handles_outcome(relations.profiles[service], other, step, outcome)
    ]
