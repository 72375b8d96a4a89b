"""Hands the check of a large model to the resident process, which has the last one in memory.

This module imports nothing heavy: the imports of the checker alone take half a second.
"""

import contextlib
import fcntl
import marshal
import os
import socket
import stat
import sys
from collections.abc import Callable, Iterator, Mapping
from types import SimpleNamespace
from typing import Any

IDLE_VARIABLE = "RETRYCHECK_RESIDENT_SECONDS"
LENGTH_BYTES = 8

_DEFAULT_IDLE_SECONDS = 600
# A smaller model is checked from the snapshots on disk in about a second.
_MIN_MODEL_BYTES = 2**20
# The process answers once its workers have started.
_START_TIMEOUT_SECONDS = 20.0
_UNREAD_VARIABLES = (IDLE_VARIABLE, "RETRYCHECK_SERVER", "RETRYCHECK_TOKEN")
_READ_VARIABLES = ("RETRYCHECK_", "PYTHON", "NUMBA_", "XDG_CACHE_HOME", "HOME")


class ResidentSlot:
    """The exclusive use of this user's one resident process, and the right to start it.

    `identity` has the installation and the settings that the process must share with the command.
    """

    def __init__(self, directory: str, idle_seconds: int, job_count: int | None) -> None:
        self.address = os.path.join(directory, "socket")
        self.idle_seconds, self.job_count = idle_seconds, job_count
        variables = {
            name: os.path.abspath(value) if name.endswith("_DIR") else value
            for name, value in os.environ.items()
            if name.startswith(_READ_VARIABLES) and name not in _UNREAD_VARIABLES
        }
        version = os.stat(__file__).st_mtime_ns
        self.identity = (sys.executable, __file__, version, variables, job_count)

    def send_request(
        self, request: Mapping[str, object], report_progress: Callable[[Any], None] | None
    ) -> tuple[str, Any] | None:
        """Return the kind and the content of the reply, or `None` if no process gives one."""
        with contextlib.suppress(OSError, EOFError), socket.socket(socket.AF_UNIX) as stream:
            stream.settimeout(_START_TIMEOUT_SECONDS)
            stream.connect(self.address)
            with stream.makefile("rb") as file:
                stream.sendall(encode_message(self.identity))
                _receive_message(file)
                stream.settimeout(None)
                stream.sendall(encode_message(request))
                while (reply := _receive_message(file))[0] == "progress":
                    if report_progress is not None:
                        report_progress(SimpleNamespace(**reply[1]))
                return reply[0], reply[1]
        return None


@contextlib.contextmanager
def open_resident_slot(
    files: Mapping[str, bytes], job_count: int | None
) -> Iterator[ResidentSlot | None]:
    """Yield `None` if `files` need no such process, or if another command is using it."""
    default = "0" if os.environ.get("CI") else str(_DEFAULT_IDLE_SECONDS)
    text = os.environ.get(IDLE_VARIABLE) or default
    if not text.isdecimal():
        raise ValueError(f"{IDLE_VARIABLE} must be a whole number of seconds, but is {text!r}")
    with contextlib.ExitStack() as resources:
        slot = None
        if int(text) and sum(map(len, files.values())) >= _MIN_MODEL_BYTES:
            with contextlib.suppress(OSError):
                directory = _create_private_directory()
                lock = resources.enter_context(open(os.path.join(directory, "lock"), "wb"))
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                slot = ResidentSlot(directory, int(text), job_count)
        yield slot


def encode_message(message: Any) -> bytes:
    content = marshal.dumps(message)
    return len(content).to_bytes(LENGTH_BYTES) + content


def _receive_message(file: Any) -> Any:
    """Raise `EOFError` if the stream ends first."""
    return marshal.loads(file.read(int.from_bytes(file.read(LENGTH_BYTES))))


def _create_private_directory() -> str:
    """Only its owner can reach the socket, so its two ends trust each other."""
    root = os.environ.get("XDG_RUNTIME_DIR") or os.environ.get("TMPDIR") or "/tmp"
    directory = os.path.join(root, f"retrycheck-resident-{os.getuid()}")
    with contextlib.suppress(FileExistsError):
        os.mkdir(directory, 0o700)
    status = os.lstat(directory)
    if status.st_uid != os.getuid() or status.st_mode != stat.S_IFDIR | 0o700:
        raise PermissionError(f"{directory} is not a private directory")
    return directory
