"""A node process that is restarted when it exits."""

import contextlib
import os
import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import psutil

from retrycheck.cluster.processes import SupervisedProcess
from retrycheck.service.local_cluster.directory import NodeDescription, Role

_LOG_TAIL_LINE_COUNT = 10


@dataclass(frozen=True)
class NodeCommand:
    """`arguments` follow `retrycheck`. If set, `pid_file` lists the processes that it forks."""

    role: Role
    name: str
    arguments: Sequence[str]
    environment: Mapping[str, str] = field(default_factory=dict)
    url: str | None = None
    pid_file: Path | None = None


class Node(SupervisedProcess):
    def __init__(self, command: NodeCommand, log_directory: Path) -> None:
        super().__init__(command.name, self._spawn_process)
        self.command = command
        self.log_path = log_directory / f"{command.name}.log"
        self.log_path.touch()
        self.keep_running()

    def describe_processes(self) -> list[NodeDescription]:
        role, pid_file = self.command.role, self.command.pid_file
        if self.pid is None:
            return []
        if pid_file is None:
            return [NodeDescription(role, self.pid, self.command.url)]
        if not pid_file.exists():
            return []
        pids = msgspec.json.decode(pid_file.read_bytes(), type=list[int])
        return [NodeDescription(role, pid) for pid in pids]

    def is_listening(self) -> bool:
        """Return whether this process listens on the port of `command.url`."""
        port = urlsplit(self.command.url or "").port
        with contextlib.suppress(psutil.NoSuchProcess):
            connections = psutil.Process(self.pid).net_connections("tcp4") if self.pid else []
            return any(c.status == psutil.CONN_LISTEN and c.laddr.port == port for c in connections)
        return False

    def describe_log(self) -> str:
        lines = self.log_path.read_text(errors="replace").splitlines()
        return "\n".join([f"{self.log_path} ends with:", *lines[-_LOG_TAIL_LINE_COUNT:]])

    def _spawn_process(self) -> int:
        if self.command.pid_file is not None:
            self.command.pid_file.unlink(missing_ok=True)
        log_flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
        return os.posix_spawn(
            sys.executable,
            [sys.executable, "-P", "-m", "retrycheck", *self.command.arguments],
            {**os.environ, **self.command.environment},
            file_actions=[
                (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
                (os.POSIX_SPAWN_OPEN, 1, self.log_path, log_flags, 0o666),
                (os.POSIX_SPAWN_DUP2, 1, 2),
            ],
        )
