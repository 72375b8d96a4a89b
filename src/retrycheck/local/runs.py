"""Checks models on this machine, with local workers and a cache in the user's directory."""

import asyncio
import contextlib
import gc
import os
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from retrycheck.client.protocol import RunProgress
from retrycheck.cluster.local import LocalExecutor, open_local_executor
from retrycheck.local.cache import create_cache_directory, read_cached_file, write_cached_file
from retrycheck.local.models import is_worth_caching, load_models
from retrycheck.local.reports import get_report_path, read_report, write_report
from retrycheck.local.signals import run_until_signal
from retrycheck.local.snapshots import decode_pipeline, encode_pipeline, is_worth_encoding
from retrycheck.model.linking.memo import pause_garbage_collection
from retrycheck.model.loader import LoadedModel
from retrycheck.paths import ModelSource
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.interfaces import ResultCache
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.build import RenderedReport
from retrycheck.schema.options import RunOptions
from retrycheck.schema.values import compute_digest
from retrycheck.service.storage.results import open_local_cache
from retrycheck.service.storage.transactions import StoreError

_PROGRESS_INTERVAL_SECONDS = 1.0
_RESULTS_NAME = "results.db"


@dataclass(frozen=True)
class ExecutionSettings:
    """`job_count` defaults to the number of cores. Each model has `deadline_seconds` to itself."""

    job_count: int | None = None
    deadline_seconds: float | None = None
    report_progress: Callable[[RunProgress], None] | None = None


def check_models(
    sources: Sequence[ModelSource], options: RunOptions, settings: ExecutionSettings
) -> list[bytes]:
    """Return the JSON report of each of `sources`.

    Raises `InvalidModelError` for a model, and `OSError` or `StoreError` if the cache is unusable.
    """
    try:
        return _check_with_cache(sources, options, settings)
    except StoreError:
        # Damage can also show as an invalid statement or a read-only database.
        for suffix in ("-wal", "-shm", ""):
            (create_cache_directory() / f"{_RESULTS_NAME}{suffix}").unlink(missing_ok=True)
    return _check_with_cache(sources, options, settings)


def _check_with_cache(
    sources: Sequence[ModelSource], options: RunOptions, settings: ExecutionSettings
) -> list[bytes]:
    cache_directory = create_cache_directory() if options.use_cache else None
    report_paths, snapshot_path = [], None
    if cache_directory is not None and is_worth_caching(sources[0].files):
        report_paths = [get_report_path(cache_directory, s.files, options) for s in sources]
        cached_reports = list(filter(None, map(read_report, report_paths)))
        if len(cached_reports) == len(sources):
            return cached_reports
        name = compute_digest((os.fsencode(sources[0].root.resolve()), options)).hex()
        snapshot_path = cache_directory / "pipelines" / name
    with pause_garbage_collection():
        models = load_models(sources[0].root, [source.files for source in sources], cache_directory)
        pipeline = Pipeline()
        if snapshot_path is not None:
            pipeline = decode_pipeline(read_cached_file(snapshot_path), models[0])
            # This moves all objects to the oldest generation, which saves 0.3 s of traversing them.
            gc.freeze()
            gc.unfreeze()
    # The base runs first, so that the snapshot is of the model that the next edit starts from.
    runs = _run_models(pipeline, models[::-1], options, cache_directory, settings)
    try:
        reports = run_until_signal(runs)[::-1]
    except LookupError:
        # The snapshot names a premise or a check that the results no longer lead to.
        if snapshot_path is not None:
            snapshot_path.unlink(missing_ok=True)
        raise
    if snapshot_path is not None and reports[0].is_complete and is_worth_encoding(pipeline):
        write_cached_file(snapshot_path, encode_pipeline(pipeline))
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
) -> list[RenderedReport]:
    async with contextlib.AsyncExitStack() as resources:
        cache: ResultCache = MemoryCache()
        if cache_directory is not None:
            local_cache = open_local_cache(cache_directory / _RESULTS_NAME)
            cache = await resources.enter_async_context(local_cache)
        executor = await resources.enter_async_context(open_local_executor(settings.job_count))
        reports = []
        for model in models:
            pipeline.invalidate_sections(model)
            control = RunControl(settings.deadline_seconds)
            watcher = asyncio.create_task(_watch_progress(control, executor, settings))
            try:
                reports.append(await pipeline.run(model, options, cache, executor, control))
            finally:
                watcher.cancel()
        return reports


async def _watch_progress(
    control: RunControl, executor: LocalExecutor, settings: ExecutionSettings
) -> None:
    while settings.report_progress is not None:
        await asyncio.sleep(_PROGRESS_INTERVAL_SECONDS)
        searches = list(filter(None, map(executor.get_progress, control.running_task_keys)))
        progress = RunProgress(
            elapsed_seconds=time.monotonic() - control.start_time,
            check_count=control.check_count,
            completed_check_count=control.check_count - len(control.running_task_keys),
            state_count=sum(search.state_count for search in searches),
            states_per_second=sum(search.states_per_second for search in searches),
            frontier_count=sum(search.frontier_count for search in searches),
            worker_count=sum(search.worker_count for search in searches),
        )
        settings.report_progress(progress)
