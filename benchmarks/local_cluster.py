"""Runs `retrycheck cluster up` for the duration of a benchmark."""

import json
import os
import random
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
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

    def get_cpu_seconds(self) -> dict[str, float]:
        """Return the CPU time of each role, with that of the children that its processes reaped."""
        seconds = dict.fromkeys(("server", "planner", "renderer", "worker", "store"), 0.0)
        for node in self.read_description()["nodes"]:
            child_role = "planner" if node["role"] == "server" else node["role"]
            with suppress(psutil.NoSuchProcess):
                root = psutil.Process(node["pid"])
                for process in (root, *root.children(recursive=True)):
                    with suppress(psutil.NoSuchProcess):
                        times = process.cpu_times()
                        role = node["role"] if process is root else child_role
                        if RENDERER_MODULE in process.cmdline():
                            role = "renderer"
                        seconds[role] += times.user + times.system
                        seconds[child_role] += times.children_user + times.children_system
        return seconds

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
