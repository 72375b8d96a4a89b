"""The JSON report, format 1. A report holds all that its renderers and the comparison need.

A member with a default is absent from the reports of some earlier release. `method` and `cause`
are open sets, so that a client reads the reports of a later service.
"""

from retrycheck.schema.edits import Edit
from retrycheck.schema.facts import Fact, FactPath
from retrycheck.schema.findings import (
    AcceptEntry,
    BlockerReport,
    EffectiveVerdict,
    ExposedSteps,
    FindingReport,
    MissingFact,
    RootCause,
)
from retrycheck.schema.goals import StepReference
from retrycheck.schema.intent import IntentSummary
from retrycheck.schema.locations import Location
from retrycheck.schema.options import RunOptions
from retrycheck.schema.requirements import Bounds, Requirement
from retrycheck.schema.steps import NamedDigest
from retrycheck.schema.summaries import Declaration, ServiceSummary, UnreachableStep
from retrycheck.schema.traces import Counterexample, Segment
from retrycheck.schema.values import Record
from retrycheck.schema.verdicts import Assumption, Coverage, Verdict

REPORT_FORMAT = 1
ROLLOUT_SUFFIX = "/rollout"


class ReportedOptions(RunOptions, frozen=True, forbid_unknown_fields=False):
    """The options of the run. A report of a later release may have further options and bounds."""

    def __post_init__(self) -> None:
        pass


class Dependency(Record, frozen=True):
    """A direct dependency of an obligation, in the user's terms.

    `description` reads like "every subscriber of orders absorbs duplicates". If it is not proven,
    `blocking_goal` identifies the nearest check behind it that is not proven locally, as
    `<service>.<operation>/<property>`. It `is_assumed` if the model has no such operation.
    """

    description: str
    is_proven: bool
    blocking_goal: str | None = None
    is_assumed: bool = False


class ObligationReport(Record, frozen=True, omit_defaults=True):
    """The verdict of one requirement.

    - `id`: `<service>.<operation>/<requirement>`, `<external>/once_per` or `<flow>/invariants`
    - `method`: `rule`, `search` or `solver`
    - `reason`: a sentence that explains the verdict
    - `rule`: the name of the rule that proved it
    - `cause`: why it is unknown: see docs/reference/errors.md#causes
    - `bounds`: the effective bounds
    - `consumed_facts`: the runtime facts that the proof or its dependencies need. With dead
      letters, the subscriber and its consumers each list the sum of their `retry_window` values
    - `missing_facts`: the absent facts on which the verdict depends
    - `coverage`: of a proof by search or by the solver
    - `coverage_facts`: the consumed facts under which the search ran, without those of dependencies
    - `counterexample`: repeats the first finding of the `must` semantics
    - `possible_execution`: repeats the first finding of the `may` semantics
    - `step_locations`: the position of each cited step, by `<service>.<operation>#<index>`
    - `blockers`: the checks behind the dependencies that are not proven. If there are more than 8,
      one entry with a finding of the kind `blocker-set` stands for them: see `blocker_set_ids` of
      the report. The Python API restores the list
    - `assumptions`: of a proof
    - `check_cause`: set if something other than a finding or a dependency keeps the obligation's
      own check from being proven or complete
    - `check_digest`: identifies the input of that check, and is empty for a proof
    - `named_digest`: `check_digest` in a form to which a comparison can apply its renames
    - `assuming_steps`: the steps that rest on values which a failed dependency puts in doubt
    - `assuming_step_counts`: how often each of those digests counts. If it is empty, each does once
    - `intent`: set for the obligation of an external or a flow
    - `edits`: those that the reason advises
    - `blocked_step`: the own step that an unknown is about, such as the first on a hazard's target
    """

    id: str
    verdict: Verdict
    method: str
    reason: str
    rule: str | None
    cause: str | None
    requirement: Requirement
    location: Location
    bounds: Bounds
    consumed_facts: tuple[Fact, ...]
    missing_facts: tuple[MissingFact, ...]
    dependencies: tuple[Dependency, ...]
    coverage: Coverage | None
    coverage_facts: tuple[FactPath, ...]
    counterexample: Counterexample | None
    possible_execution: Segment | None
    step_locations: dict[str, Location]
    findings: tuple[FindingReport, ...] = ()
    blockers: tuple[BlockerReport, ...] = ()
    assumptions: tuple[Assumption, ...] = ()
    check_cause: str | None = None
    check_digest: str = ""
    named_digest: NamedDigest | None = None
    assuming_steps: tuple[NamedDigest, ...] | None = None
    assuming_step_counts: tuple[int, ...] = ()
    intent: IntentSummary | None = None
    edits: tuple[Edit, ...] = ()
    blocked_step: StepReference | None = None

    @property
    def effective_verdict(self) -> EffectiveVerdict:
        if not (self.findings or self.blockers):
            return self.verdict
        verdicts = {finding.effective_verdict for finding in self.findings}
        if "disproven" in verdicts:
            return "disproven"
        is_blocked = not all(blocker.is_accepted for blocker in self.blockers)
        return "unknown" if "unknown" in verdicts or is_blocked or self.check_cause else "accepted"


class AssumptionSummary(Record, frozen=True):
    """An assumption, and the number of obligations whose proofs list it."""

    code: str
    text: str
    proof_count: int


class FurtherCalls(Record, frozen=True):
    """`id` is `<external>/once_per`, and `location` that of the step of the first of `reasons`."""

    id: str
    reasons: tuple[str, ...]
    location: Location


class ModelWeakening(Record, frozen=True):
    """A weakening of the operation or declaration `id` that only the two models show.

    It is part of a repair, and no weakening, if the edit resolves a finding of the same service on
    one of `repair_targets`. `target` is that of the step, if it concerns one. With a `receiver`,
    it is one only if that operation has a finding on `target`, or opts out of a requirement.
    """

    id: str
    reason: str
    location: Location
    repair_targets: tuple[str, ...] = ()
    target: str = ""
    receiver: str = ""


class Rollout(Record, frozen=True):
    """The checks of an edit while its base still runs.

    `obligations` has each operation that needed more than a comparison of its steps.
    `advice` has, by identifier, the safe orders of deployments for one that is not proven. `notes`
    describes the findings that the base has in another form. `base_model_hash` is empty if the
    files of the base were damaged. `further_calls` has a weakening for each external without
    `once_per` that the edit may call more often, and `weakenings` one for each piece of work or
    protection that it removes. `affected_ids` is set if the base had unfinished checks: the edit
    has made no other obligation worse, nor changed an unfinished check on which one depends.
    `undecided_operations` have an edited step that the finding of an unfinished check could hide.
    `relowered_ids` seem to regress only because the edit changes the parts of a derived value.
    An edit that `is_equivalent` only renames, respells and adds unread fields: it weakens nothing.
    """

    base_model_hash: str
    obligations: tuple[ObligationReport, ...]
    advice: dict[str, tuple[str, ...]] = {}
    notes: tuple[str, ...] = ()
    further_calls: tuple[FurtherCalls, ...] = ()
    weakenings: tuple[ModelWeakening, ...] = ()
    affected_ids: tuple[str, ...] | None = None
    undecided_operations: tuple[str, ...] = ()
    relowered_ids: tuple[str, ...] = ()
    is_equivalent: bool = False


class Report(Record, frozen=True):
    """The result of one run. A stored report never changes.

    - `format`: 1
    - `model_hash`: identifies the model. Comments, descriptions, formatting and the division into
      files are not part of it
    - `checker_version`: identifies the code that decided the verdicts
    - `summary`: the number of obligations, by verdict
    - `obligations`: sorted by `id`
    - `digests`: for the comparison, by `topic <name>`, `publishers of <name>` and `external <name>`
    - `services`: for the comparison, by name
    - `effective_summary`: the number of obligations by their verdict without accepted findings,
      which decides the exit code. The reports of release 0.1.0 lack it
    - `declarations`: for the comparison, the topics and externals
    - `unmatched_acceptances`: the entries of `accept` that match no finding
    - `earlier_model_hash`: the hash that earlier releases gave the model, if it differs
    - `date`: the day of the run, if an entry of `accept` has `expires`
    - `exposed_steps`: for the comparison, the steps that a known duplicate reaches, by input and
      receiver
    - `exempt_steps`: the same for the repeats that a mark or an opt-out excuses
    - `unchecked_steps`: the same for the repeats that are accepted, or whose check is incomplete
    - `rollout`: only with a base
    - `root_causes`: the highest `blocked_count` comes first
    - `shared_blockers`: the blockers that `blocker_sets` cites
    - `blocker_sets`: lists of keys of `shared_blockers`
    - `blocker_set_ids`: the key in `blocker_sets` for each obligation with more than 8 blockers
    """

    format: int
    model_hash: str
    checker_version: str
    options: ReportedOptions
    summary: dict[Verdict, int]
    obligations: tuple[ObligationReport, ...]
    digests: dict[str, str]
    services: dict[str, ServiceSummary]
    effective_summary: dict[EffectiveVerdict, int] | None = None
    declarations: dict[str, Declaration] = {}
    assumptions: tuple[AssumptionSummary, ...] = ()
    unmatched_acceptances: tuple[AcceptEntry, ...] = ()
    unreachable_steps: tuple[UnreachableStep, ...] = ()
    earlier_model_hash: str | None = None
    date: str | None = None
    exposed_steps: ExposedSteps = {}
    exempt_steps: ExposedSteps = {}
    unchecked_steps: ExposedSteps = {}
    rollout: Rollout | None = None
    root_causes: tuple[RootCause, ...] = ()
    shared_blockers: dict[str, BlockerReport] = {}
    blocker_sets: dict[str, tuple[str, ...]] = {}
    blocker_set_ids: dict[str, tuple[str]] = {}
