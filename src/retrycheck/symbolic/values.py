"""The values of the model language, as guarded terms."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from retrycheck.schema.values import Scalar
from retrycheck.symbolic.terms import FALSE, TRUE, Sort, Term, Terms, convert_bool


class Part(NamedTuple):
    """The value is `term` if `guard` holds. Otherwise `term` is arbitrary."""

    sort: Sort
    guard: Term
    term: Term


# The parts are sorted by sort. At most one guard holds, and the value is `null` if none does.
SymbolicValue = tuple[Part, ...]
Key = tuple[SymbolicValue, ...]
NamedValues = Mapping[str, SymbolicValue]
# The sorts that a value can have, with `None` for `null`.
Shape = frozenset[Sort | None]

NULL: SymbolicValue = ()


def wrap_term(sort: Sort, term: Term) -> SymbolicValue:
    return (Part(sort, TRUE, term),)


def wrap_condition(term: Term) -> SymbolicValue:
    return (Part("Bool", TRUE, term),)


def get_sort(literal: str | int | bool) -> Sort:
    return "Bool" if isinstance(literal, bool) else "Int" if isinstance(literal, int) else "Text"


def find_part(value: SymbolicValue, sort: Sort) -> Part | None:
    return next((part for part in value if part.sort == sort), None)


def list_value_terms(value: SymbolicValue) -> list[Term]:
    return [term for part in value for term in (part.guard, part.term)]


class Formulas(Terms):
    """`Terms` with the operations on values. `ranks` has the strings that are ordered."""

    def __init__(self) -> None:
        super().__init__()
        self.ranks: dict[Term, Term] = {}
        self._literals: dict[tuple[type, Scalar], SymbolicValue] = {}
        self._key_equalities: dict[tuple[Key, Key], Term] = {}
        self._string_orders: dict[tuple[Term, Term], Term] = {}
        self._value_equalities: dict[tuple[SymbolicValue, SymbolicValue], Term] = {}

    def create_literal_term(self, literal: str | int | bool) -> Term:
        sort = get_sort(literal)
        return convert_bool(literal) if sort == "Bool" else self.create_constant(sort, literal)

    def create_literal(self, literal: Scalar) -> SymbolicValue:
        if literal is None:
            return NULL
        if (value := self._literals.get((type(literal), literal))) is None:
            value = wrap_term(get_sort(literal), self.create_literal_term(literal))
            self._literals[type(literal), literal] = value
        return value

    def is_true(self, value: SymbolicValue) -> Term:
        if not value or value[0].sort != "Bool":
            return FALSE
        return self.conjoin(value[0].guard, value[0].term)

    def is_null(self, value: SymbolicValue) -> Term:
        if len(value) == 1:
            return -value[0].guard
        return self.conjoin(*[-part.guard for part in value])

    def has_null(self, key: Key) -> Term:
        return self.disjoin(*map(self.is_null, key))

    def select_value(
        self, condition: Term, first: SymbolicValue, second: SymbolicValue
    ) -> SymbolicValue:
        if condition == TRUE or first == second:
            return first
        if condition == FALSE:
            return second
        if len(first) == 1 == len(second) and first[0].sort == second[0].sort:
            ((sort, first_guard, first_term),), ((_, second_guard, second_term),) = first, second
            guard = self.select(condition, first_guard, second_guard)
            return (Part(sort, guard, self.select(condition, first_term, second_term)),)
        if not first or not second:
            is_kept = condition if first else -condition
            return tuple([Part(s, self.conjoin(is_kept, g), t) for s, g, t in first or second])
        firsts, seconds = ({part.sort: part for part in each} for each in (first, second))
        parts = []
        for sort in sorted(firsts.keys() | seconds.keys()):
            left = firsts.get(sort) or Part(sort, FALSE, seconds[sort].term)
            right = seconds.get(sort) or Part(sort, FALSE, left.term)
            guard = self.select(condition, left.guard, right.guard)
            parts.append(Part(sort, guard, self.select(condition, left.term, right.term)))
        return tuple(parts)

    def equate_values(self, left: SymbolicValue, right: SymbolicValue) -> Term:
        """Return whether `left == right`. `null` equals `null`."""
        if left == right:
            return TRUE
        term = self._value_equalities.get((left, right))
        if term is None:
            cases = [
                self.conjoin(first.guard, second.guard, self.equate(first.term, second.term))
                for first in left
                for second in right
                if first.sort == second.sort
            ]
            term = self.disjoin(self.conjoin(self.is_null(left), self.is_null(right)), *cases)
            self._value_equalities[left, right] = term
        return term

    def equate_keys(self, left: Sequence[SymbolicValue], right: Sequence[SymbolicValue]) -> Term:
        if len(left) != len(right):
            return FALSE
        if len(left) == 1:
            return self.equate_values(left[0], right[0])
        if (term := self._key_equalities.get(pair := (tuple(left), tuple(right)))) is None:
            term = self._key_equalities[pair] = self.conjoin(*map(self.equate_values, left, right))
        return term

    def equate_named(self, left: NamedValues, right: NamedValues) -> Term:
        if list(left) != list(right):
            return FALSE
        return self.conjoin(*map(self.equate_values, left.values(), right.values()))

    def create_member(self, literals: Sequence[str | int | bool]) -> Term:
        """Return a term that takes any of `literals`, which have one sort."""
        options = [self.create_literal_term(literal) for literal in literals]
        if len(options) == 1:
            return options[0]
        return self.create_variable(
            get_sort(literals[0]),
            lambda term: self.disjoin(*[self.equate(term, each) for each in options]),
        )

    def get_rank(self, text: Term) -> Term:
        """Return the position of a `Text` term in an order of the solver's choice."""
        return self.ranks.setdefault(text, self.apply_function("rank", "Int", (text,)))

    def compare_strings(self, left: Term, right: Term) -> Term:
        """Return whether `left <= right`, of two `Text` terms."""
        ranks = self.get_rank(left), self.get_rank(right)

        def define_order(variable: Term) -> Term:
            is_injective = self.imply(self.equate(*ranks), self.equate(left, right))
            return self.conjoin(is_injective, self.equate(variable, self.compare_at_most(*ranks)))

        if (left, right) not in self._string_orders:
            self._string_orders[left, right] = self.create_variable("Bool", define_order)
        return self._string_orders[left, right]

    def is_in_range(self, term: Term, minimum: int | None, maximum: int | None) -> Term:
        create = partial(self.create_constant, "Int")
        return self.conjoin(
            TRUE if minimum is None else self.compare_at_most(create(minimum), term),
            TRUE if maximum is None else self.compare_at_most(term, create(maximum)),
        )

    def create_value_alias(
        self, shape: Shape, build_value: Callable[[], SymbolicValue]
    ) -> SymbolicValue:
        """Return variables that equal `build_value()`, which must have no sort outside `shape`."""
        values: list[SymbolicValue] = []

        def get_value() -> SymbolicValue:
            if not values:
                values.append(build_value())
            return values[0]

        def build_guard(sort: Sort) -> Term:
            part = find_part(get_value(), sort)
            return FALSE if part is None else part.guard

        def build_term(sort: Sort) -> tuple[Term, Term]:
            # Without its guard, the term may come from a later event that depends on the alias.
            part = find_part(get_value(), sort)
            return (FALSE, FALSE) if part is None else (part.guard, part.term)

        return tuple(
            Part(
                sort,
                TRUE if len(shape) == 1 else self.create_alias("Bool", partial(build_guard, sort)),
                self.create_guarded_alias(sort, partial(build_term, sort)),
            )
            for sort in sorted(filter(None, shape))
        )
