"""Runs `retrycheck cluster up` for a test or a benchmark.

with LocalCluster(tmp_path / "cluster", servers=2, workers=2) as cluster:
    result = cluster.run_command("submit", model_path, "--format", "json")
"""

import contextlib
import json
import os
import subprocess
import sys
import time
import urllib.request

import psutil
from prometheus_client.parser import text_string_to_metric_families

from retrycheck.client.service import ServiceClient
from retrycheck.client.transport import Transport

COMMAND = (sys.executable, "-m", "retrycheck")
# The first start of a checker version compiles the kernel.
START_TIMEOUT_SECONDS = 600


def wait_until(get_value, timeout_seconds=120):
    """Return the first true value of `get_value()`."""
    end_time = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        assert time.monotonic() < end_time, f"the condition was false for {timeout_seconds} s"
        time.sleep(0.02)
    return value


def run_command(*arguments, environment=None, **options):
    return subprocess.run(
        [*COMMAND, *map(str, arguments)],
        env=os.environ | (environment or {}),
        capture_output=True,
        check=False,
        **options,
    )


def kill_process_tree(pid):
    """Send SIGKILL to a process and its descendants, none of which gets to react."""
    processes = []
    with contextlib.suppress(psutil.NoSuchProcess):
        root = psutil.Process(pid)
        # A process can start a child between a listing and its own pause.
        while found := [p for p in (root, *root.children(recursive=True)) if p not in processes]:
            processes += found
            for process in found:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.suspend()
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    wait_until(lambda: not any(map(is_running, processes)))


def is_running(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def get_metric(url, name, **labels):
    """Return the sum of the samples of a server's metric that have `labels`."""
    with urllib.request.urlopen(f"{url}/metrics") as response:
        families = text_string_to_metric_families(response.read().decode())
    samples = [sample for family in families for sample in family.samples if sample.name == name]
    return sum(sample.value for sample in samples if labels.items() <= sample.labels.items())


class LocalCluster:
    """Each keyword of `options` becomes an option of `cluster up`. `start` also resumes."""

    def __init__(self, data_directory, environment=None, **options):
        self.data_directory = data_directory
        self.process = None
        self._environment = environment or {}
        self._options = {"port": 0, "workers": 2, "planners": 1} | options

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.kill()
            raise
        return self

    def __exit__(self, *_):
        self.stop()

    def start(self):
        options = [f"--{name.replace('_', '-')}={value}" for name, value in self._options.items()]
        self.process = subprocess.Popen(
            [*COMMAND, "cluster", "up", f"--data-dir={self.data_directory}", *options],
            env=os.environ | self._environment,
            stdout=subprocess.PIPE,
        )
        assert self.process.stdout.readline(), "`cluster up` exited; see its standard error"
        wait_until((self.data_directory / "cluster.json").exists, START_TIMEOUT_SECONDS)
        description = self.read_description()
        self.url, self.token = description["url"], description["token"]
        self.urls, self.store_url = self.url.split(","), description["store_url"]

    def stop(self):
        self.process.terminate()
        try:
            self.process.communicate(timeout=60)
        finally:
            self.kill()

    def kill(self):
        """Send SIGKILL to the supervisor and every node at once."""
        if self.process.poll() is None:
            kill_process_tree(self.process.pid)
            self.process.communicate()

    def read_description(self):
        return json.loads((self.data_directory / "cluster.json").read_bytes())

    def get_pids(self, role):
        return [node["pid"] for node in self.read_description()["nodes"] if node["role"] == role]

    def get_server_pid(self, url):
        nodes = self.read_description()["nodes"]
        return next((node["pid"] for node in nodes if node.get("url") == url), None)

    def get_environment(self):
        return {"RETRYCHECK_SERVER": self.url, "RETRYCHECK_TOKEN": self.token}

    def create_client(self, urls=None, token=None, **keywords):
        return ServiceClient(Transport(urls or self.urls, token or self.token, **keywords))

    def create_token(self, submitter, *options):
        arguments = (submitter, "--data-dir", self.data_directory, *options)
        result = run_command("admin", "create-token", *arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout.decode().strip()

    def run_command(self, *arguments, environment=None):
        """Run `retrycheck` with the server and the token of this cluster."""
        return run_command(*arguments, environment=self.get_environment() | (environment or {}))
