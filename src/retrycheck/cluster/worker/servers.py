"""The connections of a worker process to its servers, which change while it runs."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from retrycheck.cluster.messages import SERVER_LIST_DECODER, SHORT_SLOT_COUNT, ServerList
from retrycheck.cluster.transport import (
    HANDSHAKE_TIMEOUT_SECONDS,
    RefusedError,
    TransportError,
    connect,
)
from retrycheck.cluster.worker.batches import BatchRunner
from retrycheck.cluster.worker.program import WorkerSettings
from retrycheck.cluster.worker.session import SERVER_LOGGER, Session, WorkerResources

_FIRST_RECONNECT_SECONDS = 0.05
_LAST_RECONNECT_SECONDS = 1.0


@dataclass(eq=False)
class _Link:
    """`servers` is the last message of its kind from `address`."""

    address: str
    task: asyncio.Task[None] | None = None
    session: Session | None = None
    servers: ServerList | None = None


class ServerLinks:
    """Keeps one session open with each server: the configured ones, and those that they name."""

    def __init__(
        self,
        settings: WorkerSettings,
        resources: WorkerResources,
        create_short_runner: Callable[[], BatchRunner],
    ) -> None:
        self._settings = settings
        self._resources = resources
        self._create_short_runner = create_short_runner
        self._links: dict[str, _Link] = {}
        self._tasks = asyncio.TaskGroup()
        self._is_draining = False
        # The configured servers may all be gone when this process is restarted.
        self._saved_path = settings.data_directory / "servers.json"
        self._saved_addresses: list[str] = []

    async def serve_servers(self, termination: asyncio.Event) -> None:
        """Serve until `termination` is set, and then drain."""
        async with self._tasks:
            for address in (*self._settings.server_addresses, *self._read_saved_addresses()):
                self._add_link(address)
            await termination.wait()
            self._is_draining = True
            tasks = [link.task for link in self._links.values() if link.task]
            for link in self._links.values():
                if link.session:
                    link.session.start_draining()
                elif link.task:
                    link.task.cancel()
            await asyncio.wait(tasks, timeout=self._settings.drain_seconds)
            for task in tasks:
                task.cancel()

    def _add_link(self, address: str) -> None:
        if address not in self._links:
            link = self._links[address] = _Link(address)
            link.task = self._tasks.create_task(self._keep_session(link))

    def _list_named_addresses(self) -> set[str]:
        """A configured address of a server, such as that of a proxy, outranks its own."""
        configured = [self._links[address].servers for address in self._settings.server_addresses]
        configured_names = {servers.own_name for servers in configured if servers}
        return {
            address
            for link in self._links.values()
            if link.session and link.servers
            for name, address in link.servers.addresses.items()
            if name not in configured_names
        }

    def _observe_servers(self, link: _Link, servers: ServerList) -> None:
        link.servers = servers
        if not self._settings.should_discover_servers or self._is_draining:
            return
        for address in self._list_named_addresses():
            self._add_link(address)
        # A server that has not reached the store yet names none.
        if (
            servers.addresses
            and (addresses := sorted(servers.addresses.values())) != self._saved_addresses
        ):
            self._saved_addresses = addresses
            with contextlib.suppress(OSError):
                content = msgspec.json.encode((self._settings.server_addresses, addresses))
                self._saved_path.write_bytes(content)

    def _read_saved_addresses(self) -> list[str]:
        """With other configured servers, the directory may now serve another cluster."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            content = self._saved_path.read_bytes()
            configured, saved = msgspec.json.decode(content, type=tuple[set[str], list[str]])
            is_same_cluster = configured == set(self._settings.server_addresses)
            return saved if is_same_cluster and self._settings.should_discover_servers else []
        return []

    def _is_obsolete(self, link: _Link) -> bool:
        """Without a server that names the others, any known one may return."""
        return (
            link.address not in self._settings.server_addresses
            and any(o.session and o.servers and o.servers.addresses for o in self._links.values())
            and link.address not in self._list_named_addresses()
        )

    async def _keep_session(self, link: _Link) -> None:
        short_runners = asyncio.LifoQueue[BatchRunner]()
        for _ in range(SHORT_SLOT_COUNT):
            short_runners.put_nowait(self._create_short_runner())
        delay_seconds, previous_error = _FIRST_RECONNECT_SECONDS, ""
        while not self._is_obsolete(link):
            try:
                await self._serve_server(link, short_runners)
                delay_seconds, previous_error = _FIRST_RECONNECT_SECONDS, ""
            except (TransportError, TimeoutError) as error:
                if str(error) != previous_error:
                    level = logging.ERROR if isinstance(error, RefusedError) else logging.INFO
                    SERVER_LOGGER.log(level, "%s; retrying", error)
                previous_error = str(error)
                delay_seconds = min(2 * delay_seconds, _LAST_RECONNECT_SECONDS)
            if self._is_draining:
                return
            await asyncio.sleep(delay_seconds * random.uniform(0.5, 1.0))
        SERVER_LOGGER.info("no server names %s any more", link.address)
        del self._links[link.address]

    async def _serve_server(
        self, link: _Link, short_runners: asyncio.LifoQueue[BatchRunner]
    ) -> None:
        """Return at the end of a session, or raise `OSError` if none began."""
        with contextlib.closing(
            await connect(link.address, self._settings.credentials)
        ) as connection:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                servers = link.servers = await connection.receive_message(SERVER_LIST_DECODER)
            for other in self._links.values():
                if other.session and other.servers and other.servers.own_name == servers.own_name:
                    raise TransportError(f"{link.address} is the same server as {other.address}")
            SERVER_LOGGER.info("connected to %s", link.address)
            link.session = Session(
                connection,
                self._resources,
                short_runners,
                lambda servers: self._observe_servers(link, servers),
            )
            try:
                self._observe_servers(link, servers)
                with contextlib.suppress(TransportError):
                    await link.session.serve()
            finally:
                link.session = None
