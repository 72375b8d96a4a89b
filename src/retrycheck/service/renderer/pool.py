"""The renderers of one server. Each starts when it is first needed, and again after a failure."""

import asyncio
import contextlib
import logging
import socket
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from http import HTTPStatus

import msgspec
import psutil
from cachetools import LRUCache, TTLCache

from retrycheck.memory import get_memory_limit
from retrycheck.service.errors import RequestError
from retrycheck.service.planner.channel import CallError, Channel, DisconnectedError, open_channel
from retrycheck.service.process_monitor import WATCH_INTERVAL_SECONDS, ProcessMonitor
from retrycheck.service.renderer.messages import (
    ListChunks,
    PreloadReport,
    RendererRequest,
    Rendering,
    RenderPage,
    ServerRequest,
    SharedCall,
)
from retrycheck.service.report_cache import Page
from retrycheck.service.tasks import TaskSet

_PROCESS_MODULE = "retrycheck.service.renderer.process"
# Comparing two unrelated reports of the largest model takes less than this.
_HANG_TIMEOUT_SECONDS = 300.0
# A renderer whose call takes longer is replaced, so that no comparison holds those of other runs.
_POOLED_CALL_SECONDS = 15.0
_DETACHED_FACTOR = 2
_MIN_MEMORY_LIMIT_BYTES = 4 * 2**30
_MEMORY_FRACTION = 1 / 8
_MAX_QUEUED_COUNT = 512
# A client asks again for a comparison that outlasted its request, and gets the same one.
_RESULT_SECONDS = 30.0
# A renderer loads fewer compressed bytes than this in a few milliseconds.
_MIN_PRELOADED_BYTES = 2**18
_PRELOADED_PAGE_COUNT = 4096
_PRELOADED_RUN_COUNT = 64
_REQUEST_DECODER = msgspec.msgpack.Decoder(ServerRequest)
_LOGGER = logging.getLogger(__name__)


class _Renderer:
    def __init__(self, tasks: TaskSet) -> None:
        self.is_rendering = self._is_closed = False
        self._tasks = tasks
        self._channel: Channel | None = None
        self._call_start_times: list[float] = []
        self._start_lock = asyncio.Lock()
        self._offered_pages: list[Sequence[Page]] = []

    async def send_call(self, request: RendererRequest, pages: Sequence[Page]) -> Rendering | None:
        """Raise `CallError` or `TimeoutError`. The process reads from `pages` what it lacks.

        A call whose process ends is sent once more, since it need not be the cause.
        """
        with contextlib.suppress(DisconnectedError):
            return await self._send_call_once(request, pages)
        return await self._send_call_once(request, pages)

    def close(self) -> None:
        """End the process, and start no other."""
        self._is_closed = True
        if self._channel is not None:
            self._channel.close()

    async def _send_call_once(
        self, request: RendererRequest, pages: Sequence[Page]
    ) -> Rendering | None:
        if self._is_closed:
            raise DisconnectedError()
        async with self._start_lock:
            channel = self._channel = self._channel or await self._start_process()
        with self._offer_pages(pages):
            try:
                async with asyncio.timeout(_HANG_TIMEOUT_SECONDS):
                    return await channel.call(request, Rendering | None)
            except TimeoutError:
                channel.close()
                raise

    @contextlib.contextmanager
    def _offer_pages(self, pages: Sequence[Page]) -> Iterator[None]:
        self._offered_pages.append(pages)
        self._call_start_times.append(start_time := time.monotonic())
        try:
            yield
        finally:
            self._offered_pages.remove(pages)
            self._call_start_times.remove(start_time)

    async def _start_process(self) -> Channel:
        server_socket, child_socket = socket.socketpair()
        with child_socket:
            channel, descriptor = await open_channel(server_socket), child_socket.fileno()
            command = [sys.executable, "-P", "-m", _PROCESS_MODULE, str(descriptor)]
            process = psutil.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[descriptor])
        self._tasks.start_task(self._serve_process(channel, process))
        return channel

    async def _serve_process(self, channel: Channel, process: psutil.Popen) -> None:
        enforcement = asyncio.create_task(self._enforce_limits(process))
        try:
            await channel.serve_calls(_REQUEST_DECODER, self._handle_request, lambda _: None)
        finally:
            enforcement.cancel()
            self._channel = None
            _kill_process(process)
            await asyncio.to_thread(process.wait)

    async def _enforce_limits(self, process: psutil.Popen) -> None:
        monitor, fault = ProcessMonitor(process), None
        memory_bytes = max(_MIN_MEMORY_LIMIT_BYTES, int(_MEMORY_FRACTION * get_memory_limit()))
        while fault is None:
            await asyncio.sleep(WATCH_INTERVAL_SECONDS)
            now = time.monotonic()
            fault = monitor.find_fault(now - min(self._call_start_times, default=now), memory_bytes)
        _LOGGER.error("renderer %d %s", process.pid, fault)
        _kill_process(process)

    async def _handle_request(self, request: ServerRequest) -> object:
        pages = {page.digest: page for pages in self._offered_pages for page in pages}
        if isinstance(request, ListChunks):
            return {key: [c.digest for c in pages[key].chunks] for key in request.page_digests}
        chunks = (chunk for page in pages.values() for chunk in page.chunks)
        return list({c.digest: c for c in chunks if c.digest in request.digests}.values())


class RendererPool:
    def __init__(self, renderer_count: int) -> None:
        self._tasks = TaskSet()
        self._renderers = [_Renderer(self._tasks) for _ in range(renderer_count)]
        self._detached: dict[_Renderer, None] = {}
        self._free_slots = asyncio.Semaphore(renderer_count)
        # A page takes seconds, so most renderers stay free for gates.
        self._page_slots = asyncio.Semaphore(max(renderer_count // 4, 1))
        self._running: dict[bytes, asyncio.Future[Rendering]] = {}
        self._late_results: TTLCache[bytes, Rendering] = TTLCache(
            _MAX_QUEUED_COUNT, _RESULT_SECONDS
        )
        self._preloaded_pages = LRUCache[bytes, None](_PRELOADED_PAGE_COUNT)
        self._preloaded_run_ids = LRUCache[str, None](_PRELOADED_RUN_COUNT)
        self._is_preloading = False

    async def close(self) -> None:
        await self._tasks.close()

    async def render_comparison(
        self, call: SharedCall, pages: Sequence[Page], timeout_seconds: float
    ) -> Rendering | None:
        """Return `None` after the timeout. The work goes on, and an equal call gets its result."""
        key = msgspec.msgpack.encode(call, order="deterministic")
        if rendering := self._late_results.pop(key, None):
            return rendering
        if (future := self._running.get(key)) is None:
            if len(self._running) >= _MAX_QUEUED_COUNT:
                message = "this server has too many comparisons in progress"
                raise RequestError(HTTPStatus.SERVICE_UNAVAILABLE, "overloaded", message, 1)
            future = self._running[key] = asyncio.get_running_loop().create_future()
            self._tasks.start_task(self._run_call(key, call, pages))
        await asyncio.wait([future], timeout=timeout_seconds)
        if not future.done():
            return None
        self._late_results.pop(key, None)
        return future.result()

    async def render_page(self, call: RenderPage, pages: Sequence[Page]) -> Rendering:
        async with self._page_slots:
            return await self._render_on_free_renderer(call, pages)

    def preload_base(self, run_id: str, read_pages: Callable[[], Awaitable[list[Page]]]) -> None:
        """Load the base of a run while that executes."""

        async def preload() -> None:
            self.preload_report(await read_pages())

        if run_id not in self._preloaded_run_ids:
            self._preloaded_run_ids[run_id] = None
            self._tasks.start_task(preload())

    def preload_report(self, pages: Sequence[Page]) -> None:
        """Have every renderer load a likely base, before a burst of its edits arrives."""
        new_bytes = sum(p.byte_count for p in pages if p.digest not in self._preloaded_pages)
        if new_bytes >= _MIN_PRELOADED_BYTES and not self._is_preloading:
            self._is_preloading = True
            self._preloaded_pages.update((page.digest, None) for page in pages)
            self._tasks.start_task(self._preload_renderers(pages))

    async def _preload_renderers(self, pages: Sequence[Page]) -> None:
        request = PreloadReport([page.digest for page in pages])
        calls = (renderer.send_call(request, pages) for renderer in self._renderers)
        # A renderer that fails loads the pages with its next comparison.
        await asyncio.gather(*calls, return_exceptions=True)
        self._is_preloading = False

    async def _run_call(self, key: bytes, call: SharedCall, pages: Sequence[Page]) -> None:
        try:
            rendering = await self._render_on_free_renderer(call, pages)
        except (CallError, OSError) as error:
            self._running[key].set_exception(error)
        else:
            self._late_results[key] = rendering
            self._running[key].set_result(rendering)
        finally:
            del self._running[key]

    async def _render_on_free_renderer(
        self, call: SharedCall | RenderPage, pages: Sequence[Page]
    ) -> Rendering:
        async with self._free_slots:
            renderer = next(renderer for renderer in self._renderers if not renderer.is_rendering)
            renderer.is_rendering = True
            sending = asyncio.ensure_future(renderer.send_call(call, pages))
            try:
                await asyncio.wait([sending], timeout=_POOLED_CALL_SECONDS)
            except asyncio.CancelledError:
                sending.cancel()
                raise
            finally:
                renderer.is_rendering = False
            if not sending.done():
                self._detach_renderer(renderer, sending)
        rendering = await sending
        assert rendering is not None
        return rendering

    def _detach_renderer(
        self, renderer: _Renderer, sending: asyncio.Future[Rendering | None]
    ) -> None:
        """Replace `renderer`, which ends with its long call. The oldest such call gives way."""
        self._renderers[self._renderers.index(renderer)] = _Renderer(self._tasks)
        self._detached[renderer] = None
        if len(self._detached) > _DETACHED_FACTOR * len(self._renderers):
            self._stop_detached(next(iter(self._detached)))
        sending.add_done_callback(lambda _: self._stop_detached(renderer))

    def _stop_detached(self, renderer: _Renderer) -> None:
        self._detached.pop(renderer, None)
        renderer.close()


def _kill_process(process: psutil.Popen) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        process.kill()
