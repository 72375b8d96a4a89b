"""Memoizes a function of immutable values by their identity, so that it hashes no content."""

import functools
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")


def memoize_by_identity(
    max_entry_count: int, list_parts: Callable[..., tuple[object, ...]] | None = None
) -> Callable[[Callable[[*_Arguments], _Result]], Callable[[*_Arguments], _Result]]:
    """An entry holds its arguments, so that no other object can get their `id`.

    `list_parts` returns the parts of the arguments that the function reads, if it ignores others.
    The memo is emptied when it is full. Nobody may change an argument or a result.
    """

    def decorate(function: Callable[[*_Arguments], _Result]) -> Callable[[*_Arguments], _Result]:
        entries: dict[tuple[int, ...], tuple[_Result, tuple[*_Arguments]]] = {}

        @functools.wraps(function)
        def find_result(*arguments: *_Arguments) -> _Result:
            key = tuple(map(id, arguments if list_parts is None else list_parts(*arguments)))
            if (entry := entries.get(key)) is None:
                if len(entries) >= max_entry_count:
                    entries.clear()
                entry = entries[key] = function(*arguments), arguments
            return entry[0]

        return find_result

    return decorate
