"""What databases, lock servers and providers can do, under the may and the must semantics.

These behaviors are may only:

- A statement that waited for a row lock misses the row that the holder inserted in place of the
  locked one.
- Under `snapshot` and `serializable`, a read sees a row of the snapshot that another transaction
  has deleted, although its own transaction has inserted that key again. A prefix read always counts
  both rows.
- Under `mysql_repeatable_read`, a write that leaves its row unchanged shows the latest commit to
  later plain reads.
- On a *contended* key of a `unique: false` table, a statement takes no lock and sees any row that
  the key has had, committed or not. A key becomes contended for good when an append overlaps two
  other transactions that write it. If some step locks, updates or deletes rows of the table, one
  other transaction that writes or locks the key suffices.
- A `lock` step takes the snapshot of a `snapshot` or `serializable` transaction, as
  `pg_advisory_xact_lock` does.
- A serializable transaction commits in spite of a read-write conflict, unless it conflicts with one
  transaction in both directions. A statement does not count for that if a weaker transaction was
  the first to overwrite one of its rows.
- An insert with `null` in its key fails, or adds a row that no statement can find.
- With `null` in one of several parts of its key, a call repeats one with the same parts or does
  not, and a `lock` conflicts with one.
- Without `on_mismatch`, a repeat with other values fails the attempt, or yields the stored result.
"""

from collections.abc import Container

from retrycheck.analysis.call_graphs import can_give_input
from retrycheck.analysis.footprints import compute_footprint
from retrycheck.analysis.lock_waits import waits_under_lock
from retrycheck.model.declarations import Operation
from retrycheck.model.facts import resolve_fact
from retrycheck.model.steps import (
    Call,
    Lock,
    Lookup,
    Publish,
    Transaction,
    iter_steps,
)
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.traces import Semantics
from retrycheck.schema.values import Value
from retrycheck.semantics.execution.runtime import is_member_limited, resolve_facts
from retrycheck.semantics.properties.checks import (
    find_stateful_targets,
    get_monitor_kind,
    list_operations,
)
from retrycheck.slices.facts import replays_result
from retrycheck.slices.slices import INTERNAL_TARGETS, Slice, has_final_state


class Environment(Value, frozen=True):
    """A member keeps its default where the slice cannot observe the fact behind it.

    With `has_alternatives`, an execution takes each behavior on which real systems differ.
    Without it, it takes only those that all of them share. `late_targets` holds the externals
    that can apply a call late, and `varying_callees` the callees whose repeats yield any result.
    `retry_windows` has those that are shorter than some `retention`, in seconds, by operation.
    `summed_windows` has those that a composition bounds from the start of a root.
    `delayed_windows` adds each `start_delay`, and so bounds an input that has not started yet.
    The operations of `connected` are exempt from `loses_connections`. At `copy_counters`, all
    copies of a message are one input, which counts them. With `observes_records`, a final state or
    an expiry can tell a further copy from a second delivery of one record, so both are offered.
    At `late_acknowledgers`, the acknowledgement of an attempt can arrive after a redelivery.
    """

    has_alternatives: bool = False
    loses_connections: bool = False
    can_deadlock: bool = False
    has_early_inputs: bool = False
    late_targets: frozenset[str] = frozenset()
    varying_callees: frozenset[str] = frozenset()
    retry_windows: dict[str, int] = {}
    summed_windows: dict[str, int] = {}
    connected: frozenset[str] = frozenset()
    delayed_windows: dict[str, int] = {}
    copy_counters: frozenset[str] = frozenset()
    observes_records: bool = False
    late_acknowledgers: frozenset[str] = frozenset()


def resolve_environment(slice_: Slice, semantics: Semantics) -> Environment:
    facts = {fact.path: fact.value for fact in slice_.facts}

    def is_possible(section: str, name: str, attribute: str, value: str = "possible") -> bool:
        return resolve_fact(facts, (section, name, attribute), semantics) == value

    service = get_service_name(slice_.operation.name)
    names = [operation.name for operation in list_operations(slice_)]
    connected = frozenset(
        n for n in names if not is_possible("services", get_service_name(n), "connection_loss")
    )
    loses_connections = len(connected) < len(names) and observes_connection_loss(slice_)
    early_path = ("operations", slice_.operation.name, "early_inputs")
    is_recoverability = get_monitor_kind(slice_.goal) == "recoverability"
    retentions = [table.retention or 0 for table in slice_.tables.values()]
    retentions += (external.retention or 0 for external in slice_.externals.values())
    windows = {
        operation.name: resolve_fact(
            facts, ("operations", operation.name, "retry_window"), semantics
        )
        for operation in list_operations(slice_)
    }
    retry_windows = {
        name: window
        for name, window in windows.items()
        if isinstance(window, int) and window < max(retentions, default=0)
    }
    copy_counters = find_copy_counters(slice_, semantics)
    return Environment(
        retry_windows=retry_windows,
        summed_windows=sum_windows(slice_, retry_windows) if slice_.composition else {},
        delayed_windows=_add_start_delays(slice_, retry_windows, semantics),
        has_alternatives=semantics == "may",
        loses_connections=loses_connections,
        connected=connected if loses_connections else frozenset(),
        copy_counters=copy_counters,
        observes_records=bool(copy_counters and (retry_windows or has_final_state(slice_))),
        late_acknowledgers=_find_late_acknowledgers(slice_, semantics, retry_windows),
        can_deadlock=is_recoverability
        and is_possible("services", service, "lock_wait", "unbounded")
        and any(map(waits_under_lock, list_operations(slice_))),
        has_early_inputs=is_recoverability
        and (slice_.operation.kind == "subscriber" or slice_.is_compensation)
        and is_possible(*early_path),
        late_targets=frozenset(
            name
            for name in find_late_targets(slice_)
            if is_possible("externals", name, "late_calls")
        ),
        varying_callees=frozenset(
            name for name in slice_.callees if not replays_result(facts, name, semantics)
        ),
    )


def _add_start_delays(
    slice_: Slice, windows: dict[str, int], semantics: Semantics
) -> dict[str, int]:
    """Only a continuation waits for its start. In a composition, may adds those of its senders."""
    facts, delayed = {fact.path: fact.value for fact in slice_.facts}, {}
    for operation in list_operations(slice_):
        name = operation.name
        can_wait = name in slice_.continuations and operation.kind != "request"
        delay = (
            resolve_fact(facts, ("operations", name, "start_delay"), semantics) if can_wait else 0
        )
        if name in windows and isinstance(delay, int):
            delayed[name] = windows[name] + delay
    return sum_windows(slice_, delayed) if slice_.composition and semantics == "may" else delayed


def sum_windows(slice_: Slice, windows: dict[str, int]) -> dict[str, int]:
    """Return the largest sum of `windows` on the way to each operation, where there is one."""
    operations, sums = list_operations(slice_), dict[str, int]()
    senders = {
        receiver.name: [item.name for item in operations if _extends_window(item, receiver)]
        for receiver in operations
        if receiver.name in windows
    }
    while ready := [n for n in senders.keys() - sums.keys() if sums.keys() >= set(senders[n])]:
        sums |= {n: windows[n] + max(map(sums.__getitem__, senders[n]), default=0) for n in ready}
    return dict(sorted(sums.items()))


def _extends_window(sender: Operation, receiver: Operation) -> bool:
    """The window of a poller includes its own updates of its row."""
    is_own_row = sender is receiver and receiver.poll is not None
    return not is_own_row and can_give_input(compute_footprint(sender), receiver)


def _find_late_acknowledgers(
    slice_: Slice, semantics: Semantics, retry_windows: Container[str]
) -> frozenset[str]:
    """Nothing hinders such an attempt from waiting before its return, which has the same result."""
    runtimes = resolve_facts(slice_, semantics) if has_final_state(slice_) else {}
    return frozenset(
        name
        for name, runtime in runtimes.items()
        if runtime.transitions.can_redeliver_running and runtime.transitions.can_redeliver_settled
        if runtime.ordering.condition is None and name not in retry_windows
        if not is_member_limited(runtime)
    )


def find_copy_counters(slice_: Slice, semantics: Semantics) -> frozenset[str]:
    """Return the subscribers of a composition that cannot tell two copies of a message apart.

    A drop is free only for a copy that has failed, which a count does not record.
    """
    if slice_.composition is None:
        return frozenset()
    runtimes = resolve_facts(slice_, semantics)
    return frozenset(
        operation.name
        for operation in list_operations(slice_)
        if operation.topic in slice_.topics
        and (runtime := runtimes[operation.name]).ordering.condition is None
        and runtime.transitions.can_retry
        and runtime.transitions.can_redeliver_settled
        and not (runtime.transitions.can_drop and has_final_state(slice_))
    )


def create_baseline_environment(slice_: Slice) -> Environment:
    """Return the environment of the baseline, which reads no fact."""
    is_idempotency = get_monitor_kind(slice_.goal) == "idempotency"
    return Environment(True, loses_connections=is_idempotency and observes_connection_loss(slice_))


def describe_constraints(slice_: Slice) -> list[object]:
    """Return a value that two slices with other facts share only if their may executions do."""
    runtimes = resolve_facts(slice_, "may").values()
    concurrency = slice_.bounds.concurrency
    limits_members = any(
        (runtime.member_limit or concurrency) < concurrency
        and any(condition is not None for condition in runtime.shares_member.values())
        for runtime in runtimes
    )
    tests_waiting = slice_.goal.property == "recoverability"
    deliveries = [
        (
            runtime.transitions,
            runtime.is_drop_final,
            limits_members
            and (runtime.member_limit, runtime.has_overlapping_handoff, runtime.shares_member),
            runtime.ordering.condition is not None and runtime.ordering,
            tests_waiting and runtime.waiting.condition is not None and runtime.waiting,
        )
        for runtime in runtimes
    ]
    return [resolve_environment(slice_, "may"), *deliveries]


def observes_connection_loss(slice_: Slice) -> bool:
    """Return whether a call, direct publish or `on_error` is in a transaction or `session` lock.

    Any other attempt that loses its connection does nothing that a crash would not.
    """
    return any(
        (isinstance(step, Call | Lookup) and step.target not in INTERNAL_TARGETS)
        or (isinstance(step, Publish) and step.outbox is None)
        or getattr(step, "on_error", None) is not None
        for operation in list_operations(slice_)
        for outer in iter_steps(operation.steps)
        if isinstance(outer, Transaction)
        or (isinstance(outer, Lock) and outer.lifetime == "session")
        for step in iter_steps(outer.steps)
    )


def find_late_targets(slice_: Slice) -> frozenset[str]:
    """Return the externals for which the goal can tell a late call from one that timed out.

    Otherwise the same call, applied when it is sent, has the same consequences.
    """
    if slice_.composition is not None:
        names = (n for n, e in slice_.externals.items() if e.idempotency != "read_only")
        return frozenset(names) - set(INTERNAL_TARGETS)
    monitor, monitored = get_monitor_kind(slice_.goal), (slice_.goal.operation, *slice_.goal.joined)
    steps = [
        s
        for operation in list_operations(slice_)
        if operation.name in monitored
        for s in iter_steps(operation.steps)
    ]
    undone = {index for step in steps for index in getattr(step, "compensates", ())}
    return find_stateful_targets(slice_).union(
        step.target
        for step in steps
        if isinstance(step, Call) and not step.calls_operation and not step.bookkeeping
        if slice_.externals[step.target].idempotency != "read_only"
        if monitor in ("ordering", "serialization")
        or (monitor == "recoverability" and step.index in undone)
    )
