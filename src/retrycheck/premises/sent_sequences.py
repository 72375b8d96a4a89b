"""Whether the steps of a sender give each of its messages a greater value of a `sequence`."""

from collections.abc import Iterator, Sequence
from itertools import combinations

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.model.declarations import Message
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    Unary,
    iter_conjuncts,
)
from retrycheck.model.steps import (
    Call,
    Insert,
    Lock,
    Publish,
    Read,
    Step,
    Transaction,
    Update,
    iter_steps,
    map_iterations,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.sequence_counters import is_counter, iter_read_columns
from retrycheck.semantics.bounds.counters import get_updates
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
        for read, column in iter_read_columns(flow, send.values[field]):
            counter = f"{read.table}.{column}"
            if _has_other_terms(flow, send.values[field]):
                return (
                    f"Its {field} is computed from {counter} by other than adding a literal. Send "
                    "the counter itself, or declare the field `int`."
                )
            if not is_counter(profile, read.table, column):
                continue
            if writer := next(_iter_lowering_writers(profile, read.table, column), None):
                return (
                    f"Its {field} comes from {counter}, which {writer} changes by other than a "
                    "positive literal. Only increment it, or declare the field `int`."
                )
            if field not in message.identity and _can_skip_increment(
                profile, name, send, read, column
            ):
                return (
                    f"It can send {field} without having incremented {counter} for that message "
                    "alone, so two messages get one value. On every path to that send, increment "
                    "and read that row in one transaction, or declare the field `int`."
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


def _has_other_terms(flow: DataFlow, value: Expression) -> bool:
    sums = [node for node in flow.iter_nodes([value]) if isinstance(node, Binary | Unary)]
    return any(isinstance(node, Unary) for node in sums) or bool(flow.collect_fields(sums))


def _iter_lowering_writers(profile: ServiceProfile, table: str, column: str) -> Iterator[str]:
    for name in dict.fromkeys(name for name, _ in profile.table_writers.get(table, ())):
        flow = profile.get_data_flow(name)
        for step in flow.steps:
            if isinstance(step, Insert | Update) and step.table == table:
                value = get_updates(step).get(column)
                match value and flow.resolve_binding(value):
                    case Binary(
                        "+", RowColumn() | BindingMember() | InputField(), Constant(int(n))
                    ):
                        yield from [name] * (n <= 0)
                    case Binary() | Constant():
                        yield name


def _can_skip_increment(
    profile: ServiceProfile, name: str, send: Step, read: Read, column: str
) -> bool:
    operation, flow = profile.service.operations[name], profile.get_data_flow(name)
    writes = [
        step
        for step in flow.steps
        if isinstance(step, Insert | Update) and step.table == read.table
        if isinstance(step, Insert) or column in step.assignments
    ]
    writes = [write for write in writes if _gives_own_value(flow, write, read, send, column)]
    conditions = set(flow.list_conditions(send))
    if any(conditions.issuperset(flow.list_conditions(step)) for step in writes):
        return False
    visits = iter_visits(operation, {}, False, lambda is_done, step: is_done or step in writes)
    return any(step == send and not is_done for step, is_done in visits)


def _gives_own_value(
    flow: DataFlow, write: Insert | Update, read: Read, send: Step, column: str
) -> bool:
    """Tell whether `write` changes the row of `read`, with no other attempt between the two."""
    keys = [[flow.resolve_binding(part) for part in step.key] for step in (write, read)]
    can_miss = write.where is not None or getattr(write, "on_conflict", "") == "ignore"
    if keys[0] != keys[1] or (can_miss and not _is_tested(flow, write, send)):
        return False
    blocks = [
        step
        for step in flow.steps
        if isinstance(step, Transaction | Lock)
        and {read.index, write.index} <= {each.index for each in iter_steps(step.steps)}
    ]
    if any(isinstance(b, Lock) or b.isolation in ("snapshot", "serializable") for b in blocks):
        return True
    if write.index < read.index:
        return bool(blocks)
    if isinstance(write, Insert) and column not in get_updates(write):
        return True
    compared = {RowColumn(column), BindingMember(read.binding or "", column)}
    return (read.for_update and bool(blocks)) or any(
        compared.issubset(flow.iter_nodes([test]))
        for test in iter_conjuncts(write.where)
        if isinstance(test, Binary) and test.operator in ("==", "<", ">")
    )


def _is_tested(flow: DataFlow, write: Step, send: Step) -> bool:
    """Tell whether `send` depends on the match of `write`, or a miss can end its attempt."""
    binding = Binding(getattr(write, "binding", None) or "")
    return flow.depends_on(send, write) or binding in flow.tested_expressions
