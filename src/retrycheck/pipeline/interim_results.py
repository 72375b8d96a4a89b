"""Keeps the counterexample of a check that a run stops waiting for.

An interim result is stored apart from the final ones. It never saves a check from running, but a
run that skips the check, or stops it even earlier, reports the same counterexample.
"""

from collections.abc import Collection, Mapping

import msgspec

from retrycheck.pipeline.entries import create_entry, verify_entry
from retrycheck.pipeline.interfaces import ResultCache
from retrycheck.schema.values import compute_digest
from retrycheck.slices.results import LocalResult

_DECODER = msgspec.msgpack.Decoder(LocalResult)


async def merge_interim_results(
    cache: ResultCache, task_keys: Collection[bytes], new_results: Mapping[bytes, LocalResult]
) -> dict[bytes, LocalResult]:
    """Return, by task key, the stored or new result with more findings, and store the new ones."""
    task_keys_by_key = {_compute_key(task_key): task_key for task_key in task_keys}
    results = {
        task_keys_by_key[entry.key]: _DECODER.decode(payload)
        for entry in await cache.get_entries(list(task_keys_by_key))
        if (payload := verify_entry(entry))
    }
    entries = []
    for task_key, result in new_results.items():
        if task_key not in results or len(results[task_key].findings) < len(result.findings):
            results[task_key], key = result, _compute_key(task_key)
            entries.append(create_entry(key, key, msgspec.msgpack.encode(result)))
    if entries:
        await cache.put_entries(entries, should_replace=True)
    return results


def _compute_key(task_key: bytes) -> bytes:
    return compute_digest(("interim", task_key))
