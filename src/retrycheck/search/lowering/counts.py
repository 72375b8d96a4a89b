"""Lower the counts and the conditions of a composed slice."""

from collections.abc import Iterable

from retrycheck.model.expressions import InputField
from retrycheck.model.intent import Count
from retrycheck.model.steps import Read
from retrycheck.search.kernel.machine import StepMark
from retrycheck.search.lowering.builders import Members
from retrycheck.search.lowering.context import LoweringContext
from retrycheck.search.lowering.expressions import ExpressionLowering

MARK_FLAGS = {"performed": StepMark.REACHED, "true": StepMark.IS_TRUE, "false": StepMark.IS_FALSE}


def lower_counts(
    context: LoweringContext, expressions: ExpressionLowering, counts: Iterable[Count]
) -> int:
    items = list[int]()
    for count in counts:
        reader = Read(0, count.flow, ())
        items += (
            list(context.slice.tables[count.flow].columns).index(count.counter),
            expressions.lower_list(count.key, reader),
            expressions.lower_node(count.amount, reader),
            expressions.lower_node(count.when, reader),
        )
    return context.lists.add_list(items)


def lower_start_counts(context: LoweringContext, expressions: ExpressionLowering) -> Members:
    """Return members of `Operation`."""
    composition, operation = context.slice.composition, expressions.operation
    if composition is None or operation.name not in composition.start_counts:
        return {"start_counts": 0}
    identity = map(InputField, operation.input.identity)
    return {
        "start_counts": lower_counts(
            context, expressions, composition.start_counts[operation.name]
        ),
        "start_identity": expressions.lower_list(identity, Read(0, composition.table, ())),
    }


def lower_composition(context: LoweringContext) -> Members:
    """Return members of `Model`."""
    if (composition := context.slice.composition) is None:
        return {}
    expressions = ExpressionLowering(context, context.slice.operation)
    reader = Read(0, composition.table, ())  # It tells whose columns the conditions name.
    before = (
        item
        for column, name in enumerate(context.slice.tables[composition.table].columns)
        for condition in composition.before.get(name, ())
        for item in (column, expressions.lower_node(condition, reader))
    )
    return {
        "is_composed": True,
        "admits_stuck_inputs": composition.admits_stuck_inputs,
        "counter_table": context.table_indexes[composition.table],
        "before_conditions": context.lists.add_list(list(before)),
        "assumed_invariants": expressions.lower_list(composition.assumed_invariant, reader),
        "assumed_final_conditions": expressions.lower_list(composition.assumed_final_state, reader),
    }
