"""Time the partitioned search of one leaf, with checkpoints on, and check its coverage.

On one machine, `--local` starts the workers, and `--kill-at` kills some of them:

    python -m benchmarks.partitioned_search --workers 8 --local --bounds inputs=3,concurrency=3

On several machines, set RETRYCHECK_CLUSTER_SECRET everywhere, pass `--listen 0.0.0.0:7400`, run
`retrycheck worker --server HOST:7400 --data-dir DIR` on each machine, and inject faults from
outside. All runs must give the same state count and digest, and those of `--expect` if it is given.
"""

import argparse
import asyncio
import contextlib
import json
import logging
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from retrycheck.checker.coverage import is_exhaustive, sum_coverage
from retrycheck.cluster.credentials import SECRET_VARIABLE, generate_secret, load_credentials
from retrycheck.cluster.interfaces import PartitionedTask
from retrycheck.cluster.partitioned.driver import create_partitioned_search
from retrycheck.cluster.partitioned.settings import Settings
from retrycheck.cluster.partitioned.store import LocalStore
from retrycheck.cluster.pool import WorkerPool
from retrycheck.cluster.scheduling.settings import SchedulerSettings
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.schema.values import compute_digest
from retrycheck.slices.searches import ScenarioSearch, SearchResult, SearchTask

PROGRESS_SECONDS = 5.0


def parse_mapping(text):
    return {name: json.loads(value) for name, value in (i.split("=") for i in text.split(","))}


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--model", type=Path, default=Path(__file__).with_name("hot_operation.yaml")
    )
    parser.add_argument("--obligation", default="ledger.settle/idempotency")
    parser.add_argument("--bounds", type=parse_mapping, default={})
    parser.add_argument("--list", type=int, default=0, help="the index of the list of inputs")
    parser.add_argument("--reductions", action="store_true")
    parser.add_argument("--workers", type=int, required=True, help="the number to wait for and use")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--listen", default="127.0.0.1:0")
    parser.add_argument("--local", action="store_true", help="start the workers on this machine")
    parser.add_argument("--kill-at", type=float, nargs="*", default=[], metavar="SECONDS")
    parser.add_argument("--expect", metavar="COUNT:DIGEST")
    parser.add_argument("--settings", type=parse_mapping, default={}, metavar="NAME=VALUE,...")
    return parser.parse_args()


def create_task(arguments):
    loaded = ModelLoader().load({arguments.model.name: arguments.model.read_bytes()})
    checked_slice = build_requirement_slice(loaded.model, arguments.obligation, arguments.bounds)
    scenario_search = ScenarioSearch(checked_slice, "may", arguments.reductions)
    task = SearchTask(arguments.list)
    return PartitionedTask(compute_digest(scenario_search), scenario_search, task)


@contextlib.contextmanager
def start_local_workers(address, worker_count):
    """Yield the file that lists their process identifiers."""
    with tempfile.TemporaryDirectory() as directory:
        pid_file = Path(directory) / "pids.json"
        options = f"--server {address} --processes {worker_count} --log-level warning".split()
        paths = ["--data-dir", directory, "--pid-file", str(pid_file)]
        options += ["--parent-pid", str(os.getpid())]
        with subprocess.Popen(
            [sys.executable, "-m", "retrycheck", "worker", *options, *paths]
        ) as node:
            try:
                yield pid_file
            finally:
                node.terminate()


def kill_local_worker(pid_file):
    os.kill(random.choice(json.loads(pid_file.read_text())), signal.SIGKILL)


class MeasuredLease:
    """A `WorkerLease` of at most `worker_count` workers that logs the progress."""

    def __init__(self, lease, worker_count):
        self._lease, self._worker_count = lease, worker_count
        self._log_time, self._logged_count = time.monotonic(), 0

    def __getattr__(self, name):
        return getattr(self._lease, name)

    def get_worker_limit(self):
        return min(self._worker_count, self._lease.get_worker_limit())

    def report_progress(self, state_count, frontier_count):
        if (seconds := time.monotonic() - self._log_time) >= PROGRESS_SECONDS:
            rate = (state_count - self._logged_count) / seconds
            logging.info(
                "%.3g states, %.3g in the frontier, %.3g/s", state_count, frontier_count, rate
            )
            self._log_time, self._logged_count = time.monotonic(), state_count


async def time_search(pool, search, task, worker_count):
    start_time = time.monotonic()
    with pool.open_lease() as lease:
        records = (await search(task, MeasuredLease(lease, worker_count))).records
    seconds, scenario_search = time.monotonic() - start_time, SearchResult(1, records)
    first_records = tuple(
        msgspec.structs.replace(item, list_index=0, subtask_count=0) for item in records
    )
    if not is_exhaustive(SearchResult(1, first_records)):
        sys.exit(f"no proof after {seconds:.1f} s: {records[0].summary}")
    coverage = sum_coverage(scenario_search)
    rate = coverage.state_count / seconds
    print(
        f"{coverage.state_count}:{coverage.digest} in {seconds:.1f} s on {worker_count} workers, "
        f"{rate / 1e6:.2f}M states/s, {rate / worker_count / 1e6:.3f}M for each worker",
        flush=True,
    )
    return f"{coverage.state_count}:{coverage.digest}"


async def run_benchmark(arguments):
    settings = Settings(**arguments.settings)
    pool = WorkerPool(
        create_partitioned_search(LocalStore(), settings), SchedulerSettings(reserved_fraction=0)
    )
    address = await pool.listen(arguments.listen, load_credentials(None))
    task, results = create_task(arguments), {arguments.expect} - {None}
    with contextlib.ExitStack() as resources:
        if arguments.local:
            pid_file = resources.enter_context(start_local_workers(address, arguments.workers))
        try:
            for _ in range(arguments.runs):
                while pool.count_workers() < arguments.workers:
                    await asyncio.sleep(0.1)
                loop = asyncio.get_running_loop()
                kills = [loop.call_later(s, kill_local_worker, pid_file) for s in arguments.kill_at]
                # A store would keep the result of the previous run.
                search = create_partitioned_search(LocalStore(), settings)
                results.add(await time_search(pool, search, task, arguments.workers))
                for kill in kills:
                    kill.cancel()
        finally:
            await pool.close()
    if len(results) > 1:
        sys.exit(f"the results differ: {sorted(results)}")


def main():
    arguments = parse_arguments()
    if arguments.kill_at and not arguments.local:
        sys.exit("--kill-at needs --local")
    if arguments.local:
        os.environ[SECRET_VARIABLE] = generate_secret()
    logging.basicConfig(
        level=logging.INFO, format="%(asctime)s.%(msecs)03d %(message)s", datefmt="%X"
    )
    logging.getLogger("retrycheck.cluster.partitioned").setLevel(logging.DEBUG)
    asyncio.run(run_benchmark(arguments))


if __name__ == "__main__":
    main()
