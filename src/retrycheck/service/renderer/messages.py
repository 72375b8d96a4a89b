"""The calls between a server and one renderer. A report is the list of its pages' digests."""

import msgspec

from retrycheck.client.protocol import ComparisonRequest
from retrycheck.schema.pending import PendingNames
from retrycheck.schema.policy import RunPolicy


class RenderComparison(msgspec.Struct, tag=True):
    """Its reply is a `Rendering`, with a `ComparisonReply` in one Zstandard frame."""

    request: ComparisonRequest
    page_digests: list[bytes]
    base_page_digests: list[bytes]
    pending_components: dict[str, PendingNames | None]
    lacks_base_model: bool
    policy: RunPolicy | None = None


class RenderPage(msgspec.Struct, tag=True):
    """Its reply is a `Rendering`, with the web report as HTML or as gzip."""

    page_digests: list[bytes]
    base_page_digests: list[bytes]
    notices: tuple[str, ...]
    pending_components: dict[str, PendingNames | None]
    is_compressed: bool
    policy: RunPolicy | None = None
    allow_weakened: bool = False
    lacks_base_model: bool = False
    has_invalid_base: bool = False


class JudgeRun(msgspec.Struct, tag=True):
    """Its reply is a `Rendering`, with the JSON of a `Judgement`."""

    page_digests: list[bytes]
    base_page_digests: list[bytes]
    pending_components: dict[str, PendingNames | None]
    policy: RunPolicy | None


class SummarizeReport(msgspec.Struct, tag=True):
    """Its reply is a `Rendering`, with the JSON of a `HeadSummary`."""

    page_digests: list[bytes]


class PreloadReport(msgspec.Struct, tag=True):
    page_digests: list[bytes]


class Rendering(msgspec.Struct):
    """`error` is set if the reports cannot be compared."""

    content: bytes = b""
    error: str | None = None


class ListChunks(msgspec.Struct, tag=True):
    """Its reply maps each page to the digests of its chunks."""

    page_digests: list[bytes]


class GetChunks(msgspec.Struct, tag=True):
    """Its reply is a list of `Chunk`."""

    digests: set[bytes]


# Equal calls of these types share one result.
SharedCall = RenderComparison | JudgeRun | SummarizeReport
RendererRequest = SharedCall | RenderPage | PreloadReport
ServerRequest = ListChunks | GetChunks
