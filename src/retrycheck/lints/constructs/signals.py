"""Signals that overtake the writes of their sender, or that come after the timer of their wait."""

from collections.abc import Iterator

from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.row_reactions import RowReactions
from retrycheck.model.constructs.workflows import ARRIVAL_COLUMN
from retrycheck.model.expressions import Binding, BindingMember, format_operand
from retrycheck.model.steps import (
    Call,
    Insert,
    Lookup,
    PrefixRead,
    Read,
    Return,
    Step,
    TableStatement,
    Write,
    get_step_target,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import CalledStep
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


def iter_late_signals(
    reactions: RowReactions, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """A request from outside that only stops work, and does nothing else, owes nothing."""
    flow, footprint = profile.get_data_flow(name), profile.footprints[name]
    for signal in (step for step in flow.steps if _is_signal(profile, step)):
        table = get_step_target(signal)
        workflow, wait = _find_wait(profile, table)
        steps = profile.footprints[workflow].steps
        if not any(isinstance(s, Insert) and s.table == table and s.bookkeeping for s in steps):
            continue
        enabled = _list_dependent_steps(profile.get_data_flow(workflow), wait, has_come=True)
        owes_nothing = (
            footprint.is_request
            and footprint.input_channel not in reactions.relations.sending_services
            and not any(is_marked_as_work(step) and step is not signal for step in flow.steps)
            and not any(map(is_marked_as_work, enabled))
        )
        if not (owes_nothing or any(map(_settles_input, _list_late_steps(flow, signal)))):
            reason = (
                f"The timer of {workflow} can end its wait before the {_get_signal_name(table)} "
                "arrives, and no step handles that case. Test the `as` of the `signal`. If that is "
                "false, undo the earlier work, or return `rejected` or `abandoned`."
            )
            yield Hazard(name, "handles_expiry", table, reason)


def iter_early_signals(
    reactions: RowReactions, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Find a write after a signal, whose target the steps after the wait read or test."""
    footprint, finder = profile.footprints[name], reactions.finder
    if not (footprint.callees or any(_is_signal(profile, step) for step in footprint.steps)):
        return
    called_steps, flow = list(finder.iter_called_steps(name)), profile.get_data_flow(name)
    for signal in called_steps:
        owner = finder.get_profile(signal.operation)
        if not _is_signal(owner, signal.step):
            continue
        times = map_effect_times(profile.service.operations[name])
        late_steps = _list_late_steps(flow, signal.entry)
        written = {
            _get_qualified_target(each)
            for each in called_steps
            if isinstance(each.step, Write) or is_marked_as_work(each.step)
            if times[each.entry.index] > times[signal.entry.index]
            if flow.can_both_run(signal.entry, each.entry) and each.entry not in late_steps
        }
        table = get_step_target(signal.step)
        workflow, wait = _find_wait(owner, table)
        resumed = finder.iter_called_steps(
            workflow,
            lambda topic: list(reactions.relations.subscribers.get(topic, ())),
            owner.footprints[workflow].steps[wait.index :] if written else (),
        )
        for reader in resumed:
            is_wait = _is_signal_statement(finder.get_profile(reader.operation), reader.step)
            if (
                _get_qualified_target(reader) in written
                and _can_notice(reader.step)
                and not is_wait
            ):
                reason = (
                    f"It sends the {_get_signal_name(table)} before its write to "
                    f"{get_step_target(reader.step)} is committed, so {reader.operation} can run "
                    "too early, and skip its work. Send the signal after that write."
                )
                yield Hazard(name, "publishes_late", table, reason)
                break


def _is_signal_statement(profile: ServiceProfile, step: Step) -> bool:
    return isinstance(step, Read | Insert) and profile.service.tables[step.table].role == "signal"


def _is_signal(profile: ServiceProfile, step: Step) -> bool:
    return isinstance(step, Insert) and not step.bookkeeping and _is_signal_statement(profile, step)


def _get_signal_name(table: str) -> str:
    return table.rpartition(" of ")[0]


def _find_wait(profile: ServiceProfile, table: str) -> tuple[str, Read]:
    """Return the workflow, and the read of its `wait`. That of a `signal` has a generated name."""
    return next(
        (name, step)
        for name, footprint in profile.footprints.items()
        if table in footprint.accessed_tables
        for step in footprint.steps
        if isinstance(step, Read)
        and step.table == table
        and not (step.binding or "").startswith("<")
    )


def _list_dependent_steps(flow: DataFlow, read: Read, has_come: bool) -> list[Step]:
    """Return the steps that run only if the signal has won against the timer, or only if not."""
    arrival = BindingMember(read.binding or "", ARRIVAL_COLUMN)
    # A `durable` sender records the result, and binds it under its text.
    operands = arrival, Binding(format_operand(arrival))
    own, other = (
        collect_reached_steps(flow, dict.fromkeys(operands, value), read)
        for value in (has_come, not has_come)
    )
    return [step for step in flow.steps if step.index in own and step.index not in other]


def _list_late_steps(flow: DataFlow, signal: Step) -> list[Step]:
    """Return the steps that run only if the `as` of `signal` is false."""
    for step in flow.steps[signal.index + 1 :]:
        if get_step_target(step) == get_step_target(signal):
            return _list_dependent_steps(flow, step, False) if isinstance(step, Read) else []
    return []


def _settles_input(step: Step) -> bool:
    return is_marked_as_work(step) or (
        isinstance(step, Return) and (step.rejected or step.abandoned)
    )


def _get_qualified_target(called: CalledStep) -> tuple[str, str]:
    is_statement = isinstance(called.step, TableStatement | PrefixRead)
    return get_service_name(called.operation) if is_statement else "", get_step_target(called.step)


def _can_notice(step: Step) -> bool:
    """Tell whether the effect or the result of `step` can depend on an earlier write."""
    return isinstance(step, TableStatement | PrefixRead | Lookup) or (
        isinstance(step, Call) and not step.calls_operation
    )
