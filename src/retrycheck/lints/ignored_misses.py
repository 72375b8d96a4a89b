"""Work beside a conditional write that two inputs compete for, and whose result no step tests.

The write is an `update` that increments a column which it tests or that ends the status which it
requires, or a `delete`. Beside an untested update of a status, this work does not count:

- Work other than an increment, if the update only records a call: it depends on that call, or
  the call has the key of its row.
- An insert that does not name the row.
- Any later work, if the update stores only literals and a poller without `expired()` restores the
  status, as for a dirty flag.
"""

from collections.abc import Container, Iterator

from retrycheck.analysis.cell_accesses import can_overlap, can_share_row, get_assignments
from retrycheck.analysis.data_flows import EXISTENCE, DataFlow, is_abort, is_marked_as_work
from retrycheck.analysis.footprints import get_key, is_send
from retrycheck.analysis.preconditions import OTHER_VALUE
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.chains import GENERATED, Chains, Invocation, InvocationWrite
from retrycheck.lints.effects import get_deduplication_key, is_irreversible
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.status_conflicts import admits_status, list_admitted_statuses
from retrycheck.model.expressions import Binding, Constant, Expired, iter_nodes
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    If,
    Insert,
    Publish,
    Step,
    TableStatement,
    Update,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.edits import mark_step
from retrycheck.slices.values import Hazard


def iter_ignored_misses(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    steps = profile.footprints[name].steps
    flow = profile.get_data_flow(name)
    claims: list[tuple[Step, InvocationWrite, bool]] = [
        (claim.step, claim, is_tested)
        for claim in _iter_claims(chains, name)
        if not (is_tested := _is_tested(claim, _collect_common_columns(claim)))
        or _only_skips_work(claim)
    ]
    for call in filter(is_marked_as_work, steps):
        if isinstance(call, Call) and call.calls_operation and not call.compensates:
            uses = flow.collect_uses(each for step in steps for each in get_expressions(step))
            is_result_used = any(use.step_index == call.index for use in uses)
            claims += (
                (call, claim, False)
                for claim in _iter_claims(chains, call.target)
                if claim.is_increment or _list_owner_columns(claim)
                if not _is_tested(claim, _collect_common_columns(claim), is_result_used)
                or (not is_result_used and _only_returns_miss(claim))
            )
    for entry, claim, is_tested in claims:
        invocation = chains.get_first_invocation(name)
        for work in (each for each in steps if _is_separate_work(chains, invocation, entry, each)):
            if is_tested and claim.step.table in map(get_step_target, flow.list_dependencies(work)):
                continue
            if claim.is_increment or (
                _needs_transition(chains, profile, claim, work)
                if entry is claim.step
                else _follows_callee_claim(chains, invocation, entry, claim, work)
            ):
                target = get_step_target(work)
                remedy = (
                    "Make the update first, and do that work only if it matched, or give the call "
                    "the key of the row."
                    if isinstance(work, Call) and work.index < entry.index
                    else "Do that work only if the update matched."
                )
                reason = (
                    f"The update of {claim.cell.table}.{claim.cell.column} misses if another input "
                    f"came first, and the work on {target} is done all the same. {remedy}"
                )
                edit = mark_step(claim.invocation.name, claim.step, "the work does not need it")
                yield Hazard(name, "repeats_test", target, reason).advise_edit(edit)
    for step in steps:
        if isinstance(step, Delete) and not (step.bookkeeping or step.required or step.compensates):
            yield from _iter_ignored_deletes(chains, profile, name, step)
        if isinstance(step, Update) and step.where and not (step.bookkeeping or step.required):
            yield from _iter_ignored_contenders(chains, profile, name, step)


def _iter_ignored_contenders(
    chains: Chains, profile: ServiceProfile, name: str, update: Update
) -> Iterator[Hazard]:
    """Find work that is done although another operation has ended the status of `update`."""
    claim = next((each for each in chains.list_writes(name) if each.step is update), None)
    if not claim or len(list_writers(profile, update.table)) < 2 or _is_tested(claim):
        return
    flow = claim.invocation.analysis.flow
    for work in flow.steps if (contender := _find_contender(chains, profile, claim)) else ():
        if (
            _is_lasting_work(chains, claim.invocation, update, work)
            and _can_await(flow, work, update)
            and _needs_transition(chains, profile, claim, work)
        ):
            target = get_step_target(work)
            reason = (
                f"The update of {update.table} misses if {contender} came first, and the work on "
                f"{target} is done all the same. Do that work only if the update matched."
            )
            edit = mark_step(name, update, "the work does not need it")
            yield Hazard(name, "repeats_test", target, reason).advise_edit(edit)


def _find_contender(chains: Chains, profile: ServiceProfile, claim: InvocationWrite) -> str | None:
    """Return an operation that can replace a status that `claim` needs by one that it rejects.

    One that also accepts the status of `claim` is a later invocation, which has only overtaken it.
    """
    invocation, step = claim.invocation, claim.step
    columns = profile.service.tables[step.table].columns
    stored = {each.cell: each.value for each in invocation.iter_writes() if each.step is step}
    for cell in sorted(invocation.analysis.collect_tests(step)[0], key=repr):
        for name in list_writers(profile, step.table) if cell.column in columns else ():
            for change in chains.list_writes(name) if name != invocation.name else ():
                if (
                    can_overlap(change.cell, cell)
                    and change.value
                    and change.value != stored.get(cell)
                    and not admits_status(invocation, step, cell, change.value)
                    and stored.get(cell) not in (statuses := list_admitted_statuses(chains, change))
                    and any(admits_status(invocation, step, cell, status) for status in statuses)
                ):
                    return name
    return None


def _follows_callee_claim(
    chains: Chains, invocation: Invocation, call: Step, claim: InvocationWrite, work: Step
) -> bool:
    """Tell whether `work` follows `call`, and differs between the contenders in `claim`."""
    writes = (
        w for w in invocation.preconditions.get_writes(call) if can_overlap(w.cell, claim.cell)
    )
    row_fields = invocation.collect_origins(part for w in writes for part in w.cell.key if part)
    key = get_deduplication_key(chains.relations, work)
    return work.index > call.index and not (key and invocation.collect_origins(key) <= row_fields)


def _list_owner_columns(claim: InvocationWrite) -> list[str]:
    """Return the columns in which `claim` stores something of its input."""
    values = get_assignments(claim.step)
    return [
        c for c, value in values.items() if claim.invocation.analysis.flow.collect_fields([value])
    ]


def _needs_transition(
    chains: Chains, profile: ServiceProfile, claim: InvocationWrite, work: Step
) -> bool:
    """Tell whether `work` can be meant only for the input whose `claim` has changed the status."""
    invocation, update = claim.invocation, claim.step
    flow = invocation.analysis.flow
    has_owner = bool(_list_owner_columns(claim))
    if isinstance(work, Call) and work.index < update.index:
        return True
    is_increment = isinstance(work, Write) and is_irreversible(chains.relations, invocation, work)
    if not (is_increment or _can_await(flow, work, update)):
        return False
    if not has_owner and _is_cleared_by_poller(chains, profile, claim):
        return False
    names_row = invocation.collect_origins(update.key) <= invocation.collect_origins(
        get_expressions(work)
    )
    return names_row or is_increment or not isinstance(work, Insert)


def _collect_payload(invocation: Invocation, step: Step) -> frozenset[str]:
    """Return the fields, other than the identity, from which `step` computes its arguments."""
    identity = invocation.analysis.operation.input.identity
    return invocation.collect_origins(get_expressions(step)).difference(identity, [GENERATED])


def _is_cleared_by_poller(chains: Chains, profile: ServiceProfile, claim: InvocationWrite) -> bool:
    """Tell whether `claim` sets a dirty flag: a poller restores it, and waits for no deadline."""
    condition = claim.invocation.get_condition(claim.step)
    return any(
        can_overlap(reset.cell, claim.cell)
        and reset.value is not None
        and condition.admits_value(claim.write.cell, reset.value)
        for name in list_writers(profile, claim.step.table)
        if (poll := profile.service.operations[name].poll) and poll.table == claim.step.table
        if poll.where and Expired not in map(type, iter_nodes([poll.where]))
        for reset in chains.list_writes(name)
    )


def _iter_ignored_deletes(
    chains: Chains, profile: ServiceProfile, name: str, delete: Delete
) -> Iterator[Hazard]:
    """Find work that is done with `delete`, even if another input has deleted the row."""
    for claim in (each for each in chains.list_writes(name) if each.step is delete):
        steps = profile.footprints[name].steps if _is_shared(claim) else ()
        for work in (each for each in steps if _needs_delete(chains, claim, each)):
            if not _is_tested(claim) and (
                isinstance(work, Update) or not _is_cache(profile, delete.table)
            ):
                target = get_step_target(work)
                reason = (
                    f"The delete from {delete.table} misses if another input came first, and the "
                    f"work on {target} is done all the same. Do that work only after a delete that "
                    "matched."
                )
                edit = mark_step(name, delete, "the work does not need that row")
                yield Hazard(name, "repeats_test", target, reason).advise_edit(edit)


def _is_cache(profile: ServiceProfile, table: str) -> bool:
    """Tell whether an operation that does not find a row of `table` fills it from another read."""
    for name in list_writers(profile, table):
        flow = profile.get_data_flow(name)
        for step in (s for s in flow.steps if isinstance(s, Insert) and s.table == table):
            tests = (
                flow.steps[u.step_index] for u in flow.collect_uses(flow.list_conditions(step))
            )
            if flow.collect_uses(step.values.values()) and table in map(get_step_target, tests):
                return True
    return False


def _needs_delete(chains: Chains, claim: InvocationWrite, work: Step) -> bool:
    """Tell whether `work` can be meant only for the input that has deleted the row of `claim`."""
    invocation, delete = claim.invocation, claim.step
    flow = invocation.analysis.flow
    if not is_marked_as_work(work) or not _is_separate_work(chains, invocation, delete, work):
        return False
    fields = flow.collect_fields(delete.key)
    if isinstance(work, Update) and fields <= flow.collect_fields(work.key):
        return False
    if isinstance(work, Update) and flow.share_transaction(delete, work):
        return True
    is_record = isinstance(work, Publish | Insert) and not is_irreversible(
        chains.relations, invocation, work
    )
    return not is_record or not _collect_payload(invocation, work) <= fields


def _is_shared(claim: InvocationWrite) -> bool:
    """Tell whether two inputs that are no duplicates can have the row of `claim`."""
    operation, cell = claim.invocation.analysis.operation, claim.cell
    requirement = operation.requirements.get("idempotency")
    keys = [operation.input.identity, *([requirement.key] if requirement else ())]
    return None not in cell.key and all(can_share_row(key, cell, cell) for key in keys)


def _iter_claims(chains: Chains, name: str) -> Iterator[InvocationWrite]:
    profile = chains.relations.profiles[get_service_name(name)]
    operation, steps = profile.service.operations[name], profile.footprints[name].steps
    if not any(isinstance(step, Insert | Update) and step.where for step in steps):
        return
    for claim in chains.list_writes(name):
        step = claim.step
        if (
            claim.cell.column
            and step.where
            and not (step.bookkeeping or step.required)
            and (claim.is_increment or not operation.poll)
            and _is_shared(claim)
            and _excludes_next_input(claim)
        ):
            yield claim


def _list_miss_reactions(claim: InvocationWrite) -> list[Step] | None:
    """Return the steps that only a miss of `claim` reaches, or `None` if it decides no step."""
    flow, step = claim.invocation.analysis.flow, claim.step
    missed, matched = (
        collect_reached_steps(flow, {Binding(step.binding or ""): is_matched}, step)
        for is_matched in (False, True)
    )
    return None if missed == matched else [s for s in flow.steps if s.index in missed - matched]


def _only_returns_miss(claim: InvocationWrite) -> bool:
    """Tell whether a miss of `claim` neither fails the attempt nor leads to work of its own."""
    steps = _list_miss_reactions(claim)
    return steps is not None and not any(isinstance(s, Fail) or is_marked_as_work(s) for s in steps)


def _only_skips_work(claim: InvocationWrite) -> bool:
    """Tell whether a miss of `claim` undoes nothing, so that its test excuses only later work."""
    steps = _list_miss_reactions(claim)
    others = (s for s in claim.invocation.analysis.flow.steps if s not in (steps or ()))
    targets = set(map(get_step_target, filter(is_marked_as_work, others)))
    return steps is not None and not any(
        is_send(step) or getattr(step, "compensates", ()) or get_step_target(step) in targets
        for step in filter(is_marked_as_work, steps)
    )


def _excludes_next_input(claim: InvocationWrite) -> bool:
    """Tell whether `claim` takes from a limited amount, or ends the status that it requires."""
    invocation, step, write, _ = claim
    tested, compared = invocation.analysis.collect_tests(step)
    if write.cell not in tested - compared:
        return False
    value = claim.value or OTHER_VALUE
    return claim.is_increment or not admits_status(invocation, step, write.cell, value)


def _collect_common_columns(claim: InvocationWrite) -> set[str]:
    """Return the columns in which each input that competes in `claim` stores the same literal."""
    writes = claim.invocation.preconditions.get_writes(claim.step)
    return {write.cell.column for write in writes if isinstance(write.value, Constant)}


def _is_tested(
    claim: InvocationWrite, common_columns: Container[str] = (), is_result_used: bool = False
) -> bool:
    """Tell whether the result of a statement on the row of `claim` decides anything.

    Only a column that the operation assigns, or that the `where` tests, counts. A later read
    of `common_columns` does not tell which input has stored them. What only reaches the result of
    the operation counts if that `is_result_used`, since it prevents no work of the operation.
    """
    flow = claim.invocation.analysis.flow
    users = flow.steps if is_result_used else _list_deciding_steps(flow, claim.step)
    nodes = set(flow.iter_nodes(each for step in users for each in get_expressions(step)))
    uses = flow.collect_uses(step.condition for step in users if isinstance(step, If))
    if claim.step.where:
        tested = {cell.column for cell in claim.invocation.analysis.collect_tests(claim.step)[0]}
        writes = (
            each for each in claim.invocation.iter_writes() if each.step.table == claim.step.table
        )
        columns = tested.union(each.cell.column for each in writes) - {EXISTENCE}
        uses = {use for use in uses if use.member in columns}
    uses = {u for u in uses if u.step_index < claim.step.index or u.member not in common_columns}
    return any(
        Binding(step.binding or "") in nodes or any(use.step_index == step.index for use in uses)
        for step in flow.steps
        if isinstance(step, TableStatement)
        and (step.table, step.key) == (claim.step.table, claim.step.key)
    )


def _list_deciding_steps(flow: DataFlow, write: Step) -> list[Step]:
    """Return the steps whose expressions decide more than what the operation returns.

    A `bookkeeping` write only stores that result, unless work depends on a column of its table.
    A `fail` or a rollback decides nothing once the transaction of `write` has committed.
    """
    work = filter(is_marked_as_work, flow.steps)
    uses = flow.collect_uses(
        e for s in work for e in (*get_expressions(s), *flow.list_conditions(s))
    )
    tables = {get_step_target(flow.steps[u.step_index]) for u in uses if u.member != EXISTENCE}

    def has_effect(step: Step) -> bool:
        if isinstance(step, Write) and step.bookkeeping:
            return step.table in tables
        return is_marked_as_work(step) or (is_abort(step) and flow.share_transaction(write, step))

    effects = list(filter(has_effect, flow.steps))
    branches = (step for step in flow.steps if isinstance(step, If))
    return effects + [
        branch
        for branch in branches
        if any(flow.depends_on(s, branch) or s in iter_steps((branch,)) for s in effects)
    ]


def _can_await(flow: DataFlow, work: Step, update: Step) -> bool:
    """Tell whether `work` takes effect after `update`. A status after a call only records it."""
    calls = (s for s in flow.steps[: update.index] if isinstance(s, Call) and not s.bookkeeping)
    row_fields = flow.collect_fields(get_key(update))
    if any(
        call.key and (flow.uses_result(update, call) or flow.collect_fields(call.key) == row_fields)
        for call in calls
    ):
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


def _is_lasting_work(chains: Chains, invocation: Invocation, entry: Step, step: Step) -> bool:
    """Tell whether `step` runs with `entry`, and does work that no later write replaces."""
    relations, flow = chains.relations, invocation.analysis.flow
    is_same_target = all(get(step) == get(entry) for get in (get_step_target, get_key))
    has_amount = isinstance(step, Update) and flow.collect_fields(step.assignments.values())
    if step is entry or (is_same_target and not has_amount):
        return False
    if not flow.can_both_run(step, entry) or not _runs_with(flow, entry, step):
        return False
    if step in iter_steps(getattr(entry, "on_timeout", None) or ()):
        return False
    if isinstance(step, Call) and step.calls_operation:
        callees = map(chains.get_first_invocation, list_transitive_callees(relations, step.target))
        if not any(is_marked_as_work(s) for each in callees for s in each.analysis.flow.steps):
            return False
    return is_irreversible(relations, invocation, step) or (
        is_marked_as_work(step) and (is_send(step) or _inserts_record(flow, entry, step))
    )


def _is_separate_work(chains: Chains, invocation: Invocation, entry: Step, step: Step) -> bool:
    """Tell whether `step` does lasting work for each of two inputs that compete in `entry`."""
    relations = chains.relations
    if not _is_lasting_work(chains, invocation, entry, step):
        return False
    if is_irreversible(relations, invocation, step) and not (
        isinstance(step, Call) and relations.externals[step.target].idempotency == "by_key"
    ):
        return True
    key = get_deduplication_key(relations, step)
    return not invocation.collect_origins(key) <= invocation.collect_origins(get_key(entry))
