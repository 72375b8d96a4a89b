"""The server's answers to the requests of its planners."""

from retrycheck.cluster.pool import WorkerPool
from retrycheck.pipeline.outages import OutageTimer
from retrycheck.service.peer_checks import PeerChecks
from retrycheck.service.planner.messages import (
    FindMissingChunks,
    GetEntries,
    GetFrames,
    GetInterimResults,
    PutEntries,
    ServerRequest,
)
from retrycheck.service.storage.blobs import read_frames
from retrycheck.service.storage.database import Database, retry_until_available
from retrycheck.service.storage.reports import find_missing_chunks
from retrycheck.service.storage.results import SqlResultCache
from retrycheck.service.storage.transactions import DamagedDataError


class PlannerBackend:
    """Waits while the store is unavailable, so that a failover only delays a run."""

    def __init__(self, database: Database, workers: WorkerPool) -> None:
        self._database = database
        self._cache = SqlResultCache(database, should_wait=True)
        self.workers = workers
        self.peer_checks = PeerChecks(workers)
        # The coordinator reports its heartbeats to this timer.
        self.outages = OutageTimer()

    async def handle_request(self, request: ServerRequest) -> object:
        database = self._database
        match request:
            case GetEntries(keys):
                return await self._cache.get_entries(keys)
            case PutEntries(entries, should_replace):
                stored = await self._cache.put_entries(entries, should_replace)
                return {i: entry for i, entry in enumerate(stored) if entry != entries[i]}
            case GetFrames(digests):
                try:
                    return await retry_until_available(lambda: read_frames(database, digests))
                except DamagedDataError:
                    return None
            case GetInterimResults(task_keys):
                return self.workers.get_interim_results(task_keys)
            case FindMissingChunks(pages):
                return await retry_until_available(lambda: find_missing_chunks(database, pages))
