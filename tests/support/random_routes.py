"""Random models whose handlers pass fields and literals on between a few topics."""

import random

FIELDS = {"id": "string", "ref": "string", "kind": ["a", "b", "c"], "amount": "int"}
IDENTITIES = ["id", "id", ["kind", "id"]]
CONDITIONS = ["input.kind == a", "input.kind != a", "input.kind == b", "input.amount > 0"]
VALUES = {
    "id": ["input.id", "input.id", "input.id", "input.ref", "fresh()"],
    "ref": ["input.ref", "input.ref", "input.ref", "input.id"],
    "kind": ["input.kind", "input.kind", "a", "b"],
    "amount": ["input.amount", "input.amount", 1, 2, "input.amount + 1"],
}


def generate_service(rng, topic_count):
    def generate_step():
        values = {name: rng.choice(choices) for name, choices in VALUES.items()}
        if rng.random() < 0.25:
            key = [values["kind"], rng.choice(["input.id", "input.ref"])]
            return {"call": "provider", "key": key, "values": {"amount": values["amount"]}}
        return {"publish": f"topic_{rng.randrange(topic_count)}", "values": values}

    steps = [generate_step()]
    if rng.random() < 0.5:
        else_steps = [generate_step()] if rng.random() < 0.3 else []
        steps = [{"if": rng.choice(CONDITIONS), "then": steps, "else": else_steps}]
    return {
        "operations": {
            "handle": {"subscribe": f"topic_{rng.randrange(topic_count)}", "steps": steps}
        }
    }


def generate_route_model(seed, topic_count=6, service_count=6):
    rng = random.Random(seed)
    return {
        "topics": {
            f"topic_{index}": {"fields": FIELDS, "identity": rng.choice(IDENTITIES)}
            for index in range(topic_count)
        },
        "externals": {"provider": {"idempotency": "by_key"}},
        "services": {
            f"s{index}": generate_service(rng, topic_count) for index in range(service_count)
        },
    }


def generate_forwarding_model(handler_count, topic_count, has_cycles, has_own_literals=False):
    """Each handler has an inbox and a counter, and forwards the identity of its input."""
    rng = random.Random(1)
    fields = {"trace_id": "string", "load_id": "string", "weight": "int"}
    tables = {
        "inbox": {"key": "trace_id", "bookkeeping": True, "initial": "absent"},
        "loads": {"key": "load_id", "columns": {"weight": "int"}, "initial": "present"},
    }
    services = {}
    for index in range(handler_count):
        source = rng.randrange(topic_count - 1)
        target = rng.randrange(0 if has_cycles else source + 1, topic_count)
        weight = rng.choice(["input.weight", index if has_own_literals else 1])
        values = {"trace_id": "input.trace_id", "load_id": "input.load_id", "weight": weight}
        work = [
            {
                "update": "loads",
                "key": "input.load_id",
                "set": {"weight": "row.weight + input.weight"},
            },
            {"publish": f"topic_{target}", "outbox": "events", "values": values},
        ]
        claim = {
            "insert": "inbox",
            "key": "input.trace_id",
            "on_conflict": "ignore",
            "as": "is_new",
        }
        steps = [{"transaction": [claim, {"if": "is_new", "then": work}]}]
        operations = {"handle": {"subscribe": f"topic_{source}", "steps": steps}}
        services[f"service_{index}"] = {"tables": tables, "operations": operations}
    topics = {f"topic_{i}": {"fields": fields, "identity": "trace_id"} for i in range(topic_count)}
    facts = {f"{name}.handle": {"delivery": "at_least_once"} for name in services}
    return {"topics": topics, "services": services, "runtime": {"operations": facts}}
