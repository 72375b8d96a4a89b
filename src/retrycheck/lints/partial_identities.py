"""Keys that have a `sequence` without the rest of its identity."""

from collections.abc import Iterator

from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.sequence_scopes import iter_sequence_scopes
from retrycheck.slices.values import Hazard


def iter_partial_identities(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """A `sequence` in an identity is unique only together with the rest of that identity."""
    identity = profile.service.operations[name].input.identity
    for field, others, is_key in iter_sequence_scopes(profile, name, relations.get_message):
        missing = [part for part in identity if part != field and part not in others]
        if is_key and field in identity and missing:
            reason = (
                f"It uses {field} in a key without {', '.join(missing)}, so two inputs can have "
                "that key. Put the whole identity into the key."
            )
            yield Hazard(name, "scopes_sequence", field, reason)
