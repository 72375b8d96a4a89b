"""Ten times the load that a server can serve: bounded memory, hints, and no starvation."""

import asyncio
import contextlib
import json
import logging
import signal
import time
from collections import Counter

import aiohttp
import psutil
import pytest

from retrycheck.service import logs, peers
from retrycheck.service.errors import RequestError, UnavailableError
from retrycheck.service.http import throttle
from retrycheck.service.storage.servers import ServerActivity, ServerIdentity, ServerRecord
from tests.support.cluster import get_metric, wait_until
from tests.support.nodes import create_unique_files

QUEUE_CAPACITY = 40
SECONDS_PER_RUN = 0.1
OVERLOAD_FACTOR = 10
# A planner that blocks for a fixed time serves at most a known rate, on any machine.
SLOW_PLANNER = f"""
import time
from retrycheck.model.loader import ModelLoader

load = ModelLoader.load
ModelLoader.load = lambda self, files, *rest: (
    time.sleep({SECONDS_PER_RUN}) or load(self, files, *rest)
)
"""
# Each refusal then comes from the store, as in a burst, after the body was read.
FORGET_REFUSALS = """
from retrycheck.service import submissions

submissions._MAX_REFUSAL_SECONDS = 0
"""
# The caches are then full after few runs. A signal makes the server count its allocations.
SMALL_CACHES = """
import gc, pathlib, signal, sys
from retrycheck.service import coordinator, report_cache, waiting
from retrycheck.service.storage import manifests
from retrycheck.service.storage.acknowledgements import memory

coordinator._FORWARDED_BYTES = report_cache._CACHE_BYTES = 50_000
waiting._CACHED_RUN_COUNT = manifests._REMEMBERED_FILE_COUNT = memory._RUN_COUNT = 10

def write_block_count(*_):
    gc.collect()
    pathlib.Path({path!r}).write_text(str(sys.getallocatedblocks()))

signal.signal(signal.SIGUSR2, write_block_count)
"""


def measure_memory(server):
    process = psutil.Process(server.process.pid)
    return sum(member.memory_info().rss for member in [process, *process.children()])


async def flood_server(url, token, count):
    """Submit in an open loop, and return the status, Retry-After and body of each reply."""

    async def submit_run(session, index):
        await asyncio.sleep(index * SECONDS_PER_RUN / OVERLOAD_FACTOR)
        text = create_unique_files()["model.yaml"].decode() + f"#{'x' * 100_000}\n"
        async with session.post(f"{url}/v1/runs", json={"files": {"model.yaml": text}}) as reply:
            return reply.status, reply.headers.get("Retry-After"), await reply.json()

    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as session:
        return await asyncio.gather(*(submit_run(session, index) for index in range(count)))


def test_flood_is_refused_with_hints_and_starves_nobody(deployment):
    server = deployment.start_server(f"--queue-capacity={QUEUE_CAPACITY}", prelude=SLOW_PLANNER)
    deployment.start_workers(server)
    retries = []
    polite = deployment.create_client(
        server, token=deployment.create_token("bob"), report_retry=retries.append
    )
    polite.wait_for_report(polite.submit_run(create_unique_files()).id)
    initial_memory = measure_memory(server)

    async def run_both():
        flood = asyncio.create_task(flood_server(server.url, deployment.token, 1000))
        polite_runs = []
        while not flood.done():
            polite_runs.append(await asyncio.to_thread(polite.submit_run, create_unique_files()))
            await asyncio.to_thread(polite.wait_for_report, polite_runs[-1].id)
            assert get_metric(server.url, "retrycheck_unfinished_runs") <= QUEUE_CAPACITY
        return flood.result(), polite_runs

    replies, polite_runs = asyncio.run(run_both())
    # The flood sent 100 MB.
    assert measure_memory(server) - initial_memory < 60 * 2**20
    accepted_ids = [body["id"] for status, _, body in replies if status == 202]
    refusals = [(status, int(hint)) for status, hint, _ in replies if status != 202]
    assert len(refusals) > len(accepted_ids)
    # The hint is 2 s while the polite submitter's run makes the queue longer than 20.
    assert set(refusals) <= {(429, 1), (429, 2)}
    for run_id in accepted_ids:
        assert json.loads(polite.wait_for_report(run_id))["summary"]["proven"] == 2
    assert retries == []
    # In the order of arrival, no run of the polite submitter would overtake the flood's backlog.
    flood_runs = [polite.get_status(run_id) for run_id in accepted_ids]
    overtaken_counts = [
        sum(
            f.submitted_at < run.submitted_at and f.finished_at > run.finished_at
            for f in flood_runs
        )
        for run in (polite.get_status(run.id) for run in polite_runs)
    ]
    assert max(overtaken_counts) > QUEUE_CAPACITY // 8


def test_submissions_that_the_store_refuses_leave_no_bodies_in_memory(sqlite_deployment):
    server = sqlite_deployment.start_server("--queue-capacity=2", prelude=FORGET_REFUSALS)
    process = psutil.Process(server.process.pid)
    # Without workers, this run holds the submitter's share of the queue.
    sqlite_deployment.create_client(server).submit_run(create_unique_files(), deadline_seconds=900)

    async def submit_runs(count):
        headers = {"Authorization": f"Bearer {sqlite_deployment.token}"}
        async with aiohttp.ClientSession(server.url, headers=headers) as session:
            for index in range(count):
                body = {"files": {"model.yaml": f"#{count} {index} {'x' * 500_000}"}}
                async with session.post("/v1/runs", json=body) as reply:
                    await reply.read()
        assert reply.status == 429

    asyncio.run(submit_runs(10))
    initial_memory = process.memory_info().rss
    asyncio.run(submit_runs(100))
    # They sent 50 MB.
    assert process.memory_info().rss - initial_memory < 25 * 2**20


def test_server_keeps_nothing_of_an_ended_run_outside_its_bounded_caches(
    sqlite_deployment, tmp_path
):
    path = tmp_path / "block_count"
    server = sqlite_deployment.start_server(prelude=SMALL_CACHES.format(path=str(path)))
    sqlite_deployment.start_workers(server)
    client, block_counts, run_count = sqlite_deployment.create_client(server), [], 400
    for _ in range(2):
        for _ in range(run_count):
            client.wait_for_report(client.submit_run(create_unique_files()).id)
        path.write_text("")
        server.process.send_signal(signal.SIGUSR2)
        block_counts.append(int(wait_until(path.read_text)))
    assert block_counts[1] - block_counts[0] < 4 * run_count


def test_throttle_limits_each_submitter_separately(monkeypatch):
    monkeypatch.setattr(time, "monotonic", lambda: 0.0)
    limiter = throttle.Throttle()

    def send_request(submitter):
        with limiter.admit_request(submitter, 0, is_write=False):
            pass

    with pytest.raises(RequestError, match="requests per second"):
        for _ in range(throttle.REQUEST_BURST_COUNT + 1):
            send_request("alice")
    with limiter.admit_request("bob", throttle.IN_PROGRESS_BYTES // 2, is_write=False):
        with pytest.raises(RequestError, match="its share"):
            send_request("bob")
        send_request("carol")
    send_request("bob")
    monkeypatch.setattr(time, "monotonic", lambda: 1.0)
    send_request("alice")


def test_throttle_bounds_submissions_in_progress_but_not_reads():
    limiter = throttle.Throttle()
    with contextlib.ExitStack() as requests:
        for _ in range(throttle.IN_PROGRESS_WRITE_COUNT // 2):
            requests.enter_context(limiter.admit_request("alice", 0, is_write=True))
        with pytest.raises(RequestError, match="submissions in progress"):
            requests.enter_context(limiter.admit_request("alice", 0, is_write=True))
        requests.enter_context(limiter.admit_request("alice", 0, is_write=False))
        requests.enter_context(limiter.admit_request("bob", 0, is_write=True))


def test_hints_spread_the_retries_of_a_flood_and_spare_other_submitters(monkeypatch):
    now = 0.0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    schedule = throttle.RetrySchedule(get_runs_per_second=lambda: 100)
    remembered = UnavailableError("the store is unavailable")

    def get_hint(submitter):
        with pytest.raises(RequestError) as refusal, schedule.spread_refusal(submitter):
            raise remembered
        return refusal.value.reply.retry_after_seconds

    counts = Counter(get_hint("alice") for _ in range(40_000))
    assert counts[1] >= throttle.RETRY_BURST_COUNT
    assert set(counts) == set(range(1, throttle.MAX_RETRY_AFTER_SECONDS + 1))
    later_counts = [counts[hint] for hint in range(2, throttle.MAX_RETRY_AFTER_SECONDS)]
    assert max(later_counts) <= 101
    assert get_hint("bob") == 1
    now = 11.0
    assert get_hint("alice") == 1


@pytest.mark.parametrize(("rate", "expected_capacity"), [(0, 200), (5, 300), (100, 2000)])
def test_queue_holds_what_all_servers_end_in_half_a_minute(rate, expected_capacity):
    identities = [ServerIdentity(name, name, "version") for name in ("first", "second")]
    monitor = peers.PeerMonitor(identities[0])
    for second in range(30):
        activity = ServerActivity(1, ended_run_count=1000 + rate * second)
        monitor.observe_servers([ServerRecord(i, second, activity) for i in identities], second)
    assert monitor.get_queue_limit(2000) == (expected_capacity, 2 * rate, 2000)


def test_queue_of_a_slow_cluster_stays_short_after_it_was_saturated():
    identity, capacities = ServerIdentity("first", "first", "version"), {}
    monitor = peers.PeerMonitor(identity)
    for second in range(300):
        activity = ServerActivity(1, ended_run_count=min(second, 30))
        monitor.observe_servers([ServerRecord(identity, second, activity)], second)
        if 20 <= second < 40:
            monitor.record_saturation()
        capacities[second] = monitor.get_queue_limit(2000).capacity
    assert [capacities[second] for second in (19, 20, 100, 299)] == [200, 60, 60, 200]


def test_log_drops_the_repeats_of_a_warning_and_counts_them(monkeypatch):
    repeat_filter = logs.RepeatFilter()

    def list_passed_records(seconds, count, level=logging.WARNING, line=1):
        monkeypatch.setattr(time, "monotonic", lambda: seconds)
        records = [logging.makeLogRecord({"levelno": level, "lineno": line}) for _ in range(count)]
        return list(filter(repeat_filter.filter, records))

    assert len(list_passed_records(0, 1000)) == logs.MAX_REPEAT_COUNT
    assert len(list_passed_records(0, 1, line=2) + list_passed_records(0, 9, logging.INFO)) == 10
    (record,) = list_passed_records(logs.REPEAT_INTERVAL_SECONDS, 1)
    assert record.suppressed_count == 1000 - logs.MAX_REPEAT_COUNT
