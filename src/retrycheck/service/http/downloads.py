"""Streams JSON whose content is stored as Zstandard frames."""

import asyncio
import contextlib
from collections.abc import Awaitable, Mapping, Sequence

import msgspec
import zstandard
from aiohttp import hdrs, web

from retrycheck.batching import iter_sized_batches
from retrycheck.client.compression import decompress_frames
from retrycheck.service.storage.blobs import read_frames
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.manifests import StoredFile

# Each write is a system call, and the event loop serves other requests between two writes.
_WRITE_BYTES = 2**18
_MAX_UNCOMPRESSED_BYTES = 2**15
# A client that stops reading must not hold its share of the server's memory for ever.
_WRITE_TIMEOUT_SECONDS = 120.0


async def send_frames(
    request: web.Request, frames: Sequence[bytes], headers: Mapping[str, str]
) -> web.StreamResponse:
    """Each item of `frames` holds whole frames."""
    is_compressed = accepts_encoding(request, "zstd")
    response = web.StreamResponse(
        headers={hdrs.CONTENT_TYPE: "application/json", hdrs.VARY: hdrs.ACCEPT_ENCODING, **headers}
    )
    if is_compressed:
        response.headers[hdrs.CONTENT_ENCODING] = "zstd"
        response.content_length = sum(map(len, frames))
    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        for block in map(b"".join, iter_sized_batches(frames, len, _WRITE_BYTES)):
            content = block if is_compressed else await asyncio.to_thread(decompress_frames, block)
            await _wait_for_write(request, response.write(content))
            await asyncio.sleep(0)
        await _wait_for_write(request, response.write_eof())
    return response


async def send_frame(request: web.Request, frame: bytes) -> web.StreamResponse:
    """A client needs longer to import a decompressor than to receive a small reply."""
    if zstandard.frame_content_size(frame) > _MAX_UNCOMPRESSED_BYTES:
        return await send_frames(request, [frame], headers={})
    return web.Response(body=zstandard.decompress(frame), content_type="application/json")


async def send_files(
    request: web.Request, database: Database, files: Mapping[str, StoredFile]
) -> web.StreamResponse:
    """Send a `RunFiles`, of which only one batch at a time is decompressed."""
    frames = await read_frames(database, {file.digest for file in files.values()})

    def encode_members(names: list[str]) -> bytes:
        contents = {name: decompress_frames(frames[files[name].digest]) for name in names}
        return msgspec.json.encode(contents)[1:-1]

    response = web.StreamResponse(headers={hdrs.CONTENT_TYPE: "application/json"})
    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        separator = b'{"files":{'
        for names in iter_sized_batches(files, lambda name: files[name].size, _WRITE_BYTES):
            members = await asyncio.to_thread(encode_members, names)
            await _wait_for_write(request, response.write(separator + members))
            separator = b","
        await _wait_for_write(request, response.write_eof(b"}}\n"))
    return response


async def _wait_for_write(request: web.Request, write: Awaitable[None]) -> None:
    try:
        async with asyncio.timeout(_WRITE_TIMEOUT_SECONDS):
            await write
    except TimeoutError:
        if request.transport is not None:
            request.transport.abort()
        message = f"the client did not read a block within {_WRITE_TIMEOUT_SECONDS:g} s"
        raise ConnectionResetError(message) from None


def accepts_encoding(request: web.Request, coding: str) -> bool:
    codings = request.headers.get(hdrs.ACCEPT_ENCODING, "").lower().split(",")
    return coding in map(str.strip, codings)
