"""Builds steps that differ from given ones in their expressions, or by inserted steps."""

from collections.abc import Callable, Collection, Mapping
from itertools import count
from typing import Any

from msgspec.structs import replace

from retrycheck.model.expressions import Binary, Expression, Unary
from retrycheck.model.intent import OperationCounts
from retrycheck.model.steps import BLOCK_MEMBERS, Let, Step, iter_steps, map_steps

# The index of a step that is inserted, until `renumber_steps` gives it its own.
NO_INDEX = -1
_EXPRESSION_MEMBERS = (
    "key",
    "prefix",
    "where",
    "summand",
    "values",
    "assignments",
    "bindings",
    "condition",
)


def map_expressions(step: Step, convert: Callable[[Expression], Expression]) -> Step:
    """Apply `convert` to each expression of `step` itself, and not of its nested steps."""

    def convert_member(value: Any) -> Any:
        match value:
            case tuple():
                return tuple(map(convert_member, value))
            case dict():
                return {name: convert(each) for name, each in value.items()}
            case str() | None:
                return value
        return convert(value)

    names = (name for name in _EXPRESSION_MEMBERS if hasattr(step, name))
    return replace(step, **{name: convert_member(getattr(step, name)) for name in names})


def map_count_expressions(
    counts: OperationCounts, convert: Callable[[int | None, Expression], Expression]
) -> OperationCounts:
    """`convert` gets the `index` of the count with each of its expressions."""
    return OperationCounts(
        tuple(
            replace(
                each,
                key=tuple(convert(each.index, part) for part in each.key),
                amount=convert(each.index, each.amount),
                when=each.when and convert(each.index, each.when),
            )
            for each in counts.counts
        ),
        tuple(
            replace(key, values=tuple(convert(key.index, value) for value in key.values))
            for key in counts.effect_keys
        ),
    )


def map_operands(value: Expression, convert: Callable[[Expression], Expression]) -> Expression:
    """Apply `convert` to each subexpression of `value` that has no operator, from left to right."""
    match value:
        case Unary():
            return replace(value, operand=map_operands(value.operand, convert))
        case Binary(left=left, right=right):
            left, right = map_operands(left, convert), map_operands(right, convert)
            return replace(value, left=left, right=right)
    return convert(value)


def replace_operands(
    value: Expression, replacements: Mapping[Expression, Expression]
) -> Expression:
    return map_operands(value, lambda operand: replacements.get(operand, operand))


def substitute_operands(step: Step, replacements: Mapping[Expression, Expression]) -> Step:
    """Replace operands in the expressions of `step` itself, and not of its nested steps."""
    return map_expressions(step, lambda value: replace_operands(value, replacements))


def expand_steps(
    steps: tuple[Step, ...], expand: Callable[[Step], tuple[Step, ...]]
) -> tuple[Step, ...]:
    """Replace each step by the result of `expand`, after the steps nested in it."""
    nested = (map_blocks(step, lambda block: expand_steps(block, expand)) for step in steps)
    return tuple(each for step in nested for each in expand(step))


def remove_steps(steps: tuple[Step, ...], indexes: Collection[int]) -> tuple[Step, ...]:
    """Put an empty `let` in place of each step at one of `indexes`, and of each step in it."""

    def remove_step(step: Step) -> tuple[Step, ...]:
        is_removed = step.index in indexes
        return tuple(Let(each.index, ()) for each in iter_steps((step,))) if is_removed else (step,)

    return expand_steps(steps, remove_step) if indexes else steps


def renumber_steps(steps: tuple[Step, ...]) -> tuple[tuple[Step, ...], dict[int, int]]:
    """Return `steps` with preorder positions as indexes, and the new index of each old one."""
    positions, indexes = count(), dict[int, int]()

    def number_step(step: Step) -> Step:
        indexes[step.index] = index = next(positions)
        return map_blocks(replace(step, index=index), lambda b: tuple(map(number_step, b)))

    def update_references(step: Step) -> Step:
        compensated = tuple(indexes[each] for each in getattr(step, "compensates", ()))
        return replace(step, compensates=compensated) if compensated else step

    return map_steps(tuple(map(number_step, steps)), update_references), indexes


def map_blocks(step: Step, convert: Callable[[tuple[Step, ...]], tuple[Step, ...]]) -> Step:
    blocks = {name: block for name in BLOCK_MEMBERS if (block := getattr(step, name, None))}
    return replace(step, **{name: convert(block) for name, block in blocks.items()})
