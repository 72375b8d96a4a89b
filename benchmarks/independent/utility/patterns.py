"""Service declarations and handler patterns of a telecom and energy utility."""

from copy import deepcopy
from dataclasses import dataclass, field
from random import Random
from typing import Any

Node = dict[str, Any]
Steps = list[Node]
KINDS = ["created", "changed", "suspended", "resumed", "closed"]
NOUNS = [
    "balance",
    "usage",
    "contract",
    "tariff",
    "invoice",
    "meter",
    "device",
    "bundle",
    "credit",
    "deposit",
    "allowance",
    "outage",
    "ticket",
    "address",
    "mandate",
    "discount",
    "quota",
    "reading",
    "settlement",
    "forecast",
]


@dataclass
class Bug:
    """The two step lists of an operation; `requirement` is violated by `faulty_steps`."""

    name: str
    requirement: str
    correct_steps: Steps
    faulty_steps: Steps
    is_active: bool = False


@dataclass
class Service:
    """The content of one service file and the metadata that edits need."""

    name: str
    entity: str
    layer: int
    activity: float
    tables: Node = field(default_factory=dict)
    operations: Node = field(default_factory=dict)
    facts: Node = field(default_factory=dict)
    externals: Node = field(default_factory=dict)
    flows: Node = field(default_factory=dict)
    bugs: dict[str, Bug] = field(default_factory=dict)
    styles: dict[str, str] = field(default_factory=dict)

    def add_operation(self, name: str, style: str, steps: Steps, **options: Any) -> None:
        self.operations[name] = {**options, "steps": steps}
        self.styles[name] = style
        self.facts[name] = {"routing": "round_robin"}
        if "subscribe" in options:
            self.facts[name]["delivery"] = "at_least_once"

    def set_bug(self, name: str, is_active: bool) -> None:
        bug = self.bugs[name]
        bug.is_active = is_active
        self.operations[name]["steps"] = bug.faulty_steps if is_active else bug.correct_steps


@dataclass
class Company:
    """All declarations; `endpoints` holds (operation id, entity field, layer, weight)."""

    services: list[Service] = field(default_factory=list)
    topics: Node = field(default_factory=dict)
    entities: dict[str, str] = field(default_factory=dict)
    weights: dict[str, float] = field(default_factory=dict)
    externals: Node = field(default_factory=dict)
    endpoints: list[tuple[str, str, int, float]] = field(default_factory=list)
    dead_letter_topics: set[str] = field(default_factory=set)


def build_fields(identity: str, entity: str) -> Node:
    return {
        identity: "string",
        "account_id": "string",
        entity: "string",
        "amount": {"int": {"min": 1}},
        "kind": list(KINDS),
    }


def build_branch(condition: str, then: Steps, otherwise: Steps | None = None) -> Node:
    return {"if": condition, "then": then, **({"else": otherwise} if otherwise else {})}


def build_insert(table: str, key: Any, binding: str = "", **values: Any) -> Node:
    return {
        "insert": table,
        "key": key,
        **({"values": values} if values else {}),
        "on_conflict": "ignore",
        **({"as": binding} if binding else {}),
    }


def build_transition(table: str, key: str, old: str, new: str, binding: str = "") -> Node:
    return {
        "update": table,
        "key": key,
        "where": f"row.status == {old}",
        "set": {"status": new},
        **({"as": binding} if binding else {}),
    }


class Handler:
    """Builds one operation of `service` that consumes `topic`, or a request if it is empty."""

    def __init__(
        self, company: Company, service: Service, random: Random, name: str, topic: str
    ) -> None:
        self.company, self.service, self.random = company, service, random
        self.name, self.topic, self.counter = name, topic, 0
        self.identity = "event_id" if topic else "request_id"
        self.entity = company.entities[topic] if topic else service.entity
        self.key, self.entity_key = f"input.{self.identity}", f"input.{self.entity}"
        self.options: Node = (
            {"subscribe": topic}
            if topic
            else {
                "request": {
                    "fields": build_fields(self.identity, self.entity),
                    "identity": self.identity,
                }
            }
        )
        self.nouns = random.sample(NOUNS, 4)

    def create_name(self, prefix: str) -> str:
        self.counter += 1
        return f"{prefix}_{self.counter}"

    def add_table(self, suffix: str, **declaration: Any) -> str:
        self.service.tables[f"{self.name}_{suffix}"] = declaration
        return f"{self.name}_{suffix}"

    def get_totals(self, index: int = 0) -> tuple[str, str]:
        """Return the name and key of a counter table that the service's operations share."""
        entity = self.entity if index else "account_id"
        name = f"{entity[:-3]}_{self.nouns[index]}s" if index else "accounts"
        self.service.tables.setdefault(
            name,
            {
                "key": entity,
                "initial": "present",
                "columns": {
                    "total": "int",
                    "event_count": "int",
                    "fees": "int",
                    "segment": ["consumer", "business", "wholesale"],
                    "is_exempt": "bool",
                },
            },
        )
        return name, f"input.{entity}"

    def build_increment(self, index: int = 0) -> Node:
        table, key = self.get_totals(index)
        column, change = self.random.choice(
            [("total", "+ input.amount"), ("event_count", "+ 1"), ("fees", "+ 2 * input.amount")]
        )
        return {"update": table, "key": key, "set": {column: f"row.{column} {change}"}}

    def build_claim(self) -> Node:
        # A column cannot hold an identifier and one derived from it, so topics share no inbox.
        if self.topic and self.service.layer % 2:
            table = f"{self.topic}_inbox"
            self.service.tables.setdefault(
                table, {"key": ["handler", "message_id"], "bookkeeping": True}
            )
            return build_insert(table, [f"'{self.name}'", self.key], "is_new")
        table = self.add_table("inbox", key=self.identity, bookkeeping=True)
        return build_insert(table, self.key, "is_new")

    def derive_key(self) -> str:
        return f"derive({self.create_name(f'{self.service.name}_{self.name}')}, {self.key})"

    def build_values(self, identity: str, value: str, entity: str) -> Node:
        # Most sends carry a fee of their own; the others forward the amount of the input.
        amount = "input.amount" if self.random.random() < 0.15 else self.random.randint(1, 400)
        return {
            identity: value,
            "account_id": "input.account_id",
            entity: self.entity_key,
            "amount": amount,
            "kind": "input.kind",
        }

    def build_publish(self, uses_outbox: bool = True) -> Node:
        weights = {
            name: weight**0.8
            for name, weight in self.company.weights.items()
            if name != self.topic and not name.endswith("_snapshots")
        }
        topic = self.random.choices(list(weights), list(weights.values()))[0]
        # The language refuses a derived identifier on a cycle, so back edges use fresh().
        order = list(self.company.weights)
        is_forward = (
            order.index(topic) > order.index(self.topic) if self.topic else self.service.layer == 5
        )
        uses_outbox = uses_outbox or not is_forward
        is_derived = not uses_outbox or (is_forward and self.random.random() < 0.6)
        value = self.derive_key() if is_derived else "fresh()"
        values = self.build_values("event_id", value, self.company.entities[topic])
        publish = {
            "publish": topic,
            **({"outbox": "events"} if uses_outbox else {}),
            "values": values,
        }
        if is_forward:
            return publish
        # A back edge advances `kind`, so that every cycle of sends terminates.
        index = self.random.randrange(len(KINDS) - 1)
        values["kind"] = self.random.choice(KINDS[index + 1 :])
        return build_branch(f"input.kind == {KINDS[index]}", [publish])

    def build_provider_call(self) -> Node:
        provider = self.random.choice(
            [
                "sms_gateway",
                "sms_gateway",
                "print_house",
                "erp",
                "network_manager",
                "market_hub",
                "credit_bureau",
            ]
        )
        self.company.externals[provider] = {"idempotency": "by_key", "once_per": "step"}
        label = self.create_name(f"{self.service.name}_{self.name}")
        return {
            "call": provider,
            "key": [f"'{label}'", self.key],
            "values": {"account_id": "input.account_id"},
        }

    def build_peer_call(self) -> Node:
        peers = [peer for peer in self.company.endpoints if peer[2] < self.service.layer]
        if not peers or self.random.random() < 0.25:
            return self.build_provider_call()
        target, entity, _, _ = self.random.choices(peers, [peer[3] for peer in peers])[0]
        values = self.build_values("request_id", self.derive_key(), entity)
        return {
            "call": target,
            "values": values,
            **({"retry": True} if self.random.random() < 0.3 else {}),
        }

    def add_bug(self, name: str, requirement: str, correct: Steps, faulty: Steps) -> Steps:
        self.service.bugs[self.name] = Bug(name, requirement, correct, faulty)
        return correct

    def build_inbox(self) -> Steps:
        claim = self.build_claim()
        work = [self.build_increment(index) for index in range(self.random.randint(1, 3))]
        if self.random.random() < 0.4:
            work.append(self.build_publish())
        correct = [{"transaction": [claim, build_branch("is_new", work)]}]
        if self.random.random() < 0.5:
            return self.add_bug(
                "inbox committed before the work",
                "recoverability",
                correct,
                [claim, build_branch("is_new", [{"transaction": work}])],
            )
        return self.add_bug("missing inbox", "idempotency", correct, [{"transaction": work}])

    def build_outbox(self) -> Steps:
        table = self.add_table("records", key=self.identity, columns={"amount": "int"})
        insert = build_insert(table, self.key, "is_new", amount="input.amount")
        publish = self.build_publish()
        direct = deepcopy(publish)
        del direct.get("then", [direct])[0]["outbox"]
        return self.add_bug(
            "publish after the commit",
            "recoverability",
            [{"transaction": [insert, build_branch("is_new", [publish])]}],
            [insert, build_branch("is_new", [direct])],
        )

    def build_charge(self) -> Steps:
        provider = f"{self.service.name}_{self.name}_acquirer"
        self.service.externals[provider] = {
            "idempotency": "by_key",
            "once_per": self.identity,
            "outcomes": ["ok", "declined"],
            "failed_outcomes": "declined",
        }
        call = {
            "call": provider,
            "key": self.key,
            "values": {"amount": "input.amount"},
            "as": "payment",
        }
        table = self.add_table("payments", key=self.identity, columns={"amount": "int"})
        rest = [
            build_branch("payment.outcome == declined", [{"return": "declined"}]),
            build_insert(table, self.key, amount="input.amount"),
        ]
        return self.add_bug(
            "double charge with a fresh key",
            "idempotency",
            [call, *rest],
            [{**call, "key": "fresh()"}, *rest],
        )

    def build_locked(self) -> Steps:
        table = self.add_table(
            "balances", key="account_id", columns={"total": "int"}, initial="present"
        )
        claim = self.build_claim()
        read = {"read": table, "key": "input.account_id", "as": "current"}
        write = {
            "update": table,
            "key": "input.account_id",
            "set": {"total": "current.total + input.amount"},
        }
        faulty = [{"transaction": [claim, build_branch("is_new", [read, write])]}]
        correct: Steps = [
            {"lock": table, "key": "input.account_id", "lifetime": "session", "steps": faulty}
        ]
        if self.random.random() < 0.5:
            correct = [
                {
                    "transaction": [
                        claim,
                        build_branch("is_new", [{**read, "for_update": True}, write]),
                    ]
                }
            ]
        return self.add_bug("lost update without a lock", "race_freedom", correct, faulty)

    def build_projection(self) -> Steps:
        table = self.add_table(
            "view", key=self.entity, initial="present", columns={"version": "int", "amount": "int"}
        )
        self.options["requires"] = {"ordering": {"key": self.entity}}
        write = {
            "update": table,
            "key": self.entity_key,
            "set": {"version": "input.version", "amount": "input.amount"},
        }
        return self.add_bug(
            "missing version guard",
            "ordering",
            [{**write, "where": "row.version < input.version"}],
            [write],
        )

    def build_orchestration(self) -> Steps:
        steps = [self.build_peer_call() for _ in range(self.random.randint(1, 3))]
        work = [self.build_increment(1)] if self.random.random() < 0.4 else []
        if self.random.random() < 0.25:
            publish = self.build_publish(False)
            (work if "if" in publish else steps).append(publish)
        if work:
            steps.append({"transaction": [self.build_claim(), build_branch("is_new", work)]})
        return steps

    def build_notification(self) -> Steps:
        kinds = self.random.sample(KINDS, self.random.randint(1, 4))
        return [
            {
                "match": "input.kind",
                "cases": {kind: [self.build_peer_call()] for kind in kinds},
                "else": [{"return": "ignored"}],
            }
        ]

    def build_query(self) -> Steps:
        table, key = self.get_totals(self.random.randrange(2))
        return [
            {"read": table, "key": key, "lagging": True, "as": "found"},
            {"return": "ok", "values": {"total": "found.total"}},
        ]

    def build_job(self) -> Steps:
        table = self.add_table(
            "jobs",
            key="job_id",
            initial="absent",
            final_state="row.status == done",
            columns={"status": ["queued", "done"], "account_id": "string"},
        )
        call = self.build_provider_call()
        call["key"][1] = "input.job_id"
        finish = build_transition(table, "input.job_id", "queued", "done")
        name = f"{self.name}_worker"
        self.service.add_operation(
            name, "poller", [call, finish], poll={"table": table, "where": "row.status == queued"}
        )
        self.service.bugs[name] = Bug(
            "job finished before its call", "recoverability", [call, finish], [finish, call]
        )
        return [build_insert(table, self.key, status="queued", account_id="input.account_id")]

    def build_dead_letter(self) -> Steps:
        table = self.add_table("results", key=self.identity)
        steps = [self.build_provider_call(), build_insert(table, self.key)]
        topic = f"{self.service.name}_{self.name}_dead_letters"
        self.company.topics[topic] = self.company.topics[self.topic]
        self.company.dead_letter_topics.add(self.topic)
        self.options["subscribe"] = {"topic": self.topic, "dead_letters": topic}
        self.service.add_operation(f"{self.name}_redrive", "redrive", steps, subscribe=topic)
        return steps

    def build_wide(self) -> Steps:
        """Validate, call peers, then apply business rules in an inbox transaction."""
        random = self.random
        steps: Steps = [
            build_branch(
                f"input.amount > {random.choice([5000, 90000])}",
                [{"return": "over_limit", "rejected": True}],
            )
        ]
        policy = self.add_table(
            "policies",
            key=self.entity,
            initial="present",
            columns={
                "is_regulated": "bool",
                "plan": ["prepaid", "postpaid", "fixed"],
                "threshold": "int",
            },
        )
        steps.append({"read": policy, "key": self.entity_key, "as": "policy"})
        conditions = [f"input.kind == {kind}" for kind in random.sample(KINDS, 3)] + [
            "policy.is_regulated",
            "policy.plan == prepaid",
            "policy.plan != fixed",
            "input.amount > policy.threshold",
            f"input.amount >= {random.randint(2, 500)}",
        ]
        for _ in range(random.randint(2, 4)):
            call = self.build_peer_call()
            steps.append(
                build_branch(random.choice(conditions), [call]) if random.random() < 0.7 else call
            )
        table_count = random.randint(2, 4)
        work: Steps = []
        for index in range(random.randint(1, 2)):
            table, key = self.get_totals(index)
            work.append({"read": table, "key": key, "for_update": True, "as": f"party_{index}"})
            conditions += [f"party_{index}.is_exempt", f"party_{index}.segment == business"]
        lines = self.add_table("lines", key=[self.identity, "rule"], columns={"amount": "int"})
        work.append(self.build_increment())
        work += [self.build_publish() for _ in range(random.choice([0, 1, 1, 2]))]

        def build_effect() -> Node:
            if random.random() < 0.45:
                return build_insert(
                    lines,
                    [self.key, f"'{self.create_name('rule')}'"],
                    amount=f"{random.randint(1, 9)} * input.amount",
                )
            return self.build_increment(random.randrange(table_count))

        def build_rule(branch_count: int) -> Node:
            then = [build_effect() for _ in range(random.choice([1, 1, 2]))]
            if branch_count > 1:
                then.append(build_rule(branch_count - 1))
            return build_branch(
                " and ".join(random.sample(conditions, random.choice([1, 1, 2]))),
                then,
                [build_effect()] if random.random() < 0.3 else None,
            )

        remaining = random.randint(13, 22)
        while remaining > 0:
            branch_count = min(remaining, random.randint(1, 3))
            work.append(build_rule(branch_count))
            remaining -= branch_count
        claim = self.build_claim()
        tail = [self.build_peer_call()] if random.random() < 0.4 else []
        return self.add_bug(
            "inbox committed before the work",
            "recoverability",
            [*steps, {"transaction": [claim, build_branch("is_new", work)]}, *tail],
            [*steps, claim, build_branch("is_new", [{"transaction": work}]), *tail],
        )


def add_handler(
    company: Company, service: Service, random: Random, suffix: str = "", topic: str | None = None
) -> None:
    """Add one operation; a `topic` of None selects the input at random."""
    if topic is None:
        is_subscriber = random.random() < (0.58 if service.layer else 0.25)
        topic = random.choices(list(company.weights), list(company.weights.values()))[0]
        topic = topic if is_subscriber else ""
    styles = {
        "inbox": 20,
        "outbox": 9,
        "charge": 4,
        "locked": 7,
        "orchestration": 17,
        "notification": 7,
        "job": 7,
        "wide": 13,
        "query": 0 if topic else 14,
    }
    if topic and not suffix and company.weights[topic] < 4:
        styles["dead_letter"] = 2
    style = random.choices(list(styles), list(styles.values()))[0]
    style = "projection" if topic.endswith("_snapshots") else style
    verb = random.choice(["apply", "record", "process", "adjust", "register"])
    name = f"{verb}_{random.choice(NOUNS)}_{suffix or len(service.operations)}"
    handler = Handler(company, service, random, name, topic)
    steps = getattr(handler, f"build_{style}")()
    service.add_operation(name, style, steps, **handler.options)
    if topic and style != "dead_letter" and random.random() < 0.4:
        service.facts[name] = {
            "preset": {
                "broker": "kafka",
                "key": "account_id",
                "acknowledge": "after_handler",
                "on_failure": "retry",
            }
        }
    if not topic and not suffix and style != "charge":
        weight = random.paretovariate(1.3) * (5 if service.layer == 0 else 1)
        company.endpoints.append((f"{service.name}.{name}", service.entity, service.layer, weight))
