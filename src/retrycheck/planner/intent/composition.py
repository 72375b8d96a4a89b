"""Lowers the operations of a scope to one slice, in which tables and locks name their service."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import chain
from typing import TypeVar

from msgspec.structs import replace

from retrycheck.analysis.call_graphs import count_call_depth
from retrycheck.analysis.footprints import (
    Channel,
    compute_footprint,
    get_input_channel,
    get_output_channel,
    is_send,
    list_return_statuses,
)
from retrycheck.model.constructs.untimed_waits import reuses_key_after_wait
from retrycheck.model.declarations import External, FieldType, Message, Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Fresh,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.intent import Count, Flow
from retrycheck.model.rewriting import renumber_steps
from retrycheck.model.steps import (
    Call,
    Lock,
    PrefixRead,
    Publish,
    Return,
    Step,
    TableStatement,
    Update,
    Write,
    iter_count_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.planner.intent.cuts import Counts, Cut
from retrycheck.planner.intent.shared_quantities import COUNT_COLUMN, add_count_column
from retrycheck.planner.intent.verdicts import IntentGoal
from retrycheck.planner.intent.views import RunView
from retrycheck.premises.slicing import admit_tested_nulls
from retrycheck.schema.facts import Fact, FactPath
from retrycheck.schema.goals import Goal, StepReference
from retrycheck.schema.requirements import Bounds, get_service_name
from retrycheck.schema.traces import Event, Segment, Violation
from retrycheck.slices.closed_kinds import COMPOSED_KINDS
from retrycheck.slices.facts import is_replay_path, sort_facts
from retrycheck.slices.slices import (
    INTERNAL_TARGETS,
    UNDONE_COUNTER,
    Callee,
    Composition,
    RootList,
    Slice,
)

_Located = TypeVar("_Located", Event, Violation)

# No name of a `once_per` can be this one.
EFFECT_COUNTER = "applied calls"
# A search in which this many attempts run at once ends at a limit. Each level of calls adds some.
_SLOT_COUNT = 8
_SLOTS_PER_CALL = 3
# The kernel has no more slots.
_MAX_SLOT_COUNT = 64


def find_unsupported_use(view: RunView, goal: IntentGoal, cut: Cut, counts: Counts) -> str | None:
    """Return a clause on the first construct in `cut` that no composed search covers."""
    receivers = defaultdict[Channel, list[Operation]](list)
    for operation in cut.operations.values():
        receivers[get_input_channel(operation)].append(operation)
    clauses = (
        clause
        for name, operation in cut.operations.items()
        for clause in chain(
            _iter_unsupported_sends(operation, receivers),
            _iter_unsupported_counts(view, name, counts.get(name, ()), goal.flow is None),
        )
    )
    return next(clauses, None)


def _iter_unsupported_sends(
    operation: Operation, receivers: Mapping[Channel, Sequence[Operation]]
) -> Iterator[str]:
    for step in filter(is_send, iter_steps(operation.steps)):
        channel = get_output_channel(step)
        if any(other.input.fields.keys() != step.values.keys() for other in receivers[channel]):
            yield f"{operation.name} and a receiver of {channel.name} have different fields for it"


def _iter_unsupported_counts(
    view: RunView, name: str, counts: Sequence[Count], is_effect: bool
) -> Iterator[str]:
    steps = view.get_profile(name).footprints[name].steps
    for count in counts:
        step = None if count.index is None else steps[count.index]
        binding = getattr(step, "binding", None)
        is_compensation = is_effect and count.counter == UNDONE_COUNTER
        if is_compensation and isinstance(step, Call) and step.calls_operation:
            yield f"a call of an operation in {name} compensates a counted call"
        for node in iter_nodes(iter_count_expressions((count,))):
            if is_compensation and isinstance(node, Binding | BindingMember):
                yield f"a step of {name} compensates a counted call whose values use a binding"
            if isinstance(node, Fresh):
                yield f"a count in {name} has `fresh()`"
            if isinstance(node, BindingMember) and node.binding == binding:
                yield f"a count in {name} uses the result of its own call"


def lower_operation(operation: Operation) -> Operation:
    """No mark has a meaning here, since only the counts say what matters."""
    service = get_service_name(operation.name)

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
        return replace(step, bookkeeping=False, required=False, compensates=())

    poll = operation.poll and replace(
        operation.poll, table=f"{service}.{operation.poll.table}", abandoned=None
    )
    steps, _ = renumber_steps(map_steps(operation.steps, lower_step))
    return Operation(operation.name, operation.topic, operation.input, steps, poll=poll)


def restore_step_indexes(segment: Segment, cut: Cut) -> Segment:
    """Return `segment`, which describes the lowered operations, with the indexes of the model."""
    steps = {name: list(iter_steps(item.steps)) for name, item in cut.operations.items()}

    def restore_step(item: _Located) -> _Located:
        if item.step is None or item.step.index < 0:
            return item
        index = steps[item.step.operation][item.step.index].index
        return replace(item, step=StepReference(item.step.operation, index))

    events = tuple(map(restore_step, segment.events))
    return replace(segment, events=events, violation=restore_step(segment.violation))


def _iter_outlasted_windows(
    view: RunView, names: Collection[str], externals: Mapping[str, External]
) -> Iterator[FactPath]:
    """The whole operations decide, since a cut can omit a `wait`."""
    services = {get_service_name(name): view.get_profile(name).service for name in names}
    operations = [services[get_service_name(name)].operations[name] for name in names]
    for operation in operations:
        if reuses_key_after_wait(operation, operations, services, externals):
            yield "operations", operation.name, "retry_window"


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
    used_counters = sorted({count.counter for item in counts.values() for count in item})
    counters = dict.fromkeys((*flow.counters, *used_counters), FieldType("int"))
    tables = {
        goal.name: Table(
            flow.key, counters, "absent", invariant=flow.invariant, final_state=flow.final_state
        )
    }
    externals, topics, facts = dict[str, External](), dict[str, Message](), set[Fact]()
    topic_sources, callees = {}, dict[str, Callee]()
    for name, operation in operations.items():
        plan, service = view.get_plan(name), get_service_name(name)
        context, footprint = plan.context, compute_footprint(operation)
        accessed = [table.removeprefix(f"{service}.") for table in footprint.accessed_tables]
        # The operations of the scope need not include the one that tests a column for `null`.
        for table_name, table in admit_tested_nulls(plan.profile, (), accessed).items():
            tables[f"{service}.{table_name}"] = replace(
                table, bookkeeping=False, transitions={}, final_state=()
            )
        externals |= {
            target: INTERNAL_TARGETS.get(target) or context.externals[target]
            for target in footprint.externals
        }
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
        facts.update(
            fact
            for fact in context.operation_facts[name]
            if not is_replay_path(fact.path)  # Callees run, so no result is assumed.
            if fact.path[0] != "externals" or fact.path[1] in footprint.externals
        )
    steps = (step for operation in operations.values() for step in iter_steps(operation.steps))
    for name in {s.table for s in steps if isinstance(s, Update) and COUNT_COLUMN in s.assignments}:
        tables[name] = add_count_column(tables[name])
    outlasted = set(_iter_outlasted_windows(view, operations, externals))
    facts = {f for f in facts if f.path not in outlasted or not isinstance(f.value, int)}
    first, *peers = operations.values()
    start_counts = {
        name: own
        for name in sorted(counts)
        if (own := tuple(count for count in counts[name] if count.index is None))
    }
    slot_count = _SLOT_COUNT + _SLOTS_PER_CALL * count_call_depth(operations.values())
    slot_count = min(slot_count, _MAX_SLOT_COUNT)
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
            fault_bound=goal.fault_bound,
            root_operations=tuple(sorted({n for item in root_lists for n in item.operations})),
            accepted_kinds=tuple(
                kind
                for kind in COMPOSED_KINDS
                if any(
                    a.target == goal.name and a.kind in (None, kind) and not a.is_expired
                    for a in goal.acceptances
                )
            ),
        ),
    )
