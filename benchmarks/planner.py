"""Time one planner on the pull requests of a generated company, without workers or a store.

Run `python -m benchmarks.planner [--tangled | --flows] [--scale 3] [--snapshot FILE]`. Each check
is answered at once with a proof, so the reports have hazards, but no findings. If `--snapshot`
names a file that exists, the planner starts from it. Otherwise that file is written.
"""

import argparse
import asyncio
import itertools
import statistics
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil

from benchmarks.company import generate_company, iter_edits
from retrycheck.cluster.messages import encode_raw
from retrycheck.model.loader import LoadedModel
from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.interfaces import ResultCallback
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.rollouts import add_rollout, check_rollout
from retrycheck.report.build import RenderedReport
from retrycheck.schema.options import RunOptions
from retrycheck.service.planner import collector
from retrycheck.service.planner.session import PlannerMemory
from retrycheck.service.planner.snapshots import Snapshot, create_snapshot
from retrycheck.service.storage.blobs import compress_blobs
from retrycheck.service.storage.reports import build_pages
from retrycheck.slices.results import CheckTask, LocalResult

OPTIONS = RunOptions()
PROOF = encode_raw(LocalResult("proven", "rule", "assumed", rule="assumed"))


class ProvingExecutor:
    def open_stream(self, deliver_results: ResultCallback) -> "ProvingStream":
        return ProvingStream(deliver_results)

    async def fetch_interim_results(self, task_keys: Sequence[bytes]) -> dict[bytes, LocalResult]:
        return {}


class ProvingStream(NamedTuple):
    deliver_results: ResultCallback

    def submit_checks(self, tasks: dict[bytes, CheckTask]) -> None:
        for task in tasks.values():
            encode_raw(task)
        asyncio.get_running_loop().call_soon(self.deliver_results, [(key, PROOF) for key in tasks])

    def cancel_checks(self, task_keys: Sequence[bytes]) -> None:
        pass


class Planner:
    """Does for each run what `PlannerSession` does."""

    def __init__(self, base_files: dict[str, bytes]) -> None:
        self.memory, self.base_files = PlannerMemory(), base_files
        self._cache, self._stored_digests = MemoryCache(), set[bytes]()
        self.control = RunControl()

    async def run_model(self, loaded: LoadedModel, is_base: bool = False) -> RenderedReport:
        pipeline, executor = self.memory.pipeline, ProvingExecutor()
        return await pipeline.run(
            loaded, OPTIONS, self._cache, executor, self.control, is_base=is_base
        )

    def _load_files(self, files: dict[str, bytes], is_base: bool = False) -> LoadedModel:
        self.control = RunControl()
        with self.control.timer.measure_phase("load"):
            return self.memory.loader.load(files, is_base)

    def measure_phases(self) -> Counter[str]:
        """Return the seconds of the last run by phase."""
        self.control.timer.start_phase("other")
        return Counter(self.control.timer.seconds)

    async def run_base(self) -> None:
        self.base = self._load_files(self.base_files, is_base=True)
        self._count_new_bytes(await self.run_model(self.base, is_base=True))
        collector.start_collector()
        collector.collect_while_idle()

    async def run_edit(self, changed_files: dict[str, bytes]) -> int:
        """Return the number of bytes that the store would gain."""
        report = await self.run_model(edit := self._load_files(self.base_files | changed_files))
        timer, self.control = self.control.timer, RunControl()
        with timer.measure_phase("rollout"):
            rollout = await check_rollout(self.run_model, self.base, edit, OPTIONS, report)
        self.control.timer = timer
        return self._count_new_bytes(add_rollout(report, rollout))

    def _count_new_bytes(self, report: RenderedReport) -> int:
        pages, stored = build_pages([c.digest for c in report.chunks]), self._stored_digests
        blobs = compress_blobs(
            (c.digest, c.content) for c in report.chunks if c.digest not in stored
        )
        new = [(blob.digest, blob.frame) for blob in blobs] + [
            p for p in pages if p[0] not in stored
        ]
        stored.update(digest for digest, _ in new)
        return sum(len(digest) + len(content) for digest, content in new) + 32 * len(pages)


def format_percentiles(values: list[float]) -> str:
    cuts = statistics.quantiles(values, n=100, method="inclusive")
    return f"p50 {cuts[49]:.3g}, p90 {cuts[89]:.3g}, p99 {cuts[98]:.3g}"


def format_phases(runs: Sequence[Counter[str]]) -> str:
    total = sum(runs, Counter[str]())
    return ", ".join(f"{phase} {seconds / len(runs):.3f}" for phase, seconds in total.most_common())


async def measure_planner(arguments: argparse.Namespace) -> None:
    shape = {"is_tangled": arguments.tangled, "has_flows": arguments.flows}
    company = generate_company(arguments.seed, arguments.scale, **shape)
    edits = [
        e
        for e in itertools.islice(iter_edits(company, 1), arguments.edits)
        if e.kind != "busiest_topic"
    ]
    edits.append(next(iter_edits(company, 2, {"busiest_topic": 1})))
    planner, path, start_time = Planner(company.files), arguments.snapshot, time.monotonic()
    collector.defer_collector()
    if is_restored := path and path.exists():
        snapshot = msgspec.msgpack.decode(path.read_bytes(), type=Snapshot)
        snapshot.restore_loader(planner.memory.loader)
        planner.memory.pipeline = snapshot.restore_pipeline(
            planner.memory.loader.load(company.files)
        )
    await planner.run_base()
    print(f"{'from a snapshot' if is_restored else 'cold'}: {time.monotonic() - start_time:.1f} s")
    print(f"  by phase: {format_phases([planner.measure_phases()])}")
    phases = list[Counter[str]]()
    megabytes = [psutil.Process().memory_info().rss >> 20]
    seconds, kilobytes = list[float](), list[float]()
    for edit in edits:
        start_time = time.monotonic()
        kilobytes.append(await planner.run_edit(edit.changed_files) / 1000)
        seconds.append(time.monotonic() - start_time)
        phases.append(planner.measure_phases())
        megabytes.append(psutil.Process().memory_info().rss >> 20)
        await planner.run_base()
    print(f"first edit: {seconds[0]:.2f} s; busiest topic: {seconds.pop():.2f} s")
    print(f"  busiest topic by phase: {format_phases([phases.pop()])}")
    print(f"  mean edit by phase: {format_phases(phases)}")
    print(
        f"seconds: {format_percentiles(seconds)}; stored kB: {format_percentiles(kilobytes[:-1])}"
    )
    print(f"MiB after each quarter of the edits: {megabytes[:: len(edits) // 4]}")
    if path and not is_restored:
        snapshot = create_snapshot(planner.memory.loader, planner.memory.pipeline)
        print(f"snapshot: {path.write_bytes(msgspec.msgpack.encode(snapshot)) >> 20} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--edits", type=int, default=100)
    parser.add_argument("--tangled", action="store_true")
    parser.add_argument("--flows", action="store_true")
    parser.add_argument("--snapshot", type=Path)
    asyncio.run(measure_planner(parser.parse_args()))


if __name__ == "__main__":
    main()
