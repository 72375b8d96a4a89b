"""The policy of a project, and the approvals of the contents of its components.

A policy is a column of `projects`, and setting it makes a version. It is so logged, verified and
cached with the head, and a publication that was decided under another policy is not saved.
"""

import secrets
import time
from collections.abc import Mapping, Sequence

import msgspec

from retrycheck.client.names import get_component_prefix
from retrycheck.schema.policy import Approval, Policy
from retrycheck.schema.values import compute_digest
from retrycheck.service.storage.acknowledgements.counts import get_skipped_version_count
from retrycheck.service.storage.acknowledgements.recording import Columns, record_keys, verify_keys
from retrycheck.service.storage.manifests import StoredFile
from retrycheck.service.storage.transactions import DamagedDataError, StoreError, Transaction

_ADMIN_SUBMITTER = "admin set-policy"


def compute_content_id(
    component: str, files: Mapping[str, StoredFile], head_files: Mapping[str, StoredFile]
) -> str:
    """Identify the `files` of `component`, as the replacement of those that it has in a head."""
    prefix = get_component_prefix(component)
    sides = [
        sorted((name, file.digest) for name, file in side.items() if name.startswith(prefix))
        for side in (files, head_files)
    ]
    return compute_digest((component, sides)).hex()


def decode_policy(project: str, column: str | None) -> Policy | None:
    try:
        return None if column is None else msgspec.json.decode(column, type=Policy)
    except msgspec.DecodeError as error:
        message = f"the policy of {project} is damaged, or of a later release: {error}"
        raise DamagedDataError(message) from error


def set_policy(transaction: Transaction, project: str, policy: Policy | None) -> int:
    """Create `project` if it is absent, and return its new version."""
    if "policy" not in transaction.list_columns("projects") or transaction.query(
        "SELECT 1 FROM servers WHERE reserving_release IS NULL AND worker_address = ''"
    ):
        raise StoreError("a server of an earlier release would ignore the policy; upgrade it first")
    verify_keys("projects", [project])
    if policy is None and not transaction.query("SELECT 1 FROM projects WHERE name = ?", project):
        raise StoreError(f"there is no project {project!r}")
    return _write_policy(
        transaction, project, None if policy is None else msgspec.json.encode(policy).decode()
    )


def restore_policies(
    transaction: Transaction, known_projects: Sequence[Columns], skipped_count: int
) -> None:
    """An accepted loss gives up the heads of `known_projects`, but their policies need no file.

    That loss has raised each stored version by `skipped_count`.
    """
    transaction.lock_tables(["projects"])
    for project in known_projects:
        name, column = project["name"], project.get("policy")
        rows = transaction.query("SELECT version, policy FROM projects WHERE name = ?", name)
        version, stored_column = rows[0] if rows else (0, None)
        is_lost = stored_column != column and version - skipped_count < project["version"]
        sql = "SELECT 1 FROM publications WHERE project = ? AND component = '' AND version > ?"
        if is_lost and not transaction.query(sql, name, project["version"]):
            _write_policy(transaction, name, column)


def _write_policy(transaction: Transaction, project: str, column: str | None) -> int:
    ((version,),) = transaction.query(
        "INSERT INTO projects (name, version, manifest, policy) VALUES (?, ?, ?, ?) "
        "ON CONFLICT (name) DO UPDATE SET version = projects.version + 1, "
        "policy = excluded.policy RETURNING version",
        *(project, get_skipped_version_count(transaction) + 1, b"", column),
    )
    # A version without a row counts as a lost publication.
    key = (_ADMIN_SUBMITTER, secrets.token_hex(16))
    transaction.query(
        "INSERT INTO publications (submitter, idempotency_key, request_digest, project, component, "
        "version, commit_id) VALUES (?, ?, ?, ?, '', ?, '')",
        *(*key, compute_digest(column), project, version),
    )
    record_keys("publications", [key])
    record_keys("projects", [project])
    return int(version)


def save_approval(
    transaction: Transaction,
    project: str,
    content_ids: Sequence[str],
    approver: str,
    run_id: str,
    change_ids: Sequence[str],
) -> None:
    """A repeated approval of a run keeps its first time, and appends the changes that are new."""
    keys = [(project, content_id, approver, run_id) for content_id in content_ids]
    transaction.execute_many(
        "INSERT INTO approvals (project, content_id, approver, run_id, approved_at, change_ids) "
        "VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
        [(*key, time.time(), " ".join(change_ids)) for key in keys],
    )
    transaction.execute_many(
        "UPDATE approvals SET change_ids = change_ids || ? "
        "WHERE project = ? AND content_id = ? AND approver = ? AND run_id = ? "
        "AND replace(' ' || change_ids || ' ', ?, '') = ' ' || change_ids || ' '",
        [(f" {change_id}", *key, f" {change_id} ") for key in keys for change_id in change_ids],
    )
    record_keys("approvals", keys)


def list_approvals(
    transaction: Transaction, project: str, content_ids: Sequence[str]
) -> list[Approval]:
    rows = transaction.query_keys(
        "SELECT approved_at, approver, run_id, change_ids FROM approvals "
        "WHERE project = ? AND content_id IN {keys}",
        content_ids,
        project,
    )
    approvals = (Approval(row[1], row[2], row[0], tuple(row[3].split())) for row in sorted(rows))
    return list({(item.approver, item.run_id): item for item in approvals}.values())
