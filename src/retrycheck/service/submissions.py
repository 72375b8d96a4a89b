"""Turns a submission into a run: verifies its files, and lays them over a head or a base."""

import functools
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from cachetools import TLRUCache

from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS
from retrycheck.client.names import get_component_prefix
from retrycheck.client.protocol import RunRequest, RunStatus, Submission
from retrycheck.schema.values import compute_digest
from retrycheck.service.coordinator import Coordinator
from retrycheck.service.errors import (
    InvalidRequestError,
    LostRunError,
    NotFoundError,
    RequestError,
    UnavailableError,
)
from retrycheck.service.long_runs import SERVICE_SUBMITTER
from retrycheck.service.storage.admission import NewRun
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.manifests import StoredFile, VerifiedFiles
from retrycheck.service.storage.policies import compute_content_id
from retrycheck.service.storage.runs import (
    Ownership,
    PolicyScope,
    RunDetails,
    StoredRun,
    compute_content_digest,
    convert_options,
    get_manifests,
    get_models,
    get_overdue_checks,
)
from retrycheck.service.storage.transactions import Mode

# After the queue has refused a submitter, the server repeats that refusal from memory, for a part
# of the retry hint. Few submissions are then verified only to be refused.
_REFUSAL_HINT_FRACTION = 0.5
_MAX_REFUSAL_SECONDS = 3.0
_REFUSED_SUBMITTER_COUNT = 10_000


class Sender(NamedTuple):
    submitter: str
    idempotency_key: str


class SentFiles(NamedTuple):
    """`contents` are the blobs of a request, by verified digest."""

    page_digests: Sequence[bytes]
    contents: Mapping[bytes, bytes]


class SubmissionService:
    def __init__(self, coordinator: Coordinator, database: Database) -> None:
        self._coordinator = coordinator
        self._database = database
        self._manifests = coordinator.manifests
        self._refusals: TLRUCache[str, RequestError] = TLRUCache(
            _REFUSED_SUBMITTER_COUNT, _get_refusal_end_time
        )

    def check_availability(self, submitter: str) -> None:
        """Refuse a request before its body is read, if it would be refused afterwards."""
        if self._coordinator.is_draining:
            raise UnavailableError("this server is shutting down")
        if not self._coordinator.is_store_available:
            raise UnavailableError("the store is unavailable")
        if refusal := self._refusals.get(submitter):
            reply = refusal.reply
            raise RequestError(refusal.status, reply.code, reply.message, reply.retry_after_seconds)

    async def submit_run(
        self, sender: Sender, submission: Submission, sent: SentFiles, has_project_scope: bool
    ) -> StoredRun:
        """`has_project_scope` is set if the token may publish every component of the project."""
        return await self._manifests.retry_without_memory(
            lambda: self._try_submission(sender, submission, sent, has_project_scope)
        )

    async def _try_submission(
        self, sender: Sender, submission: Submission, sent: SentFiles, has_project_scope: bool
    ) -> StoredRun:
        files = await self._manifests.verify_files(*sent)
        run = self.create_run(sender, submission, files)
        target = (
            submission.project,
            submission.component,
            submission.base,
            submission.is_partial,
            submission.removed,
        )
        if any(target) or submission.labels:
            run = run._replace(request_digest=compute_request_digest(submission, files, target))
        if submission.project is not None and submission.component is not None:
            run = await self._replace_component(
                run, submission.project, submission.component, has_project_scope
            )
        elif submission.base is not None:
            run = await self._apply_base(run, submission.base, submission)
        if run.files is files:
            run = self._split_canonically(run)
        try:
            saved = await self._coordinator.submit_run(run)
        except RequestError as error:
            if error.reply.retry_after_seconds is not None:
                self._refusals[sender.submitter] = error
            raise
        if saved.status.id != run.id:
            await self._database.confirm_earlier_writes()
        return saved

    def create_run(self, sender: Sender, request: RunRequest, files: VerifiedFiles) -> NewRun:
        return NewRun(
            self._database.generate_run_id(),
            sender.submitter,
            sender.idempotency_key,
            files,
            request.options,
            request.deadline_seconds,
            self._coordinator.identity.checker_version,
            self._coordinator.get_queue_limit(),
            details=RunDetails(request.labels),
            base_id=self._database.generate_run_id(),
        )

    async def find_comparable_base(self, run: RunStatus, stored_base: StoredRun) -> str:
        """Return the base, or its stand-in if it is unfinished and `run` has other results.

        `run` has ended, and has finished the checks of its own base that the comparison needs.
        """
        base, version = stored_base.status, self._coordinator.identity.checker_version
        is_own = (run.base, run.checker_version) == (base.id, version)
        if base.has_ended and (stored_base.is_reusable or not is_own):
            return base.id
        look_up = self._database.look_up
        overdue = await look_up(Mode.READ, get_overdue_checks, [run.id, base.id])
        checks, seconds = overdue.get(run.id, (b"", DEFAULT_DEADLINE_SECONDS))
        # While the base runs, it has none.
        base_checks = overdue.get(base.id, (b"", 0))[0]
        if checks == base_checks or (base.has_ended and not base_checks):
            return base.id
        if (model := (await look_up(Mode.READ, get_models, [base.id])).get(base.id)) is None:
            return base.id
        sender = Sender(SERVICE_SUBMITTER, compute_digest((base.id, run.id)).hex())
        request = RunRequest(options=model.options, deadline_seconds=seconds)
        stand_in = self.create_run(sender, request, VerifiedFiles(model.manifest))
        stand_in = stand_in._replace(predecessor_id=run.id, details=RunDetails(is_stand_in=is_own))
        return (await self._coordinator.submit_run(stand_in)).status.id

    async def read_run_files(self, run_id: str) -> VerifiedFiles:
        await self._coordinator.watcher.find_run(run_id, timeout_seconds=0)
        read_manifests = functools.partial(self._database.look_up, Mode.READ, get_manifests)
        if not (manifests := await self._database.read_or_repair(read_manifests, [run_id])):
            raise LostRunError(run_id)
        return await self._manifests.read_files(manifests[run_id])

    def _split_canonically(self, run: NewRun) -> NewRun:
        """Give equal files equal pages, so that their runs have the same content digest."""
        files = self._manifests.build_files(run.files.list_files(), run.files)
        if files.manifest == run.files.manifest:
            return run
        digest = run.request_digest or compute_content_digest(run.files.manifest, run.options)
        return run._replace(files=files, request_digest=digest)

    async def _replace_component(
        self, run: NewRun, project: str, component: str, has_project_scope: bool
    ) -> NewRun:
        if (scoped_head := await self._coordinator.heads.read_head(project)) is None:
            raise create_unknown_project_error(project)
        head, scopes = scoped_head
        changes = {component: run.files.list_files(get_component_prefix(component))}
        head_files = (await self._manifests.read_head(head.manifest, run.files)).list_files()
        pending = {name: each for name, each in head.pending_manifests.items() if name != component}
        scopes = scopes | {component: has_project_scope or scopes.get(component, False)}
        restricted = sorted(name for name, has_scope in scopes.items() if not has_scope)
        ownership = Ownership(component, restricted) if restricted else None
        policy_scope = None
        if head.policy is not None:
            content_id = compute_content_id(component, changes[component], head_files)
            policy_scope = PolicyScope(head.policy, [content_id])
        return run._replace(
            files=self._manifests.build_files(replace_components(head_files, changes), run.files),
            project=project,
            component=component,
            details=RunDetails(
                run.details.labels,
                pending_components=sorted(pending),
                ownership=ownership,
                pending_manifests=pending,
                policy_scope=policy_scope,
            ),
            base_manifest=head.manifest,
            predecessor_id=head.run_id,
        )

    async def _apply_base(self, run: NewRun, base_id: str, submission: Submission) -> NewRun:
        run = run._replace(details=RunDetails(submission.labels, base_id), predecessor_id=base_id)
        if not submission.is_partial:
            await self._coordinator.watcher.find_run(base_id, timeout_seconds=0)
            return run
        files = (await self.read_run_files(base_id)).list_files()
        for name in sorted(set(submission.removed)):
            if files.pop(name, None) is None:
                raise InvalidRequestError(f"`removed` names {name!r}, which {base_id} lacks")
        if not (files := files | run.files.list_files()):
            raise InvalidRequestError("`removed` leaves the model without a file")
        return run._replace(files=self._manifests.build_files(files, run.files))


def _get_refusal_end_time(_: str, refusal: RequestError, now: float) -> float:
    hint_seconds = refusal.reply.retry_after_seconds or 0
    return now + min(_REFUSAL_HINT_FRACTION * hint_seconds, _MAX_REFUSAL_SECONDS)


def replace_components(
    files: Mapping[str, StoredFile], components: Mapping[str, Mapping[str, StoredFile]]
) -> dict[str, StoredFile]:
    """Return the files of a head, with other files for each of `components`."""
    prefixes = tuple(map(get_component_prefix, components))
    result = {name: file for name, file in files.items() if not name.startswith(prefixes)}
    for component_files in components.values():
        result |= component_files
    return result


def compute_request_digest(request: RunRequest, files: VerifiedFiles, target: object) -> bytes:
    options = convert_options(request.options)
    return compute_digest(
        (files.manifest, options, request.deadline_seconds, request.labels, target)
    )


def create_unknown_project_error(project: str) -> NotFoundError:
    return NotFoundError(f"there is no project {project!r}; `retrycheck publish` creates one")
