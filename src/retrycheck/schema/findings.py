"""The findings that a report stores, and the checks that block an obligation."""

from typing import Literal

from retrycheck.schema.facts import FactPath
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.intent import Question
from retrycheck.schema.locations import Location
from retrycheck.schema.steps import NamedDigest, StepSignature
from retrycheck.schema.traces import Segment, Semantics
from retrycheck.schema.values import Record
from retrycheck.schema.verdicts import Verdict

# The kind of a finding across operations. Its target is the topic or callee that gets the repeat.
CHAIN_KIND = "repeated-message"
# The finding of the entry that stands for the blockers of a set.
BLOCKER_SET_KEY = FindingKey("blocker-set", "")

# A verdict, less the findings that `accept` covers.
EffectiveVerdict = Literal["proven", "accepted", "unknown", "disproven"]


class MissingFact(Record, frozen=True, omit_defaults=True):
    """`ignored_by` is the construct under which the fact counts as absent, even if declared."""

    path: FactPath
    ignored_by: str = ""


class AcceptEntry(Record, frozen=True):
    """One entry of the `accept` of `operation`. A `kind` of `None` matches every kind.

    It `is_expired`, and covers nothing, if the `date` of its report is after `expires`.
    """

    operation: str
    requirement: str
    target: str
    kind: str | None
    reason: str
    location: Location
    namespace: str = ""
    expires: str = ""
    is_expired: bool = False

    @property
    def finding_key(self) -> FindingKey:
        return FindingKey(self.kind or "", self.target, self.namespace)

    @property
    def obligation_id(self) -> str:
        return f"{self.operation}/{self.requirement}"

    def covers(self, requirement: str, key: FindingKey) -> bool:
        """An entry without `namespace` covers no finding whose target is ambiguous."""
        is_of_kind = self.kind in (None, key.kind) and key.namespace in ("", self.namespace)
        is_of_target = (self.requirement, self.target) == (requirement, key.target)
        return is_of_kind and is_of_target and not self.is_expired


class FindingStep(Record, frozen=True, omit_defaults=True):
    """A step that may have a finding's kind of violation on its target, or may cause that.

    `protections` holds digests of what may prevent that, such as its key and the conditions before
    it. `named_protections` adds the fields, columns and literals on which they rest. The finding's
    execution shows a violation of the step that `is_cited`. `index` is that of its signature.
    `definitions` covers all of the step and of what it depends on, or for a cited step only
    what it must keep: its protections, and the writes to its guards. `earlier_definitions` adds
    those of earlier steps of its list, by their distances from the end of these.
    """

    location: Location
    protections: tuple[str, ...]
    is_cited: bool
    named_protections: tuple[NamedDigest, ...] = ()
    index: int | None = None
    definitions: tuple[NamedDigest, ...] = ()
    earlier_definitions: tuple[int, ...] = ()


# By the declaration key of an input that a known duplicate reaches, the steps of each receiver.
ExposedSteps = dict[str, dict[str, tuple[FindingStep, ...]]]


class FindingReport(Record, frozen=True):
    """One kind of violation on one target.

    - `kind`: the code of a violation or of a question
    - `target`: an external, a callee, a table, a topic, or else the operation
    - `semantics`: `must` if it is disproven, or `may` if it is only possible
    - `segments`: its execution. Each segment but the last repeats the input of the next
    - `missing_facts`: a `may` violation needs one of these to be weak
    - `acceptance`: the entry of `accept` that covers it
    - `steps`: for the comparison, the steps in which it can hide a second bug
    - `step_signatures`: for the comparison, the steps of the operation that are of the same kinds
      as those on the target
    - `question`: set if it asks for a declaration. It then has no segments
    """

    kind: str
    target: str
    semantics: Semantics
    reason: str
    segments: tuple[Segment, ...]
    missing_facts: tuple[MissingFact, ...] = ()
    acceptance: AcceptEntry | None = None
    steps: tuple[FindingStep, ...] = ()
    step_signatures: tuple[StepSignature, ...] = ()
    question: Question | None = None

    @property
    def key(self) -> FindingKey:
        if self.question is not None:
            return FindingKey(self.kind, self.target, part=str(self.question.index))
        if len(self.segments) != 1:
            return FindingKey(self.kind, self.target)
        violation = self.segments[0].violation
        return FindingKey(self.kind, self.target, violation.namespace, violation.part)

    @property
    def effective_verdict(self) -> EffectiveVerdict:
        if self.acceptance is not None:
            return "accepted"
        return "disproven" if self.semantics == "must" else "unknown"


class BlockerReport(Record, frozen=True, omit_defaults=True, cache_hash=True):
    """A check of another goal that is not proven, and on which an obligation depends.

    `findings` holds those that no `accept` covers, and `accepted_findings` the others. `cause` is
    set if something other than a finding keeps the check from being proven.
    `named_digest` is as in `ObligationReport`. An item of `Report.shared_blockers` with `members`
    stands for the items with those keys.
    """

    goal: str
    verdict: Verdict
    check_digest: str
    findings: tuple[FindingKey, ...] = ()
    accepted_findings: tuple[FindingKey, ...] = ()
    cause: str | None = None
    named_digest: NamedDigest | None = None
    members: tuple[str, ...] = ()

    @property
    def is_accepted(self) -> bool:
        return not self.findings and self.cause is None


class RootCause(Record, frozen=True, omit_defaults=True):
    """A blocker that is not accepted, and the number of obligations that depend on it.

    Only the first root causes of a report have a `reason` and a `location`.
    """

    goal: str
    verdict: Verdict
    blocked_count: int
    reason: str = ""
    location: Location | None = None


class BlockingCheck(Record, frozen=True):
    """The findings of a goal that other operations depend on, and that no obligation has."""

    goal: str
    location: Location
    findings: tuple[FindingReport, ...]
    step_locations: dict[str, Location]
