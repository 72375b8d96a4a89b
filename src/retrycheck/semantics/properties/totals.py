"""Totals, and the monitors that count them. `idempotency.py` and `recoverability.py` judge them."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import Protocol

from msgspec.structs import replace

from retrycheck.model.steps import Return, Step, Update, Write
from retrycheck.semantics.continuations.relations import list_included_labels
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import TotalEntry
from retrycheck.semantics.execution.transition import Transition
from retrycheck.semantics.execution.values import NamedData
from retrycheck.semantics.properties.comparison import Total
from retrycheck.semantics.properties.compensation import Compensation
from retrycheck.semantics.properties.findings import Executable
from retrycheck.semantics.properties.labels import Label, create_rejection_label, create_work_label
from retrycheck.semantics.properties.monitors import Monitor


class BaselineTotals(Protocol):
    @property
    def is_skipped(self) -> bool:
        """Whether some monitored input returns in no execution of the baseline."""

    def list_reached_totals(self, bound: Total) -> list[Total]:
        """Return one total of the baseline that contains `bound`, or else its maximal ones."""

    def list_complete_totals(self) -> list[Total]: ...

    def collect_complete_labels(self) -> set[frozenset[Label]]:
        """Return the labels that each input of the checked operation has in each complete total."""

    def can_return(self, operation: str) -> bool: ...


def count_total(entries: Iterable[TotalEntry]) -> Total:
    return Counter(entry.label for entry in entries)


def group_labels(
    context: ScenarioContext, entries: Collection[TotalEntry]
) -> dict[int, frozenset[Label]]:
    """Return the labels of each input of the checked operation, with those of linked inputs."""
    are_linked = context.lineage.are_linked
    return {
        index: frozenset(
            e.label for e in entries if e.class_index == index or are_linked(index, e.class_index)
        )
        for index in context.monitored_inputs
        if context.inputs[index].operation == context.masks.operation
    }


def create_rejection_entry(input_index: int) -> TotalEntry:
    return TotalEntry(input_index, None, create_rejection_label(input_index))


def add_entry(transition: Transition, class_index: int, step: Step, label: Label) -> None:
    entry = TotalEntry(class_index, transition.get_reference(step.index), label)
    transition.update_history(total=transition.state.history.total | {entry})


def _add_included_labels(transition: Transition, class_index: int, step: Executable) -> None:
    """With pollers, an update of another operation also has each label that it includes."""
    context = transition.context
    is_other = transition.program.operation != context.masks.operation
    if context.checks.consumers and is_other and isinstance(step, Update):
        for label in list_included_labels(context.slice, step):
            add_entry(transition, class_index, step, label)


def get_compensation(transition: Transition, step: Step) -> Compensation:
    compensations = transition.context.checks.compensations[transition.program.operation]
    return compensations.get(step.index, Compensation())


class WorkCounter(Monitor):
    """Keeps the total of work, and checks nothing. The baseline of idempotency uses it."""

    def create_peer_monitor(self) -> Monitor:
        return PeerCounter(self.context, self.masks)

    def record_work(self, transition: Transition, step: Executable, outcome: str | None) -> None:
        if step.index not in self.context.checks.abandoning_steps[transition.program.operation]:
            add_entry(
                transition, self.get_class(transition), step, create_work_label(step, outcome)
            )

    def mark_executed(self, transition: Transition, step: Step) -> None:
        pair = (self.get_class(transition), transition.get_reference(step.index))
        transition.update_history(executed=transition.state.history.executed | {pair})


class ObservationCounter(WorkCounter):
    """Also counts observations and undone work. The baseline of recoverability uses it."""

    def record_work(self, transition: Transition, step: Executable, outcome: str | None) -> None:
        class_index, reference = self.get_class(transition), transition.get_reference(step.index)
        if (compensation := get_compensation(transition, step)).undone_steps:
            self._undo_work(transition, compensation)
        _add_included_labels(transition, class_index, step)
        is_undone = (class_index, reference) in transition.state.history.cancelled_steps
        add_entry(
            transition,
            class_index,
            step,
            replace(create_work_label(step, outcome), is_undone=is_undone),
        )

    def _undo_work(self, transition: Transition, compensation: Compensation) -> None:
        class_index, history = self.get_class(transition), transition.state.history
        undone = set(map(transition.get_reference, compensation.undone_steps))
        cancelled = map(transition.get_reference, compensation.cancelled_steps)
        transition.update_history(
            total=frozenset(
                replace(entry, label=replace(entry.label, is_undone=True))
                if entry.class_index == class_index and entry.step in undone and entry.label.is_work
                else entry
                for entry in history.total
            ),
            cancelled_steps=history.cancelled_steps | {(class_index, step) for step in cancelled},
            paused_inputs=history.paused_inputs - {transition.attempt.input_index},
        )

    def record_abandonment(self, transition: Transition) -> None:
        missing_keys = transition.state.history.missing_keys | transition.attempt.missing_keys
        inputs = transition.state.history.abandoned_inputs | {transition.attempt.input_index}
        transition.update_history(abandoned_inputs=inputs, missing_keys=missing_keys)

    def record_observation(self, transition: Transition, step: Step, label: Label) -> None:
        add_entry(transition, self.get_class(transition), step, label)

    def record_return(self, transition: Transition, step: Return, values: NamedData) -> None:
        if step.rejected:
            entry = create_rejection_entry(transition.attempt.input_index)
            transition.update_history(total=transition.state.history.total | {entry})


class PeerCounter(Monitor):
    """Counts the work that a peer does for a message or a polled row of the checked operation."""

    def record_work(self, transition: Transition, step: Executable, outcome: str | None) -> None:
        context, input_index = self.context, transition.attempt.input_index
        class_index = context.shared_messages.get(input_index)
        if input_index in context.row_sharing_peers:
            _add_included_labels(transition, input_index, step)
            add_entry(transition, input_index, step, create_work_label(step, outcome))
        elif class_index is not None and create_work_label(step) in context.checks.shared_labels:
            add_entry(transition, class_index, step, create_work_label(step, outcome))

    def record_observation(self, transition: Transition, step: Step, label: Label) -> None:
        if transition.attempt.input_index in self.context.possible_copies:
            add_entry(transition, transition.attempt.input_index, step, label)


class PeerMonitor(PeerCounter):
    """Also notices a write of a peer that does work twice for one input."""

    def record_execution(self, transition: Transition, step: Executable, is_refused: bool) -> None:
        input_index, context = transition.attempt.input_index, self.context
        is_required = create_work_label(step) in context.checks.required_labels
        if is_required and input_index in context.row_sharing_peers and not is_refused:
            pair = (input_index, transition.get_reference(step.index))
            transition.update_history(executed=transition.state.history.executed | {pair})

    def record_work(self, transition: Transition, step: Executable, outcome: str | None) -> None:
        super().record_work(transition, step, outcome)
        history, pair = transition.state.history, (transition.attempt.input_index, step.index)
        if pair in history.peer_work:
            transition.update_history(peer_work=frozenset(), has_peer_duplicate=True)
        elif not history.has_peer_duplicate:
            reset = {(pair[0], index) for index in get_compensation(transition, step).reset_steps}
            added = {pair} if isinstance(step, Write) else set()
            transition.update_history(peer_work=history.peer_work - reset | added)
