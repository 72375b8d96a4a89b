"""The store, as a planner reaches it through its server."""

import asyncio
from collections.abc import Mapping, Sequence

import zstandard
from cachetools import LRUCache

from retrycheck.batching import iter_batches
from retrycheck.files import MAX_MODEL_BYTES
from retrycheck.pipeline.interfaces import CacheEntry
from retrycheck.report.build import RenderedReport
from retrycheck.service.planner.channel import Channel
from retrycheck.service.planner.messages import (
    FindMissingChunks,
    GetEntries,
    GetFrames,
    PutEntries,
)
from retrycheck.service.storage.blobs import compress_blobs, split_digests
from retrycheck.service.storage.leases import Outcome
from retrycheck.service.storage.manifests import decode_page
from retrycheck.service.storage.reports import build_pages
from retrycheck.service.storage.transactions import DamagedDataError

_CACHED_PAGE_BYTES = MAX_MODEL_BYTES * 2
# Keeps each reply far below the size limit of a frame.
_BATCH_SIZE = 1000
# Compressing this many chunks takes less time than asking whether they are stored.
_UNASKED_CHUNK_COUNT = 24

_Page = dict[str, bytes]


class RemoteCache:
    """A `ResultCache`."""

    def __init__(self, channel: Channel) -> None:
        self._channel = channel

    async def get_entries(self, keys: Sequence[bytes]) -> list[CacheEntry]:
        batches = iter_batches(list(set(keys)), _BATCH_SIZE)
        calls = (self._channel.call(GetEntries(batch), list[CacheEntry]) for batch in batches)
        return [entry for entries in await asyncio.gather(*calls) for entry in entries]

    async def put_entries(
        self, entries: Sequence[CacheEntry], should_replace: bool = False
    ) -> list[CacheEntry]:
        request = PutEntries(list(entries), should_replace)
        conflicts = await self._channel.call(request, dict[int, CacheEntry])
        return [conflicts.get(index, entry) for index, entry in enumerate(entries)]


class RemoteFiles:
    """Reads the files of manifests, and keeps recent pages and files in memory."""

    def __init__(self) -> None:
        self._files = LRUCache[bytes, bytes](MAX_MODEL_BYTES, len)
        self._pages = LRUCache[bytes, _Page](
            _CACHED_PAGE_BYTES, lambda page: sum(map(len, (*page, *page.values())))
        )

    async def read_files(
        self, channel: Channel, manifest: bytes, frames: Mapping[bytes, bytes]
    ) -> dict[str, bytes]:
        """`frames` are blobs that need not be fetched. Raises `DamagedDataError`."""
        digests = split_digests(manifest)
        pages = {digest: self._pages[digest] for digest in digests if digest in self._pages}
        contents = await _fetch_blobs(channel, set(digests) - pages.keys(), frames)
        listings = {digest: decode_page(content) for digest, content in contents.items()}
        file_digests = {digest for listing in listings.values() for _, digest in listing}
        files = {digest: self._files[digest] for digest in file_digests if digest in self._files}
        files |= await _fetch_blobs(channel, file_digests - files.keys(), frames)
        self._files.update(files)
        for digest, listing in listings.items():
            self._pages[digest] = pages[digest] = {name: files[file] for name, file in listing}
        return {name: content for digest in digests for name, content in pages[digest].items()}


async def _fetch_blobs(
    channel: Channel, digests: set[bytes], frames: Mapping[bytes, bytes]
) -> dict[bytes, bytes]:
    found = {digest: frames[digest] for digest in digests & frames.keys()}
    for batch in iter_batches(list(digests - frames.keys()), _BATCH_SIZE):
        fetched: dict[bytes, bytes] | None
        if (fetched := await channel.call(GetFrames(batch), dict[bytes, bytes] | None)) is None:
            raise DamagedDataError("a stored file of the model is damaged; submit the model again")
        found |= fetched
    decompress = zstandard.ZstdDecompressor().decompress
    return {digest: decompress(frame) for digest, frame in found.items()}


class RemoteReports:
    """Remembers report chunks that are durably stored. Those are pinned, so they stay stored."""

    def __init__(self) -> None:
        self._stored_digests: set[bytes] = set()

    async def build_outcome(
        self, channel: Channel, report: RenderedReport, damaged_digests: frozenset[bytes]
    ) -> Outcome:
        """Return an outcome that carries at least the chunks that the store lacks."""
        pages = build_pages([chunk.digest for chunk in report.chunks])
        contents = {chunk.digest: chunk.content for chunk in report.chunks}
        sent_digests = contents.keys() - self._stored_digests
        if len(sent_digests) > _UNASKED_CHUNK_COUNT:
            sent_digests = await channel.call(FindMissingChunks(pages), set[bytes])
            self._stored_digests = contents.keys() - sent_digests
        sent_digests |= damaged_digests & contents.keys()
        return Outcome(
            "finished",
            model_hash=report.model_hash,
            is_reusable=report.is_complete,
            report_date=report.date or None,
            pages=pages,
            chunks=compress_blobs((digest, contents[digest]) for digest in sent_digests),
        )
