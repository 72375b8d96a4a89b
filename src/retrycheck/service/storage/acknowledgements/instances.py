"""Decides whether a server can trust a store that has been restarted, replaced or set back.

Only a log that has seen the later commits can tell an old copy from the current store. Each row of
`log_keepers` therefore names the last *instance* of the store that was compared with its log, and
no server answers while a row names another one.
"""

import asyncio
import logging
import time
from collections.abc import Collection, Iterable, Mapping

from retrycheck.service.storage.acknowledgements import counts
from retrycheck.service.storage.acknowledgements.counts import Keeper, Segment, StoreState
from retrycheck.service.storage.acknowledgements.directory import LogDirectory, open_other_directory
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.transactions import Mode, StoreUnavailableError, Transaction

# A restart of PostgreSQL looks like a snapshot of its disk, so the wait has no timeout. Only the
# replicated store gets this one: its nodes detect an old disk themselves, and it must start again
# if one machine, with a node and a server, does not return from an outage of the whole site.
RESTART_WAIT_SECONDS = 60.0

_WITNESS_POLL_SECONDS = 0.05
_LOGGER = logging.getLogger(__name__)


class InstanceCheck:
    """The check of one server, whose log is `directory`, of the store at `location`."""

    def __init__(self, directory: LogDirectory, location: str) -> None:
        self._directory, self._directory_id, self._location = directory, directory.id, location
        self._system_ids: dict[str, int] = {}
        # The logs of other servers on this machine that no other store uses, by their identifiers.
        self._directories: dict[str, LogDirectory] = {}
        # The last state in which this server awaited no log. It has followed all counts since.
        self._trusted_state: StoreState | None = None
        self._wait_start_time: float | None = None

    def is_trusted(self, state: StoreState) -> bool:
        """Return whether this server has followed the store into `state`.

        A failover changes the timeline. A snapshot of the disk keeps it, as a restart does.
        """
        trusted = self._trusted_state
        return trusted is not None and (
            trusted.instance == state.instance
            or (
                counts.get_origin(trusted.instance) == counts.get_origin(state.instance)
                and trusted.timeline < state.timeline
            )
        )

    async def is_former_primary(self, database: Database, state: StoreState) -> bool:
        """A new PostgreSQL has an earlier timeline too, but another system identifier."""
        if state.timeline and state.instance not in self._system_ids:
            instance, system_id = await database.run_unguarded(Mode.READ, _read_system_id)
            self._system_ids[instance] = system_id
            if instance != state.instance:
                raise StoreUnavailableError("the store has restarted during its check")
        trusted = self._trusted_state
        return (
            trusted is not None
            and "" < state.timeline < trusted.timeline
            and self._system_ids[state.instance] == self._system_ids[trusted.instance]
        )

    def count_other_records(self, keepers: Iterable[Keeper], state: StoreState) -> list[Segment]:
        """Return the segments of those `keepers` whose logs are on this machine."""
        others = {k.directory_id: k for k in keepers if k.directory_id != self._directory_id}
        directories = {
            directory_id: directory
            for directory_id, keeper in others.items()
            if keeper.directory_path
            and (
                directory := self._directories.get(directory_id)
                or open_other_directory(keeper, self._location)
            )
            and directory.path.is_dir()
            and not directory.has_other_instance(state.instance)
        }
        self._directories = directories
        return [
            Segment(segment_id, directory_id, f"the server {others[directory_id].name}", 1, count)
            for directory_id, directory in directories.items()
            for identity in state.identities
            for segment_id, count in directory.count_confirmed_records(identity.id).items()
        ]

    def list_restored_directories(self, state: StoreState) -> list[LogDirectory]:
        """Return the logs on this machine that the store has taken over from its backup."""
        keepers = (
            k for k in state.keepers.values() if k.store_instance == counts.RESTORED_INSTANCE
        )
        directory_ids = {keeper.directory_id for keeper in keepers} & self._directories.keys()
        return [self._directories[directory_id] for directory_id in sorted(directory_ids)]

    async def record_rollback(
        self, database: Database, state: StoreState, remembered: Collection[Keeper]
    ) -> None:
        """The store lacks commits that this log knows, so it can lack those of any other log."""
        is_same_instance = any(
            k.directory_id == self._directory_id and k.store_instance == state.instance
            for k in remembered
        )
        suspects = [
            *(state.keepers.values() if is_same_instance else state.list_unchecked_keepers()),
            *_list_absent_keepers(remembered, state),
        ]
        marked = [_mark_keeper(keeper, state) for keeper in suspects]
        await database.run_unguarded(Mode.WRITE, _write_keepers, marked, state.keepers)

    async def check_instance(
        self, database: Database, state: StoreState, remembered: Collection[Keeper]
    ) -> StoreState:
        """Confirm the instance for each server whose commits the store is known to have or expect.

        `remembered` are the servers in the checkpoint of the log.
        """
        further = self._list_further_keepers(state, remembered)
        if self._has_lossy_failover(state, remembered):
            # The standby can also lack the news that the primary had stopped waiting for it.
            synchronous = (k for k in state.keepers.values() if not (k.timeline or k.is_stopped))
            further += (_mark_keeper(keeper, state) for keeper in synchronous)
        keepers = state.keepers | {keeper.server_id: keeper for keeper in further}
        unchecked = state._replace(keepers=keepers).list_unchecked_keepers()
        awaited = [keeper for keeper in unchecked if not self._is_checked(keeper, state)]
        restarted = [keeper for keeper in awaited if not state.is_replaced(keeper)]
        if restarted and await self._can_trust_restart(database, state):
            awaited = [keeper for keeper in awaited if keeper not in restarted]
        for keeper in set(unchecked).difference(awaited):
            keepers[keeper.server_id] = keeper._replace(store_instance=state.instance)
        if changed := [k for k in keepers.values() if k != state.keepers.get(k.server_id)]:
            await database.run_unguarded(Mode.WRITE, _write_keepers, changed, state.keepers)
        if not awaited:
            self._trusted_state, self._wait_start_time = state, None
        return state._replace(keepers=keepers)

    def _has_lossy_failover(self, state: StoreState, remembered: Collection[Keeper]) -> bool:
        """Return whether this log last saw asynchronous commits on another timeline."""
        own = (keeper for keeper in remembered if keeper.directory_id == self._directory_id)
        return any(keeper.timeline not in ("", state.timeline) for keeper in own)

    def _list_further_keepers(
        self, state: StoreState, remembered: Collection[Keeper]
    ) -> list[Keeper]:
        """Return the servers that can have started later than the rows of the store show."""
        absent = _list_absent_keepers(remembered, state)
        absent = [keeper for keeper in absent if keeper.store_instance not in ("", state.instance)]
        own = [keeper for keeper in remembered if keeper.directory_id == self._directory_id]
        has_lossy_failover = self._has_lossy_failover(state, remembered)
        if any(map(state.is_replaced, state.keepers.values())) or (
            has_lossy_failover and self._trusted_state
        ):
            return [_mark_keeper(keeper, state) for keeper in absent]
        if any(keeper.store_instance == state.instance for keeper in state.keepers.values()):
            return []
        if has_lossy_failover:
            stopped = [keeper for keeper in state.keepers.values() if keeper.is_stopped]
            return [_mark_keeper(keeper, state) for keeper in (*absent, *stopped)]
        # A server that had removed the row of a dead one would have removed this one's too.
        has_own_row = any(keeper.server_id in state.keepers for keeper in own)
        return [k for k in absent if state.is_replaced(k) or (has_own_row and not k.is_stopped)]

    def _is_checked(self, keeper: Keeper, state: StoreState) -> bool:
        """Return whether the store has, or expects, all records of the log of `keeper`."""
        if (directory := self._directories.get(keeper.directory_id)) and directory.is_log_of(
            keeper
        ):
            # Only this row keeps the merge from that directory going.
            return keeper.store_instance != counts.RESTORED_INSTANCE or not state.list_losses()
        # A server that was down for as long as this one had the store has confirmed nothing since.
        last_row = self._trusted_state and self._trusted_state.keepers.get(keeper.server_id)
        return self._directory.is_log_of(keeper) or bool(last_row and last_row.is_stopped)

    async def _can_trust_restart(self, database: Database, state: StoreState) -> bool:
        if self.is_trusted(state):
            return True
        trusted = self._trusted_state
        if self._wait_start_time is None:
            self._wait_start_time = time.monotonic()
        if not trusted and time.monotonic() < self._wait_start_time + RESTART_WAIT_SECONDS:
            return False
        is_replicated = await database.run_unguarded(Mode.READ, _is_replicated_store)
        if is_replicated and not trusted:
            _LOGGER.warning("continuing on a restarted store without the logs of absent servers")
        return is_replicated


async def wait_for_witnesses(
    database: Database, timeout_seconds: float, own_id: str | None = None
) -> bool:
    """Wait until a running server has the last commit of `admin` in its checkpoint.

    The server `own_id` waits for all others to have its row, if a failover can lose that.
    Return whether any has the commit, or none runs.
    """
    first = state = await database.run_unguarded(Mode.READ, counts.read_state)
    end_time = time.monotonic() + timeout_seconds
    while True:
        results = [
            # The check that was running may have read the store before the commit.
            keeper.check_count >= first.keepers[server_id].check_count + 2
            if keeper.timeline
            else own_id is not None or keeper.check_count >= first.command_record_count
            for server_id, keeper in state.keepers.items()
            if server_id in (state.server_ids & first.keepers.keys()) - {own_id}
        ]
        if all(results) or (own_id is None and any(results)):
            return True
        if time.monotonic() > end_time:
            return any(results)
        await asyncio.sleep(_WITNESS_POLL_SECONDS)
        state = await database.run_unguarded(Mode.READ, counts.read_state)


def _list_absent_keepers(remembered: Iterable[Keeper], state: StoreState) -> list[Keeper]:
    """Return those without a row. That of another process counts, unless it has stopped."""
    directory_ids = {k.directory_id for k in state.keepers.values() if not k.is_stopped}
    return [
        keeper
        for keeper in remembered
        if keeper.server_id not in state.keepers and keeper.directory_id not in directory_ids
    ]


def _mark_keeper(keeper: Keeper, state: StoreState) -> Keeper:
    """Only its log or `admin accept-loss` ends the wait for the result."""
    is_restored = any(k.store_instance == counts.RESTORED_INSTANCE for k in state.keepers.values())
    instance = counts.RESTORED_INSTANCE if is_restored else counts.REPLACED_INSTANCE
    return keeper._replace(store_instance=instance)


def _read_system_id(transaction: Transaction) -> tuple[str, int]:
    """Return the instance of PostgreSQL, and the identifier that its standbys share."""
    ((system_id,),) = transaction.query("SELECT system_identifier FROM pg_control_system()")
    return counts.read_instance(transaction), system_id


def _is_replicated_store(transaction: Transaction) -> bool:
    return transaction.find_copy("runs") is not None


def _write_keepers(
    transaction: Transaction, keepers: Collection[Keeper], stored: Mapping[str, Keeper]
) -> None:
    """Leave a row that has changed since `stored` was read."""
    transaction.lock_tables(["log_keepers"])
    transaction.execute_many(
        "UPDATE log_keepers SET store_instance = ? "
        "WHERE server_id = ? AND store_instance IN (?, '')",
        [
            (k.store_instance, k.server_id, stored[k.server_id].store_instance)
            for k in keepers
            if k.server_id in stored
        ],
    )
    counts.insert_keepers(transaction, (k for k in keepers if k.server_id not in stored))
