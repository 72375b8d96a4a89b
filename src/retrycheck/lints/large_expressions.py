"""Expressions that are too large for the normal form and the preconditions that lints read."""

from collections.abc import Iterator

from retrycheck.analysis.expansions import count_largest_expansion
from retrycheck.analysis.preconditions import MAX_NODE_COUNT
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_large_expressions(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    steps = profile.footprints[name].steps
    if count_largest_expansion(steps) > MAX_NODE_COUNT:
        reason = (
            f"With its bindings expanded, one of its expressions has over {MAX_NODE_COUNT} "
            "operands and operators, which the analysis of hazards does not follow. Test its "
            "parts in separate `if` steps."
        )
        yield Hazard(name, "is_analyzed", name, reason, cause="limit")
