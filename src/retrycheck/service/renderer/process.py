"""The renderer process. Its argument is the descriptor of a socket to its server."""

import asyncio
import gc
import itertools
import os
import signal
import socket
import sys
from collections.abc import Sequence

import msgspec

from retrycheck.orphans import set_parent_death_signal
from retrycheck.report.reading import prepare_decoders
from retrycheck.service.logs import configure_logging
from retrycheck.service.planner.channel import Channel, open_channel
from retrycheck.service.renderer.comparisons import render_call
from retrycheck.service.renderer.judgements import judge_run
from retrycheck.service.renderer.messages import (
    GetChunks,
    JudgeRun,
    ListChunks,
    PreloadReport,
    RendererRequest,
    Rendering,
    SummarizeReport,
)
from retrycheck.service.renderer.reports import outline_page
from retrycheck.service.renderer.summaries import summarize_pages
from retrycheck.service.report_cache import Chunk, ReportCache

# The outlines are many long-lived objects, which frequent collections would only rescan.
_CALLS_PER_FULL_COLLECTION = 200
# A call passes through several iterations of the event loop, and `sleep(0)` allows only one.
_PAUSE_SECONDS = 0.001
_REQUEST_DECODER = msgspec.msgpack.Decoder(RendererRequest)


class _ServerChunks:
    """The server's pages of the calls in progress."""

    def __init__(self, channel: Channel) -> None:
        self._channel = channel

    async def read_listings(self, page_digests: Sequence[bytes]) -> dict[bytes, list[bytes]]:
        return await self._channel.call(ListChunks(list(page_digests)), dict[bytes, list[bytes]])

    async def read_chunks(self, digests: set[bytes]) -> list[Chunk]:
        return await self._channel.call(GetChunks(digests), list[Chunk])


async def _serve_server(server_socket: socket.socket) -> None:
    channel = await open_channel(server_socket)
    reports = ReportCache(_ServerChunks(channel))
    call_numbers = itertools.count(1)

    async def handle_request(request: RendererRequest) -> Rendering | None:
        """Collect the garbage of a call after its reply, which saves a fifth of its time."""
        try:
            return await answer_request(request)
        finally:
            generation = 1 if next(call_numbers) % _CALLS_PER_FULL_COLLECTION else 2
            asyncio.get_running_loop().call_later(_PAUSE_SECONDS, gc.collect, generation)

    async def answer_request(request: RendererRequest) -> Rendering | None:
        pages = await reports.read_pages(request.page_digests)
        if isinstance(request, PreloadReport):
            for page in pages:
                outline_page(page)
                await asyncio.sleep(_PAUSE_SECONDS)
            return None
        if isinstance(request, SummarizeReport):
            return summarize_pages(pages)
        base_pages = await reports.read_pages(request.base_page_digests)
        if isinstance(request, JudgeRun):
            return judge_run(request, pages, base_pages)
        return render_call(request, pages, base_pages)

    await channel.serve_calls(_REQUEST_DECODER, handle_request, lambda _: None)
    os._exit(0)


if __name__ == "__main__":
    # A signal to the whole process group must leave the server time to answer its requests.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    set_parent_death_signal()
    configure_logging("renderer")
    gc.disable()
    prepare_decoders()
    asyncio.run(_serve_server(socket.socket(fileno=int(sys.argv[1]))))
