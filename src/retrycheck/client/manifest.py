"""The manifest of a model: its file names and digests, sorted by name and split into pages.

A page is a JSON array of `[name, digest]` pairs. Page boundaries depend on the names alone, so an
edit changes one page, and the service stores only that page and the edited file.
"""

import json
import zlib
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.client.names import compute_hex_digest

_MEAN_PAGE_ENTRY_COUNT = 32
# With the longest names, fully escaped, a page still fits `MAX_MANIFEST_PAGE_BYTES`.
_MAX_PAGE_ENTRY_COUNT = 160

_Page = list[tuple[str, str]]


class Manifest(NamedTuple):
    """`blobs` holds every page and file, by digest."""

    page_digests: list[str]
    blobs: dict[str, bytes]


def build_manifest(files: Mapping[str, bytes]) -> Manifest:
    manifest = Manifest(page_digests=[], blobs={})

    def add_blob(content: bytes) -> str:
        digest = compute_hex_digest(content)
        manifest.blobs[digest] = content
        return digest

    for page in iter_pages({name: add_blob(content) for name, content in files.items()}):
        manifest.page_digests.append(add_blob(encode_page(page)))
    return manifest


def encode_page(page: _Page) -> bytes:
    return json.dumps(page, ensure_ascii=False, separators=(",", ":")).encode()


def iter_pages(file_digests: Mapping[str, str]) -> Iterator[_Page]:
    page: _Page = []
    for position, name in enumerate(sorted(file_digests), start=1):
        page.append((name, file_digests[name]))
        is_boundary = zlib.crc32(name.encode()) % _MEAN_PAGE_ENTRY_COUNT == 0
        if is_boundary or len(page) == _MAX_PAGE_ENTRY_COUNT or position == len(file_digests):
            yield page
            page = []
