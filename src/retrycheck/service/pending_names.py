"""Scans the files of the components that were pending when a run was submitted."""

import asyncio
import contextlib
from collections import defaultdict

from cachetools import LRUCache

from retrycheck.client.compression import decompress_frames
from retrycheck.files import convert_to_utf8
from retrycheck.schema.pending import (
    PendingNames,
    changes_procedures,
    extract_procedures,
    scan_names,
    uses_procedures,
)
from retrycheck.service.storage.blobs import read_frames
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.manifests import ManifestIndex, VerifiedFiles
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
        # The procedures in each file of the last model that needed them, by digest.
        self._procedures: dict[bytes, str] = {}
        self._names = LRUCache[tuple[bytes, tuple[bytes, ...]], PendingNames](
            _CACHED_NAME_COUNT, _count_names
        )

    async def read_names(self, run: StoredRun) -> dict[str, PendingNames | None]:
        """A component has `None` if its files are damaged or may change a procedure of the head.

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
                    names[component] = self._names.get(key) or await self._scan_files(*key, model)
        return names

    async def _scan_files(
        self, manifest: bytes, head_digests: tuple[bytes, ...], model: VerifiedFiles
    ) -> PendingNames | None:
        files = (await self._manifests.read_files(manifest)).list_files()
        texts = list((await self._read_texts({file.digest for file in files.values()})).values())
        head_texts = (await self._read_texts(set(head_digests))).values()
        if await asyncio.to_thread(changes_procedures, texts, head_texts):
            return None
        if await asyncio.to_thread(uses_procedures, texts):
            # These names depend on the files of other components, which the cache's key lacks.
            procedures = await self._read_procedures(model)
            return await asyncio.to_thread(scan_names, texts, head_texts, procedures)
        names = await asyncio.to_thread(scan_names, texts, head_texts)
        if _count_names(names) <= _CACHED_NAME_COUNT:
            self._names[manifest, head_digests] = names
        return names

    async def _read_procedures(self, model: VerifiedFiles) -> list[str]:
        digests = {file.digest for file in model.list_files().values()}
        known = {each: self._procedures[each] for each in digests if each in self._procedures}
        texts = await self._read_texts(digests - known.keys())
        known |= await asyncio.to_thread(
            lambda: {digest: extract_procedures(text) for digest, text in texts.items()}
        )
        self._procedures = known
        return list(filter(None, known.values()))

    async def _read_texts(self, digests: set[bytes]) -> dict[bytes, str]:
        frames = await read_frames(self._database, digests)

        def decode_file(digest: bytes) -> str:
            return convert_to_utf8(decompress_frames(frames[digest])).decode(errors="replace")

        return await asyncio.to_thread(lambda: {digest: decode_file(digest) for digest in digests})


def _count_names(names: PendingNames) -> int:
    return max(1, len(names.inputs) + len(names.targets) + len(names.subjects))
