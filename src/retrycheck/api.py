"""The Python API: check a model on this machine, or submit it to the service."""

import os
from collections.abc import Sequence
from pathlib import Path

from retrycheck.client.errors import RefusalError, ServiceError
from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS
from retrycheck.client.service import ServiceClient
from retrycheck.client.transport import Transport
from retrycheck.files import ModelFilesError
from retrycheck.model.errors import InvalidModelError
from retrycheck.paths import ModelSource, read_model_source
from retrycheck.report.reading import SelectionError, check_selection, decode_report
from retrycheck.schema.options import RunOptions
from retrycheck.schema.report import ObligationReport, Report

__all__ = [
    "InvalidModelError",
    "ModelFilesError",
    "ObligationReport",
    "RefusalError",
    "Report",
    "RunOptions",
    "SelectionError",
    "ServiceError",
    "check_model",
    "submit_model",
]

ModelPaths = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]


def check_model(
    path: ModelPaths,
    options: RunOptions | None = None,
    *,
    job_count: int | None = None,
    deadline_seconds: float | None = None,
) -> Report:
    """Check the files or directories `path` with `job_count` workers, one a core by default.

    Raises `ModelFilesError`, `InvalidModelError` or `SelectionError`. From a coroutine, call it in
    a thread.
    """
    # The client package lacks the checker.
    from retrycheck.local.runs import ExecutionSettings, check_models

    settings = ExecutionSettings(job_count, deadline_seconds)
    (report_json,) = check_models([_read_source(path)], options or RunOptions(), settings)
    return _open_report(report_json)


def submit_model(
    path: ModelPaths,
    options: RunOptions | None = None,
    *,
    server: str | Sequence[str],
    token: str,
    deadline_seconds: float = DEFAULT_DEADLINE_SECONDS,
) -> Report:
    """Submit `path` to `server`, which is one or more URLs, and wait for the report.

    Raises `ModelFilesError`, `SelectionError` or `ServiceError`. For an invalid model the last is
    a `RefusalError`.
    """
    files = _read_source(path).files
    urls = server.split(",") if isinstance(server, str) else server
    with ServiceClient(Transport(urls, token)) as client:
        run = client.submit_run(files, options or RunOptions(), deadline_seconds)
        return _open_report(client.wait_for_report(run.id))


def _read_source(path: ModelPaths) -> ModelSource:
    paths = [path] if isinstance(path, str | os.PathLike) else path
    if not paths:
        raise ModelFilesError("the list of model paths is empty")
    return read_model_source([Path(item) for item in paths])


def _open_report(report_json: bytes) -> Report:
    report = decode_report(report_json)
    check_selection(report.options.select, lambda: (item.id for item in report.obligations))
    return report
