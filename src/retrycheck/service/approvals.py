"""Records the approval of a run, and lets the publication that waits for it enter the head."""

from http import HTTPStatus

from retrycheck.client.protocol import ApprovalStatus
from retrycheck.service.errors import ForbiddenError, RequestError
from retrycheck.service.gate import Gate, describe_open_regressions
from retrycheck.service.publications import PublicationService
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.policies import save_approval
from retrycheck.service.storage.projects import get_heads
from retrycheck.service.storage.runs import StoredRun
from retrycheck.service.storage.transactions import Mode


async def approve_run(
    database: Database, gate: Gate, publications: PublicationService, run: StoredRun, approver: str
) -> ApprovalStatus:
    status, scope = run.status, run.policy_scope
    project, component = status.project or "", status.component or ""
    head = (await database.look_up(Mode.READ, get_heads, [project])).get(project)
    if scope is None or head is None or head.policy is None:
        raise _create_refusal(f"{status.id} is not a run of a project with a policy")
    if approver == status.submitter:
        raise ForbiddenError(f"{approver!r} submitted {status.id}, so another must approve it")
    judgement = await gate.judge_run(status.id)
    if not judgement.regressions:
        raise _create_refusal(f"{status.id} has nothing to approve. {judgement.summary}")
    if any(regression.tiers is None for regression in judgement.regressions):
        lines = "\n".join(describe_open_regressions(judgement))
        raise _create_refusal(f"{status.id} breaks the policy of {project}:\n{lines}")
    approvers = {
        regression.id: set[str]().union(*map(head.policy.get_approvers, regression.tiers or ()))
        for regression in judgement.regressions
    }
    change_ids = [change_id for change_id, names in approvers.items() if approver in names]
    if not change_ids:
        names = ", ".join(sorted(set[str]().union(*approvers.values()))) or "nobody"
        raise ForbiddenError(f"the policy lets {names} approve {status.id}, and not {approver!r}")
    arguments = (project, scope.content_ids, approver, status.id, change_ids)
    await database.run(Mode.WRITE, save_approval, *arguments)
    publication = await publications.release_component(project, component, scope.content_ids)
    remaining = describe_open_regressions(await gate.judge_run(status.id))
    return ApprovalStatus(status.id, approver, len(change_ids), remaining, publication)


def _create_refusal(message: str) -> RequestError:
    return RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, "not_approvable", message)
