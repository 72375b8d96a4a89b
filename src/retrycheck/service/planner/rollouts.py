"""The models of the bases that a planner's runs are checked against."""

from collections.abc import Awaitable, Callable

from cachetools import LRUCache

from retrycheck.model.errors import InvalidModelError
from retrycheck.model.loader import LoadedModel

# Pull requests share few bases, and these share most of their objects.
_BASE_COUNT = 8


class BaseModels:
    def __init__(self) -> None:
        self._models = LRUCache[bytes, LoadedModel | None](_BASE_COUNT)

    async def get_model(
        self, manifest: bytes, load_model: Callable[[], Awaitable[LoadedModel]]
    ) -> LoadedModel | None:
        """Return `None` for an invalid base, with which no run is compared."""
        if manifest not in self._models:
            try:
                self._models[manifest] = await load_model()
            except InvalidModelError:
                self._models[manifest] = None
        return self._models[manifest]
