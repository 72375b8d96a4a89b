"""The steps of an operation.

`index` is the position of a step in the preorder traversal that `iter_steps` performs. Mappings
are sorted by name, except `Let.bindings`, which is in evaluation order.

`match`, `for_each` and the `constructs` have no step: they are lowered to these. `on_error` is
`None` if the step has no handler, which differs from an empty handler. `compensates` holds the
indexes of the writes and calls whose work the step undoes. `counts` is set only in a composed
slice.
"""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterator
from typing import Any, Literal, TypeVar

from msgspec.structs import replace

from retrycheck.model.expressions import Binary, BindingMember, Expression, iter_nodes
from retrycheck.model.intent import Count
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.values import Value

_T = TypeVar("_T")

Isolation = Literal["read_committed", "mysql_repeatable_read", "snapshot", "serializable"]
LockLifetime = Literal["session", "ttl", "unlimited"]
BLOCK_MEMBERS = ("steps", "then_steps", "else_steps", "on_busy", "on_timeout", "on_error")


class Read(Value, frozen=True, tag="read"):
    """`bookkeeping`, here and on writes, is also true if the table is marked."""

    index: int
    table: str
    key: tuple[Expression, ...]
    for_update: bool = False
    binding: str | None = None
    bookkeeping: bool = False
    lagging: bool = False
    on_error: tuple[Step, ...] | None = None


class PrefixRead(Value, frozen=True, tag="prefix_read"):
    """Counts the rows whose key begins with `prefix` and that meet `where`, and adds `summand`."""

    index: int
    table: str
    prefix: tuple[Expression, ...]
    where: Expression | None = None
    summand: Expression | None = None
    binding: str | None = None
    bookkeeping: bool = False
    lagging: bool = False
    on_error: tuple[Step, ...] | None = None


class Insert(Value, frozen=True, tag="insert"):
    """`assignments` is the `set` of an upsert; `None` assigns the evaluated `values`."""

    index: int
    table: str
    key: tuple[Expression, ...]
    values: dict[str, Expression] = {}
    on_conflict: Literal["fail", "ignore", "update"] = "fail"
    where: Expression | None = None
    assignments: dict[str, Expression] | None = None
    binding: str | None = None
    bookkeeping: bool = False
    required: bool = False
    compensates: tuple[int, ...] = ()
    on_error: tuple[Step, ...] | None = None
    counts: tuple[Count, ...] = ()


class Update(Value, frozen=True, tag="update"):
    index: int
    table: str
    key: tuple[Expression, ...]
    assignments: dict[str, Expression] = {}
    where: Expression | None = None
    binding: str | None = None
    bookkeeping: bool = False
    required: bool = False
    compensates: tuple[int, ...] = ()
    on_error: tuple[Step, ...] | None = None
    counts: tuple[Count, ...] = ()


class Delete(Value, frozen=True, tag="delete"):
    index: int
    table: str
    key: tuple[Expression, ...]
    where: Expression | None = None
    binding: str | None = None
    bookkeeping: bool = False
    required: bool = False
    compensates: tuple[int, ...] = ()
    on_error: tuple[Step, ...] | None = None
    counts: tuple[Count, ...] = ()


class Transaction(Value, frozen=True, tag="transaction"):
    index: int
    steps: tuple[Step, ...]
    isolation: Isolation = "read_committed"
    on_error: tuple[Step, ...] | None = None


class Publish(Value, frozen=True, tag="publish"):
    """`outbox` is the qualified name `<service>.<name>`, or `None` for a direct publish."""

    index: int
    topic: str
    values: dict[str, Expression]
    outbox: str | None = None
    bookkeeping: bool = False
    required: bool = False
    compensates: tuple[int, ...] = ()
    on_error: tuple[Step, ...] | None = None
    counts: tuple[Count, ...] = ()


class Call(Value, frozen=True, tag="call"):
    """`target` is an external, or `<service>.<operation>`. An empty `key` is an absent one.

    `on_timeout` is `None` if the step has no handler, which differs from an empty handler.
    """

    index: int
    target: str
    key: tuple[Expression, ...] = ()
    values: dict[str, Expression] = {}
    retry: bool = False
    on_timeout: tuple[Step, ...] | None = None
    reconciles: bool = False
    binding: str | None = None
    bookkeeping: bool = False
    required: bool = False
    compensates: tuple[int, ...] = ()
    counts: tuple[Count, ...] = ()

    @property
    def calls_operation(self) -> bool:
        return "." in self.target


class Lookup(Value, frozen=True, tag="lookup"):
    """Asks the external `target` whether a call with `key` has been applied."""

    index: int
    target: str
    key: tuple[Expression, ...]
    retry: bool = False
    on_timeout: tuple[Step, ...] | None = None
    reconciles: bool = False
    binding: str | None = None


class Lock(Value, frozen=True, tag="lock"):
    """`on_busy` is `None` if the step waits, which differs from an empty handler."""

    index: int
    name: str
    key: tuple[Expression, ...]
    lifetime: LockLifetime
    steps: tuple[Step, ...]
    on_busy: tuple[Step, ...] | None = None


class Let(Value, frozen=True, tag="let"):
    index: int
    bindings: tuple[tuple[str, Expression], ...]


class Iteration(Value, frozen=True):
    """The element at `position`, from 0, of the input's list `field`.

    `loop` numbers the `for_each` steps of one operation as written, from 0.
    """

    loop: int
    field: str
    position: int


class If(Value, frozen=True, tag="if"):
    """With `iteration`, `then_steps` is one unrolled iteration of a `for_each`.

    `condition` then tests that the list has that element, and there are no `else_steps`. An input
    owes a `required` step of the iteration only if it has the element.

    A lowering sets `note`. A trace then has it in place of `condition`, and only if that is true.
    With `is_transparent`, the user has written `then_steps` without a condition: see `plain_forms`.
    """

    index: int
    condition: Expression
    then_steps: tuple[Step, ...] = ()
    else_steps: tuple[Step, ...] = ()
    iteration: Iteration | None = None
    note: str | None = None
    is_transparent: bool = False


class Return(Value, frozen=True, tag="return"):
    """The implicit `return: ok` at the end of an operation has no step."""

    index: int
    status: str
    values: dict[str, Expression] = {}
    rollback: bool = False
    rejected: bool = False
    abandoned: bool = False


class Fail(Value, frozen=True, tag="fail"):
    index: int
    reason: str
    abandoned: bool = False


Write = Insert | Update | Delete
TableStatement = Read | Write
Step = (
    TableStatement
    | PrefixRead
    | Transaction
    | Publish
    | Call
    | Lookup
    | Lock
    | Let
    | If
    | Return
    | Fail
)
_Blocks = tuple[tuple[Step, ...], ...]


class _Getters(dict[Any, Callable[[Any], _T]]):
    """A function for each type of step. It is faster than `match`, and fails for a missing type."""

    def __missing__(self, step_type: type) -> Callable[[Any], _T]:
        if step_type is Value:
            raise TypeError("a type of step has no entry in a table of model/steps.py")
        return self[step_type.__base__]


def _get_handler(step: TableStatement | PrefixRead | Publish) -> _Blocks:
    return () if step.on_error is None else (step.on_error,)


_BLOCK_GETTERS = _Getters[_Blocks](
    {
        **dict.fromkeys((Read, PrefixRead, Insert, Update, Delete, Publish), _get_handler),
        Transaction: lambda step: (step.steps, *_get_handler(step)),
        If: operator.attrgetter("then_steps", "else_steps"),
        Lock: lambda step: (step.steps, step.on_busy or ()),
        **dict.fromkeys((Call, Lookup), lambda step: (step.on_timeout or (),)),
        **dict.fromkeys((Let, Return, Fail), lambda step: ()),
    }
)


def get_blocks(step: Step) -> _Blocks:
    """Return the lists of steps that are nested directly in `step`."""
    return _BLOCK_GETTERS[type(step)](step)


def iter_steps(steps: tuple[Step, ...]) -> Iterator[Step]:
    """Yield `steps` and every step nested in them, in preorder."""
    return iter(_flatten_steps(steps) if len(steps) > 1 else _add_steps(steps, []))


@memoize_by_identity(1024)
def _flatten_steps(steps: tuple[Step, ...]) -> tuple[Step, ...]:
    return tuple(_add_steps(steps, []))


def _add_steps(steps: tuple[Step, ...], flattened: list[Step]) -> list[Step]:
    for step in steps:
        flattened.append(step)
        for block in get_blocks(step):
            _add_steps(block, flattened)
    return flattened


def map_steps(steps: tuple[Step, ...], convert: Callable[[Step], Step]) -> tuple[Step, ...]:
    """Return `steps` with `convert` applied to each step, after the steps nested in it."""
    converted = []
    for step in steps:
        blocks = {
            name: map_steps(block, convert)
            for name in BLOCK_MEMBERS
            if (block := getattr(step, name, None))
        }
        converted.append(convert(replace(step, **blocks) if blocks else step))
    return tuple(converted)


def map_iterations(
    steps: tuple[Step, ...], enclosing: tuple[Iteration, ...] = ()
) -> dict[int, tuple[Iteration, ...]]:
    """Return the iterations that enclose each step of a loop, outermost first, by step index."""
    iterations = {}
    for step in steps:
        inner = enclosing
        if enclosing:
            iterations[step.index] = enclosing
        if isinstance(step, If) and step.iteration is not None:
            inner = (*enclosing, step.iteration)
        for block in get_blocks(step):
            iterations.update(map_iterations(block, inner))
    return iterations


def _get_where(step: Write | PrefixRead) -> tuple[Expression, ...]:
    return () if step.where is None else (step.where,)


_EXPRESSION_GETTERS = _Getters[tuple[Expression, ...]](
    {
        **dict.fromkeys((Read, Lock, Lookup), operator.attrgetter("key")),
        PrefixRead: lambda step: (*step.prefix, *_get_where(step), *filter(None, [step.summand])),
        Insert: lambda step: (
            *step.key,
            *step.values.values(),
            *_get_where(step),
            *(step.assignments or {}).values(),
        ),
        Update: lambda step: (*step.key, *_get_where(step), *step.assignments.values()),
        Delete: lambda step: (*step.key, *_get_where(step)),
        Call: lambda step: (*step.key, *step.values.values()),
        **dict.fromkeys((Publish, Return), lambda step: tuple(step.values.values())),
        Let: lambda step: tuple(expression for _, expression in step.bindings),
        If: lambda step: (step.condition,),
        **dict.fromkeys((Transaction, Fail), lambda step: ()),
    }
)


def get_expressions(step: Step) -> tuple[Expression, ...]:
    """Return the expressions of `step` itself, without those of nested steps."""
    expressions = _EXPRESSION_GETTERS[type(step)](step)
    counts = getattr(step, "counts", ())
    return (*expressions, *iter_count_expressions(counts)) if counts else expressions


def iter_count_expressions(counts: tuple[Count, ...]) -> Iterator[Expression]:
    for count in counts:
        yield from filter(None, (count.when, *count.key, count.amount))


def counts_each_match(write: Write) -> bool:
    """Tell whether `write` sets a column by arithmetic, so that it counts even if it adds 0."""
    nodes = iter_nodes((getattr(write, "assignments", None) or {}).values())
    return any(isinstance(node, Binary) and node.operator in ("+", "-") for node in nodes)


def ignores_rejection(steps: tuple[Step, ...], call: Call) -> bool:
    """Tell whether `call` names an operation, lacks `reconciles`, and `steps` use no `outcome`."""
    if not call.calls_operation or call.reconciles:
        return False
    expressions = (expression for step in iter_steps(steps) for expression in get_expressions(step))
    return not call.binding or BindingMember(call.binding, "outcome") not in iter_nodes(expressions)


def list_bound_names(step: Step) -> list[str]:
    if isinstance(step, Let):
        return [name for name, _ in step.bindings]
    return [binding] if (binding := getattr(step, "binding", None)) else []


def get_step_target(step: Step) -> str:
    """Return the table, topic, external or callee of `step`, or an empty string."""
    return getattr(step, "table", "") or getattr(step, "topic", "") or getattr(step, "target", "")
