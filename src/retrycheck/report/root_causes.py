"""Lists the checks that block obligations, those that block the most first."""

import msgspec

from retrycheck.model.loader import LoadedModel
from retrycheck.report.chunks import ReportChunk, create_chunk
from retrycheck.report.reading import get_operation_name
from retrycheck.report.totals import Totals
from retrycheck.schema.findings import RootCause

# Only these have a reason and a position, which edits change more often than the counts.
_EXPLAINED_COUNT = 20


def encode_root_causes(totals: Totals, loaded: LoadedModel) -> list[ReportChunk]:
    """Return the member `root_causes`."""
    counts = sorted(totals.blocked_counts.items(), key=lambda item: (-item[1], item[0]))
    if not counts:
        return []
    # Of several blockers with one goal, a disproven one explains it.
    explanations = {each[0]: each[1:] for each in sorted(totals.blocker_reasons, reverse=True)}
    items = []
    for index, (goal, count) in enumerate(counts):
        verdict, reason = explanations.get(goal, ("unknown", ""))
        location = loaded.locations[get_operation_name(goal)].operation
        details = (reason, location) if index < _EXPLAINED_COUNT else ()
        items.append(msgspec.json.encode(RootCause(goal, verdict, count, *details)))
    opening = b',\n"root_causes":[' + b",".join(items[:_EXPLAINED_COUNT])
    closing = b"".join(b"," + item for item in items[_EXPLAINED_COUNT:]) + b"]"
    return [create_chunk(opening), create_chunk(closing)]
