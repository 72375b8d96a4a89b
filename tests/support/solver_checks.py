"""Compares the solver with the interpreter, on scenarios whose values alias, and with the kernel.

Each violation of the solver must replay. Its proof must cover all that the other two find.
"""

import random
import threading
from collections import Counter
from itertools import combinations, islice, product
from unittest import mock

from msgspec.structs import replace

from retrycheck.model.expressions import Constant, iter_nodes
from retrycheck.model.steps import PrefixRead, get_expressions, iter_steps
from retrycheck.schema.traces import (
    CallResult,
    KeyedRow,
    OtherRows,
    Scenario,
    ScenarioInput,
    Symbol,
    Trace,
)
from retrycheck.search.engine import lower_search
from retrycheck.search.features import KERNEL_FEATURES
from retrycheck.search.kernel.tables import Reduction
from retrycheck.semantics.bounds.input_lists import list_input_lists
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.semantics.execution.actions import FAULT_KINDS, REDELIVER, STOP_FAULTS
from retrycheck.semantics.execution.evaluation import NotAnIntegerError
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.explore import explore_scenario
from retrycheck.semantics.traces.admissibility import find_scenario_error
from retrycheck.semantics.traces.replay import ReplayError, replay_trace
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.features import list_missing_features
from retrycheck.slices.searches import (
    ExplorationSummary,
    ScenarioSearch,
    SearchLimits,
    SearchTask,
    merge_summaries,
)
from retrycheck.solver.decoding import DecodingError
from retrycheck.solver.engine import create_solver_engine
from retrycheck.solver.features import SOLVER_FEATURES
from retrycheck.solver.properties import comparison
from tests.support.cases import list_mismatches
from tests.support.solver_executions import ExecutionFormula

BUDGET = SearchBudget(seconds=600, memory_bytes=2**32)
LIMITS = SearchLimits(solver_resource_count=30_000_000)
# The interpreter visits about 15,000 states a second.
STATE_LIMIT = 300
SCENARIO_COUNT = 3
WALK_COUNT = 25
SOLVED_WALK_COUNT = 6
KERNEL_LIMITS = SearchLimits(state_count=100_000)
KERNEL_TASK_COUNT = 6


class DisagreementError(AssertionError):
    pass


def search_list(slice_, semantics, list_index, use_reductions=True, limits=LIMITS):
    """Return the summary of the solver's task for one list of inputs."""
    engine = create_solver_engine(
        ScenarioSearch(slice_, semantics, use_reductions, "solver", limits)
    )
    (record,) = engine.search_task(SearchTask(list_index), BUDGET, threading.Event()).records
    return record.summary


def list_solver_mismatches(path, **options):
    """Check the expectations of a case with the solver alone."""
    with mock.patch("retrycheck.checker.layers.KERNEL_FEATURES", frozenset()):
        return list_mismatches(path, use_rules=False, **options)


def draw_scenario(slice_, semantics, domain, rng):
    """Return a scenario of `domain` with few distinct values, or nothing if it is not admissible.

    `ExecutionFormula` needs some tables to be empty. A second scenario has the rows that were drawn
    for those, if it is admissible too.
    """
    steps = [step for each in (slice_.operation, *slice_.peers) for step in iter_steps(each.steps)]
    nodes = iter_nodes(each for step in steps for each in get_expressions(step))
    literals = [node.value for node in nodes if isinstance(node, Constant)]
    texts = [Symbol(2), *(each for each in literals if isinstance(each, str))]
    strings = [Symbol(0), Symbol(0), Symbol(1), rng.choice(texts)]
    centers = [0, *(each for each in literals if type(each) is int)]

    def draw_value(values):
        integers = [rng.choice(centers) + rng.randint(-1, 2) for _ in range(2)]
        candidates = [
            *values.literals,
            *strings,
            *integers,
            values.minimum or 0,
            values.maximum or 0,
        ]
        return rng.choice([each for each in candidates if values.contains_value(each)])

    def draw_row(table):
        if rng.choice(table.presences):
            return {name: draw_value(values) for name, values in table.columns.items()}
        return None

    messages = [{name: draw_value(v) for name, v in each.items()} for each in domain.messages]
    if any(first == second for first, second in combinations(messages, 2)):
        # Equal messages of one topic are one message, which is another list.
        return None
    pairs = zip(domain.inputs.operations, domain.inputs.message_indexes, strict=True)
    scenario = Scenario(
        tuple(ScenarioInput(operation, messages[index]) for operation, index in pairs),
        {name: draw_row(table) for name, table in domain.tables.items()},
        tuple(
            KeyedRow(name, key, draw_row(table))
            for name, table in domain.tables.items()
            for key in product([Symbol(1)], repeat=len(slice_.tables[name].key))
        ),
        tuple(
            CallResult(
                each.input_index, each.step_index, dict.fromkeys(each.members, Symbol(number))
            )
            for number, each in enumerate(domain.results)
            if not each.inserts
        ),
    )
    if "lines" in domain.tables and any(isinstance(step, PrefixRead) for step in steps):
        row = {"n": rng.randint(0, 2), "ref": Symbol(0)}
        others = OtherRows("lines", (rng.choice(strings), Symbol(9)), row, rng.randint(1, 3))
        scenario = replace(scenario, other_rows=(others,) * rng.randrange(2))
    # The formula has a result for each call, and the row that it names must be absent.
    absent_rows = {table: None for each in domain.results for table, _ in each.inserts}
    # The interpreter's reads by prefix see only the rows that a scenario lists.
    absent_rows |= {step.table: None for step in steps if isinstance(step, PrefixRead)}
    emptied = replace(scenario, initial_rows=scenario.initial_rows | absent_rows)
    has_invariant = any(table.invariant for table in slice_.tables.values())
    semantics = "must" if has_invariant else semantics
    if find_scenario_error(slice_, emptied, semantics):
        return []
    if scenario == emptied or find_scenario_error(slice_, scenario, semantics):
        return [emptied]
    return [emptied, scenario]


def iter_scenarios(slice_, semantics, list_index, rng):
    inputs = list_input_lists(slice_)[list_index]
    domain = SliceDomains(slice_, semantics).create_scenario_domain(inputs)
    drawn = filter(None, (draw_scenario(slice_, semantics, domain, rng) for _ in range(100)))
    return (scenario for _, scenario in zip(range(SCENARIO_COUNT), drawn, strict=False))


def walk_randomly(interpreter, rng):
    """Return the transitions of a random execution with few faults, and its violation if any."""
    state, transitions = interpreter.get_initial_state(), []
    fault_weight, switch_weight = rng.choice([0.02, 0.1, 0.3]), rng.choice([0.15, 0.5, 1])

    def rank_action(action):
        weight = fault_weight if action.kind in FAULT_KINDS - {REDELIVER} else 1
        weight *= 0.1 if action.kind == STOP_FAULTS else 1
        is_switch = transitions and action.slot != getattr(transitions[-1], "slot", None)
        return rng.expovariate(weight * (switch_weight if is_switch else 1))

    while True:
        actions = sorted(interpreter.iter_actions(state), key=rank_action)
        successors = filter(None, (interpreter.apply_action(state, each) for each in actions))
        if (transition := next(successors, None)) is None:
            return transitions, None
        transitions.append(transition)
        state = transition.state
        if violation := transition.violation or interpreter.monitor.check_state(state):
            return transitions, violation


def check_covered(slice_, summary, expected, context):
    """Raise if `expected`, the summary of some executions, has anything that `summary` lacks."""
    if expected.violation is not None:
        raise DisagreementError(f"{context}: a false proof\n{expected.violation}")
    if not set(expected.reached_steps) <= set(summary.reached_steps):
        raise DisagreementError(f"{context}: reached {summary}, expected {expected}")
    goal = slice_.goal
    has_repeats = goal.property in ("idempotency", "absorbs_duplicates", "ordering")
    if has_repeats and goal.repeat_step is None and set(expected.repeats) - set(summary.repeats):
        raise DisagreementError(f"{context}: repeats {summary}, expected {expected}")


def compare_with_interpreter(slice_, semantics, list_index, summary, rng, context):
    """Compare the proof `summary` with short executions, and the formula with random long ones."""
    for scenario, *populated_scenarios in iter_scenarios(slice_, semantics, list_index, rng):
        for each in populated_scenarios:
            record = explore_scenario(Interpreter(slice_, semantics, each), 0, STATE_LIMIT, True)
            check_covered(slice_, summary, record.summary, context)
        interpreter = Interpreter(slice_, semantics, scenario)
        record = explore_scenario(interpreter, 0, STATE_LIMIT, True)
        check_covered(slice_, summary, record.summary, context)
        formula = (
            None
            if record.summary.limit and record.state_count < STATE_LIMIT
            else (ExecutionFormula(slice_, semantics, list_index, scenario))
        )
        for number in range(WALK_COUNT if formula else 0):
            try:
                transitions, violation = walk_randomly(interpreter, rng)
            except NotAnIntegerError:
                break
            trace = Trace(scenario, tuple(each.action for each in transitions))
            if violation is not None:
                check_covered(slice_, summary, ExplorationSummary(violation=trace), context)
            is_solved = number < SOLVED_WALK_COUNT and not any(transitions[-1].state.slots)
            if is_solved and not formula.has_solution(transitions):
                raise DisagreementError(f"{context}: the formula lacks an execution\n{trace}")


def compare_with_kernel(slice_, semantics, list_index, summary, context, reductions=Reduction):
    """Return whether the kernel has covered every value of the list."""
    if list_missing_features(slice_, KERNEL_FEATURES):
        return False
    engine = lower_search(
        ScenarioSearch(slice_, semantics, True, "kernel", KERNEL_LIMITS), reductions
    )
    tasks, summaries = [SearchTask(list_index)], []
    for task in islice(tasks, KERNEL_TASK_COUNT):
        result = engine.search_task(task, BUDGET, threading.Event())
        summaries.append(result.records[0].summary)
        try:
            check_covered(slice_, summary, summaries[-1], context)
        except DisagreementError:
            if summaries[-1].violation is not None or Reduction.RELAXATION not in set(reductions):
                raise
            # A relaxed search can add the steps and repeats of larger bounds.
            exact = set(reductions) - {Reduction.RELAXATION}
            return compare_with_kernel(slice_, semantics, list_index, summary, context, exact)
        tasks += result.subtasks
    expected = merge_summaries(summaries)
    is_covered = len(summaries) == len(tasks) and expected.limit is None
    if is_covered and not set(summary.repeats) <= set(expected.repeats):
        raise DisagreementError(f"{context}: needless repeats {summary}, expected {expected}")
    return is_covered


def compare_list(slice_, semantics, list_index, rng):
    """Close each finding of the solver in turn, and then compare its proof. Return the outcomes."""
    outcomes = Counter()
    while True:
        context = f"{slice_.goal}, {slice_.bounds}, {semantics}, list {list_index}"
        try:
            summary = search_list(slice_, semantics, list_index)
            if summary.violation is None:
                break
            for trace in (summary.violation, *summary.further_violations):
                key = replay_trace(slice_, semantics, trace).violation.finding_key
                outcomes[key.kind] += 1
                closed = tuple(sorted((*slice_.goal.closed_findings, key)))
                slice_ = replace(slice_, goal=replace(slice_.goal, closed_findings=closed))
            if summary.exhausting_findings:
                summary = replace(summary, violation=None)
                break
        except (ReplayError, DecodingError, AssertionError) as error:
            raise DisagreementError(f"{context}: {error}") from error
    if summary.limit is not None:
        if "has no execution" in summary.limit:
            raise DisagreementError(f"{context}: {summary.limit}")
        return outcomes + Counter(["limit"])
    compare_with_interpreter(slice_, semantics, list_index, summary, rng, context)
    is_covered = compare_with_kernel(slice_, semantics, list_index, summary, context)
    return outcomes + Counter(["proof equal to the kernel's" if is_covered else "proof"])


def compare_slice(slice_, seed):
    """Compare one random list of `slice_` under each semantics."""
    rng, outcomes = random.Random(seed), Counter()
    if list_missing_features(slice_, SOLVER_FEATURES):
        return Counter(["unsupported"])
    list_count = len(list_input_lists(slice_))
    for semantics in ("may", "must"):
        retries, redeliveries = rng.choice([(1, 1), (1, 1), (1, 0), (0, 1)])
        bounds = replace(slice_.bounds, retries=retries, redeliveries=redeliveries)
        try:
            list_index = max(rng.randrange(list_count), rng.randrange(min(list_count, 2)))
            # No query of a small slice is slow, so only this patch lets lemmas take part.
            with mock.patch.object(
                comparison, "_EASY_QUERY_UNITS", 0 if semantics == "may" else 10**6
            ):
                outcomes += compare_list(replace(slice_, bounds=bounds), semantics, list_index, rng)
        except DisagreementError as error:
            raise DisagreementError(f"seed {seed}: {error}") from error
    return outcomes
