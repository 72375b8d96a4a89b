"""The hazards of a service that the index has found. `registry.py` lists the others."""

from collections.abc import Iterator

from retrycheck.lints.shared_keys import iter_shared_keys
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_service_hazards(relations: Relations, profile: ServiceProfile) -> Iterator[Hazard]:
    yield from iter_shared_keys(relations, profile)
    for topic, names in profile.subscribers.items():
        for name in names:
            yield from (hazard for _, hazard in iter_null_keys(relations, profile, name, topic))


def iter_null_keys(
    relations: Relations, profile: ServiceProfile, name: str, topic: str
) -> Iterator[tuple[str, Hazard]]:
    """Yield each subscriber of `topic` that tests a key of `name` for `null`, and the hazard."""
    null_tests = relations.null_tests.get(topic, {})
    if fields := profile.footprints[name].key_fields & null_tests.keys():
        for field in sorted(fields - profile.collect_nullable_fields(name)):
            reason = (
                f"It uses {field} as a key, and {null_tests[field]} compares that with null. "
                "Declare the field `{optional: ...}`, or remove that test."
            )
            yield null_tests[field], Hazard(name, "excludes_null", field, reason)


def create_fault_hazard(name: str, error: Exception) -> Hazard:
    reason = f"A fault prevented the analysis of its steps: {error!r}. Please report it."
    return Hazard(name, "is_analyzed", name, reason)
