"""The requests of `benchmarks.overload`, which a file can hold for several loads."""

import argparse
import hashlib
import itertools
import math
import random
from collections.abc import Iterator, Mapping

import msgspec
import zstandard

from benchmarks.company import Company, Edit, iter_edits
from benchmarks.pull_request_load import create_company
from retrycheck.client.manifest import build_manifest, encode_page, iter_pages
from retrycheck.forks import map_in_forks

MAX_STACK_DEPTH = 8
# One process generates this many edits, which favor the same services.
_BATCH_SIZE = 500
# An edit of a topic can make another edit invalid although they share no file.
_TOPIC_KINDS = ("ordinary_topic", "busiest_topic")


class PullRequest(msgspec.Struct):
    """`blobs` are those that the company lacks, and `seeded_bugs` those of the edited services.

    At a `depth` above 0, the files also have the edits of that many earlier entries of a merge
    queue, and the base is the run of the last of those, which has the index `base_index`.
    """

    kind: str
    manifest: list[str]
    blobs: dict[str, bytes]
    seeded_bugs: list[str]
    depth: int = 0
    base_index: int | None = None


class Workload(msgspec.Struct):
    base: PullRequest
    pull_requests: list[PullRequest]


def load_workload(arguments: argparse.Namespace) -> Workload:
    """Read the file `--workload`. If it does not exist, generate the workload and write it."""
    path = arguments.workload
    if path and path.exists():
        return msgspec.msgpack.decode(zstandard.decompress(path.read_bytes()), type=Workload)
    company = create_company(arguments)
    manifest = build_manifest(company.files)
    base = PullRequest("base", manifest.page_digests, manifest.blobs, list(company.seeded_bugs))

    def encode_batch(batch_index: int) -> bytes:
        seed, offset = f"{arguments.edit_seed}/{batch_index}", batch_index * _BATCH_SIZE
        requests = _iter_pull_requests(company, base, seed, arguments.stacked_share, offset)
        count = min(_BATCH_SIZE, arguments.edit_count - offset)
        return msgspec.msgpack.encode(list(itertools.islice(requests, count)))

    workload = Workload(base, [])
    for batch in map_in_forks(encode_batch, math.ceil(arguments.edit_count / _BATCH_SIZE)):
        workload.pull_requests += msgspec.msgpack.decode(batch, type=list[PullRequest])
    if path:
        path.write_bytes(zstandard.compress(msgspec.msgpack.encode(workload)))
    return workload


def _iter_pull_requests(
    company: Company, base: PullRequest, seed: str, stacked_share: float, offset: int
) -> Iterator[PullRequest]:
    rng, digests = random.Random(seed), _map_digests(company.files)
    stack: dict[int, Edit] = {}
    for index, edit in enumerate(iter_edits(company, rng.getrandbits(32)), offset):
        earlier: dict[int, Edit] = {}
        if rng.random() < stacked_share and edit.services and edit.kind not in _TOPIC_KINDS:
            stacked_services = {name for each in stack.values() for name in each.services}
            if stacked_services.isdisjoint(edit.services):
                earlier = stack if len(stack) < MAX_STACK_DEPTH else {}
                stack = earlier | {index: edit}
        files = {n: c for each in (*earlier.values(), edit) for n, c in each.changed_files.items()}
        changed_digests = _map_digests(files)
        pages = list(map(encode_page, iter_pages(digests | changed_digests)))
        manifest = [hashlib.sha256(page).hexdigest() for page in pages]
        blobs = {changed_digests[name]: content for name, content in files.items()}
        blobs |= {d: page for d, page in zip(manifest, pages, strict=True) if d not in base.blobs}
        bugs = [bug for bug in edit.seeded_bugs if bug.partition(".")[0] in edit.services]
        yield PullRequest(
            edit.kind, manifest, blobs, bugs, len(earlier), max(earlier, default=None)
        )


def _map_digests(files: Mapping[str, bytes]) -> dict[str, str]:
    return {name: hashlib.sha256(content).hexdigest() for name, content in files.items()}
