"""Tables whose rows change under one unique key, and are tested or changed under another."""

from collections.abc import Iterator

from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_aliased_tables(_: object, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """A search finds the faults on such a row, but a lint cannot tell which steps share it."""
    for table in sorted(profile.footprints[name].accessed_tables):
        if profile.service.tables[table].role == "aliased":
            reason = (
                f"Operations that do work use {table} under two unique keys, and the analysis of "
                "hazards follows only one. Let them all use one `index`, or the key of a row that "
                "they have read by it."
            )
            yield Hazard(name, "is_analyzed", table, reason)
