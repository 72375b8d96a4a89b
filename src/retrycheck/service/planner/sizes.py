"""The size of a model, which decides the planners that may load it.

A size counts manifest pages, and is 0 for a model that loads quickly on any planner.
"""

import contextlib

from retrycheck.service.errors import RequestError
from retrycheck.service.planner.snapshots import MIN_MODEL_BYTES
from retrycheck.service.storage.blobs import DIGEST_BYTES, split_digests
from retrycheck.service.storage.manifests import ManifestIndex, StoredFile, VerifiedFiles
from retrycheck.service.storage.transactions import DamagedDataError, StoreError

SMALL_PAGE_COUNT = 7
SMALL_MANIFEST_BYTES = SMALL_PAGE_COUNT * DIGEST_BYTES

# Unrelated models share no page. An edit of a busy topic's publishers can change half of them.
_MIN_SHARED_FRACTION = 0.25


def count_pages(manifest: bytes) -> int:
    """Return the size of a model that is not known to have large files."""
    return len(manifest) // DIGEST_BYTES if len(manifest) > SMALL_MANIFEST_BYTES else 0


async def measure_size(manifests: ManifestIndex, manifest: bytes) -> int:
    """A model with few pages is still large if its files are."""
    if size := count_pages(manifest):
        return size
    # The planner that reads the files reports any damage.
    with contextlib.suppress(RequestError, StoreError, DamagedDataError):
        return compute_size(await manifests.read_files(manifest))
    return 0


async def read_stored_files(manifests: ManifestIndex, manifest: bytes) -> dict[str, StoredFile]:
    """Return no file if the store fails. The planner that reads the files reports that."""
    with contextlib.suppress(RequestError, StoreError, DamagedDataError):
        return (await manifests.read_files(manifest)).list_files()
    return {}


def compute_size(files: VerifiedFiles) -> int:
    is_large = sum(page.byte_count for page in files.pages.values()) >= MIN_MODEL_BYTES
    return count_pages(files.manifest) or (SMALL_PAGE_COUNT + 1 if is_large else 0)


def is_cold(loaded_size: int, size: int) -> bool:
    return 2 * loaded_size < size


def is_edit_of(manifest: bytes, base_manifest: bytes) -> bool:
    page_count = len(manifest) // DIGEST_BYTES
    shared_count = page_count - count_new_pages(manifest, base_manifest)
    return shared_count >= _MIN_SHARED_FRACTION * page_count


def count_new_pages(manifest: bytes, base_manifest: bytes) -> int:
    return len(set(split_digests(manifest)).difference(split_digests(base_manifest)))
