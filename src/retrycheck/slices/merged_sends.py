"""Sends to which different inputs can give one identity, so that the receiver acts on only one.

It is a premise wherever the steps drop a field that can name an entity, or the model shows that
each input needs its own effect. It is an assumption only for the identifier of a message, and for a
column that no step gives a shared value.
"""

import functools
from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel, get_output_channel, is_send
from retrycheck.model.declarations import FieldType, Message, Operation
from retrycheck.model.expressions import Binary, Constant, Expression, Fresh, InputField, RowColumn
from retrycheck.model.steps import (
    Call,
    Insert,
    Publish,
    Step,
    Update,
    iter_steps,
    map_iterations,
    map_steps,
)
from retrycheck.slices.slices import Slice

# Stands for the position of a list's element among the fields that tell inputs apart.
ELEMENT_FIELD = "list position"


def get_message(slice_: Slice, channel: Channel) -> Message:
    return slice_.topics[channel.name] if channel.is_topic else slice_.callees[channel.name].input


def replace_message(slice_: Slice, channel: Channel, message: Message) -> Slice:
    if channel.is_topic:
        return replace(slice_, topics=slice_.topics | {channel.name: message})
    callee = replace(slice_.callees[channel.name], input=message)
    return replace(slice_, callees=slice_.callees | {channel.name: callee})


def iter_omitted_fields(
    operation: Operation, get_sent_message: Callable[[Channel], Message]
) -> Iterator[tuple[Publish | Call, str]]:
    """Yield each send with each field that tells inputs apart, and that its identity omits."""
    requirement = operation.requirements.get("idempotency")
    class_key = requirement.key if requirement else operation.input.identity
    iterations = map_iterations(operation.steps) if operation.input.lists else {}
    for step in iter_steps(operation.steps):
        if is_send(step) and not step.bookkeeping:
            identity = get_sent_message(get_output_channel(step)).identity
            parts = [step.values[name] for name in identity]
            if not any(isinstance(part, Fresh) for part in parts):
                if not all(InputField(name) in parts for name in operation.input.identity):
                    yield from ((step, name) for name in class_key if InputField(name) not in parts)
                if step.index in iterations:
                    yield step, ELEMENT_FIELD


def can_merge_inputs(slice_: Slice) -> bool:
    return any(iter_omitted_fields(slice_.operation, functools.partial(get_message, slice_)))


def needs_own_effect(
    send: Publish | Call,
    get_sent_message: Callable[[Channel], Message],
    iter_receivers: Callable[[Channel], Iterable[Operation]],
) -> bool:
    """Tell whether `send` is `required`, its identity has an amount, or a receiver counts that.

    A receiver that passes the whole identity on stands for its own receivers.
    """
    message = get_sent_message(get_output_channel(send))
    if send.required or any(
        message.fields[name].kind == "int" and not isinstance(send.values[name], Constant)
        for name in message.identity
    ):
        return True
    pending = [(get_output_channel(send), frozenset(map(InputField, message.identity)))]
    for channel, identity in pending:
        for receiver in iter_receivers(channel):
            if _counts_identity(receiver, identity):
                return True
            for step in filter(is_send, iter_steps(receiver.steps)):
                target = get_output_channel(step)
                names = get_sent_message(target).identity
                passed = {
                    name: step.values[name] for name in names if step.values[name] in identity
                }
                hop = target, frozenset(map(InputField, passed))
                if identity == set(passed.values()) and not step.bookkeeping and hop not in pending:
                    pending.append(hop)
    return False


def _counts_identity(receiver: Operation, identity: frozenset[InputField]) -> bool:
    return any(
        isinstance(value, Binary)
        and value.left == RowColumn(column)
        and (len(step.assignments or ()) == 1 or not step.where)
        and identity <= set(step.key)
        for step in iter_steps(receiver.steps)
        if isinstance(step, Insert | Update) and not step.bookkeeping
        for column, value in (step.assignments or {}).items()
    )


def get_origin_name(field: str) -> str:
    """Return a field that no message can declare."""
    return f"the sender's {field}"


def add_origin_field(slice_: Slice, channel: Channel, field: str) -> Slice:
    """Let each send on `channel` also carry `field` of its input.

    The sender then keeps identity for the new field unless it merges inputs that differ in `field`.
    """
    name, type_ = get_origin_name(field), slice_.operation.input.fields.get(field)
    if type_ is None or type_.kind == "unique":
        type_ = FieldType("string")
    elif type_.kind == "sequence":
        type_ = FieldType("int")

    def extend_operation(operation: Operation) -> Operation:
        iterations = map_iterations(operation.steps)

        def extend_step(step: Step) -> Step:
            if not is_send(step) or get_output_channel(step) != channel:
                return step
            value: Expression = Constant(None)
            if operation is slice_.operation and field == ELEMENT_FIELD:
                value = Constant(
                    str([iteration.position for iteration in iterations.get(step.index, ())])
                )
            elif operation is slice_.operation:
                value = InputField(field)
            return replace(step, values=dict(sorted((step.values | {name: value}).items())))

        return replace(operation, steps=map_steps(operation.steps, extend_step))

    message = get_message(slice_, channel)
    fields = message.fields | {name: replace(type_, optional=True)}
    slice_ = replace_message(slice_, channel, replace(message, fields=dict(sorted(fields.items()))))
    operation, *peers = map(extend_operation, (slice_.operation, *slice_.peers))
    return replace(slice_, operation=operation, peers=tuple(peers))
