"""The renderers of one server. Each starts when it is first needed, and again after a failure."""

import asyncio
import contextlib
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable, Iterator, Sequence
from http import HTTPStatus

import msgspec
from cachetools import LRUCache, TTLCache

from retrycheck.service.errors import RequestError
from retrycheck.service.planner.channel import CallError, Channel, open_channel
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
_MAX_QUEUED_COUNT = 512
# A client asks again for a comparison that outlasted its request, and gets the same one.
_RESULT_SECONDS = 30.0
# A renderer loads fewer compressed bytes than this in a few milliseconds.
_MIN_PRELOADED_BYTES = 2**18
_PRELOADED_PAGE_COUNT = 4096
_PRELOADED_RUN_COUNT = 64
_REQUEST_DECODER = msgspec.msgpack.Decoder(ServerRequest)


class _Renderer:
    def __init__(self, tasks: TaskSet) -> None:
        self.is_rendering = False
        self._tasks = tasks
        self._channel: Channel | None = None
        self._start_lock = asyncio.Lock()
        self._offered_pages: list[Sequence[Page]] = []

    async def send_call(self, request: RendererRequest, pages: Sequence[Page]) -> Rendering | None:
        """Raise `CallError` or `TimeoutError`. The process reads from `pages` what it lacks."""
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
        try:
            yield
        finally:
            self._offered_pages.remove(pages)

    async def _start_process(self) -> Channel:
        server_socket, child_socket = socket.socketpair()
        with child_socket:
            channel, descriptor = await open_channel(server_socket), child_socket.fileno()
            command = [sys.executable, "-P", "-m", _PROCESS_MODULE, str(descriptor)]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[descriptor])
        self._tasks.start_task(self._serve_process(channel, process))
        return channel

    async def _serve_process(self, channel: Channel, process: subprocess.Popen[bytes]) -> None:
        try:
            await channel.serve_calls(_REQUEST_DECODER, self._handle_request, lambda _: None)
        finally:
            self._channel = None
            process.kill()
            await asyncio.to_thread(process.wait)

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
            try:
                rendering = await renderer.send_call(call, pages)
            finally:
                renderer.is_rendering = False
        assert rendering is not None
        return rendering
