"""Servers and their heartbeats.

A server owns its runs for as long as its row in `servers` exists. It increments a counter in that
row, and a server that sees another's counter stand still deletes the row. No clocks are compared.
A wrong suspicion costs only time, because of the fences in `leases`.
"""

from collections.abc import Mapping
from typing import NamedTuple

from retrycheck.client.protocol import RunProgress
from retrycheck.service.storage.blobs import list_damaged_digests
from retrycheck.service.storage.leases import IS_RUNNING, Fence, record_progress
from retrycheck.service.storage.reservations import rank_version
from retrycheck.service.storage.transactions import Transaction


class ServerIdentity(NamedTuple):
    """`id` is unique to one process. `name` is the same after a restart."""

    id: str
    name: str
    checker_version: str


class ServerActivity(NamedTuple):
    """`worker_count` is 0 while the server does not want runs. `ended_run_count` only grows.

    `api_url` is empty while the server does not want clients, or has no URL of its own.
    """

    worker_count: int = 0
    ended_run_count: int = 0
    api_url: str = ""
    worker_address: str = ""


class ServerRecord(NamedTuple):
    identity: ServerIdentity
    heartbeat_count: int
    activity: ServerActivity


class Heartbeat(NamedTuple):
    """`owned_runs` says whether each run of the server is cancelled."""

    owned_runs: dict[Fence, bool]
    servers: list[ServerRecord]
    damaged_digests: frozenset[bytes]


def register_server(transaction: Transaction, server: ServerIdentity) -> Heartbeat:
    """Add `server`, and take over from its predecessor of the same name without delay."""
    transaction.query("DELETE FROM servers WHERE name = ? AND id <> ?", server.name, server.id)
    return record_heartbeat(transaction, server, ServerActivity(), progress={}, suspects={})


def unregister_server(transaction: Transaction, server_id: str) -> None:
    """Remove a server that is stopping, and queue its runs without counting an interruption."""
    transaction.query(
        f"UPDATE runs SET state = 'queued', owner = NULL WHERE {IS_RUNNING} AND owner = ?",
        server_id,
    )
    transaction.query("DELETE FROM servers WHERE id = ?", server_id)


def record_heartbeat(
    transaction: Transaction,
    server: ServerIdentity,
    activity: ServerActivity,
    progress: Mapping[Fence, RunProgress],
    suspects: Mapping[str, int],
) -> Heartbeat:
    """Renew the leases of `server`, remove the `suspects` and queue the runs that have no owner.

    A suspect is removed only if it still has the heartbeat count that `suspects` gives.
    """
    transaction.query(
        "INSERT INTO servers (id, name, checker_version, worker_count, ended_run_count, api_url, "
        "worker_address, heartbeat_count) VALUES (?, ?, ?, ?, ?, ?, ?, 0) "
        "ON CONFLICT (id) DO UPDATE SET "
        "heartbeat_count = servers.heartbeat_count + 1, worker_count = excluded.worker_count, "
        "ended_run_count = excluded.ended_run_count, api_url = excluded.api_url, "
        "worker_address = excluded.worker_address",
        *server,
        *activity,
    )
    rank_version(transaction, server.checker_version)
    record_progress(transaction, progress)
    transaction.execute_many(
        "DELETE FROM servers WHERE id = ? AND heartbeat_count = ?", suspects.items()
    )
    transaction.query(
        "UPDATE runs SET state = 'queued', owner = NULL, "
        "interruption_count = interruption_count + 1 "
        f"WHERE {IS_RUNNING} AND owner NOT IN (SELECT id FROM servers)"
    )
    rows = transaction.query(
        f"SELECT id, fencing_token, is_cancelled FROM runs WHERE {IS_RUNNING} AND owner = ?",
        server.id,
    )
    return Heartbeat(
        {Fence(run_id, token, server.id): bool(flag) for run_id, token, flag in rows},
        list_servers(transaction),
        list_damaged_digests(transaction),
    )


def list_servers(transaction: Transaction) -> list[ServerRecord]:
    rows = transaction.query(
        "SELECT id, name, checker_version, heartbeat_count, worker_count, ended_run_count, "
        "api_url, worker_address FROM servers WHERE reserving_release IS NULL ORDER BY name"
    )
    return [ServerRecord(ServerIdentity(*r[:3]), r[3], ServerActivity(*r[4:])) for r in rows]


def list_identities(transaction: Transaction) -> list[ServerIdentity]:
    """Return the servers of `list_servers`, in any version of the schema."""
    has_reservations = "reserving_release" in transaction.list_columns("servers")
    condition = "WHERE reserving_release IS NULL" if has_reservations else ""
    sql = f"SELECT id, name, checker_version FROM servers {condition} ORDER BY name"
    return [ServerIdentity(*row) for row in transaction.query(sql)]
