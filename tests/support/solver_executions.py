"""Asks whether the solver's formula has a solution with the outcome of an interpreter's execution.

A constraint that excludes real executions makes queries unsatisfiable, and so proofs false. This
finds such a constraint also where no property is violated.
"""

from collections import Counter

from retrycheck.semantics.bounds.input_lists import list_input_lists
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.semantics.execution.actions import START_KINDS
from retrycheck.semantics.execution.notes import ReturnNote, StatementNote
from retrycheck.semantics.execution.state import FAILURE_LIMIT
from retrycheck.semantics.execution.values import Generated, Truth
from retrycheck.slices.searches import ScenarioSearch
from retrycheck.solver.executions import Executions
from retrycheck.solver.problems import Problem
from retrycheck.solver.queries import Queries
from retrycheck.solver.scenarios import FixedScenario
from retrycheck.solver.timelines import wrap_event
from retrycheck.solver.totals import build_total, compare_counts
from retrycheck.symbolic.budgets import Budget
from retrycheck.symbolic.records import EXISTENCE
from retrycheck.symbolic.terms import FALSE, TRUE
from retrycheck.symbolic.values import find_part


class ExecutionFormula:
    def __init__(self, slice_, semantics, list_index, scenario):
        inputs = list_input_lists(slice_)[list_index]
        domain = SliceDomains(slice_, semantics).create_scenario_domain(inputs)
        self._problem = problem = Problem(ScenarioSearch(slice_, semantics, False), domain)
        count, bounds = len(problem.inputs), slice_.bounds
        self._executions = executions = Executions(
            problem,
            [1 + bounds.retries + bounds.redeliveries] * count,
            [FAILURE_LIMIT * count * problem.checks.has_recovery] * count,
        )
        self._terms = executions.terms
        self._solver = Queries(executions, Budget(10**9)).solver
        self._constants = _SharedScenario(executions, scenario)
        self._attempts = {}

    def has_solution(self, transitions):
        """`transitions` end in a state without actions."""
        state = transitions[-1].state
        conditions = [*self._match_attempts(transitions), *self._match_total(state)]
        for row_id, _ in state.rows:
            row = transitions[-1].context.get_committed_row(state, row_id)
            conditions += self._match_row(row_id, row)
        for index, delivery in enumerate(state.deliveries):
            is_settled = self._executions.is_settled(index, self._executions.final)
            conditions.append(is_settled if delivery.is_settled else -is_settled)
        conditions.append(-self._executions.scenario.other_rows.is_concrete)
        return self._solver.is_satisfiable(*conditions, *self._constants.list_constraints())

    def _match_attempts(self, transitions):
        """Yield that each attempt starts, has the same matched writes, and returns the same."""
        executions, terms, counts, runs = self._executions, self._terms, Counter(), {}
        matches, returns = {}, {}
        for transition in transitions:
            action, has_stopped = transition.action, transition.state.have_faults_stopped
            if action.kind in START_KINDS:
                groups = executions.recovering if has_stopped else executions.faulty
                position = counts[action.input_index, has_stopped]
                runs[transition.slot] = groups[action.input_index][position].run
                matches[runs[transition.slot]] = {}
                counts[action.input_index, has_stopped] += 1
            for note in transition.notes:
                if isinstance(note, StatementNote):
                    matches[runs[transition.slot]][note.step.index] = note
                elif isinstance(note, ReturnNote):
                    returns[runs[transition.slot]] = note
        for run in (each.run for each in executions.activities):
            yield run.is_started if run in matches else -run.is_started
            if run not in returns:
                yield -run.is_returned
                continue
            result = next((r for r in run.returns if r.step.index == returns[run].step.index), None)
            yield FALSE if result is None else result.condition
            for name, value in returns[run].values if result else ():
                yield self._match_value(result.values[name], value)
            for statement in run.statements:
                note = matches[run].get(statement.step.index)
                is_match = terms.conjoin(statement.is_done, statement.is_match)
                yield is_match if note and note.is_match else -is_match

    def _match_total(self, state):
        executions, terms, problem = self._executions, self._terms, self._problem
        if not problem.checks.compares_totals:
            return
        monitored = problem.monitored if problem.is_recoverability else ()
        rejections = {index: executions.is_rejected(index) for index in monitored}
        total = build_total(executions.scenario, executions.counted, rejections)
        expected = Counter(entry.label for entry in state.history.total)
        for label in {*total, *expected}:
            counts = total.get(label, {}), {None: dict.fromkeys(range(expected[label]), TRUE)}
            yield terms.conjoin(
                compare_counts(terms, *counts), compare_counts(terms, *counts[::-1])
            )

    def _match_row(self, row_id, row):
        if any(isinstance(each, Generated) for each in row_id.key):
            return
        key, executions = tuple(map(self._convert_datum, row_id.key)), self._executions
        columns = (EXISTENCE, *self._problem.slice.tables[row_id.table].columns)
        values = (Truth.FALSE,) if row is None else (Truth.TRUE, *row)
        for column, value in zip(columns, values, strict=False):
            cell = executions.database.read_cell(
                row_id.table, key, column, wrap_event(executions.final)
            )
            yield self._match_value(cell, value)

    def _match_value(self, symbolic, datum):
        if isinstance(datum, Generated):
            return part.guard if (part := find_part(symbolic, "Fresh")) else FALSE
        return self._terms.equate_values(symbolic, self._convert_datum(datum))

    def _convert_datum(self, datum):
        sample = datum is Truth.TRUE if isinstance(datum, Truth) else datum
        return self._constants.convert_sample(sample)


class _SharedScenario(FixedScenario):
    """The constants of a scenario, among the terms of `executions`."""

    def __init__(self, executions, scenario):
        super().__init__(executions.problem, scenario, executions.terms)
        self._free = executions.scenario

    def list_constraints(self):
        """Return that the variables of the formula have the values of the scenario."""
        terms, free = self.terms, self._free
        constraints = [
            terms.equate_values(value, constants[name])
            for fields, constants in zip(free.fields, self.fields, strict=True)
            for name, value in fields.items()
        ]
        for call, members in self.results.items():
            constraints.append(terms.equate_named(free.results[call], members))
        for table, rows in list(free.rows.items()):
            for key in list(rows):
                exists = terms.is_true(self.get_initial_cell(table, key, EXISTENCE))
                for column in (EXISTENCE, *self.problem.slice.tables[table].columns):
                    cells = (each.get_initial_cell(table, key, column) for each in (free, self))
                    is_equal = terms.equate_values(*cells)
                    constraints.append(terms.imply(exists if column else TRUE, is_equal))
        return [terms.conjoin(*constraints, *self.list_rank_constraints())]
