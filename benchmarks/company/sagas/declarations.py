"""Renders the topics, externals and flows that the services of a saga share."""

from typing import Any

from benchmarks.company.sagas.specifications import NOTIFICATION_TOPIC, PlatformRole, Saga

PLATFORM_INPUT = {
    "fields": {"purpose": "string", "subject_id": "string"},
    "identity": ["purpose", "subject_id"],
}


def render_saga_declarations(saga: Saga) -> dict[str, Any]:
    command = {"fields": {saga.key: "string"}, "identity": saga.key}
    topics: dict[str, Any] = {f"{saga.name}_timers": command} if saga.has_timer else {}
    externals: dict[str, Any] = {}
    for index, stage in enumerate(saga.stages):
        prefix = saga.get_prefix(index)
        result_fields = {"result": ["done", "refused"]} if stage.can_refuse else {}
        topics[f"{prefix}_commands"] = command
        topics[f"{prefix}_results"] = command | {"fields": {saga.key: "string", **result_fields}}
        if saga.is_reversible(index):
            topics[f"{prefix}_reversals"] = command
        if stage.kind == "provider":
            provider = {"idempotency": "by_key", "once_per": saga.key}
            outcomes = {"outcomes": ["ok", "declined"], "failed_outcomes": ["declined"]}
            externals[f"{prefix}_provider"] = provider | (outcomes if stage.can_refuse else {})
            if saga.is_reversible(index):
                externals[f"{prefix}_refunds"] = provider
    return _render_document(topics, externals) | {
        "flows": {saga.name: _render_flow(saga, externals)}
    }


def _render_flow(saga: Saga, externals: dict[str, Any]) -> dict[str, Any]:
    counters = ["started", "confirmed", "cancelled"]
    invariants, final_states = [], ["row.confirmed + row.cancelled == row.started"]
    for index, stage in enumerate(saga.stages):
        done, undone = f"{stage.name}_done", f"{stage.name}_undone"
        counters.append(done)
        invariants.append(f"row.{done} <= 1")
        if saga.is_reversible(index):
            counters.append(undone)
            invariants.append(f"row.{undone} <= row.{done}")
            final_states.append(f"row.{done} - row.{undone} == row.confirmed")
        else:
            final_states.append(f"row.{done} == row.confirmed")
    return {
        "key": saga.key,
        "counters": counters,
        "invariant": invariants,
        "final_state": final_states,
        **({"covers": list(externals)} if externals else {}),
    }


def render_platform_declarations(roles: list[PlatformRole]) -> dict[str, Any]:
    provider = {"idempotency": "by_key", "once_per": PLATFORM_INPUT["identity"]}
    externals = {f"{role.name}_provider": provider for role in roles if not role.callee}
    return _render_document({NOTIFICATION_TOPIC: PLATFORM_INPUT}, externals)


def _render_document(topics: dict[str, Any], externals: dict[str, Any]) -> dict[str, Any]:
    runtime = {"topics": {name: {"ordering": "none"} for name in topics}}
    if not externals:
        return {"topics": topics, "runtime": runtime}
    runtime["externals"] = {name: {"late_calls": "possible"} for name in externals}
    return {"topics": topics, "externals": externals, "runtime": runtime}
