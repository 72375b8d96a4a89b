"""Accepts the connections of the API, and bounds their number, their memory and their handshakes.

The kernel's accept queue is served oldest first. Under overload, every handshake would then be
with a client that has timed out. The listener empties that queue at once, and starts the newest of
the pending sockets, a few in each iteration of the event loop, which also executes the runs.
"""

import asyncio
import contextlib
import logging
import resource
import select
import socket
import time
from collections import OrderedDict, deque
from collections.abc import Iterator

from aiohttp import web

from retrycheck.service.http.throttle import IN_PROGRESS_REQUEST_COUNT
from retrycheck.service.http.tls import TlsTerminator, poll_socket
from retrycheck.service.tasks import TaskSet

# The connections without a request in progress, including those in their handshake.
MAX_IDLE_CONNECTION_COUNT = 1024
MAX_CONNECTION_COUNT = IN_PROGRESS_REQUEST_COUNT + MAX_IDLE_CONNECTION_COUNT
MAX_PENDING_SOCKET_COUNT = MAX_CONNECTION_COUNT

# An iteration of the event loop starts one socket, and one more for each such part of its duration.
_SECONDS_PER_START = 0.003
_MAX_STARTS_PER_ITERATION = 16
_LISTEN_BACKLOG = 2048
_KEEPALIVE_SECONDS = 75.0
_PAUSE_SECONDS = 0.1
_LOGGER = logging.getLogger(__name__)


class Listener:
    """At a limit, it closes the oldest pending socket or the longest idle connection."""

    def __init__(self, api_socket: socket.socket, tls: TlsTerminator | None) -> None:
        self._socket = api_socket
        self._tls = tls
        self._loop = asyncio.get_running_loop()
        # The workers, the planners and the store need descriptors too.
        descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        sockets_per_connection = 2 if tls else 1
        self._connection_limit = min(
            MAX_CONNECTION_COUNT, descriptor_count // 2 // sockets_per_connection
        )
        # Pending sockets also use the descriptors that the connections leave.
        self._socket_limit = self._connection_limit + descriptor_count // 8
        # The requests in progress that leave connections for refusals and probes.
        self.request_limit = (
            self._connection_limit * IN_PROGRESS_REQUEST_COUNT // MAX_CONNECTION_COUNT
        )
        self._pending = deque[socket.socket]()
        self._has_pending = asyncio.Event()
        self._idle = OrderedDict[_Connection, None]()
        self._busy: set[_Connection] = set()
        self._tasks = TaskSet()

    def start(self, server: web.Server) -> None:
        self._socket.setblocking(False)
        self._socket.listen(_LISTEN_BACKLOG)
        self._tasks.start_task(self._accept_sockets())
        self._tasks.start_task(self._start_connections(server))

    async def close(self) -> None:
        """Stop accepting. The established connections belong to the `web.Server`."""
        await self._tasks.close()
        for each in (self._socket, *self._pending):
            each.close()

    @contextlib.contextmanager
    def track_request(self, request: web.Request) -> Iterator[None]:
        """Keep the connection of `request` open at a limit."""
        connection = request.protocol
        assert isinstance(connection, _Connection)
        self._idle.pop(connection, None)
        self._busy.add(connection)
        try:
            yield
        finally:
            self._busy.discard(connection)
            if not connection.is_lost:
                self._idle[connection] = None

    async def _accept_sockets(self) -> None:
        while True:
            try:
                # This suspends only when the accept queue is empty.
                for _ in range(_LISTEN_BACKLOG):
                    self._pending.append((await self._loop.sock_accept(self._socket))[0])
                    self._has_pending.set()
                    free_count = self._socket_limit - len(self._idle) - len(self._busy)
                    if len(self._pending) > min(MAX_PENDING_SOCKET_COUNT, free_count):
                        _LOGGER.warning("closing a connection: too many wait for their handshake")
                        self._pending.popleft().close()
                await asyncio.sleep(0)
            except OSError as error:
                _LOGGER.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(_PAUSE_SECONDS)

    async def _start_connections(self, server: web.Server) -> None:
        while await self._has_pending.wait():
            while self._tls and self._tls.is_saturated:
                await asyncio.sleep(_SECONDS_PER_START)
            start_time = time.monotonic()
            await asyncio.sleep(_PAUSE_SECONDS if len(self._busy) >= self._connection_limit else 0)
            count = 1 + int((time.monotonic() - start_time) / _SECONDS_PER_START)
            free_count = self._connection_limit - len(self._busy)
            for _ in range(min(count, _MAX_STARTS_PER_ITERATION, len(self._pending), free_count)):
                self._close_idle_connections()
                connection = _Connection(server, self._idle, self._pending.pop())
                self._idle[connection] = None
                self._tasks.start_task(connection.establish(self._tls))
            if not self._pending:
                self._has_pending.clear()

    def _close_idle_connections(self) -> None:
        """Make room for one more connection."""
        limit = min(MAX_IDLE_CONNECTION_COUNT, self._connection_limit - len(self._busy))
        while len(self._idle) >= limit:
            self._idle.popitem(last=False)[0].abort()


def is_client_connected(request: web.Request) -> bool:
    """Ask the kernel, because a TLS process may not have passed the end of the connection on."""
    assert isinstance(request.protocol, _Connection)
    return request.protocol.is_client_connected()


class _Connection(web.RequestHandler):
    """Removes itself from `idle` when it ends."""

    def __init__(
        self, server: web.Server, idle: dict["_Connection", None], client_socket: socket.socket
    ) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            keepalive_timeout=_KEEPALIVE_SECONDS,
        )
        self.is_lost = False
        self._idle_connections = idle
        self._client_socket = client_socket

    async def establish(self, tls: TlsTerminator | None) -> None:
        loop, client_socket = asyncio.get_running_loop(), self._client_socket
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            cleanup.callback(client_socket.close)
            cleanup.callback(self._idle_connections.pop, self, None)
            client_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plaintext_socket = tls.open_plaintext_socket(client_socket) if tls else client_socket
            await loop.connect_accepted_socket(lambda: self, plaintext_socket)
            cleanup.pop_all()

    def is_client_connected(self) -> bool:
        return not self.is_lost and not poll_socket(self._client_socket, select.POLLRDHUP)

    def abort(self) -> None:
        """End the connection in any state. Its transport notices, and closes the socket."""
        with contextlib.suppress(OSError):
            self._client_socket.shutdown(socket.SHUT_RDWR)

    def connection_lost(self, exc: BaseException | None) -> None:
        self.is_lost = True
        self._idle_connections.pop(self, None)
        super().connection_lost(exc)
        self._client_socket.close()
