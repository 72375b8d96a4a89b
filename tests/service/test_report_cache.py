"""The cache of report pages."""

import asyncio

from retrycheck.report.chunks import index_chunk
from retrycheck.service import report_cache
from retrycheck.service.report_cache import Chunk, ReportCache


class CountingSource:
    """Each page has one chunk, with the digest of the page."""

    def __init__(self):
        self.chunk_count = 0

    async def read_listings(self, page_digests):
        return {digest: [digest] for digest in page_digests}

    async def read_chunks(self, digests):
        self.chunk_count += len(digests)
        return [Chunk(digest, b"frame", index_chunk(b"\n}\n")) for digest in digests]


def test_base_larger_than_the_cache_is_read_once_for_all_its_edits(monkeypatch):
    monkeypatch.setattr(report_cache, "_CACHE_BYTES", 10_000)
    source, base = CountingSource(), [b"base %d" % index for index in range(100)]

    async def compare_edits():
        cache = ReportCache(source)
        for index in range(1000):
            await cache.read_pages(base)
            await cache.read_pages([b"edit %d" % index, *base[1:]])

    asyncio.run(compare_edits())
    assert source.chunk_count == len(base) + 1000
