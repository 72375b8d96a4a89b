"""Plans a run in steps, between which the event loop serves other runs, results and signals."""

import asyncio
import contextlib
import time

from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.resolver import Resolver
from retrycheck.planner.planner import EARLY_BATCH_SIZE, PlanningSteps, RunPlan, ServicePlan
from retrycheck.premises.checks import Check
from retrycheck.slices.results import LocalResult, create_unknown

# After its end, a run may plan for this long: an ordinary edit then still gets its cached verdicts.
GRACE_CPU_SECONDS = 1.0
_MAX_OVERDUE_SECONDS = 10.0
_STEP_SECONDS = 0.05
# A message passes through several iterations of the event loop, and `sleep(0)` allows only one.
_PAUSE_SECONDS = 0.001


class PlanningStoppedError(Exception):
    """`unknown` is the result of each obligation. `services` holds the new plans so far."""

    def __init__(self, unknown: LocalResult, services: list[ServicePlan]) -> None:
        super().__init__(unknown.reason)
        self.unknown, self.services = unknown, services


class Pacer:
    """Divides a long computation, so that the event loop runs between its parts."""

    def __init__(self) -> None:
        self._pause_time = time.monotonic()

    async def pause_if_due(self) -> None:
        if time.monotonic() - self._pause_time >= _STEP_SECONDS:
            await asyncio.sleep(_PAUSE_SECONDS)
            self._pause_time = time.monotonic()


async def plan_run(steps: PlanningSteps, control: RunControl, resolver: Resolver) -> RunPlan:
    """Raise `PlanningStoppedError` soon after the deadline or the cancellation."""
    pacer, services, checks = Pacer(), list[ServicePlan](), list[Check]()
    grace_end_time = None
    with contextlib.closing(steps):
        while not isinstance(step := next(steps), RunPlan):
            if isinstance(step, list):
                await resolver.request_checks(
                    [c for draft in step for c in list_open_checks(draft)]
                )
            elif step is not None:
                services.append(step)
                checks += list_open_checks(step)
            await pacer.pause_if_due()
            if control.is_preload:
                continue
            overdue_seconds = -resolver.get_remaining_seconds()
            if control.is_cancelled or overdue_seconds >= 0:
                grace_end_time = grace_end_time or time.process_time() + GRACE_CPU_SECONDS
                if time.process_time() >= grace_end_time or overdue_seconds > _MAX_OVERDUE_SECONDS:
                    raise PlanningStoppedError(_describe_stop(control), services)
            elif len(checks) >= EARLY_BATCH_SIZE:
                await resolver.request_checks(checks)
                checks = []
    return step


def list_open_checks(service: ServicePlan) -> list[Check]:
    """Return those without an outcome of the obligations, and of their resolved forms.

    The latter take as long, and the first evaluation would ask for them much later.
    """
    members = service.obligations.members
    premises = (p for m in members for p in m.check.static_premises if p.kind == "resolves_keys")
    resolved = (m for group in map(service.get_group, premises) if group for m in group.members)
    return [member.check for member in (*members, *resolved) if member.check.outcome is None]


def describe_overrun(control: RunControl) -> LocalResult:
    """Return the result of a run whose process was stopped from outside, in a long step."""
    return _describe_stop(control, "its report was built")


def _describe_stop(control: RunControl, event: str | None = None) -> LocalResult:
    if control.is_cancelled:
        reason = f"The run was cancelled before {event or 'it was planned'}."
        return create_unknown("cancelled", reason)
    return create_unknown(
        "deadline",
        f"The deadline of {control.deadline_seconds:g} s passed before "
        f"{event or 'the run was planned'}. Run it again, or with a longer --deadline.",
    )
