"""Refuses the proof of a flow whose amounts are too small for its roots to pass a limit.

Types, conditions and stored values all restrict an amount, so searches measure it.

Before a proof, further searches find the largest first amount and the largest later one of each
count. Each, times the roots, must exceed the limit of the counter: the constant of a comparison,
plus the smallest amount of a counter on its other side if one count cannot reach that. One further
root, without faults, must not take the counter nearer to that limit. Otherwise the conditions must
hold without the `max` and the negative `min` of input fields, or the answer is `low_bounds` with
the needed `bounds.inputs`.

If an amount is no literal, three roots without a fault are searched too, within low limits. A
violation there counts.
"""

from bisect import bisect_left
from collections.abc import Iterator
from functools import cache
from itertools import chain

from msgspec.structs import replace

from retrycheck.analysis.counter_limits import sum_terms
from retrycheck.checker.counter_growth import can_counter_grow
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.layers import LayeredSearch
from retrycheck.model.declarations import FieldType, Message
from retrycheck.model.expressions import Binary, Constant, Expression, RowColumn, Unary, iter_nodes
from retrycheck.model.intent import Count
from retrycheck.model.steps import Call, Publish, Step, Write, iter_steps, map_steps
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Slice, edit_composition

_COMPARISONS = frozenset(("==", "!=", "<", "<=", ">", ">="))
# No model can name a counter so.
_WITNESS_COUNTER = "counts in a range of amounts"
_MAX_AMOUNT_BIT_COUNT = 30


def check_counted_amounts(slice_: Slice, search: LayeredSearch) -> LocalResult | None:
    """A proof for wider ranges holds too, and there one root can add as much as many."""
    assert slice_.composition is not None
    input_bound = slice_.composition.input_bound
    root_count, counter = _AmountProbe(slice_, search).count_needed_roots()
    if root_count <= input_bound:
        return None
    widened = _widen_input_ranges(slice_)
    if (
        widened != slice_
        and is_exhaustive(search.run_search(widened, "may"))
        and _AmountProbe(widened, search).count_needed_roots()[0] <= input_bound
    ):
        return None
    return create_unknown(
        "low_bounds",
        f"The search found no violation, but the counter `{counter}` needs {root_count} inputs or "
        "more to pass the limit in its condition. Give the flow "
        f"`bounds: {{inputs: {root_count}}}`.",
    )


class _AmountProbe:
    def __init__(self, slice_: Slice, search: LayeredSearch) -> None:
        assert slice_.composition is not None
        self._slice, self._composition, self._search = slice_, slice_.composition, search
        self._counts = [
            (operation.name, count)
            for operation in list_operations(slice_)
            for count in chain(
                self._composition.start_counts.get(operation.name, ()),
                *(getattr(step, "counts", ()) for step in iter_steps(operation.steps)),
            )
        ]
        self._has_amount = cache(self._search_amount)

    def count_needed_roots(self) -> tuple[int, str]:
        """Return the highest number of roots that some counter needs, and that counter."""
        table = self._slice.tables[self._composition.table]
        conditions = chain(table.invariant, table.final_state, *self._composition.before.values())
        needs = (
            need
            for node in iter_nodes(conditions)
            if isinstance(node, Binary) and node.operator in _COMPARISONS
            for need in self._iter_needs(node.left, node.right)
        )
        return max(needs, default=(0, ""))

    def _iter_needs(self, left: Expression, right: Expression) -> Iterator[tuple[int, str]]:
        """A counter of the opposite sign is a stored limit, if one count cannot reach it."""
        by_counter, constant = sum_terms(Binary("-", left, right))
        counters = enumerate(count.counter for _, count in self._counts)
        factors = {index: by_counter[name] for index, name in counters if name in by_counter}
        for index, factor in factors.items():
            side, count = 1 if factor > 0 else -1, self._counts[index][1]
            others = [other for other in factors if factors[other] * factor < 0]
            # `needed_lists.py` covers the factors between literal amounts.
            is_literal = all(
                isinstance(self._counts[i][1].amount, Constant) for i in (index, *others)
            )
            amounts = (
                self._find_smallest_amount(other) * (1 if is_literal else abs(factors[other]))
                for other in others
            )
            stored = max(amounts, default=0)
            for sign in (1, -1):
                is_limit = stored > 1 and not self._has_amount(index, sign, stored, None)
                limit = abs(constant) + stored * is_limit
                root_count = max(self._count_roots(index, sign, limit, f) for f in (True, False))
                excess = Binary("-", left, right) if side == sign else Binary("-", right, left)
                if (
                    not (root_count or isinstance(count.amount, Constant))
                    and limit >= self._composition.input_bound
                    and self._has_amount(index, sign, 1, None)
                    and can_counter_grow(self._slice, self._search, count.counter, excess, limit)
                ):
                    root_count = self._composition.input_bound + 1
                yield root_count, count.counter

    def _count_roots(self, index: int, sign: int, limit: int, is_first: bool) -> int:
        """Return how many of the count's largest amounts exceed `limit`, or 0 within the bound."""

        def can_pass_limit(root_count: int) -> bool:
            return self._has_amount(index, sign, limit // root_count + 1, None, is_first)

        bound = max(1, self._composition.input_bound)
        if limit < bound or can_pass_limit(bound) or not can_pass_limit(limit + 1):
            return 0
        return bisect_left(range(limit + 1), True, bound + 1, key=can_pass_limit)

    def _find_smallest_amount(self, index: int) -> int:
        """Return the smallest absolute amount other than 0, or 0 if there is none."""

        def has_amount_up_to(maximum: int | None) -> bool:
            return any(self._has_amount(index, sign, 1, maximum) for sign in (1, -1))

        if has_amount_up_to(1):
            return 1
        if not has_amount_up_to(None):
            return 0
        powers = [1 << bit_count for bit_count in range(1, _MAX_AMOUNT_BIT_COUNT + 1)]
        maximum = next(filter(has_amount_up_to, powers), powers[-1])
        return bisect_left(range(maximum), True, maximum // 2 + 1, key=has_amount_up_to)

    def _search_amount(
        self, index: int, sign: int, minimum: int, maximum: int | None, is_first: bool | None = None
    ) -> bool:
        """Tell whether `sign` times an amount of the count at `index` can be in the range.

        Unless `is_first` is `None`, it selects the counts at which the counter is 0, or the others.
        """
        name, count = self._counts[index]
        if isinstance(count.amount, Constant):
            value = sign * count.amount.value if type(count.amount.value) is int else 0
            return minimum <= value and (maximum is None or value <= maximum)
        amount = count.amount if sign > 0 else Unary("-", count.amount)
        condition = Binary(">=", amount, Constant(minimum))
        if maximum is not None:
            condition = Binary("and", condition, Binary("<=", amount, Constant(maximum)))
        if count.when is not None:
            condition = Binary("and", count.when, condition)
        witness = replace(count, counter=_WITNESS_COUNTER, amount=Constant(1), when=condition)
        variant = self._add_witness(name, count, witness)
        is_excluded = Binary("!=" if is_first else "==", RowColumn(count.counter), Constant(0))
        before = {_WITNESS_COUNTER: (Constant(False) if is_first is None else is_excluded,)}
        result = self._search.run_search(edit_composition(variant, before=before), "may")
        # Only an exhaustive search shows that a count is always 0, which exempts it.
        if (minimum, maximum) == (1, None):
            return not is_exhaustive(result)
        return result.find_violation() is not None

    def _add_witness(self, name: str, count: Count, witness: Count) -> Slice:
        def add_count(step: Step) -> Step:
            if isinstance(step, Write | Publish | Call) and count in step.counts:
                return replace(step, counts=(witness, *step.counts))
            return step

        first, *peers = (
            replace(item, steps=map_steps(item.steps, add_count)) if item.name == name else item
            for item in list_operations(self._slice)
        )
        start_counts = dict(self._composition.start_counts)
        if count in start_counts.get(name, ()):
            start_counts[name] = (witness, *start_counts[name])
        counters = self._slice.tables[self._composition.table]
        columns = counters.columns | {_WITNESS_COUNTER: FieldType("int")}
        witnessed = replace(counters, columns=columns)
        tables = self._slice.tables | {self._composition.table: witnessed}
        edited = replace(self._slice, operation=first, peers=tuple(peers), tables=tables)
        return edit_composition(edited, start_counts=start_counts)


def _widen_input_ranges(slice_: Slice) -> Slice:
    first, *peers = (replace(o, input=_widen_message(o.input)) for o in list_operations(slice_))
    return replace(
        slice_,
        operation=first,
        peers=tuple(peers),
        topics={name: _widen_message(message) for name, message in slice_.topics.items()},
        callees={n: replace(c, input=_widen_message(c.input)) for n, c in slice_.callees.items()},
    )


def _widen_message(message: Message) -> Message:
    """Remove the ends of each range that limit its absolute value, but not the length of a list."""
    lengths = {item.length_field for item in message.lists.values()}
    widened = {
        name: replace(
            type_,
            minimum=None if (type_.minimum or 0) < 0 else type_.minimum,
            maximum=None if (type_.maximum or 0) > 0 else type_.maximum,
        )
        for name, type_ in message.fields.items()
        if name not in lengths
    }
    return replace(message, fields=message.fields | widened)
