"""Several runs of one scenario, in each of which attempts follow each other without overlap."""

from collections.abc import Container, Sequence
from contextlib import closing
from typing import NamedTuple

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.model.steps import Call, Insert, Publish, Step, Write, get_step_target
from retrycheck.model.targets import get_qualified_target
from retrycheck.semantics.bounds.input_lists import InputList
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.semantics.execution.flatten import OUTCOME_MEMBER
from retrycheck.slices.searches import ScenarioSearch
from retrycheck.slices.slices import Slice
from retrycheck.solver.activities import Activity, is_read_only, is_write_committed
from retrycheck.solver.attempts import Attempt, ExecutionEncoding
from retrycheck.solver.choices import FreeChooser, Mode
from retrycheck.solver.problems import Problem
from retrycheck.solver.scenarios import FreeScenario
from retrycheck.symbolic.budgets import Budget
from retrycheck.symbolic.records import EXISTENCE, Moment, Site, Statement
from retrycheck.symbolic.smt.solver import LazySolver
from retrycheck.symbolic.statements import is_row_changed
from retrycheck.symbolic.terms import FALSE, TRUE, Term
from retrycheck.symbolic.values import NULL, Formulas, Key, NamedValues, SymbolicValue, find_part

_FAULT_KINDS = (
    "is_transient", "is_lost", "is_reply_lost", "is_resent", "raises_before", "raises_after",
)  # fmt: skip


class Output(NamedTuple):
    """What a write, publish or call stores or sends. `key` is empty unless it names a row or call.

    Bookkeeping steps have outputs too. `is_work` does not regard that mark.
    """

    step: Write | Publish | Call
    is_executed: Term
    is_work: Term
    key: Key
    values: NamedValues


class _SharedChooser(FreeChooser):
    """Makes the same choices in each attempt of one input. Only one that `can_crash` has faults."""

    def __init__(self, terms: Formulas) -> None:
        super().__init__(terms)
        self._choices: dict[Site, Term] = {}
        self.can_crash = False

    def choose(self, site: Site, outcomes: Sequence[str]) -> Term:
        if site.kind in _FAULT_KINDS:
            return super().choose(site, outcomes) if self.can_crash else FALSE
        if site.kind in (OUTCOME_MEMBER, "is_listed"):  # A resend has the choices of its call.
            site = site._replace(round=0)
        if site not in self._choices:
            self._choices[site] = super().choose(site, outcomes)
        return self._choices[site]

    def survive(self, site: Site, is_up: Term) -> Term:
        return super().survive(site, is_up) if self.can_crash else is_up


class _LaggingAttempt(Attempt):
    def read_cell(self, statement: Statement, column: str, moment: Moment) -> SymbolicValue:
        if getattr(statement.step, "lagging", False):
            return self.encoding.scenario.get_initial_cell(
                statement.step.table, statement.key, column
            )
        return super().read_cell(statement, column, moment)


class SerialRuns:
    """All runs agree in their fields, initial rows, outcomes, results and values of `expired()`."""

    def __init__(self, slice_: Slice, inputs: InputList) -> None:
        search = ScenarioSearch(slice_, "may", use_reductions=False)
        domain = SliceDomains(slice_, "may").create_scenario_domain(inputs)
        self.scenario = FreeScenario(Problem(search, domain))
        self.terms = self.scenario.terms
        self._choosers = [_SharedChooser(self.terms) for _ in inputs.operations]
        self._encodings: list[ExecutionEncoding] = []
        self._cases: dict[str, Term] = {}
        self._solver = LazySolver(self.terms, Budget(search.limits.solver_resource_count))

    def add_run(
        self,
        input_indexes: Sequence[int],
        crash_index: int = -1,
        fault_index: int = -1,
        lag_index: int = -1,
        faulty_count: int = 0,
    ) -> list[Activity]:
        """Return one attempt for each of `input_indexes`.

        The one at `crash_index` can crash, or fail after a fault of a call that does work. That at
        `fault_index` can also continue after such a fault. The `lagging` reads of the one at
        `lag_index` return the initial rows. The first `faulty_count` attempts can meet and handle
        every fault, also a resend and an error of the database.
        """
        encoding, terms = ExecutionEncoding(self.scenario), self.terms
        for phase, index in enumerate(input_indexes):
            is_faulty = phase < faulty_count
            self._choosers[index].can_crash = is_faulty or phase in (crash_index, fault_index)
            timeline = encoding.add_timeline(index, TRUE, phase=phase, is_alone=True)
            attempt_type = _LaggingAttempt if phase == lag_index else Attempt
            mode: Mode = "faulty" if is_faulty else "baseline"
            run = attempt_type(encoding, index, mode, timeline, self._choosers[index]).run
            for send in () if is_faulty or phase == fault_index else run.sends:
                has_fault = terms.disjoin(send.is_timed_out, send.is_transient)
                encoding.exclude(send.event.condition, has_fault, -run.is_failed)
        self._encodings.append(encoding)
        return list(map(Activity, encoding.attempts))

    def add_case(self, reason: str, *conditions: Term) -> None:
        earlier = self._cases.get(reason, FALSE)
        self._cases[reason] = self.terms.disjoin(earlier, self.terms.conjoin(*conditions))

    def find_case(self, *premises: Term) -> str | None:
        """Return the reason of a case that can hold with `premises`. Call it once, at the end."""
        with closing(self.scenario.problem):
            return self._solve_cases(premises)

    def _solve_cases(self, premises: Sequence[Term]) -> str | None:
        cases = self._cases
        if (is_violated := self.terms.disjoin(*cases.values())) == FALSE:
            return None
        self.scenario.name_rows(
            [attempt.run for encoding in self._encodings for attempt in encoding.attempts]
        )
        for encoding in self._encodings:
            self._solver.require(*encoding.constraints, *encoding.database.list_wait_constraints())
        self._solver.require(*self.scenario.constraints, *premises, is_violated)
        if not self._solver.is_satisfiable():
            return None
        assignment = self._solver.get_assignment(list(cases.values()))
        return next(name for name, case in cases.items() if assignment.is_true(case))

    def is_generated(self, value: SymbolicValue) -> Term:
        part = find_part(value, "Fresh")
        return FALSE if part is None else part.guard

    def equate_values(self, first: SymbolicValue, second: SymbolicValue) -> Term:
        """Each run generates values of its own, so any two generated values count as equal."""
        are_generated = self.terms.conjoin(self.is_generated(first), self.is_generated(second))
        return self.terms.disjoin(self.terms.equate_values(first, second), are_generated)

    def equate_outputs(self, first: Output, second: Output) -> Term:
        """Return whether `second` can stand for `first`. A write needs each of its columns."""
        if get_qualified_target(first.step) != get_qualified_target(second.step):
            return FALSE
        has_columns = (
            not isinstance(first.step, Write) or first.values.keys() <= second.values.keys()
        )
        if len(first.key) != len(second.key) or not has_columns:
            return FALSE
        are_equal = map(self.equate_values, first.key, second.key)
        return self.terms.conjoin(*are_equal, self.equate_common_values(first, second))

    def equate_common_values(self, first: Output, second: Output) -> Term:
        pairs = ((v, second.values[n]) for n, v in first.values.items() if n in second.values)
        return self.terms.conjoin(*[self.equate_values(*pair) for pair in pairs])


def list_outputs(activity: Activity) -> list[Output]:
    run, encoding = activity.run, activity.attempt.encoding
    outputs = list(map(_create_row_output, activity.writes))
    for publish in run.publishes:
        is_new = run.terms.conjoin(publish.is_sent, -encoding.is_repeated(publish))
        outputs.append(Output(publish.step, publish.is_sent, is_new, (), publish.values))
    for send in (each for each in run.sends if not is_read_only(each)):
        is_failure = encoding.providers.is_failure(send, encoding.providers.records[send].outcome)
        is_work = run.terms.conjoin(send.is_applied, -is_failure)
        key = () if send.step.calls_operation else send.key
        is_executed = (
            send.is_applied if send.provider.idempotency == "by_key" else send.is_delivered
        )
        outputs.append(Output(send.step, is_executed, is_work, key, send.values))
    return outputs


def list_work(*activities: Activity) -> list[Output]:
    return [
        output for one in activities for output in list_outputs(one) if not output.step.bookkeeping
    ]


def list_reactions(activity: Activity, mark: Step) -> list[Output]:
    """Return the work that the target of `mark` decides. Other work says nothing about the mark."""
    flow, target = get_data_flow(activity.run.operation), get_step_target(mark)
    return [
        work
        for work in list_work(activity)
        if target in map(get_step_target, (work.step, *flow.list_dependencies(work.step)))
    ]


def describe_ensured_row(step: Step) -> str:
    """Return the advice for an insert whose row another input may have inserted on purpose."""
    if not isinstance(step, Insert) or step.on_conflict != "ignore":
        return ""
    return " If the insert only ensures that the row exists, mark it `bookkeeping`."


def has_finished(activity: Activity, can_reject: bool = False) -> Term:
    """Return whether the attempt returns without `abandoned`, and rejects only if it can."""
    returns = (
        each
        for each in activity.run.returns
        if not each.step.abandoned and (can_reject or not each.step.rejected)
    )
    return activity.run.terms.disjoin(*[each.condition for each in returns])


def is_work_missing(runs: SerialRuns, work: Output, outputs: list[Output]) -> Term:
    """Return whether `work` is done, and none of `outputs` stands for it."""
    terms = runs.terms
    matches = [
        terms.conjoin(output.is_executed, runs.equate_outputs(work, output)) for output in outputs
    ]
    return terms.conjoin(work.is_work, -terms.disjoin(*matches))


def has_work_on(runs: SerialRuns, work: Output, outputs: list[Output]) -> Term:
    target = get_qualified_target(work.step)
    return runs.terms.disjoin(
        *[output.is_executed for output in outputs if get_qualified_target(output.step) == target]
    )


def is_sent(
    runs: SerialRuns, sender: Activity, receiver: Activity, forwarded_topics: Container[str] = ()
) -> Term:
    """Return whether `sender` sends the input of `receiver`, with a new string if generated.

    A message on one of `forwarded_topics` stands for that input too.
    """
    terms, operation = runs.terms, receiver.run.operation
    fields, known = (runs.scenario.fields[activity.input_index] for activity in (receiver, sender))

    def has_fields(values: NamedValues) -> Term:
        conditions = []
        for name in sorted(fields.keys() & values.keys()):
            is_known = [terms.equate_values(fields[name], value) for value in known.values()]
            is_new = terms.conjoin(runs.is_generated(values[name]), -terms.disjoin(*is_known))
            conditions.append(
                terms.disjoin(terms.equate_values(fields[name], values[name]), is_new)
            )
        return terms.conjoin(*conditions)

    return terms.disjoin(
        *[
            terms.conjoin(output.is_executed, has_fields(output.values))
            for output in list_outputs(sender)
            if (isinstance(output.step, Publish) and output.step.topic == operation.topic)
            or (isinstance(output.step, Publish) and output.step.topic in forwarded_topics)
            or (isinstance(output.step, Call) and output.step.target == operation.name)
        ]
    )


def _create_row_output(write: Statement) -> Output:
    """A column that an upsert leaves as it is counts as `null`."""
    assert isinstance(write.step, Write)
    terms, is_executed = write.event.run.terms, is_write_committed(write)
    values = {n: terms.select_value(c, value, NULL) for n, (c, value) in write.cells.items()}
    values.setdefault(EXISTENCE, terms.create_literal(True))
    is_work = terms.conjoin(is_executed, is_row_changed(write))
    return Output(write.step, is_executed, is_work, write.key, values)
