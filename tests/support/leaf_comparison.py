"""Compares the leaves of the kernel with the plain interpreter on random concrete scenarios.

Each scenario, in which every row has its own values, must lie in a leaf or in an image of one, and
the interpreter must have the findings of every such leaf. Every violation must replay.
"""

import threading
from collections import Counter
from itertools import islice, product

from msgspec.structs import replace

from retrycheck.schema.traces import CallResult, KeyedRow, Scenario, ScenarioInput, Symbol
from retrycheck.search import tasks
from retrycheck.search.engine import lower_search
from retrycheck.search.kernel.terms import FALSE, TAG_BITS, TAG_MASK, TRUE
from retrycheck.search.symbolic.atoms import SYMBOL, Valuation, make_integer
from retrycheck.search.symbolic.counterexamples import add_aggregated_rows
from retrycheck.search.workspace import borrow_workspace
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.explore import explore_scenario
from retrycheck.semantics.traces.admissibility import find_scenario_error
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.searches import ScenarioSearch, SearchLimits, SearchTask
from tests.support.kernel_searches import BUDGET

VIOLATION = "violation"
MAX_LIST_COUNT = 3
MAX_TASK_COUNT = 200
LIMITS = SearchLimits(state_count=1500)
MAX_INTERPRETED_STATE_COUNT = 800
MAX_KEYED_ROW_COUNT = 150
INTEGER_SETS = (range(3), range(-2, 5), (0, 1, 2, 99, 100, 101, -100))


class _RecordingSearch(tasks.TaskSearch):
    """Keeps the literals of its one leaf, and goes on after a violation."""

    region = trace = None

    def _finish_leaf(self, leaf, trail, pooled_count):
        equalities = [
            self._space.table.add_equality([pair], True) for pair in leaf.substitution.items()
        ]
        self.region, self.trace, self._violation = equalities + trail, self._violation, None
        super()._finish_leaf(leaf, trail, pooled_count)


def _get_outcome(summary, is_violated):
    return VIOLATION if is_violated else summary


def _collect_regions(engine, list_index, settings):
    """Return the literals and the outcome of each leaf and image, or `None` if there are many."""
    search, space = engine.lowered.scenario_search, engine.get_space(list_index)
    orders = tasks.list_symmetric_orders(engine.lowered, space)
    pending, regions = [SearchTask(list_index)], []
    for task in islice(pending, MAX_TASK_COUNT):
        with borrow_workspace() as workspace:
            recording = _RecordingSearch(engine.lowered, space, task, workspace, BUDGET, settings)
            result = recording.search_leaves(threading.Event(), lambda _: None)
        if result.records[0].summary.limit is not None:
            return None
        pending += result.subtasks
        if recording.trace is not None:
            replay_trace(search.slice, search.semantics, recording.trace)
        if (region := recording.region) is not None:
            outcome = _get_outcome(result.records[0].summary, recording.trace is not None)
            images = [[space.permute_literal(each, order) for each in region] for order in orders]
            regions += ((literals, outcome) for literals in (region, *images))
    return regions if len(pending) <= MAX_TASK_COUNT else None


class _RandomValuation(Valuation):
    """Draws from few values, so that many are equal. It reads the domains, and not the layout."""

    def __init__(self, space, rng):
        self._layout, self._rng = space.layout, rng
        self._codec, domain = space.layout.context.codec, space.layout.domain
        literals = [each for each in self._codec._literals if isinstance(each, str)]
        self._strings = [*map(Symbol, range(rng.choice((2, 4, 5, 9))))]
        self._strings += rng.sample(literals, min(len(literals), rng.randrange(3)))
        self._integers = rng.choice(INTEGER_SETS)
        order = rng.sample(self._strings, len(self._strings))
        super().__init__(space.table, {}, list(map(self._codec.encode_value, order)))
        messages = list(map(self._draw_values, domain.messages))
        inputs = zip(domain.inputs.operations, domain.inputs.message_indexes, strict=True)
        self.scenario = Scenario(
            tuple(ScenarioInput(name, messages[index]) for name, index in inputs),
            {name: self._draw_row(name) for name in domain.tables},
            call_results=tuple(
                CallResult(index, step, {n: rng.choice(self._strings) for n in members}, consumer)
                for index, step, members, _, _, consumer, _ in domain.results
            ),
            string_order=tuple(order),
        )
        self._rows = {}

    def add_keyed_rows(self, search):
        """They take long to draw, so only an admissible scenario gets them."""
        keyed_rows = []
        for name in self._layout.domain.tables:
            if name in self._layout.context.other_rows:  # Further rows would be in its groups.
                continue
            length = len(search.slice.tables[name].key)
            keys = list(product([*self._strings, *self._integers], repeat=min(length, 2)))
            for key in self._rng.sample(keys, min(len(keys), MAX_KEYED_ROW_COUNT)):
                key += tuple(self._rng.choices(self._strings, k=length - len(key)))
                keyed_row = KeyedRow(name, key, self._draw_row(name))
                if not search.slice.tables[name].invariant or self._admits_row(search, keyed_row):
                    keyed_rows.append(keyed_row)
                    self._rows[name, tuple(map(self._codec.encode_value, key))] = keyed_row.row
        scenario = replace(self.scenario, keyed_rows=tuple(keyed_rows))
        self.scenario = add_aggregated_rows(self._layout.context, scenario)

    def _admits_row(self, search, keyed_row):
        scenario = replace(self.scenario, keyed_rows=(keyed_row,))
        return not find_scenario_error(search.slice, scenario, search.semantics)

    def _draw_values(self, domains):
        def list_candidates(domain):
            ends = [each for each in (domain.minimum, domain.maximum) if each is not None]
            candidates = (*domain.literals * 3, *self._strings, *self._integers, *ends)
            return list(filter(domain.contains_value, candidates))

        return {name: self._rng.choice(list_candidates(each)) for name, each in domains.items()}

    def _draw_row(self, name):
        table = self._layout.domain.tables[name]
        return self._draw_values(table.columns) if self._rng.choice(table.presences) else None

    def evaluate_term(self, term):
        if isinstance(term, tuple) or term & TAG_MASK != SYMBOL:
            return super().evaluate_term(term)
        if (row := self._table.rows.get(term)) is not None:
            return self._evaluate_row(row)
        values = [
            value
            for index, each in enumerate(self.scenario.inputs)
            for owner in (each.fields, *self._list_members(index))
            for value in owner.values()
        ]
        return self._codec.encode_value(values[term >> TAG_BITS])

    def _list_members(self, input_index):
        return [e.members for e in self.scenario.call_results if e.input_index == input_index]

    def _evaluate_row(self, variable):
        name = list(self._layout.context.slice.tables)[variable.table]
        if any(start <= variable.column for start in self._layout.group_starts[name]):
            return make_integer(0)
        key = tuple(map(self.evaluate_term, variable.key))
        row = self._rows.get((name, key), self.scenario.initial_rows[name])
        if (offset := variable.column - self._layout.table_starts[name]) == 0:
            return FALSE if row is None else TRUE
        if row is None:  # No leaf inspects this column, or its presence is false already.
            return make_integer(0)
        return self._codec.encode_value(list(row.values())[offset - 1])


def _iter_valuations(space, search, rng):
    result_literals = list(space.layout._iter_result_literals(space.table))
    for _ in range(200):
        valuation = _RandomValuation(space, rng)
        inputs = valuation.scenario.inputs
        # Equal inputs would be one message, which is another list.
        has_twin = len({repr(each.fields) for each in inputs}) < len(space.layout.domain.messages)
        if not has_twin and not find_scenario_error(
            search.slice, valuation.scenario, search.semantics
        ):
            valuation.add_keyed_rows(search)
            if all(map(valuation.satisfies_literal, result_literals)):
                yield valuation


def compare_leaves(slice_, semantics, rng, valuation_count=8):
    """Raise `AssertionError` or `ReplayError` at a disagreement. Return what was compared."""
    search, counts = ScenarioSearch(slice_, semantics, True, limits=LIMITS), Counter()
    engine = lower_search(search)
    settings = tasks.TaskSettings(
        cube_count=1,
        large_expansion_count=rng.choice((55, 120, LIMITS.state_count)),
        permuted_state_count=rng.choice((0, 0, 10**9)),
    )
    for list_index in rng.sample(range(engine.list_count), min(engine.list_count, MAX_LIST_COUNT)):
        if (regions := _collect_regions(engine, list_index, settings)) is None:
            counts["lists that are too large"] += 1
            continue
        counts["leaves and images"] += len(regions)
        counts["violating leaves and images"] += sum(each == VIOLATION for _, each in regions)
        valuations = _iter_valuations(engine.get_space(list_index), search, rng)
        for valuation in islice(valuations, valuation_count):
            scenario = valuation.scenario
            outcomes = {
                outcome
                for literals, outcome in regions
                if all(map(valuation.satisfies_literal, literals))
            }
            assert len(outcomes) == 1, f"the leaves of {scenario.inputs} have {outcomes}"
            interpreter = Interpreter(slice_, semantics, scenario)
            summary = explore_scenario(interpreter, 0, MAX_INTERPRETED_STATE_COUNT, True).summary
            if summary.limit is not None:
                counts["scenarios that are too large"] += 1
                break
            expected = _get_outcome(summary, summary.violation is not None)
            assert outcomes == {expected}, f"{scenario.inputs}: {outcomes}, expected {expected}"
            counts["scenarios"] += 1
    return counts
