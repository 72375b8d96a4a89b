"""One passage of a node through the gate: it waits, joins a generation, and serves in it."""

import asyncio
import contextlib
import logging
import secrets
import signal
import subprocess
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple, TypeVar

import aiohttp
import msgspec
import psutil

from retrycheck.service.errors import ConfigurationError
from retrycheck.service.replicated import gate, positions, resignation
from retrycheck.service.replicated.database import DatabaseMonitor, TableRepairer
from retrycheck.service.replicated.directory import create_marker
from retrycheck.service.replicated.disk import DiskProbe, Inspection, select_start_limit
from retrycheck.service.replicated.etcd import EtcdClient, EtcdUnavailableError, start_etcd
from retrycheck.service.replicated.fitness import LeaderAssessment, is_much_slower
from retrycheck.service.replicated.gate import DatabaseState, NodeStatus, Position
from retrycheck.service.replicated.identity import derive_password
from retrycheck.service.replicated.members import Member, format_members
from retrycheck.service.replicated.patroni import (
    DYNAMIC_CONFIGURATION,
    allow_leadership,
    start_patroni,
)
from retrycheck.service.replicated.peers import REQUEST_TIMEOUT_SECONDS, StatusClient
from retrycheck.service.replicated.postgres_log import PostgresLog
from retrycheck.service.replicated.processes import (
    find_postgres_process,
    is_busy,
    is_stalled,
    kill_processes,
    read_activity,
)
from retrycheck.service.replicated.replacement import NodeReplacer
from retrycheck.service.replicated.settings import NodeSettings
from retrycheck.service.replicated.wal_relay import WalRelay

# It doubles with each clone until the node has caught up, so the replay of a large clone is not
# taken for a stall forever.
FIRST_STALL_TIMEOUT_SECONDS = 30.0

_POLL_SECONDS = 0.2
_VOTE_POLL_SECONDS = 0.05
_ALIGNMENT_SECONDS = 5.0
# These timeouts affect only how soon the store recovers, and never what it keeps.
_SUSPICION_SECONDS = 4.0
_VOTE_TIMEOUT_SECONDS = 10.0
_NO_CANDIDATE_SECONDS = 3.0
_NO_LEADER_SECONDS = 60.0
# The bootstrap node replays its WAL since the last checkpoint before it leads.
_BOOTSTRAP_SECONDS = 600.0
_REINSPECTION_SECONDS = 30.0
_START_SECONDS = 30.0
_ABSENT_MEMBER_SECONDS = 10.0
# A WAL receiver that runs ends its own stream after 15 s without a message.
_HUNG_RECEIVER_SECONDS = 45.0
# The pause after a verification of the data, as a multiple of its duration.
_VERIFICATION_PAUSE_FACTOR = 10
_MIN_VERIFICATION_PAUSE_SECONDS = 5.0
_COPY_POLL_SECONDS = 10.0
_MAX_FAILED_CONNECTION_COUNT = 3
_LOGGER = logging.getLogger(__name__)

_Result = TypeVar("_Result")


class RestartNeededError(Exception):
    """The node must stop its programs and pass the gate again."""


class EtcdMember(NamedTuple):
    """The running etcd of a node."""

    process: subprocess.Popen[bytes]
    generation: gate.Generation


class ReplicationStalledError(RestartNeededError):
    """The node cannot follow the leader, and must clone it.

    Its etcd keeps running, because a new member could not join while the third node is down.
    """


class SwitchoverError(RestartNeededError):
    """This node gives up its leadership."""


class StartFailedError(RestartNeededError):
    """Patroni has not started PostgreSQL from this node's data."""


class _ConditionTimer:
    """Measures how long a condition has been true. A pause of this process counts for little."""

    def __init__(self) -> None:
        self._seconds = 0.0
        self._update_time: float | None = None

    def measure_seconds(self, is_true: bool, is_excused: bool = False) -> float:
        """With `is_excused`, the time since the previous call does not count."""
        now = time.monotonic()
        if not is_true or self._update_time is None:
            self._seconds = 0.0
        elif not is_excused:
            self._seconds += min(now - self._update_time, REQUEST_TIMEOUT_SECONDS + _POLL_SECONDS)
        self._update_time = now if is_true else None
        return self._seconds


class Membership:
    """The caller kills the programs afterwards."""

    def __init__(
        self,
        settings: NodeSettings,
        session: aiohttp.ClientSession,
        monitor: DatabaseMonitor,
        probe: DiskProbe,
        log: PostgresLog,
        inspection: Inspection,
        stall_timeout_seconds: float,
    ) -> None:
        self.patroni: subprocess.Popen[bytes] | None = None
        self.etcd_member: EtcdMember | None = None
        # It is set while two other nodes have every confirmed commit of this one.
        self.discardable_event = asyncio.Event()
        self._settings = settings
        self._session = session
        self._monitor = monitor
        self._repairer = TableRepairer(settings.local_member, settings.secret)
        # The OIDs in the `repairable_tables` of the peers, or None unless this node is the primary.
        self._repair_requests: set[int] | None = None
        self._repair_event = asyncio.Event()
        self._probe = probe
        self._log = log
        # The `crash_count` of `log` at the start of a promotion, until this node leads.
        self._earlier_crash_count: int | None = None
        self._assessment = LeaderAssessment()
        self._is_switching_over = False
        self.stall_timeout_seconds = stall_timeout_seconds
        self._peers = StatusClient(session, settings)
        self._etcd = EtcdClient(session, settings.member)
        self._relay = WalRelay(settings, self._etcd, session)
        self._replacer = NodeReplacer(settings, self._etcd, monitor)
        self._status = NodeStatus(
            index=settings.member.index,
            members=format_members(settings.members),
            nonce=secrets.token_hex(8),
            disk=inspection.state,
            lineage=settings.directory.read_lineage(),
            epoch=settings.directory.read_epoch(),
            is_damaged=inspection.is_intact is False,
            repairable_tables=dict(inspection.repairable_tables),
            is_sole_copy=settings.directory.sole_copy_marker.exists(),
            is_partly_verified=inspection.is_partial or inspection.is_intact is None,
        )
        self._is_verified = inspection.is_intact is True and not inspection.repairable_tables
        # A clone has had no inspection, so its first pass takes the place of one.
        is_inspected = inspection.is_intact is not None
        monitor.max_table_bytes = None if is_inspected else select_start_limit(settings.directory)
        self._base_timeline = self._status.lineage.base_timeline if inspection.state else None
        self._latest_status = self._status
        self._last_leader_name: str | None = None
        self._waiting_reason = ""
        self._has_etcd_quorum = False
        self._has_removed_member = False
        self._has_started = False
        # The number of deleted history files that no running PostgreSQL can still know.
        self._forgotten_count = 0
        self._is_forgetting_timeline = False
        self._failed_connection_count = 0
        self._catch_up_target: Position | None = None
        self._previous_position: Position | None = None
        # The leader's position when the stall of this node reached its timeout.
        self._stall_target: Position | None = None
        self._leaderless_timer = _ConditionTimer()
        self._no_candidate_timer = _ConditionTimer()
        self._suspicion_timer = _ConditionTimer()
        self._stall_timer = _ConditionTimer()
        self._receiver_timer = _ConditionTimer()
        self._receiver_activity: object = None
        self._no_voter_timer = _ConditionTimer()
        self._start_timer = _ConditionTimer()
        self._version_timer = _ConditionTimer()
        self._unfitness_detector = resignation.UnfitnessDetector(settings.member.name)

    async def run(self, etcd_member: EtcdMember | None) -> None:
        """Serve until `RestartNeededError`, in the generation of `etcd_member` if there is one."""
        self.etcd_member = etcd_member or await self._enter_generation()
        etcd_process, self._status.generation = self.etcd_member
        verification = asyncio.create_task(self._verify_data_forever())
        alignment = asyncio.create_task(self._align_etcd_forever())
        try:
            async with self._relay.serve_standby():
                await self._serve_generation(etcd_process)
        finally:
            verification.cancel()
            alignment.cancel()
            self._repairer.close()

    async def _align_etcd_forever(self) -> None:
        """Keep the leadership of etcd on the leader, which then needs only one of its two links."""
        while True:
            await asyncio.sleep(_ALIGNMENT_SECONDS)
            for peer in await self._peers.fetch_statuses(self._settings.peers):
                if peer.is_primary and self._status.suspected_leader is None:
                    with contextlib.suppress(EtcdUnavailableError):
                        await self._etcd.transfer_leadership(self._settings.members[peer.index])

    async def _verify_data_forever(self) -> None:
        durations = deque([0.0], maxlen=2)
        while not self._status.is_damaged:
            await asyncio.sleep(_POLL_SECONDS)
            if self._status.is_bootstrapping or (await self.read_status()).database is None:
                continue
            start_time = time.monotonic()
            self._repair_event.clear()
            is_primary = self._repair_requests is not None
            names = await self._repairer.find_tables_to_repair() if is_primary else set()
            is_intact = await self._verify_data()
            # A hung postmaster accepts no connection, while the existing ones go on.
            is_open = is_intact is not None or await self._can_connect(self._settings.local_member)
            self._failed_connection_count = 0 if is_open else self._failed_connection_count + 1
            durations.append(time.monotonic() - start_time)
            # One pass can include a pause of this node, or a wait for a lock.
            seconds = _VERIFICATION_PAUSE_FACTOR * min(durations)
            has_repaired = is_primary and is_intact and await self._repair_tables(names)
            if has_repaired or names is None or not (is_intact and self._is_verified):
                seconds = 0
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(max(seconds, _MIN_VERIFICATION_PAUSE_SECONDS)):
                    await self._wait_for_repair()

    async def _wait_for_repair(self) -> None:
        """Return once a repair is requested, or a migration has left a table without its copy."""
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._repair_event.wait(), _COPY_POLL_SECONDS)
                return
            if self._repair_requests is not None and await self._repairer.has_uncopied_table():
                return

    async def _verify_data(self) -> bool | None:
        if (is_intact := await self._monitor.verify_data()) is None:
            return None
        previous, tables = self._status.repairable_tables, self._monitor.repairable_tables
        # If a repair has not helped, this node's table differs from the leader's.
        is_intact &= all(previous.get(name, oid) == oid for name, oid in tables.items())
        is_intact &= not self._status.is_damaged
        self._is_verified = is_intact and not tables
        self._monitor.max_table_bytes = None
        await asyncio.to_thread(self._record_verification)
        self._status.is_partly_verified = self._monitor.is_partial
        self._status.is_damaged |= not is_intact
        self._status.repairable_tables = tables
        return is_intact

    def _record_verification(self) -> None:
        """A restart must not make this node forget what it has found in a large table."""
        marker = self._settings.directory.suspect_marker
        # On a full disk, the next pass tries again.
        with contextlib.suppress(OSError):
            if not self._is_verified:
                create_marker(marker)
            elif not self._monitor.is_partial:
                marker.unlink(missing_ok=True)

    async def _repair_tables(self, names: set[str] | None) -> bool:
        """Return False if no table needed a repair."""
        copy_oids = {*self._monitor.repairable_tables.values(), *(self._repair_requests or ())}
        is_bootstrap = self._status.is_bootstrapping
        return await self._repairer.repair_tables(names or (), copy_oids, is_bootstrap) is not False

    def _collect_repair_requests(self, own: NodeStatus, peers: list[NodeStatus]) -> None:
        """A new leader starts a pass at once, because the WAL of the old one may have done harm."""
        previous = self._repair_requests
        requests = {oid for peer in peers for oid in peer.repairable_tables.values()}
        self._repair_requests = requests if own.is_primary else None
        if own.is_primary and (previous is None or requests - previous):
            self._repair_event.set()

    async def _serve_generation(self, etcd_process: subprocess.Popen[bytes]) -> None:
        coroutines = (self._supervise_forever(etcd_process), self._resign_when_needed())
        tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _resign_when_needed(self) -> None:
        reason = await resignation.wait_for_resignation(
            self._settings, self._session, lambda: self._latest_status
        )
        raise RestartNeededError(reason)

    async def _supervise_forever(self, etcd_process: subprocess.Popen[bytes]) -> None:
        while True:
            for name, process in (("etcd", etcd_process), ("Patroni", self.patroni)):
                if process is not None and process.poll() is not None:
                    is_start = process is self.patroni and not self._has_started
                    # Without etcd, or after a signal, the exit says nothing about the data.
                    is_start &= self._has_etcd_quorum and process.returncode > 0
                    raise (StartFailedError if is_start else RestartNeededError)(f"{name} exited")
            if self._failed_connection_count >= _MAX_FAILED_CONNECTION_COUNT:
                raise RestartNeededError("PostgreSQL accepts no connection")
            if self._is_switching_over:
                raise SwitchoverError("an operator requested a switchover")
            await self._supervise_programs()
            await asyncio.sleep(_POLL_SECONDS)

    async def read_status(self) -> NodeStatus:
        forgotten_count = self._forgotten_count
        database = await self._relay.read_state(self._monitor.read_state) if self.patroni else None
        if self._is_forgetting_timeline or forgotten_count != self._forgotten_count:
            database = None
        directory = self._settings.directory
        self._latest_status = msgspec.structs.replace(
            self._status,
            members=format_members(self._settings.get_expected_members()),
            address_history=self._settings.history,
            departing_addresses=tuple(self._replacer.departing_addresses),
            database=database,
            sync_seconds=self._probe.get_sync_seconds(),
            can_skip_timeline=database is not None
            and not directory.has_history(database.position.timeline + 1),
        )
        if database and self._follows_successor(database):
            # The suspect is deposed, and would only lose its vote by a restart.
            self._latest_status.suspected_leader = None
            self._latest_status.is_suspicion_shared = False
        return self._latest_status

    def _follows_successor(self, database: DatabaseState) -> bool:
        return any(
            peer.get_address() in database.upstreams
            for peer in self._settings.peers
            if self._status.suspected_leader not in (None, peer.name)
        )

    async def start_switchover(self) -> bool:
        """Give up the leadership, if this node has it and the others can elect a successor."""
        peers = await self._peers.fetch_statuses(self._settings.peers)
        self._is_switching_over |= gate.can_resign(await self.read_status(), peers)
        return self._is_switching_over

    async def replace_node(self, successor: Member) -> bool:
        peers = await self._peers.fetch_statuses(self._settings.peers)
        return await self._replacer.replace_node(successor, await self.read_status(), peers)

    async def authorize_promotion(self) -> bool:
        """Return whether this node, which has just taken the leader key, may become the primary."""
        tasks: list[asyncio.Task[DatabaseState]] = []
        try:
            async with asyncio.timeout(_VOTE_TIMEOUT_SECONDS):
                # A vote is void if another node holds the key afterwards, however briefly.
                name = self._settings.member.name
                revision = await _retry_request(lambda: self._etcd.get_leader_revision(name))
                if revision is None:
                    return False
                tasks += map(asyncio.create_task, map(self._wait_for_vote, self._settings.peers))
                own = await next(asyncio.as_completed(tasks))
                await self._write_lineage(self._base_timeline or own.position.timeline)
                self._earlier_crash_count = self._log.crash_count
                return await self._close_timeline(own.position, revision)
        except TimeoutError:
            _LOGGER.warning("no caught-up node votes for the promotion of this node")
            return False
        finally:
            for task in tasks:
                task.cancel()

    async def _write_lineage(self, base_timeline: int | None) -> None:
        self._base_timeline = base_timeline
        lineage = gate.Lineage(self._status.generation, base_timeline, self._status.epoch)
        await asyncio.to_thread(self._settings.directory.write_lineage, lineage)

    async def _confirm_timeline(self, own: NodeStatus, peers: list[NodeStatus]) -> None:
        timelines = [
            peer.database.position.timeline
            for peer in peers
            if peer.database and peer.generation == own.generation
        ]
        timeline = own.database.position.timeline if own.database else 0
        if self._base_timeline and timeline > self._base_timeline and timeline in timelines:
            await self._write_lineage(None)

    async def _wait_for_vote(self, voter: Member) -> DatabaseState:
        address = self._settings.member.get_address()
        while True:
            vote = None if self._status.is_bootstrapping else await self._peers.fetch_status(voter)
            own = await self.read_status()
            is_granted = vote is not None and gate.is_vote_granted(own, address, vote)
            if own.database is not None and (own.is_bootstrapping or is_granted):
                return own.database
            await asyncio.sleep(_VOTE_POLL_SECONDS)

    async def _close_timeline(self, position: Position, revision: str) -> bool:
        """Make etcd refuse the leader key to the other nodes while they have the current timeline.

        The old primary could otherwise lead again, or another standby could reuse the number of the
        new timeline. `revision` is that of this node's leader key before the vote.
        """
        last_timeline = max(
            position.timeline, await _retry_request(self._etcd.get_abandoned_timeline)
        )
        end, peers = Position(last_timeline, position.lsn), self._settings.peers
        if not await _retry_request(lambda: self._etcd.close_timeline(revision, end, peers)):
            return False
        skipped_timelines = range(position.timeline + 1, last_timeline + 1)
        return await asyncio.to_thread(self._settings.directory.skip_timelines, skipped_timelines)

    async def _abandon_promotion(self, own: NodeStatus, peers: list[NodeStatus]) -> None:
        """Lift the fences of a candidate that no longer takes part. No node has the leader key."""
        voters = [self._settings.members[peer.index] for peer in peers if gate.can_vote(peer, own)]
        if not own.is_caught_up or len(voters) != 1:
            return
        (candidate,) = set(self._settings.peers) - set(voters)
        fenced = (self._settings.member, *voters)
        with contextlib.suppress(EtcdUnavailableError):
            # The statuses are read after the fence, so neither is from before the promotion.
            fence = await self._etcd.get_fence(self._settings.member)
            if not (fence and (other := await self._peers.fetch_status(voters[0]))):
                return
            own = await self.read_status()
            if gate.can_forget_timeline(own, other, fence.timeline):
                await self._forget_timeline(other, fence.timeline)
            elif gate.is_promotion_unseen(
                own, other, fence.timeline
            ) and await self._etcd.abandon_timeline(fence, fenced, candidate):
                _LOGGER.warning("abandoned the promotion of %s", candidate.name)

    async def _forget_timeline(self, other: NodeStatus, closed_timeline: int) -> None:
        """Delete the history file of the next timeline, and stop the PostgreSQL that has read it.

        Without that file, PostgreSQL would ignore WAL of that timeline. So the state is read while
        none can arrive, and this node has no vote until Patroni has started PostgreSQL again.
        """
        with self._relay.suspend_connections():
            startup = await asyncio.to_thread(find_postgres_process, "startup")
            if startup is None or self._relay.has_connections:
                return
            own = await self.read_status()
            if not (own.database and gate.can_forget_timeline(own, other, closed_timeline)):
                return
            timeline, self._is_forgetting_timeline = own.database.position.timeline + 1, True
            _LOGGER.warning("forgetting timeline %d, of which this node has no WAL", timeline)
            self._settings.directory.delete_history(timeline)
            end_time = time.monotonic() + _START_SECONDS
            while startup := await asyncio.to_thread(find_postgres_process, "startup"):
                if time.monotonic() > end_time:
                    raise RestartNeededError("PostgreSQL does not stop")
                with contextlib.suppress(psutil.NoSuchProcess):
                    if postmaster := startup.parent():
                        postmaster.send_signal(signal.SIGINT)
                await asyncio.sleep(_VOTE_POLL_SECONDS)
            self._is_forgetting_timeline = False
            self._forgotten_count += 1

    async def _delete_fence(self, own: NodeStatus, peers: list[NodeStatus]) -> None:
        is_suspected = all(peer.suspected_leader == self._settings.member.name for peer in peers)
        if own.database is not None and self._has_etcd_quorum and not is_suspected:
            with contextlib.suppress(EtcdUnavailableError):
                await self._etcd.delete_fence(self._settings.member, own.database.position.timeline)

    async def _enter_generation(self) -> EtcdMember:
        status = self._status
        has_data = self._settings.directory.has_data()
        is_unusable = has_data and (status.disk is None or status.is_damaged)
        unusable_timer = _ConditionTimer()
        while unusable_timer.measure_seconds(is_unusable) < _REINSPECTION_SECONDS:
            peers = await self._peers.fetch_statuses(self._settings.peers)
            if status.disk and gate.rank_disk(status, peers) == status.disk.position:
                self._base_timeline = None
            try:
                generation = gate.find_generation(status, peers)
            except gate.GateClosedError as error:
                if joined := await self._try_to_join(peers):
                    return await self._start_etcd(joined, peers, is_joining=True)
                self._report_waiting(self._describe_replacement() or str(error))
                await asyncio.sleep(_POLL_SECONDS)
            else:
                _LOGGER.info("node %d has the newest disk", generation.bootstrap_index)
                status.is_bootstrapping = generation.bootstrap_index == status.index
                return await self._start_etcd(generation, peers, is_joining=False)
        raise RestartNeededError("the data was unusable, which may have changed")

    def _describe_replacement(self) -> str | None:
        member = self._settings.member
        if (listed := self._settings.members[member.index]) == member:
            return None
        return (
            f"node {member.index} is at {listed.get_address()}; stop this node, or admit it with "
            "`retrycheck store replace`"
        )

    def _report_waiting(self, reason: str) -> None:
        if reason != self._waiting_reason:
            self._waiting_reason = reason
            _LOGGER.warning("waiting: %s", reason)

    async def _start_etcd(
        self, generation: gate.Generation, peers: list[NodeStatus], is_joining: bool
    ) -> EtcdMember:
        """A promotion needs two members of etcd, so its epoch is on two disks by then."""
        epoch = gate.compute_epoch(generation, self._status, peers)
        self._status.generation, self._status.epoch = generation, epoch
        await asyncio.to_thread(self._settings.directory.write_epoch, epoch)
        return EtcdMember(start_etcd(self._settings, generation, is_joining), generation)

    async def _try_to_join(self, peers: list[NodeStatus]) -> gate.Generation | None:
        member = self._settings.member
        for peer in peers:
            if not peer.is_caught_up:
                continue
            etcd = EtcdClient(self._session, self._settings.members[peer.index])
            with contextlib.suppress(EtcdUnavailableError):
                # This node's PostgreSQL is down, so the others need not wait for the key to expire.
                await etcd.release_leader_key(member.name)
                if peer.is_primary:
                    await etcd.replace_member(member, self._settings.peers)
                    _LOGGER.info("joining the leader, node %d", peer.index)
                    return peer.generation
        return None

    def _check_ancestry(self, leader: NodeStatus) -> None:
        disk, database = self._status.disk, leader.database
        if disk is None or database is None:
            return
        if disk.system_id != database.system_id or gate.rank_disk(self._status) > database.position:
            raise ConfigurationError(
                f"{self._settings.directory.path} holds data that the leader lacks (system "
                f"{disk.system_id} at {disk.position}; the leader has {database.system_id} at "
                f"{database.position}); move the directory away, and this node clones the leader"
            )

    async def _supervise_programs(self) -> None:
        leader_name, self._has_etcd_quorum = None, False
        with contextlib.suppress(EtcdUnavailableError):
            if self._status.is_bootstrapping and self.patroni is None:
                await self._start_bootstrap()
            leader_name = await self._etcd.get_leader_name()
            self._has_etcd_quorum = True
        # The statuses are read after the key, so the leader's position is at least that recent.
        peers = await self._peers.fetch_statuses(self._settings.peers)
        own = await self.read_status()
        statuses = {self._settings.members[status.index].name: status for status in (own, *peers)}
        key_holder = statuses.get(leader_name or "")
        leader = key_holder if key_holder and key_holder.is_primary else None
        if own.is_bootstrapping and own.database is not None and own.database.is_primary:
            await self._finish_bootstrap()
        if own.is_sole_copy and any(peer.is_caught_up for peer in peers):
            self._settings.directory.sole_copy_marker.unlink(missing_ok=True)
            self._status.is_sole_copy = False
        await self._replacer.publish_history(own)
        if self._has_etcd_quorum:
            await self._replacer.delete_obsolete_departures(own)
        self._detect_failed_bootstrap(own)
        self._collect_repair_requests(own, peers)
        self._record_positions(own, leader, peers)
        await self._delete_fence(own, peers)
        if self._has_etcd_quorum and leader_name is None:
            await self._abandon_promotion(own, peers)
        await self._confirm_timeline(own, peers)
        await self._verify_history(own)
        self._detect_logged_failures(own)
        await self._compare_refusals(own, leader, peers)
        await self._replace_damaged_data(own, leader, peers)
        if leader is not None and leader is not own:
            await self._follow_leader(own, leader, peers)
        await self._detect_stall(own, leader, peers)
        await self._kill_hung_receiver(own, leader, peers)
        # etcd's leadership is on the leader, so a fault of the leader can make the key unreadable.
        name = self._last_leader_name = leader_name or self._last_leader_name
        last_leader, problem = statuses.get(name or ""), None
        # A leader that has restarted may be too slow to delete its own key.
        is_silent = last_leader is None or last_leader.generation is None
        if is_silent:
            problem = "does not reply"
        elif last_leader and last_leader.is_caught_up and last_leader is not own:
            problem = self._assess_leader(own, last_leader, peers)
        if problem and not leader_name and not await self._can_suspect_without_key(peers):
            problem = None
        await self._suspect_leader(name, problem, is_silent, peers)
        if self._unfitness_detector.must_resign(own, peers, time.monotonic()):
            raise RestartNeededError(resignation.UNFIT_REASON)
        self._detect_deadlock(leader is None and len(peers) == len(self._settings.peers), peers)

    async def _start_bootstrap(self) -> None:
        if await self._etcd.has_cluster_version():
            await self._etcd.put_value("config", DYNAMIC_CONFIGURATION)
            self.patroni = start_patroni(self._settings, self._relay, self._log, can_lead=True)
        elif (
            self._version_timer.measure_seconds(not self._has_removed_member)
            > _ABSENT_MEMBER_SECONDS
        ):
            for member in self._settings.peers:
                status = await self._peers.fetch_status(member)
                if status is None or status.generation != self._status.generation:
                    await self._etcd.remove_member(member)
                    self._has_removed_member = True
                    return

    async def _finish_bootstrap(self) -> None:
        if await self._monitor.set_up_application(derive_password(self._settings.secret)):
            # No standby follows yet, so nothing is confirmed before this repair.
            max_table_bytes = select_start_limit(self._settings.directory)
            await self._repair_tables(await self._repairer.find_tables_to_repair(max_table_bytes))
            self._status.is_bootstrapping, self._status.is_caught_up = False, True
            _LOGGER.info("this node is the leader of a new generation")

    async def _follow_leader(
        self, own: NodeStatus, leader: NodeStatus, peers: list[NodeStatus]
    ) -> None:
        assert leader.database is not None
        if self.patroni is None:
            self._check_ancestry(leader)
            if own.disk is None and not positions.can_clone_leader(leader, peers):
                self._report_waiting(
                    f"the other standby refuses the WAL of node {leader.index}, and may have the "
                    "only intact data; stop it and run `retrycheck store recover` there"
                )
                return
            if self._base_timeline and own.lineage.generation != own.generation:
                # `pg_rewind` would take two timelines with one number for the same.
                if self.discardable_event.is_set():
                    await self._request_clone(leader, "the timeline of this node was abandoned")
                return
            await self._write_lineage(self._base_timeline)
            self._catch_up_target = leader.database.position
            self.patroni = start_patroni(self._settings, self._relay, self._log, can_lead=False)
        target = self._catch_up_target if self._is_verified else None
        if target is not None and own.database is not None and own.database.position >= target:
            allow_leadership(self._settings, self.patroni)
            self._catch_up_target, self._status.is_caught_up = None, True
            self.stall_timeout_seconds = FIRST_STALL_TIMEOUT_SECONDS
            _LOGGER.info("this node has caught up, and may vote")

    def _record_positions(
        self, own: NodeStatus, leader: NodeStatus | None, peers: list[NodeStatus]
    ) -> None:
        self._status.known_positions = positions.record_positions(own, peers)
        if leader and leader is not own and positions.can_discard_data(own, leader, peers):
            self.discardable_event.set()
        else:
            self.discardable_event.clear()

    async def _verify_history(self, own: NodeStatus) -> None:
        if own.database is None or own.is_damaged:
            return
        timeline = own.database.position.timeline
        if not await asyncio.to_thread(self._settings.directory.verify_history, timeline):
            self._status.is_damaged = True

    def _detect_logged_failures(self, own: NodeStatus) -> None:
        """Some files are read only by a promotion, or written only by a checkpoint."""
        if self._log.checkpoint_error_count and not own.is_damaged:
            _LOGGER.error("the data is damaged: a checkpoint has failed")
            self._status.is_damaged = True
        if own.is_primary:
            self._earlier_crash_count = None
        elif self._earlier_crash_count not in (None, self._log.crash_count):
            raise StartFailedError("PostgreSQL has crashed in its promotion")

    async def _compare_refusals(
        self, own: NodeStatus, leader: NodeStatus | None, peers: list[NodeStatus]
    ) -> None:
        """One standby alone can refuse WAL because of its own damage."""
        refusal = self._relay.refusal
        if refusal is None or (leader and leader.index != refusal.sender_index):
            self._status.refused_nonce = None
        elif leader:
            self._status.refused_nonce, self._status.refused_end_lsn = leader.nonce, refusal.end_lsn
        refusal_count = sum(peer.refused_nonce == own.nonce for peer in peers)
        if refusal_count >= gate.MAJORITY and not own.is_damaged:
            _LOGGER.error("the data is damaged: both standbys have rows that this node has lost")
            # The empty page may be valid by now.
            await asyncio.to_thread(create_marker, self._settings.directory.damage_marker)
            self._status.is_damaged = True

    async def _detect_stall(
        self, own: NodeStatus, leader: NodeStatus | None, peers: list[NodeStatus]
    ) -> None:
        """Patroni waits forever for WAL that the leader has removed, or on damaged data."""
        position = own.database.position if own.database else None
        previous_position, self._previous_position = self._previous_position, position
        is_stalled = (
            leader is not None
            and leader.database is not None
            and position == previous_position
            and (position is None or position < leader.database.position)
            and self._settings.directory.has_data()
            and self.discardable_event.is_set()
        )
        is_excused = is_stalled and own.disk is not None and self._is_slow_start()
        seconds = self._stall_timer.measure_seconds(is_stalled, is_excused)
        voter = next((p for p in peers if p is not leader and gate.can_vote(p, own)), None)
        has_no_voter = self._no_voter_timer.measure_seconds(voter is None) > _ABSENT_MEMBER_SECONDS
        if seconds <= self.stall_timeout_seconds or leader is None or leader.database is None:
            self._stall_target = None
            return
        self._stall_target = self._stall_target or leader.database.position
        # If both voters are stalled, they replace the leader, and a clone would end that election.
        # Any other standby may itself wait for this node to catch up, so this one must not wait.
        if not own.is_caught_up or has_no_voter or _has_reached(voter, self._stall_target):
            reason = f"replication has stalled at {position} for {self.stall_timeout_seconds:.0f} s"
            await self._request_clone(leader, reason)

    async def _kill_hung_receiver(
        self, own: NodeStatus, leader: NodeStatus | None, peers: list[NodeStatus]
    ) -> None:
        """While the third node is lost, no clone may end a stall, and every commit waits for it."""
        target = leader.database.position if leader and leader.database else None
        receiver = (
            await asyncio.to_thread(find_postgres_process, "walreceiver")
            if target and peers == [leader] and not _has_reached(own, target)
            else None
        )
        previous, self._receiver_activity = self._receiver_activity, read_activity(receiver)
        is_hung = previous is not None and previous == self._receiver_activity
        if self._receiver_timer.measure_seconds(is_hung) > _HUNG_RECEIVER_SECONDS and receiver:
            _LOGGER.warning("killing the hung WAL receiver, which restarts PostgreSQL")
            await asyncio.to_thread(kill_processes, [receiver])

    def _is_slow_start(self) -> bool:
        """On a busy machine, Patroni can need longer for its start than a stall may last."""
        if self.patroni is None or self._has_started or self._log.crash_count:
            return False
        return is_busy(self.patroni.pid)

    async def _request_clone(self, leader: NodeStatus, reason: str) -> None:
        """Raise `ReplicationStalledError` if `leader` has verified its data, and can be reached."""
        if leader.is_partly_verified:
            self._report_waiting(f"{reason}, and node {leader.index} still verifies its own data")
        elif await self._can_connect(self._settings.members[leader.index]):
            raise ReplicationStalledError(reason)

    async def _can_connect(self, member: Member) -> bool:
        with contextlib.closing(DatabaseMonitor(member, self._settings.directory)) as monitor:
            return await monitor.read_state() is not None

    async def _replace_damaged_data(
        self, own: NodeStatus, leader: NodeStatus | None, peers: list[NodeStatus]
    ) -> None:
        """Damaged data is discarded only for that of an intact leader."""
        if not own.is_damaged:
            return
        reason = "the data of this node is damaged"
        if own.is_caught_up and not own.is_sole_copy:
            raise (SwitchoverError if own.is_primary else RestartNeededError)(reason)
        if leader is not None and not leader.is_damaged and self._settings.directory.has_data():
            self._check_ancestry(leader)
            await self._request_clone(leader, reason)

    def _detect_failed_bootstrap(self, own: NodeStatus) -> None:
        """The PID file exists during a replay of WAL, however long that takes."""
        self._has_started |= own.database is not None
        is_expected = own.is_bootstrapping and self._has_etcd_quorum
        is_down = is_expected and not self._settings.directory.pid_path.exists()
        is_down = is_down and self.patroni is not None and not is_stalled(self.patroni.pid)
        seconds = self._start_timer.measure_seconds(is_down, is_down and self._is_slow_start())
        if seconds > _START_SECONDS:
            raise StartFailedError(f"PostgreSQL has not started in {_START_SECONDS:.0f} s")

    def _assess_leader(
        self, own: NodeStatus, leader: NodeStatus, peers: list[NodeStatus]
    ) -> str | None:
        if other := next((peer for peer in peers if peer is not leader), None):
            round_trips = self._peers.round_trip_seconds
            return self._assessment.find_problem(own, leader, other, round_trips, time.monotonic())
        return None

    async def _can_suspect_without_key(self, peers: list[NodeStatus]) -> bool:
        """Return whether the other standby and the local etcd reply, unlike on a busy machine."""
        with contextlib.suppress(EtcdUnavailableError):
            return (
                any(
                    is_much_slower(
                        REQUEST_TIMEOUT_SECONDS, self._peers.round_trip_seconds[peer.index]
                    )
                    for peer in peers
                    if self._settings.members[peer.index].name != self._last_leader_name
                )
                and await self._etcd.has_cluster_version()
            )
        return False

    async def _suspect_leader(
        self, name: str | None, problem: str | None, is_silent: bool, peers: list[NodeStatus]
    ) -> None:
        """Depose a silent leader before its key expires. The vote makes that always safe.

        An unfit leader still replies, and restarts when both standbys suspect it.
        """
        has_problem = name is not None and problem is not None and self._status.is_caught_up
        is_suspected = self._suspicion_timer.measure_seconds(has_problem) >= _SUSPICION_SECONDS
        is_new = is_suspected and self._status.suspected_leader is None
        suspect = self._status.suspected_leader = name if is_suspected else None
        if is_new:
            _LOGGER.warning("the leader %s %s", name, problem)
        if is_new and is_silent:
            # `peers` were read before a wait for the leader, and the next pass would wait again.
            others = tuple(peer for peer in self._settings.peers if peer.name != name)
            peers = await self._peers.fetch_statuses(others)
        agreeing_peers = [peer for peer in peers if suspect and peer.suspected_leader == suspect]
        self._status.is_suspicion_shared = any(
            gate.can_vote(peer, self._status) for peer in agreeing_peers
        )
        if suspect and is_silent and agreeing_peers:
            member = next(member for member in self._settings.members if member.name == suspect)
            with contextlib.suppress(EtcdUnavailableError):
                if await self._etcd.depose_leader(member):
                    _LOGGER.warning("deposed %s, which both standbys suspect", suspect)

    def _detect_deadlock(self, can_compare_disks: bool, peers: list[NodeStatus]) -> None:
        """`can_compare_disks` is true if there is no leader and all nodes reply."""
        has_no_candidate = can_compare_disks and not gate.can_elect_leader(self._status, peers)
        if self._no_candidate_timer.measure_seconds(has_no_candidate) > _NO_CANDIDATE_SECONDS:
            raise RestartNeededError("fewer than two nodes can vote")
        is_bootstrapping = any(status.is_bootstrapping for status in (self._status, *peers))
        timeout_seconds = _BOOTSTRAP_SECONDS if is_bootstrapping else _NO_LEADER_SECONDS
        if self._leaderless_timer.measure_seconds(can_compare_disks) > timeout_seconds:
            raise RestartNeededError(f"there was no leader for {timeout_seconds:.0f} s")


async def _retry_request(send_request: Callable[[], Awaitable[_Result]]) -> _Result:
    while True:
        with contextlib.suppress(EtcdUnavailableError):
            return await send_request()
        await asyncio.sleep(_VOTE_POLL_SECONDS)


def _has_reached(status: NodeStatus | None, position: Position) -> bool:
    return bool(status and status.database and status.database.position >= position)
