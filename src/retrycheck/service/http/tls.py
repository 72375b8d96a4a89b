"""The server's side of TLS, with the handshakes on threads.

asyncio computes handshakes on the event loop, where a flood of them leaves no time for the runs,
and allocates 256 KiB for each connection. OpenSSL releases the GIL, so threads use other cores.
"""

import asyncio
import contextlib
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from typing import Any

_THREAD_COUNT = 4
_MAX_QUEUED_STEP_COUNT = 32
_RECORD_BYTES = 2**14


class TlsAcceptor:
    def __init__(self, context: ssl.SSLContext) -> None:
        self._context = context
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "tls-handshake")
        self._step_count = 0

    @property
    def is_saturated(self) -> bool:
        return self._step_count >= _MAX_QUEUED_STEP_COUNT

    async def perform_handshake(
        self, client_socket: socket.socket, application: asyncio.Protocol
    ) -> asyncio.Protocol:
        """Return the protocol that connects `client_socket` to `application`, or raise OSError."""
        loop = asyncio.get_running_loop()
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = self._context.wrap_bio(incoming, outgoing, server_side=True)
        while data := await loop.sock_recv(client_socket, _RECORD_BYTES):
            if session.cipher() is None and _has_closed(client_socket):
                break
            incoming.write(data)
            try:
                is_complete = await self._run_step(session)
            except ssl.SSLError:
                # The alert names the cause.
                client_socket.send(outgoing.read())
                raise
            await loop.sock_sendall(client_socket, outgoing.read())
            if is_complete:
                return _TlsLayer(session, incoming, outgoing, application)
        raise ConnectionResetError("the client closed the connection during the TLS handshake")

    async def _run_step(self, session: ssl.SSLObject) -> bool:
        # In TLS 1.3, the steps after the server's signature take less time than the hand-over.
        if (cipher := session.cipher()) and cipher[1] == "TLSv1.3":
            return _step_handshake(session)
        self._step_count += 1
        try:
            loop = asyncio.get_running_loop()
            return await loop.run_in_executor(self._executor, _step_handshake, session)
        finally:
            self._step_count -= 1

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)


def _has_closed(client_socket: socket.socket) -> bool:
    """A client that timed out while its socket was pending is not worth a signature."""
    try:
        return not client_socket.recv(1, socket.MSG_PEEK)
    except BlockingIOError:
        return False


def _step_handshake(session: ssl.SSLObject) -> bool:
    """Return whether the handshake is complete."""
    try:
        session.do_handshake()
    except ssl.SSLWantReadError:
        return False
    return True


class _TlsLayer(asyncio.Protocol, asyncio.Transport):
    """The protocol of a socket's transport, and the transport of `application`."""

    _socket_transport: asyncio.Transport

    def __init__(
        self,
        session: ssl.SSLObject,
        incoming: ssl.MemoryBIO,
        outgoing: ssl.MemoryBIO,
        application: asyncio.Protocol,
    ) -> None:
        super().__init__()
        self._session, self._incoming, self._outgoing = session, incoming, outgoing
        self._application = application

    def connection_made(self, transport: Any) -> None:
        self._socket_transport = transport
        self._application.connection_made(self)
        # The first request can arrive together with the end of the handshake.
        self.data_received(b"")

    def data_received(self, data: bytes) -> None:
        self._incoming.write(data)
        try:
            while content := self._session.read(_RECORD_BYTES):
                self._application.data_received(content)
        except ssl.SSLWantReadError:
            self._flush_records()
        except ssl.SSLError:
            self.abort()
        else:
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self._application.connection_lost(exc)

    def pause_writing(self) -> None:
        self._application.pause_writing()

    def resume_writing(self) -> None:
        self._application.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if data and not self.is_closing():
            try:
                self._session.write(data)
            except ssl.SSLError:
                self.abort()
            self._flush_records()

    def close(self) -> None:
        if not self.is_closing():
            # This writes `close_notify`, and raises because the client's has not arrived.
            with contextlib.suppress(ssl.SSLError):
                self._session.unwrap()
            self._flush_records()
            self._socket_transport.close()

    def abort(self) -> None:
        self._socket_transport.abort()

    def is_closing(self) -> bool:
        return self._socket_transport.is_closing()

    def pause_reading(self) -> None:
        self._socket_transport.pause_reading()

    def resume_reading(self) -> None:
        self._socket_transport.resume_reading()

    def get_write_buffer_size(self) -> int:
        return self._socket_transport.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "sslcontext":
            return self._session.context
        return self._socket_transport.get_extra_info(name, default)

    def _flush_records(self) -> None:
        if self._outgoing.pending and not self.is_closing():
            self._socket_transport.write(self._outgoing.read())
