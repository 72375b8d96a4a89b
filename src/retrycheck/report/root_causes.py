"""Lists the checks that block obligations, those that block the most first."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from retrycheck.model.loader import LoadedModel
from retrycheck.report.chunks import ReportChunk, create_chunk
from retrycheck.report.reading import get_operation_name
from retrycheck.schema.findings import RootCause
from retrycheck.schema.verdicts import Verdict

# Only these have a reason and a position, which edits change more often than the counts.
_EXPLAINED_COUNT = 20


class RootCauses(NamedTuple):
    """`explained` lacks the positions. `others` ends the member."""

    explained: list[RootCause]
    others: ReportChunk


def rank_root_causes(
    blocked_counts: Mapping[str, int], reasons: Iterable[tuple[str, Verdict, str]]
) -> RootCauses:
    ranked = sorted([(-count, goal) for goal, count in blocked_counts.items()])
    # Of several blockers with one goal, a disproven one explains it.
    explanations = dict[str, tuple[Verdict, str]]()
    for goal, verdict, reason in reasons:
        if goal not in explanations or (verdict, reason) < explanations[goal]:
            explanations[goal] = verdict, reason
    causes = []
    for index, (rank, goal) in enumerate(ranked):
        verdict, reason = explanations.get(goal, ("unknown", ""))
        causes.append(RootCause(goal, verdict, -rank, reason if index < _EXPLAINED_COUNT else ""))
    others = causes[_EXPLAINED_COUNT:]
    content = b"," * bool(others) + msgspec.json.encode(others)[1:]
    return RootCauses(causes[:_EXPLAINED_COUNT], create_chunk(content))


def encode_root_causes(causes: RootCauses, loaded: LoadedModel) -> list[ReportChunk]:
    """Return the member `root_causes`."""
    located = [
        replace(cause, location=loaded.locations[get_operation_name(cause.goal)].operation)
        for cause in causes.explained
    ]
    opening = b',\n"root_causes":' + msgspec.json.encode(located)[:-1]
    return [create_chunk(opening), causes.others] if located else []
