"""Finds inputs that always fail and early inputs, for `semantics.properties.first_attempts`."""

from collections.abc import Iterator, Mapping, Sequence

from retrycheck.model.steps import Write
from retrycheck.plan.features import list_missing_features, parse_features
from retrycheck.plan.searches import ExplorationSummary, ScenarioSearch
from retrycheck.plan.slices import Slice
from retrycheck.schema.traces import Scenario, Semantics, Trace
from retrycheck.semantics.bounds.input_lists import InputList, list_input_lists
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.semantics.execution.environment import resolve_environment
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.properties.failing_inputs import create_return_probe
from retrycheck.semantics.properties.findings import build_masks
from retrycheck.semantics.properties.first_attempts import (
    list_awaited_tables,
    list_status_columns,
    run_first_attempt,
)
from retrycheck.solver.activities import Activity
from retrycheck.solver.attempts import Attempt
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
from retrycheck.solver.timelines import wrap_event
from retrycheck.solver.worlds import World
from retrycheck.symbolic.budgets import Budget
from retrycheck.symbolic.errors import UndecidedError
from retrycheck.symbolic.records import EXISTENCE, Site, Statement
from retrycheck.symbolic.smt.solver import LazySolver
from retrycheck.symbolic.terms import FALSE, Term, convert_bool
from retrycheck.symbolic.values import Formulas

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
            or next(_iter_early_inputs(search, budget), None)
            or search_mixed_values(search, budget)
        )
    except UndecidedError as error:
        return ExplorationSummary(limit=str(error))
    return ExplorationSummary(violation=trace)


def _find_failing_input(search: ScenarioSearch, budget: Budget) -> Trace | None:
    slice_ = search.slice
    if slice_.operation.poll is not None or build_masks(slice_).is_closed("always-fails"):
        return None
    if (probe := create_return_probe(slice_)) is None:
        return None
    inputs = InputList((slice_.operation.name,), (0,))
    domain = SliceDomains(slice_, "must").create_scenario_domain(inputs)
    scenario = FreeScenario(Problem(ScenarioSearch(probe, "must", use_reductions=False), domain))
    (attempt,), is_feasible = _run_in_order(scenario, [0], FreeChooser(scenario.terms))
    solver = LazySolver(scenario.terms, budget)
    solver.require(*scenario.constraints, is_feasible, attempt.run.is_failed)
    sample = _find_scenario(solver, scenario)
    return None if sample is None else _build_trace(search, sample, 0, returns=False)


def _iter_early_inputs(search: ScenarioSearch, budget: Budget) -> Iterator[Trace]:
    slice_ = search.slice
    if not resolve_environment(slice_, search.semantics).has_early_inputs:
        return
    closed = build_masks(slice_).closed_targets["early-input"]
    tables = {p.name: set(list_awaited_tables(slice_, p)) - closed for p in slice_.peers}
    if not any(tables.values()):
        return
    if missing := list_missing_features(slice_, _EARLY_INPUT_FEATURES):
        raise UndecidedError(
            f"early inputs are not searched with {', '.join(missing)}; if an input cannot overtake "
            "that of a peer, declare `early_inputs: excluded`"
        )
    domains = SliceDomains(slice_, search.semantics)
    for inputs in list_input_lists(slice_):
        names = inputs.operations
        if len(names) == 2 and names.count(slice_.operation.name) == 1:
            own = names.index(slice_.operation.name)
            if awaited := tables[names[1 - own]]:
                problem = Problem(search, domains.create_scenario_domain(inputs))
                if (sample := _find_early_scenario(problem, own, awaited, budget)) is not None:
                    yield from filter(None, [_build_trace(search, sample, own, returns=True)])


def _find_early_scenario(
    problem: Problem, own: int, tables: set[str], budget: Budget
) -> Scenario | None:
    """Each candidate that some first attempt handles adds the choices of that attempt as a case."""
    scenario = FreeScenario(problem)
    terms = scenario.terms
    (first,), is_feasible = _run_in_order(scenario, [own], FreeChooser(terms))
    conditions = [is_feasible, first.run.is_returned, -_is_handled(first)]
    (peer, second), is_feasible = _run_in_order(scenario, [1 - own, own], FreeChooser(terms))
    conditions += (is_feasible, peer.run.is_returned, second.run.is_returned)
    conditions.append(terms.disjoin(*_iter_continued_writes(second, tables)))
    solver = LazySolver(terms, budget)
    solver.require(*conditions, *scenario.constraints)
    while (sample := _find_scenario(solver, scenario)) is not None:
        if (choices := _find_handling_choices(problem, sample, own, budget)) is None:
            return sample
        (fixed,), is_feasible = _run_in_order(scenario, [own], _FixedChooser(terms, choices))
        solver.require(-terms.conjoin(is_feasible, fixed.run.is_returned, _is_handled(fixed)))
    return None


def _find_handling_choices(
    problem: Problem, sample: Scenario, own: int, budget: Budget
) -> dict[Site, object] | None:
    scenario = FixedScenario(problem, sample)
    (attempt,), is_feasible = _run_in_order(scenario, [own], FreeChooser(scenario.terms))
    conditions = (is_feasible, attempt.run.is_returned, _is_handled(attempt))
    solver = LazySolver(scenario.terms, budget)
    solver.require(*conditions, *scenario.list_rank_constraints())
    if not solver.is_satisfiable():
        return None
    choices = attempt.attempt.choices
    assignment = solver.get_assignment([choice.term for choice in choices.values()])
    return {
        site: assignment.get_scalar(choice.term)
        if choice.outcomes
        else assignment.is_true(choice.term)
        for site, choice in choices.items()
    }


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
    scenario: ScenarioTerms, input_indexes: list[int], chooser: Chooser
) -> tuple[list[Activity], Term]:
    """Return one attempt of each input, in a world of their own, and whether they can all run."""
    world = World(scenario)
    for phase, index in enumerate(input_indexes):
        Attempt(
            world,
            index,
            "baseline",
            world.add_timeline(index, -FALSE, phase=phase, is_alone=True),
            chooser,
        )
    scenario.name_rows([each.run for each in world.attempts])
    is_feasible = scenario.terms.conjoin(
        *world.constraints, *world.database.list_wait_constraints()
    )
    return list(map(Activity, world.attempts)), is_feasible


def _is_handled(activity: Activity) -> Term:
    run = activity.run
    marked = (each.condition for each in run.returns if each.step.rejected or each.step.abandoned)
    return run.terms.disjoin(*marked, *(effect.is_executed for effect in activity.effects))


def _iter_continued_writes(activity: Activity, tables: set[str]) -> Iterator[Term]:
    terms = activity.run.terms
    for statement in activity.writes:
        if (table := statement.step.table) in tables:
            effects = (
                e for e in activity.effects if isinstance(e.step, Write) and e.step.table == table
            )
            has_work = terms.disjoin(*(effect.is_work for effect in effects))
            yield terms.conjoin(has_work, statement.has_key, _continues_row(activity, statement))


def _continues_row(activity: Activity, statement: Statement) -> Term:
    """Return whether the attempt changes an inserted row, or moves a status to a third value."""
    world, run, table = activity.attempt.world, activity.run, statement.step.table
    terms, slice_ = run.terms, world.problem.slice
    cells = {
        column: (
            world.scenario.get_initial_cell(table, statement.key, column),
            world.database.read_cell(table, statement.key, column, wrap_event(run.start)),
            world.database.read_cell(table, statement.key, column, wrap_event(run.end)),
        )
        for column in (EXISTENCE, *slice_.tables[table].columns)
    }
    existed, exists, remains = map(terms.is_true, cells[EXISTENCE])
    is_changed = terms.disjoin(*(-terms.equate_values(old, new) for _, old, new in cells.values()))
    third_values = (
        -terms.disjoin(
            terms.equate_values(a, b), terms.equate_values(b, c), terms.equate_values(a, c)
        )
        for a, b, c in map(cells.__getitem__, list_status_columns(slice_, table))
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
