"""Provider keys that several operations send, although no slice holds them together."""

from collections.abc import Iterator

from retrycheck.relations.collisions import UNKNOWN_PARTNER
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.work_limit import create_limit_hazard
from retrycheck.slices.values import Hazard

_REMEDY = (
    "Give each key a prefix, or declare one external for each account. If the fields from which "
    "the keys come never hold one value, give each its own `{namespace: NAME}`."
)


def iter_shared_keys(relations: Relations, profile: ServiceProfile) -> Iterator[Hazard]:
    for topic in profile.subscribers:
        for (name, external), other in relations.key_collisions.get(topic, {}).items():
            if name in profile.footprints:
                yield _create_collision_hazard(name, other, external)
    for external in profile.externals:
        for name, other, is_derived in relations.shared_keys.get(external, ()):
            if name not in profile.footprints:
                continue
            if other == UNKNOWN_PARTNER:
                yield create_limit_hazard(name)
                continue
            if is_derived:
                yield _create_collision_hazard(name, other, external)
            if relations.externals[external].idempotency == "overwrite":
                reason = (
                    f"It and {other} can overwrite the same key of {external}, so its repeat can "
                    "restore a value that the other has replaced. Give each key a prefix of its "
                    "own, or make both calls in one service with the same fields, where they are "
                    "checked together. If their fields never hold one value, give each its own "
                    "`{namespace: NAME}`."
                )
                yield Hazard(name, "owns_keys", external, reason)


def _create_collision_hazard(name: str, other: str, external: str) -> Hazard:
    reason = (
        f"It and {other} can send {external} the same key, so only one call would "
        f"be applied. {_REMEDY}"
    )
    return Hazard(name, "separates_keys", external, reason)
