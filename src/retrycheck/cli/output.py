"""Writes a report in the requested format, and derives the exit code.

This module is on the path of every `submit`, so it imports decoders and renderers on demand.
"""

import argparse
import contextlib
import importlib
import itertools
import os
import sys
from collections.abc import Iterable, Iterator
from types import ModuleType
from typing import TYPE_CHECKING

from retrycheck.cli.destinations import get_format, get_model_root, write_blocks
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.client.errors import RefusalError
from retrycheck.client.names import get_component_prefix
from retrycheck.client.protocol import RunStatus
from retrycheck.report.header import InvalidReportError, ReportHeader, decode_header, format_summary
from retrycheck.report.settings import (
    INVALID_BASE_NOTICE,
    ViewSettings,
    describe_pending_components,
)

if TYPE_CHECKING:
    from retrycheck.client.service import ServiceClient
    from retrycheck.report.view import ReportView

_MAX_TERMINAL_WIDTH = 160
_MAX_NOTICE_LINE_COUNT = 6
_NO_OBLIGATION_MESSAGE = (
    "the model has no requirement, so nothing was checked\n"
    "  hint: an operation that writes, calls or publishes has requirements, unless it opts out"
)


class ReportWriter:
    """`component` is the one whose files the user has, if the run belongs to a project."""

    def __init__(self, arguments: argparse.Namespace, component: str | None = None) -> None:
        self._arguments = arguments
        self._format = get_format(arguments)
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

    def note_pending_components(self, client: "ServiceClient", run: RunStatus) -> None:
        if names := [name for name in run.pending_components if name != run.component]:
            pending = client.get_pending_names(run)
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
        with _convert_report_errors():
            header = decode_header(report_json)
            if self._can_copy_report() and base_json is None and not header.options.select:
                return self._write_copy(header, [report_json])

            from retrycheck.report.view import create_view

            return self._write_view(create_view(report_json, base_json, self._settings))

    def write_run_report(
        self,
        client: "ServiceClient",
        run_id: str,
        base_id: str | None = None,
        base_json: bytes | None = None,
    ) -> ExitCode:
        """Wait for a run and its base, and download only what the output needs."""
        self._settings = self._settings._replace(page_url=client.get_page_url(run_id, base_id))
        try:
            if base_json is not None:
                return self.write_report(client.wait_for_report(run_id), base_json)
            if self._can_copy_report() and base_id is None:
                return self._copy_report(client.stream_report(run_id))
            return self._write_excerpts(client, run_id, base_id)
        except RefusalError as error:
            if error.reply.code == "invalid_model":
                self.write_errors(error.reply.message)
            raise

    def write_errors(self, text: str) -> None:
        """Write the diagnostics of an invalid model, so that no earlier report stays in view."""
        if self._format not in ("text", "json"):
            from retrycheck.report.diagnostics import parse_errors

            content = self._import_renderer().render_errors(parse_errors(text), self._settings)
            write_blocks(self._arguments, [content], "The model is invalid", ExitCode.INVALID)

    def _write_excerpts(
        self, client: "ServiceClient", run_id: str, base_id: str | None
    ) -> ExitCode:
        # These imports precede the wait, so that they take place while the service works.
        from retrycheck.client.reports import InvalidBaseError, open_reports
        from retrycheck.report.reading import prepare_decoders
        from retrycheck.report.view import create_lazy_view

        if self._format != "json":
            self._import_renderer()
        prepare_decoders()
        with _convert_report_errors():
            try:
                report, base = open_reports(client, run_id, base_id)
            except InvalidBaseError as error:
                self.note_invalid_base(str(base_id), error)
                return self.write_run_report(client, run_id)
            return self._write_view(create_lazy_view(report, base, self._settings))

    def _can_copy_report(self) -> bool:
        return self._format == "json" and not self._settings.has_invalid_base

    def _copy_report(self, blocks: Iterator[bytes]) -> ExitCode:
        """Write JSON as it is decompressed, unless a `--select` has to be checked against it."""
        first_block = next(blocks, b"")
        with contextlib.suppress(InvalidReportError):
            if not (header := decode_header(first_block)).options.select:
                return self._write_copy(header, itertools.chain([first_block], blocks))
        return self.write_report(b"".join((first_block, *blocks)))

    def _write_copy(self, header: ReportHeader, blocks: Iterable[bytes]) -> ExitCode:
        exit_code = _get_verdict_code(header, self._settings)
        return self._write_output(header, blocks, format_summary(header), exit_code)

    def _write_view(self, view: "ReportView") -> ExitCode:
        blocks = view.encode_json() if self._format == "json" else [self._render_view(view)]
        summary = ". ".join(view.list_summary_lines())
        return self._write_output(view.report.header, blocks, summary, _get_exit_code(view))

    def _write_output(
        self, header: ReportHeader, blocks: Iterable[bytes], summary: str, exit_code: ExitCode
    ) -> ExitCode:
        write_blocks(self._arguments, blocks, summary, exit_code)
        if not any(header.summary.values()):
            print(_NO_OBLIGATION_MESSAGE, file=sys.stderr)
        return exit_code

    def _import_renderer(self) -> ModuleType:
        """All but that of text define `render_report` and `render_errors`."""
        name = "web.pages" if self._format == "html" else f"formats.{self._format}"
        return importlib.import_module(f"retrycheck.report.{name}")

    def _render_view(self, view: "ReportView") -> bytes:
        if self._format != "text":
            content: bytes = self._import_renderer().render_report(view)
            return content

        from retrycheck.report.formats.terminal import Terminal
        from retrycheck.report.formats.text import render_text

        terminal = Terminal()
        if self._arguments.output is None and sys.stdout.isatty():
            width = min(os.get_terminal_size().columns or terminal.width, _MAX_TERMINAL_WIDTH)
            has_color = not os.environ.get("NO_COLOR") and os.environ.get("TERM") != "dumb"
            terminal = Terminal(width, has_color)
        return render_text(view, terminal, is_verbose=self._arguments.verbose)


@contextlib.contextmanager
def _convert_report_errors() -> Iterator[None]:
    try:
        yield
    except InvalidReportError as error:
        raise CommandError(str(error), ExitCode.INVALID) from error


def _get_exit_code(view: "ReportView") -> ExitCode:
    if view.comparison is None:
        return _get_verdict_code(view.report.header, view.settings)
    if any(change.is_disproof for change in view.comparison.changes):
        return ExitCode.DISPROVEN
    if not view.comparison.is_complete:
        return ExitCode.INCOMPLETE
    return ExitCode.UNKNOWN if view.comparison.regressions else ExitCode.PROVEN


def _get_verdict_code(header: ReportHeader, settings: ViewSettings) -> ExitCode:
    if header.counts["disproven"]:
        return ExitCode.DISPROVEN
    is_failure = header.counts["unknown"] or settings.needs_review
    return ExitCode.UNKNOWN if is_failure else ExitCode.PROVEN
