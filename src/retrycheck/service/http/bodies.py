"""Reads and validates request bodies, and encodes JSON replies."""

import asyncio
from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import TypeVar

import msgspec
from aiohttp import hdrs, web

from retrycheck.client import limits
from retrycheck.client.manifest import build_manifest
from retrycheck.client.names import compute_hex_digest
from retrycheck.client.protocol import (
    ComparisonRequest,
    ExcerptRequest,
    Publication,
    RunRequest,
    Submission,
    Upload,
)
from retrycheck.files import MAX_FILE_BYTES
from retrycheck.service.errors import InvalidRequestError, RequestError, check_limit
from retrycheck.service.submissions import SentFiles

_BODY_TIMEOUT_SECONDS = 120.0
# A smaller body is parsed in less time than the hand-over to a thread takes.
_THREAD_THRESHOLD_BYTES = 2**17

_Body = TypeVar("_Body")


def get_body_size(request: web.Request) -> int:
    """Return the declared size of the body, or refuse it before any of it is read."""
    if request.body_exists and request.content_length is None:
        message = "a request with a body needs the header Content-Length"
        raise RequestError(HTTPStatus.LENGTH_REQUIRED, "length_required", message)
    if hdrs.CONTENT_ENCODING in request.headers:
        raise InvalidRequestError("a request must not have the header Content-Encoding")
    size = request.content_length or 0
    check_limit("the size of the request in bytes", size, limits.MAX_REQUEST_BYTES)
    return size


async def read_body(request: web.Request, parse: Callable[[bytes], _Body]) -> _Body:
    try:
        async with asyncio.timeout(_BODY_TIMEOUT_SECONDS):
            body = await request.read()
    except (TimeoutError, ConnectionError) as error:
        message = f"the body did not arrive within {_BODY_TIMEOUT_SECONDS:g} s"
        raise RequestError(HTTPStatus.REQUEST_TIMEOUT, "request_timeout", message, 1) from error
    if len(body) < _THREAD_THRESHOLD_BYTES:
        return parse(body)
    return await asyncio.to_thread(parse, body)


def parse_submission(body: bytes) -> tuple[Submission, SentFiles]:
    submission = _decode_json(body, Submission)
    return submission, _take_files(submission, may_be_empty=submission.is_partial)


def parse_publication(body: bytes) -> tuple[Publication, SentFiles]:
    publication = _decode_json(body, Publication)
    files = _take_files(publication, may_be_empty=publication.is_removal)
    if publication.is_removal and files.page_digests:
        raise InvalidRequestError("a publication with `is_removal` must have no files")
    return publication, files


def parse_upload(body: bytes) -> dict[bytes, bytes]:
    return _verify_blobs(_decode_json(body, Upload).blobs)


def parse_excerpt_request(body: bytes) -> ExcerptRequest:
    limit = limits.MAX_EXCERPT_REQUEST_BYTES
    check_limit("the size of an excerpt request in bytes", len(body), limit)
    return _decode_json(body, ExcerptRequest)


def parse_comparison_request(body: bytes) -> ComparisonRequest:
    limit = limits.MAX_COMPARISON_REQUEST_BYTES
    check_limit("the size of a comparison request in bytes", len(body), limit)
    return _decode_json(body, ComparisonRequest)


def create_json_response(value: object, status: HTTPStatus = HTTPStatus.OK) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(value), status=status, content_type="application/json"
    )


def _decode_json(body: bytes, body_type: type[_Body]) -> _Body:
    # The decoder holds the GIL, for seconds if `body` has millions of strings.
    if body.count(b'"') > 2 * limits.MAX_REQUEST_STRING_COUNT:
        text = body.replace(b"\\\\", b"")
        string_count = (text.count(b'"') - text.count(b'\\"')) // 2
        check_limit(
            "the number of strings in the request", string_count, limits.MAX_REQUEST_STRING_COUNT
        )
    try:
        return msgspec.json.decode(body, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidRequestError(f"invalid request body: {error}") from error


def _take_files(request: RunRequest, may_be_empty: bool) -> SentFiles:
    options_size = len(msgspec.json.encode(request.options))
    check_limit("the size of `options` in bytes", options_size, limits.MAX_OPTIONS_BYTES)
    is_ambiguous = request.files is not None and (request.manifest is not None or request.blobs)
    if is_ambiguous or not (request.files or request.manifest or may_be_empty):
        raise InvalidRequestError(
            "the request needs either `files`, or `manifest` and `blobs`, with at least one file"
        )
    page_digests, blobs = request.manifest or [], request.blobs
    if request.files:
        page_digests, blobs = build_manifest({n: t.encode() for n, t in request.files.items()})
    request.files = None
    return SentFiles([bytes.fromhex(digest) for digest in page_digests], _verify_blobs(blobs))


def _verify_blobs(blobs: Mapping[str, bytes]) -> dict[bytes, bytes]:
    for digest, content in blobs.items():
        check_limit("the size of a file in bytes", len(content), MAX_FILE_BYTES)
        if (actual_digest := compute_hex_digest(content)) != digest:
            raise InvalidRequestError(f"the content of blob {digest} has SHA-256 {actual_digest}")
    return {bytes.fromhex(digest): content for digest, content in blobs.items()}
