"""Servers with TLS and workers on separate hosts. Each `inject_` method is one fault."""

import contextlib
import os
import subprocess
import textwrap
import time

import psutil

from tests.promises.campaign import EAGER_PARTITIONING
from tests.promises.fleet.network import HOST_ADDRESSES, Network
from tests.promises.fleet.nodes import Node
from tests.support.cluster import get_metric, run_command, wait_until
from tests.support.models import REPOSITORY_ROOT

_API_PORT, _WORKER_PORT = 8470, 8570
_RECOVERY_TIMEOUT_SECONDS = 300


def get_url(server):
    return f"https://{server.address}:{_API_PORT}"


def _read_metric(server, name):
    assert server.process.poll() is None, f"the server {server.address} has exited"
    with contextlib.suppress(OSError):
        return get_metric(get_url(server), f"retrycheck_{name}")
    return 0


class Fleet(contextlib.ExitStack):
    """A subclass adds the store, and its faults. Every server and planner runs `prelude` first.

    `urls` always lists the present servers, and `removed_urls` those that have left for good.
    """

    def __init__(self, directory, rng, prelude="", server_options=()):
        super().__init__()
        self.directory, self.rng = directory, rng
        self.servers, self.workers, self.urls, self.removed_urls = [], [], [], []
        self._server_options = server_options
        (directory / "sitecustomize.py").write_text(EAGER_PARTITIONING + prelude)

    def start(self):
        self.secrets_path = self.directory / "secrets"
        command = [REPOSITORY_ROOT / "deploy/create-secrets", self.secrets_path, *HOST_ADDRESSES]
        subprocess.run(command, check=True, capture_output=True)
        os.environ["SSL_CERT_FILE"] = str(self.secrets_path / "authority.pem")
        self.network = self.enter_context(Network())
        self.create_store()
        for _ in range(2):
            self._add_server()
        for _ in range(2):
            self._add_workers()
        self.wait_for_recovery()

    def add_node(self, role, get_arguments, environment=None):
        node = Node(role, self.network.add_host(), self.directory, get_arguments, environment)
        self.callback(lambda: node.process and node.kill())
        return node

    def run_admin(self, *arguments):
        """Repeat the command until it succeeds, as an operator does, and return its output."""
        options = (f"--store={self.get_store_url()}", f"--log-dir={self.get_log_path(None)}")
        failed_attempts = []

        def try_command():
            result = run_command("admin", *arguments, *options, text=True)
            print(textwrap.shorten(result.stderr, 100), end="\n" * bool(result.stderr))
            # An earlier attempt can have revoked the token before it failed.
            is_absent = arguments[0] == "revoke-token" and "no valid token" in result.stderr
            assert failed_attempts or not is_absent, f"the token {arguments[1]} was lost"
            failed_attempts.append(result)
            return (result.returncode == 0 or is_absent) and [result.stdout.strip()]

        return wait_until(try_command)[0]

    def get_log_path(self, server):
        """`server` is None for `admin`."""
        return server.disk_path if server else self.directory / "admin-log"

    def wait_for_recovery(self):
        for server in self.servers:
            for name in ("log_complete", "store_available", "pool_workers"):
                wait_until(lambda s=server, n=name: _read_metric(s, n), _RECOVERY_TIMEOUT_SECONDS)

    def sleep_during_fault(self):
        """The failure detectors take 4 to 10 s, so a fault ends before, near or after them."""
        time.sleep(self.rng.uniform(2, 14))

    @contextlib.contextmanager
    def keep_killed(self, *nodes):
        with contextlib.ExitStack() as faults:
            for node in nodes:
                faults.enter_context(node.keep_killed())
            yield

    def _add_server(self):
        def get_arguments(node):
            return (
                "server",
                f"--store={self.get_store_url()}",
                f"--log-dir={self.get_log_path(node)}",
                f"--listen={node.address}:{_API_PORT}",
                f"--worker-listen={node.address}:{_WORKER_PORT}",
                f"--secret-file={self.secrets_path / 'cluster-secret'}",
                f"--tls-certificate={self.secrets_path / 'server.pem'}",
                f"--tls-key={self.secrets_path / 'server.key'}",
                "--planners=2",
                *self._server_options,
            )

        server = self.add_node("server", get_arguments, {"PYTHONPATH": str(self.directory)})
        server.start()
        self.servers.append(server)
        self.urls.append(get_url(server))

    def _add_workers(self):
        """Workers get the address of one server, and must discover the others."""

        def get_arguments(node):
            return (
                "worker",
                f"--server={self.rng.choice(self.servers).address}:{_WORKER_PORT}",
                f"--secret-file={self.secrets_path / 'cluster-secret'}",
                f"--data-dir={node.disk_path}",
                "--processes=2",
                "--memory=2048",
            )

        self.workers.append(self.add_node("worker", get_arguments))
        self.workers[-1].start()

    def choose_server(self):
        """Return the coordinator of a partitioned search, or after 10 s without one any server."""
        end_time = time.monotonic() + 10
        while time.monotonic() < end_time:
            for server in self.servers:
                if _read_metric(server, "pool_partitioned_searches"):
                    print("  a partitioned search is in flight")
                    return server
            time.sleep(0.1)
        return self.rng.choice(self.servers)

    def _choose_workers(self):
        self.choose_server()
        return self.rng.choice(self.workers)

    def _kill_descendants(self, node, text):
        for _ in range(3):
            processes = []
            for process in psutil.Process(node.process.pid).children(recursive=True):
                with contextlib.suppress(psutil.NoSuchProcess):
                    processes += [process] * (text in " ".join(process.cmdline()))
            with contextlib.suppress(psutil.NoSuchProcess, IndexError):
                self.rng.choice(processes).kill()
            time.sleep(self.rng.uniform(0.5, 3))

    def inject_server_kill(self):
        with self.choose_server().keep_killed():
            self.sleep_during_fault()

    def inject_server_pause(self):
        with self.choose_server().keep_paused():
            self.sleep_during_fault()

    def inject_server_disconnection(self):
        with self.choose_server().host.disconnect():
            self.sleep_during_fault()

    def inject_server_cut_from_workers(self):
        with self.choose_server().host.drop_packets_to(*(w.address for w in self.workers)):
            self.sleep_during_fault()

    def inject_server_old_log(self):
        server = self.rng.choice(self.servers)
        server.save_disk()
        self.sleep_during_fault()
        server.restart_with_old_disk()

    def inject_server_empty_log(self):
        self.choose_server().restart_with_empty_disk()

    def inject_server_replacement(self):
        """Add a server, remove another, and take the backup that a removal needs."""
        server = self.choose_server()
        self._add_server()
        self.wait_for_recovery()
        server.drain()
        self.servers.remove(server)
        self.urls.remove(get_url(server))
        self.removed_urls.append(get_url(server))
        self.run_admin("backup", self.directory / f"backup-{server.address}")

    def inject_planner_kills(self):
        self._kill_descendants(self.rng.choice(self.servers), "planner.process")

    def inject_worker_process_kills(self):
        self._kill_descendants(self._choose_workers(), "")

    def inject_worker_pause(self):
        with self._choose_workers().keep_paused():
            self.sleep_during_fault()

    def inject_worker_disconnection(self):
        with self._choose_workers().host.disconnect():
            self.sleep_during_fault()

    def inject_cut_between_workers(self):
        node = self._choose_workers()
        with node.host.drop_packets_to(*(w.address for w in self.workers if w is not node)):
            self.sleep_during_fault()

    def inject_worker_old_disk(self):
        node = self._choose_workers()
        node.save_disk()
        time.sleep(self.rng.uniform(1, 3))
        node.restart_with_old_disk()

    def inject_worker_empty_disk(self):
        self._choose_workers().restart_with_empty_disk()

    def inject_worker_replacement(self):
        node = self._choose_workers()
        self._add_workers()
        node.drain()
        self.workers.remove(node)

    def inject_kill_of_all_nodes(self):
        self.choose_server()
        with self.keep_killed(*self.servers, *self.workers):
            self.restart_store()
