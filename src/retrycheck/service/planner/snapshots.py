"""Keeps a snapshot of a warm planner in the store, from which a new one starts on any machine.

A snapshot only saves work, so that of any similar model serves. It lies in the result cache, which
only planners write: no client can supply the bytes that are unpickled here. Its *parts* are keyed
by their content. The *listing* of the parts is keyed by the names of the model's
files, and is replaced once the base differs from it in many services. The parts of all but the last
two listings are emptied.
"""

import asyncio
import contextlib
import hashlib
import logging
import secrets
import time
from collections.abc import Collection, Mapping

import msgspec
import zstandard

from retrycheck.checker.version import get_checker_version
from retrycheck.forks import poll_forks
from retrycheck.model.linking.snapshots import decode_snapshot, encode_snapshot
from retrycheck.model.loader import LoadedModel, ModelLoader
from retrycheck.pipeline.entries import create_entry, verify_entry
from retrycheck.pipeline.interfaces import ResultCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.pipeline.snapshots import decode_pipeline, encode_pipeline
from retrycheck.schema.options import RunOptions
from retrycheck.schema.values import Value, compute_digest

# A smaller model is planned in about the time that its snapshot would take to load.
MIN_MODEL_BYTES = 500_000
# A new planner plans at most about this fraction of the services.
_MAX_CHANGED_FRACTION = 0.03
_PART_BYTES = 2**20
_SERVICE_DIGEST_BYTES = 6
_POLL_SECONDS = 0.1
# If a planner ends while it writes a snapshot, another may write it after at most this long.
_CLAIM_SECONDS = 600
_LOGGER = logging.getLogger(__name__)


class _Listing(Value, frozen=True):
    """The keys of the parts of the loader's and of the pipeline's snapshot."""

    service_digests: frozenset[bytes] = frozenset()
    loader_keys: tuple[bytes, ...] = ()
    pipeline_keys: tuple[bytes, ...] = ()

    @property
    def part_keys(self) -> set[bytes]:
        return {*self.loader_keys, *self.pipeline_keys}

    def is_similar(self, digests: frozenset[bytes]) -> bool:
        return len(digests - self.service_digests) <= _MAX_CHANGED_FRACTION * len(digests)


class Snapshot(Value, frozen=True):
    loader: bytes
    pipeline: bytes

    def restore_loader(self, loader: ModelLoader) -> None:
        loader.caches = decode_snapshot(zstandard.decompress(self.loader), get_checker_version())

    def restore_pipeline(self, loaded: LoadedModel) -> Pipeline:
        return decode_pipeline(zstandard.decompress(self.pipeline), loaded)


def create_snapshot(loader: ModelLoader, pipeline: Pipeline) -> Snapshot:
    """The last run of `pipeline` must be of the base of `loader`. Both forget the earlier ones."""
    loader.mark_base_used()
    contents = encode_snapshot(loader.caches, get_checker_version()), encode_pipeline(pipeline)
    return Snapshot(*(zstandard.compress(content, 1) for content in contents))


class SnapshotStore:
    """One planner's access. It remembers the last listing that it has read or written."""

    def __init__(self) -> None:
        self._listing = _Listing()
        self._tasks = set[asyncio.Task[None]]()

    async def read_snapshot(
        self, cache: ResultCache, files: Mapping[str, bytes], options: RunOptions
    ) -> Snapshot | None:
        """Return `None` if there is none, or if a part of it is lost or damaged."""
        if _is_small(files):
            return None
        listing = await _read_listing(cache, _get_listing_key(files, options))
        keys = listing.loader_keys, listing.pipeline_keys
        parts = await _read_entries(cache, listing.part_keys)
        if not parts or not all(key in parts for group in keys for key in group):
            return None
        self._listing = listing
        return Snapshot(*(b"".join(map(parts.__getitem__, group)) for group in keys))

    def update_snapshot(
        self,
        cache: ResultCache,
        files: Mapping[str, bytes],
        options: RunOptions,
        loader: ModelLoader,
        pipeline: Pipeline,
    ) -> None:
        """Store a snapshot in the background, unless a similar one is known.

        `files` are the base of `loader`, and the last run of `pipeline`. A fork encodes both.
        """
        assert pipeline.latest_plan is not None
        services = pipeline.latest_plan.index.model.services.values()
        digests = frozenset(service.digest[:_SERVICE_DIGEST_BYTES] for service in services)
        if _is_small(files) or self._listing.is_similar(digests):
            return
        self._listing = _Listing(digests)

        results = poll_forks(
            lambda _: msgspec.msgpack.encode(create_snapshot(loader, pipeline)),
            1,
            0,
            must_fork=True,
        )
        content = next(results)
        key = _get_listing_key(files, options)

        async def write_snapshot() -> None:
            nonlocal content
            with contextlib.closing(results):
                if not await _claim_listing(cache, key, digests):
                    return
                while content is None:
                    await asyncio.sleep(_POLL_SECONDS)
                    content = next(results)
            if content:
                await _write_parts(
                    cache, key, digests, msgspec.msgpack.decode(content, type=Snapshot)
                )
            else:
                _LOGGER.error("the process that encodes a snapshot has failed")

        self._tasks.add(task := asyncio.create_task(write_snapshot()))
        task.add_done_callback(self._tasks.discard)

    async def wait_for_tasks(self) -> None:
        if self._tasks:
            await asyncio.wait(self._tasks)

    def forget_tasks(self) -> None:
        """Leave the snapshot in progress to the parent of this fork."""
        for task in self._tasks:
            task.cancel()
            # The parent may end before it has stored that snapshot.
            self._listing = _Listing()


async def has_snapshot(cache: ResultCache, files: Mapping[str, bytes], options: RunOptions) -> bool:
    """A small model needs none."""
    if _is_small(files):
        return True
    return bool((await _read_listing(cache, _get_listing_key(files, options))).loader_keys)


def _is_small(files: Mapping[str, bytes]) -> bool:
    return sum(map(len, files.values())) < MIN_MODEL_BYTES


def _get_listing_key(file_names: Collection[str], options: RunOptions) -> bytes:
    """An edit keeps the least hash of a file's name, unless it adds or removes that one file."""
    least = min(hashlib.sha256(name.encode()).digest() for name in file_names)
    return compute_digest(("snapshot", get_checker_version(), options, least))


async def _claim_listing(cache: ResultCache, key: bytes, digests: frozenset[bytes]) -> bool:
    """Tell whether this planner is the first to replace the listing with one of `digests`."""
    listing = await _read_listing(cache, key)
    keys = listing.part_keys
    if listing.is_similar(digests) and len(await _read_entries(cache, keys)) == len(keys):
        return False
    claim_key = compute_digest((key, digests, time.time() // _CLAIM_SECONDS))
    entry = create_entry(claim_key, claim_key, secrets.token_bytes())
    return await cache.put_entries([entry]) == [entry]


async def _write_parts(
    cache: ResultCache, key: bytes, digests: frozenset[bytes], snapshot: Snapshot
) -> None:
    groups = list[tuple[bytes, ...]]()
    for content in (snapshot.loader, snapshot.pipeline):
        parts = [content[i : i + _PART_BYTES] for i in range(0, len(content), _PART_BYTES)]
        groups.append(tuple(compute_digest(("snapshot part", part)) for part in parts))
        # One at a time, so that the results of pull requests do not wait behind them.
        for part_key, part in zip(groups[-1], parts, strict=True):
            await cache.put_entries([create_entry(part_key, part_key, part)], should_replace=True)
    await _replace_listing(cache, key, _Listing(digests, *groups))
    _LOGGER.info("stored a snapshot of %d bytes", len(snapshot.loader) + len(snapshot.pipeline))


async def _replace_listing(cache: ResultCache, key: bytes, listing: _Listing) -> None:
    """The parts of the replaced listing stay, because a starting planner may be reading them."""
    previous_key = compute_digest(("previous snapshot", key))
    replaced, obsolete = [await _read_listing(cache, each) for each in (key, previous_key)]
    contents = dict.fromkeys(obsolete.part_keys - replaced.part_keys - listing.part_keys, b"")
    contents[previous_key], contents[key] = map(msgspec.msgpack.encode, (replaced, listing))
    entries = [create_entry(each, each, content) for each, content in contents.items()]
    await cache.put_entries(entries, should_replace=True)


async def _read_listing(cache: ResultCache, key: bytes) -> _Listing:
    content = (await _read_entries(cache, {key})).get(key)
    return _Listing() if content is None else msgspec.msgpack.decode(content, type=_Listing)


async def _read_entries(cache: ResultCache, keys: Collection[bytes]) -> dict[bytes, bytes]:
    """Return the intact ones. Each is one reply, as all parts can exceed the size of a frame."""
    replies = await asyncio.gather(*(cache.get_entries([key]) for key in keys))
    entries = (entry for reply in replies for entry in reply)
    return {entry.key: content for entry in entries if (content := verify_entry(entry))}
