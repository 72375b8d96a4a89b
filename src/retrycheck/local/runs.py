"""Checks models on this machine, with local workers and a cache in the user's directory."""

import asyncio
import contextlib
import gc
import math
import os
import time
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS
from retrycheck.client.protocol import RunProgress
from retrycheck.cluster.local import LocalExecutor, open_local_executor
from retrycheck.local.cache import create_cache_directory, read_cached_file, write_cached_file
from retrycheck.local.models import load_models, should_cache
from retrycheck.local.reports import get_report_path, read_report, write_report
from retrycheck.local.signals import StallInterrupt, run_until_signal
from retrycheck.local.slow_checks import skip_slow_checks
from retrycheck.model.linking.memo import pause_garbage_collection
from retrycheck.model.loader import LoadedModel, ModelLoader
from retrycheck.paths import ModelSource
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.interfaces import ResultCache
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.planning import describe_overrun
from retrycheck.pipeline.rollouts import add_rollout, add_undecided_operations, check_rollout
from retrycheck.pipeline.run import Pipeline
from retrycheck.pipeline.snapshots import decode_pipeline, encode_pipeline, should_encode
from retrycheck.report.build import RenderedReport, render_unplanned_report
from retrycheck.schema.options import RunOptions
from retrycheck.schema.values import compute_digest
from retrycheck.service.storage.results import open_local_cache
from retrycheck.service.storage.transactions import StoreError

_PROGRESS_INTERVAL_SECONDS = 1.0
# The CPU time that one step may take after the deadline. Rendering a report is one step.
_SMALL_STALL_SECONDS = 10.0
_LARGE_STALL_SECONDS = 60.0
RESULTS_NAME = "results.db"


class Memos(NamedTuple):
    """What a process knows after a run, and makes the run of an edit fast."""

    loader: ModelLoader
    pipeline: Pipeline


@dataclass(frozen=True)
class ExecutionSettings:
    """`job_count` defaults to the number of cores. The models share `deadline_seconds`.

    `keep_memos` is called after a run, unless its reports came from the cache. A resident process
    that gave no answer has used `spent_seconds` of the deadline.
    """

    job_count: int | None = None
    deadline_seconds: float | None = None
    report_progress: Callable[[RunProgress], None] | None = None
    keep_memos: Callable[[Memos], None] = lambda _: None
    spent_seconds: float = 0.0


def check_models(
    sources: Sequence[ModelSource], options: RunOptions, settings: ExecutionSettings
) -> list[bytes]:
    """Return the JSON report of each of `sources`: a model, and optionally its base.

    Raises `InvalidModelError` for a model, and `OSError` or `StoreError` if the cache is unusable.
    """
    start_time = time.monotonic() - settings.spent_seconds
    try:
        return _check_with_cache(sources, options, settings, start_time)
    except StoreError:
        # Damage can also show as an invalid statement or a read-only database.
        for suffix in ("-wal", "-shm", ""):
            (create_cache_directory() / f"{RESULTS_NAME}{suffix}").unlink(missing_ok=True)
    return _check_with_cache(sources, options, settings, start_time)


def _check_with_cache(
    sources: Sequence[ModelSource],
    options: RunOptions,
    settings: ExecutionSettings,
    start_time: float,
) -> list[bytes]:
    cache_directory = create_cache_directory() if options.use_cache else None
    report_paths, snapshot_path = [], None
    if cache_directory is not None and should_cache(sources[0].files):
        # The report of an edit has its `rollout`, and so depends on the files of its base too.
        report_paths = [
            get_report_path(cache_directory, [source.files for source in sources[index:]], options)
            for index in range(len(sources))
        ]
        cached_reports = list(filter(None, map(read_report, report_paths)))
        if len(cached_reports) == len(sources):
            return cached_reports
        name = compute_digest((os.fsencode(sources[0].root.resolve()), options)).hex()
        snapshot_path = cache_directory / "pipelines" / name
    with pause_garbage_collection():
        files = [source.files for source in sources]
        loader, models = load_models(sources[0].root, files, cache_directory)
        pipeline = Pipeline()
        if snapshot_path is not None:
            pipeline = decode_pipeline(read_cached_file(snapshot_path), models[0])
            # This moves all objects to the oldest generation, which saves 0.3 s of traversing them.
            gc.freeze()
            gc.unfreeze()
    stall_seconds = _LARGE_STALL_SECONDS if should_cache(files[0]) else _SMALL_STALL_SECONDS

    def render_overrun_reports() -> list[bytes]:
        unknown = describe_overrun(RunControl(settings.deadline_seconds, start_time))
        return [render_unplanned_report(model, options, unknown).join_chunks() for model in models]

    if settings.spent_seconds > max(settings.deadline_seconds or math.inf, stall_seconds):
        return render_overrun_reports()
    runs = _run_models(pipeline, models, options, cache_directory, settings, start_time)

    def get_stall_limit() -> float:
        is_overdue = time.monotonic() - start_time > (settings.deadline_seconds or math.inf)
        return stall_seconds if is_overdue else math.inf

    try:
        reports, is_settled = run_until_signal(runs, get_stall_limit)
    except StallInterrupt:
        return render_overrun_reports()
    except LookupError:
        # The snapshot names a premise or a check that the results no longer lead to.
        if snapshot_path is not None:
            snapshot_path.unlink(missing_ok=True)
        raise
    if snapshot_path is not None and is_settled and should_encode(pipeline):
        write_cached_file(snapshot_path, encode_pipeline(pipeline))
    settings.keep_memos(Memos(loader, pipeline))
    contents = [report.join_chunks() for report in reports]
    for path, report, content in zip(report_paths, reports, contents, strict=False):
        if report.is_complete:
            write_report(path, content)
    return contents


async def _run_models(
    pipeline: Pipeline,
    models: Sequence[LoadedModel],
    options: RunOptions,
    cache_directory: Path | None,
    settings: ExecutionSettings,
    start_time: float,
) -> tuple[list[RenderedReport], bool]:
    """Also return whether the last run is of the first model, and lacks only skipped checks."""
    async with contextlib.AsyncExitStack() as resources:
        cache: ResultCache = MemoryCache()
        if cache_directory is not None:
            local_cache = open_local_cache(cache_directory / RESULTS_NAME)
            cache = await resources.enter_async_context(local_cache)
        executor = await resources.enter_async_context(open_local_executor(settings.job_count))
        runner = Runner(pipeline, options, cache, executor, settings, start_time)
        reports = await runner.check_models(models)
        if len(models) == 1:
            return reports, reports[0].is_complete
        is_settled = reports[0].is_complete or bool(runner.skipped_task_keys)
        if cache_directory is None or not (is_settled and should_encode(pipeline)):
            return reports, False
        # The snapshot must be of the model that the next edit starts from.
        control = RunControl(
            settings.deadline_seconds, start_time, frozenset(runner.skipped_task_keys)
        )
        await runner.run_models(models[:1], [control])
        return reports, control.is_planned and control.overdue_task_keys <= runner.skipped_task_keys


@dataclass(frozen=True)
class Runner:
    pipeline: Pipeline
    options: RunOptions
    cache: ResultCache
    executor: LocalExecutor
    settings: ExecutionSettings
    start_time: float
    skipped_task_keys: set[bytes] = field(default_factory=set)

    def create_controls(self, count: int) -> list[RunControl]:
        return [RunControl(self.settings.deadline_seconds, self.start_time) for _ in range(count)]

    async def check_models(self, models: Sequence[LoadedModel]) -> list[RenderedReport]:
        """Return the report of a model, and of its base if `models` has one."""
        if len(models) == 1:
            return await self.run_models(models, self.create_controls(1))
        edit, base = models
        report, base_report = await self.run_with_base(edit, base)
        rollout = await check_rollout(
            self.run_further_model, base, edit, self.options, report, base_report
        )
        if not report.is_complete:
            _, undecided_names = _compare_unfinished_runs(edit, base, report, base_report)
            rollout = add_undecided_operations(rollout, base, undecided_names)
        return [add_rollout(report, rollout), base_report]

    async def run_with_base(self, model: LoadedModel, base: LoadedModel) -> list[RenderedReport]:
        """Skip the slow checks of `base`, unless the comparison turns out to need them."""
        if (self.settings.deadline_seconds or 0) <= DEFAULT_DEADLINE_SECONDS:
            controls = control, base_control = self.create_controls(2)
            skipping = skip_slow_checks(control, base_control, self.executor, self.cache)
            reports = await self.run_models([model, base], controls, skipping)
            if (
                not base_control.skipped_task_keys
                or _compare_unfinished_runs(model, base, *reports)[0]
            ):
                self.skipped_task_keys.update(control.skipped_task_keys)
                return reports
        return await self.run_models([model, base], self.create_controls(2))

    async def run_further_model(self, model: LoadedModel) -> RenderedReport:
        """Skip the slow checks that the run of the edit has skipped."""
        (control,) = self.create_controls(1)
        control.skip_checks(self.skipped_task_keys)
        return (await self.run_models([model], [control]))[0]

    async def run_models(
        self,
        models: Sequence[LoadedModel],
        controls: Sequence[RunControl],
        *watchers: Coroutine[None, None, None],
    ) -> list[RenderedReport]:
        """Each model is planned from the plan of the one before, while the checks of that run."""
        progress = _watch_progress(controls, self.executor, self.settings)
        tasks = [asyncio.create_task(coroutine) for coroutine in (progress, *watchers)]
        runs = list[asyncio.Task[RenderedReport]]()
        try:
            for model, control in zip(models, controls, strict=True):
                run = self.pipeline.run(model, self.options, self.cache, self.executor, control)
                runs.append(asyncio.create_task(run))
                await _wait_until_planned(runs[-1], control)
            return await asyncio.gather(*runs)
        finally:
            for task in (*tasks, *runs):
                task.cancel()
            await asyncio.gather(*tasks, *runs, return_exceptions=True)


async def _wait_until_planned(run: asyncio.Task[RenderedReport], control: RunControl) -> None:
    planned = asyncio.Event()
    control.report_planned = planned.set
    run.add_done_callback(lambda _: planned.set())
    await planned.wait()


def _compare_unfinished_runs(
    edit: LoadedModel, base: LoadedModel, report: RenderedReport, base_report: RenderedReport
) -> tuple[bool, list[str]]:
    """Return whether the exit code is decided, and the operations whose weakenings are not."""
    # Few commands skip a check, so few import the comparison here.
    from retrycheck.pipeline.undecided_steps import map_undecided_operations
    from retrycheck.report.comparison.compare import compare_reports
    from retrycheck.report.excerpts import open_excerpts

    old, new = open_excerpts([base_report, report])
    comparison = compare_reports(old, new)
    names = list(map_undecided_operations(comparison.changes, new, base.model, edit.model))
    has_disproof = any(change.is_disproof for change in comparison.changes)
    return has_disproof or (comparison.is_complete and not names), names


async def _watch_progress(
    controls: Sequence[RunControl], executor: LocalExecutor, settings: ExecutionSettings
) -> None:
    while settings.report_progress is not None:
        await asyncio.sleep(_PROGRESS_INTERVAL_SECONDS)
        task_keys = set[bytes]().union(*(control.running_task_keys for control in controls))
        searches = list(filter(None, map(executor.get_progress, task_keys)))
        completed_count = sum(c.check_count - len(c.running_task_keys) for c in controls)
        progress = RunProgress(
            elapsed_seconds=time.monotonic() - controls[0].start_time,
            check_count=completed_count + len(task_keys),
            completed_check_count=completed_count,
            state_count=sum(search.state_count for search in searches),
            states_per_second=sum(search.states_per_second for search in searches),
            frontier_count=sum(search.frontier_count for search in searches),
            worker_count=sum(search.worker_count for search in searches),
        )
        settings.report_progress(progress)
