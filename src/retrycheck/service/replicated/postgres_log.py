"""Copies PostgreSQL's output to the node's log, and counts the failures that its data can cause.

An exit alone does not tell damage from a signal, and an intact disk that counts as damaged can
lose confirmed commits.
"""

import contextlib
import os
import re
import sys
import threading

# The time, the PID, the type of the process and the SQLSTATE.
LINE_PREFIX = "%m [%p] [%b] %e "

_ERROR = re.compile(
    rb"\S+ \S+ \S+ \[\d+\] \[(?P<process>.*?)\] (?P<state>\w{5}) (?P<severity>ERROR|FATAL|PANIC): "
)
_CRASH = re.compile(
    rb"\S+ \S+ \S+ \[\d+\] \[postmaster\] .* was terminated by signal (4|6|7|8|11):"
    rb"|postgres: could not find the database system"
)
_DIVERGENCE = re.compile(rb"requested timeline \d+ (is not a child|does not contain minimum)")
# A lost connection, a conflict, exhausted resources, a signal, and another postmaster's lock.
_EXTERNAL_STATES = (b"08", b"40", b"53", b"57", b"F0001")
# An I/O error, and an internal one. Any client can cause the others, as with a rejected login.
_INTERNAL_STATES = (b"58", b"XX")
_EXTERNAL_MESSAGE = re.compile(
    rb"TCP/IP sockets|shared memory|semaphore|could not fork|Cannot allocate memory"
    rb"|No space left|quota exceeded|File too large|Read-only file system|Too many open files"
)


class PostgresLog:
    """`descriptor` is for the standard error of the programs.

    `failure_count` includes failed sessions, and `crash_count` only what ends all processes.
    """

    def __init__(self) -> None:
        self.failure_count = self.crash_count = self.checkpoint_error_count = 0
        self.has_diverged = False
        read_descriptor, self.descriptor = os.pipe()
        self._thread = threading.Thread(
            target=self._copy_lines, args=(read_descriptor,), daemon=True
        )
        self._thread.start()

    def close(self) -> None:
        os.close(self.descriptor)

    def wait_for_end(self) -> None:
        """Call this after `close`, when all programs have exited."""
        self._thread.join()

    def _copy_lines(self, descriptor: int) -> None:
        with open(descriptor, "rb") as lines:
            for line in lines:
                self._count_failure(line)
                # A full disk must not block the programs.
                with contextlib.suppress(OSError):
                    os.write(sys.stderr.fileno(), line)

    def _count_failure(self, line: bytes) -> None:
        if _CRASH.match(line):
            self.failure_count += 1
            self.crash_count += 1
        elif error := _ERROR.match(line):
            if error["state"].startswith(_EXTERNAL_STATES) or _EXTERNAL_MESSAGE.search(line):
                return
            self.checkpoint_error_count += error["process"] == b"checkpointer"
            if error["severity"] != b"ERROR":
                is_essential = error["process"] in (b"postmaster", b"startup")
                is_crash = is_essential or error["severity"] == b"PANIC"
                self.crash_count += is_crash
                self.failure_count += is_crash or error["state"].startswith(_INTERNAL_STATES)
                self.has_diverged |= is_essential and _DIVERGENCE.search(line) is not None
