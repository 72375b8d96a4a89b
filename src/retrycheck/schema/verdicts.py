"""Verdicts, and what a proof rests on."""

from typing import Literal

from retrycheck.schema.values import Record

Verdict = Literal["proven", "unknown", "disproven"]
Method = Literal["rule", "search", "solver"]
UnknownCause = Literal[
    "absent_facts",
    "unconfirmed",
    "dependency",
    "unreached_step",
    "low_bounds",
    "unkeyed_peer",
    "no_return",
    "undeclared_intent",
    "unsupported_feature",
    "limit",
    "deadline",
    "cancelled",
    "fault",
]
TRANSIENT_CAUSES: frozenset[UnknownCause] = frozenset(("deadline", "cancelled", "fault"))


class Coverage(Record, frozen=True):
    """The sum of the coverage records of a search. `digest` is hexadecimal.

    `is_partitioned` is set if a scenario was searched by several workers. With reductions, the
    explored states then depend on their timing.
    """

    scenario_count: int
    state_count: int
    digest: str
    is_partitioned: bool = False


class Assumption(Record, frozen=True, order=True):
    """Something that a proof takes for granted. `code` is stable, and `text` is a clause."""

    code: str
    text: str
