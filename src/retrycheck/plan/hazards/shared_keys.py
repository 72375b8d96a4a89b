"""Provider keys that operations of different services send for one input, through calls."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.expressions import Constant, Expression, InputField
from retrycheck.model.steps import Call
from retrycheck.plan.collisions import is_key_stored
from retrycheck.plan.hazards.call_cycles import list_transitive_callees
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.index import Relations
from retrycheck.schema.requirements import get_service_name


class _KeyedCall(NamedTuple):
    """`key` and `values` are in terms of a caller's input. An unknown value is `None`."""

    operation: str
    external: str
    key: tuple[Expression | None, ...]
    values: tuple[tuple[str, Expression | None], ...]


def iter_shared_keys(relations: Relations, operation: str) -> Iterator[Hazard]:
    """As for a `key-collision`, the two calls must differ in their `values`."""
    calls: dict[str, dict[_KeyedCall, None]] = {}
    for name in list_transitive_callees(relations, operation):
        calls[name] = dict.fromkeys(_iter_keyed_calls(relations, name, calls))
    for first, second in itertools.combinations(calls[operation], 2):
        if (
            (first.external, first.key) == (second.external, second.key)
            and first.values != second.values
            and get_service_name(first.operation) != get_service_name(second.operation)
        ):
            reason = (
                f"{first.operation} and {second.operation} send {first.external} the same key for "
                "one input, so only one call is applied. Give each key a prefix, or declare one "
                "external for each account."
            )
            yield Hazard(operation, "separates_keys", first.external, reason)


def _iter_keyed_calls(
    relations: Relations, name: str, callee_calls: dict[str, dict[_KeyedCall, None]]
) -> Iterator[_KeyedCall]:
    profile = relations.profiles[get_service_name(name)]

    def resolve_value(value: Expression) -> Expression | None:
        is_plain = isinstance(value, Constant | InputField)
        return value if is_plain else profile.get_data_flow(name).resolve_value(value)

    for step in profile.footprints[name].steps:
        if not isinstance(step, Call) or step.bookkeeping:
            continue
        values: dict[Expression | None, Expression | None] = {
            InputField(field): resolve_value(value) for field, value in step.values.items()
        }
        calls = [
            call._replace(
                key=tuple(values.get(part, part) for part in call.key),
                values=tuple((field, values.get(value, value)) for field, value in call.values),
            )
            for call in callee_calls.get(step.target, ())
        ]
        if step.key and is_key_stored(relations.externals[step.target]):
            key = tuple(map(resolve_value, step.key))
            calls = [
                _KeyedCall(
                    name, step.target, key, tuple(zip(step.values, values.values(), strict=True))
                )
            ]
        yield from (call for call in calls if None not in call.key)
