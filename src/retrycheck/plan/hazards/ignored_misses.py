"""Work beside a conditional write that two inputs compete for, and whose result no step tests."""

from collections.abc import Iterator

from retrycheck.model.expressions import Binding
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    If,
    Insert,
    Step,
    TableStatement,
    Update,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.plan.data_flows import EXISTENCE, DataFlow, is_marked_as_work
from retrycheck.plan.footprints import get_key, is_send
from retrycheck.plan.hazards.call_cycles import list_transitive_callees
from retrycheck.plan.hazards.cell_accesses import can_share_row, get_assignments
from retrycheck.plan.hazards.chains import Chains, Stage, StageWrite
from retrycheck.plan.hazards.effects import get_deduplication_key, is_irreversible
from retrycheck.plan.hazards.preconditions import OTHER_VALUE
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.profiles import ServiceProfile
from retrycheck.plan.reachability import collect_reached_steps
from retrycheck.schema.requirements import get_service_name


def iter_ignored_misses(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    steps = profile.footprints[name].steps
    claims: list[tuple[Step, StageWrite]] = [
        (c.step, c) for c in _iter_untested_claims(chains, name)
    ]
    for call in filter(is_marked_as_work, steps):
        if isinstance(call, Call) and call.calls_operation and not call.compensates:
            flow = profile.get_data_flow(name)
            uses = flow.collect_uses(each for step in steps for each in get_expressions(step))
            is_result_used = any(use.step_index == call.index for use in uses)
            claims += (
                (call, claim)
                for claim in _iter_untested_claims(chains, call.target, is_result_used)
                if claim.is_increment
            )
    for entry, claim in claims:
        stage = chains.get_first_stage(name)
        for work in (each for each in steps if _is_separate_work(chains, stage, entry, each)):
            if claim.is_increment or (
                _can_await(stage.analysis.flow, work, entry)
                and (not isinstance(work, Insert) or is_irreversible(chains.relations, stage, work))
            ):
                target = get_step_target(work)
                reason = (
                    f"The update of {claim.cell.table}.{claim.cell.column} misses if another input "
                    f"came first, and the work on {target} is done all the same. Do that work only "
                    "if the update matched. If the work does not need it, bind the result with "
                    "`as` and return it."
                )
                yield Hazard(name, "repeats_test", target, reason)
    for step in steps:
        if isinstance(step, Delete) and not (step.bookkeeping or step.required or step.compensates):
            yield from _iter_ignored_deletes(chains, name, step)


def _iter_ignored_deletes(chains: Chains, name: str, delete: Delete) -> Iterator[Hazard]:
    """Find an increment that commits with `delete`, even if another input has deleted the row.

    A row under the key of the incremented one is taken for its cache entry, and an upsert for
    a statistic that counts every input.
    """
    writes = chains.list_writes(name)
    for claim in (each for each in writes if each.step is delete):
        flow = claim.stage.analysis.flow
        for work in writes if _is_shared(claim) and not _is_tested(claim) else ():
            if (
                work.write.kind == "increment"
                and isinstance(work.step, Update)
                and is_marked_as_work(work.step)
                and flow.share_transaction(delete, work.step)
                and flow.can_both_run(delete, work.step)
                and _runs_with(flow, delete, work.step)
                and not flow.collect_fields(delete.key) <= flow.collect_fields(work.step.key)
            ):
                reason = (
                    f"The delete from {delete.table} misses if another input came first, and "
                    f"{work.step.table} is changed all the same. Change it only if the delete "
                    "matched. If the change does not need that row, mark the delete `bookkeeping`."
                )
                yield Hazard(name, "repeats_test", work.step.table, reason)


def _is_shared(claim: StageWrite) -> bool:
    """Tell whether two inputs that are no duplicates can have the row of `claim`."""
    operation, cell = claim.stage.analysis.operation, claim.cell
    requirement = operation.requirements.get("idempotency")
    keys = [operation.input.identity, *([requirement.key] if requirement else ())]
    return None not in cell.key and all(can_share_row(key, cell, cell) for key in keys)


def _iter_untested_claims(
    chains: Chains, name: str, is_result_used: bool = True
) -> Iterator[StageWrite]:
    profile = chains.relations.profiles[get_service_name(name)]
    operation, steps = profile.service.operations[name], profile.footprints[name].steps
    if not any(isinstance(step, Update) and step.where for step in steps):
        return
    for claim in chains.list_writes(name):
        step = claim.step
        if (
            isinstance(step, Update)
            and step.where
            and not (step.bookkeeping or step.required)
            and (claim.is_increment or not operation.poll)
            and _is_shared(claim)
            and _excludes_next_input(claim)
            and (not _is_tested(claim) or (not is_result_used and _only_returns_miss(claim)))
        ):
            yield claim


def _only_returns_miss(claim: StageWrite) -> bool:
    """Tell whether a miss of `claim` neither fails the attempt nor leads to work of its own."""
    flow, step = claim.stage.analysis.flow, claim.step
    missed, matched = (
        collect_reached_steps(flow, {Binding(step.binding or ""): is_matched}, step)
        for is_matched in (False, True)
    )
    reactions = (each for each in flow.steps if each.index in missed - matched)
    return missed != matched and not any(
        isinstance(each, Fail) or is_marked_as_work(each) for each in reactions
    )


def _excludes_next_input(claim: StageWrite) -> bool:
    """Tell whether `claim` takes from a limited amount, or stores the one owner of its row.

    A write of only literals, such as a dirty flag, is meant to miss from the second input on.
    """
    stage, step, write, _ = claim
    tested, compared = stage.analysis.collect_tests(step)
    if write.cell not in tested - compared:
        return False
    condition = stage.get_condition(step)
    has_owner = bool(stage.analysis.flow.collect_fields(get_assignments(step).values()))
    return claim.is_increment or (
        has_owner and not condition.admits_value(write.cell, claim.value or OTHER_VALUE)
    )


def _is_tested(claim: StageWrite) -> bool:
    """Tell whether the result of a statement on the row of `claim` decides anything.

    The existence of the row does not imply that a `where` matches.
    """
    flow = claim.stage.analysis.flow
    nodes = set(flow.iter_nodes(each for step in flow.steps for each in get_expressions(step)))
    uses = flow.collect_uses(step.condition for step in flow.steps if isinstance(step, If))
    uses = {use for use in uses if use.member != EXISTENCE or not claim.step.where}
    return any(
        Binding(step.binding or "") in nodes or any(use.step_index == step.index for use in uses)
        for step in flow.steps
        if isinstance(step, TableStatement)
        and (step.table, step.key) == (claim.step.table, claim.step.key)
    )


def _can_await(flow: DataFlow, work: Step, update: Step) -> bool:
    """Tell whether `work` takes effect after `update`. A status after a call only records it."""
    if any(isinstance(s, Call) and s.key and not s.bookkeeping for s in flow.steps[: update.index]):
        return False
    return work.index > update.index or (
        not isinstance(work, Call) and flow.share_transaction(work, update)
    )


def _runs_with(flow: DataFlow, update: Step, work: Step) -> bool:
    """Tell whether `update` has no condition beyond those of `work`, and its outcome."""
    branches = (step for step in flow.list_dependencies(update) if isinstance(step, If))
    return all(flow.depends_on(work, each) or flow.depends_on(each, work) for each in branches)


def _inserts_record(flow: DataFlow, entry: Step, step: Step) -> bool:
    """Tell whether `step` is an insert, other than one that deduplicates `entry`."""
    return (
        isinstance(step, Insert)
        and (step.on_conflict != "fail" or bool(step.values))
        and step.table not in map(get_step_target, flow.list_dependencies(entry))
    )


def _is_separate_work(chains: Chains, stage: Stage, entry: Step, step: Step) -> bool:
    """Tell whether `step` does lasting work for each of two inputs that compete in `entry`."""
    relations, flow = chains.relations, stage.analysis.flow
    is_same_target = all(get(step) == get(entry) for get in (get_step_target, get_key))
    if is_same_target or not flow.can_both_run(step, entry) or not _runs_with(flow, entry, step):
        return False
    if step in iter_steps(getattr(entry, "on_timeout", None) or ()):
        return False
    if isinstance(step, Call) and step.calls_operation:
        callees = map(chains.get_first_stage, list_transitive_callees(relations, step.target))
        if not any(is_marked_as_work(s) for each in callees for s in each.analysis.flow.steps):
            return False
    if isinstance(step, Insert) and is_irreversible(relations, stage, step):
        return True
    if not (is_send(step) or _inserts_record(flow, entry, step)) and not (
        isinstance(step, Call) and relations.externals[step.target].idempotency == "by_key"
    ):
        return is_irreversible(relations, stage, step)
    key = get_deduplication_key(relations, step)
    row_fields = stage.collect_origins(get_key(entry))
    return is_marked_as_work(step) and not stage.collect_origins(key) <= row_fields
