"""Samples what each process of a local cluster does. It reads `/proc`, so it needs Linux."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing import get_context
from multiprocessing.connection import Connection
from pathlib import Path
from urllib.request import urlopen

import msgspec
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.local_cluster import LocalCluster

INTERVAL_SECONDS = 0.25


class ProcessSample(msgspec.Struct, array_like=True):
    """The seconds count from the start of the process. It is runnable while it waits for a core."""

    role: str
    user_seconds: float
    system_seconds: float
    runnable_seconds: float
    is_on_disk: bool


class Sample(msgspec.Struct, array_like=True):
    """`processes` is by process ID. `counters` has the pool's metrics, and those of the machine."""

    time: float
    processes: dict[int, ProcessSample]
    counters: dict[str, float]


@contextmanager
def record_samples(cluster: LocalCluster, samples: list[Sample]) -> Iterator[None]:
    """Extend `samples` on exit. Another process takes them, so that they delay no submission."""
    context = get_context("fork")
    connection, child_connection = context.Pipe()
    process = context.Process(target=_send_samples, args=(cluster, child_connection), daemon=True)
    process.start()
    child_connection.close()
    try:
        yield
    finally:
        connection.send(None)
        samples += connection.recv()
        process.join()


def _send_samples(cluster: LocalCluster, connection: Connection) -> None:
    samples = [_take_sample(cluster)]
    while not connection.poll(INTERVAL_SECONDS):
        samples.append(_take_sample(cluster))
    connection.send([*samples, _take_sample(cluster)])


def _take_sample(cluster: LocalCluster) -> Sample:
    now, processes = time.time(), {}
    for role, process in cluster.list_processes():
        with suppress(psutil.NoSuchProcess, OSError):
            processes[process.pid] = _sample_process(role, process)
    machine, disk = psutil.cpu_times(), psutil.disk_io_counters()
    counters = {
        "idle_seconds": machine.idle + machine.iowait,
        "stolen_seconds": machine.steal,
        "sent_bytes": psutil.net_io_counters().bytes_sent,
        "written_bytes": disk.write_bytes if disk else 0,
    }
    return Sample(now, processes, counters | _read_metrics(cluster))


def _sample_process(role: str, process: psutil.Process) -> ProcessSample:
    threads = list(Path(f"/proc/{process.pid}/task").iterdir())
    nanoseconds = sum(int((thread / "schedstat").read_bytes().split()[1]) for thread in threads)
    states = [(thread / "stat").read_bytes().rpartition(b")")[2].split()[0] for thread in threads]
    times = process.cpu_times()
    return ProcessSample(role, times.user, times.system, nanoseconds / 1e9, b"D" in states)


def _read_metrics(cluster: LocalCluster) -> dict[str, float]:
    """Return those of the first server that concern checks, or none while it is down."""
    url = cluster.read_description()["url"].split(",")[0]
    with suppress(OSError), urlopen(f"{url}/metrics", timeout=1) as response:
        lines = response.read().decode().splitlines(keepends=True)
        text = "".join(line for line in lines if "check" in line or "pool_" in line)
        samples = (s for family in text_string_to_metric_families(text) for s in family.samples)
        return {sample.name.removeprefix("retrycheck_"): sample.value for sample in samples}
    return {}
