"""Derived relations that hold what a lint would otherwise read of the steps by itself."""

import functools
from collections.abc import Callable, Hashable, Mapping
from typing import Any, TypeVar, cast

from retrycheck.relations.relations import Relations
from retrycheck.relations.views import create_resolved_view, derive_relation, request_resolved_view

_Derivation = TypeVar("_Derivation", bound=Callable[..., Mapping[Any, Any]])
_HAS_RESOLUTION = ("<has resolution>",)


def derive_trace(level: int) -> Callable[[_Derivation], _Derivation]:
    """As `derive_relation`. If the function reads a looked-up key, so does each of its readers.

    Their queries then also run on the services of `looked_up_keys`.
    """

    def decorate(function: _Derivation) -> _Derivation:
        @derive_relation(level)
        @functools.wraps(function)
        def get_marked_mapping(relations: Relations, *arguments: Hashable) -> Mapping[Any, Any]:
            values = function(relations, *arguments)
            # Outside a query, `relations` is a plain tuple, and no view.
            is_marked = not isinstance(relations, tuple) and create_resolved_view(relations)
            return {**values, _HAS_RESOLUTION: True} if is_marked else values

        def get_mapping(relations: Relations, *arguments: Hashable) -> Mapping[Any, Any]:
            if _HAS_RESOLUTION in (values := get_marked_mapping(relations, *arguments)):
                request_resolved_view(relations)
            return values

        return cast(_Derivation, get_mapping)

    return decorate
