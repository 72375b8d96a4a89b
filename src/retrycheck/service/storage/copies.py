"""Second copies of the manifest pages and files of projects.

Every component needs the whole head, and no client has its pages. `blobs.read_frames` replaces a
damaged blob with its copy. A copy is not compressed, so it does not depend on the frame's format.
"""

from collections.abc import Sequence

import zstandard

from retrycheck.batching import iter_batches
from retrycheck.service.storage.blobs import get_intact_frames, split_digests
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.manifests import decode_page
from retrycheck.service.storage.transactions import Mode, Transaction

_BATCH_PAGE_COUNT = 16


def copy_pages(transaction: Transaction, page_digests: Sequence[bytes]) -> None:
    """Copy those of the stored pages `page_digests` that have no copy, and their files."""
    for page in _copy_blobs(transaction, page_digests):
        _copy_blobs(transaction, [digest for _, digest in decode_page(page)])


async def copy_projects(database: Database) -> None:
    """Copy what earlier releases have published."""
    for batch in iter_batches(await database.run(Mode.READ, _list_pages), _BATCH_PAGE_COUNT):
        await database.run(Mode.WRITE, copy_pages, batch)


def _list_pages(transaction: Transaction) -> list[bytes]:
    rows = transaction.query(
        "SELECT manifest FROM projects UNION "
        "SELECT pending_manifest FROM components WHERE pending_manifest IS NOT NULL"
    )
    return [digest for (manifest,) in rows for digest in split_digests(manifest)]


def _copy_blobs(transaction: Transaction, digests: Sequence[bytes]) -> list[bytes]:
    """Return the contents of the new copies."""
    rows = transaction.query_keys("SELECT digest FROM blob_copies WHERE digest IN {keys}", digests)
    frames = get_intact_frames(transaction, list(set(digests) - {digest for (digest,) in rows}))
    contents = {digest: zstandard.decompress(frame) for digest, frame in frames.items()}
    transaction.insert_rows(
        "INSERT INTO blob_copies (digest, content) {rows} ON CONFLICT DO NOTHING",
        sorted(contents.items()),
    )
    return list(contents.values())
