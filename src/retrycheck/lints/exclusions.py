"""The locks and members that keep another input from changing a row between two steps.

A lock counts if it is not `ttl`, is keyed by parts of the row's key, and covers the read, which is
not `lagging`, the write and every change. Unless it is `unlimited`, that consumes `connection_loss:
excluded`. A lock over two writes does not need that fact, since the second commit shows that it was
held.

A member counts if only the operation changes the cell, and it is routed by parts of the row's key
to a pool with `concurrency: 1` and `handoff: exclusive`. Neither stops a callee whose caller has
given up, so each callee that writes for the two needs `late_calls: excluded`.
"""

from collections.abc import Callable, Iterator
from itertools import chain
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import AccessAnalysis, Cell, CellWrite, locate_lock
from retrycheck.analysis.footprints import Footprint
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.projections import has_early_snapshot
from retrycheck.lints.required_facts import require_facts
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import (
    Call,
    Lock,
    PrefixRead,
    Read,
    Step,
    Transaction,
    Write,
    get_step_target,
    iter_steps,
)
from retrycheck.model.type_channels import remove_type_suffixes
from retrycheck.relations.index import Relations
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.facts import FactPath, FactValue, KeyFields
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.routing_keys import find_nullable_field
from retrycheck.slices.values import Hazard


class CriticalSection(NamedTuple):
    """The operation of `analysis` needs `cell` to keep its value from `reader` until `work`."""

    analysis: AccessAnalysis
    reader: Step
    cell: Cell
    work: Step


def check_section(
    relations: Relations,
    section: CriticalSection,
    contender: str,
    changes: list[CellWrite],
    reason: str,
    target: str = "",
) -> Hazard:
    """Return a hazard that fails for `reason`, unless a lock or a member excludes `changes`.

    `target` defaults to that of `section.work`.
    """
    analysis, reader, _, work = section
    name = analysis.operation.name
    hazard = Hazard(name, "repeats_test", target or get_step_target(work), reason)
    is_lagging = _can_lag(relations, section) or has_early_snapshot(analysis.flow, reader)
    exclusions = () if is_lagging else _iter_exclusions(relations, section, contender, changes)
    results = [require_facts(relations, hazard, facts) for facts in exclusions]
    proofs = (each for each in results if not each.reason)
    return next(chain(proofs, (each for each in results if each.missing_facts)), hazard)


def _can_lag(relations: Relations, section: CriticalSection) -> bool:
    steps: list[Step] = [section.reader]
    if isinstance(section.reader, Call) and section.reader.calls_operation:
        for name in list_transitive_callees(relations, section.reader.target):
            steps += relations.profiles[get_service_name(name)].footprints[name].steps
    table = section.cell.table.partition(".")[2]
    return any(isinstance(s, Read | PrefixRead) and s.lagging and s.table == table for s in steps)


def _iter_exclusions(
    relations: Relations, section: CriticalSection, contender: str, changes: list[CellWrite]
) -> Iterator[dict[FactPath, FactValue]]:
    """Yield the facts of each mechanism that keeps `changes` out of `section`."""
    analysis, reader, cell, work = section
    key, name = cell.key, analysis.operation.name
    steps = sorted((reader, work), key=lambda step: step.index)
    for lock in sorted(analysis.collect_locks(*steps), key=repr):
        positions = locate_lock(lock, key)
        if positions and all(
            positions in (locate_lock(held_lock, other.cell.key) for held_lock in other.locks)
            for other in changes
        ):
            path = ("services", lock.service, "connection_loss")
            is_statement = isinstance(work, Write | Read | PrefixRead)
            is_committed = is_statement or getattr(work, "outbox", None)
            is_local = is_committed and not (isinstance(reader, Call) and reader.calls_operation)
            facts = _exclude_late_requests(relations, section, contender, is_locked=True)
            yield facts | ({path: "excluded"} if lock.needs_connection and not is_local else {})
    pool, routing = (relations.facts.get(("operations", name, n)) for n in ("pool", "routing"))
    is_routed = routing == "single_member" or (
        isinstance(routing, KeyFields)
        and not find_nullable_field(analysis.operation, routing)
        and all(
            InputField(field) in key
            and all(InputField(field) in other.cell.key for other in changes)
            for field in routing.key
        )
    )
    is_own = remove_type_suffixes(contender) == remove_type_suffixes(name)
    if is_own and isinstance(pool, str) and routing and is_routed:
        yield {
            **_exclude_late_requests(relations, section, contender, is_locked=False),
            ("operations", name, "pool"): pool,
            ("operations", name, "routing"): routing,
            ("pools", pool, "concurrency"): 1,
            ("pools", pool, "handoff"): "exclusive",
        }


def _exclude_late_requests(
    relations: Relations, section: CriticalSection, contender: str, is_locked: bool
) -> dict[FactPath, FactValue]:
    """Return the fact for each callee that does the work of `section`, or changes its cell.

    With `is_locked`, only the calls in a lock or a transaction count for the cell.
    """

    def get_footprint(name: str) -> Footprint:
        return relations.profiles[get_service_name(name)].footprints[name]

    def can_lead_to(name: str, is_effect: Callable[[str], bool]) -> bool:
        return any(map(is_effect, list_transitive_callees(relations, name)))

    def writes_cell(name: str) -> bool:
        tables = get_footprint(name).written_tables
        return any(f"{get_service_name(name)}.{table}" == section.cell.table for table in tables)

    def does_work(name: str) -> bool:
        steps = (step for step in get_footprint(name).steps if not _calls_operation(step))
        return any(can_do_work(step, relations.externals) for step in steps)

    starts = [(section.work, does_work)]
    for caller in (section.analysis.operation.name, *list_transitive_callees(relations, contender)):
        steps = get_footprint(caller).steps
        blocks = [s for s in steps if isinstance(s, Lock | Transaction)] if is_locked else steps
        starts += ((step, writes_cell) for step in iter_steps(tuple(blocks)))
    names = {
        callee
        for step, is_effect in starts
        if _calls_operation(step)
        for callee in list_transitive_callees(relations, get_step_target(step))
        if can_lead_to(callee, is_effect)
    }
    return {("operations", name, "late_calls"): "excluded" for name in sorted(names)}


def _calls_operation(step: Step) -> bool:
    return isinstance(step, Call) and step.calls_operation
