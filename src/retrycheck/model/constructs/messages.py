"""Lower the steps and filters that name a type of message. `topics` lowers the declaration."""

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import Block, BlockCompiler
from retrycheck.model.constructs.topics import Subscription, TopicOptions
from retrycheck.model.declarations import MESSAGE_FIELD, FieldType, Message
from retrycheck.model.expressions import (
    ABSENT_TEXT,
    Binary,
    Binding,
    Constant,
    Expression,
    InputField,
    Unary,
    join_conditions,
)
from retrycheck.model.intent import Count, OperationCounts
from retrycheck.model.lists import get_list_name, get_scalar_fields
from retrycheck.model.steps import Fail, If, Let, Lock, Return, Step, get_blocks, get_expressions
from retrycheck.model.syntax.nodes import Node, get_entries
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.model.type_channels import FILTER_NOTE
from retrycheck.schema.locations import Location

_MESSAGE = InputField(MESSAGE_FIELD)
# The values that follow from the type of the message, on one path.
_KnownValues = dict[Expression, Constant]


def compile_typed_values(
    blocks: BlockCompiler, index: int, entries: Entries, topic: Message, options: TopicOptions
) -> dict[str, Expression]:
    """Return the `values` of a publish, with its `message` and a filler for each foreign field."""
    reader, location = blocks.reader, blocks.locations[index]
    topic_name, name = (
        reader.read_name(entries["publish"]),
        reader.read_name(entries.get("message")),
    )
    if name not in options.messages:
        if name:
            _report_unknown_type(reader, entries["message"], name, topic_name, options)
        elif "message" not in entries:
            text = f"`{topic_name}` has `messages`, so the `publish` step needs `message`"
            reader.report(location, "missing-key", text, reader.suggest_name("", options.messages))
        return blocks.arguments.compile_message(location, entries["values"], topic_name, None)
    foreign = _collect_foreign_fields(options, name)
    own = Message(
        {
            field: item
            for field, item in topic.fields.items()
            if get_list_name(field) not in foreign and field != MESSAGE_FIELD
        },
        tuple(field for field in topic.identity if field != MESSAGE_FIELD),
        {field: item for field, item in topic.lists.items() if field not in foreign},
    )
    values = blocks.arguments.compile_message(location, entries["values"], name, own)
    identity = [values.get(field) for field in topic.identity]
    for field, field_type in topic.fields.items():
        if get_list_name(field) in foreign:
            is_distinct = field_type.kind == "unique" and field in get_scalar_fields(topic)
            is_identified = len(identity) == 1 and _is_string(topic.fields[topic.identity[0]])
            filler = identity[0] if is_distinct and is_identified else None
            values[field] = filler or _build_filler(field, field_type)
    return dict(sorted((values | {MESSAGE_FIELD: Constant(name)}).items()))


def build_filter(blocks: BlockCompiler, operation: Entries, subscription: Subscription) -> Block:
    """Return the step that ends an attempt on a type that `subscription` does not handle."""
    export = blocks.context.imports.get_topic(subscription.topic)
    if not subscription.messages or export.topic is None:
        return ()
    node, options = get_entries(operation["subscribe"])["messages"], export.get_options()
    for name, item in NodeReader().read_names(node).items():
        if name not in options.messages:
            _report_unknown_type(blocks.reader, item, name, subscription.topic, options)
    if options.messages.keys() <= set(subscription.messages):
        return ()
    location, is_own = node.get_key_location(), blocks.frame.parent is None
    condition = join_conditions(Binary("!=", _MESSAGE, Constant(n)) for n in subscription.messages)
    if is_own:
        blocks.counts.restrict_operation(Unary("not", condition))
    # A plain `return` would skip the `required` steps, as that of a dead letter does.
    ending = Return(blocks.add_generated_step(location), "filtered", rejected=is_own)
    return (If(blocks.add_generated_step(location), condition, (ending,), note=FILTER_NOTE),)


def check_field_reads(
    blocks: BlockCompiler, steps: Block, counts: OperationCounts, options: TopicOptions
) -> None:
    """Report each read of a field that a message of some type reaches without having it."""
    reports: dict[tuple[Location, str], str] = {}
    for name in options.messages:
        finder = _ForeignReadFinder(_collect_foreign_fields(options, name), counts)
        known: _KnownValues = {_MESSAGE: Constant(name)}
        finder.visit_counts(None, known)
        finder.visit_block(steps, known)
        for index, field in finder.reads:
            location = blocks.location if index is None else blocks.locations[index]
            reports.setdefault((location, field), name)
    for (location, field), name in reports.items():
        message = f"this step reads `input.{field}`, which a `{name}` message does not have"
        hint = f"list the types in the `messages` of `subscribe`, or test `input.{MESSAGE_FIELD}`"
        blocks.reader.report(location, "missing-field", message, hint)


class _ForeignReadFinder:
    """Follows the paths of one type of message. `reads` has a step index and a field for each."""

    def __init__(self, foreign_fields: set[str], counts: OperationCounts) -> None:
        self.reads: list[tuple[int | None, str]] = []
        self._foreign_fields = foreign_fields
        self._counts = counts

    def visit_block(self, steps: Block, known: _KnownValues) -> bool:
        """Return whether a path reaches the end of `steps`, and update `known` for that point."""
        return all(self._visit_step(step, known) for step in steps)

    def visit_counts(self, index: int | None, known: _KnownValues) -> None:
        for count in (count for count in self._counts.counts if count.index == index):
            self._visit_count(count, known)
        for key in (key for key in self._counts.effect_keys if key.index == index):
            for value in key.values:
                self._evaluate(index, value, known)

    def _visit_count(self, count: Count, known: _KnownValues) -> None:
        if count.when is None or self._evaluate(count.index, count.when, known) != Constant(False):
            for expression in (*count.key, count.amount):
                self._evaluate(count.index, expression, known)

    def _visit_step(self, step: Step, known: _KnownValues) -> bool:
        if isinstance(step, Let):
            for name, expression in step.bindings:
                if (value := self._evaluate(step.index, expression, known)) is not None:
                    known[Binding(name)] = value
            return True
        values = [self._evaluate(step.index, item, known) for item in get_expressions(step)]
        self.visit_counts(step.index, known)
        blocks = get_blocks(step)
        if isinstance(step, If) and values[0] is not None:
            return self.visit_block(blocks[0 if values[0].value is True else 1], known)
        if isinstance(step, Lock) and step.on_busy is None:
            return self.visit_block(step.steps, known)
        # What one of several blocks binds is not known after the step.
        ends = [self.visit_block(block, dict(known)) for block in blocks]
        has_body = isinstance(step, If) or hasattr(step, "steps")
        return any(ends) if has_body else not isinstance(step, Return | Fail)

    def _evaluate(
        self, index: int | None, expression: Expression, known: _KnownValues
    ) -> Constant | None:
        """Return the value of `expression`, if the type of the message decides it."""
        match expression:
            case Constant():
                return expression
            case InputField(name) if get_list_name(name) in self._foreign_fields:
                self.reads.append((index, get_list_name(name)))
            case Unary(operator, operand):
                value = self._evaluate(index, operand, known)
                is_known = value is not None and operator == "not" and value.value is not None
                return Constant(not value.value) if value and is_known else None
            case Binary(operator, left, right):
                first = self._evaluate(index, left, known)
                deciding = {"and": Constant(False), "or": Constant(True)}.get(operator)
                if first is not None and first == deciding:
                    return first
                second = self._evaluate(index, right, known)
                if deciding is not None:
                    return second if first is not None or second == deciding else None
                if first is not None and second is not None and operator in ("==", "!="):
                    return Constant((first == second) == (operator == "=="))
            case _:
                return known.get(expression)
        return None


def _collect_foreign_fields(options: TopicOptions, name: str) -> set[str]:
    return set[str]().union(*options.messages.values()).difference(options.messages[name])


def _is_string(field_type: FieldType) -> bool:
    return field_type.kind in ("string", "unique")


def _build_filler(field: str, field_type: FieldType) -> Expression:
    """Return a value of `field_type`. A foreign list is empty."""
    if field_type.optional or "[" in field:
        return Constant(None)
    if field_type.kind == "list":
        return Constant(field_type.literals[0])
    if _is_string(field_type):
        return Constant(ABSENT_TEXT)
    ends = (field_type.minimum, field_type.maximum, 0)
    return Constant(False if field_type.kind == "bool" else next(e for e in ends if e is not None))


def _report_unknown_type(
    reader: NodeReader, node: Node, name: str, topic: str, options: TopicOptions
) -> None:
    reader.report_unknown_name(node, f"one of the `messages` of `{topic}`", name, options.messages)
