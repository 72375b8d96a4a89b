"""Styles and wraps text for a terminal."""

import functools
import textwrap
import unicodedata
from typing import NamedTuple

from retrycheck.model.escaping import escape_controls
from retrycheck.report.settings import DEFAULT_TEXT_WIDTH

_SGR_CODES = {
    "disproven": "1;31",
    "unknown": "1;33",
    "removed": "1;33",
    "weakened": "1;33",
    "incomplete": "1;33",
    "unmatched": "1;33",
    "unreachable": "1;33",
    "accepted": "1;36",
    "declared": "1;36",
    "renamed": "1;36",
    "proven": "1;32",
    "strong": "1",
    "fault": "31",
    "change": "32",
    "frame": "34",
}
_MIN_WIDTH = 20
# A table lays out each cell twice, and findings share their events and their advice.
_WRAPPED_TEXT_COUNT = 1024


class Terminal(NamedTuple):
    width: int = DEFAULT_TEXT_WIDTH
    has_color: bool = False

    def apply_style(self, style: str | None, text: str) -> str:
        """Return `text`, with its control characters escaped, in one of the `_SGR_CODES`."""
        text = escape_controls(text)
        if style is None or not self.has_color or not text:
            return text
        return f"\x1b[{_SGR_CODES[style]}m{text}\x1b[0m"

    def wrap_paragraph(self, prefix: str, text: str, style: str | None = None) -> list[str]:
        """Return the lines of `text`, with `prefix` before the first and the others aligned."""
        first, *others = wrap_text(text, self.width - len(prefix))
        return [
            self.apply_style("frame" if prefix.strip() else None, prefix)
            + self.apply_style(style, first),
            *(" " * len(prefix) + self.apply_style(style, line) for line in others),
        ]


def wrap_text(text: str, width: int, indent: str = "") -> list[str]:
    """Return at least one line. Names are never split, so that they can be searched and copied."""
    text, width = escape_controls(text), max(width, _MIN_WIDTH)
    return [text] if measure_text(text) <= width else list(_wrap_long_text(text, width, indent))


@functools.lru_cache(_WRAPPED_TEXT_COUNT)
def _wrap_long_text(text: str, width: int, indent: str) -> tuple[str, ...]:
    # `textwrap` counts characters, and a wide character occupies two cells.
    for length in range(width, width // 2 - 1, -1):
        lines = textwrap.wrap(
            text, length, subsequent_indent=indent, break_long_words=False, break_on_hyphens=False
        )
        if all(measure_text(line) <= width or " " not in line.lstrip() for line in lines):
            break
    return tuple(lines) or ("",)


def measure_text(text: str) -> int:
    """Return the number of terminal cells that `text` occupies."""
    if text.isascii():
        return len(text)
    return sum(
        0 if unicodedata.combining(c) else 2 if unicodedata.east_asian_width(c) in "WF" else 1
        for c in text
    )
