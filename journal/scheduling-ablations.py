"""Runs a company's checks beside a stream of edits, with one feature off. See scheduling.md.

It runs at commit 4a130cc.

PYTHONPATH=. python journal/scheduling-ablations.py default "no batches" "one queue" encoded
"""

import asyncio
import random
import statistics
import sys
import time

import msgspec
from retrycheck.plan.index import ModelIndex
from retrycheck.plan.results import CheckTask
from retrycheck.plan.slicing import build_requirement_slice, iter_obligation_ids

from benchmarks.company import generate_company
from benchmarks.workers import start_workers, sum_cpu_seconds, wait_for_workers
from retrycheck.cluster.credentials import Credentials, generate_secret
from retrycheck.cluster.partitioned.driver import create_partitioned_search
from retrycheck.cluster.partitioned.store import LocalStore
from retrycheck.cluster.pool import WorkerPool
from retrycheck.cluster.scheduling.fairness import BatchSizer
from retrycheck.cluster.scheduling.settings import SchedulerSettings
from retrycheck.model.loader import ModelLoader


class FixedSizer(BatchSizer):
    def record_batch(self, *_):
        pass


async def run_variant(name, tasks):
    settings = SchedulerSettings(short_slice_seconds=100 if name == "no hand-back" else 0.05)
    pool, secret = WorkerPool(create_partitioned_search(LocalStore()), settings), generate_secret()
    address = await pool.listen("127.0.0.1:0", Credentials(secret))
    with start_workers(address, secret, 6) as supervisor:
        await wait_for_workers(pool, 6)
        executor = pool.create_executor("ci")
        if name in ("no batches", "no hand-back"):
            executor._flow.batch_sizer = FixedSizer(1 if name == "no batches" else 32)
        run_check, backlog_tasks = executor.run_check, tasks
        if name == "encoded":
            run_check = executor.run_encoded_check
            backlog_tasks = [msgspec.Raw(msgspec.msgpack.encode(task)) for task in tasks]
        start, cpu = time.perf_counter(), time.process_time()
        backlog = asyncio.gather(*(run_check(b"%d" % i, t) for i, t in enumerate(backlog_tasks)))
        latencies, generator = [], random.Random(0)
        while not (await asyncio.wait([backlog], timeout=0.5))[0]:
            edit = executor if name == "one queue" else pool.create_executor("ci")
            offset, edit_start = generator.randrange(len(tasks) - 10), time.perf_counter()
            edited = tasks[offset : offset + 10]
            await asyncio.gather(*(edit.run_check(generator.randbytes(8), t) for t in edited))
            latencies.append(time.perf_counter() - edit_start)
        print(
            f"{name}: wall {time.perf_counter() - start:.1f} s, "
            f"worker CPU {sum_cpu_seconds(supervisor.children()):.1f} s, "
            f"server {(time.process_time() - cpu) / len(tasks) * 1e6:.0f} us/check, "
            f"edit p50 {statistics.median(latencies):.2f} s, max {max(latencies):.2f} s, "
            f"faults {pool.get_statistics().faulted_checks_total}",
            flush=True,
        )
        await pool.close()


model = ModelLoader().load(generate_company(5, 1).files).model
index = ModelIndex(model)
slices = [build_requirement_slice(index, i) for i in iter_obligation_ids(model)]
for name in sys.argv[1:] * 3:
    asyncio.run(run_variant(name, [CheckTask(slice_, True, True) for slice_ in slices]))
