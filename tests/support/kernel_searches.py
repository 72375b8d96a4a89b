"""Runs the kernel in this process: on a whole search, on one list, or on concrete scenarios."""

import threading
from itertools import combinations, pairwise

from msgspec.structs import replace

from retrycheck.checker.engines import search_in_order
from retrycheck.schema.traces import Symbol
from retrycheck.search.engine import Reduction, lower_search
from retrycheck.search.symbolic.atoms import LESS, Atom
from retrycheck.search.symbolic.counterexamples import add_aggregated_rows
from retrycheck.search.symbolic.spaces import ValueSpace
from retrycheck.search.symbolic.variables import VariableLayout
from retrycheck.search.tasks import TaskSettings
from retrycheck.semantics.bounds.value_domains import TableDomain, ValueDomain
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.features import collect_features
from retrycheck.slices.searches import FULL_LIMITS, CoverageRecord, SearchTask, merge_summaries
from tests.support.sample_scenarios import iter_samples

BUDGET = SearchBudget(seconds=600, memory_bytes=2 << 30)


def search_all(engine, budget=BUDGET, limits=FULL_LIMITS):
    """Return the `SearchResult`, or `None` if the budget does not suffice."""
    tree, _, tasks = search_in_order(engine, limits, budget)
    return None if tasks else tree.build_result()


def search_list(engine, list_index, budget=BUDGET):
    """Return the sum of the records of one list, or `None` if the budget does not suffice."""
    tasks, records = [SearchTask(list_index)], []
    for task in tasks:
        if (result := engine.search_task(task, budget, threading.Event())) is None:
            return None
        records += result.records
        if result.records[0].summary.violation is not None:
            break
        tasks += result.subtasks
    return CoverageRecord(
        list_index,
        sum(record.state_count for record in records),
        sum(record.digest for record in records) % 2**64,
        all(record.is_frontier_empty for record in records),
        merge_summaries(record.summary for record in records),
    )


def search_first_leaf(engine, task):
    """Return the result of `task` if it ends after its first cube, however large that is."""
    settings, engine.settings = engine.settings, TaskSettings(1, 2**60, 2**60)
    try:
        return engine.search_task(task, BUDGET, threading.Event())
    finally:
        engine.settings = settings


class _PinnedLayout(VariableLayout):
    """The variables of one scenario. Only its symbols are variables, so symmetry still applies."""

    def __init__(self, context, domain, scenario):
        def pin_values(values):
            return {
                name: ValueDomain(has_strings=True) if isinstance(v, Symbol) else ValueDomain((v,))
                for name, v in values.items()
            }

        messages = dict(zip(domain.inputs.message_indexes, scenario.inputs, strict=True))
        tables = {
            name: TableDomain((False,), domain.tables[name].columns)
            if row is None
            else TableDomain((True,), pin_values(row))
            for name, row in scenario.initial_rows.items()
        }
        pinned = tuple(pin_values(each.fields) for each in messages.values())
        super().__init__(context, replace(domain, messages=pinned, tables=tables))
        self._strings = {
            variables[name]: value
            for variables, each in zip(self.fields, scenario.inputs, strict=True)
            for name, value in each.fields.items()
            if isinstance(value, Symbol)
        }
        for each in scenario.call_results:
            for name, value in each.members.items():
                self._strings[self.get_result_variables(each)[name]] = value

    def _add_column(self, name, values, preferred_integer):
        """A sample has no other rows."""
        values = ValueDomain((0,)) if name.startswith("the count of rows") else values
        return super()._add_column(name, values, preferred_integer)

    def iter_root_literals(self, table):
        """The order of strings is that of a scenario without `string_order`."""
        codec = self.context.codec
        texts = {
            value for value in (*codec._literals, *self._strings.values()) if type(value) is str
        }
        terms = {codec.encode_value(text): text for text in sorted(texts)} | self._strings
        pairs = combinations(terms.items(), 2)
        literals = [table.add_equality([(a, b)], left == right) for (a, left), (b, right) in pairs]
        if "Binary.orders_strings" in collect_features(self.context.slice):
            words = {value: word for word, value in reversed(terms.items())}
            symbols = sorted(words.keys() - texts, key=lambda symbol: symbol.number)
            ordered = pairwise(words[value] for value in (*sorted(texts), *symbols))
            literals += (table.add_literal(Atom(LESS, pairs=(pair,)), True) for pair in ordered)
        yield literals


def lower_samples(scenario_search, reductions=Reduction, samples=None):
    """Return an engine that has a list for each of its `scenarios`, by default the samples."""
    engine = lower_search(scenario_search, reductions)
    context = engine.get_space(0).layout.context
    samples = list(iter_samples(scenario_search.slice) if samples is None else samples)
    engine.scenarios = [add_aggregated_rows(context, scenario) for _, scenario in samples]
    engine.list_count = len(samples)
    engine.get_space = lambda index: ValueSpace(_PinnedLayout(context, *samples[index]))
    return engine
