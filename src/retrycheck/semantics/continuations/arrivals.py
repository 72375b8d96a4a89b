"""Creates, reopens and settles the inputs of pollers and continuations, after each transition.

Inputs that arise in a search do not count in `bounds.inputs`, and each has its own retries and
redeliveries. A poller gets at most `bounds.inputs` inputs for each step that can make a row match,
and an execution that needs more is not explored. With an `int` in `identity`, one row has at most
`bounds.inputs` periods.
"""

from msgspec.structs import replace

from retrycheck.analysis.poll_deadlines import find_early_condition
from retrycheck.semantics.continuations.ignored_messages import ignores_message
from retrycheck.semantics.continuations.lineage import ArisenInput
from retrycheck.semantics.continuations.relations import Consumer
from retrycheck.semantics.execution.notes import PublishNote, ReturnNote
from retrycheck.semantics.execution.row_conditions import holds_for_row
from retrycheck.semantics.execution.rows import Row, RowId
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import Delivery, State
from retrycheck.semantics.execution.transition import StepDisabledError, Transition
from retrycheck.semantics.execution.values import Data, NamedData


def is_past_deadline(context: ScenarioContext, state: State, input_index: int) -> bool:
    """Tell whether a poller no longer selects the row of the input once `expired()` is true."""
    poll = context.lineage.operations[input_index].poll
    if input_index < context.lineage.root_count or not (poll and find_early_condition(poll)):
        return False
    (row_id,) = context.lineage.rows[input_index]
    return not holds_for_row(context, poll.where, row_id, context.get_committed_row(state, row_id))


class Arrivals:
    """Updates `transition.state`. `new_delivery` is the state of an input that has just arisen."""

    def __init__(self, transition: Transition, new_delivery: Delivery) -> None:
        self._transition = transition
        self._context = transition.context
        self._new_delivery = new_delivery
        self._consumers = self._context.checks.consumers.values()

    def open_initial_rows(self) -> None:
        """Settle the inputs that only name a row, and open an input for each row that matches."""
        lineage = self._context.lineage
        for index, operation in enumerate(lineage.operations):
            if operation.poll is not None:
                self._transition.update_delivery(index, is_settled=True)
        for row_id in sorted(frozenset[RowId]().union(*lineage.rows), key=repr):
            self._refresh_row(row_id, None, None)

    def update_consumer_inputs(self, is_baseline: bool) -> None:
        transition, context = self._transition, self._context
        writer = None if transition.action.slot is None else transition.attempt.input_index
        for row_id in sorted(
            {row_id for row_id, _ in transition.source.rows ^ transition.state.rows}, key=repr
        ):
            self._refresh_row(row_id, context.get_committed_row(transition.source, row_id), writer)
        for note in transition.notes:
            is_sent = isinstance(note, PublishNote) and note.status != "deferred"
            if is_sent and isinstance(note, PublishNote) and writer is not None:
                self._deliver_message(note, writer, is_baseline)
            if isinstance(note, ReturnNote) and writer is not None:
                transition.update_history(
                    returned_inputs=transition.state.history.returned_inputs | {writer}
                )

    def _deliver_message(self, note: PublishNote, sender: int, is_baseline: bool) -> None:
        """A repeated message is delivered again if its input is settled."""
        transition = self._transition
        for consumer in self._consumers:
            if consumer.operation.topic != note.step.topic or not self._is_followed(sender):
                continue
            assert note.values is not None
            fields = tuple(zip(note.step.values, note.values, strict=True))
            if ignores_message(transition, consumer.operation, dict(fields)):
                continue
            arisen = enumerate(transition.state.arisen, self._context.lineage.root_count)
            name = consumer.operation.name
            copies = [i for i, a in arisen if (a.operation, a.fields) == (name, fields)]
            is_counted = name in transition.environment.copy_counters
            counters = [i for i in copies if is_counted and not self._has_spare_attempt(i)][:1]
            settled = [i for i in counters or copies if transition.state.deliveries[i].is_settled]
            if counters and not settled:
                copy_count = transition.state.deliveries[counters[0]].copy_count + 1
                if copy_count < self._count_max_copies():
                    transition.update_delivery(counters[0], copy_count=copy_count)
            elif not counters and len(copies) < self._count_max_copies():
                self._add_input(consumer, fields, sender)
            elif settled and not is_baseline:
                transition.update_delivery(
                    settled[-1], is_started=False, is_settled=False, is_dropped=False
                )

    def _has_spare_attempt(self, input_index: int) -> bool:
        """Tell whether more attempts run than copies are open, so one could settle a new copy."""
        source, delivery = self._transition.source, self._transition.state.deliveries[input_index]
        attempt_count = sum(1 for item in source.slots if item and item.input_index == input_index)
        return attempt_count > delivery.copy_count + (not delivery.is_settled)

    def _count_max_copies(self) -> int:
        """In a composition, each root and each fault can add a copy of a message."""
        context = self._context
        return context.lineage.root_count + context.fault_limit if context.slice.composition else 1

    def _refresh_row(self, row_id: RowId, old_row: Row, writer: int | None) -> None:
        transition, context = self._transition, self._context
        row = context.get_committed_row(transition.state, row_id)
        for consumer in self._consumers:
            poll = consumer.operation.poll
            if poll is None or poll.table != row_id.table:
                continue
            old, new = (self._select_row(consumer, row_id, each) for each in (old_row, row))
            if old != new:
                for index in self._list_arisen(consumer, row_id):
                    transition.update_delivery(index, is_settled=True)
                if new is not None and row is not None:
                    self._open_input(consumer, row_id, row, writer)
            monitored = set(self._list_arisen(consumer, row_id)) & set(context.monitored_inputs)
            is_abandoned = poll.abandoned is not None and holds_for_row(
                context, poll.abandoned, row_id, row
            )
            if monitored and is_abandoned and context.checks.monitor == "recoverability":
                inputs = transition.state.history.abandoned_inputs | monitored
                transition.update_history(abandoned_inputs=inputs)
            if transition.state.have_faults_stopped:
                self._record_progress(consumer, row_id, row, new is not None)

    def _select_row(self, consumer: Consumer, row_id: RowId, row: Row) -> Data | None:
        """Return the identity under which the poller selects the row, if it does."""
        poll = consumer.operation.poll
        assert poll is not None
        is_early = not self._transition.state.have_faults_stopped
        condition = (find_early_condition(poll) if is_early else None) or poll.where
        if row is None or not holds_for_row(self._context, condition, row_id, row):
            return None
        fields = dict(self._context.list_row_fields(row_id, row))
        return tuple(fields[name] for name in consumer.operation.input.identity)

    def _list_arisen(self, consumer: Consumer, row_id: RowId) -> list[int]:
        lineage = self._context.lineage
        return [
            i for i in lineage.list_inputs(consumer.operation, row_id) if i >= lineage.root_count
        ]

    def _open_input(self, consumer: Consumer, row_id: RowId, row: Data, writer: int | None) -> None:
        context, operation = self._context, consumer.operation
        fields = context.list_row_fields(row_id, row)
        earlier = self._list_arisen(consumer, row_id)
        equal = [
            i
            for i in earlier
            if all(context.fields[i][n] == dict(fields)[n] for n in operation.input.identity)
        ]
        parent = self._find_parent(consumer, row_id, writer)
        is_new_class = parent is not None or operation.name in context.checks.monitored_operations
        is_requeued = writer is not None and context.lineage.operations[writer].poll is not None
        if equal and (not is_new_class or (is_requeued and context.classes[equal[-1]] is not None)):
            self._transition.update_delivery(equal[-1], is_settled=False)
        elif is_new_class or context.lineage.list_inputs(operation, row_id):
            types = (
                operation.input.fields[name] for name in operation.input.identity[len(row_id.key) :]
            )
            is_endless = any(type_.kind == "int" for type_ in types)
            if (
                not is_endless
                or context.slice.composition
                or len(earlier) < context.slice.bounds.inputs
            ):
                self._add_input(consumer, fields, parent)

    def _find_parent(self, consumer: Consumer, row_id: RowId, writer: int | None) -> int | None:
        context = self._context
        if consumer.is_continuation and writer is not None and self._is_followed(writer):
            return writer
        owners = (i for i in context.monitored_inputs if i < context.lineage.root_count)
        return next(
            (i for i in owners if consumer.shares_job and row_id in context.lineage.rows[i]), None
        )

    def _is_followed(self, index: int) -> bool:
        """For `invariants`, an unmonitored continuation or poller passes a row on too."""
        context = self._context
        is_poller = context.lineage.operations[index].poll is not None
        is_continuation = is_poller or context.lineage.parents[index] is not None
        return context.classes[index] is not None or (
            is_continuation and context.checks.monitor == "invariants"
        )

    def _add_input(self, consumer: Consumer, fields: NamedData, parent: int | None) -> None:
        state, name = self._transition.state, consumer.operation.name
        if (
            sum(arisen_input.operation == name for arisen_input in state.arisen)
            >= consumer.capacity
        ):
            raise StepDisabledError
        delivery = self._new_delivery
        if state.have_faults_stopped:
            delivery = replace(delivery, retries_left=0, redeliveries_left=0)
        self._transition.update_state(
            arisen=(*state.arisen, ArisenInput(name, fields, parent)),
            deliveries=(*state.deliveries, delivery),
        )

    def _record_progress(
        self, consumer: Consumer, row_id: RowId, row: Row, is_selected: bool
    ) -> None:
        """A polled row makes progress if it has not had this stage since faults stopped."""
        transition, types = self._transition, self._context.slice.tables[row_id.table].columns
        values = (
            v for v, t in zip(row or (), types.values(), strict=False) if t.kind in ("list", "bool")
        )
        stage = (consumer.operation.name, row_id, is_selected, tuple(values))
        if stage not in transition.state.history.polled_stages:
            transition.update_history(
                polled_stages=transition.state.history.polled_stages | {stage}
            )
            transition.restart_failure_counts()
