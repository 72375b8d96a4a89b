"""Lists the steps of one operation with the conditions and the exclusions that protect them."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

from retrycheck.analysis.footprints import can_reach_end
from retrycheck.model.declarations import Model, Operation, Service
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expired,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.plain_forms import build_plain_operation
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    If,
    Insert,
    Let,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Return,
    Step,
    Transaction,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.rollout.operations import Steps, find_operation, iter_operands
from retrycheck.rollout.work.diagrams import ALWAYS, NEVER, Condition, Diagrams
from retrycheck.rollout.work.terms import (
    BOOLEANS,
    NULL_TERM,
    Cases,
    Source,
    Term,
    TermEvaluator,
    combine_terms,
    create_literal,
    create_term,
    merge_cases,
)
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar, compute_digest

TIMEOUT = "timeout"


class Exclusion(NamedTuple):
    """`kind` is `lock`, `for_update`, `where` or `isolation`, and `name` the lock, table or level.

    A `where` tests its row in the statement that writes it, which no earlier read replaces.
    """

    kind: str
    name: str
    key: bytes = b""


class LoopExit(IntEnum):
    """Whether an iteration returns, which skips the later elements."""

    NONE = 0
    CONDITIONAL = 1
    UNCONDITIONAL = 2


@dataclass(eq=False)
class StepProfile:
    """`step` takes effect under `condition`, which includes the commit of its transaction.

    `key` and `values` describe its expressions; the key of a send is the identity that it sends.
    `transaction_index` is set if it commits with a transaction. It `follows_insert` if an earlier
    step inserts its row, and `is_deleted` if a later step always deletes that. `row_name` is the
    name of the term of that row. `literals` has the condition under which a field or column gets
    a literal, and `sources` what its value is computed from. `columns` are those that a write
    changes, and `updated_columns` those in an old row.
    """

    step: Read | Write | Publish | Call
    key: bytes
    has_stable_key: bool
    values: bytes
    condition: Condition
    exclusions: frozenset[Exclusion]
    transaction_index: int | None
    follows_insert: bool
    literals: dict[tuple[str, Term], Condition]
    sources: dict[str, frozenset[Source]]
    row_name: bytes = b""
    columns: frozenset[str] = frozenset()
    updated_columns: frozenset[str] = frozenset()
    is_deleted: bool = False
    loop_exit: LoopExit | None = None


@dataclass
class _OpenTransaction:
    """`conflict` is the part of `abort` that reaches `on_error`."""

    index: int
    exclusions: set[Exclusion] = field(default_factory=set)
    abort: Condition = NEVER
    conflict: Condition = NEVER


class OperationProfile:
    """Has the first iteration of each loop over a list.

    `failure` is the condition of a `fail` outside the handlers of faults, and `statuses` has that
    of each status of a `return`. With `is_exact`, the conditions also have the tests that no step
    spells out: an update needs its row, an insert needs none, a column of an absent row is `null`,
    a conflict fails the attempt, and a row that is present at first stays so unless it is deleted.
    """

    def __init__(
        self, operation: Operation, model: Model, diagrams: Diagrams[Term], is_exact: bool
    ) -> None:
        self._model, self._diagrams, self._is_exact = model, diagrams, is_exact
        service = model.services[get_service_name(operation.name)]
        self._tables = service.tables
        self._permanent_tables = _collect_permanent_tables(service) if is_exact else set()
        self.operation = operation = build_plain_operation(operation, self._tables)
        self.steps: list[StepProfile] = []
        self.failure = NEVER
        self.statuses: dict[str, Condition] = {}
        self._operands: dict[Expression, Cases] = {}
        self._evaluator = TermEvaluator(diagrams, self._operands)
        self._occurrences = Counter[bytes]()
        self._transaction: _OpenTransaction | None = None
        self._locks: list[Exclusion] = []
        self._handler_depth = self._return_count = 0
        self._inserted_rows: set[tuple[str, bytes]] = set()
        self._members = defaultdict[str, set[str]](set)
        for operand in iter_operands(operation.steps):
            if isinstance(operand, BindingMember):
                self._members[operand.binding].add(operand.member)
        self._walk_steps(operation.steps, self._define_input())

    def _define_input(self) -> Condition:
        """Return the condition under which an attempt starts."""
        message, poll = self.operation.input, self.operation.poll
        for name, field_type in message.fields.items():
            term = create_term(
                ("input", name), Source(poll.table if poll else "", name), field_type
            )
            self._operands[InputField(name)] = self._operands[RowColumn(name)] = {term: ALWAYS}
        self._define_volatile_values(filter(None, [poll.where if poll else None]))
        return self._evaluator.evaluate_condition(poll.where if poll else None)

    def _define_volatile_values(self, expressions: Iterable[Expression]) -> None:
        for node in iter_nodes(expressions):
            if isinstance(node, Expired | Fresh):
                name = f"{type(node).__name__.lower()}()"
                term = self._observe(create_term(name, Source("", name)))
                domain = BOOLEANS if isinstance(node, Expired) else ()
                self._operands[node] = {term._replace(domain=domain): ALWAYS}

    def _observe(self, term: Term) -> Term:
        self._occurrences[term.name] += 1
        return term._replace(occurrence=(self._occurrences[term.name],))

    def _bind(self, operand: Expression, cases: Cases, path: Condition) -> None:
        """Other paths keep the value that an earlier step has given `operand`."""
        diagrams, merged = self._diagrams, Cases()
        if operand not in self._operands:
            self._operands[operand] = {NULL_TERM: ALWAYS}
        for region, each in ((diagrams.negate(path), self._operands[operand]), (path, cases)):
            for term, condition in each.items():
                if (joined := diagrams.conjoin(region, condition)) != NEVER:
                    merged[term] = diagrams.disjoin(merged.get(term, NEVER), joined)
        self._operands[operand] = merged

    def _walk_steps(self, steps: Steps, path: Condition) -> Condition:
        """Return the condition under which an attempt reaches the end of `steps`."""
        for step in steps:
            self._define_volatile_values(get_expressions(step))
            path = self._walk_step(step, path)
        return path

    def _walk_step(self, step: Step, path: Condition) -> Condition:
        diagrams = self._diagrams
        match step:
            case Let():
                for name, value in step.bindings:
                    self._bind(Binding(name), self._evaluator.evaluate_value(value), path)
                return path
            case If() if step.iteration is not None:
                return path if step.iteration.position else self._walk_iteration(step, path)
            case If():
                test = self._evaluator.evaluate_condition(step.condition)
                return diagrams.disjoin(
                    self._walk_steps(step.then_steps, diagrams.conjoin(path, test)),
                    self._walk_steps(step.else_steps, diagrams.subtract(path, test)),
                )
            case Return() | Fail():
                if isinstance(step, Return) and path != NEVER:
                    earlier = self.statuses.get(step.status, NEVER)
                    self.statuses[step.status] = diagrams.disjoin(earlier, path)
                if isinstance(step, Fail) and not (step.abandoned or self._handler_depth):
                    self.failure = diagrams.disjoin(self.failure, path)
                if self._transaction and (isinstance(step, Fail) or step.rollback):
                    self._transaction.abort = diagrams.disjoin(self._transaction.abort, path)
                elif isinstance(step, Return) and path != NEVER:
                    self._return_count += 1
                return NEVER
            case Transaction():
                return self._walk_transaction(step, path)
            case Lock():
                fault = self._create_fault(step, step.on_busy)
                self._locks.append(Exclusion("lock", step.name))
                end = self._walk_steps(step.steps, diagrams.subtract(path, fault))
                self._locks.pop()
                return self._walk_handler(step.on_busy, diagrams.conjoin(path, fault), end)
            case Call() | Lookup():
                return self._walk_call(step, path)
        fault = self._create_fault(step, step.on_error)
        end = diagrams.subtract(path, fault)
        if isinstance(step, Publish):
            self._add_step(step, end)
        elif isinstance(step, PrefixRead):
            self._walk_prefix_read(step, end)
        else:
            end = self._walk_statement(step, end)
        return self._walk_handler(step.on_error, diagrams.subtract(path, end), end)

    def _walk_iteration(self, step: If, path: Condition) -> Condition:
        start, return_count = len(self.steps), self._return_count
        end = self._walk_steps(step.then_steps, path)
        loop_exit = LoopExit.UNCONDITIONAL if end == NEVER else LoopExit.CONDITIONAL
        for profile in self.steps[start:]:
            profile.loop_exit = loop_exit if self._return_count > return_count else LoopExit.NONE
        return end

    def _create_fault(self, step: Step, handler: Steps | None) -> Condition:
        if handler is None:
            return NEVER
        term = create_term((type(step).__name__, get_step_target(step)), Source(""))
        variable = self._observe(term)._replace(domain=BOOLEANS, kind="fault")
        return self._evaluator.select_values(variable, True)

    def _walk_handler(self, handler: Steps | None, error: Condition, end: Condition) -> Condition:
        """`error` is the condition under which the step fails, and `end` that of its success."""
        if handler is not None:
            self._handler_depth += 1
            end = self._diagrams.disjoin(end, self._walk_steps(handler, error))
            self._handler_depth -= 1
        elif (transaction := self._transaction) is not None:
            transaction.abort = self._diagrams.disjoin(transaction.abort, error)
            transaction.conflict = self._diagrams.disjoin(transaction.conflict, error)
        elif self._is_exact:
            self.failure = self._diagrams.disjoin(self.failure, error)
        return end

    def _walk_transaction(self, step: Transaction, path: Condition) -> Condition:
        diagrams, fault = self._diagrams, self._create_fault(step, step.on_error)
        self._transaction = transaction = _OpenTransaction(step.index)
        if step.isolation != "read_committed":
            transaction.exclusions.add(Exclusion("isolation", step.isolation))
        start = len(self.steps)
        end = self._walk_steps(step.steps, diagrams.subtract(path, fault))
        self._transaction = None
        for profile in self.steps[start:]:
            if profile.transaction_index is not None:
                profile.condition = diagrams.subtract(profile.condition, transaction.abort)
        error = diagrams.disjoin(transaction.conflict, diagrams.conjoin(path, fault))
        return self._walk_handler(step.on_error, error, end)

    def _walk_call(self, step: Call | Lookup, path: Condition) -> Condition:
        diagrams, select_values = self._diagrams, self._evaluator.select_values
        name = step.target, self._describe_expressions(step.key), isinstance(step, Call)
        call = self._observe(create_term(name, Source(step.target)))
        domain = (*self._list_outcomes(step.target), *[TIMEOUT] * (step.on_timeout is not None))
        outcome = call._replace(domain=domain, kind="outcome")
        if step.binding:
            self._bind_members(step.binding, call, path)
            self._bind(BindingMember(step.binding, "outcome"), {outcome: ALWAYS}, path)
        if isinstance(step, Call):
            self._add_step(step, path)
        elif step.binding:
            is_found = select_values(call._replace(domain=BOOLEANS, kind="row"), True)
            self._bind(Exists(step.binding), self._evaluator.convert_condition(is_found), path)
        if step.on_timeout is None:
            return path
        timeout = diagrams.conjoin(path, select_values(outcome, TIMEOUT))
        return self._walk_handler(step.on_timeout, timeout, diagrams.subtract(path, timeout))

    def _list_outcomes(self, target: str) -> list[Scalar]:
        if (external := self._model.externals.get(target)) is not None:
            names = {*external.outcomes, *external.transient_outcomes, external.on_duplicate}
        else:
            callee = find_operation(self._model, target)
            steps = callee.steps if callee else ()
            names = {step.status for step in iter_steps(steps) if isinstance(step, Return)}
            names.update(["ok"] * can_reach_end(steps))
        return list(sorted(name for name in names if name and name != TIMEOUT) or ["ok"])

    def _bind_members(self, binding: str, owner: Term, path: Condition) -> None:
        for member in sorted(self._members[binding]):
            self._bind(BindingMember(binding, member), {_get_member(owner, member): ALWAYS}, path)

    def _define_row(self, table: str, key: tuple[Expression, ...]) -> Term:
        """Let `row` stand for a new observation, and return the variable of its presence."""
        row = self._observe(create_term((table, self._describe_expressions(key)), Source(table)))
        row, declaration = row._replace(rows=frozenset([row.name])), self._tables[table]
        for name in (*declaration.key, *declaration.columns):
            typed = create_term(name, Source(table, name), declaration.columns.get(name))
            column = _get_member(row, name)._replace(domain=typed.domain)
            self._operands[RowColumn(name)] = {column: ALWAYS}
        return row._replace(domain=BOOLEANS, kind="row")

    def _walk_prefix_read(self, step: PrefixRead, path: Condition) -> None:
        rows = self._define_row(step.table, step.prefix)
        if step.binding:
            self._bind_members(step.binding, rows, path)
            count = combine_terms("order", (_get_member(rows, "count"), create_literal(0)))
            has_rows = self._evaluator.select_values(count._replace(domain=("<", "==", ">")), ">")
            self._bind(Exists(step.binding), self._evaluator.convert_condition(has_rows), path)

    def _walk_statement(self, step: Read | Write, path: Condition) -> Condition:
        """Return the condition under which `step` has no conflict."""
        diagrams, evaluator = self._diagrams, self._evaluator
        row = self._define_row(step.table, step.key)
        is_permanent = step.table in self._permanent_tables and not self._is_generated(step.key)
        exists = ALWAYS if is_permanent else evaluator.select_values(row, True)
        if isinstance(step, Read):
            if step.for_update and self._transaction:
                key = self._describe_expressions(step.key)
                self._transaction.exclusions.add(Exclusion("for_update", step.table, key))
            self._add_step(step, path)
            self._bind_row(step, exists, path)
            return path
        written = where = evaluator.evaluate_condition(step.where)
        if not isinstance(step, Insert):
            written = diagrams.conjoin(exists, where)
        elif not self._tables[step.table].unique or self._is_generated(step.key):
            written = ALWAYS
        elif step.on_conflict == "update":
            written = where = diagrams.disjoin(diagrams.negate(exists), where)
        else:
            written = diagrams.negate(exists)
        self._add_step(step, diagrams.conjoin(path, written if self._is_exact else where))
        self._describe_write(self.steps[-1], row)
        if step.binding:
            self._bind(Binding(step.binding), evaluator.convert_condition(written), path)
        is_claim = isinstance(step, Insert) and step.on_conflict == "fail"
        return diagrams.conjoin(path, written) if is_claim else path

    def _describe_write(self, profile: StepProfile, row: Term) -> None:
        step, profile.row_name = profile.step, row.name
        if isinstance(step, Delete):
            for other in (other for other in self.steps[:-1] if other.row_name == row.name):
                other.is_deleted |= self._diagrams.implies(other.condition, profile.condition)
            return
        describe = self._describe_expressions
        values = step.values if isinstance(step, Insert) else {}
        assignments = getattr(step, "assignments", None)
        if isinstance(step, Insert) and step.on_conflict == "update" and assignments is None:
            assignments = values
        profile.updated_columns = frozenset(
            name
            for name, value in (assignments or {}).items()
            if describe([value]) != describe([RowColumn(name)])
        )
        inserted = (name for name, value in values.items() if value != Constant(None))
        profile.columns = profile.updated_columns.union(inserted)

    def _is_generated(self, key: tuple[Expression, ...]) -> bool:
        terms = (merge_cases(self._evaluator.evaluate_value(part)) for part in key)
        return any(Source("", "fresh()") in term.sources for term in terms)

    def _bind_row(self, step: Read, exists: Condition, path: Condition) -> None:
        if not step.binding:
            return
        absence = self._diagrams.negate(exists)
        self._bind(Exists(step.binding), self._evaluator.convert_condition(exists), path)
        for member in sorted(self._members[step.binding]):
            column = merge_cases(self._evaluator.evaluate_value(RowColumn(member)))
            column_type = self._tables[step.table].columns.get(member)
            if not (column_type and column_type.optional):
                column = column._replace(absence=absence)
            cases = {column: exists, NULL_TERM: absence} if self._is_exact else {column: ALWAYS}
            self._bind(BindingMember(step.binding, member), cases, path)

    def _describe_expressions(self, expressions: Iterable[Expression]) -> bytes:
        """A binding is `null` on the paths that skip its step, which no description shows."""
        values = map(self._evaluator.evaluate_value, expressions)
        return compute_digest([sorted({t.name for t in v if t != NULL_TERM}) for v in values])

    def _list_key_parts(self, step: Read | Write | Publish | Call) -> tuple[Expression, ...]:
        if isinstance(step, Publish):
            identity = self._model.topics[step.topic].identity
        elif isinstance(step, Call) and (callee := find_operation(self._model, step.target)):
            identity = callee.input.identity
        else:
            return step.key
        return tuple(step.values[name] for name in identity if name in step.values)

    def _add_step(self, step: Read | Write | Publish | Call, condition: Condition) -> None:
        transaction = self._transaction
        members = [
            item
            for member in ("values", "assignments")
            for item in (getattr(step, member, None) or {}).items()
        ]
        values = sorted((name, self._describe_expressions([value])) for name, value in members)
        literals = {
            (name, term): case
            for name, value in members
            for term, case in self._evaluator.evaluate_value(value).items()
            if term.literal is not None
        }
        sources = defaultdict[str, frozenset[Source]](frozenset)
        for name, value in members:
            cases = self._evaluator.evaluate_value(value)
            sources[name] |= merge_cases(cases).sources if cases else frozenset()
        is_transactional = isinstance(step, Write) or bool(getattr(step, "outbox", None))
        exclusions = {*self._locks, *(transaction.exclusions if transaction else ())}
        tested = iter_nodes(filter(None, [getattr(step, "where", None)]))
        if any(isinstance(node, RowColumn) for node in tested):
            exclusions.add(Exclusion("where", get_step_target(step)))
        row = get_step_target(step), self._describe_expressions(key := self._list_key_parts(step))
        profile = StepProfile(
            step,
            row[1],
            bool(key) and not self._is_generated(key),
            compute_digest((type(step).__name__, values)),
            condition,
            frozenset(exclusions),
            transaction.index if transaction and is_transactional else None,
            row in self._inserted_rows,
            literals,
            sources,
        )
        self._inserted_rows.update([row] * isinstance(step, Insert))
        self.steps.append(profile)


def _collect_permanent_tables(service: Service) -> set[str]:
    """Return the tables that have a row for each key at all times."""
    steps = (step for item in service.operations.values() for step in iter_steps(item.steps))
    deleted = {step.table for step in steps if isinstance(step, Delete)}
    return {
        name
        for name, table in service.tables.items()
        if table.initial == "present" and table.retention is None and name not in deleted
    }


def _get_member(owner: Term, member: str) -> Term:
    sources = frozenset(Source(source.owner, member) for source in owner.sources)
    return combine_terms(member, [owner])._replace(sources=sources)
