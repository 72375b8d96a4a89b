"""Writes a topic with `messages` out: each type is a topic, and has handlers of its own.

The analyses take two subscribers of one topic for receivers of one message, and look for conflicts
only between different operations. So they also run on this form. It keeps all step indexes, with an
empty `let` in place of each step that the type excludes. The *selector* is the field that holds the
type: `message`, or a field of any topic or request that `mark_selector` has marked.
"""

import re
from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from retrycheck.model.declarations import MESSAGE_FIELD, FieldType, Message, Operation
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
    Call,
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
_NULL = Constant(None)


def add_type_suffix(name: str, message_type: str) -> str:
    return f"{name}{_DELIMITER}{message_type}{_DELIMITER}"


def remove_type_suffixes(text: str) -> str:
    """Return `text` with the declared name in place of each generated one."""
    return _TYPE_SUFFIX.sub("", text) if _DELIMITER in text else text


def is_forwarded(name: str) -> bool:
    """Tell whether `name` is that of a callee's copy, whose suffix is its qualified caller."""
    return "." in name.removeprefix(remove_type_suffixes(name))


def get_origin(name: str) -> str:
    """Return the subscriber for which `name` is a callee's copy, or else `name`."""
    return _TYPE_SUFFIX.findall(name)[-1] if is_forwarded(name) else name


def format_type_suffixes(text: str) -> str:
    """Return `text` with each generated name as in `commands[pay]`."""
    return _TYPE_SUFFIX.sub(r"[\1]", text)


def restore_fact_path(path: FactPath) -> FactPath:
    return path[0], remove_type_suffixes(path[1]), path[2]


def restore_edit(edit: Edit) -> Edit:
    step = edit.step and replace(edit.step, operation=remove_type_suffixes(edit.step.operation))
    path = tuple(map(remove_type_suffixes, edit.path))
    return replace(edit, text=format_type_suffixes(edit.text), path=path, step=step)


def mark_selector(message: Message, field: str, values: tuple[str | bool, ...]) -> Message:
    selector = FieldType("list", values, message_types=tuple(map(_format_type, values)))
    return replace(message, fields=message.fields | {field: selector})


def list_message_types(message: Message) -> tuple[str, ...]:
    """Return no type if `message` has no selector."""
    selector = _find_selector(message)
    return tuple(map(_format_type, message.fields[selector].literals)) if selector else ()


def _format_type(value: object) -> str:
    return str(value).lower() if isinstance(value, bool) else str(value)


def _get_selector_value(message: Message, message_type: str) -> Constant:
    literals = message.fields[_find_selector(message)].literals
    return Constant(literals[list_message_types(message).index(message_type)])


def _find_selector(message: Message) -> str:
    """Only in a topic with `messages` does another field have `message_types`."""
    names = [name for name, field in message.fields.items() if field.message_types]
    if MESSAGE_FIELD in names:
        return MESSAGE_FIELD
    fields = ((name, message.fields[name]) for name in names)
    return next((n for n, f in fields if f.message_types == (*map(_format_type, f.literals),)), "")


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
    """Return the messages of one type. They have the selector only if that is their identity."""
    selector = _find_selector(message)
    identity = tuple(name for name in message.identity if name != selector) or message.identity
    omitted = {selector}.difference(identity) | {
        get_list_name(name)
        for name, field in message.fields.items()
        if field.message_types and message_type not in field.message_types
    }
    fields = {
        name: FieldType("list", (_get_selector_value(message, message_type).value,))
        if name == selector
        else replace(field, message_types=())
        for name, field in message.fields.items()
        if get_list_name(name) not in omitted
    }
    lists = {name: each for name, each in message.lists.items() if name not in omitted}
    return Message(fields, identity, lists)


def split_topics(topics: Mapping[str, Message]) -> dict[str, Message]:
    """Return a topic for each type of each of `topics` that has `messages`."""
    return {
        add_type_suffix(name, message_type): narrow_message(message, message_type)
        for name, message in topics.items()
        for message_type in list_message_types(message)
    }


def split_operation(
    operation: Operation, topics: Mapping[str, Message], callees: Mapping[str, Message]
) -> list[Operation]:
    """Return a handler for each handled type, which sends to the channel of each type.

    `topics` and `callees` have at least the messages with a selector, also that of `operation`.
    """

    def convert_send(step: Step) -> Step:
        if not isinstance(step, Publish | Call):
            return step
        member, messages = ("topic", topics) if isinstance(step, Publish) else ("target", callees)
        if (message := messages.get(getattr(step, member))) is None:
            return step
        message_type = _format_type(getattr(step.values.get(_find_selector(message)), "value", ""))
        if message_type not in list_message_types(message):
            return step
        fields = narrow_message(message, message_type).fields
        values = {name: value for name, value in step.values.items() if name in fields}
        target = add_type_suffix(getattr(step, member), message_type)
        return replace(step, values=values, **{member: target})

    marked = topics.get(operation.topic) if operation.topic else callees.get(operation.name)
    handlers = [operation]
    if marked is not None and (types := list_message_types(marked)):
        selector = _find_selector(marked)
        fields = operation.input.fields | {selector: marked.fields[selector]}
        operation = replace(operation, input=replace(operation.input, fields=fields))
        handled = [name for name in types if name in (find_filtered_types(operation) or types)]
        handlers = [_build_handler(operation, name, len(handled) > 1) for name in handled]
    converted = ((each, map_steps(each.steps, convert_send)) for each in handlers)
    return [
        each if steps == each.steps else replace(each, steps=steps) for each, steps in converted
    ]


def get_message_type(handler: Operation) -> str:
    """Return the type for which `split_operation` has built `handler`, if it has."""
    return "".join(_TYPE_SUFFIX.findall(handler.topic or handler.name)[-1:])


def specialize_expression(handler: Operation, message: Message, value: Expression) -> Expression:
    """Convert `value`, an expression of the receiver of `message` that `handler` was built from."""
    selector: Expression = InputField(_find_selector(message))
    known = {selector: _get_selector_value(message, get_message_type(handler))}
    value = fold_constants(value, known)
    defined = {name for step in iter_steps(handler.steps) for name in list_bound_names(step)}
    return _remove_undefined(value, handler.input, defined)


def remove_excluded_steps(steps: tuple[Step, ...]) -> tuple[Step, ...]:
    """Decide each branch whose condition compares constants. All step indexes stay."""
    return _specialize_block(steps, {})


def switches_type(old: Step, new: Step) -> bool:
    """Tell whether both steps publish to one topic, with different literals in `message`."""
    if not (isinstance(old, Publish) and isinstance(new, Publish) and old.topic == new.topic):
        return False
    first, second = (step.values.get(MESSAGE_FIELD) for step in (old, new))
    return type(first) is type(second) is Constant and first != second


def narrow_key(key: tuple[str, ...], message: Message) -> tuple[str, ...]:
    """Return the fields of `key` that the one type of `message` has."""
    return tuple(name for name in key if name in message.fields)


def narrow_fact(value: FactValue, message: Message) -> FactValue | None:
    if not isinstance(value, KeyFields):
        return value
    return KeyFields(key) if (key := narrow_key(value.key, message)) else None


def _build_handler(operation: Operation, message_type: str, is_renamed: bool) -> Operation:
    channel = add_type_suffix(operation.topic or operation.name, message_type)
    selector = _find_selector(operation.input)
    message = narrow_message(operation.input, message_type)
    selected = _get_selector_value(operation.input, message_type)
    steps = _specialize_block(operation.steps, {InputField(selector): selected})
    kept = list(iter_steps(steps))
    defined = {name for step in kept for name in list_bound_names(step)}

    def remove_references(step: Step) -> Step:
        step = map_expressions(step, lambda value: _remove_undefined(value, message, defined))
        undone = getattr(step, "compensates", ())
        remaining = tuple(index for index in undone if not isinstance(kept[index], Let))
        return step if remaining == undone else replace(step, compensates=remaining)

    steps = map_steps(steps, remove_references)
    if selector not in operation.input.identity:
        message = _separate_identity(message, kept, channel)
    requirements = {
        name: replace(requirement, key=key)
        for name, requirement in operation.requirements.items()
        if (key := narrow_key(requirement.key, message))
    }
    name = add_type_suffix(operation.name, message_type) if is_renamed else operation.name
    topic = operation.topic and channel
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
    return replace(message, fields=fields, identity_scope=remove_type_suffixes(namespace))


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
                bindings.append((name, value := fold_constants(written, known)))
                if isinstance(value, Constant):
                    known[Binding(name)] = value
            result.append(replace(step, bindings=tuple(bindings)))
            continue
        step = map_expressions(step, lambda value: fold_constants(value, known))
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


def fold_constants(value: Expression, known: Mapping[Expression, Constant]) -> Expression:
    if isinstance(value, Unary):
        operand = fold_constants(value.operand, known)
        if value.operator == "not" and isinstance(operand, Constant):
            return Constant(not operand.value)
        return replace(value, operand=operand)
    if not isinstance(value, Binary):
        return known.get(value, value)
    left, right = (fold_constants(side, known) for side in (value.left, value.right))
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
