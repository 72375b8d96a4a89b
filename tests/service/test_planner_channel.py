"""The socket between a server and a planner."""

import asyncio
import contextlib
import socket

import msgspec
import psutil
import pytest

from retrycheck.pipeline.interfaces import CacheEntry
from retrycheck.schema.options import RunOptions
from retrycheck.service.planner.backend import PlannerBackend
from retrycheck.service.planner.channel import CallError, open_channel
from retrycheck.service.planner.handle import Planner, start_planner
from retrycheck.service.planner.messages import PreloadModel, ServerRequest
from retrycheck.service.planner.proxies import RemoteCache
from tests.support.cluster import get_metric, wait_until
from tests.support.nodes import get_causes, submit_and_wait_for_checks

SET_LIMIT_TO_ONE = """
from retrycheck.service.planner import checks
checks.{} = 1
"""


@contextlib.asynccontextmanager
async def open_served_channel(request_type, handle_request):
    channels = [await open_channel(end) for end in socket.socketpair()]
    decoder = msgspec.msgpack.Decoder(request_type)
    async with asyncio.TaskGroup() as tasks:
        for channel in channels:
            tasks.create_task(channel.serve_calls(decoder, handle_request, pytest.fail))
        yield channels[0]
        channels[0].close()


def test_caller_gets_a_failure_if_its_handler_awaits_a_cancelled_future():
    async def await_cancelled_future(_):
        future = asyncio.get_running_loop().create_future()
        future.cancel()
        await future

    async def call_handler():
        async with open_served_channel(str, await_cancelled_future) as channel:
            with pytest.raises(CallError, match="cancelled"):
                await channel.call("request", object)

    asyncio.run(call_handler())


def test_planner_gets_the_entry_that_the_store_already_holds(store):
    first, second = CacheEntry(b"key", b"facts", b"first"), CacheEntry(b"key", b"facts", b"second")
    other = CacheEntry(b"other key", b"facts", b"other")

    async def put_entries():
        backend = PlannerBackend(store.database, workers=None)
        async with open_served_channel(ServerRequest, backend.handle_request) as channel:
            cache = RemoteCache(channel)
            return await cache.put_entries([first]), await cache.put_entries([other, second])

    assert asyncio.run(put_entries()) == ([first], [other, first])


@pytest.mark.parametrize(
    "call_planner",
    [Planner.fork_planner, lambda planner: planner.preload_model(PreloadModel(b"", RunOptions()))],
    ids=["fork", "preload"],
)
def test_paused_planner_without_runs_is_killed(monkeypatch, call_planner):
    async def call_paused_planner():
        planner = await start_planner(PlannerBackend(database=None, workers=None))
        # The polls of a planner that is starting have this timeout too.
        monkeypatch.setattr("retrycheck.service.planner.handle._HANG_TIMEOUT_SECONDS", 0.05)
        try:
            planner._process.suspend()
            wait_until(lambda: planner._process.status() == psutil.STATUS_STOPPED)
            with pytest.raises(CallError):
                await call_planner(planner)
            await planner.wait_until_ended()
        finally:
            await planner.stop()

    asyncio.run(call_paused_planner())


@pytest.mark.parametrize("limit", ["_OUTSTANDING_CHECK_COUNT", "_OUTSTANDING_CHECK_BYTES"])
def test_checks_beyond_the_window_are_sent_later_or_cancelled_unsent(sqlite_deployment, limit):
    server = sqlite_deployment.start_server(prelude=SET_LIMIT_TO_ONE.format(limit))
    client = sqlite_deployment.create_client(server)
    cancelled_id, run_id = submit_and_wait_for_checks(client), submit_and_wait_for_checks(client)
    wait_until(lambda: get_metric(server.url, "retrycheck_pool_unfinished_checks") == 2)
    client.cancel_run(cancelled_id)
    assert get_causes(client.wait_for_report(cancelled_id)) == ["cancelled"] * 2
    wait_until(lambda: get_metric(server.url, "retrycheck_pool_unfinished_checks") == 1)
    sqlite_deployment.start_workers(server)
    assert get_causes(client.wait_for_report(run_id)) == ["proven"] * 2
    assert get_metric(server.url, "retrycheck_completed_checks_total") == 2
