"""Resolves the names of `once_per` at a call."""

from collections.abc import Container, Sequence

from retrycheck.model.expressions import Expression, InputField
from retrycheck.model.intent import OperationCounts
from retrycheck.model.steps import Call


def get_effect_values(
    fields: Container[str], counts: OperationCounts, call: Call, names: Sequence[str]
) -> tuple[Expression | None, ...]:
    """Return the value of each of the `names` of `once_per` at `call`, or `None` if it has none.

    `fields` and `counts` are those of its operation.
    """
    for key in counts.effect_keys:
        if key.index == call.index:
            return key.values
    return tuple(call.values.get(n, InputField(n) if n in fields else None) for n in names)
