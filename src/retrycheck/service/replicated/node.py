"""The supervisor of a store node: serves its status, and restarts its programs."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import ssl
import time
from http import HTTPStatus

import aiohttp
import msgspec
from aiohttp import web

from retrycheck.service.child_processes import reap_children
from retrycheck.service.errors import ConfigurationError
from retrycheck.service.replicated.database import DatabaseMonitor
from retrycheck.service.replicated.disk import (
    DiskProbe,
    Inspection,
    has_free_space,
    inspect_disk,
    kill_abandoned_postgres,
    wait_for_free_space,
)
from retrycheck.service.replicated.identity import create_tls_context, issue_identity
from retrycheck.service.replicated.members import Member, Port
from retrycheck.service.replicated.membership import (
    FIRST_STALL_TIMEOUT_SECONDS,
    EtcdMember,
    Membership,
    ReplicationStalledError,
    RestartNeededError,
    StartFailedError,
    SwitchoverError,
)
from retrycheck.service.replicated.peers import (
    REPLACEMENT_ROUTE,
    STATUS_ROUTE,
    SWITCHOVER_ROUTE,
    create_session,
)
from retrycheck.service.replicated.postgres_log import PostgresLog
from retrycheck.service.replicated.processes import (
    WATCHDOG_DEATH_SIGNAL,
    kill_descendants,
)
from retrycheck.service.replicated.promotion_hook import PROMOTION_ROUTE, REWIND_ROUTE
from retrycheck.service.replicated.settings import NodeSettings
from retrycheck.service.signals import cancel_on_stop_signal

# After this many consecutive failures, the data counts as damaged.
_MAX_FAILED_START_COUNT = 2
_SHUTDOWN_TIMEOUT_SECONDS = 8.0
_SHUTDOWN_POLL_SECONDS = 0.05
_RESTART_DELAY_SECONDS = 0.2
_LOGGER = logging.getLogger(__name__)


async def run_node(settings: NodeSettings, watchdog_pid: int) -> None:
    """Run until SIGTERM or SIGINT. This process must come from `fork_supervisor`."""

    def exit_without_watchdog() -> None:
        if os.getppid() != watchdog_pid:
            kill_descendants()
            os._exit(1)

    loop = asyncio.get_running_loop()
    loop.add_signal_handler(WATCHDOG_DEATH_SIGNAL, exit_without_watchdog)
    exit_without_watchdog()
    directory = settings.directory
    with directory.lock():
        kill_abandoned_postgres(directory)
        _check_ports(settings)
        authority, identity = issue_identity(settings.members, settings.secret)
        settings.load_history()
        directory.write_run_file(directory.authority_path.name, authority)
        directory.write_run_file(directory.identity_path.name, identity)
        async with create_session(directory.authority_path, directory.identity_path) as session:
            await _Supervisor(settings, session).run()


def _check_ports(settings: NodeSettings) -> None:
    family = socket.AF_INET6 if ":" in settings.bind_host else socket.AF_INET
    for port in Port:
        address = (settings.bind_host, settings.member.get_port(port))
        try:
            socket.create_server(address, family=family).close()
        except OSError as error:
            raise ConfigurationError(
                f"cannot listen on {settings.get_bind_address(port)}: {error}"
            ) from error


class _Supervisor:
    def __init__(self, settings: NodeSettings, session: aiohttp.ClientSession) -> None:
        self._settings = settings
        self._session = session
        self._monitor = DatabaseMonitor(settings.local_member, settings.directory, is_local=True)
        self._probe = DiskProbe(settings.directory)
        self._membership: Membership | None = None
        # It is set from a stall until the start of the clone.
        self._etcd_member: EtcdMember | None = None
        self._stall_timeout_seconds = FIRST_STALL_TIMEOUT_SECONDS
        self._failed_start_count = 0

    async def run(self) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._reap_children)
        runner = await self._start_server()
        try:
            with cancel_on_stop_signal():
                while True:
                    await self._run_membership()
            await self._shut_down_patroni()
        finally:
            kill_descendants()
            self._monitor.close()
            await runner.cleanup()

    def _reap_children(self) -> None:
        """Patroni would take a zombie for a running PostgreSQL."""
        exit_codes = reap_children()
        if self._membership is not None and (patroni := self._membership.patroni) is not None:
            patroni.returncode = exit_codes.get(patroni.pid, patroni.returncode)

    async def _run_membership(self) -> None:
        settings = self._settings
        etcd_member, self._etcd_member = self._etcd_member, None
        inspection = Inspection() if etcd_member else await inspect_disk(settings)
        is_marked = settings.directory.damage_marker.exists()
        if is_marked or self._failed_start_count >= _MAX_FAILED_START_COUNT:
            inspection = inspection._replace(is_intact=False)
        is_suspect = not inspection.is_intact and settings.directory.has_data()
        # PostgreSQL also fails on a full disk, which may be the only one with a confirmed commit.
        if is_suspect and await wait_for_free_space(settings.directory):
            return
        disk, timeout_seconds = inspection.state, self._stall_timeout_seconds
        _LOGGER.info("the disk is %s", f"at {disk.position}" if disk else "empty or unusable")
        log = PostgresLog()
        self._membership = Membership(
            settings, self._session, self._monitor, self._probe, log, inspection, timeout_seconds
        )
        try:
            with contextlib.closing(log):
                await self._membership.run(etcd_member)
        except RestartNeededError as error:
            _LOGGER.warning("restarting: %s", error)
            has_failed = isinstance(error, StartFailedError) and settings.directory.has_data()
            has_failed = has_failed and has_free_space(settings.directory)
            self._failed_start_count = self._failed_start_count + 1 if has_failed else 0
            if isinstance(error, SwitchoverError):
                await self._shut_down_patroni()
            self._stall_timeout_seconds = self._membership.stall_timeout_seconds
            if isinstance(error, ReplicationStalledError):
                self._etcd_member = self._membership.etcd_member
            self._membership = None
            kill_descendants(self._etcd_member.process.pid if self._etcd_member else None)
            if isinstance(error, ReplicationStalledError):
                settings.directory.discard_data()
                self._stall_timeout_seconds *= 2
        await asyncio.sleep(_RESTART_DELAY_SECONDS)

    async def _shut_down_patroni(self) -> None:
        """Let Patroni stop PostgreSQL and release the leader key, while etcd still runs."""
        if self._membership is None or (patroni := self._membership.patroni) is None:
            return
        patroni.terminate()
        end_time = time.monotonic() + _SHUTDOWN_TIMEOUT_SECONDS
        while patroni.poll() is None and time.monotonic() < end_time:
            await asyncio.sleep(_SHUTDOWN_POLL_SECONDS)

    async def _start_server(self) -> web.AppRunner:
        settings, directory = self._settings, self._settings.directory
        application = web.Application()
        application.router.add_get(STATUS_ROUTE, self._handle_status)
        application.router.add_post(PROMOTION_ROUTE, self._handle_promotion)
        application.router.add_post(REWIND_ROUTE, self._handle_rewind)
        application.router.add_post(SWITCHOVER_ROUTE, self._handle_switchover)
        application.router.add_post(REPLACEMENT_ROUTE, self._handle_replacement)
        runner = web.AppRunner(
            application, access_log=None, handler_cancellation=True, shutdown_timeout=0.1
        )
        await runner.setup()
        context = create_tls_context(
            ssl.PROTOCOL_TLS_SERVER, directory.authority_path, directory.identity_path
        )
        port = settings.member.get_port(Port.STATUS)
        await web.TCPSite(runner, settings.bind_host, port, ssl_context=context).start()
        return runner

    async def _handle_status(self, _: web.Request) -> web.Response:
        if self._membership is None:
            return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE)
        return web.json_response(body=msgspec.json.encode(await self._membership.read_status()))

    async def _handle_promotion(self, _: web.Request) -> web.Response:
        is_allowed = self._membership is not None and await self._membership.authorize_promotion()
        return web.Response(status=HTTPStatus.OK if is_allowed else HTTPStatus.CONFLICT)

    async def _handle_rewind(self, _: web.Request) -> web.Response:
        if self._membership is None:
            return web.Response(status=HTTPStatus.CONFLICT)
        await self._membership.discardable_event.wait()
        return web.Response()

    async def _handle_replacement(self, request: web.Request) -> web.Response:
        successor = msgspec.json.decode(await request.read(), type=Member)
        is_done = self._membership is not None and await self._membership.replace_node(successor)
        return web.Response(status=HTTPStatus.OK if is_done else HTTPStatus.CONFLICT)

    async def _handle_switchover(self, _: web.Request) -> web.Response:
        is_started = self._membership is not None and await self._membership.start_switchover()
        return web.Response(status=HTTPStatus.OK if is_started else HTTPStatus.CONFLICT)
