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
    """Unlike a submission, a report may have options and bounds that this release lacks."""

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

    `coverage_facts` lists the consumed facts under which the search ran, without those of the
    dependencies. `counterexample` and `possible_execution` repeat the first finding of the must
    and of the may semantics. `step_locations` maps `<service>.<operation>#<index>` to the position
    of each cited step. `check_cause` is set if something other than a finding or a dependency
    keeps the obligation's own check from being proven or complete. `check_digest` identifies the
    input of that check, and is empty for a proof. If the check takes values for granted that a
    failed dependency puts in doubt, `assuming_steps` identifies the steps that rest on them.
    `named_digest` is `check_digest` in a form to which a comparison can apply its renames.
    `intent` is set for the obligation of an external or a flow. `edits` has those that the reason
    advises, and `blocked_step` is the first step on the target of a hazard of the own operation.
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


class Rollout(Record, frozen=True):
    """The checks of an edit while its base still runs.

    `obligations` has each operation that needed more than a comparison of its steps.
    `advice` has, by identifier, the safe orders of deployments for one that is not proven. `notes`
    describes the findings that the base has in another form. `base_model_hash` is empty if the
    files of the base were damaged. `further_calls` has a weakening for each external without
    `once_per` that the edit may call more often.
    """

    base_model_hash: str
    obligations: tuple[ObligationReport, ...]
    advice: dict[str, tuple[str, ...]] = {}
    notes: tuple[str, ...] = ()
    further_calls: tuple[FurtherCalls, ...] = ()


class Report(Record, frozen=True):
    """`digests` has the keys `topic <name>`, `publishers of <name>` and `external <name>`.

    `declarations` has those of the topics and externals. `effective_summary` counts the
    obligations by their effective verdict, and is `None` in a report without findings.
    `earlier_model_hash` is the hash that earlier releases gave the model, if it differs. Each of
    `blocker_sets` lists keys of `shared_blockers`. `blocker_set_ids` has the set of each obligation
    whose JSON lacks its blockers, and `report.reading` restores them. `date` is the day of the run,
    if an entry of `accept` has `expires`.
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
