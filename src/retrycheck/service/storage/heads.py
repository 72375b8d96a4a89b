"""Keeps the heads and the manifests that every pull request needs, which rarely or never change."""

from collections.abc import Sequence

from cachetools import LRUCache

from retrycheck.service.storage.acknowledgements.recording import is_latest_version
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.projects import Head, get_heads, get_project_scopes
from retrycheck.service.storage.runs import get_intact_manifests, get_manifests
from retrycheck.service.storage.transactions import Mode, Transaction

_MANIFEST_BYTES = 16 * 2**20
_ENTRY_BYTES = 200

# A head, and whether each of its components was published with the scope of the whole project.
ScopedHead = tuple[Head, dict[str, bool]]


class HeadCache:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._heads: dict[str, Head] = {}
        self._manifests = LRUCache[str, bytes](_MANIFEST_BYTES, lambda m: len(m) + _ENTRY_BYTES)

    async def read_head(self, project: str) -> ScopedHead | None:
        """Return the current head, with one confirmed transaction."""
        found = await self._database.look_up(Mode.READ, self._get_scoped_heads, [project])
        if project in found:
            self._heads[project] = found[project][0]
        return found.get(project)

    async def read_manifest(self, run_id: str) -> bytes:
        """Return that of a run, or no bytes if it is lost. Wait while the store is unavailable."""
        if (manifest := self._manifests.get(run_id)) is not None:
            return manifest
        run = self._database.run_until_available
        found = await run(Mode.READ, get_intact_manifests, [run_id])
        self._manifests.update(found)
        return (found or await run(Mode.READ, get_manifests, [run_id])).get(run_id, b"")

    def forget_heads(self) -> None:
        self._heads.clear()

    def _get_scoped_heads(
        self, transaction: Transaction, projects: Sequence[str]
    ) -> dict[str, ScopedHead]:
        sql = "SELECT name, version, run_id FROM projects WHERE name IN {keys}"
        heads = {
            name: head
            for name, version, run_id in transaction.query_keys(sql, projects)
            if (head := self._heads.get(name))
            and (head.version, head.run_id) == (version, run_id)
            and is_latest_version(name, version)
        }
        if changed_projects := [project for project in projects if project not in heads]:
            heads |= get_heads(transaction, changed_projects)
        scopes = get_project_scopes(transaction, list(heads))
        return {project: (head, scopes[project]) for project, head in heads.items()}
