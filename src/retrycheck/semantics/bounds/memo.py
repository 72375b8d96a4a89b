"""Memoizes the analyses of a slice, which each search and each replay of one check repeats."""

import threading
from collections.abc import Callable
from typing import Concatenate, ParamSpec, TypeVar

from cachetools import LRUCache, cached
from msgspec.structs import replace

from retrycheck.schema.values import compute_digest
from retrycheck.slices.slices import Slice

_MAX_ENTRY_COUNT = 16

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")
_Analysis = Callable[Concatenate[Slice, _Arguments], _Result]


def _compute_key(slice_: Slice, *arguments: object) -> bytes:
    goal = replace(slice_.goal, closed_findings=())
    return compute_digest((replace(slice_, goal=goal, facts=()), arguments))


def memoize_analysis(analysis: _Analysis[_Arguments, _Result]) -> _Analysis[_Arguments, _Result]:
    """`analysis` must read no fact and no closed finding, and nobody may change its result."""
    cache = LRUCache[bytes, _Result](_MAX_ENTRY_COUNT)
    return cached(cache, _compute_key, threading.Lock())(analysis)
