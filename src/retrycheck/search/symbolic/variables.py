"""The columns of `Scenario.values` for one list of inputs, and the constraints between inputs."""

from collections.abc import Iterator
from itertools import combinations, product
from math import inf

from retrycheck.model.expressions import BindingMember, Constant, Expression, InputField
from retrycheck.schema.traces import CallResult
from retrycheck.search.kernel.tables import NONE
from retrycheck.search.kernel.terms import FALSE, NULL, TAG_BITS, TAG_MASK, TRUE
from retrycheck.search.kernel.values import CAN_BE_INTEGER, CAN_BE_NULL, CAN_BE_OTHER
from retrycheck.search.lowering.context import LoweringContext
from retrycheck.search.lowering.other_rows import OtherRowGroups
from retrycheck.search.symbolic.atoms import (
    INTEGER,
    NOT_POSITIVE,
    Atom,
    AtomTable,
    Domain,
    RowVariable,
    add_terms,
    make_integer,
    make_variable,
)
from retrycheck.semantics.bounds.counters import Column
from retrycheck.semantics.bounds.value_domains import (
    DistinctElements,
    MessageField,
    ResultDomain,
    ScenarioDomain,
    TableDomain,
    ValueDomain,
)

_STRINGS = ValueDomain(has_strings=True)
_INTEGERS = ValueDomain(has_integers=True)
_COUNTS = ValueDomain(has_integers=True, minimum=0)


def _get_flags(domain: Domain) -> int:
    flags = domain.has_integers * CAN_BE_INTEGER | domain.has_strings * CAN_BE_OTHER
    for word in domain.words:
        if word == NULL:
            flags |= CAN_BE_NULL
        else:
            flags |= CAN_BE_INTEGER if word & TAG_MASK == INTEGER else CAN_BE_OTHER
    return flags


class VariableLayout:
    """The columns are the fields and results of each input, then the row of each table.

    The row of a table with prefix reads is followed by its groups, at `group_starts`.

    `names`, `values` and `flags` have an item for each column. A value is the column's variable,
    or a constant. `input_variables` has those of `fields` and `results` for each input. Inputs that
    are one message share their fields, so `aliases` maps the later columns to the first ones.
    """

    def __init__(self, context: LoweringContext, domain: ScenarioDomain) -> None:
        self.context, self.domain = context, domain
        self.names: list[str] = []
        self.values: list[int] = []
        self.flags: list[int] = []
        self.aliases: dict[int, int] = {}
        self._domains: list[Domain] = []
        self._defaults: list[int] = []
        self._messages: dict[int, dict[str, int]] = {}
        self.fields: list[dict[str, int]] = []
        self.results: list[dict[tuple[str, int, str], int]] = []
        self.input_variables: list[list[int]] = []
        for input_index, message_index in enumerate(domain.inputs.message_indexes):
            self._add_input(input_index, message_index)
        self.group_starts: dict[str, list[int]] = {}
        self.table_starts = {name: self._add_table(name, t) for name, t in domain.tables.items()}
        self.table_columns = [self.table_starts.get(name, NONE) for name in context.slice.tables]

    def create_atom_table(self) -> AtomTable:
        return AtomTable(self._domains, self._defaults)

    def iter_root_literals(self, table: AtomTable) -> Iterator[list[int]]:
        """Yield disjoint conjunctions that together hold exactly in the scenarios of the list."""
        common = list(self._iter_result_literals(table))
        for earlier, later in self.domain.increasing_fields:
            left, right = self._get_variable(earlier), self._get_variable(later)
            total = add_terms(1, ((left, 1), (right, -1)))
            common.append(table.add_literal(Atom(NOT_POSITIVE, total), True))
        for chosen in product(
            *(
                self._list_cases(table, distinction)
                for distinction in self.domain.list_distinctions()
            )
        ):
            yield [*common, *(literal for case in chosen for literal in case)]

    def get_result_variables(self, result: ResultDomain | CallResult) -> dict[str, int]:
        variables = self.results[result.input_index]
        return {
            name: variables[result.consumer, result.step_index, name] for name in result.members
        }

    def _get_variable(self, field: MessageField) -> int:
        return self._messages[field.message_index][field.name]

    def _list_cases(self, table: AtomTable, distinct: DistinctElements) -> list[list[int]]:
        pairs = [tuple(map(self._get_variable, pair)) for pair in distinct.pairs]
        cases = [[table.add_equality(pairs, False)]]
        if distinct.exempts_null:
            nulls = [(variable, NULL) for pair in pairs for variable in pair]
            cases.append([table.add_equality(nulls, True)])
        if distinct.length is not None:
            excess = add_terms(1 - distinct.min_length, ((self._get_variable(distinct.length), 1),))
            is_shorter = table.add_literal(Atom(NOT_POSITIVE, excess), True)
            cases.append([table.add_equality(pairs, True), is_shorter])
        return cases

    def _iter_result_literals(self, table: AtomTable) -> Iterator[int]:
        distinct = []
        for result in self.domain.results:
            index, members = result.input_index, self.get_result_variables(result)
            owners = {name: (target, name) for target, name in result.counted_members}
            if result.is_distinct:
                distinct.append([(variable, owners.get(n)) for n, variable in members.items()])
            for name, key in result.inserts:
                terms = tuple(
                    self._encode_key_part(expression, index, members) for expression in key
                )
                row = RowVariable(self.context.table_indexes[name], terms, self.table_starts[name])
                yield table.add_equality([(table.add_row_variable(row), TRUE)], False)
        for first, second in combinations(distinct, 2):
            for (left, left_owner), (right, right_owner) in product(first, second):
                if None in (left_owner, right_owner) or left_owner == right_owner:
                    yield table.add_equality([(left, right)], False)

    def _encode_key_part(self, part: Expression, input_index: int, members: dict[str, int]) -> int:
        if isinstance(part, Constant):
            return self.context.codec.encode_value(part.value)
        if isinstance(part, InputField):
            return self.values[self.fields[input_index][part.name] >> TAG_BITS]
        assert isinstance(part, BindingMember)
        return members[part.member]

    def _add_input(self, input_index: int, message_index: int) -> None:
        start = len(self.values)
        variables = {
            name: self._add_column(f"input.{name}", domain, message_index + 1)
            for name, domain in self.domain.messages[message_index].items()
        }
        shared = self._messages.setdefault(message_index, variables)
        if shared is not variables:
            sources = (variable >> TAG_BITS for variable in shared.values())
            self.aliases.update(enumerate(sources, start))
        results = {
            (result.consumer, result.step_index, name): self._add_column(
                f"the result {name}", _STRINGS, 0
            )
            for result in self.domain.results
            if result.input_index == input_index
            for name in result.members
        }
        self.fields.append(shared)
        self.results.append(results)
        self.input_variables.append([*shared.values(), *results.values()])

    def _add_table(self, name: str, table: TableDomain) -> int:
        start = len(self.values)
        self._add_column(f"the presence of a row of {name}", ValueDomain(table.presences), 0)
        for column, domain in table.columns.items():
            self._add_column(f"{name}.{column}", domain, 0)
            if Column(name, column) in self.context.relevance.dead_columns:
                erased = {CAN_BE_INTEGER: make_integer(0), CAN_BE_OTHER: FALSE}
                self.values[-1] = erased.get(self.flags[-1], self.values[-1])
        other_rows = self.context.other_rows.get(name, OtherRowGroups())
        self.group_starts[name] = []
        for _ in other_rows.reads:
            self.group_starts[name].append(len(self.values))
            counts = _COUNTS if table.has_other_rows else ValueDomain((0,))
            self._add_column(f"the count of rows of {name}", counts, 0)
            self._add_column(f"the sum over rows of {name}", _INTEGERS, 0)
            for member, domain in other_rows.members.items():
                self._add_column(f"{name}.{member}", domain, 0)
        return start

    def _add_column(self, name: str, values: ValueDomain, preferred_integer: int) -> int:
        domain = Domain(
            tuple(dict.fromkeys(map(self.context.codec.encode_value, values.literals))),
            values.has_integers,
            values.has_strings,
            -inf if values.minimum is None else values.minimum,
            inf if values.maximum is None else values.maximum,
        )
        value = default = variable = make_variable(len(self.values))
        if domain.has_integers:
            default = make_integer(int(min(max(preferred_integer, domain.minimum), domain.maximum)))
        elif not domain.has_strings:
            default = domain.words[0]
            value = default if len(domain.words) == 1 else variable
        self._domains.append(domain)
        self._defaults.append(default)
        self.names.append(name)
        self.values.append(value)
        self.flags.append(_get_flags(domain))
        return variable
