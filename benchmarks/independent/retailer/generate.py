#!/usr/bin/env python3
"""Generate the model of a retailer with a marketplace, and one day of its pull requests."""

from __future__ import annotations

import argparse
import copy
import json
import random
from pathlib import Path
from typing import Any

import yaml
from handlers import (
    BUGS,
    CHANNELS,
    LAST_STAGE,
    LAST_TIER,
    OPTION_TYPES,
    Catalog,
    HandlerBuilder,
    Interface,
    Node,
    Operation,
    Service,
    build_if,
    choose_interface,
)
from sagas import STYLES, SagaBuilder, add_cycle

EDIT_COUNT = 300
DOMAINS = {
    "orders": "order_id",
    "payments": "payment_id",
    "shipping": "shipment_id",
    "catalog": "listing_id",
    "inventory": "sku",
    "returns": "return_id",
    "sellers": "offer_id",
    "payouts": "payout_id",
    "loyalty": "reward_id",
    "pricing": "price_id",
    "support": "ticket_id",
    "ads": "campaign_id",
    "reviews": "review_id",
    "stores": "pickup_id",
    "billing": "invoice_id",
    "subscriptions": "subscription_id",
    "warehouse": "parcel_id",
    "risk": "case_id",
    "procurement": "purchase_id",
    "promotions": "promotion_id",
    "identity": "session_id",
}
SELLER_DOMAINS = {"catalog", "inventory", "sellers", "payouts", "pricing", "ads", "procurement"}
ROLES = [
    "api",
    "core",
    "worker",
    "ledger",
    "gateway",
    "planner",
    "router",
    "sync",
    "reports",
    "audit",
    "rules",
    "scheduler",
    "importer",
    "exporter",
    "search",
    "alerts",
    "admin",
    "insights",
    "disputes",
    "archive",
]
EVENTS = ["created", "updated", "completed", "cancelled", "flagged"]
VERBS = [
    "record",
    "apply",
    "register",
    "adjust",
    "confirm",
    "assign",
    "settle",
    "approve",
    "allocate",
    "submit",
    "review",
    "update",
]
PROVIDERS = [
    "psp",
    "erp",
    "carrier",
    "crm",
    "tax_engine",
    "bank",
    "push_gateway",
    "warehouse_system",
    "helpdesk",
    "ad_network",
    "customs",
    "gift_card_processor",
    "insurer",
    "print_shop",
    "lender",
    "data_warehouse",
]
SAGA_NAMES = [
    "checkout",
    "refund",
    "exchange",
    "onboarding",
    "renewal",
    "transfer",
    "preorder",
    "trade_in",
    "rental",
    "installation",
]
REQUEST_PATTERNS = {
    "inbox": 12,
    "outbox": 14,
    "provider": 8,
    "delegate": 10,
    "lease": 4,
    "debit": 7,
    "compare_and_set": 5,
    "lock": 4,
    "status": 8,
    "stored_result": 6,
    "query": 12,
    "lines": 3,
    "job": 5,
    "wide": 22,
}
SUBSCRIBER_PATTERNS = {
    "inbox": 24,
    "record_only": 12,
    "outbox": 5,
    "provider": 12,
    "delegate": 8,
    "forward": 4,
    "lease": 3,
    "compare_and_set": 4,
    "lock": 4,
    "status": 4,
    "notification": 4,
    "job": 5,
    "wide": 15,
}
COMMAND_PATTERNS = {
    "inbox": 30,
    "outbox": 8,
    "provider": 12,
    "delegate": 35,
    "compare_and_set": 5,
    "lock": 4,
    "wide": 6,
}
EDIT_KINDS = {
    "comment_only": 12,
    "handler_step": 22,
    "wide_handler": 14,
    "saga_step": 8,
    "new_operation": 8,
    "new_subscriber": 8,
    "column": 8,
    "runtime_fact": 7,
    "bug_added": 4,
    "bug_fixed": 4,
    "topic_field": 5,
}


class ModelDumper(getattr(yaml, "CSafeDumper", yaml.SafeDumper)):  # type: ignore[misc]
    def ignore_aliases(self, data: Any) -> bool:
        return True


def dump_yaml(document: Node) -> str:
    return yaml.dump(
        document, Dumper=ModelDumper, sort_keys=False, default_flow_style=None, width=120
    )


def choose_key(rng: random.Random, weights: dict[str, int]) -> str:
    return rng.choices(list(weights), list(weights.values()))[0]


def get_party(domain: str) -> str:
    return "seller_id" if domain in SELLER_DOMAINS else "customer_id"


def get_service_path(service: Service) -> str:
    return f"services/{service.domain}/{service.name}.yaml"


def can_seed_bug(service: Service, operation: Operation) -> bool:
    """Exclude lost updates in Kafka consumers, since routing by key can prevent them."""
    is_routed_by_key = service.broker == "kafka" and not operation.is_request
    return operation.pattern in BUGS and not (
        operation.pattern == "compare_and_set" and is_routed_by_key
    )


def list_seeded_bugs(service: Service) -> dict[str, str]:
    return {
        f"{service.name}.{operation.name}/{BUGS[operation.pattern][0]}": BUGS[operation.pattern][1]
        for operation in service.operations
        if operation.has_bug
    }


class Company:
    """The base model, from which each edit is derived."""

    def __init__(self, seed: int, scale: float) -> None:
        self.rng, self.scale = random.Random(seed), scale
        self.catalog = Catalog(providers=PROVIDERS)
        self.services: list[Service] = []
        self.documents: dict[str, Node] = {}
        self.add_services()
        self.add_topics()
        self.add_sagas()
        self.add_operations()
        self.add_shared_declarations()

    def scale_count(self, count: int, minimum: int) -> int:
        return max(minimum, round(count * self.scale))

    def add_services(self) -> None:
        domains = list(DOMAINS)
        for index in range(self.scale_count(420, 14)):
            round_index, domain = index // len(domains), domains[index % len(domains)]
            suffix = f"_{round_index // len(ROLES)}" if round_index >= len(ROLES) else ""
            tier = (
                index
                if index <= LAST_TIER
                else self.rng.choices(range(LAST_TIER + 1), [62, 16, 9, 6, 4, 3])[0]
            )
            broker = choose_key(
                self.rng, {"kafka": 55, "sqs_standard": 20, "rabbitmq": 10, "plain": 15}
            )
            self.services.append(
                Service(
                    f"{domain}_{ROLES[round_index % len(ROLES)]}{suffix}",
                    domain,
                    DOMAINS[domain],
                    get_party(domain),
                    tier,
                    broker,
                    self.rng.lognormvariate(0, 0.7),
                )
            )

    def choose_service(
        self, candidates: list[Service] | None = None, exponent: float = 1.0
    ) -> Service:
        candidates = candidates or self.services
        return self.rng.choices(candidates, [service.activity**exponent for service in candidates])[
            0
        ]

    def draw_fields(self, identity: str, entity: str, party: str, option_count: int) -> Node:
        options = {
            name: OPTION_TYPES[name] for name in self.rng.sample(list(OPTION_TYPES), option_count)
        }
        return {
            identity: "string",
            entity: "string",
            party: "string",
            "amount": "int",
            "channel": CHANNELS,
            **options,
        }

    def add_topics(self) -> None:
        domains = list(DOMAINS)
        busy_topics = [(16.0, 0), (12.5, 1), (11.5, 0), (11.0, LAST_STAGE)]
        for index in range(self.scale_count(64, 8)):
            domain, round_index = domains[index % len(domains)], index // len(domains)
            suffix = f"_{round_index}" if round_index >= len(EVENTS) else ""
            weight, stage = (
                busy_topics[index]
                if index < 4
                else (3.6 / (index - 3) ** 0.5, index % (LAST_STAGE + 1))
            )
            fields = self.draw_fields(
                "event_id", DOMAINS[domain], get_party(domain), self.rng.randint(1, 4)
            )
            if index % 7 == 5:
                fields["version"] = "sequence"
            self.catalog.topics.append(
                Interface(
                    f"{domain}_{EVENTS[round_index % len(EVENTS)]}{suffix}",
                    "event_id",
                    DOMAINS[domain],
                    get_party(domain),
                    fields,
                    weight,
                    stage,
                    has_dead_letters=index % 7 == 6,
                )
            )
        for topic in self.catalog.topics:
            declaration = {"fields": topic.fields, "identity": "event_id"}
            declarations = {topic.name: declaration}
            if topic.has_dead_letters:
                declarations[f"{topic.name}_dead_letters"] = declaration
            preset = {"broker": "kafka", "key": topic.entity, "idempotent_producer": True}
            self.documents[f"topics/{topic.name}.yaml"] = {
                "topics": declarations,
                "runtime": {"topics": {topic.name: {"preset": preset, "publish_order": "none"}}},
            }
        for name, size in [("address_sync", 2), ("stock_sync", 3)][: self.scale_count(2, 1)]:
            self.documents[f"topics/{name}.yaml"] = {
                "topics": add_cycle(name, self.rng.sample(self.services, size))
            }

    def add_sagas(self) -> None:
        for index in range(self.scale_count(50, 4)):
            coordinator = self.choose_service(
                [service for service in self.services if service.tier <= 1]
            )
            size = self.rng.choices(range(3, 9), [34, 26, 17, 11, 7, 5])[0]
            participants = self.rng.sample(
                [service for service in self.services if service is not coordinator], size
            )
            name = f"{SAGA_NAMES[index % len(SAGA_NAMES)]}_{index // len(SAGA_NAMES) + 1}"
            builder = SagaBuilder(self.rng, name, coordinator, participants)
            getattr(builder, f"add_{STYLES[index % len(STYLES)]}")()
            if builder.topics:
                self.documents[f"topics/{name}_events.yaml"] = {"topics": builder.topics}
            document = {
                key: value
                for key, value in (("externals", builder.externals), ("flows", builder.flows))
                if value
            }
            if document:
                self.documents[f"sagas/{name}.yaml"] = document

    def create_name(self, service: Service, stem: str) -> str:
        names = {operation.name for operation in service.operations}
        return next(
            name
            for name in (stem, *(f"{stem}_{index}" for index in range(2, len(names) + 3)))
            if name not in names
        )

    def add_request(self, service: Service, pattern: str, stage: int = -1) -> Operation:
        verb = "get" if pattern == "query" else self.rng.choice(VERBS)
        name = self.create_name(service, f"{verb}_{service.entity.removesuffix('_id')}")
        option_count = self.rng.randint(3, 6) if pattern == "wide" else self.rng.randint(0, 2)
        fields = self.draw_fields("request_id", service.entity, service.party, option_count)
        if pattern == "lines":
            fields["lines"] = {"list_of": {"line_id": "string", "count": "int"}, "key": "line_id"}
        source = Interface(
            f"{service.name}.{name}",
            "request_id",
            service.entity,
            service.party,
            fields,
            min(25.0, self.rng.paretovariate(1.1)),
            stage,
            service.tier,
        )
        service.operations.append(Operation(name, pattern, self.rng.getrandbits(48), source, True))
        return service.operations[-1]

    def add_subscriber(
        self, service: Service, topic: Interface | None = None, pattern: str | None = None
    ) -> Operation:
        topic = topic or choose_interface(self.rng, self.catalog.topics)
        assert topic is not None
        if pattern is None:
            is_projection = "version" in topic.fields and self.rng.random() < 0.85
            pattern = (
                "version_guard" if is_projection else choose_key(self.rng, SUBSCRIBER_PATTERNS)
            )
        if topic.stage == LAST_STAGE and pattern in ("outbox", "forward"):
            pattern = "record_only"
        service.operations.append(
            Operation(
                self.create_name(service, f"on_{topic.name}"),
                pattern,
                self.rng.getrandbits(48),
                topic,
                False,
            )
        )
        return service.operations[-1]

    def add_operations(self) -> None:
        for service in self.services:
            if service.tier > 0:
                command = self.add_request(
                    service, choose_key(self.rng, COMMAND_PATTERNS), LAST_STAGE - 1
                )
                self.catalog.commands.append(command.source)
                if self.rng.random() < 0.3:
                    self.catalog.queries.append(self.add_request(service, "query").source)
            else:
                self.add_request(service, choose_key(self.rng, REQUEST_PATTERNS))
        for topic in self.catalog.topics:
            if topic.has_dead_letters:
                self.add_subscriber(
                    self.choose_service(),
                    topic,
                    "record_only" if self.rng.random() < 0.3 else "delegate",
                ).uses_dead_letters = True
        remaining_count = self.scale_count(2480, 110) - sum(
            len(service.operations) + len(service.definitions) for service in self.services
        )
        for _ in range(remaining_count):
            if self.rng.random() < 0.74:
                self.add_subscriber(self.choose_service())
            else:
                self.add_request(self.choose_service(), choose_key(self.rng, REQUEST_PATTERNS))
        candidates = [
            operation
            for service in self.services
            for operation in service.operations
            if can_seed_bug(service, operation)
        ]
        for operation in self.rng.sample(candidates, min(len(candidates), self.scale_count(78, 3))):
            operation.has_bug = True

    def add_shared_declarations(self) -> None:
        externals: Node = {
            name: {"idempotency": "by_key", "once_per": "step"} for name in PROVIDERS
        }
        externals["card_authorizer"] = {
            "idempotency": "by_key",
            "once_per": "step",
            "outcomes": ["ok", "declined"],
            "failed_outcomes": ["declined"],
            "transient_outcomes": ["unavailable"],
        }
        for name in ("mailer", "sms_gateway", "error_log", "metrics", "audit_log"):
            externals[name] = {"idempotency": "none", "once_per": "step"}
        for name in ("risk_scoring", "sanctions_list"):
            externals[name] = {"idempotency": "read_only", "outcomes": ["ok", "denied"]}
        self.documents["externals.yaml"] = {"externals": externals}
        self.documents["procedures.yaml"] = {
            "procedures": {
                "run_once": {
                    "parameters": {"inbox": "table", "message_id": "value", "body": "steps"},
                    "steps": [
                        {
                            "transaction": [
                                {
                                    "insert": "inbox",
                                    "key": "message_id",
                                    "on_conflict": "ignore",
                                    "as": "is_first",
                                },
                                build_if("is_first", [{"use": "body"}]),
                            ]
                        }
                    ],
                }
            }
        }

    def build_service_document(self, service: Service) -> Node:
        tables, definitions, facts = copy.deepcopy(
            (service.tables, service.definitions, service.facts)
        )
        for operation in service.operations:
            HandlerBuilder(
                self.catalog, service, operation, tables, definitions, facts
            ).add_operation()
        runtime: Node = {
            "services": {service.name: {"lock_wait": "bounded"}},
            "operations": {f"{service.name}.{name}": value for name, value in facts.items()},
        }
        if any("pool" in value for value in facts.values()):
            runtime["pools"] = {f"{service.name}_consumers": {"preset": "kafka", "concurrency": 1}}
        declaration = {
            "owner": f"team-{service.domain}",
            **({"tables": tables} if tables else {}),
            "operations": definitions,
        }
        return json.loads(json.dumps({"services": {service.name: declaration}, "runtime": runtime}))

    def edit_topic(self, topic: Interface, index: int) -> dict[str, str]:
        path = f"topics/{topic.name}.yaml"
        document = copy.deepcopy(self.documents[path])
        name = f"{self.rng.choice(['trace', 'experiment', 'locale', 'origin'])}_{index}"
        field_type = self.rng.choice(["string", "int", "bool"])
        for declaration in document["topics"].values():
            declaration["fields"][name] = {"optional": field_type}
        return {path: dump_yaml(document)}

    def edit_handler(self, document: Node, service: Service, name: str, index: int) -> None:
        """Add a validation, an audit call, a provider call or a write to the operation `name`."""
        declaration = document["services"][service.name]
        definition = declaration["operations"][name]
        steps = definition["steps"]
        if "poll" in definition:
            key = declaration["tables"][definition["poll"]["table"]]["key"]
        elif "request" in definition:
            key = definition["request"]["identity"]
        else:
            key = "event_id" if name.startswith("on_") else None
        end_index = len(steps) - ("return" in steps[-1])
        is_ordinary = name not in service.definitions
        transactions = [
            step["transaction"]
            for step in steps
            if "transaction" in step and step["transaction"][-1].get("if") == "is_new"
        ]
        draw = self.rng.random()
        if is_ordinary and transactions and draw < 0.45:
            table = f"history_{index}"
            declaration["tables"][table] = {
                "key": "entry_id",
                "columns": {"amount": "int"},
                "initial": "absent",
            }
            write = {
                "insert": table,
                "key": f"input.{key}",
                "values": {"amount": "input.amount"},
                "on_conflict": "ignore",
            }
            transactions[0][-1]["then"].append(build_if(f"input.amount > {100 + index}", [write]))
        elif is_ordinary and draw < 0.65:
            ending = {
                "return": "over_limit",
                **({"rejected": True} if "request" in definition else {}),
            }
            is_callee = any(item.name == f"{service.name}.{name}" for item in self.catalog.commands)
            call = {
                "call": "audit_log",
                "values": {"reason": f"limit_{index}"},
                "bookkeeping": True,
            }
            steps.insert(
                0, build_if(f"input.amount > {100000 + index}", [call] if is_callee else [ending])
            )
        elif key and draw < 0.8 and (not is_ordinary or any("call" in step for step in steps[:1])):
            call = {"call": self.rng.choice(PROVIDERS), "key": [f"change_{index}", f"input.{key}"]}
            steps.insert(end_index if "poll" not in definition else 0, call)
        else:
            steps.insert(
                self.rng.randint(0, end_index),
                {"call": "audit_log", "values": {"action": f"{name}_{index}"}, "bookkeeping": True},
            )

    def list_edit_targets(self, service: Service, kind: str) -> list[str]:
        if kind == "saga_step":
            return [name for name in service.definitions if not name.startswith("replicate_")]
        return [
            operation.name
            for operation in service.operations
            if not operation.uses_dead_letters
            and {
                "wide_handler": operation.pattern == "wide",
                "handler_step": operation.pattern not in ("wide", "query"),
                "column": operation.pattern
                in ("wide", "query", "outbox", "job", "debit", "record_only"),
                "bug_added": can_seed_bug(service, operation) and not operation.has_bug,
                "bug_fixed": operation.has_bug,
            }.get(kind, True)
        ]

    def edit_service(self, kind: str, index: int) -> tuple[Service, str]:
        candidates = [service for service in self.services if self.list_edit_targets(service, kind)]
        service = copy.deepcopy(self.choose_service(candidates, exponent=1.5))
        name = self.rng.choice(self.list_edit_targets(service, kind))
        operation = next((item for item in service.operations if item.name == name), None)
        if kind == "new_operation":
            self.add_request(service, choose_key(self.rng, REQUEST_PATTERNS))
        elif kind == "new_subscriber":
            self.add_subscriber(service)
        elif operation and kind in ("bug_added", "bug_fixed"):
            operation.has_bug = kind == "bug_added"
        elif operation and kind == "runtime_fact":
            operation.added_facts["retry_window"] = f"{24 + index}h"
        document = self.build_service_document(service)
        declaration = document["services"][service.name]
        if kind in ("handler_step", "wide_handler", "saga_step"):
            self.edit_handler(document, service, name, index)
        elif kind == "column":
            table = declaration["tables"][self.rng.choice(list(declaration["tables"]))]
            table.setdefault("columns", {})[f"note_{index}"] = {"optional": "string"}
        elif kind in ("bug_added", "bug_fixed"):
            declaration["operations"][name]["description"] = f"Revised in change {index}."
        comment = (
            f"# Change {index}: see the runbook of {name} before a redrive.\n"
            if kind == "comment_only"
            else ""
        )
        return service, comment + dump_yaml(document)

    def build_edit(self, index: int, seeded_bugs: dict[str, str]) -> tuple[dict[str, str], Node]:
        kind = "busiest_topic" if index >= EDIT_COUNT - 4 else choose_key(self.rng, EDIT_KINDS)
        services: list[str] = []
        if kind == "busiest_topic":
            files = self.edit_topic(self.catalog.topics[0], index)
        elif kind == "topic_field":
            files = self.edit_topic(self.rng.choice(self.catalog.topics[4:]), index)
        else:
            service, text = self.edit_service(kind, index)
            files, services = {get_service_path(service): text}, [service.name]
            seeded_bugs = {
                key: value
                for key, value in seeded_bugs.items()
                if not key.startswith(f"{service.name}.")
            }
            seeded_bugs.update(list_seeded_bugs(service))
        return files, {
            "directory": f"edits/{index:04d}",
            "kind": kind,
            "services": services,
            "seeded_bugs": dict(sorted(seeded_bugs.items())),
        }


def build_hot_models() -> dict[str, Node]:
    """Return three models, each with one operation that declares large bounds."""
    bounds = {"inputs": 4, "concurrency": 4, "retries": 3, "redeliveries": 2}
    inbox = {"insert": "inbox", "key": "input.event_id", "on_conflict": "ignore", "as": "is_new"}
    inbox_table = {"key": "event_id", "bookkeeping": True}
    fields = {"event_id": "string", "account_id": "string", "amount": {"int": {"min": 1}}}
    topics = {"events": {"fields": fields, "identity": "event_id"}}
    reserve = {
        "request": {
            "fields": {"order_id": "string", "sku": "string", "quantity": {"int": {"min": 1}}},
            "identity": "order_id",
        },
        "bounds": bounds,
        "steps": [
            {
                "transaction": [
                    {
                        "insert": "holds",
                        "key": "input.order_id",
                        "values": {"sku": "input.sku"},
                        "on_conflict": "ignore",
                        "as": "is_new",
                    },
                    build_if("not is_new", [{"return": "ok"}]),
                    {"read": "items", "key": "input.sku", "for_update": True, "as": "item"},
                    build_if(
                        "item.free < input.quantity",
                        [{"return": "sold_out", "rollback": True, "rejected": True}],
                    ),
                    {
                        "update": "items",
                        "key": "input.sku",
                        "set": {"free": "item.free - input.quantity"},
                    },
                    {
                        "publish": "reserved",
                        "outbox": "events",
                        "values": {"order_id": "input.order_id"},
                    },
                ]
            }
        ],
    }
    top_up = {
        "subscribe": "events",
        "bounds": bounds,
        "steps": [
            {
                "call": "psp",
                "key": "input.event_id",
                "values": {"amount": "input.amount"},
                "as": "charge",
            },
            build_if("charge.outcome == declined", [{"return": "declined"}]),
            {"read": "wallets", "key": "input.account_id", "as": "wallet"},
            {
                "transaction": [
                    inbox,
                    build_if("not is_new", [{"return": "ok"}]),
                    {
                        "update": "wallets",
                        "key": "input.account_id",
                        "where": "row.version == wallet.version",
                        "as": "is_saved",
                        "set": {
                            "balance": "wallet.balance + input.amount",
                            "version": "wallet.version + 1",
                        },
                    },
                    build_if("not is_saved", [{"fail": "conflict"}]),
                ]
            },
        ],
    }
    set_limit = {
        "subscribe": "events",
        "bounds": bounds,
        "requires": {"ordering": {"key": "account_id"}},
        "steps": [
            {
                "transaction": [
                    inbox,
                    build_if(
                        "is_new",
                        [
                            {
                                "update": "limits",
                                "key": "input.account_id",
                                "set": {"amount": "input.amount"},
                            },
                            {
                                "publish": "limit_changed",
                                "outbox": "events",
                                "values": {"event_id": "input.event_id"},
                            },
                        ],
                    ),
                ]
            }
        ],
    }
    return {
        "stock_reservation": {
            "topics": {"reserved": {"fields": {"order_id": "string"}, "identity": "order_id"}},
            "services": {
                "stock": {
                    "operations": {"reserve": reserve},
                    "tables": {
                        "items": {
                            "key": "sku",
                            "columns": {"free": "int"},
                            "initial": "present",
                            "invariant": "row.free >= 0",
                        },
                        "holds": {
                            "key": "order_id",
                            "columns": {"sku": "string"},
                            "initial": "absent",
                        },
                    },
                }
            },
            "runtime": {"operations": {"stock.reserve": {"routing": "round_robin"}}},
        },
        "wallet_top_up": {
            "topics": topics,
            "externals": {
                "psp": {
                    "idempotency": "by_key",
                    "once_per": "event_id",
                    "outcomes": ["ok", "declined"],
                    "failed_outcomes": ["declined"],
                }
            },
            "services": {
                "wallet": {
                    "operations": {"top_up": top_up},
                    "tables": {
                        "inbox": inbox_table,
                        "wallets": {
                            "key": "account_id",
                            "columns": {"balance": "int", "version": "int"},
                            "initial": "present",
                        },
                    },
                }
            },
            "runtime": {
                "operations": {
                    "wallet.top_up": {"delivery": "at_least_once", "routing": "round_robin"}
                }
            },
        },
        "ordered_credit_limits": {
            "topics": {
                **topics,
                "limit_changed": {"fields": {"event_id": "string"}, "identity": "event_id"},
            },
            "services": {
                "credit": {
                    "operations": {"set_limit": set_limit},
                    "tables": {
                        "inbox": inbox_table,
                        "limits": {
                            "key": "account_id",
                            "columns": {"amount": "int"},
                            "initial": "present",
                        },
                    },
                }
            },
            "runtime": {
                "topics": {
                    "events": {"ordering": {"key": "account_id"}, "publish_order": "preserved"}
                },
                "operations": {
                    "credit.set_limit": {
                        "delivery": "at_least_once",
                        "routing": {"key": "account_id"},
                        "pool": "workers",
                        "after_failure": "block",
                    }
                },
                "pools": {"workers": {"concurrency": 1, "handoff": "exclusive"}},
            },
        },
    }


def write_files(directory: Path, files: dict[str, str]) -> None:
    for relative_path, text in files.items():
        path = directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text, encoding="utf-8")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    output_directory: Path = arguments.output_directory
    if arguments.scale <= 0:
        parser.error(f"--scale must be positive, but is {arguments.scale}")
    if output_directory.exists() and any(output_directory.iterdir()):
        parser.error(f"output_directory {output_directory} is not empty")
    company = Company(arguments.seed, arguments.scale)
    documents = {
        **company.documents,
        **{
            get_service_path(service): company.build_service_document(service)
            for service in company.services
        },
    }
    write_files(
        output_directory / "base",
        {path: dump_yaml(document) for path, document in documents.items()},
    )
    write_files(
        output_directory / "hot",
        {f"{name}.yaml": dump_yaml(model) for name, model in build_hot_models().items()},
    )
    seeded_bugs = dict(
        sorted(item for service in company.services for item in list_seeded_bugs(service).items())
    )
    edits = []
    for index in range(EDIT_COUNT):
        files, edit = company.build_edit(index, seeded_bugs)
        write_files(output_directory / edit["directory"], files)
        edits.append(edit)
    write_files(
        output_directory,
        {
            "workload.json": json.dumps({"seeded_bugs": seeded_bugs, "edits": edits}, indent=1)
            + "\n"
        },
    )


if __name__ == "__main__":
    main()
