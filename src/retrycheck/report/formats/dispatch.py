"""Selects the renderer of a format, and imports no other."""

import importlib
from types import ModuleType

from retrycheck.report.formats.terminal import Terminal
from retrycheck.report.view import ReportView


def import_renderer(format_name: str) -> ModuleType:
    """All but that of text define `render_report` and `render_errors`. JSON has none."""
    name = "web.pages" if format_name == "html" else f"formats.{format_name}"
    return importlib.import_module(f"retrycheck.report.{name}")


def render_view(
    view: ReportView, format_name: str, terminal: Terminal, *, is_verbose: bool
) -> bytes:
    renderer = import_renderer(format_name)
    content: bytes = (
        renderer.render_text(view, terminal, is_verbose=is_verbose)
        if format_name == "text"
        else renderer.render_report(view)
    )
    return content
