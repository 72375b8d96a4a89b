"""Calls of an external that can overtake the call which creates their subject."""

import re
from collections.abc import Iterator

from retrycheck.model.expressions import BindingMember
from retrycheck.model.steps import Call, Fail, Write
from retrycheck.plan.data_flows import DataFlow, is_marked_as_work
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.index import Relations
from retrycheck.plan.profiles import ServiceProfile
from retrycheck.plan.reachability import collect_reached_steps
from retrycheck.schema.facts import Fact

_ABSENCE_NAME = re.compile(r"not_found|missing|absent|no_such|^unknown_")


def iter_early_calls(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a subscriber that settles its input although the provider does not know the subject."""
    footprint, path = profile.footprints[name], ("operations", name, "early_inputs")
    for call in footprint.steps if footprint.input_channel.is_topic else ():
        if not isinstance(call, Call) or call.calls_operation or call.bookkeeping:
            continue
        external = relations.externals[call.target]
        outcomes = () if external.idempotency == "read_only" else external.outcomes
        for outcome in filter(_ABSENCE_NAME.search, outcomes):
            if _handles_outcome(profile.get_data_flow(name), call, outcome):
                continue
            for creator in _list_creators(profile, name, call, outcome):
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


def _handles_outcome(flow: DataFlow, call: Call, outcome: str) -> bool:
    member = BindingMember(call.binding or "", "outcome")
    reached = collect_reached_steps(flow, {member: outcome}, call)
    return any(
        (isinstance(step, Fail | Write) or is_marked_as_work(step)) and flow.depends_on(step, call)
        for step in flow.steps
        if step.index in reached
    )


def _list_creators(profile: ServiceProfile, name: str, call: Call, outcome: str) -> list[str]:
    """Return the operations that send the external a field of `call`, and share no tombstone.

    One that handles `outcome` is the later of the two.
    """

    def collect_fields(operation: str, step: Call) -> set[str]:
        return profile.get_data_flow(operation).collect_fields([*step.key, *step.values.values()])

    own = profile.footprints[name]
    return [
        other
        for other, footprint in profile.footprints.items()
        if other != name and own.written_tables.isdisjoint(footprint.tested_tables)
        if own.tested_tables.isdisjoint(footprint.written_tables)
        for step in footprint.steps
        if isinstance(step, Call) and step.target == call.target
        if collect_fields(other, step) & collect_fields(name, call)
        if not _handles_outcome(profile.get_data_flow(other), step, outcome)
    ]
