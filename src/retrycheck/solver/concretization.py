"""Reads a concrete scenario from an assignment, and states which scenarios read best."""

from collections.abc import Iterator

from retrycheck.schema.traces import (
    CallResult,
    KeyedRow,
    OtherRows,
    SampleValue,
    Scenario,
    ScenarioInput,
    Symbol,
)
from retrycheck.semantics.bounds.initial_rows import create_table_domains
from retrycheck.semantics.bounds.value_domains import ValueDomain
from retrycheck.solver.scenarios import FreeScenario, find_integer
from retrycheck.symbolic.errors import UndecidedError
from retrycheck.symbolic.records import EXISTENCE
from retrycheck.symbolic.smt.assignments import AbstractValue, Assignment, ConcreteValue
from retrycheck.symbolic.smt.solver import LazySolver
from retrycheck.symbolic.terms import TRUE, Term
from retrycheck.symbolic.values import Key, SymbolicValue, list_value_terms

_Row = dict[str, SampleValue] | None
_MAX_READABLE_INTEGER = 1000
_SIZE_LIMITS = (1000, 100, 10, 3, 2, 1, 0)
_MAX_SIZE_TRIAL_COUNT = 30


def _iter_variables(scenario: FreeScenario) -> Iterator[tuple[str, str, SymbolicValue]]:
    """Yield the owner, the name and the value of each field, listed member and declared cell."""
    for index, message in enumerate(scenario.messages):
        yield from ((str(index), name, value) for name, value in message.items())
    for call, members in scenario.results.items():
        yield from ((str(call), name, value) for name, value in members.items())
    for table, groups in scenario.other_rows.groups.items():
        yield from ((table, name, value) for group in groups for name, value in group.cells.items())
    for table, rows in scenario.rows.items():
        yield from ((table, name, value) for row in rows.values() for name, value in row.items())


def list_scenario_terms(scenario: FreeScenario) -> list[Term]:
    """Return the terms that `Concretizer` needs, as far as the formula has been built."""
    values = [value for _, _, value in _iter_variables(scenario)]
    values += [value for rows in scenario.rows.values() for key in rows for value in key]
    ranks = [term for pair in scenario.terms.ranks.items() for term in pair]
    values += [v for groups in scenario.other_rows.groups.values() for g in groups for v in g.key]
    value_terms = (term for value in values for term in list_value_terms(value))
    return [*value_terms, *ranks, *scenario.other_rows.sizes]


def prepare_concretization(
    solver: LazySolver, scenario: FreeScenario, condition: Term = TRUE
) -> Term:
    """Return `condition`, which is satisfiable, restricted to what `Concretizer` can read."""
    if scenario.other_rows.groups:
        condition = _fix_group_sizes(solver, scenario, condition)
    # Declaring the keys of rows can name more cells.
    declared: list[Term] = []
    while declared != (declared := list_scenario_terms(scenario)):
        solver.declare_terms(declared)
    return condition


def _fix_group_sizes(solver: LazySolver, scenario: FreeScenario, condition: Term) -> Term:
    """Try small sizes first. Each trial makes the products with those sizes exact."""
    terms, rows = scenario.terms, scenario.other_rows
    preferences = [terms.is_in_range(size, None, n) for n in _SIZE_LIMITS for size in rows.sizes]
    for _ in range(_MAX_SIZE_TRIAL_COUNT):
        if not solver.solve_with_preferences([condition, rows.is_concrete], preferences):
            break
        assignment = solver.get_assignment(rows.sizes)
        are_fixed = [rows.fix_size(size, assignment.get_number(size)) for size in rows.sizes]
        if solver.is_satisfiable(fixed := terms.conjoin(condition, rows.is_concrete, *are_fixed)):
            return fixed
    raise UndecidedError("the solver found no rows for the counts and sums under a prefix")


def is_admitted_in_must(scenario: FreeScenario) -> Term:
    """Return whether the rows are initial ones, as may also starts counters at later values."""
    terms, conditions = scenario.terms, []
    domains = create_table_domains(scenario.problem.slice, "must")
    for table, rows in scenario.rows.items():
        columns = {EXISTENCE: ValueDomain(domains[table].presences), **domains[table].columns}
        for column, value in (cell for row in rows.values() for cell in row.items()):
            domain = columns[column]
            cases = [terms.equate_values(value, terms.create_literal(v)) for v in domain.literals]
            for sort, guard, term in value:
                if sort == "Int" and domain.has_integers:
                    is_in_range = terms.is_in_range(term, domain.minimum, domain.maximum)
                    cases.append(terms.conjoin(guard, is_in_range))
                elif sort == "Text" and domain.has_strings:
                    cases.append(guard)
            conditions.append(terms.disjoin(*cases) if value else TRUE)
    for table, groups in scenario.other_rows.groups.items():
        if not domains[table].has_other_rows:
            conditions += (terms.is_in_range(group.size, None, 0) for group in groups)
    return terms.conjoin(*conditions)


def list_value_preferences(scenario: FreeScenario) -> list[Term]:
    """Return conditions for equal rows, no `null`, small integers and unrelated strings."""
    terms, preferences = scenario.terms, []
    for table, rows in scenario.rows.items():
        first_key, *keys = rows or [()]
        preferences += [
            terms.equate_values(value, scenario.get_own_cell(table, first_key, column))
            for key in keys
            for column, value in rows[key].items()
        ]
    for owner, name, value in _iter_variables(scenario):
        preferences.append(-terms.is_null(value))
        for sort, _, term in value:
            if sort == "Int":
                preferences.append(terms.is_in_range(term, 0, _MAX_READABLE_INTEGER))
                preferences.append(terms.is_in_range(term, 1, None))
            elif terms.nodes[abs(term)][0] == "variable" and term not in terms.definitions:
                own_string = AbstractValue("Text", f"{owner}.{name}")
                if sort == "Text":
                    preferences.append(terms.equate(term, terms.create_constant(sort, own_string)))
    return preferences


class Concretizer:
    """Numbers the strings of `assignment` that are no literals, in order of first use."""

    def __init__(self, scenario: FreeScenario, assignment: Assignment) -> None:
        self._scenario = scenario
        self._assignment = assignment
        self._symbols: dict[AbstractValue, Symbol] = {}

    def convert_value(self, value: ConcreteValue) -> SampleValue:
        if isinstance(value, AbstractValue):
            return self._symbols.setdefault(value, Symbol(len(self._symbols)))
        return value

    def get_sample(self, value: SymbolicValue) -> SampleValue:
        return self.convert_value(self._assignment.get_value(value))

    def build_scenario(self) -> Scenario:
        scenario = self._scenario
        inputs = tuple(
            ScenarioInput(operation.name, {n: self.get_sample(v) for n, v in fields.items()})
            for operation, fields in zip(scenario.problem.operations, scenario.fields, strict=True)
        )
        initial_rows, keyed_rows = {}, []
        for table in scenario.problem.domain.tables:
            rows: dict[str, KeyedRow] = {}
            for key in scenario.other_rows.named_keys.get(table, scenario.rows.get(table, ())):
                if (samples := self._convert_key(key)) is not None and repr(samples) not in rows:
                    rows[repr(samples)] = KeyedRow(table, samples, self._build_row(table, key))
            default = next((row.row for row in rows.values()), None)
            initial_rows[table] = default = default if rows else self._build_row(table, None)
            if table in scenario.other_rows.named_keys:
                initial_rows[table] = (
                    default
                    if False not in scenario.problem.domain.tables[table].presences
                    else None
                )
                keyed_rows += [row for row in rows.values() if row.row is not None]
            else:
                keyed_rows += [row for row in rows.values() if repr(row.row) != repr(default)]
        results = tuple(
            CallResult(*call, {name: self.get_sample(value) for name, value in members.items()})
            for call, members in scenario.results.items()
        )
        other_rows = tuple(self._iter_other_rows())
        return Scenario(
            inputs, initial_rows, tuple(keyed_rows), results, self._sort_strings(), other_rows
        )

    def _iter_other_rows(self) -> Iterator[OtherRows]:
        for table, groups in self._scenario.other_rows.groups.items():
            for key, cells, size, _ in groups:
                if count := self._assignment.get_number(size):
                    row = {name: self.get_sample(value) for name, value in cells.items()}
                    yield OtherRows(table, tuple(map(self.get_sample, key)), row, count)

    def _sort_strings(self) -> tuple[str | Symbol, ...]:
        assignment, ranks = self._assignment, self._scenario.terms.ranks
        texts = sorted(ranks, key=lambda text: assignment.get_number(ranks[text]))
        samples = (self.convert_value(assignment.get_scalar(text)) for text in texts)
        return tuple(
            dict.fromkeys(sample for sample in samples if isinstance(sample, str | Symbol))
        )

    def _convert_key(self, key: Key) -> tuple[SampleValue, ...] | None:
        """Return `None` for a key that no initial row can have."""
        values = [self._assignment.get_value(value) for value in key]
        if any(v is None or (isinstance(v, AbstractValue) and v.sort == "Fresh") for v in values):
            return None
        return tuple(map(self.convert_value, values))

    def _build_row(self, table: str, key: Key | None) -> _Row:
        """A cell without a variable takes that of another key, or else any value."""
        domain, rows = (
            self._scenario.problem.domain.tables[table],
            self._scenario.rows.get(table, {}),
        )
        candidates = [] if key is None else [rows[key], *rows.values()]

        def get_cell(column: str, values: ValueDomain) -> SampleValue:
            for row in candidates:
                if column in row:
                    return self.get_sample(row[column])
            return self._choose_default(f"{table}.{column}", values)

        if not get_cell(EXISTENCE, ValueDomain(domain.presences)):
            return None
        return {column: get_cell(column, values) for column, values in domain.columns.items()}

    def _choose_default(self, name: str, domain: ValueDomain) -> SampleValue:
        if domain.has_strings:
            return self.convert_value(AbstractValue("Text", name))
        integer = find_integer(domain)
        return domain.literals[0] if integer is None else integer
