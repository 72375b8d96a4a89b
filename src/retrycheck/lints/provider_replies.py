"""Tests of a cell that only a provider's webhook changes, after the call that the test admits.

The model does not say which messages answer a call. A subscriber is taken for such a reply if the
call has sent the key of its row. The publishers of its topic do not matter: one in the model may
forward the webhook, and does not show that the topic has no other.
"""

import functools
from collections.abc import Callable, Container, Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import Cell, can_overlap, get_assignments
from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.analysis.footprints import is_send
from retrycheck.analysis.preconditions import OTHER_VALUE
from retrycheck.analysis.republished_fields import list_relay_targets
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.chains import Chains, Invocation, InvocationWrite
from retrycheck.lints.effects import is_irreversible
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.questions.sites import is_applied_call
from retrycheck.lints.status_conflicts import admits_status
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Call, Publish, Step, get_expressions, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


class _Charge(NamedTuple):
    """`step` of `first` is, or leads to, the `call` of an external in `invocation`."""

    first: Invocation
    step: Step
    invocation: Invocation
    call: Call


def iter_provider_replies(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    can_call = footprint.externals or footprint.sends
    tables = footprint.tested_tables - footprint.written_tables if can_call else set()
    webhooks = {
        writer
        for table in tables
        for writer, _ in profile.table_writers.get(table, ())
        if profile.service.operations[writer].topic
    }

    @functools.cache
    def list_cell_writes(cell: Cell) -> list[InvocationWrite]:
        writes = (w for each in list_writers(profile, cell.table) for w in chains.list_writes(each))
        return [write for write in writes if can_overlap(write.cell, cell)]

    def can_have_reply(step: Step, cell: Cell) -> bool:
        """It needs no trace of `step`, which costs an invocation of each subscriber."""
        first, writes = chains.get_first_invocation(name), list_cell_writes(cell)
        return any(
            bool(write.is_increment and cell.column)
            or _ends_state(first, step, cell, write, writes)
            for write in writes
            if write.invocation.name in webhooks
        )

    for charge, cell in _iter_charges(chains, name, tables, can_have_reply) if webhooks else ():
        writes = list_cell_writes(cell)
        replies = (write for write in writes if write.invocation.name in webhooks)
        reply = next((write for write in replies if _is_reply(charge, cell, write, writes)), None)
        if reply and (contender := _find_contender(chains, profile, charge, cell)):
            reason = (
                f"It tests {cell.table.partition('.')[2]} before its call of {charge.call.target}, "
                f"and only {reply.invocation.name} changes that row, in an attempt of its own. If "
                f"its message belongs to the call, another input of {contender} passes the same "
                "test until then. Claim the row with a conditional write before the call, or give "
                "the call the row's key. If the message is unrelated, `accept` this finding."
            )
            yield Hazard(name, "repeats_test", get_step_target(charge.step), reason)


def _iter_charges(
    chains: Chains,
    name: str,
    tables: Container[str],
    is_selected: Callable[[Step, Cell], bool] = lambda *_: True,
) -> Iterator[tuple[_Charge, Cell]]:
    """Yield each call that names the row of a cell of `tables`, after a test and no claim of it."""
    first = chains.get_first_invocation(name)
    for step in filter(is_marked_as_work, first.analysis.flow.steps):
        tests = first.preconditions.get_tests(step) if isinstance(step, Call | Publish) else ()
        for cell in sorted(tests, key=repr):
            fields = _collect_key_fields(cell)
            if (
                cell.table.partition(".")[2] in tables
                and fields
                and not any(set(claim.key) <= set(cell.key) for claim in first.collect_claims(step))
                and is_selected(step, cell)
            ):
                for invocation, call in iter_external_calls(chains, first, step):
                    if fields <= invocation.collect_origins(get_expressions(call)):
                        yield _Charge(first, step, invocation, call), cell


def iter_external_calls(
    chains: Chains, first: Invocation, step: Step
) -> Iterator[tuple[Invocation, Call]]:
    """Yield `step`, or the calls of its receivers that depend on no row under a shared key."""
    candidates = [(first, step)]
    if is_send(step):
        callees = list_transitive_callees(chains.relations, first.name)
        topic = first.analysis.operation.topic

        def select_subscribers(name: str) -> list[str]:
            names = _list_calling_subscribers(chains.relations, name)[None]
            return sorted({*names, first.name}) if name == topic else names

        invocations = chains.list_invocations(first, [step], frozenset(callees), select_subscribers)
        candidates = [
            (s, e) for s in invocations for e in s.analysis.flow.steps if isinstance(e, Call)
        ]
    identity = set(first.analysis.operation.input.identity)
    for invocation, call in candidates:
        if (
            isinstance(call, Call)
            and is_irreversible(chains.relations, invocation, call)
            and (
                invocation is first
                or (
                    invocation.can_run(call)
                    and all(
                        identity <= _collect_key_fields(cell) or not _is_entity_state(chains, cell)
                        for cell in invocation.collect_tests(call)
                    )
                )
            )
        ):
            yield invocation, call


@derive_relation()
def _can_call_external(relations: Relations, name: str) -> Mapping[None, bool]:
    """Tell whether `name` has an irreversible call, or forwards its message."""
    flow = relations.profiles[get_service_name(name)].get_data_flow(name)
    has_call = any(is_applied_call(relations, step) for step in flow.steps)
    return {None: has_call or bool(list_relay_targets(flow))}


@derive_relation(level=1)
def _list_calling_subscribers(relations: Relations, topic: str) -> Mapping[None, list[str]]:
    names = sorted(relations.subscribers.get(topic, ()))
    return {None: [name for name in names if _can_call_external(relations, name)[None]]}


def _is_entity_state(chains: Chains, cell: Cell) -> bool:
    """A row without a writer, or with a literal key, is a setting that no input claims."""
    if cell.key and all(isinstance(part, Constant) for part in cell.key):
        return False
    service, _, table = cell.table.partition(".")
    return not table or bool(list_writers(chains.relations.profiles[service], table))


def _collect_key_fields(cell: Cell) -> set[str]:
    return {part.name for part in cell.key if isinstance(part, InputField)}


def _find_contender(
    chains: Chains, profile: ServiceProfile, charge: _Charge, cell: Cell
) -> str | None:
    """Return an operation whose input can make an equal call for the row, under another key."""
    first, _, invocation, call = charge
    fields, identity = _collect_key_fields(cell), first.analysis.operation.input.identity
    distinguishing = invocation.collect_origins(call.key) if call.key else identity
    if not fields.issuperset(distinguishing) and not fields.issuperset(identity):
        return first.name
    table = cell.table.partition(".")[2]
    for name, footprint in profile.footprints.items():
        if name != first.name and table in footprint.tested_tables - footprint.written_tables:
            for other, tested in _iter_charges(chains, name, [table]):
                if (
                    cell.column
                    and can_overlap(tested, cell)
                    and _is_second_charge(chains, charge, cell, other, tested)
                ):
                    return name
    return None


def _is_second_charge(
    chains: Chains, charge: _Charge, cell: Cell, other: _Charge, tested: Cell
) -> bool:
    """Tell whether both calls follow one status, and differ in their key or external alone."""
    externals = chains.relations.externals

    def describe_call(each: _Charge, row: Cell) -> tuple[object, ...]:
        terms = {
            name: each.invocation.resolve_term(v).value for name, v in each.call.values.items()
        }
        literals = {name: v if isinstance(v, Constant) else None for name, v in terms.items()}
        key = (each.invocation.resolve_term(part).value for part in each.call.key)
        parts = [row.key.index(part) if part in row.key else part for part in key]
        return (literals, externals[each.call.target].outcomes), (each.call.target, parts)

    (label, key), (other_label, other_key) = (
        describe_call(charge, cell),
        describe_call(other, tested),
    )
    statuses = charge.first.get_condition(charge.step).iter_literals(cell)
    return (
        label == other_label
        and (key != other_key or externals[charge.call.target].idempotency == "none")
        and any(
            admits_status(charge.first, charge.step, cell, status)
            and admits_status(other.first, other.step, tested, status)
            for status in (*statuses, OTHER_VALUE)
        )
    )


def _is_reply(
    charge: _Charge, cell: Cell, write: InvocationWrite, writes: list[InvocationWrite]
) -> bool:
    """Tell whether `write` adds a value of `call`, or ends the tested state for good."""
    first, step, invocation, call = charge
    if write.is_increment and cell.column:
        value = get_assignments(write.step)[cell.column]
        fields = write.invocation.analysis.flow.collect_fields([value])
        is_sibling = write.invocation.analysis.operation.topic == first.analysis.operation.topic
        has_value = not all(
            type(invocation.resolve_term(v).value) is Constant
            or invocation.resolve_term(v).value in cell.key
            for v in call.values.values()
        )
        return (is_sibling and not write.has_test(write.cell)) or (bool(fields) and has_value)
    return _ends_state(first, step, cell, write, writes)


def _ends_state(
    first: Invocation, step: Step, cell: Cell, write: InvocationWrite, writes: list[InvocationWrite]
) -> bool:
    condition = first.get_condition(step)
    return write.value is not None and all(
        each.value is not None and condition.can_fail_after(cell, each.value) for each in writes
    )
