"""Publishes again what a log brings back after `admin accept-loss`.

The merge restores the rows of such publications, with their runs and files, but no head: later
publications were decided without them. Each is therefore validated against the current head and
judged by its policy, like a new one. A component that was published since the loss stays as it is.
"""

import functools
import logging

from retrycheck.schema.values import compute_digest
from retrycheck.service.errors import RequestError, UnavailableError
from retrycheck.service.publications import PublicationService
from retrycheck.service.storage.acknowledgements.log import AcknowledgementLog
from retrycheck.service.storage.manifests import ManifestIndex, select_component_files
from retrycheck.service.storage.projects import Head, PublicationRequest
from retrycheck.service.storage.publication_history import (
    find_lost_publication,
    list_components_before_loss,
)
from retrycheck.service.storage.transactions import DamagedDataError, Mode

_LOGGER = logging.getLogger(__name__)


class PublicationReplayer:
    def __init__(
        self, publications: PublicationService, manifests: ManifestIndex, log: AcknowledgementLog
    ) -> None:
        self._publications = publications
        self._manifests = manifests
        self._log = log
        self._examined_repairs: tuple[int, str, int] | None = None

    async def replay_lost_publications(self) -> None:
        """Query nothing unless a loss was accepted, and a repair has followed the last pass."""
        if (state := self._log.state) is None or not state.accepted_loss_count:
            return
        repairs = (state.accepted_loss_count, state.damage_mark, self._log.repaired_row_count)
        if repairs == self._examined_repairs:
            return
        components = await self._log.database.run(Mode.READ, list_components_before_loss)
        if all([await self._try_replay(*names) for names in components]):
            self._examined_repairs = repairs

    async def _try_replay(self, project: str, component: str) -> bool:
        """Return `False` if the check of `component` has yet to end."""
        build_request = functools.partial(self._build_request, project, component)
        try:
            if status := await self._publications.publish_stored_files(project, build_request):
                members = {"version": status.version, "is_pending": status.error is not None}
                message = "replayed a lost publication of %s/%s"
                _LOGGER.warning(message, project, component, extra=members)
        except UnavailableError:
            return False
        except (RequestError, DamagedDataError) as error:
            _LOGGER.error("cannot replay a publication of %s/%s: %s", project, component, error)
        return True

    async def _build_request(
        self, project: str, component: str, head: Head
    ) -> PublicationRequest | None:
        lost = await self._log.database.run(Mode.READ, find_lost_publication, project, component)
        if lost is None:
            return None
        lost_head = await self._manifests.read_files(lost.manifest)
        files = select_component_files(lost_head, component)
        current_head = await self._manifests.read_files(head.manifest)
        is_pending = component in head.pending_manifests
        if files == select_component_files(current_head, component) and not is_pending:
            return None
        return PublicationRequest(
            lost.submitter,
            lost.replay_key,
            compute_digest(lost.replay_key),
            project,
            component,
            self._manifests.build_files(files, lost_head),
            lost.has_project_scope,
        )
