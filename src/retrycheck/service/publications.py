"""Publishes components, and keeps the head of each project a valid model.

A publication is decided against one version of the head, and saved only if that is still the
head. One that would add an error to the model is saved as *pending*, and each later publication
tries the pending ones again. Components that need each other can so be published in any order.
"""

import asyncio
import contextlib
import functools
import time
from collections.abc import Awaitable, Callable, Collection, Hashable, Mapping, Sequence
from http import HTTPStatus
from typing import NamedTuple
from weakref import WeakValueDictionary

from retrycheck.client.names import get_component_prefix
from retrycheck.client.protocol import Publication, PublicationStatus
from retrycheck.model.errors import Diagnostic, InvalidModelError, build_limit_error
from retrycheck.service.coordinator import Coordinator
from retrycheck.service.errors import (
    LimitExceededError,
    LostRunError,
    NotFoundError,
    RequestError,
    UnavailableError,
)
from retrycheck.service.planner.channel import CallError
from retrycheck.service.planner.messages import ValidateModel
from retrycheck.service.planner.pool import PlannerCall, PlannerPool
from retrycheck.service.storage import projects
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.manifests import StoredFile, VerifiedFiles
from retrycheck.service.storage.projects import Head, HeadChange, PublicationRequest
from retrycheck.service.storage.publication_order import (
    build_origin,
    check_order,
    sum_missing_versions,
)
from retrycheck.service.storage.runs import RunDetails
from retrycheck.service.storage.transactions import DamagedDataError, Mode
from retrycheck.service.submissions import (
    Sender,
    SentFiles,
    SubmissionService,
    compute_request_digest,
    replace_components,
)

_MAX_STORED_DIAGNOSTIC_COUNT = 100
# While many components wait for each other, validating each alone would delay every publication.
_MAX_EXAMINED_COMPONENT_COUNT = 16

# Returns the errors that the head gains if these components enter it.
FindErrors = Callable[[Collection[str]], Awaitable[Sequence[Diagnostic]]]


class PublicationTarget(NamedTuple):
    """`has_project_scope` is set if the token may publish every component of `project`.

    `is_connected` tells whether the client still waits for the reply.
    """

    project: str
    component: str
    has_project_scope: bool
    is_connected: Callable[[], bool]


class PublicationService:
    def __init__(
        self,
        submissions: SubmissionService,
        coordinator: Coordinator,
        database: Database,
        planners: PlannerPool,
    ) -> None:
        self._submissions = submissions
        self._coordinator = coordinator
        self._manifests = coordinator.manifests
        self._database = database
        self._planners = planners
        # The lock only saves repeated work. Other servers publish concurrently.
        self._locks = WeakValueDictionary[str, asyncio.Lock]()
        # By project, what a scrub has not restored, such as the versions that `accept-loss` skips.
        self._missing_version_sums: dict[str, int] = {}

    async def publish_component(
        self, sender: Sender, target: PublicationTarget, body: Publication, sent: SentFiles
    ) -> PublicationStatus:
        return await self._manifests.retry_without_memory(
            lambda: self._publish_files(sender, target, body, sent)
        )

    async def _publish_files(
        self, sender: Sender, target: PublicationTarget, body: Publication, sent: SentFiles
    ) -> PublicationStatus:
        project, component, has_project_scope, is_connected = target
        files = await self._manifests.verify_files(*sent)
        digest = compute_request_digest(body, files, (project, component))
        files = self._manifests.build_files(
            files.list_files(get_component_prefix(component)), files
        )
        origin = build_origin(body, time.time())
        request = PublicationRequest(
            *sender, digest, project, component, files, has_project_scope, origin
        )
        status = None
        async with self._locks.setdefault(project, asyncio.Lock()):
            while status is None:
                status = await self._try_publication(request, body, is_connected)
        self._coordinator.claim_queued_runs()
        return status

    async def _try_publication(
        self, request: PublicationRequest, body: Publication, is_connected: Callable[[], bool]
    ) -> PublicationStatus | None:
        database, project = self._database, request.project
        head = (await database.look_up(Mode.READ, projects.get_heads, [project])).get(
            project, Head()
        )
        await self._restore_publications(request, head)
        # If a retry is saved after this read, the head is out of date, and so is not replaced.
        if status := await self._find_publication(request):
            await database.confirm_earlier_writes()
            return status
        if not body.allow_older:
            await database.run(Mode.READ, check_order, project, request.component, request.origin)
        change = await self._decide_change(request, body, head)
        if not is_connected():
            # `head` may have a newer publication, which the client sent after it gave this one up.
            raise UnavailableError("the client has disconnected, so nothing was published")
        status = await database.run(Mode.WRITE, projects.save_publication, request, change)
        if status is not None and change.run is not None:
            self._manifests.remember_files(change.run.files)
        return status

    async def _restore_publications(self, request: PublicationRequest, head: Head) -> None:
        """A row that a damaged page hides would let an earlier commit or a retry be published."""
        database, project = self._database, request.project
        arguments = (project, request.component, head.version)
        missing_sum = await database.run(Mode.READ, sum_missing_versions, *arguments)
        if database.guard and missing_sum not in (0, self._missing_version_sums.get(project)):
            await database.guard.wait_for_scrub((project, missing_sum))
            missing_sum = await database.run(Mode.READ, sum_missing_versions, *arguments)
            self._missing_version_sums[project] = missing_sum

    async def _find_publication(self, request: PublicationRequest) -> PublicationStatus | None:
        database = self._database
        try:
            return await database.run(Mode.READ, projects.find_publication, request)
        except LostRunError:
            if database.guard:
                await database.guard.wait_for_scrub((request.submitter, request.idempotency_key))
        return await database.run(Mode.READ, projects.find_publication, request)

    async def _decide_change(
        self, request: PublicationRequest, body: Publication, head: Head
    ) -> HeadChange:
        component = request.component
        head_files = (await self._manifests.read_head(head.manifest, request.files)).list_files()
        if body.is_removal and not _has_component(head, head_files, component):
            raise NotFoundError(f"the project {request.project!r} has no component {component!r}")
        candidates = {component: request.files.list_files()}
        for name in head.pending_manifests.keys() - {component}:
            # A damaged component stays pending until it is published again.
            with contextlib.suppress(DamagedDataError):
                pending_files = await self._manifests.read_files(head.pending_manifests[name])
                candidates[name] = pending_files.list_files()

        def build_model(names: Collection[str]) -> VerifiedFiles:
            files = replace_components(head_files, {name: candidates[name] for name in names})
            return self._manifests.build_files(files, request.files)

        @functools.cache
        def validate_model(names: frozenset[str]) -> asyncio.Task[list[Diagnostic]]:
            # A pending component does not gain the scope of a later publication's token.
            own_names = {component} if request.has_project_scope else set()
            restricted_names = names - (head.unrestricted_components - {component}) - own_names
            return asyncio.create_task(
                self._validate_model(build_model(names), restricted_names, head.manifest)
            )

        async def find_errors(names: Collection[str]) -> list[Diagnostic]:
            try:
                errors = await validate_model(frozenset(names))
            except LimitExceededError as error:
                if {*names} == {component}:
                    raise
                # The files of a pending component must not get another's publication refused.
                return list(build_limit_error(error.reply.message).diagnostics)
            # A later release can reject a head. Its components must then be able to repair it.
            known_errors = await validate_model(frozenset()) if errors else []
            known_keys = set(map(_get_error_key, known_errors))
            return [error for error in errors if _get_error_key(error) not in known_keys]

        errors = await select_components(component, candidates.keys(), find_errors)
        entering = [name for name in candidates if name not in errors]
        manifests = {**head.pending_manifests, component: request.files.manifest}
        pending = {name: each for name, each in manifests.items() if name not in entering}
        run = None
        if entering and (model := build_model(entering)).manifest:
            run = self._submissions.create_run(Sender(request.submitter, ""), body, model)
            run = run._replace(
                idempotency_key=run.id,
                project=request.project,
                component=component,
                details=RunDetails(
                    body.labels, None, True, sorted(pending), pending_manifests=pending
                ),
                base_manifest=head.manifest,
                predecessor_id=head.run_id,
            )
        return HeadChange(
            head, {name: _format_errors(errors.get(name)) for name in candidates}, run
        )

    async def _validate_model(
        self, files: VerifiedFiles, restricted_components: Collection[str], head_manifest: bytes
    ) -> list[Diagnostic]:
        if not files.manifest:
            return []
        frames = {blob.digest: blob.frame for blob in files.new_blobs}
        prefixes = sorted(map(get_component_prefix, restricted_components))
        request = ValidateModel(files.manifest, frames, prefixes, head_manifest)
        call = PlannerCall(files.manifest)
        for is_isolated in (False, True):
            try:
                async with self._planners.use_planner(call, is_isolated) as assignment:
                    diagnostics = await assignment.planner.validate_model(request)
            except CallError:
                continue
            if diagnostics is None:
                raise DamagedDataError("a stored file of the project is damaged; publish it again")
            return diagnostics
        message = "the checker crashes while it loads the model, so nothing was published"
        raise RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, "run_failed", message)


async def select_components(
    published: str, candidates: Collection[str], find_errors: FindErrors
) -> dict[str, Sequence[Diagnostic]]:
    """Return the `candidates` that must stay out of the head, each with its errors.

    All are tried together, without those that cause errors. That repeats for the rejected ones,
    until none enters.
    """
    entered: set[str] = set()

    async def find_added_errors(names: Collection[str]) -> Sequence[Diagnostic]:
        return await find_errors(entered.union(names))

    while True:
        rejected: dict[str, Sequence[Diagnostic]] = {}
        entering = set(candidates) - entered
        while entering and (errors := await find_added_errors(entering)):
            rejected |= await _find_causes(entering, errors, published, find_added_errors)
            entering -= rejected.keys()
        if not entering and published in rejected:
            rejected[published] = await find_added_errors({published})
            entering = set() if rejected[published] else {published}
        if not entering:
            return rejected
        entered |= entering


async def _find_causes(
    names: set[str], errors: Sequence[Diagnostic], published: str, find_errors: FindErrors
) -> Mapping[str, Sequence[Diagnostic]]:
    """Return at least one of the components `names` that cause `errors`, with its errors."""
    blamed = {name: own for name in names if (own := _select_own_errors(errors, name))}
    is_head_valid = sum(map(len, blamed.values())) == len(errors)
    if is_head_valid and len(blamed) > _MAX_EXAMINED_COMPONENT_COUNT:
        return blamed
    keys = set(map(_get_error_key, errors))
    # No other component resolves an error that remains from the component's attempt alone.
    for suspects in (blamed.keys(), names - blamed.keys()):
        causes = {}
        for name in sorted(suspects):
            if remaining := [e for e in await find_errors({name}) if _get_error_key(e) in keys]:
                causes[name] = remaining
        if causes:
            return causes
    # The components conflict with each other. One that can enter alone is left out last.
    ranks = {name: (not await find_errors({name}), name == published, name) for name in names}
    order = sorted(names, key=ranks.__getitem__)
    for name in (each for each in order if not ranks[each][0]):
        if not await find_errors(names - {name}):
            return {name: errors}
    for name in order:
        if _get_error_key(errors[0]) not in map(_get_error_key, await find_errors(names - {name})):
            return {name: errors}
    return {order[0]: errors}


def _get_error_key(error: Diagnostic) -> Hashable:
    """The hint is left out, because it lists names that other components declare."""
    return error.location, error.code, error.message


def _select_own_errors(errors: Sequence[Diagnostic], component: str) -> list[Diagnostic]:
    prefix = get_component_prefix(component)
    return [error for error in errors if error.location and error.location.file.startswith(prefix)]


def _has_component(head: Head, head_files: Mapping[str, StoredFile], component: str) -> bool:
    prefix = get_component_prefix(component)
    return component in head.pending_manifests or any(n.startswith(prefix) for n in head_files)


def _format_errors(errors: Sequence[Diagnostic] | None) -> str | None:
    return str(InvalidModelError(errors[:_MAX_STORED_DIAGNOSTIC_COUNT])) if errors else None
