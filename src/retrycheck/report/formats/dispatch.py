"""Selects the renderer of a format, and imports no other."""

import importlib
from collections.abc import Iterable
from types import ModuleType

from retrycheck.report.formats.terminal import Terminal
from retrycheck.report.settings import Output
from retrycheck.report.view import ReportView


def import_renderer(format_name: str) -> ModuleType:
    """All but that of text define `render_report` and `render_errors`. JSON has none."""
    name = "web.pages" if format_name == "html" else f"formats.{format_name}"
    return importlib.import_module(f"retrycheck.report.{name}")


def render_output(
    view: ReportView, format_name: str, terminal: Terminal, is_verbose: bool
) -> Output:
    """`terminal` and `is_verbose` apply to text."""
    blocks: Iterable[bytes]
    if format_name == "json":
        blocks = view.encode_json()
    elif format_name == "text":
        blocks = [import_renderer(format_name).render_text(view, terminal, is_verbose=is_verbose)]
    else:
        blocks = [import_renderer(format_name).render_report(view)]
    obligation_count = sum(view.report.header.summary.values())
    return Output(blocks, ". ".join(view.list_summary_lines()), view.outcome, obligation_count)
