"""Keys on a field that only a receiver of the operation tests for `null`."""

from collections.abc import Iterator

from retrycheck.analysis.footprints import get_output_channel, is_send
from retrycheck.model.expressions import InputField
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


def iter_forwarded_nulls(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    if profile.service.operations[name].poll is not None or not footprint.sends:
        return
    for field in sorted(footprint.key_fields - profile.collect_nullable_fields(name)):
        if tester := _find_null_test(relations, name, field):
            reason = (
                f"It uses {field} as a key, and passes it to {tester}, which compares it with "
                "null. Declare the field `{optional: ...}` here, or only in the message to that "
                "receiver if other senders omit it."
            )
            yield Hazard(name, "excludes_null", field, reason)


def _find_null_test(relations: Relations, name: str, field: str) -> str | None:
    """Follow `field` through callees. An `optional` field can get its `null` from elsewhere."""
    pending = [(name, field)]
    for sender, sent_field in pending:
        profile = relations.profiles[get_service_name(sender)]
        if sent_field in profile.footprints[sender].null_tested_fields:
            return sender
        flow = profile.get_data_flow(sender)
        for step in filter(is_send, flow.steps):
            channel = get_output_channel(step)
            for received, value in step.values.items():
                if flow.resolve_value(value) != InputField(sent_field):
                    continue
                type_ = relations.get_message(channel).fields[received]
                if type_.optional or None in type_.literals:
                    continue
                if not channel.is_topic:
                    pending += [(channel.name, received)] * (
                        (channel.name, received) not in pending
                    )
                elif tester := relations.null_tests.get(channel.name, {}).get(received):
                    return tester
    return None
