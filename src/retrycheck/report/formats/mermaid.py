"""An execution as a Mermaid sequence diagram."""

import re
import textwrap
from collections.abc import Iterator

from retrycheck.model.escaping import escape_controls
from retrycheck.report.formats.lifelines import lay_out_lifelines
from retrycheck.schema.traces import Event, Segment

_LABEL_WIDTH = 36
_ARROWS = {"reply": "-->>", "timeout": "--x"}
_SPECIAL_CHARACTER = re.compile(r"[^\w ,.()\[\]=/'-]")


def iter_diagram_lines(segment: Segment) -> Iterator[str]:
    lifelines = lay_out_lifelines(segment)
    aliases = [f"P{index}" for index in range(len(lifelines.participants))] or ["input"]
    everyone = f"{aliases[0]},{aliases[-1]}"
    yield "sequenceDiagram"
    for alias, participant in zip(aliases, lifelines.participants, strict=False):
        yield f"  participant {alias} as {escape_label(participant)}"
    for event, span in zip(segment.events, lifelines.spans, strict=True):
        text = f"{event.operation}: {event.text}" if span and event.operation else event.text
        label = escape_label(f"FAULT: {text}" if event.is_fault else text)
        yield f"  {_format_statement(event, span, everyone)}: {label}"
    yield f"  Note over {everyone}: {escape_label(f'VIOLATION: {segment.violation.text}')}"


def _format_statement(event: Event, span: tuple[int, ...], everyone: str) -> str:
    if len(span) < 2:
        return f"Note over {f'P{span[0]}' if span else everyone}"
    return f"P{span[0]}{_ARROWS.get(event.kind, '->>')}P{span[1]}"


def escape_label(text: str, width: int = _LABEL_WIDTH) -> str:
    """Wrap `text`, and write each character that Mermaid could interpret as an entity."""
    lines = textwrap.wrap(escape_controls(text), width, break_on_hyphens=False)
    return "<br/>".join(_SPECIAL_CHARACTER.sub(lambda m: f"#{ord(m[0])};", line) for line in lines)
