"""Exit codes."""

import os
import sys
from enum import IntEnum
from typing import Any, TextIO


class ExitCode(IntEnum):
    PROVEN = 0
    DISPROVEN = 1
    VERIFICATION_FAILED = 1
    INVALID = 2
    UNKNOWN = 3
    SERVICE_FAILED = 4
    INCOMPLETE = 4
    CRASHED = 4
    INTERRUPTED = 130
    BROKEN_PIPE = 141


class CommandError(Exception):
    """Ends a command with a message on standard error."""

    def __init__(self, message: str, exit_code: ExitCode) -> None:
        super().__init__(message)
        self.exit_code = exit_code


class NoticeStream:
    """Wraps standard error. If its reader has stopped, the command goes on without its notices."""

    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def write(self, text: str) -> int:
        try:
            self._stream.write(text)
        except BrokenPipeError:
            _discard_stream(self._stream)
        return len(text)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)


def discard_standard_output() -> None:
    """Call after a failed write, as the interpreter flushes again at exit and would report it."""
    _discard_stream(sys.stdout)


def _discard_stream(stream: TextIO) -> None:
    os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
