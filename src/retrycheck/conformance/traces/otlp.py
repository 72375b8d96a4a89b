"""Read OTLP JSON: one export request on each line, or one in a whole file."""

import codecs
import gzip
import io
import itertools
import json
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import zstandard

from retrycheck.conformance.documents import format_path
from retrycheck.conformance.findings import InputError
from retrycheck.schema.locations import Location

_GZIP_MAGIC = b"\x1f\x8b"
_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
_LENGTH_BYTES = 4
_CHUNK_BYTES = 1 << 16
_OTHER_SIGNALS = {"resourceMetrics", "resourceLogs", "resourceProfiles"}


class _Message(msgspec.Struct, frozen=True, rename="camel", gc=False):
    pass


class _Attribute(_Message, frozen=True):
    key: str
    value: dict[str, Any] = {}


class _Status(_Message, frozen=True):
    code: int | str = 0


class Span(_Message, frozen=True):
    span_id: str
    trace_id: str
    start_time_unix_nano: int
    end_time_unix_nano: int = 0
    parent_span_id: str | None = None
    name: str = ""
    kind: int | str = 0
    attributes: list[_Attribute] = []
    status: _Status = _Status()


class _Scope(_Message, frozen=True):
    name: str = ""


class _ScopeSpans(_Message, frozen=True):
    scope: _Scope = _Scope()
    spans: list[Span] = []


class _Resource(_Message, frozen=True):
    attributes: list[_Attribute] = []


class _ResourceSpans(_Message, frozen=True):
    resource: _Resource = _Resource()
    scope_spans: list[_ScopeSpans] = []


class _Request(_Message, frozen=True):
    resource_spans: list[_ResourceSpans] | None = None


class Batch(NamedTuple):
    """The spans of one instrumentation scope on one line."""

    service_name: str
    scope_name: str
    location: Location
    spans: list[Span]


_DECODER = msgspec.json.Decoder(_Request, strict=False)


def iter_batches(path: Path) -> Iterator[Batch]:
    name = format_path(path)
    try:
        with path.open("rb") as file:
            for line_number, content in _iter_requests(file):
                location = Location(name, line_number, 1)
                for resource in _decode_request(content, location):
                    service = convert_attributes(resource.resource.attributes).get(
                        "service.name", ""
                    )
                    for scope in resource.scope_spans:
                        yield Batch(service, scope.scope.name, location, scope.spans)
    except (OSError, EOFError, zlib.error, zstandard.ZstdError, UnicodeError) as error:
        raise InputError(
            f"cannot read {name}: {getattr(error, 'strerror', '') or error}"
        ) from error


def convert_attributes(attributes: list[_Attribute]) -> dict[str, str]:
    return {
        item.key: text
        if type(text := item.value.get("stringValue")) is str
        else _format_value(item.value)
        for item in attributes
    }


def _format_value(value: object) -> str:
    """Return the text of an `AnyValue`, or of a part of one. An array is joined with commas."""
    if isinstance(value, dict | list):
        return ",".join(map(_format_value, value.values() if isinstance(value, dict) else value))
    return str(value).lower() if isinstance(value, bool) else str(value)


def _decode_request(content: bytes, location: Location) -> list[_ResourceSpans]:
    try:
        resources = _DECODER.decode(content).resource_spans
        if resources is None and not msgspec.json.decode(content).keys() <= _OTHER_SIGNALS:
            raise InputError("this is not OTLP JSON: expected the key `resourceSpans`", location)
    except (msgspec.DecodeError, RecursionError) as error:
        hint = "export with `format: json`, and stop the exporter before its file is read"
        raise InputError(f"this is not OTLP JSON: {error}; {hint}", location) from error
    return resources or []


def _iter_requests(file: io.BufferedReader) -> Iterator[tuple[int, bytes]]:
    start = file.peek(2 * _LENGTH_BYTES)[: 2 * _LENGTH_BYTES]
    lines: Iterator[bytes] = file
    if start.startswith(_GZIP_MAGIC):
        lines = gzip.GzipFile(fileobj=file)
    elif start.startswith(_ZSTD_MAGIC):
        lines = _iter_lines(_iter_decompressed_chunks(iter(lambda: file.read(_CHUNK_BYTES), b"")))
    elif start[_LENGTH_BYTES:] == _ZSTD_MAGIC:
        lines = _iter_compressed_requests(file)
    elif (encoding := json.detect_encoding(start)).startswith("utf-16"):
        lines = (line.encode() for line in io.TextIOWrapper(file, encoding))
    for number, line in enumerate(lines, 1):
        content = line.removeprefix(codecs.BOM_UTF8).strip()
        if content and not content.endswith(b"}") and number == 1:
            yield number, b"".join(itertools.chain([content], lines))
        elif content:
            yield number, content


def _iter_compressed_requests(file: io.BufferedReader) -> Iterator[bytes]:
    """With `compression`, the Collector's file exporter writes each request after its length."""
    while header := file.read(_LENGTH_BYTES):
        frame = file.read(int.from_bytes(header))
        yield b"".join(_iter_decompressed_chunks(iter([frame or header])))


def _iter_decompressed_chunks(chunks: Iterator[bytes]) -> Iterator[bytes]:
    """The library's stream reader takes a truncated frame for the end of the file."""
    decompressor = None
    for chunk in chunks:
        data = chunk
        while data:
            decompressor = decompressor or zstandard.ZstdDecompressor().decompressobj()
            yield decompressor.decompress(data)
            data, decompressor = (
                (decompressor.unused_data, None) if decompressor.eof else (b"", decompressor)
            )
    if decompressor is not None:
        raise EOFError("it ends inside a compressed frame")


def _iter_lines(chunks: Iterator[bytes]) -> Iterator[bytes]:
    parts = list[bytes]()
    for chunk in chunks:
        *ends, rest = chunk.split(b"\n")
        for end in ends:
            yield b"".join((*parts, end, b"\n"))
            parts = []
        parts.append(rest)
    yield b"".join(parts)
