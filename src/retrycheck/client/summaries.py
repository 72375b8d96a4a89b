"""The reply of `/v1/projects/PROJECT/summary`: the state of a head, and its recent history."""

from typing import Annotated

import msgspec

from retrycheck.client.protocol import ComponentStatus

DEFAULT_TREND_SECONDS = 30 * 86_400
MAX_TREND_SECONDS = 36_500 * 86_400
TrendSeconds = Annotated[float, msgspec.Meta(ge=1, le=MAX_TREND_SECONDS)]
# The members of `Counts`, with their headings.
COUNT_HEADINGS = {
    "services": "Services",
    "disproven": "Disproven",
    "unknown": "Unknown",
    "accepted": "Accepted",
    "proven": "Proven",
    "opt_outs": "Opt-outs",
}


class Counts(msgspec.Struct):
    """The obligations of each effective verdict, and the requirements that are set to `false`."""

    services: int = 0
    disproven: int = 0
    unknown: int = 0
    accepted: int = 0
    proven: int = 0
    opt_outs: int = 0


class Attributed(msgspec.Struct, frozen=True, kw_only=True):
    """`owner` is empty if the service has none."""

    owner: str
    component: str


class BlockingCause(Attributed, frozen=True):
    """A check that is not proven, and the number of obligations that depend on it."""

    goal: str
    verdict: str
    blocked_count: int


class AcceptedFinding(Attributed, frozen=True):
    """An entry of `accept` for the obligation `id` that covers a finding, or that `is_expired`."""

    id: str
    target: str
    reason: str
    expires: str
    is_expired: bool


class OptOut(Attributed, frozen=True):
    operation: str
    requirement: str


class HeadSummary(msgspec.Struct, frozen=True):
    """`date` is that of the report. It `is_whole` if the run had no `select` and no `bounds`.

    It `is_complete` unless a deadline, a cancellation or a fault ended a check.
    """

    total: Counts = msgspec.field(default_factory=Counts)
    by_owner: dict[str, Counts] = {}
    by_component: dict[str, Counts] = {}
    root_causes: list[BlockingCause] = []
    acceptances: list[AcceptedFinding] = []
    opt_outs: list[OptOut] = []
    date: str | None = None
    is_whole: bool = True
    is_complete: bool = True


class TrendPoint(msgspec.Struct, frozen=True):
    """The head that was published at the Unix time `published_at`, and that `run` checked."""

    published_at: float
    run: str
    total: Counts
    by_owner: dict[str, Counts]
    by_component: dict[str, Counts]


class ProjectSummary(msgspec.Struct, frozen=True):
    """`run` checks the head, unless that has no file. `trend` starts with the oldest head."""

    name: str
    version: int
    run: str | None
    head: HeadSummary
    trend: list[TrendPoint]
    pending: list[ComponentStatus]


def format_counts(counts: Counts, earlier: Counts | None = None) -> list[str]:
    """Return a cell for each of `COUNT_HEADINGS`, such as "12 (+3)"."""
    pairs = ((getattr(counts, n), getattr(earlier or counts, n)) for n in COUNT_HEADINGS)
    return [f"{new:,}" + f" ({new - old:+,})" * (new != old) for new, old in pairs]


def list_group_rows(summary: ProjectSummary, by: str) -> list[list[str]]:
    """Return the name and the cells of each owner or component, with the most failures first."""
    groups: dict[str, Counts] = getattr(summary.head, f"by_{by}")
    earlier = getattr(summary.trend[0], f"by_{by}") if summary.trend else groups
    names = sorted(groups, key=lambda n: (-groups[n].disproven, -groups[n].unknown, n))
    return [
        [name or "(no owner)", *format_counts(groups[name], earlier.get(name, Counts()))]
        for name in names
    ]
