#!/usr/bin/env python3
"""Generate the model of a travel and insurance group, and 300 pull requests against it."""

import argparse
import copy
import json
import random
from pathlib import Path
from typing import Any

import yaml
from handlers import (
    AMOUNT,
    CHANNELS,
    NOUNS,
    PAYMENT_PROVIDERS,
    PROVIDERS,
    QUERY_PROVIDERS,
    Handler,
    HandlerBuilder,
    Node,
    Service,
    Topic,
    branch_on,
    insert_row,
    list_steps,
    update_row,
)
from sagas import STYLES, SagaBuilder, build_hot_models

DOMAINS = {
    "flights": "booking_id",
    "hotels": "booking_id",
    "rail": "booking_id",
    "cruises": "booking_id",
    "cars": "rental_id",
    "tours": "booking_id",
    "policies": "policy_id",
    "claims": "claim_id",
    "underwriting": "policy_id",
    "assistance": "claim_id",
    "finance": "invoice_id",
    "loyalty": "member_id",
}
ROLES = [
    "api",
    "pricing",
    "inventory",
    "billing",
    "ledger",
    "documents",
    "search",
    "offers",
    "partners",
    "refunds",
    "audit",
    "reporting",
    "fraud",
    "support",
    "messaging",
    "settlement",
    "catalog",
    "scheduler",
    "gateway",
    "renewals",
    "compliance",
    "analytics",
    "vouchers",
    "profiles",
    "checkout",
    "changes",
    "disruption",
    "payouts",
    "tax",
    "reviews",
    "quotes",
    "contracts",
    "commissions",
    "exports",
    "intake",
]
VERBS = [
    "record",
    "apply",
    "issue",
    "adjust",
    "register",
    "settle",
    "review",
    "accrue",
    "confirm",
    "process",
]
FLAGS = ["is_business", "is_international", "is_group", "is_refundable", "has_insurance"]
PATTERN_WEIGHTS = {
    "counter": 20,
    "outbox": 9,
    "payment": 7,
    "notification": 14,
    "delegation": 14,
    "relay": 4,
    "balance_update": 7,
    "allocation": 5,
    "job": 6,
}
EDIT_WEIGHTS = {
    "comment_only": 12,
    "handler_step": 24,
    "wide_handler": 12,
    "saga_step": 7,
    "new_operation": 8,
    "new_subscriber": 8,
    "column": 8,
    "runtime_fact": 7,
    "bug_added": 4,
    "bug_fixed": 4,
    "ordinary_topic": 6,
}
EDIT_COUNT = 300


class ModelDumper(getattr(yaml, "CSafeDumper", yaml.SafeDumper)):  # type: ignore[misc]
    def ignore_aliases(self, data: Any) -> bool:
        return True


def write_document(path: Path, document: Node, comment: str = "") -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    text = yaml.dump(
        document, Dumper=ModelDumper, sort_keys=False, default_flow_style=None, width=100
    )
    path.write_text((f"# {comment}\n" if comment else "") + text)


def write_service(directory: Path, service: Service, comment: str = "") -> None:
    operations = {
        handler.name: {
            **handler.header,
            "steps": handler.faulty_steps if handler.is_faulty else handler.steps,
        }
        for handler in service.handlers
    }
    body = {"owner": f"team-{service.domain}", "tables": service.tables, "operations": operations}
    document: Node = {
        "externals": service.externals,
        "flows": service.flows,
        "services": {service.name: {key: value for key, value in body.items() if value}},
        "runtime": {
            "services": {service.name: {"lock_wait": "bounded"}},
            "operations": {handler.qualified_name: handler.facts for handler in service.handlers},
        },
    }
    pools = {
        handler.facts["pool"]: {"preset": "kafka", "concurrency": 1}
        for handler in service.handlers
        if "pool" in handler.facts
    }
    if pools:
        document["runtime"]["pools"] = pools
    write_document(
        directory / "services" / f"{service.name}.yaml",
        {key: value for key, value in document.items() if value},
        comment,
    )


def write_topic(directory: Path, topic: Topic) -> None:
    document: Node = {"topics": dict.fromkeys([topic.name, *topic.companions], topic.declaration)}
    if topic.facts:
        document["runtime"] = {"topics": {topic.name: topic.facts}}
    write_document(directory / "topics" / f"{topic.name}.yaml", document)


def collect_bugs(services: list[Service]) -> dict[str, str]:
    return {
        f"{handler.qualified_name}/{handler.bug[0]}": handler.bug[1]
        for service in services
        for handler in service.handlers
        if handler.is_faulty and handler.bug
    }


class Company:
    """The base model, built deterministically from `seed` at the size `scale`."""

    def __init__(self, seed: int, scale: float) -> None:
        self.rng, self.scale = random.Random(seed), scale
        self.services: list[Service] = []
        self.event_topics: list[Topic] = []
        self.other_topics: list[Topic] = []
        self.callees: list[Handler] = []
        self.add_services()
        self.add_sagas()
        self.add_event_topics()
        self.add_state_topics()
        self.add_dead_letters()
        self.add_cycles()
        self.add_handlers()
        candidates = [handler for handler in self.list_handlers() if handler.bug]
        for handler in self.rng.sample(candidates, round(0.03 * len(self.list_handlers()))):
            handler.is_faulty = True

    def scale_count(self, count: int, minimum: int = 1) -> int:
        return max(minimum, round(count * self.scale))

    def list_handlers(self) -> list[Handler]:
        return [handler for service in self.services for handler in service.handlers]

    def choose_service(self) -> Service:
        return self.rng.choices(self.services, [service.weight for service in self.services])[0]

    def add_services(self) -> None:
        names = [(domain, role) for role in ROLES for domain in DOMAINS]
        for index in range(self.scale_count(420, 10)):
            generation, offset = divmod(index, len(names))
            domain, role = names[offset]
            self.services.append(
                Service(
                    f"{domain}_{role}{generation or ''}",
                    domain,
                    DOMAINS[domain],
                    min(5.0, self.rng.lognormvariate(0, 0.7)),
                    self.rng.choice(["kafka", "kafka", "plain"]),
                    self.rng.random() < 0.5,
                )
            )

    def add_sagas(self) -> None:
        for index in range(self.scale_count(50, 4)):
            count = self.rng.choice([3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 8])
            owner, *participants = self.rng.sample(self.services, count + 1)
            builder = SagaBuilder(
                self.rng, f"{owner.domain}_sale_{index}", STYLES[index % 4], owner, participants
            )
            self.other_topics += builder.build_saga()

    def draw_fields(self, identity: str, entity: str, flag_count: int) -> Node:
        return {
            identity: "string",
            entity: "string",
            "customer_id": "string",
            "amount": AMOUNT,
            "channel": CHANNELS,
            **dict.fromkeys(self.rng.sample(FLAGS, flag_count), "bool"),
        }

    def add_event_topics(self) -> None:
        reserved_count = len(self.other_topics) + self.scale_count(6) + self.scale_count(4)
        count = max(6, self.scale_count(90) - reserved_count)
        busy_weights = {0: 30.0, count // 4: 22.0, count // 2: 21.0, count - 1: 20.0}
        for rank in range(count):
            domain = self.rng.choice(list(DOMAINS))
            entity = DOMAINS[domain]
            fields = self.draw_fields("event_id", entity, self.rng.randint(1, 3))
            self.event_topics.append(
                Topic(
                    f"{domain}_{self.rng.choice(NOUNS)}_events_{rank}",
                    domain,
                    entity,
                    rank,
                    busy_weights.get(rank, self.rng.uniform(0.6, 4.0)),
                    {"fields": fields, "identity": "event_id"},
                    {
                        "preset": {"broker": "kafka", "key": entity, "idempotent_producer": True},
                        "publish_order": "none",
                    },
                )
            )

    def start_handler(
        self, service: Service, topic: Topic | None = None, flag_count: int = 1, suffix: str = ""
    ) -> HandlerBuilder:
        name = f"{self.rng.choice(VERBS)}_{self.rng.choice(NOUNS)}{suffix}"
        if any(handler.name == name for handler in service.handlers):
            name += f"_v{len(service.handlers)}"
        facts: Node = {"routing": "round_robin"}
        if topic:
            facts["delivery"] = "at_least_once"
            if service.broker == "kafka":
                facts = {
                    "preset": {
                        "broker": "kafka",
                        "key": topic.entity,
                        "acknowledge": "after_handler",
                        "on_failure": "retry",
                    },
                    "pool": f"{service.name}_consumers",
                }
            handler = Handler(
                service.name,
                name,
                {"subscribe": topic.name},
                topic.declaration["fields"],
                "event_id",
                topic.entity,
                facts,
                input_rank=topic.rank,
            )
        else:
            fields = self.draw_fields("request_id", service.entity, flag_count)
            header = {"request": {"fields": fields, "identity": "request_id"}}
            handler = Handler(
                service.name, name, header, fields, "request_id", service.entity, facts
            )
        service.handlers.append(handler)
        return HandlerBuilder(self.rng, service, handler, self.event_topics, self.callees)

    def add_state_topics(self) -> None:
        for index in range(self.scale_count(6)):
            builder = self.start_handler(self.choose_service())
            entity, key = builder.handler.entity, builder.entity_id
            topic = Topic(
                f"{builder.service.domain}_snapshots_{index}",
                builder.service.domain,
                entity,
                -1,
                0,
                {
                    "identity": "event_id",
                    "fields": {
                        "event_id": "string",
                        entity: "string",
                        "version": "sequence",
                        "amount": "int",
                    },
                },
            )
            self.other_topics.append(topic)
            table = builder.add_table(
                "state", entity, {"version": "int", "amount": "int"}, initial="present"
            )
            builder.handler.steps = [
                builder.build_once(
                    [
                        update_row(
                            table, key, {"version": "row.version + 1", "amount": "input.amount"}
                        ),
                        {"read": table, "key": key, "as": "saved"},
                        {
                            "publish": topic.name,
                            "outbox": "events",
                            "values": {
                                "event_id": builder.input_id,
                                entity: key,
                                "version": "saved.version",
                                "amount": "input.amount",
                            },
                        },
                    ]
                )
            ]
            for _ in range(self.rng.randint(4, 22 if self.scale > 0.5 else 5)):
                self.start_handler(self.choose_service(), topic).build_projection()

    def add_dead_letters(self) -> None:
        ordinary = [topic for topic in self.event_topics if topic.weight < 10]
        for topic in self.rng.sample(ordinary, self.scale_count(4)):
            builder = self.start_handler(self.choose_service(), topic)
            handler, name = builder.handler, f"{topic.name}_dead_letters"
            topic.companions[name] = True
            handler.header = {"subscribe": {"topic": topic.name, "dead_letters": name}}
            handler.facts = {"delivery": "at_least_once", "routing": "round_robin"}
            handler.steps = [builder.build_provider_call(), builder.build_record()]
            handler.category = "dead_letters"
            consumer = copy.deepcopy(handler)
            consumer.name, consumer.header = f"{handler.name}_redrive", {"subscribe": name}
            builder.service.handlers.append(consumer)

    def add_cycles(self) -> None:
        """Add pairs of subscribers that forward each entity once between two topics."""
        for _ in range(self.scale_count(5)):
            first, second = self.rng.sample(self.event_topics, 2)
            for source, target in ((first, second), (second, first)):
                builder = self.start_handler(self.choose_service(), source)
                table = builder.add_table("links", source.entity, {}, initial="absent")
                publish = builder.build_publish(True, target)
                publish[0]["values"]["event_id"] = "fresh()"
                builder.handler.steps = [
                    {
                        "transaction": [
                            insert_row(table, builder.entity_id, None, "is_new"),
                            branch_on("is_new", publish),
                        ]
                    }
                ]

    def build_pattern(self, builder: HandlerBuilder) -> str:
        weights = dict(PATTERN_WEIGHTS)
        if "request" in builder.handler.header:
            weights.update(query=12, outbox=18, delegation=22)
        pattern = self.rng.choices(list(weights), list(weights.values()))[0]
        getattr(builder, f"build_{pattern}")()
        return pattern

    def choose_topic(self) -> Topic:
        return self.rng.choices(self.event_topics, [item.weight for item in self.event_topics])[0]

    def add_handlers(self) -> None:
        for service in self.services[: self.scale_count(8, 2)]:
            for pattern in ("counter", "notification"):
                builder = self.start_handler(service)
                builder.topics = self.event_topics[-1:]
                builder.handler.category = "platform"
                getattr(builder, f"build_{pattern}")()
                self.callees.append(builder.handler)
        while len(self.list_handlers()) < self.scale_count(2600, 100):
            empty = [service for service in self.services if not service.handlers]
            service = empty[0] if empty else self.choose_service()
            topic = self.choose_topic() if self.rng.random() < 0.58 else None
            is_wide = self.rng.random() < 0.145
            builder = self.start_handler(service, topic, 4 if is_wide else 1)
            if is_wide:
                builder.build_wide()
            elif (
                self.build_pattern(builder) not in ("query", "payment", "allocation")
                and not topic
                and not builder.handler.has_derived_event
                and self.rng.random() < 0.7
            ):
                self.callees.append(builder.handler)

    def write_base(self, directory: Path) -> None:
        for service in self.services:
            write_service(directory, service)
        for topic in self.event_topics + self.other_topics:
            write_topic(directory, topic)
        externals: Node = {
            name: {"idempotency": "by_key", "once_per": "step"} for name in PROVIDERS
        }
        for name in PAYMENT_PROVIDERS:
            externals[name] = {
                "idempotency": "by_key",
                "once_per": "reference",
                "outcomes": ["ok", "declined"],
                "failed_outcomes": "declined",
            }
        for name in QUERY_PROVIDERS:
            externals[name] = {"idempotency": "read_only", "transient_outcomes": "review"}
        externals["metrics"] = {"idempotency": "none"}
        write_document(directory / "providers.yaml", {"externals": externals})

    def edit_steps(self, service: Service, handler: Handler, index: int) -> None:
        """Add one step that neither introduces nor repairs a bug."""
        steps = handler.faulty_steps if handler.is_faulty else handler.steps
        guarded = [
            branch
            for step in list_steps(steps)
            for branch in step.get("transaction", [])
            if branch.get("if") == "is_new" and not handler.is_faulty
        ]
        table, key = f"{self.rng.choice(NOUNS)}_log_{index}", f"input.{handler.identity}"
        draw = self.rng.random()
        if guarded and draw < 0.7:
            service.tables[table] = {
                "key": "entity_id",
                "columns": {"total": "int"},
                "initial": "present",
            }
            step = update_row(table, f"input.{handler.entity}", {"total": "row.total + 1"})
            guarded[0]["then"].append(
                branch_on(f"input.amount > {100 + index}", [step]) if draw < 0.35 else step
            )
        elif handler.category == "wide":
            steps.append(
                {"call": self.rng.choice(PROVIDERS), "key": f"derive(notice_{index}, {key})"}
            )
        else:
            service.tables[table] = {"key": "entry_id", "initial": "absent", "bookkeeping": True}
            steps.insert(self.rng.randrange(len(steps)), insert_row(table, key))

    def edit_service(self, service: Service, kind: str, index: int) -> bool:
        """Apply an edit of `kind` to `service`. Return false if it has no applicable target."""
        if kind in ("new_operation", "new_subscriber"):
            topic = self.choose_topic() if kind == "new_subscriber" else None
            self.build_pattern(self.start_handler(service, topic, suffix=f"_{index}"))
            return True
        if kind == "column":
            if service.tables:
                name = self.rng.choice(list(service.tables))
                table = service.tables[name]
                table["columns"] = {
                    **table.get("columns", {}),
                    f"note_{index}": {"optional": "string"},
                }
            return bool(service.tables)
        candidates = [
            handler
            for handler in service.handlers
            if {
                "handler_step": handler.category in ("ordinary", "platform"),
                "wide_handler": handler.category == "wide",
                "saga_step": handler.category == "saga",
                "bug_added": handler.bug and not handler.is_faulty,
                "bug_fixed": handler.is_faulty,
            }.get(kind, True)
        ]
        if not candidates:
            return False
        handler = self.rng.choice(candidates)
        if kind in ("bug_added", "bug_fixed"):
            handler.is_faulty = not handler.is_faulty
            handler.header["description"] = f"Revised in change {index}."
        elif kind == "runtime_fact":
            handler.facts["retry_window"] = f"{index + 24}h"
        elif kind != "comment_only":
            self.edit_steps(service, handler, index)
        return True

    def write_edit(self, output_directory: Path, index: int) -> Node:
        name = f"edits/{index:04d}"
        kind = self.rng.choices(list(EDIT_WEIGHTS), list(EDIT_WEIGHTS.values()))[0]
        kind = "busiest_topic" if index >= EDIT_COUNT - 4 else kind
        if kind.endswith("_topic"):
            topic = self.rng.choice([item for item in self.event_topics if item.weight < 10])
            if kind == "busiest_topic":
                topic = max(
                    self.event_topics,
                    key=lambda item: sum(
                        handler.header.get("subscribe") == item.name
                        for handler in self.list_handlers()
                    ),
                )
            topic = copy.deepcopy(topic)
            topic.declaration["fields"][f"{self.rng.choice(NOUNS)}_code_{index}"] = {
                "optional": self.rng.choice(["string", "int"])
            }
            write_topic(output_directory / name, topic)
            return {
                "directory": name,
                "kind": kind,
                "services": [],
                "seeded_bugs": collect_bugs(self.services),
            }
        for _ in range(10_000):
            service = copy.deepcopy(self.choose_service())
            if self.edit_service(service, kind, index):
                break
        else:
            raise ValueError(f"no service accepts an edit of kind={kind} at scale={self.scale}")
        comment = f"The runbook of {service.name} moved to page {index}."
        write_service(output_directory / name, service, comment if kind == "comment_only" else "")
        edited = [service if item.name == service.name else item for item in self.services]
        return {
            "directory": name,
            "kind": kind,
            "services": [service.name],
            "seeded_bugs": collect_bugs(edited),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    if directory.exists() and any(directory.iterdir()):
        parser.error(f"output_directory={directory} is not empty")
    company = Company(arguments.seed, arguments.scale)
    company.write_base(directory / "base")
    workload = {
        "seeded_bugs": collect_bugs(company.services),
        "edits": [company.write_edit(directory, index) for index in range(EDIT_COUNT)],
    }
    (directory / "workload.json").write_text(json.dumps(workload, indent=1) + "\n")
    for name, model in build_hot_models().items():
        write_document(directory / "hot" / f"{name}.yaml", model)


if __name__ == "__main__":
    main()
