"""Keeps what a check computes between its searches, which each resumption would repeat.

A busy cluster resumes a check on any worker, so these results travel with its completed searches.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from typing import ParamSpec, TypeVar, cast, get_type_hints

import msgspec

from retrycheck.schema.values import compute_digest

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


class StepLog:
    """The results of the steps of one run of a check. `encoded` has those of its earlier runs."""

    def __init__(self, encoded: Mapping[bytes, object]) -> None:
        self.encoded = encoded
        self.results: dict[bytes, object] = {}

    def encode_new_results(self) -> dict[bytes, bytes]:
        items = ((key, result) for key, result in self.results.items() if key not in self.encoded)
        return {key: msgspec.msgpack.encode(result) for key, result in items}


_STEP_LOG = ContextVar[StepLog | None]("step_log", default=None)


@contextmanager
def log_steps(encoded: Mapping[bytes, object]) -> Iterator[StepLog]:
    token = _STEP_LOG.set(log := StepLog(encoded))
    try:
        yield log
    finally:
        _STEP_LOG.reset(token)


def memoize_step(step: Callable[_Arguments, _Result]) -> Callable[_Arguments, _Result]:
    """The result of `step` must follow from its positional values, and nobody may change it.

    It must also be equal after an encoding, and a decoding as the return type of `step`.
    """
    decoder = msgspec.msgpack.Decoder(get_type_hints(step)["return"])

    def find_result(*arguments: _Arguments.args, **options: _Arguments.kwargs) -> _Result:
        key, log = compute_digest((step.__qualname__, arguments)), _STEP_LOG.get() or StepLog({})
        if key not in log.results:
            if isinstance(encoded := log.encoded.get(key), bytes):
                log.results[key] = decoder.decode(encoded)
            else:
                log.results[key] = step(*arguments, **options)
        return cast(_Result, log.results[key])

    return find_result
