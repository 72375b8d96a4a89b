"""Prints the slowest answers while one node of two servers and a replicated store fails.

    PYTHONPATH=. python journal/stalls-under-faults.py FAULT...

Small new models arrive at 5 runs/s, each from a new client. The fault begins after 4 s, and stays.
"""

import asyncio
import contextlib
import re
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from retrycheck.client.service import ServiceClient
from retrycheck.client.transport import Transport
from tests.support.cluster import get_metric, wait_until
from tests.support.nodes import Deployment, create_unique_files, get_causes
from tests.support.replicated_store import ReplicatedStore, signal_process_tree

RATE, FAULT_SECONDS, LOAD_SECONDS = 5, 4, 22


class Relay:
    """Forwards connections to the store until `is_cut`, and then drops all bytes."""

    def __init__(self):
        self.is_cut, self._loop = False, asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def add_port(self, match):
        async def copy_bytes(reader, writer):
            with contextlib.suppress(OSError):
                while content := await reader.read(2**16):
                    if not self.is_cut:
                        writer.write(content)
            if not self.is_cut:
                writer.close()

        async def serve(reader, writer):
            with contextlib.suppress(OSError):
                remote = await asyncio.open_connection("127.0.0.1", int(match[1]))
                await asyncio.gather(copy_bytes(reader, remote[1]), copy_bytes(remote[0], writer))

        starting = asyncio.start_server(serve, "127.0.0.1", 0)
        server = asyncio.run_coroutine_threadsafe(starting, self._loop).result()
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


def measure_fault(fault):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        store, relay = stack.enter_context(ReplicatedStore()), Relay()
        deployment = stack.enter_context(Deployment(store.url, directory))
        url = re.sub(r"127\.0\.0\.1:(\d+)", relay.add_port, store.url)
        options = [[f"--store={url}"] * (fault == "cut_server"), []]
        servers = [
            deployment.start_server(f"--log-dir={directory / str(i)}", "--planners=2", *options[i])
            for i in range(2)
        ]
        workers = [deployment.start_workers(*servers) for _ in range(2)]
        for server in servers:
            wait_until(lambda url=server.url: get_metric(url, "retrycheck_pool_workers") == 4)
        leader, pid = store.wait_until_caught_up(), servers[0].process.pid
        planners = [p for p in psutil.Process(pid).children() if "planner" in str(p.cmdline())]
        inject_fault = {
            "none": lambda: None,
            "pause_planner": planners[0].suspend,
            "pause_leader": lambda: store.pause(leader),
            "kill_leader": lambda: store.kill(leader),
            "pause_server": lambda: signal_process_tree(pid, signal.SIGSTOP),
            "cut_server": lambda: setattr(relay, "is_cut", True),
            "pause_workers": lambda: signal_process_tree(workers[0].pid, signal.SIGSTOP),
        }[fault]

        def time_run(index):
            time.sleep(max(start_time + index / RATE - time.monotonic(), 0))
            transport = Transport([server.url for server in servers], deployment.token)
            with ServiceClient(transport) as client:
                report = client.wait_for_report(client.submit_run(create_unique_files()).id)
            assert get_causes(report) == ["proven", "proven"]
            return time.monotonic() - start_time - index / RATE, index / RATE - FAULT_SECONDS

        start_time = time.monotonic()
        threading.Timer(FAULT_SECONDS + 0.03, inject_fault).start()
        with ThreadPoolExecutor(RATE * LOAD_SECONDS) as executor:
            results = sorted(executor.map(time_run, range(RATE * LOAD_SECONDS)))
        slowest = ", ".join(f"{seconds:.1f} (at {sent:.1f})" for seconds, sent in results[:-4:-1])
        print(f"RESULT {fault}: p50 {results[len(results) // 2][0]:.2f} s, slowest {slowest}")


for name in sys.argv[1:]:
    measure_fault(name)
