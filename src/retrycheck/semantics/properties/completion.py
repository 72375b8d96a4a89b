"""When an execution has come to its end, once faults have stopped.

In any state without a running attempt, *faults may stop*. From then on `ttl` locks expire,
`expired()` is true, which settles the input of a poller that no longer selects its row, and no new
call of an external has a failed outcome. Unsettled inputs are delivered, or retried if `delivery`
admits that, one attempt at a time and in any order that the runtime facts allow. There are no more
crashes, errors, call faults or drops, and retries have no budget, but an input that has failed
twice is not retried until some input returns. An attempt fails if it would have to wait for a lock.

To decide whether an input waits, the may semantics gives absent facts their strictest value and the
must semantics their weakest, which is the reverse of the usual rule. The may semantics also ignores
whether the order of production is kept, because a blocked topic holds back its later messages
either way.
"""

from collections.abc import Sequence

from retrycheck.semantics.execution.runtime import InputRuntime
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import FAILURE_LIMIT, State
from retrycheck.semantics.execution.values import Datum


def is_finished(
    context: ScenarioContext, runtime: Sequence[InputRuntime], state: State, is_may: bool
) -> bool:
    """Return whether faults have stopped, and each input is settled or never completes."""
    if not state.have_faults_stopped or any(state.slots):
        return False
    unsettled = [
        index for index, delivery in enumerate(state.deliveries) if not delivery.is_settled
    ]
    is_stuck = all(
        state.deliveries[index].failure_count == FAILURE_LIMIT or _is_waiting(runtime[index], state)
        for index in unsettled
    )
    return is_stuck and not (unsettled and _has_progress(context, state, is_may))


def _is_waiting(runtime: InputRuntime, state: State) -> bool:
    return any(
        not earlier.is_settled and (runtime.waits_after_failure or not earlier.is_started)
        for earlier in (state.deliveries[index] for index in runtime.awaited_inputs)
    )


def _has_progress(context: ScenarioContext, state: State, is_may: bool) -> bool:
    """Return whether a counter has moved toward its limit since `State.counter_rows`.

    Retries can create counters under new keys for ever, so in may that is no progress.
    """
    old_rows = dict(state.counter_rows)
    for column, limits in context.checks.counter_limits.items():
        position = list(context.slice.tables[column.table].columns).index(column.name)
        for row_id in old_rows.keys() | state.collect_written_rows():
            if row_id.table == column.table:
                is_expired = row_id.table in state.expired_tables
                old = old_rows.get(row_id, None if is_expired else context.get_initial_row(row_id))
                new = context.get_committed_row(state, row_id)
                if old is None and is_may and column.table in context.checks.recreated_tables:
                    continue
                if new and _is_progress(old[position] if old else None, new[position], limits):
                    return True
    return False


def _is_progress(old_value: Datum, new_value: Datum, limits: tuple[int, ...]) -> bool:
    """Return whether a counter was created, or has moved toward, onto or off one of `limits`."""
    if not isinstance(new_value, int) or new_value == old_value:
        return False
    if not isinstance(old_value, int):
        return True
    return any((new_value - old_value) * (limit - old_value) >= 0 for limit in limits)
