"""Statuses that are stored after a send, over the status that the reply to it has stored.

The status is a literal that no field or other column chooses, and no test stops its write. The send
leads to the operation that stores the other status, or leaves the model. A column that a request
edits among others is no status. A total counts too, if the send leads to an increment of it.
"""

from collections.abc import Iterator
from itertools import combinations

from retrycheck.analysis.cell_accesses import Cell, CellWrite, can_overlap, get_assignments
from retrycheck.analysis.data_flows import EXISTENCE, is_marked_as_work
from retrycheck.analysis.footprints import Channel, is_input_function, is_send
from retrycheck.analysis.preconditions import OTHER_VALUE
from retrycheck.lints.chains import Chains, Invocation, InvocationWrite
from retrycheck.lints.delivery_order import check_delivery_order
from retrycheck.lints.effects import admits_claims, is_irreversible
from retrycheck.lints.exclusions import CriticalSection, check_section
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.overtaken_messages import check_early_inputs
from retrycheck.lints.provider_replies import iter_external_calls
from retrycheck.lints.status_conflicts import admits_status
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Call, If, Publish, Step, Update, get_expressions, get_step_target
from retrycheck.model.type_channels import remove_type_suffixes
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


def iter_pending_statuses(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    sends = [s for s in footprint.steps if isinstance(s, Call | Publish) and is_marked_as_work(s)]
    tables = {t for t in footprint.written_tables if sends and len(list_writers(profile, t)) > 1}
    for pending in chains.list_writes(name) if tables else ():
        invocation, step, _, cell = pending
        if step.table not in tables or not cell.column or pending.write.value is None:
            continue
        earlier = [send for send in sends if _is_recorded_later(send, pending)]
        for reply in _list_later_statuses(chains, profile, pending) if earlier else ():
            for send in earlier:
                if _can_overwrite(send, pending, reply) and _can_answer(
                    chains, send, pending, reply
                ):
                    contender = reply.invocation.name
                    reason = _describe_race(cell, send, contender)
                    section = CriticalSection(invocation.analysis, send, cell, step)
                    yield check_section(chains.relations, section, contender, [reply.write], reason)


def iter_delegated_statuses(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a status that a callee stores without a test, after a call or for a late message."""
    yield from _iter_crossed_statuses(chains, profile, name)
    footprint = profile.footprints[name]
    calls = [s for s in footprint.steps if isinstance(s, Call) and is_marked_as_work(s)]
    for send, call in combinations(calls if footprint.callees else (), 2):
        invocation = chains.get_first_invocation(name)
        if send.calls_operation or not invocation.analysis.flow.can_both_run(send, call):
            continue
        for pending in filter(_is_blind_literal, invocation.preconditions.get_writes(call)):
            for contender, step, reply in _iter_blind_literals(chains, pending.cell):
                if (
                    contender.name != name
                    and reply.value != pending.value
                    and _is_webhook(chains, invocation, send, pending.cell, contender, step)
                ):
                    reason = _describe_race(pending.cell, send, contender.name)
                    section = CriticalSection(invocation.analysis, send, pending.cell, call)
                    yield check_section(chains.relations, section, contender.name, [reply], reason)


def _iter_crossed_statuses(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find subscribers of two topics that store different untested statuses, or let a callee."""
    footprint, topic = profile.footprints[name], profile.service.operations[name].topic
    steps = [
        step
        for step in filter(is_marked_as_work, footprint.steps)
        if (isinstance(step, Call) and step.calls_operation)
        or (isinstance(step, Update) and len(list_writers(profile, step.table)) > 1)
    ]
    for step in steps if topic else ():
        invocation = chains.get_first_invocation(name)
        for write in filter(_is_blind_literal, invocation.preconditions.get_writes(step)):
            # A test of a column that the operation also writes is a version guard.
            versions = write.tested & invocation.preconditions.written_cells
            if isinstance(step, Update) and any(cell.column for cell in versions):
                continue
            for contender, _, other in _iter_blind_literals(chains, write.cell):
                if contender.analysis.operation.topic != topic and other.value != write.value:
                    reason = (
                        f"It and {contender.name} each set {write.cell.table}.{write.cell.column} "
                        "whatever it holds, so an older message that arrives last overwrites a "
                        "newer one. Compare a version, or admit only the earlier statuses in the "
                        "`where`."
                    )
                    hazard = Hazard(name, "repeats_test", get_step_target(step), reason)
                    if remove_type_suffixes(contender.name) == remove_type_suffixes(name):
                        operation, key = invocation.analysis.operation, write.cell.key
                        hazard = check_delivery_order(chains.relations, operation, key, hazard)
                    yield check_early_inputs(chains.relations, name, hazard)


def _is_blind_literal(write: CellWrite) -> bool:
    is_tested = any(cell.column and cell.table == write.cell.table for cell in write.tested)
    return isinstance(write.value, Constant) and not is_tested


def _iter_blind_literals(
    chains: Chains, cell: Cell
) -> Iterator[tuple[Invocation, Step, CellWrite]]:
    """Yield the untested literals that subscribers store in `cell`, or have a callee store."""
    relations = chains.relations
    writers = list_writers(relations.profiles[get_service_name(cell.table)], cell.table)
    upstream_operations = (
        relations.upstream_operations.get(Channel(name, is_topic=False), ()) for name in writers
    )
    for name in sorted(
        {*writers, *(operation.operation for group in upstream_operations for operation in group)}
    ):
        if relations.profiles[get_service_name(name)].service.operations[name].topic:
            invocation = chains.get_first_invocation(name)
            for step in filter(is_marked_as_work, invocation.analysis.flow.steps):
                for write in filter(_is_blind_literal, invocation.preconditions.get_writes(step)):
                    yield from [(invocation, step, write)] * can_overlap(write.cell, cell)


def _describe_race(cell: Cell, send: Step, contender: str) -> str:
    return (
        f"It sets {cell.table}.{cell.column} after it has sent to {get_step_target(send)}. If "
        f"{contender} handles the answer first, its write is overwritten. Set the column before "
        "the send, or admit only the earlier values in the `where` of that write."
    )


def _is_recorded_later(send: Call | Publish, pending: InvocationWrite) -> bool:
    """Tell whether `pending` commits after `send`, and no field or other column chooses it."""
    analysis, step = pending.invocation.analysis, pending.step
    flow = analysis.flow
    is_atomic = isinstance(send, Publish) and send.outbox and flow.share_transaction(send, step)
    if send.index > step.index or is_atomic or not flow.can_both_run(send, step):
        return False
    branches = (
        dependency for dependency in flow.list_dependencies(step) if isinstance(dependency, If)
    )
    conditions = [branch.condition for branch in branches if not flow.depends_on(send, branch)]
    columns = {cell.column for cell in analysis.collect_cells(conditions)}
    # Beside a test of a row, a field only selects the inputs for which that row decides.
    choices = filter(is_input_function, conditions)
    return not flow.collect_fields(choices) and columns <= {EXISTENCE, pending.cell.column}


def _list_later_statuses(
    chains: Chains, profile: ServiceProfile, pending: InvocationWrite
) -> list[InvocationWrite]:
    """Return the writes of other operations that can follow `pending`, and also precede it."""
    table = pending.step.table
    type_ = profile.service.tables[table].columns[pending.cell.column]
    writes = [
        write
        for name in list_writers(profile, table)
        for write in chains.list_writes(name)
        if can_overlap(write.cell, pending.cell)
    ]
    if any(map(_is_attribute_edit, writes)):
        return []
    increments = [
        write for write in writes if write.sign and write.invocation.name != pending.invocation.name
    ]
    is_status = type_.can_be_status or isinstance(pending.step, Update)
    if increments or not (is_status and pending.value):
        return increments
    return [
        write
        for write in writes
        if write.invocation.name != pending.invocation.name
        and not write.invocation.analysis.operation.poll
        if not write.step.bookkeeping and _collect_statuses(write) - {pending.value}
        if _collect_admitted_statuses(profile, write, pending) - {write.value} > {pending.value}
    ]


def _is_attribute_edit(write: InvocationWrite) -> bool:
    """Tell whether `write` copies a column, or is a request's edit of several columns."""
    analysis, values = write.invocation.analysis, get_assignments(write.step)
    fields = analysis.flow.collect_fields(values.values())
    return bool(analysis.collect_cells([values[write.cell.column]])) or (
        not (write.value or write.sign) and len(fields) > 1 and not analysis.operation.topic
    )


def _collect_statuses(write: InvocationWrite) -> set[Constant]:
    """Return the literals that `write` can store, itself or from a field with a list type."""
    value = write.write.value
    if isinstance(value, InputField):
        return set(
            map(Constant, write.invocation.analysis.operation.input.fields[value.name].literals)
        )
    return set() if value is None else {value}


def _collect_admitted_statuses(
    profile: ServiceProfile, write: InvocationWrite, pending: InvocationWrite
) -> set[Constant | None]:
    table, column = pending.step.table, pending.cell.column
    statuses: list[Constant | None] = [*map(Constant, profile.list_column_values(table, column))]
    if profile.service.tables[table].columns[column].kind != "list":
        statuses += OTHER_VALUE, pending.value
    return {s for s in statuses if admits_status(write.invocation, write.step, write.write.cell, s)}


def _can_overwrite(send: Call | Publish, pending: InvocationWrite, reply: InvocationWrite) -> bool:
    """Tell whether `reply` can match after `send`, and no later test then stops `pending`."""
    invocation, step, write, _ = pending
    tests = (
        invocation.analysis.collect_guards(step, send.index),
        invocation.analysis.collect_tests(step),
    )
    tested, compared = (first | second for first, second in zip(*tests, strict=True))
    is_admitted = write.cell not in tested or any(
        admits_status(invocation, step, write.cell, status)
        for status in _collect_statuses(reply) - {pending.value}
    )
    return (
        is_admitted
        and reply.write.columns.isdisjoint(cell.column for cell in compared)
        and admits_claims(invocation, send, write.cell, reply)
    )


def _can_answer(
    chains: Chains, send: Call | Publish, pending: InvocationWrite, reply: InvocationWrite
) -> bool:
    """Tell whether `send` leads to `reply`, or leaves the model, from which `reply` comes."""
    invocation, contender = pending.invocation, reply.invocation.name
    if is_send(send):
        followed = frozenset(chains.return_paths.collect_operations(invocation.name, contender))
        invocations = (
            chains.list_invocations(invocation, [send], followed, False) if followed else []
        )
        if any(each.name == contender and each.is_deferred for each in invocations):
            return True
    return not reply.sign and _is_webhook(
        chains, invocation, send, pending.cell, reply.invocation, reply.step
    )


def _is_webhook(
    chains: Chains,
    invocation: Invocation,
    send: Step,
    cell: Cell,
    contender: Invocation,
    write: Step,
) -> bool:
    """Tell if `send` leaves the model, and names the row unless `contender` subscribes outside it.

    A `write` records a call of its own operation if it depends on that, or the call is to the
    same target.
    """
    relations, topic = chains.relations, contender.analysis.operation.topic
    exits: list[tuple[Invocation, Step]] = [*iter_external_calls(chains, invocation, send)]
    flow, targets = contender.analysis.flow, {get_step_target(step) for _, step in exits}
    if any(
        is_irreversible(relations, contender, call)
        and (flow.uses_result(write, call) or call.target in targets)
        for call in flow.steps[: write.index]
        if isinstance(call, Call)
    ):
        return False
    if exits and topic and Channel(topic, is_topic=True) not in relations.sending_services:
        return True
    if isinstance(send, Publish) and send.topic not in relations.subscribing_services:
        exits.append((invocation, send))
    row_fields = {part.name for part in cell.key if isinstance(part, InputField)}
    return any(row_fields <= each.collect_origins(get_expressions(step)) for each, step in exits)
