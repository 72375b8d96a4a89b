"""Gives equivalent expressions one form, before a guard or a check matches a pattern.

No step is added, moved or removed, so indexes and traces hold for the model as it is written.

- A binding of `let` becomes its value, unless a path to a use lacks that `let`, or the value is
  `null`, has `fresh()` or has over 64 nodes.
- In a condition, the test of a binding for a literal that only one block of an `if` gives it, or
  for `null` if only one block sets it, becomes the condition of that block or its negation, unless
  that has `expired()` or a step uses the binding as a value.
- Operands get one order: `1 == row.n` becomes `row.n == 1`, and `0 < row.n` becomes `row.n > 0`.
- Negations move inward: `not (a or b)` becomes `not a and not b`.
- `c == true`, `c == false` and `not not c` become `c` or `not c`, unless `c` can be `null`.
"""

import threading
from collections.abc import Callable, Iterator, Mapping
from weakref import WeakKeyDictionary

import msgspec
from cachetools import LRUCache, cached
from msgspec.structs import replace

from retrycheck.analysis.footprints import Footprint, can_reach_end, compute_footprint, intern_steps
from retrycheck.analysis.preconditions import MAX_NODE_COUNT
from retrycheck.model.declarations import Operation, Poll, Service, Table
from retrycheck.model.expressions import (
    Binary,
    BinaryOperator,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expired,
    Expression,
    Fresh,
    RowColumn,
    Unary,
    iter_nodes,
    iter_subexpressions,
)
from retrycheck.model.plain_forms import remove_history
from retrycheck.model.rewriting import expand_steps, map_expressions
from retrycheck.model.steps import (
    BLOCK_MEMBERS,
    Fail,
    If,
    Let,
    Lock,
    Step,
    Transaction,
    Write,
    get_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.slices.slices import Slice

_ARITHMETIC_OPERATORS = ("+", "-")
_MIRRORED_OPERATORS: dict[str, BinaryOperator] = {"<": ">", "<=": ">=", ">": "<", ">=": "<="}
# The operand with the lower rank is the left one of a commutative operator.
_RANKS: dict[type, int] = {RowColumn: 0, BindingMember: 1, Constant: 3}
_DEFAULT_RANK = 2
_NULL = Constant(None)
_MAX_INTERNED_COUNT = 256

# The value of each binding that every path has defined. The Boolean of a write maps to itself.
# A result of `_format_flag` maps to the condition under which the binding has that literal.
_Definitions = dict[str, Expression]
# `None` stands for an operation that is in normal form.
_NORMAL_FORMS = WeakKeyDictionary[Footprint, tuple[Poll | None, tuple[Step, ...]] | None]()


def normalize_service(service: Service) -> Service:
    """The result keeps the `digest` of `service`, which determines it."""
    operations = {name: _get_normal_operation(each) for name, each in service.operations.items()}
    is_unchanged = all(
        operations[name] is operation for name, operation in service.operations.items()
    )
    return service if is_unchanged else replace(service, operations=operations)


def _get_normal_operation(operation: Operation) -> Operation:
    """An edit compiles all operations of its service again, but most keep their footprint."""
    if (footprint := compute_footprint(operation)) not in _NORMAL_FORMS:
        normal = _normalize_operation(operation)
        _NORMAL_FORMS[footprint] = None if normal is operation else (normal.poll, normal.steps)
    form = _NORMAL_FORMS[footprint]
    return operation if form is None else replace(operation, poll=form[0], steps=form[1])


def convert_operations(
    slice_: Slice, convert: Callable[[Operation, Mapping[str, Table]], Operation]
) -> Slice:
    """Apply one of `plain_forms`. Return `slice_` itself if no table has a `role`."""
    if not any(table.role for table in slice_.tables.values()):
        return slice_
    operation, *peers = (convert(o, slice_.tables) for o in (slice_.operation, *slice_.peers))
    return replace(slice_, operation=operation, peers=tuple(peers))


def normalize_slice(slice_: Slice) -> Slice:
    if slice_.goal.property == "race_freedom":
        # A race is monitored within one attempt, and a history spreads one run over several.
        slice_ = convert_operations(slice_, remove_history)
    operation, *peers = (_intern_operation(each)[0] for each in (slice_.operation, *slice_.peers))
    tables = _intern_tables(slice_.tables)
    return replace(slice_, operation=operation, peers=tuple(peers), tables=tables)


@cached(LRUCache(_MAX_INTERNED_COUNT), msgspec.msgpack.encode, threading.Lock())
def _intern_tables(tables: dict[str, Table]) -> dict[str, Table]:
    return tables


@cached(LRUCache(_MAX_INTERNED_COUNT), msgspec.msgpack.encode, threading.Lock())
def _intern_operation(operation: Operation) -> tuple[Operation, Footprint]:
    """Equal operations of different checks become one object, which the memos by identity find.

    The entry holds the footprint, so that operations with other types also share their steps.
    """
    normalized = _normalize_operation(operation)
    footprint = compute_footprint(normalized)
    return intern_steps(normalized, footprint), footprint


@memoize_by_identity(256)
def _normalize_operation(operation: Operation) -> Operation:
    steps, poll = _normalize_steps(_remove_default_handlers(operation.steps)), operation.poll
    if poll is not None:
        conditions = (c and _normalize_expression(c, {}) for c in (poll.where, poll.abandoned))
        poll = Poll(poll.table, *conditions)
    is_unchanged = steps is operation.steps and poll == operation.poll
    return operation if is_unchanged else replace(operation, poll=poll, steps=steps)


def _remove_default_handlers(steps: tuple[Step, ...]) -> tuple[Step, ...]:
    """An error or a timeout fails the attempt anyway. An empty `let` keeps the handler's index."""

    def find_default_handler(step: Step) -> str | None:
        for name in ("on_error", "on_timeout"):
            match getattr(step, name, None):
                case [Fail(abandoned=False)]:
                    return name
        return None

    def expand_step(step: Step) -> tuple[Step, ...]:
        if (name := find_default_handler(step)) is None:
            return (step,)
        return replace(step, **{name: None}), Let(getattr(step, name)[0].index, ())

    has_handler = any(map(find_default_handler, iter_steps(steps)))
    return expand_steps(steps, expand_step) if has_handler else steps


def _normalize_steps(steps: tuple[Step, ...]) -> tuple[Step, ...]:
    """A binding is inlined at all its uses or at none, so that these still share a variable."""
    lets = (step for step in iter_steps(steps) if isinstance(step, Let))
    inlined = {name for step in lets for name, _ in step.bindings}
    inlined &= _collect_used_bindings(steps) if inlined else inlined
    while True:
        normalized = _remove_bindings(_normalize_block(steps, {}, inlined), inlined)
        if not (remaining := inlined and inlined & _collect_used_bindings(normalized)):
            return normalized
        inlined -= remaining


def _collect_used_bindings(steps: tuple[Step, ...]) -> set[str]:
    nodes = iter_nodes(
        expression for step in iter_steps(steps) for expression in get_expressions(step)
    )
    return {node.name for node in nodes if type(node) is Binding}


def _remove_bindings(steps: tuple[Step, ...], names: set[str]) -> tuple[Step, ...]:
    """Arithmetic stays, since it fails the attempt at its `let` if an operand is `null`."""

    def filter_bindings(step: Step) -> Step:
        if not isinstance(step, Let):
            return step
        kept = (b for b in step.bindings if b[0] not in names or _has_arithmetic(b[1]))
        return replace(step, bindings=tuple(kept))

    return map_steps(steps, filter_bindings) if names else steps


def _has_arithmetic(expression: Expression) -> bool:
    nodes = iter_subexpressions(expression)
    return any(getattr(node, "operator", None) in _ARITHMETIC_OPERATORS for node in nodes)


def _normalize_block(
    steps: tuple[Step, ...], definitions: _Definitions, inlined: set[str]
) -> tuple[Step, ...]:
    """Return `steps` itself if it is normal. Add to `definitions` what holds after it."""
    normalized = tuple([_normalize_step(step, definitions, inlined) for step in steps])
    return steps if all(a is b for a, b in zip(steps, normalized, strict=True)) else normalized


def _normalize_step(step: Step, definitions: _Definitions, inlined: set[str]) -> Step:
    if isinstance(step, Let):
        bindings = []
        for name, written in step.bindings:
            bindings.append((name, value := _normalize_expression(written, definitions)))
            if name in inlined and _can_inline(value):
                definitions[name] = value
        return step if tuple(bindings) == step.bindings else replace(step, bindings=tuple(bindings))
    member = "condition" if isinstance(step, If) else "where"
    if inlined and (test := getattr(step, member, None)):
        condition = _inline_flags(_normalize_expression(test, definitions), definitions)
        step = step if condition == test else replace(step, **{member: condition})
    if any(
        _normalize_expression(expression, definitions) is not expression
        for expression in get_expressions(step)
    ):
        step = map_expressions(
            step, lambda expression: _normalize_expression(expression, definitions)
        )
    blocks, exits = {}, []
    for name in BLOCK_MEMBERS:
        if (block := getattr(step, name, None)) is not None:
            normalized = _normalize_block(block, inner := dict(definitions), inlined)
            if normalized is not block:
                blocks[name] = normalized
            exits.append((block, inner))
    if isinstance(step, If | Lock | Transaction):
        if any(len(inner) > len(definitions) for _, inner in exits):
            continuing = [inner for block, inner in exits if can_reach_end(block)]
            definitions.update(continuing[0] if len(continuing) == 1 else {})
    elif isinstance(step, Write) and step.binding and not (exits and can_reach_end(exits[0][0])):
        definitions[step.binding] = Binding(step.binding)
    step = replace(step, **blocks) if blocks else step
    if inlined and isinstance(step, If):
        definitions.update(_iter_flags(step, definitions, inlined))
    return step


def _iter_flags(
    branch: If, definitions: _Definitions, inlined: set[str]
) -> Iterator[tuple[str, Expression]]:
    """Yield each literal of a binding that only one block gives it, with that block's condition."""
    blocks = (branch.then_steps, branch.else_steps)
    for own, other in (blocks, blocks[::-1]):
        for name, value in (b for step in own if isinstance(step, Let) for b in step.bindings):
            if name not in inlined or not isinstance(value, Constant) or value == _NULL:
                continue
            if any(getattr(step, "binding", None) == name for step in iter_steps(other)):
                continue
            lets = (step for step in iter_steps(other) if isinstance(step, Let))
            others = [
                expression for step in lets for bound, expression in step.bindings if bound == name
            ]
            differs_elsewhere = all(
                isinstance(expression, Constant) and expression != value for expression in others
            )
            if differs_elsewhere and _can_inline(branch.condition) and can_reach_end(own):
                conditions = (branch.condition, _negate_condition(branch.condition, definitions))
                own_condition, other_condition = conditions[:: 1 if own is blocks[0] else -1]
                yield _format_flag(name, value), own_condition
                if not others:
                    yield _format_flag(name, _NULL), other_condition


def _format_flag(name: str, value: Constant) -> str:
    return f"{name} == {value.value!r}"


def _inline_flags(condition: Expression, definitions: _Definitions) -> Expression:
    """A flag equals its condition only as a truth value, as it can be `null` for `false`."""
    match condition:
        case Binding(name):
            return definitions.get(_format_flag(name, Constant(True)), condition)
        case Unary("not", operand):
            return Unary("not", _inline_flags(operand, definitions))
        case Binary("and" | "or" as operator, left, right):
            left, right = (_inline_flags(expression, definitions) for expression in (left, right))
            return Binary(operator, left, right)
        case Binary("==" | "!=" as operator, Binding(name), Constant() as literal):
            if (value := definitions.get(_format_flag(name, literal))) is not None:
                return value if operator == "==" else Unary("not", value)
    return condition


def _can_inline(value: Expression) -> bool:
    """Each `fresh()` or `expired()` differs, and no model has the literal `null` in a key."""
    nodes = list(iter_subexpressions(value))
    is_volatile = any(type(node) in (Fresh, Expired) for node in nodes)
    return not is_volatile and value != _NULL and len(nodes) <= MAX_NODE_COUNT


def _normalize_expression(expression: Expression, definitions: _Definitions) -> Expression:
    """Return `expression` itself if it is normal."""
    if type(expression) is Binding:
        value = definitions.get(expression.name, expression)
        return expression if value == expression else value
    if type(expression) is Unary:
        operand = _normalize_expression(expression.operand, definitions)
        if expression.operator == "not":
            value = _negate_condition(operand, definitions)
        elif isinstance(operand, Constant) and isinstance(operand.value, int):
            value = Constant(-operand.value)
        else:
            value = Unary("-", operand)
        is_unchanged = operand is expression.operand and value == expression
        return expression if is_unchanged else value
    if type(expression) is not Binary:
        return expression
    operator = expression.operator
    left = _normalize_expression(expression.left, definitions)
    right = _normalize_expression(expression.right, definitions)
    if operator in _MIRRORED_OPERATORS and type(left) is Constant and type(right) is not Constant:
        return replace(expression, operator=_MIRRORED_OPERATORS[operator], left=right, right=left)
    if operator in ("==", "!=", "+") and _get_rank(left) > _get_rank(right):
        left, right = right, left
    is_literal_test = operator in ("==", "!=") and type(getattr(right, "value", None)) is bool
    if is_literal_test and _is_boolean(left, definitions):
        is_positive = (right == Constant(True)) == (operator == "==")
        return left if is_positive else _negate_condition(left, definitions)
    is_unchanged = left is expression.left and right is expression.right
    return expression if is_unchanged else replace(expression, left=left, right=right)


def _get_rank(operand: Expression) -> int:
    return _RANKS.get(type(operand), _DEFAULT_RANK)


def _is_boolean(expression: Expression, definitions: _Definitions) -> bool:
    """Tell whether `expression` is `true` or `false` on every path, and never `null`."""
    if isinstance(expression, Binary | Unary):
        return expression.operator not in _ARITHMETIC_OPERATORS
    if isinstance(expression, Binding):
        return definitions.get(expression.name) == expression
    return isinstance(expression, Exists | Expired)


def _negate_condition(condition: Expression, definitions: _Definitions) -> Expression:
    """An order is not reversed, since it is false for `null` in both directions."""
    match condition:
        case Binary("==" | "!=" as operator):
            return replace(condition, operator="!=" if operator == "==" else "==")
        case Binary("or", left, right):
            left, right = (_negate_operand(expression, definitions) for expression in (left, right))
            return Binary("and", left, right)
        case Unary("not", operand) if _is_boolean(operand, definitions):
            return operand
    return Unary("not", condition)


def _negate_operand(operand: Expression, definitions: _Definitions) -> Expression:
    """`and` treats `null` as `false`, so a double negation adds nothing there."""
    if isinstance(operand, Unary) and operand.operator == "not":
        return operand.operand
    return _negate_condition(operand, definitions)
