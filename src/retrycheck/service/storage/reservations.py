"""Keeps servers of an earlier release from deciding the runs of a later one.

A server claims a run of another checker version only if no row of `servers` reserves that version.
A *reservation* is a row that stands for no process, and that the schema protects from deletion. Its
`reserving_release` is the rank of its version. The store ranks the versions in the order in which
their servers first start, so a release has no number that could be left unchanged.
"""

from collections.abc import Iterable, Mapping

from retrycheck.service.storage.transactions import Transaction

# The rank of a version that is known only from a run. Releases up to 0.2.0 have the fixed rank 3.
_UNKNOWN_RANK = 4
_INSERT_RESERVATION = (
    "INSERT INTO servers (id, name, checker_version, heartbeat_count, reserving_release) "
    "VALUES (?, '(reservation)', ?, 0, {rank}) ON CONFLICT (id) DO {action}"
)

# The versions whose runs a server leaves to other servers. The parameter is its own version.
RESERVED_VERSIONS = (
    "SELECT checker_version FROM servers WHERE reserving_release IS NULL OR reserving_release > "
    f"(SELECT coalesce(max(reserving_release), {_UNKNOWN_RANK}) FROM servers "
    "WHERE checker_version = ?)"
)


def rank_version(transaction: Transaction, checker_version: str) -> None:
    """Reserve the version of a running server. Without a rank so far, it gets the highest."""
    rank = (
        f"(SELECT coalesce(max(reserving_release), {_UNKNOWN_RANK}) + 1 FROM servers "
        f"WHERE reserving_release > {_UNKNOWN_RANK})"
    )
    action = (
        "UPDATE SET reserving_release = excluded.reserving_release "
        f"WHERE servers.reserving_release <= {_UNKNOWN_RANK}"
    )
    sql = "SELECT 1 FROM servers WHERE checker_version = ? AND reserving_release > ?"
    # The upsert would lock the row in each heartbeat.
    if not transaction.query(sql, checker_version, _UNKNOWN_RANK):
        sql = _INSERT_RESERVATION.format(rank=rank, action=action)
        transaction.query(sql, f"reservation/{checker_version}", checker_version)


def reserve_versions(transaction: Transaction, checker_versions: Iterable[str]) -> None:
    """Reserve the versions of runs, unless they have a reservation."""
    transaction.execute_many(
        _INSERT_RESERVATION.format(rank=_UNKNOWN_RANK, action="NOTHING"),
        [(f"reservation/{version}", version) for version in sorted(set(checker_versions))],
    )


def map_ranks(transaction: Transaction) -> dict[str, int]:
    rows = transaction.query("SELECT checker_version, reserving_release FROM servers")
    return {name: rank for name, rank in rows if isinstance(name, str) and isinstance(rank, int)}


def insert_ranks(transaction: Transaction, ranks: Mapping[str, int]) -> None:
    """Reserve the versions of a backup, unless they have a reservation."""
    transaction.execute_many(
        _INSERT_RESERVATION.format(rank="?", action="NOTHING"),
        [(f"reservation/{version}", version, rank) for version, rank in sorted(ranks.items())],
    )
