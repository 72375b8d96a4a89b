"""The initial rows under a prefix that no statement names. A prefix has any number of them.

A read adds a count and a sum for them. In a proof, those two are arbitrary, but equal for equal
reads. In a counterexample, they come from one group of equal rows for each read.
"""

from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Callable, Container
from functools import cache, partial
from typing import NamedTuple

from retrycheck.analysis.footprints import Column
from retrycheck.analysis.nullability import collect_null_tested_columns
from retrycheck.model.declarations import Table
from retrycheck.model.expressions import RowColumn
from retrycheck.semantics.bounds.domain_types import ValueDomain, create_type_domain
from retrycheck.slices.slices import Slice
from retrycheck.solver.row_conditions import add_key_columns, holds_for_row
from retrycheck.symbolic.prefix_reads import add_aggregates, count_row, covers_key
from retrycheck.symbolic.records import EXISTENCE, Aggregate, PrefixAccess, Row
from retrycheck.symbolic.smt.assignments import AbstractValue
from retrycheck.symbolic.terms import FALSE, TRUE, Term
from retrycheck.symbolic.values import (
    Formulas,
    Key,
    NamedValues,
    SymbolicValue,
    wrap_condition,
    wrap_term,
)


class RowGroup(NamedTuple):
    """`size` equal rows. `multiply` returns the product of an `Int` term and `size`."""

    key: Key
    cells: NamedValues
    size: Term
    multiply: Callable[[Term], Term]

    def get_row(self, table: Table) -> Row:
        cells = {**self.cells, EXISTENCE: wrap_condition(TRUE)}
        return add_key_columns(table, self.key, cells.__getitem__)


class OtherRows(ABC):
    """`named_keys` has, by table, the keys whose initial rows are not among the other rows."""

    def __init__(self, slice_: Slice, terms: Formulas) -> None:
        self.slice = slice_
        self.terms = terms
        self.groups: defaultdict[str, list[RowGroup]] = defaultdict(list)
        self.named_keys: dict[str, list[Key]] = {}

    @abstractmethod
    def aggregate_rows(self, access: PrefixAccess) -> Aggregate: ...

    def aggregate_groups(self, access: PrefixAccess) -> Aggregate:
        terms, name = self.terms, access.step.table
        zero = terms.create_literal_term(0)
        result = Aggregate(zero, zero)
        for group in self.groups[name]:
            row = group.get_row(self.slice.tables[name])
            is_covered = covers_key(terms, access.read, group.key)
            size, total = count_row(terms, access, is_covered, row)
            size = terms.select(terms.equate(size, zero), zero, group.size)
            result = add_aggregates(terms, result, Aggregate(size, group.multiply(total)))
        return result


class FixedOtherRows(OtherRows):
    def aggregate_rows(self, access: PrefixAccess) -> Aggregate:
        return self.aggregate_groups(access)


class FreeOtherRows(OtherRows):
    """If `is_concrete` holds, the rows are those of `groups`, which a scenario can list.

    Otherwise each count and sum is arbitrary, but equal for equal reads. That covers all scenarios.
    `is_concrete` needs `fix_size` for each key of `sizes`. Only `open_tables` have such rows.
    """

    def __init__(
        self,
        slice_: Slice,
        terms: Formulas,
        declare_value: Callable[[ValueDomain], SymbolicValue],
        open_tables: Container[str],
    ) -> None:
        super().__init__(slice_, terms)
        self._open_tables = open_tables
        self._declare_value = declare_value
        self.is_concrete = terms.create_variable("Bool")
        self.sizes: dict[Term, set[int]] = {}
        self._factors: dict[Term, list[tuple[Term, Term]]] = {}
        self._variables: defaultdict[object, dict[Key, Term]] = defaultdict(dict)

    def _get_domains(self, name: str) -> dict[str, ValueDomain]:
        null_tested = collect_null_tested_columns((self.slice.operation, *self.slice.peers))
        columns = self.slice.tables[name].columns.items()
        return {
            c: create_type_domain(type_, Column(name, c) in null_tested) for c, type_ in columns
        }

    def add_group(self, access: PrefixAccess) -> None:
        """Add rows under the prefix of `access`."""
        terms, name, prefix = self.terms, access.step.table, access.read.key
        if name not in self._open_tables:
            return
        table, number = self.slice.tables[name], len(self.groups[name])
        suffix = (AbstractValue("Text", f"{name} {number} {c}") for c in table.key[len(prefix) :])
        key = (*prefix, *(wrap_term("Text", terms.create_constant("Text", s)) for s in suffix))
        cells = {column: self._declare_value(d) for column, d in self._get_domains(name).items()}
        size = terms.create_variable("Int", lambda term: terms.is_in_range(term, 0, None))
        self.sizes[size], self._factors[size] = set(), []
        multiply = cache(partial(self._declare_product, size))
        self.groups[name].append(group := RowGroup(key, cells, size, multiply))
        is_generated = [part.guard for each in key for part in each if part.sort == "Fresh"]
        is_valid = terms.conjoin(
            access.read.has_key,
            -terms.disjoin(*is_generated),
            holds_for_row(terms, table.invariant, group.get_row(table)),
            *[-terms.equate_keys(key, each) for each in self.named_keys[name]],
        )
        terms.axioms.append(terms.imply(terms.is_in_range(group.size, 1, None), is_valid))

    def _declare_product(self, size: Term, factor: Term) -> Term:
        """A product is not linear, so it is arbitrary but for the values of `size` in `sizes`."""
        self._factors[size].append((factor, product := self.terms.create_variable("Int")))
        for value in sorted(self.sizes[size]):
            self._define_product(size, value, factor, product)
        return product

    def _define_product(self, size: Term, value: int, factor: Term, product: Term) -> None:
        terms, create_term = self.terms, self.terms.create_literal_term
        is_exact = terms.equate(product, terms.add(create_term(0), factor, value))
        terms.axioms.append(terms.imply(terms.equate(size, create_term(value)), is_exact))

    def fix_size(self, size: Term, value: int) -> Term:
        """Return that `size` is `value`, under which its products are exact."""
        for factor, product in () if value in self.sizes[size] else self._factors[size]:
            self._define_product(size, value, factor, product)
        self.sizes[size].add(value)
        return self.terms.equate(size, self.terms.create_literal_term(value))

    def aggregate_rows(self, access: PrefixAccess) -> Aggregate:
        terms, step, zero = self.terms, access.step, self.terms.create_literal_term(0)
        if step.table not in self._open_tables:
            return Aggregate(zero, zero)
        size = total = self._apply_function(access, None)
        size = terms.select(
            terms.conjoin(access.read.has_key, terms.is_in_range(size, 0, None)), size, zero
        )
        if step.summand is not None:
            total = self._apply_function(access, step.summand)
        is_possible = terms.is_in_range(size, 1, None) if step.summand is not None else FALSE
        if isinstance(step.summand, RowColumn):
            domain = self._get_domains(step.table).get(step.summand.name)
            if domain and domain.has_integers and not any(domain.literals):
                lower = 0 if domain.minimum is not None and domain.minimum >= 0 else None
                is_possible = terms.conjoin(is_possible, terms.is_in_range(total, lower, None))
                if domain.maximum is not None:
                    upper = terms.add(zero, size, max(0, domain.maximum))
                    is_possible = terms.conjoin(is_possible, terms.compare_at_most(total, upper))
        result = Aggregate(size, terms.select(is_possible, total, zero))
        is_listed = terms.conjoin(*map(terms.equate, result, self.aggregate_groups(access)))
        terms.axioms.append(terms.imply(self.is_concrete, is_listed))
        return result

    def _apply_function(self, access: PrefixAccess, summand: object) -> Term:
        """Return an integer that depends only on the rows that `access` selects, and `summand`."""
        terms, step = self.terms, access.step
        variables = self._variables[step.table, len(step.prefix), step.where, summand]
        arguments = (*access.read.key, *access.parameters.values())
        if arguments not in variables:
            variables[arguments] = terms.create_variable("Int")
        value, keys = variables[arguments], list(variables)
        for other in reversed(keys[: keys.index(arguments)]):
            value = terms.select(terms.equate_keys(arguments, other), variables[other], value)
        return value
