"""The gate as the server decides it: for a publication, an approval, or a list of runs."""

import time
from collections.abc import Mapping

import msgspec

from retrycheck.report.header import format_count
from retrycheck.schema.dates import format_date
from retrycheck.schema.pending import PendingNames
from retrycheck.schema.policy import RunPolicy
from retrycheck.service.coordinator import Coordinator
from retrycheck.service.errors import InvalidRequestError, UnavailableError
from retrycheck.service.renderer.judgements import Judgement
from retrycheck.service.renderer.messages import JudgeRun, SharedCall
from retrycheck.service.renderer.pool import RendererPool
from retrycheck.service.report_cache import ReportCache
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.policies import list_approvals
from retrycheck.service.storage.runs import StoredRun
from retrycheck.service.storage.transactions import Mode
from retrycheck.service.submissions import SubmissionService

# A client repeats a request that has had no reply for 6 s.
WAIT_SECONDS = 4.0
_MIN_COMPARISON_SECONDS = 1.0
_LISTED_REGRESSION_COUNT = 20


class Gate:
    """`renderers` are not those that answer pull requests."""

    def __init__(
        self,
        coordinator: Coordinator,
        database: Database,
        submissions: SubmissionService,
        reports: ReportCache,
        renderers: RendererPool,
    ) -> None:
        self._watcher = coordinator.watcher
        self._database = database
        self._submissions = submissions
        self._reports = reports
        self._renderers = renderers

    async def read_policy(self, run: StoredRun) -> RunPolicy | None:
        """An approval by the submitter of `run` does not count."""
        if (scope := run.policy_scope) is None:
            return None
        status = run.status
        found = await self._database.run(
            Mode.READ, list_approvals, str(status.project), scope.content_ids
        )
        approvals = tuple(item for item in found if item.approver != status.submitter)
        date = format_date(status.submitted_at)
        return RunPolicy(status.id, scope.policy, date, approvals, status.base is None)

    async def judge_run(
        self,
        run_id: str,
        pending_components: Mapping[str, PendingNames | None] = {},
        wait_seconds: float = WAIT_SECONDS,
    ) -> Judgement:
        """Raise `UnavailableError` after `wait_seconds`. The work goes on, for a later call.

        If the run has no base, or an invalid one, each of its findings is new.
        """
        end_time = time.monotonic() + wait_seconds
        run, base_digests = await self.wait_for_run(run_id, end_time), list[bytes]()
        if run.status.error is not None:
            return Judgement("incomplete", run.status.error, [])
        if run.status.base is not None:
            base = await self._watcher.find_run(run.status.base, timeout_seconds=0)
            base_id = await self._submissions.find_comparable_base(run.status, base)
            base = await self.wait_for_run(base_id, end_time)
            if base.status.state == "failed":
                return Judgement("incomplete", f"The base has no report: {base.status.error}", [])
            base_digests = base.report_page_digests
        policy = await self.read_policy(run)
        call = JudgeRun(run.report_page_digests, base_digests, dict(pending_components), policy)
        content = await self.call_renderer(call, [*call.page_digests, *base_digests], end_time)
        return msgspec.json.decode(content, type=Judgement)

    async def call_renderer(self, call: SharedCall, digests: list[bytes], end_time: float) -> bytes:
        """`digests` are those of the pages that `call` reads. `end_time` is monotonic."""
        pages = await self._reports.read_pages(digests)
        timeout_seconds = max(end_time - time.monotonic(), _MIN_COMPARISON_SECONDS)
        rendering = await self._renderers.render_comparison(call, pages, timeout_seconds)
        if rendering is None:
            raise UnavailableError("the server is still reading the reports")
        if rendering.error is not None:
            raise InvalidRequestError(rendering.error)
        return rendering.content

    async def wait_for_run(self, run_id: str, end_time: float) -> StoredRun:
        run = await self._watcher.find_run(run_id, max(end_time - time.monotonic(), 0))
        if not run.status.has_ended:
            raise UnavailableError(f"this needs the report of {run_id}, which has not ended")
        return run


def describe_open_regressions(judgement: Judgement) -> list[str]:
    """Return a line for each that is not approved, and first those that nobody can approve."""
    regressions = [item for item in judgement.regressions if not item.is_approved]
    regressions.sort(key=lambda item: item.tiers is not None)
    changes = (item.change for item in regressions[:_LISTED_REGRESSION_COUNT])
    lines = [f"{change.kind}: {change.id}: {'; '.join(change.causes)}" for change in changes]
    if (count := len(regressions) - _LISTED_REGRESSION_COUNT) > 0:
        lines.append(f"and {format_count(count, 'more regression')}")
    return lines
