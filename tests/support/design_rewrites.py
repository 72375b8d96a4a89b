"""Rewrites into common designs that have each execution of the model, and so each of its faults.

Each rewrite edits a `Case` in place, and leaves a model to which it does not apply as it is.
"""

import json

from tests.support.construct_rewrites import merge_handlers_by_field, merge_requests
from tests.support.hiding_rewrites import move_steps_into_callee
from tests.support.mutated_models import convert_to_list
from tests.support.rewrites import add_flags, iter_blocks

_TENANT = "org_code"


def _prepend_part(owner, option, part):
    if isinstance(owner, dict) and option in owner:
        owner[option] = [part, *convert_to_list(owner[option])]


def _add_tenant(case, is_in_identity, is_sent_to_externals):
    text, value = json.dumps(case.document), f"input.{_TENANT}"
    excluded_words = ("flows", "counts", "procedures", "unique_indexes", _TENANT)
    if any(f'"{word}"' in text for word in excluded_words):
        return
    requests = (each["request"] for each in case.list_operations() if "request" in each)
    for message in (*case.document.get("topics", {}).values(), *requests):
        message["fields"] = message["fields"] | {_TENANT: "string"}
        if is_in_identity:
            _prepend_part(message, "identity", _TENANT)
    for service in case.list_services():
        for table in service.get("tables", {}).values():
            _prepend_part(table, "key", _TENANT)
    for operation in case.list_operations():
        for requirement in (operation.get("requires") or {}).values():
            _prepend_part(requirement, "key", _TENANT)
    for section in (case.document.get("runtime") or {}).values():
        for fact in (fact for entry in section.values() for fact in entry.values()):
            _prepend_part(fact, "key", _TENANT)
    for step in case.list_steps():
        if "lock" in step:
            step.setdefault("key", [])
        _prepend_part(step, "key", value)
        _prepend_part(step, "prefix", value)
        _prepend_part(step.get("for_each"), "prefix", value)
        if "publish" in step or ("call" in step and (is_sent_to_externals or "." in step["call"])):
            step["values"] = (step.get("values") or {}) | {_TENANT: value}


def add_tenant(case):
    """Start each identity and each key with a further field, which every send passes on."""
    _add_tenant(case, is_in_identity=True, is_sent_to_externals=False)


def add_tenant_to_calls(case):
    """Like `add_tenant`, but externals get that field too, and no identity has it."""
    _add_tenant(case, is_in_identity=False, is_sent_to_externals=True)


def _replace_outboxes(case, is_deleted):
    for name, service in case.document["services"].items():
        operations = service.get("operations", {})
        steps = [step for each in operations.values() for b in iter_blocks(each) for step in b]
        for step in (each for each in steps if "outbox" in each):
            message = case.document["topics"][step["publish"]]
            if "messages" in message or step.keys() - {"publish", "outbox", "values"}:
                continue
            topic, values, table = step["publish"], step["values"], f"jobs_of_{step['publish']}"
            columns = {field: _get_column_type(each) for field, each in message["fields"].items()}
            send = {"publish": topic, "values": {field: f"input.{field}" for field in columns}}
            poll, ending = {"table": table}, {"delete": table, "key": "input.job_number"}
            if not is_deleted:
                columns, values = columns | {"is_relayed": "bool"}, values | {"is_relayed": False}
                poll["where"] = "not row.is_relayed"
                ending = {"update": table, "key": "input.job_number", "set": {"is_relayed": True}}
            declaration = {"key": "job_number", "columns": columns, "initial": "absent"}
            service.setdefault("tables", {})[table] = declaration
            operations[f"relay_{topic}"] = {"poll": poll, "steps": [send, ending]}
            step.clear()
            step.update(insert=table, key="fresh()", values=values)
            facts = case.document.setdefault("runtime", {}).setdefault("operations", {})
            facts[f"{name}.relay_{topic}"] = {"routing": "round_robin"}


def _get_column_type(field_type):
    if isinstance(field_type, dict) and "namespace" in field_type:
        return field_type.get("type", "string")
    return {"unique": "string", "sequence": "int"}.get(str(field_type), field_type)


def write_outbox_with_flag(case):
    """Replace each outbox by a table of jobs, and a poller that publishes and flags each row."""
    _replace_outboxes(case, is_deleted=False)


def write_outbox_with_delete(case):
    """Like `write_outbox_with_flag`, but the poller deletes the row."""
    _replace_outboxes(case, is_deleted=True)


def _iter_forwarders(case):
    """Apply `move_steps_into_callee`, and yield each new forwarder with its names and identity."""
    declared = case.map_operations()
    move_steps_into_callee(case)
    for name in sorted(case.map_operations().keys() - declared.keys()):
        service, _, caller = name.removesuffix("_body").partition(".")
        identity = convert_to_list(case.map_operations()[name]["request"]["identity"])
        yield service, caller, declared[f"{service}.{caller}"], [f"input.{n}" for n in identity]


def _add_receipts(case, service, name, key, **options):
    table, columns = f"receipts_of_{name}", [f"key_{index}" for index in range(len(key))]
    tables = case.document["services"][service].setdefault("tables", {})
    tables[table] = {"key": columns, "initial": "absent", **options}
    return {"insert": table, "key": key, "on_conflict": "ignore"}


def forward_behind_filter(case):
    """Move the steps of each subscriber into a request, which it calls if a field says so."""
    for _, _, operation, _ in list(_iter_forwarders(case)):
        operation["steps"] = [{"if": "input.is_relevant", "then": operation["steps"]}]
        add_flags(case, ["is_relevant"])


def forward_behind_inbox(case):
    for service, name, operation, key in _iter_forwarders(case):
        mark = _add_receipts(case, service, name, key, bookkeeping=True)
        read = {"read": mark["insert"], "key": key, "as": "receipt"}
        test = {"if": "exists(receipt)", "then": {"return": "ok"}}
        operation["steps"] = [read, test, *operation["steps"], mark]


def forward_after_work(case):
    for service, name, operation, key in _iter_forwarders(case):
        operation["steps"].insert(0, _add_receipts(case, service, name, key))


def forward_from_other_service(case):
    """A requirement can join only operations of one service."""
    if '"with"' in json.dumps(case.document):
        return
    facts = (case.document.get("runtime") or {}).get("operations") or {}
    for index, (service, name, _, _) in enumerate(_iter_forwarders(case)):
        operation = case.document["services"][service]["operations"].pop(name)
        case.document["services"][f"adapter_{index}"] = {"operations": {name: operation}}
        if f"{service}.{name}" in facts:
            facts[f"adapter_{index}.{name}"] = facts.pop(f"{service}.{name}")


def merge_jobs_behind_audit(case):
    """Let one handler choose among the jobs of several by a field, after a shared insert."""
    names = set((merge_handlers_by_field(case) or merge_requests(case)).values())
    for name in sorted(names):
        operation, (service, _, short_name) = case.map_operations()[name], name.partition(".")
        message = operation.get("request") or case.document["topics"]["merged_x"]
        key = [f"input.{field}" for field in message["identity"]]
        operation["steps"] = [_add_receipts(case, service, short_name, key), operation["steps"]]
