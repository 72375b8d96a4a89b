"""Follows the models of every server, so that a burst or a takeover meets no cold planner."""

import time

from retrycheck.service.coordinator import Coordinator
from retrycheck.service.planner.pool import PlannerPool
from retrycheck.service.planner.sizes import measure_size
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.recent_models import find_recent_model
from retrycheck.service.storage.runs import StoredModel
from retrycheck.service.storage.transactions import Mode

# A server that has just planned a model takes less than this to store its snapshot.
_SNAPSHOT_TIMEOUT_SECONDS = 120.0


class PlannerWarmer:
    """While the planners are cold, the server leaves the runs to others, and awaits a snapshot."""

    def __init__(self, database: Database, planners: PlannerPool, coordinator: Coordinator) -> None:
        self._database = database
        self._planners = planners
        self._coordinator = coordinator
        self._warm_time = time.monotonic()

    async def follow_base(self) -> None:
        """`maintain_planners` can take seconds, in which further edits are merged."""
        if self._planners.supply.template:
            self._planners.follower.follow_base(*await self._find_recent_model())

    async def _find_recent_model(self) -> tuple[StoredModel | None, int]:
        """Also return its size."""
        model = await self._database.run(Mode.UNCONFIRMED, find_recent_model)
        model = self._planners.wide_bases.adopted or model
        size = await measure_size(self._coordinator.manifests, model.manifest) if model else 0
        return model, size

    async def maintain_planners(self) -> None:
        coordinator, planners = self._coordinator, self._planners.supply
        model, size = await self._find_recent_model()
        coordinator.is_preloading = planners.needs_preload(size)
        if not coordinator.is_preloading:
            self._warm_time = time.monotonic()
        may_wait = time.monotonic() - self._warm_time < _SNAPSHOT_TIMEOUT_SECONDS
        needs_snapshot = may_wait and coordinator.has_serving_peer()
        await planners.maintain_planners(model, size, needs_snapshot)
        coordinator.is_preloading = needs_snapshot and planners.needs_preload(size)
