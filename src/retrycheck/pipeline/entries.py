"""Converts between results and cache entries, whose checksum ties each result to its check."""

import hashlib

import msgspec
from msgspec.structs import replace

from retrycheck.checker.coverage import issue_result
from retrycheck.pipeline.interfaces import CacheEntry
from retrycheck.slices.results import LocalResult, create_unknown

_DECODER = msgspec.msgpack.Decoder(LocalResult)
CHECKSUM_BYTES = 16
_CORRUPT_RESULT = create_unknown("fault", "The result of this check was corrupted. Run again.")


def create_entry(key: bytes, facts_digest: bytes, encoded_result: bytes) -> CacheEntry:
    checksum = hashlib.sha256(key + facts_digest + encoded_result).digest()[:CHECKSUM_BYTES]
    return CacheEntry(key, facts_digest, checksum + encoded_result)


def verify_entry(entry: CacheEntry) -> bytes | None:
    """Return what `create_entry` was given, or `None` if `entry` is corrupt."""
    payload = entry.result[CHECKSUM_BYTES:]
    return payload if entry == create_entry(entry.key, entry.facts_digest, payload) else None


def read_entry(entry: CacheEntry) -> LocalResult:
    """Return the result of `entry`, or an unknown that is not cacheable if it is corrupt."""
    encoded_result = verify_entry(entry)
    return _CORRUPT_RESULT if encoded_result is None else read_result(encoded_result)


def read_result(encoded_result: bytes) -> LocalResult:
    """Return the result without its coverage records, once they have been checked.

    Bytes that do not decode are a fault of this check alone.
    """
    try:
        result = issue_result(_DECODER.decode(encoded_result))
    except (ValueError, RecursionError):
        return _CORRUPT_RESULT
    return result if result.scenario_search is None else replace(result, scenario_search=None)
