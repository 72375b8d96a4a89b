"""The bugs between the services of a saga. Each violates the saga's flow."""

from collections.abc import Callable

from benchmarks.company.designs import Service
from benchmarks.company.sagas.specifications import Saga, SagaRole, Stage

COORDINATOR_BUGS: dict[str, Callable[[Saga], bool]] = {
    "reversal_is_missing": lambda saga: True,
    "late_result_is_ignored": lambda saga: saga.has_timer,
}
STAGE_BUGS: dict[str, Callable[[Stage], bool]] = {
    "provider_key_is_generated": lambda stage: stage.kind == "provider",
    "decline_is_reported_as_done": lambda stage: stage.can_refuse,
    "reply_has_no_outbox": lambda stage: stage.kind != "provider",
}


def list_applicable_saga_bugs(role: SagaRole) -> list[str]:
    if role.stage_index is None:
        return [name for name, applies in COORDINATOR_BUGS.items() if applies(role.saga)]
    stage = role.saga.stages[role.stage_index]
    return [name for name, applies in STAGE_BUGS.items() if applies(stage)]


def get_saga_bugs(service: Service) -> dict[str, str]:
    """Return the name of the bug for each flow that `service` violates."""
    return {f"{role.saga.name}/invariants": role.bug for role in service.saga_roles if role.bug}
