"""Collects the hazards of one service."""

from collections.abc import Iterator

from retrycheck.plan.hazards.call_cycles import iter_call_cycles, iter_lock_cycles
from retrycheck.plan.hazards.external_reads import iter_external_reads, iter_shared_lookups
from retrycheck.plan.hazards.message_cycles import iter_early_callbacks, iter_message_cycles
from retrycheck.plan.hazards.remote_reads import RemoteReads
from retrycheck.plan.hazards.shared_keys import iter_shared_keys
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.index import Relations
from retrycheck.plan.profiles import ServiceProfile


def iter_hazards(relations: Relations, profile: ServiceProfile) -> Iterator[Hazard]:
    for topic in profile.subscribers:
        for (name, external), other in relations.key_collisions.get(topic, {}).items():
            if name in profile.footprints:
                reason = (
                    f"It and {other} can send {external} the same key for one message, so only "
                    "one call would be applied. Give each key a prefix, or declare one external "
                    "for each account."
                )
                yield Hazard(name, "separates_keys", external, reason)
    for topic, names in profile.subscribers.items():
        null_tests = relations.null_tests.get(topic, {})
        for name in names if null_tests else ():
            fields = profile.footprints[name].key_fields & null_tests.keys()
            for field in sorted(fields - profile.collect_nullable_fields(name)):
                reason = (
                    f"It uses {field} as a key, and {null_tests[field]} compares that with null. "
                    "Declare the field `{optional: ...}`, or remove that test."
                )
                yield Hazard(name, "excludes_null", field, reason)
    remote_reads = RemoteReads(relations)
    for name, footprint in profile.footprints.items():
        if footprint.callees:
            yield from iter_call_cycles(relations, name)
            yield from iter_lock_cycles(relations, name)
            yield from iter_shared_keys(relations, name)
        yield from remote_reads.iter_hazards(name)
        yield from iter_message_cycles(relations, name)
        yield from iter_early_callbacks(relations, name)
        yield from iter_shared_lookups(relations, name)
        if len(footprint.externals) > 1:
            yield from iter_external_reads(relations, name)
