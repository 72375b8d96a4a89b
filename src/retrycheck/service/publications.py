"""Publishes components, and keeps the head of each project a valid model.

A publication is decided against one version of the head, and saved only if that is still the
head. One that would add an error to the model is saved as *pending*, and each later publication
tries the pending ones again. Components that need each other can so be published in any order.

Under a policy, the new head is checked before it is saved, and a regression that is not approved
also leaves the component pending.
"""

import asyncio
import contextlib
import functools
import hashlib
import time
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from http import HTTPStatus
from typing import NamedTuple, TypeVar
from weakref import WeakValueDictionary

from msgspec.structs import replace

from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS
from retrycheck.client.names import get_component_prefix
from retrycheck.client.protocol import Publication, PublicationStatus
from retrycheck.model.errors import Diagnostic, InvalidModelError
from retrycheck.schema.options import RunOptions
from retrycheck.schema.policy import Owners
from retrycheck.schema.values import compute_digest
from retrycheck.service.coordinator import Coordinator
from retrycheck.service.errors import (
    InvalidRequestError,
    LostRunError,
    NotFoundError,
    RequestError,
    UnavailableError,
)
from retrycheck.service.gate import Gate, describe_open_regressions
from retrycheck.service.planner.channel import CallError
from retrycheck.service.planner.handle import Planner
from retrycheck.service.planner.messages import RemoveCopies, ValidateModel
from retrycheck.service.planner.pool import PlannerPool
from retrycheck.service.planner.sizes import compute_size
from retrycheck.service.planner.slots import PlannerCall
from retrycheck.service.proposals import Proposal, find_needed_components, select_components
from retrycheck.service.storage import projects
from retrycheck.service.storage.admission import NewRun
from retrycheck.service.storage.blobs import compress_blobs
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.manifests import StoredFile, VerifiedFiles, select_component_files
from retrycheck.service.storage.policies import compute_content_id
from retrycheck.service.storage.projects import Head, HeadChange, PublicationRequest
from retrycheck.service.storage.publication_history import list_recent_publications
from retrycheck.service.storage.publication_order import (
    build_origin,
    build_stale_error,
    check_order,
    sum_missing_versions,
)
from retrycheck.service.storage.runs import PolicyScope, RunDetails
from retrycheck.service.storage.transactions import DamagedDataError, Mode, StoreError
from retrycheck.service.submissions import (
    Sender,
    SentFiles,
    SubmissionService,
    compute_request_digest,
)

_MAX_STORED_DIAGNOSTIC_COUNT = 100
_RELEASE_TIMEOUT_SECONDS = 6 * DEFAULT_DEADLINE_SECONDS
# Other publications of the project get the lock in between.
_RELEASE_PAUSE_SECONDS = 2.0


_Reply = TypeVar("_Reply")


class PublicationTarget(NamedTuple):
    """`has_project_scope` is set if the token may publish every component of `project`.

    `is_connected` tells whether the client still waits for the reply.
    """

    project: str
    component: str
    has_project_scope: bool
    is_connected: Callable[[], bool]


class _SavedPublication(NamedTuple):
    status: PublicationStatus
    followers: Sequence[str] = ()


class PublicationService:
    def __init__(
        self,
        submissions: SubmissionService,
        coordinator: Coordinator,
        database: Database,
        planners: PlannerPool,
        gate: Gate,
    ) -> None:
        self._gate = gate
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
        order = (body.revision, body.allow_older) if body.revision or body.allow_older else ()
        digest = compute_request_digest(body, files, (project, component, *order))
        files = self._manifests.build_files(
            files.list_files(get_component_prefix(component)), files
        )
        origin = build_origin(body)
        request = PublicationRequest(
            *sender, digest, project, component, files, has_project_scope, origin
        )
        saved = None
        async with self._locks.setdefault(project, asyncio.Lock()):
            while saved is None:
                saved = await self._try_publication(request, body, is_connected)
        return await self._finish_publication(saved)

    async def release_component(
        self, project: str, component: str, content_ids: Collection[str] | None = None
    ) -> PublicationStatus | None:
        """Publish the pending files of `component` again, for their publisher.

        Return `None` if there are none, or if they are not among `content_ids`.
        """
        build_request = functools.partial(self._build_release, project, component, content_ids)
        return await self.publish_stored_files(project, build_request)

    async def publish_stored_files(
        self, project: str, build_request: Callable[[Head], Awaitable[PublicationRequest | None]]
    ) -> PublicationStatus | None:
        """Publish the request that `build_request` returns for the current head, if any."""
        saved = None
        async with self._locks.setdefault(project, asyncio.Lock()):
            while saved is None:
                head = await self._read_head(project)
                if (request := await build_request(head)) is None:
                    return None
                body = Publication(is_removal=not request.files.manifest)
                change = await self._decide_change(request, body, head)
                saved = await self._save_change(request, change)
        return await self._finish_publication(saved)

    async def _build_release(
        self, project: str, component: str, content_ids: Collection[str] | None, head: Head
    ) -> PublicationRequest | None:
        status = await self._database.run(Mode.READ, projects.get_project, project)
        publishers = {item.name: item.publisher for item in status.components} if status else {}
        if component not in head.pending_manifests or component not in publishers:
            return None
        files = await self._manifests.read_files(head.pending_manifests[component])
        head_files = (await self._manifests.read_files(head.manifest)).list_files()
        content_id = compute_content_id(component, files.list_files(), head_files)
        if content_ids is not None and content_id not in content_ids:
            return None
        digest = compute_digest((project, component, head.version))
        has_project_scope = component in head.unrestricted_components
        return PublicationRequest(
            publishers[component],
            digest.hex(),
            digest,
            project,
            component,
            files,
            has_project_scope,
        )

    async def _finish_publication(self, saved: _SavedPublication) -> PublicationStatus:
        self._coordinator.claim_queued_runs()
        for name in saved.followers:
            if not await self._try_release(saved.status.project, name):
                self._coordinator.start_task(self._repeat_release(saved.status.project, name))
        return saved.status

    async def _try_release(self, project: str, component: str) -> bool:
        """Return `False` if the check of `component` has yet to end, or the store is down."""
        try:
            await self.release_component(project, component)
        except (RequestError, StoreError) as error:
            return not isinstance(error, UnavailableError | StoreError)
        return True

    async def _repeat_release(self, project: str, component: str) -> None:
        """If this gives up, or the server stops, the next publication tries again."""
        end_time = time.monotonic() + _RELEASE_TIMEOUT_SECONDS
        while time.monotonic() < end_time and not await self._try_release(project, component):
            await asyncio.sleep(_RELEASE_PAUSE_SECONDS)

    async def _read_head(self, project: str) -> Head:
        heads = await self._database.look_up(Mode.READ, projects.get_heads, [project])
        return heads.get(project, Head())

    async def _try_publication(
        self, request: PublicationRequest, body: Publication, is_connected: Callable[[], bool]
    ) -> _SavedPublication | None:
        database, project = self._database, request.project
        head = await self._read_head(project)
        await self._restore_publications(request, head)
        # If a retry is saved after this read, the head is out of date, and so is not replaced.
        if status := await self._find_publication(request):
            await database.confirm_earlier_writes()
            return _SavedPublication(status)
        if not body.allow_older:
            await database.run(Mode.READ, check_order, project, request.component, request.origin)
        change = await self._decide_change(request, body, head)
        if not (body.allow_older or request.origin.commit_id):
            await self._refuse_replaced_files(request, change)
        if not is_connected():
            # `head` may have a newer publication, which the client sent after it gave this one up.
            raise UnavailableError("the client has disconnected, so nothing was published")
        return await self._save_change(request, change)

    async def _refuse_replaced_files(self, request: PublicationRequest, change: HeadChange) -> None:
        """Without a commit, only its files can show that a publication is an earlier one."""
        project, component = request.project, request.component
        # A head has the files without their copies of other components' declarations.
        files = select_component_files(change.run.files if change.run else request.files, component)
        history = await self._database.run(Mode.READ, list_recent_publications, project, component)
        later_commit_id = ""
        for version, commit_id, manifest in history:
            if manifest is not None and await self._has_files(manifest, component, files):
                if later_commit_id:
                    reason = f"{later_commit_id} replaced these files, which were version {version}"
                    raise build_stale_error(project, component, reason)
                return
            later_commit_id = commit_id or later_commit_id

    async def _has_files(
        self, manifest: bytes, component: str, files: Mapping[str, StoredFile]
    ) -> bool:
        with contextlib.suppress(DamagedDataError):
            head = await self._manifests.read_files(manifest)
            return select_component_files(head, component) == files
        return False

    async def _save_change(
        self, request: PublicationRequest, change: HeadChange
    ) -> _SavedPublication | None:
        status = await self._database.run(Mode.WRITE, projects.save_publication, request, change)
        if status is not None and change.run is not None:
            self._manifests.remember_files(change.run.files)
        return _SavedPublication(status, change.followers) if status else None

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
        proposal = await self._build_proposal(request, head)
        if body.is_removal and not _has_component(head, proposal.head_files, component):
            raise NotFoundError(f"the project {request.project!r} has no component {component!r}")
        found = await select_components(component, proposal.candidates.keys(), proposal.find_errors)
        errors = {name: _format_errors(found.get(name)) for name in proposal.candidates}
        valid = [name for name, error in errors.items() if error is None]
        if head.policy is None:
            return HeadChange(head, errors, await self._create_head_run(proposal, body, valid))
        # A held component keeps its reason until it is approved or published again.
        errors = {
            name: error
            for name, error in errors.items()
            if error is not None and (name == component or name not in head.held_components)
        }
        if component in errors:
            return HeadChange(head, errors, None)
        entering = await find_needed_components(component, valid, proposal.find_errors)
        change = await self._review_components(proposal, body, entering)
        followers = sorted(set(valid) - entering - head.held_components) if change.run else []
        return change._replace(errors={**errors, **change.errors}, followers=followers)

    async def _build_proposal(self, request: PublicationRequest, head: Head) -> Proposal:
        head_files = (await self._manifests.read_head(head.manifest, request.files)).list_files()
        candidates = {request.component: request.files.list_files()}
        for name in head.pending_manifests.keys() - {request.component}:
            # A damaged component stays pending until it is published again.
            with contextlib.suppress(DamagedDataError):
                pending_files = await self._manifests.read_files(head.pending_manifests[name])
                candidates[name] = pending_files.list_files()
        return Proposal(
            request, head, head_files, candidates, self._manifests, self._validate_model
        )

    async def _review_components(
        self, proposal: Proposal, body: Publication, names: Collection[str]
    ) -> HeadChange:
        """Check the head with the components `names`, and let them enter if the policy allows."""
        request, head = proposal.request, proposal.head
        # The options of a publisher could leave out what the policy covers.
        deadline_seconds = max(body.deadline_seconds, DEFAULT_DEADLINE_SECONDS)
        body = replace(body, options=RunOptions(), deadline_seconds=deadline_seconds)
        if (run := await self._create_head_run(proposal, body, names)) is None:
            message = f"{request.project} has a policy, so its last component cannot be removed"
            raise InvalidRequestError(message)
        # A retry of the request finds the same run. No submission has this `request_digest`, so
        # the publisher cannot put a run without the policy under the key.
        key = compute_digest((request[1:3], head.manifest, run.files.manifest, run.details))
        review = run._replace(
            id=self._database.generate_run_id(),
            idempotency_key=key.hex(),
            request_digest=key,
            base_id=self._database.generate_run_id(),
            details=replace(run.details, is_publication=False),
        )
        review_id = (await self._coordinator.submit_run(review)).status.id
        judgement = await self._gate.judge_run(review_id)
        if judgement.outcome == "proven":
            return HeadChange(head, dict.fromkeys(names), run)
        lines = (judgement.summary, *describe_open_regressions(judgement))
        return HeadChange(head, {request.component: "\n".join(lines)}, None, review_id)

    async def _create_head_run(
        self, proposal: Proposal, body: Publication, entering: Collection[str]
    ) -> NewRun | None:
        request, head = proposal.request, proposal.head
        if not entering or not (model := proposal.build_model(entering)).manifest:
            return None
        model = await self._remove_copies(proposal, entering, model)
        manifests = {**head.pending_manifests, request.component: request.files.manifest}
        pending = {name: manifest for name, manifest in manifests.items() if name not in entering}
        scope = (
            PolicyScope(head.policy, proposal.list_content_ids(entering)) if head.policy else None
        )
        run = self._submissions.create_run(Sender(request.submitter, ""), body, model)
        return run._replace(
            idempotency_key=run.id,
            project=request.project,
            component=request.component,
            details=RunDetails(
                body.labels,
                None,
                True,
                sorted(pending),
                pending_manifests=pending,
                policy_scope=scope,
            ),
            base_manifest=head.manifest,
            predecessor_id=head.run_id,
        )

    async def _validate_model(
        self, files: VerifiedFiles, restricted_components: Collection[str], head: Head
    ) -> list[Diagnostic]:
        if not files.manifest:
            return []
        frames = {blob.digest: blob.frame for blob in files.new_blobs}
        prefixes = sorted(map(get_component_prefix, restricted_components))
        owners = head.policy.owners if head.policy else Owners()
        request = ValidateModel(files.manifest, frames, prefixes, head.manifest, owners)
        diagnostics = await self._call_planner(files, lambda p: p.validate_model(request))
        if diagnostics is None:
            raise DamagedDataError("a stored file of the project is damaged; publish it again")
        return diagnostics

    async def _remove_copies(
        self, proposal: Proposal, entering: Collection[str], model: VerifiedFiles
    ) -> VerifiedFiles:
        """A token with the scope of the project can change every copy, so its own ones stay."""
        head, components = proposal.head, sorted(proposal.select_restricted(entering))
        owners = head.policy.owners if head.policy else Owners()
        if not (components or owners.topics or owners.externals):
            return model
        frames = {blob.digest: blob.frame for blob in model.new_blobs}
        sections = {"topics": owners.topics, "externals": owners.externals}
        request = RemoveCopies(model.manifest, frames, head.manifest, components, sections)
        if not (changed := await self._call_planner(model, lambda p: p.remove_copies(request))):
            return model
        files = {n: StoredFile(hashlib.sha256(c).digest(), len(c)) for n, c in changed.items()}
        blobs = compress_blobs((files[name].digest, content) for name, content in changed.items())
        source = proposal.request.files
        source = source._replace(new_blobs=[*source.new_blobs, *blobs])
        return self._manifests.build_files(model.list_files() | files, source)

    async def _call_planner(
        self, files: VerifiedFiles, send_call: Callable[[Planner], Awaitable[_Reply]]
    ) -> _Reply:
        call = PlannerCall(files.manifest, compute_size(files))
        for is_isolated in (False, True):
            with contextlib.suppress(CallError):
                async with self._planners.use_planner(call, is_isolated) as assignment:
                    return await send_call(assignment.planner)
        message = "the checker crashes while it loads the model, so nothing was published"
        raise RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, "run_failed", message)


def _has_component(head: Head, head_files: Mapping[str, StoredFile], component: str) -> bool:
    prefix = get_component_prefix(component)
    return component in head.pending_manifests or any(n.startswith(prefix) for n in head_files)


def _format_errors(errors: Sequence[Diagnostic] | None) -> str | None:
    return str(InvalidModelError(errors[:_MAX_STORED_DIAGNOSTIC_COUNT])) if errors else None
