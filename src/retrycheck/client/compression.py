"""The compressed form of a report: one Zstandard frame for each chunk."""

import io
import sys
from collections.abc import Iterable, Iterator

from retrycheck.client.errors import ServiceError

# The package `zstandard` decompresses twice as fast, but would be most of the client's size.
if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

# A block of this size stays in the processor's cache, and the allocator reuses its pages.
_BLOCK_BYTES = 2**18


def iter_decompressed_blocks(frames: bytes) -> Iterator[bytes]:
    try:
        with zstd.ZstdFile(io.BytesIO(frames)) as reader:
            while block := reader.read(_BLOCK_BYTES):
                yield block
    except (zstd.ZstdError, EOFError) as error:
        raise ServiceError(f"the report is damaged: {error}") from error


def decompress_frames(frames: bytes) -> bytes:
    return join_blocks(iter_decompressed_blocks(frames))


def join_blocks(blocks: Iterable[bytes]) -> bytes:
    """Like `bytes.join`, but without holding all blocks beside their concatenation."""
    buffer = io.BytesIO()
    buffer.writelines(blocks)
    return buffer.getvalue()
