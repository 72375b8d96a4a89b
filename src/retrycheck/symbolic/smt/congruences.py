"""Lemmas that two comparisons agree if their operands are equal.

Two attempts that evaluate one condition on equal rows take one branch. Splits show that once for
each combination of the operands' sources, and a congruence once for each source of each operand.
"""

from retrycheck.symbolic.smt.clauses import Clause
from retrycheck.symbolic.smt.comparisons import Comparisons
from retrycheck.symbolic.smt.valuations import Valuation
from retrycheck.symbolic.terms import TRUE, Summands, Term, Terms


class Congruences:
    def __init__(self, terms: Terms, comparisons: Comparisons, clauses: list[Clause]) -> None:
        self._terms = terms
        self._comparisons = comparisons
        self._clauses = clauses
        self._lemmas: set[Clause] = set()
        self._tried_pairs: set[tuple[Term, Term]] = set()
        # The two terms that each premise of a lemma equates.
        self._operands: dict[Term, tuple[Term, Term]] = {}

    def add_lemma(self, first: Term, second: Term, valuation: Valuation) -> bool:
        """Relate the comparisons with two variables, and split the premises until they hold.

        Return `False` if no lemma has premises that hold under `valuation`.
        """
        comparisons = self._comparisons
        is_equality, constant, summands = comparisons.by_variable[first]
        other = comparisons.by_variable[second]
        for sign in (1, -1):
            if (partners := _pair_operands(summands, other[2], sign, valuation)) is None:
                continue
            substituted = tuple(sorted((partners[term], factor) for term, factor in summands))
            image, polarity = comparisons.normalize_sum(is_equality, constant, substituted)
            if image == other:
                premises = [self._equate_operands(*pair, valuation) for pair in partners.items()]
                lemma = (*[-each for each in premises if each != TRUE], -first, polarity * second)
                if lemma not in self._lemmas:
                    self._lemmas.add(lemma)
                    self._clauses += (lemma, (*lemma[:-2], first, -polarity * second))
                return True
        return False

    def anticipate_lemmas(self, pairs: list[tuple[Term, Term]], valuation: Valuation) -> None:
        """Add what later models would need, as each model contradicts only a few comparisons.

        `pairs` has variables of comparisons that `valuation` resolves to one ground comparison.
        """
        for pair in pairs:
            if pair not in self._tried_pairs:
                self._tried_pairs.add(pair)
                self.add_lemma(*pair, valuation)
        model, resolve_term = valuation.model, valuation.resolve_term
        for variable, (left, right) in self._operands.items():
            is_false = variable <= len(model) and model[variable - 1] < 0
            if is_false and resolve_term(left) == resolve_term(right):
                self._comparisons.follow_splits(variable, model)

    def _equate_operands(self, left: Term, right: Term, valuation: Valuation) -> Term:
        if (equality := self._comparisons.equate_terms(left, right)) != TRUE:
            self._operands[equality] = left, right
            self._comparisons.follow_splits(equality, valuation.model)
        return equality


def _pair_operands(
    summands: Summands, others: Summands, sign: int, valuation: Valuation
) -> dict[Term, Term] | None:
    """Map each term of `summands` to an equal one of `others` with `sign` times its factor."""
    if len(summands) != len(others):
        return None
    keys = [(valuation.resolve_term(term), sign * factor) for term, factor in others]
    unpaired, partners = [term for term, _ in others], {}
    for term, factor in summands:
        if (key := (valuation.resolve_term(term), factor)) not in keys:
            return None
        del keys[index := keys.index(key)]
        partners[term] = unpaired.pop(index)
    return partners
