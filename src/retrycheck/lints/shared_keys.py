"""Provider keys that several operations send, although no slice holds them together."""

from collections.abc import Iterator, Mapping

from retrycheck.relations.collisions import UNKNOWN_PARTNER
from retrycheck.relations.index import Relations, group_by_service
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relations import SharedKey
from retrycheck.relations.views import derive_relation
from retrycheck.relations.work_limit import create_limit_hazard
from retrycheck.slices.values import Hazard

_REMEDY = (
    "Give each key a prefix, or declare one external for each account. If the fields from which "
    "the keys come never hold one value, give each its own `{namespace: NAME}`."
)


def iter_shared_keys(relations: Relations, profile: ServiceProfile) -> Iterator[Hazard]:
    service = profile.service.name
    for topic in profile.subscribers:
        for (name, external), other in _group_key_collisions(relations, topic).get(service, ()):
            yield create_collision_hazard(name, other, external)
    for external in profile.externals:
        for name, other, is_derived in _group_shared_keys(relations, external).get(service, ()):
            if other == UNKNOWN_PARTNER:
                yield create_limit_hazard(name)
                continue
            if is_derived:
                yield create_collision_hazard(name, other, external)
            if relations.externals[external].idempotency == "overwrite":
                reason = (
                    f"It and {other} can overwrite the same key of {external}, so its repeat can "
                    "restore a value that the other has replaced. Give each key a prefix of its "
                    "own, or make both calls in one service with the same fields, where they are "
                    "checked together. If their fields never hold one value, give each its own "
                    "`{namespace: NAME}`."
                )
                yield Hazard(name, "owns_keys", external, reason)


@derive_relation()
def _group_key_collisions(
    relations: Relations, topic: str
) -> Mapping[str, list[tuple[tuple[str, str], str]]]:
    collisions = relations.key_collisions.get(topic, {})
    return group_by_service(collisions.items(), lambda item: item[0][0])


@derive_relation()
def _group_shared_keys(relations: Relations, external: str) -> Mapping[str, list[SharedKey]]:
    return group_by_service(relations.shared_keys.get(external, ()), lambda key: key.operation)


def create_collision_hazard(name: str, other: str, external: str) -> Hazard:
    reason = (
        f"It and {other} can send {external} the same key, so only one call would "
        f"be applied. {_REMEDY}"
    )
    return Hazard(name, "separates_keys", external, reason)
