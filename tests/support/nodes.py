"""Runs separate `server` and `worker` commands on a store, as a deployment does."""

import contextlib
import json
import os
import socket
import subprocess
import urllib.request
import uuid
from pathlib import Path

from retrycheck.client.service import ServiceClient
from retrycheck.client.transport import Transport
from retrycheck.cluster.credentials import generate_secret
from retrycheck.service.local_cluster.ports import HOST, reserve_port
from tests.support.cluster import COMMAND, kill_process_tree, wait_until
from tests.support.models import REPOSITORY_ROOT

CORPUS = REPOSITORY_ROOT / "tests" / "corpus"
PROVEN_MODEL = Path(__file__).with_name("proven_model.yaml")
# A prelude for a test that changes logged rows with SQL, which a server would take for damage.
BELIEVE_STORE = """
from retrycheck.service.storage.acknowledgements import rows
rows.is_lost = lambda *_: False
"""


def create_unique_files(service_name=None):
    """Return a provable model of two obligations, whose results no cache has."""
    name = service_name or f"s{uuid.uuid4().hex}"
    return {"model.yaml": PROVEN_MODEL.read_bytes().replace(b"ledger", name.encode())}


def get_causes(report_json):
    return [item["cause"] or item["verdict"] for item in json.loads(report_json)["obligations"]]


def submit_and_wait_for_checks(client, files=None, **members):
    run_id = client.submit_run(files or create_unique_files(), **members).id
    wait_until(lambda: (progress := client.get_status(run_id).progress) and progress.check_count)
    return run_id


class Server:
    def __init__(self, resources):
        self.port, worker_port = (reserve_port(resources, 0, False) for _ in range(2))
        self.url, self.worker_address = f"http://{HOST}:{self.port}", f"{HOST}:{worker_port}"
        self.process = None

    def is_listening(self):
        assert self.process.poll() is None, "the server exited; see its standard error"
        with socket.socket() as probe:
            return probe.connect_ex((HOST, self.port)) == 0

    def has_started(self):
        with contextlib.suppress(urllib.error.URLError, ConnectionError):
            return self.is_listening() and urllib.request.urlopen(f"{self.url}/healthz").read()


class Deployment(contextlib.ExitStack):
    """`prelude` is Python code that a node and its children run first, to inject a fault.

    `command` is the `retrycheck` of the nodes that start from then on.
    """

    def __init__(self, store_url, directory, command=COMMAND):
        super().__init__()
        self.command = command
        self.store_url = store_url
        self._directory = directory
        self._environment = {
            "RETRYCHECK_STORE": store_url,
            "RETRYCHECK_CLUSTER_SECRET": generate_secret(),
        }
        self.token = self.create_token("alice")

    def create_token(self, submitter, *options):
        command = [*self.command, "admin", "create-token", submitter, *options]
        return subprocess.check_output(
            command, env=os.environ | self._environment, text=True
        ).strip()

    def run_admin(self, *arguments):
        command = [*self.command, "admin", *map(str, arguments)]
        return subprocess.run(
            command, env=os.environ | self._environment, capture_output=True, text=True, check=False
        )

    def create_client(self, *servers, token=None, **keywords):
        urls = [server.url for server in servers]
        return self.enter_context(ServiceClient(Transport(urls, token or self.token, **keywords)))

    def start_server(self, *options, prelude="", should_wait=True, predecessor=None):
        server = predecessor or Server(self)
        addresses = (f"--listen={HOST}:{server.port}", f"--worker-listen={server.worker_address}")
        server.process = self._start_node(["server", *addresses, "--planners=1", *options], prelude)
        if should_wait:
            wait_until(server.has_started)
        return server

    def start_workers(self, *servers, prelude="", should_discover=False):
        addresses = ",".join(server.worker_address for server in servers)
        directory = self._directory / uuid.uuid4().hex
        options = [f"--server={addresses}", "--processes=2", f"--data-dir={directory}"]
        options += ["--no-discovery"] * (self.command == COMMAND and not should_discover)
        return self._start_node(["worker", *options], prelude)

    def _start_node(self, arguments, prelude):
        environment = os.environ | self._environment
        if prelude:
            directory = self._directory / uuid.uuid4().hex
            directory.mkdir()
            (directory / "sitecustomize.py").write_text(prelude)
            environment["PYTHONPATH"] = str(directory)
        process = subprocess.Popen(
            [*self.command, *arguments, f"--parent-pid={os.getpid()}"], env=environment
        )
        self.callback(process.wait)
        self.callback(lambda: process.poll() is None and kill_process_tree(process.pid))
        return process
