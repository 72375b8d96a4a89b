"""What the kept steps of a cut observe, and which steps can change that."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sized
from itertools import product
from typing import NamedTuple

from retrycheck.analysis.footprints import (
    Channel,
    get_input_channel,
    get_key,
    get_output_channel,
    is_send,
)
from retrycheck.analysis.literal_paths import list_reachable_steps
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
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar

# In place of a column: whether a row or a provider key exists, and whether a row is locked.
PRESENCE, ROW_LOCK = "(presence)", "(lock)"
# In place of a service, for provider keys that all services share.
ALL_SERVICES = ""
# A step with more combinations of origins in its key observes all rows.
_MAX_PATTERN_COUNT = 16


class Namespace(NamedTuple):
    """Stands for any value of a root's field with this `namespace`."""

    name: str


# What is known of a value: a literal, a namespace, or with `None` nothing.
_Origin = Scalar | Namespace
_Origins = Mapping[str, _Origin]
_KeyedStep = TableStatement | PrefixRead | Call | Lookup
_NO_ORIGINS: _Origins = {}


class Demands:
    """Each member only grows.

    | Member | Holds |
    |---|---|
    | `cells` | by service and table or external, pairs of the origins of a key and a column |
    | `fields` | by channel, the fields that a receiver uses |
    | `origins` | by channel and field, those of the values that it gets |
    | `receivers` | by channel, the operations that count, or can change what is observed |
    | `replies` | by callee, the members of its result that a caller uses |
    | `counted_topics`, `callees` | those to which a publish counts; those with a kept step |
    | `counted_operations` | those that count their inputs |
    | `failing_callees` | those that can fail on each retry |
    | `blocking_steps` | pairs of an ordered subscriber and the index of a step that can fail so |
    | `locks`, `tested_locks` | pairs of a service and a kept lock; those with `on_busy` |
    """

    def __init__(self, counted_operations: Iterable[str]) -> None:
        self.cells = defaultdict[tuple[str, str], set[tuple[tuple[_Origin, ...], str]]](set)
        self.fields = defaultdict[Channel, set[str]](set)
        self.origins = defaultdict[tuple[Channel, str], set[_Origin]](set)
        self.receivers = defaultdict[Channel, dict[str, Operation]](dict)
        self.replies = defaultdict[str, set[str]](set)
        self.counted_topics: set[Channel] = set()
        self.callees: set[str] = set()
        self.counted_operations = frozenset(counted_operations)
        self.failing_callees: set[str] = set()
        self.blocking_steps: set[tuple[str, int]] = set()
        self.locks: set[tuple[str, str]] = set()
        self.tested_locks: set[tuple[str, str]] = set()

    def count_items(self) -> int:
        sizes: list[Sized] = [self.counted_topics, self.callees, self.locks, self.tested_locks]
        sizes += self.failing_callees, self.blocking_steps
        for groups in (self.cells, self.fields, self.origins, self.receivers, self.replies):
            sizes += groups.values()
        return sum(map(len, sizes))

    def observe_cells(
        self, service: str, operation: Operation, step: _KeyedStep, columns: Iterable[str]
    ) -> None:
        options = [self._list_origins(operation, part) for part in get_key(step)]
        keys = list(product(*options))
        keys = keys if len(keys) <= _MAX_PATTERN_COUNT else [()]
        self.cells[service, _get_target(step)].update(product(keys, columns))

    def add_root_origins(self, root: Operation) -> None:
        for name, origin in _get_root_origins(root).items():
            self.origins[get_input_channel(root), name].add(origin)

    def add_sent_origins(self, sender: Operation, step: Publish | Call) -> None:
        for name, value in step.values.items():
            self.origins[get_output_channel(step), name].update(self._list_origins(sender, value))

    def _list_origins(self, operation: Operation, value: Expression) -> tuple[_Origin, ...]:
        if isinstance(value, InputField) and operation.poll is None:
            return tuple(self.origins[get_input_channel(operation), value.name])
        return (_get_origin(value, _NO_ORIGINS),)

    def collect_columns(
        self, service: str, step: _KeyedStep, origins: _Origins = _NO_ORIGINS
    ) -> set[str]:
        """Return what kept steps observe of the rows or keys that `step` can name."""
        if not (cells := self.cells.get((service, _get_target(step)))):
            return set()
        key = [_get_origin(part, origins) for part in get_key(step)]
        return {name for other, name in cells if all(map(_can_be_equal, key, other))}

    def is_changed_by(self, service: str, step: Step, origins: _Origins = _NO_ORIGINS) -> bool:
        """Tell whether `step` itself counts, or changes something observed. It is no send."""
        if getattr(step, "counts", ()):
            return True
        if isinstance(step, Lock):
            locks = self.locks if step.lifetime == "unlimited" else self.tested_locks
            return (service, step.name) in locks
        if isinstance(step, Call):
            return any(self.collect_columns(s, step, origins) for s in (service, ALL_SERVICES))
        columns = self.collect_columns(service, step, origins) if isinstance(step, Write) else set()
        return bool(columns & step.assignments.keys() if isinstance(step, Update) else columns)

    def has_effect(self, operation: Operation, has_only_roots: bool) -> bool:
        """With `has_only_roots`, no sender in the model gives `operation` an input."""
        origins = _get_root_origins(operation) if has_only_roots else _NO_ORIGINS
        return self._reaches_effect([(operation, origins)])

    def has_receiver(self, send: Publish | Call) -> bool:
        """Tell whether the literals of `send` let a receiver have an effect."""
        return self._reaches_effect(list(self._iter_inputs(send, {})))

    def _reaches_effect(self, inputs: list[tuple[Operation, _Origins]]) -> bool:
        """An input that fails for good can block the others of its subscriber."""
        visited = set[tuple[str, tuple[tuple[str, _Origin], ...]]]()
        for operation, origins in inputs:
            if (key := (operation.name, tuple(origins.items()))) in visited:
                continue
            visited.add(key)
            service = get_service_name(operation.name)
            steps, sends = _find_reached_steps(operation.steps, origins)
            is_subscriber = operation.name in self.receivers.get(
                Channel(operation.topic or "", True), ()
            )
            if operation.name in self.counted_operations or any(
                self.is_changed_by(service, step, origins)
                or (is_subscriber and isinstance(step, Fail))
                or (operation.name, step.index) in self.blocking_steps
                for step in steps
            ):
                return True
            inputs += (item for send in sends for item in self._iter_inputs(send, origins))
        return False

    def _iter_inputs(
        self, send: Publish | Call, origins: _Origins
    ) -> Iterator[tuple[Operation, _Origins]]:
        sent = {name: _get_origin(value, origins) for name, value in send.values.items()}
        receivers = self.receivers.get(get_output_channel(send), {})
        return ((receiver, sent) for receiver in receivers.values())


_ReachedSteps = tuple[list[Step], list[Publish | Call]]


@memoize_by_identity(16_384)
def _get_reached_memo(_block: tuple[Step, ...]) -> dict[object, _ReachedSteps]:
    return {}


def _find_reached_steps(block: tuple[Step, ...], origins: _Origins) -> _ReachedSteps:
    """Return the steps that the literals of `origins` can reach, and the sends among them."""
    literals = {n: v for n, v in origins.items() if v is not None and not isinstance(v, Namespace)}
    # `True` equals 1, but only it decides a test of its field.
    memo, key = _get_reached_memo(block), tuple((n, type(v), v) for n, v in literals.items())
    if key not in memo:
        steps = list_reachable_steps(block, literals)
        memo[key] = steps, list(filter(is_send, steps))
    return memo[key]


def _get_root_origins(root: Operation) -> _Origins:
    return {
        name: Namespace(type_.namespace) if type_.namespace and root.poll is None else None
        for name, type_ in root.input.fields.items()
    }


def _get_origin(value: Expression, origins: _Origins) -> _Origin:
    if isinstance(value, InputField):
        return origins.get(value.name)
    return value.value if isinstance(value, Constant) else None


def _can_be_equal(left: _Origin, right: _Origin) -> bool:
    """A field with a namespace can hold any literal."""
    is_comparable = isinstance(left, Namespace) == isinstance(right, Namespace)
    return left is None or right is None or not is_comparable or left == right


def _get_target(step: _KeyedStep) -> str:
    """Provider keys of different lengths differ."""
    return f"{step.target} {len(step.key)}" if isinstance(step, Call | Lookup) else step.table
