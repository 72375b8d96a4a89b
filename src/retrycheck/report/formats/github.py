"""Workflow commands, which GitHub Actions shows as annotations."""

from collections.abc import Iterable

from retrycheck.model.escaping import escape_controls
from retrycheck.report.diagnostics import ModelErrors
from retrycheck.report.formats.terminal import Terminal
from retrycheck.report.formats.text import iter_execution_lines, iter_note_lines
from retrycheck.report.formats.wording import (
    iter_notes,
    iter_report_notes,
    list_acceptance_lines,
    list_root_cause_lines,
)
from retrycheck.report.items import WARNING_LABELS, Item
from retrycheck.report.settings import ViewSettings
from retrycheck.report.view import ReportView
from retrycheck.schema.locations import Location

_MESSAGE_ESCAPES = {ord("%"): "%25", ord("\r"): "%0D", ord("\n"): "%0A"}
_PROPERTY_ESCAPES = _MESSAGE_ESCAPES | {ord(":"): "%3A", ord(","): "%2C"}
# The runner cuts a longer annotation. It counts UTF-16 units, of which UTF-8 never has fewer.
_MAX_COMMAND_BYTES = 4096
_MAX_TITLE_LENGTH = 255
_OMISSION = "%0A[The web report, or --format text, has the rest.]"


def render_report(view: ReportView) -> bytes:
    settings = view.settings
    lines = [
        _format_item(view, i) for i in view.items if view.is_failure(i) or i.label in WARNING_LABELS
    ]
    if causes := list_root_cause_lines(view):
        lines.insert(0, _format_command("notice", {"title": "Root causes"}, causes))
    lines += (_format_command("warning", {}, [notice]) for notice in settings.notices)
    summary = [". ".join(view.list_summary_lines()), *filter(None, [settings.page_url])]
    summary += list_acceptance_lines(view.items)
    summary += (f"{note.label}: {note.text}" for note in iter_report_notes(view))
    lines.append(_format_command("notice", {"title": "retrycheck"}, summary))
    return "".join(f"{line}\n" for line in lines).encode()


def render_errors(errors: ModelErrors, settings: ViewSettings) -> bytes:
    commands = (
        _format_command(
            "error",
            _locate(settings, error.location) | {"title": f"the model is invalid: {error.code}"},
            error.lines,
        )
        for error in errors
    )
    return "".join(f"{command}\n" for command in commands).encode()


def _format_item(view: ReportView, item: Item) -> str:
    settings, terminal = view.settings, Terminal()
    properties = _locate(settings, item.location)
    # The position of a removed requirement is in the base, and its line now holds other text.
    if item.label == "removed":
        properties = {name: value for name, value in properties.items() if name == "file"}
    properties["title"] = f"{item.id} is {item.label}"[:_MAX_TITLE_LENGTH]
    lines = [item.message, *filter(None, [settings.page_url])]
    if not properties.get("file") and item.location.file:
        lines.append(f"  --> {settings.format_location(item.location)}")
    lines += iter_note_lines(iter_notes(view, item), terminal)
    lines += iter_execution_lines(view, item, terminal)
    return _format_command("error" if item.label == "disproven" else "warning", properties, lines)


def _locate(settings: ViewSettings, location: Location) -> dict[str, str]:
    if not settings.is_own_file(location):
        return {}
    line, column = str(location.line), str(location.column)
    return {"file": settings.get_path(location), "line": line, "col": column}


def _format_command(name: str, properties: dict[str, str], lines: Iterable[str]) -> str:
    encoded = ",".join(
        f"{key}={escape_controls(value).translate(_PROPERTY_ESCAPES)}"
        for key, value in properties.items()
    )
    prefix = f"::{name}{encoded and ' '}{encoded}::"
    message = "\n".join(map(escape_controls, lines)).translate(_MESSAGE_ESCAPES).encode()
    available_bytes = _MAX_COMMAND_BYTES - len(prefix.encode())
    if len(message) <= available_bytes:
        return prefix + message.decode()
    kept = message[: max(available_bytes - len(_OMISSION), 0)].decode(errors="ignore")
    # Whole lines are kept, or else as much of the first as ends in no partial escape.
    return (
        prefix + (kept.rpartition("%0A")[0] or kept[:-2] + kept[-2:].partition("%")[0]) + _OMISSION
    )
