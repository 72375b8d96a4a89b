"""Requests the status of store nodes."""

import asyncio
import contextlib
import logging
import ssl
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import msgspec

from retrycheck.service.replicated.address_book import AddressBook
from retrycheck.service.replicated.gate import NodeStatus
from retrycheck.service.replicated.identity import create_tls_context, issue_identity
from retrycheck.service.replicated.members import Member, Members, Port, format_members

STATUS_ROUTE = "/status"
SWITCHOVER_ROUTE = "/switchover"
REPLACEMENT_ROUTE = "/replacement"
REQUEST_TIMEOUT_SECONDS = 2.0
# The leader first waits for the status of a node that may be silent.
_COMMAND_TIMEOUT = aiohttp.ClientTimeout(15.0)
_LOGGER = logging.getLogger(__name__)


def create_session(authority_path: Path, identity_path: Path) -> aiohttp.ClientSession:
    context = create_tls_context(ssl.PROTOCOL_TLS_CLIENT, authority_path, identity_path)
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=context),
        timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS),
    )


class StatusClient:
    """`round_trip_seconds` has the duration of the latest reply of each node, by index."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        book: AddressBook,
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> None:
        self._session = session
        self._timeout = aiohttp.ClientTimeout(timeout_seconds)
        self.book = book
        self.round_trip_seconds: dict[int, float] = {}
        self._problems: dict[Member, str] = {}

    async def fetch_statuses(self, members: Members) -> list[NodeStatus]:
        """Return the statuses of those `members` that reply."""
        statuses = await asyncio.gather(*map(self.fetch_status, members))
        return [status for status in statuses if status is not None]

    async def fetch_all_statuses(self) -> list[NodeStatus]:
        """Like `fetch_statuses`, for the current `members` of `book`, which a reply can change."""
        while True:
            statuses = await self.fetch_statuses(members := self.book.members)
            if members == self.book.members:
                return statuses

    async def fetch_status(self, member: Member) -> NodeStatus | None:
        """Return None also for a node that has another list of nodes, or has been replaced."""
        start_time = time.monotonic()
        if (status := await self.fetch_unverified_status(member)) is None:
            return None
        if status.index == member.index:
            # After a failed write, the next status is merged again.
            with contextlib.suppress(OSError, ValueError):
                self.book.merge_history(status.address_history)
        members = self.book.get_expected_members()
        if (status.index, status.members) != (member.index, format_members(members)):
            self._report_problem(member, f"has --index {status.index} --nodes {status.members}")
            return None
        self._problems.pop(member, None)
        self.round_trip_seconds[member.index] = time.monotonic() - start_time
        return status if member in members else None

    async def fetch_unverified_status(self, member: Member) -> NodeStatus | None:
        url = member.get_url(Port.STATUS) + STATUS_ROUTE
        try:
            async with self._session.get(url, timeout=self._timeout) as response:
                response.raise_for_status()
                return msgspec.json.decode(await response.read(), type=NodeStatus)
        except aiohttp.ClientSSLError:
            self._report_problem(member, "has another secret")
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            pass
        return None

    async def request_switchover(self, leader: Member) -> bool:
        """Return whether `leader` has agreed to give up its leadership."""
        return await self._post(leader, SWITCHOVER_ROUTE)

    async def request_replacement(self, leader: Member, successor: Member) -> bool:
        """Return whether `leader` has given the index of `successor` to that node."""
        return await self._post(leader, REPLACEMENT_ROUTE, msgspec.json.encode(successor))

    async def _post(self, member: Member, route: str, body: bytes = b"") -> bool:
        url = member.get_url(Port.STATUS) + route
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.post(url, data=body, timeout=_COMMAND_TIMEOUT) as reply:
                return reply.ok
        return False

    def _report_problem(self, member: Member, problem: str) -> None:
        if self._problems.get(member) != problem:
            self._problems[member] = problem
            _LOGGER.error("node %d at %s %s", member.index, member.get_address(), problem)


@contextlib.asynccontextmanager
async def connect_to_nodes(members: Members, secret: str) -> AsyncIterator[StatusClient]:
    """Yield a client for a process that is not a node."""
    with tempfile.TemporaryDirectory() as directory:
        paths = Path(directory, "authority.pem"), Path(directory, "identity.pem")
        for path, content in zip(paths, issue_identity(members, secret), strict=True):
            path.write_bytes(content)
        session = create_session(*paths)
    async with session:
        yield StatusClient(session, AddressBook(members))
