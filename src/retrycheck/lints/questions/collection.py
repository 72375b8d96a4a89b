"""Collects the questions about one operation."""

from collections.abc import Iterator

from retrycheck.lints.questions.effect_keys import iter_effect_keys
from retrycheck.lints.questions.fallbacks import iter_fallbacks
from retrycheck.lints.questions.ignored_rows import iter_ignored_rows
from retrycheck.lints.questions.late_inputs import iter_late_inputs
from retrycheck.lints.questions.shared_amounts import iter_shared_amounts
from retrycheck.lints.questions.write_orders import (
    iter_overtaken_jobs,
    iter_unordered_jobs,
    iter_unordered_writes,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard

_QUESTIONS = (
    iter_fallbacks,
    iter_shared_amounts,
    iter_ignored_rows,
    iter_effect_keys,
    iter_late_inputs,
    iter_unordered_writes,
    iter_unordered_jobs,
    iter_overtaken_jobs,
)


def iter_questions(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    for iter_hazards in _QUESTIONS:
        yield from iter_hazards(relations, profile, name)
