"""Runs `retrycheck cluster up` for the duration of a benchmark."""

import json
import os
import random
import shlex
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

import psutil

# The command under test. The variable can name the executable of another checkout.
RETRYCHECK_COMMAND = tuple(
    shlex.split(os.environ.get("BENCHMARK_RETRYCHECK", "")) or (sys.executable, "-m", "retrycheck")
)
RENDERER_MODULE = "retrycheck.service.renderer.process"
START_TIMEOUT_SECONDS = 600
STOP_TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.1


@dataclass(frozen=True)
class LocalCluster:
    description_path: Path

    def read_description(self) -> Any:
        return json.loads(self.description_path.read_bytes())

    def get_client_environment(self) -> dict[str, str]:
        description = self.read_description()
        return {"RETRYCHECK_SERVER": description["url"], "RETRYCHECK_TOKEN": description["token"]}

    def list_processes(self) -> list[tuple[str, psutil.Process]]:
        """Return each process of each node, with its role."""
        children, processes = defaultdict(list), []
        for process in psutil.process_iter(["ppid"]):
            children[process.info["ppid"]].append(process)
        for node in self.read_description()["nodes"]:
            with suppress(psutil.NoSuchProcess):
                processes.append((node["role"], psutil.Process(node["pid"])))
        # A planner outlives the one that forked it, and keeps the session of its server.
        with suppress(ProcessLookupError):
            sessions = {os.getsid(process.pid) for role, process in processes if role == "server"}
            for process in children[1]:
                with suppress(ProcessLookupError):
                    processes += [("planner", process)] * (os.getsid(process.pid) in sessions)
        # The loop also visits the items that it appends.
        for role, parent in processes:
            for child in children[parent.pid]:
                with suppress(psutil.NoSuchProcess):
                    child_role = role
                    if role == "server":
                        child_role = "renderer" if RENDERER_MODULE in child.cmdline() else "planner"
                    processes.append((child_role, child))
        return processes

    def get_cpu_seconds(self) -> dict[str, float]:
        """Return the CPU time of each role, with that of the children that its processes reaped.

        That of a planner that has outlived its parent and ended is lost. Samples have it.
        """
        seconds = dict.fromkeys(("server", "planner", "renderer", "worker", "store"), 0.0)
        for role, process in self.list_processes():
            with suppress(psutil.NoSuchProcess):
                times = process.cpu_times()
                seconds[role] += times.user + times.system
                child_role = "planner" if role == "server" else role
                seconds[child_role] += times.children_user + times.children_system
        return seconds

    def read_events(self, start_time: float) -> list[dict[str, Any]]:
        """Return what the servers have logged about runs and checks since a Unix time."""
        events = []
        for path in sorted(self.description_path.parent.glob("logs/server*.log")):
            for line in path.read_text(errors="replace").splitlines():
                if '"message": "ended a ' in line:
                    event = json.loads(line)
                    event["time"] = datetime.fromisoformat(event["time"]).timestamp()
                    events.append(event)
        return [event for event in events if event["time"] >= start_time]

    def kill_nodes(self, roles: Sequence[str], rng: random.Random) -> None:
        """Send SIGKILL to one node for each entry of `roles`. `cluster up` restarts them."""
        nodes = self.read_description()["nodes"]
        for role in sorted(set(roles)):
            pids = [node["pid"] for node in nodes if node["role"] == role]
            if len(pids) < roles.count(role):
                raise ValueError(f"cannot kill {roles.count(role)} of {len(pids)} {role} nodes")
            for pid in rng.sample(pids, roles.count(role)):
                os.kill(pid, signal.SIGKILL)


@contextmanager
def start_cluster(directory: Path, options: Sequence[str]) -> Iterator[LocalCluster]:
    """Start a cluster whose data and log are in `directory`, and stop it on exit."""
    data_directory, log_path = directory / "cluster", directory / "cluster.log"
    command = [*RETRYCHECK_COMMAND, "cluster", "up", "--data-dir", str(data_directory), *options]
    with log_path.open("wb") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
    cluster = LocalCluster(data_directory / "cluster.json")
    try:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not cluster.description_path.exists():
            if process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the cluster did not start:\n{log_path.read_text()[-2000:]}")
            time.sleep(POLL_INTERVAL_SECONDS)
        yield cluster
    finally:
        process.terminate()
        try:
            process.wait(STOP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
