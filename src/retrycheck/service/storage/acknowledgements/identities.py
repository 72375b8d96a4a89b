"""The identities of a store, which tell whether a log belongs to its history.

A backup and a log keep all of them. Only a restore that discards later writes replaces them.
"""

import secrets
from collections.abc import Collection, Iterable

from retrycheck.service.storage.acknowledgements import counts
from retrycheck.service.storage.acknowledgements.counts import Identity
from retrycheck.service.storage.transactions import StoreUnavailableError, Transaction

# A running server can save its checkpoint just after a reset.
_RESET_MARGIN_SECONDS = 2.0


def select_identity(
    transaction: Transaction, own_id: str | None, remembered: Collection[Identity], log_time: float
) -> str | None:
    """Return the identity for a log that has `own_id`, or None if that is of another store.

    The log has seen the identities `remembered`, and was last used at `log_time`. Another
    identity than `own_id` means that a later reset has discarded the log.
    """
    transaction.lock_schema()
    transaction.verify_structure("store_identities")
    stored = counts.list_identities(transaction)
    if own_id is None:
        return stored[0].id if stored else _create_identity(transaction)
    known = {own_id: Identity(own_id, 0, "", 0)} | {row.id: row for row in remembered}
    # The row of the identity may be damaged.
    sql = "SELECT 1 FROM log_segments WHERE id LIKE ? LIMIT 1"
    is_known = any(row.id in known for row in stored) or transaction.query(sql, f"{own_id}-%")
    if stored and not is_known:
        if reset_time := max(row.is_reset for row in stored) / 1000:
            own_reset_time = max(row.is_reset for row in known.values()) / 1000
            is_obsolete = max(own_reset_time, log_time - _RESET_MARGIN_SECONDS) < reset_time
            return stored[0].id if is_obsolete else None
        if counts.has_runs(transaction):
            return None
    _insert_identities(transaction, known.values())
    return own_id


def reset_identity(transaction: Transaction) -> None:
    """Start a new history, to which no existing log adds its writes."""
    for table in ("store_identities", "log_segments", "log_keepers"):
        transaction.query(f"DELETE FROM {table}")
    milliseconds = int(transaction.get_time() * 1000)
    _insert_identities(transaction, [Identity(secrets.token_hex(8), milliseconds, "", 0)])


def verify_identity(transaction: Transaction, identity: str | None) -> None:
    """Fail a repair with the rows of `identity`, if a reset or damage has removed that since."""
    stored_ids = {row.id for row in counts.list_identities(transaction)}
    if identity is not None and stored_ids and identity not in stored_ids:
        raise StoreUnavailableError("the identity of the store has changed during its repair")


def _create_identity(transaction: Transaction) -> str:
    has_servers = transaction.query("SELECT 1 FROM servers WHERE reserving_release IS NULL")
    if has_servers or counts.has_runs(transaction):
        counts.add_unlogged_rows(transaction, "an earlier release")
    _insert_identities(transaction, [identity := Identity(secrets.token_hex(8), 0, "", 0)])
    return identity.id


def _insert_identities(transaction: Transaction, identities: Iterable[Identity]) -> None:
    transaction.execute_many(
        "INSERT INTO store_identities VALUES (?, ?, ?, ?) ON CONFLICT (id) DO UPDATE "
        "SET accepted_loss_count = excluded.accepted_loss_count "
        "WHERE store_identities.accepted_loss_count < excluded.accepted_loss_count",
        sorted(identities),
    )
