"""Follows the models of every server, so that a burst or a takeover meets no cold planner."""

import time

from retrycheck.service.coordinator import Coordinator
from retrycheck.service.planner.sizes import measure_size
from retrycheck.service.planner.supply import PlannerSupply
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.recent_models import find_recent_model
from retrycheck.service.storage.transactions import Mode

# A server that has just planned a model takes less than this to store its snapshot.
_SNAPSHOT_TIMEOUT_SECONDS = 120.0


class PlannerWarmer:
    """While the planners are cold, the server leaves the runs to others, and awaits a snapshot."""

    def __init__(
        self, database: Database, planners: PlannerSupply, coordinator: Coordinator
    ) -> None:
        self._database = database
        self._planners = planners
        self._coordinator = coordinator
        self._warm_time = time.monotonic()

    async def maintain_planners(self) -> None:
        coordinator, planners = self._coordinator, self._planners
        model = await self._database.run(Mode.UNCONFIRMED, find_recent_model)
        size = await measure_size(coordinator.manifests, model.manifest) if model else 0
        coordinator.is_preloading = planners.needs_preload(size)
        if not coordinator.is_preloading:
            self._warm_time = time.monotonic()
        may_wait = time.monotonic() - self._warm_time < _SNAPSHOT_TIMEOUT_SECONDS
        needs_snapshot = may_wait and coordinator.has_serving_peer()
        await planners.maintain_planners(model, size, needs_snapshot)
        coordinator.is_preloading = needs_snapshot and planners.needs_preload(size)
