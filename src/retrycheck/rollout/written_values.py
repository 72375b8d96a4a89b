"""Lists the literals that an operation sends, stores and returns."""

from collections.abc import Iterable
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel, can_reach_end, get_output_channel
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Constant, Expression
from retrycheck.model.steps import Insert, Return, Update, iter_steps
from retrycheck.rollout.merging import NULL
from retrycheck.rollout.reachability import Given
from retrycheck.rollout.routes import iter_sends
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar


class Cell(NamedTuple):
    """A field of the channel, a column of the table, or the result of the callee `owner`.

    The `member` of a table is empty for the existence of a row.
    """

    kind: str
    owner: str
    member: str
    service: str = ""

    def create_given(self, value: Scalar) -> Given:
        table, callee = (self.owner * (self.kind == kind) for kind in ("table", "result"))
        return Given(self.member, value, table, callee)


# The literals that an operation gives each cell. It gives `...` if the value is not a literal.
Writes = dict[Cell, set[object]]


def map_writes(operation: Operation) -> Writes:
    writes: Writes = {}

    def add_values(cell: Cell, values: Iterable[tuple[str, Expression]]) -> None:
        for name, value in values:
            if value != NULL:
                literal = value.value if isinstance(value, Constant) else ...
                writes.setdefault(cell._replace(member=name), set()).add(literal)

    for send in iter_sends(operation):
        channel = get_output_channel(send)
        add_values(Cell(get_channel_kind(channel), channel.name, ""), send.values.items())
    for step in iter_steps(operation.steps):
        if isinstance(step, Insert | Update):
            cell = Cell("table", step.table, "", get_service_name(operation.name))
            add_values(cell, (step.assignments or {}).items())
            if isinstance(step, Insert):
                add_values(cell, (("", Constant(True)), *step.values.items()))
        elif isinstance(step, Return) and operation.kind == "request":
            values = (("outcome", Constant(step.status)), *step.values.items())
            add_values(Cell("result", operation.name, ""), values)
    if operation.kind == "request" and can_reach_end(operation.steps):
        add_values(Cell("result", operation.name, ""), [("outcome", Constant("ok"))])
    return writes


def get_channel_kind(channel: Channel) -> str:
    return "topic" if channel.is_topic else "request"
