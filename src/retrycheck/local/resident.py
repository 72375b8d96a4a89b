"""The resident process: a fork of `check` that keeps its plans and its workers for the next one.

It ends at anything unusual. The command then checks the model itself, and starts another.
"""

import asyncio
import contextlib
import gc
import marshal
import os
import signal
import socket
import time
from pathlib import Path
from typing import Any

import msgspec
import psutil

from retrycheck.checker.version import get_checker_version
from retrycheck.client.protocol import RunProgress
from retrycheck.cluster.local import LocalExecutor, open_local_executor
from retrycheck.local.cache import create_cache_directory
from retrycheck.local.resident_client import LENGTH_BYTES, ResidentSlot, encode_message
from retrycheck.local.runs import RESULTS_NAME, ExecutionSettings, Memos, Runner
from retrycheck.local.signals import run_until_signal
from retrycheck.model.errors import InvalidModelError
from retrycheck.pipeline.interfaces import ResultCache
from retrycheck.report.excerpts import open_excerpts
from retrycheck.report.formats.dispatch import render_output
from retrycheck.report.formats.terminal import Terminal
from retrycheck.report.reading import InvalidReportError, LazyReport, attribute_errors_to_base
from retrycheck.report.settings import ViewSettings
from retrycheck.report.view import create_lazy_view
from retrycheck.schema.options import RunOptions
from retrycheck.service.storage.results import open_local_cache

_POLL_SECONDS = 2.0
_WORKER_POLL_SECONDS = 0.02
_WORKER_TIMEOUT_SECONDS = 60.0
_STALL_SECONDS = 60.0
_READ_BUFFER_BYTES = 2**24
_MIN_FREE_MEMORY_FRACTION = 0.15
# The memos of a process are bounded, but those of other models and options add up.
_MAX_MEMORY_GROWTH_FACTOR = 3


def start_resident_process(slot: ResidentSlot, memos: Memos) -> None:
    """Call this last: the process must have no thread, and its fork never returns."""
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as listener:
        Path(slot.address).unlink(missing_ok=True)
        listener.bind(slot.address)
        listener.listen()
        if os.fork() == 0:
            try:
                _detach_process(listener.fileno())
                memos.pipeline.forget_executions()
                gc.freeze()
                run_until_signal(_serve_commands(listener, slot, memos), lambda: _STALL_SECONDS)
            finally:
                os._exit(0)


def _detach_process(kept_descriptor: int) -> None:
    """Whoever reads the output of the command waits for every copy of its pipe."""
    os.setsid()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    # The objects of the parent still own these numbers, so no new file may get one.
    for descriptor in map(int, os.listdir("/dev/fd")):
        if descriptor != kept_descriptor:
            os.dup2(null_descriptor, descriptor)


async def _serve_commands(listener: socket.socket, slot: ResidentSlot, memos: Memos) -> None:
    results_path, process = create_cache_directory() / RESULTS_NAME, psutil.Process()
    max_memory_bytes = _MAX_MEMORY_GROWTH_FACTOR * process.memory_info().rss
    async with (
        open_local_cache(results_path) as cache,
        open_local_executor(slot.job_count) as executor,
    ):
        file_ids = [_get_file_id(path) for path in (results_path, slot.address)]
        workers = await executor.get_pool()
        async with asyncio.timeout(_WORKER_TIMEOUT_SECONDS):
            while not workers.count_workers():
                await asyncio.sleep(_WORKER_POLL_SECONDS)

        def is_usable() -> bool:
            memory = psutil.virtual_memory()
            return (
                file_ids == [_get_file_id(path) for path in (results_path, slot.address)]
                and workers.count_workers() > 0
                and memory.available > _MIN_FREE_MEMORY_FRACTION * memory.total
                and process.memory_info().rss < max_memory_bytes
            )

        listener.setblocking(False)
        loop, end_time = asyncio.get_running_loop(), time.monotonic() + slot.idle_seconds
        while is_usable() and time.monotonic() < end_time:
            accepting = asyncio.ensure_future(loop.sock_accept(listener))
            while not (await asyncio.wait([accepting], timeout=_POLL_SECONDS))[0]:
                if not is_usable() or time.monotonic() >= end_time:
                    return
            reader, writer = await asyncio.open_unix_connection(
                sock=accepting.result()[0], limit=_READ_BUFFER_BYTES
            )
            has_identity = await _receive_message(reader) == slot.identity
            is_current = get_checker_version.__wrapped__() == get_checker_version()
            if not (has_identity and is_current and is_usable()):
                return
            await _Command(memos, cache, executor, writer).answer(reader)
            end_time = time.monotonic() + slot.idle_seconds


class _Command:
    def __init__(
        self,
        memos: Memos,
        cache: ResultCache,
        executor: LocalExecutor,
        writer: asyncio.StreamWriter,
    ) -> None:
        self._memos, self._cache, self._executor, self._writer = memos, cache, executor, writer

    async def answer(self, reader: asyncio.StreamReader) -> None:
        """Raise `CancelledError` if the command ends first."""
        self._send_message("ready", None)
        checking = asyncio.create_task(self._check_models(**await _receive_message(reader)))
        closing = asyncio.create_task(reader.read())
        closing.add_done_callback(lambda _: checking.cancel())
        try:
            self._send_message("output", await checking)
        except InvalidModelError as error:
            self._send_message("invalid_model", str(error))
        except InvalidReportError as error:
            self._send_message("invalid_report", str(error))
        await closing
        self._writer.close()

    def _send_message(self, kind: str, content: object) -> None:
        self._writer.write(encode_message((kind, content)))

    def _send_progress(self, progress: RunProgress) -> None:
        self._send_message("progress", msgspec.to_builtins(progress))

    async def _check_models(
        self,
        models: list[dict[str, bytes]],
        base_json: bytes | None,
        options: dict[str, Any],
        deadline_seconds: float | None,
        output: dict[str, Any] | None,
    ) -> tuple[object, ...]:
        """Return the members of an `Output`. Without `output`, only validate the models."""
        start_time = time.monotonic()
        loaded = list(map(self._memos.loader.load, models))
        if output is None:
            return ()
        settings = ExecutionSettings(None, deadline_seconds, self._send_progress)
        runner = Runner(
            self._memos.pipeline,
            RunOptions(**options),
            self._cache,
            self._executor,
            settings,
            start_time,
        )
        rendered = await runner.check_models(loaded)
        if base_json is None:
            report, base = (*open_excerpts(rendered), None)[:2]
        else:
            report = LazyReport(rendered[0].join_chunks())
            with attribute_errors_to_base():
                base = LazyReport(base_json)
        assert report is not None
        view = create_lazy_view(report, base, ViewSettings(**output["settings"]))
        terminal = Terminal(*output["terminal"])
        blocks, *members = render_output(view, output["format"], terminal, output["is_verbose"])
        return list(blocks), *members


async def _receive_message(reader: asyncio.StreamReader) -> Any:
    length = int.from_bytes(await reader.readexactly(LENGTH_BYTES))
    return marshal.loads(await reader.readexactly(length))


def _get_file_id(path: str | Path) -> int | None:
    with contextlib.suppress(FileNotFoundError):
        return os.stat(path).st_ino
    return None
