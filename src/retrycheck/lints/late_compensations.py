"""Compensations that can precede the call which they undo, since that call can be applied late.

A search of one service takes a late call for undone, and applies no request of a callee late.
"""

from collections.abc import Iterable, Iterator, Sequence

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.reachability import KnownValues, collect_reached_steps, decide_condition
from retrycheck.lints.attempts import (
    Attempt,
    StepInstance,
    iter_called_sites,
    iter_reached_sites,
    map_literals,
)
from retrycheck.lints.compensations import can_follow_timeout
from retrycheck.lints.fan_out import guard_fan_out, iter_all_sites
from retrycheck.lints.required_facts import require_facts
from retrycheck.model.expressions import Binding, BindingMember, Exists, InputField
from retrycheck.model.steps import (
    Call,
    Fail,
    If,
    Insert,
    Lock,
    Read,
    Return,
    Step,
    Transaction,
    Update,
    Write,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.facts import FactPath
from retrycheck.slices.values import Hazard

_HANDLER_NAMES = ("on_error", "on_timeout", "on_busy")


def iter_late_compensations(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    steps = profile.footprints[name].steps
    for compensation in steps:
        for call in map(steps.__getitem__, getattr(compensation, "compensates", ())):
            if isinstance(call, Call) and _can_be_pending(
                relations, profile.get_data_flow(name), call, compensation
            ):
                hazards = _check_compensation(Attempt(relations, name), call, compensation)
                yield from guard_fan_out(hazards, name, "stops_late_call")


def _can_be_pending(relations: Relations, flow: DataFlow, call: Call, compensation: Step) -> bool:
    """A transient outcome says nothing of the call of an earlier attempt."""
    outcomes = () if call.calls_operation else relations.externals[call.target].transient_outcomes
    outcome = BindingMember(call.binding or "", "outcome")
    return can_follow_timeout(flow, call, compensation) or any(
        compensation.index in collect_reached_steps(flow, {outcome: each}, call)
        for each in outcomes
    )


def _check_compensation(attempt: Attempt, call: Call, compensation: Step) -> Iterator[Hazard]:
    relations, site = attempt.relations, StepInstance(attempt, call)
    paths: list[FactPath] = [("externals", call.target, "late_calls")]
    remedy = f"If {call.target} applies no call after its timeout, declare `late_calls: excluded`."
    if call.calls_operation:
        undoing = list(iter_all_sites([StepInstance(attempt, compensation)]))
        works = _list_work(iter_reached_sites([site], lambda each: isinstance(each.step, Call)))
        if not works or any(
            _awaits_request(each, works)
            or (
                _leaves_tombstone(each)
                and all(_commits_with_test(work, each) for work in works)
                and _stops_request(site, each)
            )
            for each in undoing
        ):
            return
        names = sorted({e.attempt.name for work in works for e in work.list_path()[1:]})
        paths = [("operations", each, "late_calls") for each in names]
        remedy = (
            f"Let the compensation first insert a row, on every path, that {call.target} tests in "
            f"the transaction of its work. {remedy}"
        )
    reason = (
        f"Its call of {call.target} can be applied after the step on "
        f"{get_step_target(compensation)} that compensates it, and then stays. {remedy}"
    )
    hazard = Hazard(attempt.name, "stops_late_call", call.target, reason)
    yield require_facts(relations, hazard, dict.fromkeys(paths, "excluded"))


def _list_work(sites: Iterable[StepInstance]) -> list[StepInstance]:
    return [
        site
        for site in sites
        if can_do_work(site.step, site.attempt.relations.externals)
        if not (isinstance(site.step, Call) and site.step.calls_operation)
    ]


def _awaits_request(site: StepInstance, works: list[StepInstance]) -> bool:
    """Tell whether the read of `site` only fails until the receiver of one of `works` commits."""
    (attempt, read), flow = site, site.attempt.flow
    if not (isinstance(read, Read) and read.binding):
        return False
    is_inserted = any(
        isinstance(each.step, Insert) and each.get_row() == site.get_row()
        for work in works
        for each in work.attempt.list_sites()
    )
    later = [
        flow.steps[i] for i in collect_reached_steps(flow, {Exists(read.binding): False}, read)
    ]
    is_failing = any(isinstance(step, Fail) for step in later) and not any(
        isinstance(step, Return) or can_do_work(step, attempt.relations.externals) for step in later
    )
    return is_inserted and is_failing


def _leaves_tombstone(site: StepInstance) -> bool:
    """Tell whether a compensation that finishes has committed `site`, if its row was absent."""
    attempt, write = site
    if not isinstance(write, Insert | Update):
        return False
    flow = attempt.flow
    earlier = [
        step
        for step in flow.steps[: write.index]
        if isinstance(step, Read | Write) and step.table == write.table
    ]
    if isinstance(write, Update):
        is_present = attempt.profile.service.tables[write.table].initial == "present"
        sources = map(get_step_target, flow.list_dependencies(write))
        if not is_present or write.where is not None or write.table in sources:
            return False
    elif earlier and not _notices_conflict(flow, write):
        return False
    # An inbox row that commits with the tombstone skips only the repeats.
    inboxes = [s for s in flow.steps if isinstance(s, Insert) and flow.share_transaction(s, write)]
    tables = (s.table for s in inboxes if s.table != write.table)
    known = _bind_absent_rows(flow.steps[: write.index], {write.table, *tables})
    relays = site.list_path()[1:-1]
    return _is_unavoidable(site, known) and all(_is_unavoidable(relay, {}) for relay in relays)


def _bind_absent_rows(steps: Iterable[Step], tables: set[str]) -> KnownValues:
    return {
        (Exists if isinstance(step, Read) else Binding)(step.binding): isinstance(step, Insert)
        for step in steps
        if isinstance(step, Read | Write) and step.binding and step.table in tables
    }


def _notices_conflict(flow: DataFlow, insert: Insert) -> bool:
    """The late request can commit after an earlier statement has found no row."""
    if insert.on_conflict != "ignore":
        return insert.on_conflict == "fail"
    later = collect_reached_steps(flow, {Binding(insert.binding or ""): False}, insert)
    return any(
        (isinstance(step, Fail) and flow.depends_on(step, insert))
        or (isinstance(step, Read | Update) and step.table == insert.table)
        for step in (flow.steps[index] for index in later - {insert.index})
    )


def _is_unavoidable(site: StepInstance, known: KnownValues) -> bool:
    """Tell whether each attempt with the values `known` commits the step of `site`, or fails."""
    (attempt, target), flow = site, site.attempt.flow
    fields = {name: attempt.get_field(name) for name in attempt.operation.input.fields}
    known = {**known, **{InputField(n): value for n, value in map_literals(fields).items()}}

    def list_endings(steps: Sequence[Step]) -> set[str]:
        """Return how a path without `target` can leave `steps`: `return` or `end`."""
        endings = set[str]()
        for step in steps:
            if isinstance(step, If):
                value = decide_condition(flow, step.condition, known)
                branches = {True: step.then_steps, False: step.else_steps}
                blocks = list(branches.values()) if value is None else [branches[value]]
            else:
                handlers = (getattr(step, name, None) for name in _HANDLER_NAMES)
                blocks = [handler for handler in handlers if handler is not None]
                blocks += [step.steps] if isinstance(step, Transaction | Lock) else []
            found = set[str]().union(*map(list_endings, blocks))
            if isinstance(step, Return):
                found = {"return"}
            elif step is not target and not isinstance(step, If | Transaction | Lock | Fail):
                found.add("end")
            endings |= found - {"end"}
            if "end" not in found:
                return endings
        return endings | {"end"}

    can_roll_back = any(
        isinstance(step, Return) and step.rollback and flow.share_transaction(target, step)
        for step in flow.steps[target.index :]
    )
    return not can_roll_back and not list_endings(attempt.operation.steps)


def _commits_with_test(work: StepInstance, mark: StepInstance) -> bool:
    """Other work can follow the compensation, although the test of the row has preceded that."""
    (attempt, step), flow = work, work.attempt.flow
    is_stored = isinstance(step, Write) or bool(getattr(step, "outbox", None))
    return is_stored and any(
        isinstance(test, Read | Write)
        and (attempt.profile.service.name, test.table) == mark.get_row()[:2]
        and (test is step or flow.share_transaction(test, step))
        for test in flow.steps
    )


def _stops_request(call: StepInstance, mark: StepInstance) -> bool:
    """The attempt of `mark` starts anew, since its trace has the writes of `call`."""
    relations, (attempt, write) = call.attempt.relations, mark
    fields = {name: attempt.get_field(name) for name in attempt.operation.input.fields}
    previous = StepInstance(Attempt(relations, attempt.name, fields), write)
    callee = Attempt(relations, get_step_target(call.step), call.map_values(), previous=previous)
    return not _list_work(iter_called_sites(callee))
