"""Writes a report in the requested format, and derives the exit code.

This module is on the path of every `submit`, so it imports decoders and renderers on demand.
"""

import argparse
import contextlib
import itertools
import math
import os
import sys
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

from retrycheck.cli.connection import create_client, create_progress_printer
from retrycheck.cli.destinations import get_format, get_model_root, write_blocks
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.client.deadlines import DeadlineError, ReportDeadline
from retrycheck.client.errors import RefusalError, ServiceError
from retrycheck.client.limits import MAX_TEXT_WIDTH
from retrycheck.client.names import get_component_prefix
from retrycheck.client.runs import (
    RenderedComparison,
    RunReference,
    get_page_url,
    wait_for_comparison,
)
from retrycheck.client.transport import Transport
from retrycheck.report.settings import (
    DEFAULT_TEXT_WIDTH,
    INVALID_BASE_NOTICE,
    ViewSettings,
    describe_pending_components,
)

if TYPE_CHECKING:
    from retrycheck.client.protocol import RunStatus
    from retrycheck.report.header import ReportHeader
    from retrycheck.report.view import ReportView

# The server renders an output that stays small: the changes, or the first findings.
_CHANGE_FORMATS = ("text", "markdown", "github", "json")
_ABRIDGED_FORMATS = ("text", "markdown")
# A run that ends at its deadline, or later after a fault, leaves its output this long.
MIN_COMPARISON_SECONDS = 10.0
_EXIT_CODES = {
    "proven": ExitCode.PROVEN,
    "unknown": ExitCode.UNKNOWN,
    "disproven": ExitCode.DISPROVEN,
    "incomplete": ExitCode.INCOMPLETE,
}
_MAX_NOTICE_LINE_COUNT = 6
_NO_OBLIGATION_MESSAGE = (
    "the model has no requirement, so nothing was checked\n"
    "  hint: an operation that writes, calls or publishes has requirements, unless it opts out"
)


class ReportWriter:
    """`component` is the one whose files the user has, if the run belongs to a project.

    `end_time` is the monotonic time of the run's deadline.
    """

    def __init__(
        self,
        arguments: argparse.Namespace,
        component: str | None = None,
        end_time: float = math.inf,
    ) -> None:
        self._arguments = arguments
        self._deadline = ReportDeadline(end_time, MIN_COMPARISON_SECONDS)
        self._format, self._has_policy = get_format(arguments), False
        self._settings = ViewSettings(
            model_root=get_model_root(arguments),
            file_prefix="" if component is None else get_component_prefix(component),
            allow_weakened=arguments.allow_weakened,
        )

    def add_notice(self, text: str) -> None:
        """Print `text`, and keep its first lines for the formats that are read elsewhere."""
        print(text, file=sys.stderr)
        summary = " ".join(line.strip() for line in text.splitlines()[:_MAX_NOTICE_LINE_COUNT])
        self._settings = self._settings._replace(notices=(*self._settings.notices, summary))

    def note_project(self, transport: Transport, run: "RunStatus | RunReference") -> None:
        """Take the pending components and the policy of `run` into account."""
        self._has_policy = run.has_policy
        if names := [name for name in run.pending_components if name != run.component]:
            pending = create_client(transport).get_pending_names(run)
            self._settings = self._settings._replace(
                pending_components={name: pending[name] for name in names}
            )
            self.add_notice(describe_pending_components(run.project, names))

    def note_missing_base_model(self) -> None:
        """The edit was checked without the files of the base that it is compared with."""
        self._settings = self._settings._replace(lacks_base_model=True)

    def note_invalid_base(self, base: str, errors: object) -> None:
        """An edit that repairs the base must be able to pass, so that is no error of this run."""
        self._settings = self._settings._replace(has_invalid_base=True)
        self.add_notice(
            f"the base {base} is invalid, so the model is judged without a base:\n{errors}"
        )
        self.add_notice(INVALID_BASE_NOTICE)

    def write_report(self, report_json: bytes, base_json: bytes | None = None) -> ExitCode:
        from retrycheck.report.header import decode_header

        with _convert_report_errors():
            header = decode_header(report_json)
            if self._can_copy_report() and base_json is None and not header.options.select:
                return self._write_copy(header, [report_json])

            from retrycheck.report.view import create_view

            return self._write_view(create_view(report_json, base_json, self._settings))

    def write_run_report(
        self,
        transport: Transport,
        run_id: str,
        base_id: str | None = None,
        base_json: bytes | None = None,
    ) -> ExitCode:
        """Wait for a run and its base, and download only what the output needs."""
        page_url = get_page_url(transport, run_id, base_id, self._settings.allow_weakened)
        self._settings = self._settings._replace(page_url=page_url)
        transport.deadline = self._deadline
        try:
            if base_json is not None:
                self._read_policy(transport, run_id)
                report_json = create_client(transport).wait_for_report(run_id)
                return self.write_report(report_json, base_json)
            if base_id is None and self._can_copy_report() and not self._has_policy:
                return self._copy_report(create_client(transport).stream_report(run_id))
            if comparison := self._request_comparison(transport, run_id, base_id):
                return self._write_comparison(transport, run_id, comparison)
            self._read_policy(transport, run_id)
            return self._write_excerpts(transport, run_id, base_id)
        except RefusalError as error:
            if error.reply.code == "invalid_model":
                self.write_errors(error.reply.message)
            raise
        except DeadlineError as error:
            base_option = "" if base_id is None else f" --base {base_id}"
            hint = f"to wait for it, run `retrycheck report {run_id}{base_option}`"
            raise CommandError(f"{error}\n  hint: {hint}", ExitCode.INCOMPLETE) from error

    def describe_output(self) -> dict[str, object]:
        """Return what another process needs to render the report."""
        return {
            "format": self._format,
            "settings": self._settings._asdict(),
            "terminal": self._describe_terminal(),
            "is_verbose": self._arguments.verbose,
        }

    def write_output(
        self, blocks: Iterable[bytes], summary: str, outcome: str, obligation_count: int
    ) -> ExitCode:
        write_blocks(self._arguments, blocks, summary, _EXIT_CODES[outcome])
        if not obligation_count:
            print(_NO_OBLIGATION_MESSAGE, file=sys.stderr)
        return _EXIT_CODES[outcome]

    def write_errors(self, text: str) -> None:
        """Write the diagnostics of an invalid model, so that no earlier report stays in view."""
        if self._format not in ("text", "json"):
            from retrycheck.report.diagnostics import parse_errors
            from retrycheck.report.formats.dispatch import import_renderer

            renderer = import_renderer(self._format)
            content = renderer.render_errors(parse_errors(text), self._settings)
            write_blocks(self._arguments, [content], "The model is invalid", ExitCode.INVALID)

    def _read_policy(self, transport: Transport, run_id: str) -> None:
        """The server applies it to what it renders, so only the other outputs need this request."""
        if self._has_policy:
            policy = create_client(transport).get_policy(run_id)
            self._settings = self._settings._replace(policy=policy)

    def _request_comparison(
        self, transport: Transport, run_id: str, base_id: str | None
    ) -> RenderedComparison | None:
        is_abridged = self._format in _ABRIDGED_FORMATS and not self._arguments.verbose
        has_base = base_id is not None and self._format in _CHANGE_FORMATS
        if self._settings.has_invalid_base or not (has_base or is_abridged):
            return None
        settings, (width, has_color) = self._settings, self._describe_terminal()
        members = {
            "base": base_id,
            "format": self._format,
            "allow_weakened": settings.allow_weakened,
            "model_root": settings.model_root,
            "file_prefix": settings.file_prefix,
            "page_url": settings.page_url,
            "notices": settings.notices,
            "width": width,
            "has_color": has_color,
            "is_verbose": self._arguments.verbose,
        }
        return wait_for_comparison(transport, run_id, members, create_progress_printer())

    def _write_comparison(
        self, transport: Transport, run_id: str, comparison: RenderedComparison
    ) -> ExitCode:
        if comparison.outcome not in _EXIT_CODES:
            raise ServiceError(f"the comparison has the unknown outcome {comparison.outcome!r}")
        output = comparison.output.encode()
        blocks: Iterable[bytes] = [output]
        if self._format == "json":
            from retrycheck.report.header import append_members

            blocks = append_members(create_client(transport).stream_report(run_id), output)
        return self.write_output(
            blocks, comparison.summary, comparison.outcome, comparison.obligation_count
        )

    def _write_excerpts(self, transport: Transport, run_id: str, base_id: str | None) -> ExitCode:
        # These imports precede the wait, so that they take place while the service works.
        from retrycheck.client.reports import InvalidBaseError, open_reports
        from retrycheck.report.formats.dispatch import import_renderer
        from retrycheck.report.reading import prepare_decoders
        from retrycheck.report.view import create_lazy_view

        if self._format != "json":
            import_renderer(self._format)
        prepare_decoders()
        with _convert_report_errors():
            try:
                report, base = open_reports(create_client(transport), run_id, base_id)
            except InvalidBaseError as error:
                self.note_invalid_base(str(base_id), error)
                return self.write_run_report(transport, run_id)
            return self._write_view(create_lazy_view(report, base, self._settings))

    def _can_copy_report(self) -> bool:
        return self._format == "json" and not self._settings.has_invalid_base

    def _copy_report(self, blocks: Iterator[bytes]) -> ExitCode:
        """Write JSON as it is decompressed, unless a `--select` has to be checked against it."""
        from retrycheck.report.header import InvalidReportError, decode_header

        first_block = next(blocks, b"")
        with contextlib.suppress(InvalidReportError):
            if not (header := decode_header(first_block)).options.select:
                return self._write_copy(header, itertools.chain([first_block], blocks))
        return self.write_report(b"".join((first_block, *blocks)))

    def _write_copy(self, header: "ReportHeader", blocks: Iterable[bytes]) -> ExitCode:
        from retrycheck.report.header import format_summary

        outcome, count = self._settings.judge_counts(header.counts), sum(header.summary.values())
        return self.write_output(blocks, format_summary(header), outcome, count)

    def _write_view(self, view: "ReportView") -> ExitCode:
        from retrycheck.report.formats.dispatch import render_output
        from retrycheck.report.formats.terminal import Terminal

        terminal, is_verbose = Terminal(*self._describe_terminal()), self._arguments.verbose
        return self.write_output(*render_output(view, self._format, terminal, is_verbose))

    def _describe_terminal(self) -> tuple[int, bool]:
        """Return the width of the output, and whether it has colors."""
        if self._format != "text" or self._arguments.output or not sys.stdout.isatty():
            return DEFAULT_TEXT_WIDTH, False
        width = min(os.get_terminal_size().columns or DEFAULT_TEXT_WIDTH, MAX_TEXT_WIDTH)
        return width, not os.environ.get("NO_COLOR") and os.environ.get("TERM") != "dumb"


@contextlib.contextmanager
def _convert_report_errors() -> Iterator[None]:
    from retrycheck.report.header import InvalidReportError

    try:
        yield
    except InvalidReportError as error:
        raise CommandError(str(error), ExitCode.INVALID) from error
