"""Verifies the files of a submission before its transaction, and lays files over others.

A server remembers the pages that are pinned, so the cost is in proportion to the new pages. A
restore or a recovery can remove them, so the transaction confirms `list_required_digests`.
"""

import asyncio
import hashlib
import itertools
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from typing import NamedTuple, TypeVar

import msgspec
import zstandard
from cachetools import LRUCache

from retrycheck.client import limits
from retrycheck.client.manifest import encode_page, iter_pages
from retrycheck.client.names import get_component_prefix
from retrycheck.client.protocol import ManifestPage
from retrycheck.files import MAX_FILE_BYTES, MAX_FILE_COUNT, MAX_MODEL_BYTES
from retrycheck.service.errors import InvalidRequestError, MissingContentError, check_limit
from retrycheck.service.storage import blobs
from retrycheck.service.storage.blobs import Blob, BlobState, compress_blobs, split_digests
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.transactions import DamagedDataError, Mode, Transaction

_REMEMBERED_FILE_COUNT = 2 * MAX_FILE_COUNT
# More content than this is compressed on a thread, and stored outside the batching writer.
_MAX_INLINE_BYTES = 2**19
_PAGE_DECODER = msgspec.json.Decoder(ManifestPage)


_Result = TypeVar("_Result")


class LostContentError(MissingContentError):
    """A transaction lacks blobs that were stored when its files were verified."""


class StoredFile(NamedTuple):
    digest: bytes
    size: int


class Page(NamedTuple):
    """`files` is in the order of the names."""

    files: dict[str, StoredFile]
    byte_count: int


class VerifiedFiles(NamedTuple):
    """A valid manifest. Its blobs are pinned, but for `new_blobs` and `unpinned_digests`."""

    manifest: bytes
    pages: Mapping[bytes, Page] = {}
    new_blobs: Sequence[Blob] = ()
    unpinned_digests: Sequence[bytes] = ()

    def list_files(self, prefix: str = "") -> dict[str, StoredFile]:
        return {prefix + name: f for page in self.pages.values() for name, f in page.files.items()}

    def list_required_digests(self) -> set[bytes]:
        """Return the blobs that a transaction must pin or find pinned, beside `new_blobs`.

        A page is pinned in one transaction with its files, so a pinned page stands for them.
        """
        new_digests = {blob.digest for blob in self.new_blobs}
        new_pages = self.pages.keys() & new_digests.union(self.unpinned_digests)
        files = (file.digest for page in new_pages for file in self.pages[page].files.values())
        return {*self.pages, *files, *self.unpinned_digests} - new_digests


def select_component_files(head: VerifiedFiles, component: str) -> dict[str, StoredFile]:
    prefix = get_component_prefix(component)
    return {name: file for name, file in head.list_files().items() if name.startswith(prefix)}


class ManifestIndex:
    """Its methods raise a `RequestError` that names what is wrong with the files."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._pages = LRUCache[bytes, Page](_REMEMBERED_FILE_COUNT, lambda page: len(page.files))
        self._sizes = LRUCache[bytes, int](_REMEMBERED_FILE_COUNT)

    async def verify_files(
        self, page_digests: Sequence[bytes], contents: Mapping[bytes, bytes]
    ) -> VerifiedFiles:
        """`contents` are the blobs that came with the request, by verified digest."""
        pages = {digest: self._pages[digest] for digest in page_digests if digest in self._pages}
        states = await self._find_blobs(set(page_digests) - pages.keys(), contents)
        listings = await self._read_listings(states, contents)
        file_digests = {digest for listing in listings.values() for _, digest in listing}
        states |= await self._find_blobs(file_digests, contents)
        for digest, listing in listings.items():
            pages[digest] = _create_page({n: StoredFile(d, states[d].size) for n, d in listing})
            if all(states[key].is_pinned for key in (digest, *(file for _, file in listing))):
                self._remember_page(digest, pages[digest])
        _check_pages([pages[digest] for digest in page_digests])
        unpinned = {digest for digest, state in states.items() if not state.is_pinned}
        new_blobs = await self._prepare_blobs({d: contents[d] for d in unpinned & contents.keys()})
        return VerifiedFiles(
            b"".join(page_digests),
            {digest: pages[digest] for digest in page_digests},
            new_blobs,
            sorted(unpinned.difference(blob.digest for blob in new_blobs)),
        )

    async def read_files(self, manifest: bytes) -> VerifiedFiles:
        """Return the files of a stored manifest."""
        restored_digests: set[bytes] = set()
        while True:
            try:
                return await self.verify_files(split_digests(manifest), {})
            except MissingContentError as error:
                digests = list(map(bytes.fromhex, error.reply.missing))
            frames = await blobs.read_frames(self._database, digests)
            if damaged_digests := set(digests) - (frames.keys() - restored_digests):
                raise DamagedDataError(f"the stored blob {min(damaged_digests).hex()} is damaged")
            restored_digests.update(frames)

    async def retry_without_memory(self, call: Callable[[], Awaitable[_Result]]) -> _Result:
        """Repeat `call` once if the store lacks blobs that this index may have taken for pinned."""
        try:
            return await call()
        except (LostContentError, DamagedDataError):
            self.forget_files()
        return await call()

    async def read_head(self, manifest: bytes, sent: VerifiedFiles) -> VerifiedFiles:
        """Like `read_files`, but the blobs of a request, `sent`, replace damaged ones."""
        try:
            return await self.read_files(manifest)
        except DamagedDataError:
            await self._database.run(Mode.WRITE, pin_files, sent)
        return await self.read_files(manifest)

    def build_files(self, files: Mapping[str, StoredFile], source: VerifiedFiles) -> VerifiedFiles:
        """Return the manifest of `files`, each of which is pinned or belongs to `source`."""
        pages, new_contents, byte_count = {}, [], 0
        for listing in iter_pages({name: file.digest.hex() for name, file in files.items()}):
            content = encode_page(listing)
            byte_count += len(content)
            digest = hashlib.sha256(content).digest()
            if (page := self._pages.get(digest)) is None:
                _check_names([name for name, _ in listing])
                page = _create_page({name: files[name] for name, _ in listing})
                new_contents.append((digest, content))
            pages[digest] = page
        # `read_files` would refuse a larger one, once its pages are no longer in memory.
        check_limit("the size of the manifest in bytes", byte_count, limits.MAX_MANIFEST_BYTES)
        _check_pages(list(pages.values()))
        new_blobs = [*source.new_blobs, *compress_blobs(new_contents)]
        return VerifiedFiles(b"".join(pages), pages, new_blobs, source.unpinned_digests)

    def remember_files(self, files: VerifiedFiles) -> None:
        """Record that a confirmed transaction has pinned `files`."""
        for digest, page in files.pages.items():
            if digest not in self._pages:
                self._remember_page(digest, page)

    def forget_files(self) -> None:
        self._pages.clear()
        self._sizes.clear()

    def _remember_page(self, digest: bytes, page: Page) -> None:
        self._pages[digest] = page
        self._sizes.update(page.files.values())

    async def _find_blobs(
        self, digests: set[bytes], contents: Mapping[bytes, bytes]
    ) -> dict[bytes, BlobState]:
        states = {d: BlobState(len(contents[d]), False) for d in digests & contents.keys()}
        states |= {d: BlobState(self._sizes[d], True) for d in digests if d in self._sizes}
        unknown_digests = digests - states.keys()
        states |= await self._database.look_up(Mode.READ, blobs.get_blob_states, unknown_digests)
        if missing_digests := digests - states.keys():
            raise MissingContentError(missing_digests)
        return states

    async def _read_listings(
        self, states: Mapping[bytes, BlobState], contents: Mapping[bytes, bytes]
    ) -> dict[bytes, list[tuple[str, bytes]]]:
        sizes = [state.size for state in states.values()]
        limit = limits.MAX_MANIFEST_PAGE_BYTES
        check_limit("the size of a manifest page in bytes", max(sizes, default=0), limit)
        check_limit("the size of the manifest in bytes", sum(sizes), limits.MAX_MANIFEST_BYTES)
        stored_digests = states.keys() - contents.keys()
        try:
            frames = await blobs.read_frames(self._database, stored_digests)
        except DamagedDataError:
            raise MissingContentError(stored_digests) from None
        pages = {
            d: contents[d] if d in contents else zstandard.decompress(frames[d]) for d in states
        }
        if sum(sizes) > _MAX_INLINE_BYTES:
            return await asyncio.to_thread(_decode_listings, pages)
        return _decode_listings(pages)

    async def _prepare_blobs(self, contents: Mapping[bytes, bytes]) -> list[Blob]:
        """Return the blobs for the transaction, or none if they were stored as uploads."""
        if sum(map(len, contents.values())) <= _MAX_INLINE_BYTES:
            return compress_blobs(contents.items())
        await upload_blobs(self._database, contents)
        return []


def pin_files(transaction: Transaction, files: VerifiedFiles) -> None:
    blobs.insert_blobs(transaction, files.new_blobs, is_pinned=True)
    if lost_digests := blobs.pin_blobs(transaction, sorted(files.list_required_digests())):
        raise LostContentError(lost_digests)


async def upload_blobs(database: Database, contents: Mapping[bytes, bytes]) -> None:
    compressed = await asyncio.to_thread(compress_blobs, contents.items())
    await database.run(Mode.WRITE, blobs.insert_blobs, compressed, is_pinned=False)


def decode_page(content: bytes) -> list[tuple[str, bytes]]:
    """Return the file names and digests of a manifest page."""
    try:
        page = _PAGE_DECODER.decode(content)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidRequestError(f"invalid manifest page: {error}") from error
    return [(name, bytes.fromhex(digest)) for name, digest in page]


def _decode_listings(pages: Mapping[bytes, bytes]) -> dict[bytes, list[tuple[str, bytes]]]:
    listings = {digest: decode_page(content) for digest, content in pages.items()}
    check_limit("the number of files", sum(map(len, listings.values())), MAX_FILE_COUNT)
    for listing in listings.values():
        _check_names([name for name, _ in listing])
    return listings


def _create_page(files: dict[str, StoredFile]) -> Page:
    sizes = [file.size for file in files.values()]
    check_limit("the size of a file in bytes", max(sizes), MAX_FILE_BYTES)
    return Page(files, sum(sizes))


def _check_pages(pages: Collection[Page]) -> None:
    for previous, following in itertools.pairwise(pages):
        _check_order(next(reversed(previous.files)), next(iter(following.files)))
    check_limit("the number of files", sum(len(page.files) for page in pages), MAX_FILE_COUNT)
    byte_count = sum(page.byte_count for page in pages)
    check_limit("the size of the model in bytes", byte_count, MAX_MODEL_BYTES)


def _check_names(names: Sequence[str]) -> None:
    """A name is never used as a path here, but tools that read a report resolve it."""
    if not names:
        raise InvalidRequestError("a manifest page must list at least one file")
    for name in names:
        check_limit("the length of a file name", len(name), limits.MAX_FILE_NAME_LENGTH)
        if {"", ".", ".."} & set(name.replace("\\", "/").split("/")) or min(name) < " ":
            raise InvalidRequestError(
                f"the file name {name!r} must be a relative path without control characters "
                "and without empty, '.' or '..' components"
            )
    for previous, following in itertools.pairwise(names):
        _check_order(previous, following)


def _check_order(previous: str, following: str) -> None:
    if previous >= following:
        raise InvalidRequestError(
            f"the manifest must list distinct names in ascending order, "
            f"but {following!r} follows {previous!r}"
        )
