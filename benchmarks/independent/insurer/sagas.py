"""Builders of sagas in four styles, and of the models with contended rows."""

import itertools
import random

from handlers import (
    AMOUNT,
    Handler,
    Node,
    Service,
    Steps,
    Topic,
    branch_on,
    insert_row,
    seed_generated_key,
    update_row,
)

STYLES = ["status_row", "request", "choreography", "workflow"]


class SagaBuilder:
    """Adds one saga. The last of `participants` takes the payment, and the others reserve."""

    def __init__(
        self, rng: random.Random, name: str, style: str, owner: Service, participants: list[Service]
    ) -> None:
        self.rng, self.name, self.style = rng, name, style
        self.owner, self.participants = owner, participants
        self.entity = owner.entity
        self.key = f"input.{self.entity}"
        self.fields = {self.entity: "string", "product_id": "string", "amount": AMOUNT}
        self.values = {name: f"input.{name}" for name in self.fields}
        self.request = {"request": {"fields": self.fields, "identity": self.entity}}
        self.last_index = len(participants) - 1
        self.counted_indexes: list[int] = []
        self.topics: list[Topic] = []
        if rng.random() < 0.45:
            count = rng.randint(1, min(3, self.last_index))
            self.counted_indexes = sorted(rng.sample(range(self.last_index), count))
            indexes = self.counted_indexes
            owner.flows[name] = {
                "key": self.entity,
                "counters": ["charged"]
                + [f"{counter}_{index}" for index in indexes for counter in ("held", "released")],
                "invariant": ["row.charged <= 1"]
                + [f"row.released_{index} <= row.held_{index}" for index in indexes],
                "final_state": [
                    f"row.held_{index} == row.released_{index} + row.charged" for index in indexes
                ],
            }

    def add_handler(self, service: Service, verb: str, header: Node, steps: Steps) -> Handler:
        facts = {"routing": "round_robin"}
        if "subscribe" in header:
            facts["delivery"] = "at_least_once"
        handler = Handler(
            service.name,
            f"{verb}_{self.name}",
            dict(header),
            self.fields,
            self.entity,
            self.entity,
            facts,
            steps,
            category="saga",
        )
        service.handlers.append(handler)
        return handler

    def build_counts(self, counter: str, index: int) -> Node:
        if index == self.last_index and self.counted_indexes:
            return {"counts": {f"{self.name}.charged": self.key}}
        if index in self.counted_indexes:
            return {"counts": {f"{self.name}.{counter}_{index}": self.key}}
        return {}

    def add_participant(
        self,
        index: int,
        headers: tuple[Node, Node],
        success: Steps,
        failure: Steps,
        release_condition: str = "",
    ) -> None:
        service, key = self.participants[index], self.key
        is_payment = index == self.last_index
        held, released = self.build_counts("held", index), self.build_counts("released", index)
        call = None
        if is_payment or (self.style != "status_row" and self.rng.random() < 0.5):
            provider = f"{self.name}_{'psp' if is_payment else f'supplier_{index}'}"
            service.externals[provider] = {
                "idempotency": "by_key",
                "once_per": self.entity,
                "outcomes": ["ok", "refused"],
                "failed_outcomes": "refused",
            }
            call = {
                "call": provider,
                "key": key,
                "values": {"amount": "input.amount"},
                "as": "result",
                **held,
            }
            steps = [call, branch_on("result.outcome == refused", failure, success)]
            release = [{"call": f"{provider}_cancel", "key": key, **released}]
            if not is_payment:
                service.externals[f"{provider}_cancel"] = {
                    "idempotency": "by_key",
                    "once_per": self.entity,
                }
        else:
            holds, stock = f"{self.name}_holds", f"{self.name}_stock"
            service.tables[holds] = {
                "key": self.entity,
                "initial": "absent",
                "columns": {"is_granted": "bool", "is_released": "bool"},
            }
            service.tables[stock] = {
                "key": "product_id",
                "columns": {"free": "int"},
                "initial": "present",
                "invariant": "row.free >= 0",
            }
            empty = {"is_granted": False, "is_released": False}
            take = update_row(
                stock, "input.product_id", {"free": "row.free - 1"}, "row.free > 0", "is_taken"
            )
            claim = {**insert_row(holds, key, empty, "is_new"), "bookkeeping": True}
            tombstone = [insert_row(holds, key, empty)] if self.style == "status_row" else []
            steps = [
                {
                    "transaction": [
                        claim,
                        branch_on(
                            "is_new",
                            [
                                {**take, **held},
                                branch_on(
                                    "is_taken", [update_row(holds, key, {"is_granted": True})]
                                ),
                            ],
                        ),
                    ]
                },
                {"read": holds, "key": key, "as": "hold"},
                branch_on("hold.is_granted", success, failure),
            ]
            restore = update_row(stock, "input.product_id", {"free": "row.free + 1"})
            release = [
                {
                    "transaction": [
                        *tombstone,
                        update_row(
                            holds,
                            key,
                            {"is_released": True},
                            "row.is_granted and not row.is_released",
                            "is_freed",
                        ),
                        branch_on("is_freed", [{**restore, **released}]),
                    ]
                }
            ]
        handler = self.add_handler(service, "pay" if is_payment else "reserve", headers[0], steps)
        if call and is_payment:
            seed_generated_key(handler, call)
        if not is_payment:
            steps = [branch_on(release_condition, release)] if release_condition else release
            handler = self.add_handler(service, "release", headers[1], steps)
            handler.facts["early_inputs"] = "possible" if self.style == "status_row" else "excluded"

    def build_call(self, index: int, is_release: bool = False) -> Node:
        verb = "release" if is_release else "pay" if index == self.last_index else "reserve"
        step = {
            "call": f"{self.participants[index].name}.{verb}_{self.name}",
            "values": self.values,
        }
        return step if is_release else {**step, "as": f"step_{index}"}

    def build_saga(self) -> list[Topic]:
        if self.style == "choreography":
            self.build_choreography()
            return self.topics
        for index in range(len(self.participants)):
            self.add_participant(
                index, (self.request, self.request), [{"return": "ok"}], [{"return": "refused"}]
            )
        if self.style == "status_row":
            self.build_status_row()
        else:
            self.build_orchestrator()
        return []

    def build_orchestrator(self) -> None:
        def build_compensation(count: int) -> Steps:
            return [
                {**self.build_call(index, True), "compensates": f"step_{index}"}
                for index in reversed(range(count))
            ]

        steps: Steps = []
        is_durable = self.style == "workflow"
        has_signal = is_durable and self.rng.random() < 0.5
        for index in range(len(self.participants)):
            if has_signal and index == self.last_index:
                steps += [
                    {"wait": "withdraw", "timeout": "15m", "as": "is_withdrawn"},
                    branch_on(
                        "is_withdrawn", [*build_compensation(index), {"return": "withdrawn"}]
                    ),
                ]
            steps += [
                self.build_call(index),
                branch_on(
                    f"step_{index}.outcome != ok",
                    [*build_compensation(index), {"return": "failed"}],
                ),
            ]
        table = f"{self.name}_confirmations"
        self.owner.tables[table] = {"key": self.entity, "initial": "absent"}
        steps.append(insert_row(table, self.key))
        header = {**self.request, **({"durable": True} if is_durable else {})}
        workflow = self.add_handler(self.owner, "run", header, steps)
        if has_signal:
            self.add_handler(
                self.owner,
                "withdraw",
                self.request,
                [{"signal": workflow.name, "name": "withdraw", "key": self.key}],
            )

    def build_status_row(self) -> None:
        table = f"{self.name}_sagas"
        stages = [f"stage_{index}" for index in range(len(self.participants))] + ["confirmed"]
        transitions = {
            stage: [successor, "cancelling"] for stage, successor in itertools.pairwise(stages)
        }
        self.owner.tables[table] = {
            "key": self.entity,
            "initial": "absent",
            "columns": {
                "status": [*stages, "cancelling", "cancelled"],
                "product_id": "string",
                "amount": AMOUNT,
            },
            "transitions": {"status": {**transitions, "cancelling": ["cancelled"]}},
            "final_state": "row.status == confirmed or row.status == cancelled",
        }
        self.add_handler(
            self.owner,
            "start",
            self.request,
            [
                insert_row(
                    table,
                    self.key,
                    {
                        "status": stages[0],
                        "product_id": "input.product_id",
                        "amount": "input.amount",
                    },
                )
            ],
        )
        for index, stage in enumerate(stages[:-1]):
            where = f"row.status == {stage}"
            poll = {
                "table": table,
                "where": where,
                "abandoned": "row.status in [cancelling, cancelled]",
            }
            self.add_handler(
                self.owner,
                f"advance_{index}",
                {"poll": poll},
                [
                    self.build_call(index),
                    branch_on(
                        f"step_{index}.outcome == ok",
                        [update_row(table, self.key, {"status": stages[index + 1]}, where)],
                        [update_row(table, self.key, {"status": "cancelling"}, where)],
                    ),
                ],
            )
        where = f"row.status in [{', '.join(stages[:-2])}]"
        self.add_handler(
            self.owner,
            "expire",
            {"poll": {"table": table, "where": f"{where} and expired()"}},
            [update_row(table, self.key, {"status": "cancelling"}, where)],
        )
        where = "row.status == cancelling"
        self.add_handler(
            self.owner,
            "compensate",
            {"poll": {"table": table, "where": where}},
            [
                *(self.build_call(index, True) for index in reversed(range(self.last_index))),
                update_row(table, self.key, {"status": "cancelled"}, where),
            ],
        )

    def build_choreography(self) -> None:
        count = len(self.participants)
        has_message_types = count > 4 or self.rng.random() < 0.3

        def add_topic(suffix: str, declaration: Node) -> str:
            name = f"{self.name}_{suffix}"
            self.topics.append(Topic(name, self.owner.domain, self.entity, -1, 0, declaration))
            return name

        if has_message_types:
            topic = add_topic(
                "events",
                {
                    "fields": self.fields,
                    "identity": [self.entity, "message"],
                    "messages": {f"stage_{index}": {} for index in range(count + 1)},
                },
            )
            sends = [{"publish": topic, "message": f"stage_{index}"} for index in range(count + 1)]
            inputs = [
                {"subscribe": {"topic": topic, "messages": send["message"]}} for send in sends
            ]
        else:
            sends = [
                {
                    "publish": add_topic(
                        f"stage_{index}", {"fields": self.fields, "identity": self.entity}
                    )
                }
                for index in range(count + 1)
            ]
            inputs = [{"subscribe": send["publish"]} for send in sends]
        failures = add_topic(
            "failed",
            {
                "fields": {**self.fields, "stage": {"namespace": "messages", "type": "int"}},
                "identity": [self.entity, "stage"],
            },
        )
        for index in range(count):
            self.add_participant(
                index,
                (inputs[index], {"subscribe": failures}),
                [{**sends[index + 1], "values": self.values}],
                [{"publish": failures, "values": {**self.values, "stage": index}}],
                f"input.stage > {index}",
            )
        table = f"{self.name}_orders"
        self.owner.tables[table] = {
            "key": self.entity,
            "initial": "absent",
            "columns": {"status": ["pending", "confirmed", "failed"]},
        }
        self.add_handler(
            self.owner,
            "start",
            self.request,
            [
                {
                    "transaction": [
                        insert_row(table, self.key, {"status": "pending"}, "is_new"),
                        branch_on(
                            "is_new", [{**sends[0], "outbox": "events", "values": self.values}]
                        ),
                    ]
                }
            ],
        )
        for verb, header, status in (
            ("confirm", inputs[-1], "confirmed"),
            ("reject", {"subscribe": failures}, "failed"),
        ):
            handler = self.add_handler(
                self.owner,
                verb,
                header,
                [update_row(table, self.key, {"status": status}, "row.status == pending")],
            )
            handler.facts["early_inputs"] = "excluded"


def build_hot_models() -> dict[str, Node]:
    """Return four models with contended rows and raised bounds, two with ordered inputs."""
    key = "input.resource_id"
    inbox = insert_row("inbox", "input.event_id", None, "is_new")
    read = {"read": "resources", "key": key, "as": "current"}
    designs = {
        "seat_inventory": (
            False,
            [
                {
                    "transaction": [
                        inbox,
                        branch_on(
                            "is_new",
                            [
                                {**read, "for_update": True},
                                branch_on(
                                    "current.total < input.amount",
                                    [{"return": "sold_out", "rollback": True}],
                                ),
                                update_row(
                                    "resources", key, {"total": "current.total - input.amount"}
                                ),
                            ],
                        ),
                    ]
                }
            ],
        ),
        "miles_wallet": (
            False,
            [
                read,
                {
                    "transaction": [
                        inbox,
                        branch_on(
                            "is_new",
                            [
                                update_row(
                                    "resources",
                                    key,
                                    {
                                        "total": "current.total + input.amount",
                                        "version": "current.version + 1",
                                    },
                                    "row.version == current.version",
                                    "is_saved",
                                ),
                                branch_on("not is_saved", [{"fail": "conflict"}]),
                            ],
                        ),
                    ]
                },
            ],
        ),
        "fare_projection": (
            True,
            [
                {
                    "transaction": [
                        {**read, "for_update": True},
                        branch_on(
                            "current.version < input.version",
                            [
                                update_row(
                                    "resources",
                                    key,
                                    {"total": "input.amount", "version": "input.version"},
                                )
                            ],
                        ),
                    ]
                }
            ],
        ),
        "policy_coverage": (
            True,
            [
                {
                    "transaction": [
                        inbox,
                        branch_on(
                            "is_new", [update_row("resources", key, {"total": "input.amount"})]
                        ),
                    ]
                }
            ],
        ),
    }
    models = {}
    for name, (is_ordered, steps) in designs.items():
        fields: Node = {"event_id": "string", "resource_id": "string", "amount": AMOUNT}
        operation = {
            "subscribe": "changes",
            "steps": steps,
            "bounds": {"inputs": 4, "concurrency": 4, "retries": 3, "redeliveries": 2},
        }
        facts: Node = {"delivery": "at_least_once", "routing": "round_robin"}
        runtime: Node = {"operations": {f"{name}.apply": facts}}
        if is_ordered:
            operation["requires"] = {"ordering": {"key": "resource_id"}}
        if name == "fare_projection":
            fields["version"] = "sequence"
        if name == "policy_coverage":
            facts.update(routing={"key": "resource_id"}, pool="workers", after_failure="block")
            runtime["pools"] = {"workers": {"concurrency": 1, "handoff": "exclusive"}}
            runtime["topics"] = {
                "changes": {"ordering": {"key": "resource_id"}, "publish_order": "preserved"}
            }
        tables = {
            "inbox": {"key": "event_id", "bookkeeping": True, "initial": "absent"},
            "resources": {
                "key": "resource_id",
                "initial": "present",
                "columns": {"total": "int", "version": "int"},
            },
        }
        models[name] = {
            "topics": {"changes": {"fields": fields, "identity": "event_id"}},
            "services": {name: {"tables": tables, "operations": {"apply": operation}}},
            "runtime": runtime,
        }
    return models
