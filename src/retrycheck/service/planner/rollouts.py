"""The models and the reports of the bases that a planner's runs are checked against."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from cachetools import LRUCache

from retrycheck.model.errors import InvalidModelError
from retrycheck.model.loader import LoadedModel
from retrycheck.report.build import RenderedReport
from retrycheck.schema.options import RunOptions

# Pull requests share few bases, and these share most of their objects.
_BASE_COUNT = 8
# Unrelated models share nothing, and a report can have hundreds of megabytes.
_PLANNED_BASE_COUNT = 3


class _PlannedBase(NamedTuple):
    loaded: LoadedModel
    options: RunOptions
    report: RenderedReport


class BaseModels:
    def __init__(self) -> None:
        self._models = LRUCache[bytes, LoadedModel | None](_BASE_COUNT)
        self._planned = LRUCache[bytes, _PlannedBase](_PLANNED_BASE_COUNT)

    def record_base(
        self, manifest: bytes, loaded: LoadedModel, options: RunOptions, report: RenderedReport
    ) -> None:
        """Any later run of `loaded` would give the same `report`, if that is complete."""
        if report.is_complete and report.parts and options.use_cache:
            self._planned[manifest] = _PlannedBase(loaded, options, report)

    def is_finished(self, manifest: bytes, options: RunOptions) -> bool:
        """Tell whether each check of that base is known to have a result."""
        return manifest in self._planned and self._planned[manifest].options == options

    def find_report(
        self, manifest: bytes, loaded: LoadedModel, options: RunOptions
    ) -> RenderedReport | None:
        known = self._planned.get(manifest)
        is_equal = known and (known.options, known.loaded.date) == (options, loaded.date)
        return known.report if known and is_equal else None

    async def get_model(
        self, manifest: bytes, load_model: Callable[[], Awaitable[LoadedModel]]
    ) -> LoadedModel | None:
        """Return `None` for an invalid base, with which no run is compared."""
        if manifest in self._planned:
            return self._planned[manifest].loaded
        if manifest not in self._models:
            try:
                self._models[manifest] = await load_model()
            except InvalidModelError:
                self._models[manifest] = None
        return self._models[manifest]
