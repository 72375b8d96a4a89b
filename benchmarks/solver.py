"""Measures the CPU time of the solver alone on generated wide handlers, by task and by handler.

python -m benchmarks.solver [--first-seed 0] [--count 18] [--jobs 4] [--no-reductions]
"""

import argparse
import functools
import statistics
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from benchmarks.company.wide.services import generate_wide_model
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.searches import ScenarioSearch, SearchTask
from retrycheck.slices.slices import Slice
from retrycheck.solver.engine import create_solver_engine


class TaskTime(NamedTuple):
    """`result` is `holds`, `violation`, `limit` or `timeout`."""

    seconds: float
    obligation_id: str
    list_index: int
    result: str


def measure_slice(slice_: Slice, use_reductions: bool, timeout_seconds: float) -> list[TaskTime]:
    """Search the lists of `slice_` under may, up to the first that does not hold."""
    engine = create_solver_engine(ScenarioSearch(slice_, "may", use_reductions, "solver"))
    budget, times = SearchBudget(timeout_seconds, 2**32), list[TaskTime]()
    for index in range(engine.list_count):
        start = time.process_time()
        task_result = engine.search_task(SearchTask(index), budget, threading.Event())
        result = "timeout"
        if task_result is not None:
            summary = task_result.records[0].summary
            result = "violation" if summary.violation else "limit" if summary.limit else "holds"
        name = f"{slice_.goal.operation}/{slice_.goal.property}"
        times.append(TaskTime(time.process_time() - start, name, index, result))
        if result != "holds":
            break
    return times


def measure_handler(seed: int, use_reductions: bool, timeout_seconds: float) -> list[TaskTime]:
    wide = generate_wide_model(seed)
    model = ModelLoader().load({"model.yaml": wide.text.encode()}).model
    slices = (build_requirement_slice(model, name) for name in wide.verdicts)
    return [t for each in slices for t in measure_slice(each, use_reductions, timeout_seconds)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=18)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=60, help="the timeout of each task")
    parser.add_argument("--no-reductions", dest="use_reductions", action="store_false")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    measure = functools.partial(
        measure_handler, use_reductions=arguments.use_reductions, timeout_seconds=arguments.seconds
    )
    totals, undecided_count = [], 0
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for seed, times in zip(seeds, pool.map(measure, seeds), strict=True):
            longest = max(times)
            totals.append(sum(each.seconds for each in times))
            undecided_count += any(each.result in ("limit", "timeout") for each in times)
            print(
                f"seed {seed}: {totals[-1]:.1f} s in {len(times)} tasks; the longest takes "
                f"{longest.seconds:.1f} s: {longest.obligation_id}, list {longest.list_index}, "
                f"{longest.result}",
                flush=True,
            )
    print(
        f"{len(totals) - undecided_count} of {len(totals)} handlers decided; "
        f"p50 {statistics.median(totals):.1f} s, at most {max(totals):.1f} s"
    )


if __name__ == "__main__":
    main()
