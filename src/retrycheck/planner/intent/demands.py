"""What the kept steps of a cut observe, and which steps can change that."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sized
from itertools import product

from retrycheck.analysis.footprints import (
    Channel,
    RowPattern,
    get_input_channel,
    get_key,
    get_output_channel,
    is_send,
)
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binary, Constant, Expression, InputField, Unary
from retrycheck.model.steps import (
    Call,
    Fail,
    If,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Return,
    Step,
    TableStatement,
    Transaction,
    Update,
    Write,
    get_blocks,
)
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar

# In place of a column: whether a row or a provider key exists, and whether a row is locked.
PRESENCE, ROW_LOCK = "(presence)", "(lock)"
# In place of a service, for provider keys that all services share.
ALL_SERVICES = ""
# A step with more combinations of literals in its key observes all rows.
_MAX_PATTERN_COUNT = 16

_KeyedStep = TableStatement | PrefixRead | Call | Lookup
# The fields of an input that are known to be literals.
_Literals = Mapping[str, Scalar]
_NO_LITERALS: _Literals = {}


class Demands:
    """Each member only grows.

    | Member | Holds |
    |---|---|
    | `cells` | by service and table or external, pairs of rows or keys and a column |
    | `fields` | by channel, the fields that a receiver uses |
    | `literals` | by channel and field, the literals that it gets, and `None` for any other value |
    | `receivers` | by channel, the operations that count, or can change what is observed |
    | `replies` | by callee, the members of its result that a caller uses |
    | `counted_topics`, `callees` | those to which a publish counts; those with a kept step |
    | `counted_operations` | those that count their inputs |
    | `locks`, `tested_locks` | pairs of a service and a kept lock; those with `on_busy` |
    """

    def __init__(self, counted_operations: Iterable[str]) -> None:
        self.cells = defaultdict[tuple[str, str], set[tuple[RowPattern, str]]](set)
        self.fields = defaultdict[Channel, set[str]](set)
        self.literals = defaultdict[tuple[Channel, str], set[Scalar]](set)
        self.receivers = defaultdict[Channel, dict[str, Operation]](dict)
        self.replies = defaultdict[str, set[str]](set)
        self.counted_topics: set[Channel] = set()
        self.callees: set[str] = set()
        self.counted_operations = frozenset(counted_operations)
        self.locks: set[tuple[str, str]] = set()
        self.tested_locks: set[tuple[str, str]] = set()

    def count_items(self) -> int:
        sizes: list[Sized] = [self.counted_topics, self.callees, self.locks, self.tested_locks]
        for groups in (self.cells, self.fields, self.literals, self.receivers, self.replies):
            sizes += groups.values()
        return sum(map(len, sizes))

    def observe_cells(
        self, service: str, operation: Operation, step: _KeyedStep, columns: Iterable[str]
    ) -> None:
        options = [self._list_literals(operation, part) for part in get_key(step)]
        keys = list(product(*options))
        keys = keys if len(keys) <= _MAX_PATTERN_COUNT else [()]
        target = _get_target(step)
        self.cells[service, target].update(product((RowPattern(target, k) for k in keys), columns))

    def add_sent_literals(self, sender: Operation, step: Publish | Call) -> None:
        for name, value in step.values.items():
            self.literals[get_output_channel(step), name].update(self._list_literals(sender, value))

    def _list_literals(self, operation: Operation, value: Expression) -> tuple[Scalar, ...]:
        if isinstance(value, InputField) and operation.poll is None:
            return tuple(self.literals[get_input_channel(operation), value.name])
        return (value.value if isinstance(value, Constant) else None,)

    def collect_columns(
        self, service: str, step: _KeyedStep, literals: _Literals = _NO_LITERALS
    ) -> set[str]:
        """Return what kept steps observe of the rows or keys that `step` can name."""
        target = _get_target(step)
        rows = RowPattern(target, tuple(_get_literal(part, literals) for part in get_key(step)))
        cells = self.cells.get((service, target), ())
        return {name for other, name in cells if other.overlaps(rows)}

    def is_changed_by(self, service: str, step: Step, literals: _Literals = _NO_LITERALS) -> bool:
        """Tell whether `step` itself counts, or changes something observed. It is no send."""
        if getattr(step, "counts", ()):
            return True
        if isinstance(step, Lock):
            locks = self.locks if step.lifetime == "unlimited" else self.tested_locks
            return (service, step.name) in locks
        if isinstance(step, Call):
            return any(self.collect_columns(s, step, literals) for s in (service, ALL_SERVICES))
        columns = (
            self.collect_columns(service, step, literals) if isinstance(step, Write) else set()
        )
        return bool(columns & step.assignments.keys() if isinstance(step, Update) else columns)

    def has_effect(self, operation: Operation) -> bool:
        return self._reaches_effect([(operation, {})])

    def has_receiver(self, send: Publish | Call) -> bool:
        """Tell whether the literals of `send` let a receiver have an effect."""
        return self._reaches_effect(list(self._iter_inputs(send, {})))

    def _reaches_effect(self, inputs: list[tuple[Operation, _Literals]]) -> bool:
        """An input that fails for good can block the others of its subscriber."""
        visited = set[tuple[str, tuple[tuple[str, Scalar], ...]]]()
        for operation, literals in inputs:
            if (key := (operation.name, tuple(literals.items()))) in visited:
                continue
            visited.add(key)
            service, steps = get_service_name(operation.name), list[Step]()
            _add_reachable_steps(operation.steps, literals, steps)
            is_subscriber = operation.name in self.receivers.get(
                Channel(operation.topic or "", True), ()
            )
            if operation.name in self.counted_operations or any(
                self.is_changed_by(service, step, literals)
                or (is_subscriber and isinstance(step, Fail))
                for step in steps
            ):
                return True
            inputs += (
                item for s in filter(is_send, steps) for item in self._iter_inputs(s, literals)
            )
        return False

    def _iter_inputs(
        self, send: Publish | Call, literals: _Literals
    ) -> Iterator[tuple[Operation, _Literals]]:
        values = ((name, _get_literal(value, literals)) for name, value in send.values.items())
        sent = {name: value for name, value in values if value is not None}
        receivers = self.receivers.get(get_output_channel(send), {})
        return ((receiver, sent) for receiver in receivers.values())


def _get_target(step: _KeyedStep) -> str:
    """Provider keys of different lengths differ."""
    return f"{step.target} {len(step.key)}" if isinstance(step, Call | Lookup) else step.table


def _get_literal(value: Expression, literals: _Literals) -> Scalar:
    """Return `None` unless `value` is known to be a literal other than `null`."""
    if isinstance(value, InputField):
        return literals.get(value.name)
    return value.value if isinstance(value, Constant) else None


def _evaluate_condition(condition: Expression, literals: _Literals) -> bool | None:
    """Return `None` if `literals` do not decide it."""
    match condition:
        case Unary("not", operand):
            return None if (value := _evaluate_condition(operand, literals)) is None else not value
        case Binary("and" | "or" as operator, left, right):
            values = _evaluate_condition(left, literals), _evaluate_condition(right, literals)
            deciding_value = operator == "or"
            if deciding_value in values:
                return deciding_value
            return None if None in values else not deciding_value
        case Binary("==" | "!=" as operator, left, right):
            sides = _get_literal(left, literals), _get_literal(right, literals)
            return None if None in sides else (sides[0] == sides[1]) == (operator == "==")
    return literal if isinstance(literal := _get_literal(condition, literals), bool) else None


def _add_reachable_steps(block: tuple[Step, ...], literals: _Literals, steps: list[Step]) -> bool:
    """Return whether an attempt can reach the end of `block`."""
    for step in block:
        steps.append(step)
        blocks = get_blocks(step)
        if (
            isinstance(step, If)
            and (value := _evaluate_condition(step.condition, literals)) is not None
        ):
            blocks = (step.then_steps if value else step.else_steps,)
        ends = [_add_reachable_steps(item, literals, steps) for item in blocks]
        if isinstance(step, Return | Fail) or (
            isinstance(step, If | Transaction) and not any(ends)
        ):
            return False
    return True
