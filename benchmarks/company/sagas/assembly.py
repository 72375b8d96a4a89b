"""The random choices of sagas and platform services, and the services that run them."""

import itertools
import random
from dataclasses import dataclass

from benchmarks.company.designs import Service, Topic
from benchmarks.company.sagas.bugs import list_applicable_saga_bugs
from benchmarks.company.sagas.roles import render_role
from benchmarks.company.sagas.specifications import PlatformRole, Saga, SagaRole, Stage, StageKind

SERVICES_PER_SAGA = 17
MIN_SERVICE_COUNT = 3
MAX_SERVICE_COUNT = 8
CHAIN_DEPTH = 5
SAGA_BUG_PROBABILITY = 0.08
STAGE_KIND_WEIGHTS: dict[StageKind, float] = {"provider": 5, "ledger": 3, "platform": 2}
STAGE_NAMES = ["charge", "space", "permit", "cover", "slot", "label", "escort", "deposit"]
SAGA_VERBS = ["dispatch", "renew", "expedite", "transfer", "reroute", "consolidate"]
PLATFORM_CHAINS = ["screening", "accounting"]


@dataclass
class SagaPlan:
    """`assignments` has each role, with the index of the service that runs it."""

    sagas: list[Saga]
    assignments: list[tuple[int, SagaRole | PlatformRole]]

    def list_platform_roles(self) -> list[PlatformRole]:
        return [role for _, role in self.assignments if isinstance(role, PlatformRole)]

    def count_operations(self) -> int:
        return sum(len(render_role("", role).operations) for _, role in self.assignments)

    def assign_roles(self, services: list[Service]) -> None:
        for index, role in self.assignments:
            if isinstance(role, SagaRole):
                services[index].saga_roles.append(role)
            else:
                services[index].platform_roles.append(role)


def design_sagas(service_names: list[str], topics: list[Topic], rng: random.Random) -> SagaPlan:
    """Return sagas whose confirmations go to `topics`, which are drawn by popularity."""
    indexes = range(len(service_names))
    if len(indexes) < MAX_SERVICE_COUNT:
        raise ValueError(f"has_flows needs {MAX_SERVICE_COUNT} services, not {len(indexes)}")
    # A saga has no counter from which it could fill a `sequence` field.
    topics = [topic for topic in topics if "sequence" not in topic.fields.values()]
    notifier = PlatformRole("send_notice", None, is_subscriber=True)
    plan, callees = SagaPlan([], [(rng.choice(indexes), notifier)]), []
    for chain in PLATFORM_CHAINS:
        callee = None
        for depth, index in enumerate(rng.sample(indexes, CHAIN_DEPTH)):
            role = PlatformRole(f"{chain}_tier_{CHAIN_DEPTH - depth}", callee)
            plan.assignments.append((index, role))
            callee = f"{service_names[index]}.{role.name}"
        callees.append(callee)
    for number in range(max(1, len(indexes) // SERVICES_PER_SAGA)):
        (topic,) = rng.choices(topics, [topic.weight for topic in topics])
        members = rng.sample(indexes, rng.randint(MIN_SERVICE_COUNT, MAX_SERVICE_COUNT))
        name = f"{rng.choice(SAGA_VERBS)}_{topic.entity.name}_{number + 1}"
        stages = _design_stages(len(members) - 1, callees, rng)
        saga = Saga(name, topic.entity.key, stages, rng.random() < 0.4, _build_announcement(topic))
        roles = [SagaRole(saga, index) for index in itertools.chain([None], range(len(stages)))]
        role = rng.choice(roles)
        if rng.random() < SAGA_BUG_PROBABILITY:
            role.bug = rng.choice(list_applicable_saga_bugs(role))
        plan.sagas.append(saga)
        plan.assignments += zip(members, roles, strict=True)
    return plan


def _design_stages(
    stage_count: int, callees: list[str | None], rng: random.Random
) -> tuple[Stage, ...]:
    *names, last_name = rng.sample(STAGE_NAMES, stage_count)
    stages = []
    for name in names:
        (kind,) = rng.choices(list(STAGE_KIND_WEIGHTS), list(STAGE_KIND_WEIGHTS.values()))
        callee = rng.choice(callees) if kind == "platform" else None
        stages.append(Stage(name, kind, kind == "provider" and rng.random() < 0.6, callee))
    return (*stages, Stage(last_name, "provider", can_refuse=True))


def _build_announcement(topic: Topic) -> dict[str, object]:
    literals = {"string": "confirmed", "int": 1}
    values = {
        name: kind[0] if isinstance(kind, list) else literals[kind]
        for name, kind in topic.fields.items()
    }
    values |= {"event_id": "fresh()", topic.entity.key: f"input.{topic.entity.key}"}
    return {"publish": topic.name, "outbox": "events", "values": values}
