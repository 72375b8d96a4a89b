"""Lower what an operation has to do with pollers and continuations."""

from retrycheck.analysis.poll_deadlines import find_early_condition
from retrycheck.model import steps as syntax
from retrycheck.model.declarations import Poll
from retrycheck.model.expressions import InputField
from retrycheck.schema.goals import StepReference
from retrycheck.search.kernel.cells import KEY_ELEMENT, TARGET_ELEMENT
from retrycheck.search.kernel.tables import NONE
from retrycheck.search.lowering.builders import Members
from retrycheck.search.lowering.context import LoweringContext
from retrycheck.search.lowering.expressions import ExpressionLowering
from retrycheck.search.lowering.other_rows import FixedRow, list_fixed_rows
from retrycheck.semantics.continuations.relations import list_named_rows
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.races.analysis import SELECTION_INDEX
from retrycheck.slices.slices import Slice

_OPTIONAL_MEMBERS = (
    "polled_table",
    "poll_condition",
    "early_poll_condition",
    "abandoned_condition",
    "consumed_topic",
    "arisen_key",
    "period_limit",
)


def lower_consumer(context: LoweringContext, expressions: ExpressionLowering) -> Members:
    """Return members of `Operation` for the operation of `expressions`, a consumer or not."""
    operation, add_list, checked_poll = (
        expressions.operation,
        context.lists.add_list,
        context.slice.operation.poll,
    )
    members = dict.fromkeys(_OPTIONAL_MEMBERS, NONE)
    members["named_rows"] = _lower_named_rows(context, expressions)
    fixed_rows = list_fixed_rows(context.slice, operation, context.other_rows)
    members["aggregated_rows"] = _lower_rows(context, expressions, fixed_rows)
    members["writes_polled_table"] = checked_poll is not None and any(
        isinstance(step, syntax.Write) and step.table == checked_poll.table
        for step in syntax.iter_steps(operation.steps)
    )
    if (consumer := context.checks.consumers.get(operation.name)) is None:
        return members
    fields = list(operation.input.fields)
    members |= {
        "capacity": consumer.capacity,
        "consumer_number": list(context.checks.consumers).index(operation.name),
        "identity": add_list(map(fields.index, operation.input.identity)),
        "is_continuation": consumer.is_continuation,
        "is_covered": consumer.is_covered,
        "shares_job": consumer.shares_job,
        "has_other_publisher": consumer.has_other_publisher,
    }
    if consumer.class_key is not None:
        members["arisen_key"] = add_list(map(fields.index, consumer.class_key))
    if operation.poll is not None:
        return members | _lower_poll(context, expressions, operation.poll)
    if operation.topic is None:
        sources = add_list(map(sorted(fields).index, fields))
        return members | {"is_callee": True, "field_sources": sources}
    return members | {
        "consumed_topic": context.names.get_number(operation.topic),
        "field_sources": add_list(_list_message_elements(context.slice, operation.topic, fields)),
    }


def _list_message_elements(slice_: Slice, topic: str, fields: list[str]) -> list[int]:
    """Return the index of each of `fields` in the tuple of a published message.

    `add_input_fields` gives a continuation the added fields of the other subscribers of `topic`.
    No publish sends those and no step of the continuation reads them, so they get a constant.
    """
    steps = (s for each in list_operations(slice_) for s in syntax.iter_steps(each.steps))
    publishes = (s for s in steps if isinstance(s, syntax.Publish) and s.topic == topic)
    sent = next((list(step.values) for step in publishes), fields)
    return [KEY_ELEMENT + sent.index(name) if name in sent else TARGET_ELEMENT for name in fields]


def _lower_named_rows(context: LoweringContext, expressions: ExpressionLowering) -> int:
    operation = expressions.operation
    rows = list_named_rows(operation) if context.polled_tables else []
    if (poll := operation.poll) is not None:
        rows = [(poll.table, tuple(map(InputField, context.slice.tables[poll.table].key)))]
    polled_rows = [row for row in rows if row[0] in context.polled_tables]
    return _lower_rows(context, expressions, polled_rows)


def _lower_rows(
    context: LoweringContext, expressions: ExpressionLowering, rows: list[FixedRow]
) -> int:
    items = list[int]()
    for table, key in rows:
        items += (
            context.table_indexes[table],
            expressions.lower_list(key, syntax.Read(0, table, ())),
        )
    return context.lists.add_list(items)


def _lower_poll(context: LoweringContext, expressions: ExpressionLowering, poll: Poll) -> Members:
    message, table = expressions.operation.input, context.slice.tables[poll.table]
    add_list, names = context.lists.add_list, [*table.key, *table.columns]
    reader = syntax.Read(0, poll.table, ())  # It tells whose columns the conditions name.
    abandoned = poll.abandoned if context.checks.monitor == "recoverability" else None
    is_endless = context.slice.composition is None and any(
        message.fields[name].kind == "int" for name in message.identity[len(table.key) :]
    )
    selection = StepReference(expressions.operation.name, SELECTION_INDEX)
    return {
        "polled_table": context.table_indexes[poll.table],
        "poll_condition": expressions.lower_node(poll.where, reader),
        "early_poll_condition": expressions.lower_node(find_early_condition(poll), reader),
        "abandoned_condition": expressions.lower_node(abandoned, reader),
        "field_sources": add_list(KEY_ELEMENT + names.index(name) for name in message.fields),
        "stage_columns": add_list(
            index
            for index, type_ in enumerate(table.columns.values())
            if type_.kind in ("list", "bool")
        ),
        "period_limit": context.slice.bounds.inputs if is_endless else NONE,
        "selection_step": context.step_rows.get(selection, NONE),
    }
