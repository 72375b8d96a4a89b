"""Both ends of the streams of checks between a planner and the workers of its server.

Checks and results travel in batches, as notifications. The server forwards them without decoding.
"""

import functools
import itertools
from collections import OrderedDict
from collections.abc import Sequence

import msgspec
import zstandard

from retrycheck.cluster import pool
from retrycheck.cluster.messages import encode_raw
from retrycheck.pipeline.interfaces import EncodedResult, ResultCallback
from retrycheck.service.peer_checks import PeerChecks, SharedStream
from retrycheck.service.planner.channel import Channel
from retrycheck.service.planner.messages import GetInterimResults
from retrycheck.slices.results import CheckTask, LocalResult

# These bound the encoded tasks that one run keeps in its server, yet occupy 1,000 workers while
# the planner evaluates the run.
_OUTSTANDING_CHECK_COUNT = 32_768
_OUTSTANDING_CHECK_BYTES = 256 * 2**20
# A message ends with the task that exceeds this size.
_MESSAGE_BYTES = 2**20


class _Notification(msgspec.Struct, frozen=True, tag=True, array_like=True):
    stream_id: int


class _SubmitChecks(_Notification, frozen=True):
    """`frame` is a list of task keys with their tasks. Slices overlap, so it is compressed."""

    submitter: str
    frame: bytes


class _CancelChecks(_Notification, frozen=True):
    task_keys: list[bytes]


class _CloseStream(_Notification, frozen=True):
    """The stream has no pending check. Its next submission opens it again."""


class _DeliverResults(_Notification, frozen=True):
    results: list[EncodedResult]


CheckNotification = _SubmitChecks | _CancelChecks | _CloseStream

_TASKS_DECODER = msgspec.msgpack.Decoder(list[tuple[bytes, msgspec.Raw]])
_COMPRESSOR = zstandard.ZstdCompressor(level=1)
_PLANNER_DECODER = msgspec.msgpack.Decoder(_DeliverResults)


class CheckRelay:
    """The server's end, for one planner."""

    def __init__(self, channel: Channel, workers: pool.WorkerPool, peers: PeerChecks) -> None:
        self._channel = channel
        self._workers = workers
        self._peers = peers
        self._streams: dict[int, SharedStream] = {}

    @property
    def has_checks(self) -> bool:
        return bool(self._streams)

    def count_streams(self) -> int:
        return len(self._streams)

    def handle_notification(self, notification: CheckNotification) -> None:
        match notification:
            case _SubmitChecks(stream_id, submitter, frame):
                if stream_id not in self._streams:
                    deliver_results = functools.partial(self._deliver_results, stream_id)
                    self._streams[stream_id] = self._peers.open_stream(submitter, deliver_results)
                self._streams[stream_id].submit_checks(
                    _TASKS_DECODER.decode(zstandard.decompress(frame))
                )
            case _CancelChecks(stream_id, task_keys):
                self._streams[stream_id].cancel_checks(task_keys)
            case _CloseStream(stream_id):
                self._streams.pop(stream_id).close()

    def close(self) -> None:
        while self._streams:
            self._workers.mark_searches_resumable()
            self._streams.popitem()[1].close()

    def _deliver_results(self, stream_id: int, results: list[EncodedResult]) -> None:
        self._channel.send_notification(_DeliverResults(stream_id, results))


class RemoteWorkers:
    """The planner's end. `open_streams` holds those that the server knows."""

    def __init__(self, channel: Channel) -> None:
        self.channel = channel
        self.stream_ids = itertools.count()
        self.open_streams: dict[int, _RemoteStream] = {}

    def handle_notification(self, content: msgspec.Raw) -> None:
        message = _PLANNER_DECODER.decode(content)
        if stream := self.open_streams.get(message.stream_id):
            stream.finish_checks(message.results)


class RemoteExecutor:
    """The `StreamExecutor` of one submitter."""

    def __init__(self, workers: RemoteWorkers, submitter: str) -> None:
        self._workers = workers
        self._submitter = submitter

    def open_stream(self, deliver_results: ResultCallback) -> "_RemoteStream":
        return _RemoteStream(self._workers, self._submitter, deliver_results)

    async def fetch_interim_results(self, task_keys: Sequence[bytes]) -> dict[bytes, LocalResult]:
        request = GetInterimResults(list(task_keys))
        return await self._workers.channel.call(request, dict[bytes, LocalResult])


class _RemoteStream:
    def __init__(
        self, workers: RemoteWorkers, submitter: str, deliver_results: ResultCallback
    ) -> None:
        self._id = next(workers.stream_ids)
        self._workers = workers
        self._submitter = submitter
        self._deliver_results = deliver_results
        self._unsent_tasks = OrderedDict[bytes, CheckTask]()
        # The encoded size of each task that the server holds, by task key.
        self._sent_sizes: dict[bytes, int] = {}
        self._sent_bytes = 0

    def submit_checks(self, tasks: dict[bytes, CheckTask]) -> None:
        self._unsent_tasks.update(tasks)
        self._send_tasks()

    def cancel_checks(self, task_keys: Sequence[bytes]) -> None:
        for task_key in task_keys:
            self._unsent_tasks.pop(task_key, None)
        if sent_keys := self._sent_sizes.keys() & task_keys:
            self._sent_bytes -= sum(map(self._sent_sizes.pop, sent_keys))
            self._workers.channel.send_notification(_CancelChecks(self._id, list(sent_keys)))
        self._send_tasks()

    def finish_checks(self, results: list[EncodedResult]) -> None:
        results = [result for result in results if result[0] in self._sent_sizes]
        self._sent_bytes -= sum(self._sent_sizes.pop(task_key) for task_key, _ in results)
        self._send_tasks()
        self._deliver_results(results)

    def _send_tasks(self) -> None:
        """Send tasks up to the limit, and close the stream if nothing is pending."""
        channel, open_streams = self._workers.channel, self._workers.open_streams
        while tasks := self._encode_tasks():
            open_streams[self._id] = self
            frame = _COMPRESSOR.compress(msgspec.msgpack.encode(tasks))
            channel.send_notification(_SubmitChecks(self._id, self._submitter, frame))
        if not self._sent_sizes and self._id in open_streams:
            del open_streams[self._id]
            channel.send_notification(_CloseStream(self._id))

    def _encode_tasks(self) -> list[tuple[bytes, msgspec.Raw]]:
        tasks, byte_count = [], 0
        while (
            self._unsent_tasks
            and len(self._sent_sizes) < _OUTSTANDING_CHECK_COUNT
            and self._sent_bytes < _OUTSTANDING_CHECK_BYTES
            and byte_count < _MESSAGE_BYTES
        ):
            task_key, task = self._unsent_tasks.popitem(last=False)
            encoded_task = encode_raw(task)
            self._sent_sizes[task_key] = len(encoded_task)
            self._sent_bytes += len(encoded_task)
            tasks.append((task_key, encoded_task))
            byte_count += len(encoded_task)
        return tasks
