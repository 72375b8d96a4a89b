"""Starts the nodes of a local cluster, restarts them, and keeps `cluster.json` current."""

import asyncio
import contextlib
import logging
import os
import signal
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from http import HTTPStatus

import aiohttp

from retrycheck.checker.version import get_checker_version
from retrycheck.cluster.credentials import SECRET_VARIABLE
from retrycheck.cluster.processes import stop_processes
from retrycheck.service.errors import ConfigurationError
from retrycheck.service.local_cluster.directory import (
    ClusterDescription,
    DataDirectory,
    Role,
    SavedSettings,
    StoreKind,
    write_json,
)
from retrycheck.service.local_cluster.nodes import Node, NodeCommand
from retrycheck.service.local_cluster.ports import HOST, reserve_port
from retrycheck.service.replicated.local import LocalStore, prepare_local_store
from retrycheck.service.signals import cancel_on_stop_signal
from retrycheck.service.storage.acknowledgements.commands import CommandLog
from retrycheck.service.storage.tokens import PUBLISH_PREFIX, insert_token
from retrycheck.service.storage.transactions import Mode
from retrycheck.service.storage.urls import STORE_VARIABLE, open_database

LOCAL_SUBMITTER = "local"

_POLL_SECONDS = 0.05
_DRAIN_SECONDS = 2
_STOP_TIMEOUT_SECONDS = 15.0
_STARTUP_EXIT_LIMIT = 3
_NOTICE_INTERVAL_SECONDS = 20.0
_PROBE_TIMEOUT_SECONDS = 5.0
_LOGGER = logging.getLogger(__name__)


@dataclass(frozen=True)
class ClusterSettings:
    """Server `i` listens on `port + i`. With port 0, a resumed cluster prefers its old ports."""

    directory: DataDirectory
    store: StoreKind | None
    port: int
    server_count: int
    worker_count: int
    server_arguments: Sequence[str]
    start_timeout_seconds: float


async def run_cluster(
    settings: ClusterSettings, announce: Callable[[ClusterDescription], None]
) -> None:
    """Run until SIGTERM or SIGINT. `announce` is called once, when the cluster is ready."""
    with settings.directory.lock(), contextlib.ExitStack() as resources, cancel_on_stop_signal():
        supervisor = _Supervisor(settings, resources)
        _LOGGER.info(
            "Starting. The first start from a source tree compiles the search, for a minute."
        )
        startup = asyncio.create_task(supervisor.start_cluster())
        resources.callback(startup.cancel)
        while not startup.done():
            await supervisor.supervise_nodes(is_starting=True)
        startup.result()
        announce(supervisor.describe_cluster())
        while True:
            try:
                supervisor.publish_description()
            except OSError as error:
                _LOGGER.warning("cannot write cluster.json: %s", error)
                await asyncio.sleep(1)
            await supervisor.supervise_nodes(is_starting=False)


class _Supervisor:
    """`resources` stops the nodes in the reverse order of their start."""

    def __init__(self, settings: ClusterSettings, resources: contextlib.ExitStack) -> None:
        self._settings = settings
        self._directory = settings.directory
        self._resources = resources
        self._nodes: list[Node] = []
        self._start_time = self._notice_time = time.monotonic()
        # What the start waits for, and the role of the nodes whose logs say why.
        self._pending_step: tuple[str, Role] = ("the store does not answer", "store")
        self._description: ClusterDescription | None = None
        self._node_pids: set[int | None] = set()
        self._checker_version = get_checker_version()
        self._saved: SavedSettings = self._directory.load_settings(settings.store)
        self._saved.api_ports = [self._reserve_api_port(i) for i in range(settings.server_count)]
        self._urls = [f"http://{HOST}:{port}" for port in self._saved.api_ports]
        self._worker_addresses = [f"{HOST}:{reserve_port(resources, 0, False)}" for _ in self._urls]
        self._store: LocalStore | None = None
        if self._saved.store == "postgres":
            self._store = prepare_local_store(self._directory.path / "store", resources)
        self._store_url = self._store.url if self._store else self._directory.sqlite_url
        write_json(self._directory.settings_path, self._saved)
        write_json(self._directory.store_url_path, self._store_url)

    async def start_cluster(self) -> None:
        if self._store is not None:
            self._start_nodes(self._store.commands)
        if self._settings.worker_count:
            self._start_nodes([self._build_worker_command()])
        if self._store is not None:
            async for description in self._store.iter_problems():
                self._pending_step = (description, "store")
        self._start_nodes([self._build_server_command(i) for i in range(len(self._urls))])
        self._pending_step = ("the store does not commit", "server")
        with contextlib.closing(open_database(self._store_url)) as database:
            path = self._directory.acknowledgement_path
            with contextlib.closing(CommandLog(database, path, "`cluster up`")):
                await database.run_until_available(
                    Mode.WRITE,
                    insert_token,
                    self._saved.token,
                    LOCAL_SUBMITTER,
                    [f"{PUBLISH_PREFIX}*/*"],
                )
        async with aiohttp.ClientSession(
            timeout=aiohttp.ClientTimeout(_PROBE_TIMEOUT_SECONDS)
        ) as session:
            for url in self._urls:
                while problem := await self._find_server_problem(session, url):
                    self._pending_step = problem
                    await asyncio.sleep(_POLL_SECONDS)

    async def supervise_nodes(self, is_starting: bool) -> None:
        await asyncio.sleep(_POLL_SECONDS)
        for node in self._nodes:
            node.keep_running()
            if is_starting and node.exit_count >= _STARTUP_EXIT_LIMIT:
                raise ConfigurationError(f"{node.name} does not start. {node.describe_log()}")
        if is_starting:
            self._report_pending_step()
        self._restart_outdated_nodes()

    def _restart_outdated_nodes(self) -> None:
        """A node that restarts after an upgrade in place refuses the others, so all restart."""
        nodes = [node for node in self._nodes if node.command.role != "store"]
        if (pids := {node.pid for node in nodes}) == self._node_pids:
            return
        earlier_pids, self._node_pids = self._node_pids, pids
        version = get_checker_version.__wrapped__()
        for node in nodes if version != self._checker_version else ():
            if node.pid and node.pid in earlier_pids:
                os.kill(node.pid, signal.SIGTERM)
        self._checker_version = version

    def describe_cluster(self) -> ClusterDescription:
        processes = [process for node in self._nodes for process in node.describe_processes()]
        return ClusterDescription(
            ",".join(self._urls), self._saved.token, self._store_url, processes
        )

    def publish_description(self) -> None:
        if (description := self.describe_cluster()) != self._description:
            write_json(self._directory.description_path, description)
            self._description = description

    def _reserve_api_port(self, index: int) -> int:
        if self._settings.port:
            return reserve_port(self._resources, self._settings.port + index, is_required=True)
        previous_ports = self._saved.api_ports
        port = previous_ports[index] if index < len(previous_ports) else 0
        return reserve_port(self._resources, port, is_required=False)

    def _start_nodes(self, commands: Sequence[NodeCommand]) -> None:
        nodes = [Node(command, self._directory.log_directory) for command in commands]
        self._nodes += nodes
        self._resources.callback(stop_processes, nodes, _STOP_TIMEOUT_SECONDS)

    def _build_server_command(self, index: int) -> NodeCommand:
        arguments = [
            "server",
            f"--listen={HOST}:{self._saved.api_ports[index]}",
            f"--worker-listen={self._worker_addresses[index]}",
            f"--log-dir={self._directory.acknowledgement_path}",
            f"--drain-seconds={_DRAIN_SECONDS}",
            f"--parent-pid={os.getpid()}",
            *self._settings.server_arguments,
        ]
        environment = {STORE_VARIABLE: self._store_url, SECRET_VARIABLE: self._saved.secret}
        return NodeCommand("server", f"server-{index}", arguments, environment, self._urls[index])

    def _build_worker_command(self) -> NodeCommand:
        pid_file = self._directory.path / "worker-pids.json"
        arguments = [
            "worker",
            f"--server={','.join(self._worker_addresses)}",
            f"--processes={self._settings.worker_count}",
            f"--data-dir={self._directory.path / 'workers'}",
            f"--pid-file={pid_file}",
            f"--parent-pid={os.getpid()}",
        ]
        environment = {SECRET_VARIABLE: self._saved.secret}
        return NodeCommand("worker", "workers", arguments, environment, pid_file=pid_file)

    def _report_pending_step(self) -> None:
        (problem, role), now = self._pending_step, time.monotonic()
        if now - self._start_time > self._settings.start_timeout_seconds:
            logs = [node.describe_log() for node in self._nodes if node.command.role == role]
            seconds = self._settings.start_timeout_seconds
            message = f"the cluster is not ready after {seconds:g} s (--start-timeout): {problem}."
            raise ConfigurationError("\n".join([message, *logs]))
        if now - self._notice_time > _NOTICE_INTERVAL_SECONDS:
            self._notice_time = now
            _LOGGER.info(
                "Not ready yet: %s. The logs are in %s.", problem, self._directory.log_directory
            )

    async def _find_server_problem(
        self, session: aiohttp.ClientSession, url: str
    ) -> tuple[str, Role] | None:
        expected_count = self._settings.worker_count
        # Two clusters that start together can reserve one port, and only one server gets it.
        if not any(node.command.url == url and node.is_listening() for node in self._nodes):
            return f"{url} does not answer", "server"
        try:
            async with session.get(f"{url}/healthz") as reply:
                if reply.status != HTTPStatus.OK:
                    return (await reply.json())["message"], "server"
            async with session.get(f"{url}/readyz") as reply:
                count = (await reply.json()).get("worker_count", 0)
        except (aiohttp.ClientError, TimeoutError):
            return f"{url} does not answer", "server"
        if count < expected_count:
            return f"{count} of {expected_count} workers have connected to {url}", "worker"
        return None
