"""Which repeats of a provider key are collisions with the call of another step or input.

A repeat of a key that another step, iteration or class stored is a violation if its `values`
differ. So is a `required` step's repeat of a key that another class or iteration stored, unless the
two inputs work for one polled row or message. The class is that of the `idempotency` requirement.
"""

from typing import NamedTuple

from retrycheck.analysis.key_patterns import KeyAnalysis, relate_keys
from retrycheck.model.constructs.dead_letters import is_last_delivery
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binding, BindingMember, Expression, iter_nodes
from retrycheck.model.steps import Call, Let, Read, Step, iter_steps, map_iterations
from retrycheck.schema.goals import StepReference
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.values import Value
from retrycheck.slices.slices import Slice


class SourceCell(Value, frozen=True):
    """The part of a provider key at `position` is read from `column` of `table`."""

    position: int
    table: str
    column: str


class CallPair(NamedTuple):
    """A call of the checked operation, and a call that may have stored its key."""

    step_index: int
    stored_by: StepReference


class KeyRelation(NamedTuple):
    """`is_unrelated` keys are assumed to differ, so executions that need them equal are void."""

    is_unrelated: bool
    is_other_iteration: bool


def list_keyed_calls(slice_: Slice, operation: Operation) -> list[Call]:
    """Return the calls of `operation` that a `by_key` external deduplicates."""
    return [
        step
        for step in iter_steps(operation.steps)
        if isinstance(step, Call) and step.key and not step.calls_operation
        if slice_.externals[step.target].idempotency == "by_key"
    ]


def relate_calls(slice_: Slice) -> dict[CallPair, KeyRelation]:
    """Return the pairs of calls whose equal keys can lose work of the checked operation.

    The first of such a pair is `required`, or one of the two has `values`.
    """
    operations = (slice_.operation, *slice_.peers)
    analysis = KeyAnalysis(operations, slice_.tables)
    iterations = map_iterations(slice_.operation.steps)
    calls = [(each, call) for each in operations for call in list_keyed_calls(slice_, each)]
    last_deliveries = filter(is_last_delivery, iter_steps(slice_.operation.steps))
    consumer_steps = {step.index for step in iter_steps(tuple(last_deliveries))}

    def is_consumers_repeat(*pair: Call) -> bool:
        """The consumer of a dead letter can make the call of its source, as a retry does."""
        if sum(call.index in consumer_steps for call in pair) != 1:
            return False
        first, second = ((list(c.values), _describe_arguments(slice_.operation, c)) for c in pair)
        return first == second

    relations = {}
    for own in list_keyed_calls(slice_, slice_.operation):
        for operation, other in calls:
            is_lossy = own.required or own.values or other.values
            is_comparable = own.target == other.target and len(own.key) == len(other.key)
            if own.bookkeeping or not is_comparable or not is_lossy:
                continue
            if operation is slice_.operation and is_consumers_repeat(own, other):
                continue
            relation = relate_keys(
                analysis.describe_key(slice_.operation, own.key),
                analysis.describe_key(operation, other.key),
            )
            pair = CallPair(own.index, StepReference(operation.name, other.index))
            relations[pair] = KeyRelation(
                relation != "overlapping",
                operation is slice_.operation
                and iterations.get(own.index) != iterations.get(other.index),
            )
    return relations


def _describe_arguments(operation: Operation, call: Call) -> list[object]:
    """Return the key and the values of `call`, with the table and key of each row that they use."""
    reads = {s.binding: s for s in iter_steps(operation.steps) if isinstance(s, Read)}

    def describe_node(node: Expression) -> object:
        if isinstance(node, BindingMember) and (read := reads.get(node.binding)):
            return read.table, node.member, list(map(describe_node, iter_nodes(read.key)))
        return getattr(node, "operator", node)

    return list(map(describe_node, iter_nodes((*call.key, *call.values.values()))))


def resolve_aliases(operation: Operation, expression: Expression) -> Expression:
    """Follow each binding that exactly one `let` defines."""
    while isinstance(expression, Binding):
        values = map_definitions(operation.steps).get(expression.name, ())
        if len(values) != 1:
            break
        expression = values[0]
    return expression


@memoize_by_identity(64)
def map_definitions(steps: tuple[Step, ...]) -> dict[str, list[Expression]]:
    """Return the values that the `let` steps give each name."""
    definitions: dict[str, list[Expression]] = {}
    for step in iter_steps(steps):
        for name, value in step.bindings if isinstance(step, Let) else ():
            definitions.setdefault(name, []).append(value)
    return definitions


def find_source_cell(
    slice_: Slice, operation: Operation, call: Call
) -> tuple[SourceCell | None, tuple[BindingMember, ...]]:
    """Return the first part of the key of `call` that is a column, and the key of its row."""
    reads = [step for step in iter_steps(operation.steps) if isinstance(step, Read)]
    for position, part in enumerate(call.key):
        if isinstance(member := resolve_aliases(operation, part), BindingMember):
            names = sorted({read.table for read in reads if read.binding == member.binding})
            if len(names) == 1 and member.member in (table := slice_.tables[names[0]]).columns:
                row_key = tuple(BindingMember(member.binding, name) for name in table.key)
                return SourceCell(position, names[0], member.member), row_key
    return None, ()


def get_owner_key(slice_: Slice, operation: Operation) -> tuple[str, ...] | None:
    """Return the fields that give an input of `operation` its class as the owner of a key.

    They are the `idempotency` key of the checked operation. An input of an operation that neither
    is in its `with` nor subscribes to the same topic has none, and is a class of its own.
    """
    checked = slice_.operation
    requirement = checked.requirements.get("idempotency")
    joined = (requirement and requirement.joined) or ()
    is_same_topic = checked.topic is not None and operation.topic == checked.topic
    if operation.name in (checked.name, *joined) or is_same_topic:
        return requirement.key if requirement else checked.input.identity
    return None
