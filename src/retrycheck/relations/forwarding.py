"""How the messages of a `keeps_identity` goal depend on the sender's input."""

from collections.abc import Sequence

from retrycheck.analysis.footprints import (
    Channel,
    Footprint,
    collect_input_fields,
    is_input_function,
)
from retrycheck.model.declarations import Message
from retrycheck.model.expressions import (
    Expression,
    Fresh,
    InputField,
)
from retrycheck.model.steps import Call, Publish
from retrycheck.slices.merged_sends import get_message
from retrycheck.slices.slices import Slice


def collect_forwarded_fields(slice_: Slice, footprint: Footprint) -> frozenset[str]:
    """Return the input fields through which a broken identity of the input can be passed on."""
    channel = Channel(slice_.goal.target or "", is_topic=not slice_.goal.targets_callee)
    message, field = get_message(slice_, channel), slice_.goal.field or ""
    fields = _find_forwarded_fields(footprint.sends[channel], message, field)
    return footprint.read_fields if fields is None else fields


def is_field_implied(sends: Sequence[Publish | Call], message: Message, field: str) -> bool:
    """Tell whether the expressions alone show that messages of one identity agree on `field`."""
    return _find_forwarded_fields(sends, message, field) == frozenset()


def _find_forwarded_fields(
    steps: Sequence[Publish | Call], message: Message, field: str
) -> frozenset[str] | None:
    sends = [step.values for step in steps]
    if all(any(isinstance(values[name], Fresh) for name in message.identity) for values in sends):
        return frozenset()
    value = _find_input_function(sends, field)
    if value is None:
        return None
    identity = (_find_input_function(sends, name) for name in message.identity)
    # Two messages of equal identity come from inputs that agree on these fields.
    copied_fields = {part.name for part in identity if isinstance(part, InputField)}
    return collect_input_fields([value]) - copied_fields


def _find_input_function(sends: list[dict[str, Expression]], name: str) -> Expression | None:
    """Return the expression of the field `name`, if all sends share one over the input alone."""
    first, *others = (values[name] for values in sends)
    return first if is_input_function(first) and all(other == first for other in others) else None
