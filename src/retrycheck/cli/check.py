"""`retrycheck check`: one run on this machine."""

import argparse

from retrycheck.cli.bases import read_base
from retrycheck.cli.destinations import add_output_arguments, protect_sources
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.cli.options import (
    add_deadline_argument,
    add_jobs_argument,
    add_run_arguments,
    get_option_members,
    read_source,
)
from retrycheck.cli.output import ReportWriter
from retrycheck.cli.progress import open_progress_line
from retrycheck.local.runs import ExecutionSettings, check_models
from retrycheck.model.errors import InvalidModelError
from retrycheck.paths import ModelSource
from retrycheck.schema.options import RunOptions
from retrycheck.service.storage.transactions import StoreError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_run_arguments(parser)
    add_output_arguments(parser)
    add_jobs_argument(parser)
    add_deadline_argument(parser, default=None)


def run_command(arguments: argparse.Namespace) -> int:
    source, writer = read_source(arguments.models), ReportWriter(arguments)
    protect_sources(arguments, [source])
    base = read_base(arguments, accepts_run=False)
    base_error = base.error
    if base.source is not None:
        try:
            return writer.write_report(*_check_sources(arguments, [source, base.source]))
        except InvalidModelError as error:
            # The model is loaded first, so the error is its own if it recurs below.
            base_error = error
    try:
        (report_json,) = _check_sources(arguments, [source])
    except InvalidModelError as error:
        writer.write_errors(str(error))
        raise CommandError(str(error), ExitCode.INVALID) from error
    if base_error is not None:
        writer.note_invalid_base(" ".join(arguments.base), base_error)
    writer.note_missing_base_model()
    return writer.write_report(report_json, base.report_json)


def _check_sources(arguments: argparse.Namespace, sources: list[ModelSource]) -> list[bytes]:
    try:
        with open_progress_line() as draw_progress:
            settings = ExecutionSettings(arguments.jobs, arguments.deadline, draw_progress)
            return check_models(sources, RunOptions(**get_option_members(arguments)), settings)
    except (OSError, StoreError) as error:
        hint = "set RETRYCHECK_CACHE_DIR to a writable directory, or pass --no-cache"
        raise CommandError(f"{error}\n  hint: {hint}", ExitCode.SERVICE_FAILED) from error
