"""Plans a run in steps, between which the event loop serves other runs, results and signals."""

import asyncio
import contextlib
import time

from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.resolver import Resolver
from retrycheck.planner.early_checks import PremiseFinder, iter_composed_checks
from retrycheck.planner.planner import (
    EARLY_BATCH_SIZE,
    DraftPlan,
    PlanningSteps,
    RunPlan,
    ServicePlan,
)
from retrycheck.premises.checks import Check
from retrycheck.slices.results import LocalResult, create_unknown

# After its end, a run may plan for this long: an ordinary edit then still gets its cached verdicts.
GRACE_CPU_SECONDS = 1.0
_MAX_OVERDUE_SECONDS = 10.0
_STEP_SECONDS = 0.05
# A message passes through several iterations of the event loop, and `sleep(0)` allows only one.
_PAUSE_SECONDS = 0.001
# Between two searches for further early checks, each of which takes about a second.
_EARLY_INTERVAL_SECONDS = 6.0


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


class _EarlyChecks:
    """Keeps the workers busy during a first plan, unless the cache has answered everything."""

    def __init__(self, control: RunControl, resolver: Resolver, pacer: Pacer) -> None:
        self._control, self._resolver, self._pacer = control, resolver, pacer
        self._finder: PremiseFinder | None = None
        self._due_time = 0.0

    def _is_useful(self) -> bool:
        control, has_time = self._control, self._resolver.get_remaining_seconds() > 0
        return control.check_count > 0 and has_time and not control.is_cancelled

    async def start_checks(self, drafts: DraftPlan) -> None:
        if drafts.has_all_services:
            self._finder = PremiseFinder(drafts.plan)
        elif self._is_useful():
            for check in iter_composed_checks(drafts.plan):
                await self._resolver.request_checks([check] if check else [])
                await self._pacer.pause_if_due()
                if not self._is_useful():
                    break

    async def request_premise_checks(self) -> None:
        if self._finder and time.monotonic() >= self._due_time and self._is_useful():
            checks = self._finder.list_missing_checks(self._resolver.transient)
            await self._resolver.request_checks(checks)
            self._due_time = time.monotonic() + _EARLY_INTERVAL_SECONDS


async def plan_run(steps: PlanningSteps, control: RunControl, resolver: Resolver) -> RunPlan:
    """Raise `PlanningStoppedError` soon after the deadline or the cancellation."""
    pacer, services, checks = Pacer(), list[ServicePlan](), list[Check]()
    grace_end_time, early = None, _EarlyChecks(control, resolver, pacer)
    with contextlib.closing(steps):
        while not isinstance(step := next(steps), RunPlan):
            if isinstance(step, list):
                await resolver.request_checks(
                    [c for draft in step for c in list_open_checks(draft)]
                )
            elif isinstance(step, DraftPlan):
                await early.start_checks(step)
            elif step is not None:
                services.append(step)
                checks += list_open_checks(step)
            await early.request_premise_checks()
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
