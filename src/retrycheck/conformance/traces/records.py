"""What is kept of each span, and of each attempt."""

from typing import NamedTuple

import msgspec

from retrycheck.conformance.traces.events import Event
from retrycheck.conformance.traces.operands import Operand
from retrycheck.schema.locations import Location


class Entry(NamedTuple):
    """What the span of an attempt says. `fields` has the recorded values of the input.

    `ending` is a `return` or a `fail`. `input_id` is shared by the attempts of one input.
    With `is_refused`, the response is a 4xx, which a framework can give without the handler.
    """

    name: str
    operation: str
    topic: str
    ending: Event
    is_refused: bool
    is_receive: bool
    input_id: str
    fields: dict[str, str]


class SpanRecord(msgspec.Struct, gc=False, eq=False):
    """`keys` has the key of a call, a publish or a lock under "", and parameters by attribute.

    A span `is_nested` if it is below that of a call, a publish or a lock. It `is_named` if its
    attributes say that it is a step.
    """

    trace_id: str
    span_id: str
    parent_id: str
    start: int
    end: int
    scope_name: str
    location: Location
    events: tuple[Event, ...]
    is_ignored: bool = False
    connection: str = ""
    server: str = ""
    keys: dict[str, str] | None = None
    entry: Entry | None = None
    is_nested: bool = False
    is_named: bool = False

    def get_value(self, operand: Operand | None) -> str | None:
        """Return the value of an operand of its statement, if that was recorded."""
        if operand is None or operand.kind not in ("literal", "parameter", "constant"):
            return None
        return operand.text if operand.kind == "literal" else (self.keys or {}).get(operand.text)


class Attempt(NamedTuple):
    """`spans[i]` is the span of `events[i]`. `entry` is `None` for spans that are in no attempt."""

    entry: Entry | None
    root: SpanRecord
    events: tuple[Event, ...]
    spans: list[SpanRecord]
