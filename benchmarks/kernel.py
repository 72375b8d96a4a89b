"""Times the search kernel on one core, beside SPIN and Rumur, and checks every verdict.

python -m benchmarks.kernel [verdict] [throughput] [roofline] [reductions] [hot] [company]
    [--repeats 3]

`verdict` and `throughput` need the Debian packages spin, rumur and gcc.
"""

import argparse
import gc
import multiprocessing
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.company import generate_company
from benchmarks.rule_coverage import iter_slices
from benchmarks.sections import parse_section_arguments
from retrycheck.checker import local
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.engines import search_in_order
from retrycheck.files import read_model_files
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.relations.index import ModelIndex
from retrycheck.search.engine import Reduction, load_kernel, lower_search
from retrycheck.search.native.records import Vector
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import CheckTask, LocalResult
from retrycheck.slices.searches import FULL_LIMITS, ScenarioSearch, SearchTask

DIRECTORY = Path(__file__).parent
HOT_MODEL = DIRECTORY / "hot_operation.yaml"
HOT_OBLIGATION = "ledger.settle/idempotency"
COMPANY_SEED = 1
BUDGET = SearchBudget(seconds=600, memory_bytes=16 << 30)


class Bounds(NamedTuple):
    inputs: int
    concurrency: int
    retries: int
    redeliveries: int


class Measurement(NamedTuple):
    seconds: float
    state_count: int = 0
    memory_bytes: int = 0


VERDICT_BOUNDS = Bounds(3, 3, 2, 1)
# The kernel follows the whole language, so it has as many states here as SPIN has at the above.
THROUGHPUT_BOUNDS = Bounds(3, 3, 1, 1)
REDUCTION_BOUNDS = Bounds(3, 2, 2, 1)


def run_command(command: str, directory: str) -> str:
    return subprocess.run(
        command, shell=True, cwd=directory, check=True, capture_output=True, text=True
    ).stdout


def find_number(pattern: str, output: str) -> int:
    match = re.search(pattern, output)
    if match is None:
        raise SystemExit(f"expected {pattern!r} in:\n{output}")
    return int(float(match[1]))


def run_spin(bounds: Bounds) -> Measurement:
    """Time generation, compilation and search, with partial-order reduction on."""
    definitions = " ".join(f"-D{name}={value}" for name, value in zip("NCRD", bounds, strict=True))
    with tempfile.TemporaryDirectory() as directory:
        shutil.copy(DIRECTORY / "hot_operation.pml", directory)
        start = time.perf_counter()
        output = run_command(
            f"spin {definitions} -a hot_operation.pml && "
            "gcc -O2 -w -DSAFETY -DNOFAIR -DMEMLIM=20000 -o pan pan.c && ./pan -w27 -m10000",
            directory,
        )
    seconds = time.perf_counter() - start
    if find_number(r"errors: (\d+)", output) or re.search("too small|not completed", output):
        raise SystemExit(f"SPIN did not prove the invariant:\n{output}")
    megabytes = find_number(r"([\d.]+)\s+total actual memory", output)
    return Measurement(seconds, find_number(r"([\d.e+]+) states, stored", output), megabytes << 20)


def run_rumur(bounds: Bounds) -> Measurement:
    """Time generation, compilation and search, with symmetry reduction on."""
    source = (DIRECTORY / "hot_operation.m").read_text().replace("@BUG@", "false")
    for name, value in zip("NCRD", bounds, strict=True):
        source = source.replace(f"@{name}@", str(value))
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "m.m").write_text(source)
        start = time.perf_counter()
        output = run_command(
            "rumur --threads 1 --symmetry-reduction heuristic --deadlock-detection off "
            "--scalarset-schedules off -o m.c m.m && "
            "gcc -std=c11 -O3 -march=native -mcx16 -o m m.c -lpthread && ./m",
            directory,
        )
    seconds = time.perf_counter() - start
    if "No error found" not in output:
        raise SystemExit(f"Rumur did not prove the invariant:\n{output[-2000:]}")
    return Measurement(seconds, find_number(r"(\d+) states, \d+ rules fired", output))


def run_check(bounds: Bounds) -> Measurement:
    """Time `retrycheck check` from its start to its exit, which is 0 only for a proof."""
    overrides = ",".join(f"{name}={value}" for name, value in bounds._asdict().items())
    start = time.perf_counter()
    output = run_command(
        f"{sys.executable} -m retrycheck check {HOT_MODEL.name} --select {HOT_OBLIGATION} "
        f"--bounds {overrides} --no-rules --no-cache --jobs 1 --format json",
        str(DIRECTORY),
    )
    return Measurement(time.perf_counter() - start, find_number(r'"state_count":\s*(\d+)', output))


def _run_search(
    path: Path, obligation_id: str, bounds: Bounds | None, reductions: Iterable[Reduction]
) -> tuple[Measurement, bool]:
    model = ModelLoader().load(read_model_files(path)).model
    slice_ = build_requirement_slice(model, obligation_id, bounds._asdict() if bounds else {})
    start, start_kibibytes = time.perf_counter(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    search = lower_search(ScenarioSearch(slice_, "may", use_reductions=True), reductions)
    tree, _, tasks = search_in_order(search, FULL_LIMITS, BUDGET)
    seconds, result = time.perf_counter() - start, tree.build_result()
    has_violation = result.find_violation() is not None
    if not has_violation and (tasks or not is_exhaustive(result)):
        raise SystemExit(f"the search of {obligation_id} reached a limit")
    kibibytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - start_kibibytes
    state_count = sum(record.state_count for record in result.records)
    return Measurement(seconds, state_count, kibibytes << 10), has_violation


def run_kernel(
    path: Path,
    obligation_id: str,
    bounds: Bounds | None,
    reductions: Iterable[Reduction],
    is_violated: bool = False,
) -> Measurement:
    """Search every scenario in a new process, whose growth is the memory of the search."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        future = executor.submit(_run_search, path, obligation_id, bounds, tuple(reductions))
        measurement, has_violation = future.result()
    if has_violation != is_violated:
        raise SystemExit(f"{obligation_id}: expected violation={is_violated}")
    return measurement


def compare_runs(runs: dict[str, Callable[[], Measurement]], repeat_count: int) -> None:
    """Run the candidates alternately, and print every time."""
    rounds = [[run() for run in runs.values()] for _ in range(repeat_count)]
    for name, measurements in zip(runs, zip(*rounds, strict=True), strict=True):
        best = min(measurements)
        times = " ".join(f"{each.seconds:.3f}" for each in measurements)
        memory = f", {best.memory_bytes / best.state_count:.0f} bytes a state"
        print(
            f"{name}: {times} s, {best.state_count:,} states, at best "
            f"{best.state_count / best.seconds / 1e6:.2f}M states/s"
            f"{memory if best.memory_bytes and best.state_count > 1e6 else ''}",
            flush=True,
        )


def compare_verdict_times(repeat_count: int) -> None:
    runs = {
        "retrycheck check": lambda: run_check(VERDICT_BOUNDS),
        "Rumur": lambda: run_rumur(VERDICT_BOUNDS),
    }
    compare_runs(runs, repeat_count)


def compare_throughput(repeat_count: int) -> None:
    runs = {
        "kernel without reductions": lambda: run_kernel(
            HOT_MODEL, HOT_OBLIGATION, THROUGHPUT_BOUNDS, ()
        ),
        "SPIN": lambda: run_spin(VERDICT_BOUNDS),
    }
    compare_runs(runs, repeat_count)


def count_transitions_per_state() -> float:
    """Return the mean number of successors in the last list's first leaf at `REDUCTION_BOUNDS`."""
    model = ModelLoader().load(read_model_files(HOT_MODEL)).model
    slice_ = build_requirement_slice(model, HOT_OBLIGATION, REDUCTION_BOUNDS._asdict())
    search = lower_search(ScenarioSearch(slice_, "may", use_reductions=False))
    task = SearchTask(search.list_count - 1)
    space = search.open_state_space(task, search.prepare_context(task))
    visited = space.create_state_set(BUDGET.memory_bytes)
    successors = np.empty((1 << 14, space.word_count), np.uint64)
    parent_indexes, is_new = np.empty(len(successors), np.int32), np.empty(len(successors), bool)
    visited.insert_states(space.get_initial_states(), is_new)
    next_index = transition_count = 0
    while next_index < len(visited):
        frontier = visited.get_states(next_index, len(visited))
        expansion = space.expand_states(frontier, successors, parent_indexes)
        if expansion.wider_context is not None:
            raise SystemExit("saturation missed a value of the scenario")
        visited.insert_states(successors[: expansion.successor_count], is_new)
        next_index += expansion.expanded_count
        transition_count += expansion.successor_count
    return transition_count / len(visited)


def measure_roofline(repeat_count: int) -> None:
    """Time what every exact search must do: touch new memory, and load from random addresses."""
    word_count = 1 << 26
    indexes = np.random.default_rng(0).integers(0, word_count, word_count // 4)
    loaded = np.ones_like(indexes)
    for _ in range(repeat_count):
        words, start = Vector.reserve(word_count, 0).words, time.perf_counter()
        words.fill(1)
        touch_time = time.perf_counter()
        words.take(indexes, out=loaded, mode="clip")
        load_nanoseconds = (time.perf_counter() - touch_time) / len(indexes) * 1e9
        touch_nanoseconds = (touch_time - start) / words.nbytes * 1e9
        print(f"load: {load_nanoseconds:.1f} ns, first touch: {touch_nanoseconds:.2f} ns a byte")
    print(f"transitions for each state: {count_transitions_per_state():.2f}")


def compare_reductions(repeat_count: int) -> None:
    def create_run(bounds: Bounds, reductions: Iterable[Reduction]) -> Callable[[], Measurement]:
        return lambda: run_kernel(HOT_MODEL, HOT_OBLIGATION, bounds, reductions)

    runs = {"none": create_run(REDUCTION_BOUNDS, ())}
    runs |= {f"only {each.name}": create_run(REDUCTION_BOUNDS, (each,)) for each in Reduction}
    for omitted in Reduction:
        others = tuple(each for each in Reduction if each != omitted)
        runs[f"all but {omitted.name}"] = create_run(REDUCTION_BOUNDS, others)
    compare_runs(runs | {"all": create_run(REDUCTION_BOUNDS, Reduction)}, repeat_count)


def time_hot_operations(repeat_count: int) -> None:
    def create_run(path: Path, obligation_id: str, verdict: str) -> Callable[[], Measurement]:
        return lambda: run_kernel(path, obligation_id, None, Reduction, verdict != "proven")

    runs = {
        obligation_id: create_run(path, obligation_id, verdict)
        for path in sorted(DIRECTORY.glob("hot_*.yaml"))
        for obligation_id, verdict in re.findall(r"# expect (\S+): (\w+)", path.read_text())
    }
    compare_runs(runs, repeat_count)


def time_company_searches(repeat_count: int) -> None:
    """Check each goal of a generated company that no rule proves, and print the CPU times."""
    model = ModelLoader().load(generate_company(COMPANY_SEED, 1).files).model
    tasks = [CheckTask(each, True, True) for each in iter_slices(ModelIndex(model))]
    tasks = [task for task in tasks if local.check_by_rule(task) is None]
    # A worker does not hold the whole company, so keep it out of garbage collections.
    gc.freeze()
    for _ in range(repeat_count):
        seconds = []
        for task in tasks:
            start = time.process_time()
            result = local.run_check(task, {}, BUDGET)
            seconds.append(time.process_time() - start)
            if not isinstance(result, LocalResult):
                raise SystemExit(f"the search of {task.slice.goal} spent its budget")
        median, tail, longest = np.percentile(seconds, (50, 99, 100))
        print(
            f"{len(tasks)} searches: {sum(seconds):.1f} CPU seconds, "
            f"p50 {median:.3f} s, p99 {tail:.2f} s, maximum {longest:.2f} s",
            flush=True,
        )


SECTIONS = {
    "verdict": compare_verdict_times,
    "throughput": compare_throughput,
    "roofline": measure_roofline,
    "reductions": compare_reductions,
    "hot": time_hot_operations,
    "company": time_company_searches,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    arguments = parse_section_arguments(parser, SECTIONS)
    load_kernel()
    for name in arguments.sections:
        print(f"## {name}", flush=True)
        SECTIONS[name](arguments.repeats)


if __name__ == "__main__":
    main()
