"""The values of terms in a satisfying assignment."""

from collections.abc import Iterable
from typing import NamedTuple

from retrycheck.symbolic.smt.leaves import Leaves
from retrycheck.symbolic.smt.orders import Orders
from retrycheck.symbolic.smt.valuations import Valuation
from retrycheck.symbolic.terms import LinearSum, Sort, Term, Terms
from retrycheck.symbolic.values import SymbolicValue


class AbstractValue(NamedTuple):
    """An element of the sort `Text` or `Fresh` that is no literal."""

    sort: Sort
    name: str


ConcreteValue = bool | int | str | AbstractValue | None


class Assignment:
    """Holds a value for each of `emitted`, which the theories have found for `valuation`."""

    def __init__(
        self,
        terms: Terms,
        emitted: Iterable[Term],
        valuation: Valuation,
        orders: Orders,
        leaves: Leaves,
    ) -> None:
        self._terms = terms
        self._emitted = frozenset(emitted)
        self._valuation = valuation
        self._clocks = {clock: orders.ranks[index] for clock, index in orders.numbers.items()}
        self._classes = leaves.classes
        self._integers = dict(leaves.arithmetic.values)

    def __contains__(self, term: Term) -> bool:
        return abs(term) in self._emitted

    def is_true(self, term: Term) -> bool:
        if term not in self:
            raise KeyError(f"the solver has not received the term {term}")
        return self._valuation.model[abs(term) - 1] == term

    def get_number(self, term: Term) -> int:
        """Return the value of an `Int` or `Clock` term."""
        if self._terms.sorts[term] == "Clock":
            return self._clocks.get(term, 0)
        constant, leaves = self._resolve_term(term)
        return constant + sum(factor * self._integers.get(leaf, 0) for leaf, factor in leaves)

    def get_scalar(self, term: Term) -> ConcreteValue:
        """Return the value of a term that is no `Clock`."""
        sort = self._terms.sorts[abs(term)]
        if sort in ("Bool", "Int"):
            return self.is_true(term) if sort == "Bool" else self.get_number(term)
        leaf = self._resolve_term(term)[1][0][0]
        root = self._classes.get(leaf, leaf)
        node = self._terms.nodes[root]
        if node[0] == "constant" and sort == "Text":
            constant: str | AbstractValue = node[2]
            return constant
        return AbstractValue(sort, f"t{root}")

    def get_value(self, value: SymbolicValue) -> ConcreteValue:
        return next((self.get_scalar(p.term) for p in value if self.is_true(p.guard)), None)

    def _resolve_term(self, term: Term) -> LinearSum:
        if term not in self and self._terms.nodes[term][0] not in ("constant", "sum"):
            raise KeyError(f"the solver has not received the term {term}")
        return self._valuation.resolve_term(term)
