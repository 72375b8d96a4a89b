"""Starts many worker processes on this machine, to find what grows with their number.

For each count it measures the join, the idle cost, ordinary edits and a backlog, with checks of a
generated company. It exits with 1 if a result differs from that of the same check in one process.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import random
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor

import msgspec
import psutil

from benchmarks.company import generate_company
from retrycheck.checker.local import run_check
from retrycheck.cluster.credentials import SECRET_VARIABLE, Credentials, generate_secret
from retrycheck.cluster.partitioned.driver import create_partitioned_search
from retrycheck.cluster.partitioned.store import LocalStore
from retrycheck.cluster.pool import WorkerPool
from retrycheck.cluster.scheduling.instructions import KeyedResult
from retrycheck.forks import count_usable_cores
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
from retrycheck.relations.index import ModelIndex
from retrycheck.search.engine import load_kernel
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import CheckTask

CHECK_BUDGET = SearchBudget(seconds=3600, memory_bytes=2**30)
IDLE_SECONDS = 5
EDIT_COUNT = 50
CHECKS_PER_EDIT = 30
MEBIBYTE = 2**20

# The encodings of a task and of its result.
Sample = tuple[bytes, bytes]

_task_numbers = itertools.count()


def create_sample(encoded_task: bytes) -> Sample:
    task = msgspec.msgpack.decode(encoded_task, type=CheckTask)
    return encoded_task, msgspec.msgpack.encode(run_check(task, {}, CHECK_BUDGET))


def create_samples(seed: int) -> list[Sample]:
    """Return the check of each requirement of a company, with its result without a scheduler."""
    model = ModelLoader().load(generate_company(seed, scale=1).files).model
    index = ModelIndex(model)
    slices = (build_requirement_slice(index, name) for name in iter_obligation_ids(model))
    tasks = (msgspec.msgpack.encode(CheckTask(slice_, True, True)) for slice_ in slices)
    load_kernel()
    with ProcessPoolExecutor(min(count_usable_cores(), 8)) as processes:
        return list(processes.map(create_sample, tasks, chunksize=16))


async def time_checks(pool: WorkerPool, samples: Sequence[Sample]) -> float:
    def store_results(batch: list[KeyedResult]) -> None:
        results.update(batch)
        if len(results) == len(samples):
            completion.set()

    results: dict[bytes, msgspec.Raw] = {}
    completion = asyncio.Event()
    tasks = [(next(_task_numbers).to_bytes(32), msgspec.Raw(task)) for task, _ in samples]
    start_time = time.perf_counter()
    pool.open_stream("benchmark", store_results).submit_checks(tasks)
    await completion.wait()
    seconds = time.perf_counter() - start_time
    for (task_key, _), (_, expected) in zip(tasks, samples, strict=True):
        if (result := bytes(results[task_key])) != expected:
            decode = msgspec.msgpack.decode
            sys.exit(f"expected {decode(expected)}, but got {decode(result)}")
    return seconds


@contextlib.contextmanager
def start_workers(address: str, secret: str, worker_count: int) -> Iterator[psutil.Process]:
    command = [sys.executable, "-m", "retrycheck", "worker", f"--server={address}", "--memory=512"]
    command += [f"--processes={worker_count}", f"--parent-pid={os.getpid()}"]
    command += ["--log-level=warning"]
    with subprocess.Popen(command, env=os.environ | {SECRET_VARIABLE: secret}) as supervisor:
        try:
            yield psutil.Process(supervisor.pid)
        finally:
            supervisor.terminate()


def sum_cpu_seconds(processes: Sequence[psutil.Process]) -> float:
    return sum(times.user + times.system for times in map(psutil.Process.cpu_times, processes))


async def wait_for_workers(pool: WorkerPool, worker_count: int) -> None:
    while pool.count_workers() < worker_count:
        await asyncio.sleep(0.01)


async def measure_cluster(
    worker_count: int, samples: Sequence[Sample], backlog_size: int
) -> dict[str, float]:
    generator, secret, server = random.Random(worker_count), generate_secret(), psutil.Process()
    pool = WorkerPool(create_partitioned_search(LocalStore()))
    address = await pool.listen("127.0.0.1:0", Credentials(secret))
    figures: dict[str, float] = {"workers": worker_count}
    start_time, server_bytes = time.perf_counter(), server.memory_info().rss
    with start_workers(address, secret, worker_count) as supervisor:
        await wait_for_workers(pool, worker_count)
        figures["join s"] = time.perf_counter() - start_time
        figures["server +MiB"] = (server.memory_info().rss - server_bytes) / MEBIBYTE

        workers = supervisor.children()
        worker_seconds, server_seconds = sum_cpu_seconds(workers), time.process_time()
        await asyncio.sleep(IDLE_SECONDS)
        figures["idle server %"] = 100 * (time.process_time() - server_seconds) / IDLE_SECONDS
        figures["idle workers %"] = 100 * (sum_cpu_seconds(workers) - worker_seconds) / IDLE_SECONDS

        latencies = [
            await time_checks(pool, generator.sample(samples, CHECKS_PER_EDIT))
            for _ in range(EDIT_COUNT)
        ]
        figures["edit p50 ms"] = 1000 * statistics.median(latencies)
        figures["edit max ms"] = 1000 * max(latencies)

        backlog = list(itertools.islice(itertools.cycle(samples), backlog_size))
        worker_seconds, server_seconds = sum_cpu_seconds(workers), time.process_time()
        figures["backlog s"] = await time_checks(pool, backlog)
        figures["server us/check"] = 1e6 * (time.process_time() - server_seconds) / backlog_size
        figures["worker us/check"] = (
            1e6 * (sum_cpu_seconds(workers) - worker_seconds) / backlog_size
        )
        figures["MiB/worker"] = workers[0].memory_full_info().uss / MEBIBYTE
        figures["lost"] = pool.get_statistics().lost_workers_total
        await pool.close()
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.workers", description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[8, 64, 500, 1000])
    parser.add_argument("--backlog", type=int, default=50_000, help="the number of checks")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    samples = create_samples(arguments.seed)
    search_count = sum(msgspec.msgpack.decode(item)["method"] == "search" for _, item in samples)
    print(f"{len(samples)} distinct checks, {search_count} of them by search")
    for worker_count in arguments.workers:
        figures = asyncio.run(measure_cluster(worker_count, samples, arguments.backlog))
        print(", ".join(f"{name} {value:.4g}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
