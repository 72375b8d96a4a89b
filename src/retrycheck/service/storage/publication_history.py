"""Earlier publications of a component, whose files are in the manifests of their runs."""

from typing import NamedTuple

from retrycheck.client.limits import MAX_ANCESTOR_COUNT
from retrycheck.client.protocol import COMMIT_LABEL
from retrycheck.service.storage.acknowledgements.counts import get_skipped_version_count
from retrycheck.service.storage.runs import get_intact_manifests, get_run, get_runs
from retrycheck.service.storage.tokens import list_tokens
from retrycheck.service.storage.transactions import Transaction

# No HTTP header has a line break, so no client can send an idempotency key with this prefix.
_REPLAY_PREFIX = "replay\n"
_IS_ORIGINAL = "idempotency_key NOT LIKE ?"


class EarlierPublication(NamedTuple):
    """`manifest` is that of the head that it made, or `None` if it was pending or that is lost."""

    version: int
    commit_id: str
    manifest: bytes | None


class LostPublication(NamedTuple):
    """`manifest` is that of the head that it made. `replay_key` is the key of its replay."""

    submitter: str
    replay_key: str
    manifest: bytes
    has_project_scope: bool


def list_recent_publications(
    transaction: Transaction, project: str, component: str
) -> list[EarlierPublication]:
    """Return the latest ones, the newest first."""
    rows = transaction.query(
        "SELECT version, commit_id, run_id, error FROM publications "
        "WHERE project = ? AND component = ? ORDER BY version DESC LIMIT ?",
        *(project, component, MAX_ANCESTOR_COUNT),
    )
    if all(commit_id == "" for _, commit_id, _, _ in rows):
        return []
    manifests = get_intact_manifests(transaction, [row[2] for row in rows if row[2]])
    labelled_runs = get_runs(transaction, [row[2] for row in rows if row[2] and row[1] is None])
    labels = {i: run.status.labels.get(COMMIT_LABEL, "") for i, run in labelled_runs.items()}
    return [
        EarlierPublication(
            version,
            commit_id or labels.get(run_id, ""),
            None if error is not None else manifests.get(run_id) if run_id else b"",
        )
        for version, commit_id, run_id, error in rows
    ]


def list_components_before_loss(transaction: Transaction) -> list[tuple[str, str]]:
    """Return each project and component whose last publication precedes an accepted loss.

    The order is that of these publications. Every later version exceeds the skipped count.
    """
    rows = transaction.query(
        f"SELECT project, component FROM publications WHERE component <> '' AND {_IS_ORIGINAL} "
        "GROUP BY project, component HAVING max(version) < ? ORDER BY max(version)",
        *(f"{_REPLAY_PREFIX}%", get_skipped_version_count(transaction)),
    )
    return [(project, component) for project, component in rows]


def find_lost_publication(
    transaction: Transaction, project: str, component: str
) -> LostPublication | None:
    """Return the last publication of `component`, if `components` lacks it and nothing replayed it.

    A replay is no later publication, since another log can return with a later original.
    """
    rows = transaction.query(
        "SELECT submitter, version, run_id, error FROM publications WHERE project = ? "
        f"AND component = ? AND {_IS_ORIGINAL} ORDER BY version DESC LIMIT 1",
        *(project, component, f"{_REPLAY_PREFIX}%"),
    )
    if not rows:
        return None
    submitter, version, run_id, error = rows[0]
    key = f"{_REPLAY_PREFIX}{project} {component} {version}"
    sql = "SELECT idempotency_key FROM publications WHERE project = ? AND component = ?"
    replays = transaction.query(f"{sql} AND version > ?", project, component, version)
    if error is not None or (key,) in replays or version >= get_skipped_version_count(transaction):
        return None
    if run_id is None:
        return LostPublication(submitter, key, b"", has_project_scope=False)
    run = get_run(transaction, run_id)
    manifest = get_intact_manifests(transaction, [run_id]).get(run_id)
    if run is None or manifest is None:
        return None
    # A publication sets `published_at` after it has admitted its run.
    submitted_at = run.status.submitted_at
    sql = "SELECT 1 FROM components WHERE project = ? AND name = ? AND published_at >= ?"
    if not replays and transaction.query(sql, project, component, submitted_at):
        return None
    # The row does not name its token, so each one that it can have used must have the scope.
    scopes = {
        token.can_publish(project, "*")
        for token in list_tokens(transaction).values()
        if token.submitter == submitter
        and token.is_valid_at(submitted_at)
        and token.can_publish(project, component)
    }
    return LostPublication(submitter, key, manifest, scopes == {True})
