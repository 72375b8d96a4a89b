"""Keeps servers of an earlier release from deciding the runs of this one.

Those servers claim any run whose checker version has no row in `servers`. A *reservation* is a row
of that table that stands for no process, and that the schema protects from deletion.
"""

from collections.abc import Iterable

from retrycheck.service.storage.transactions import Transaction

# Increment this in every release that changes a verdict.
RELEASE_NUMBER = 3

# The checker versions whose runs a server of this release leaves to other servers.
RESERVED_VERSIONS = (
    "SELECT checker_version FROM servers "
    f"WHERE reserving_release IS NULL OR reserving_release > {RELEASE_NUMBER}"
)


def reserve_versions(transaction: Transaction, checker_versions: Iterable[str]) -> None:
    transaction.execute_many(
        "INSERT INTO servers (id, name, checker_version, heartbeat_count, reserving_release) "
        "VALUES (?, '(reservation)', ?, 0, ?) ON CONFLICT DO NOTHING",
        [(f"reservation/{v}", v, RELEASE_NUMBER) for v in sorted(set(checker_versions))],
    )
