"""Lets runtime facts settle a hazard."""

from collections.abc import Mapping

from msgspec.structs import replace

from retrycheck.relations.index import Relations
from retrycheck.schema.facts import Fact, FactPath, FactValue
from retrycheck.slices.values import Hazard


def require_facts(
    relations: Relations, hazard: Hazard, facts: Mapping[FactPath, FactValue]
) -> Hazard:
    """`hazard` holds if `facts` are declared. It names the absent ones, unless another differs."""
    declared = {path: relations.facts.get(path) for path in facts}
    if declared == facts:
        return replace(hazard, reason="", consumed_facts=tuple(Fact(*e) for e in facts.items()))
    if all(declared[path] in (None, value) for path, value in facts.items()):
        return replace(hazard, missing_facts=tuple(p for p in facts if declared[p] is None))
    return hazard
