"""Writes a topic with `messages` out: each type is a topic, and has handlers of its own.

The analyses take two subscribers of one topic for receivers of one message, and look for conflicts
only between different operations. So they also run on this form. It keeps all step indexes, with an
empty `let` in place of each step that the type excludes.
"""

import re
from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from retrycheck.model.declarations import MESSAGE_FIELD, Message, Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    Constant,
    Exists,
    Expression,
    InputField,
    Unary,
    get_binding_name,
    iter_nodes,
)
from retrycheck.model.lists import get_list_name
from retrycheck.model.rewriting import map_blocks, map_expressions, map_operands
from retrycheck.model.steps import (
    Fail,
    If,
    Let,
    Publish,
    Return,
    Step,
    iter_steps,
    list_bound_names,
    map_steps,
)
from retrycheck.schema.edits import Edit
from retrycheck.schema.facts import FactPath, FactValue, KeyFields

FILTER_NOTE = "`messages` does not list its type"
# It encloses the type in a generated name. No declared name has an unprintable character.
_DELIMITER = "\x1f"
_TYPE_SUFFIX = re.compile(f"{_DELIMITER}([^{_DELIMITER}]*){_DELIMITER}")
_MESSAGE = InputField(MESSAGE_FIELD)
_NULL = Constant(None)


def add_type_suffix(name: str, message_type: str) -> str:
    return f"{name}{_DELIMITER}{message_type}{_DELIMITER}"


def remove_type_suffixes(text: str) -> str:
    """Return `text` with the declared name in place of each generated one."""
    return _TYPE_SUFFIX.sub("", text) if _DELIMITER in text else text


def format_type_suffixes(text: str) -> str:
    """Return `text` with each generated name as in `commands[pay]`."""
    return _TYPE_SUFFIX.sub(r"[\1]", text)


def restore_fact_path(path: FactPath) -> FactPath:
    return path[0], remove_type_suffixes(path[1]), path[2]


def restore_edit(edit: Edit) -> Edit:
    step = edit.step and replace(edit.step, operation=remove_type_suffixes(edit.step.operation))
    path = tuple(map(remove_type_suffixes, edit.path))
    return replace(edit, text=format_type_suffixes(edit.text), path=path, step=step)


def list_message_types(message: Message) -> tuple[str, ...]:
    """Return no type if `message` is not that of a topic with `messages`."""
    field = message.fields.get(MESSAGE_FIELD)
    return tuple(map(str, field.literals)) if field and field.message_types else ()


def find_filtered_types(operation: Operation) -> set[str] | None:
    """Return the `messages` of the subscription, or `None` if it gets all types."""
    if not (operation.steps and isinstance(first := operation.steps[0], If)):
        return None
    nodes = iter_nodes([first.condition] if first.note == FILTER_NOTE else [])
    return {str(node.value) for node in nodes if isinstance(node, Constant)} or None


def collect_partial_fields(operation: Operation) -> set[str]:
    """Return the fields that some type of message which `operation` handles does not have."""
    handled = find_filtered_types(operation)
    return {
        name
        for name, field in operation.input.fields.items()
        if field.message_types and name != MESSAGE_FIELD
        if handled is None or not handled.issubset(field.message_types)
    }


def narrow_message(message: Message, message_type: str) -> Message:
    """Return the fields and the identity of the messages of one type."""
    identity = _remove_message_field(message.identity)
    omitted = {MESSAGE_FIELD}.union(
        get_list_name(name)
        for name, field in message.fields.items()
        if field.message_types and message_type not in field.message_types
    )
    fields = {
        name: replace(field, message_types=())
        for name, field in message.fields.items()
        if get_list_name(name) not in omitted
    }
    if MESSAGE_FIELD in identity:
        field = message.fields[MESSAGE_FIELD]
        fields[MESSAGE_FIELD] = replace(field, literals=(message_type,), message_types=())
    lists = {name: each for name, each in message.lists.items() if name not in omitted}
    return Message(fields, identity, lists)


def split_topics(topics: Mapping[str, Message]) -> dict[str, Message]:
    """Return a topic for each type of each of `topics` that has `messages`."""
    return {
        add_type_suffix(name, message_type): narrow_message(message, message_type)
        for name, message in topics.items()
        for message_type in list_message_types(message)
    }


def split_operation(operation: Operation, topics: Mapping[str, Message]) -> list[Operation]:
    """Return a handler for each handled type, which publishes to the topics of `split_topics`."""

    def convert_publish(step: Step) -> Step:
        if not isinstance(step, Publish):
            return step
        message_type = getattr(step.values.get(MESSAGE_FIELD), "value", "")
        if message_type not in list_message_types(topics[step.topic]):
            return step
        fields = narrow_message(topics[step.topic], message_type).fields
        values = {name: value for name, value in step.values.items() if name in fields}
        return replace(step, topic=add_type_suffix(step.topic, message_type), values=values)

    if (steps := map_steps(operation.steps, convert_publish)) != operation.steps:
        operation = replace(operation, steps=steps)
    if operation.topic is None or not (types := list_message_types(operation.input)):
        return [operation]
    handled = [name for name in types if name in (find_filtered_types(operation) or types)]
    return [_build_handler(operation, name, len(handled) > 1) for name in handled]


def get_message_type(handler: Operation) -> str:
    """Return the type for which `split_operation` has built `handler`, if it has."""
    return match[1] if (match := _TYPE_SUFFIX.search(handler.topic or "")) else ""


def specialize_expression(handler: Operation, value: Expression) -> Expression:
    """Convert `value`, an expression of the operation from which `handler` was built."""
    known = {_MESSAGE: Constant(get_message_type(handler))}
    defined = {name for step in iter_steps(handler.steps) for name in list_bound_names(step)}
    return _remove_undefined(_fold_constants(value, dict(known.items())), handler.input, defined)


def narrow_key(key: tuple[str, ...], message: Message) -> tuple[str, ...] | None:
    """Return `key` for the one type of `message`, or `None` if that lacks one of its fields."""
    key = tuple(name for name in key if name != MESSAGE_FIELD or name in message.fields)
    return key if key and message.fields.keys() >= set(key) else None


def narrow_fact(value: FactValue, message: Message) -> FactValue | None:
    if not isinstance(value, KeyFields):
        return value
    return KeyFields(key) if (key := narrow_key(value.key, message)) else None


def _remove_message_field(key: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(name for name in key if name != MESSAGE_FIELD) or key


def _build_handler(operation: Operation, message_type: str, is_renamed: bool) -> Operation:
    topic = add_type_suffix(operation.topic or "", message_type)
    message = narrow_message(operation.input, message_type)
    steps = _specialize_block(operation.steps, {_MESSAGE: Constant(message_type)})
    kept = list(iter_steps(steps))
    defined = {name for step in kept for name in list_bound_names(step)}

    def remove_references(step: Step) -> Step:
        step = map_expressions(step, lambda value: _remove_undefined(value, message, defined))
        undone = getattr(step, "compensates", ())
        remaining = tuple(index for index in undone if not isinstance(kept[index], Let))
        return step if remaining == undone else replace(step, compensates=remaining)

    steps = map_steps(steps, remove_references)
    if MESSAGE_FIELD not in operation.input.identity:
        message = _separate_identity(message, kept, topic)
    requirements = {
        name: replace(requirement, key=key)
        for name, requirement in operation.requirements.items()
        if (key := narrow_key(requirement.key, message))
    }
    name = add_type_suffix(operation.name, message_type) if is_renamed else operation.name
    return replace(
        operation, name=name, topic=topic, input=message, steps=steps, requirements=requirements
    )


def _separate_identity(message: Message, steps: Iterable[Step], namespace: str) -> Message:
    """Give `namespace` to each field of the identity that no key has without all the others."""
    identity = set[Expression](map(InputField, message.identity))
    keys = (set(getattr(step, "key", None) or getattr(step, "prefix", ())) for step in steps)
    separate = identity.difference(*(key for key in keys if not key >= identity))
    fields = {
        name: replace(field, namespace=namespace)
        if InputField(name) in separate and not field.is_message_identifier
        else field
        for name, field in message.fields.items()
    }
    return replace(message, fields=fields)


def _specialize_block(
    steps: tuple[Step, ...], known: dict[Expression, Constant]
) -> tuple[Step, ...]:
    """`known` has the values that the type decides, and gains those that `steps` bind."""
    result, pending = list[Step](), list(reversed(steps))
    # The placeholders of an `else` follow the steps of its `then`, so they are pending steps too.
    while pending:
        step = pending.pop()
        if isinstance(step, Let):
            bindings = []
            for name, written in step.bindings:
                bindings.append((name, value := _fold_constants(written, known)))
                if isinstance(value, Constant):
                    known[Binding(name)] = value
            result.append(replace(step, bindings=tuple(bindings)))
            continue
        step = map_expressions(step, lambda value: _fold_constants(value, known))
        if isinstance(step, If) and isinstance(step.condition, Constant):
            blocks = [step.then_steps, step.else_steps]
            skipped = int(step.condition.value is True)
            blocks[skipped] = _build_placeholders(blocks[skipped])
            pending += reversed((Let(step.index, ()), *blocks[0], *blocks[1]))
            continue
        result.append(map_blocks(step, lambda block: _specialize_block(block, dict(known))))
        if isinstance(step, Return | Fail):
            return (*result, *_build_placeholders(tuple(reversed(pending))))
    return tuple(result)


def _build_placeholders(steps: tuple[Step, ...]) -> tuple[Step, ...]:
    return tuple(Let(step.index, ()) for step in iter_steps(steps))


def _fold_constants(value: Expression, known: Mapping[Expression, Constant]) -> Expression:
    if isinstance(value, Unary):
        operand = _fold_constants(value.operand, known)
        if value.operator == "not" and isinstance(operand, Constant):
            return Constant(not operand.value)
        return replace(value, operand=operand)
    if not isinstance(value, Binary):
        return known.get(value, value)
    left, right = (_fold_constants(side, known) for side in (value.left, value.right))
    if value.operator in ("==", "!=") and type(left) is type(right) is Constant:
        return Constant((left == right) == (value.operator == "=="))
    for side, other in ((left, right), (right, left)) if value.operator in ("and", "or") else ():
        if isinstance(side, Constant):
            is_deciding = bool(side.value) == (value.operator == "or")
            return Constant(bool(side.value)) if is_deciding else other
    return replace(value, left=left, right=right)


def _remove_undefined(value: Expression, message: Message, defined: Container[str]) -> Expression:
    """A field that `message` lacks is `null`, and so is a binding that is not `defined`."""

    def convert_operand(operand: Expression) -> Expression:
        if isinstance(operand, InputField):
            return operand if operand.name in message.fields else _NULL
        if (name := get_binding_name(operand)) is None or name in defined:
            return operand
        return Constant(False) if isinstance(operand, Exists) else _NULL

    return map_operands(value, convert_operand)
