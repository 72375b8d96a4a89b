"""Races that no search sees, such as a read through a call.

It applies the definition of a stale read to the steps, since no slice holds two services, and a
search follows only what a `read` has seen.

A hazard needs another input that can change the cell, and that also assigns or relies on the
written cell. A repeated test excludes it: the write is conditional on the cell, and other work
depends on the result of that write. If the cell's value is sent, the test must compare it for
equality, or compare a version that every change assigns. `exclusions.py` has the other exclusions.
"""

import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.cell_accesses import (
    AccessAnalysis,
    Cell,
    CellWrite,
    can_share_row,
    collect_sources,
    get_assignments,
    order_write,
)
from retrycheck.analysis.data_flows import EXISTENCE, DataFlow, is_marked_as_work
from retrycheck.analysis.footprints import Footprint
from retrycheck.analysis.locks import describe_lock
from retrycheck.lints.chains import Chains
from retrycheck.lints.contenders import list_contenders
from retrycheck.lints.exclusions import CriticalSection, check_section
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.projections import (
    Projection,
    can_project,
    iter_projections,
    iter_sent_projections,
)
from retrycheck.lints.unmonitored_reads import ReadBack, iter_read_backs, iter_unmonitored_reads
from retrycheck.lints.version_checks import find_version_check
from retrycheck.model.expressions import Expression, InputField
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    If,
    Insert,
    Publish,
    Step,
    Update,
    Write,
    get_expressions,
    get_step_target,
)
from retrycheck.relations.missed_writes import (
    can_end_match,
    can_end_miss,
    iter_hidden_writes,
    iter_match_work,
    iter_miss_work,
    iter_replacements,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


class _DependentWrite(NamedTuple):
    """`work` makes `write`, and depends on `cell` as `reader` returned or stored it.

    With `is_sent`, the cell's value is among those of `work`, and not only in a condition. If
    `reader` is a write and the value is not sent, `work` depends on its miss, or with
    `needs_match` on its match. With `is_hidden`, it only is not committed at that miss.
    """

    reader: Step
    cell: Cell
    is_sent: bool
    work: Write | Call | Publish
    write: CellWrite
    fails_on_miss: bool
    needs_match: bool = False
    is_hidden: bool = False

    @property
    def miss(self) -> Update | Delete | None:
        needs_miss = not (self.is_sent or self.needs_match)
        return self.reader if isinstance(self.reader, Update | Delete) and needs_miss else None

    @property
    def is_fallback(self) -> bool:
        """Whether `work` inserts the row that `reader` has missed."""
        is_insert = isinstance(self.work, Insert) and not self.is_hidden
        return is_insert and self.miss is not None and self.cell.table == self.write.cell.table

    @property
    def match(self) -> Write | None:
        return self.reader if isinstance(self.reader, Write) and self.needs_match else None


def iter_stale_reads(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a write that depends on a read, where one of the two is a callee's."""
    if chains.has_remote_read(name):
        checker = _ContenderChecker(chains, name)
        yield from checker.check_writes(_iter_dependent_writes(checker.analysis, checker.can_fail))


def iter_unmonitored_writes(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    for reader, cell, work, write in iter_unmonitored_reads(chains, profile, name):
        dependent = _DependentWrite(reader, cell, True, work, write, False)
        yield from _ContenderChecker(chains, name).check_writes([dependent])


def iter_second_copies(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    if _can_store_copy(profile.footprints[name]):
        checker = _ContenderChecker(chains, name)
        yield from checker.check_writes(_iter_copies(checker.analysis))


def iter_stale_decisions(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a write that depends on whether another has matched, after that test is unlocked."""
    misses, matches, hidden_writes = (
        list(iter_miss_work(profile, name)),
        list(iter_match_work(profile, name)),
        list(iter_hidden_writes(profile, name)),
    )
    if misses or matches or hidden_writes:
        checker = _ContenderChecker(chains, name)
        hidden = (d._replace(is_hidden=True) for d in _iter_misses(checker.analysis, hidden_writes))
        yield from checker.check_writes(_iter_misses(checker.analysis, misses))
        yield from checker.check_writes(hidden)
        yield from checker.check_writes(_iter_matches(checker.analysis, matches))


def iter_stale_projections(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    if can_project(profile.footprints[name]):
        checker = _ContenderChecker(chains, name)
        for projection in (
            *iter_projections(checker.analysis, chains.relations.externals),
            *iter_sent_projections(chains, name),
        ):
            yield from checker.check_projection(projection)


def iter_replaced_rows(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    for delete, insert in iter_replacements(profile, name):
        yield from _ContenderChecker(chains, name).check_replacement(delete, insert)


def iter_read_back_fields(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    for read_back in iter_read_backs(chains, profile, name):
        yield _ContenderChecker(chains, name).check_read_back(read_back)


class _ContenderChecker:
    """Compares the steps of the operation `name` with the inputs that can change their cells."""

    def __init__(self, chains: Chains, name: str) -> None:
        self._chains, self._relations = chains, chains.relations
        self.analysis = chains.get_preconditions(name).analysis

    def check_writes(self, writes: Iterable[_DependentWrite]) -> Iterator[Hazard]:
        for dependent in writes:
            for contender in self._list_contenders(dependent.cell, dependent.write.cell):
                yield from self._check_contender(dependent, contender)

    def can_fail(self, operation: str) -> bool:
        steps = self._relations.profiles[get_service_name(operation)].footprints[operation].steps
        return any(isinstance(step, Fail) for step in steps)

    def _list_contenders(self, cell: Cell, *others: Cell) -> list[str]:
        """Return those that stand for all contenders of `cell`, as to the tables of the cells."""
        tables = frozenset(each.table for each in (cell, *others))
        return list_contenders(self._relations, cell.table, tables, self.analysis.operation.name)

    def _check_contender(self, dependent: _DependentWrite, contender: str) -> Iterator[Hazard]:
        analysis = self.analysis
        operation, cell, write = analysis.operation, dependent.cell, dependent.write
        identity = operation.input.identity if contender == operation.name else None
        can_overlap = functools.partial(can_share_row, identity)
        accesses = self._chains.get_accesses(contender)
        changes = [
            other
            for other in accesses.writes
            if other.cell.column == cell.column
            and can_overlap(other.cell, cell)
            and (dependent.miss is None or can_end_miss(dependent.miss, other))
            and (dependent.match is None or can_end_match(dependent.match, other))
            and not _is_change_noticed(analysis.flow, dependent, other)
        ]
        has_conflict = any(
            can_overlap(write.cell, other) and write.cell.column == other.column
            for other in accesses.relied
        ) or any(
            can_overlap(write.cell, other.cell) and _are_conflicting(write, other)
            for other in (() if dependent.is_hidden else accesses.writes)
        )
        if not changes or not has_conflict:
            return
        hazard = self._create_hazard(analysis, dependent, contender, changes)
        if not hazard.reason:
            yield hazard
            return
        subject = f"{cell.table}.{cell.column}" if cell.column else f"the rows of {cell.table}"
        source = f" through {dependent.reader.target}" if isinstance(dependent.reader, Call) else ""
        is_written = any(
            cell_write.cell == cell for cell_write in analysis.iter_writes(dependent.reader)
        )
        verb = "writes" if is_written and dependent.is_sent else "reads"
        remedy = (
            "A write that misses locks nothing: make both one insert with `on_conflict: update`."
            if dependent.is_fallback
            else "A write that misses locks nothing: read the row with `for_update` first, in one "
            "transaction with both writes."
            if dependent.miss and not dependent.is_hidden
            else "Each can miss the other's write, so that neither does the work. Commit that "
            "write before the test, or lock one common row first."
            if dependent.miss
            else "Its row lock ends at the commit: put both writes in one transaction, or test it "
            "again in the `where` of the second."
            if dependent.match
            else "Write both in one transaction, or let that write ignore an older version."
            if isinstance(dependent.reader, Write) and isinstance(dependent.work, Write)
            else "Test it again in the `where` of that write, as a compare-and-set if the value is "
            "sent, and do all other work only if it matched."
            if write.cell.table == cell.table
            else "Send a version with it, and let that write ignore an older one."
            if dependent.is_sent and write.kind == "set"
            else "Replace the read by a call that tests and reserves in one statement."
        )
        relation = "commits" if dependent.is_hidden else "that depends on it"
        reason = (
            f"It {verb} {subject}{source}, and another input of {contender} can change that before "
            f"the write to {write.cell.table} {relation}. {remedy}"
        )
        yield replace(hazard, reason=reason)

    def check_projection(self, projection: Projection) -> Iterator[Hazard]:
        """An input that changes the source and also writes the copy is seen by the other checks."""
        analysis = self.analysis
        operation, (reader, cell, work, write) = analysis.operation, projection
        dependent = _DependentWrite(reader, cell, True, work, write, False)
        check = find_version_check(self._chains, analysis, reader, cell.column, work)
        if check and isinstance(work, Write) and analysis.flow.share_transaction(check, work):
            return

        def list_writes(name: str, written: Cell) -> list[CellWrite]:
            identity = operation.input.identity if name == operation.name else None
            return [
                cell_write
                for cell_write in self._chains.get_accesses(name).writes
                if cell_write.cell.column == written.column
                and can_share_row(identity, cell_write.cell, written)
            ]

        if cell.table in self._relations.externals:
            changer: str | None = cell.table
            remedy = (
                "Hold a `session` lock on that key from the call to the write, or test a version. "
                "If the answer never changes, mark the call `bookkeeping`."
            )
        else:
            others = (n for n in self._list_contenders(cell, write.cell) if n != operation.name)
            contenders = (name for name in others if list_writes(name, cell))
            changer = next((name for name in contenders if not list_writes(name, write.cell)), None)
            if isinstance(work, Publish) and list_writes(operation.name, cell):
                changer = operation.name
            remedy = (
                "Store the source's version too, and let the write ignore an older one, or lock "
                "the written row first."
            )
        is_sent = isinstance(work, Publish)
        copiers = [operation.name, *(() if is_sent else self._list_contenders(write.cell, cell))]
        for copier in dict.fromkeys(copiers if changer else ()):
            has_second_input = can_share_row(operation.input.identity, write.cell, write.cell)
            copies = [write] * has_second_input if is_sent else list_writes(copier, write.cell)
            copies = [_remove_absent_lock(analysis.flow, work, copy) for copy in copies]
            relied = self._chains.get_accesses(copier).relied
            is_reader = any((c.table, c.column) == (cell.table, cell.column) for c in relied)
            if copies and (is_reader or copier == operation.name):
                target = dependent._replace(cell=cell._replace(key=write.cell.key))
                hazard = self._create_hazard(analysis, target, copier, copies)
                reason = (
                    f"The write to {write.cell.table} stores what it has read of {cell.table}. "
                    f"If {changer} changes that meanwhile, and another input of {copier} stores "
                    f"the new value first, the older one stays. {remedy}"
                )
                if changer == operation.name:
                    reason = (
                        f"It publishes {cell.table}.{cell.column} without a lock on that row, so "
                        f"an older value can follow a newer one, and stay in {write.cell.table}. "
                        "Publish through an `outbox` in the transaction of the write, or send a "
                        "version and let the subscriber ignore an older one."
                    )
                yield replace(hazard, reason=reason) if hazard.reason else hazard

    def check_replacement(self, delete: Delete, insert: Insert) -> Iterator[Hazard]:
        """No row lock of the table stops an insert, so only other locks exclude a contender."""
        analysis, name = self.analysis, self.analysis.operation.name
        write = next(
            cell_write for cell_write in analysis.iter_writes(insert) if cell_write.kind == "append"
        )
        dependent = _DependentWrite(delete, write.cell, False, insert, write, False)
        profile = self._relations.profiles[get_service_name(name)]
        for contender in list_writers(profile, insert.table):
            identity = analysis.operation.input.identity if contender == name else None
            changes = [
                _remove_row_lock(step, cell_write)
                for _, step in iter_replacements(profile, contender)
                for cell_write in self._chains.get_preconditions(contender).get_writes(step)
                if can_share_row(identity, cell_write.cell, write.cell)
            ]
            if changes:
                hazard = self._create_hazard(analysis, dependent, contender, changes)
                reason = (
                    f"Its delete from {insert.table} misses the row that another input of "
                    f"{contender} inserts meanwhile, so both rows stay. Lock a parent row first, "
                    "or make the key unique and use `on_conflict: update`."
                )
                yield replace(hazard, reason=reason) if hazard.reason else hazard

    def check_read_back(self, read_back: ReadBack) -> Hazard:
        (invocation, step, write, _), read, work = read_back
        dependent = _DependentWrite(read, write.cell, True, step, write, False)
        hazard = self._create_hazard(invocation.analysis, dependent, invocation.name, [write])
        target = get_step_target(work)
        reason = (
            f"It stores a field in {write.cell.table}.{write.cell.column}, and reads it back for "
            f"{target} in another transaction, when it can hold the value of another input. Use "
            "the field itself, or keep it in a row under the identity."
        )
        return replace(hazard, target=target, reason=hazard.reason and reason)

    def _create_hazard(
        self,
        analysis: AccessAnalysis,
        dependent: _DependentWrite,
        contender: str,
        changes: list[CellWrite],
    ) -> Hazard:
        """Its `reason` is empty if a lock or a member excludes `changes`, and else a stand-in."""
        section = CriticalSection(analysis, dependent.reader, dependent.cell, dependent.work)
        return check_section(
            self._relations, section, contender, changes, f"{contender} can interfere."
        )


def _remove_absent_lock(flow: DataFlow, work: Step, write: CellWrite) -> CellWrite:
    """`for_update` locks nothing while the row that `work` would insert does not exist."""
    if not isinstance(work, Insert) or any(
        isinstance(step, Insert) and step.table == work.table for step in flow.steps[: work.index]
    ):
        return write
    return _remove_row_lock(work, write)


def _remove_row_lock(work: Insert, write: CellWrite) -> CellWrite:
    locks = (lock for lock in write.locks if lock.description != describe_lock(work))
    return write._replace(locks=frozenset(locks))


def _iter_dependent_writes(
    analysis: AccessAnalysis, can_fail: Callable[[str], bool]
) -> Iterator[_DependentWrite]:
    """The checks of the operation's own slice cover the pairs in which neither step is a call."""
    flow = analysis.flow
    for work in flow.steps:
        if not isinstance(work, Write | Call) or work.bookkeeping:
            continue
        fails_on_miss = isinstance(work, Call) and work.calls_operation and can_fail(work.target)
        expressions = get_expressions(work)
        sent = flow.collect_uses(expressions) | collect_sources(flow, expressions)
        for use in sorted(sent | analysis.collect_deciding_uses(work)):
            reader, cells = flow.steps[use.step_index], analysis.list_cells(use)
            if not cells or not (isinstance(work, Call) or isinstance(reader, Call)):
                continue
            for write in sorted(analysis.iter_writes(work, reader.index + 1), key=order_write):
                for cell in sorted(cells, key=repr):
                    if isinstance(reader, Call) or write.cell.table == cell.table:
                        is_sent = use in sent and cell.column != EXISTENCE
                        yield _DependentWrite(reader, cell, is_sent, work, write, fails_on_miss)


def _can_store_copy(footprint: Footprint) -> bool:
    """Tell whether one field goes to two tables or operations."""
    targets: dict[Expression, set[str]] = {}
    for step in filter(is_marked_as_work, footprint.steps):
        is_call = isinstance(step, Call) and step.calls_operation
        values = get_assignments(step) if isinstance(step, Write) else {}
        for value in get_expressions(step) if is_call else values.values():
            if isinstance(value, InputField):
                targets.setdefault(value, set()).add(get_step_target(step))
    return any(len(target) > 1 for target in targets.values())


def _iter_copies(analysis: AccessAnalysis) -> Iterator[_DependentWrite]:
    """Yield each write that stores, untested, what an earlier write has stored in another table."""
    work = [step for step in analysis.flow.steps if is_marked_as_work(step)]

    @functools.cache
    def list_stored_fields(index: int, first_index: int) -> list[CellWrite]:
        writes = analysis.iter_writes(analysis.flow.steps[index], first_index)
        stored = (w for w in writes if isinstance(w.value, InputField) and None not in w.cell.key)
        return sorted(stored, key=order_write)

    for source, target in itertools.combinations(work, 2):
        if isinstance(source, Write | Call) and _can_copy(analysis.flow, source, target):
            assert isinstance(target, Write | Call)
            originals = list_stored_fields(source.index, 0)
            copies = list_stored_fields(target.index, target.index) if originals else []
            for original, copy in itertools.product(originals, copies):
                if (
                    copy.value == original.value
                    and copy.cell != original.cell
                    and set(copy.cell.key) == set(original.cell.key)
                    and not any(
                        cell.column and cell.table == copy.cell.table for cell in copy.tested
                    )
                ):
                    yield _DependentWrite(source, original.cell, True, target, copy, False)


def _can_copy(flow: DataFlow, source: Write | Call, target: Step) -> bool:
    if isinstance(source, Call):
        return isinstance(target, Write | Call) and flow.can_both_run(source, target)
    if not isinstance(target, Write):
        return isinstance(target, Call) and target.calls_operation
    values = (set(map(flow.resolve_value, get_assignments(s).values())) for s in (source, target))
    return (
        target.table != source.table
        and set(target.key) == set(source.key)
        and not flow.share_transaction(source, target)
        and any(isinstance(value, InputField) for value in set.intersection(*values))
        and flow.can_both_run(source, target)
    )


def _iter_misses(
    analysis: AccessAnalysis, misses: Sequence[tuple[Update | Delete, Write | Call]]
) -> Iterator[_DependentWrite]:
    for miss, work in misses:
        for write in sorted(analysis.iter_writes(work, miss.index + 1), key=order_write):
            for cell in sorted(analysis.collect_tests(miss)[0], key=repr):
                yield _DependentWrite(miss, cell, False, work, write, False)


def _iter_matches(
    analysis: AccessAnalysis, matches: list[tuple[Write, Write | Call]]
) -> Iterator[_DependentWrite]:
    for test, work in matches:
        ignored_columns = {EXISTENCE, *get_assignments(test)}
        for write in sorted(analysis.iter_writes(work, test.index + 1), key=order_write):
            for cell in sorted(analysis.collect_tests(test)[0], key=repr):
                if cell.column not in ignored_columns:
                    yield _DependentWrite(test, cell, False, work, write, False, needs_match=True)


def _is_change_noticed(flow: DataFlow, dependent: _DependentWrite, change: CellWrite) -> bool:
    """Tell whether the write misses after `change`, and no other stale work ignores that.

    A hidden write is harmless if `change` is made only after a test of its cell.
    """
    cell, write, work = dependent.cell, dependent.write, dependent.work
    if dependent.is_hidden:
        tested = {(each.table, each.column) for each in change.tested - {change.cell}}
        return (write.cell.table, write.cell.column) in tested
    if dependent.is_fallback:
        return cell.column != EXISTENCE and write.kind == "insert"
    is_compared = any(cell._replace(column=name) in write.compared for name in change.columns)
    if not is_compared and (dependent.is_sent or cell not in write.tested):
        return False
    if any(step.index > dependent.reader.index for step in flow.list_work_dependencies(work)):
        return True
    compensated = {index for step in flow.steps for index in getattr(step, "compensates", ())}
    is_tested = any(isinstance(step, If) and flow.depends_on(step, work) for step in flow.steps)
    return dependent.fails_on_miss or not any(
        is_marked_as_work(step)
        and step.index not in (work.index, *compensated)
        and flow.depends_on(step, dependent.reader)
        and flow.can_both_run(step, work)
        and not (is_tested if step.index < work.index else flow.depends_on(step, work))
        for step in flow.steps
    )


def _are_conflicting(write: CellWrite, other: CellWrite) -> bool:
    """An update finds only a row that exists, so it follows the insert of that row."""
    if write.kind == other.kind and write.kind in ("append", "increment"):
        return False
    is_delete = other.cell.column == EXISTENCE and other.kind == "set"
    return is_delete or write.cell.column in (EXISTENCE, other.cell.column)
