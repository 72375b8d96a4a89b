"""The load generator: streams of submissions, retries, cancellations and re-reads."""

import asyncio
import contextlib
import dataclasses
import itertools
import random
import uuid
from http import HTTPStatus
from typing import NamedTuple

import msgspec

from tests.promises.history import History
from tests.promises.recording import RecordingClient, create_session, decode_body
from tests.promises.workload import COMPONENTS, LONG_DEADLINE_SECONDS, Workload

_FINAL_READER_COUNT = 16
_RESUBMISSION_COUNT = 100
_RECENT_RUN_COUNT = 50


@dataclasses.dataclass(frozen=True)
class LoadSettings:
    """Rates are per second. A series has six submissions, and a project's burst four changes.

    The flood consists of small uncached models, all of the first submitter.

    `tokens` are of distinct submitters. Unless `project_rate` is 0, they must be able to publish.
    `scenario_token` is of a further submitter, whose runs compete with no refused run of a stream.
    """

    urls: list[str]
    tokens: list[str]
    seed: int = 1
    series_rate: float = 0.5
    company_rate: float = 0.3
    project_rate: float = 0.5
    solver_rate: float = 0.0
    flood_rate: float = 0.0
    reread_rate: float = 10.0
    company_scale: float = 0.03
    wide_share: float = 0.0
    company_options: dict[str, bool] = dataclasses.field(default_factory=dict)
    search_bounds: dict[str, int] = dataclasses.field(
        default_factory=lambda: {"inputs": 3, "concurrency": 3, "retries": 1, "redeliveries": 1}
    )
    search_gap_seconds: float = 1.0
    recovery_timeout_seconds: float = 300.0
    scenario_token: str | None = None


class _Run(NamedTuple):
    id: str
    submitter: int
    key: str
    submission: str


async def generate_load(settings, history_path, run_scenario):
    """Submit until `await run_scenario(load)` returns, then read every run from every server."""
    with contextlib.closing(History(history_path)) as history:
        async with create_session() as session:
            await Load(settings, history, session).run_phases(run_scenario)
        history.mark_complete()


class Load:
    """A scenario can add its own runs and requests, which are recorded like the others."""

    def __init__(self, settings, history, session):
        self._settings = settings
        self._history = history
        tokens = [*settings.tokens, settings.scenario_token]
        self.client = RecordingClient(session, history, settings.urls, tokens)
        self.scenario_submitter = len(settings.tokens)
        self.workload = Workload(
            history,
            settings.seed,
            settings.company_scale,
            settings.wide_share,
            settings.search_bounds,
            **settings.company_options,
        )
        self._random = random.Random(settings.seed)
        self._selection_random = random.Random(settings.seed)
        self._project = f"promises-{uuid.uuid4().hex}"
        self._has_project = False
        self._solver_bugs = itertools.cycle((False, True))
        self._runs = []
        self._project_runs = []
        self._base_ids = {}
        self._interrupted_submissions = []
        self._is_submitting = True
        self._tasks = asyncio.TaskGroup()

    async def run_phases(self, run_scenario):
        settings = self._settings
        # After the timeout, the checker reports each request that got no final reply.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                async with self._tasks:
                    self._tasks.create_task(self._submit_main_branch())
                    self._start_stream(settings.series_rate, self._submit_series)
                    self._start_stream(settings.company_rate, self._submit_company_edit)
                    if settings.project_rate:
                        self._tasks.create_task(self._send_each_project_request())
                        self._start_stream(settings.project_rate, self._change_project)
                    if settings.solver_rate:
                        self._start_stream(settings.solver_rate, self._submit_solver_check)
                    if settings.flood_rate:
                        self._start_stream(settings.flood_rate, self._submit_flood_run)
                    self._start_stream(settings.reread_rate, self._revisit_run)
                    self._tasks.create_task(self._submit_large_searches())
                    await run_scenario(self)
                    self._is_submitting = False
                    self._restart_timeout(timeout)
                self.client.is_after_faults = True
                for url in settings.urls if self._has_project else ():
                    await self.client.read_project(self._project, url)
                await self._read_runs(self._runs + self._project_runs)
                # These are new runs, so their checks do not count against the recovery.
                self._restart_timeout(timeout)
                for digest in self._interrupted_submissions[-_RESUBMISSION_COUNT:]:
                    await self._resubmit_interrupted_run(digest)

    def _restart_timeout(self, timeout):
        now = asyncio.get_running_loop().time()
        timeout.reschedule(now + self._settings.recovery_timeout_seconds)

    def _start_stream(self, rate, run_action):
        async def start_actions():
            while self._is_submitting:
                self._tasks.create_task(run_action())
                await asyncio.sleep(self._random.expovariate(rate))

        self._tasks.create_task(start_actions())

    async def _submit_series(self):
        for digest in self.workload.create_edit_series():
            self._tasks.create_task(self.complete_run(digest, self._random.random() < 0.08))
            await asyncio.sleep(self._random.expovariate(1 / 0.05))

    async def _submit_main_branch(self):
        if run := await self.complete_run(self.workload.create_main_branch()):
            self.client.base_run_ids[run.submission] = run.id

    async def _submit_company_edit(self):
        """Once the main branch has its report, most edits are submitted against it."""
        base = next(iter(self.client.base_run_ids), None)
        digest = self.workload.create_company_edit(base if self._random.random() < 0.7 else None)
        await self.complete_run(digest, self._random.random() < 0.08)

    async def _submit_solver_check(self):
        await self.complete_run(self.workload.create_solver_check(next(self._solver_bugs)))

    async def _submit_flood_run(self):
        if run := await self.submit_run(self.workload.create_small_check(), submitter=0):
            await self.client.wait_for_report(run.submitter, run.id)

    async def _submit_large_searches(self):
        while self._is_submitting:
            await self.complete_run(self.workload.create_large_search())
            await asyncio.sleep(self._settings.search_gap_seconds)

    async def _send_each_project_request(self):
        """The random bursts of a short load can lack a kind, most often on a busy machine."""
        for component, is_publication in zip(COMPONENTS, (True, True, False), strict=False):
            await self._change_component(component, is_publication, can_be_invalid=False)

    async def _change_project(self):
        """Start publications and submissions that race, sometimes for the same component."""
        if not self._has_project:  # Otherwise a short load on a slow service has no submission.
            await self._change_component(self._random.choice(COMPONENTS), is_publication=True)
        for component in self._random.choices(COMPONENTS, k=4):
            is_publication = not self._has_project or self._random.random() < 0.6
            self._tasks.create_task(self._change_component(component, is_publication))

    async def _change_component(self, component, is_publication, can_be_invalid=True):
        client, key = self.client, uuid.uuid4().hex
        submitter = self._random.randrange(len(self._settings.tokens))
        digest = self.workload.create_component(component, can_be_invalid and is_publication)
        send = client.publish_component if is_publication else client.propose_component
        # A late retry must not undo the publications that followed the first attempt.
        for delay_seconds in (0, *self._random.choice([(), (), (0,), (2,)])):
            await asyncio.sleep(delay_seconds)
            exchange = await send(submitter, key, digest, self._project, component)
        reply = decode_body(exchange)
        self._has_project |= "version" in reply
        run_id, base_id = map(reply.get("run", reply).get, ("id", "base"))
        if run_id and (model := (await client.read_files(submitter, key, run_id)).submission):
            self._project_runs.append(_Run(run_id, submitter, key, model))
            await client.wait_for_report(submitter, run_id)
        if base_id:
            await client.read_base_files(submitter, key, base_id)

    async def submit_run(self, digest, submitter=None):
        """Submit, sometimes to two servers at once with one key. Return None after a refusal."""
        submitter_count = len(self._settings.tokens)
        weights = [1 / rank for rank in range(1, submitter_count + 1)]
        if submitter is None:
            (submitter,) = self._random.choices(range(submitter_count), weights)
        key = uuid.uuid4().hex
        copies = range(2 if self._random.random() < 0.2 else 1)
        exchanges = await asyncio.gather(
            *(self.client.submit_run(submitter, key, digest) for _ in copies)
        )
        run_ids = {decode_body(e)["id"] for e in exchanges if e.status == HTTPStatus.ACCEPTED}
        # A correct service gives one identifier. Each acknowledged run is read at the end.
        self._runs += [_Run(run_id, submitter, key, digest) for run_id in run_ids]
        return self._runs[-1] if run_ids else None

    async def complete_run(self, digest, is_cancelled=False, submitter=None):
        """Submit, wait for the report and an excerpt, and return the run."""
        if (run := await self.submit_run(digest, submitter)) is None:
            return None
        if is_cancelled:
            await self.client.cancel_run(run.submitter, run.id)
        is_company = self._history.read_submission(digest).kind == "company"
        selection = self._draw_selection(self._base_ids.get(is_company))
        exchange, _ = await asyncio.gather(
            self.client.wait_for_report(run.submitter, run.id),
            self.client.wait_for_excerpt(run.submitter, run.id, selection),
        )
        await self.client.read_status(run.submitter, run.id)
        await self.client.list_labeled_runs(run.submitter, run.key, run.id)
        if exchange.report is not None:
            self._base_ids[is_company] = run.id
            if self._has_interruption(exchange.report):
                self._interrupted_submissions.append(digest)
        return run

    def _draw_selection(self, base_id):
        """Return the request for an excerpt, mostly against the last finished similar run."""
        selection = {"include_unproven": self._selection_random.random() < 0.5}
        has_base = base_id is not None and self._selection_random.random() < 0.8
        return selection | {"base": base_id} if has_base else selection

    def _has_interruption(self, report_digest):
        obligations = msgspec.json.decode(self._history.read_blob(report_digest))["obligations"]
        return any(item["cause"] in ("fault", "deadline", "cancelled") for item in obligations)

    async def _revisit_run(self):
        """Read an earlier run again, repeat its submission, or send a request that must fail."""
        if not self._runs:
            return
        is_recent = self._random.random() < 0.5
        run = self._random.choice(self._runs[-_RECENT_RUN_COUNT:] if is_recent else self._runs)
        other_run, draw = self._random.choice(self._runs), self._random.random()
        client = self.client
        if draw < 0.6:
            await client.wait_for_report(other_run.submitter, run.id)
        elif draw < 0.8:
            await client.read_status(other_run.submitter, run.id)
        elif draw < 0.94:
            await client.submit_run(run.submitter, run.key, run.submission)
        elif draw < 0.96 and other_run.submission != run.submission:
            await client.submit_run(
                run.submitter, run.key, other_run.submission, expected_status=422
            )
        elif draw < 0.98 and other_run.submitter != run.submitter:
            await client.cancel_run(other_run.submitter, run.id, expected_status=403)
        else:
            await client.read_status(run.submitter, run.id, expected_status=401)

    async def _resubmit_interrupted_run(self, digest):
        """No unknown that a fault, a deadline or a cancellation caused may have been cached."""
        submission, run_count = self._history.read_submission(digest), len(self._runs)
        if submission.options.use_cache:
            extended = msgspec.structs.replace(submission, deadline_seconds=LONG_DEADLINE_SECONDS)
            await self.complete_run(self._history.add_blob(msgspec.json.encode(extended)))
            await self._read_runs(self._runs[run_count:])

    async def _read_runs(self, runs):
        remaining = [(run, url) for run in runs for url in self._settings.urls]

        async def read_runs():
            while remaining:
                run, url = remaining.pop()
                await self.client.wait_for_report(run.submitter, run.id, server=url)
                await self.client.read_status(run.submitter, run.id, server=url)

        await asyncio.gather(*(read_runs() for _ in range(_FINAL_READER_COUNT)))
