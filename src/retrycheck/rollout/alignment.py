"""Pairs the steps of two releases of an operation, and the bindings that they define."""

from collections.abc import Callable, Iterator

from msgspec.structs import replace

from retrycheck.model.expressions import Binary, Unary
from retrycheck.model.steps import (
    BLOCK_MEMBERS,
    If,
    Let,
    Lock,
    Return,
    Step,
    Transaction,
    get_expressions,
    get_step_target,
)
from retrycheck.rollout.operations import (
    BASE_SUFFIX,
    Steps,
    collect_defined_bindings,
    list_defined_bindings,
)

_PAIR_SCORE = 2
_NEGATED_OPERATORS = {"==": "!=", "!=": "=="}

Alignment = list[tuple[int, int]]


def get_block(step: Step, member: str) -> Steps:
    return getattr(step, member, None) or ()


def orient_branch(old: Step, new: Step) -> Step:
    """Return `old`, with its blocks swapped if it is an `if` on the negation of that of `new`."""
    if not (isinstance(old, If) and isinstance(new, If)):
        return old
    first, second = old.condition, new.condition
    is_negation = first == Unary("not", second) or second == Unary("not", first)
    if isinstance(first, Binary) and first.operator in _NEGATED_OPERATORS:
        is_negation |= replace(first, operator=_NEGATED_OPERATORS[first.operator]) == second
    return If(old.index, second, old.else_steps, old.then_steps) if is_negation else old


class StepAligner:
    """`is_same_route` tells whether two steps with different targets lead to the same work.

    The steps of each release have unique indexes, which renaming their bindings keeps.
    """

    def __init__(self, is_same_route: Callable[[Step, Step], bool]) -> None:
        self._is_same_route = is_same_route
        self._results: dict[tuple[int, int], tuple[int, Alignment]] = {}

    def align_steps(self, old: Steps, new: Steps) -> Alignment:
        """Return the positions of a heaviest common subsequence."""
        return self._get_result(old, new)[1]

    def pair_bindings(self, old: Steps, new: Steps) -> dict[str, str]:
        """Return distinct names for the bindings of `old`: for a paired step, that in `new`."""
        names: dict[str, str] = {}
        for old_name, name in self._iter_binding_pairs(old, new):
            if old_name not in names and name not in names.values():
                names[old_name] = name
        taken = collect_defined_bindings(new)
        for name in sorted(collect_defined_bindings(old)):
            names.setdefault(name, name + BASE_SUFFIX * (name in taken))
        return {old_name: name for old_name, name in names.items() if old_name != name}

    def _iter_binding_pairs(self, old: Steps, new: Steps) -> Iterator[tuple[str, str]]:
        for old_position, position in self.align_steps(old, new):
            old_step, step = orient_branch(old[old_position], new[position]), new[position]
            yield from zip(*map(list_defined_bindings, (old_step, step)), strict=False)
            for member in BLOCK_MEMBERS:
                blocks = get_block(old_step, member), get_block(step, member)
                yield from self._iter_binding_pairs(*blocks)

    def _get_result(self, old: Steps, new: Steps) -> tuple[int, Alignment]:
        if not (old and new):
            return 0, []
        key = (old[0].index, new[0].index)
        if key not in self._results:
            self._results[key] = self._compute_result(old, new)
        return self._results[key]

    def _compute_result(self, old: Steps, new: Steps) -> tuple[int, Alignment]:
        scores = [[self._score_pair(old_step, step) for step in new] for old_step in old]
        # The best score of the steps from these two positions on.
        best = [[0] * (len(new) + 1) for _ in range(len(old) + 1)]
        for row in reversed(range(len(old))):
            for column in reversed(range(len(new))):
                paired = scores[row][column] + best[row + 1][column + 1]
                best[row][column] = max(paired, best[row + 1][column], best[row][column + 1])
        pairs, row, column = [], 0, 0
        while row < len(old) and column < len(new):
            score = scores[row][column]
            if score and best[row][column] == score + best[row + 1][column + 1]:
                pairs.append((row, column))
                row, column = row + 1, column + 1
            elif best[row][column] == best[row + 1][column]:
                row += 1
            else:
                column += 1
        return best[0][0], pairs

    def _score_pair(self, old: Step, new: Step) -> int:
        if type(old) is not type(new) or _get_subject(old) != _get_subject(new):
            return _PAIR_SCORE * self._is_same_route(old, new)
        old = orient_branch(old, new)
        expressions = zip(get_expressions(old), get_expressions(new), strict=False)
        equal_count = sum(old_item == item for old_item, item in expressions)
        blocks = ((get_block(old, name), get_block(new, name)) for name in BLOCK_MEMBERS)
        inner_score = sum(self._get_result(*pair)[0] for pair in blocks)
        if isinstance(new, If | Transaction) and not inner_score + equal_count:
            return 0
        is_namesake = isinstance(new, Let) and list_defined_bindings(old) == list_defined_bindings(
            new
        )
        return _PAIR_SCORE + equal_count + inner_score + is_namesake


def _get_subject(step: Step) -> str:
    if isinstance(step, Lock):
        return step.name
    return step.status if isinstance(step, Return) else get_step_target(step)
