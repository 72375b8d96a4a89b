"""A pull request comment in GitHub Flavored Markdown."""

import re
from collections.abc import Iterable, Iterator
from urllib.parse import quote

from retrycheck.model.escaping import escape_controls
from retrycheck.report.diagnostics import ModelErrors
from retrycheck.report.formats.mermaid import iter_diagram_lines
from retrycheck.report.formats.wording import (
    Note,
    describe_change,
    iter_notes,
    iter_report_notes,
    iter_scenario_notes,
    list_executions,
    list_fact_notes,
    list_rollout_notes,
    list_root_cause_lines,
)
from retrycheck.report.header import format_count
from retrycheck.report.items import Item
from retrycheck.report.settings import ViewSettings
from retrycheck.report.view import ReportView

# GitHub refuses a comment of more than 65,536 characters; these leave room for the summary.
_TABLE_BYTES = 20_000
_DETAILS_BYTES = 30_000
# A report with a base has notes on facts instead.
_ROOT_CAUSE_BYTES = 4_000
_NOTES_BYTES = 4_000
_MAX_DETAILS_COUNT = 10
_ICONS = {"disproven": "❌", "proven": "✅", "accepted": "☑️", "declared": "☑️", "renamed": "➡️"}
_WARNING_ICON = "⚠️"
_TABLE_HEADING = "| Result | Requirement | Why |\n|---|---|---|"

_MARKUP_CHARACTER = re.compile(r"[\\`*\[\]<>|~&$]|(?<![^\W_])_|_(?![^\W_])")
# GitHub links mentions, issue numbers and URLs, and replaces :emoji:, even after a backslash.
_AUTOLINK_POSITION = re.compile(r"(?<=[@#])(?=\S)|(?<=:)(?=[^\s\d])|(?<=www)(?=\.)", re.IGNORECASE)
_URL_PUNCTUATION = ":/?=&%[]"
_WORD_JOINER = "\u2060"


def render_report(view: ReportView) -> bytes:
    items, settings = view.items, view.settings
    failures = [item for item in items if view.is_failure(item)]
    title, *subtitles = view.list_summary_lines()
    icon = _ICONS.get(failures[0].label if failures else "proven", _WARNING_ICON)
    blocks = [f"## {icon} retrycheck: {title}", *subtitles]
    notices = (f"> {_WARNING_ICON} {_format_prose(notice)}" for notice in settings.notices)
    blocks += _limit_blocks(notices, _NOTES_BYTES)
    if settings.page_url is not None:
        blocks.append(f"[Open the web report](<{quote(settings.page_url, safe=_URL_PUNCTUATION)}>)")
    causes = (f"- {_format_prose(line)}" for line in list_root_cause_lines(view))
    if lines := _limit_blocks(causes, _ROOT_CAUSE_BYTES):
        blocks += ("**Root causes**", "\n".join(lines))
    blocks += _iter_table_blocks(_TABLE_HEADING, map(_format_row, items), len(items), "finding")
    blocks += _limit_blocks(
        _iter_note_blocks([*list_fact_notes(view), *list_rollout_notes(view)]), _NOTES_BYTES
    )
    explained = [item for item in failures if item.obligation][:_MAX_DETAILS_COUNT]
    details = (_format_details(view, item, is_open=item is explained[0]) for item in explained)
    blocks += _limit_blocks(details, _DETAILS_BYTES)
    notes = (note for note in iter_report_notes(view) if note.label == "assumed")
    if lines := _limit_blocks((f"- {_format_prose(note.text)}" for note in notes), _NOTES_BYTES):
        heading = "<details>\n<summary>What the proofs assume</summary>"
        blocks += (heading, "\n".join(lines), "</details>")
    return _join_blocks(blocks, settings)


def render_errors(errors: ModelErrors, settings: ViewSettings) -> bytes:
    rows = (
        f"| <code>{_escape_text(settings.format_location(error.location))}</code> | "
        f"{'<br>'.join(map(_format_prose, error.lines))} |"
        for error in errors
    )
    title = f"## {_ICONS['disproven']} retrycheck: the model is invalid, so nothing was checked"
    table = _iter_table_blocks("| Position | Error |\n|---|---|", rows, len(errors), "error")
    return _join_blocks([title, *table], settings)


def _join_blocks(blocks: list[str], settings: ViewSettings) -> bytes:
    """The last line is an invisible marker, by which a CI job finds its earlier comment."""
    marker = f"<!-- retrycheck {settings.file_prefix.rstrip('/')}".rstrip() + " -->"
    return ("\n\n".join((*blocks, marker)) + "\n").encode()


def _iter_table_blocks(heading: str, rows: Iterable[str], count: int, noun: str) -> Iterator[str]:
    if kept := _limit_blocks(rows, _TABLE_BYTES):
        yield "\n".join((heading, *kept))
    if len(kept) < count:
        omitted = format_count(count - len(kept), f"more {noun}")
        yield f"Not listed: {omitted}. `--format html` shows them all."


def _limit_blocks(blocks: Iterable[str], byte_count: int) -> list[str]:
    """Return the longest prefix of `blocks` that fits in `byte_count`."""
    kept = []
    for block in blocks:
        byte_count -= len(block.encode()) + len("\n\n")
        if byte_count < 0:
            break
        kept.append(block)
    return kept


def _format_row(item: Item) -> str:
    result = f"{_ICONS.get(item.label, _WARNING_ICON)}&nbsp;{item.label}"
    explanation = _format_prose(item.message)
    if item.change is not None and item.obligation is not None:
        result += f" ({describe_change(item.change)})"
        explanation += f"<br>**Cause:** {_format_prose('; '.join(item.change.causes))}."
    if item.finding is not None and item.finding.acceptance is not None:
        explanation += f"<br>**Accepted:** {_format_prose(item.finding.acceptance.reason)}"
    return f"| {result} | <code>{_escape_text(item.id)}</code> | {explanation} |"


def _format_details(view: ReportView, item: Item, *, is_open: bool) -> str:
    # Markdown is not parsed inside <summary>, so its text is written as character references.
    title = re.sub(r"[^\w ./-]", lambda m: f"&#{ord(m[0])};", _neutralize_text(item.id))
    blocks = [
        f"<details{' open' if is_open else ''}>\n"
        f"<summary><code>{title}</code> is {item.label}</summary>",
        f"<code>{_escape_text(view.settings.format_location(item.location))}</code>",
    ]
    for heading, segment in list_executions(item):
        blocks.append(f"**{_escape_text(heading)}**")
        blocks += _iter_note_blocks(iter_scenario_notes(segment))
        blocks.append(_format_code_block("mermaid", iter_diagram_lines(segment)))
    blocks += _iter_note_blocks(iter_notes(view, item))
    return "\n\n".join((*blocks, "</details>"))


def _iter_note_blocks(notes: Iterable[Note]) -> Iterator[str]:
    for note in notes:
        yield f"**{note.label.capitalize()}:** {_format_prose(note.text)}"
        if note.yaml_lines:
            yield _format_code_block("yaml", map(escape_controls, note.yaml_lines))


def _format_code_block(language: str, lines: Iterable[str]) -> str:
    """Each line starts with text of ours or with a quote, so none can close the fence."""
    return "\n".join((f"```{language}", *lines, "```"))


def _format_prose(text: str) -> str:
    """Return Markdown that shows `text` literally, but for its `code spans`."""
    parts = map(_escape_text, re.split(r"`([\w .:=\[\]]+)`", text))
    return "".join(f"<code>{part}</code>" if i % 2 else part for i, part in enumerate(parts))


def _escape_text(text: str) -> str:
    return _MARKUP_CHARACTER.sub(r"\\\g<0>", _neutralize_text(text))


def _neutralize_text(text: str) -> str:
    return _AUTOLINK_POSITION.sub(_WORD_JOINER, escape_controls(text))
