"""Declarations of the company, and the builders of its ordinary and wide handlers."""

from __future__ import annotations

import random
from dataclasses import dataclass, field
from typing import Any

Node = dict[str, Any]
Steps = list[Node]

LAST_STAGE = 3
LAST_TIER = 5
CHANNELS = ["web", "app", "store", "partner"]
OPTION_TYPES: Node = {
    "region": ["eu", "us", "apac"],
    "is_gift": "bool",
    "is_express": "bool",
    "is_business": "bool",
    "method": ["card", "wallet", "invoice"],
    "quantity": {"int": {"min": 1, "max": 99}},
    "coupon": {"optional": "string"},
    "fulfiller": ["retailer", "seller"],
}
# For each pattern that has a faulty variant: the violated requirement and the name of the bug.
BUGS = {
    "inbox": ("idempotency", "increment without an inbox"),
    "provider": ("idempotency", "provider key generated in each attempt"),
    "outbox": ("recoverability", "publish after the commit"),
    "lease": ("recoverability", "claim completed before the provider call"),
    "debit": ("race_freedom", "check then act without a row lock"),
    "compare_and_set": ("race_freedom", "lost update without a version test"),
    "version_guard": ("ordering", "version guard tests inequality"),
    "wide": ("idempotency", "provider key generated in each attempt of a wide handler"),
}


@dataclass
class Interface:
    """A topic or a request. `stage` orders topics, and `tier` orders callees, to limit cycles."""

    name: str
    identity: str
    entity: str
    party: str
    fields: Node
    weight: float = 1.0
    stage: int = 0
    tier: int = 0
    has_dead_letters: bool = False


@dataclass
class Operation:
    """The parameters from which `HandlerBuilder` deterministically builds one handler."""

    name: str
    pattern: str
    seed: int
    source: Interface
    is_request: bool
    has_bug: bool = False
    uses_dead_letters: bool = False
    added_steps: Steps = field(default_factory=list)
    added_facts: Node = field(default_factory=dict)


@dataclass
class Service:
    """A service. `tables`, `definitions` and `facts` hold the parts that sagas and cycles add."""

    name: str
    domain: str
    entity: str
    party: str
    tier: int
    broker: str
    activity: float
    operations: list[Operation] = field(default_factory=list)
    tables: Node = field(default_factory=dict)
    definitions: Node = field(default_factory=dict)
    facts: Node = field(default_factory=dict)


@dataclass
class Catalog:
    """The topics, callees and providers that a handler can use."""

    topics: list[Interface] = field(default_factory=list)
    commands: list[Interface] = field(default_factory=list)
    queries: list[Interface] = field(default_factory=list)
    providers: list[str] = field(default_factory=list)


def build_if(condition: str, then_steps: Steps, else_steps: Steps | None = None) -> Node:
    return {"if": condition, "then": then_steps, **({"else": else_steps} if else_steps else {})}


def choose_interface(rng: random.Random, candidates: list[Interface]) -> Interface | None:
    return rng.choices(candidates, [item.weight for item in candidates])[0] if candidates else None


def build_subscriber_facts(service: Service, key: str) -> Node:
    if service.broker == "kafka":
        preset = {
            "broker": "kafka",
            "key": key,
            "acknowledge": "after_handler",
            "on_failure": "retry",
        }
        return {"preset": preset, "pool": f"{service.name}_consumers"}
    if service.broker == "plain":
        return {"delivery": "at_least_once", "routing": "round_robin"}
    return {
        "preset": {
            "broker": service.broker,
            "acknowledge": "after_handler",
            "on_failure": "redrive",
        }
    }


class HandlerBuilder:
    """Adds one operation, its tables and its pollers to the declarations of a service."""

    def __init__(
        self,
        catalog: Catalog,
        service: Service,
        operation: Operation,
        tables: Node,
        definitions: Node,
        facts: Node,
    ) -> None:
        self.catalog, self.service, self.operation = catalog, service, operation
        self.tables, self.definitions, self.facts = tables, definitions, facts
        self.rng = random.Random(operation.seed)
        self.source, self.name, self.has_bug = operation.source, operation.name, operation.has_bug
        self.identity = f"input.{self.source.identity}"
        self.entity = f"input.{self.source.entity}"
        self.party = f"input.{self.source.party}"
        self.options: Node = {}
        self.extra_facts: Node = {}
        self.name_count = 0
        self.targets: list[str] = []

    def add_operation(self) -> None:
        steps = getattr(self, f"build_{self.operation.pattern}")()
        steps = self.operation.added_steps + steps
        if self.operation.is_request:
            trigger: Node = {
                "request": {"fields": self.source.fields, "identity": self.source.identity}
            }
            facts: Node = {"routing": "round_robin"}
        else:
            trigger = {"subscribe": self.source.name}
            facts = build_subscriber_facts(self.service, self.source.entity)
        if self.operation.uses_dead_letters:
            dead_letters = f"{self.source.name}_dead_letters"
            trigger = {"subscribe": {"topic": self.source.name, "dead_letters": dead_letters}}
            facts = {"delivery": "at_least_once", "routing": "round_robin"}
            self.definitions[f"redrive_{self.name}"] = {"subscribe": dead_letters, "steps": steps}
            self.facts[f"redrive_{self.name}"] = dict(facts)
        self.definitions[self.name] = {**trigger, "steps": steps, **self.options}
        self.facts[self.name] = {**facts, **self.extra_facts, **self.operation.added_facts}

    def create_name(self, prefix: str) -> str:
        self.name_count += 1
        return f"{prefix}_{self.name_count}"

    def declare_table(
        self, name: str, key: Any, columns: Node | None = None, **options: Any
    ) -> str:
        self.tables.setdefault(
            name, {"key": key, **({"columns": columns} if columns else {}), **options}
        )
        return name

    def declare_accounts(self) -> str:
        columns = {"balance": "int", "points": "int", "use_count": "int"}
        return self.declare_table("accounts", self.service.party, columns, initial="present")

    def declare_settings(self) -> str:
        columns = {"is_enabled": "bool", "plan": ["basic", "plus", "premium"], "limit": "int"}
        return self.declare_table("settings", self.service.party, columns, initial="present")

    def build_inbox_insert(self) -> Node:
        # One column cannot hold an identifier and one derived from it, so each stage has an inbox.
        is_callee = self.operation.is_request and self.source.stage >= 0
        if self.service.broker == "kafka" and not is_callee:
            name = (
                "processed_requests" if self.operation.is_request else f"inbox_{self.source.stage}"
            )
            table = self.declare_table(name, ["handler", "message_id"], bookkeeping=True)
            key: Any = [self.name, self.identity]
        else:
            table = self.declare_table(f"{self.name}_inbox", "message_id", bookkeeping=True)
            key = self.identity
        return {"insert": table, "key": key, "on_conflict": "ignore", "as": "is_new"}

    def build_values(self, target: Interface) -> Node:
        label = self.create_name(f"{self.service.name}_{self.name}")
        values: Node = {}
        for name, field_type in target.fields.items():
            if name == target.identity:
                values[name] = f"derive({label}, {self.identity})"
            elif name in self.source.fields and name != self.source.identity:
                values[name] = f"input.{name}"
            elif name in (target.entity, target.party):
                values[name] = self.entity if name == target.entity else self.party
            elif isinstance(field_type, list):
                values[name] = self.rng.choice(field_type)
            elif field_type == "bool":
                values[name] = False
            elif name == "quantity":
                values[name] = 1
        return values

    def choose_target(self, candidates: list[Interface]) -> Interface | None:
        target = choose_interface(
            self.rng, [item for item in candidates if item.name not in self.targets]
        )
        if target:
            self.targets.append(target.name)
        return target

    def build_publish(self, probability: float = 1.0, uses_outbox: bool = True) -> Steps:
        if self.rng.random() >= probability:
            return []
        topic = self.choose_target(
            [
                item
                for item in self.catalog.topics
                if item.stage > self.source.stage and "version" not in item.fields
            ]
        )
        if topic is None:
            return []
        outbox = {"outbox": "events"} if uses_outbox else {}
        values = self.build_values(topic)
        if uses_outbox and (self.rng.random() < 0.6 or self.service.tier > 1):
            values[topic.identity] = "fresh()"
        return [{"publish": topic.name, **outbox, "values": values}]

    def build_provider_call(self, has_fresh_key: bool = False) -> Node:
        providers = [name for name in self.catalog.providers if name not in self.targets]
        provider = self.rng.choices(
            providers, [1 / (index + 1) for index in range(len(providers))]
        )[0]
        self.targets.append(provider)
        key = "fresh()" if has_fresh_key else [f"{self.service.name}_{self.name}", self.identity]
        call = {
            "call": provider,
            "key": key,
            "values": {"reference": self.entity, "amount": "input.amount"},
        }
        return {**call, "retry": True} if self.rng.random() < 0.3 else call

    def build_peer_call(self) -> Node:
        callee = None
        if self.source.stage < LAST_STAGE:
            last_tier = self.service.tier + 1 if self.rng.random() < 0.5 else LAST_TIER
            callee = self.choose_target(
                [
                    item
                    for item in self.catalog.commands
                    if self.service.tier < item.tier <= last_tier
                ]
            )
        if callee is None:
            return self.build_provider_call()
        call = {"call": callee.name, "values": self.build_values(callee)}
        return {**call, "retry": True} if self.rng.random() < 0.3 else call

    def build_query_call(self, binding: str) -> Node:
        callee = self.choose_target(
            [item for item in self.catalog.queries if item.tier > self.service.tier]
        )
        if callee is None or self.rng.random() < 0.3:
            return {
                "call": self.rng.choice(["risk_scoring", "sanctions_list"]),
                "key": self.party,
                "as": binding,
            }
        return {
            "call": callee.name,
            "values": self.build_values(callee),
            "bookkeeping": True,
            "as": binding,
        }

    def build_condition(self) -> str:
        name = self.rng.choice(
            [name for name in self.source.fields if name in ("amount", "channel", *OPTION_TYPES)]
        )
        field_type = self.source.fields[name]
        if isinstance(field_type, list):
            return (
                f"input.{name} {self.rng.choice(['==', '==', '!='])} {self.rng.choice(field_type)}"
            )
        if field_type == "bool":
            return self.rng.choice([f"input.{name}", f"not input.{name}"])
        if name == "coupon":
            return "input.coupon != null"
        return (
            f"input.{name} > {self.rng.choice([5, 10] if name == 'quantity' else [100, 500, 2500])}"
        )

    def build_filter(self) -> Steps:
        if self.rng.random() < 0.65:
            return []
        ending = {"return": "skipped"}
        return [build_if(self.build_condition(), [ending])]

    def build_increment(self) -> Node:
        if self.rng.random() < 0.6:
            column, amount = self.rng.choice(
                [("balance", "input.amount"), ("points", "2 * input.amount"), ("use_count", "1")]
            )
            return {
                "update": self.declare_accounts(),
                "key": self.party,
                "set": {column: f"row.{column} + {amount}"},
            }
        table = self.declare_table(
            "totals", self.service.entity, {"total": "int", "entry_count": "int"}
        )
        return {
            "insert": table,
            "key": self.entity,
            "values": {"total": "input.amount", "entry_count": 1},
            "on_conflict": "update",
            "set": {"total": "row.total + input.amount", "entry_count": "row.entry_count + 1"},
        }

    def build_record(self, suffix: str = "records") -> Node:
        table = self.declare_table(
            f"{self.name}_{suffix}",
            "record_id",
            {"reference": "string", "amount": "int"},
            initial="absent",
        )
        return {
            "insert": table,
            "key": self.identity,
            "values": {"reference": self.entity, "amount": "input.amount"},
            "on_conflict": "ignore",
        }

    def build_inbox(self) -> Steps:
        prefix, body = self.build_filter(), [self.build_increment()]
        if self.rng.random() < 0.4:
            body.append(build_if(self.build_condition(), [self.build_record()]))
        body += self.build_publish(0.3)
        inbox = self.build_inbox_insert()
        if self.has_bug:
            return [*prefix, {"transaction": body}]
        if self.service.broker != "kafka" and self.rng.random() < 0.5:
            arguments = {"inbox": inbox["insert"], "message_id": self.identity, "body": body}
            return [*prefix, {"use": "run_once", "arguments": arguments}]
        return [*prefix, {"transaction": [inbox, build_if("is_new", body)]}]

    def build_record_only(self) -> Steps:
        return [*self.build_filter(), self.build_record()]

    def build_outbox(self) -> Steps:
        record = {**self.build_record(), "as": "is_new"}
        body = self.build_publish(uses_outbox=not self.has_bug) + self.build_publish(
            0.2, not self.has_bug
        )
        if self.has_bug:
            return [record, build_if("is_new", body)]
        return [{"transaction": [record, build_if("is_new", body)]}]

    def build_provider(self) -> Steps:
        steps = [*self.build_filter(), self.build_provider_call(self.has_bug)]
        if self.rng.random() < 0.3:
            steps.append(build_if(self.build_condition(), [self.build_provider_call()]))
        if self.rng.random() < 0.6:
            steps.append(self.build_record())
        return steps + self.build_publish(0.15, uses_outbox=False)

    def build_delegate(self) -> Steps:
        steps = [self.build_peer_call()]
        for _ in range(self.rng.choice([0, 0, 1, 2])):
            steps.append(build_if(self.build_condition(), [self.build_peer_call()]))
        return steps + ([self.build_record()] if self.rng.random() < 0.5 else [])

    def build_forward(self) -> Steps:
        return self.build_filter() + self.build_publish(uses_outbox=False)

    def build_lease(self) -> Steps:
        claims = self.declare_table(
            f"{self.name}_claims",
            "claim_id",
            {"is_done": "bool"},
            initial="absent",
            bookkeeping=True,
        )
        work = [
            self.build_provider_call(),
            {"update": claims, "key": self.identity, "set": {"is_done": True}},
        ]
        return [
            {
                "insert": claims,
                "key": self.identity,
                "values": {"is_done": False},
                "on_conflict": "ignore",
                "as": "is_owner",
            },
            build_if(
                "not is_owner",
                [
                    {"read": claims, "key": self.identity, "as": "claim"},
                    build_if("claim.is_done", [{"return": "ok"}]),
                    build_if("not expired()", [{"fail": "in_progress"}]),
                ],
            ),
            *(work[::-1] if self.has_bug else work),
        ]

    def build_debit(self) -> Steps:
        table = self.declare_table(
            "quotas", self.service.entity, {"remaining": "int"}, initial="present"
        )
        refusal = [{"return": "exhausted", "rollback": True, "rejected": True}]
        update = {"update": table, "key": self.entity, "set": {"remaining": "row.remaining - 1"}}
        if self.rng.random() < 0.5 or self.has_bug:
            body = [
                {"read": table, "key": self.entity, "for_update": not self.has_bug, "as": "quota"},
                build_if("quota.remaining <= 0", refusal),
                update,
            ]
        else:
            body = [
                {**update, "where": "row.remaining > 0", "as": "is_taken"},
                build_if("not is_taken", refusal),
            ]
        return [
            {
                "transaction": [
                    self.build_inbox_insert(),
                    build_if("not is_new", [{"return": "ok"}]),
                    *body,
                    *self.build_publish(0.5),
                ]
            }
        ]

    def build_compare_and_set(self) -> Steps:
        table = self.declare_table(
            "aggregates", self.service.entity, {"value": "int", "version": "int"}, initial="present"
        )
        guard = {} if self.has_bug else {"where": "row.version == current.version"}
        return [
            {"read": table, "key": self.entity, "as": "current"},
            {
                "transaction": [
                    self.build_inbox_insert(),
                    build_if("not is_new", [{"return": "ok"}]),
                    {
                        "update": table,
                        "key": self.entity,
                        **guard,
                        "as": "is_saved",
                        "set": {
                            "value": "current.value + input.amount",
                            "version": "current.version + 1",
                        },
                    },
                    build_if("not is_saved", [{"fail": "conflict"}]),
                    *self.build_publish(0.3),
                ]
            },
        ]

    def build_lock(self) -> Steps:
        table = self.declare_table(
            "allocations", self.service.entity, {"allocated": "int"}, initial="present"
        )
        body = [
            {"read": table, "key": self.entity, "as": "allocation"},
            {
                "transaction": [
                    self.build_inbox_insert(),
                    build_if(
                        "is_new",
                        [
                            {
                                "update": table,
                                "key": self.entity,
                                "set": {"allocated": "allocation.allocated + input.amount"},
                            },
                            *self.build_publish(0.3),
                        ],
                    ),
                ]
            },
        ]
        busy = {"on_busy": [{"fail": "busy"}]} if self.rng.random() < 0.5 else {}
        return [
            {"lock": "allocation", "key": self.entity, "lifetime": "session", **busy, "steps": body}
        ]

    def build_status(self) -> Steps:
        transitions = {
            "draft": ["active", "closed"],
            "active": ["completed", "closed"],
            "completed": ["closed"],
        }
        table = self.declare_table(
            "lifecycles",
            self.service.entity,
            {"status": [*transitions, "closed"]},
            initial="present",
            transitions={"status": transitions},
        )
        old_status = self.rng.choice(list(transitions))
        update = {
            "update": table,
            "key": self.entity,
            "where": f"row.status == {old_status}",
            "set": {"status": self.rng.choice(transitions[old_status])},
            "as": "is_changed",
        }
        if not self.operation.is_request:
            self.extra_facts["early_inputs"] = "excluded"
        body = self.build_publish(0.5) + (
            [self.build_increment()] if self.rng.random() < 0.4 else []
        )
        if body:
            self.options["requires"] = {"idempotency": {"key": self.source.entity}}
        return [
            {"transaction": [update, build_if("not is_changed", [{"return": "unchanged"}]), *body]}
        ]

    def build_version_guard(self) -> Steps:
        table = self.declare_table(
            f"{self.name}_view", self.source.entity, {"version": "int", "amount": "int"}
        )
        self.options["requires"] = {"ordering": {"key": self.source.entity}}
        return [
            {
                "insert": table,
                "key": self.entity,
                "values": {"version": "input.version", "amount": "input.amount"},
                "on_conflict": "update",
                "where": f"row.version {'!=' if self.has_bug else '<'} input.version",
            }
        ]

    def build_stored_result(self) -> Steps:
        table = self.declare_table(
            f"{self.name}_results", "request_id", {"created_id": "string"}, initial="absent"
        )
        self.options["requires"] = {"result_replay": True}
        insert = {
            "insert": table,
            "key": self.identity,
            "values": {"created_id": "new_id"},
            "on_conflict": "ignore",
            "as": "is_new",
        }
        body = self.build_publish(0.7) or [self.build_increment()]
        return [
            {"let": {"new_id": "fresh()"}},
            {"transaction": [insert, build_if("is_new", body)]},
            {"read": table, "key": self.identity, "as": "stored"},
            {"return": "created", "values": {"created_id": "stored.created_id"}},
        ]

    def build_query(self) -> Steps:
        table = self.declare_settings()
        return [
            {"read": table, "key": self.party, "lagging": self.rng.random() < 0.4, "as": "setting"},
            build_if("not setting.is_enabled", [{"return": "denied"}]),
            {"return": "ok", "values": {"limit": "setting.limit"}},
        ]

    def build_notification(self) -> Steps:
        provider = self.rng.choice(["mailer", "mailer", "sms_gateway"])
        table = self.declare_table(
            f"{self.name}_sent", "message_id", initial="absent", bookkeeping=True
        )
        self.options["accept"] = [
            {
                "requirement": "idempotency",
                "target": provider,
                "reason": "A second notification is harmless.",
            }
        ]
        return [
            {"read": table, "key": self.identity, "as": "marker"},
            build_if("exists(marker)", [{"return": "ok"}]),
            {"call": provider, "values": {"recipient": self.party}},
            {"insert": table, "key": self.identity, "on_conflict": "ignore"},
        ]

    def build_lines(self) -> Steps:
        table = self.declare_table(
            f"{self.name}_lines", ["record_id", "line_id"], {"count": "int"}, initial="absent"
        )
        insert = {
            "insert": table,
            "key": [self.identity, "line.line_id"],
            "values": {"count": "line.count"},
            "on_conflict": "ignore",
        }
        return [
            {
                "transaction": [
                    self.build_inbox_insert(),
                    build_if(
                        "is_new",
                        [
                            {"for_each": "input.lines", "as": "line", "steps": [insert]},
                            *self.build_publish(0.6),
                        ],
                    ),
                ]
            }
        ]

    def build_job(self) -> Steps:
        has_claim = self.rng.random() < 0.4
        statuses = ["queued", "running", "done"] if has_claim else ["queued", "done"]
        table = self.declare_table(
            f"{self.name}_jobs",
            "job_id",
            {"status": statuses, "amount": "int"},
            initial="absent",
            final_state="row.status == done",
        )
        call = {
            **self.build_provider_call(),
            "key": [f"{self.service.name}_{self.name}", "input.job_id"],
            "values": {"amount": "input.amount"},
        }
        update = {"update": table, "key": "input.job_id"}
        steps = [
            call,
            {**update, "where": f"row.status == {statuses[-2]}", "set": {"status": "done"}},
        ]
        pollers = {}
        if has_claim:
            steps = [
                {
                    **update,
                    "where": "row.status == queued",
                    "set": {"status": "running"},
                    "bookkeeping": True,
                    "as": "is_claimed",
                },
                build_if("not is_claimed", [{"return": "ok"}]),
                *steps,
            ]
            pollers[f"requeue_{self.name}"] = (
                "row.status == running and expired()",
                [
                    {
                        **update,
                        "where": "row.status == running",
                        "set": {"status": "queued"},
                        "bookkeeping": True,
                    }
                ],
            )
        pollers[f"run_{self.name}"] = ("row.status == queued", steps)
        for name, (condition, poller_steps) in pollers.items():
            self.definitions[name] = {
                "poll": {"table": table, "where": condition},
                "steps": poller_steps,
            }
            self.facts[name] = {"routing": "round_robin"}
        return [
            {
                "insert": table,
                "key": self.identity,
                "values": {"status": "queued", "amount": "input.amount"},
                "on_conflict": "ignore",
            }
        ]

    def build_wide(self) -> Steps:
        """Draw handlers until one has 40 to 80 steps, 15 to 30 branches and 4 to 7 tables."""
        original_tables = dict(self.tables)
        while True:
            self.targets, self.name_count = [], 0
            steps = self.draw_wide_steps()
            flattened = flatten_steps(steps)
            branch_count = sum("if" in step or "match" in step for step in flattened)
            tables = {
                step[verb]
                for step in flattened
                for verb in ("read", "insert", "update")
                if verb in step
            }
            if 40 <= len(flattened) <= 80 and 15 <= branch_count <= 30 and 4 <= len(tables) <= 7:
                return steps
            self.tables.clear()
            self.tables.update(original_tables)

    def draw_wide_steps(self) -> Steps:
        rng = self.rng
        # A platform command answers with a status that its callers accept, and never rejects.
        is_callee = self.operation.is_request and self.source.stage >= 0
        can_reject = self.operation.is_request and not is_callee
        if not self.operation.is_request:
            self.extra_facts["early_inputs"] = "excluded"

        def build_refusal(status: str) -> Steps:
            return [{"return": status, "rejected": True} if can_reject else {"return": status}]

        steps: Steps = [build_if("input.amount <= 0", build_refusal("invalid_amount"))]
        for _ in range(rng.randint(0, 3)):
            channel, amount = rng.choice(CHANNELS[1:]), rng.choice([500, 2500])
            condition = f"input.channel == {channel} and input.amount > {amount}"
            steps.append(build_if(condition, build_refusal(self.create_name("unsupported"))))
        conditions: list[str] = []
        if rng.random() < 0.8:
            steps += [
                {"read": self.declare_settings(), "key": self.party, "as": "setting"},
                build_if("not setting.is_enabled", build_refusal("disabled")),
            ]
            conditions += [
                "setting.plan == premium",
                "setting.plan != basic",
                "input.amount > setting.limit",
            ]
        if rng.random() < 0.5:
            decisions = self.declare_table(
                f"{self.name}_decisions",
                "decision_id",
                {"is_approved": "bool"},
                initial="absent",
                bookkeeping=True,
            )
            steps += [
                self.build_query_call("screening"),
                {
                    "insert": decisions,
                    "key": self.identity,
                    "values": {"is_approved": "screening.outcome == ok"},
                    "on_conflict": "ignore",
                },
                {"read": decisions, "key": self.identity, "as": "decision"},
                build_if("not decision.is_approved", build_refusal("denied")),
            ]
        if rng.random() < 0.4 and not is_callee:
            steps += [
                {
                    "call": "card_authorizer",
                    "key": [f"{self.service.name}_{self.name}", self.identity],
                    "values": {"amount": "input.amount"},
                    "as": "authorization",
                },
                build_if(
                    "authorization.outcome == unavailable", [{"fail": "provider_unavailable"}]
                ),
                build_if("authorization.outcome == declined", build_refusal("declined")),
            ]

        def draw_condition() -> str:
            return (
                rng.choice(conditions)
                if conditions and rng.random() < 0.3
                else self.build_condition()
            )

        def draw_call() -> Steps:
            call = [self.build_peer_call() if rng.random() < 0.7 else self.build_provider_call()]
            draw = rng.random()
            if draw < 0.3:
                return call
            return [
                build_if(draw_condition(), call, [self.build_peer_call()] if draw > 0.8 else None)
            ]

        fee = str(rng.choice([0, 5, 30]))
        for remaining_count in reversed(range(rng.randint(1, 4))):
            binding = f"partial_fee_{remaining_count}" if remaining_count else "fee"
            steps.append(
                build_if(
                    draw_condition(),
                    [{"let": {binding: f"{fee} + {rng.choice([10, 25, 99])}"}}],
                    [{"let": {binding: f"{fee} + 1"}}],
                )
            )
            fee = binding
        steps.append(self.build_provider_call(self.has_bug))
        for _ in range(rng.randint(1, 3)):
            steps += draw_call()

        body: Steps = []
        local_conditions: list[str] = []
        if rng.random() < 0.7:
            body.append(
                {
                    "read": self.declare_accounts(),
                    "key": self.party,
                    "for_update": True,
                    "as": "account",
                }
            )
            local_conditions += [
                "account.points > 1000",
                "account.balance >= input.amount",
                "account.use_count == 0",
            ]
        documents = self.declare_table(
            f"{self.name}_documents",
            "document_id",
            {
                "reference": "string",
                "total": "int",
                "handling": ["standard", "priority", "manual", "deferred"],
                "is_flagged": "bool",
            },
            initial="absent",
        )
        body.append(
            {
                "insert": documents,
                "key": self.identity,
                "values": {
                    "reference": self.entity,
                    "total": "input.amount + fee",
                    "handling": "standard",
                    "is_flagged": False,
                },
            }
        )

        def draw_write() -> Node:
            draw = rng.random()
            if draw < 0.35:
                return self.build_increment()
            if draw < 0.65:
                change = rng.choice(
                    [
                        {"handling": rng.choice(["priority", "manual", "deferred"])},
                        {"is_flagged": True},
                        {"total": f"row.total - {rng.choice([5, 20])}"},
                    ]
                )
                return {"update": documents, "key": self.identity, "set": change}
            table = self.declare_table(
                f"{self.name}_entries",
                ["document_id", "entry_type"],
                {"amount": "int"},
                initial="absent",
            )
            return {
                "insert": table,
                "key": [self.identity, self.create_name("entry")],
                "values": {"amount": rng.choice(["fee", "input.amount"])},
            }

        def draw_block(depth: int) -> Node:
            draw = rng.random()
            if draw < 0.15 and depth == 0:
                return {
                    "match": "input.channel",
                    "cases": {name: [draw_write()] for name in rng.sample(CHANNELS, 3)},
                    "else": [draw_write()],
                }
            is_local = bool(local_conditions) and rng.random() < 0.3
            condition = rng.choice(local_conditions) if is_local else draw_condition()
            then_steps = [draw_write() for _ in range(rng.choice([1, 1, 2]))]
            if depth < 2 and rng.random() < 0.35:
                then_steps.append(draw_block(depth + 1))
            then_steps += self.build_publish(0.08)
            return build_if(condition, then_steps, [draw_write()] if draw > 0.7 else None)

        body += [draw_block(0) for _ in range(rng.randint(3, 9))] + self.build_publish(0.7)
        transaction: Node = {"transaction": [self.build_inbox_insert(), build_if("is_new", body)]}
        if rng.random() < 0.2:
            transaction["isolation"] = rng.choice(["serializable", "snapshot"])
        if rng.random() < 0.25:
            transaction["on_error"] = [
                {"call": "error_log", "bookkeeping": True},
                {"fail": "database_error"},
            ]
        steps.append(transaction)
        for _ in range(rng.randint(0, 2)):
            steps += draw_call()
        if rng.random() < 0.4:
            steps.append({"call": "metrics", "bookkeeping": True, "on_timeout": []})
        return steps


def flatten_steps(steps: Steps) -> Steps:
    """Return `steps` and all steps nested in them."""
    result: Steps = []
    for step in steps:
        result.append(step)
        children = [
            step.get(key, [])
            for key in ("then", "else", "steps", "transaction", "on_error", "on_busy")
        ]
        for child_steps in [*children, *step.get("cases", {}).values()]:
            result += flatten_steps(child_steps)
    return result
