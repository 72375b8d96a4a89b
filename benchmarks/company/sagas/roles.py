"""Renders the operations of coordinators, stages and platform services."""

from typing import Any

from benchmarks.company.designs import RenderedAggregate, Step
from benchmarks.company.sagas.declarations import PLATFORM_INPUT
from benchmarks.company.sagas.specifications import (
    NOTIFICATION_TOPIC,
    PlatformRole,
    Saga,
    SagaRole,
)

Declarations = dict[str, dict[str, Any]]


def render_role(service_name: str, role: SagaRole | PlatformRole) -> RenderedAggregate:
    if isinstance(role, PlatformRole):
        tables, operations = _render_platform_service(role)
    elif role.stage_index is None:
        tables, operations = _Coordinator(role).render_declarations()
    else:
        tables, operations = _render_stage(role, role.stage_index)
    name, operation = next(iter(operations.items()))
    for number in role.edit_numbers:
        table = f"{name}_audit_{number}"
        tables[table] = {"key": "entry_id", "initial": "absent", "bookkeeping": True}
        operation["steps"].insert(0, {"insert": table, "key": "fresh()"})
    facts = {
        f"{service_name}.{name}": {"routing": "round_robin"} | _get_delivery_facts(operation)
        for name, operation in operations.items()
    }
    return RenderedAggregate(tables, operations, facts, pools={})


def _get_delivery_facts(operation: dict[str, Any]) -> dict[str, str]:
    if "request" in operation:
        return {"delivery": "best_effort"}
    # Each message follows the commit that its handler depends on.
    return {"delivery": "at_least_once", "early_inputs": "excluded"}


def _build_publish(saga: Saga, topic: str, **values: str) -> Step:
    return {"publish": topic, "values": {saga.key: f"input.{saga.key}", **values}}


def _build_count(saga: Saga, counter: str) -> dict[str, Any]:
    return {"counts": {f"{saga.name}.{counter}": f"input.{saga.key}"}}


def _build_insert(table: str, key: Any, **options: Any) -> Step:
    return {"insert": table, "key": key, **options, "on_conflict": "ignore"}


class _Coordinator:
    def __init__(self, role: SagaRole):
        self.saga, self.bug = role.saga, role.bug
        self.table, self.key = f"{role.saga.name}_cases", f"input.{role.saga.key}"

    def render_declarations(self) -> tuple[Declarations, Declarations]:
        saga = self.saga
        statuses = [f"awaits_{stage.name}" for stage in saga.stages]
        operations = {f"start_{saga.name}": self._render_start(statuses[0])}
        for index in range(len(saga.stages)):
            operations[f"on_{saga.get_prefix(index)}"] = {
                "subscribe": f"{saga.get_prefix(index)}_results",
                "steps": [{"transaction": self._render_result(index)}],
            }
        if saga.has_timer:
            expiry = self._build_transition(statuses[0], "expired", "cancelled")
            operations[f"expire_{saga.name}"] = {
                "subscribe": f"{saga.name}_timers",
                "steps": [expiry],
            }
            statuses.append("expired")
        columns = {"status": [*statuses, "confirmed", "cancelled"]}
        return {self.table: {"key": saga.key, "columns": columns, "initial": "absent"}}, operations

    def _render_start(self, status: str) -> dict[str, Any]:
        saga = self.saga
        topics = [f"{saga.get_prefix(0)}_commands"] + [f"{saga.name}_timers"] * saga.has_timer
        insert = _build_insert(self.table, self.key, values={"status": status})
        insert |= _build_count(saga, "started")
        return {
            "request": {"fields": {saga.key: "string"}, "identity": saga.key},
            "steps": [{"transaction": self._guard(insert, "is_new", self._build_sends(topics))}],
        }

    def _render_result(self, index: int) -> list[Step]:
        saga, stage = self.saga, self.saga.stages[index]
        status = f"awaits_{stage.name}"
        if index + 1 < len(saga.stages):
            update = self._build_transition(status, f"awaits_{saga.stages[index + 1].name}")
            sends = self._build_sends([f"{saga.get_prefix(index + 1)}_commands"])
        else:
            update = self._build_transition(status, "confirmed", "confirmed")
            sends = [saga.announcement]
        success_steps = self._guard(update, "has_advanced", sends)
        if index == 0 and saga.has_timer and self.bug != "late_result_is_ignored":
            update = self._build_transition("expired", "cancelled")
            reversal = self._build_sends([f"{saga.get_prefix(0)}_reversals"])
            success_steps[-1]["else"] = self._guard(update, "is_late", reversal)
        if not stage.can_refuse:
            return success_steps
        refusal_steps = self._render_refusal(index)
        return [{"if": "input.result == done", "then": success_steps, "else": refusal_steps}]

    def _render_refusal(self, index: int) -> list[Step]:
        saga = self.saga
        first_index = int(self.bug == "reversal_is_missing")
        topics = [f"{saga.get_prefix(i)}_reversals" for i in range(first_index, index)]
        values = {"purpose": f"{saga.name}_{index}", "subject_id": self.key}
        notice = {"publish": NOTIFICATION_TOPIC, "outbox": "events", "values": values}
        status = f"awaits_{saga.stages[index].name}"
        update = self._build_transition(status, "cancelled", "cancelled")
        return self._guard(update, "is_cancelled", [*self._build_sends(topics), notice])

    def _build_transition(self, source: str, target: str, counter: str | None = None) -> Step:
        return {
            "update": self.table,
            "key": self.key,
            "where": f"row.status == {source}",
            "set": {"status": target},
            **(_build_count(self.saga, counter) if counter else {}),
        }

    def _build_sends(self, topics: list[str]) -> list[Step]:
        return [_build_publish(self.saga, topic) | {"outbox": "events"} for topic in topics]

    @staticmethod
    def _guard(write: Step, binding: str, steps: list[Step]) -> list[Step]:
        return [write | {"as": binding}, {"if": binding, "then": steps}]


def _render_stage(role: SagaRole, index: int) -> tuple[Declarations, Declarations]:
    saga, stage, prefix = role.saga, role.saga.stages[index], role.saga.get_prefix(index)
    render_work = _render_provider_work if stage.kind == "provider" else _render_stored_work
    tables, steps, reversal_steps = render_work(role, index)
    operations = {f"run_{prefix}": {"subscribe": f"{prefix}_commands", "steps": steps}}
    if saga.is_reversible(index):
        operations[f"undo_{prefix}"] = {"subscribe": f"{prefix}_reversals", "steps": reversal_steps}
    return tables, operations


def _render_provider_work(
    role: SagaRole, index: int
) -> tuple[Declarations, list[Step], list[Step]]:
    saga, stage, prefix = role.saga, role.saga.stages[index], role.saga.get_prefix(index)
    key, topic = f"input.{saga.key}", f"{prefix}_results"
    call = {
        "call": f"{prefix}_provider",
        "key": "fresh()" if role.bug == "provider_key_is_generated" else key,
        **_build_count(saga, f"{stage.name}_done"),
    }
    reply = _build_publish(saga, topic)
    if stage.can_refuse:
        refusal = "done" if role.bug == "decline_is_reported_as_done" else "refused"
        call["as"] = "answer"
        reply = {
            "if": "answer.outcome == ok",
            "then": [_build_publish(saga, topic, result="done")],
            "else": [_build_publish(saga, topic, result=refusal)],
        }
    refund = {"call": f"{prefix}_refunds", "key": key, **_build_count(saga, f"{stage.name}_undone")}
    return {}, [call, reply], [refund]


def _render_stored_work(role: SagaRole, index: int) -> tuple[Declarations, list[Step], list[Step]]:
    saga, stage, prefix = role.saga, role.saga.stages[index], role.saga.get_prefix(index)
    key, table = f"input.{saga.key}", f"{prefix}_entries"
    count = _build_count(saga, f"{stage.name}_done")
    insert = _build_insert(table, key, values={"state": "held"}, **count) | {"as": "is_new"}
    reply = _build_publish(saga, f"{prefix}_results")
    steps: list[Step] = [insert, {"if": "is_new", "then": [reply]}]
    if role.bug != "reply_has_no_outbox":
        reply["outbox"] = "events"
        steps = [{"transaction": steps}]
    if stage.callee:
        steps.insert(0, {"call": stage.callee, "values": {"purpose": prefix, "subject_id": key}})
    release = {
        "update": table,
        "key": key,
        "where": "row.state == held",
        "set": {"state": "released"},
        **_build_count(saga, f"{stage.name}_undone"),
    }
    columns = {"state": ["held", "released"]}
    return {table: {"key": saga.key, "columns": columns, "initial": "absent"}}, steps, [release]


def _render_platform_service(role: PlatformRole) -> tuple[Declarations, Declarations]:
    names = PLATFORM_INPUT["identity"]
    key, table = [f"input.{name}" for name in names], f"{role.name}_records"
    if role.callee:
        call = {"call": role.callee, "values": dict(zip(names, key, strict=True))}
    else:
        call = {"call": f"{role.name}_provider", "key": key}
    source = (
        {"subscribe": NOTIFICATION_TOPIC} if role.is_subscriber else {"request": PLATFORM_INPUT}
    )
    operation = {**source, "steps": [call, _build_insert(table, key)]}
    return {table: {"key": names, "initial": "absent"}}, {role.name: operation}
