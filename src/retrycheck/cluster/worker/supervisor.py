"""Forks the worker processes of one node, and restarts those that die."""

import asyncio
import contextlib
import dataclasses
import functools
import gc
import json
import logging
import os
import signal
import threading
import time
from pathlib import Path
from typing import NoReturn

import psutil

from retrycheck.cluster.processes import POLL_SECONDS, SupervisedProcess, stop_processes
from retrycheck.cluster.worker.process import run_worker
from retrycheck.cluster.worker.program import WorkerProgram, WorkerSettings
from retrycheck.cluster.worker.session import SERVER_LOGGER
from retrycheck.orphans import set_parent_death_signal

_KILL_DELAY_SECONDS = 2.0
_MEMORY_INTERVAL_SECONDS = 1.0
_MEMORY_MARGIN_BYTES = 2 * 2**30
_STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)
_LOGGER = logging.getLogger(__name__)


class Supervisor:
    """Process `index` uses the subdirectory `index` of `settings.data_directory`.

    `pid_file` holds the JSON list of the live process identifiers. The supervisor stops when its
    parent is no longer `parent_pid`, and the processes exit when the supervisor dies.
    """

    def __init__(
        self,
        settings: WorkerSettings,
        program: WorkerProgram,
        process_count: int,
        pid_file: Path | None = None,
        parent_pid: int | None = None,
    ) -> None:
        self._settings = settings
        self._program = program
        self._pid_file = pid_file
        self._parent_pid = parent_pid
        self._processes = [
            SupervisedProcess(f"worker process {i}", functools.partial(self._fork_process, i))
            for i in range(process_count)
        ]
        self._written_pids: list[int] | None = None
        self._is_stopping = False
        self._next_measurement_time = 0.0
        # Only the supervisor holds the write end, so its death makes the read end readable.
        self._lifetime_reader, self._lifetime_writer = os.pipe()

    def supervise_processes(self) -> None:
        """Return after SIGTERM or SIGINT, when the processes have drained."""
        for stop_signal in _STOP_SIGNALS:
            signal.signal(stop_signal, self._request_stop)
        # The collector would otherwise write to, and so copy, every inherited page of objects.
        gc.freeze()
        while not self._is_stopping and self._parent_pid in (None, os.getppid()):
            for process in self._processes:
                if not self._is_stopping:
                    process.keep_running()
            self._write_pid_file()
            self._enforce_memory_limit()
            time.sleep(POLL_SECONDS)
        drain_seconds = self._settings.drain_seconds + _KILL_DELAY_SECONDS
        stop_processes(self._processes, drain_seconds if self._is_stopping else 0)
        self._write_pid_file()

    def _enforce_memory_limit(self) -> None:
        """Only the kernel counts its memory. The solver, the rules and the interpreter do not."""
        if time.monotonic() < self._next_measurement_time:
            return
        self._next_measurement_time = time.monotonic() + _MEMORY_INTERVAL_SECONDS
        limit_bytes = self._settings.memory_bytes + _MEMORY_MARGIN_BYTES
        for pid in filter(None, (process.pid for process in self._processes)):
            with contextlib.suppress(psutil.NoSuchProcess):
                usage = psutil.Process(pid).memory_info()
                if (byte_count := usage.rss - getattr(usage, "shared", 0)) > limit_bytes:
                    message = "worker %d uses %d bytes, over its limit of %d"
                    _LOGGER.error(message, pid, byte_count, limit_bytes)
                    os.kill(pid, signal.SIGKILL)

    def _request_stop(self, *_: object) -> None:
        self._is_stopping = True

    def _fork_process(self, index: int) -> int:
        # The child must not run the supervisor's signal handler before it has replaced it.
        signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
        try:
            return os.fork() or self._run_process(index)
        finally:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)

    def _run_process(self, index: int) -> NoReturn:
        try:
            os.close(self._lifetime_writer)
            set_parent_death_signal()
            threading.Thread(target=self._exit_with_supervisor, daemon=True).start()
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)
            SERVER_LOGGER.disabled = index > 0
            directory = self._settings.data_directory / str(index)
            settings = dataclasses.replace(self._settings, data_directory=directory)
            asyncio.new_event_loop().run_until_complete(run_worker(settings, self._program))
            os._exit(os.EX_OK)
        except BaseException:
            _LOGGER.exception("worker process %d failed", index)
        finally:
            os._exit(os.EX_SOFTWARE)

    def _exit_with_supervisor(self) -> None:
        os.read(self._lifetime_reader, 1)
        os._exit(os.EX_SOFTWARE)

    def _write_pid_file(self) -> None:
        pids = [process.pid for process in self._processes if process.pid is not None]
        if self._pid_file is None or pids == self._written_pids:
            return
        self._written_pids = pids
        temporary = self._pid_file.with_name(f"{self._pid_file.name}.new")
        try:
            temporary.write_text(json.dumps(pids))
            temporary.replace(self._pid_file)
        except OSError as error:
            _LOGGER.error("cannot write %s: %s", self._pid_file, error)
