"""The state of each project, for `status`, its page and the metrics, and the gate of each run.

All of it is derived from stored reports on request, by a renderer that answers no pull request.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Iterator, Sequence
from http import HTTPStatus
from typing import NamedTuple

import msgspec
from cachetools import LRUCache
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from retrycheck.client.protocol import ProjectStatus, RunRequest, RunStatus
from retrycheck.client.summaries import HeadSummary, ProjectSummary, TrendPoint
from retrycheck.report.settings import Outcome
from retrycheck.schema.dates import get_current_date
from retrycheck.schema.values import compute_digest
from retrycheck.service.coordinator import Coordinator
from retrycheck.service.errors import RequestError, UnavailableError
from retrycheck.service.gate import WAIT_SECONDS, Gate
from retrycheck.service.long_runs import SERVICE_SUBMITTER, get_last_long_run_time
from retrycheck.service.pending_names import PendingNameCache
from retrycheck.service.renderer.messages import SummarizeReport
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.history import list_project_names, sample_head_runs
from retrycheck.service.storage.manifests import VerifiedFiles
from retrycheck.service.storage.projects import get_project
from retrycheck.service.storage.transactions import Mode, StoreError
from retrycheck.service.submissions import Sender, SubmissionService

_TREND_INTERVAL_COUNT = 8
_CACHED_SUMMARY_COUNT = 128
_CACHED_OUTCOME_COUNT = 20_000
_LISTING_SECONDS = 2.0
_SECONDS_PER_HOUR = 3600
# The rate of scrapes must not set the load of the store.
_REFRESH_INTERVAL_SECONDS = 1.0
_REFRESH_WAIT_SECONDS = 2.0
_VERDICTS = ("disproven", "unknown", "accepted", "proven")


class _GateResult(NamedTuple):
    """The members of `RunStatus` with these names."""

    gate: Outcome
    is_weakened: bool


class Overview(Collector):
    def __init__(
        self,
        coordinator: Coordinator,
        database: Database,
        submissions: SubmissionService,
        pending_names: PendingNameCache,
        gate: Gate,
    ) -> None:
        self._coordinator, self._database, self._gate = coordinator, database, gate
        self._submissions, self._pending_names = submissions, pending_names
        self._summaries = LRUCache[str, HeadSummary](_CACHED_SUMMARY_COUNT)
        self._outcomes = LRUCache[tuple[str, object], _GateResult](_CACHED_OUTCOME_COUNT)
        self._exported: dict[str, ProjectSummary] = {}
        self._refresh: asyncio.Task[None] | None = None
        self._refresh_time = -math.inf

    async def summarize_project(self, project: ProjectStatus, seconds: float) -> ProjectSummary:
        """The trend covers the last `seconds`. Raise `UnavailableError` while counts are due."""
        end_time, run_id, head = time.monotonic() + WAIT_SECONDS, project.run, HeadSummary()
        if run_id is not None:
            found = await self._summarize_run(run_id, end_time)
            status = (await self._gate.wait_for_run(run_id, end_time)).status
            # An earlier release can have proven what this one does not.
            is_outdated = status.checker_version != self._coordinator.identity.checker_version
            if found is None or is_outdated or not _is_current(found):
                run_id, found = await self._summarize_again(run_id, end_time)
            if found is None:
                message = f"the head of {project.name} has no report: see {run_id}"
                raise RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, "run_failed", message)
            head = found
        trend = []
        times = _list_sample_times(seconds)
        for timestamp, key in await self._database.run(
            Mode.READ, sample_head_runs, project.name, times
        ):
            old = head if key == project.run else await self._summarize_run(key, end_time)
            if old and old.is_whole:
                trend.append(TrendPoint(timestamp, key, old.total, old.by_owner, old.by_component))
        pending = [component for component in project.components if component.error]
        return ProjectSummary(project.name, project.version, run_id, head, trend, pending)

    async def add_gate_outcomes(self, runs: Sequence[RunStatus]) -> list[RunStatus]:
        """Set `gate` in the runs with a base, as far as the time for one listing allows."""
        end_time, listed = time.monotonic() + _LISTING_SECONDS, []
        for status in runs:
            result = None
            if status.state == "finished" and status.base is not None:
                with contextlib.suppress(RequestError, StoreError):
                    result = await self._find_outcome(status, end_time)
            listed.append(msgspec.structs.replace(status, **result._asdict()) if result else status)
        return listed

    async def refresh_metrics(self) -> None:
        """A scrape that cannot wait for the counts of a new head gets those of the last one."""
        is_due = time.monotonic() >= self._refresh_time + _REFRESH_INTERVAL_SECONDS
        if is_due and self._coordinator.is_store_available and self._refresh is None:
            self._refresh = asyncio.create_task(self._export_projects())
            await asyncio.wait([self._refresh], timeout=_REFRESH_WAIT_SECONDS)

    def collect(self) -> Iterator[Metric]:
        labels = ["project", "component"]
        obligations, opt_outs, pending = (
            GaugeMetricFamily(f"retrycheck_{name}", text, labels=names)
            for name, text, names in (
                ("obligations", "Those of a head, by effective verdict.", [*labels, "verdict"]),
                ("opt_outs", "The requirements that a head sets to false.", labels),
                ("pending_components", "Publications that a head lacks.", ["project"]),
            )
        )
        for name, summary in self._exported.items():
            pending.add_metric([name], len(summary.pending))
            for component, counts in summary.head.by_component.items():
                opt_outs.add_metric([name, component], counts.opt_outs)
                for verdict in _VERDICTS:
                    obligations.add_metric([name, component, verdict], getattr(counts, verdict))
        yield from (obligations, opt_outs, pending)

    async def _export_projects(self) -> None:
        try:
            with contextlib.suppress(StoreError):
                for name in await self._database.run(Mode.UNCONFIRMED, list_project_names):
                    with contextlib.suppress(RequestError, StoreError):
                        if project := await self._database.run(Mode.READ, get_project, name):
                            self._exported[name] = await self.summarize_project(project, 0)
        finally:
            self._refresh, self._refresh_time = None, time.monotonic()

    async def _summarize_run(self, run_id: str, end_time: float) -> HeadSummary | None:
        """Return `None` if the run has ended without a report."""
        if (summary := self._summaries.get(run_id)) is None:
            run = await self._gate.wait_for_run(run_id, end_time)
            if run.status.error is not None:
                return None
            if time.monotonic() > end_time:
                raise UnavailableError("the verdicts of the project are still being counted")
            call = SummarizeReport(run.report_page_digests)
            content = await self._gate.call_renderer(call, call.page_digests, end_time)
            summary = self._summaries[run_id] = msgspec.json.decode(content, type=HeadSummary)
        return summary

    async def _summarize_again(
        self, run_id: str, end_time: float
    ) -> tuple[str, HeadSummary | None]:
        """If today's run is unfinished too, check again after each long run, and once an hour."""
        daily_id = await self._check_again(run_id)
        found = await self._summarize_run(daily_id, end_time)
        if found is not None and not found.is_complete:
            long_run_time = await self._database.run(Mode.READ, get_last_long_run_time)
            later_id = await self._check_again(
                run_id, long_run_time, time.time() // _SECONDS_PER_HOUR
            )
            with contextlib.suppress(UnavailableError):
                if later := await self._summarize_run(later_id, end_time):
                    return later_id, later
        return daily_id, found

    async def _check_again(self, run_id: str, *occasion: object) -> str:
        """Return today's run of the files of `run_id`, with the default options."""
        manifest = await self._coordinator.heads.read_manifest(run_id)
        key = (run_id, get_current_date(), self._coordinator.identity.checker_version, *occasion)
        sender = Sender(SERVICE_SUBMITTER, compute_digest(key).hex())
        run = self._submissions.create_run(sender, RunRequest(), VerifiedFiles(manifest))
        return (await self._coordinator.submit_run(run._replace(predecessor_id=run_id))).status.id

    async def _find_outcome(self, status: RunStatus, end_time: float) -> _GateResult | None:
        run = await self._gate.wait_for_run(status.id, end_time)
        policy = await self._gate.read_policy(run)
        key = status.id, policy and policy.approvals
        if key not in self._outcomes and (seconds := end_time - time.monotonic()) > 0:
            pending = await self._pending_names.read_names(run)
            pending.pop(status.component or "", None)
            judgement = await self._gate.judge_run(status.id, pending, seconds)
            base = await self._coordinator.watcher.find_run(str(status.base), timeout_seconds=0)
            # An invalid base can hide any weakening.
            if judgement.outcome == "proven" and base.status.state == "invalid":
                self._outcomes[key] = _GateResult("unknown", policy is None)
            else:
                self._outcomes[key] = _GateResult(judgement.outcome, judgement.is_weakened)
        return self._outcomes.get(key)


def _is_current(summary: HeadSummary) -> bool:
    return summary.is_whole and summary.is_complete and summary.date in (None, get_current_date())


def _list_sample_times(seconds: float) -> list[float]:
    """Most are multiples of the interval, so that later requests find their counts in the cache."""
    if not seconds:
        return []
    now, interval = time.time(), seconds / _TREND_INTERVAL_COUNT
    inner = (
        now // interval * interval - index * interval for index in range(_TREND_INTERVAL_COUNT)
    )
    return [now - seconds, *inner, now]
