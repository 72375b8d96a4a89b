"""The calls between a server and one renderer. A report is the list of its pages' digests."""

import msgspec

from retrycheck.client.protocol import ComparisonRequest
from retrycheck.schema.pending import PendingNames


class RenderComparison(msgspec.Struct, tag=True):
    """Its reply is a `Rendering`. `request.base` is the run of `base_page_digests`."""

    request: ComparisonRequest
    page_digests: list[bytes]
    base_page_digests: list[bytes]
    pending_components: dict[str, PendingNames | None]
    lacks_base_model: bool


class PreloadReport(msgspec.Struct, tag=True):
    page_digests: list[bytes]


class Rendering(msgspec.Struct):
    """`frame` is a compressed `ComparisonReply`, unless the reports cannot be compared."""

    frame: bytes = b""
    error: str | None = None


class ListChunks(msgspec.Struct, tag=True):
    """Its reply maps each page to the digests of its chunks."""

    page_digests: list[bytes]


class GetChunks(msgspec.Struct, tag=True):
    """Its reply is a list of `Chunk`."""

    digests: set[bytes]


RendererRequest = RenderComparison | PreloadReport
ServerRequest = ListChunks | GetChunks
