"""Tables for a terminal."""

import time
from collections.abc import Iterable, Sequence

from retrycheck.model.escaping import escape_controls


def format_table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [list(map(str.upper, headings)), *(list(map(escape_controls, row)) for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def format_time(timestamp: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(timestamp))
