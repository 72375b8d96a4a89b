"""Passes the leader's WAL to this node's standby, up to a record that would remove its rows.

PostgreSQL takes a page of zeros, or one beyond the end of a truncated file, for a new one. The WAL
of the leader's first insert there would empty the intact page of each standby, even after a
rollback. A standby that never receives that record keeps its rows and confirms no later commit, so
it can lead without any loss.

A standby confirms commits only through this relay, so the relay also keeps its vote valid, however
far Patroni or the WAL receiver lags: a stream is among the `upstreams` from before its first byte,
and starts only if its sender then holds the leader key and still lists this node. It also lets the
standby confirm no LSN beyond the WAL of that stream.
"""

import asyncio
import contextlib
import functools
import logging
import os
import secrets
import socket
import ssl
import struct
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import NamedTuple

import aiohttp
import msgspec

from retrycheck.cluster.addresses import join_address
from retrycheck.service.replicated.etcd import EtcdClient, EtcdUnavailableError
from retrycheck.service.replicated.gate import DatabaseState
from retrycheck.service.replicated.identity import create_tls_context
from retrycheck.service.replicated.members import Member
from retrycheck.service.replicated.peers import StatusClient
from retrycheck.service.replicated.removals import RemovalChecker
from retrycheck.service.replicated.settings import NodeSettings
from retrycheck.service.replicated.table_locks import TableLocks
from retrycheck.service.replicated.wal_records import (
    Event,
    RemovalFinder,
    get_previous_end,
    is_same_record,
)

_CONNECT_TIMEOUT_SECONDS = 15.0
_BUFFER_BYTES = 2**18
_TLS_REQUEST = struct.pack("!II", 8, 80877103)
# The type of a message, and its length without the type.
_MESSAGE_HEADER = struct.Struct("!cI")
_COPY_DATA = b"d"
# The sender is logged in, and the standby reports its position only after this message.
_STREAM_START = b"W"
# The type of the data, the LSN of the chunk, and the sender's position and clock.
_CHUNK_HEADER = struct.Struct("!cQ16s")
_WAL_DATA = b"w"
# The type of the data, the standby's written, flushed and replayed LSNs, its clock and a flag.
_STATUS = struct.Struct("!cQQQ9s")
_STATUS_DATA = b"r"
_STARTUP_LENGTH = struct.Struct("!I")
_PEER_CREDENTIALS = struct.Struct("=iII")
_LOGGER = logging.getLogger(__name__)


class Refusal(NamedTuple):
    """The record of `event` ends no later than `end_lsn`."""

    sender_index: int
    event: Event
    end_lsn: int


class _Replies:
    """Passes a standby's messages to the sender, with no LSN beyond the WAL that it was sent.

    A WAL receiver first reports the end of its own WAL, and the sender compares no timelines. The
    WAL that a former leader wrote after the fork would so confirm commits of its successor.
    """

    def __init__(self, writer: asyncio.StreamWriter) -> None:
        self._writer = writer
        self._sent_lsn = 0
        # The standby repeats no status while it receives WAL that it already has.
        self._limited_status: bytes | None = None

    async def forward_messages(self, reader: asyncio.StreamReader) -> None:
        header = await reader.readexactly(_STARTUP_LENGTH.size)
        (length,) = _STARTUP_LENGTH.unpack(header)
        self._writer.write(header + await reader.readexactly(length - len(header)))
        while True:
            kind, body = await _read_message(reader)
            if kind == _COPY_DATA and body.startswith(_STATUS_DATA):
                await self._send_status(body)
                continue
            if kind != _COPY_DATA:
                # The stream has ended, and the next one can be of another timeline.
                self._sent_lsn, self._limited_status = 0, None
            await _send_message(self._writer, kind, body)

    async def raise_limit(self, end_lsn: int) -> None:
        self._sent_lsn = end_lsn
        if self._limited_status is not None:
            await self._send_status(self._limited_status)

    async def _send_status(self, status: bytes) -> None:
        kind, *lsns, remainder = _STATUS.unpack(status)
        self._limited_status = status if max(lsns) > self._sent_lsn else None
        body = _STATUS.pack(kind, *(min(lsn, self._sent_lsn) for lsn in lsns), remainder)
        await _send_message(self._writer, _COPY_DATA, body)


class _Chunk:
    """One message with WAL, which can be sent in parts."""

    def __init__(self, body: bytes, writer: asyncio.StreamWriter, replies: _Replies) -> None:
        _, self.lsn, self._sender_state = _CHUNK_HEADER.unpack_from(body)
        self.content = body[_CHUNK_HEADER.size :]
        self._writer = writer
        self._replies = replies

    async def send_until(self, end_lsn: int) -> None:
        if part := self.content[: max(0, end_lsn - self.lsn)]:
            body = _CHUNK_HEADER.pack(_WAL_DATA, self.lsn, self._sender_state) + part
            self.lsn, self.content = self.lsn + len(part), self.content[len(part) :]
            await self._replies.raise_limit(self.lsn)
            await _send_message(self._writer, _COPY_DATA, body)


class WalRelay:
    """`upstreams` has, by node name, the libpq parameters of an abstract Unix socket."""

    def __init__(
        self, settings: NodeSettings, etcd: EtcdClient, session: aiohttp.ClientSession
    ) -> None:
        self._settings = settings
        self._etcd = etcd
        self._statuses = StatusClient(session, settings)
        # One entry for each open stream.
        self._senders: list[Member] = []
        self._locks: dict[Member, TableLocks] = {}
        self._host = f"@retrycheck-{secrets.token_hex(8)}"
        self._is_suspended = False
        self._tasks: set[asyncio.Task[None]] = set()
        self.upstreams = {p.name: {"host": self._host, "port": p.index + 1} for p in settings.peers}
        self.refusal: Refusal | None = None

    @contextlib.asynccontextmanager
    async def serve_standby(self) -> AsyncIterator[None]:
        with contextlib.ExitStack() as servers:
            for peer in self._settings.peers:
                server = await asyncio.start_unix_server(
                    functools.partial(self._accept_connection, peer.index),
                    f"\0{self._host[1:]}/.s.PGSQL.{peer.index + 1}",
                )
                servers.callback(server.close)
            try:
                yield
            finally:
                for task in self._tasks:
                    task.cancel()

    @contextlib.contextmanager
    def suspend_connections(self) -> Iterator[None]:
        """Refuse new connections of the standby. Those that are open continue."""
        self._is_suspended = True
        try:
            yield
        finally:
            self._is_suspended = False

    @property
    def has_connections(self) -> bool:
        return bool(self._tasks)

    async def read_state(
        self, read_local_state: Callable[[], Awaitable[DatabaseState | None]]
    ) -> DatabaseState | None:
        """Return the local state, with the addresses of nodes for the sockets of this relay.

        PostgreSQL does not list a WAL receiver that is still connecting. A vote relies on this
        order: the position is read after the senders.
        """
        senders = {sender.get_address() for sender in self._senders}
        if (state := await read_local_state()) is None:
            return None
        peers = self._settings.peers
        addresses = {join_address(self._host, p.index + 1): p.get_address() for p in peers}
        upstreams = frozenset(addresses.get(upstream, upstream) for upstream in state.upstreams)
        return msgspec.structs.replace(state, upstreams=upstreams | senders)

    def _accept_connection(
        self, index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """An abstract socket has no permissions, and a peer admits this relay as the superuser."""
        credentials = writer.get_extra_info("socket").getsockopt(
            socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size
        )
        _, user_id, _ = _PEER_CREDENTIALS.unpack(credentials)
        account = self._settings.directory.programs.account
        if self._is_suspended or user_id != (account.pw_uid if account else os.geteuid()):
            writer.close()
            return
        peer = self._settings.members[index]
        task = asyncio.create_task(self._relay_connection(peer, reader, writer))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _relay_connection(
        self, peer: Member, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.ExitStack() as resources:
            resources.callback(writer.close)
            try:
                peer_reader, peer_writer = await self._connect_to_peer(peer, resources)
                self._senders.append(peer)
                resources.callback(self._senders.remove, peer)
                if await self._etcd.get_leader_name() != peer.name:
                    _LOGGER.info("not following %s, which lacks the leader key", peer.name)
                    raise ConnectionAbortedError
                # The locks of another sender may lie beyond the end of its timeline.
                locks = self._locks.get(peer) or TableLocks()
                self._locks = {peer: locks}
                checker = RemovalChecker(self._settings, peer, locks)
                resources.callback(checker.close)
                replies = _Replies(peer_writer)
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(replies.forward_messages(reader))
                    await self._forward_wal(peer, peer_reader, writer, checker, replies)
            except* (OSError, EOFError, EtcdUnavailableError) as errors:
                # The standby logs its lost connection, and connects again.
                _LOGGER.debug("the WAL stream of %s has ended: %s", peer.name, errors.exceptions)

    async def _connect_to_peer(
        self, peer: Member, resources: contextlib.ExitStack
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        directory = self._settings.directory
        async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(
                peer.host, peer.first_port, limit=_BUFFER_BYTES
            )
            resources.callback(writer.transport.abort)
            writer.write(_TLS_REQUEST)
            await reader.readexactly(1)
            paths = (directory.authority_path, directory.identity_path)
            context = create_tls_context(ssl.PROTOCOL_TLS_CLIENT, *paths)
            await writer.start_tls(context, server_hostname=peer.host)
        return reader, writer

    async def _forward_wal(
        self,
        peer: Member,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        checker: RemovalChecker,
        replies: _Replies,
    ) -> None:
        finder = RemovalFinder()
        while True:
            kind, body = await _read_message(reader)
            if kind == _STREAM_START:
                await self._verify_listing(peer)
            if kind != _COPY_DATA or not body.startswith(_WAL_DATA):
                await _send_message(writer, kind, body)
                continue
            chunk = _Chunk(body, writer, replies)
            end_lsn = chunk.lsn + len(chunk.content)
            for event in finder.find_events(chunk.lsn, chunk.content):
                if self.refusal and is_same_record(self.refusal.event, event):
                    # A second check could pass, if it finds the table unreadable.
                    self.refusal = self.refusal._replace(sender_index=peer.index)
                    raise ConnectionAbortedError
                send_earlier_wal = functools.partial(chunk.send_until, get_previous_end(event.lsn))
                table = await checker.find_affected_table(event, send_earlier_wal)
                if table is not None:
                    self._record_refusal(Refusal(peer.index, event, end_lsn), table)
                    raise ConnectionAbortedError
            await chunk.send_until(end_lsn)
            if self.refusal and finder.get_last_record_lsn(chunk.lsn) >= self.refusal.event.lsn:
                self.refusal = None

    async def _verify_listing(self, peer: Member) -> None:
        """PostgreSQL would count this node's stream as that of its successor."""
        status, member = await self._statuses.fetch_status(peer), self._settings.member
        if member not in self._settings.members:
            is_listed = False
        elif status is not None:
            is_listed = member.get_address() not in status.departing_addresses
        else:
            try:
                is_listed = not await self._etcd.has_departed(member)
            except EtcdUnavailableError:
                is_listed = False
        if not is_listed:
            _LOGGER.info("not following %s, which is silent or does not list this node", peer.name)
            raise ConnectionAbortedError

    def _record_refusal(self, refusal: Refusal, table: str) -> None:
        message = "refusing the WAL of node %d: the record at LSN %X/%X would remove rows of %s"
        _LOGGER.error(message, refusal.sender_index, *divmod(refusal.event.lsn, 2**32), table)
        self.refusal = refusal


async def _read_message(reader: asyncio.StreamReader) -> tuple[bytes, bytes]:
    kind, length = _MESSAGE_HEADER.unpack(await reader.readexactly(_MESSAGE_HEADER.size))
    return kind, await reader.readexactly(length + 1 - _MESSAGE_HEADER.size)


async def _send_message(writer: asyncio.StreamWriter, kind: bytes, body: bytes) -> None:
    writer.write(_MESSAGE_HEADER.pack(kind, _MESSAGE_HEADER.size - 1 + len(body)) + body)
    await writer.drain()
