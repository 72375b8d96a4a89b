"""Cuts and delays the links of a `ReplicatedStore`. This needs root.

Each node has a network namespace with only a loopback device, on which proxies listen at the ports
of the other nodes. The servers' namespace is that of the test.
"""

import asyncio
import contextlib
import ctypes
import functools
import itertools
import os
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from retrycheck.service.local_cluster.ports import HOST
from retrycheck.service.replicated.members import Port
from tests.support.replicated_store import INDEXES, ReplicatedStore

SERVERS = "servers"

_CLONE_NEWNET = 0x40000000
_POLL_SECONDS = 0.1
_CHUNK_BYTES = 2**18
_LIBC = ctypes.CDLL(None)


class ProxiedStore(ReplicatedStore):
    """`delays` has the latency in seconds, in each direction, of all links of a node index."""

    def __init__(self):
        super().__init__()
        self._namespaces, self._tasks = {}, []
        self.restore_links()

    def cut_link(self, first, second):
        """Deliver no bytes between two ends, each a node index or `SERVERS`."""
        self._cut_links.append({first, second})

    def restore_links(self):
        self.delays, self._cut_links = {}, []

    def set_up_network(self, resources):
        # The namespace is an attribute of a thread.
        with ThreadPoolExecutor(1) as executor:
            executor.submit(self._create_namespaces, resources).result()
        stop_event = threading.Event()
        thread = threading.Thread(target=lambda: asyncio.run(self._serve_proxies(stop_event)))
        thread.start()
        resources.callback(thread.join)
        resources.callback(stop_event.set)

    def _create_namespaces(self, resources):
        for end in (SERVERS, *INDEXES):
            if end != SERVERS:
                assert _LIBC.unshare(_CLONE_NEWNET) == 0, "a network namespace needs root"
                subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            descriptor = self._namespaces[end] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
            resources.callback(os.close, descriptor)
            self.command_prefixes[end] = ["nsenter", f"--net=/proc/{os.getpid()}/fd/{descriptor}"]

    def _create_socket(self, end):
        assert _LIBC.setns(self._namespaces[end], _CLONE_NEWNET) == 0
        # asyncio sets TCP_NODELAY only for this value of `proto`.
        result = socket.socket(proto=socket.IPPROTO_TCP)
        result.setblocking(False)
        result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return result

    async def _serve_proxies(self, stop_event):
        with contextlib.ExitStack() as resources:
            for source, target, offset in itertools.product(self._namespaces, INDEXES, Port):
                listener = resources.enter_context(self._create_socket(source))
                # In the node's own namespace, this reserves the port.
                listener.bind((HOST, port := self.members[target].get_port(offset)))
                if source != target:
                    handler = functools.partial(self._forward_connection, source, target, port)
                    resources.callback((await asyncio.start_server(handler, sock=listener)).close)
            while not stop_event.is_set():
                await asyncio.sleep(_POLL_SECONDS)

    async def _forward_connection(self, source, target, port, reader, writer):
        # The event loop has only a weak reference to a task.
        self._tasks.append(asyncio.current_task())

        async def wait_for_delivery(send_time):
            delay_seconds = max(self.delays.get(end, 0) for end in (source, target))
            await asyncio.sleep(send_time + delay_seconds - time.monotonic())
            while {source, target} in self._cut_links:
                await asyncio.sleep(_POLL_SECONDS)

        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            await wait_for_delivery(0)
            node_socket = self._create_socket(target)
            await asyncio.get_running_loop().sock_connect(node_socket, (HOST, port))
            node_reader, node_writer = await asyncio.open_connection(sock=node_socket)
            await asyncio.gather(
                _copy_stream(reader, node_writer, wait_for_delivery),
                _copy_stream(node_reader, writer, wait_for_delivery),
            )


async def _copy_stream(reader, writer, wait_for_delivery):
    chunks = asyncio.Queue()

    async def read_chunks():
        with contextlib.suppress(OSError):
            while data := await reader.read(_CHUNK_BYTES):
                chunks.put_nowait((time.monotonic(), data))
        chunks.put_nowait((time.monotonic(), b""))

    async def write_chunks():
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                send_time, data = await chunks.get()
                await wait_for_delivery(send_time)
                if not data:
                    return
                writer.write(data)
                await writer.drain()

    await asyncio.gather(read_chunks(), write_chunks())
