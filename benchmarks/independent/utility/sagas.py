"""Sagas in four styles: status row, compensating request, workflow and choreography."""

from random import Random

from patterns import Company, Node, Service, Steps, build_branch, build_insert, build_transition

KEY = "input.order_id"
VALUES = {"order_id": KEY}
REQUEST = {"fields": {"order_id": "string"}, "identity": "order_id"}


def add_participant(service: Service, saga: str, random: Random) -> tuple[str, str]:
    """Add a reservation and its release with a tombstone; return both operation ids."""
    table = f"{saga}_holds"
    service.tables[table] = {
        "key": "order_id",
        "initial": "absent",
        "columns": {"status": ["held", "released"]},
    }
    reserve: Steps = [build_insert(table, KEY, status="held")]
    if random.random() < 0.7:
        provider = f"{saga}_{service.name}_eligibility"
        service.externals[provider] = {
            "idempotency": "by_key",
            "once_per": "order_id",
            "outcomes": ["ok", "refused"],
            "failed_outcomes": "refused",
        }
        reserve = [
            {"call": provider, "key": KEY, "as": "decision"},
            build_branch("decision.outcome == refused", [{"return": "refused", "rejected": True}]),
            *reserve,
        ]
    else:
        service.tables[f"{saga}_blocks"] = {"key": "order_id"}
        reserve = [
            {"read": f"{saga}_blocks", "key": KEY, "as": "block"},
            build_branch("exists(block)", [{"return": "refused", "rejected": True}]),
            *reserve,
        ]
    service.add_operation(f"{saga}_reserve", "saga", reserve, request=REQUEST)
    service.add_operation(
        f"{saga}_release",
        "saga",
        [{**build_insert(table, KEY, status="released"), "on_conflict": "update"}],
        request=REQUEST,
    )
    return f"{service.name}.{saga}_reserve", f"{service.name}.{saga}_release"


def add_choreography(company: Company, saga: str, members: list[Service], charge: Node) -> None:
    topic = f"{saga}_progress"
    count = len(members)
    messages = [f"done_{index}" for index in range(count)]
    messages += [f"undo_{index}" for index in range(1, count - 1)] + ["undo_0"]
    company.topics[topic] = {
        "fields": {"order_id": "string"},
        "identity": ["order_id", "message"],
        "messages": {message: {} for message in messages},
    }

    def build_event(message: str) -> Node:
        return {"publish": topic, "message": message, "values": VALUES}

    for index, service in enumerate(members):
        provider = f"{saga}_{service.name}_backend"
        service.externals[provider] = {
            "idempotency": "by_key",
            "once_per": "order_id",
            "outcomes": ["ok", "refused"],
            "failed_outcomes": "refused",
        }
        if index == 0:
            service.externals.pop(provider)
            service.add_operation(f"{saga}_start", "saga", [build_event("done_0")], request=REQUEST)
            service.tables[f"{saga}_cancellations"] = {"key": "order_id"}
            undo = [build_insert(f"{saga}_cancellations", KEY)]
        else:
            service.add_operation(
                f"{saga}_advance",
                "saga",
                [
                    {"call": provider, "key": KEY, "as": "result"},
                    build_branch(
                        "result.outcome == ok",
                        [build_event(f"done_{index}")],
                        [build_event(f"undo_{index - 1}")],
                    ),
                ],
                subscribe={"topic": topic, "messages": f"done_{index - 1}"},
            )
            undo = [{"call": f"{provider}_reversals", "key": KEY}, build_event(f"undo_{index - 1}")]
        if index < count - 1:
            if index:
                service.externals[f"{provider}_reversals"] = {
                    "idempotency": "by_key",
                    "once_per": "order_id",
                }
            service.add_operation(
                f"{saga}_undo",
                "saga",
                undo,
                subscribe={"topic": topic, "messages": f"undo_{index}"},
            )
    members[0].add_operation(
        f"{saga}_complete",
        "saga",
        [charge],
        subscribe={"topic": topic, "messages": f"done_{count - 1}"},
    )


def add_status_saga(owner: Service, saga: str, peers: list[tuple[str, str]], charge: Node) -> None:
    table = f"{saga}_orders"
    states = [f"stage_{index}" for index in range(len(peers))] + ["confirmed"]
    owner.tables[table] = {
        "key": "order_id",
        "initial": "absent",
        "columns": {"status": [*states, "completed", "cancelling", "cancelled"]},
        "final_state": "row.status == completed or row.status == cancelled",
    }
    owner.add_operation(
        f"{saga}_start", "saga", [build_insert(table, KEY, status="stage_0")], request=REQUEST
    )

    def add_poller(name: str, where: str, steps: Steps) -> None:
        owner.add_operation(f"{saga}_{name}", "saga", steps, poll={"table": table, "where": where})

    for index, (reserve, _) in enumerate(peers):
        state = states[index]
        add_poller(
            state,
            f"row.status == {state}",
            [
                {"call": reserve, "values": VALUES, "as": "result"},
                build_branch(
                    "result.outcome == ok",
                    [build_transition(table, KEY, state, states[index + 1])],
                    [build_transition(table, KEY, state, "cancelling")],
                ),
            ],
        )
        owner.operations[f"{saga}_{state}"]["poll"]["abandoned"] = (
            "row.status == cancelling or row.status == cancelled"
        )
    pending = " or ".join(f"row.status == {state}" for state in states[:-1])
    add_poller(
        "timeout",
        f"({pending}) and expired()",
        [
            {
                "update": table,
                "key": KEY,
                "where": pending,
                "set": {"status": "cancelling"},
                "bookkeeping": True,
            }
        ],
    )
    add_poller(
        "complete",
        "row.status == confirmed",
        [charge, build_transition(table, KEY, "confirmed", "completed")],
    )
    add_poller(
        "compensate",
        "row.status == cancelling",
        [
            *({"call": release, "values": VALUES} for _, release in reversed(peers)),
            build_transition(table, KEY, "cancelling", "cancelled"),
        ],
    )


def add_saga(company: Company, index: int, random: Random) -> None:
    process = random.choice(
        [
            "port_in",
            "supplier_switch",
            "move_house",
            "fibre_order",
            "meter_exchange",
            "handset_upgrade",
            "solar_connection",
        ]
    )
    saga = f"{process}_{index}"
    members = random.sample(company.services, random.choice([3, 3, 4, 4, 5, 5, 6, 7, 8]))
    members.sort(key=lambda service: -service.layer)
    owner = members[0]
    provider = f"{saga}_payments"
    owner.externals[provider] = {"idempotency": "by_key", "once_per": "order_id"}
    charge: Node = {"call": provider, "key": KEY}
    has_flow = random.random() < 0.45
    if has_flow:
        owner.flows[saga] = {
            "key": "order_id",
            "counters": ["charged"],
            "covers": provider,
            "invariant": "row.charged <= 1",
        }
        charge["counts"] = {f"{saga}.charged": KEY}
    if index % 4 == 0:
        add_choreography(company, saga, members, charge)
        return
    peers = [add_participant(service, saga, random) for service in members[1:]]
    if has_flow:
        steps = members[1].operations[f"{saga}_reserve"]["steps"]
        steps[-1]["counts"] = {f"{saga}.reserved": KEY}
        owner.flows[saga]["counters"].append("reserved")
        owner.flows[saga]["before"] = {"charged": "row.reserved >= 1"}
    if index % 4 == 1:
        add_status_saga(owner, saga, peers, charge)
        return
    steps = []
    for position, (reserve, _) in enumerate(peers):
        undo = [
            {"call": peers[earlier][1], "values": VALUES, "compensates": f"hold_{earlier}"}
            for earlier in reversed(range(position))
        ]
        steps += [
            {"call": reserve, "values": VALUES, "as": f"hold_{position}"},
            build_branch(
                f"hold_{position}.outcome == refused",
                [*undo, {"return": "refused", "rejected": True}],
            ),
        ]
    options: Node = {"request": REQUEST}
    if index % 4 == 3:
        options["durable"] = True
        steps = [
            {"wait": "cancel", "timeout": "14d", "as": "is_cancelled"},
            build_branch("is_cancelled", [{"return": "cancelled"}]),
            *steps,
        ]
        owner.add_operation(
            f"{saga}_cancel",
            "saga",
            [{"signal": f"{saga}_run", "name": "cancel", "key": KEY}],
            request=REQUEST,
        )
    owner.add_operation(f"{saga}_run", "saga", [*steps, charge], **options)
