"""Jobs that an operation publishes as `bookkeeping` before it can still reject its input."""

from collections.abc import Iterator

from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.footprints import is_send
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import Call, Publish, Return, Step, TableStatement
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import CalledStep, RouteFinder
from retrycheck.slices.edits import mark_step
from retrycheck.slices.values import Hazard


def iter_rejected_jobs(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    finder = RouteFinder(relations.profiles, relations.sending_services)
    steps = profile.footprints[name].steps
    sends = [step for step in steps if isinstance(step, Publish) and step.bookkeeping]
    rejections = [step for step in steps if sends and isinstance(step, Return) and step.rejected]
    if not rejections:
        return
    flow, times = profile.get_data_flow(name), map_effect_times(profile.service.operations[name])

    def list_subscribers(topic: str) -> list[str]:
        return list(relations.subscribers.get(topic, ()))

    for send in sends:
        if not any(
            _follows_job(flow, rejection, send)
            and not (rejection.rollback and times[send.index] > rejection.index)
            for rejection in rejections
        ):
            continue
        for called in finder.iter_called_steps(name, list_subscribers, [send]):
            if isinstance(call := called.step, Call) and _is_unchecked(relations, finder, called):
                reason = (
                    f"It can reject its input after it has published {send.topic}, for which "
                    f"{called.operation} calls {call.target}. Publish after the last rejection."
                )
                edit = mark_step(called.operation, call, "a rejected input may cause that call")
                yield Hazard(name, "publishes_late", send.topic, reason).advise_edit(edit)
                break


def _follows_job(flow: DataFlow, rejection: Return, send: Step) -> bool:
    """A message that only a rejected input sends is a notice, and can withdraw an earlier one."""

    def is_notice(step: Step) -> bool:
        later_dependencies = (
            dependency.index > step.index for dependency in flow.list_dependencies(rejection)
        )
        return not any(later_dependencies)

    return (
        send.index < rejection.index
        and flow.can_both_run(send, rejection)
        and not any(
            is_send(step) and flow.can_both_run(step, rejection) and is_notice(step)
            for step in flow.steps[send.index : rejection.index]
        )
    )


def _is_unchecked(relations: Relations, finder: RouteFinder, called: CalledStep) -> bool:
    """Tell whether an external call is irreversible, and needs no result of another operation."""
    call, profile = called.step, finder.get_profile(called.operation)
    assert isinstance(call, Call)
    return (
        is_marked_as_work(call)
        and not call.calls_operation
        and relations.externals[call.target].idempotency in ("none", "by_key")
        and not any(
            (isinstance(step, Call) and step.calls_operation)
            or (
                isinstance(step, TableStatement)
                and not all(isinstance(part, Constant) for part in step.key)
                and any(n != called.operation for n, _ in profile.table_writers.get(step.table, ()))
            )
            for step in profile.get_data_flow(called.operation).list_dependencies(call)
        )
    )
