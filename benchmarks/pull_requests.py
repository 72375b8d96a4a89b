"""Times a day of pull requests against a cluster, and checks their verdicts.

It submits a generated company to an empty cache, and then runs each phase. A phase replays edits in
an open loop: each `submit` process starts on schedule, whether or not earlier ones have finished.
The exit code is 1 if a run failed or gave a wrong verdict, 3 if a run took over two minutes or a
limit or a deadline caused an unknown, and 0 otherwise.
"""

import argparse
import asyncio
import math
import os
import random
import re
import shlex
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from multiprocessing import get_context
from pathlib import Path

import msgspec
import zstandard

from benchmarks.checkouts import CheckoutPool
from benchmarks.company import EDIT_KINDS, Edit
from benchmarks.local_cluster import RETRYCHECK_COMMAND, LocalCluster, start_cluster
from benchmarks.process_samples import record_samples
from benchmarks.pull_request_load import (
    PHASES,
    Merge,
    PlannedPhase,
    PlannedRun,
    add_company_arguments,
    create_edit_source,
    plan_phases,
)
from benchmarks.pull_request_results import Phase, Run, format_kinds, report_results
from benchmarks.pull_request_verdicts import (
    VERDICT_EXIT_CODES,
    check_seeded_bugs,
    compare_with_local_check,
    read_obligations,
)
from retrycheck.client.service import ServiceClient
from retrycheck.client.transport import Transport

HOT_MODEL_PATH = Path(__file__).with_name("hot_operation.yaml")
HOT_SEARCH_OPTIONS = ("--no-wait", "--no-cache", "--no-rules", "--no-reductions")
REPORT_READER_COUNT = min(os.cpu_count() or 1, 16)
# Shards other than the first submit the base this long before the first phase.
BASE_SUBMISSION_LEAD_SECONDS = 20


def parse_arguments(options: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.pull_requests",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add, roles = parser.add_argument, ("server", "worker", "store")
    add("--phases", nargs="+", choices=PHASES, default=["load:text"], help="in order, with repeats")
    add("--seed", type=int, default=1, help="of the company, the edits and the schedule")
    add_company_arguments(parser)
    add("--costly", action="store_true", help="add sagas of pollers, and shapes on busy topics")
    add("--workload", type=Path, metavar="DIRECTORY", help="read the company and its edits")
    add("--merged-share", type=float, default=0.15, help="the edits that become a later base")
    add("--base-deadline", type=float, metavar="SECONDS", help="of the run on the empty cache")
    add("--duration", type=float, default=60, help="seconds of a phase during which runs start")
    add("--rate", type=float, default=2, help="runs per second outside bursts")
    add("--burst-rate", type=float, default=10, help="runs per second in a burst")
    add("--burst-duration", type=float, default=10, help="seconds")
    add("--burst-period", type=float, default=60, help="seconds; each has a burst in its middle")
    add("--kinds", nargs="+", choices=EDIT_KINDS, default=list(EDIT_KINDS), help="of the edits")
    add("--topic-edits", type=int, default=2, metavar="N", help="of the phase busiest_topic")
    add("--kill", nargs="+", choices=roles, default=roles[:2], help="nodes of the phase failure")
    add("--sample", type=int, default=2, help="runs of each phase to compare with `check`")
    add("--server", help="use these URLs and RETRYCHECK_TOKEN; their cache may not be empty")
    add("--shard-count", type=int, default=1, help="the machines that share the load")
    add("--shard-index", type=int, default=0, help="this machine's index, from 0")
    add("--start-times", type=float, nargs="+", help="Unix times: empty cache, each phase")
    add("--cluster-options", default="", help="for `cluster up`: --cluster-options='--workers 8'")
    add("--profile", action="store_true", help="add what benchmarks.time_profile needs to --output")
    add("--work-directory", type=Path, help="a new directory that keeps the models and logs")
    add("--output", type=Path, help="a JSON file for each run's figures, written after each phase")
    arguments = parser.parse_args(options)
    if min(arguments.rate, arguments.burst_rate, arguments.burst_period) <= 0:
        parser.error("--rate, --burst-rate and --burst-period must be positive")
    has_burst = arguments.duration > arguments.burst_period / 2
    if any(name.startswith("failure") for name in arguments.phases) and not has_burst:
        parser.error("the phase failure needs a --duration above half of --burst-period")
    if not 0 <= arguments.shard_index < arguments.shard_count:
        parser.error("--shard-index must be at least 0 and below --shard-count")
    if arguments.shard_count > 1 and not (arguments.server and arguments.start_times):
        parser.error("--shard-count needs --server and --start-times")
    if arguments.start_times and len(arguments.start_times) != 1 + len(arguments.phases):
        parser.error("--start-times needs a time for the empty cache, and one for each of --phases")
    return arguments


def run_client_command(*arguments: str) -> str:
    process = subprocess.run([*RETRYCHECK_COMMAND, *arguments], capture_output=True, text=True)
    if process.returncode not in VERDICT_EXIT_CODES:
        raise RuntimeError(f"{arguments} exited with {process.returncode}: {process.stderr}")
    return process.stdout.strip()


def download_report(run_id: str, path: Path) -> None:
    run_client_command("report", run_id, "--format=json", f"--output={path}")


def check_report(
    run: Run, seeded_bugs: Mapping[str, str], path: Path, is_kept: bool
) -> tuple[float, list[str], list[str]]:
    """Return the run's time in the service, its misses and its errors."""
    urls = os.environ["RETRYCHECK_SERVER"].split(",")
    with ServiceClient(Transport(urls, os.environ["RETRYCHECK_TOKEN"])) as client:
        status = client.get_status(run.run_id)
        if not path.exists():
            with path.open("wb") as file:
                file.writelines(client.stream_report(run.run_id))
    misses, errors = check_seeded_bugs(path, seeded_bugs)
    if not is_kept:
        path.unlink()
    return (status.finished_at or math.inf) - status.submitted_at, misses, errors


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def get_client_cpu_seconds() -> float:
    times = os.times()
    return times.children_user + times.children_system


class Benchmark:
    """Runs the phases. Only the reports of the base and of the sampled runs stay on disk."""

    def __init__(
        self,
        arguments: argparse.Namespace,
        directory: Path,
        checkouts: CheckoutPool,
        cluster: LocalCluster | None,
    ):
        self.phases: list[Phase] = []
        self._arguments, self._directory = arguments, directory
        self._checkouts, self._cluster = checkouts, cluster
        self._base_options: list[str] = []
        self._merge_tasks: list[asyncio.Task[str]] = []
        self._base_report_path = directory / "base.json"
        self._sample: list[tuple[PlannedRun, Run]] = []

    def select_base(self) -> None:
        """Make the run on the empty cache the `--base`. The other shards submit it again."""
        if self.phases:
            run_id = self.phases[0].runs[0].run_id
        else:
            run_id = run_client_command("submit", str(self._checkouts.base_directory), "--no-wait")
        download_report(run_id, self._base_report_path)
        self._base_options = ["--base", run_id]

    def run_phase(self, planned: PlannedPhase, start_time: float | None = None) -> None:
        """Time `planned` from the Unix time `start_time`, or from now, and check its reports."""
        if not planned.runs:
            return
        sleep_until(start_time or 0)
        with ExitStack() as stack:
            if planned.kind == "hot_search" and self._arguments.shard_index == 0:
                run_id = run_client_command("submit", str(HOT_MODEL_PATH), *HOT_SEARCH_OPTIONS)
                stack.callback(run_client_command, "cancel", run_id)
            client_seconds, service_seconds = get_client_cpu_seconds(), self._get_service_seconds()
            phase = Phase(planned.name, [])
            if self._cluster and self._arguments.profile:
                stack.enter_context(record_samples(self._cluster, phase.samples))
            phase.runs = asyncio.run(self._replay_runs(planned, start_time))
            phase.client_cpu_seconds = get_client_cpu_seconds() - client_seconds
            if planned.kind != "failure":  # The CPU time of a killed node's children is lost.
                phase.service_cpu_seconds = dict(self._get_service_seconds() - service_seconds)
        longest = max(run.seconds for run in phase.runs)
        print(f"{phase.name} has ended; its slowest run took {longest:.1f} s", flush=True)
        if self._cluster:
            phase.events = self._cluster.read_events(min(run.launch_time for run in phase.runs))
        self._check_reports(planned, phase)
        phase.seeded_bugs = {bug for run in planned.runs for bug in run.edit.seeded_bugs}
        self.phases.append(phase)
        print(format_kinds(phase), end="\n\n", flush=True)
        self.write_output()

    async def compare_sample(self) -> None:
        base = read_obligations(self._base_report_path)
        print(f"base verdicts: {dict(Counter(o.verdict for o in base.values()))}")
        # Each `check` loads the whole model.
        limit = asyncio.Semaphore(math.ceil((os.cpu_count() or 1) / 4 / self._arguments.scale))

        async def compare_run(edit: Edit, run: Run) -> None:
            async with limit, self._checkouts.open_checkout(edit.changed_files) as path:
                run.compared_count, run.errors = await asyncio.to_thread(
                    compare_with_local_check, edit, path, self._get_report_path(run), base
                )

        await asyncio.gather(*(compare_run(planned.edit, run) for planned, run in self._sample))

    def write_output(self) -> None:
        if self._arguments.output:
            self._arguments.output.write_bytes(msgspec.json.encode(self.phases))

    def _get_service_seconds(self) -> Counter[str]:
        return Counter(self._cluster.get_cpu_seconds() if self._cluster else {})

    def _get_report_path(self, run: Run) -> Path:
        return self._directory / f"{run.name}.json"

    async def _replay_runs(self, phase: PlannedPhase, start_time: float | None) -> list[Run]:
        start_time = start_time or time.time()
        if phase.runs[0].start_offset_seconds is None:
            first = await self._submit_run(phase.runs[0], phase, start_time)
            return [first] + [await self._submit_run(r, phase, time.time()) for r in phase.runs[1:]]
        self._merge_tasks = [
            asyncio.create_task(self._submit_merge(merge, start_time))
            for merge in phase.merges[: max(run.merge_count for run in phase.runs)]
        ]
        runs = asyncio.gather(*(self._submit_run(run, phase, start_time) for run in phase.runs))
        if phase.kind == "failure" and self._cluster:
            await asyncio.sleep(self._arguments.burst_period / 2)
            self._cluster.kill_nodes(self._arguments.kill, random.Random(self._arguments.seed))
        return await runs

    async def _submit_merge(self, merge: Merge, phase_start_time: float) -> str:
        await asyncio.sleep(phase_start_time + merge.offset_seconds - time.time())
        async with self._checkouts.open_checkout(merge.edit.changed_files) as path:
            return await asyncio.to_thread(run_client_command, "submit", str(path), "--no-wait")

    async def _submit_run(
        self, planned: PlannedRun, phase: PlannedPhase, phase_start_time: float
    ) -> Run:
        run = Run(planned.name, planned.edit.kind)
        run.start_offset_seconds = planned.start_offset_seconds or 0
        scheduled_time = phase_start_time + run.start_offset_seconds
        report_path = self._get_report_path(run).with_suffix(f".{phase.format_name}")
        await asyncio.sleep(scheduled_time - time.time())
        async with self._checkouts.open_checkout(planned.edit.changed_files) as path:
            run.launch_time, start_time = time.time(), time.monotonic()
            run.launch_delay_seconds = run.launch_time - scheduled_time
            options = self._base_options
            if planned.merge_count:
                options = ["--base", await self._merge_tasks[planned.merge_count - 1]]
            if phase.kind == "empty_cache" and self._arguments.base_deadline:
                options = ["--deadline", str(self._arguments.base_deadline)]
            process = await asyncio.create_subprocess_exec(
                *(*RETRYCHECK_COMMAND, "submit", str(path), *options),
                *("--format", phase.format_name, "--output", str(report_path)),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
            )
            _, stderr = await process.communicate()
            run.seconds = time.monotonic() - start_time
        if process.returncode not in VERDICT_EXIT_CODES or not report_path.exists():
            run.errors.append(f"submit exited with {process.returncode}: {stderr.decode()[-500:]}")
        else:
            run.run_id = re.findall(r"submitted (run-\w+)", stderr.decode())[0]
        return run

    def _check_reports(self, planned_phase: PlannedPhase, phase: Phase) -> None:
        pairs = zip(planned_phase.runs, phase.runs, strict=True)
        finished = [(planned, run) for planned, run in pairs if not run.errors]
        random.Random(self._arguments.seed).shuffle(finished)
        sample_size = self._arguments.sample
        with ProcessPoolExecutor(REPORT_READER_COUNT, get_context("fork")) as readers:
            checked_runs = readers.map(
                check_report,
                [run for _, run in finished],
                [planned.edit.seeded_bugs for planned, _ in finished],
                [self._get_report_path(run) for _, run in finished],
                [index < sample_size for index in range(len(finished))],
            )
            for (_, run), result in zip(finished, checked_runs, strict=True):
                run.service_seconds, run.misses, run.errors = result
        for _, run in finished if planned_phase.format_name == "text" else ():
            output = self._get_report_path(run).with_suffix(".text").read_bytes()
            run.output_bytes, run.compressed_bytes = len(output), len(zstandard.compress(output))
        self._sample += [pair for pair in finished[:sample_size] if not pair[1].errors]


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> list[Phase]:
    source = create_edit_source(arguments)
    planned_phases = plan_phases(source, arguments)
    burst_run_count = arguments.burst_rate * arguments.burst_duration / arguments.shard_count
    checkouts = CheckoutPool(source.files, directory, math.ceil(burst_run_count))
    start_times = arguments.start_times or [None] * (1 + len(planned_phases))
    os.environ["RETRYCHECK_CACHE_DIR"] = str(directory / "cache")
    with ExitStack() as stack:
        cluster = None
        if arguments.server:
            os.environ["RETRYCHECK_SERVER"] = arguments.server
        else:
            options = ["--port", "0", *shlex.split(arguments.cluster_options)]
            cluster = stack.enter_context(start_cluster(directory, options))
            os.environ.update(cluster.get_client_environment())
        benchmark = Benchmark(arguments, directory, checkouts, cluster)
        base = PlannedRun("empty_cache-0", Edit("base", {}, source.seeded_bugs))
        if arguments.shard_index == 0:
            benchmark.run_phase(PlannedPhase("empty_cache", "empty_cache", [base]), start_times[0])
            if benchmark.phases[0].runs[0].errors:
                return benchmark.phases
        else:
            sleep_until(start_times[1] - BASE_SUBMISSION_LEAD_SECONDS)
        benchmark.select_base()
        for phase, start_time in zip(planned_phases, start_times[1:], strict=True):
            benchmark.run_phase(phase, start_time)
    asyncio.run(benchmark.compare_sample())
    benchmark.write_output()
    return benchmark.phases


def main(options: Sequence[str] | None = None) -> int:
    arguments = parse_arguments(options)
    with tempfile.TemporaryDirectory(prefix="retrycheck-benchmark-") as temporary_directory:
        directory = arguments.work_directory or Path(temporary_directory) / "work"
        directory.mkdir(parents=True)
        return report_results(run_benchmark(arguments, directory))


if __name__ == "__main__":
    sys.exit(main())
