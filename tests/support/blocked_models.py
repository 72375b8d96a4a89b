"""A model in which every receiver of a topic blocks every sender, and edits of it."""


def create_receiver():
    update = {"update": "totals", "key": "input.id", "set": {"total": "row.total + 1"}}
    return {
        "tables": {"totals": {"key": "id", "columns": {"total": "int"}, "initial": "present"}},
        "operations": {"add": {"subscribe": "events", "steps": [update]}},
    }


def create_blocked_document(sender_count, receiver_count):
    send = {
        "request": {"fields": {"id": "string"}, "identity": "id"},
        "steps": [{"publish": "events", "values": {"id": "input.id"}}],
    }
    services = {f"receiver{index}": create_receiver() for index in range(receiver_count)}
    services |= {f"sender{index}": {"operations": {"send": send}} for index in range(sender_count)}
    return {
        "topics": {"events": {"fields": {"id": "string"}, "identity": "id"}},
        "services": services,
    }


def _get_operation(services):
    return services["receiver3"]["operations"]["add"]


def _add_finding(services):
    tables, steps = services["receiver3"]["tables"], _get_operation(services)["steps"]
    tables["others"] = tables["totals"]
    steps.append(steps[0] | {"update": "others"})


def _rename_table(services):
    tables = services["receiver3"]["tables"]
    tables["sums"] = tables.pop("totals")
    _get_operation(services)["steps"][0]["update"] = "sums"
    services["receiver4"]["operations"]["add"]["steps"][0]["set"]["total"] = 1


_ENTRY = {"requirement": "idempotency", "target": "totals", "reason": "an estimate"}
EDITS = {
    "new receiver": lambda services: services.update(third=create_receiver()),
    "new finding": _add_finding,
    "accept": lambda services: _get_operation(services).update(accept=[_ENTRY]),
    "fix": lambda services: _get_operation(services)["steps"][0].update(set={"total": 1}),
    "rename and fix": _rename_table,
}
