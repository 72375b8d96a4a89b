"""Whether the steps of a sender give each of its messages a greater value of a `sequence`."""

from collections.abc import Iterator, Sequence
from itertools import combinations

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.model.declarations import Message
from retrycheck.model.expressions import Binary, BindingMember, Constant, InputField, RowColumn
from retrycheck.model.steps import (
    Call,
    Insert,
    Publish,
    Read,
    Step,
    Update,
    map_iterations,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.semantics.properties.partial_paths import iter_visits


def explain_repeated_sequence(
    profile: ServiceProfile,
    name: str,
    sends: Sequence[Publish | Call],
    message: Message,
    field: str,
) -> str | None:
    """Return why two of the `sends` of the operation `name` may not increase `field`."""
    flow = profile.get_data_flow(name)
    iterations = map_iterations(flow.top_steps)
    for first, second in combinations((s for s in sends if s.index not in iterations), 2):
        if flow.can_both_run(first, second) and _share_version(first, second, message, field):
            return (
                f"Two of its messages about one entity have the same {field}. Count each of them, "
                "or declare the field `int`."
            )
    for send in sends:
        for table, column in _iter_counters(flow, send, field):
            if writer := next(_iter_lowering_writers(profile, table, column), None):
                return (
                    f"Its {field} comes from {table}.{column}, which {writer} changes by other "
                    "than a positive literal. Only increment it, or declare the field `int`."
                )
            if field not in message.identity and _can_skip_increment(
                profile, name, send, table, column
            ):
                return (
                    f"It can send {field} without having incremented {table}.{column}, so two "
                    "messages get one value. Increment it on every path to that send, or declare "
                    "the field `int`."
                )
    return None


def _share_version(
    first: Publish | Call, second: Publish | Call, message: Message, field: str
) -> bool:
    differing = {name for name, value in first.values.items() if second.values[name] != value}
    has_other_entity = any(
        isinstance(first.values[name], InputField) and message.fields[name].kind != "int"
        for name in differing
    )
    is_distinct = not differing.isdisjoint(message.identity)
    return field not in differing and is_distinct and not has_other_entity


def _iter_counters(flow: DataFlow, send: Publish | Call, field: str) -> Iterator[tuple[str, str]]:
    for use in sorted(flow.collect_uses([send.values[field]])):
        if isinstance(read := flow.steps[use.step_index], Read):
            yield read.table, use.member


def _iter_lowering_writers(profile: ServiceProfile, table: str, column: str) -> Iterator[str]:
    for name in dict.fromkeys(name for name, _ in profile.table_writers.get(table, ())):
        flow = profile.get_data_flow(name)
        for step in flow.steps:
            if isinstance(step, Insert | Update) and step.table == table:
                value = (step.assignments or {}).get(column)
                match value and flow.resolve_binding(value):
                    case Binary(
                        "+", RowColumn() | BindingMember() | InputField(), Constant(int(n))
                    ):
                        yield from [name] * (n <= 0)
                    case Binary():
                        yield name


def _can_skip_increment(
    profile: ServiceProfile, name: str, send: Step, table: str, column: str
) -> bool:
    """Only an operation that writes the column is asked, as another forwards what one has sent."""
    operation, flow = profile.service.operations[name], profile.get_data_flow(name)
    writes = [
        step
        for step in flow.steps
        if isinstance(step, Insert | Update) and step.table == table
        if isinstance(step, Insert) or column in step.assignments
    ]
    conditions = set(flow.list_conditions(send))
    if not any(column in (step.assignments or ()) for step in writes) or any(
        conditions.issuperset(flow.list_conditions(step)) for step in writes
    ):
        return False
    visits = iter_visits(operation, {}, False, lambda is_done, step: is_done or step in writes)
    return any(step == send and not is_done for step, is_done in visits)
