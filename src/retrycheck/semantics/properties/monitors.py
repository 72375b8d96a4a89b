"""The monitors of ordering, result replay, identity and repeats.

The interpreter reports to a monitor what the attempts of monitored inputs do. Bookkeeping steps
report no work, execution, access or effect. Other modules have the other monitors.
"""

from retrycheck.model.steps import Call, Fail, Lock, Publish, Return, Step, Write
from retrycheck.semantics.execution.notes import MonitorViolation, PrefixNote, StatementNote
from retrycheck.semantics.execution.program import Aggregate, Statement
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import CallOwner, OpenTransaction, Result, RowId, State
from retrycheck.semantics.execution.transition import Transition
from retrycheck.semantics.execution.values import Data, NamedData
from retrycheck.semantics.properties.findings import Executable, FindingMasks, get_step_target
from retrycheck.semantics.properties.labels import Label
from retrycheck.slices.violations import ViolationCode


class Monitor:
    """Ignores everything."""

    def __init__(self, context: ScenarioContext, masks: FindingMasks) -> None:
        self.context = context
        self.masks = masks

    def report_step(
        self,
        transition: Transition,
        code: ViolationCode,
        step: Executable | Return,
        other_input_index: int | None = None,
        values: tuple[NamedData, ...] = (),
    ) -> None:
        """Report that `step` of the acting input is a violation, unless that finding is closed."""
        target = self.masks.operation if isinstance(step, Return) else get_step_target(step)
        masks = self.masks
        is_closed = (
            masks.is_closed(code) if isinstance(step, Return) else masks.is_step_closed(code, step)
        )
        if transition.violation is None and not is_closed:
            input_index, reference = (
                transition.attempt.input_index,
                transition.get_reference(step.index),
            )
            transition.violation = MonitorViolation(
                code, target, input_index, reference, other_input_index, values=values
            )

    def create_peer_monitor(self) -> "Monitor":
        """Return the monitor to which the inputs that are not monitored report."""
        return Monitor(self.context, self.masks)

    def get_class(self, transition: Transition) -> int:
        class_index = self.context.classes[transition.attempt.input_index]
        assert class_index is not None
        return class_index

    def record_start(self, transition: Transition) -> None:
        """An attempt starts."""

    def record_step(self, transition: Transition, step: Step, condition: bool = False) -> None:
        """A step other than a table statement has evaluated its expressions, bookkeeping or not.

        `condition` is the value of an `if`. A `let` reports once for each of its bindings.
        """

    def record_claim(self, transition: Transition, step: Write, row_id: RowId) -> None:
        """A write is about to run on `row_id`, and may then match, miss or fail."""

    def record_statement(
        self, transition: Transition, point: Statement, note: StatementNote
    ) -> None:
        """A table statement has run, bookkeeping or not."""

    def record_prefix_read(
        self, transition: Transition, point: Aggregate, note: PrefixNote
    ) -> None:
        """A read by prefix has run, bookkeeping or not."""

    def record_late_call(self, transition: Transition, step: Call) -> None:
        """A lost call has been applied. Its work has been reported."""

    def record_overtaken_call(self, transition: Transition, step: Call) -> None:
        """That lost call was `LateCall.is_interleaved`."""

    def record_overwrite(
        self, transition: Transition, step: Call, key: Data, is_replacing: bool
    ) -> None:
        """A call stores values under a `key` that, if `is_replacing`, held others."""

    def record_abandonment(self, transition: Transition) -> None:
        """The attempt reaches an `abandoned` end, or has made the last commit before one."""

    def record_commit(self, transition: Transition, transaction: OpenTransaction) -> None:
        """`transaction` commits. Its rows are written, and its executed steps reported, next."""

    def record_rollback(self, transition: Transition) -> None:
        """A transaction rolls back, and its attempt continues."""

    def record_release(self, transition: Transition, step: Lock) -> None:
        """The attempt leaves a `lock` step."""

    def record_access(self, transition: Transition) -> None:
        """A `read_only` call is sent."""

    def record_effect(self, transition: Transition, step: Publish | Call) -> None:
        """An immediate publish, a send or a reply has an effect."""

    def record_work(self, transition: Transition, step: Executable, outcome: str | None) -> None:
        """`step` does work. Its execution is reported next."""

    def record_execution(self, transition: Transition, step: Executable, is_refused: bool) -> None:
        """`step` is executed. `is_refused` marks a repeat with other values."""

    def record_failed_outcome(self, transition: Transition, step: Call) -> None:
        """A call of an external yields or repeats one of its `failed_outcomes`."""

    def record_key_reuse(
        self,
        transition: Transition,
        step: Call,
        own: CallOwner,
        other: CallOwner,
        is_mismatch: bool,
    ) -> None:
        """`step` repeats a key that `other` has stored."""

    def record_decision(self, transition: Transition) -> None:
        """A statement, a call, a `lock` step or `expired()` has let the attempt learn something."""

    def record_repeat(self, transition: Transition, step: Publish | Call) -> None:
        """A publish or a call of an operation is a repeat."""

    def record_send(self, transition: Transition, step: Publish | Call, values: NamedData) -> None:
        """A message or request, also a repeat, reaches a tracked topic or an operation."""

    def record_observation(self, transition: Transition, step: Step, label: Label) -> None:
        """The attempt learns an outcome, or the value of `expired()`."""

    def record_uncertain_timeout(self, transition: Transition) -> None:
        """A step has taken effect, and then meets `on_timeout`, `on_error` or a resend."""

    def record_return(self, transition: Transition, step: Return, values: NamedData) -> None:
        """The attempt returns."""

    def check_state(self, state: State) -> MonitorViolation | None:
        """Return the violation that `state` is by itself."""
        return None


class ResultReplayMonitor(Monitor):
    def record_return(self, transition: Transition, step: Return, values: NamedData) -> None:
        if step.index >= 0 and isinstance(transition.program.steps[step.index], Fail):
            return
        result = Result(self.get_class(transition), step.status, values)
        results = transition.state.history.results
        for earlier in results:
            if earlier.class_index == result.class_index and earlier != result:
                both = tuple((("status", r.status), *r.values) for r in (earlier, result))
                self.report_step(transition, "result-differs", step, values=both)
        transition.update_history(results=results | {result})


class OrderingMonitor(Monitor):
    def record_statement(
        self, transition: Transition, point: Statement, note: StatementNote
    ) -> None:
        if not point.step.bookkeeping:
            transition.update_attempt(ran_statement=True)

    def record_prefix_read(
        self, transition: Transition, point: Aggregate, note: PrefixNote
    ) -> None:
        if not point.step.bookkeeping:
            transition.update_attempt(ran_statement=True)

    def record_work(self, transition: Transition, step: Executable, outcome: str | None) -> None:
        input_index = transition.attempt.input_index
        for other in sorted(transition.state.history.advanced_inputs):
            if other > input_index and self.context.classes[other] == self.get_class(transition):
                self.report_step(transition, "out-of-order", step, other)

    def record_execution(self, transition: Transition, step: Executable, is_refused: bool) -> None:
        self._mark_advanced(transition)

    def record_return(self, transition: Transition, step: Return, values: NamedData) -> None:
        if transition.attempt.ran_statement:
            self._mark_advanced(transition)

    def _mark_advanced(self, transition: Transition) -> None:
        advanced_inputs = transition.state.history.advanced_inputs
        transition.update_history(
            advanced_inputs=advanced_inputs | {transition.attempt.input_index}
        )


class IdentityMonitor(Monitor):
    """Finds two sends to `Goal.target` that agree on the identity and differ in `Goal.field`."""

    def record_send(self, transition: Transition, step: Publish | Call, values: NamedData) -> None:
        slice_, sent = self.context.slice, transition.state.history.sent_values
        if not slice_.goal.is_sent_to_target(step):
            return
        target, field, fields = slice_.goal.target or "", slice_.goal.field or "", dict(values)
        message = (
            slice_.topics[target] if isinstance(step, Publish) else slice_.callees[target].input
        )
        for earlier in sorted(sent, key=repr):
            differing = {name for name, value in earlier if fields[name] != value}
            if field in differing and differing.isdisjoint(message.identity):
                self.report_step(transition, "identity-reused", step, values=(earlier, values))
        transition.update_history(sent_values=sent | {values})


class RepeatMonitor(Monitor):
    """Finds a repeat of `Goal.repeat_step`."""

    def record_repeat(self, transition: Transition, step: Publish | Call) -> None:
        reference = transition.get_reference(step.index)
        if reference == self.context.slice.goal.repeat_step:
            self.report_step(transition, "repeated-message", step)
