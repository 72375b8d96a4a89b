"""Stores once the `definitions` that the steps of a wide handler share.

Each step has a digest of each write to its guards, with the references of all conditions on the
path to that write. Repeated for each step, these were megabytes for one handler.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from retrycheck.report.header import InvalidReportError
from retrycheck.schema.findings import FindingStep
from retrycheck.schema.steps import NamedDigest

# An earlier release finds a shared digest only in the first step that has it. So smaller lists of
# steps, and digests with fewer references, keep the form that it reads exactly.
_MIN_LIST_REFERENCE_COUNT = 1000
_MIN_DIGEST_REFERENCE_COUNT = 2


def share_definitions(steps: Sequence[FindingStep]) -> Sequence[FindingStep]:
    """The result is valid after any other steps too, as its distances count backwards."""
    digests = (digest for step in steps for digest in step.definitions)
    if sum(len(digest.references) for digest in digests) < _MIN_LIST_REFERENCE_COUNT:
        return steps
    positions, count, shared_steps = dict[NamedDigest, int](), 0, []
    for step in steps:
        own = tuple(digest for digest in step.definitions if digest not in positions)
        distances = tuple(count - positions[d] for d in step.definitions if d in positions)
        shared_steps.append(replace(step, definitions=own, earlier_definitions=distances))
        for position, digest in enumerate(own, count):
            if len(digest.references) >= _MIN_DIGEST_REFERENCE_COUNT:
                positions[digest] = position
        count += len(own)
    return shared_steps


def expand_definitions(steps: Iterable[FindingStep]) -> list[FindingStep]:
    """Return `steps`, each with all of its `definitions`."""
    earlier, expanded = list[NamedDigest](), []
    for step in steps:
        if distances := step.earlier_definitions:
            if not 0 < min(distances) <= max(distances) <= len(earlier):
                raise InvalidReportError("`earlier_definitions` of a step names no definition")
            definitions = (*step.definitions, *[earlier[-distance] for distance in distances])
            expanded.append(replace(step, definitions=definitions, earlier_definitions=()))
        else:
            expanded.append(step)
        earlier += step.definitions
    return expanded
