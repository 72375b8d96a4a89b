"""Frees the writers' lock of a SQLite file from a process that a signal has stopped.

Only its process can release that lock, and every server needs it.
"""

import contextlib
import logging
from pathlib import Path

import psutil

_LOGGER = logging.getLogger(__name__)


def release_stopped_writers(lock_path: Path) -> None:
    """A process has `lock_path` open only while it takes or holds the lock.

    A server is resumed. The operator of `admin` may have stopped it to prevent its commit, so it is
    killed, which rolls its transaction back as PostgreSQL would.
    """
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if process.status() != psutil.STATUS_STOPPED or str(lock_path) not in (
                file.path for file in process.open_files()
            ):
                continue
            # The name of a token or a project can be either word.
            command = next((w for w in process.cmdline() if w in ("server", "admin")), None)
            if command == "admin":
                _LOGGER.warning("killing admin process %d, which holds %s", process.pid, lock_path)
                process.kill()
            elif command == "server":
                _LOGGER.warning(
                    "resuming server process %d, which holds %s", process.pid, lock_path
                )
                for member in (*process.children(recursive=True), process):
                    with contextlib.suppress(psutil.NoSuchProcess):
                        member.resume()
