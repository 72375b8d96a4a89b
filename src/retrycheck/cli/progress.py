"""The progress of a run, as one line."""

from __future__ import annotations

import contextlib
import os
import sys
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from retrycheck.client.protocol import RunProgress

_ERASE_LINE = "\r\x1b[K"


def format_progress(progress: RunProgress) -> str:
    line = (
        f"{progress.elapsed_seconds:.0f} s, "
        f"{progress.completed_check_count:,} of {progress.check_count:,} checks done"
    )
    if not progress.worker_count:
        return line
    return (
        f"{line}, {progress.state_count:,} states at {progress.states_per_second:,.0f}/s, "
        f"frontier {progress.frontier_count:,}, {progress.worker_count:,} workers"
    )


@contextlib.contextmanager
def open_progress_line() -> Iterator[Callable[[RunProgress], None] | None]:
    """Yield a function that redraws a line on standard error, if that is a terminal."""
    if not sys.stderr.isatty() or os.environ.get("TERM") == "dumb":
        yield None
        return
    is_drawn = False

    def draw_progress(progress: RunProgress) -> None:
        nonlocal is_drawn
        is_drawn = True
        # A line that wraps could not be erased.
        width = os.get_terminal_size(sys.stderr.fileno()).columns
        line = format_progress(progress)[: width - 1 if width else None]
        print(_ERASE_LINE + line, end="\r", file=sys.stderr, flush=True)

    try:
        yield draw_progress
    finally:
        if is_drawn:
            print(_ERASE_LINE, end="", file=sys.stderr, flush=True)
