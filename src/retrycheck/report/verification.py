"""Checks the evidence of a stored report against a model."""

import glob
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from itertools import takewhile

from msgspec.structs import replace

from retrycheck.analysis.footprints import get_input_channel, get_output_channel
from retrycheck.checker.version import get_checker_version
from retrycheck.model.declarations import Model
from retrycheck.planner.intent.composition import restore_step_indexes
from retrycheck.planner.intent.needed_bounds import MAX_RAISED_FAULT_BOUND
from retrycheck.planner.intent.planner import IntentPlanner
from retrycheck.planner.intent.verdicts import IntentVerdict
from retrycheck.planner.planner import Planner
from retrycheck.planner.segments import get_sent_literals
from retrycheck.premises.premises import Premise, create_premise_goal, get_sending_step
from retrycheck.premises.slicing import build_goal_slice, build_requirement_slice
from retrycheck.relations.index import ModelIndex
from retrycheck.report.reading import list_findings
from retrycheck.schema.findings import CHAIN_KIND, FindingReport
from retrycheck.schema.goals import FindingKey, Goal
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.report import ObligationReport, Report
from retrycheck.schema.traces import Segment, Semantics, Trace
from retrycheck.semantics.traces.replay import ReplayError, replay_trace
from retrycheck.slices.closed_kinds import COMPOSED_KINDS, close_kinds
from retrycheck.slices.initial_rows import remove_inserted_rows
from retrycheck.slices.normalization import normalize_slice
from retrycheck.slices.reduction import reduce_slice
from retrycheck.slices.root_lists import replace_root_lists
from retrycheck.slices.slices import RootList, Slice
from retrycheck.slices.trace_extension import extend_trace


def replay_counterexample(index: ModelIndex, report: Report, obligation: ObligationReport) -> None:
    """Raise `ReplayError` unless every finding replays, and the verdict is that of the findings."""
    check_verdict(obligation)
    for finding in list_executed_findings(obligation):
        replay_finding(index, report, obligation, finding)


def list_executed_findings(obligation: ObligationReport) -> list[FindingReport]:
    """Omit the questions of an external or a flow, which claim no execution."""
    findings = list_findings(obligation)
    if not is_intent_id(obligation.id):
        return list(findings)
    return [item for item in findings if item.question is None or item.semantics == "must"]


def check_verdict(obligation: ObligationReport) -> None:
    """Raise `ReplayError` if the verdict or the `counterexample` is not that of a finding."""
    executions = [f.segments for f in list_findings(obligation) if f.semantics == "must"]
    segments = obligation.counterexample and obligation.counterexample.segments
    if (obligation.verdict == "disproven" or segments) and segments not in executions:
        raise ReplayError("the verdict is disproven, but no finding has its counterexample")
    if executions and obligation.verdict != "disproven":
        raise ReplayError(f"it has a counterexample, but the verdict is {obligation.verdict}")


def replay_finding(
    index: ModelIndex,
    report: Report,
    obligation: ObligationReport,
    finding: FindingReport,
    intents: Mapping[str, IntentVerdict] | None = None,
) -> None:
    """Raise `ReplayError` unless the segments are an execution that has the finding.

    Goals come from the model and not from the report, and each segment must start where the
    previous one ends, so that no edit of a report can pass one violation off as another.
    `intents` is a result of `plan_intents` that covers `obligation`.
    """
    if not finding.segments:
        raise ReplayError("the finding has no execution")
    if is_intent_id(obligation.id):
        intents = plan_intents(index.model, report, [obligation]) if intents is None else intents
        _replay_composed_finding(intents.get(obligation.id), report, obligation.id, finding)
        return
    bounds = report.options.operation_bounds
    try:
        goal = build_requirement_slice(index, obligation.id, bounds).goal
    except (KeyError, TypeError):
        raise ReplayError("the model has no such requirement") from None
    *senders, last = finding.segments
    if senders and goal.property != "idempotency":
        raise ReplayError("only idempotency has counterexamples across operations")
    # Another release words its executions differently, and so do the facts under which an
    # execution of the may semantics was described.
    is_comparable = (
        bool(obligation.findings)
        and finding.semantics == "must"
        and report.checker_version == get_checker_version()
    )
    keys = []
    for segment, receiver in zip(senders, finding.segments[1:], strict=True):
        slice_ = build_goal_slice(
            index, replace(goal, repeat_step=segment.goal.repeat_step), bounds
        )
        goal, channel_name = _create_receiver_goal(index.model, slice_, receiver.goal.operation)
        keys.append(FindingKey(CHAIN_KIND, channel_name))
        _replay_segment(slice_, segment, finding.semantics, is_comparable)
    slice_ = build_goal_slice(index, goal, bounds)
    keys.append(_replay_segment(slice_, last, finding.semantics, is_comparable))
    if obligation.findings and (keys[0].kind, keys[0].target) != (finding.kind, finding.target):
        raise ReplayError(f"its execution ends in {keys[0].kind} on {keys[0].target}")


def plan_intents(
    model: Model, report: Report, obligations: Iterable[ObligationReport]
) -> dict[str, IntentVerdict]:
    """Plan the model once for the externals and flows among `obligations` that have executions."""
    ids = [
        obligation.id
        for obligation in obligations
        if is_intent_id(obligation.id) and list_executed_findings(obligation)
    ]
    if not ids:
        return {}
    options = replace(report.options, select=tuple(map(glob.escape, ids)))
    verdicts = IntentPlanner().decide_obligations(Planner("").plan_run(model, options))
    return {verdict.goal.id: verdict for verdict in verdicts}


def _replay_composed_finding(
    verdict: IntentVerdict | None, report: Report, obligation_id: str, finding: FindingReport
) -> None:
    if (
        not (verdict and (check := verdict.check) and (cut := verdict.cut))
        or len(finding.segments) != 1
    ):
        raise ReplayError("the model has no such search")
    segment = finding.segments[0]
    earlier_kinds = set(takewhile(finding.kind.__ne__, COMPOSED_KINDS))
    slice_ = close_kinds(remove_inserted_rows(check.source), earlier_kinds)
    replayed = restore_step_indexes(_replay_roots(slice_, finding.semantics, segment.trace), cut)
    is_comparable = finding.semantics == "must" and report.checker_version == get_checker_version()
    if replayed.violation.code != finding.kind or (is_comparable and replayed != segment):
        raise ReplayError(f"the description of {obligation_id} differs from its trace")


def _replay_roots(slice_: Slice, semantics: Semantics, trace: Trace) -> Segment:
    """The check can have added roots and faults to the planned lists, and any number is real."""
    assert slice_.composition is not None
    names = tuple(item.operation for item in trace.scenario.inputs)
    if not names or not set(names) <= set(slice_.composition.root_operations):
        raise ReplayError(f"no list of roots has the inputs {', '.join(names)}")

    def replay_within(fault_limit: int) -> Segment:
        variant = replace_root_lists(slice_, [RootList(names, (), fault_limit)])
        return replay_trace(variant, semantics, trace)

    # The limit decides which copy of a message gets an input of its own.
    planned_limit = slice_.composition.find_fault_limit(names) or 0
    max_limit = max(slice_.composition.fault_bound, MAX_RAISED_FAULT_BOUND)
    for fault_limit in range(planned_limit, max_limit):
        with suppress(ReplayError):
            return replay_within(fault_limit)
    return replay_within(max_limit)


def _replay_segment(
    slice_: Slice, segment: Segment, semantics: Semantics, is_comparable: bool
) -> FindingKey:
    """Closing findings and fixing inputs only selects among the violations of a goal."""
    goal = replace(
        slice_.goal,
        closed_findings=segment.goal.closed_findings,
        input_constraints=segment.goal.input_constraints | slice_.goal.input_constraints,
    )
    slice_ = replace(slice_, goal=goal)
    try:
        return _replay_in_form(slice_, normalize_slice, segment, semantics, is_comparable)
    except ReplayError:
        if is_comparable:
            raise
        # An earlier release searched the steps as they are written.
        return _replay_in_form(slice_, lambda each: each, segment, semantics, is_comparable)


def _replay_in_form(
    source: Slice,
    convert: Callable[[Slice], Slice],
    segment: Segment,
    semantics: Semantics,
    is_comparable: bool,
) -> FindingKey:
    slice_ = convert(source)
    trace = extend_trace(slice_, segment.trace)
    try:
        replayed = replay_trace(slice_, semantics, trace)
    except ReplayError:
        if semantics == "must" or all(action.kind != "stale" for action in trace.actions):
            raise
        # An unconfirmed finding has a must trace, whose `stale` action may does not need or offer.
        replayed = replay_trace(slice_, "must", trace)
    if is_comparable and replayed != segment:
        # A check describes only what its reduced slice holds.
        reduced = replay_trace(convert(reduce_slice(source)), semantics, segment.trace)
        replayed = reduced if reduced.violation.step == replayed.violation.step else replayed
    if replayed != segment if is_comparable else replayed.violation.step != segment.violation.step:
        raise ReplayError(f"the description of {slice_.goal.operation} differs from its trace")
    return replayed.violation.finding_key


def _create_receiver_goal(model: Model, sender: Slice, receiver_name: str) -> tuple[Goal, str]:
    """Return the goal, and the name of the channel that leads to it."""
    repeat = sender.goal.repeat_step
    try:
        step = None if repeat is None else get_sending_step(sender, repeat)
        receiver = model.get_operation(receiver_name)
    except KeyError:
        step = None
    if step is None or step.bookkeeping or get_output_channel(step) != get_input_channel(receiver):
        raise ReplayError(f"{sender.goal.operation} repeats no input of {receiver_name}")
    channel = get_output_channel(step)
    goal = create_premise_goal(Premise("absorbs_duplicates", channel), receiver)
    assert goal is not None
    return replace(goal, input_constraints=get_sent_literals(step)), channel.name
