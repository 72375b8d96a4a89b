"""Refuses the publication of a commit that a later commit of its component has replaced.

A row of `publications` has a NULL `commit_id` if an earlier release wrote it. The label of its run
then names the commit. The column is empty for a publication without a commit, which orders nothing.
"""

from http import HTTPStatus
from typing import NamedTuple

import msgspec

from retrycheck.client.protocol import COMMIT_LABEL, Publication, Revision
from retrycheck.service.errors import RequestError
from retrycheck.service.storage.transactions import Transaction

_ROWS = "FROM publications WHERE project = ? AND component = ?"
# The store's clock can be behind by this much without an effect on the order.
_SKEW_SECONDS = 86_400


class Origin(NamedTuple):
    """What a publication says about its commit. Earlier clients send only `label`."""

    label: str = ""
    revision: Revision | None = None

    @property
    def commit_id(self) -> str:
        return self.revision.commit if self.revision else self.label

    def encode_revision(self) -> str | None:
        return msgspec.json.encode(self.revision).decode() if self.revision else None


def build_origin(publication: Publication) -> Origin:
    return Origin(publication.labels.get(COMMIT_LABEL, ""), publication.revision)


def sum_missing_versions(
    transaction: Transaction, project: str, component: str, head_version: int
) -> int:
    """Return the sum of the versions up to `head_version` that have no row in `publications`.

    The rows of `component` are found as `check_order` finds them, and not in an index alone.
    Those of other components only explain the gaps, for which the index suffices.
    """
    sql = (
        "SELECT coalesce(sum(version), 0) FROM publications WHERE project = ? AND {} "
        "AND version <= ?"
    )
    stored_sum = sum(
        int(transaction.query(sql.format(condition), project, component, head_version)[0][0])
        for condition in ("component = ? AND length(request_digest) > 0", "component <> ?")
    )
    return head_version * (head_version + 1) // 2 - stored_sum


def check_order(transaction: Transaction, project: str, component: str, origin: Origin) -> None:
    if origin.commit_id and (reason := _find_later_commit(transaction, project, component, origin)):
        raise build_stale_error(project, component, f"{origin.commit_id} {reason}")


def build_stale_error(project: str, component: str, reason: str) -> RequestError:
    message = (
        f"nothing was published, because {project} has a later commit of {component}: {reason}. "
        "To go back, publish a new commit that reverts the change, or give --allow-older"
    )
    return RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, "stale_publication", message)


def _find_later_commit(
    transaction: Transaction, project: str, component: str, origin: Origin
) -> str | None:
    """Return the evidence. Ancestry outranks the order of publications, and that the clocks."""
    ((last_version, own_version),) = transaction.query(
        "SELECT max(version), max(CASE WHEN commit_id = ? OR (commit_id IS NULL AND run_id IN "
        "(SELECT run_id FROM run_labels WHERE key = ? AND value = ?)) THEN version END) "
        f"{_ROWS} AND (commit_id IS NULL OR commit_id <> '')",
        *(origin.commit_id, COMMIT_LABEL, origin.label or origin.commit_id, project, component),
    )
    sql = f"SELECT version, revision {_ROWS} AND revision IS NOT NULL ORDER BY version DESC LIMIT 1"
    rows = transaction.query(sql, project, component)
    latest = msgspec.json.decode(rows[0][1], type=Revision) if rows else None
    revision = origin.revision
    is_descendant = bool(latest and revision and latest.commit in revision.ancestors)
    if own_version == last_version or (is_descendant and rows[0][0] == last_version):
        return None
    if latest and origin.commit_id in latest.ancestors:
        return f"is an ancestor of {latest.commit}"
    if own_version is not None:
        return f"was published as version {own_version}, and version {last_version} replaced it"
    if latest and not revision and rows[0][0] == last_version:
        return f"comes without its history, so it may precede {latest.commit}"
    if not latest or not revision or is_descendant:
        return None
    if revision.committed_at == latest.committed_at:
        return (
            f"has the commit time of {latest.commit}, which its clone does not have as an ancestor"
        )
    # A commit from a clock that is far ahead must not make all later commits look older.
    is_in_future = (
        revision.committed_at < transaction.get_time() + _SKEW_SECONDS < latest.committed_at
    )
    if revision.committed_at < latest.committed_at and not is_in_future:
        return f"was committed before {latest.commit}"
    return None
