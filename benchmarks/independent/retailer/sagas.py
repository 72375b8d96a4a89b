"""Builders of the sagas and of the cycles between topics."""

from __future__ import annotations

import itertools
import random

from handlers import Node, Service, Steps, build_if, build_subscriber_facts

STYLES = ["pollers", "request", "choreography", "workflow"]
PHASES = [
    "stock",
    "credit",
    "slot",
    "voucher",
    "tax",
    "label",
    "payment",
    "insurance",
    "budget",
    "locker",
]


class SagaBuilder:
    """Adds one saga to its coordinator and its participants."""

    def __init__(
        self, rng: random.Random, name: str, coordinator: Service, participants: list[Service]
    ) -> None:
        self.rng, self.name, self.coordinator, self.participants = (
            rng,
            name,
            coordinator,
            participants,
        )
        self.key_name = coordinator.entity
        self.key = f"input.{self.key_name}"
        self.phases = rng.sample(PHASES, len(participants))
        self.fields: Node = {self.key_name: "string", "resource_id": "string", "amount": "int"}
        self.values = {name: f"input.{name}" for name in self.fields}
        self.request = {"request": {"fields": self.fields, "identity": self.key_name}}
        self.has_flow = rng.random() < 0.4
        self.externals: Node = {}
        self.topics: Node = {}
        self.flows: Node = {}
        self.can_refuse = [
            index == len(participants) - 1 or rng.random() < 0.5
            for index in range(len(participants))
        ]

    def add_definition(self, service: Service, name: str, definition: Node) -> None:
        service.definitions[name] = definition
        is_subscriber = "subscribe" in definition
        service.facts[name] = (
            build_subscriber_facts(service, self.key_name)
            if is_subscriber
            else {"routing": "round_robin"}
        )

    def build_counts(self, index: int, action: str) -> Node:
        return (
            {"counts": {f"{self.name}.{self.phases[index]}_{action}": self.key}}
            if self.has_flow and index < 2
            else {}
        )

    def add_flow(self, final_state: bool) -> None:
        if not self.has_flow:
            return
        first, second = self.phases[:2]
        flow: Node = {
            "key": self.key_name,
            "counters": [
                f"{phase}_{action}" for phase in (first, second) for action in ("held", "released")
            ],
            "invariant": [
                f"row.{phase}_{action} <= 1"
                for phase in (first, second)
                for action in ("held", "released")
            ],
        }
        if final_state:
            flow["final_state"] = f"row.{first}_held - row.{first}_released <= row.{second}_held"
        self.flows[self.name] = flow

    def build_participant_steps(self, index: int) -> tuple[Steps, str | None, Steps]:
        """Return the forward steps, the condition of a refusal and the compensating steps."""
        service, prefix = self.participants[index], f"{self.name}_{self.phases[index]}"
        held, released = self.build_counts(index, "held"), self.build_counts(index, "released")
        can_refuse = self.can_refuse[index]
        if self.rng.random() < 0.4:
            provider = f"{prefix}_provider"
            outcomes = (
                {"outcomes": ["ok", "declined"], "failed_outcomes": ["declined"]}
                if can_refuse
                else {}
            )
            self.externals[provider] = {
                "idempotency": "by_key",
                "once_per": self.key_name,
                **outcomes,
            }
            self.externals[f"{provider}_voids"] = {
                "idempotency": "by_key",
                "once_per": self.key_name,
            }
            return (
                [
                    {
                        "call": provider,
                        "key": self.key,
                        "values": {"amount": "input.amount"},
                        "as": "result",
                        **held,
                    }
                ],
                "result.outcome == declined" if can_refuse else None,
                [{"call": f"{provider}_voids", "key": self.key, **released}],
            )
        holds, capacity = f"{prefix}_holds", f"{prefix}_capacity"
        service.tables[holds] = {
            "key": self.key_name,
            "columns": {"status": ["held", "refused", "released"]},
            "initial": "absent",
            "bookkeeping": True,
        }
        service.tables[capacity] = {
            "key": "resource_id",
            "columns": {"free": "int"},
            "initial": "present",
        }
        take = {
            "update": capacity,
            "key": "input.resource_id",
            "set": {"free": "row.free - 1"},
            **held,
        }
        body = [take]
        if can_refuse:
            body = [
                {**take, "where": "row.free > 0", "as": "is_taken"},
                build_if(
                    "not is_taken",
                    [{"update": holds, "key": self.key, "set": {"status": "refused"}}],
                ),
            ]
        insert = {"insert": holds, "key": self.key, "on_conflict": "ignore"}
        forward = [
            {
                "transaction": [
                    {**insert, "values": {"status": "held"}, "as": "is_new"},
                    build_if("is_new", body),
                ]
            },
            {"read": holds, "key": self.key, "as": "hold"},
        ]
        backward = [
            {
                "transaction": [
                    {**insert, "values": {"status": "refused"}},
                    {
                        "update": holds,
                        "key": self.key,
                        "where": "row.status == held",
                        "set": {"status": "released"},
                        "as": "is_released",
                    },
                    build_if(
                        "is_released",
                        [
                            {
                                "update": capacity,
                                "key": "input.resource_id",
                                "set": {"free": "row.free + 1"},
                                **released,
                            }
                        ],
                    ),
                ]
            }
        ]
        return forward, "hold.status == refused", backward

    def add_request_participants(self) -> None:
        for index, service in enumerate(self.participants):
            forward, refusal, backward = self.build_participant_steps(index)
            if refusal:
                forward.append(build_if(refusal, [{"return": "refused", "rejected": True}]))
            self.add_definition(service, f"reserve_{self.name}", {**self.request, "steps": forward})
            self.add_definition(
                service, f"release_{self.name}", {**self.request, "steps": backward}
            )

    def build_call(self, index: int, action: str) -> Node:
        return {
            "call": f"{self.participants[index].name}.{action}_{self.name}",
            "values": self.values,
        }

    def build_reserve(self, index: int) -> Node:
        return {**self.build_call(index, "reserve"), "as": f"{self.phases[index]}_result"}

    def build_releases(self, count: int) -> Steps:
        return [
            {**self.build_call(index, "release"), "compensates": f"{self.phases[index]}_result"}
            for index in reversed(range(count))
        ]

    def add_pollers(self) -> None:
        self.add_request_participants()
        self.add_flow(final_state=False)
        table = f"{self.name}_sagas"
        statuses = [f"needs_{phase}" for phase in self.phases] + ["completed"]
        transitions = {old: [new, "cancelling"] for old, new in itertools.pairwise(statuses)}
        self.coordinator.tables[table] = {
            "key": self.key_name,
            "initial": "absent",
            "columns": {
                "status": [*statuses, "cancelling", "cancelled"],
                "resource_id": "string",
                "amount": "int",
            },
            "transitions": {"status": {**transitions, "cancelling": ["cancelled"]}},
            "final_state": "row.status == completed or row.status == cancelled",
        }

        def build_transition(condition: str, status: str) -> Node:
            return {
                "update": table,
                "key": self.key,
                "where": condition,
                "set": {"status": status},
                "bookkeeping": True,
            }

        def add_poller(name: str, condition: str, steps: Steps) -> None:
            poll = {"table": table, "where": condition}
            if name.startswith("advance_"):
                poll["abandoned"] = "row.status in [cancelling, cancelled]"
            self.add_definition(
                self.coordinator, f"{name}_{self.name}", {"poll": poll, "steps": steps}
            )

        self.add_definition(
            self.coordinator,
            f"start_{self.name}",
            {
                **self.request,
                "steps": [
                    {
                        "insert": table,
                        "key": self.key,
                        "on_conflict": "ignore",
                        "values": {
                            "status": statuses[0],
                            "resource_id": "input.resource_id",
                            "amount": "input.amount",
                        },
                    },
                    {"return": "accepted"},
                ],
            },
        )
        for index, phase in enumerate(self.phases):
            condition = f"row.status == {statuses[index]}"
            add_poller(
                f"advance_{phase}",
                condition,
                [
                    self.build_reserve(index),
                    build_if(
                        f"{phase}_result.outcome == ok",
                        [build_transition(condition, statuses[index + 1])],
                        [build_transition(condition, "cancelling")],
                    ),
                ],
            )
        is_pending = f"row.status in [{', '.join(statuses[:-1])}]"
        add_poller(
            "expire", f"{is_pending} and expired()", [build_transition(is_pending, "cancelling")]
        )
        add_poller(
            "cancel",
            "row.status == cancelling",
            [
                *(self.build_call(index, "release") for index in reversed(range(len(self.phases)))),
                build_transition("row.status == cancelling", "cancelled"),
            ],
        )

    def build_orchestration(self) -> Steps:
        steps: Steps = []
        for index, phase in enumerate(self.phases):
            steps += [
                self.build_reserve(index),
                build_if(
                    f"{phase}_result.outcome != ok",
                    [*self.build_releases(index), {"return": f"{phase}_refused", "rejected": True}],
                ),
            ]
        return steps

    def build_completion(self) -> Node:
        table = f"{self.name}_completions"
        self.coordinator.tables[table] = {
            "key": self.key_name,
            "columns": {"amount": "int"},
            "initial": "absent",
        }
        return {
            "insert": table,
            "key": self.key,
            "values": {"amount": "input.amount"},
            "on_conflict": "ignore",
        }

    def add_request(self) -> None:
        self.add_request_participants()
        self.add_flow(final_state=True)
        steps = self.build_orchestration()
        if self.rng.random() < 0.5:
            table = f"{self.name}_decisions"
            self.coordinator.tables[table] = {
                "key": self.key_name,
                "columns": {"is_confirmed": "bool"},
                "initial": "absent",
                "bookkeeping": True,
            }
            steps[-2:] = [
                {**steps[-2], "on_timeout": [], "reconciles": True},
                {
                    "insert": table,
                    "key": self.key,
                    "on_conflict": "ignore",
                    "values": {"is_confirmed": f"{self.phases[-1]}_result.outcome == ok"},
                },
                {"read": table, "key": self.key, "as": "decision"},
                build_if(
                    "not decision.is_confirmed",
                    [
                        *self.build_releases(len(self.phases)),
                        {"return": "not_confirmed", "rejected": True},
                    ],
                ),
            ]
        self.add_definition(
            self.coordinator,
            f"run_{self.name}",
            {**self.request, "steps": [*steps, self.build_completion()]},
        )

    def add_workflow(self) -> None:
        self.add_request_participants()
        self.add_flow(final_state=True)
        steps = [*self.build_orchestration(), self.build_completion()]
        if self.rng.random() < 0.6:
            steps = [
                {"wait": "cancel", "timeout": "30m", "as": "is_cancelled"},
                build_if("is_cancelled", [{"return": "cancelled"}]),
                *steps,
            ]
            self.add_definition(
                self.coordinator,
                f"cancel_{self.name}",
                {
                    "request": {"fields": {self.key_name: "string"}, "identity": self.key_name},
                    "steps": [{"signal": f"run_{self.name}", "name": "cancel", "key": self.key}],
                },
            )
        self.add_definition(
            self.coordinator, f"run_{self.name}", {**self.request, "durable": True, "steps": steps}
        )

    def add_choreography(self) -> None:
        self.add_flow(final_state=True)
        topic = f"{self.name}_events"
        messages: Node = {}
        self.topics[topic] = {
            "fields": self.fields,
            "identity": [self.key_name, "message"],
            "messages": messages,
        }

        def build_publish(message: str) -> Node:
            messages[message] = {}
            return {"publish": topic, "message": message, "values": self.values}

        def add_subscriber(service: Service, name: str, message: str, steps: Steps) -> None:
            self.add_definition(
                service,
                f"{name}_{self.name}",
                {"subscribe": {"topic": topic, "messages": message}, "steps": steps},
            )

        table = f"{self.name}_cases"
        self.coordinator.tables[table] = {
            "key": self.key_name,
            "columns": {"status": ["open", "completed", "failed"]},
            "initial": "absent",
        }
        self.add_definition(
            self.coordinator,
            f"start_{self.name}",
            {
                **self.request,
                "steps": [
                    {
                        "transaction": [
                            {
                                "insert": table,
                                "key": self.key,
                                "values": {"status": "open"},
                                "on_conflict": "ignore",
                                "as": "is_new",
                            },
                            build_if("is_new", [{**build_publish("started"), "outbox": "events"}]),
                        ]
                    }
                ],
            },
        )
        previous = "started"
        for index, (service, phase) in enumerate(zip(self.participants, self.phases, strict=False)):
            forward, refusal, backward = self.build_participant_steps(index)
            success, failure = build_publish(f"{phase}_held"), build_publish("failed")
            add_subscriber(
                service,
                "reserve",
                previous,
                [*forward, build_if(refusal, [failure], [success]) if refusal else success],
            )
            if index + 1 < len(self.phases):
                add_subscriber(service, "release", "failed", backward)
            previous = f"{phase}_held"
        for name, message, status in (
            ("complete", previous, "completed"),
            ("abort", "failed", "failed"),
        ):
            add_subscriber(
                self.coordinator,
                name,
                message,
                [
                    {
                        "update": table,
                        "key": self.key,
                        "where": "row.status == open",
                        "set": {"status": status},
                    }
                ],
            )
            self.coordinator.facts[f"{name}_{self.name}"]["early_inputs"] = "excluded"


def add_cycle(name: str, services: list[Service]) -> Node:
    """Add replicas that forward one identifier around a ring of topics, and return the topics."""
    fields = {"change_id": "string", "record_id": "string", "amount": "int"}
    values = {field_name: f"input.{field_name}" for field_name in fields}
    topics = [f"{name}_from_{service.name}" for service in services]
    for index, service in enumerate(services):
        table = f"{name}_changes"
        service.tables[table] = {
            "key": "change_id",
            "columns": {"amount": "int"},
            "initial": "absent",
        }
        steps = [
            {
                "transaction": [
                    {
                        "insert": table,
                        "key": "input.change_id",
                        "values": {"amount": "input.amount"},
                        "on_conflict": "ignore",
                        "as": "is_new",
                    },
                    build_if(
                        "is_new", [{"publish": topics[index], "outbox": "events", "values": values}]
                    ),
                ]
            }
        ]
        service.definitions[f"replicate_{name}"] = {"subscribe": topics[index - 1], "steps": steps}
        service.facts[f"replicate_{name}"] = build_subscriber_facts(service, "record_id")
    return {
        topic: {"fields": dict(fields), "identity": "change_id", "open": True} for topic in topics
    }
