"""Finds inputs that always fail and early inputs, for `semantics.properties.first_attempts`."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.steps import Write
from retrycheck.schema.traces import Scenario, Semantics, Trace
from retrycheck.semantics.bounds.input_lists import InputList, list_input_lists
from retrycheck.semantics.bounds.relaxation import admit_later_rows
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.semantics.execution.environment import resolve_environment
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.properties.early_inputs import (
    AwaitedTable,
    find_order_condition,
    map_awaited_tables,
)
from retrycheck.semantics.properties.failing_inputs import ProbeLimitError, create_return_probe
from retrycheck.semantics.properties.findings import build_masks
from retrycheck.semantics.properties.first_attempts import (
    run_first_attempt,
)
from retrycheck.slices.features import list_missing_features, parse_features
from retrycheck.slices.searches import ExplorationSummary, ScenarioSearch
from retrycheck.slices.slices import Slice
from retrycheck.solver.activities import Activity
from retrycheck.solver.attempts import Attempt, ExecutionEncoding
from retrycheck.solver.choices import Chooser, FreeChooser
from retrycheck.solver.concretization import (
    Concretizer,
    list_scenario_terms,
    prepare_concretization,
)
from retrycheck.solver.features import SOLVER_FEATURES
from retrycheck.solver.mixed_values import search_mixed_values
from retrycheck.solver.problems import Problem
from retrycheck.solver.scenarios import FixedScenario, FreeScenario, ScenarioTerms
from retrycheck.solver.serial_runs import list_work
from retrycheck.solver.timelines import wrap_event
from retrycheck.symbolic.budgets import Budget
from retrycheck.symbolic.errors import UndecidedError
from retrycheck.symbolic.records import EXISTENCE, Site, Statement
from retrycheck.symbolic.smt.solver import LazySolver
from retrycheck.symbolic.terms import FALSE, Term, convert_bool
from retrycheck.symbolic.values import Formulas, SymbolicValue

# Only the first attempts of two inputs of the scenario run, so no input arises, and no poller runs.
_EARLY_INPUT_FEATURES = SOLVER_FEATURES | parse_features(
    "Operation.poll Poll Poll.where Poll.abandoned Slice.continuations"
)


def find_first_attempt_violation(slice_: Slice, semantics: Semantics) -> ExplorationSummary:
    """Return a trace of an open finding of a kind that no search looks for, a limit, or neither.

    A solver is loaded only if the steps of `slice_` do not exclude all of these kinds.
    """
    if slice_.goal.property != "recoverability" or slice_.goal.repeat_step is not None:
        return ExplorationSummary()
    search = ScenarioSearch(slice_, semantics, use_reductions=False)
    budget = Budget(search.limits.solver_resource_count)
    try:
        trace = (
            _find_failing_input(search, budget)
            or next((t for t in _iter_early_inputs(search, budget) if _can_start(search, t)), None)
            or search_mixed_values(search, budget)
        )
    except (UndecidedError, ProbeLimitError) as error:
        return ExplorationSummary(limit=str(error))
    return ExplorationSummary(violation=trace)


def _can_start(search: ScenarioSearch, trace: Trace) -> bool:
    """On an ordered topic, the later input starts only after the earlier one has started."""
    interpreter = Interpreter(search.slice, search.semantics, trace.scenario)
    return trace.actions[0] in interpreter.iter_actions(interpreter.get_initial_state())


def may_have_early_input(slice_: Slice, ignored_steps: frozenset[int]) -> bool:
    """Also count an input that can overtake only a started one, and so has no counterexample.

    An input does not handle being early by executing one of `ignored_steps` only then.
    """
    search = ScenarioSearch(slice_, "may", use_reductions=False)
    budget = Budget(search.limits.solver_resource_count)
    try:
        return any(_iter_early_inputs(search, budget, ignored_steps, prefers_declared_rows=False))
    except UndecidedError:
        return True


def may_have_failing_input(slice_: Slice) -> bool:
    """Tell whether an input of `slice_` may fail on every attempt."""
    search = ScenarioSearch(slice_, "may", use_reductions=False)
    try:
        return (
            _find_failing_scenario(slice_, Budget(search.limits.solver_resource_count)) is not None
        )
    except (UndecidedError, ProbeLimitError):
        return True


def _find_failing_input(search: ScenarioSearch, budget: Budget) -> Trace | None:
    sample = _find_failing_scenario(search.slice, budget)
    return None if sample is None else _build_trace(search, sample, 0, returns=False)


def _find_failing_scenario(slice_: Slice, budget: Budget) -> Scenario | None:
    if slice_.operation.poll is not None or build_masks(slice_).is_closed("always-fails"):
        return None
    if (probe := create_return_probe(slice_)) is None:
        return None
    inputs = InputList((slice_.operation.name,), (0,))
    domain = SliceDomains(slice_, "must").create_scenario_domain(inputs)
    scenario = FreeScenario(Problem(ScenarioSearch(probe, "must", use_reductions=False), domain))
    (attempt,), is_feasible = _run_in_order(scenario, {0: FreeChooser(scenario.terms)})
    solver = LazySolver(scenario.terms, budget)
    solver.require(*scenario.constraints, is_feasible, attempt.run.is_failed)
    return _find_scenario(solver, scenario)


def _iter_early_inputs(
    search: ScenarioSearch,
    budget: Budget,
    ignored_steps: frozenset[int] = frozenset(),
    prefers_declared_rows: bool = True,
) -> Iterator[Trace]:
    slice_ = search.slice
    if not resolve_environment(slice_, search.semantics).has_early_inputs:
        return
    closed = build_masks(slice_).closed_targets["early-input"]
    tables = {
        other.name: {n: t for n, t in map_awaited_tables(slice_, other).items() if n not in closed}
        for other in (slice_.operation, *slice_.peers)
    }
    if not any(tables.values()):
        return
    if missing := list_missing_features(slice_, _EARLY_INPUT_FEATURES):
        raise UndecidedError(
            f"early inputs are not searched with {', '.join(missing)}; if an input cannot overtake "
            "that of a peer, declare `early_inputs: excluded`"
        )

    def find_sample(variant: Slice, inputs: InputList, own: int) -> Scenario | None:
        if not (awaited := tables[inputs.operations[1 - own]]):
            return None
        domain = SliceDomains(variant, search.semantics).create_scenario_domain(inputs)
        with closing(Problem(replace(search, slice=variant), domain)) as problem:
            return _find_early_scenario(problem, own, awaited, budget, ignored_steps)

    later = admit_later_rows(slice_) if search.semantics == "may" else slice_
    later_traces = []
    for inputs in (
        input_list for input_list in list_input_lists(slice_) if len(input_list.operations) == 2
    ):
        own = int(inputs.operations[1] == slice_.operation.name)
        # The later rows include the declared ones, so most lists need only their formula.
        if (sample := find_sample(later, inputs, own)) is None:
            continue
        trace = _build_trace(search, sample, own, returns=True)
        if later.tables != slice_.tables and (trace is None or prefers_declared_rows):
            later_traces.append(trace)
            sample = find_sample(slice_, inputs, own)
            trace = None if sample is None else _build_trace(search, sample, own, returns=True)
        yield from filter(None, [trace])
    yield from filter(None, later_traces)


class _Loss(NamedTuple):
    """What an early input omits if `condition` holds, unless it executes a `handling_steps`.

    So does any other step that only the early input executes, apart from `ignored_steps`.
    """

    condition: Term
    handling_steps: frozenset[int]
    ignored_steps: frozenset[int] = frozenset()


class _BothOrders:
    """The input `own` alone, as `first`, and with the same choices after `other`, as `second`."""

    def __init__(self, scenario: ScenarioTerms, own: int, choosers: Sequence[Chooser] = ()) -> None:
        self._terms = terms = scenario.terms
        for_own, for_other = choosers or (_RepeatingChooser(terms), _RepeatingChooser(terms))
        (self.first,), is_feasible = _run_in_order(scenario, {own: for_own})
        self.returns_first = terms.conjoin(is_feasible, self.first.run.is_returned)
        activities, is_feasible = _run_in_order(scenario, {1 - own: for_other, own: for_own})
        self.other, self.second = activities
        self.returns_second = terms.conjoin(is_feasible, *(a.run.is_returned for a in activities))

    def is_handled(self, loss: _Loss) -> Term:
        """A step that only `first` executes handles the input too, as by parking it."""
        terms, run = self._terms, self.first.run
        cases = [each.condition for each in run.returns if each.step.index in loss.handling_steps]
        for effect in self.first.effects:
            repeats = (
                each.is_executed
                for each in self.second.effects
                if each.step.index == effect.step.index
            )
            is_handling = convert_bool(effect.step.index in loss.handling_steps)
            is_ignored = convert_bool(effect.step.index in loss.ignored_steps)
            is_exclusive = terms.conjoin(self.returns_second, -terms.disjoin(is_ignored, *repeats))
            cases.append(
                terms.conjoin(effect.is_executed, terms.disjoin(is_handling, is_exclusive))
            )
        return terms.conjoin(self.returns_first, terms.disjoin(*cases))


def _find_early_scenario(
    problem: Problem,
    own: int,
    tables: Mapping[str, AwaitedTable],
    budget: Budget,
    ignored_steps: frozenset[int],
) -> Scenario | None:
    """Each candidate that some first attempt handles adds the choices of that attempt as a case."""
    scenario = FreeScenario(problem)
    terms, runs = scenario.terms, _BothOrders(scenario, own)
    losses = [
        each._replace(ignored_steps=ignored_steps)
        for each in _iter_losses(runs.second, tables)
        if each.condition != FALSE
    ]
    conditions = [terms.conjoin(each.condition, -runs.is_handled(each)) for each in losses]
    solver = LazySolver(terms, budget)
    solver.require(runs.returns_first, runs.returns_second, terms.disjoin(*conditions))
    solver.require(-_are_inputs_ordered(problem, scenario), *scenario.constraints)
    if problem.slice.goal.level == "atomic":
        solver.require(terms.disjoin(*[output.is_work for output in list_work(runs.first)]))
    while losses and (sample := _find_scenario(solver, scenario)) is not None:
        assignment = solver.get_assignment(conditions)
        loss = next(
            each for each, c in zip(losses, conditions, strict=True) if assignment.is_true(c)
        )
        if (choices := _find_handling_choices(problem, sample, own, loss, budget)) is None:
            return sample
        fixed = _BothOrders(scenario, own, [_FixedChooser(terms, choice) for choice in choices])
        conditions = [
            terms.conjoin(condition, -fixed.is_handled(each))
            for each, condition in zip(losses, conditions, strict=True)
        ]
        solver.require(terms.disjoin(*conditions))
    return None


def _are_inputs_ordered(problem: Problem, scenario: FreeScenario) -> Term:
    terms, (first, second) = scenario.terms, problem.domain.inputs.operations
    pairs = find_order_condition(problem.slice, problem.semantics) if first == second else None
    if pairs is None:
        return FALSE
    return terms.conjoin(
        *(terms.equate_values(scenario.fields[0][a], scenario.fields[1][b]) for a, b in pairs)
    )


def _find_handling_choices(
    problem: Problem, sample: Scenario, own: int, loss: _Loss, budget: Budget
) -> list[dict[Site, object]] | None:
    scenario = FixedScenario(problem, sample)
    runs = _BothOrders(scenario, own)
    solver = LazySolver(scenario.terms, budget)
    solver.require(runs.is_handled(loss), *scenario.list_rank_constraints())
    if not solver.is_satisfiable():
        return None
    attempts = (runs.first.attempt, runs.other.attempt)
    assignment = solver.get_assignment([c.term for a in attempts for c in a.choices.values()])
    return [
        {
            site: assignment.get_scalar(choice.term)
            if choice.outcomes
            else assignment.is_true(choice.term)
            for site, choice in attempt.choices.items()
        }
        for attempt in attempts
    ]


class _RepeatingChooser(FreeChooser):
    """Makes one free choice at each site for all attempts, none of which crashes."""

    def __init__(self, terms: Formulas) -> None:
        super().__init__(terms)
        self._choices: dict[tuple[Site, tuple[str, ...]], Term] = {}

    def choose(self, site: Site, outcomes: Sequence[str]) -> Term:
        if (key := (site, tuple(outcomes))) not in self._choices:
            self._choices[key] = super().choose(site, outcomes)
        return self._choices[key]

    def survive(self, site: Site, is_up: Term) -> Term:
        return is_up


class _FixedChooser:
    is_fixed = True

    def __init__(self, terms: Formulas, choices: Mapping[Site, object]) -> None:
        self._terms = terms
        self._choices = choices

    def choose(self, site: Site, outcomes: Sequence[str]) -> Term:
        if not outcomes:
            return convert_bool(self._choices.get(site) is True)
        return self._terms.create_literal_term(str(self._choices.get(site, outcomes[0])))

    def survive(self, site: Site, is_up: Term) -> Term:
        return is_up


def _run_in_order(
    scenario: ScenarioTerms, choosers: Mapping[int, Chooser]
) -> tuple[list[Activity], Term]:
    """Return one attempt of each input, in a separate encoding, and whether they can all run."""
    encoding = ExecutionEncoding(scenario)
    for phase, (index, chooser) in enumerate(choosers.items()):
        Attempt(
            encoding,
            index,
            "baseline",
            encoding.add_timeline(index, -FALSE, phase=phase, is_alone=True),
            chooser,
        )
    scenario.name_rows([attempt.run for attempt in encoding.attempts])
    is_feasible = scenario.terms.conjoin(
        *encoding.constraints, *encoding.database.list_wait_constraints()
    )
    return list(map(Activity, encoding.attempts)), is_feasible


def _iter_losses(activity: Activity, tables: Mapping[str, AwaitedTable]) -> Iterator[_Loss]:
    terms = activity.run.terms
    for name, table in tables.items():
        effects = (
            e for e in activity.effects if isinstance(e.step, Write) and e.step.table == name
        )
        has_work = terms.disjoin(*(effect.is_work for effect in effects))
        for write in (statement for statement in activity.writes if statement.step.table == name):
            is_lost = terms.conjoin(has_work, write.has_key, _continues_row(activity, write, table))
            yield _Loss(is_lost, table.handling_steps)
        consumed = table.tested_columns | {
            column: set[int]() for column in table.consumable_columns
        }
        enables_write, enables_send = (
            terms.disjoin(*_iter_enabling_changes(activity, name, awaited_table))
            for awaited_table in (table, table._replace(tested_columns=consumed))
        )
        for effect in activity.effects:
            is_enabled = enables_write if isinstance(effect.step, Write) else enables_send
            is_lost = terms.conjoin(is_enabled, effect.is_work)
            yield _Loss(is_lost, table.handling_steps | {effect.step.index})


def _iter_enabling_changes(activity: Activity, name: str, table: AwaitedTable) -> Iterator[Term]:
    """Yield whether the attempt before `activity` made a change that can enable work."""
    terms = activity.run.terms
    for statement in activity.attempt.encoding.attempts[0].run.statements:
        if not isinstance(statement.step, Write) or statement.step.table != name:
            continue
        existed, exists, _ = map(terms.is_true, _read_versions(activity, statement, EXISTENCE))
        if table.enables_work:
            yield terms.conjoin(statement.has_key, -existed, exists)
        if table.has_delete:
            yield terms.conjoin(statement.has_key, existed, -exists)
        for column, steps in table.tested_columns.items():
            initial, before, _ = _read_versions(activity, statement, column)
            writes = (
                effect.is_executed for effect in activity.effects if effect.step.index in steps
            )
            is_changed = -terms.disjoin(terms.equate_values(initial, before), *writes)
            yield terms.conjoin(statement.has_key, existed, exists, is_changed)


def _read_versions(
    activity: Activity, statement: Statement, column: str
) -> tuple[SymbolicValue, ...]:
    """Return `column` of the row of `statement` initially, before `activity`, and after it."""
    encoding, run, table = activity.attempt.encoding, activity.run, statement.step.table
    return (
        encoding.scenario.get_initial_cell(table, statement.key, column),
        encoding.database.read_cell(table, statement.key, column, wrap_event(run.start)),
        encoding.database.read_cell(table, statement.key, column, wrap_event(run.end)),
    )


def _continues_row(activity: Activity, statement: Statement, awaited: AwaitedTable) -> Term:
    """Return whether the attempt changes an inserted row, or moves a status to a third value."""
    encoding, run, table = activity.attempt.encoding, activity.run, statement.step.table
    terms, slice_ = run.terms, encoding.problem.slice
    cells = {
        column: _read_versions(activity, statement, column)
        for column in (EXISTENCE, *slice_.tables[table].columns)
    }
    existed, exists, remains = map(terms.is_true, cells[EXISTENCE])
    is_changed = terms.disjoin(*(-terms.equate_values(old, new) for _, old, new in cells.values()))
    third_values = (
        -terms.disjoin(
            terms.equate_values(a, b), terms.equate_values(b, c), terms.equate_values(a, c)
        )
        for a, b, c in map(cells.__getitem__, awaited.status_columns)
    )
    moves_status = terms.conjoin(existed, remains, terms.disjoin(*third_values))
    return terms.conjoin(exists, terms.disjoin(terms.conjoin(-existed, is_changed), moves_status))


def _find_scenario(solver: LazySolver, scenario: FreeScenario) -> Scenario | None:
    if not solver.is_satisfiable():
        return None
    prepare_concretization(solver, scenario)
    assignment = solver.get_assignment(list_scenario_terms(scenario))
    return Concretizer(scenario, assignment).build_scenario()


def _build_trace(
    search: ScenarioSearch, scenario: Scenario, own: int, returns: bool
) -> Trace | None:
    path = run_first_attempt(Interpreter(search.slice, search.semantics, scenario), own, returns)
    return None if path is None else Trace(scenario, path)
