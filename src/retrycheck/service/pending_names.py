"""Scans the files of the components that were pending when a run was submitted."""

import asyncio
import contextlib
from collections import defaultdict

from cachetools import LRUCache

from retrycheck.client.compression import decompress_frames
from retrycheck.files import convert_to_utf8
from retrycheck.schema.pending import PendingNames, scan_names, shares_procedures
from retrycheck.service.storage.blobs import read_frames
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.manifests import ManifestIndex
from retrycheck.service.storage.runs import StoredRun
from retrycheck.service.storage.transactions import DamagedDataError
from retrycheck.service.submissions import SubmissionService

_CACHED_NAME_COUNT = 500_000


class PendingNameCache:
    def __init__(
        self, database: Database, manifests: ManifestIndex, submissions: SubmissionService
    ) -> None:
        self._submissions = submissions
        self._database = database
        self._manifests = manifests
        self._names = LRUCache[tuple[bytes, tuple[bytes, ...]], PendingNames](
            _CACHED_NAME_COUNT, _count_names
        )

    async def read_names(self, run: StoredRun) -> dict[str, PendingNames | None]:
        """A component has `None` if its files are damaged or share procedures with others.

        So has each one if an earlier release admitted `run`.
        """
        names: dict[str, PendingNames | None] = dict.fromkeys(run.status.pending_components)
        if run.pending_manifests:
            with contextlib.suppress(DamagedDataError):
                model = await self._submissions.read_run_files(run.status.id)
                head_digests = defaultdict[str, list[bytes]](list)
                for name, file in model.list_files().items():
                    head_digests[name.partition("/")[0]].append(file.digest)
                for component, manifest in run.pending_manifests.items():
                    key = (manifest, tuple(head_digests[component]))
                    names[component] = self._names.get(key) or await self._scan_files(*key)
        return names

    async def _scan_files(
        self, manifest: bytes, head_digests: tuple[bytes, ...]
    ) -> PendingNames | None:
        files = (await self._manifests.read_files(manifest)).list_files()
        digests = {file.digest for file in files.values()}
        frames = await read_frames(self._database, digests.union(head_digests))

        def decode_file(digest: bytes) -> str:
            return convert_to_utf8(decompress_frames(frames[digest])).decode(errors="replace")

        def scan_texts() -> PendingNames | None:
            texts, head_texts = (list(map(decode_file, each)) for each in (digests, head_digests))
            return None if shares_procedures(texts, head_texts) else scan_names(texts, head_texts)

        names = await asyncio.to_thread(scan_texts)
        if names is not None and _count_names(names) <= _CACHED_NAME_COUNT:
            self._names[manifest, head_digests] = names
        return names


def _count_names(names: PendingNames) -> int:
    return max(1, len(names.inputs) + len(names.targets) + len(names.subjects))
