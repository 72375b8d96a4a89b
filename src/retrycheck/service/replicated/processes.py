"""Keeps every process of a node in one tree, and leaves none behind.

Patroni detaches PostgreSQL, and each of PostgreSQL's processes starts its own session, so neither
a process group nor a parent-death signal covers them. A node is therefore two processes: the
*watchdog*, which has the node's pid, and its child, the *supervisor*. Both adopt orphans, and
when one dies, the other kills all its descendants.
"""

import contextlib
import os
import re
import signal
import time
from collections.abc import Iterable

import psutil

from retrycheck.orphans import set_parent_death_signal, set_process_option
from retrycheck.service.child_processes import reap_children

_PR_SET_CHILD_SUBREAPER = 36
_POLL_SECONDS = 0.02
_WATCHDOG_POLL_SECONDS = 0.1
_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
_STALLED_STATUSES = {psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP, psutil.STATUS_DISK_SLEEP}
# This signal also wakes a supervisor that was paused.
WATCHDOG_DEATH_SIGNAL = signal.SIGCONT


def fork_supervisor(parent_pid: int | None) -> int | None:
    """Return None in the supervisor. In the watchdog, wait for it and return its exit code.

    The supervisor gets SIGTERM when the watchdog does, or when its parent is not `parent_pid`.
    """
    set_process_option(_PR_SET_CHILD_SUBREAPER, 1)
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    supervisor_pid = os.fork()
    if supervisor_pid == 0:
        set_process_option(_PR_SET_CHILD_SUBREAPER, 1)
        set_parent_death_signal(WATCHDOG_DEATH_SIGNAL)
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
        return None
    # The signals stay blocked and pending. `sigtimedwait` returns garbage after a pause in 3.11.
    is_stopping = False
    while (result := os.waitpid(supervisor_pid, os.WNOHANG))[0] == 0:
        has_lost_parent = parent_pid not in (None, os.getppid())
        if not is_stopping and (has_lost_parent or signal.sigpending() & _STOP_SIGNALS):
            is_stopping = True
            os.kill(supervisor_pid, signal.SIGTERM)
        time.sleep(_WATCHDOG_POLL_SECONDS)
    kill_descendants()
    exit_code = os.waitstatus_to_exitcode(result[1])
    return exit_code if exit_code >= 0 else 128 - exit_code


def is_stalled(pid: int) -> bool:
    """Return whether the process or one of its descendants is paused, or waits for a disk."""
    return bool(_read_statuses(pid) & _STALLED_STATUSES)


def is_busy(pid: int) -> bool:
    """Return whether the process or one of its descendants runs, or waits for a core or a disk."""
    return bool(_read_statuses(pid) & {psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP})


def _read_statuses(pid: int) -> set[str]:
    with contextlib.suppress(psutil.NoSuchProcess):
        root = psutil.Process(pid)
        return {process.status() for process in (root, *root.children(recursive=True))}
    return set()


def find_postgres_process(title: str) -> psutil.Process | None:
    """Return the process of this node's PostgreSQL whose title starts with `title`."""
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            if re.match(rf"postgres: (?:\S+: )?{title}\b", " ".join(process.cmdline())):
                return process
    return None


def read_activity(process: psutil.Process | None) -> object:
    """Return a value that changes whenever `process` runs, or None while it waits for a disk."""
    with contextlib.suppress(psutil.NoSuchProcess):
        if process is not None and process.status() != psutil.STATUS_DISK_SLEEP:
            return process, process.num_ctx_switches(), process.cpu_times()
    return None


def kill_descendants(excluded_pid: int | None = None) -> None:
    root = psutil.Process()
    while descendants := [p for p in root.children(recursive=True) if p.pid != excluded_pid]:
        kill_processes(descendants)
        reap_children()


def kill_processes(processes: Iterable[psutil.Process]) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    time.sleep(_POLL_SECONDS)
