"""Pairs the steps of two releases of an operation, and the bindings that they define."""

import itertools
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.expressions import Binary, Unary
from retrycheck.model.steps import (
    BLOCK_MEMBERS,
    Call,
    If,
    Let,
    Lock,
    Publish,
    Return,
    Step,
    Transaction,
    get_blocks,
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


class MergeRules(NamedTuple):
    """`is_same_route` tells whether two steps with different targets or types lead to equal work.

    `list_ignored_values` returns the `values` of a step in which the releases may differ.
    `assigned_columns` holds the pairs of a table and a column that both releases assign.
    """

    is_same_route: Callable[[Step, Step], bool]
    list_ignored_values: Callable[[Step, Step], Collection[str]]
    assigned_columns: Collection[tuple[str, str]]


class _Form(NamedTuple):
    """Steps with equal content have one `number`. `score` is that of a pair of them."""

    number: int
    score: int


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
    """The steps of both releases have unique indexes, which renaming their bindings keeps."""

    def __init__(self, rules: MergeRules) -> None:
        self._rules = rules
        self._results: dict[tuple[int, int], tuple[int, Alignment]] = {}
        self._forms: dict[int, _Form] = {}
        self._form_numbers: dict[object, int] = {}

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
        """Most edits leave both ends of a list as they are, and only the rest is searched."""
        start = self._count_equal_steps(old, new)
        end_count = self._count_equal_steps(old[start:][::-1], new[start:][::-1])
        old_end, new_end = len(old) - end_count, len(new) - end_count
        score, pairs = self._search_pairs(old[start:old_end], new[start:new_end])
        score += sum(self._get_form(step).score for step in (*new[:start], *new[new_end:]))
        return score, [
            *((position, position) for position in range(start)),
            *((start + row, start + column) for row, column in pairs),
            *((old_end + offset, new_end + offset) for offset in range(end_count)),
        ]

    def _count_equal_steps(self, old: Steps, new: Steps) -> int:
        pairs = zip(map(self._get_form, old), map(self._get_form, new), strict=False)
        return sum(1 for _ in itertools.takewhile(lambda pair: pair[0] == pair[1], pairs))

    def _get_form(self, step: Step) -> _Form:
        if step.index not in self._forms:
            blocks = tuple(tuple(map(self._get_form, block)) for block in get_blocks(step))
            expressions = get_expressions(self._remove_ignored_values(step))
            content = type(step), _get_subject(step), expressions, blocks
            number = self._form_numbers.setdefault(content, len(self._form_numbers))
            inner_score = sum(form.score for block in blocks for form in block)
            self._forms[step.index] = _Form(number, _PAIR_SCORE + len(expressions) + inner_score)
        return self._forms[step.index]

    def _remove_ignored_values(self, step: Step) -> Step:
        if not isinstance(step, Publish | Call):
            return step
        ignored = self._rules.list_ignored_values(step, step)
        return replace(step, values={n: v for n, v in step.values.items() if n not in ignored})

    def _search_pairs(self, old: Steps, new: Steps) -> tuple[int, Alignment]:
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
            return _PAIR_SCORE * self._rules.is_same_route(old, new)
        if (form := self._get_form(old)) == self._get_form(new):
            return form.score
        old = orient_branch(old, new)
        expressions = zip(get_expressions(old), get_expressions(new), strict=False)
        equal_count = sum(old_item == item for old_item, item in expressions)
        blocks = ((get_block(old, name), get_block(new, name)) for name in BLOCK_MEMBERS)
        inner_score = sum(self._get_result(*pair)[0] for pair in blocks)
        if isinstance(new, If | Transaction) and not inner_score + equal_count:
            return 0
        has_same_bindings = isinstance(new, Let) and list_defined_bindings(
            old
        ) == list_defined_bindings(new)
        return _PAIR_SCORE + equal_count + inner_score + has_same_bindings


def _get_subject(step: Step) -> str:
    if isinstance(step, Lock):
        return step.name
    return step.status if isinstance(step, Return) else get_step_target(step)
