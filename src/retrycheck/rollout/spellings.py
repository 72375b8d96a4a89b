"""Recognizes two lists of steps that differ only in their spelling.

Their normal forms may differ in empty steps, in the names of bindings, in the order of the branches
of an `if`, and in whether the steps after an exit are written in the other branch.
"""

from msgspec.structs import replace

from retrycheck.analysis.footprints import can_reach_end
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Constant,
    Expired,
    Expression,
    Fresh,
    Unary,
    iter_nodes,
)
from retrycheck.model.rewriting import NO_INDEX, expand_steps, map_blocks, map_expressions
from retrycheck.model.steps import BLOCK_MEMBERS, If, Let, Return, Step, Transaction, iter_steps
from retrycheck.rollout.operations import (
    Steps,
    get_binding,
    get_used_binding,
    list_defined_bindings,
    map_step_operands,
    normalize_operation,
    rename_binding,
)
from retrycheck.schema.values import compute_digest

_END = Return(NO_INDEX, "ok")
_MIRRORED_OPERATORS = {"==": "==", "!=": "!=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}


class Correspondence:
    """`indexes` and `bindings` map those of the first operation to those of the second."""

    def __init__(self) -> None:
        self.indexes: dict[int, int] = {}
        self.bindings: dict[str, str] = {}
        self._pending: list[tuple[Steps, Steps]] = []
        # The consumer of a dead letter precedes the steps that it compensates.
        self._compensations: list[tuple[tuple[int, ...], tuple[int, ...]]] = []

    def match_steps(self, old: Steps, new: Steps) -> bool:
        self._pending.append((old, new))
        while self._pending:
            old, new = self._pending.pop()
            if (old or new) and not (old and new and self._match_first_steps(old, new)):
                return False
        return len(set(self.bindings.values())) == len(self.bindings) and all(
            set(map(self.indexes.get, old_indexes)) == set(indexes)
            for old_indexes, indexes in self._compensations
        )

    def rename_operand(self, operand: Expression) -> Expression:
        """A binding without a partner gets a name that no model has."""
        name = get_used_binding(operand)
        return rename_binding(operand, {name: self.bindings.get(name, "")} if name else {})

    def _match_first_steps(self, old: Steps, new: Steps) -> bool:
        (first, old_rest), (second, rest) = _split_branch(old), _split_branch(new)
        old_names, names = list_defined_bindings(first), list_defined_bindings(second)
        if type(first) is not type(second) or len(old_names) != len(names):
            return False
        for old_name, name in zip(old_names, names, strict=True):
            if self.bindings.setdefault(old_name, name) != name:
                return False
        self.indexes[first.index] = second.index
        first = map_step_operands(first, self.rename_operand)
        if compensated := getattr(first, "compensates", ()):
            self._compensations.append((compensated, indexes := getattr(second, "compensates", ())))
            first = replace(first, compensates=indexes)
        # The last pair is compared first, so each definition precedes its uses.
        self._pending.append((old_rest, rest))
        for member in BLOCK_MEMBERS[::-1]:
            blocks = getattr(first, member, None), getattr(second, member, None)
            self._pending.append((blocks[0] or (), blocks[1] or ()))
        return _digest_step(first) == _digest_step(second)


def match_spellings(old: Operation, new: Operation) -> Correspondence | None:
    """Return `None` unless each input runs the same steps with the same values in both."""
    if (old.topic, _list_effect_types(old)) != (new.topic, _list_effect_types(new)):
        return None
    old, new, correspondence = normalize_operation(old), normalize_operation(new), Correspondence()
    old_steps, steps = ((*expand_steps(each.steps, _omit_empty_step), _END) for each in (old, new))
    is_same_poll = compute_digest(old.poll) == compute_digest(new.poll)
    return correspondence if is_same_poll and correspondence.match_steps(old_steps, steps) else None


def _list_effect_types(operation: Operation) -> list[tuple[str, int]]:
    """Most edits change this, which saves their normal forms."""
    steps = (s for s in iter_steps(operation.steps) if not isinstance(s, If | Let | Return))
    return sorted((type(step).__name__, len(getattr(step, "values", ()))) for step in steps)


def _omit_empty_step(step: Step) -> Steps:
    """Arithmetic can fail the attempt, `expired()` lets time pass, and a test admits `null`."""
    if isinstance(step, If) and not (step.then_steps or step.else_steps):
        kinds = (getattr(node, "operator", node) for node in iter_nodes([step.condition]))
        return () if {"+", "-", Expired(), Constant(None)}.isdisjoint(kinds) else (step,)
    return () if isinstance(step, Let) and not step.bindings else (step,)


def _split_branch(steps: Steps) -> tuple[Step, Steps]:
    """Return the first step and those that can follow it.

    An `if` gets a positive condition. If at most one of its branches goes on, or only a `return`
    follows, the branches take the later steps. A last transaction takes the end of the operation.
    """
    step, rest = steps[0], steps[1:] if can_reach_end(steps[:1]) else ()
    if isinstance(step, Transaction) and rest[:1] == (_END,) and step.on_error is None:
        return replace(step, steps=step.steps + rest * can_reach_end(step.steps)), ()
    if not isinstance(step, If) or step.iteration or step.note or step.is_transparent:
        return step, rest
    condition, blocks = _simplify_test(step.condition), [step.then_steps, step.else_steps]
    while isinstance(condition, Unary) and condition.operator == "not":
        condition, blocks = condition.operand, blocks[::-1]
    if isinstance(condition, Binary) and condition.operator == "!=":
        condition, blocks = replace(condition, operator="=="), blocks[::-1]
    if not all(map(can_reach_end, blocks)) or (rest and isinstance(rest[0], Return)):
        blocks, rest = [block + rest * can_reach_end(block) for block in blocks], ()
    return replace(step, condition=condition, then_steps=blocks[0], else_steps=blocks[1]), rest


def _digest_step(step: Step) -> bytes:
    """Omit its index, its nested steps, the names that it binds, and the sites of `fresh()`."""
    step = map_blocks(replace(step, index=NO_INDEX), lambda _: ())
    step = map_expressions(step, _order_operands)
    if isinstance(step, If) and step.note:
        # After its comma, the note of a dead letter names the consumer, whose steps follow.
        step = replace(step, note=step.note.partition(",")[0])
    if isinstance(step, Let):
        step = replace(step, bindings=tuple(("", value) for _, value in step.bindings))
    return compute_digest(replace(step, binding="") if get_binding(step) else step)


def _simplify_test(condition: Expression) -> Expression:
    """A condition takes `null` for `false`, so `flag == true` is `flag` there."""
    match condition:
        case Binary("==", operand, Constant(True)):
            return _simplify_test(operand) if isinstance(operand, Binary | Unary) else operand
        case Binary("and" | "or" as operator, left, right):
            return Binary(operator, _simplify_test(left), _simplify_test(right))
        case Unary("not", operand):
            return Unary("not", _simplify_test(operand))
    return condition


def _order_operands(value: Expression) -> Expression:
    """Give mirrored comparisons one form, and every `fresh()` one site."""
    if isinstance(value, Unary):
        return replace(value, operand=_order_operands(value.operand))
    if not isinstance(value, Binary):
        return Fresh(0) if isinstance(value, Fresh) else value
    left, right = _order_operands(value.left), _order_operands(value.right)
    if value.operator in _MIRRORED_OPERATORS and repr(left) > repr(right):
        return replace(value, operator=_MIRRORED_OPERATORS[value.operator], left=right, right=left)
    return replace(value, left=left, right=right)
