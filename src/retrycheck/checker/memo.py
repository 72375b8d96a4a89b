"""Keeps what a check computes between its searches, which each resumption would repeat."""

import threading
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from cachetools import LRUCache, cached

from retrycheck.schema.values import compute_digest

_MAX_ENTRY_COUNT = 128

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


def memoize_step(step: Callable[_Arguments, _Result]) -> Callable[_Arguments, _Result]:
    """The result of `step` must follow from its positional values, and nobody may change it."""
    cache = LRUCache[bytes, _Result](_MAX_ENTRY_COUNT)
    return cached(cache, lambda *arguments, **_: compute_digest(arguments), threading.Lock())(step)
