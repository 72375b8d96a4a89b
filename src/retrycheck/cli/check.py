"""`retrycheck check`: one run on this machine.

The checker is imported only if no resident process has the model.
"""

import argparse
import contextlib
import functools
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from retrycheck.cli.bases import Base, read_base
from retrycheck.cli.connection import add_connection_arguments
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
from retrycheck.cli.projects import add_component_arguments
from retrycheck.local.resident_client import ResidentSlot, open_resident_slot
from retrycheck.paths import ModelSource

if TYPE_CHECKING:
    from retrycheck.local.runs import Memos

_EPILOG = """
File names in the report are relative to the innermost directory that holds every MODEL. `--base`
takes a model or a JSON report. It takes no git revision, so check that out first.

With `--project` and `--component`, MODEL replaces that component in the head of the project, and
the head is the base. Unlike `submit`, this applies no rule on ownership, pending components or the
policy. If no server answers within 2 s, it uses the head in its cache, and says so.

Results are cached in $RETRYCHECK_CACHE_DIR. For a model of 100 kB or more, the cache also holds the
plans of the last run and the last 8 reports. A damaged entry is computed again.

After a check of a model of 1 MiB or more, a resident process keeps its plans and workers in memory
for the next check. A user has at most one. It ends after $RETRYCHECK_RESIDENT_SECONDS without a
command, on SIGTERM, when its command is interrupted, when the cache is deleted, when less than 15%
of the memory is free, or when a command has another installation, cache or `--jobs`. `--no-cache`,
the Python API and a command that finds it busy do without it.
"""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = _EPILOG
    add_run_arguments(parser)
    add_component_arguments(parser)
    add_connection_arguments(parser)
    add_output_arguments(parser)
    add_jobs_argument(parser)
    add_deadline_argument(parser, default=None)


class _InvalidModelError(Exception):
    """Its message has the diagnostics."""


def run_command(arguments: argparse.Namespace) -> int:
    source, writer = read_source(arguments.models), ReportWriter(arguments, arguments.component)
    protect_sources(arguments, [source])
    if arguments.project is None and arguments.component is None:
        base, base_name = read_base(arguments, accepts_run=False), " ".join(arguments.base)
    else:
        source, base = _add_project(arguments, source, writer)
        base_name = arguments.project
    with contextlib.ExitStack() as resources:
        try:
            files = {} if arguments.no_cache else source.files
            slot = resources.enter_context(open_resident_slot(files, arguments.jobs))
        except ValueError as error:
            raise CommandError(str(error), ExitCode.INVALID) from error
        checker = _Checker(arguments, writer, slot)
        exit_code = _check_with_base(checker, writer, source, base, base_name)
        if slot is not None and checker.memos is not None:
            from retrycheck.local.resident import start_resident_process

            start_resident_process(slot, checker.memos)
    return exit_code


def _add_project(
    arguments: argparse.Namespace, source: ModelSource, writer: ReportWriter
) -> tuple[ModelSource, Base]:
    """Return the head with the files of the component, and the head itself as its base."""
    if None in (arguments.project, arguments.component) or arguments.base:
        message = "--project and --component need each other, and take the head in place of --base"
        raise CommandError(message, ExitCode.INVALID)

    from retrycheck.cli.heads import build_project_models

    try:
        edit, head, notices = build_project_models(arguments, source)
    except OSError as error:
        raise _create_cache_error(error) from error
    for notice in notices:
        writer.add_notice(notice)
    return edit, Base(source=head if head.files else None)


def _check_with_base(
    checker: "_Checker", writer: ReportWriter, source: ModelSource, base: Base, base_name: str
) -> ExitCode:
    base_error = base.error
    if base.source is not None:
        try:
            return checker.write_report([source, base.source])
        except _InvalidModelError as error:
            # The model is loaded first, so the error is its own if it recurs below.
            base_error = error
    try:
        if base_error is not None:
            checker.validate_model(source)
            writer.note_invalid_base(base_name, base_error)
        writer.note_missing_base_model()
        return checker.write_report([source], base.report_json)
    except _InvalidModelError as error:
        writer.write_errors(str(error))
        raise CommandError(str(error), ExitCode.INVALID) from error


class _Checker:
    """Uses the resident process of `slot` if it answers, and otherwise imports the checker.

    `memos` is set after a run in this process.
    """

    def __init__(
        self, arguments: argparse.Namespace, writer: ReportWriter, slot: ResidentSlot | None
    ) -> None:
        self.memos: Memos | None = None
        self._arguments, self._writer, self._slot = arguments, writer, slot

    def validate_model(self, source: ModelSource) -> None:
        if self._send_request([source], None, output=None) is None:
            from retrycheck.local.cache import create_cache_directory
            from retrycheck.local.models import load_models

            with _convert_errors():
                directory = None if self._arguments.no_cache else create_cache_directory()
                load_models(source.root, [source.files], directory)

    def write_report(self, sources: list[ModelSource], base_json: bytes | None = None) -> ExitCode:
        start_time = time.monotonic()
        if output := self._send_request(sources, base_json, self._writer.describe_output()):
            return self._writer.write_output(*output)
        spent_seconds = time.monotonic() - start_time

        from retrycheck.local import runs
        from retrycheck.schema.options import RunOptions

        arguments, keep_memos = self._arguments, functools.partial(setattr, self, "memos")
        with _convert_errors(), open_progress_line() as draw_progress:
            settings = runs.ExecutionSettings(
                arguments.jobs, arguments.deadline, draw_progress, keep_memos, spent_seconds
            )
            options = RunOptions(**get_option_members(arguments))
            report_json, *others = runs.check_models(sources, options, settings)
        return self._writer.write_report(report_json, others[0] if others else base_json)

    def _send_request(
        self, sources: list[ModelSource], base_json: bytes | None, output: object
    ) -> tuple[Any, ...] | None:
        if self._slot is None:
            return None
        request = {
            "models": [source.files for source in sources],
            "base_json": base_json,
            "options": get_option_members(self._arguments),
            "deadline_seconds": self._arguments.deadline,
            "output": output,
        }
        with open_progress_line() as draw_progress:
            reply = self._slot.send_request(request, draw_progress)
        match reply:
            case ("invalid_model", message):
                raise _InvalidModelError(message)
            case ("invalid_report", message):
                raise CommandError(message, ExitCode.INVALID)
        return None if reply is None else tuple(reply[1])


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    from retrycheck.model.errors import InvalidModelError
    from retrycheck.service.storage.transactions import StoreError

    try:
        yield
    except InvalidModelError as error:
        raise _InvalidModelError(str(error)) from error
    except (OSError, StoreError) as error:
        raise _create_cache_error(error) from error


def _create_cache_error(error: Exception) -> CommandError:
    hint = "set RETRYCHECK_CACHE_DIR to a writable directory, or pass --no-cache"
    return CommandError(f"{error}\n  hint: {hint}", ExitCode.SERVICE_FAILED)
