"""Sagas whose participants hold and release, with a flow that no hold outlives a failed order."""

_KEY = "input.order_id"
_MESSAGE = {"fields": {"order_id": "string"}, "identity": "order_id"}
_VALUES = {"order_id": _KEY}
_PAY = {"call": "psp", "key": _KEY, "counts": {"trip.paid": _KEY}}
_FLOW = {
    "key": "order_id",
    "counters": ["held", "released", "paid"],
    "invariant": ["row.paid <= 1", "row.released <= row.held"],
    "final_state": "row.paid == 1 and row.released == 0 "
    "or row.paid == 0 and row.held == row.released",
}
_EXTERNALS = {
    "stock": {"idempotency": "read_only", "outcomes": ["free", "taken"]},
    "psp": {"idempotency": "by_key"},
}
_ORDERS = {
    "key": "order_id",
    "columns": {"phase": ["new", "paying", "undoing", "done"]},
    "initial": "absent",
}
_HOLDS = {
    "key": "order_id",
    "columns": {"state": ["held", "released", "blocked"]},
    "initial": "absent",
}


def _insert(table, **values):
    return {"insert": table, "key": _KEY, "values": values, "on_conflict": "ignore"}


def _move(source, target):
    where = f"row.phase == {source}"
    return {"update": "orders", "key": _KEY, "where": where, "set": {"phase": target}}


def _call(operation, **options):
    return {"call": operation, "values": _VALUES, **options}


def _publish(message):
    return {"publish": "events", "message": message, "values": _VALUES}


def _build_participant(hold_input, release_input, held_steps, denied_steps):
    held = _insert("holds", state="held") | {"counts": {"trip.held": _KEY}}
    hold = [
        {"call": "stock", "as": "stock"},
        {
            "if": "stock.outcome == free",
            "then": [held],
            "else": [_insert("holds", state="blocked")],
        },
        {"read": "holds", "key": _KEY, "as": "hold"},
        {"if": "hold.state == held", "then": held_steps, "else": denied_steps},
    ]
    released = {"update": "holds", "key": _KEY, "where": "row.state == held"}
    released |= {"set": {"state": "released"}, "counts": {"trip.released": _KEY}}
    release = [{"transaction": [_insert("holds", state="blocked"), released]}]
    operations = {
        "hold": hold_input | {"steps": hold},
        "release": release_input | {"steps": release},
    }
    return {"tables": {"holds": _HOLDS}, "operations": operations}


def _build_document(participants, operations, **entries):
    """The last participant is never released, since nothing can fail after its hold."""
    del participants[-1]["operations"]["release"]
    services = {f"p{index}": service for index, service in enumerate(participants)}
    services["shop"] = {"tables": {"orders": _ORDERS}, "operations": operations}
    return {"externals": _EXTERNALS, "flows": {"trip": _FLOW}, "services": services, **entries}


def _build_called_saga(count, operations):
    request, denied = {"request": _MESSAGE}, [{"return": "denied"}]
    participants = [
        _build_participant(request, request, [{"return": "ok"}], denied) for _ in range(count)
    ]
    return _build_document(participants, operations)


def _list_releases(count):
    return [_call(f"p{index}.release") for index in range(count - 1)]


def build_request_saga(count):
    """One request calls each participant, and stores its decision before it acts on it."""
    steps = [_insert("orders", phase="paying")]
    for index in reversed(range(count)):
        call = _call(f"p{index}.hold", **{"as": f"reply{index}"})
        steps = [call, {"if": f"reply{index}.outcome == ok", "then": steps}]
    steps += [
        _insert("orders", phase="undoing"),
        {"read": "orders", "key": _KEY, "as": "order"},
        {"if": "order.phase == paying", "then": [_PAY], "else": _list_releases(count)},
    ]
    return _build_called_saga(count, {"book": {"request": _MESSAGE, "steps": steps}})


def build_poller_saga(count):
    def poll(phase, steps):
        return {"poll": {"table": "orders", "where": f"row.phase == {phase}"}, "steps": steps}

    holds = []
    for index in range(count):
        denial = [_move("new", "undoing"), {"return": "ok"}]
        holds.append(_call(f"p{index}.hold", **{"as": f"reply{index}"}))
        holds.append({"if": f"reply{index}.outcome == denied", "then": denial})
    operations = {
        "start": {"request": _MESSAGE, "steps": [_insert("orders", phase="new")]},
        "hold": poll("new", [*holds, _move("new", "paying")]),
        "pay": poll("paying", [_PAY, _move("paying", "done")]),
        "undo": poll("undoing", [*_list_releases(count), _move("undoing", "done")]),
    }
    return _build_called_saga(count, operations)


def build_event_saga(count):
    """All participants share one topic, and each handles one type of its messages."""

    def subscribe(message):
        return {"subscribe": {"topic": "events", "messages": message}}

    participants = [
        _build_participant(
            subscribe(f"stage{index}"),
            subscribe("failed"),
            [_publish(f"stage{index + 1}")],
            [_publish("failed")],
        )
        for index in range(count)
    ]
    operations = {
        "start": {"request": _MESSAGE, "steps": [_publish("stage0")]},
        "pay": subscribe(f"stage{count}") | {"steps": [_PAY]},
    }
    messages = {name: {} for name in ("failed", *(f"stage{i}" for i in range(count + 1)))}
    topic = {"fields": {"order_id": "string"}, "identity": ["order_id", "message"]}
    document = _build_document(
        participants, operations, topics={"events": topic | {"messages": messages}}
    )
    subscribers = (
        f"{name}.{operation}"
        for name, service in document["services"].items()
        for operation, declaration in service["operations"].items()
        if "subscribe" in declaration
    )
    facts = {name: {"delivery": "at_least_once"} for name in subscribers}
    return document | {"runtime": {"operations": facts}}


SAGA_BUILDERS = {
    "request": build_request_saga,
    "poller": build_poller_saga,
    "event": build_event_saga,
}
