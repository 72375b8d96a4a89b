"""Checks a generated company from an empty cache, and prints each layer's share of the work.

The times are CPU seconds of whole checks, each under the layer that decided it in the end.
"""

import argparse
import asyncio
import json
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from benchmarks.company import generate_company
from retrycheck.checker.local import run_check
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.schema.options import RunOptions
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import LocalResult, create_unknown
from tests.support.executors import TaskExecutor


def measure_check(task, seconds):
    start_time = time.process_time()
    result = run_check(task, {}, SearchBudget(seconds, 2**32))
    if not isinstance(result, LocalResult):
        result = create_unknown("deadline", f"The check took over {seconds} s.")
    return result, time.process_time() - start_time


class MeasuringExecutor:
    def __init__(self, pool, seconds):
        self.measurements = []
        self._pool = pool
        self._seconds = seconds

    async def run_check(self, task_key, task):
        future = self._pool.submit(measure_check, task, self._seconds)
        result, seconds = await asyncio.wrap_future(future)
        goal = task.slice.goal
        layer = result.method if result.verdict == "proven" else result.cause or result.verdict
        self.measurements.append((seconds, layer, f"{goal.operation}/{goal.property}"))
        return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--wide-share", type=float, default=0.1)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--seconds", type=float, default=120, help="the budget of each check")
    arguments = parser.parse_args()
    company = generate_company(arguments.seed, arguments.scale, wide_share=arguments.wide_share)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        executor = MeasuringExecutor(pool, arguments.seconds)
        loaded = ModelLoader().load(company.files)
        run = Pipeline().run(loaded, RunOptions(), MemoryCache(), TaskExecutor(executor))
        summary = asyncio.run(run).summary
    counts, seconds_by_layer = Counter(), Counter()
    for seconds, layer, _ in executor.measurements:
        counts[layer] += 1
        seconds_by_layer[layer] += seconds
    print(json.dumps(summary))
    for layer, seconds in seconds_by_layer.most_common():
        print(f"{layer:20} {counts[layer]:7,} checks {seconds:9.1f} s")
    for seconds, layer, goal_id in sorted(executor.measurements, reverse=True)[:15]:
        print(f"{seconds:7.1f} s {layer:14} {goal_id}")


if __name__ == "__main__":
    main()
