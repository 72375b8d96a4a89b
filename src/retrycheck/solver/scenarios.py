"""The fields and initial rows of a list of inputs: all that its domain has, or one scenario's."""

from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from itertools import combinations, product

from msgspec.structs import replace

from retrycheck.model.expressions import (
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    iter_subexpressions,
)
from retrycheck.schema.traces import SampleValue, Scenario, Symbol
from retrycheck.semantics.bounds.value_domains import DistinctElements, ResultDomain, ValueDomain
from retrycheck.semantics.execution.runtime import Condition
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.solver.other_rows import FixedOtherRows, FreeOtherRows, OtherRows, RowGroup
from retrycheck.solver.problems import Problem
from retrycheck.solver.row_conditions import add_key_columns, holds_for_row
from retrycheck.symbolic.errors import UndecidedError
from retrycheck.symbolic.records import EXISTENCE, AttemptRun
from retrycheck.symbolic.smt.assignments import AbstractValue
from retrycheck.symbolic.terms import FALSE, TRUE, Term
from retrycheck.symbolic.values import (
    NULL,
    Formulas,
    Key,
    SymbolicValue,
    find_part,
    get_sort,
    wrap_condition,
    wrap_term,
)


def find_integer(domain: ValueDomain) -> int | None:
    """Return 0 or a bound of the integer range of `domain`, or `None` if that range is empty."""
    integers = replace(domain, literals=())
    candidates = (0, domain.minimum, domain.maximum)
    return next((each for each in candidates if integers.contains_value(each)), None)


class ScenarioTerms(ABC):
    """`fields` has one entry for each input. All executions of it share `terms`.

    `results` has the members that a call can return, by input and step index.
    """

    other_rows: OtherRows

    def __init__(self, problem: Problem, terms: Formulas) -> None:
        self.problem = problem
        self.terms = terms
        self.fields: list[dict[str, SymbolicValue]] = []
        self.results: dict[tuple[int, int], dict[str, SymbolicValue]] = {}
        self._initial_cells: dict[tuple[str, Key, str], SymbolicValue] = {}

    @abstractmethod
    def _build_initial_cell(self, table: str, key: Key, column: str) -> SymbolicValue: ...

    @abstractmethod
    def name_rows(self, runs: Sequence[AttemptRun]) -> None:
        """The first call separates the rows that `runs` name from `other_rows`."""

    def get_initial_cell(self, table: str, key: Key, column: str) -> SymbolicValue:
        """Return a column, or `EXISTENCE`, of an initial row. `key` has no `null`."""
        if (table, key, column) not in self._initial_cells:
            terms, value = self.terms, self._build_initial_cell(table, key, column)
            if column == EXISTENCE:
                is_generated = [
                    p.guard for symbolic_value in key for p in symbolic_value if p.sort == "Fresh"
                ]
                exists = terms.conjoin(terms.is_true(value), -terms.disjoin(*is_generated))
                value = wrap_condition(exists)
            self._initial_cells[table, key, column] = value
        return self._initial_cells[table, key, column]

    def equate_fields(self, first: int, second: int, condition: Condition) -> Term:
        """Return whether the inputs `first` and `second` meet `condition`."""
        if condition is None:
            return FALSE
        return self.terms.equate_keys(
            [self.fields[first][name] for name, _ in condition],
            [self.fields[second][name] for _, name in condition],
        )

    def is_same_class(self, first: int, second: int) -> Term:
        problem = self.problem
        if first not in problem.monitored or second not in problem.monitored:
            return FALSE
        key, operation = problem.slice.goal.key, problem.operations[first]
        has_identity = set(operation.input.identity) <= set(key)
        if first != second and operation is problem.operations[second] and has_identity:
            return FALSE
        return self.equate_fields(first, second, tuple((name, name) for name in key))


class FreeScenario(ScenarioTerms):
    """Every scenario of the domain that meets `constraints`.

    `rows` has, for each table and each key term in order of first use, the variables of that row.
    A key has the row of the first key that equals it, so the rows are any function of the keys.
    """

    other_rows: FreeOtherRows

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem, problem.create_formulas())
        domain, terms = problem.domain, self.terms
        open_tables = {name for name, table in domain.tables.items() if table.has_other_rows}
        self.other_rows = FreeOtherRows(problem.slice, terms, self._declare_value, open_tables)
        self.rows: defaultdict[str, dict[Key, dict[str, SymbolicValue]]] = defaultdict(dict)
        self.messages = [
            {name: self._declare_value(values) for name, values in message.items()}
            for message in domain.messages
        ]
        self.fields = [self.messages[index] for index in domain.inputs.message_indexes]
        self.constraints = [
            self._build_distinction(distinction) for distinction in domain.list_distinctions()
        ]
        for pair in domain.increasing_fields:
            earlier, later = (find_part(self.messages[i][name], "Int") for i, name in pair)
            if earlier is not None and later is not None:
                is_decreasing = terms.compare_at_most(later.term, earlier.term)
                self.constraints.append(-terms.conjoin(earlier.guard, later.guard, is_decreasing))
        for result in domain.results:
            self._declare_result(result)
        distinct = [
            self.results[e.input_index, e.step_index] for e in domain.results if e.is_distinct
        ]
        for first, second in combinations(distinct, 2):
            pairs = product(first.values(), second.values())
            self.constraints += (-terms.equate_values(*pair) for pair in pairs)
        for name in domain.tables:
            self._declare_default_row(name)

    def name_rows(self, runs: Sequence[AttemptRun]) -> None:
        tables = sorted(self.problem.checks.prefix_tables & self.problem.domain.tables.keys())
        if self.other_rows.named_keys or not tables:
            return
        for statement in (each for run in runs for each in run.statements):
            if statement.step.table in tables:
                self.get_initial_cell(statement.step.table, statement.key, EXISTENCE)
        self.other_rows.named_keys = {name: list(self.rows[name]) for name in tables}
        accesses = (read for run in runs for read in run.prefix_reads)
        first_accesses = {(a.step.table, a.step.where, a.read.key): a for a in accesses}
        for access in first_accesses.values():
            self.other_rows.add_group(access)

    def _declare_default_row(self, name: str) -> None:
        """The first row stands for all that no statement names, so it must meet the invariant."""
        table = self.problem.slice.tables[name]
        nodes = [node for expression in table.invariant for node in iter_subexpressions(expression)]
        if nodes and not any(RowColumn(column) in nodes for column in table.key):
            part = self.terms.create_constant("Text", AbstractValue("Text", name))
            self.get_initial_cell(name, (wrap_term("Text", part),) * len(table.key), EXISTENCE)

    def _declare_result(self, result: ResultDomain) -> None:
        terms = self.terms
        members = {
            name: wrap_term("Text", terms.create_variable("Text")) for name in result.members
        }
        self.results[result.input_index, result.step_index] = members

        def evaluate_part(part: Expression) -> SymbolicValue:
            if isinstance(part, Constant):
                return terms.create_literal(part.value)
            if isinstance(part, InputField):
                return self.fields[result.input_index][part.name]
            assert isinstance(part, BindingMember)
            return members[part.member]

        for table, parts in result.inserts:
            key = tuple(map(evaluate_part, parts))
            exists = terms.is_true(self.get_initial_cell(table, key, EXISTENCE))
            self.constraints.append(terms.imply(exists, terms.has_null(key)))

    def _build_distinction(self, distinct: DistinctElements) -> Term:
        terms = self.terms
        first, second = (
            tuple(self.messages[index][name] for index, name in side)
            for side in zip(*distinct.pairs, strict=True)
        )
        exemptions = [terms.has_null(first)] if distinct.exempts_null else []
        if distinct.length is not None:
            (length,) = self.messages[distinct.length.message_index][distinct.length.name]
            exemptions.append(-terms.is_in_range(length.term, distinct.min_length, None))
        is_exempt = terms.disjoin(*exemptions)
        parts = [part for value in (*first, *second) for part in value]
        is_atom = len(first) == 1 and [part.guard for part in parts] == [TRUE, TRUE]
        if is_exempt != FALSE or not is_atom or parts[0].sort != parts[1].sort:
            return terms.disjoin(-terms.equate_keys(first, second), is_exempt)
        # `equate_keys` would remember its result, and so hide the declaration.
        is_equal = terms.equate(parts[0].term, parts[1].term)
        if is_equal not in (TRUE, FALSE):
            terms.declare_distinct(parts[0].term, parts[1].term)
        return -is_equal

    def _declare_value(self, domain: ValueDomain) -> SymbolicValue:
        terms, options = self.terms, []
        literals = [literal for literal in domain.literals if literal is not None]
        for sort in sorted(set(map(get_sort, literals))):
            members = [literal for literal in literals if get_sort(literal) == sort]
            options.append(wrap_term(sort, terms.create_member(members)))
        if domain.has_strings:
            options.append(wrap_term("Text", terms.create_variable("Text")))
        # The definition of a variable with an empty range would exclude every execution.
        if find_integer(domain) is not None:
            variable = terms.create_variable(
                "Int", lambda term: terms.is_in_range(term, domain.minimum, domain.maximum)
            )
            options.append(wrap_term("Int", variable))
        if None in domain.literals:
            options.append(NULL)
        value = options.pop()
        for option in options:
            value = terms.select_value(terms.create_variable("Bool"), option, value)
        return value

    def get_own_cell(self, table: str, key: Key, column: str) -> SymbolicValue:
        """Return the cell that `key`, which is in `rows`, has unless an earlier key equals it."""
        row, domain = self.rows[table][key], self.problem.domain.tables[table]
        if column == EXISTENCE and column not in row:
            row[column] = self._declare_value(ValueDomain(domain.presences))
            if table in self.other_rows.named_keys:
                row[column] = self._omit_unlisted_row(table, row[column])
        elif column not in row:
            is_possible = True in domain.presences
            row[column] = self._declare_value(domain.columns[column]) if is_possible else NULL
        return row[column]

    def _omit_unlisted_row(self, table: str, existence: SymbolicValue) -> SymbolicValue:
        """A concrete scenario has no row that only a baseline names, in a table with prefixes."""
        if False not in self.problem.domain.tables[table].presences:
            raise UndecidedError(f"a baseline names a new row of {table}, which is read by prefix")
        terms = self.terms
        return wrap_condition(terms.conjoin(terms.is_true(existence), -self.other_rows.is_concrete))

    def _build_initial_cell(self, table: str, key: Key, column: str) -> SymbolicValue:
        is_new = key not in self.rows[table]
        self.rows[table].setdefault(key, {})
        if is_new and self.problem.slice.tables[table].invariant:
            self._require_invariant(table, key)
        keys, value = list(self.rows[table]), self.get_own_cell(table, key, column)
        for other in reversed(keys[: keys.index(key)]):
            if (is_equal := self.terms.equate_keys(key, other)) != FALSE:
                other_value = self.get_own_cell(table, other, column)
                value = self.terms.select_value(is_equal, other_value, value)
        return value

    def _require_invariant(self, name: str, key: Key) -> None:
        terms, table = self.terms, self.problem.slice.tables[name]
        exists = terms.is_true(self.get_own_cell(name, key, EXISTENCE))
        if exists != FALSE:
            row = add_key_columns(table, key, partial(self.get_own_cell, name, key))
            is_generated = [part.guard for value in key for part in value if part.sort == "Fresh"]
            is_exempt = terms.disjoin(-exists, terms.has_null(key), *is_generated)
            terms.axioms.append(
                terms.disjoin(is_exempt, holds_for_row(terms, table.invariant, row))
            )


class FixedScenario(ScenarioTerms):
    """The constants of `scenario`."""

    def __init__(self, problem: Problem, scenario: Scenario, terms: Formulas | None = None) -> None:
        super().__init__(problem, terms or problem.create_formulas())
        self._scenario = scenario
        self.fields = [
            {name: self.convert_sample(value) for name, value in scenario_input.fields.items()}
            for scenario_input in scenario.inputs
        ]
        self.results = {
            (result.input_index, result.step_index): {
                name: self.convert_sample(value) for name, value in result.members.items()
            }
            for result in scenario.call_results
        }
        self.other_rows = FixedOtherRows(problem.slice, self.terms)
        self.other_rows.named_keys = {
            name: [
                tuple(map(self.convert_sample, e.key))
                for e in scenario.keyed_rows
                if e.table == name
            ]
            for name in problem.checks.prefix_tables
        }
        for row in scenario.other_rows:
            cells = {name: self.convert_sample(value) for name, value in row.row.items()}
            zero, size = map(self.terms.create_literal_term, (0, row.count))
            multiply = partial(self.terms.add, zero, sign=row.count)
            group = RowGroup(tuple(map(self.convert_sample, row.key)), cells, size, multiply)
            self.other_rows.groups[row.table].append(group)

    def name_rows(self, runs: Sequence[AttemptRun]) -> None:
        """`Scenario.keyed_rows` has them."""

    def list_rank_constraints(self) -> list[Term]:
        """Return the order of all strings that the formula has so far."""
        terms = self.terms
        if not terms.ranks:
            return []
        texts = {
            term: Symbol(int(node[2].name)) if isinstance(node[2], AbstractValue) else str(node[2])
            for term, node in enumerate(terms.nodes)
            if node[:2] == ("constant", "Text")
            if not isinstance(node[2], AbstractValue) or node[2].name.isdigit()
        }
        rank_string = ScenarioContext(self.problem.slice, self._scenario).rank_string
        ordered = sorted(texts, key=lambda term: rank_string(texts[term]) or ())
        return [
            terms.equate(terms.get_rank(text), terms.create_literal_term(position))
            for position, text in enumerate(ordered)
        ]

    def convert_sample(self, value: SampleValue) -> SymbolicValue:
        if not isinstance(value, Symbol):
            return self.terms.create_literal(value)
        constant = self.terms.create_constant("Text", AbstractValue("Text", str(value.number)))
        return wrap_term("Text", constant)

    def _build_initial_cell(self, table: str, key: Key, column: str) -> SymbolicValue:
        def get_cell(row: dict[str, SampleValue] | None) -> SymbolicValue:
            if column == EXISTENCE:
                return self.convert_sample(row is not None)
            return NULL if row is None else self.convert_sample(row[column])

        value = get_cell(self._scenario.initial_rows[table])
        for keyed_row in self._scenario.keyed_rows:
            if keyed_row.table == table:
                is_equal = self.terms.equate_keys(
                    key, tuple(map(self.convert_sample, keyed_row.key))
                )
                value = self.terms.select_value(is_equal, get_cell(keyed_row.row), value)
        return value
