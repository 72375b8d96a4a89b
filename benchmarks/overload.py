"""Offers a deployment more pull requests than it may be able to serve, through the HTTP API.

All tokens but the last submit a day's mix of edits at `--rate` in an open loop, and drop those that
are refused. The last submits at `--other-rate`, and retries. One process makes all requests, so the
cost of `submit` processes is not included. A time ends with the comparison against the run's base.
The exit code is 1 if a seeded bug was proven, a run got no report or a refusal had no hint, 3 if a
fault, a deadline or a limit caused an unknown, and 0 otherwise.
"""

import argparse
import asyncio
import contextlib
import math
import os
import random
import re
import sys
import time
from collections import Counter, deque
from collections.abc import Sequence
from http import HTTPStatus
from pathlib import Path

import aiohttp
import msgspec

from benchmarks.pull_request_load import add_company_arguments, generate_schedule
from benchmarks.pull_request_verdicts import Report
from benchmarks.workloads import PullRequest, load_workload
from retrycheck.batching import iter_batches
from retrycheck.client.compression import decompress_frames

# These are the timeouts and the poll of `retrycheck submit`.
REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=8, sock_connect=3)
POLL_SECONDS = 2
FAILED_SERVER_SECONDS = 5
WINDOW_SECONDS = 10
VERIFIER_COUNT = 8
UPLOAD_BATCH_SIZE = 1000


class Excerpt(msgspec.Struct):
    report: Report


class Result(msgspec.Struct):
    """The times count from the start of the load."""

    index: int
    run_id: str
    base_id: str
    kind: str
    depth: int
    is_other: bool
    start_seconds: float
    accepted_seconds: float
    end_seconds: float


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.overload",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--server", default=os.environ.get("RETRYCHECK_SERVER"), help="URLs, separated by commas")
    add("--token", required=True, help="two or more, of distinct submitters, separated by commas")
    add("--seed", type=int, default=1, help="of the company")
    add("--edit-seed", type=int, default=1, help="use a new one for each run on a deployment")
    add_company_arguments(parser)
    add("--rate", type=float, default=20, help="runs per second")
    add("--burst-rate", type=float, help="runs per second in a burst; by default --rate")
    add("--burst-duration", type=float, default=10, help="seconds")
    add("--burst-period", type=float, default=60, help="seconds; each has a burst in its middle")
    add("--stacked-share", type=float, default=0, help="the fraction that enters a merge queue")
    add("--other-rate", type=float, default=1, help="runs per second of the last token")
    add("--duration", type=float, default=60, help="seconds during which runs start")
    add("--drain", type=float, default=120, help="seconds to wait for the reports afterwards")
    add("--edit-count", type=int, default=1500, help="edits to prepare; must exceed those accepted")
    add("--start-time", type=float, default=0, help="the Unix time of the first run, if later")
    add("--ask-first", action="store_true", help="send only the blobs that a 409 asks for")
    add("--workload", type=Path, help="a file that keeps the company and the edits for later loads")
    add("--first-edit", type=int, default=0, help="skip the edits that earlier loads have used")
    add("--verify", type=int, default=200, help="runs whose verdicts are read after the load")
    add("--output", type=Path, help="a JSON file for the times of each run")
    arguments = parser.parse_args()
    arguments.burst_rate = arguments.burst_rate or arguments.rate
    return arguments


class Load:
    def __init__(self, arguments: argparse.Namespace, session: aiohttp.ClientSession) -> None:
        self.results: list[Result] = []
        self.counts = Counter[str]()
        self.urls = arguments.server.split(",")
        self._arguments, self._session = arguments, session
        self._tokens = arguments.token.split(",")
        self._random = random.Random(arguments.edit_seed)
        self._failure_times = dict.fromkeys(self.urls, 0.0)
        self._workload = load_workload(arguments)
        self._indexes = deque(range(arguments.first_edit, len(self._workload.pull_requests)))
        self._run_ids: dict[int | None, str] = {}

    async def submit_base(self) -> None:
        base, start_time = self._workload.base, time.monotonic()
        body = {"manifest": base.manifest, "deadline_seconds": 3600}
        run_id = await self._submit_run(self._tokens[0], base, body, {}, should_retry=True)
        assert run_id is not None
        self._run_ids[None] = run_id
        await self._wait_for_reply(self._tokens[0], f"{run_id}/excerpt", {})
        print(f"the base took {time.monotonic() - start_time:.1f} s", flush=True)

    async def run_streams(self) -> None:
        arguments = self._arguments
        self._start_time, self.unix_start_time = time.monotonic(), time.time()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(arguments.duration + arguments.drain):
                async with asyncio.TaskGroup() as tasks:
                    for is_other in (False, True):
                        tasks.create_task(self._start_runs(tasks, is_other))

    async def get_server_seconds(self) -> dict[str, float]:
        """Return the CPU time of the main process of each server that answers."""
        seconds = {}
        for url in self.urls:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError, TypeError):
                async with self._session.get(f"{url}/metrics") as reply:
                    pattern = r"\nprocess_cpu_seconds_total (\S+)"
                    seconds[url] = float(re.search(pattern, await reply.text())[1])
        return seconds

    async def verify_results(self) -> None:
        """Read the changed services of some runs: those that took longest, and random others."""
        ordered = sorted(self.results, key=lambda r: r.start_seconds - r.end_seconds)
        count = min(self._arguments.verify, len(ordered))
        sample = ordered[: count // 4] + self._random.sample(ordered[count // 4 :], count * 3 // 4)

        async def verify_sample() -> None:
            while sample:
                result = sample.pop()
                path, body = f"{result.run_id}/excerpt", {"base": result.base_id}
                content = await self._wait_for_reply(self._tokens[0], path, body)
                found = msgspec.json.decode(decompress_frames(content), type=Excerpt)
                obligations = found.report.obligations
                bugs = self._workload.pull_requests[result.index].seeded_bugs
                self.counts.update(
                    verified=1,
                    wrong=any(o.verdict == "proven" and o.id in bugs for o in obligations),
                    missed=any(o.is_miss for o in obligations),
                )

        await asyncio.gather(*(verify_sample() for _ in range(VERIFIER_COUNT)))

    def get_next_index(self) -> int:
        return max((index + 1 for index in self._run_ids if index is not None), default=0)

    async def _start_runs(self, tasks: asyncio.TaskGroup, is_other: bool) -> None:
        settings = vars(self._arguments).copy()
        if is_other:
            settings["rate"] = settings["burst_rate"] = settings["other_rate"]
        for offset in generate_schedule(argparse.Namespace(**settings), self._random):
            await asyncio.sleep(self._start_time + offset - time.monotonic())
            token = self._tokens[-1] if is_other else self._random.choice(self._tokens[:-1])
            tasks.create_task(self._run_pull_request(token, is_other, offset))

    async def _run_pull_request(self, token: str, is_other: bool, start_seconds: float) -> None:
        if not self._indexes:
            self.counts["runs that --edit-count left out"] += 1
            return
        index = self._indexes.popleft()
        request = self._workload.pull_requests[index]
        # If the previous entry of the merge queue has no run yet, this one stands for both.
        base_id = self._run_ids.get(request.base_index, self._run_ids[None])
        body = {"manifest": request.manifest, "base": base_id}
        blobs = {} if self._arguments.ask_first else request.blobs
        self.counts["unfinished"] += 1
        if (run_id := await self._submit_run(token, request, body, blobs, is_other)) is None:
            self._indexes.appendleft(index)
            self.counts.update(refused=1, unfinished=-1)
            return
        self._run_ids[index], accepted_seconds = run_id, time.monotonic() - self._start_time
        await self._wait_for_reply(token, f"{run_id}/comparison", {"base": base_id})
        self.counts["unfinished"] -= 1
        times = start_seconds, accepted_seconds, time.monotonic() - self._start_time
        self.results.append(
            Result(index, run_id, base_id, request.kind, request.depth, is_other, *times)
        )

    async def _submit_run(
        self,
        token: str,
        request: PullRequest,
        body: dict[str, object],
        blobs: dict[str, bytes],
        should_retry: bool,
    ) -> str | None:
        """Return `None` after a refusal."""
        key, base_blobs = os.urandom(16).hex(), self._workload.base.blobs
        while True:
            status, content = await self._post(
                token, "/v1/runs", body | {"blobs": blobs}, key, should_retry
            )
            reply = msgspec.json.decode(content)
            if status != HTTPStatus.CONFLICT:
                has_hint = "id" in reply or reply.get("retry_after_seconds") is not None
                self.counts["refused without a hint"] += not has_hint
                return reply.get("id")
            missing = {d: request.blobs.get(d) or base_blobs[d] for d in reply["missing"]}
            if len(missing) <= UPLOAD_BATCH_SIZE:
                blobs = blobs | missing
                continue
            for batch in iter_batches(list(missing.items()), UPLOAD_BATCH_SIZE):
                await self._post(token, "/v1/blobs", {"blobs": dict(batch)})

    async def _wait_for_reply(self, token: str, route: str, body: dict[str, str]) -> bytes:
        path = f"/v1/runs/{route}?wait={POLL_SECONDS}"
        while (reply := await self._post(token, path, body))[0] == HTTPStatus.ACCEPTED:
            pass
        if reply[0] != HTTPStatus.OK:
            raise RuntimeError(f"{route} has no report: {reply[1][:500]!r}")
        return reply[1]

    async def _post(
        self, token: str, path: str, body: object, key: str = "", should_retry: bool = True
    ) -> tuple[int, bytes]:
        """Return a final reply, or a refusal for overload unless `should_retry`."""
        headers = {"Authorization": f"Bearer {token}", "Accept-Encoding": "zstd"}
        headers["Idempotency-Key"] = key or os.urandom(16).hex()
        data = msgspec.json.encode(body)
        while True:
            recent_time = time.monotonic() - FAILED_SERVER_SECONDS
            urls = [url for url in self.urls if self._failure_times[url] < recent_time]
            url, delay_seconds = (
                self._random.choice(urls or self.urls),
                0.0 if len(urls) > 1 else 1.0,
            )
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with self._session.post(url + path, data=data, headers=headers) as reply:
                    content = await reply.read()
                if "Retry-After" not in reply.headers:
                    return reply.status, content
                if msgspec.json.decode(content)["code"] != "unavailable":
                    if not should_retry:
                        return reply.status, content
                    await asyncio.sleep(int(reply.headers["Retry-After"]))
                    continue
            self._failure_times[url] = time.monotonic()
            self.counts["failed requests"] += 1
            await asyncio.sleep(delay_seconds)


def print_times(name: str, results: Sequence[Result]) -> None:
    if times := sorted(result.end_seconds - result.start_seconds for result in results):
        p50, p90, p99 = (times[math.ceil(len(times) * p / 100) - 1] for p in (50, 90, 99))
        percentiles = f"p50 {p50:.2f}, p90 {p90:.2f}, p99 {p99:.2f}, max {times[-1]:.2f} s"
        print(f"{name}: {len(times)} runs, {percentiles}")


def print_results(load: Load, arguments: argparse.Namespace, server_seconds: float) -> None:
    print_times("load", [result for result in load.results if not result.is_other])
    print_times("other submitter", [result for result in load.results if result.is_other])
    print_times("on stacked bases", [result for result in load.results if result.depth])
    print_times("edits of topics", [result for result in load.results if "topic" in result.kind])
    print_times("other edits", [result for result in load.results if "topic" not in result.kind])
    windows = Counter(int(result.end_seconds // WINDOW_SECONDS) for result in load.results)
    rates = [windows[i] / WINDOW_SECONDS for i in range(int(arguments.duration // WINDOW_SECONDS))]
    print(f"reports per second, in windows of {WINDOW_SECONDS} s: {rates}")
    print(
        f"CPU of the servers: {1000 * server_seconds / max(len(load.results), 1):.1f} ms a report"
    )
    print(dict(+load.counts), f"next --first-edit: {load.get_next_index()}", flush=True)


async def run_benchmark(arguments: argparse.Namespace) -> int:
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(
        connector=connector, timeout=REQUEST_TIMEOUT, auto_decompress=False
    ) as session:
        load = Load(arguments, session)
        await load.submit_base()
        await asyncio.sleep(arguments.start_time - time.time())
        initial_seconds = await load.get_server_seconds()
        await load.run_streams()
        final_seconds = await load.get_server_seconds()
        if arguments.output:
            output = {"start_time": load.unix_start_time, "results": load.results}
            arguments.output.write_bytes(msgspec.json.encode(output))
        await load.verify_results()
    seconds = sum(
        final_seconds.get(u, math.nan) - initial_seconds.get(u, math.nan) for u in load.urls
    )
    print_results(load, arguments, seconds)
    if any(load.counts[name] for name in ("wrong", "unfinished", "refused without a hint")):
        return 1
    return 3 if load.counts["missed"] else 0


if __name__ == "__main__":
    sys.exit(asyncio.run(run_benchmark(parse_arguments())))
