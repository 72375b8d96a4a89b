"""Races on two rows in which no write conflicts.

One snapshot for both reads excludes a read skew, and so does a lock from the first to the second. A
missed insert is excluded by a lock that both operations take first, other than on a row that can be
absent, by `serializable` in both, or by a second read after the commit.
"""

from collections.abc import Iterator
from itertools import combinations, product

from retrycheck.analysis.cell_accesses import AccessAnalysis, Cell, CellWrite, can_overlap
from retrycheck.analysis.data_flows import EXISTENCE, DataFlow, Use, is_marked_as_work
from retrycheck.analysis.locks import describe_lock
from retrycheck.lints.chains import Chains, Invocation, InvocationWrite, is_handoff
from retrycheck.lints.exclusions import CriticalSection, check_section
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.projections import has_early_snapshot
from retrycheck.lints.version_checks import find_version_check
from retrycheck.model.expressions import Binary, Constant, Expression
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    If,
    Insert,
    PrefixRead,
    Read,
    Step,
    Transaction,
    Update,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.relations.missed_writes import find_conditional_steps, is_serializable
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import add_relays
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


def iter_read_skews(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find work on two reads, between which another input can move an amount."""
    footprint = profile.footprints[name]
    call_count = sum(isinstance(step, Call) and step.calls_operation for step in footprint.steps)
    if call_count + sum(isinstance(step, Read | PrefixRead) for step in footprint.steps) < 2:
        return
    flow = profile.get_data_flow(name)
    for work, uses, is_sum in _iter_use_pairs(flow):
        analysis = chains.get_first_invocation(name).analysis
        first, second = (flow.steps[use.step_index] for use in uses)
        if first is second or _share_snapshot(flow, first, second):
            continue
        for cell, other in product(*map(analysis.list_cells, uses)):
            for change, locked in _iter_moves(chains, cell, other, is_sum):
                if _is_validated(chains, analysis, first, second, cell.column):
                    continue
                # A key that comes from a row is taken to belong to the lock that both hold.
                held = {lock[:2] for lock in analysis.collect_locks(first, second)}
                if None in (*cell.key, *other.key) and any(e[:2] in held for e in locked.locks):
                    continue
                reason = (
                    f"It combines what two reads have seen of {cell.table} and {other.table}. "
                    f"{change.invocation.name} can change both in between, so that an amount "
                    "counts twice or not at all. Read both in one `snapshot` transaction, or the "
                    "first with `for_update`."
                )
                section = CriticalSection(analysis, first, cell, second)
                contender, target = change.invocation.name, get_step_target(work)
                yield check_section(chains.relations, section, contender, [locked], reason, target)


def _is_validated(
    chains: Chains, analysis: AccessAnalysis, first: Step, second: Step, column: str
) -> bool:
    """Tell whether all work on both reads needs `column` of `first` to be unchanged at `second`."""
    flow = analysis.flow
    if not isinstance(second, Read | PrefixRead) or second.lagging:
        return False
    checks = [
        find_version_check(chains, analysis, first, column, work)
        for work in filter(is_marked_as_work, flow.steps)
        if flow.depends_on(work, first) and flow.depends_on(work, second)
    ]
    return bool(checks) and all(
        check and (second.index < check.index or _is_read_under_lock(flow, check, second))
        for check in checks
    )


def _is_read_under_lock(flow: DataFlow, check: Step, read: Step) -> bool:
    return flow.share_transaction(check, read) and not has_early_snapshot(flow, read)


def _iter_use_pairs(flow: DataFlow) -> Iterator[tuple[Step, tuple[Use, Use], bool]]:
    """Yield each two uses that reach one piece of work, and whether one sum has both."""
    found = set[tuple[str, tuple[Use, Use], bool]]()
    works = list(filter(is_marked_as_work, flow.steps))
    for step in (each for each in flow.steps if isinstance(each, If) or is_marked_as_work(each)):
        groups = [
            (flow.collect_uses([node]), True)
            for node in flow.iter_nodes(get_expressions(step))
            if isinstance(node, Binary) and node.operator in ("+", "-")
        ]
        groups.append((flow.collect_uses(getattr(step, "values", {}).values()), False))
        for group, is_sum in groups:
            for uses in combinations(sorted(group), 2):
                for work in (w for w in works if w is step or flow.depends_on(w, step)):
                    if (key := (get_step_target(work), uses, is_sum)) not in found:
                        found.add(key)
                        yield work, uses, is_sum


def _share_snapshot(flow: DataFlow, *reads: Step) -> bool:
    """On MySQL, a read with `for_update` sees the newest row, and a plain one the snapshot."""
    levels = ["snapshot", "serializable"]
    levels += [] if any(map(describe_lock, reads)) else ["mysql_repeatable_read"]
    return not any(getattr(read, "lagging", False) for read in reads) and any(
        isinstance(step, Transaction)
        and step.isolation in levels
        and all(read in iter_steps(step.steps) for read in reads)
        for step in flow.steps
    )


def _iter_moves(
    chains: Chains, cell: Cell, other: Cell, is_sum: bool
) -> Iterator[tuple[InvocationWrite, CellWrite]]:
    """Yield each write of `cell` that commits with one of `other`, with the locks of both.

    Without `is_sum`, only opposite increments show that the two cells belong together.
    """
    owner = chains.relations.profiles[get_service_name(cell.table)]
    for contender in list_writers(owner, cell.table) if cell != other else ():
        writes = chains.list_writes(contender)
        candidates = ([w for w in writes if can_overlap(w.cell, each)] for each in (cell, other))
        for first, second in product(*candidates):
            analysis = first.invocation.analysis
            if (
                first is not second
                and (is_sum or {first.sign, second.sign} == {"+", "-"})
                and (
                    first.step is second.step
                    or analysis.flow.share_transaction(first.step, second.step)
                )
                and all(
                    c.column or len(c.key) < len(w.cell.key)
                    for c, w in ((cell, first), (other, second))
                )
            ):
                yield first, first.write._replace(locks=first.write.locks | second.write.locks)


def iter_missed_inserts(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find an insert from a read, whose contender changes that cell and misses the new row."""
    for insert in (step for step in profile.footprints[name].steps if isinstance(step, Insert)):
        table = profile.service.tables[insert.table]
        contenders = [
            contender
            for contender in list_writers(profile, insert.table)
            if contender != name and insert.table in profile.footprints[contender].valued_tables
        ]
        finishers = _collect_finishers(profile, insert.table) - {name}
        if insert.bookkeeping or table.initial == "present" or not (contenders or finishers):
            continue
        invocation = chains.get_first_invocation(name)
        flow = invocation.analysis.flow
        stored = flow.collect_uses(_iter_row_sources(flow, insert))
        for use in sorted(stored | flow.collect_uses(flow.list_conditions(insert))):
            read = flow.steps[use.step_index]
            if isinstance(read, Read) and read.table != insert.table:
                for cell in invocation.analysis.list_cells(use):
                    section = CriticalSection(invocation.analysis, read, cell, insert)
                    is_stored = use in stored and cell.column == use.member
                    for contender in contenders:
                        yield from _check_insert(chains, invocation, section, contender, is_stored)
                    yield from _check_finishers(chains, profile, invocation, section, finishers)


def _collect_finishers(profile: ServiceProfile, table: str) -> frozenset[str]:
    """Return the subscribers and pollers that sum up or delete the rows of `table`."""
    return frozenset(
        name
        for name, footprint in profile.footprints.items()
        if table in footprint.accessed_tables and not footprint.is_request
        if any(
            isinstance(step, PrefixRead | Delete) and step.table == table and not step.bookkeeping
            for step in footprint.steps
        )
    )


def _check_finishers(
    chains: Chains,
    profile: ServiceProfile,
    invocation: Invocation,
    section: CriticalSection,
    finishers: frozenset[str],
) -> Iterator[Hazard]:
    """Find a change that stops further inserts, and leads to one of `finishers`."""
    _, _, cell, insert = section
    for contender in list_writers(profile, cell.table) if finishers else ():
        for change in chains.list_writes(contender) if contender != invocation.name else ():
            if not can_overlap(change.cell, cell) or not _changes_decision(
                invocation, section, change
            ):
                continue
            flow = change.invocation.analysis.flow
            steps = [s for s in filter(is_handoff, flow.steps) if flow.can_both_run(s, change.step)]
            paths = (chains.return_paths.collect_operations(contender, name) for name in finishers)
            later = chains.list_invocations(
                change.invocation,
                steps,
                frozenset(add_relays(chains.relations, finishers).union(*paths)),
                False,
            )
            names = sorted(s.name for s in later if s.name in finishers and not s.is_optional)
            test = _find_last_test(section, change, False)
            if names and not _is_read_again(section) and not _holds_row(test, insert, change.write):
                reason = (
                    f"It inserts into {get_step_target(insert)} according to what it has read of "
                    f"{cell.table}. In between, {contender} can change that, and {names[0]} then "
                    "misses the new row. Read with `for_update`, in the transaction of the insert."
                )
                last = section._replace(reader=test)
                yield check_section(chains.relations, last, contender, [change.write], reason)


def _holds_row(test: Step, insert: Step, change: CellWrite) -> bool:
    """Tell whether `test` keeps a row lock of `change` until `insert` is committed."""
    return (isinstance(test, Write) or test.index > insert.index) and any(
        lock.description == describe_lock(test) for lock in change.locks
    )


def _iter_row_sources(flow: DataFlow, insert: Insert) -> Iterator[Expression]:
    """Yield the expressions that decide the columns with which the row of `insert` is committed."""
    yield from insert.values.values()
    for step in flow.steps[insert.index + 1 :]:
        is_same_row = isinstance(step, Write) and (step.table, step.key) == (
            insert.table,
            insert.key,
        )
        if is_same_row and flow.share_transaction(insert, step):
            yield from get_expressions(step)
            yield from set(flow.list_conditions(step)) - set(flow.list_conditions(insert))


def _check_insert(
    chains: Chains,
    invocation: Invocation,
    section: CriticalSection,
    contender: str,
    is_stored: bool,
) -> Iterator[Hazard]:
    analysis, _, cell, insert = section
    assert isinstance(insert, Insert)
    row, writes = analysis.create_cell(insert, EXISTENCE), chains.list_writes(contender)
    changes = [each for each in writes if can_overlap(each.cell, cell)]
    misses = [
        miss
        for miss in (writes if changes else ())
        if miss.cell.table == row.table and isinstance(miss.step, Update | Delete)
        if not miss.step.bookkeeping and can_overlap(miss.cell._replace(column=EXISTENCE), row)
    ]
    for change, miss in product(changes, misses):
        flow = change.invocation.analysis.flow
        if (
            flow.can_both_run(change.step, miss.step)
            and _can_follow_miss(change, miss)
            and (is_stored or _changes_decision(invocation, section, change))
            and not _is_read_again(section)
        ):
            test = _find_last_test(section, change, is_stored)
            write = _keep_common_locks(change, miss)
            is_serial = any(is_serializable(s, test, insert) for s in analysis.flow.steps) and any(
                is_serializable(step, change.step, miss.step) for step in flow.steps
            )
            if is_serial or _holds_row(test, insert, write):
                continue
            reason = (
                f"It inserts into {row.table} according to what it has read of {cell.table}. "
                f"In between, {contender} can change that, and its own write to {row.table} then "
                "misses the new row. Let both hold one lock, such as `for_update` on a row that "
                "exists, or make both transactions `serializable`."
            )
            last = section._replace(reader=test)
            yield check_section(chains.relations, last, contender, [write], reason)


def _find_last_test(section: CriticalSection, change: InvocationWrite, is_stored: bool) -> Step:
    """Return the last statement on which the insert depends, and that notices `change`.

    A stored value needs a comparison, of itself or of a version.
    """
    analysis, test, cell, insert = section
    versions = {cell._replace(column=column) for column in change.write.columns}
    for step in analysis.flow.list_dependencies(insert):
        if step.index <= section.reader.index:
            continue
        if isinstance(step, Read) and analysis.create_cell(step, cell.column) == cell:
            tested, compared = analysis.collect_guards(insert, step.index)
        elif isinstance(step, Write) and analysis.flow.share_transaction(step, insert):
            tested, compared = analysis.collect_tests(step)
        else:
            continue
        if versions & compared or (cell in tested and not is_stored):
            test = step
    return test


def _can_follow_miss(change: InvocationWrite, miss: InvocationWrite) -> bool:
    """Tell whether the operation can commit `change` while the row of `miss` does not exist."""
    invocation, row = change.invocation, miss.write.cell._replace(column=EXISTENCE)
    flow = invocation.analysis.flow
    missed = find_conditional_steps(flow.top_steps, miss.step, is_matched=False)
    return invocation.get_condition(change.step).admits_value(row, Constant(False)) and not any(
        isinstance(flow.steps[i], Fail) or getattr(flow.steps[i], "rollback", False) for i in missed
    )


def _changes_decision(
    invocation: Invocation, section: CriticalSection, change: InvocationWrite
) -> bool:
    return invocation.get_condition(section.work).can_fail_after(section.cell, change.value)


def _is_read_again(section: CriticalSection) -> bool:
    """Tell whether the cell is read after the commit of the insert, which repairs the race."""
    analysis, _, cell, insert = section
    return any(
        isinstance(step, Read)
        and analysis.create_cell(step, cell.column) == cell
        and not analysis.flow.share_transaction(insert, step)
        for step in analysis.flow.steps[insert.index :]
    )


def _keep_common_locks(change: InvocationWrite, miss: InvocationWrite) -> CellWrite:
    """A lock must precede `miss`, and a row that does not exist yet has none."""
    locks = change.write.locks
    if miss.step.index < change.step.index:
        locks &= miss.write.locks
    absent = [
        describe_lock(write.step)
        for write in (miss, change)
        if write is miss or write.write.kind == "insert"
    ]
    return change.write._replace(locks=frozenset(e for e in locks if e.description not in absent))
