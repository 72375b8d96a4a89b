"""Keeps the pages of recent reports in memory, compressed and indexed by service."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol
from weakref import WeakValueDictionary

import zstandard
from cachetools import LRUCache

from retrycheck.client.compression import decompress_frames
from retrycheck.report.chunks import ChunkIndex, index_chunk
from retrycheck.service.storage.blobs import read_frames, trim_frame
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.reports import read_chunk_digests

# The cache has at least this size, and grows to hold this many of the largest report.
_CACHE_BYTES = 128 * 2**20
_CACHED_REPORT_COUNT = 3
# The memory of a `Chunk` and its index, beside the frame.
_CHUNK_OVERHEAD_BYTES = 2**10
_CONCURRENT_LOAD_COUNT = 64
# Larger loads take turns, because after a restart every request would load the same base.
_SMALL_LOAD_PAGE_COUNT = 12
# Frames up to this size are indexed in less time than the hand-over to a thread takes.
_THREAD_THRESHOLD_BYTES = 2**15
_UNMERGED_DOWNLOAD_COUNT = 2
# Merging this much holds the event loop for about 20 ms.
_MAX_MERGED_BYTES = 2**19


@dataclass(frozen=True, eq=False)
class Chunk:
    digest: bytes
    frame: bytes
    index: ChunkIndex


class Page:
    """The sets of services are the unions of those in the indexes of `chunks`."""

    def __init__(self, digest: bytes, chunks: list[Chunk]) -> None:
        self.digest = digest
        self.chunks = chunks
        self.byte_count = sum(len(chunk.frame) for chunk in chunks)
        self.services = collect_services(chunks)
        self.unproven_services = set[str]().union(*(c.index.unproven_services for c in chunks))
        self.mandatory_chunks = [chunk for chunk in chunks if not chunk.index.is_optional]
        self.has_header_chunks = bool(self.mandatory_chunks) or any(
            c.index.entry_names for c in chunks
        )
        self._download_count = 0
        self._merged_frame: bytes | None = None

    @property
    def is_due_for_merging(self) -> bool:
        is_shared = self._download_count >= _UNMERGED_DOWNLOAD_COUNT
        return is_shared and self._merged_frame is None and self.byte_count <= _MAX_MERGED_BYTES

    def remove_rollout(self) -> "Page":
        """Return the page as the report has it, which depends on no base."""
        chunks = [chunk for chunk in self.mandatory_chunks if chunk.index.role == "rollout"]
        return Page(self.digest, [c for c in self.chunks if c not in chunks]) if chunks else self

    def join_frames(self) -> bytes:
        """Return frames with the content of the page.

        A page that several reports share becomes one frame, which a client decompresses twice as
        fast. Most pages of an edit are downloaded once, and would not repay that.
        """
        if self.is_due_for_merging:
            decompress = zstandard.ZstdDecompressor().decompress
            content = b"".join([decompress(chunk.frame) for chunk in self.chunks])
            compressor = zstandard.ZstdCompressor(write_checksum=True)
            self._merged_frame = trim_frame(compressor.compress(content))
        self._download_count += 1
        return self._merged_frame or b"".join([chunk.frame for chunk in self.chunks])


class ChunkSource(Protocol):
    async def read_listings(self, page_digests: Sequence[bytes]) -> Mapping[bytes, Sequence[bytes]]:
        """Return the digests of the chunks of each page."""

    async def read_chunks(self, digests: set[bytes]) -> list[Chunk]: ...


class StoredChunks:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def read_listings(self, page_digests: Sequence[bytes]) -> Mapping[bytes, Sequence[bytes]]:
        return await read_chunk_digests(self._database, page_digests)

    async def read_chunks(self, digests: set[bytes]) -> list[Chunk]:
        frames = await read_frames(self._database, digests)
        if sum(map(len, frames.values())) < _THREAD_THRESHOLD_BYTES:
            return _index_frames(frames)
        return await asyncio.to_thread(_index_frames, frames)


class ReportCache:
    """Content is addressed by digest, so it needs no confirmed read once its run had one."""

    def __init__(self, source: ChunkSource) -> None:
        self._source = source
        self._pages = LRUCache[bytes, Page](_CACHE_BYTES, _get_page_memory)
        # The page of an edit shares all but the edited chunks with a page of its base.
        self._chunks = WeakValueDictionary[bytes, Chunk]()
        self._load_slots = asyncio.Semaphore(_CONCURRENT_LOAD_COUNT)
        self._large_load_lock = asyncio.Lock()

    async def read_pages(self, digests: Sequence[bytes]) -> list[Page]:
        missing_count = sum(digest not in self._pages for digest in digests)
        if not missing_count:
            return [self._pages[digest] for digest in digests]
        is_large = missing_count > _SMALL_LOAD_PAGE_COUNT
        async with self._large_load_lock if is_large else self._load_slots:
            pages = {digest: self._pages[digest] for digest in digests if digest in self._pages}
            if missing_digests := list(set(digests) - pages.keys()):
                pages |= await self._load_pages(missing_digests)
                self._keep_pages(pages)
        return [pages[digest] for digest in digests]

    async def _load_pages(self, digests: Sequence[bytes]) -> dict[bytes, Page]:
        listings = await self._source.read_listings(digests)
        chunks = await self._load_chunks({chunk for page in listings.values() for chunk in page})
        return {key: Page(key, [chunks[c] for c in listing]) for key, listing in listings.items()}

    def _keep_pages(self, pages: Mapping[bytes, Page]) -> None:
        """A report that does not fit would evict each of its pages just before the next use."""
        byte_count = _CACHED_REPORT_COUNT * sum(map(_get_page_memory, pages.values()))
        if byte_count > self._pages.maxsize:
            earlier_pages, self._pages = (
                self._pages,
                LRUCache(byte_count * 5 // 4, _get_page_memory),
            )
            self._pages.update(earlier_pages)
        self._pages.update(pages)

    async def _load_chunks(self, digests: set[bytes]) -> dict[bytes, Chunk]:
        chunks = {chunk.digest: chunk for chunk in map(self._chunks.get, digests) if chunk}
        loaded = {c.digest: c for c in await self._source.read_chunks(digests - chunks.keys())}
        self._chunks.update(loaded)
        return chunks | loaded


async def collect_frames(pages: Iterable[Page]) -> list[bytes]:
    frames = []
    for page in pages:
        is_merging = page.is_due_for_merging
        frames.append(page.join_frames())
        if is_merging:
            await asyncio.sleep(0)
    return frames


def collect_services(chunks: Iterable[Chunk]) -> set[str]:
    return set[str]().union(*(chunk.index.services for chunk in chunks))


def _get_page_memory(page: Page) -> int:
    """A merged frame is smaller than those of the chunks."""
    return 2 * page.byte_count + _CHUNK_OVERHEAD_BYTES * len(page.chunks)


def _index_frames(frames: Mapping[bytes, bytes]) -> list[Chunk]:
    decompress = zstandard.ZstdDecompressor().decompress
    return [Chunk(key, frame, index_chunk(decompress(frame))) for key, frame in frames.items()]


def decompress_report(pages: Sequence[Page]) -> bytes:
    return decompress_frames(b"".join(map(Page.join_frames, pages)))
