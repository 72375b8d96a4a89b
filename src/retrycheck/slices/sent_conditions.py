"""Compares the inputs of a slice with what the senders in the model have tested."""

from collections.abc import Container
from functools import reduce

from msgspec.structs import replace

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.reachability import KnownValues, decide_condition
from retrycheck.model.declarations import Message, Operation
from retrycheck.model.expressions import (
    Binary,
    Constant,
    Expression,
    InputField,
    iter_nodes,
    join_conditions,
)
from retrycheck.model.rewriting import NO_INDEX, renumber_steps
from retrycheck.model.steps import If, Return
from retrycheck.schema.traces import ScenarioInput, Symbol

# For each send, the conditions that its messages meet.
SentConditions = tuple[tuple[Expression, ...], ...]


def can_be_sent(conditions: SentConditions, scenario_input: ScenarioInput) -> bool:
    known: KnownValues = {
        InputField(name): f"symbol {value.number}" if isinstance(value, Symbol) else value
        for name, value in scenario_input.fields.items()
    }
    flow = DataFlow(Operation(scenario_input.operation, None, Message({}, ()), ()))
    return (
        decide_condition(flow, _join_sends(conditions, scenario_input.fields), known) is not False
    )


def ignore_unsent_inputs(operation: Operation, conditions: SentConditions) -> Operation:
    """Return `operation` with a first step that ends each input which no sender produces."""
    test = _join_sends(conditions, operation.input.fields)
    guard = If(NO_INDEX, test, (), (Return(NO_INDEX, "ok"),))
    return replace(operation, steps=renumber_steps((guard, *operation.steps))[0])


def _join_sends(conditions: SentConditions, fields: Container[str]) -> Expression:
    """Omit each condition on a field that a reduced slice lacks."""

    def has_fields(condition: Expression) -> bool:
        return all(n.name in fields for n in iter_nodes([condition]) if isinstance(n, InputField))

    sends = (join_conditions((Constant(True), *filter(has_fields, own))) for own in conditions)
    return reduce(lambda left, right: Binary("or", left, right), sends)
