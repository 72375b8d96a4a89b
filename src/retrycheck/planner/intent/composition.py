"""Lowers the operations of a scope to one slice, in which tables and locks name their service."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from retrycheck.analysis.call_graphs import count_call_depth
from retrycheck.analysis.footprints import (
    get_input_channel,
    get_output_channel,
    is_send,
    list_return_statuses,
)
from retrycheck.model.declarations import External, FieldType, Message, Operation, Table
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Fresh,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.intent import Count, Flow
from retrycheck.model.steps import (
    Call,
    Lock,
    PrefixRead,
    Publish,
    Return,
    Step,
    TableStatement,
    Write,
    get_step_target,
    iter_count_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.planner.intent.verdicts import IntentGoal, Scope
from retrycheck.planner.intent.views import RunView
from retrycheck.premises.slicing import admit_tested_nulls
from retrycheck.schema.facts import Fact
from retrycheck.schema.goals import Goal
from retrycheck.schema.requirements import Bounds, get_service_name
from retrycheck.slices.facts import sort_facts
from retrycheck.slices.slices import Callee, Composition, RootList, Slice

# The counts of a goal, by operation.
Counts = Mapping[str, Sequence[Count]]

EFFECT_COUNTER = "applied"
# A search in which this many attempts run at once ends at a limit. Each level of calls adds some.
_SLOT_COUNT = 8
_SLOTS_PER_CALL = 3


def find_unsupported_use(
    view: RunView, goal: IntentGoal, scope: Scope, counts: Counts
) -> str | None:
    """Return a clause on the first construct in `scope` that no composed search covers."""
    operations = [_get_operation(view, name) for name in scope.operations]
    clauses = (
        clause
        for operation in operations
        for clause in _iter_unsupported_uses(
            operation, operations, counts.get(operation.name, ()), goal.flow is None
        )
    )
    return next(clauses, None)


def _iter_unsupported_uses(
    operation: Operation, operations: Sequence[Operation], counts: Sequence[Count], is_effect: bool
) -> Iterator[str]:
    name, steps = operation.name, list(iter_steps(operation.steps))
    for step in steps:
        if is_send(step) and any(
            get_input_channel(other) == get_output_channel(step)
            and other.input.fields.keys() != step.values.keys()
            for other in operations
        ):
            yield f"{name} and a receiver of {get_step_target(step)} have different fields for it"
    undone = {index for step in steps for index in getattr(step, "compensates", ())}
    for count in counts:
        binding = None if count.index is None else getattr(steps[count.index], "binding", None)
        for node in iter_nodes(iter_count_expressions((count,))):
            if isinstance(node, Fresh):
                yield f"a count in {name} has `fresh()`"
            if isinstance(node, BindingMember) and node.binding == binding:
                yield f"a count in {name} uses the result of its own call"
        if is_effect and count.index in undone:
            yield f"a step of {name} compensates a counted call"


def lower_operations(view: RunView, scope: Scope, counts: Counts) -> dict[str, Operation]:
    return {
        name: _lower_operation(_get_operation(view, name), counts.get(name, ()))
        for name in scope.operations
    }


def _get_operation(view: RunView, name: str) -> Operation:
    return view.get_profile(name).service.operations[name]


def _lower_operation(operation: Operation, counts: Sequence[Count]) -> Operation:
    """No mark has a meaning here, since only the counts say what matters."""
    service = get_service_name(operation.name)
    by_index = defaultdict[int | None, tuple[Count, ...]](tuple)
    for count in counts:
        by_index[count.index] += (replace(count, index=None),)

    def lower_step(step: Step) -> Step:
        if isinstance(step, TableStatement | PrefixRead):
            step = replace(step, table=f"{service}.{step.table}", bookkeeping=False)
        elif isinstance(step, Lock):
            step = replace(step, name=f"{service}.{step.name}")
        elif isinstance(step, Return):
            step = replace(step, rejected=False)
        elif isinstance(step, Call) and step.calls_operation:
            step = replace(step, retry=True)  # A proxy can repeat any request.
        if not isinstance(step, Write | Publish | Call):
            return step
        own = by_index[step.index]
        return replace(step, bookkeeping=False, required=False, compensates=(), counts=own)

    poll = operation.poll and replace(
        operation.poll, table=f"{service}.{operation.poll.table}", abandoned=None
    )
    steps = map_steps(operation.steps, lower_step)
    return Operation(operation.name, operation.topic, operation.input, steps, poll=poll)


def build_composed_slice(
    view: RunView,
    goal: IntentGoal,
    operations: Mapping[str, Operation],
    counts: Counts,
    root_lists: tuple[RootList, ...],
) -> Slice:
    flow = goal.flow or Flow(
        goal.key, (EFFECT_COUNTER,), (Binary("<=", RowColumn(EFFECT_COUNTER), Constant(1)),)
    )
    counters = dict.fromkeys(flow.counters, FieldType("int"))
    tables = {
        goal.name: Table(
            flow.key, counters, "absent", invariant=flow.invariant, final_state=flow.final_state
        )
    }
    externals, topics, facts = dict[str, External](), dict[str, Message](), set[Fact]()
    topic_sources, callees = {}, dict[str, Callee]()
    for name, operation in operations.items():
        plan, service = view.get_plan(name), get_service_name(name)
        context, footprint = plan.context, plan.profile.footprints[name]
        # The operations of the scope need not include the one that tests a column for `null`.
        for table_name, table in admit_tested_nulls(
            plan.profile, (), footprint.accessed_tables
        ).items():
            tables[f"{service}.{table_name}"] = replace(
                table, bookkeeping=False, transitions={}, final_state=()
            )
        externals |= {target: context.externals[target] for target in footprint.externals}
        topics |= {
            channel.name: context.topics[channel.name]
            for channel in footprint.sends
            if channel.is_topic
        }
        callees |= {
            target: Callee(operations[target].input, list_return_statuses(operations[target]))
            for target in footprint.callees
        }
        if (topic := operation.topic) is not None:
            topic_sources[topic] = replace(context.topic_sources[topic], has_other_publisher=False)
        facts.update(context.operation_facts[name])
    first, *peers = operations.values()
    start_counts = {
        name: own
        for name in sorted(counts)
        if (own := tuple(count for count in counts[name] if count.index is None))
    }
    slot_count = _SLOT_COUNT + _SLOTS_PER_CALL * count_call_depth(operations.values())
    return Slice(
        goal=Goal(first.name, "invariants", (), tuple(peer.name for peer in peers)),
        operation=first,
        peers=tuple(peers),
        tables=dict(sorted(tables.items())),
        externals=dict(sorted(externals.items())),
        callees=dict(sorted(callees.items())),
        topics=dict(sorted(topics.items())),
        topic_sources=dict(sorted(topic_sources.items())),
        foreign_written_tables=(),
        bounds=Bounds(max(len(item.operations) for item in root_lists), slot_count),
        facts=sort_facts(facts),
        continuations=tuple(
            n for n, o in operations.items() if o.poll or o.topic in topics or n in callees
        ),
        composition=Composition(
            goal.name,
            root_lists,
            start_counts,
            flow.before,
            flow.assumed_invariant,
            flow.assumed_final_state,
            None if goal.flow else goal.name,
        ),
    )
