"""Reaps the child processes that have exited."""

import contextlib
import os


def reap_children() -> dict[int, int]:
    """Remove every zombie child without blocking, and return their exit codes by pid."""
    exit_codes = {}
    with contextlib.suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            exit_codes[result[0]] = os.waitstatus_to_exitcode(result[1])
    return exit_codes
