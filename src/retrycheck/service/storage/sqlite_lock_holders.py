"""Resumes a server that a signal has stopped while it writes to a SQLite file.

Only its process can release that lock, and every other server needs it.
"""

import contextlib
import logging
from pathlib import Path

import psutil

_LOGGER = logging.getLogger(__name__)


def resume_stopped_servers(lock_path: Path) -> None:
    """A process has `lock_path` open only while it takes or holds the lock.

    Any other command stays stopped, since its operator may intend to end it before its commit.
    """
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if (
                process.status() == psutil.STATUS_STOPPED
                and _is_server(process.cmdline())
                and str(lock_path) in (file.path for file in process.open_files())
            ):
                _LOGGER.warning(
                    "resuming server process %d, which holds %s", process.pid, lock_path
                )
                for member in (*process.children(recursive=True), process):
                    with contextlib.suppress(psutil.NoSuchProcess):
                        member.resume()


def _is_server(arguments: list[str]) -> bool:
    """Only `server` and `admin` write, and the name of a token or a project can be either."""
    return next((each for each in arguments if each in ("server", "admin")), None) == "server"
