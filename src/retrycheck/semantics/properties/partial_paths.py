"""Follows the paths of one attempt when only some variables have known values."""

from collections.abc import Callable, Generator, Hashable, Iterable, Iterator, Mapping
from itertools import product
from typing import Any, TypeVar

from msgspec.structs import asdict, replace

from retrycheck.analysis.expansions import map_short_products
from retrycheck.analysis.partial_bindings import collect_partial_bindings
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expired,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    Unary,
    iter_nodes,
)
from retrycheck.model.steps import (
    Fail,
    If,
    Let,
    Lock,
    Return,
    Step,
    Transaction,
    get_blocks,
    get_expressions,
    iter_steps,
)
from retrycheck.schema.values import Value
from retrycheck.semantics.properties.provider_keys import resolve_aliases

TRUE, FALSE, NULL = Constant(True), Constant(False), Constant(None)
# The value of a variable that equals none of the literals with which it is compared.
_OTHER_VALUE = Constant("another value")
_MAX_VALUATION_COUNT = 64

_State = TypeVar("_State", bound=Hashable)
Valuation = Mapping[Expression, Expression]


def substitute_variables(node: Any, values: Valuation) -> Any:
    """Return a copy of `node`, which holds steps or expressions, with `values` substituted."""
    if isinstance(node, BindingMember | Expired | InputField | RowColumn):
        return values.get(node, node)
    if isinstance(node, Binary) and node in values:
        return values[node]
    if isinstance(node, Value):
        return replace(node, **substitute_variables(asdict(node), values))
    if isinstance(node, dict):
        return {name: substitute_variables(each, values) for name, each in node.items()}
    if isinstance(node, tuple):
        return tuple(substitute_variables(each, values) for each in node)
    return node


def simplify_expression(operation: Operation, value: Expression, known: Valuation) -> Expression:
    """Substitute `known` and the aliases of `operation`, and fold the logic and the equalities.

    A large product gets its short form, so the result may be compared, but not executed.
    """
    products = map_short_products(operation.steps) if isinstance(value, Binding) else {}
    resolved = products.get(getattr(value, "name", "")) or resolve_aliases(operation, value)
    if resolved is not value and not _can_be_unset(operation, value, resolved):
        value = resolved
    if isinstance(value, Unary):
        operand = simplify_expression(operation, value.operand, known)
        if value.operator == "not" and isinstance(operand, Constant):
            return Constant(operand.value is not True)
        return replace(value, operand=operand)
    if not isinstance(value, Binary):
        return known.get(value, value)
    left, right = (simplify_expression(operation, e, known) for e in (value.left, value.right))
    if value.operator in ("and", "or"):
        for first, second in ((left, right), (right, left)):
            if isinstance(first, Constant):
                is_true = first.value is True
                return Constant(is_true) if is_true == (value.operator == "or") else second
    are_literals = isinstance(left, Constant) and isinstance(right, Constant)
    if value.operator in ("==", "!=") and (are_literals or left == right):
        return Constant((left == right) == (value.operator == "=="))
    if value.operator in ("<", ">") and left == right:
        return FALSE
    if value.operator in ("<", "<=", ">", ">=") and NULL in (left, right):
        return FALSE
    return replace(value, left=left, right=right)


def _can_be_unset(operation: Operation, binding: Expression, resolved: Expression) -> bool:
    """A `fresh()` decides no condition, so it stands for its binding on every path."""
    return (
        isinstance(binding, Binding)
        and not isinstance(resolved, Fresh)
        and binding.name in collect_partial_bindings(operation.steps)
    )


def decide_condition(
    operation: Operation, condition: Expression | None, known: Valuation
) -> bool | None:
    """Return `None` if `known` does not decide `condition`. An absent one is true."""
    value = simplify_expression(operation, condition or TRUE, known)
    return value.value is True if isinstance(value, Constant) else None


def list_conditions(operation: Operation) -> list[Expression]:
    steps = iter_steps(operation.steps)
    return [simplify_expression(operation, s.condition, {}) for s in steps if isinstance(s, If)]


def map_domains(
    conditions: Iterable[Expression], is_selected: Callable[[Expression], bool]
) -> dict[Expression, list[Expression]]:
    """Return the values that `conditions` distinguish for each selected variable."""
    domains: dict[Expression, dict[Expression, None]] = {}
    for node in iter_nodes(Unary("not", condition) for condition in conditions):
        if isinstance(node, Unary) and node.operator == "not":
            domains[node.operand] = dict.fromkeys((TRUE, FALSE))
        elif isinstance(node, Binary):
            for variable, other in ((node.left, node.right), (node.right, node.left)):
                if node.operator in ("and", "or"):
                    domains[variable] = dict.fromkeys((TRUE, FALSE))
                elif node.operator in ("==", "!=") and isinstance(other, Constant):
                    domains.setdefault(variable, {_OTHER_VALUE: None})[other] = None
    return {
        variable: list(domain)
        for variable, domain in domains.items()
        if not isinstance(variable, Constant | Unary | Binary) and is_selected(variable)
    }


def iter_valuations(
    conditions: Iterable[Expression], is_selected: Callable[[Expression], bool]
) -> Iterator[Valuation]:
    """Yield the combinations of the values of `map_domains`.

    A variable that would exceed `_MAX_VALUATION_COUNT` stays unknown, which must give no proof.
    """
    selected, valuation_count = {}, 1
    for variable, domain in map_domains(conditions, is_selected).items():
        if valuation_count * len(domain) <= _MAX_VALUATION_COUNT:
            selected[variable] = domain
            valuation_count *= len(domain)
    return (dict(zip(selected, values, strict=True)) for values in product(*selected.values()))


def iter_visits(
    operation: Operation,
    known: Valuation,
    initial_state: _State,
    advance_state: Callable[[_State, Step], _State],
) -> Iterator[tuple[Step, _State]]:
    """Yield each step that `known` admits, with each state in which a path arrives there.

    `advance_state` gives the state after a step. The handler of a step starts in the state before
    it, and a `transaction` or `lock` advances the state when its body ends.
    """

    def visit_block(
        steps: tuple[Step, ...], states: set[_State]
    ) -> Generator[tuple[Step, _State], None, set[_State]]:
        for step in steps:
            yield from ((step, state) for state in states)
            if isinstance(step, Return | Fail):
                return set()
            blocks, completed = get_blocks(step), states
            if isinstance(step, If):
                is_true, completed = decide_condition(operation, step.condition, known), set()
                blocks = blocks if is_true is None else (blocks[not is_true],)
            elif isinstance(step, Transaction | Lock):
                completed = yield from visit_block(step.steps, states)
                blocks = blocks[1:]
            successors = {advance_state(state, step) for state in completed}
            for block in blocks:
                successors |= yield from visit_block(block, states)
            states = successors
        return states

    return visit_block(operation.steps, {initial_state})


def can_be_unset_later(
    operation: Operation, known: Valuation, advance_state: Callable[[bool, Step], bool], name: str
) -> bool:
    """Tell whether a step that `advance_state` counts as later can use `name` without its `let`."""

    def advance_both(state: tuple[bool, bool], step: Step) -> tuple[bool, bool]:
        is_later, is_set = state
        sets_name = isinstance(step, Let) and name in dict(step.bindings)
        return advance_state(is_later, step), is_set or sets_name

    return name in collect_partial_bindings(operation.steps) and any(
        advance_both(state, step) == (True, False)
        and Binding(name) in iter_nodes(get_expressions(step))
        for step, state in iter_visits(operation, known, (False, False), advance_both)
    )


def list_reached_steps(operation: Operation, known: Valuation) -> list[Step]:
    return [step for step, _ in iter_visits(operation, known, None, lambda state, _: state)]
