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

from retrycheck.service.replicated.gate import NodeStatus
from retrycheck.service.replicated.identity import create_tls_context, issue_identity
from retrycheck.service.replicated.members import Member, Members, Port, format_members

STATUS_ROUTE = "/status"
SWITCHOVER_ROUTE = "/switchover"
REQUEST_TIMEOUT_SECONDS = 2.0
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
        members: Members,
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> None:
        self._session = session
        self._timeout = aiohttp.ClientTimeout(timeout_seconds)
        self._members_text = format_members(members)
        self.round_trip_seconds: dict[int, float] = {}
        self._problems: dict[Member, str] = {}

    async def fetch_statuses(self, members: Members) -> list[NodeStatus]:
        """Return the statuses of those `members` that reply."""
        statuses = await asyncio.gather(*map(self.fetch_status, members))
        return [status for status in statuses if status is not None]

    async def fetch_status(self, member: Member) -> NodeStatus | None:
        start_time = time.monotonic()
        url = member.get_url(Port.STATUS) + STATUS_ROUTE
        try:
            async with self._session.get(url, timeout=self._timeout) as response:
                response.raise_for_status()
                status = msgspec.json.decode(await response.read(), type=NodeStatus)
        except aiohttp.ClientSSLError:
            self._report_problem(member, "has another secret")
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            pass
        else:
            if (status.index, status.members) == (member.index, self._members_text):
                self._problems.pop(member, None)
                self.round_trip_seconds[member.index] = time.monotonic() - start_time
                return status
            self._report_problem(member, f"has --index {status.index} --nodes {status.members}")
        return None

    async def request_switchover(self, leader: Member) -> bool:
        """Return whether `leader` has agreed to give up its leadership."""
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.post(leader.get_url(Port.STATUS) + SWITCHOVER_ROUTE) as reply:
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
        yield StatusClient(session, members)
