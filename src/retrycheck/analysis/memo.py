"""A bounded memo table for values that successive runs share."""

from collections.abc import Callable, Hashable, Iterable
from typing import Generic, TypeVar

K = TypeVar("K", bound=Hashable)
V = TypeVar("V")


class Memo(Generic[K, V]):
    """Keeps two generations of entries, so that its capacity can follow the size of the model."""

    def __init__(self) -> None:
        self._current: dict[K, V] = {}
        self._previous: dict[K, V] = {}

    def get_or_create(self, key: K, create: Callable[[], V]) -> V:
        value = self._current.get(key)
        if value is None:
            value = self._previous.get(key)
            self._current[key] = value = create() if value is None else value
        return value

    def trim(self, capacity: int) -> None:
        """Start a new generation if the current one exceeds `capacity`, and drop the oldest."""
        if len(self._current) > capacity:
            self._previous, self._current = self._current, {}

    def retain(self, values: Iterable[V]) -> None:
        """Drop every entry whose value is none of `values`."""
        ids = set(map(id, values))
        entries = (self._previous | self._current).items()
        self._previous, self._current = {}, {k: v for k, v in entries if id(v) in ids}
