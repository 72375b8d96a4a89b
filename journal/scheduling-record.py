"""Records the checks of a company and of its edits, with their CPU times. See scheduling.md.

PYTHONPATH=. python journal/scheduling-record.py SEED OUTPUT_FILE
"""

import asyncio
import itertools
import pickle
import sys
import time
from concurrent.futures import ProcessPoolExecutor

import msgspec
from retrycheck.pipeline.task_streams import TaskExecutor
from retrycheck.plan.options import RunOptions
from retrycheck.plan.results import CheckTask, LocalResult
from retrycheck.search.sweep import load_kernel, lower_sweep

from benchmarks.company import EDIT_KINDS, generate_company, iter_edits
from retrycheck.checker import sweeper
from retrycheck.checker.local import run_check
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.search.interfaces import SearchBudget

sweeps = []


class TimedSearch:
    def __init__(self, sweep):
        start_time = time.process_time()
        self.search = lower_sweep(sweep)
        self.scenario_count = self.search.scenario_count
        self.lowering_seconds = time.process_time() - start_time
        self.key = hash(msgspec.msgpack.encode(sweep))

    def search_scenarios(self, *arguments):
        start_time = time.process_time()
        result = self.search.search_scenarios(*arguments)
        sweeps.append(
            {
                "key": self.key,
                "lowering_seconds": self.lowering_seconds,
                "seconds": time.process_time() - start_time,
                "scenario_count": self.scenario_count,
                "state_counts": [record.state_count for record in result.records],
                "is_violated": result.records[-1].findings.violation is not None,
            }
        )
        return result


def profile_check(encoded_task):
    sweeps.clear()
    start_time = time.process_time()
    task = msgspec.msgpack.decode(encoded_task, type=CheckTask)
    result = msgspec.msgpack.encode(run_check(task, {}, SearchBudget(1000, 2**31)))
    seconds = time.process_time() - start_time
    return {"task": encoded_task, "result": result, "seconds": seconds, "sweeps": sweeps}


class RecordingExecutor:
    def __init__(self, processes):
        self.processes = processes
        self.checks = []

    async def run_check(self, task_key, task):
        check = {"key": task_key}
        self.checks.append(check)
        future = self.processes.submit(profile_check, msgspec.msgpack.encode(task))
        check |= await asyncio.wrap_future(future)
        return msgspec.msgpack.decode(check["result"], type=LocalResult)


async def record_runs(seed, processes):
    company = generate_company(seed, 1)
    edits = [
        *itertools.islice(iter_edits(company, seed, EDIT_KINDS), 200),
        *itertools.islice(iter_edits(company, seed, {"busiest_topic": 1}), 2),
    ]
    loader, pipeline, cache, runs = ModelLoader(), Pipeline(), MemoryCache(), []
    for kind, changes in [("empty_cache", {}), *((e.kind, e.changed_files) for e in edits)]:
        executor = RecordingExecutor(processes)
        files = {name: data for name, data in {**company.files, **changes}.items() if data}
        await pipeline.run(loader.load(files), RunOptions(), cache, TaskExecutor(executor))
        runs.append((kind, [check for check in executor.checks if "result" in check]))
    return runs


if __name__ == "__main__":
    sweeper.lower_sweep = TimedSearch
    load_kernel()
    with ProcessPoolExecutor(4) as processes, open(sys.argv[2], "wb") as output:
        processes.submit(int).result()
        pickle.dump(asyncio.run(record_runs(int(sys.argv[1]), processes)), output)
