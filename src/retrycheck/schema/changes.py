"""The `comparison` member of a JSON report."""

from typing import Literal, get_args

from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Record
from retrycheck.schema.verdicts import Verdict

ChangeKind = Literal[
    "worse", "removed", "weakened", "new", "incomplete", "better", "declared", "renamed"
]
CHANGE_KINDS: tuple[ChangeKind, ...] = get_args(ChangeKind)
WEAKENING_KINDS: tuple[ChangeKind, ...] = ("removed", "weakened")


class Change(Record, frozen=True):
    """One difference from the base. An obligation can be weakened and have another verdict too.

    `id` is an obligation, an operation, or a declaration such as `external psp`. `causes` names
    the edits and facts behind the change. `location` is in the base if `kind` is `removed`. A
    change with `is_regression` fails the gate. `findings` holds those that the base lacks, and
    `is_disproof` is set if one of them has a counterexample. `blockers` names each finding or
    cause of another check that newly keeps the obligation from being proven. A disproof that
    `is_unfinished` rests on a check that ended early, so it is `incomplete` once it is approved.
    """

    id: str
    kind: ChangeKind
    is_regression: bool
    base_verdict: Verdict | None
    verdict: Verdict | None
    causes: tuple[str, ...]
    location: Location
    findings: tuple[FindingKey, ...] = ()
    is_disproof: bool = False
    blockers: tuple[str, ...] = ()
    is_unfinished: bool = False


class FactChange(Record, frozen=True):
    """A runtime fact that is new or has another value, and the obligations proven with it."""

    path: FactPath
    value: FactValue
    base_value: FactValue | None
    proofs: tuple[str, ...]


class Comparison(Record, frozen=True):
    """`changes` has the regressions first, and of those the disproofs first."""

    base_model_hash: str
    base_summary: dict[str, int]
    changes: tuple[Change, ...]
    facts: tuple[FactChange, ...] = ()
    base_has_findings: bool = True

    @property
    def regressions(self) -> list[Change]:
        return [change for change in self.changes if change.is_regression]

    @property
    def is_complete(self) -> bool:
        return all(change.kind != "incomplete" for change in self.changes)
