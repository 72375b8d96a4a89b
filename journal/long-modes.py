"""Runs each seeded test with one seed at a time, so a failure or a timeout costs only that seed.

Run it from the repository's root. Results are appended to LOG, and a second run resumes from it.
A seed is `empty` if it fails only the assertion that a batch compared something.
"""

import argparse
import importlib
import inspect
import json
import multiprocessing
import os
import re
import sys
import time
import traceback
from collections import Counter, defaultdict
from multiprocessing.connection import wait
from pathlib import Path

os.environ.update(OPENBLAS_NUM_THREADS="1", RETRYCHECK_MODEL_COUNT="1", RETRYCHECK_SEED="0")
sys.path.insert(0, os.getcwd())

import pytest

from retrycheck.search.engine import load_kernel

EMPTY_ASSERTIONS = re.compile(
    r'assert (\w+_count|session\.compared_count|counts\["complete"\]|counts\["scenarios"\] > 0'
    r"|verdicts != .*|any\((counted|reduced).*"
    r'|outcomes\["too large"\] < .*|override_indexes.*|any\(compare_model.*|set\(\)\.union.*)'
)
DATABASE_BATCH_SIZE = 500
JOBS_PER_WORKER = 400
MAIN_MODES = (
    "databases|test_kernel::|test_random_models_agree|test_rules::|test_state_space|test_smt"
    "|omitted_feature|unfiltered_models.*(naive|rules_change|removing_facts)"
)
# Without --full, these modes get the given share of --count. Each takes seconds for one seed.
COUNT_SHARES = {
    "test_rare_cases_agree": 0.1,
    "test_layer_agreement|test_closed_work": 0.25,
    "test_unfiltered_models.*(consumed_facts|may_finding|cached_verdicts)": 0.25,
    "test_pipeline::|search/test_reductions|has_prefix_read": 0.1,
    "has_continuing_subscriber": 0.05,
    "test_edit_sequences|test_snapshots|test_evaluation|staged_mutants": 0.025,
}


def collect_modes():
    """Return the module, function and other arguments of each test that takes seeds."""
    modes = {}
    for path in sorted(Path("tests").rglob("test_*.py")):
        if not re.search(r"list_seed_batches\(|list_seeds\(", path.read_text()):
            continue
        module = importlib.import_module(".".join(path.with_suffix("").parts))
        for name, function in vars(module).items():
            marks = getattr(function, "pytestmark", ()) if name.startswith("test_") else ()
            values = {each.args[0]: each.args[1] for each in marks if each.name == "parametrize"}
            if range(1) not in values.pop("seeds", ()) and list(values.pop("seed", ())) != [0]:
                continue
            variants = [{key: value} for key in values for value in values[key]] or [{}]
            if "engine" in inspect.signature(function).parameters:
                variants = [{"engine": engine} for engine in module.ENGINES]
            for arguments in variants:
                suffix = "".join(f"[{getattr(v, '__name__', v)}]" for v in arguments.values())
                modes[f"{path.parent.name}/{path.stem}::{name}{suffix}"] = (
                    module,
                    function,
                    arguments,
                )
    return modes


def call_test(module, function, arguments, seed, properties):
    with pytest.MonkeyPatch.context() as monkeypatch:
        if hasattr(module, "unfiltered_models"):
            module.unfiltered_models.__wrapped__(monkeypatch)
        if "engine" in arguments:
            with module.ENGINES[arguments["engine"]]().run_server() as engine:
                function(engine, range(seed, seed + DATABASE_BATCH_SIZE), properties.__setitem__)
            return
        fixtures = {"seed": seed, "seeds": range(seed, seed + 1), "monkeypatch": monkeypatch}
        fixtures |= {"record_property": properties.__setitem__} | arguments
        function(**{name: fixtures[name] for name in inspect.signature(function).parameters})


def run_worker(connection, modes):
    while job := connection.recv():
        name, seed = job
        result = {"status": "passed", "properties": {}}
        try:
            call_test(*modes[name], seed, result["properties"])
        except pytest.skip.Exception as error:
            result |= {"status": "skipped", "error": str(error)}
        except BaseException as error:
            line = traceback.extract_tb(error.__traceback__)[-1].line
            if isinstance(error, AssertionError) and EMPTY_ASSERTIONS.fullmatch(line):
                result["status"] = "empty"
            else:
                result |= {"status": "failed", "error": traceback.format_exc()[-6000:]}
        connection.send(result)


def read_results(log_path):
    rows = map(json.loads, log_path.read_text().splitlines()) if log_path.exists() else ()
    return {(row["mode"], row["seed"]): row for row in rows}


def print_summary(results):
    counts, seconds = defaultdict(Counter), Counter()
    for (name, _), row in results.items():
        counts[name][row["status"]] += DATABASE_BATCH_SIZE if name.startswith("databases") else 1
        seconds[name] += row["seconds"]
    for name in sorted(counts):
        print(f"{counts[name].total():6} {seconds[name]:6.0f}s {name} {dict(counts[name])}")
    failures = [row for row in results.values() if row["status"] == "failed"]
    for row in failures:
        print("FAILED", row["mode"], row["seed"], row["error"].strip().splitlines()[-1][:120])
    return bool(failures)


def run_jobs(options, modes, queues):
    """Give each free worker the next seed of the mode that has used the least time."""
    context, workers, seconds = multiprocessing.get_context("fork"), {}, Counter()
    end_time = time.monotonic() + 60 * options.minutes

    def start_job(connection=None, process=None, job_count=0):
        names = [name for name in queues if queues[name] and time.monotonic() < end_time]
        if process and (not names or job_count >= JOBS_PER_WORKER):
            process.kill()
            process.join()
            process = None
        if not names:
            return
        if process is None:
            connection, child = context.Pipe()
            process, job_count = context.Process(target=run_worker, args=(child, modes)), 0
            process.start()
            child.close()
        name = min(names, key=seconds.__getitem__)
        seed = queues[name].pop(0)
        connection.send((name, seed))
        workers[connection] = process, job_count + 1, name, seed, time.monotonic()

    for _ in range(options.jobs):
        start_job()
    with options.log.open("a", buffering=1) as log:
        while workers:
            ready = wait(list(workers), 1)
            for connection, (process, job_count, name, seed, start_time) in list(workers.items()):
                elapsed = time.monotonic() - start_time
                if connection in ready:
                    try:
                        result = connection.recv()
                    except EOFError:
                        result = {"status": "failed", "error": "the worker process exited"}
                        job_count = JOBS_PER_WORKER
                elif elapsed > options.timeout and not name.startswith("databases"):
                    result, job_count = {"status": "timeout"}, JOBS_PER_WORKER
                else:
                    continue
                seconds[name] += elapsed
                print(
                    json.dumps({"mode": name, "seed": seed, "seconds": elapsed} | result), file=log
                )
                del workers[connection]
                start_job(connection, process, job_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", type=Path)
    parser.add_argument("--seed", type=int, default=12_000_000)
    parser.add_argument("--count", type=int, default=2000, help="0 only prints the summary")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--timeout", type=float, default=60, help="seconds for one seed")
    parser.add_argument("--minutes", type=float, default=20, help="no seed starts after this time")
    parser.add_argument(
        "--modes", default="", help="a regular expression for the modes' names, or `main`"
    )
    parser.add_argument("--full", action="store_true", help="ignore COUNT_SHARES")
    parser.add_argument("--rerun", help="run only the logged seeds with this status")
    options = parser.parse_args()
    if options.count:
        load_kernel()
        modes, results, queues = collect_modes(), read_results(options.log), {}
        for name in filter(
            re.compile(MAIN_MODES if options.modes == "main" else options.modes).search, modes
        ):
            step = DATABASE_BATCH_SIZE if name.startswith("databases") else 1
            shares = [v for k, v in COUNT_SHARES.items() if re.search(k, name) and not options.full]
            seeds = range(options.seed, options.seed + int(options.count * min([1, *shares])), step)
            queues[name] = [
                seed
                for seed in seeds
                if results.get((name, seed), {}).get("status") == options.rerun
            ]
        run_jobs(options, modes, queues)
    return print_summary(read_results(options.log))


if __name__ == "__main__":
    sys.exit(main())
