"""One TLS process: copies bytes between asyncio's TLS transports and the server's sockets."""

import asyncio
import asyncio.sslproto
import contextlib
import socket
import ssl
from typing import cast

DRAIN_SECONDS = 1.0
# The connections that wait for their client to read or to close. The server may have closed its
# end of these, so its limits do not bound them.
MAX_BLOCKED_CONNECTION_COUNT = 512

_BLOCKED_TIMEOUT_SECONDS = 120.0
_HANDSHAKE_TIMEOUT_SECONDS = 10.0
_RECORD_BYTES = 2**14
_SOCKETS_PER_CONNECTION = 2


async def relay_connections(context: ssl.SSLContext, channel: socket.socket) -> None:
    """Relay the socket pairs that arrive on `channel`, until the server closes it."""
    # By default, asyncio allocates 256 KiB for each connection.
    asyncio.sslproto.SSLProtocol.max_size = _RECORD_BYTES
    loop = asyncio.get_running_loop()
    blocked = _BlockedTransports()
    tasks: set[asyncio.Task[None]] = set()
    is_closed = asyncio.Event()

    def receive_connection() -> None:
        try:
            message, descriptors, _, _ = socket.recv_fds(channel, 1, _SOCKETS_PER_CONNECTION)
        except BlockingIOError:
            return
        sockets = [socket.socket(fileno=descriptor) for descriptor in descriptors]
        if not message:
            loop.remove_reader(channel)
            is_closed.set()
        elif len(sockets) == _SOCKETS_PER_CONNECTION:
            tasks.add(task := asyncio.create_task(_relay_connection(context, blocked, *sockets)))
            task.add_done_callback(tasks.remove)
        elif sockets:
            # The limit on open files is reached.
            sockets[0].close()

    channel.setblocking(False)
    loop.add_reader(channel, receive_connection)
    await is_closed.wait()
    if tasks:
        await asyncio.wait(tasks, timeout=DRAIN_SECONDS)


class _BlockedTransports:
    """Aborts a transport after the timeout, or the oldest one at the limit."""

    def __init__(self) -> None:
        self._timers: dict[asyncio.Transport, asyncio.TimerHandle] = {}

    def add_transport(self, transport: asyncio.Transport) -> None:
        self.remove_transport(transport)
        if len(self._timers) >= MAX_BLOCKED_CONNECTION_COUNT:
            self.remove_transport(oldest := next(iter(self._timers)))
            oldest.abort()
        loop = asyncio.get_running_loop()
        self._timers[transport] = loop.call_later(_BLOCKED_TIMEOUT_SECONDS, transport.abort)

    def remove_transport(self, transport: asyncio.Transport) -> None:
        if timer := self._timers.pop(transport, None):
            timer.cancel()


class _Forwarder(asyncio.Protocol):
    """Writes what it receives to `peer`, and pauses `peer` while its own transport is full."""

    transport: asyncio.Transport
    peer: asyncio.Transport

    def __init__(self, has_ended: asyncio.Event) -> None:
        self.has_ended = has_ended

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(_RECORD_BYTES)

    def data_received(self, data: bytes) -> None:
        if not self.peer.is_closing():
            self.peer.write(data)

    def pause_writing(self) -> None:
        self.peer.pause_reading()

    def resume_writing(self) -> None:
        self.peer.resume_reading()

    def eof_received(self) -> None:
        self.has_ended.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self.has_ended.set()


class _ClientForwarder(_Forwarder):
    def __init__(self, server: _Forwarder, blocked: _BlockedTransports) -> None:
        super().__init__(server.has_ended)
        self.is_lost = asyncio.Event()
        self._server, self._blocked = server, blocked

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.peer, self._server.peer = self._server.transport, self.transport

    def pause_writing(self) -> None:
        super().pause_writing()
        self._blocked.add_transport(self.transport)

    def resume_writing(self) -> None:
        super().resume_writing()
        if not self.has_ended.is_set():
            self._blocked.remove_transport(self.transport)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.is_lost.set()


async def _relay_connection(
    context: ssl.SSLContext,
    blocked: _BlockedTransports,
    client_socket: socket.socket,
    server_socket: socket.socket,
) -> None:
    loop = asyncio.get_running_loop()
    server = _Forwarder(asyncio.Event())
    client = _ClientForwarder(server, blocked)
    await loop.connect_accepted_socket(lambda: server, server_socket)
    with contextlib.closing(server.transport):
        try:
            await loop.connect_accepted_socket(
                lambda: client,
                client_socket,
                ssl=context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
                ssl_shutdown_timeout=_BLOCKED_TIMEOUT_SECONDS,
            )
        except OSError:
            return
        await server.has_ended.wait()
    blocked.add_transport(client.transport)
    if not client.transport.is_closing():
        client.transport.close()
    await client.is_lost.wait()
    blocked.remove_transport(client.transport)
