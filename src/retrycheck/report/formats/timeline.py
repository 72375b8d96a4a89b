"""Lays out an execution as a table with one column for each attempt, or else as a list."""

from collections.abc import Iterator

from retrycheck.report.formats.terminal import Terminal, measure_text, wrap_text
from retrycheck.report.formats.wording import is_in_base, iter_scenario_notes, locate_step
from retrycheck.report.items import Item
from retrycheck.report.view import ReportView
from retrycheck.schema.traces import Event, Segment

_MIN_COLUMN_WIDTH = 22
_MAX_COLUMN_WIDTH = 60
_INDENT = "    "
_SEPARATOR = " | "


def iter_timeline_lines(
    view: ReportView, item: Item, segment: Segment, terminal: Terminal
) -> Iterator[str]:
    for note in iter_scenario_notes(segment):
        yield from terminal.wrap_paragraph(f"{_INDENT}{note.label}: ", note.text)
    if any(is_in_base(event.step) for event in segment.events):
        yield f"{_INDENT}lines: those of the old release are in the base"
    positions = _format_positions(item, segment)
    yield ""
    if any(event.operation for event in segment.events):
        yield from _iter_list_lines(segment, positions, terminal)
    else:
        table = _Table(segment, max(map(len, ["line", *positions])), terminal)
        if any(event.attempt is not None for event in segment.events):
            yield from table.iter_heading_lines()
        for event, position in zip(segment.events, positions, strict=True):
            yield from table.iter_event_lines(event, position)
    yield ""
    location = locate_step(item, segment.violation.step)
    sources = map(view.settings.format_location, (location, *location.uses) if location else ())
    suffix = f" ({', used at '.join(sources)})" if location else ""
    if location and is_in_base(segment.violation.step):
        suffix = f" ({location.file}:{location.line} in the base)"
    text = segment.violation.text + suffix
    yield from terminal.wrap_paragraph(f"{_INDENT}violation: ", text, item.label)


def _format_positions(item: Item, segment: Segment) -> list[str]:
    """Return the line of each event, with its file unless that is the file of the requirement."""
    locations = [locate_step(item, event.step) for event in segment.events]
    is_local = all(location.file == item.location.file for location in locations if location)
    return [
        ""
        if location is None
        else str(location.line)
        if is_local
        else f"{location.file}:{location.line}"
        for location in locations
    ]


def _iter_list_lines(segment: Segment, positions: list[str], terminal: Terminal) -> Iterator[str]:
    """A trace of several services has too many attempts for columns."""
    position_width = max(map(len, positions), default=0)
    width = max(terminal.width - len(_INDENT + _SEPARATOR) - position_width, _MIN_COLUMN_WIDTH)
    current_attempt = None
    for event, position in zip(segment.events, positions, strict=True):
        if event.attempt != current_attempt:
            current_attempt = event.attempt
            title = f"{event.operation}, attempt {event.attempt}" if event.attempt else "meanwhile"
            yield _INDENT + terminal.apply_style("strong", title)
        for text, style in _iter_cell_lines(event, width):
            gutter = terminal.apply_style("frame", position.rjust(position_width) + _SEPARATOR)
            yield _INDENT + gutter + terminal.apply_style(style, text)
            position = ""


class _Table:
    def __init__(self, segment: Segment, position_width: int, terminal: Terminal) -> None:
        self._terminal = terminal
        self._position_width = position_width
        self._inputs = {e.attempt: e.input_index for e in segment.events if e.attempt is not None}
        self._attempts = sorted(self._inputs)
        self._available_width = terminal.width - len(_INDENT) - position_width
        share = self._available_width // max(len(self._attempts), 1) - len(_SEPARATOR)
        self._column_width = min(max(share, _MIN_COLUMN_WIDTH), _MAX_COLUMN_WIDTH)
        # A name is never split, so a long one widens its column.
        self._widths = [
            max(self._column_width, *self._iter_line_widths(segment, attempt))
            for attempt in self._attempts
        ]

    def _iter_line_widths(self, segment: Segment, attempt: int) -> Iterator[int]:
        for event in (event for event in segment.events if event.attempt == attempt):
            yield from (measure_text(t) for t, _ in _iter_cell_lines(event, self._column_width))

    def iter_heading_lines(self) -> Iterator[str]:
        titles: list[tuple[str, str | None]] = [
            (f"attempt {attempt} (input {(self._inputs[attempt] or 0) + 1})", "strong")
            for attempt in self._attempts
        ]
        yield self._format_row("line", titles)
        rule = "-+-".join("-" * width for width in (self._position_width, *self._widths))
        yield _INDENT + self._terminal.apply_style("frame", rule)

    def iter_event_lines(self, event: Event, position: str) -> Iterator[str]:
        width = self._available_width if event.attempt is None else self._column_width
        for text, style in _iter_cell_lines(event, width):
            cells = [(text, style) if a == event.attempt else ("", None) for a in self._attempts]
            yield self._format_row(position, [(text, style)] if event.attempt is None else cells)
            position = ""

    def _format_row(self, position: str, cells: list[tuple[str, str | None]]) -> str:
        apply_style = self._terminal.apply_style
        columns = [
            apply_style(style, text) + " " * (width - measure_text(text))
            for (text, style), width in zip(cells, self._widths or [0], strict=False)
        ]
        gutter = apply_style("frame", position.rjust(self._position_width))
        separator = f" {apply_style('frame', _SEPARATOR.strip())} "
        return (_INDENT + separator.join([gutter, *columns])).rstrip()


def _iter_cell_lines(event: Event, width: int) -> Iterator[tuple[str, str | None]]:
    text = f"FAULT: {event.text}" if event.is_fault else event.text
    yield from (
        (line, "fault" if event.is_fault else None) for line in wrap_text(text, width, "  ")
    )
    for change in event.changes:
        # The text of a publish, and of a write outside a transaction, already states its change.
        if event.kind != "publish" and change not in event.text:
            yield from ((line, "change") for line in wrap_text(f"=> {change}", width, "   "))
