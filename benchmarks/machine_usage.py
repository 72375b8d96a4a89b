"""Prints one JSON line a second, until it is stopped: what this machine spent its time on.

`cpu` has the CPU-seconds of each role in that second, `machine` those of all cores by state, and
`mebibytes` the resident size of each process, by role. The other members are totals since the
boot.
"""

import contextlib
import json
import time
from collections import Counter, defaultdict

import psutil

# The first of these that a command line contains is the role of its process.
ROLES = (
    "planner",
    "renderer",
    "tls_relay",
    "overload",
    " server ",
    "postgres",
    "etcd",
    "patroni",
    "worker",
)


def find_role(process: psutil.Process) -> str | None:
    command = " ".join(process.cmdline()).replace("--planners", "")
    return next((role.strip() for role in ROLES if role in command), None)


def main() -> None:
    known_seconds: dict[int, float] = {}
    machine_seconds = psutil.cpu_times()
    while True:
        time.sleep(1 - time.time() % 1)
        cpu, mebibytes = Counter[str](), defaultdict[str, dict[int, int]](dict)
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if role := find_role(process):
                    seconds = sum(process.cpu_times()[:2])
                    cpu[role] += seconds - known_seconds.get(process.pid, 0)
                    known_seconds[process.pid] = seconds
                    mebibytes[role][process.pid] = process.memory_info().rss >> 20
        previous, machine_seconds = machine_seconds, psutil.cpu_times()
        states = zip(previous._fields, previous, machine_seconds, strict=True)
        network, disk = psutil.net_io_counters(), psutil.disk_io_counters()
        sample = {
            "time": round(time.time(), 2),
            "cpu": {role: round(seconds, 2) for role, seconds in cpu.items()},
            "machine": {name: round(new - old, 2) for name, old, new in states if new > old},
            "mebibytes": mebibytes,
            "available_mebibytes": psutil.virtual_memory().available >> 20,
            "sent_bytes": network.bytes_sent,
            "received_bytes": network.bytes_recv,
            "disk_milliseconds": disk.busy_time if disk else 0,
        }
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
