"""Data structures of the company model, and builders of its handlers."""

import copy
import random
from dataclasses import dataclass, field
from typing import Any

Node = dict[str, Any]
Steps = list[Node]
AMOUNT = {"int": {"min": 1}}
CHANNELS = ["web", "app", "agency"]
NOUNS = [
    "fare",
    "quote",
    "voucher",
    "itinerary",
    "premium",
    "commission",
    "invoice",
    "seat",
    "upgrade",
    "receipt",
    "rebate",
    "deposit",
    "endorsement",
    "statement",
    "allotment",
    "surcharge",
    "waiver",
    "reminder",
    "document",
    "credit",
]
PROVIDERS = [
    "mail",
    "push",
    "crm",
    "erp",
    "tax_filing",
    "print_shop",
    "gds",
    "partner_api",
    "archive",
    "e_signature",
]
PAYMENT_PROVIDERS = ["card_acquirer", "sepa_bank", "wallet_provider"]
QUERY_PROVIDERS = ["fraud_score", "sanctions_list"]


@dataclass
class Topic:
    """A topic. Handlers publish to a higher `rank`, except on deliberate cycles."""

    name: str
    domain: str
    entity: str
    rank: int
    weight: float
    declaration: Node
    facts: Node = field(default_factory=dict)
    companions: Node = field(default_factory=dict)


@dataclass
class Service:
    """The content of one service file."""

    name: str
    domain: str
    entity: str
    weight: float
    broker: str
    has_shared_inbox: bool
    tables: Node = field(default_factory=dict)
    externals: Node = field(default_factory=dict)
    flows: Node = field(default_factory=dict)
    handlers: list["Handler"] = field(default_factory=list)


@dataclass
class Handler:
    """An operation with its correct steps and, optionally, a faulty variant."""

    service_name: str
    name: str
    header: Node
    fields: Node
    identity: str
    entity: str
    facts: Node
    steps: Steps = field(default_factory=list)
    faulty_steps: Steps = field(default_factory=list)
    bug: tuple[str, str] | None = None
    is_faulty: bool = False
    category: str = "ordinary"
    input_rank: int = -1
    output_rank: int = 10**6
    call_depth: int = 1
    has_derived_event: bool = False

    @property
    def qualified_name(self) -> str:
        return f"{self.service_name}.{self.name}"

    @property
    def label(self) -> str:
        return f"{self.service_name}_{self.name}"


def branch_on(condition: str, then: Steps, otherwise: Steps | None = None) -> Node:
    return {"if": condition, "then": then, **({"else": otherwise} if otherwise else {})}


def insert_row(table: str, key: Any, values: Node | None = None, binding: str = "") -> Node:
    step = {"insert": table, "key": key, "values": values, "on_conflict": "ignore", "as": binding}
    return {name: value for name, value in step.items() if value}


def update_row(table: str, key: Any, values: Node, where: str = "", binding: str = "") -> Node:
    step = {"update": table, "key": key, "where": where, "set": values, "as": binding}
    return {name: value for name, value in step.items() if value}


def list_steps(steps: Steps) -> Steps:
    """Return `steps` and all nested steps in source order."""
    result = []
    for step in steps:
        result.append(step)
        for key in ("then", "else", "transaction", "steps", "on_error"):
            result += list_steps(step.get(key, []))
        for case in step.get("cases", {}).values():
            result += list_steps(case)
    return result


def seed_generated_key(handler: Handler, call: Node) -> None:
    """Define the faulty variant in which `call` sends a new key in each attempt."""
    handler.faulty_steps, faulty_call = copy.deepcopy((handler.steps, call))
    faulty_call["key"] = "fresh()"
    handler.bug = ("idempotency", "double charge: generated provider key")


class HandlerBuilder:
    """Fills in the steps of `handler` and declares its tables in `service`."""

    def __init__(
        self,
        rng: random.Random,
        service: Service,
        handler: Handler,
        topics: list[Topic],
        callees: list[Handler],
    ) -> None:
        self.rng, self.service, self.handler = rng, service, handler
        self.topics = [topic for topic in topics if topic.rank > handler.input_rank]
        self.callees = [
            callee
            for callee in callees
            if callee.service_name != service.name
            and callee.output_rank > handler.input_rank
            and callee.call_depth < 5
        ]
        self.input_id = f"input.{handler.identity}"
        self.entity_id = f"input.{handler.entity}"
        self.name_count = 0

    def create_name(self, prefix: str) -> str:
        self.name_count += 1
        return f"{prefix}_{self.name_count}"

    def add_table(self, suffix: str, key: Any, columns: Node, **options: Any) -> str:
        name = f"{self.handler.name}_{suffix}"
        self.service.tables[name] = {
            "key": key,
            **({"columns": columns} if columns else {}),
            **options,
        }
        return name

    def add_accounts(self) -> str:
        self.service.tables.setdefault(
            "accounts",
            {
                "key": "customer_id",
                "initial": "present",
                "columns": {"balance": "int", "points": "int", "version": "int"},
            },
        )
        return "accounts"

    def build_inbox(self) -> Node:
        options = {"bookkeeping": True, "initial": "absent"}
        if self.service.has_shared_inbox:
            self.service.tables["inbox"] = {"key": "deduplication_key", **options}
            key = f"derive({self.handler.label}_inbox, {self.input_id})"
            return insert_row("inbox", key, None, "is_new")
        table = self.add_table("inbox", "message_id", {}, **options)
        return insert_row(table, self.input_id, None, "is_new")

    def build_once(self, body: Steps) -> Node:
        return {"transaction": [self.build_inbox(), branch_on("is_new", body)]}

    def choose_condition(self) -> str:
        conditions = [f"input.amount > {self.rng.choice([50, 200, 1000])}"]
        for name, kind in self.handler.fields.items():
            if kind == "bool":
                conditions.append(self.rng.choice(["", "not "]) + f"input.{name}")
            elif isinstance(kind, list):
                conditions.append(f"input.{name} == {self.rng.choice(kind)}")
        return self.rng.choice(conditions)

    def fill_fields(self, fields: Node, identity: str, entity: str, value: str) -> Node:
        values = {identity: value, entity: self.entity_id}
        for name, kind in fields.items():
            if name in values or (isinstance(kind, dict) and "optional" in kind):
                continue
            if self.handler.fields.get(name) == kind:
                values[name] = f"input.{name}"
            else:
                values[name] = self.rng.choice([True, False] if kind == "bool" else kind)
        return values

    def build_publish(self, has_outbox: bool, topic: Topic | None = None) -> Steps:
        if topic is None:
            if not self.topics:
                return []
            weights = [
                item.weight**0.7 * (5 if item.domain == self.service.domain else 1)
                for item in self.topics
            ]
            topic = self.rng.choices(self.topics, weights)[0]
        self.handler.output_rank = min(self.handler.output_rank, topic.rank)
        value = f"derive({self.create_name(self.handler.label)}, {self.input_id})"
        # The language limits the nesting of derive(), so at most two successive topics use it.
        input_rank = self.handler.input_rank
        can_derive = self.handler.category != "platform" and (
            input_rank < 0 or (input_rank % 2 == 0 and topic.rank % 2 == 1)
        )
        if not can_derive and not has_outbox:
            return [self.build_once(self.build_publish(True, topic))]
        if not can_derive or (has_outbox and self.rng.random() < 0.7):
            value = "fresh()"
        else:
            self.handler.has_derived_event = True
        values = self.fill_fields(topic.declaration["fields"], "event_id", topic.entity, value)
        return [
            {
                "publish": topic.name,
                **({"outbox": "events"} if has_outbox else {}),
                "values": values,
            }
        ]

    def build_provider_call(self, is_payment: bool = False) -> Node:
        reference = f"derive({self.create_name(self.handler.label)}, {self.input_id})"
        step = {
            "call": self.rng.choice(PROVIDERS),
            "key": reference,
            "values": {"customer": "input.customer_id"},
        }
        if is_payment:
            step["call"] = self.rng.choices(PAYMENT_PROVIDERS, [5, 2, 1])[0]
            step["values"] = {"reference": reference, "amount": "input.amount"}
            step["as"] = "payment"
        if self.rng.random() < 0.3:
            step["retry"] = True
        return step

    def build_peer_call(self) -> Node:
        if not self.callees:
            return self.build_provider_call()
        weights = [
            25 if callee.category == "platform" else callee.call_depth**2 for callee in self.callees
        ]
        callee = self.rng.choices(self.callees, weights)[0]
        self.callees.remove(callee)
        self.handler.call_depth = max(self.handler.call_depth, callee.call_depth + 1)
        self.handler.output_rank = min(self.handler.output_rank, callee.output_rank)
        value = f"derive({self.create_name(self.handler.label)}, {self.input_id})"
        return {
            "call": callee.qualified_name,
            "values": self.fill_fields(callee.fields, callee.identity, callee.entity, value),
        }

    def build_increment(self) -> Node:
        if self.rng.random() < 0.5:
            return update_row(
                self.add_accounts(), "input.customer_id", {"points": "row.points + 1"}
            )
        table = self.add_table(
            self.create_name("totals"), self.handler.entity, {"total": "int"}, initial="present"
        )
        return update_row(table, self.entity_id, {"total": "row.total + input.amount"})

    def build_record(self) -> Node:
        table = self.add_table(
            self.create_name("records"),
            "record_id",
            {"owner_id": "string", "amount": "int"},
            initial="absent",
        )
        return insert_row(
            table, self.input_id, {"owner_id": "input.customer_id", "amount": "input.amount"}
        )

    def build_counter(self) -> None:
        body = [self.build_increment()]
        if self.rng.random() < 0.4:
            body.append(branch_on(self.choose_condition(), [self.build_record()]))
        if self.rng.random() < 0.15:
            body += self.build_publish(True)
        self.handler.steps = [self.build_once(body)]
        if self.rng.random() < 0.15:
            self.handler.steps[0]["on_error"] = [
                {"call": "metrics", "bookkeeping": True},
                {"fail": "database_error"},
            ]
        if self.rng.random() < 0.5:
            self.handler.faulty_steps = [{"transaction": body[:1]}]
            self.handler.bug = ("idempotency", "double credit: no inbox")
        else:
            self.handler.faulty_steps = [self.build_inbox(), branch_on("is_new", body[:1])]
            self.handler.bug = ("recoverability", "lost work: inbox committed first")

    def build_outbox(self) -> None:
        record = {**self.build_record(), "as": "is_new"}
        publishes = self.build_publish(True)
        body = publishes or [self.build_increment()]
        self.handler.steps = [{"transaction": [record, branch_on("is_new", body)]}]
        direct = [{key: value for key, value in step.items() if key != "outbox"} for step in body]
        self.handler.faulty_steps = [record, branch_on("is_new", direct)]
        self.handler.bug = ("recoverability", "lost work: effect after the commit")

    def build_payment(self) -> None:
        call = self.build_provider_call(True)
        ending = [self.build_record()]
        if self.rng.random() < 0.4:
            ending = [self.build_once(ending + self.build_publish(True))]
        self.handler.steps = [
            call,
            branch_on("payment.outcome == declined", [{"return": "declined"}]),
            *ending,
        ]
        seed_generated_key(self.handler, call)

    def build_notification(self) -> None:
        if self.rng.random() < 0.4:
            self.handler.steps = [
                {
                    "match": "input.channel",
                    "cases": {channel: [self.build_provider_call()] for channel in CHANNELS[:2]},
                    "else": [{"return": "ok"}],
                }
            ]
            return
        call, record = self.build_provider_call(), self.build_record()
        self.handler.steps = [call, record]
        self.handler.faulty_steps = [{**record, "as": "is_new"}, branch_on("is_new", [call])]
        self.handler.bug = ("recoverability", "lost work: recorded before the call")

    def build_delegation(self) -> None:
        steps = [self.build_peer_call()]
        if self.rng.random() < 0.35:
            steps.append(branch_on(self.choose_condition(), [self.build_peer_call()]))
        if self.rng.random() < 0.6:
            steps.append(self.build_record())
        if self.rng.random() < 0.2:
            steps += self.build_publish(False)
        self.handler.steps = steps

    def build_relay(self) -> None:
        steps = self.build_publish(False) or [self.build_record()]
        is_filtered = self.rng.random() < 0.6
        self.handler.steps = [branch_on(self.choose_condition(), steps)] if is_filtered else steps

    def build_balance_update(self) -> None:
        table, key = self.add_accounts(), "input.customer_id"
        read = {"read": table, "key": key, "as": "account"}
        values = {"balance": "account.balance + input.amount", "version": "account.version + 1"}
        write = update_row(table, key, values)
        if len(self.service.name) % 2:
            guarded = update_row(table, key, values, "row.version == account.version", "is_saved")
            self.handler.steps = [
                read,
                self.build_once([guarded, branch_on("not is_saved", [{"fail": "conflict"}])]),
            ]
        else:
            self.handler.steps = [self.build_once([{**read, "for_update": True}, write])]
        self.handler.faulty_steps = [read, self.build_once([write])]
        self.handler.bug = ("race_freedom", "race: lost update")

    def build_allocation(self) -> None:
        table = self.add_table(
            "quotas",
            self.handler.entity,
            {"free": "int"},
            initial="present",
            invariant="row.free >= 0",
        )
        refusal = [{"return": "exhausted", "rollback": True}]
        values = {"free": "row.free - 1"}
        unguarded = self.build_once(
            [
                {"read": table, "key": self.entity_id, "as": "quota"},
                branch_on("quota.free <= 0", refusal),
                update_row(table, self.entity_id, values),
            ]
        )
        if self.rng.random() < 0.5:
            self.handler.steps = [
                {"lock": table, "key": self.entity_id, "lifetime": "session", "steps": [unguarded]}
            ]
        else:
            self.handler.steps = [
                self.build_once(
                    [
                        update_row(table, self.entity_id, values, "row.free > 0", "is_taken"),
                        branch_on("not is_taken", refusal),
                    ]
                )
            ]
        self.handler.faulty_steps = [unguarded]
        self.handler.bug = ("race_freedom", "race: check, then act")

    def build_query(self) -> None:
        self.handler.steps = [
            {
                "read": self.add_accounts(),
                "key": "input.customer_id",
                "as": "account",
                "lagging": self.rng.random() < 0.3,
            },
            {"return": "ok", "values": {"balance": "account.balance"}},
        ]

    def build_projection(self) -> None:
        table = self.add_table(
            "view", self.handler.entity, {"version": "int", "amount": "int"}, initial="present"
        )
        values = {"version": "input.version", "amount": "input.amount"}
        self.handler.header["requires"] = {"ordering": {"key": self.handler.entity}}
        self.handler.steps = [
            update_row(table, self.entity_id, values, "row.version < input.version")
        ]
        self.handler.faulty_steps = [
            update_row(table, self.entity_id, values, "row.version != input.version")
        ]
        self.handler.bug = ("ordering", "race: an old version overwrites a newer one")

    def build_job(self) -> None:
        """Enqueue a job row, and add the pollers that execute it."""
        table = self.add_table(
            "jobs", "job_id", {"status": ["queued", "running", "done"]}, initial="absent"
        )
        self.handler.steps = [insert_row(table, self.input_id, {"status": "queued"})]
        key = "input.job_id"
        call = {"call": self.rng.choice(PROVIDERS), "key": f"derive({self.handler.label}, {key})"}
        steps = [call, update_row(table, key, {"status": "done"}, "row.status == queued")]
        pollers = [("worker", "row.status == queued", steps)]
        if self.rng.random() < 0.5:
            claim = update_row(table, key, {"status": "running"}, "row.status == queued", "is_won")
            steps[:] = [
                {**claim, "bookkeeping": True},
                branch_on("not is_won", [{"return": "ok"}]),
                call,
                update_row(table, key, {"status": "done"}, "row.status == running"),
            ]
            requeue = update_row(table, key, {"status": "queued"}, "row.status == running")
            pollers.append(
                (
                    "requeue",
                    "row.status == running and expired()",
                    [{**requeue, "bookkeeping": True}],
                )
            )
        for suffix, where, body in pollers:
            poller = Handler(
                self.service.name,
                f"{self.handler.name}_{suffix}",
                {"poll": {"table": table, "where": where}},
                {},
                "job_id",
                "job_id",
                {"routing": "round_robin"},
                body,
            )
            if suffix == "worker":
                seed_generated_key(poller, call)
            self.service.handlers.append(poller)

    def build_wide(self) -> None:
        """Draw handlers until one has 40 to 80 steps, 15 to 30 branches and 4 to 7 tables."""
        tables, callees = dict(self.service.tables), list(self.callees)
        while True:
            self.service.tables, self.callees, self.name_count = dict(tables), list(callees), 0
            self.handler.call_depth, self.handler.output_rank = 1, 10**6
            self.draw_wide_steps()
            steps = list_steps(self.handler.steps)
            branch_count = sum(("if" in step) + len(step.get("cases", ())) for step in steps)
            used = {
                step[verb]
                for step in steps
                for verb in ("read", "insert", "update")
                if verb in step
            }
            if 40 <= len(steps) <= 80 and 15 <= branch_count <= 30 and 4 <= len(used) <= 7:
                self.handler.category = "wide"
                return

    def draw_wide_steps(self) -> None:
        rng = self.rng
        rules = self.add_table(
            "rules",
            self.handler.entity,
            {
                "is_active": "bool",
                "has_bonus": "bool",
                "limit": "int",
                "plan": ["basic", "plus", "elite"],
            },
            initial="present",
        )
        steps: Steps = [{"read": rules, "key": self.entity_id, "as": "rule"}]
        refusal = {"rejected": True} if "request" in self.handler.header else {}
        checks = ["not rule.is_active", "input.amount > rule.limit"] + [
            f"{self.choose_condition()} and input.amount > {limit}" for limit in (5000, 8000, 9000)
        ]
        for index, condition in enumerate(rng.sample(checks, rng.randint(2, 5))):
            steps.append(branch_on(condition, [{"return": f"invalid_{index}", **refusal}]))

        def draw_condition() -> str:
            if rng.random() < 0.3:
                return rng.choice(["rule.has_bonus", "rule.plan == elite", "rule.plan != basic"])
            if rng.random() < 0.2:
                operator = rng.choice(["and", "or"])
                return f"{self.choose_condition()} {operator} {self.choose_condition()}"
            return self.choose_condition()

        amounts = ["input.amount", "1"]
        for noun in rng.sample(NOUNS, rng.randint(1, 4)):
            name = f"{noun}_fee"
            choices = [[{"let": {name: fee}}] for fee in rng.sample(range(1, 40), 3)]
            amounts.append(name)
            steps.append(
                branch_on(draw_condition(), *choices[:2])
                if rng.random() < 0.6
                else {
                    "match": "rule.plan",
                    "cases": {"basic": choices[0], "plus": choices[1]},
                    "else": choices[2],
                }
            )
        if rng.random() < 0.25:
            steps += [
                {
                    "call": rng.choice(QUERY_PROVIDERS),
                    "key": "input.customer_id",
                    "as": "screening",
                },
                branch_on("screening.outcome == review", [{"fail": "review_pending"}]),
            ]
        is_payment = rng.random() < 0.5
        first_call = self.build_provider_call(is_payment)
        steps.append(first_call)
        if is_payment:
            steps.append(branch_on("payment.outcome == declined", [{"return": "declined"}]))
        for _ in range(rng.randint(2, 4)):
            call = self.build_peer_call()
            alternative = [self.build_provider_call()] if rng.random() < 0.25 else None
            steps.append(
                branch_on(draw_condition(), [call], alternative) if rng.random() < 0.7 else call
            )
        columns = dict.fromkeys(rng.sample(NOUNS, 5), "int")
        keys = [("customer_id", "input.customer_id"), (self.handler.entity, self.entity_id)]
        targets = []
        for _ in range(rng.randint(1, 3)):
            column, key = rng.choice(keys)
            targets.append(
                (
                    self.add_table(
                        self.create_name("ledger"), column, dict(columns), initial="present"
                    ),
                    key,
                )
            )
        lines = self.add_table("lines", ["record_id", "line"], {"amount": "int"}, initial="absent")

        def draw_block(depth: int) -> Steps:
            draw = rng.random()
            if depth == 0 or (depth < 3 and draw < 0.25):
                then = [step for _ in range(rng.randint(1, 2)) for step in draw_block(depth + 1)]
                otherwise = draw_block(depth + 1) if rng.random() < 0.3 else None
                return [branch_on(draw_condition(), then, otherwise)]
            if draw < 0.55:
                return [
                    insert_row(
                        lines,
                        [self.input_id, self.create_name("line")],
                        {"amount": rng.choice(amounts)},
                    )
                ]
            table, key = rng.choice(targets)
            column = rng.choice(list(columns))
            if draw < 0.63:
                binding = self.create_name("current")
                return [
                    {"read": table, "key": key, "for_update": True, "as": binding},
                    branch_on(
                        f"{binding}.{column} < 100",
                        [update_row(table, key, {column: f"{binding}.{column} + 1"})],
                    ),
                ]
            return [update_row(table, key, {column: f"row.{column} + {rng.choice(amounts)}"})]

        body = [self.build_record() if rng.random() < 0.6 else self.build_increment()]
        body += [step for _ in range(rng.randint(4, 10)) for step in draw_block(0)]
        body += self.build_publish(True) if rng.random() < 0.6 else []
        commit = self.build_once(body)
        steps.append(commit)
        steps += [
            branch_on(draw_condition(), [self.build_provider_call()])
            for _ in range(rng.randint(0, 2))
        ]
        self.handler.steps = steps
        seed_generated_key(self.handler, first_call)
        if not is_payment:
            index = steps.index(commit)
            inbox, guarded = commit["transaction"]
            self.handler.faulty_steps = [
                *steps[:index],
                inbox,
                {"transaction": [guarded]},
                *steps[index + 1 :],
            ]
            self.handler.bug = ("recoverability", "lost work: inbox committed first")
