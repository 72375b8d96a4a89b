"""The tables in which the store describes the logs: its identity, the segments and the servers."""

import itertools
import math
import re
import secrets
from collections.abc import Collection, Iterable
from typing import NamedTuple

from retrycheck.service.storage.migrations import get_schema_version
from retrycheck.service.storage.table_repairs import rebuild_table
from retrycheck.service.storage.transactions import Transaction

# Stands in `directory_id` for rows that no segment has: those of an earlier release or its backup.
UNLOGGED_DIRECTORY = ""
# The `record_count` of this row is a Unix time. All earlier segments are *retired*: a backup covers
# them, they have no row, and no process expects one. Rows would slow each transaction as they grow.
RETIREMENT_ID = "retired"
# The `store_instance` of a log that the store awaits because a backup has filled it, or because it
# was found to lack commits. No store has these origins.
RESTORED_INSTANCE, REPLACED_INSTANCE = "backup/", "replaced/"

# Replaces the start in the `store_instance` of a server that has stopped or been declared dead.
_STOPPED = "/stopped"
_RETIREMENT_SCHEMA_VERSION = 6
_KEPT_SEGMENT_COUNT = 50
_KEPT_SECONDS = 7 * 86_400
_SEGMENT_ID_PATTERN = re.compile(r"\w+-(\d{11})\d{9}-\w+")
# A client that has seen the version of a lost publication must not see it again with other files.
_ACCEPTED_LOSS_VERSION_GAP = 1_000_000
_TIMELINES = {
    "sqlite": "''",
    "postgres": "substr(pg_walfile_name(pg_current_wal_lsn()), 1, 8)",
}
_IS_ASYNCHRONOUS = {
    "sqlite": "FALSE",
    "postgres": "current_setting('synchronous_standby_names') = ''",
}

Counts = dict[str, int]


class Segment(NamedTuple):
    """The store has the first `record_count` records, and some process knows of `expected_count`.

    `backed_up_at` is 0 unless the backup with `backed_up_count` records is known to be intact.
    A segment of `admin` is not `is_required`, because the servers keep the tokens themselves.
    """

    id: str
    directory_id: str
    writer: str
    is_required: int
    record_count: int = 0
    expected_count: int = 0
    backed_up_count: int = 0
    backed_up_at: float = 0.0
    backup_path: str | None = None


class Identity(NamedTuple):
    """`damage_mark` changes whenever damage is found.

    `is_reset` is the Unix time, in milliseconds, of the restore that discarded the earlier logs.
    `accepted_loss_count` is the sum of the versions that accepted losses have skipped.
    """

    id: str
    is_reset: int
    damage_mark: str
    accepted_loss_count: int


class Keeper(NamedTuple):
    """A server with a log. `timeline` is empty unless a failover can lose what it has confirmed.

    If so, `check_count` counts its checks. Otherwise it is the `command_record_count` in its log.
    The `store_instance` is the last one that is known to have what this server has confirmed.
    """

    server_id: str
    directory_id: str
    name: str
    timeline: str
    check_count: int
    scrubbed_mark: str
    directory_path: str
    store_instance: str

    @property
    def is_stopped(self) -> bool:
        return self.store_instance.endswith(_STOPPED)


class Summary(NamedTuple):
    """`record_count` only grows while the fields before it stay. A retirement can lower it."""

    instance: str
    timeline: str
    identity: str | None
    retirement_time: int
    record_count: int
    is_complete: bool


class StoreState(NamedTuple):
    """`servers` are those that send heartbeats, including any of an earlier release."""

    timeline: str
    is_asynchronous: bool
    identities: list[Identity]
    segments: dict[str, Segment]
    keepers: dict[str, Keeper]
    server_ids: set[str]
    instance: str

    @property
    def damage_mark(self) -> str:
        return self.identities[0].damage_mark if self.identities else ""

    @property
    def accepted_loss_count(self) -> int:
        return max((identity.accepted_loss_count for identity in self.identities), default=0)

    @property
    def command_record_count(self) -> int:
        """Count the records of `admin`."""
        segments = (s for s in self.segments.values() if s.id != RETIREMENT_ID)
        return sum(segment.record_count for segment in segments if not segment.is_required)

    @property
    def retirement_time(self) -> int:
        return self.segments[RETIREMENT_ID].record_count if RETIREMENT_ID in self.segments else 0

    def is_retired(self, segment_id: str) -> bool:
        return _get_creation_time(segment_id) < self.retirement_time

    def list_expected_retired_segments(self) -> list[Segment]:
        """A server of schema 5 knows no retirement, and expects the segments of its checkpoint."""
        incomplete = (s for s in self.segments.values() if s.expected_count > s.record_count)
        return [segment for segment in incomplete if self.is_retired(segment.id)]

    def list_unchecked_keepers(self) -> list[Keeper]:
        """Return the servers whose later commits an old copy of the store would lack."""
        checked_instances = ("", self.instance, get_origin(self.instance) + _STOPPED)
        return [k for k in self.keepers.values() if k.store_instance not in checked_instances]

    def is_replaced(self, keeper: Keeper) -> bool:
        """Return whether more than a restart or a failover separates the store from that log."""
        return get_origin(keeper.store_instance) not in ("", get_origin(self.instance))

    def lacks_records(self, segment_id: str, record_count: int) -> bool:
        """Return whether the store neither has nor expects that many records of the segment."""
        stored = self.segments.get(segment_id)
        stored_count = max(stored.record_count, stored.expected_count) if stored else 0
        return record_count > stored_count and not self.is_retired(segment_id)

    def can_have_stale_indexes(self) -> bool:
        """Return whether damaged pages of PostgreSQL, and no failover, may explain lost counts.

        Once a merge has restored their rows, no scrub would notice their index entries.
        """
        timelines = {keeper.timeline for keeper in self.keepers.values()}
        return bool(self.timeline) and timelines <= {"", self.timeline}

    def list_possible_losses(self) -> list[str]:
        return self.list_losses() + list(map(describe_keeper, self.list_unchecked_keepers()))

    def list_losses(self) -> list[str]:
        losses = [
            f"records {s.record_count + 1} to {s.expected_count} of the segment {s.id}, written by "
            f"{s.writer}" + ", of which a backup has some" * (s.backed_up_count > s.record_count)
            for s in self.segments.values()
            if s.expected_count > s.record_count
        ]
        return losses + [
            f"what the server {keeper.name} confirmed just before the failover, if anything"
            for keeper in self.keepers.values()
            if keeper.timeline not in ("", self.timeline)
        ]


def describe_keeper(keeper: Keeper) -> str:
    log = f" (its log is {keeper.directory_path})" * bool(keeper.directory_path)
    if keeper.store_instance == RESTORED_INSTANCE:
        return f"what the server {keeper.name} confirmed after the backup, if anything{log}"
    return f"what the server {keeper.name} confirmed last, if the store was set back{log}"


def _get_creation_time(segment_id: str) -> float:
    """A row without a file has none, and is never retired."""
    match = _SEGMENT_ID_PATTERN.fullmatch(str(segment_id))
    return int(match[1]) if match else math.inf


def get_origin(instance: str) -> str:
    return instance.partition("/")[0]


def read_summary(transaction: Transaction) -> Summary:
    """Each confirmed transaction runs this one query."""
    timeline = _TIMELINES[transaction.dialect]
    # A damaged index would disagree with `read_state` until the next scrub.
    without_index = "NOT INDEXED" * (transaction.dialect == "sqlite")
    ((origin, start, *members, record_count, loss_count),) = transaction.query(
        f"SELECT {transaction.instance_columns}, {timeline}, "
        f"(SELECT min(id) FROM store_identities {without_index}), "
        f"coalesce(max(CASE WHEN id = '{RETIREMENT_ID}' THEN record_count END), 0), "
        "coalesce(sum(record_count), 0), count(CASE WHEN expected_count > record_count THEN 1 END) "
        f"+ (SELECT count(*) FROM log_keepers WHERE timeline NOT IN ('', {timeline}) "
        f"OR store_instance IN ('{RESTORED_INSTANCE}', '{REPLACED_INSTANCE}')) "
        f"FROM log_segments {without_index}"
    )
    current_timeline, identity, retirement_time = members
    return Summary(
        f"{origin}/{start}",
        current_timeline,
        identity,
        retirement_time,
        int(record_count),
        not loss_count,
    )


def read_state(transaction: Transaction) -> StoreState:
    dialect = transaction.dialect
    ((timeline, is_asynchronous),) = transaction.query(
        f"SELECT {_TIMELINES[dialect]}, {_IS_ASYNCHRONOUS[dialect]}"
    )
    segments = transaction.query(f"SELECT {', '.join(Segment._fields)} FROM log_segments")
    keepers = transaction.query(f"SELECT {', '.join(Keeper._fields)} FROM log_keepers")
    servers = transaction.query("SELECT id FROM servers WHERE reserving_release IS NULL")
    return StoreState(
        timeline,
        bool(is_asynchronous),
        list_identities(transaction),
        # SQLite reads a zeroed cell as a row of NULLs.
        {row[0]: Segment(*row) for row in sorted(r for r in segments if None not in r[:-1])},
        {row[0]: _decode_keeper(Keeper(*row)) for row in keepers if None not in row},
        {server_id for (server_id,) in servers},
        read_instance(transaction),
    )


def _decode_keeper(keeper: Keeper) -> Keeper:
    """See `stop_keepers`."""
    if keeper.store_instance == "" and str(keeper.scrubbed_mark).endswith(_STOPPED):
        return keeper._replace(store_instance=keeper.scrubbed_mark, scrubbed_mark="")
    return keeper


def read_instance(transaction: Transaction) -> str:
    """Return `ORIGIN/START`. A logical copy has another origin, and any copy another start."""
    return "/".join(map(str, transaction.query(f"SELECT {transaction.instance_columns}")[0]))


def list_identities(transaction: Transaction) -> list[Identity]:
    """A restore into a store that has been started leaves it with two."""
    sql = f"SELECT {', '.join(Identity._fields)} FROM store_identities"
    return sorted(Identity(*row) for row in transaction.query(sql) if None not in row)


def has_runs(transaction: Transaction) -> bool:
    return any(transaction.query(f"SELECT 1 FROM {t} LIMIT 1") for t in ("runs", "projects"))


def add_unlogged_rows(transaction: Transaction, writer: str, name: str = "") -> None:
    """Declare that the store has rows of `writer` that no log has, so that the servers copy it.

    A second declaration with the same `name` has no effect.
    """
    segment_id = f"unlogged-{name or secrets.token_hex(8)}"
    raise_counts(transaction, [Segment(segment_id, UNLOGGED_DIRECTORY, writer, 1, 1, 1)])


def raise_counts(transaction: Transaction, segments: Iterable[Segment]) -> None:
    """Insert `segments`, or raise their counts."""
    assignments = ", ".join(
        f"{name} = CASE WHEN excluded.{name} > log_segments.{name} THEN excluded.{name} "
        f"ELSE log_segments.{name} END"
        for name in ("record_count", "expected_count")
    )
    transaction.execute_many(
        f"INSERT INTO log_segments ({', '.join(Segment._fields)}) "
        f"VALUES ({', '.join('?' * len(Segment._fields))}) "
        f"ON CONFLICT (id) DO UPDATE SET {assignments}",
        sorted(segments),
    )


def expect_records(transaction: Transaction, segments: Iterable[Segment]) -> None:
    """The counts of `segments` may only be hidden by a damaged page."""
    rebuild_table(transaction, "log_segments")
    merge_counts(transaction, segments)


def merge_counts(transaction: Transaction, segments: Iterable[Segment]) -> None:
    """Like `raise_counts`, for segments that may be retired, or that include `RETIREMENT_ID`."""
    raise_counts(transaction, segments)
    counts: Counts = dict(transaction.query("SELECT id, record_count FROM log_segments"))
    if isinstance(retirement_time := counts.get(RETIREMENT_ID), int):
        retired_ids = sorted(i for i in counts if _get_creation_time(i) < retirement_time)
        transaction.query_keys("DELETE FROM log_segments WHERE id IN {keys}", retired_ids)


def count_record(transaction: Transaction, segment: Segment) -> bool:
    """Count the record after `segment.record_count`. Return False if the store lacks that one."""
    if segment.record_count == 0:
        raise_counts(transaction, [segment._replace(record_count=1)])
        return True
    sql = "UPDATE log_segments SET record_count = ? WHERE id = ? AND record_count = ? RETURNING 1"
    return bool(transaction.query(sql, segment.record_count + 1, segment.id, segment.record_count))


def update_keeper(transaction: Transaction, keeper: Keeper, absent_ids: Collection[str]) -> None:
    """Replace the rows of `absent_ids`, for which `keeper` has checked the store, by its own."""
    transaction.query_keys("DELETE FROM log_keepers WHERE server_id IN {keys}", sorted(absent_ids))
    assignments = ", ".join(f"{name} = excluded.{name}" for name in Keeper._fields[1:])
    transaction.query(
        f"INSERT INTO log_keepers ({', '.join(Keeper._fields)}) "
        f"VALUES ({', '.join('?' * len(keeper))}) "
        f"ON CONFLICT (server_id) DO UPDATE SET {assignments}",
        *keeper,
    )


def insert_keepers(transaction: Transaction, keepers: Iterable[Keeper]) -> None:
    """Add the rows of servers that have not used this store."""
    transaction.execute_many(
        f"INSERT INTO log_keepers ({', '.join(Keeper._fields)}) "
        f"VALUES ({', '.join('?' * len(Keeper._fields))}) ON CONFLICT DO NOTHING",
        sorted(keeper._replace(timeline="") for keeper in keepers),
    )


def stop_keepers(transaction: Transaction, server_ids: Collection[str]) -> None:
    """No restart or failover waits for these servers from now on, but a replaced store does.

    A server of 0.2.0 would wait for any `store_instance`, so another column holds the value.
    """
    instance = read_instance(transaction)
    transaction.query_keys(
        "UPDATE log_keepers SET timeline = '', store_instance = '', scrubbed_mark = ? "
        "WHERE store_instance = ? AND server_id IN {keys}",
        *(sorted(server_ids), get_origin(instance) + _STOPPED, instance),
    )


def get_skipped_version_count(transaction: Transaction) -> int:
    """A new project starts above this version, since an accepted loss can have had its name."""
    return max(
        (identity.accepted_loss_count for identity in list_identities(transaction)), default=0
    )


def mark_damage(transaction: Transaction) -> None:
    """Make every server scrub."""
    transaction.query("UPDATE store_identities SET damage_mark = ?", secrets.token_hex(8))


def mark_backup(
    transaction: Transaction,
    snapshot: StoreState,
    start_time: float,
    path: str,
    checker_version: str,
) -> bool:
    """Record a durable backup, unless damage was found since its `snapshot`.

    `checker_version` is that of this process.
    """
    transaction.lock_tables(["store_identities"])
    if list_identities(transaction) != snapshot.identities:
        return False
    if not _is_upgrade_pending(transaction, checker_version):
        _retire_segments(transaction, snapshot)
    transaction.execute_many(
        "UPDATE log_segments SET backed_up_count = ?, backed_up_at = ?, backup_path = ? "
        "WHERE id = ? AND backed_up_count <= ?",
        [
            (s.record_count, start_time, path, s.id, s.record_count)
            for s in snapshot.segments.values()
        ],
    )
    return True


def _is_upgrade_pending(transaction: Transaction, checker_version: str) -> bool:
    """A server of an earlier release reports retired segments as lost, which stops all servers."""
    sql = "SELECT 1 FROM servers WHERE reserving_release IS NULL AND checker_version <> ?"
    has_other_release = bool(transaction.query(sql, checker_version))
    return has_other_release or get_schema_version(transaction) < _RETIREMENT_SCHEMA_VERSION


def _retire_segments(transaction: Transaction, snapshot: StoreState) -> None:
    """Retire the oldest segments, which the previous backup covered and which have not changed.

    The latest of those stay. Their files are deleted, so a store without the backup stays
    incomplete.
    """
    current = read_state(transaction).segments.values()
    ordered = sorted(current, key=lambda segment: _get_creation_time(segment.id))
    covered_times = [
        _get_creation_time(segment.id)
        for segment in itertools.takewhile(
            lambda s: (
                s.backed_up_count >= max(s.record_count, s.expected_count)
                and s.id in snapshot.segments
            ),
            ordered,
        )
        if segment.is_required
    ]
    if len(covered_times) > _KEPT_SEGMENT_COUNT:
        end_time = min(covered_times[-_KEPT_SEGMENT_COUNT], transaction.get_time() - _KEPT_SECONDS)
        merge_counts(transaction, [Segment(RETIREMENT_ID, RETIREMENT_ID, "", 0, int(end_time))])


def revoke_backups(transaction: Transaction) -> None:
    """A backup may lack what a repair has restored, so it lets no further segment be deleted."""
    mark_damage(transaction)
    transaction.query("UPDATE log_segments SET backed_up_at = 0 WHERE backed_up_at > 0")


def accept_losses(transaction: Transaction) -> list[str]:
    """Let the store continue without what it lacks, and return the descriptions of that."""
    transaction.lock_tables(["projects", "log_segments", "log_keepers"])
    state = read_state(transaction)
    if losses := state.list_possible_losses():
        missing_count = sum(
            max(segment.expected_count - segment.record_count, 0)
            for segment in state.segments.values()
        )
        gap = missing_count + _ACCEPTED_LOSS_VERSION_GAP
        transaction.query("UPDATE projects SET version = version + ?", gap)
        transaction.query(
            "UPDATE log_segments SET record_count = expected_count "
            "WHERE expected_count > record_count"
        )
        sql = "UPDATE store_identities SET accepted_loss_count = ?"
        transaction.query(sql, state.accepted_loss_count + gap)
        transaction.query("DELETE FROM log_keepers WHERE timeline NOT IN ('', ?)", state.timeline)
        # Without its path, no server reads a log that has been given up.
        transaction.query_keys(
            "UPDATE log_keepers SET store_instance = ?, directory_path = '' "
            "WHERE server_id IN {keys}",
            [keeper.server_id for keeper in state.list_unchecked_keepers()],
            state.instance,
        )
    return losses
