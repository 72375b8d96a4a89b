"""An orchestrated saga of any length, with a timer, compensations and optional complications."""

_KEY = "input.order_id"
_FIELDS = {"order_id": "string", "sku": "string"}
_VALUES = {name: f"input.{name}" for name in _FIELDS}
_RULE_COUNT = 12


def _publish(topic, outbox=None, **values):
    return {"publish": topic, "values": _VALUES | values} | ({"outbox": outbox} if outbox else {})


def _move(source, target, sends, counter=None):
    update = {"update": "orders", "key": _KEY, "where": f"row.status == {source}"}
    update |= {"set": {"status": target}, "as": f"is_{target}_after_{source}"}
    update |= {"counts": {f"sale.{counter}": _KEY}} if counter else {}
    steps = [_publish(topic, "events") for topic in sends]
    return [update, *([{"if": update["as"], "then": steps}] if steps else [])]


def _build_coordinator(stage_count):
    insert = {"insert": "orders", "key": _KEY, "values": {"status": "s0"}, "on_conflict": "ignore"}
    sends = [_publish("do0", "events"), _publish("timers", "events")]
    operations = {
        "start": {
            "request": {"fields": _FIELDS, "identity": "order_id"},
            "counts": {"sale.started": _KEY},
            "steps": [
                {"transaction": [insert | {"as": "is_new"}, {"if": "is_new", "then": sends}]}
            ],
        },
        "expire": {"subscribe": "timers", "steps": _move("s0", "expired", [], "cancelled")},
    }
    for index in range(stage_count):
        if index + 1 < stage_count:
            done = _move(f"s{index}", f"s{index + 1}", [f"do{index + 1}"])
        else:
            done = _move(f"s{index}", "confirmed", [], "confirmed")
        done += _move("expired", "cancelled", ["undo0"]) if index == 0 else []
        refused = _move(f"s{index}", "cancelled", [f"undo{i}" for i in range(index)], "cancelled")
        branch = {"if": "input.result == done", "then": done, "else": refused}
        operations[f"on{index}"] = {
            "subscribe": f"done{index}",
            "steps": [{"transaction": [branch]}],
        }
    statuses = [*(f"s{index}" for index in range(stage_count)), "expired", "cancelled", "confirmed"]
    table = {"key": "order_id", "columns": {"status": statuses}, "initial": "absent"}
    return {"tables": {"orders": table}, "operations": operations}


def _build_provider_stage(index, checks=()):
    call = {"call": f"provider{index}", "key": ["run", _KEY], "as": "answer"}
    replies = [[_publish(f"done{index}", result=result)] for result in ("done", "refused")]
    branch = {"if": "answer.outcome == ok", "then": replies[0], "else": replies[1]}
    steps = [*checks, call | {"counts": {f"sale.done{index}": _KEY}}, branch]
    undo = {"call": f"refunds{index}", "key": _KEY, "counts": {f"sale.undone{index}": _KEY}}
    operations = {"run": {"subscribe": f"do{index}", "steps": steps}}
    return {"operations": operations | {"undo": {"subscribe": f"undo{index}", "steps": [undo]}}}


def _build_stored_stage(index, shares_stock, rule_count):
    """Each of its rules refuses some orders, and records a detail of the others."""
    refuse = [_publish(f"done{index}", "events", result="refused"), {"return": "refused"}]
    hold = {"insert": "holds", "key": _KEY, "values": {"state": "new"}, "on_conflict": "ignore"}
    steps = [hold | {"as": "is_new"}, {"if": "not is_new", "then": [{"return": "ok"}]}]
    steps.append({"read": "products", "key": "input.sku", "as": "product"})
    columns = {}
    for rule in range(rule_count):
        columns |= {f"limit{rule}": "int", f"size{rule}": "int", f"has_flag{rule}": "bool"}
        is_over = f"product.size{rule} > product.limit{rule}"
        detail = {"insert": "details", "key": [f"rule{rule}", _KEY], "on_conflict": "ignore"}
        steps.append({"if": f"product.has_flag{rule} and {is_over}", "then": refuse})
        steps.append({"if": is_over, "then": [detail, _publish("audit", "events")]})
    stock = {"update": "stock", "key": "input.sku"}
    take = stock | {"where": "row.free >= 1", "set": {"free": "row.free - 1"}, "as": "is_taken"}
    steps += [take, {"if": "not is_taken", "then": refuse}] * shares_stock
    move = {"update": "holds", "key": _KEY}
    steps.append(move | {"set": {"state": "held"}, "counts": {f"sale.done{index}": _KEY}})
    steps.append(_publish(f"done{index}", "events", result="done"))
    release = move | {"where": "row.state == held", "set": {"state": "released"}, "as": "was_held"}
    undo = [release | {"counts": {f"sale.undone{index}": _KEY}}]
    undo += [{"if": "was_held", "then": [stock | {"set": {"free": "row.free + 1"}}]}] * shares_stock
    states = {"state": ["new", "held", "released"]}
    return {
        "tables": {
            "holds": {"key": "order_id", "columns": states, "initial": "absent"},
            "products": {"key": "sku", "columns": columns, "initial": "present"},
            "stock": {"key": "sku", "columns": {"free": "int"}, "initial": "present"},
            "details": {"key": ["rule", "order_id"], "initial": "absent"},
        },
        "operations": {
            "run": {"subscribe": f"do{index}", "steps": [{"transaction": steps}]},
            "undo": {"subscribe": f"undo{index}", "steps": [{"transaction": undo}]},
        },
    }


def _build_platform(user_count):
    """A screening that stores its decision, and other services that use it and the audit topic."""
    key = ["input.purpose", "input.id"]
    decide = [
        {"call": "scores", "as": "score"},
        {"insert": "decisions", "key": key, "values": {"is_clear": "score.outcome == low"}}
        | {"on_conflict": "ignore"},
        {"read": "decisions", "key": key, "as": "stored"},
        {"if": "not stored.is_clear", "then": [{"return": "blocked"}]},
    ]
    request = {"fields": {"purpose": "string", "id": "string"}, "identity": ["purpose", "id"]}
    table = {"key": ["purpose", "id"], "columns": {"is_clear": "bool"}, "initial": "absent"}
    services = {
        "screening": {
            "tables": {"decisions": table},
            "operations": {"check": {"request": request, "steps": decide}},
        }
    }
    for index in range(user_count):
        call = {"call": "screening.check", "values": {"purpose": f"use{index}", "id": _KEY}}
        operation = {"subscribe": "audit", "steps": [call]}
        services[f"user{index}"] = {"operations": {"run": operation}}
    return services


def build_saga(stage_count, *, shares_stock=False, is_wide=False, platform_user_count=None):
    """Return a correct model, in which stage 1 has tables, and stage 0 can call a platform."""
    indexes, checks = range(stage_count), []
    if platform_user_count is not None:
        call = {"call": "screening.check", "values": {"purpose": "sale", "id": _KEY}, "as": "check"}
        refuse = [_publish("done0", result="refused"), {"return": "ok"}]
        checks = [call, {"if": "check.outcome == blocked", "then": refuse}]
    services = {f"stage{i}": _build_provider_stage(i, checks * (i == 0)) for i in indexes}
    services["stage1"] = _build_stored_stage(1, shares_stock, _RULE_COUNT if is_wide else 1)
    del services[f"stage{stage_count - 1}"]["operations"]["undo"]
    services["orders"] = _build_coordinator(stage_count)
    services |= {} if platform_user_count is None else _build_platform(platform_user_count)
    command = {"fields": _FIELDS, "identity": "order_id"}
    topics = dict.fromkeys(
        ["timers", "audit", *(f"{k}{i}" for k in ("do", "undo") for i in indexes)], command
    )
    reply = command | {"fields": _FIELDS | {"result": ["done", "refused"]}}
    topics |= {f"done{index}": reply for index in indexes}
    external = {"idempotency": "by_key", "once_per": "step"}
    provider = external | {"outcomes": ["ok", "declined"], "failed_outcomes": "declined"}
    externals = {f"provider{i}": provider for i in indexes} | {
        f"refunds{i}": external for i in indexes
    }
    externals["scores"] = {"idempotency": "read_only", "outcomes": ["low", "high"]}
    flow = {
        "key": "order_id",
        "counters": ["started", "confirmed", "cancelled"]
        + [f"{name}{index}" for name in ("done", "undone") for index in indexes],
        "invariant": [f"row.done{i} <= 1 and row.undone{i} <= row.done{i}" for i in indexes],
        "final_state": ["row.confirmed + row.cancelled == row.started"]
        + [f"row.done{i} - row.undone{i} == row.confirmed" for i in indexes],
    }
    facts = {
        f"{service}.{name}": {"routing": "round_robin"}
        | ({"delivery": "at_least_once"} if "subscribe" in operation else {})
        for service, item in services.items()
        for name, operation in item["operations"].items()
    }
    return {
        "topics": topics,
        "externals": externals,
        "flows": {"sale": flow},
        "services": services,
        "runtime": {"operations": facts},
    }
