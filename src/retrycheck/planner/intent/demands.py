"""What the kept steps of a cut observe, and which steps can change that."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sized
from itertools import product

from retrycheck.analysis.footprints import (
    Channel,
    RowPattern,
    get_input_channel,
    get_key,
    get_output_channel,
    is_send,
)
from retrycheck.analysis.literal_paths import (
    Literals,
    collect_sent_literals,
    get_literal,
    list_reachable_steps,
)
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Constant, Expression, InputField
from retrycheck.model.steps import (
    Call,
    Fail,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Step,
    TableStatement,
    Update,
    Write,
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
_NO_LITERALS: Literals = {}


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
        self, service: str, step: _KeyedStep, literals: Literals = _NO_LITERALS
    ) -> set[str]:
        """Return what kept steps observe of the rows or keys that `step` can name."""
        target = _get_target(step)
        rows = RowPattern(target, tuple(get_literal(part, literals) for part in get_key(step)))
        cells = self.cells.get((service, target), ())
        return {name for other, name in cells if other.overlaps(rows)}

    def is_changed_by(self, service: str, step: Step, literals: Literals = _NO_LITERALS) -> bool:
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

    def _reaches_effect(self, inputs: list[tuple[Operation, Literals]]) -> bool:
        """An input that fails for good can block the others of its subscriber."""
        visited = set[tuple[str, tuple[tuple[str, Scalar], ...]]]()
        for operation, literals in inputs:
            if (key := (operation.name, tuple(literals.items()))) in visited:
                continue
            visited.add(key)
            service, steps = (
                get_service_name(operation.name),
                list_reachable_steps(operation.steps, literals),
            )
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
        self, send: Publish | Call, literals: Literals
    ) -> Iterator[tuple[Operation, Literals]]:
        sent = collect_sent_literals(send, literals)
        receivers = self.receivers.get(get_output_channel(send), {})
        return ((receiver, sent) for receiver in receivers.values())


def _get_target(step: _KeyedStep) -> str:
    """Provider keys of different lengths differ."""
    return f"{step.target} {len(step.key)}" if isinstance(step, Call | Lookup) else step.table
