"""The batches of checks and results between a planner and its server, delayed or mutated."""

import asyncio
import random
from collections import deque
from types import SimpleNamespace

import msgspec
import pytest

from retrycheck.cluster.messages import encode_raw
from retrycheck.cluster.pool import WorkerPool
from retrycheck.service.peer_checks import PeerChecks
from retrycheck.service.planner import checks
from retrycheck.service.planner.backend import PlannerBackend
from retrycheck.service.planner.channel import CallError, open_channel
from retrycheck.service.planner.checks import (
    CheckNotification,
    CheckRelay,
    RemoteExecutor,
    RemoteWorkers,
)
from retrycheck.service.planner.handle import Planner
from retrycheck.service.planner.sockets import PlannerSockets
from tests.support.fuzzing import FIRST_SEED, create_generator, mutate_frame
from tests.support.scripted_checker import create_task
from tests.support.worker_nodes import run_in_event_loop

TASKS = dict(create_task(str(index)) for index in range(12))


class NotificationQueue(deque):
    """One direction of a channel. The test decides when a notification arrives."""

    def send_notification(self, content):
        self.append(encode_raw(content))


class ScriptedStream:
    """A stream of the server's pool. The result of a check is its task."""

    def __init__(self, deliver_results):
        self.tasks = {}
        self.deliver_results = deliver_results

    def submit_checks(self, tasks):
        self.tasks.update(tasks)

    def cancel_checks(self, task_keys):
        self.tasks = {key: task for key, task in self.tasks.items() if key not in task_keys}

    def close(self):
        self.tasks = {}


class Link:
    """Both ends of one stream. `pending_keys` holds the checks whose results the planner awaits."""

    def __init__(self):
        self.pending_keys, self.server_streams = set(), []
        self.to_server, self.to_planner = NotificationQueue(), NotificationQueue()
        self.relay = CheckRelay(self.to_planner, self, PeerChecks(self))
        self.workers = RemoteWorkers(self.to_server)
        self.stream = RemoteExecutor(self.workers, "alice").open_stream(self.receive_results)

    def open_stream(self, _submitter, deliver_results):
        self.server_streams.append(ScriptedStream(deliver_results))
        return self.server_streams[-1]

    def receive_results(self, results):
        for task_key, result in results:
            self.pending_keys.remove(task_key)
            assert result == encode_raw(TASKS[task_key])

    def take_step(self, rng):
        """Deliver a notification or finish checks. Return whether either was possible."""
        busy_streams = [stream for stream in self.server_streams if stream.tasks]
        choices = [choice for choice in (self.to_server, self.to_planner, busy_streams) if choice]
        choice = rng.choice(choices or [None])
        if choice is self.to_server:
            content = self.to_server.popleft()
            self.relay.handle_notification(msgspec.msgpack.decode(content, type=CheckNotification))
        elif choice is self.to_planner:
            self.workers.handle_notification(self.to_planner.popleft())
        elif choice is busy_streams:
            (stream,) = busy_streams
            keys = rng.sample(sorted(stream.tasks), rng.randint(1, len(stream.tasks)))
            stream.deliver_results([(key, stream.tasks.pop(key)) for key in keys])
        return bool(choices)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 20))
def test_each_check_that_is_not_cancelled_gets_one_result(seed, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(checks, "_OUTSTANDING_CHECK_COUNT", rng.randint(1, 12))
    monkeypatch.setattr(checks, "_OUTSTANDING_CHECK_BYTES", rng.choice([1, 1000, 2**20]))
    monkeypatch.setattr(checks, "_MESSAGE_BYTES", rng.choice([1, 1000, 2**20]))
    link = Link()
    for _ in range(300):
        keys = rng.sample(sorted(TASKS), rng.randrange(len(TASKS)))
        if rng.random() < 0.6:
            tasks = {key: TASKS[key] for key in keys if key not in link.pending_keys}
            link.pending_keys.update(tasks)
            link.stream.submit_checks(tasks)
        else:
            link.stream.cancel_checks([key for key in keys if key in link.pending_keys])
            link.pending_keys.difference_update(keys)
        for _ in range(rng.randrange(12)):
            link.take_step(rng)
    while link.take_step(rng):
        pass
    assert not (link.pending_keys or link.relay.has_checks or link.workers.open_streams)


@run_in_event_loop
async def test_mutated_submission_is_queued_or_disconnects_the_planner(caplog):
    link, rng = Link(), create_generator("submission")
    link.stream.submit_checks(TASKS)
    (submission,) = link.to_server
    pool = WorkerPool(partitioned_search=None)
    backend = PlannerBackend(database=None, workers=pool)
    process = SimpleNamespace(pid=1, kill=lambda: None)
    refusal_count = 0
    for _ in range(300):
        server_sockets, planner_sockets = PlannerSockets.create_pair()
        channel = await open_channel(server_sockets.channel_socket)
        planner = Planner(process, server_sockets, channel, backend)
        planner_channel = await open_channel(planner_sockets.channel_socket)
        tag, stream_id, submitter, frame = msgspec.msgpack.decode(submission)
        mutated = encode_raw((tag, stream_id, submitter, mutate_frame(frame, rng)))
        planner_channel.send_notification(
            rng.choice([mutated, submission, msgspec.Raw(mutate_frame(bytes(submission), rng))])
        )
        serving = asyncio.create_task(
            planner_channel.serve_calls(msgspec.msgpack.Decoder(), answer_request, pytest.fail)
        )
        try:
            await planner.get_checker_version()
        except CallError:
            refusal_count += 1
        await planner.stop()
        await asyncio.gather(serving, planner.wait_until_ended())
        planner_sockets.close_side_sockets()
        assert pool.get_statistics().unfinished_check_count == 0
    assert 0 < refusal_count < 300
    assert "cannot handle a message of planner" in caplog.text


async def answer_request(_):
    return "version"
