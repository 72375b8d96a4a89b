"""Shares the paths of an operation between slices, by the encoding of all that they depend on."""

from collections.abc import Container
from contextlib import suppress
from functools import lru_cache

import msgspec

from retrycheck.model.declarations import External, Operation
from retrycheck.model.steps import Call, If, Lookup, iter_steps
from retrycheck.rules.events import Paths
from retrycheck.rules.joins import JoiningExecutor
from retrycheck.rules.paths import PathExecutor, PathLimitError, Receiver, UnsupportedOperationError
from retrycheck.schema.facts import FactPath
from retrycheck.slices.facts import replays_result
from retrycheck.slices.slices import Slice

_CACHE_SIZE = 256
# An operation with more `if` steps rarely has few enough paths to keep them apart.
_MAX_NARROW_IF_COUNT = 14
_ENCODER = msgspec.msgpack.Encoder()
_OPERATION_DECODER = msgspec.msgpack.Decoder(Operation)
_RECEIVERS_DECODER = msgspec.msgpack.Decoder(dict[str, Receiver])


def enumerate_paths(slice_: Slice, operation: Operation, facts: Container[FactPath]) -> Paths:
    """Return the paths of `operation` given `facts`. Slices share the result: never mutate it."""
    encoded = _ENCODER.encode(operation)
    receivers = {name: _get_receiver(slice_, name, facts) for name in _decode_operation(encoded)[1]}
    polled_key = slice_.tables[operation.poll.table].key if operation.poll else ()
    paths = _enumerate_encoded(encoded, _ENCODER.encode(receivers), polled_key)
    if isinstance(paths, str):
        raise UnsupportedOperationError(paths)
    return paths


def _get_receiver(slice_: Slice, target: str, facts: Container[FactPath]) -> Receiver:
    callee = slice_.callees.get(target)
    if callee is None:
        return Receiver(slice_.externals[target])
    outcomes = tuple(sorted({*callee.outcomes, *callee.rejections}))
    is_replayed = replays_result(facts, target, "may")
    return Receiver(External("by_key", outcomes), callee.rejections, is_replayed)


@lru_cache(_CACHE_SIZE)
def _decode_operation(encoded: bytes) -> tuple[Operation, list[str]]:
    operation = _OPERATION_DECODER.decode(encoded)
    calls = (step for step in iter_steps(operation.steps) if isinstance(step, Call | Lookup))
    return operation, [call.target for call in calls]


@lru_cache(_CACHE_SIZE)
def _enumerate_encoded(
    operation: bytes, receivers: bytes, polled_key: tuple[str, ...]
) -> Paths | str:
    """Return the paths, or the message of the error, since a cache keeps no exceptions."""
    arguments = (_decode_operation(operation)[0], _RECEIVERS_DECODER.decode(receivers), polled_key)
    try:
        if (
            sum(isinstance(step, If) for step in iter_steps(arguments[0].steps))
            <= _MAX_NARROW_IF_COUNT
        ):
            with suppress(PathLimitError):
                return PathExecutor(*arguments).execute_operation()
        return JoiningExecutor(*arguments).execute_operation()
    except UnsupportedOperationError as error:
        return str(error)
