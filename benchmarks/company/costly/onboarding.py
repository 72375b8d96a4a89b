"""Varied copies of two sagas: one of pollers, and one request that compensates.

Copies differ in names, input fields, participants and bookkeeping steps. The designs are correct
by construction (model-labelled).
"""

import math
import random
from collections.abc import Iterable
from typing import Any

Document = dict[str, Any]

STAGED_COUNT, COMPENSATING_COUNT = 22, 28
SUBJECTS = [
    "hire",
    "intern",
    "contractor",
    "student",
    "resident",
    "volunteer",
    "visitor",
    "fellow",
    "trainee",
    "tutor",
]
ASSETS = [
    "laptop",
    "badge",
    "desk",
    "mailbox",
    "phone",
    "locker",
    "parking",
    "licence",
    "mentor",
    "vpn",
    "uniform",
    "course",
]
EXTRA_FIELDS = {"department": "string", "grade": "int", "site": "string", "sponsor": "string"}
PARTICIPANT_COUNTS = (3, 7, 4, 7, 5, 7, 6)
ROUND_ROBIN = {"routing": "round_robin"}


class Saga:
    """The services and runtime facts of one copy. `prefix` makes its service names unique."""

    def __init__(self, prefix: str, participant_count: int, rng: random.Random):
        self.prefix, self.rng = prefix, rng
        self.subject = rng.choice(SUBJECTS)
        self.assets = rng.sample(ASSETS, participant_count)
        extra_names = rng.sample(sorted(EXTRA_FIELDS), rng.randint(0, 3))
        self.extra_fields = {name: EXTRA_FIELDS[name] for name in extra_names}
        self.id_field = f"{self.subject}_id"
        self.key = f"input.{self.id_field}"
        self.services: Document = {}
        self.facts: Document = {}

    def build_request(self) -> Document:
        return {"fields": {self.id_field: "string", **self.extra_fields}, "identity": self.id_field}

    def forward_fields(self, names: Iterable[str]) -> Document:
        return {name: f"input.{name}" for name in names}

    def add_table(self, service: str, name: str, columns: Document, **options: Any) -> None:
        tables = self.services.setdefault(service, {}).setdefault("tables", {})
        tables[name] = {"key": self.id_field, "columns": columns, "initial": "absent", **options}

    def add_operation(self, service: str, name: str, operation: Document, **facts: Any) -> None:
        if self.rng.random() < 0.25:
            values = {"counter": f"{self.prefix}_{name}"}
            step = {"call": "statsd", "values": values, "bookkeeping": True, "on_timeout": []}
            operation["steps"].insert(0, step)
        self.services[service].setdefault("operations", {})[name] = operation
        self.facts[f"{service}.{name}"] = {**ROUND_ROBIN, **facts}

    def add_participant(self, asset: str) -> None:
        """Add `assign` and `revoke`. A `revoke` that comes first makes a later `assign` fail."""
        service = f"{self.prefix}_{asset}"
        self.add_table(service, "assignments", {"state": ["assigned", "revoked", "blocked"]})
        row = {"insert": "assignments", "key": self.key, "on_conflict": "ignore"}
        assign_steps = [
            {**row, "values": {"state": "assigned"}},
            {"read": "assignments", "key": self.key, "as": "assignment"},
            {"if": "assignment.state == blocked", "then": [{"return": "denied", "rejected": True}]},
        ]
        assign = {"request": self.build_request(), "requires": {"result_replay": True}}
        self.add_operation(service, "assign", {**assign, "steps": assign_steps})
        update = {"update": "assignments", "key": self.key, "where": "row.state == assigned"}
        statements = [
            {**row, "values": {"state": "blocked"}},
            {**update, "set": {"state": "revoked"}},
        ]
        revoke = {"request": self.build_request(), "steps": [{"transaction": statements}]}
        self.add_operation(service, "revoke", revoke, early_inputs="possible")

    def build_call(self, asset: str, operation: str, **options: Any) -> Document:
        values = self.forward_fields([self.id_field, *self.extra_fields])
        return {"call": f"{self.prefix}_{asset}.{operation}", "values": values, **options}

    def build_document(self) -> Document:
        return {"services": self.services, "runtime": {"operations": self.facts}}


def build_staged_saga(saga: Saga, calls_per_phase: int) -> Document:
    """A row has one phase for each `calls_per_phase` participants, and each phase has a poller."""
    service, assets = f"{saga.prefix}_onboarding", saga.assets
    groups = [assets[i : i + calls_per_phase] for i in range(0, len(assets), calls_per_phase)]
    phases = [f"needs_{group[0]}" for group in groups]
    columns = {
        "phase": [*phases, "equipped", "active", "reverting", "reverted"],
        **saga.extra_fields,
    }
    saga.add_table(service, "cases", columns, final_state="row.phase in (active, reverted)")

    def build_transition(condition: str, phase: str) -> Document:
        return {"update": "cases", "key": saga.key, "where": condition, "set": {"phase": phase}}

    def add_poller(
        name: str, phase: str, steps: list[Document], next_phase: str, **options: Any
    ) -> None:
        condition = f"row.phase == {phase}"
        poll = {"table": "cases", "where": condition, **options}
        steps = [*steps, build_transition(condition, next_phase)]
        saga.add_operation(service, name, {"poll": poll, "steps": steps})

    values = {"phase": phases[0], **saga.forward_fields(saga.extra_fields)}
    insert = {"insert": "cases", "key": saga.key, "values": values, "on_conflict": "ignore"}
    saga.add_operation(service, "open_case", {"request": saga.build_request(), "steps": [insert]})
    for group, phase, next_phase in zip(groups, phases, [*phases[1:], "equipped"], strict=True):
        steps = []
        for asset in group:
            saga.add_participant(asset)
            abort = [build_transition(f"row.phase == {phase}", "reverting"), {"return": "ok"}]
            steps.append(saga.build_call(asset, "assign", **{"as": asset}))
            steps.append({"if": f"{asset}.outcome == denied", "then": abort})
        abandoned = "row.phase in (reverting, reverted)"
        add_poller(f"provide_{group[0]}", phase, steps, next_phase, abandoned=abandoned)
    add_poller("activate_case", "equipped", [], "active")
    add_poller(
        "revert_case", "reverting", [saga.build_call(a, "revoke") for a in assets], "reverted"
    )
    is_pending = " or ".join(f"row.phase == {phase}" for phase in phases)
    poll = {"table": "cases", "where": f"({is_pending}) and expired()"}
    steps = [build_transition(is_pending, "reverting")]
    saga.add_operation(service, "cancel_stale_case", {"poll": poll, "steps": steps})
    return saga.build_document()


def build_compensating_saga(saga: Saga) -> Document:
    """One request assigns all assets, stores the result, and revokes all unless each succeeded."""
    service = f"{saga.prefix}_onboarding"
    saga.add_table(service, "results", {"is_complete": "bool"}, bookkeeping=True)
    steps: list[Document] = []
    for asset in reversed(saga.assets):
        saga.add_participant(asset)
        call = saga.build_call(asset, "assign", **{"as": asset}, on_timeout=[], reconciles=True)
        steps = [call, {"if": f"{asset}.outcome == ok", "then": steps}] if steps else [call]
    values = {"is_complete": f"{saga.assets[-1]}.outcome == ok"}
    steps += [
        {"insert": "results", "key": saga.key, "values": values, "on_conflict": "ignore"},
        {"read": "results", "key": saga.key, "as": "result"},
        {"if": "result.is_complete", "then": [{"return": "equipped"}]},
        *(saga.build_call(asset, "revoke", compensates=asset) for asset in saga.assets),
        {"return": "denied", "rejected": True},
    ]
    saga.add_operation(service, "equip", {"request": saga.build_request(), "steps": steps})
    return saga.build_document()


def build_saga_documents(seed: int, scale: float) -> dict[str, Document]:
    documents: dict[str, Document] = {
        "statsd": {"externals": {"statsd": {"idempotency": "none", "once_per": "step"}}}
    }
    staged_count = math.ceil(STAGED_COUNT * scale)
    for index in range(staged_count + math.ceil(COMPENSATING_COUNT * scale)):
        rng = random.Random(f"{seed}/{index}")
        saga = Saga(f"unit{index}", PARTICIPANT_COUNTS[index % len(PARTICIPANT_COUNTS)], rng)
        if index < staged_count:
            documents[saga.prefix] = build_staged_saga(saga, calls_per_phase=rng.choice([2, 3]))
        else:
            documents[saga.prefix] = build_compensating_saga(saga)
    return documents
