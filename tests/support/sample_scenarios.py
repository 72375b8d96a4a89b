"""Concrete scenarios of a slice, for the plain interpreter and for the kernel on one scenario.

They are a seeded sample, so they can find a violation but prove nothing.
"""

import random

from msgspec.structs import replace

from retrycheck.model.expressions import Binary, Constant, iter_subexpressions
from retrycheck.model.steps import get_expressions, iter_steps
from retrycheck.schema.traces import CallResult, Scenario, ScenarioInput, Symbol
from retrycheck.semantics.bounds.input_lists import list_input_lists
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.explore import DEFAULT_MAX_STATE_COUNT, explore_scenario
from retrycheck.semantics.traces.admissibility import find_scenario_error
from retrycheck.slices.searches import SearchResult


class _ValueChooser:
    """Without `rng`, it chooses the first literal, a new string, or the preferred integer."""

    def __init__(self, constants, rng):
        self._rng, self._strings_by_name, self._string_count = rng, {}, 0
        self._literals = sorted({each for each in constants if isinstance(each, str)})
        integers = {each for each in constants if type(each) is int}
        self._integers = sorted({0, 1, 2} | {each + d for each in integers for d in (-1, 0, 1)})
        self._reuse_rate = rng.choice((0.3, 0.8, 1.0)) if rng else 0
        self._mixing_rate = rng.choice((0, 0, 0.3)) if rng else 0

    def create_string(self, name):
        self._string_count += 1
        self._strings_by_name.setdefault(name, []).append(Symbol(self._string_count))
        return Symbol(self._string_count)

    def choose_item(self, items):
        return self._rng.choice(items) if self._rng else items[0]

    def choose_value(self, name, domain, preferred_integer):
        is_infinite = domain.has_strings or domain.has_integers
        if not is_infinite or (domain.literals and self._draw_flag(0.25)):
            return self.choose_item(domain.literals)
        if domain.has_integers:
            ends = [each for each in (domain.minimum, domain.maximum) if each is not None]
            candidates = (preferred_integer, *self._integers, *ends)
            return self.choose_item(list(filter(domain.contains_value, candidates)))
        if self._draw_flag(self._mixing_rate):
            others = [each for strings in self._strings_by_name.values() for each in strings]
            return self.choose_item([*others, *self._literals, self.create_string(name)])
        if name in self._strings_by_name and self._draw_flag(self._reuse_rate):
            return self.choose_item(self._strings_by_name[name])
        return self.create_string(name)

    def choose_result(self, name, excluded):
        strings = [each for strings in self._strings_by_name.values() for each in strings]
        candidates = [each for each in (*strings, *self._literals) if each not in excluded]
        is_reused = candidates and self._draw_flag(0.7)
        return self.choose_item(candidates) if is_reused else self.create_string(name)

    def _draw_flag(self, probability):
        return self._rng is not None and self._rng.random() < probability


def _choose_scenario(domain, chooser):
    messages = [
        {name: chooser.choose_value(name, each, index + 1) for name, each in fields.items()}
        for index, fields in enumerate(domain.messages)
    ]
    for (earlier_index, earlier), (later_index, later) in domain.increasing_fields:
        minimum = messages[earlier_index][earlier] + 1
        messages[later_index][later] = max(messages[later_index][later], minimum)
    for first, second, names, _ in domain.distinct_fields:
        is_equal = all(messages[first][name] == messages[second][name] for name in names)
        if is_equal and domain.messages[second][names[-1]].has_strings:
            messages[second][names[-1]] = chooser.create_string(names[-1])
    rows = {
        name: {
            column: chooser.choose_value(column, values, 0)
            for column, values in table.columns.items()
        }
        if chooser.choose_item(table.presences)
        else None
        for name, table in domain.tables.items()
    }
    results, returned = [], []
    for input_index, step_index, member_names, is_distinct, _, consumer, _ in domain.results:
        members = {
            name: chooser.choose_result(name, returned * is_distinct) for name in member_names
        }
        returned += members.values() if is_distinct else ()
        results.append(CallResult(input_index, step_index, members, consumer))
    # A symbol that a row holds becomes a literal, since all rows of the table have it.
    held = [value for row in filter(None, rows.values()) for value in row.values()]
    symbols = list(dict.fromkeys(each for each in held if isinstance(each, Symbol)))
    names = {symbol: f"held{index}" for index, symbol in enumerate(symbols)}

    def rename_values(values):
        return {
            name: names.setdefault(value, Symbol(len(names) - len(symbols)))
            if isinstance(value, Symbol)
            else value
            for name, value in values.items()
        }

    inputs = zip(domain.inputs.operations, domain.inputs.message_indexes, strict=True)
    return Scenario(
        tuple(ScenarioInput(name, rename_values(messages[index])) for name, index in inputs),
        {name: row and rename_values(row) for name, row in rows.items()},
        call_results=tuple(replace(each, members=rename_values(each.members)) for each in results),
    )


def _list_constants(slice_, domains):
    steps = (step for each in (slice_.operation, *slice_.peers) for step in iter_steps(each.steps))
    constants = []
    for step in steps:
        nodes = (node for each in get_expressions(step) for node in iter_subexpressions(each))
        operands = (each for n in nodes if isinstance(n, Binary) for each in (n.left, n.right))
        inspected = (*operands, *getattr(step, "key", ()))
        constants += (each.value for each in inspected if isinstance(each, Constant))
    return [*constants, *domains.list_literals()]


def iter_samples(slice_, semantics="must", draw_count=24):
    """Yield distinct pairs of a `ScenarioDomain` and a scenario, from `draw_count` for each list.

    The first scenario of a list has distinct strings, and each input's position as its integers.
    A scenario of must is also one of may.
    """
    domains, rng = SliceDomains(slice_, semantics), random.Random(0)
    constants, seen = _list_constants(slice_, domains), set()
    for inputs in list_input_lists(slice_):
        domain = domains.create_scenario_domain(inputs)
        for draw in range(draw_count):
            scenario = _choose_scenario(domain, _ValueChooser(constants, rng if draw else None))
            if repr(scenario) not in seen and not find_scenario_error(slice_, scenario, semantics):
                seen.add(repr(scenario))
                yield domain, scenario


def list_scenarios(slice_, semantics="must", draw_count=24):
    return [scenario for _, scenario in iter_samples(slice_, semantics, draw_count)]


def explore_search(
    scenario_search, max_state_count=DEFAULT_MAX_STATE_COUNT, draw_count=24, hints=()
):
    """Search `hints` and each sample with the interpreter, up to the first violation or limit.

    `use_reductions` skips subsumed states. The records have one list index for each sample.
    """
    slice_, semantics, records = scenario_search.slice, scenario_search.semantics, []
    scenarios = [*hints, *list_scenarios(slice_, semantics, draw_count)]
    for index, scenario in enumerate(scenarios):
        interpreter = Interpreter(slice_, semantics, scenario)
        records.append(
            explore_scenario(interpreter, index, max_state_count, scenario_search.use_reductions)
        )
        if not records[-1].is_frontier_empty:
            break
    return SearchResult(len(scenarios), tuple(records))
