"""Models that grow along one dimension. Each function takes the size, and returns a document."""

import copy
import json
import random
import re

from benchmarks.company.costly.busy_topics import build_published_column, build_topic_ring

FIELDS = {"event_id": "string", "order_id": "string", "amount": "int"}
SCHEMA = {"fields": FIELDS, "identity": "event_id"}
LABELS = ("kind", "origin")
FORWARDED = {name: f"input.{name}" for name in FIELDS}
INBOX = {"key": "event_id", "initial": "absent", "bookkeeping": True}
ORDERS = {
    "key": "order_id",
    "columns": {"total": "int", "status": ["new", "sent", "done"]},
    "initial": "present",
}
INCREMENT = {"update": "orders", "key": "input.order_id", "set": {"total": "row.total + 1"}}
PROVIDER = {"idempotency": "by_key", "outcomes": ["ok", "declined"], "failed_outcomes": "declined"}


def build_model(topics, services):
    return {
        "topics": dict.fromkeys(topics, SCHEMA),
        "externals": {"provider": PROVIDER},
        "services": {
            name: {"tables": {"inbox": INBOX, "orders": ORDERS}, "operations": operations}
            for name, operations in services.items()
        },
    }


def build_handler(topic, *steps):
    return ({"subscribe": topic} if topic else {"request": SCHEMA}) | {"steps": list(steps)}


def guard_steps(*steps):
    claim = {"insert": "inbox", "key": "input.event_id", "on_conflict": "ignore", "as": "is_new"}
    return {"transaction": [claim, {"if": "is_new", "then": list(steps)}]}


def build_publish(topic, **values):
    return {"publish": topic, "values": FORWARDED | values}


def build_provider_call(prefix, **values):
    return {"call": "provider", "key": [prefix, "input.event_id"], "values": values, "as": "answer"}


def build_ring_with_tests(size):
    """Each forwarder passes the origin on, unless it is its own."""
    model = build_topic_ring(size)
    for name, service in model["services"].items():
        (publish,) = service["operations"]["forward"]["steps"]
        publish["values"]["origin"] = "input.origin"
        test = {"if": f"input.origin != {name.upper()}", "then": publish}
        service["operations"]["forward"]["steps"] = [test]
    return model


def build_stored_column(size):
    """Each subscriber stores the published column, which another operation changes."""
    model = build_published_column(size)
    shelves = model["services"]["library_0"]["tables"]
    update = {"update": "shelves", "key": "input.book_id", "set": {"copies": "input.copies"}}
    for name, service in model["services"].items():
        if name.startswith("library"):
            request = service["operations"]["announce"]["request"]
            service["operations"]["recount"] = {"request": request, "steps": [update]}
        else:
            operations = {"record": build_handler("holdings", update)}
            model["services"][name] = {"tables": shelves, "operations": operations}
    return model


def build_shared_inboxes(size):
    """The two subscribers of each service share an inbox, behind forwarders of the identity."""
    services = {}
    for index in range(size):
        topic = ("left", "right")[index % 2]
        services[f"source_{index}"] = {"send": build_handler("", build_publish(f"{topic}_start"))}
        services[f"relay_{index}"] = {"send": build_handler(f"{topic}_start", build_publish(topic))}
        decrement = INCREMENT | {"set": {"total": "row.total - 1"}}
        services[f"sink_{index}"] = {
            "add": build_handler("left", guard_steps(INCREMENT)),
            "remove": build_handler("right", guard_steps(decrement)),
        }
    return build_model(("left_start", "right_start", "left", "right"), services)


def build_two_sends(size):
    """Each sender publishes to two topics, whose subscribers call one provider."""
    services = {}
    for index in range(size):
        sends = build_publish("left"), build_publish("right")
        services[f"source_{index}"] = {"send": build_handler("", *sends)}
        for topic in ("left", "right"):
            call = build_provider_call(f"{topic.upper()}_{index}", order="input.order_id")
            services[f"{topic}_{index}"] = {"notify": build_handler(topic, call)}
    return build_model(("left", "right"), services)


def build_sweepers(size):
    """Each sender has a sweeper, which publishes again to a topic with many subscribers."""
    services = {}
    for index in range(size):
        mark = {"update": "orders", "key": "input.order_id", "set": {"status": "sent"}}
        values = {"event_id": "input.order_id", "amount": 1}
        sweep = {
            "poll": {"table": "orders", "where": "row.status == sent and expired()"},
            "steps": [build_publish("left", **values), mark | {"set": {"status": "done"}}],
        }
        send = build_handler("", mark, build_publish("left", **values))
        services[f"source_{index}"] = {"send": send, "sweep": sweep}
        services[f"sink_{index}"] = {"add": build_handler("left", guard_steps(INCREMENT))}
    return build_model(("left",), services)


def build_swept_subscriber(size):
    """A sweeper repeats the call of one subscriber, whose siblings call the same provider."""
    services = {}
    for index in range(size):
        send = build_publish("left", event_id=f"derive(source_{index}, input.event_id)")
        call = build_provider_call(f"SINK_{index}", purpose=f"SINK_{index}")
        services[f"source_{index}"] = {"send": build_handler("", send)}
        services[f"sink_{index}"] = {"notify": build_handler("left", call)}
    call = {"call": "provider", "key": "input.order_id"}
    mark = {"update": "orders", "key": "input.order_id", "set": {"status": "sent"}}
    sweep = {"poll": {"table": "orders", "where": "row.status == sent and expired()"}}
    swept = {"pay": build_handler("left", mark, call), "sweep": sweep | {"steps": [call]}}
    return build_model(("left",), {"payer": swept} | services)


def build_siblings(size):
    """Each subscriber of one topic calls one provider, under a key prefix of its own."""
    calls = (build_provider_call(f"SINK_{i}", order="input.order_id") for i in range(size))
    services = {f"sink_{i}": {"notify": build_handler("left", c)} for i, c in enumerate(calls)}
    return build_model(("left",), services)


def build_failure_reports(size):
    """Each subscriber of one topic reports its failure on another, which has many subscribers."""
    services = {}
    for index in range(size):
        report = {"if": "answer.outcome == declined", "then": build_publish("right")}
        call = build_provider_call(f"SOURCE_{index}", purpose=f"SOURCE_{index}")
        services[f"source_{index}"] = {"send": build_handler("left", call, report)}
        services[f"sink_{index}"] = {"add": build_handler("right", guard_steps(INCREMENT))}
    return build_model(("left", "right"), services)


def build_call_chain(size):
    services = {}
    for index in range(size):
        call = {"call": f"link_{index + 1}.run", "values": FORWARDED}
        calls = [call] * (index + 1 < size)
        services[f"link_{index}"] = {"run": build_handler("", guard_steps(INCREMENT), *calls)}
    return build_model((), services)


def build_fan_in(size):
    """Each caller tests the answer of one callee, which reads a row, and calls another."""
    read = {"read": "orders", "key": "input.order_id", "as": "order"}
    answer = {"if": "order.status == done", "then": {"return": "closed"}}
    hub = {"ask": build_handler("", read, answer), "add": build_handler("", guard_steps(INCREMENT))}
    services = {"hub": hub}
    for index in range(size):
        question = {"call": "hub.ask", "values": FORWARDED, "as": "answer"}
        call = {"if": "answer.outcome == ok", "then": {"call": "hub.add", "values": FORWARDED}}
        services[f"source_{index}"] = {"send": build_handler("", question, call)}
    return build_model((), services)


def build_topic_cycle(size):
    """One forwarder connects each topic to the next."""
    topics = [f"topic_{index}" for index in range(size)]
    services = {}
    for index, topic in enumerate(topics):
        steps = guard_steps(INCREMENT, build_publish(topics[(index + 1) % size]))
        services[f"relay_{index}"] = {"send": build_handler(topic, steps)}
    return build_model(topics, services)


def build_busy_cycle(size):
    """Subscribers of eight topics test a row, forward the identity, and change that row."""
    topics = [f"topic_{index}" for index in range(8)]
    services = {}
    for index in range(size):
        claim = {"update": "orders", "key": "input.order_id", "where": "row.status == new"}
        claim |= {"set": {"status": "sent"}, "as": "is_claimed"}
        end = claim | {"where": "row.status == sent", "set": {"status": "done"}}
        publish = {"if": "is_claimed", "then": build_publish(topics[(index + index // 8 + 1) % 8])}
        services[f"relay_{index}"] = {
            "send": build_handler(topics[index % 8], {"transaction": [claim, publish]}),
            "end": build_handler(topics[(index + 3) % 8], end),
        }
    return build_model(topics, services)


def build_wide_handler(size):
    """One handler has `size` branches, each with a write, a call and a publish."""
    steps = []
    for index in range(size):
        call = build_provider_call(f"STEP_{index}", order="input.order_id") | {"as": f"a{index}"}
        work = [INCREMENT, call, build_publish("right", event_id="fresh()")]
        steps.append({"if": f"input.amount > {index}", "then": work})
    services = {
        "source": {"send": build_handler("left", *steps)},
        "sink": {"add": build_handler("right", guard_steps(INCREMENT))},
    }
    return build_model(("left", "right"), services)


def build_busy_table(size):
    """Each operation of one service changes the status of a row, and then calls a provider."""
    operations = {}
    for index in range(size):
        old, new = (("new", "sent"), ("sent", "done"))[index % 2]
        claim = {"update": "orders", "key": "input.order_id", "where": f"row.status == {old}"}
        claim |= {"set": {"status": new}, "as": "is_claimed"}
        publish = {"if": "is_claimed", "then": build_publish(f"topic_{index}")}
        call = build_provider_call(f"STEP_{index}", purpose=f"STEP_{index}")
        operations[f"change_{index}"] = build_handler("", call, {"transaction": [claim, publish]})
    return build_model([f"topic_{index}" for index in range(size)], {"desk": operations})


def replicate_services(document, count, shares_callees):
    """Return `document` with `count` copies of each service, which share topics and externals."""
    document = copy.deepcopy(document)
    services, runtime = document["services"], document.get("runtime", {})
    names = list(services)
    for suffix in (f"_{index}" for index in range(1, count)):
        for name in names:
            text = json.dumps(services[name])
            if not shares_callees:
                text = re.sub(r'("call": "[^".]+)\.', rf"\1{suffix}.", text)
            services[name + suffix] = json.loads(text)
        for facts in (
            runtime.get(section, {}) for section in ("operations", "outboxes", "services")
        ):
            for subject, values in list(facts.items()):
                service, dot, member = subject.partition(".")
                if service in names:
                    facts[service + suffix + dot + member] = values
    return document


def generate_cycle_model(seed):
    """Forwarders between three topics test, swap and replace two fields of their messages."""
    rng, words, services = random.Random(seed), ["A", "B", "C", "D"], {}
    for index in range(rng.randint(2, 7)):
        values = {name: rng.choice([*words, "input.kind", "input.origin"]) for name in LABELS}
        values["event_id"] = rng.choice(["fresh()", "input.event_id"])
        step = {"publish": f"topic_{rng.randrange(3)}", "values": values}
        for name in rng.sample(LABELS, rng.randint(0, 2)):
            test = f"input.{name} {rng.choice(['==', '!=', '!='])} {rng.choice(words[:3])}"
            step = {"if": test, "then": step}
        services[f"relay_{index}"] = {
            "operations": {"send": build_handler(f"topic_{rng.randrange(3)}", step)}
        }
    schema = {"fields": dict.fromkeys(("event_id", *LABELS), "string"), "identity": "event_id"}
    return {"topics": {f"topic_{index}": schema for index in range(3)}, "services": services}
