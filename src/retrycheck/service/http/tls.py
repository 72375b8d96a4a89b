"""The processes that terminate TLS for one server.

A handshake takes more CPU time than a refusal. On the server's event loop, or on threads that share
its GIL, a flood of handshakes leaves no time for the runs (journal/bug-tls-overload.md).
"""

import asyncio
import contextlib
import gc
import logging
import os
import select
import signal
import socket
import ssl
import time
from collections.abc import Callable, Iterator

from retrycheck.cluster.limits import raise_open_file_limit
from retrycheck.cluster.processes import POLL_SECONDS, SupervisedProcess, stop_processes
from retrycheck.forks import count_usable_cores
from retrycheck.service.http import tls_relay

_MAX_PROCESS_COUNT = 4
_CORES_PER_PROCESS = 2
# The channel is writable while it holds up to about 16 connections, and has room for 64.
_CHANNEL_BUFFER_BYTES = 24 * 2**10
_LOGGER = logging.getLogger(__name__)


class TlsTerminator:
    """All processes read from the other end of `channel`, so a busy or dead one takes nothing."""

    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel
        channel.setblocking(False)
        channel.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _CHANNEL_BUFFER_BYTES)

    @property
    def is_saturated(self) -> bool:
        return not poll_socket(self._channel, select.POLLOUT)

    def open_plaintext_socket(self, client_socket: socket.socket) -> socket.socket:
        """Return a socket that carries the plaintext of `client_socket`, or raise `OSError`."""
        plaintext_socket, relay_socket = socket.socketpair()
        try:
            socket.send_fds(self._channel, [b"\0"], [client_socket.fileno(), relay_socket.fileno()])
        except OSError as error:
            plaintext_socket.close()
            if isinstance(error, ConnectionError):
                _LOGGER.error("the TLS processes and their supervisor ended, so this server stops")
                signal.raise_signal(signal.SIGTERM)
            raise
        finally:
            relay_socket.close()
        return plaintext_socket


@contextlib.contextmanager
def start_tls_processes(context: ssl.SSLContext) -> Iterator[TlsTerminator]:
    """Call this before any thread or event loop starts. The processes exit with the caller.

    A supervisor forks them, so a restarted one inherits `context` and no socket of the server.
    """
    channel, relay_channel = socket.socketpair(type=socket.SOCK_SEQPACKET)

    def run_supervisor() -> None:
        channel.close()
        _supervise_relays(context, relay_channel)

    supervisor = _create_forked_process("the TLS supervisor", run_supervisor)
    with relay_channel:
        supervisor.keep_running()
    try:
        with channel:
            yield TlsTerminator(channel)
    finally:
        stop_processes([supervisor], 2 * tls_relay.DRAIN_SECONDS)


def poll_socket(polled_socket: socket.socket, event_mask: int) -> bool:
    """Return whether an event of `event_mask`, an error or a hang-up is pending."""
    poller = select.poll()
    poller.register(polled_socket, event_mask)
    return bool(poller.poll(0))


def _supervise_relays(context: ssl.SSLContext, channel: socket.socket) -> None:
    # A signal to the whole process group must not end the connections of a server that drains.
    for stop_signal in (signal.SIGTERM, signal.SIGINT):
        signal.signal(stop_signal, signal.SIG_IGN)
    raise_open_file_limit()
    # The collector would otherwise write to, and so copy, every inherited page of objects.
    gc.freeze()

    def run_relay() -> None:
        asyncio.run(tls_relay.relay_connections(context, channel))

    count = max(min(count_usable_cores() // _CORES_PER_PROCESS, _MAX_PROCESS_COUNT), 1)
    processes = [_create_forked_process(f"TLS process {i}", run_relay) for i in range(count)]
    while not poll_socket(channel, select.POLLHUP):
        for process in processes:
            process.keep_running()
        time.sleep(POLL_SECONDS)
    stop_processes(processes, tls_relay.DRAIN_SECONDS)


def _create_forked_process(name: str, run_child: Callable[[], None]) -> SupervisedProcess:
    def fork_process() -> int:
        if pid := os.fork():
            return pid
        try:
            run_child()
            os._exit(os.EX_OK)
        except BaseException:
            _LOGGER.exception("%s failed", name)
        finally:
            os._exit(os.EX_SOFTWARE)

    return SupervisedProcess(name, fork_process)
