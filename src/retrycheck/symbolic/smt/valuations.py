"""What a term of strings or integers is under one model of the clauses."""

from retrycheck.symbolic.smt.clauses import Model
from retrycheck.symbolic.terms import LinearSum, Summands, Term, Terms


class Valuation:
    """Resolves terms to sums of leaves. The clocks of `model` must be consistent."""

    def __init__(self, terms: Terms, model: Model) -> None:
        self._terms = terms
        self.model = model
        self._sums: dict[Term, LinearSum] = {}

    def resolve_term(self, term: Term) -> LinearSum:
        terms, model, sums, path = self._terms, self.model, self._sums, []
        while (result := sums.get(term)) is None:
            path.append(term)
            if len(path) > len(model):
                raise AssertionError(f"the definition of the term {term} is circular")
            if branches := terms.get_branches(term):
                condition = branches[0]
                term = branches[1 if model[abs(condition) - 1] == condition else 2]
            elif terms.nodes[term][0] == "sum":
                sums[term] = self.resolve_sum(*terms.get_sum(term))
            else:
                sums[term] = 0, ((term, 1),)
        for each in path:
            sums[each] = result
        return result

    def resolve_sum(self, constant: int, summands: Summands) -> LinearSum:
        factors: dict[Term, int] = {}
        for term, factor in summands:
            offset, leaves = self._sums.get(term) or self.resolve_term(term)
            constant += factor * offset
            for leaf, inner_factor in leaves:
                factors[leaf] = factors.get(leaf, 0) + factor * inner_factor
        return constant, tuple(sorted([item for item in factors.items() if item[1]]))
