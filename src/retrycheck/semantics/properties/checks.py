"""What a goal monitors: the static part of the properties."""

from typing import Literal

from msgspec.structs import astuple, replace

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import (
    Call,
    Insert,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Return,
    Write,
    iter_steps,
)
from retrycheck.schema.goals import Goal
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.traces import Scenario
from retrycheck.schema.values import Value
from retrycheck.semantics.bounds.counter_starts import collect_counter_literals
from retrycheck.semantics.bounds.counters import Column
from retrycheck.semantics.bounds.recreated_rows import (
    collect_recreated_tables,
    has_unreachable_rows,
)
from retrycheck.semantics.continuations.relations import Consumer, find_consumers
from retrycheck.semantics.execution.ambiguous_reads import AmbiguousReads, find_ambiguous_reads
from retrycheck.semantics.execution.providers import get_provider, list_working_steps
from retrycheck.semantics.execution.values import convert_sample
from retrycheck.semantics.properties.compensation import Compensation, find_compensations
from retrycheck.semantics.properties.endings import find_steps_before_ending
from retrycheck.semantics.properties.findings import Executable, get_step_target
from retrycheck.semantics.properties.followers import find_followers
from retrycheck.semantics.properties.labels import Label, create_outcome_label, create_work_label
from retrycheck.semantics.properties.provider_keys import CallPair, KeyRelation, relate_calls
from retrycheck.semantics.races.alternatives import map_contender_targets
from retrycheck.semantics.races.analysis import RaceAnalysis
from retrycheck.semantics.races.copies import Copies, find_copies
from retrycheck.semantics.races.flags import Flag, map_flags
from retrycheck.slices.slices import Slice

MonitorKind = Literal[
    "idempotency",
    "result_replay",
    "ordering",
    "serialization",
    "recoverability",
    "race_freedom",
    "invariants",
    "keeps_identity",
    "repeat",
]


class Checks(Value, frozen=True):
    """`tracked_topics` holds the topics whose messages the state keeps.

    A publish to another topic is never a repeat. These members are set only for recoverability,
    and their step indexes are those of the checked operation:

    | Member | Content |
    |---|---|
    | `required_steps` | the steps that each monitored input must execute |
    | `can_reject` | whether the baseline may reject a monitored request at once |
    | `denied_steps` | the steps whose work a rejection denies, without `find_refusal_steps` |
    | `fallback_outcomes` | for each call with a fallback, the labels for which its faults count |
    | `followers` | for each label of work, those of the steps that take effect later |
    | `shared_labels` | the labels, without an outcome, that a peer can earn for the same message |
    | `key_relations` | the pairs of calls whose keys can collide |
    | `collision_targets` | their externals, whose applications have an owner |
    | `counter_limits` | the counters whose movement is progress |
    | `recreated_tables` | those in which may takes the creation of a counter for no progress |

    For serialization, only the rows of `written_tables` can be shared, and `has_keyless_peers`
    tells whether the peers outside `Goal.joined` take part. For race freedom, `races` has the
    analysis of each operation, and `copies` is that of the checked one. `raced_cells` holds each
    table and position that it can assign, and `raced_targets` the targets of its work, if it can
    ignore a miss or claim late. It includes `contender_targets`, on which another input's work
    competes with the unclaimed work that has a step index. `flags` is by the operation that sets
    them.

    With `has_recovery`, faults can stop. `consumers` holds the operations whose inputs can arise.
    With any, `required_labels` holds the labels of the `required` steps. `compensations` and
    `abandoning_steps`, whose work is in no total of idempotency, are by operation.
    `stateful_targets` holds the externals that are looked up, overwrite or forget. The remaining
    members name the targets of those constructs.
    """

    monitor: MonitorKind
    monitored_operations: frozenset[str]
    tracked_topics: frozenset[str]
    required_steps: tuple[int, ...] = ()
    can_reject: bool = False
    denied_steps: frozenset[int] = frozenset()
    fallback_outcomes: dict[int, tuple[Label, ...]] = {}
    followers: dict[Label, frozenset[Label]] = {}
    shared_labels: frozenset[Label] = frozenset()
    key_relations: dict[CallPair, KeyRelation] = {}
    collision_targets: frozenset[str] = frozenset()
    counter_limits: dict[Column, tuple[int, ...]] = {}
    recreated_tables: frozenset[str] = frozenset()
    written_tables: frozenset[str] = frozenset()
    has_keyless_peers: bool = False
    races: dict[str, RaceAnalysis] = {}
    raced_cells: frozenset[tuple[str, int]] = frozenset()
    raced_targets: frozenset[str] = frozenset()
    contender_targets: dict[int, frozenset[str]] = {}
    copies: Copies = Copies()
    flags: dict[str, tuple[Flag, ...]] = {}
    has_recovery: bool = False
    consumers: dict[str, Consumer] = {}
    required_labels: frozenset[Label] = frozenset()
    compensations: dict[str, dict[int, Compensation]] = {}
    abandoning_steps: dict[str, frozenset[int]] = {}
    ambiguous_reads: AmbiguousReads = AmbiguousReads()
    stateful_targets: frozenset[str] = frozenset()
    looked_up_targets: frozenset[str] = frozenset()
    lagging_tables: frozenset[str] = frozenset()
    expiring_tables: tuple[str, ...] = ()
    prefix_tables: frozenset[str] = frozenset()

    @property
    def counts_steps(self) -> bool:
        """Whether the monitor needs to know which writes and publishes a commit includes."""
        return self.monitor not in ("result_replay", "keeps_identity", "repeat", "invariants")

    @property
    def compares_totals(self) -> bool:
        return self.monitor in ("idempotency", "recoverability")


def list_operations(slice_: Slice) -> tuple[Operation, ...]:
    return (slice_.operation, *slice_.peers)


def get_monitor_kind(goal: Goal) -> MonitorKind:
    if goal.repeat_step is not None:
        return "repeat"
    return "idempotency" if goal.property == "absorbs_duplicates" else goal.property


def list_static_parts(slice_: Slice) -> tuple[object, ...]:
    """Return the members that all searches and replays of one check share."""
    goal = replace(slice_.goal, closed_findings=())
    return (*astuple(goal), *astuple(replace(slice_, goal=None, facts=())))


@memoize_by_identity(8, list_static_parts)
def build_checks(slice_: Slice) -> Checks:
    goal, operation = slice_.goal, slice_.operation
    monitor = get_monitor_kind(goal)
    monitored_operations = frozenset((goal.operation, *goal.joined))
    operations = list_operations(slice_)
    reads = [
        s for each in operations for s in iter_steps(each.steps) if isinstance(s, Read | PrefixRead)
    ]
    has_recovery = monitor == "recoverability" or (
        monitor == "invariants"
        and any(
            isinstance(s, Write) and slice_.tables[s.table].final_state
            for s in iter_steps(operation.steps)
        )
    )
    if slice_.composition is not None:
        has_recovery = bool(slice_.tables[slice_.composition.table].final_state)
    counters = collect_counter_literals(slice_) if has_recovery else {}
    counters = {c: counters[c] for c in counters if not has_unreachable_rows(slice_, c.table)}
    delivers_messages = has_recovery or monitor == "idempotency" or bool(slice_.composition)
    consumers = find_consumers(slice_, monitor, delivers_messages)
    covered = {name for name, consumer in consumers.items() if consumer.is_covered}
    tracked_topics = _find_tracked_topics(slice_, monitor, monitored_operations | covered).union(
        consumer.operation.topic
        for consumer in consumers.values()
        if consumer.operation.topic is not None
    )
    checks = Checks(
        monitor,
        monitored_operations,
        tracked_topics,
        counter_limits={column: tuple(sorted(counters[column])) for column in sorted(counters)},
        recreated_tables=collect_recreated_tables(slice_) if counters else frozenset(),
        has_recovery=has_recovery,
        consumers=consumers,
        compensations={each.name: find_compensations(slice_, each) for each in operations},
        abandoning_steps={
            each.name: find_steps_before_ending(each.steps, lambda step: step.abandoned)
            for each in operations
        },
        ambiguous_reads=find_ambiguous_reads(slice_),
        stateful_targets=find_stateful_targets(slice_),
        looked_up_targets=_find_looked_up_targets(slice_),
        expiring_tables=_list_expiring_tables(slice_),
        lagging_tables=frozenset(step.table for step in reads if step.lagging),
        prefix_tables=frozenset(step.table for step in reads if isinstance(step, PrefixRead)),
    )
    if monitor == "serialization":
        requirement = operation.requirements.get("serialization")
        return replace(
            checks,
            written_tables=_find_written_tables(slice_, includes_bookkeeping=False),
            has_keyless_peers=requirement is None or requirement.joined is None,
        )
    if monitor == "race_freedom":
        return _add_race_checks(slice_, checks)
    return _add_recovery_checks(slice_, checks) if monitor == "recoverability" else checks


def _list_expiring_tables(slice_: Slice) -> tuple[str, ...]:
    """Return the tables whose initial rows can vanish. Elsewhere an inserted row shows that."""
    steps = (step for operation in list_operations(slice_) for step in iter_steps(operation.steps))
    inserted = {step.table for step in steps if isinstance(step, Insert)}
    return tuple(
        name
        for name, table in slice_.tables.items()
        if table.retention is not None and table.initial != "absent"
        if table.initial == "present" or name not in inserted
    )


def _find_looked_up_targets(slice_: Slice) -> frozenset[str]:
    steps = (step for operation in list_operations(slice_) for step in iter_steps(operation.steps))
    return frozenset(step.target for step in steps if isinstance(step, Lookup))


def find_stateful_targets(slice_: Slice) -> frozenset[str]:
    """Return the externals whose state depends on when, and not only whether, a call is applied."""
    return _find_looked_up_targets(slice_).union(
        name
        for name, external in slice_.externals.items()
        if external.idempotency == "overwrite" or external.retention is not None
    )


def _find_written_tables(slice_: Slice, includes_bookkeeping: bool) -> frozenset[str]:
    steps = (step for operation in list_operations(slice_) for step in iter_steps(operation.steps))
    return frozenset(
        s.table
        for s in steps
        if isinstance(s, Write) and (includes_bookkeeping or not s.bookkeeping)
    )


def _add_race_checks(slice_: Slice, checks: Checks) -> Checks:
    tables = _find_written_tables(slice_, includes_bookkeeping=True)
    races = {
        operation.name: RaceAnalysis(slice_, operation, tables)
        for operation in list_operations(slice_)
    }
    own = races[slice_.operation.name]
    writes = [step for step in own.steps if isinstance(step, Write)]
    can_ignore_miss = any(step.index not in own.noticed_steps for step in writes)
    contender_targets = map_contender_targets(own, races)
    return replace(
        checks,
        races=races,
        contender_targets=contender_targets,
        copies=find_copies(slice_),
        flags=map_flags(slice_),
        raced_cells=frozenset(
            (step.table, position)
            for step in writes
            for position in own.list_assignments(step, True)
        ),
        raced_targets=frozenset(
            get_step_target(s)
            for s in list_working_steps(slice_, slice_.operation)
            if can_ignore_miss or own.unclaimed_work
        ).union(*contender_targets.values()),
    )


def _add_recovery_checks(slice_: Slice, checks: Checks) -> Checks:
    goal, operation = slice_.goal, slice_.operation
    steps, working_steps = list(iter_steps(operation.steps)), list_working_steps(slice_, operation)
    required_steps = tuple(s.index for s in steps if isinstance(s, Executable) and s.required)
    can_reject = any(isinstance(step, Return) and step.rejected for step in steps)
    key_relations = relate_calls(slice_)
    colliding_steps = {pair.step_index for pair in key_relations}
    shares_topic = any(peer.topic == operation.topic is not None for peer in slice_.peers)
    return replace(
        checks,
        required_steps=required_steps if goal.level != "atomic" else (),
        can_reject=can_reject and operation.kind == "request",
        required_labels=frozenset(
            create_work_label(step)
            for each in list_operations(slice_)
            for step in list_working_steps(slice_, each)
            if step.required and checks.consumers
        ),
        denied_steps=frozenset(s.index for s in working_steps if can_reject and not s.compensates)
        - find_refusal_steps(slice_),
        followers=find_followers(slice_),
        fallback_outcomes=_find_fallback_outcomes(slice_),
        shared_labels=frozenset(create_work_label(s) for s in working_steps if shares_topic),
        key_relations=key_relations,
        collision_targets=frozenset(
            s.target for s in steps if isinstance(s, Call) and s.index in colliding_steps
        ),
    )


def find_refusal_steps(slice_: Slice) -> frozenset[int]:
    """Return the working writes and publishes after which every path rejects."""
    operation = slice_.operation
    indexes = find_steps_before_ending(
        operation.steps, lambda step: isinstance(step, Return) and step.rejected
    )
    steps = list_working_steps(slice_, operation)
    return indexes & {step.index for step in steps if isinstance(step, Write | Publish)}


def _find_fallback_outcomes(slice_: Slice) -> dict[int, tuple[Label, ...]]:
    outcomes = {}
    for step in iter_steps(slice_.operation.steps):
        if isinstance(step, Call) and not step.reconciles:
            provider = get_provider(slice_, step)
            survives_fault = step.on_timeout is not None or provider.transient_outcomes
            if survives_fault and (step.bookkeeping or provider.idempotency == "read_only"):
                labels = (
                    create_outcome_label(step.target, outcome) for outcome in provider.outcomes
                )
                outcomes[step.index] = tuple(labels)
    return outcomes


def _find_tracked_topics(
    slice_: Slice, monitor: MonitorKind, monitored_operations: frozenset[str]
) -> frozenset[str]:
    if slice_.composition is not None:
        return frozenset(slice_.topics)
    if monitor in ("result_replay", "serialization", "invariants"):
        return frozenset()
    if monitor == "keeps_identity":
        return frozenset(topic for topic in slice_.topics if topic == slice_.goal.target)
    return frozenset(
        step.topic
        for operation in list_operations(slice_)
        if operation.name in monitored_operations
        for step in iter_steps(operation.steps)
        if isinstance(step, Publish) and not step.bookkeeping
    )


def find_shared_messages(slice_: Slice, scenario: Scenario) -> dict[int, int]:
    """Map each peer's input to the input of the checked operation that is the same message."""
    topic, identity = slice_.operation.topic, slice_.operation.input.identity
    subscribers = {
        operation.name
        for operation in list_operations(slice_)
        if operation.topic == topic is not None
    }
    identities = {
        index: tuple(convert_sample(scenario_input.fields[name]) for name in identity)
        for index, scenario_input in enumerate(scenario.inputs)
        if scenario_input.operation in subscribers
    }
    checked = {
        values: index
        for index, values in identities.items()
        if scenario.inputs[index].operation == slice_.operation.name
    }
    return {
        index: checked[values]
        for index, values in identities.items()
        if checked.get(values, index) != index
    }
