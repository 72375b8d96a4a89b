"""Deletes what the store no longer needs. Runs, their files and their reports are kept."""

import logging
import time

from retrycheck.service.storage.blobs import delete_unpinned_blobs
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.results import SECONDS_PER_DAY, evict_entries
from retrycheck.service.storage.searches import delete_abandoned_searches
from retrycheck.service.storage.transactions import Mode

MAINTENANCE_INTERVAL_SECONDS = 3600.0

_LOGGER = logging.getLogger(__name__)


async def clean_store(database: Database, cache_retention_days: int) -> None:
    result_count = await evict_entries(database, cache_retention_days)
    blob_count = await database.run(
        Mode.WRITE, delete_unpinned_blobs, time.time() - SECONDS_PER_DAY
    )
    await database.run(Mode.WRITE, delete_abandoned_searches)
    if result_count or blob_count:
        members = {"result_count": result_count, "blob_count": blob_count}
        _LOGGER.info("evicted cached results and unused uploads", extra=members)
